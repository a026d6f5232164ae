//! Hosts that are put back from backups, from earlier times and from abandoned histories. The run
//! goes on as one history, or stops and names the old hosts.

use crate::fixture::copy;
use crate::support::{Background, Sandbox, eventually, is_alive, signal};
use deploy::api::{self, Action};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::time::Duration;

/// A sensor on `s`, relayed by `m` in the same zone, to a lamp and a counter on `b` in another.
const MODEL: &str = "node main(occupied: bool) returns (green: bool; count: int);
var relay, read: bool;
let
  read = occupied; relay = read;
  green = not relay; count = (0 -> pre count) + (if relay then 1 else 0);
tel";
const PLACEMENT: &str = "signal,controller\noccupied,s\nread,s\nrelay,m\ngreen,b\ncount,b\n";
const NEAR: [&str; 3] = ["a1", "a2", "a3"];
const ALL: [&str; 6] = ["a1", "a2", "a3", "b1", "b2", "b3"];
const NEAR_IS_OLD: &str = "the disks of zone 0 on a1, a2 and a3 are older than what was saved";

struct Railway {
    machines: BTreeMap<&'static str, Background>,
    site: Sandbox,
}

impl Railway {
    fn begin() -> Self {
        Self::begin_with("")
    }

    fn begin_with(options: &str) -> Self {
        let mut railway = Self::of(MODEL, PLACEMENT, options);
        if options.contains("--field") {
            railway.start_driver(false);
        }
        railway.await_more(10);
        railway
    }

    fn of(model: &str, placement: &str, options: &str) -> Self {
        let site = Sandbox::new();
        let subnet = site.subnet();
        let homes = ["'s'", "'m'", "", "'b'", "", ""];
        let host = |(number, (name, controllers))| {
            format!(
                "[[host]]\nname = '{name}'\naddress = '{subnet}.{number}'\ncontrollers = [{controllers}]\n"
            )
        };
        site.write("hosts.toml", &String::from_iter((11..).zip(ALL.iter().zip(homes)).map(host)));
        site.write("model.lus", model);
        site.write("placement.csv", placement);
        site.ok(&format!("bundle model.lus --placement placement.csv --hosts hosts.toml --out bundles --no-shadows {options}"));
        copy(&site.path("bundles/client"), &site.path("client"));
        ALL.iter().for_each(|name| copy(&site.path("bundles/hosts").join(name), &site.path(name)));
        let mut railway = Self { machines: BTreeMap::new(), site };
        railway.boot(&ALL);
        railway.site.ok("begin --bundles bundles");
        railway
    }

