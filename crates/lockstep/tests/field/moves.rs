//! A change that moves a controller to another host, whose drivers are wired to the same tracks.

use crate::sensors::Sensors;
use crate::support::{Sandbox, eventually};
use deploy::api::Action;
use field::LEASE;

const PLAN: &str = "model.lus --placement placement.csv --hosts hosts.toml";

/// The last host is left out once `hut` has left it.
fn place_hut(site: &Sandbox, is_moved: bool, is_retired: bool) {
    let homes =
        ["'post'", if is_moved { "'hut'" } else { "" }, "", if is_moved { "" } else { "'hut'" }];
    let hosts = (1..).zip(&homes[..4 - usize::from(is_retired)]).map(|(number, homes)| {
        let address = format!("{}.{number}", site.subnet());
        format!("[[host]]\nname = 'h{number}'\naddress = '{address}'\ncontrollers = [{homes}]\n")
    });
    site.write("hosts.toml", &String::from_iter(hosts));
}

#[test]
fn a_held_train_moves_with_its_controller_and_a_clear_track_stays_clear() {
    let site = Sandbox::new();
    let model = "node main(busy, quiet: bool) returns (stop: bool); let stop = busy or quiet; tel";
    site.write("model.lus", model);
    site.write("placement.csv", "signal,controller\nbusy,hut\nquiet,hut\nstop,post\n");
    site.write("safe.csv", "signal,value\nbusy,true\nquiet,true\n");
    place_hut(&site, false, false);
    site.ok(&format!("bundle {PLAN} --out b --field * --safe safe.csv"));
    let _hosts = [1, 2, 3, 4].map(|number| site.spawn(&format!("host b/hosts/h{number}")));
    site.ok("begin --bundles b");
    let sensors = [("h4", "busy"), ("h4", "quiet"), ("h2", "busy"), ("h2", "quiet")]
        .map(|(host, input)| Sensors::start_in(&site, &format!("b/hosts/{host}/data"), input));
    let latched = |input: &str| {
        let rows = site.output(&format!("export --dir b/client --inputs {input}")).stdout;
        let rows = String::from_utf8(rows).unwrap();
        Vec::from_iter(rows.lines().skip(1).map(|row| row.ends_with("true")))
    };
    let is_clear = |input| latched(input).ends_with(&[false; 20]);
    eventually("the tracks are read", || (is_clear("busy") && is_clear("quiet")).then_some(()));
    site.order("b/client", Action::Pause, "hut");
    let before = latched("quiet").len();
    sensors[0].see_train();

    place_hut(&site, true, true);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    site.await_more("b/client", 20);
    let [busy, quiet] = ["busy", "quiet"].map(|input| {
        let ticks =
            eventually("it is saved", || Some(latched(input)).filter(|it| it.len() > before));
        ticks[before..].chunk_by(|a, b| a == b).filter(|run| run[0]).count()
    });
    assert!(busy > 0, "the train was missed");
    let longest = sensors.map(Sensors::end).into_iter().max().unwrap();
    assert!((busy, quiet) == (1, 0) || longest > LEASE, "{busy} and {quiet} trains, {longest:?}");
}
