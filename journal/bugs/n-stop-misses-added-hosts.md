# New: `stop` exited 0 while hosts that a change had added ran on

Found by model-run outside testing during the fixes.

- **How it showed.** `stop` came just as a change moved the railway to new hosts. The old ones took the order, and the railway ran on.
- **Cause.** `stop` lists the hosts once, and a host took the order without a word of its successor.
- **Fix.** A host answers with the hosts that it knows of the next plan, from when that is staged or it is told its heirs. `stop` names each that it does not know, and exits 1.
- **What it does not do.** It does not stop those hosts: they refuse a client of another plan. A second `stop`, with the bundle that the change wrote, does. A retired host knows only
  some of the next plan's hosts, so the list may be short.
- **Considered.** Having a host refuse `stop` during a change. Then a killed `change` would keep a railway from being stopped.
- **Cost.** For a minute after such a `change` is killed, `stop` still exits 1.
- **Test.** `a_stop_during_a_change_ends_or_names_the_host_that_is_added` in `lockstep/tests/service/stopping.rs`.