    fn boot(&mut self, hosts: &[&'static str]) {
        self.machines
            .extend(hosts.iter().map(|&name| (name, self.site.spawn(&format!("host {name}")))));
    }

    fn as_host(&self) -> deploy::Cluster {
        eventually("a host can replay", || {
            ALL.iter().map(|name| self.site.path(name)).find_map(|dir| {
                let bundle = deploy::HostBundle::open(&dir, &dir.join("data")).ok()?;
                deploy::Cluster::of_host(&bundle.client_dir(), bundle.network).ok()
            })
        })
    }

    /// It reports the track until the power of "driver" is cut.
    fn start_driver(&mut self, is_occupied: bool) {
        self.repeat_scan(format!(r#"{{"occupied": {is_occupied}}}"#));
    }

    fn repeat_scan(&mut self, scan: String) {
        eventually("its host runs", || self.site.pid("client", "s"));
        let mut command = self.site.command("field --dir a1/data");
        command.stdin(std::process::Stdio::piped());
        let mut driver = Background::spawn(command);
        let mut scans = driver.child.stdin.take().unwrap();
        std::thread::spawn(move || {
            while scans.write_all(crate::support::timed(&scan).as_bytes()).is_ok() {
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        self.machines.insert("driver", driver);
    }

    fn cut_power(&mut self, hosts: &[&str]) {
        let machines = Vec::from_iter(hosts.iter().filter_map(|name| self.machines.remove(*name)));
        let nodes = Vec::from_iter(machines.iter().flat_map(Background::children));
        drop(machines);
        eventually("the nodes are dead", || {
            (!nodes.iter().any(|&pid| is_alive(pid))).then_some(())
        });
    }

    /// Sends a signal to every process of these hosts.
    fn signal(&self, hosts: &[&str], how: Signal) {
        for machine in hosts.iter().map(|name| &self.machines[name]) {
            machine.children().into_iter().chain([machine.pid()]).for_each(|pid| signal(pid, how));
        }
    }

    fn back_up(&self, hosts: &[&str], label: &str) {
        for name in hosts {
            copy(&self.site.path(name), &self.site.path(&format!("{name}-{label}")));
        }
    }

    /// As a disk's snapshot would, while the hosts run.
    fn back_up_running(&self, hosts: &[&str], label: &str) {
        self.signal(hosts, Signal::STOP);
        self.back_up(hosts, label);
        self.signal(hosts, Signal::CONT);
    }

    /// Puts back `part` of each host, and leaves it off.
    fn put_back(&mut self, hosts: &[&str], label: &str, part: &str) {
        self.cut_power(hosts);
        for name in hosts {
            // A driver that runs on makes its lock file in any directory that it finds in that place.
            let place = self.site.path(name).join(part);
            let [incoming, outgoing] = ["incoming", "outgoing"].map(|it| self.site.path(it));
            copy(&self.site.path(&format!("{name}-{label}")).join(part), &incoming);
            fs::rename(&place, &outgoing).unwrap();
            fs::rename(incoming, place).unwrap();
            fs::remove_dir_all(outgoing).unwrap();
        }
    }

    /// Puts the near zone back, after a copy of its true hosts has been kept.
    fn restore_near(&mut self, label: &str) {
        self.cut_power(&NEAR);
        self.back_up(&NEAR, "true");
        self.put_back(&NEAR, label, "data");
        self.boot(&NEAR);
    }

    /// Tells the bundle in `dir` that the near zone's addresses begin with `to`, and no longer `from`.
    fn move_near(&self, dir: &str, from: u8, to: u8) {
        let mut text = fs::read_to_string(self.site.path(dir).join("network.json")).unwrap();
        for last in 1..=NEAR.len() {
            let [from, to] =
                [from, to].map(|tens| format!("\"{}.{tens}{last}\"", self.site.subnet()));
            text = text.replace(&from, &to);
        }
        let text = String::from_iter(text.lines().filter(|it| !it.contains("\"checksum\"")));
        fs::write(self.site.path(dir).join("network.json"), text).unwrap();
    }

    fn await_serving(&self, recorder: &str) {
        eventually(&format!("{recorder} serves"), || {
            let node = self.site.node("client", recorder)?;
            (node.get("disk").is_some() && node.get("starting").is_none()).then_some(())
        });
    }

    /// Frozen hosts keep their sockets, so their copies have other addresses. The far zone learns
    /// those one host at a time, and so stays in its era.
    fn redirect_far(&mut self, from: u8, to: u8) {
        self.move_near("client", from, to);
        for (name, recorder) in ALL[NEAR.len()..].iter().zip(["rec-1a", "rec-1b", "rec-1c"]) {
            self.cut_power(&[name]);
            self.move_near(name, from, to);
            self.boot(&[name]);
            self.await_serving(recorder);
        }
    }

    fn await_more(&self, ticks: u64) {
        self.site.await_more("client", ticks);
    }

    /// Returns once a value that shows it has been saved.
    fn set_occupied(&self) {
        let set = || {
            String::from_utf8(self.site.output("set --dir client occupied true").stdout)
                .ok()?
                .trim()
                .parse()
                .ok()
        };
        let tick: u64 = eventually("it is set", set);
        eventually("it shows", || self.site.saved("client").filter(|&saved| saved > tick));
    }

    fn restart_all(&mut self) {
        self.cut_power(&ALL);
        self.boot(&ALL);
        self.await_more(10);
    }

    /// Copies the stopped run, runs on over two more starts, keeps those hosts as `abandoned`, and
    /// goes back to the copy, where the track is then occupied.
    fn abandon_a_history(&mut self, ticks: u64) {
        self.cut_power(&ALL);
        self.back_up(&ALL, "copy");
        (0..2).for_each(|_| self.restart_all());
        self.await_more(ticks);
        self.cut_power(&ALL);
        self.back_up(&ALL, "abandoned");
        self.put_back(&ALL, "copy", "data");
        self.boot(&ALL);
        self.set_occupied();
    }

    fn await_refusal(&self) {
        eventually("status names the old hosts", || {
            self.site.ok("status --dir client").contains(NEAR_IS_OLD).then_some(())
        });
    }

    /// The track is still occupied, every value follows from the inputs, and the run moves.
    fn assert_one_history(&self) {
        self.await_more(20);
        self.site.ok("verify --dir client");
        assert!(self.site.ok("export --dir client green").ends_with(",false\n"));
    }

    fn assert_refused_until_the_true_hosts_are_back(&mut self) {
        self.await_refusal();
        self.put_back(&NEAR, "true", "data");
        self.boot(&NEAR);
        self.assert_one_history();
    }
}

#[test]
fn a_zone_that_is_put_back_to_just_before_a_set_is_named() {
    let mut railway = Railway::begin();
    railway.back_up_running(&NEAR, "old");
    railway.set_occupied();
    railway.restore_near("old");
    railway.assert_refused_until_the_true_hosts_are_back();
}

#[test]
fn a_zone_that_is_put_back_is_named_by_a_reader_of_the_stopped_hosts_who_has_no_room_to_write() {
    let mut railway = Railway::begin();
    railway.back_up_running(&NEAR, "old");
    railway.set_occupied();
    railway.await_more(100);
    railway.cut_power(&ALL);
    railway.put_back(&NEAR, "old", "data");
    let site = &railway.site;
    // It takes room to fill a lost disk.
    fs::remove_dir_all(site.path("a3/data/recorders")).unwrap();
    for name in ALL {
        copy(&site.path(name).join("data"), &site.path(&format!("bundles/hosts/{name}/data")));
    }
    let script = r#""$0" export --dir small/bundles --inputs"#;
    let Some(output) = site.on_a_full_disk("bundles", script) else { return };
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(NEAR_IS_OLD), "{said}");
}

#[test]
fn a_zone_that_goes_back_by_seconds_while_a_recorder_was_paused_is_named() {
    let mut railway = Railway::begin();
    railway.back_up_running(&NEAR, "old");
    railway.site.order("client", Action::Pause, "rec-0c");
    railway.set_occupied();
    railway.await_more(100);
    railway.restore_near("old");
    railway.assert_refused_until_the_true_hosts_are_back();
}

/// The relay is paused throughout, so the sensor latches the same few ticks twice and no more.
#[test]
fn a_zone_that_comes_back_with_inputs_which_were_never_committed_is_named() {
    let mut railway = Railway::begin_with("--ride 0 --field occupied");
    let order = |it: &Railway, action, nodes: &[&str]| {
        nodes.iter().for_each(|node| it.site.order("client", action, node));
    };
    let settle = || std::thread::sleep(Duration::from_secs(1));
    let await_sensor = |it: &Railway, is_running: bool| {
        let cluster = deploy::Cluster::read(&it.site.path("client")).unwrap();
        let (client, runtime) = (cluster.client().unwrap(), net::runtime().unwrap());
        eventually("the sensor's start has come that far", || {
            let all = client.get_json(api::supervisor(0), api::HEALTH, Duration::from_secs(5));
            let all: Vec<api::ControllerHealth> = runtime.block_on(all).ok()?;
            (all.first()?.health.as_ref()?.summary.running == is_running).then_some(())
        });
    };
    order(&railway, Action::Hold, &["s"]);
    settle();
    let count = |it: &Railway| eventually("the recorders vouch", || it.site.saved("client"));
    let saved = count(&railway);
    order(&railway, Action::Pause, &["m"]);
    // Its readings reach the first recorder alone.
    railway.cut_power(&["driver"]);
    settle();
    order(&railway, Action::Restart, &["s"]);
    settle();
    await_sensor(&railway, true);
    order(&railway, Action::Pause, &["rec-0b", "rec-0c"]);
    railway.start_driver(false);
    settle();
    railway.signal(&NEAR[..1], Signal::STOP);
    railway.back_up(&NEAR, "old");
    railway.signal(&NEAR[..1], Signal::CONT);

    order(&railway, Action::Hold, &["s", "rec-0a"]);
    railway.cut_power(&["driver"]);
    order(&railway, Action::Restart, &["s"]);
    railway.start_driver(true);
    // Until then the paused recorders' cells have the old boot's readings.
    await_sensor(&railway, false);
    settle();
    order(&railway, Action::Resume, &["rec-0b", "rec-0c"]);
    eventually("the train is committed", || {
        let inputs = railway.site.output("export --dir client --inputs").stdout;
        inputs.ends_with(b",true\n").then_some(())
    });
    settle();
    order(&railway, Action::Pause, &["s"]);
    order(&railway, Action::Resume, &["m"]);
    eventually("the train shows", || {
        railway.site.ok("export --dir client green").ends_with(",false\n").then_some(())
    });
    assert!(count(&railway) < saved + 10);
    railway.restore_near("old");
    railway.assert_refused_until_the_true_hosts_are_back();
}

#[test]
fn two_true_disks_repair_a_third_from_an_abandoned_history_however_long() {
    for (ticks, is_running) in [(0, false), (300, false), (300, true)] {
        let mut railway = Railway::begin();
        railway.abandon_a_history(ticks);
        railway.await_more(100);
        let hosts = if is_running { &ALL[..1] } else { &ALL[..] };
        railway.cut_power(hosts);
        railway.put_back(&["a1"], "abandoned", "data/recorders");
        railway.boot(hosts);
        let kept = railway.site.path("a1/data/recorders/rec-0a/other-history-1");
        eventually("the disk is set aside", || kept.exists().then_some(()));
        railway.await_serving("rec-0a");
        railway.assert_one_history();
    }
}

#[test]
fn a_zone_whose_hosts_are_all_from_an_abandoned_history_is_named() {
    let mut railway = Railway::begin();
    railway.abandon_a_history(300);
    railway.restore_near("abandoned");
    railway.assert_refused_until_the_true_hosts_are_back();
}

#[test]
fn hosts_that_thaw_after_copies_of_them_have_run_are_named() {
    let mut railway = Railway::begin();
    railway.signal(&NEAR, Signal::STOP);
    railway.back_up(&NEAR, "copy");
    let frozen = NEAR.map(|name| railway.machines.remove(name).unwrap());
    railway.redirect_far(1, 2);
    for name in NEAR {
        railway.move_near(&format!("{name}-copy"), 1, 2);
        railway.machines.insert(name, railway.site.spawn(&format!("host {name}-copy")));
    }
    railway.set_occupied();
    railway.cut_power(&NEAR);
    railway.redirect_far(2, 1);

    railway.machines.extend(NEAR.into_iter().zip(frozen));
    railway.signal(&NEAR, Signal::CONT);
    railway.await_refusal();
    railway.put_back(&NEAR, "copy", "data");
    railway.boot(&NEAR);
    railway.assert_one_history();
}

#[test]
fn a_client_that_resumes_with_its_cursor_is_told_when_the_whole_run_has_gone_back() {
    let mut railway = Railway::begin();
    railway.back_up_running(&ALL, "old");
    railway.set_occupied();
    let shown = railway.site.count("client");
    railway.await_more(150);
    let seen = railway.site.count("client");
    let watch = |to| format!("watch --dir client green --cursor cursor --to {to}");
    assert_eq!(railway.site.ok(&watch(seen - 1)).lines().count() as u64, seen - 1);
    assert_eq!(railway.site.ok(&watch(seen)), format!("green {} false\n", seen - 1));

    railway.put_back(&ALL, "old", "data");
    railway.boot(&ALL);
    railway.await_more(1);
    railway.site.expect(1, "saved ticks have been lost", &watch(seen + 1));
    // It is set at a later tick, so the last values are as they were, and only earlier ones tell.
    eventually("that tick has passed", || railway.site.saved("client").filter(|&it| it > shown));
    railway.set_occupied();
    eventually("the ticks are made again", || railway.site.saved("client").filter(|&it| it > seen));
    railway.site.expect(
        1,
        "saved ticks have been lost: green now has other values",
        &watch(seen + 1),
    );
}

#[test]
fn a_stopped_zone_that_is_old_is_not_read_and_the_others_are() {
    let mut railway = Railway::begin();
    railway.back_up_running(&NEAR, "old");
    railway.set_occupied();
    railway.put_back(&NEAR, "old", "data");
    railway.cut_power(&ALL);
    let site = &railway.site;
    for name in ALL {
        copy(&site.path(name).join("data"), &site.path("bundles/hosts").join(name).join("data"));
    }
    site.expect(1, NEAR_IS_OLD, "export --dir bundles --inputs");
    let other_zone = "bundles/hosts/b1/data/recorders/rec-1a";
    site.spawn_with_busy_disk(other_zone, "export --dir bundles --inputs").expect(1, NEAR_IS_OLD);
    assert!(site.ok("export --dir bundles green").ends_with(",false\n"));
}

#[test]
fn a_salvage_exports_zones_from_different_times_whole_and_restores_them_as_far_as_they_fit() {
    let mut railway = Railway::begin();
    railway.back_up_running(&NEAR, "old");
    railway.await_more(20);
    railway.set_occupied();
    railway.site.expect(2, "stop the hosts", "export --salvage --dir client");
    railway.put_back(&NEAR, "old", "data");
    railway.cut_power(&ALL);
    let site = &railway.site;
    for name in ALL {
        copy(&site.path(name).join("data"), &site.path("bundles/hosts").join(name).join("data"));
    }
    site.expect(1, NEAR_IS_OLD, "backup --dir bundles --out restored");
    let [inputs, green] =
        ["--inputs", "green"].map(|it| site.ok(&format!("export --salvage --dir bundles {it}")));
    assert!(inputs.lines().count() > 10 && !inputs.contains("true") && green.ends_with(",false\n"));

    site.expect(
        0,
        "the backup ends before that tick",
        "backup --salvage --dir bundles --out restored",
    );
    assert_eq!(site.ok("export --dir restored --inputs"), inputs);
    assert!(
        site.ok("export --dir restored green")
            .lines()
            .eq(green.lines().take(inputs.lines().count()))
    );
    let _run = site.spawn("run model.lus --placement placement.csv --dir restored");
    site.await_more("restored", 10);
    site.ok("verify --dir restored");
}

#[test]
fn a_salvage_restores_from_the_floor_if_a_zone_has_only_disks_from_below_it() {
    let mut railway = Railway::begin();
    railway.back_up_running(&NEAR, "old");
    railway.await_more(20);
    railway.set_occupied();
    railway.await_more(10);
    let counts = railway.site.ok("export --dir client count");
    let (last, count) = counts.lines().last().unwrap().split_once(',').unwrap();
    let [floor, count] = [last, count].map(|it| it.parse::<u64>().unwrap() + 1);
    railway.await_more(10);
    railway.site.set_floor_as(&railway.as_host(), "client", floor);
    railway.put_back(&NEAR, "old", "data");
    railway.cut_power(&ALL);
    let site = &railway.site;
    for name in ALL {
        copy(&site.path(name).join("data"), &site.path("bundles/hosts").join(name).join("data"));
    }
    let next = format!("tick,count\n{floor},{count}\n");
    assert!(site.ok("export --salvage --dir bundles count").starts_with(&next));
    site.expect(0, "zone 0 ends before tick", "backup --salvage --dir bundles --out restored");
    let _run = site.spawn("run model.lus --placement placement.csv --dir restored");
    site.await_more("restored", 10);
    assert!(site.ok("export --dir restored count").starts_with(&next));
    site.ok("verify --dir restored");
}

/// The zone that only reads the other has lost all its disks. No value is then without its inputs.
fn salvage_without_the_far_zone(railway: &mut Railway) {
    railway.cut_power(&ALL);
    let site = &railway.site;
    for name in NEAR {
        copy(&site.path(name).join("data"), &site.path("bundles/hosts").join(name).join("data"));
    }
    for name in &ALL[3..] {
        fs::remove_dir_all(site.path(name).join("data/recorders")).unwrap();
        copy(&site.path(name).join("data"), &site.path("bundles/hosts").join(name).join("data"));
    }
    site.expect(0, "That leaves out up to", "backup --salvage --dir bundles --out restored");
}

#[test]
fn a_salvage_leaves_no_backlog_of_old_readings_and_parts_no_pulse_from_its_end() {
    let mut railway = Railway::begin();
    let pulse: u64 =
        railway.site.ok("set --dir client occupied true --pulse").trim().parse().unwrap();
    railway.await_more(80);
    railway.site.set_floor_as(&railway.as_host(), "client", pulse + 1);
    salvage_without_the_far_zone(&mut railway);
    let site = &railway.site;
    assert_eq!(
        site.ok("export --dir restored --inputs"),
        format!("tick,occupied\n{},false\n", pulse + 1)
    );
    let _run = site.spawn("run model.lus --placement placement.csv --dir restored");
    site.await_more("restored", 10);
    assert!(!site.ok("export --dir restored --inputs").contains("true"));
    assert!(site.ok("export --dir restored count").ends_with(",1\n"));
    site.ok("verify --dir restored");
}

#[test]
fn a_salvage_cuts_one_drivers_inputs_together_and_spares_what_is_not_tied() {
    let model = "node main(occupied, siding, lever: bool) returns (green, shunt, points: bool);
        let green = not occupied; shunt = not siding; points = lever; tel";
    let placement =
        "signal,controller\noccupied,s\nsiding,s\nshunt,s\nlever,m\npoints,m\ngreen,b\n";
    let mut railway = Railway::of(model, placement, "--field occupied --field siding");
    railway.repeat_scan(r#"{"occupied": false, "siding": false}"#.into());
    railway.await_more(80);
    railway.cut_power(&["driver"]);
    salvage_without_the_far_zone(&mut railway);
    let export = |what: &str| railway.site.ok(&format!("export --dir {what}"));
    let ticks = |input| export(&format!("restored --inputs {input}")).lines().count();
    assert_eq!(ticks("siding"), ticks("occupied"));
    assert!(ticks("lever") > ticks("siding") + 25);
    assert_eq!(export("restored points"), export("bundles --salvage points"));
}
