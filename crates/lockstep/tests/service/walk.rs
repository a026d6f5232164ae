//! Outages and operations in a seeded order, on stations in two zones that drift ever further apart.

use crate::ahead::{longest_gap, times_in};
use crate::files::gathered::gather;
use crate::hosts::{Deployment, INSTALLED};
use crate::support::{Sandbox, eventually, slow_way};
use crate::{await_more, column};
use deploy::Cluster;
use deploy::api::Action;
use deploy::events::unix_ms;
use provision::{NextPlan, Planned, RunOptions};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

const STATIONS: [&str; 3] = ["x", "y", "z"];
const LEAD: u64 = 250;
const FILES: &str = "model.lus --placement placement.csv --hosts hosts.toml";
/// They link `x` to the controller of `z`. A busy machine is not to drop that link.
const LINKED: &str = "--safe safe.csv --links links.csv --max-age-ms 5000";
const HOSTS: usize = 6;

/// Each station sums its input with a weight, and the parity of a counter that is no stream.
fn model(weight: i64) -> String {
    let station = format!(
        "#_count = 0 -> pre #_count + 1;
         # = (0 -> pre #) + {weight} * (if #_in then 3 else 1) + #_count mod 2;\n"
    );
    format!(
        "node main(x_in, y_in, z_in, sound: bool; beyond: int) returns (x, y, z, seen: int);
         var x_count, y_count, z_count: int; let seen = if sound then beyond else -1;\n{}tel",
        STATIONS.map(|it| station.replace('#', it)).concat()
    )
}

/// The station `y` has its input in the first zone, and its stream in the second.
fn deploy(options: &str) -> Deployment {
    let site = Sandbox::new();
    site.write("model.lus", &model(1));
    let rows = STATIONS.map(|it| "#,#\n#_count,#\n#_in,#\n".replace('#', it)).concat();
    let rows = rows.replace("y_in,y", "y_in,sensor") + "seen,z\nsound,z\nbeyond,z\n";
    site.write("safe.csv", "signal,value,valid\nbeyond,-1,sound\n");
    site.write("links.csv", "output,input\nx,beyond\n");
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_lockstep"), site.path(INSTALLED)).unwrap();
    site.write("placement.csv", &format!("signal,controller\n{rows}"));
    let hosts = (1..).zip(["'x'", "'sensor'", "", "'y'", "'z'", ""]).map(|(n, homes)| {
        let subnet = site.subnet();
        format!("[[host]]\nname = 'h{n}'\naddress = '{subnet}.{n}'\ncontrollers = [{homes}]\n")
    });
    site.write("hosts.toml", &String::from_iter(hosts));
    let model = format!("model.lus --placement placement.csv --random-inputs {options}");
    let it = Deployment::launch(site, HOSTS, &model);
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
    Keep,
    Reboot,
    Upgrade,
    Restore,
    Salvage,
}

struct Walk {
    it: Deployment,
    /// [`LINKED`], or nothing.
    links: &'static str,
    /// Each station's first tick under each later model, whose weight is one more.
    changes: Vec<[u64; 3]>,
    /// By tick, all that each station has been seen to have saved.
    saved: [BTreeMap<u64, i64>; 3],
}

/// By tick, as far as it goes. It must have no hole.
fn cells<T: std::str::FromStr>(trace: &str, name: &str) -> BTreeMap<u64, T> {
    let mut cells = Vec::from_iter(column(trace, "tick").into_iter().zip(column(trace, name)));
    while cells.pop_if(|it| it.1.is_empty()).is_some() {}
    let parse = |(tick, cell): (&str, &str)| Some((tick.parse().ok()?, cell.parse().ok()?));
    cells.into_iter().map(|it| parse(it).unwrap_or_else(|| panic!("{name}: {it:?}"))).collect()
}

impl Walk {
    fn through(steps: &[Step], links: &'static str, random: &mut SmallRng) {
        let mut walk =
            Walk { it: deploy(links), links, changes: Vec::new(), saved: Default::default() };
        for &step in steps {
            eprintln!("{step:?}");
            let began_ms = unix_ms();
            let stopped = walk.take(step, random).inspect(|it| eprintln!("of {it}"));
            walk.assert_all_move();
            walk.assert_values();
            walk.assert_gaps(began_ms, stopped);
            if !links.is_empty() {
                walk.assert_link();
            }
        }
        walk.it.ok("verify --dir client");
    }

