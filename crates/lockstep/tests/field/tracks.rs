//! Four hosts. `hut` on h4 reads a busy track and a quiet one, and `post` on h1 reads both from it.

use crate::sensors::Sensors;
use crate::support::{Background, Sandbox, eventually};
use deploy::api::Action;

pub const PLAN: &str = "model.lus --placement placement.csv --hosts hosts.toml";
const INPUTS: [&str; 2] = ["busy", "quiet"];

pub fn list_hosts(site: &Sandbox, keys: &[&str]) {
    let hosts = (1..).zip(keys).map(|(number, keys)| {
        let address = format!("{}.{number}", site.subnet());
        format!("[[host]]\nname = 'h{number}'\naddress = '{address}'\ncontrollers = {keys}\n")
    });
    site.write("hosts.toml", &String::from_iter(hosts));
}

pub fn start(site: &Sandbox, keys_of_h4: &str) -> [Background; 4] {
    start_with_field(site, keys_of_h4, "*")
}

pub fn start_with_field(site: &Sandbox, keys_of_h4: &str, field: &str) -> [Background; 4] {
    start_with_safe(site, keys_of_h4, field, "busy,true\nquiet,true")
}

pub fn start_with_safe(
    site: &Sandbox,
    keys_of_h4: &str,
    field: &str,
    safe: &str,
) -> [Background; 4] {
    let model = "node main(busy, quiet: bool) returns (stop: bool); let stop = busy or quiet; tel";
    site.write("model.lus", model);
    site.write("placement.csv", "signal,controller\nbusy,hut\nquiet,hut\nstop,post\n");
    site.write("safe.csv", &format!("signal,value\n{safe}\n"));
    list_hosts(site, &["['post']", "[]", "[]", keys_of_h4]);
    site.ok(&format!("bundle {PLAN} --out b --field {field} --safe safe.csv"));
    let hosts = spawn_hosts(site);
    site.ok("begin --bundles b");
    hosts
}

pub fn spawn_hosts(site: &Sandbox) -> [Background; 4] {
    [1, 2, 3, 4].map(|number| site.spawn(&format!("host b/hosts/h{number}")))
}

/// One for each track.
pub fn drivers(site: &Sandbox, host: &str) -> [Sensors; 2] {
    INPUTS.map(|input| Sensors::start_in(site, &format!("b/hosts/{host}/data"), input))
}

fn latched(site: &Sandbox, input: &str) -> Vec<bool> {
    let rows = site.output(&format!("export --dir b/client --inputs {input}")).stdout;
    let rows = String::from_utf8(rows).unwrap();
    rows.lines().skip(1).map(|row| row.ends_with("true")).collect()
}

/// Waits until both tracks are clear and h4 leads. Gives the next tick.
pub fn await_clear(site: &Sandbox) -> usize {
    let is_clear = |input| latched(site, input).ends_with(&[false; 20]);
    eventually("the tracks are read", || INPUTS.into_iter().all(is_clear).then_some(()));
    eventually("the home leads", || {
        site.output("switch --dir b/client --home");
        site.node("b/client", "hut").filter(|it| it["host"] == "h4")
    });
    eventually("it is saved", || Some(latched(site, "quiet").len()).filter(|&it| it > 0))
}

/// Then pauses these nodes, and gives the tick at which the tracks stand still.
pub fn stall(site: &Sandbox, paused: &[&str]) -> usize {
    await_clear(site);
    paused.iter().for_each(|node| site.order("b/client", Action::Pause, node));
    let mut last = 0;
    eventually("the tracks stand still", || {
        site.status_of("b/client").filter(|it| it["state"] == "stalled")?;
        let ticks = latched(site, "quiet").len();
        (ticks >= 20 && std::mem::replace(&mut last, ticks) == ticks).then_some(ticks)
    })
}

/// Waits until both tracks are saved below this tick.
pub fn await_saved(site: &Sandbox, tick: usize) {
    let is_saved = |input| latched(site, input).len() >= tick;
    eventually("the tracks are saved", || INPUTS.into_iter().all(is_saved).then_some(()));
}

/// Whether any host has taken a new plan.
pub fn has_switched(site: &Sandbox) -> bool {
    (1..=4).any(|number| site.path(&format!("b/hosts/h{number}/data/opening.bin")).exists())
}

/// For how many ticks each track has been occupied from this one on, once the run has moved on.
pub fn occupied_since(site: &Sandbox, tick: usize) -> [usize; 2] {
    site.await_more("b/client", 20);
    INPUTS.map(|input| {
        let is_saved = |ticks: &Vec<bool>| ticks.len() > tick + 10;
        let ticks = eventually("it is saved", || Some(latched(site, input)).filter(is_saved));
        ticks[tick..].iter().filter(|&&is_occupied| is_occupied).count()
    })
}

/// How often each track has gone occupied from this tick on.
pub fn pulses_since(site: &Sandbox, tick: usize) -> [usize; 2] {
    INPUTS.map(|input| {
        latched(site, input)[tick..].chunk_by(|a, b| a == b).filter(|it| it[0]).count()
    })
}
