//! What happens to the recorders' disks: a prune, and damage.

use crate::fixture::{RUN, sandbox, steps};
use rustix::process::Signal;
use std::fs;

#[test]
fn a_pruned_run_still_verifies_resumes_and_fills_an_empty_disk() {
    let site = sandbox();
    site.write("inputs.csv", &steps(220));
    site.ok(&format!("{RUN} --inputs inputs.csv --ticks 200"));
    assert!(site.ok("prune --dir run --before 40").contains("start by tick 40"));
    fs::remove_dir_all(site.path("run/recorders/rec-0a")).unwrap();
    site.ok(&format!("{RUN} --inputs inputs.csv"));

    let reference = site.ok("reference model.lus --inputs inputs.csv");
    let mut kept: Vec<_> = reference.lines().collect();
    kept.drain(1..=40);
    assert_eq!(site.ok("export --dir run").lines().collect::<Vec<_>>(), kept);
    assert_eq!(site.ok("export --dir run --inputs"), steps(220));
    site.expect(2, "pruned below tick 40", "export --dir run --from 39");
    site.ok("verify --dir run");
}

#[test]
fn a_running_run_is_not_pruned_and_its_damaged_recorder_is_mended_from_its_peers() {
    let site = sandbox();
    let run = site.spawn(&format!("{RUN} --random-inputs"));
    site.await_more("run", 20);
    assert!(
        String::from_utf8_lossy(&site.output("prune --dir run --before 5").stderr)
            .contains("stop the run")
    );

    let saved = site.ok("export --dir run c");
    site.signal("rec-0a", Signal::STOP);
    let journal = site.path("run/recorders/rec-0a/store/journal-0");
    let mut bytes = fs::read(&journal).unwrap();
    bytes[2 * 4096 + 30] ^= 1;
    fs::write(&journal, bytes).unwrap();
    site.signal("rec-0a", Signal::KILL);
    crate::support::eventually("the damage to be reported", || {
        run.stderr().contains("damaged-1").then_some(())
    });
    site.await_more("run", 20);
    // From here on, no tick is saved without the mended recorder.
    site.signal("rec-0b", Signal::STOP);
    site.await_more("run", 20);
    site.ok("stop --dir run");
    assert!(site.ok("export --dir run c").starts_with(&saved));
    site.ok("verify --dir run");
}
