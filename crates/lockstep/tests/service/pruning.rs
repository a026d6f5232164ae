//! What `prune` must leave as it was.

use crate::await_more;
use crate::change::{OLD, site_with_new_model};
use rustix::process::Signal;
use std::os::unix::fs::chown;

#[test]
fn a_prune_keeps_the_times_of_values_that_were_stored_while_a_recorder_was_away() {
    let site = site_with_new_model();
    let run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 5);
    // For each recorder, a tick that was saved without it, and a time by which that was.
    let marks = ["rec-0a", "rec-0b", "rec-0c"].map(|recorder| {
        site.signal(recorder, Signal::STOP);
        await_more(&site, "run", "sum", 5);
        let saved = await_more(&site, "run", "sum", 0);
        let mark = (saved as usize - 1, deploy::events::unix_ms());
        await_more(&site, "run", "sum", 30);
        site.signal(recorder, Signal::CONT);
        await_more(&site, "run", "sum", 10);
        mark
    });
    site.ok("stop --dir run");
    drop(run);
    site.ok("prune --dir run --before 0");
    let trace = site.ok("export --dir run sum --times");
    for (tick, time_ms) in marks {
        // A recorder does not ask its peers about a shorter absence.
        assert!(crate::column(&trace, "sum@ms")[tick].parse::<u64>().unwrap() <= time_ms + 200);
    }
}

#[test]
fn a_prune_by_another_user_than_the_owner_of_the_data_is_refused() {
    let site = site_with_new_model();
    site.ok(&format!("run {OLD} --random-inputs --ticks 5 --dir run"));
    if chown(site.path("run/recorders/rec-0b"), Some(65_534), None).is_err() {
        return crate::support::skip("only root can give a file away");
    }
    site.expect(2, "belongs to user 65534", "prune --dir run --before 2");
    assert_eq!(site.ok("export --dir run sum").lines().count(), 6);
}
