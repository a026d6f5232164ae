//! Years in service: replays, backups and changes.

mod additions;
mod ahead;
mod away;
mod backup;
mod carry;
mod change;
mod checker;
mod crosscheck;
mod endings;
mod every_step;
mod far_apart;
mod files;
mod full_disk;
mod going_back;
mod hosts;
mod interruptions;
mod keep;
mod last_events;
mod odd_requests;
mod opcua;
mod operators;
mod outages;
mod outposts;
mod properties;
mod pruning;
mod readers;
mod regions;
mod repair;
mod repeated_backup;
mod replay;
mod retiring;
mod revocations;
mod safe_values;
mod salvages;
mod seconder;
mod spares;
mod stopping;
#[path = "../support/mod.rs"]
mod support;
mod tuples;
mod walk;
mod watch;
mod windows;
mod wrong_values;

use support::Sandbox;

/// Two regions. The second is a ring with one delay in three hops, and so falls far behind.
const MODEL: &str = "
node Timer(on: bool; limit: int) returns (done: bool); var count: int;
let count = if on then (0 -> pre count) + 1 else 0; done = count > limit; tel
node Main(on: bool; step: int) returns (done: bool; sum, late, ring, broken: int); var a, b, n: int;
let
  done = Timer(on, 5);
  sum = (0 -> pre sum) + step + 1;
  late = 7 -> pre (8 -> pre sum);
  n = 0 -> pre n + 1;
  broken = (0 -> pre broken) + 100 div (20 - n);
  a = (1 -> pre ring) + 1; b = a * 3 mod 1000; ring = b + 1;
tel
";
const PLACEMENT: &str = "signal,controller
on,west\nstep,west\nsum,west\ndone,east\nlate,east\nn,east\nbroken,east\na,r1\nb,r2\nring,r3\n";
const RUN: &str = "model.lus --placement placement.csv --no-shadows";

fn site() -> Sandbox {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    site.write("placement.csv", PLACEMENT);
    site
}

/// One column of a trace, with its empty cells.
fn column<'a>(trace: &'a str, name: &str) -> Vec<&'a str> {
    let mut rows = trace.lines().map(|row| row.split(','));
    let position = rows.next().unwrap().position(|head| head == name).expect(name);
    rows.map(|mut row| row.nth(position).unwrap()).collect()
}

/// Waits until a stream has saved `more` ticks beyond the present, and returns how many it had.
fn await_more(site: &Sandbox, dir: &str, stream: &str, more: u64) -> u64 {
    let saved = || {
        let status = site.status_of(dir)?;
        status["streams"].as_array()?.iter().find(|it| it["name"] == stream)?["saved"].as_u64()
    };
    let before = support::eventually("the recorders vouch", saved);
    support::eventually("more ticks are saved", || saved().filter(|&it| it >= before + more));
    before
}
