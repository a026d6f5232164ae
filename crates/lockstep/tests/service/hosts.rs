//! Changes of a deployment, while its hosts fail.

use crate::await_more;
use crate::change::*;
use crate::keep::{assert_begins_at, oldest};
use crate::support::{Background, Sandbox, eventually, signal};
use rustix::process::Signal;
use std::fs;
use std::process::Command;

pub const CHANGE: &str =
    "change --bundles bundles new.lus --placement new.csv --hosts hosts.toml --yes";

/// The binary that hosts start on, if a test has put one there.
pub const INSTALLED: &str = "installed";

pub struct Deployment {
    site: Sandbox,
    /// From h1 on.
    pub hosts: Vec<Option<Background>>,
}

impl std::ops::Deref for Deployment {
    type Target = Sandbox;

    fn deref(&self) -> &Sandbox {
        &self.site
    }
}

impl Deployment {
    /// It runs the old model, each bundle copied as to another machine. `more.toml` has one host more, and
    /// in `other.toml` each has another address.
    pub fn new(count: usize, has_standbys: bool) -> Self {
        Self::with_homes(&vec![""; count], has_standbys)
    }

    /// With the list of controllers of each host that has one.
    fn with_homes(homes: &[&str], has_standbys: bool) -> Self {
        Self::on(site_with_new_model(), homes, has_standbys)
    }

    fn on(site: Sandbox, homes: &[&str], has_standbys: bool) -> Self {
        let count = homes.len();
        let host = |n: usize| {
            let address = format!("{}.{n}", site.subnet());
            let homes = homes.get(n - 1).filter(|it| !it.is_empty());
            let homes = homes.map_or(String::new(), |it| format!("controllers = {it}"));
            format!("[[host]]\nname = 'h{n}'\naddress = '{address}'\n{homes}\n")
        };
        for (name, hosts) in [("hosts", 1..=count), ("more", 1..=count + 1)] {
            let hosts = String::from_iter(hosts.map(host));
            site.write(&format!("{name}.toml"), &format!("standby = {has_standbys}\n{hosts}"));
        }
        let hosts = fs::read_to_string(site.path("hosts.toml")).unwrap();
        site.write("other.toml", &hosts.replace(site.subnet(), "127.0.1"));
        let this = Self::begin(site, count, &format!("{OLD} --random-inputs"));
        // A draft goes by the slowest stream, and keeps the state of `broken` unless that has stopped by then.
        for stream in ["ring", "done", "late"] {
            eventually("every stream is past the end of `broken`", || {
                let status = this.status_of("client")?;
                let stream =
                    status["streams"].as_array()?.iter().find(|it| it["name"] == stream)?;
                stream["saved"].as_u64().filter(|&ticks| ticks >= 25)
            });
        }
        this
    }

    /// On the hosts of `hosts.toml`, which are named from h1 on. There is room for one more.
    pub fn begin(site: Sandbox, count: usize, model: &str) -> Self {
        let this = Self::launch(site, count, model);
        this.await_more(25);
        this
    }

    /// The same for a model with any streams, for which it does not wait.
    pub fn launch(site: Sandbox, count: usize, model: &str) -> Self {
        site.ok(&format!("bundle {model} --hosts hosts.toml --out bundles"));
        let mut this = Self { site, hosts: (0..=count).map(|_| None).collect() };
        this.copy("bundles/client", "client");
        (1..=count).for_each(|host| this.install(host));
        this.ok("begin --bundles bundles");
        this
    }

    /// In place of anything that is there.
    pub fn copy(&self, from: &str, to: &str) {
        let _ = fs::remove_dir_all(self.path(to));
        let copied = Command::new("cp").arg("-r").args([self.path(from), self.path(to)]).status();
        assert!(copied.unwrap().success());
    }

    /// Starts a host on the latest bundle.
    pub fn install(&mut self, host: usize) {
        self.copy(&format!("bundles/hosts/h{host}"), &format!("h{host}"));
        self.start(host);
    }

    pub fn start(&mut self, host: usize) {
        let usual = self.command(&format!("host h{host} --data data-h{host}"));
        let installed = Some(self.path(INSTALLED)).filter(|it| it.exists());
        let mut command = Command::new(installed.unwrap_or(usual.get_program().into()));
        command.current_dir(self.path(".")).args(usual.get_args());
        self.hosts[host - 1] = Some(Background::spawn(command));
    }

