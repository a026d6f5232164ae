//! Standbys on real processes. A loaded machine may cause takeovers of its own, so no test here
//! relies on who leads unless the other instance is down.

#[allow(dead_code, reason = "the cluster tests use the rest")]
#[path = "cluster/fixture.rs"]
mod fixture;
mod support;

use deploy::api::Action;
use fixture::{RUN, sandbox, steps};
use serde_json::Value;
use std::process::Command;
use support::{Sandbox, eventually};

const STANDBY: &str = "model.lus --placement placement.csv --standby --no-restart";

fn await_state(site: &Sandbox, dir: &str, state: &str) -> Value {
    eventually(state, || site.status_of(dir).filter(|status| status["state"] == state))
}

fn await_takeover(site: &Sandbox, dir: &str, controller: &str, cause: &str) {
    let is_it = |it: &Value| {
        it["cause"] == cause && it["controllers"].as_array().unwrap().contains(&controller.into())
    };
    eventually(cause, || {
        site.status_of(dir)?["incidents"].as_array()?.iter().any(is_it).then_some(())
    })
}

#[test]
fn a_standby_takes_over_from_a_leader_that_is_dead_paused_or_cut_off_and_takes_its_name() {
    let site = sandbox();
    let run = site.start(&format!("{STANDBY} --random-inputs"));
    let cut = Action::Cut { outgoing: true, incoming: true };
    let deaf = Action::Cut { outgoing: false, incoming: true };
    for (fault, remedy, cause) in [
        (Action::Hold, Action::Restart, "dead"),
        (Action::Pause, Action::Resume, "paused"),
        (cut, Action::Heal, "cut_off"),
        (deaf, Action::Heal, "cut_off"),
    ] {
        await_state(&site, "run", "healthy");
        let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
        let struck = net::runtime().unwrap().block_on(cluster.order(fault, "c0")).unwrap();
        site.await_more("run", 50);
        await_state(&site, "run", "degraded");
        let [leader, other] = ["c0", "c0+standby"].map(|name| site.node("run", name).unwrap());
        assert_eq!([&leader["role"], &other["role"]], ["controller", "standby"]);
        assert_eq!(other["pid"].as_u64(), struck.pid.map(u64::from));
        assert!(leader["pid"].is_u64());
        await_takeover(&site, "run", "c0", cause);
        assert!(site.ok("status --dir run").contains(" no standby; no stream waits on it ("));
        site.order("run", remedy, "c0+standby");
    }
    await_state(&site, "run", "healthy");
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("verify --dir run");
}

