# Showing and recording safety settings

## The problem

On `f04df5c6`, a change could make signals fail to Green, raise the age limit tenfold, or freeze a track at clear with `--no-field`. Its preview listed only state and streams, and `events` said
"a new plan holds". The old settings were overwritten, so nobody could say afterwards what had held at a tick.

## Options

Only the chosen ones were built. The others fail by argument.

| Where the record is | Verdict |
|---|---|
| `change` tells the hosts what it has altered | A host's note can be lost with its disk, and a restore and a repair would each need the same code. |
| Each plan's `settings.json` has all earlier ones | Every host would get the whole history, and every way to a next plan would have to pass it on. |
| Each chapter of `past.bin` has its plan's settings | Chosen. Every plan ends through `Past::close`. The events are the differences between neighbours, so they cannot disagree with `model --settings`. It takes format 9. |

A resume keeps its plan and may still take `--safe` or `--max-age-ms`. Refusing that would break a documented use, and a new plan at such a resume would cost a replay and a break in each driver's watch.
So a plan's settings list those that its own earlier starts had.

| What is stored | Verdict |
|---|---|
| The settings' JSON | It has ages that each plan works out anew, so no two would be equal, and `status` would resolve every signal's patterns for each change. |
| A row for each signal | A country has tens of thousands, and they would be written while the streams stand still. |
| The patterns, and a table of words for all else | Chosen. A new setting needs no new format. |

| How a new setting is not forgotten | Verdict |
|---|---|
| Compare the JSON | It needs a list of what to hide, and shows patterns where the operator needs signals. |
| Destructure every struct of the settings | Chosen. A new field does not compile until it is listed, or is said to be no setting. |

Both sides are resolved over the signals of both models. Otherwise a change that adds a thousand lamps under an old pattern would list a thousand alterations, and hide the one that matters.

## Confirmation

`--no-field` was meant to be the confirmation, but it is also the remedy that four refusals print, so an operator adds it without meaning to cut anything off. `--unprotect` is asked for only
when a signal that goes on, by its name or by a rename, loses its driver, its link or its safe value. A changed safe value is shown and needs no more, since the file that gives it is the operator's own edit.

## The format's number

No checksum covered a file's format number, and 9 is one flipped bit from 8. From format 9 on, the number seeds the checksum.
