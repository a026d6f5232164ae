//! A field input with no reading and no safe value, which no stream needs.

use crate::column;
use crate::support::{Background, Sandbox, eventually};
use std::io::Write;
use std::process::Stdio;

const CHANGE: &str = "change --dir run m.lus --controllers 1 --yes";

fn write_model(site: &Sandbox, body: &str) {
    site.write("m.lus", &format!("node m(x, spare: bool) returns (y: bool); {body} tel"));
}

fn start(body: &str) -> (Sandbox, Background) {
    let site = Sandbox::new();
    write_model(&site, body);
    let run = site.start("m.lus --controllers 1 --field spare");
    (site, run)
}

#[test]
fn an_input_with_no_reading_is_named_although_no_stream_needs_it() {
    let (site, _run) = start("let y = x;");
    eventually("status names it", || {
        let status = site.status().filter(|it| it["state"] == "degraded")?;
        status["causes"].to_string().contains("a reading of spare").then_some(())
    });
}

#[test]
fn a_spare_input_with_no_reading_does_not_hold_up_a_change_of_model() {
    let (site, run) = start("let y = x;");
    let [first, second] = ["let y = not x;", "let y = not spare;"].map(|body| {
        site.await_more("run", 5);
        write_model(&site, body);
        site.ok(CHANGE).trim().parse::<usize>().unwrap()
    });
    let mut driver = site.command("field --dir run");
    driver.stdin(Stdio::piped());
    let driver = Background::spawn(driver);
    eventually("it is read at last", || {
        write!(driver.child.stdin.as_ref()?, "{}", crate::support::timed(r#"{"spare": true}"#))
            .unwrap();
        site.saved("run").filter(|&it| it > second as u64)
    });
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("backup --dir run --out copy");
    for dir in ["run", "copy"] {
        site.ok(&format!("verify --dir {dir}"));
        let trace = |command| site.ok(&format!("{command} --dir {dir} --to {}", second + 1));
        let y = [vec!["false"; first], vec!["true"; second - first], vec!["false"]].concat();
        assert_eq!(column(&trace("export"), "y"), y);
        assert_eq!(column(&trace("replay"), "y"), y);
        let spare = [vec![""; second], vec!["true"]].concat();
        assert_eq!(column(&trace("export --inputs"), "spare"), spare);
    }
}

#[test]
fn neither_a_rehearsal_nor_a_backup_ends_where_a_spare_input_does() {
    let (site, _run) = start("let y = x;");
    site.await_saved(100);
    let rehearse = "change --dir run m.lus --controllers 1 --rehearse 0.2s";
    for (body, value) in [("let y = not x;", "true"), ("let y = spare;", "unknown")] {
        write_model(&site, body);
        let said = site.ok(rehearse);
        assert!(said.starts_with("y differs at 10 of 10 ticks"), "{said}");
        assert!(said.ends_with(&format!("{value}, not false\n")), "{said}");
    }
    let said = site.ok("backup --dir run --out copy");
    assert!(said.split_whitespace().last().unwrap().parse::<u64>().unwrap() >= 100, "{said}");
}

/// The change comes once `b` has lost its driver, and `a`, which is far behind, has got one.
pub fn change_with_an_input_behind(old: &str, new: &str, code: i32, why: &str) {
    let site = Sandbox::new();
    let write =
        |body| site.write("m.lus", &format!("node m(x, a, b: bool) returns (y: bool); {body} tel"));
    write(old);
    let _run = site.start("m.lus --controllers 1 --field a --field b");
    let feed = |input, is_done: &mut dyn FnMut() -> bool| {
        let mut driver = site.command("field --dir run");
        driver.stdin(Stdio::piped());
        let driver = Background::spawn(driver);
        while !is_done() {
            let line = crate::support::timed(&format!(r#"{{"{input}": true}}"#));
            driver.child.stdin.as_ref().unwrap().write_all(line.as_bytes()).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    };
    feed("b", &mut || site.saved("run") > Some(1_250));
    // Its last reading holds for a few ticks.
    site.await_more("run", 25);
    write(new);
    site.write(
        "carry.csv",
        if new.contains("pre b") { "signal,from\nb,compute" } else { "signal,from" },
    );
    let mut change = None;
    feed("a", &mut || {
        if change.is_none() && site.ok("export --dir run --inputs a").contains("true") {
            change = Some(site.spawn(&format!("{CHANGE} --carry carry.csv")));
        }
        change.as_mut().is_some_and(|it| it.child.try_wait().unwrap().is_some())
    });
    change.unwrap().expect(code, why);
    site.ok("verify --dir run");
}

#[test]
fn no_state_is_made_up_from_an_input_that_has_lost_its_driver() {
    change_with_an_input_behind(
        "let y = false -> x;",
        "let y = false -> pre b;",
        1,
        "b needs a value of the last tick",
    );
}

#[test]
fn old_ticks_go_once_a_change_has_taken_a_spare_input_out() {
    let (site, _run) = start("let y = x;");
    site.write("m.lus", "node m(x: bool) returns (y: bool); let y = x; tel");
    let tick = site.ok(&format!("{CHANGE} --no-field spare --keep 1s"));
    site.await_floor("run", tick.trim().parse().unwrap());
}

fn with_lock(y: &str) -> String {
    format!("var seen: bool; let seen = spare or (false -> pre seen); y = {y};")
}

#[test]
fn no_state_is_carried_that_needs_an_input_with_no_reading() {
    for (old, new, code, why) in [
        (&*with_lock("x"), &*with_lock("not seen"), 1, "spare stands still at tick 0"),
        ("let y = false -> x;", "let y = false -> pre spare;", 2, "has 1 row to confirm"),
    ] {
        let (site, _run) = start(old);
        write_model(&site, new);
        site.expect(code, why, CHANGE);
        site.await_more("run", 5);
    }
}

#[test]
fn state_that_needs_a_spare_input_holds_nothing_up_if_no_stream_reads_it() {
    let (site, _run) = start(&with_lock("x"));
    site.await_saved(100);
    write_model(&site, &with_lock("not x"));
    site.ok("change --dir run m.lus --controllers 1 --rehearse 0.2s");
    site.ok(CHANGE);
}

#[test]
fn a_change_of_placement_beside_a_spare_input_reports_the_tick_of_the_streams() {
    let (site, _run) = start("let y = x;");
    site.await_saved(30);
    let tick: u64 = site.ok(CHANGE).trim().parse().unwrap();
    assert!(tick >= 30, "{tick}");
    site.await_event("run", "change", &[&format!("from tick {tick},")]);
}