#[test]
fn both_instances_come_back_by_the_names_that_they_have_while_they_are_down() {
    let site = sandbox();
    let run = site.start(&format!("{STANDBY} --random-inputs"));
    for _ in 0..3 {
        await_state(&site, "run", "healthy");
        for name in ["c0+standby", "c0"] {
            site.order("run", Action::Hold, name);
        }
        std::thread::sleep(std::time::Duration::from_millis(200));
        for name in ["c0", "c0+standby"] {
            site.ok(&format!("restart --dir run {name}"));
            // Time for the new boot to report, but not for any election to be undone.
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        for name in ["c0", "c0+standby"] {
            eventually("it is up", || site.pid("run", name));
        }
    }
    site.await_more("run", 50);
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("verify --dir run");
}

#[test]
fn an_input_file_is_followed_to_its_end_although_a_whole_segment_stays_dead() {
    let site = sandbox();
    site.write("inputs.csv", &steps(400));
    let run = site.start(&format!("{STANDBY} --inputs inputs.csv"));
    let status = await_state(&site, "run", "healthy");
    let nodes = status["nodes"].as_array().unwrap().iter().filter(|node| node["segment"] == 0);
    for node in nodes {
        support::signal(node["pid"].as_u64().unwrap() as u32, rustix::process::Signal::KILL);
    }
    run.expect(0, "");
    site.assert_equals_reference("run");
}

#[test]
fn switch_hands_over_unless_the_standby_is_down() {
    let site = sandbox();
    let run = site.start(&format!("{STANDBY} --random-inputs"));
    await_state(&site, "run", "healthy");
    site.expect(0, "handed ", "switch --dir run c1");
    await_takeover(&site, "run", "c1", "switched");
    site.expect(2, "no controller `c11`", "switch --dir run c11");
    site.expect(2, "both instances of c0", "switch --dir run --host local");
    site.order("run", Action::Hold, "c1+standby");
    site.await_more("run", 20);
    site.expect(1, "nothing was handed over", "switch --dir run c1");
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("verify --dir run");

    let plain = sandbox();
    plain.ok(&format!("{RUN} --ticks 5"));
    plain.expect(2, "no controller has a standby", "switch --dir run c1");
}

#[test]
fn switch_hands_nothing_over_if_one_standby_is_cut_off() {
    let site = sandbox();
    let _run = site.start(&format!("{STANDBY} --random-inputs"));
    await_state(&site, "run", "healthy");
    site.order("run", Action::Cut { outgoing: true, incoming: true }, "c1+standby");
    site.expect(1, "nothing was handed over", "switch --dir run c0 c1");
}

#[test]
fn switch_hands_nothing_over_to_a_paused_feeder_and_then_keeps_no_home_away() {
    let site = sandbox();
    write_hosts(&site, "standby = true\n");
    site.ok("bundle model.lus --placement placement.csv --hosts hosts.toml --out b");
    let _hosts = [0, 1, 2, 3].map(|host| site.spawn(&format!("host b/hosts/h{host}")));
    site.ok("begin --bundles b");
    await_state(&site, "b/client", "healthy");
    let cluster = deploy::Cluster::open(&site.path("b/client")).unwrap();
    let (manifest, runtime) = (&cluster.manifest, net::runtime().unwrap());
    let fed = manifest.inputs[0].controller;
    let standby = manifest.standbys.iter().find(|it| it.controller == fed).unwrap();
    let home = cluster.network.directory.find(manifest.nodes[fed as usize].host).unwrap().name;
    eventually("the home leads", || {
        site.output("switch --dir b/client --home").status.success().then_some(())
    });
    site.order("b/client", Action::Pause, &manifest.feeders[standby.feeder as usize].name);
    let host_of = |node: u32| manifest.nodes[node as usize].host;
    let homes =
        manifest.standbys.iter().filter(|it| host_of(it.controller) == host_of(fed)).count();
    // A standby that has taken over by itself gives the lead up, for want of its feeder.
    support::until_met("the switch is refused", || {
        let output = site.output(&format!("switch --dir b/client --away --host {home}"));
        let is_refused = String::from_utf8_lossy(&output.stderr)
            .contains("has a feeder that is down, paused or cut off, so nothing");
        if !is_refused {
            let all = format!("handed {homes} controller");
            assert!(
                !String::from_utf8_lossy(&output.stderr).contains(&all),
                "the fed one has moved too"
            );
            site.output("switch --dir b/client --home");
        }
        is_refused
    });
    assert!(
        runtime.block_on(monitor::Surveyor::new(&cluster).unwrap().patient().marks()).is_empty()
    );
}

/// Four hosts.
fn write_hosts(site: &Sandbox, head: &str) {
    let host = |it| format!("[[host]]\nname = 'h{it}'\naddress = '{}.1{it}'\n", site.subnet());
    site.write("hosts.toml", &(head.to_owned() + &(0..4).map(host).collect::<String>()));
}

#[test]
fn each_host_in_turn_dies_or_is_left_and_gets_its_controllers_back() {
    let site = sandbox();
    write_hosts(&site, "standby = true\n");
    let said =
        site.stderr(0, "bundle model.lus --placement placement.csv --hosts hosts.toml --out b");
    assert!(!said.contains("stops"), "{said}");
    let boot = |host: usize| site.spawn(&format!("host b/hosts/h{host}"));
    let mut hosts = [0, 1, 2, 3].map(|host| Some(boot(host)));
    site.ok("begin --bundles b");
    for (host, machine) in hosts.iter_mut().enumerate() {
        await_state(&site, "b/client", "healthy");
        if host % 2 == 1 {
            site.ok(&format!("switch --dir b/client --away --host h{host}"));
        }
        *machine = None;
        site.await_more("b/client", 50);
        let tick = site.ok(&format!("set --dir b/client step {}", host + 1));
        let row = format!("\n{},{}\n", tick.trim(), host + 1);
        eventually("the set is served", || {
            site.ok("export --dir b/client --inputs").contains(&row).then_some(())
        });
        *machine = Some(boot(host));
        await_state(&site, "b/client", "healthy");
        site.ok(&format!("switch --dir b/client --home --host h{host}"));
    }
    site.ok("verify --dir b/client");
}

#[test]
fn bundle_and_plan_say_what_the_loss_of_a_host_stops() {
    let site = sandbox();
    let place = "model.lus --placement placement.csv --hosts hosts.toml";
    let stalled = |down: &str| {
        let report: Value =
            serde_json::from_str(&site.ok(&format!("plan {place} --down {down} --json"))).unwrap();
        report["down"]["downstream"].as_array().unwrap().len()
    };
    write_hosts(&site, "");
    site.expect(0, "stops streams: h0, h1, h2", &format!("bundle {place} --out b"));
    assert_eq!([stalled("h0"), stalled("h3"), stalled("c1")], [3, 0, 3]);
    write_hosts(&site, "standby = true\n");
    assert_eq!([stalled("h0"), stalled("c1")], [0, 3]);
    site.expect(2, "no controller, host or domain", &format!("plan {place} --down h9"));
}

#[test]
fn the_demo_outlives_a_segment_and_reports_the_gap() {
    let report = Sandbox::new().ok("demo --standby --controllers 12 --ticks 600 --no-console");
    assert!(report.contains("longest gap:"), "{report}");
}

#[test]
fn a_switch_keeps_a_home_away_through_its_restart_until_it_is_switched_home() {
    let site = sandbox();
    let _run = site.start(&format!("{STANDBY} --random-inputs"));
    await_state(&site, "run", "healthy");
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let home = || {
        let pairs = net::runtime().unwrap().block_on(cluster.pairs(&[0])).ok()?;
        pairs[&0].of(deploy::Instance::Home).map(|it| (it.is_kept_away, it.stands_by, it.triggers))
    };
    eventually("it is kept away", || {
        site.output("switch --dir run c0");
        home().filter(|&(is_kept_away, stands_by, _)| is_kept_away && stands_by)
    });
    // Either name may be the home's by now.
    for action in [Action::Hold, Action::Restart] {
        ["c0+standby", "c0"].into_iter().for_each(|name| site.order("run", action, name));
    }
    await_state(&site, "run", "healthy");
    let (.., triggers) = eventually("the home reports", home);
    assert!(eventually("its new boot reports", || home().filter(|it| it.2 != triggers)).0);
    eventually("it may come home", || {
        site.output("switch --dir run --home");
        home().filter(|&(is_kept_away, ..)| !is_kept_away)
    });
}

/// It runs itself again in a network of its own, where routing rules cut the link.
#[test]
fn streams_go_on_while_the_link_between_two_hosts_that_stand_by_for_each_other_is_cut() {
    const INSIDE: &str = "LOCKSTEP_TEST_NETWORK";
    const RULES: &str =
        "ip link set lo up; ip rule add pref 9 lookup local; ip rule del pref 0; exec \"$@\"";
    if std::env::var_os(INSIDE).is_none() {
        let isolated = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--net", "sh", "-ec", RULES, "sh"]).env(INSIDE, "1");
            command
        };
        if !isolated().arg("true").status().is_ok_and(|status| status.success()) {
            return support::skip("cannot make a network namespace with routing rules");
        }
        let mut again = isolated();
        again.arg(std::env::current_exe().unwrap()).arg("streams_go_on_while_the_link");
        return assert!(again.status().unwrap().success());
    }
    let site = Sandbox::new();
    let address = |host: usize| format!("{}.1{host}", site.subnet());
    let host =
        |(it, rest)| format!("[[host]]\nname = 'h{it}'\naddress = '{}'\n{rest}\n", address(it));
    let hosts = ["standby = 'h1'", "standby = 'h0'", "controllers = []"].into_iter().enumerate();
    site.write("hosts.toml", &format!("standby = true\n{}", String::from_iter(hosts.map(host))));
    site.ok("generate line --controllers 8 --out .");
    site.ok("bundle model.lus --placement placement.csv --hosts hosts.toml --out b");
    let start = |host| site.spawn(&format!("host b/hosts/h{host}"));
    let (pair, _third) = ([0, 1].map(start), start(2));
    site.ok("begin --bundles b");
    site.await_more("b/client", 50);
    for [from, to] in [[0, 1], [1, 0]].map(|it| it.map(address)) {
        let rule = ["rule", "add", "pref", "1", "from", &from, "to", &to, "blackhole"];
        assert!(Command::new("ip").args(rule).status().unwrap().success());
    }
    site.await_more("b/client", 150);

    drop(pair);
    let _pair = [0, 1].map(start);
    site.await_more("b/client", 150);
}
