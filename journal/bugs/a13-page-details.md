# A13: the page drew `RedYellow` as yellow, and had other small faults

Found by model-run outside testing of 0.4.0, in Chromium.

Any aspect with "yellow" in its name was drawn as plain yellow, so one that means stop looked like one that lets a train pass. It now has both colours, at no
cost. `web/test/aspects.test.js` shows it.

| What happened | Cause | Fix |
|---|---|---|
| With `--max-age-ms 200`, all inputs were "not live". | An input has no age, so the page looked for a new tick since its last request, 250 ms before. | `/v1/latest` itself reads again until each input has moved. |
| A reading and a substitute swapped labels for a moment. | The value came with one request, and the label with another. | `/v1/latest` says whether that very tick is a substitute. |
| After a takeover, events named the other instance than the button did. | Names go with the lead on the page, and with the process in events. | An order carries the operator's name, and it and what it brings about are listed with both. |
| The stop of a deployment was listed with only some hosts. | Only the first zone's recorders' hosts waited for the page, and a survey had to come in time. | With a page open, each host waits until a survey has its last events. |

An age for inputs would need the recorder's calendar time, which a console may not compare with its own. Renaming all events by the lead would need every earlier takeover, which a reader may lack.

Cost: `/v1/latest` takes 25 ms longer for a controller with inputs, or 250 ms if one is stalled. A console keeps an idle connection to every host.

`web/test/truth.test.js` shows each.
