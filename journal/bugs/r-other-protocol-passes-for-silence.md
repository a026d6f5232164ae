# Four commands took another protocol for silence

Found by model-run outside testing of the upgrade from 0.5.0.

- **How it showed.** `events`, `switch` and `why` gave a false cause, and `watch` waited with no word.
- **Cause.** Each treats any failed request as a host that does not answer.
- **Fix.** Every command begins by asking the hosts for news. If none answers and one speaks another protocol, a note on stderr names both protocols.
- **Test.** The outside testing's script, which needs the binary of 0.5.0.
