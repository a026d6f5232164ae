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
fn nor_does_it_hold_up_a_change_of_model() {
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
        writeln!(driver.child.stdin.as_ref()?, r#"{{"spare": true}}"#).unwrap();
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
#[ignore = "expected to fail: journal/bugs/n-spare-input-stalls-unseen.md"]
fn even_if_another_input_is_further_behind() {
    let site = Sandbox::new();
    let write = |y| {
        site.write("m.lus", &format!("node m(x, a, b: bool) returns (y: bool); let y = {y}; tel"))
    };
    write("x");
    let _run = site.start("m.lus --controllers 1 --field a --field b");
    let feed = |input, is_done: &mut dyn FnMut() -> bool| {
        let mut driver = site.command("field --dir run");
        driver.stdin(Stdio::piped());
        let driver = Background::spawn(driver);
        while !is_done() {
            writeln!(driver.child.stdin.as_ref().unwrap(), r#"{{"{input}": true}}"#).unwrap();
        }
    };
    feed("b", &mut || site.saved("run") > Some(1_250));
    write("not x");
    let mut change = site.spawn(CHANGE);
    feed("a", &mut || change.child.try_wait().unwrap().is_some());
    change.expect(0, "");
}

#[test]
fn old_ticks_go_once_a_change_has_taken_it_out() {
    let (site, _run) = start("let y = x;");
    site.write("m.lus", "node m(x: bool) returns (y: bool); let y = x; tel");
    let tick = site.ok(&format!("{CHANGE} --no-field spare --keep 1s"));
    site.await_floor("run", tick.trim().parse().unwrap());
}

#[test]
fn no_state_is_carried_that_needs_such_an_input() {
    let with_lock =
        |y| format!("var seen: bool; let seen = spare or (false -> pre seen); y = {y};");
    for (old, new, code, why) in [
        (&*with_lock("x"), &*with_lock("not seen"), 1, "spare stands still at tick 0"),
        (
            "let y = false -> x;",
            "let y = false -> pre spare;",
            2,
            "cannot be carried without a guess",
        ),
    ] {
        let (site, _run) = start(old);
        write_model(&site, new);
        site.expect(code, why, CHANGE);
        site.await_more("run", 5);
    }
}
