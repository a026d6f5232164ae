//! A change that moves a controller to another host, whose drivers are wired to the same tracks.

use crate::sensors::Sensors;
use crate::support::{Sandbox, eventually};
use deploy::api::Action;
use field::LEASE;
use std::collections::{BTreeMap, BTreeSet};

const PLAN: &str = "model.lus --placement placement.csv --hosts hosts.toml";

fn list_hosts(site: &Sandbox, keys: &[&str]) {
    let hosts = (1..).zip(keys).map(|(number, keys)| {
        let address = format!("{}.{number}", site.subnet());
        format!("[[host]]\nname = 'h{number}'\naddress = '{address}'\ncontrollers = {keys}\n")
    });
    site.write("hosts.toml", &String::from_iter(hosts));
}

/// `hut` goes from h4, which retires, to h2. Only one host's driver sees the train, while nodes are paused.
fn move_with_a_held_train(keys_of_h4: &str, paused: &[&str], witness: &str) {
    let site = Sandbox::new();
    let model = "node main(busy, quiet: bool) returns (stop: bool); let stop = busy or quiet; tel";
    site.write("model.lus", model);
    site.write("placement.csv", "signal,controller\nbusy,hut\nquiet,hut\nstop,post\n");
    site.write("safe.csv", "signal,value\nbusy,true\nquiet,true\n");
    list_hosts(&site, &["['post']", "[]", "[]", keys_of_h4]);
    site.ok(&format!("bundle {PLAN} --out b --field * --safe safe.csv"));
    let _hosts = [1, 2, 3, 4].map(|number| site.spawn(&format!("host b/hosts/h{number}")));
    site.ok("begin --bundles b");
    let sensors = BTreeSet::from(["h2", "h4", witness]).into_iter().map(|host| {
        let dir = format!("b/hosts/{host}/data");
        (host, ["busy", "quiet"].map(|input| Sensors::start_in(&site, &dir, input)))
    });
    let sensors = BTreeMap::from_iter(sensors);
    let latched = |input: &str| {
        let rows = site.output(&format!("export --dir b/client --inputs {input}")).stdout;
        let rows = String::from_utf8(rows).unwrap();
        Vec::from_iter(rows.lines().skip(1).map(|row| row.ends_with("true")))
    };
    let is_clear = |input| latched(input).ends_with(&[false; 20]);
    eventually("the tracks are read", || (is_clear("busy") && is_clear("quiet")).then_some(()));
    eventually("the home leads", || {
        site.output("switch --dir b/client --home");
        site.node("b/client", "hut").filter(|it| it["host"] == "h4")
    });
    paused.iter().for_each(|node| site.order("b/client", Action::Pause, node));
    let mut last = 0;
    let before = eventually("the tracks stand still", || {
        site.status_of("b/client").filter(|it| it["state"] == "stalled")?;
        let ticks = latched("quiet").len();
        (ticks >= 20 && std::mem::replace(&mut last, ticks) == ticks).then_some(ticks)
    });
    sensors[witness][0].see_train();

    list_hosts(&site, &["['post']", "['hut']", "[]"]);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    site.await_more("b/client", 20);
    let [busy, quiet] = ["busy", "quiet"].map(|input| {
        let ticks =
            eventually("it is saved", || Some(latched(input)).filter(|it| it.len() > before + 10));
        ticks[before..].iter().filter(|&&is_occupied| is_occupied).count()
    });
    assert!(busy > 0, "the train was missed");
    let longest = sensors.into_values().flatten().map(Sensors::end).max().unwrap();
    assert!((busy, quiet) == (1, 0) || longest > LEASE, "{busy} and {quiet} ticks, {longest:?}");
}

#[test]
fn a_held_train_moves_with_its_controller_and_a_clear_track_stays_clear() {
    move_with_a_held_train("['hut']", &["hut"], "h4");
}

#[test]
fn so_it_does_to_the_host_of_a_standby_whose_driver_has_missed_it() {
    move_with_a_held_train("['hut']\nstandby = 'h2'", &["post"], "h4");
}

#[test]
fn so_does_one_that_a_standby_has_not_told_its_leader_of() {
    move_with_a_held_train("['hut']\nstandby = 'h3'", &["hut+standby", "post"], "h3");
}
