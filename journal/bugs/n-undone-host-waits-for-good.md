# New, and open: a host from an undone change now and then waits for good

Found by a test of [D3's fix](d3-data-from-an-undone-change.md), which failed once on a loaded machine, and passed the nine runs that followed.

The host started while its zone's two other hosts were paused. Once they went on, it should have learnt that its change was undone. It said for 60 s that its recorders waited to hear from both. It held them back, so nothing
wrong was saved.

The cause is not known, and no fix has been tried. One guess is that the others answer its queued greetings in a way that disputes its plan without overruling it.

`a_host_that_an_undone_change_had_retired_outlives_one_from_that_change`, in `crates/lockstep/tests/service/files/undone.rs`, is marked as expected to fail, although it mostly passes.
