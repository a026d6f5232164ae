//! Outages and operations in a seeded order, on stations in two zones that drift ever further apart.

use crate::hosts::Deployment;
use crate::support::{Sandbox, slow_way};
use crate::{await_more, column};
use deploy::Cluster;
use deploy::api::Action;
use provision::{NextPlan, Planned, RunOptions};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::net::TcpListener;
use std::time::Duration;

const STATIONS: [&str; 3] = ["x", "y", "z"];
const LEAD: u64 = 250;
const FILES: &str = "model.lus --placement placement.csv --hosts hosts.toml";
const HOSTS: usize = 6;

/// Each station sums its input with a weight, and the parity of a counter that is no stream.
fn model(weight: i64) -> String {
    let station = format!(
        "#_count = 0 -> pre #_count + 1;
         # = (0 -> pre #) + {weight} * (if #_in then 3 else 1) + #_count mod 2;\n"
    );
    format!(
        "node main(x_in, y_in, z_in: bool) returns (x, y, z: int); var x_count, y_count, z_count: int; let\n{}tel",
        STATIONS.map(|it| station.replace('#', it)).concat()
    )
}

/// The station `y` has its input in the first zone, and its stream in the second.
fn deploy() -> Deployment {
    let site = Sandbox::new();
    site.write("model.lus", &model(1));
    let rows = STATIONS.map(|it| "#,#\n#_count,#\n#_in,#\n".replace('#', it)).concat();
    let rows = rows.replace("y_in,y", "y_in,sensor");
    site.write("placement.csv", &format!("signal,controller\n{rows}"));
    let hosts = (1..).zip(["'x'", "'sensor'", "", "'y'", "'z'", ""]).map(|(n, homes)| {
        let subnet = site.subnet();
        format!("[[host]]\nname = 'h{n}'\naddress = '{subnet}.{n}'\ncontrollers = [{homes}]\n")
    });
    site.write("hosts.toml", &String::from_iter(hosts));
    let it = Deployment::launch(site, HOSTS, "model.lus --placement placement.csv --random-inputs");
    STATIONS.iter().for_each(|station| _ = await_more(&it, "client", station, 20));
    let Cluster { manifest, .. } = Cluster::open(&it.path("client")).unwrap();
    assert_ne!(manifest.inputs[1].zone, manifest.streams[1].zone);
    it
}

fn outage(it: &Deployment, station: &str) {
    it.order("client", Action::Pause, station);
    await_more(it, "client", if station == "x" { "z" } else { "x" }, LEAD);
    it.order("client", Action::Resume, station);
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Outage,
    Edit,
    Rehearse,
    Reboot,
    Restore,
}

struct Walk {
    it: Deployment,
    /// Each station's first tick under each later model, whose weight is one more.
    changes: Vec<[u64; 3]>,
    /// What each station had saved at the last check.
    saved: [Vec<i64>; 3],
}

impl Walk {
    fn take(&mut self, step: Step, random: &mut SmallRng) {
        let (it, weight) = (&mut self.it, self.changes.len() as i64 + 1);
        match step {
            Step::Outage => outage(it, STATIONS.choose(random).unwrap()),
            Step::Edit => {
                it.write("model.lus", &model(weight + 1));
                it.migrate(&format!("change --bundles bundles {FILES} --yes"));
                let past = Cluster::open(&it.path("bundles/client")).unwrap().past;
                self.changes.push(STATIONS.map(|it| past.first_tick_of(it)));
                it.copy("bundles/client", "client");
            }
            Step::Rehearse => {
                it.write("other.lus", &model(weight + 1));
                let said = it.ok("change --dir client other.lus --controllers 1 --rehearse 1s");
                for (station, saved) in STATIONS.iter().zip(&self.saved) {
                    let start = format!("{station} differs at 50 of 50 ticks, first at ");
                    let first =
                        said.lines().find_map(|it| it.strip_prefix(&start)?.split_once(':'));
                    let first: usize = first.expect(&said).0.parse().unwrap();
                    assert!(first + 60 >= saved.len(), "{said}");
                }
            }
            Step::Reboot => {
                (1..=HOSTS).for_each(|host| it.kill(host));
                (1..=HOSTS).for_each(|host| it.start(host));
            }
            Step::Restore => {
                it.ok("backup --dir client --out copy");
                (1..=HOSTS).for_each(|host| it.wipe(host));
                std::fs::remove_dir_all(it.path("bundles")).unwrap();
                it.ok(&format!("bundle {FILES} --random-inputs --from copy --out bundles"));
                std::fs::remove_dir_all(it.path("copy")).unwrap();
                it.copy("bundles/client", "client");
                (1..=HOSTS).for_each(|host| it.install(host));
                it.ok("begin --bundles bundles");
            }
        }
    }

