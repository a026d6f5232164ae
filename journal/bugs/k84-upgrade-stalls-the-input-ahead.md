# K84: an upgrade stalled the input that was ahead

Found by model-run outside testing of 0.5.0.

- **How it showed.** `18f93c1f` let one driver's inputs drift apart. After the upgrade, the lamp of the one ahead stood at Red for 30 s, the sum of that driver's past outages.
- **Cause.** Inputs that are ahead wait for the rest of their scan, however far ahead they are.
- **Fix.** An input's ledger says whether it has ever taken a tick with its whole scan. One that has not, and is over 15 ticks ahead, goes on as a scan of its own and skips one tick in seven until it is level. From then on it waits as any other does. Records and flags stay whole meanwhile.
- **Rejected.** To let every input that is far ahead go on would tear scans that are whole today, after each [outage of a mixed driver](k14-wait-after-an-outage.md). To go by whether the ticks ahead were true readings fails, since a restart of the driver puts substitutes after them.
- **Cost.** One bit in the ledger, which a change carries in plan files of format 8. The scans stay torn for six times the lead, where `18f93c1f` left them so for good. A restore has no ledgers, so inputs that its backup has far apart go on in the same way.
- **Left.** An input with no safe value has no ledger, and always waits.
- **Test.** `inputs_that_have_never_been_level_come_together_with_no_stall_and_then_stay_whole` in `sim/tests/simulation/ties.rs`.

## A fault of that fix

Model-run outside testing started a driver 3 s after an upgrade from 0.5.0, or after a restore. Its inputs had been level, but no ledger said so, and the one with a safe value had run ahead meanwhile. All 369 ticks then mixed scans up to 2.5 s apart.

An input now counts as level if it is within 15 ticks of all the controller's field inputs when an engine takes over the log. And it goes on ahead only of an input that it was far ahead of at that moment.
Scans are still torn if the inputs were truly apart in the backup. They are too if another input lags, and the controller restarts again before the late driver's first scan.

Test: `inputs_that_were_level_at_an_upgrade_stay_whole_although_their_driver_is_late`.