    pub fn kill(&mut self, host: usize) {
        self.hosts[host - 1] = None;
    }

    /// Gives a command that needs a killed host's disk. Its recorder ends after it, and not before an fsync is over.
    pub fn ok_once_its_disk_is_free(&self, command: &str) {
        eventually("the killed recorder has let go of its disk", || {
            let output = self.output(command);
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || said.contains("is in use"), "{said}");
            output.status.success().then_some(())
        });
    }

    pub fn wipe(&mut self, host: usize) {
        self.kill(host);
        fs::remove_dir_all(self.path(&format!("data-h{host}"))).unwrap();
    }

    pub fn make_change(&self) -> usize {
        self.ok(CHANGE).trim().parse().unwrap()
    }

    pub fn await_more(&self, more: u64) {
        await_more(self, "client", "sum", more);
    }

    pub fn await_health(&self) {
        eventually("all is well", || {
            let status = self.status_of("client").filter(|it| it["state"] == "healthy")?;
            let answering = status["nodes"].as_array()?.iter().filter(|it| it["disk"].is_object());
            (answering.count() == 3).then_some(())
        });
    }

    /// The hosts of the first zone's recorders.
    pub fn seats(&self) -> [usize; 3] {
        let cluster = deploy::Cluster::read(&self.path("bundles/client")).unwrap();
        cluster.keepers(0).map(|host| host as usize + 1)
    }
}

#[test]
fn a_deployment_gains_a_host_while_a_copy_of_the_client_bundle_watches() {
    let mut it = Deployment::new(3, false);
    let mut watch = watch(&it, "client", "sum");
    let with_hosts = |file| CHANGE.replace("hosts.toml", file);
    it.expect(2, "must keep its address", &with_hosts("other.toml"));
    let change = it.spawn(&with_hosts("more.toml"));
    eventually("it waits", || change.stderr().contains("waiting for host h4").then_some(()));
    it.install(4);
    change.expect(0, "new streams: 1");
    let tick = changed_at(&it, "bundles/client").unwrap();
    eventually("the watch has passed the change", || {
        (watched(&it, "sum").len() > tick + 10).then_some(())
    });
    assert_eq!(it.status_of("client").unwrap()["hosts"].as_array().unwrap().len(), 4);

    // One host starts again on its old bundle, and another, wiped, on its new one.
    it.kill(1);
    it.start(1);
    it.await_more(10);
    it.wipe(2);
    it.install(2);
    it.await_health();
    it.ok(&with_hosts("more.toml"));
    it.await_more(10);
    let sums = assert_sums(&it, "client", Some(tick));
    it.ok("stop --dir client");
    assert_eq!(watch.exit_code(), Some(0));
    assert!(watched(&it, "sum").starts_with(&Vec::from_iter(sums.into_iter().enumerate())));
    it.ok("replace h3 --bundles bundles");
}

#[test]
fn data_that_is_put_back_from_before_a_change_is_set_aside_and_repaired() {
    let mut it = Deployment::new(3, false);
    it.kill(3);
    it.copy("data-h3", "old");
    it.start(3);
    it.await_more(50);
    let tick = it.make_change();

    // First its recorder's disk, and then all of its data.
    for part in ["/recorders", ""] {
        it.await_more(10);
        it.kill(3);
        it.copy(&format!("old{part}"), &format!("data-h3{part}"));
        it.install(3);
        it.await_health();
        it.await_more(10);
        let disk = fs::read_dir(it.path("data-h3/recorders")).unwrap().next().unwrap().unwrap();
        assert!(disk.path().join("damaged-1").exists());
    }
    assert_sums(&it, "client", Some(tick));
}

#[test]
fn a_zones_hosts_that_are_put_back_from_before_a_change_never_run_the_old_model_again() {
    let it = Deployment::with_homes(&["['west']", "['east']", "", "['r1']"], false);
    never_run_the_old_model_again(it);
}

#[test]
fn hosts_of_an_unlinked_zone_that_are_put_back_from_before_a_change_never_run_the_old_model_again()
{
    let site = site_with_new_model();
    let placement = fs::read_to_string(site.path("new.csv")).unwrap();
    site.write("new.csv", &placement.replace("north", "east"));
    let homes = ["['west']", "['east']", "[]", "['r1']", "[]", "[]"];
    let it = Deployment::on(site, &homes, false);
    assert_eq!(it.seats(), [1, 2, 3]);
    never_run_the_old_model_again(it);
}

