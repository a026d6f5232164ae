# New: a paused supervisor kept the hold of an interrupted `change`

Found by model-run outside testing during the fixes.

- **How it showed.** A supervisor was paused after `change` had set a hold. Its controllers stayed held and went on beating, so no standby took over, and the railway stood for the whole pause.
- **Cause.** Only the supervisor ended a hold.
- **Fix.** The hold's file has its end, by the machine's steady clock. A controller reads it again at that time, and goes on unless it has been renewed.
- **A wrong worry.** We had thought that a hold must outlast a decision. It need not: two recorders of each zone have then ended, so nothing that is fired is committed. The simulator has always let holds lapse
  whatever was decided.
- **Cost.** A held controller reads one small file every 4 s.
- **Test.** `the_hold_of_a_killed_change_ends_on_a_host_whose_supervisor_is_paused`, in `crates/lockstep/tests/service/interruptions.rs`.
