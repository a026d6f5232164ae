//! A model's properties in service: alarms, and the state that properties have of their own.

use crate::await_more;
use crate::support::{Sandbox, eventually};

/// `adds up` has a counter of its own, which agrees with `total` only if it has run from tick 0. An `x` of 7
/// breaks it. `starts at 1` would be broken if it began again at a later tick.
const MODEL: &str = r#"node sum(x: int) returns (n: int); let n = x + 1 + (0 -> pre n); tel
node m(x: int) returns (total, copy: int);
(*@contract guarantee "adds up" total = sum(x); *)
let
  total = sum(if x = 7 then 0 else x); copy = x;
  check "starts at 1" total = 1 -> true;
  check "rises" true -> total > pre total;
tel"#;

fn site() -> Sandbox {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    site
}

/// Waits until a list in the status has this text, and gives the whole status.
fn await_listed(site: &Sandbox, list: &str, text: &str) -> serde_json::Value {
    eventually(&format!("status says `{text}`"), || {
        site.status().filter(|status| status[list].to_string().contains(text))
    })
}

/// Sets `x`, and requires that this breaks one property and no other, in `status` and in `verify`.
fn break_only(site: &Sandbox, x: i32, property: &str) -> (String, String) {
    let tick = site.ok(&format!("set --dir run x -- {x}")).trim().to_owned();
    let alarm = format!("{property} is broken, first at tick {tick} ");
    let alarms = await_listed(site, "alarms", &alarm)["alarms"].as_array().unwrap().clone();
    assert!(alarms.len() == 1 && alarms[0]["kind"] == "broken_property", "{alarms:?}");
    let said = site.stderr(1, "verify --dir run");
    assert!(said.contains(&format!("{property} is broken at tick {tick}")), "{said}");
    assert!(said.contains("1 of the model's properties"), "{said}");
    (tick, said)
}

#[test]
fn a_property_keeps_its_own_state_through_changes_of_placement() {
    let site = site();
    let _run = site.start("model.lus --controllers 1");
    for controllers in [2, 1] {
        await_more(&site, "run", "total", 5);
        site.ok(&format!("change --dir run model.lus --controllers {controllers} --yes"));
    }
    let (tick, _) = break_only(&site, 7, "model.lus:3: guarantee `adds up`");
    site.await_event("run", "broken_property", &["`adds up`", &format!("tick {tick}")]);
}

#[test]
fn a_property_keeps_its_own_state_through_dropped_history_and_a_restart() {
    let site = site();
    let mut run = site.start("model.lus --controllers 1 --keep 1s");
    site.await_floor("run", 50);
    site.ok("stop --dir run");
    run.exit_code();
    assert!(!site.stderr(0, "verify --dir run").contains("not evaluated"));
    let _run = site.start("model.lus --controllers 1");
    break_only(&site, 7, "model.lus:3: guarantee `adds up`");
}

#[test]
fn properties_that_a_change_adds_raise_no_false_alarm_and_are_listed_if_they_lack_history() {
    let site = site();
    let is_property = |line: &&str| line.contains('"');
    site.write("old.lus", &Vec::from_iter(MODEL.lines().filter(|it| !is_property(it))).join("\n"));
    let _run = site.start("old.lus --controllers 1");
    await_more(&site, "run", "total", 5);
    site.ok("change --dir run model.lus --controllers 1 --yes");
    let listed = "guarantee `adds up` is not evaluated";
    await_listed(&site, "unevaluated", listed);
    let (_, said) = break_only(&site, -1, "model.lus:7: property `rises`");
    assert!(said.contains(listed), "{said}");
}

#[test]
fn a_property_keeps_its_own_state_through_an_edit_and_refuses_a_row_that_breaks_it() {
    let site = site();
    site.write("old.lus", &MODEL.replace("copy = x", "copy = -x"));
    site.write("reset.csv", "signal,from\ntotal/n,0\n");
    let _run = site.start("old.lus --controllers 1");
    await_more(&site, "run", "total", 20);
    let (change, broken) = ("change --dir run model.lus --controllers 1", "`adds up` is broken");
    site.expect(2, broken, &format!("{change} --carry reset.csv --yes"));
    site.expect(1, broken, &format!("{change} --carry reset.csv --rehearse 0.2s"));

    let tick = site.ok(&format!("{change} --yes"));
    site.write("one.csv", "tick,x\n0,0\n");
    site.ok(&format!("reference carried-{}.lus --inputs one.csv", tick.trim()));
    let (_, said) = break_only(&site, 7, "model.lus:3: guarantee `adds up`");
    assert!(!said.contains("not evaluated"), "{said}");
}

#[test]
fn a_property_keeps_its_own_state_while_the_floor_passes_changes_that_follow_each_other() {
    let site = site();
    let _run = site.start("model.lus --controllers 1 --keep 1s");
    let ticks = [2, 1, 2].map(|controllers| {
        let tick =
            site.ok(&format!("change --dir run model.lus --controllers {controllers} --yes"));
        tick.trim().parse::<u64>().unwrap()
    });
    assert_ne!(site.await_floor("run", ticks[2] - 1), ticks[2]);
    let tick = site.ok("set --dir run x 7");
    await_listed(&site, "alarms", &format!("`adds up` is broken, first at tick {} ", tick.trim()));
}