    /// No station waits for as long as it is ahead of another: all move before any has gained such a lead.
    fn assert_all_move(&self) {
        let ticks = || STATIONS.map(|station| await_more(&self.it, "client", station, 0));
        let before = ticks();
        let gains = crate::support::eventually("all stations move", || {
            let gains = Vec::from_iter(ticks().into_iter().zip(before).map(|it| it.0 - it.1));
            gains.iter().all(|&it| it >= 60).then_some(gains)
        });
        assert!(gains.iter().all(|&it| it < 60 + LEAD), "{gains:?}");
    }

    /// Works out each value from the inputs. No tick is missing, and none that was saved has changed.
    fn assert_values(&mut self) {
        let [streams, inputs] =
            ["", "--inputs"].map(|it| self.it.ok(&format!("export --dir client {it}")));
        for (station, name) in STATIONS.into_iter().enumerate() {
            let mut cells = column(&streams, name);
            while cells.pop_if(|it| it.is_empty()).is_some() {}
            let saved = Vec::from_iter(cells.iter().map(|it| it.parse::<i64>().unwrap()));
            let (inputs, mut sum) = (column(&inputs, &format!("{name}_in")), 0);
            let read = inputs.iter().take_while(|it| !it.is_empty());
            assert!(read.clone().count() + 25 >= saved.len());
            for ((tick, &value), input) in (0..).zip(&saved).zip(read) {
                let weight =
                    1 + self.changes.iter().filter(|it| it[station] <= tick).count() as i64;
                sum += weight * if input.parse().unwrap() { 3 } else { 1 } + tick as i64 % 2;
                assert_eq!(value, sum, "{name} at {tick}, with changes at {:?}", self.changes);
            }
            assert!(saved.starts_with(&self.saved[station]));
            self.saved[station] = saved;
        }
    }
}

/// `WALK_SEED` gives it another seed.
#[test]
#[ignore = "expected to fail: journal/bugs/p-no-count-after-a-reboot-and-an-edit.md"]
fn stations_that_drift_apart_keep_every_value_and_wait_for_nothing_through_any_operations() {
    use Step::*;
    let seed = std::env::var("WALK_SEED").map_or(1, |it| it.parse().unwrap());
    let mut random = SmallRng::seed_from_u64(seed);
    let mut steps = [Outage, Outage, Edit, Edit, Rehearse, Reboot, Restore];
    steps[1..].shuffle(&mut random);
    let mut walk = Walk { it: deploy(), changes: Vec::new(), saved: Default::default() };
    for step in steps {
        eprintln!("{step:?}");
        walk.take(step, &mut random);
        walk.assert_all_move();
        walk.assert_values();
    }
    walk.it.ok("verify --dir client");
}

/// The far zone then tells of ticks of `y` whose inputs the near zone did not have when it was asked.
#[test]
fn a_change_at_several_ticks_is_made_although_one_zone_answers_later_than_the_other() {
    let it = deploy();
    outage(&it, "y");
    let (root, tell) = (it.path("bundles"), |doing: &str, _, _| eprintln!("{doing}"));
    let [cluster, mut far] = [(); 2].map(|()| provision::bundles::cluster(&root).unwrap());
    for seat in &cluster.manifest.zones[cluster.manifest.streams[1].zone as usize] {
        let host = far.network.directory.hosts.get_mut(&seat.endpoint.host).unwrap();
        let ports = [0, seat.endpoint.port];
        let targets = ports.map(|port| host.authority(port));
        host.address = format!("{}.{}", it.subnet(), 100 + seat.endpoint.host);
        for (port, target) in ports.into_iter().zip(targets) {
            let listener = TcpListener::bind(host.authority(port)).unwrap();
            slow_way(listener, target, [Duration::ZERO, Duration::from_millis(80)]);
        }
    }
    let text = cluster.model().unwrap();
    let model = text.load().unwrap();
    let mut change =
        service::Change::new(&far, (&text, model.clone()), &Default::default(), &tell).unwrap();

    let rows = trace::open_placement(&it.path("placement.csv")).unwrap();
    let graph = flatten::flatten_for(&model, &change.begins(), &rows).unwrap();
    let placement = planner::Placement::from_rows(&graph, &rows).unwrap();
    let deployment = provision::Deployment::load(&it.path("hosts.toml")).unwrap();
    let (hosts, options) = (deployment.hosts_for(&graph, &placement).unwrap(), Default::default());
    let plan = planner::plan_for(&graph, &placement, hosts, &options).unwrap();
    let planned = Planned { model: text, graph, placement, options, plan };
    let run = RunOptions { conditions: options.conditions, random: true, ..RunOptions::default() };
    let next = NextPlan::deployed((&root, &cluster), (&planned, &deployment), &run).unwrap();
    change.make((&planned, &rows), next, &tell).unwrap();

    let past = Cluster::open(&it.path("bundles/client")).unwrap().past;
    assert!(past.first_tick_of("y") + LEAD / 2 < past.first_tick_of("x"));
    await_more(&it, "bundles/client", "y", 20);
}
