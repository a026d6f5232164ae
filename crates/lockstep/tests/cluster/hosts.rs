//! A deployment on several hosts, each with a loopback address of its own and the default ports.

use crate::console::Console;
use crate::fixture::{assert_watched_all, copy, sandbox};
use crate::support::{Background, Sandbox, eventually, is_alive, signal};
use rustix::process::Signal;
use std::fs;

const HOSTS: [&str; 3] = ["east", "north", "west"];
const CLIENT: &str = "client";
const BEGIN: &str = "begin --bundles bundles";

pub struct Deployment {
    pub site: Sandbox,
}

impl Deployment {
    pub fn new(inputs: &str) -> Self {
        let site = sandbox();
        let subnet = site.subnet();
        let host =
            |(name, number)| format!("[[host]]\nname = '{name}'\naddress = '{subnet}.{number}'\n");
        site.write("hosts.toml", &HOSTS.iter().zip(1..).map(host).collect::<String>());
        site.ok(&format!("bundle model.lus --placement placement.csv --hosts hosts.toml --out bundles --seed 1{inputs}"));
        copy(&site.path("bundles/client"), &site.path(CLIENT));
        Self { site }
    }

    /// Starts a machine, on whatever its disk holds.
    pub fn boot(&self, bundle: &str) -> Background {
        if !self.site.path(bundle).exists() {
            copy(&self.site.path("bundles/hosts").join(bundle), &self.site.path(bundle));
        }
        self.site.spawn(&format!("host {bundle}"))
    }

    /// The first start of all.
    pub fn begin(&self) -> [Background; 3] {
        let machines = HOSTS.map(|name| self.boot(name));
        self.site.ok(BEGIN);
        machines
    }

    fn wipe(&self, machine: Background, bundle: &str) {
        let nodes = machine.children();
        drop(machine);
        eventually("its nodes are dead", || {
            (!nodes.iter().any(|&pid| is_alive(pid))).then_some(())
        });
        fs::remove_dir_all(self.site.path(bundle)).unwrap();
    }

    fn await_recorders(&self) {
        eventually("every recorder serves", || {
            let status = self.site.status_of(CLIENT).unwrap();
            let mut recorders =
                status["nodes"].as_array()?.iter().filter(|node| node["role"] == "recorder");
            recorders
                .all(|node| node.get("disk").is_some() && node.get("starting").is_none())
                .then_some(())
        });
    }

    fn await_refusal(&self) {
        eventually("the zone refuses", || {
            self.site.ok("status --dir client").contains("refusing to start").then_some(())
        });
        assert_eq!(self.site.saved(CLIENT), None);
    }
}

#[test]
fn hosts_start_in_any_order_and_every_client_command_works_from_the_client_bundle() {
    let deployment = Deployment::new("");
    let site = &deployment.site;
    let west = deployment.boot("west");
    eventually("west answers", || site.pid(CLIENT, "c2"));
    let watch = site.spawn("watch --dir client --json");
    let begin = site.spawn(BEGIN);
    let machines = [west, deployment.boot("east"), deployment.boot("north")];
    begin.expect(0, "has begun");
    site.await_more(CLIENT, 10);

    let tick: u64 = site.ok("set --dir client step 7").trim().parse().unwrap();
    assert!(site.ok("export --dir client --inputs").contains(&format!("\n{tick},7\n")));
    let before = site.pid(CLIENT, "c1");
    site.ok("restart --dir client c1");
    assert_ne!(site.pid(CLIENT, "c1"), before);
    site.await_more(CLIENT, 20);
    site.ok("verify --dir client");

    site.ok("stop --dir client");
    machines.into_iter().for_each(|machine| drop(machine.expect(0, "")));
    let watched = watch.expect(0, "");
    let _machines = HOSTS.map(|name| deployment.boot(name));
    site.await_more(CLIENT, 10);
    let ticks =
        watched.lines().filter(|line| line.contains("\"c\"") && line.contains("value")).count();
    let only_c: String = watched
        .lines()
        .filter(|line| line.contains("\"c\""))
        .map(|line| format!("{line}\n"))
        .collect();
    assert!(ticks >= 30);
    assert_watched_all(&only_c, &site.ok(&format!("export --dir client c --to {ticks}")));
}

