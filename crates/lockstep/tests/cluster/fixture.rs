//! The small model that most of these tests run.

use crate::support::{Sandbox, eventually};
use serde_json::Value;
use std::path::Path;
use std::process::Command;

/// Three controllers in a loop with a delay. Every output depends on every earlier input.
pub const MODEL: &str = "node main(step: subrange [0, 9] of int) returns (a, b, c: int);
let
  a = ((0 -> pre pre pre c) * 31 + step) mod 1000003;
  b = (a * 7 + (1 -> pre b)) mod 1000003;
  c = b + 1;
tel
";
pub const PLACEMENT: &str = "signal,controller\nstep,c0\na,c0\nb,c1\nc,c2\n";
pub const RUN: &str = "run model.lus --placement placement.csv --dir run";

/// With [`MODEL`], [`PLACEMENT`] and 60 ticks of `inputs.csv`.
pub fn sandbox() -> Sandbox {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    site.write("placement.csv", PLACEMENT);
    site.write("inputs.csv", &steps(60));
    site
}

/// A trace for [`MODEL`].
pub fn steps(ticks: u64) -> String {
    let rows = (0..ticks).map(|tick| format!("{tick},{}\n", tick * tick % 7));
    std::iter::once("tick,step\n".to_owned()).chain(rows).collect()
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Rows that were under way when a fault struck still arrive, and producers ride through, so a
/// stream may wait, move and wait again. This gives the status once none has moved for a while.
/// It waits out a standstill of the machine's own disk, and counts that come too late to be shown.
pub fn await_standstill(site: &Sandbox) -> Value {
    let counts = |status: &Value| -> Option<Vec<u64>> {
        let is_disk = |cause: &Value| cause["kind"] == "slow_disk" || cause["kind"] == "no_quorum";
        (!status["causes"].as_array().unwrap().iter().any(is_disk)).then_some(())?;
        status["streams"].as_array().unwrap().iter().map(|it| it["saved"].as_u64()).collect()
    };
    eventually("every stream stands still", || {
        let before = counts(&site.status()?)?;
        std::thread::sleep(std::time::Duration::from_millis(600));
        site.status().filter(|after| counts(after).as_ref() == Some(&before))
    })
}

/// Checks that `watch --json` printed exactly the values of an exported trace, each stream in order.
#[track_caller]
pub fn assert_watched_all(watched: &str, exported: &str) {
    let lines: Vec<Value> =
        watched.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let rows: Vec<Vec<&str>> = exported.lines().map(|row| row.split(',').collect()).collect();
    for (column, name) in rows[0].iter().enumerate().skip(1) {
        let values =
            lines.iter().filter(|line| line["stream"] == *name && line.get("value").is_some());
        let seen: Vec<_> =
            values.map(|line| format!("{},{}", line["tick"], line["value"])).collect();
        let saved = rows[1..].iter().filter(|row| !row[column].is_empty());
        let saved: Vec<_> = saved.map(|row| format!("{},{}", row[0], row[column])).collect();
        assert_eq!(seen, saved, "stream {name}");
    }
}
