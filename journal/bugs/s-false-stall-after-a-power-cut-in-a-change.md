# A stall that the saved times do not have, after a power cut in a change

Found by the outside checker of recorded runs, in one of thirty of our runs. It is open, has not been repeated, and has no test.

- **How it showed:** All five hosts lost power 2 s into a `change` that moved ten instances, and came back 9 s later. As the change was completed, `events` listed "4 streams stalled for 2 s, after host h2 fell silent". The longest gap in that controller's saved times was then 0.46 s.
- **Cause:** Not traced. No saved time decides across a stop of all hosts, so the line may be a note of a host that was late for the change.