#[test]
fn a_watch_outlives_a_restart_of_every_host_in_turn() {
    let deployment = Deployment::new(" --random-inputs");
    let site = &deployment.site;
    let machines = HOSTS.map(|name| (name, deployment.boot(name)));
    site.ok(BEGIN);
    site.await_more(CLIENT, 10);
    let mut watch = site.spawn("watch --dir client c --json");
    let _machines = machines.map(|(name, machine)| {
        signal(machine.pid(), Signal::TERM);
        machine.expect(0, "");
        let machine = deployment.boot(name);
        deployment.await_recorders();
        site.await_more(CLIENT, 10);
        machine
    });
    let ticks = eventually("the recorders vouch", || site.saved(CLIENT)) as usize;
    let values = std::iter::from_fn(|| watch.line()).filter(|line| line.contains("value"));
    let watched: String = values.take(ticks).map(|line| line + "\n").collect();
    assert_watched_all(&watched, &site.ok(&format!("export --dir client c --to {ticks}")));
    assert_eq!(watch.child.try_wait().unwrap(), None);
}

#[test]
fn an_input_file_is_shared_out_and_gives_the_reference() {
    let deployment = Deployment::new(" --inputs inputs.csv");
    let site = &deployment.site;
    let _machines = deployment.begin();
    eventually("the last tick is saved", || (site.saved(CLIENT) == Some(60)).then_some(()));
    site.assert_equals_reference(CLIENT);
    site.expect(
        2,
        "is not empty",
        "bundle model.lus --controllers 3 --hosts hosts.toml --out bundles",
    );
    let secrets = fs::read_to_string(site.path("client/network.json")).unwrap();
    assert!(secrets.contains("\"member\": null") && !secrets.contains("PRIVATE KEY"));
}

#[test]
fn set_and_restart_find_a_moved_host_from_a_client_bundle_that_never_heard_of_it() {
    let deployment = Deployment::new("");
    let site = &deployment.site;
    let [east, north, west] = deployment.begin();
    site.await_more(CLIENT, 5);
    for stale in ["one", "two"] {
        copy(&site.path(CLIENT), &site.path(stale));
    }
    drop(east);
    site.ok(&format!("replace east --bundles bundles --address {}.9", deployment.site.subnet()));
    let _new = deployment.boot("east@1");
    deployment.await_recorders();

    site.ok("set --dir one step 7");
    // The hosts that know of the move are too late for the client's first questions.
    let tell = |what| [&north, &west].map(|it| signal(it.pid(), what));
    tell(Signal::STOP);
    let restart = site.spawn("restart --dir two c0");
    std::thread::sleep(std::time::Duration::from_millis(600));
    tell(Signal::CONT);
    restart.expect(0, "is running");
    for stale in ["one", "two"] {
        assert!(fs::read_to_string(site.path(stale).join("moves.json")).unwrap().contains("east"));
    }
}

#[test]
fn a_blank_machine_at_a_new_address_replaces_a_host_and_the_old_one_is_fenced_off() {
    let deployment = Deployment::new(" --random-inputs");
    let site = &deployment.site;
    let [east, _north, west] = deployment.begin();
    site.await_more(CLIENT, 60);
    let saved = site.ok("export --dir client c");
    drop(east);

    site.ok(&format!("replace east --bundles bundles --address {}.9", deployment.site.subnet()));
    let _new = deployment.boot("east@1");
    site.await_more(CLIENT, 60);
    deployment.await_recorders();
    assert_eq!(site.status_of(CLIENT).unwrap()["hosts"][0]["generation"], 1);
    deployment.boot("east").expect(2, "has been replaced");
    deployment.boot("east").expect(2, "has been replaced");

    // The replacement's disk now counts, and a wiped neighbour finds it from its original bundle.
    deployment.wipe(west, "west");
    let _west = deployment.boot("west");
    site.await_more(CLIENT, 20);
    deployment.await_recorders();
    assert!(site.ok("export --dir client c").starts_with(&saved));
    site.ok("verify --dir client");
}