/// Puts the first zone's hosts back from before a change, while the others run on.
fn never_run_the_old_model_again(mut it: Deployment) {
    let seats = it.seats();
    seats.iter().for_each(|&host| it.kill(host));
    seats.iter().for_each(|host| it.copy(&format!("data-h{host}"), &format!("old-h{host}")));
    seats.iter().for_each(|&host| it.start(host));
    it.await_more(25);
    let tick = it.make_change();
    it.await_more(25);
    let saved = assert_sums(&it, "client", Some(tick));

    seats.iter().for_each(|&host| it.kill(host));
    for host in seats {
        it.copy(&format!("data-h{host}"), &format!("true-h{host}"));
        it.copy(&format!("old-h{host}"), &format!("data-h{host}"));
    }
    seats.iter().for_each(|&host| it.start(host));
    for host in seats {
        let said = || it.hosts[host - 1].as_ref().unwrap().stderr();
        eventually("it hears of the change", || said().contains("cannot follow yet").then_some(()));
        let recorders = fs::read_dir(it.path(&format!("old-h{host}/recorders"))).unwrap().flatten();
        for journal in recorders.map(|disk| disk.path().join("store/journal-0")) {
            let now = journal.to_str().unwrap().replace("old-h", "data-h");
            assert!(fs::read(journal).unwrap() == fs::read(now).unwrap(), "a recorder has run");
        }
    }

    for host in seats {
        it.kill(host);
        it.copy(&format!("true-h{host}"), &format!("data-h{host}"));
        it.start(host);
    }
    it.await_more(10);
    assert!(assert_sums(&it, "client", Some(tick)).starts_with(&saved));
}

#[test]
fn the_ticks_before_a_change_outlive_a_wiped_disk_in_each_of_three_power_cuts() {
    let mut it = Deployment::new(3, false);
    let tick = it.make_change();
    for wiped in 1..=3 {
        it.await_more(5);
        (1..=3).for_each(|host| it.kill(host));
        it.wipe(wiped);
        (1..=3).for_each(|host| it.start(host));
        it.await_health();
    }
    assert!(assert_sums(&it, "client", Some(tick)).len() > tick);
}

#[test]
fn a_change_goes_on_without_a_host_which_follows_when_it_is_back_with_its_data_or_without() {
    let mut it = Deployment::new(4, true);
    let mut first = None;
    for (host, is_wiped) in [(1, false), (4, true)] {
        if is_wiped {
            it.wipe(host)
        } else {
            it.kill(host)
        }
        it.await_more(10);
        first.get_or_insert(it.make_change());
        it.await_more(10);
        it.start(host);
        it.await_health();
    }
    assert_sums(&it, "client", first);
    it.ok("stop --dir client");
    it.hosts.iter_mut().flatten().for_each(|host| assert_eq!(host.exit_code(), Some(0)));
}

#[test]
fn standbys_carry_a_change_whose_host_dies_at_any_step_with_or_without_its_coordinator() {
    let steps = ["next/share.bin", "recorders/rec-0a/successor", "opening.bin"];
    let cases = steps.into_iter().flat_map(|step| [(step, false), (step, true)]);
    std::thread::scope(|scope| {
        for (step, kills_change) in cases {
            scope.spawn(move || host_dies(step, kills_change));
        }
    });
}

fn host_dies(step: &str, kills_change: bool) {
    let mut it = Deployment::new(3, true);
    let (host, mut change) = (it.seats()[0], it.spawn(CHANGE));
    await_step(&it, &change, &format!("data-h{host}/{step}"));
    kills_change.then(|| signal(change.pid(), Signal::KILL));
    it.kill(host);
    let code = change.exit_code();
    it.await_more(150);
    let first = changed_at(&it, "client");
    assert!(code != Some(0) || first.is_some(), "{step}");
    assert!(first.is_some() || step.starts_with("next"), "{step} has been decided");
    assert_sums(&it, "client", first);

    // The next change needs neither that host, nor the bundles to have heard of the last.
    let tick = it.make_change();
    it.start(host);
    it.await_health();
    assert_sums(&it, "client", first.or(Some(tick)));
}