    /// Gives the station that it has stopped, if it has stopped only one.
    fn take(&mut self, step: Step, random: &mut SmallRng) -> Option<&'static str> {
        let (it, weight) = (&mut self.it, self.changes.len() as i64 + 1);
        match step {
            Step::Outage => return STATIONS.choose(random).copied().inspect(|own| outage(it, own)),
            Step::Edit => {
                it.write("model.lus", &model(weight + 1));
                self.change("");
                let past = Cluster::open(&self.it.path("client")).unwrap().past;
                self.changes.push(STATIONS.map(|it| past.first_tick_of(it)));
            }
            Step::Rehearse => {
                it.write("other.lus", &model(weight + 1));
                let said = it.ok("change --dir client other.lus --controllers 1 --rehearse 1s");
                for (station, saved) in STATIONS.iter().zip(&self.saved) {
                    let start = format!("{station} differs at 50 of 50 ticks, first at ");
                    let first =
                        said.lines().find_map(|it| it.strip_prefix(&start)?.split_once(':'));
                    let first: u64 = first.expect(&said).0.parse().unwrap();
                    assert!(first + 60 > *saved.keys().last().unwrap(), "{said}");
                }
            }
            Step::Keep => {
                self.change("--keep 8s");
                self.it.await_floor("client", 0);
            }
            Step::Reboot => {
                (1..=HOSTS).for_each(|host| it.kill(host));
                (1..=HOSTS).for_each(|host| it.start(host));
            }
            Step::Upgrade => {
                // A child of this process could inherit a file that is open for writing.
                let script = format!("cp -L {INSTALLED} new && echo >> new && mv new {INSTALLED}");
                let mut shell = Command::new("sh");
                shell.current_dir(it.path(".")).args(["-c", &script]);
                assert!(shell.status().unwrap().success());
                it.ok("upgrade --dir client --stop --timeout 300");
            }
            Step::Restore => {
                it.ok("backup --dir client --out copy");
                self.restore();
            }
            Step::Salvage => {
                (1..=HOSTS).for_each(|host| it.kill(host));
                // Each saved tick is on at least one of any two disks of its zone.
                gather(it, &[1, 2, 5, 6], "data");
                it.ok("backup --salvage --dir bundles --out copy");
                self.restore();
            }
        }
        None
    }

    fn change(&self, options: &str) {
        let change = format!("change --bundles bundles {FILES} {} {options} --yes", self.links);
        // It names any host that it has gone on without.
        eprint!("{}", self.it.stderr(0, &self.it.confirmed(&change)));
        // No copy may replace `client` now, since a thread of this process puts the new plan there too.
        let plans = |dir| Cluster::open(&self.it.path(dir)).ok().map(|it| it.manifest.run);
        let latest = plans("bundles/client").unwrap();
        eventually("the client has followed", || plans("client").filter(|&it| it == latest));
    }

    fn restore(&mut self) {
        let Self { it, links, .. } = self;
        (1..=HOSTS).for_each(|host| it.wipe(host));
        std::fs::remove_dir_all(it.path("bundles")).unwrap();
        it.ok(&format!("bundle {FILES} {links} --random-inputs --from copy --out bundles"));
        std::fs::remove_dir_all(it.path("copy")).unwrap();
        it.copy("bundles/client", "client");
        (1..=HOSTS).for_each(|host| it.install(host));
        it.ok("begin --bundles bundles");
    }

    /// No station waits for as long as it is ahead of another: all move before any has gained such a lead.
    /// The saved times tell, since all may have gained that much by the time that a slow `status` answers.
    fn assert_all_move(&self) {
        let ticks = || STATIONS.map(|station| await_more(&self.it, "client", station, 0));
        let (before, since_ms) = (ticks(), unix_ms());
        let times = eventually("all stations move", || {
            ticks().into_iter().zip(before).all(|it| it.0 >= it.1 + 60).then_some(())?;
            let mut times = STATIONS.map(|station| times_in(&self.it, "client", station));
            times.iter_mut().for_each(|own| own.retain(|&it| it >= since_ms));
            times.iter().all(|own| own.len() >= 60).then_some(times)
        });
        let all_moved_ms = times.iter().map(|own| own[59]).fold(0, u64::max);
        let gains = times.map(|own| own.iter().filter(|&&it| it <= all_moved_ms).count() as u64);
        assert!(gains.iter().all(|&it| it < 60 + LEAD), "{gains:?}");
    }

    /// Nor has any stood for nearly as long since that time, unless it was `stopped`. The others' ticks are the clock.
    fn assert_gaps(&self, since_ms: u64, stopped: Option<&str>) {
        let times = STATIONS.map(|station| times_in(&self.it, "client", station));
        for (station, own) in STATIONS.iter().zip(&times).filter(|it| Some(*it.0) != stopped) {
            let own = &own[own.partition_point(|&it| it < since_ms).saturating_sub(1)..];
            let most = times.iter().map(|clock| longest_gap(own, clock)).fold(0, usize::max);
            assert!(
                most < LEAD as usize * 4 / 5,
                "{station} stood while another saved {most} ticks"
            );
        }
    }

    /// Works out each value from the inputs. No tick is missing, and none that was saved has changed.
    fn assert_values(&mut self) {
        let [streams, inputs] =
            ["", "--inputs"].map(|it| self.it.ok(&format!("export --dir client {it}")));
        let floor = eventually("the floor is known", || self.it.floor("client"));
        for (station, name) in STATIONS.into_iter().enumerate() {
            let (now, saved) = (cells::<i64>(&streams, name), &mut self.saved[station]);
            let inputs = cells::<bool>(&inputs, &format!("{name}_in"));
            let [last, last_read] = [now.keys().last(), inputs.keys().last()].map(Option::unwrap);
            assert!(now.contains_key(&floor) && last_read + 25 >= *last);
            assert!(saved.keys().last() < Some(last));
            for (&tick, &value) in &now {
                assert_eq!(*saved.entry(tick).or_insert(value), value, "{name} at {tick}");
                let before = tick.checked_sub(1).map_or(Some(&0), |it| saved.get(&it));
                let Some((before, &input)) = before.zip(inputs.get(&tick)) else {
                    assert!(
                        tick <= floor || tick > *last_read,
                        "{name} lacks a tick before {tick}"
                    );
                    continue;
                };
                let weight =
                    1 + self.changes.iter().filter(|it| it[station] <= tick).count() as i64;
                let sum = before + weight * if input { 3 } else { 1 } + tick as i64 % 2;
                assert_eq!(value, sum, "{name} at {tick}, with changes at {:?}", self.changes);
            }
        }
    }

    /// The link is up, and has shown only values that `x` has saved, in their order.
    fn assert_link(&self) {
        let export = |name| cells::<i64>(&self.it.ok(&format!("export --dir client {name}")), name);
        let is_up = |it: &BTreeMap<u64, i64>| it.values().last() > Some(&0);
        let seen = eventually("the link is up", || Some(export("seen")).filter(is_up));
        let seen = Vec::from_iter(seen.into_values().filter(|&it| it != -1));
        let now = export("x");
        let sums = BTreeSet::from_iter(now.values().chain(self.saved[0].values()));
        // The walk may never have seen the ticks of `x` below the floor.
        let first = now.first_key_value().filter(|it| *it.0 > 0).map(|it| it.1);
        assert!(seen.is_sorted() && seen.iter().all(|it| sums.contains(it) || Some(it) < first));
    }
}

