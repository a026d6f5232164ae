//! A stored model keeps the meaning that its release gave it, and says so where that is out of date.
//!
//! `scripts/record-meanings` made the archive.

mod support;

use support::Sandbox;

/// What `y` holds at each tick.
fn values(site: &Sandbox, name: &str) -> Vec<i64> {
    let export = site.ok(&format!("export --dir {name} y"));
    export.lines().skip(1).map(|row| row.split_once(',').unwrap().1.parse().unwrap()).collect()
}

/// Resumes a recorded run for 20 more ticks, and gives `y` at those.
#[track_caller]
fn resume(name: &str, options: &str, told: &str) -> Vec<i64> {
    let site = Sandbox::with_archive("meanings");
    let before = values(&site, name);
    site.expect(0, told, &format!("verify --dir {name}"));
    let ticks = before.len() + 20;
    site.expect(0, told, &format!("run {name}.lus {options} --ticks {ticks} --dir {name}"));
    site.expect(0, told, &format!("verify --dir {name}"));
    let mut all = values(&site, name);
    let later = all.split_off(before.len());
    assert_eq!(all, before);
    later
}

#[test]
fn a_run_of_0_4_goes_on_as_it_began_and_is_told_what_would_differ_now() {
    assert_eq!(resume("timer", "--controllers 1", "computes timer.lus:5 in another way"), [28; 20]);
    assert_eq!(resume("marked", "--controllers 1", "takes `proved` for the main node"), [1; 20]);
    assert_eq!(resume("swallowed", "--controllers 1", "expected `;`, found `y`"), [0; 20]);
}

#[test]
fn an_upgrade_keeps_a_lock_that_no_output_has_shown_yet() {
    assert_eq!(resume("lock", "--controllers 1", "computes lock.lus:2 in another way"), [1; 20]);
}

#[test]
fn an_upgrade_reads_earlier_models_as_their_release_did() {
    assert_eq!(resume("edge", "--controllers 2", "computes edge.lus:5 in another way"), [7; 20]);
    assert_eq!(resume("nested", "--controllers 2", "This version refuses it"), [3; 20]);
    assert_eq!(resume("nested", "--controllers 2 --verified-with jkind", ""), [3; 20]);
}

/// A text that gives other values stands in for one that this version reads in another way.
#[test]
fn an_upgrade_is_refused_if_an_earlier_models_saved_value_differs() {
    let site = Sandbox::with_archive("meanings");
    let before = values(&site, "edge");
    site.forge("edge/past.bin", "else 1000", "else 2000");
    let run = format!("run edge.lus --controllers 2 --ticks {} --dir edge", before.len() + 1);
    site.expect(1, "y at tick 0: saved 1000; the reference has 2000", &run);
    assert_eq!(values(&site, "edge"), before);
}

#[test]
fn a_change_keeps_the_old_meaning_for_the_same_text_and_takes_the_new_one_for_an_edited_text() {
    let site = Sandbox::with_archive("meanings");
    let _run = site.spawn("run timer.lus --controllers 1 --dir timer");
    let text = std::fs::read_to_string(site.path("timer.lus")).unwrap();
    site.write("edited.lus", &(text + "-- verified again\n"));
    for (model, value) in [("timer", 28), ("edited", 29)] {
        site.await_more("timer", 5);
        let change = format!("change --dir timer {model}.lus --controllers 1 --yes");
        site.expect(0, "computes timer.lus:5 in another way", &change);
        site.await_more("timer", 5);
        assert_eq!(values(&site, "timer").last(), Some(&value));
    }
    assert_eq!(site.stderr(0, "verify --dir timer"), "");
}