#[test]
fn a_deployment_that_loses_power_as_a_change_is_decided_is_read_and_goes_on_with_one_plan() {
    let mut it = Deployment::new(3, false);
    let change = it.spawn(CHANGE);
    await_step(&it, &change, &format!("data-h{}/recorders/rec-0a/successor", it.seats()[0]));
    it.hosts.iter().flatten().for_each(|host| signal(host.pid(), Signal::KILL));
    drop(change);
    for host in 1..=3 {
        it.kill(host);
        it.copy(&format!("data-h{host}"), &format!("bundles/hosts/h{host}/data"));
    }
    let saved = assert_sums(&it, "bundles", changed_at(&it, "bundles"));
    (1..=3).for_each(|host| it.start(host));
    it.await_more(10);
    let tick = changed_at(&it, "client");
    assert!(tick.is_some() && tick == changed_at(&it, "bundles"));
    assert!(assert_sums(&it, "client", tick).starts_with(&saved));
}

#[test]
fn the_past_of_a_deployment_that_was_made_from_another_outlives_a_change() {
    let mut it = Deployment::new(3, false);
    it.ok("backup --dir client --out copy");
    let saved = assert_sums(&it, "copy", None);
    (1..=3).for_each(|host| it.wipe(host));
    fs::remove_dir_all(it.path("bundles")).unwrap();
    it.ok(&format!("bundle {OLD} --random-inputs --hosts hosts.toml --from copy --out bundles"));
    fs::remove_dir_all(it.path("copy")).unwrap();
    it.copy("bundles/client", "client");
    (1..=3).for_each(|host| it.install(host));
    it.ok("begin --bundles bundles");
    it.await_more(10);
    let tick = it.make_change();
    it.await_more(10);
    assert!(assert_sums(&it, "client", Some(tick)).starts_with(&saved));
}

/// One zone's answers are then far ahead of those that the other gave a moment earlier.
#[test]
fn every_backup_can_be_restored_while_each_zone_in_turn_is_slow() {
    const BACKUPS: usize = 20;
    let it = Deployment::with_homes(&["['west']", "['r1']", "[]", "['east']", "[]", "[]"], false);
    let status = it.status_of("client").unwrap();
    let recorders =
        status["nodes"].as_array().unwrap().iter().filter(|it| it["role"] == "recorder");
    let pids = Vec::from_iter(recorders.map(|it| it["pid"].as_u64().unwrap() as u32));
    assert_eq!(pids.len(), 6);
    let site = &it.site;
    std::thread::scope(|scope| {
        let back_up = |copy| drop(site.ok(&format!("backup --dir client --out copy-{copy}")));
        let backups = scope.spawn(move || (0..BACKUPS).for_each(back_up));
        for zone in pids.chunks(3).cycle().take_while(|_| !backups.is_finished()) {
            for (how, ms) in [(Signal::STOP, 300), (Signal::CONT, 30)] {
                zone.iter().for_each(|&pid| signal(pid, how));
                std::thread::sleep(std::time::Duration::from_millis(ms));
            }
        }
    });
    for copy in 0..BACKUPS {
        it.ok(&format!("verify --dir copy-{copy}"));
        let from = format!("--from copy-{copy} --backlog replay");
        it.ok(&format!("bundle {OLD} --hosts hosts.toml {from} --out new-{copy}"));
    }
}

#[test]
fn a_host_that_has_missed_a_change_does_not_count_as_a_lost_disk() {
    let mut it = Deployment::new(3, true);
    it.kill(1);
    it.await_more(10);
    let tick = it.make_change();
    it.await_more(10);
    it.wipe(2);
    [1, 2].into_iter().for_each(|host| it.start(host));
    it.await_health();
    assert_sums(&it, "client", Some(tick));
}

#[test]
fn a_host_with_nothing_to_run_follows_a_change_that_it_has_missed() {
    let site = site_with_new_model();
    let placement = fs::read_to_string(site.path("new.csv")).unwrap();
    site.write("new.csv", &placement.replace("north", "east"));
    let mut it = Deployment::on(site, &["['west']", "['east']", "['r1']", "[]"], false);
    assert_eq!(it.seats(), [1, 2, 3]);
    it.kill(4);
    it.make_change();
    it.start(4);
    it.await_health();

    // This time it does not start afterwards.
    let idle = it.hosts[3].as_ref().unwrap().pid();
    signal(idle, Signal::STOP);
    it.make_change();
    signal(idle, Signal::CONT);
    it.await_health();
}

