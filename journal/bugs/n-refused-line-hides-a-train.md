# New: one refused line left an occupied track clear

Model-run outside testing gave it as a lead, by reading, and the test below then showed it. 0.4.0's manual describes it.

A program that sends only changes reported a train in a line that was refused for another value. Its later lines, even `{}`, renewed the old reading, so clear was latched for as long as the train stood there.

Later scans now count as being as old as the refused line, until they have named each of its inputs. To refuse them instead would be simpler, but a program that sends its units' readings in turn could never recover.
To take the good half of a line would tear its scan.

Our first version backdated those scans' trains too. Outside testing then lost four that only a standby's driver saw, as the leader took them for one that it had logged. They now keep their dates:
`a_train_keeps_its_date_in_a_scan_that_counts_as_older`.

It costs such a program a stall, or safe values, after any refused line, until it sends those inputs again. A train that has left by then is not latched, unless the lease ran out meanwhile.

Test: `a_reading_that_a_refused_line_may_have_changed_is_not_renewed`, in `lockstep/tests/field/lines.rs`. The test before it had relied on the old behaviour, and now names the track again.

That testing also showed that `{"train": null}` put no part of the record in doubt, which is fixed. Still open, with no fix tried: doubted lines count as an unbroken watch, so a doubt that ends before a paused
controller wakes latches nothing. `a_doubt_that_ends_while_the_controller_is_paused_is_latched` is expected to fail.
