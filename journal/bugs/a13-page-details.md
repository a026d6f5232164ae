# A13: the page drew `RedYellow` as yellow, and has other small faults

Found by model-run outside testing of 0.4.0, in Chromium.

Any aspect with "yellow" in its name was drawn as plain yellow, so one that means stop looked like one that lets a train pass. It now has both colours, at no
cost. `web/test/aspects.test.js` shows it.

The rest is open, and I tried no fix:

- With `--max-age-ms 200`, all inputs are "not live". An input has no age, so the page takes it for live if it has a new tick since the last request, and those are
  250 ms apart. That errs on the safe side. A fix needs an age for inputs. To see it, `run` any model with that option, and pick a controller that has an input:
  the row says "not live" at each of twelve new ticks. With 2000 it is live. Test, expected to fail (`todo`): `web/test/known-issues.test.js`.
- After a takeover, events name the other instance than the button did. A reading and a substitute swap labels for a moment. A stopped deployment lists one host.