#[test]
fn the_readers_bundle_reads_everything_through_a_change_and_the_hosts_refuse_all_else() {
    let site = site_with_new_model();
    let host = |n| format!("{{name = 'h{n}', address = '{}.{n}'}},", site.subnet());
    site.write(
        "hosts.toml",
        &format!("standby = true\nhost = [{}]", String::from_iter((1..=3).map(host))),
    );
    let it = Deployment::begin(site, 3, OLD);
    it.copy("bundles/reader", "reader");
    let secrets = fs::read_to_string(it.path("reader/network.json")).unwrap();
    assert!(
        !secrets.contains(
            &deploy::Cluster::read(&it.path("client")).unwrap().network.credentials.token
        )
    );
    let mut watch = watch(&it, "reader", "sum");
    for command in ["stop", "set step 4", "restart east", "switch east"] {
        // On a busy machine, one may give up before it has asked for anything.
        eventually("it is refused", || {
            it.stderr(1, &format!("{command} --dir reader")).contains("can only read").then_some(())
        });
    }
    let tick = it.make_change();
    await_more(&it, "reader", "sum", 10);
    for command in [
        "why sum",
        "events",
        "replay n --to 5",
        "backup --out copy",
        &format!("change {NEW} --rehearse 1s"),
    ] {
        it.ok(&format!("{command} --dir reader"));
    }
    let sums = assert_sums(&it, "reader", Some(tick));
    assert_eq!(sums[tick - 1], tick as i64, "nothing was set");
    it.ok("stop --dir client");
    assert_eq!(watch.exit_code(), Some(0));
    assert!(watched(&it, "sum").starts_with(&Vec::from_iter(sums.into_iter().enumerate())));
}

#[test]
fn recorders_that_were_down_or_wiped_while_the_floor_moved_each_serve_all_above_it() {
    let mut it = Deployment::new(3, true);
    let tick = it.ok(&format!("{CHANGE} --keep 1s")).trim().parse().unwrap();
    let mut floor = it.await_floor("client", tick);
    let [first, second, third] = it.seats();
    for (host, take_down) in
        [(second, Deployment::kill as fn(&mut _, _)), (third, Deployment::wipe)]
    {
        take_down(&mut it, host);
        floor = it.await_floor("client", floor + 200);
        it.install(host);
        it.await_health();
    }
    it.kill(first);
    for (seat, host) in [('b', second), ('c', third)] {
        let disk = format!("data-h{host}/recorders/rec-0{seat}");
        eventually("old volumes go", || oldest(&it, &disk).filter(|&it| it > floor));
    }
    eventually("a change gets ahead of the floor", || {
        it.output(&format!("{CHANGE} --keep all")).status.success().then_some(())
    });
    it.await_more(25);
    assert_begins_at(&it, "client", it.await_floor("client", floor));
}

#[test]
fn switch_home_names_a_home_that_is_down_and_otherwise_gives_every_controller_back() {
    let mut it = Deployment::new(3, true);
    let cluster = deploy::Cluster::read(&it.path("client")).unwrap();
    it.kill(1);
    it.await_more(10);
    it.expect(1, "could not go home: the home of", "switch --dir client --home");
    it.start(1);
    eventually("every controller is at home", || {
        it.output("switch --dir client --home").status.success().then_some(())?;
        let is_home = |node: &deploy::Node| {
            let home = &cluster.network.directory.hosts[&node.host].name;
            it.node("client", &node.name).is_some_and(|now| now["host"] == **home)
        };
        cluster.manifest.nodes.iter().all(is_home).then_some(())
    });
    assert_sums(&it, "client", None);
}

/// On a busy machine, a takeover may give that host a lead. So it is enough that one of the changes shows this.
#[test]
fn a_faulty_host_leads_nothing_at_the_start_of_a_new_plan() {
    let mut it = Deployment::new(3, true);
    it.kill(1);
    it.write("data-h1/faults.json", "{");
    it.start(1);
    let never_leads = |_| {
        eventually("it answers", || {
            it.status_of("client")?["alarms"].to_string().contains("faulty_host").then_some(())
        });
        it.make_change();
        let nodes = deploy::Cluster::read(&it.path("bundles/client")).unwrap().manifest.nodes;
        let home =
            nodes.iter().find(|it| it.role == deploy::Role::Controller && it.host == 0).unwrap();
        !eventually("its leader is known", || {
            let status = it.status_of("bundles/client")?;
            status["nodes"].as_array()?.iter().find(|it| it["name"] == *home.name)?["at_home"]
                .as_bool()
        })
    };
    assert!((0..3).any(never_leads));
}