#[test]
fn original_bundles_on_wiped_machines_never_count_as_whole_disks() {
    let deployment = Deployment::new(" --random-inputs");
    let [east, north, west] = deployment.begin();
    deployment.site.await_more(CLIENT, 10);
    drop(west);
    deployment.wipe(east, "east");
    deployment.wipe(north, "north");

    // The two blank machines vouch for each other, so they must wait for the third.
    let blank = ["east", "north"].map(|name| deployment.boot(name));
    eventually("east says whom it waits for", || {
        blank[0].stderr().contains("wait to hear from west").then_some(())
    });
    assert_eq!(deployment.site.pid(CLIENT, "rec-0a"), None);
    let _west = deployment.boot("west");
    deployment.await_refusal();
}

#[test]
fn wiping_every_hosts_data_does_not_begin_the_run_again() {
    let deployment = Deployment::new(" --random-inputs");
    let machines = deployment.begin();
    deployment.site.await_more(CLIENT, 10);
    drop(machines);
    let _machines =
        HOSTS.map(|name| deployment.site.spawn(&format!("host {name} --data blank-{name}")));
    deployment.await_refusal();
}

#[test]
fn fresh_bundles_on_all_machines_do_not_begin_the_run_again_even_when_told_to() {
    let deployment = Deployment::new(" --random-inputs");
    let (site, machines) = (&deployment.site, deployment.begin());
    site.await_more(CLIENT, 10);
    machines.into_iter().zip(HOSTS).for_each(|(machine, name)| deployment.wipe(machine, name));

    let blank = HOSTS.map(|name| deployment.boot(name));
    site.expect(0, "never begins again", BEGIN);
    for machine in &blank {
        eventually("the host says why it waits", || {
            machine.stderr().contains("wait for `lockstep begin`").then_some(())
        });
    }
    assert_eq!(site.saved(CLIENT), None);

    // As if `begin` had been cut short on the first day.
    site.write("bundles/roll.json", r#"{"Inviting": {"0": 1, "1": 2, "2": 3}}"#);
    site.expect(2, "cannot begin", BEGIN);
    assert_eq!(site.pid(CLIENT, "rec-0a"), None);
}

#[test]
fn each_host_is_pruned_in_turn_while_the_others_run() {
    let deployment = Deployment::new(" --random-inputs");
    let (site, machines) = (&deployment.site, deployment.begin());
    site.await_more(CLIENT, 150);
    let kept = site.ok("export --dir client --from 40 --to 150");
    assert!(site.stderr(2, "prune --dir east --before 40").contains("stop the"));
    let prune = |(machine, name): (Background, &str)| {
        signal(machine.pid(), Signal::TERM);
        machine.expect(0, "");
        assert!(site.ok(&format!("prune --dir {name} --before 40")).contains("start by tick 40"));
        let machine = deployment.boot(name);
        deployment.await_recorders();
        assert_eq!(site.ok("export --dir client --from 40 --to 150"), kept);
        site.ok("verify --dir client");
        machine
    };
    let mut machines: Vec<_> = machines.into_iter().zip(HOSTS).map(prune).collect();
    deployment.wipe(machines.remove(0), "east");
    let _east = deployment.boot("east");
    deployment.await_recorders();
    site.await_more(CLIENT, 10);
    assert_eq!(site.ok("export --dir client --to 150"), kept);
    site.ok("verify --dir client");
}

#[test]
fn a_replaced_host_that_wakes_in_mid_run_beside_a_wiped_neighbour_does_no_harm() {
    let deployment = Deployment::new(" --random-inputs");
    let (site, [east, _north, west]) = (&deployment.site, deployment.begin());
    site.await_more(CLIENT, 20);
    let sleepers = [east.children(), vec![east.pid()]].concat();
    sleepers.iter().for_each(|&pid| signal(pid, Signal::STOP));
    site.ok(&format!("replace east --bundles bundles --address {}.9", deployment.site.subnet()));
    let _new = deployment.boot("east@1");
    site.await_more(CLIENT, 40);
    deployment.await_recorders();
    let saved = site.ok("export --dir client c");

    // The old nodes run on without their supervisor, and west's bundle knows only of them.
    deployment.wipe(west, "west");
    let (supervisor, nodes) = sleepers.split_last().unwrap();
    nodes.iter().for_each(|&pid| signal(pid, Signal::CONT));
    let _west = deployment.boot("west");
    site.await_more(CLIENT, 20);
    deployment.await_recorders();
    signal(*supervisor, Signal::CONT);
    east.expect(2, "has been replaced");
    assert!(site.ok("export --dir client c").starts_with(&saved));
    site.ok("verify --dir client");
}

#[test]
fn a_dead_host_is_the_root_cause_in_why_and_on_a_client_bundles_console() {
    let deployment = Deployment::new(" --random-inputs");
    let site = &deployment.site;
    let [_east, north, _west] = deployment.begin();
    site.await_more(CLIENT, 10);
    let server = site.spawn("console --dir client --controls");
    let console = Console::at(&server.line().unwrap());
    assert_eq!(console.post("/v1/nodes/c2/restart", "").0, 200);

    drop(north);
    let summary = "host north does not answer; 3 streams wait on it";
    eventually("the console names the host", || {
        console.get("/v1/status").1.contains(summary).then_some(())
    });
    assert!(site.ok("why --dir client c").contains("because host north does not answer"));
}

#[test]
fn one_host_that_was_not_restored_keeps_a_zone_from_starting_on_old_disks() {
    let deployment = Deployment::new(" --random-inputs");
    let site = &deployment.site;
    let run_and_back_up = |machines: [Background; 3], backup: &str| {
        site.await_more(CLIENT, 30);
        site.ok("stop --dir client");
        machines.into_iter().for_each(|machine| drop(machine.expect(0, "")));
        for name in HOSTS {
            copy(&site.path(name), &site.path(&format!("{name}-{backup}")));
        }
    };
    let restore = |name: &str, backup: &str, part: &str| {
        fs::remove_dir_all(site.path(name).join(part)).unwrap();
        copy(&site.path(&format!("{name}-{backup}")).join(part), &site.path(name).join(part));
    };
    run_and_back_up(deployment.begin(), "old");
    let machines = HOSTS.map(|name| deployment.boot(name));
    site.await_more(CLIENT, 30);
    let saved = site.ok("export --dir client c");
    run_and_back_up(machines, "new");

    restore("east", "old", "data");
    restore("north", "old", "data");
    restore("west", "old", "data/recorders");
    let machines = HOSTS.map(|name| deployment.boot(name));
    deployment.await_refusal();
    site.ok("stop --dir client");
    machines.into_iter().for_each(|machine| drop(machine.expect(0, "")));

    restore("east", "new", "data");
    let _machines = HOSTS.map(|name| deployment.boot(name));
    site.await_more(CLIENT, 30);
    assert!(site.ok("export --dir client c").starts_with(&saved));
    site.ok("verify --dir client");
}

#[test]
fn a_watch_that_outlives_a_restore_of_every_host_ends_rather_than_join_two_histories() {
    let deployment = Deployment::new(" --random-inputs");
    let site = &deployment.site;
    let power_cut = |machines: [Background; 3], keep: &str| {
        let nodes: Vec<_> = machines.iter().flat_map(Background::children).collect();
        drop(machines);
        eventually("the nodes are dead", || {
            (!nodes.iter().any(|&pid| is_alive(pid))).then_some(())
        });
        for name in HOSTS {
            copy(&site.path(name), &site.path(&format!("{name}-{keep}")));
        }
    };
    let machines = deployment.begin();
    site.await_more(CLIENT, 10);
    power_cut(machines, "old");
    let machines = HOSTS.map(|name| deployment.boot(name));
    let watch = site.spawn("watch --dir client c --json");
    site.await_more(CLIENT, 200);
    power_cut(machines, "new");
    let _machines = HOSTS.map(|name| site.spawn(&format!("host {name}-old")));
    watch.expect(1, "saved ticks have been lost");
}

#[test]
fn of_two_replacements_from_two_copies_of_the_bundles_only_the_later_runs_on() {
    let deployment = Deployment::new(" --random-inputs");
    let (site, machines) = (&deployment.site, deployment.begin());
    site.await_more(CLIENT, 20);
    let saved = site.ok("export --dir client c");
    site.ok("stop --dir client");
    machines.into_iter().for_each(|machine| drop(machine.expect(0, "")));
    copy(&site.path("bundles"), &site.path("copy"));
    for (bundles, number) in [("bundles", 8), ("copy", 9)] {
        let address = format!("{}.{number}", deployment.site.subnet());
        site.ok(&format!("replace east --bundles {bundles} --address {address}"));
    }
    let [earlier, _north, _west] = ["east@1", "north", "west"].map(|name| deployment.boot(name));
    deployment.await_recorders();
    site.await_more(CLIENT, 20);

    let _later = site.spawn("host copy/hosts/east@1");
    earlier.expect(2, "has been replaced");
    deployment.await_recorders();
    site.await_more(CLIENT, 20);
    deployment.boot("east@1").expect(2, "has been replaced");
    assert!(site.ok("export --dir client c").starts_with(&saved));
    site.ok("verify --dir client");
}

#[test]
fn replace_revokes_the_old_key_before_the_new_machine_starts() {
    revoke_two_keys(true, "replace north --bundles bundles");
}

/// The second may have written the first off, and is then replaced only on the operator's word.
#[test]
fn replace_revokes_the_old_keys_of_two_hosts_of_a_zone_at_once() {
    revoke_two_keys(false, "replace north --bundles bundles --wiped");
}

fn revoke_two_keys(is_mended_between: bool, replace_north: &str) {
    // Under `nohup` a child would ignore the signal, unless its parent handles it.
    signal_hook::flag::register(Signal::HUP.as_raw(), Default::default()).unwrap();
    let deployment = Deployment::new(" --random-inputs");
    let (site, [east, north, _west]) = (&deployment.site, deployment.begin());
    site.expect(0, "still answers", "replace east --bundles bundles");
    site.await_more(CLIENT, 20);
    site.expect(0, "is revoked\n", "replace east --bundles bundles --now");
    east.expect(2, "has been replaced");
    let new_east = is_mended_between.then(|| deployment.boot("east@2"));
    new_east.iter().for_each(|_| deployment.await_recorders());
    drop(north);
    let said = if is_mended_between { "is revoked" } else { "could not be told: east." };
    site.expect(0, said, replace_north);
    deployment.boot("north").expect(2, "has been replaced");
}

/// The unit restarts a host after any end but the exit codes that it lists.
#[test]
fn the_systemd_unit_restarts_a_host_after_a_passing_fault_and_not_after_stop() {
    let unit = include_str!("../../../../examples/lockstep.service");
    let setting = |name| unit.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    assert_eq!(setting("Restart="), "always");
    let restarts = |mut machine: Background| {
        let code = machine.exit_code().map(|code| code.to_string());
        !setting("RestartPreventExitStatus=").split(' ').any(|it| Some(it) == code.as_deref())
    };
    let deployment = Deployment::new(" --random-inputs");
    let (site, [east, north, _west]) = (&deployment.site, deployment.begin());
    assert!(restarts(deployment.boot("east")), "a held lock");
    signal(east.pid(), Signal::HUP);
    assert!(restarts(east));
    // The kernel answers a look-up through a loop of links with an error, as a sick disk would.
    std::os::unix::fs::symlink("sick", site.path("sick")).unwrap();
    for arguments in ["host east --data sick/data", "host sick --data east/data"] {
        assert!(restarts(site.spawn(arguments)), "{arguments}");
    }
    assert!(!restarts(site.spawn("host nowhere")));
    site.output("stop --dir client");
    assert!(!restarts(north));
}
