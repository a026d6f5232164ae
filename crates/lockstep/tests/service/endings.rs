//! What a change does about inputs that end or differ, and about streams that have ended.

use crate::await_more;
use crate::support::{Sandbox, eventually};
use rustix::process::Signal;

const PLAN: &str = "m.lus --placement m.csv --no-shadows";

fn site(y: &str) -> Sandbox {
    let site = Sandbox::new();
    site.write("m.lus", &model(y));
    site.write("m.csv", "signal,controller\na,west\nx,west\nb,east\ny,east\n");
    site
}

fn model(y: &str) -> String {
    format!("node m(a, b: int) returns (x, y: int); let x = a; y = {y}; tel")
}

fn rows(row: &str, count: usize) -> String {
    (0..count).fold("tick,a,b\n".into(), |text, tick| text + &format!("{tick},{row}\n"))
}

#[test]
fn a_new_plan_that_would_end_before_it_begins_is_given_up() {
    let site = site("b");
    site.write("short.csv", &rows("1,1", 3));
    let _run = site.start(PLAN);
    site.await_saved(5);
    site.write("m.lus", &model("b + 1"));
    for option in ["--inputs short.csv", "--ticks 3"] {
        site.expect(1, "would end at tick 3", &format!("change --dir run {PLAN} {option} --yes"));
    }
    site.await_more("run", 5);
}

#[test]
fn streams_that_stand_at_different_ticks_go_on_with_no_other_file() {
    let site = site("b");
    site.write("first.csv", &rows("1,1", 50_000));
    site.write("other.csv", &rows("2,2", 50_000));
    let _run = site.start(&format!("{PLAN} --inputs first.csv --no-restart"));
    site.signal("east", Signal::KILL);
    let change = format!("change --dir run {PLAN} --yes --inputs");
    eventually("it is refused", || {
        let output = site.output(&format!("change --dir run {PLAN} --inputs other.csv"));
        assert!(!String::from_utf8_lossy(&output.stderr).contains("each stream goes on"));
        (output.status.code() == Some(2)).then_some(())
    });
    site.expect(2, "only the present input file", &format!("{change} other.csv"));
    site.ok(&format!("{change} first.csv"));
    await_more(&site, "run", "y", 5);
}

#[test]
fn the_listing_tells_a_stream_that_is_mended_from_one_that_stays_stopped() {
    let site = site("(0 -> pre y) + 1 div b");
    let _run = site.spawn(&format!("run {PLAN} --dir run"));
    await_more(&site, "run", "x", 5);
    let change = format!("change --dir run {PLAN}");
    eventually("the stream has stopped", || {
        let listing = site.stderr(0, &change);
        assert!(!listing.contains("after a gap"), "{listing}");
        listing.contains("still have no value: 1\n  y\n").then_some(())
    });
    site.write("m.lus", &model("(0 -> pre y) + b"));
    site.expect(0, "go on after a gap: 1\n  y\n", &change);
}