/// Shows a failure as it is before the hosts lose their files, with what each supervisor's threads wait for.
impl Drop for Walk {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        eprintln!("{}", String::from_utf8_lossy(&self.it.output("status --dir client").stdout));
        for host in self.it.hosts.iter().flatten() {
            let threads = std::fs::read_dir(format!("/proc/{}/task", host.pid()));
            let waits = threads.into_iter().flatten().flatten().map(|thread| {
                ["comm", "wchan"].map(|it| std::fs::read_to_string(thread.path().join(it)).ok())
            });
            eprintln!("{}{:?}", host.stderr(), Vec::from_iter(waits));
        }
    }
}

fn seven_steps(random: &mut SmallRng) -> Vec<Step> {
    use Step::*;
    let mut steps = vec![Outage, Outage, Edit, Edit, Rehearse, Reboot, Restore];
    steps[1..].shuffle(random);
    steps
}

/// `WALK_SEED` gives it another seed.
#[test]
fn stations_that_drift_apart_keep_every_value_and_wait_for_nothing_through_any_operations() {
    let seed = std::env::var("WALK_SEED").map_or(1, |it| it.parse().unwrap());
    let mut random = SmallRng::seed_from_u64(seed);
    let mut steps = seven_steps(&mut random);
    for step in [Step::Keep, Step::Upgrade, Step::Salvage] {
        steps.insert(random.random_range(1..=steps.len()), step);
    }
    Walk::through(&steps, LINKED, &mut random);
}

/// Five hosts once failed to take up that edit.
#[test]
fn all_hosts_take_up_an_edit_right_after_an_outage_and_a_reboot() {
    let mut random = SmallRng::seed_from_u64(1);
    let steps = seven_steps(&mut random);
    assert!(matches!(steps[..], [Step::Outage, Step::Reboot, Step::Edit, ..]), "{steps:?}");
    Walk::through(&steps, "", &mut random);
}

/// The far zone then tells of ticks of `y` whose inputs the near zone did not have when it was asked.
#[test]
fn a_change_at_several_ticks_is_made_although_one_zone_answers_later_than_the_other() {
    let it = deploy("");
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
