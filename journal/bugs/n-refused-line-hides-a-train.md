# New: one refused line left an occupied track clear

Model-run outside testing gave it as a lead, by reading, and the test below then showed it. 0.4.0's manual describes it.

A program that sends only changes reported a train in a line that was refused for another value. Its later lines, even `{}`, renewed the old reading, so clear was latched for as long as the train stood there.

Later scans now count as being as old as the refused line, until they have named each of the driver's inputs. To refuse them instead would be simpler, but a program that sends its units' readings in turn could never recover.
To take the good half of a line would tear its scan.

Our first version backdated those scans' trains too. Outside testing then lost four that only a standby's driver saw, as the leader took them for one that it had logged. They now keep their dates:
`a_train_keeps_its_date_in_a_scan_that_counts_as_older`.

It costs such a program a stall, or safe values, after any refused line, until it sends all inputs again. A train that has left by then is not latched, unless that outlasts the wait for a silent driver.

Test: `a_reading_that_a_refused_line_may_have_changed_is_not_renewed`, in `lockstep/tests/field/lines.rs`. The test before it had relied on the old behaviour, and now names the track again.

## Which inputs a line meant cannot be known

At first only the inputs that the line named were doubted. Outside testing showed that `{"train": null}` named no part of the record, and after that fix that `{"track[0]": {"value": true}}`, `{"track[0]": [true]}`
and `{"track": {"0": true}}` named nothing. Nor does a misspelt name. Any refused line now puts all of the driver's inputs in doubt, and the parser stops at its first error.

Tests: three more lines in the test above, and `a_doubt_lasts_until_the_last_input_has_been_named`.

## A doubt is a silence

Doubted lines counted as an unbroken watch, so a doubt that ended before a paused controller woke latched nothing. The driver now judges its silence from the last scan before the refused line.

We did not break the watch at every refused line. A program that names a new input ahead of a change, in lines of its own, would then have safe values on all its other inputs.

Test: `a_doubt_that_ends_while_the_controller_is_paused_is_latched`.
