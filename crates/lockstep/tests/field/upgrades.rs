//! `lockstep upgrade`, on three hosts that each have a binary of their own.

use crate::support::{Background, PATIENCE, Sandbox, eventually, is_alive, signal};
use crate::{CLEAR, DECLARED, Field, is_live, is_safe, sandbox};
use deploy::api::{self, Away, HostStatus};
use deploy::upgrade::{Build, Builds, ROUTE, Restart};
use rustix::process::Signal;
use rustix::time::{ClockId, clock_gettime};
use serde_json::Value;
use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::{Duration, Instant};

const HOSTS: [&str; 3] = ["main", "spare", "third"];
/// On a busy machine a deployment is seldom fully redundant, so the tests wait for as long as the command does.
const UPGRADE: &str = "upgrade --dir b/client --hosts hosts.toml --timeout 300";

struct Railway {
    hosts: Vec<Background>,
    site: Sandbox,
}

impl Railway {
    /// It has the builds `old` and `new`, and runs `old`.
    fn start(main: &str) -> Self {
        let site = sandbox("track,true\ntrain,0\n");
        let entries = HOSTS.iter().zip([main, "controllers = []", "controllers = []"]).zip(1..);
        let entry = |((name, more), number)| {
            format!("[[host]]\nname = '{name}'\naddress = '{}.{number}'\n{more}\n", site.subnet())
        };
        site.write("hosts.toml", &String::from_iter(entries.map(entry)));
        // A busy machine is to drop no lamp by itself. A leader that restarts drops one whatever the limit.
        site.ok(&format!(
            "bundle model.lus --placement placement.csv --hosts hosts.toml --out b {DECLARED} --max-age-ms 20000"
        ));
        symlink(env!("CARGO_BIN_EXE_lockstep"), site.path("old")).unwrap();
        let mut railway = Self { site, hosts: Vec::new() };
        railway.shell("cp -L old new && echo >> new");
        railway.install("old");
        railway.hosts = HOSTS.map(|it| railway.start_host(it)).into();
        railway.site.ok("begin --bundles b");
        railway
    }

    fn with_standbys() -> Self {
        Self::start("controllers = ['hut', 'post']\nstandby = 'spare'")
    }

    /// Another process writes the binaries, since a child of this one could inherit a file that is open for writing.
    fn shell(&self, script: &str) {
        let status =
            Command::new("sh").current_dir(self.site.path(".")).args(["-c", script]).status();
        assert!(status.unwrap().success());
    }

    fn start_host(&self, name: &str) -> Background {
        let mut command = Command::new(self.site.path(&format!("{name}.bin")));
        command.current_dir(self.site.path(".")).args(["host", &format!("b/hosts/{name}")]);
        Background::spawn(command)
    }

    fn install(&self, build: &str) {
        HOSTS.iter().for_each(|host| self.shell(&format!("ln -sf {build} {host}.bin")));
    }

    fn build(&self, name: &str) -> Build {
        let output = Command::new(self.site.path(name)).args(["version", "--json"]).output();
        serde_json::from_slice(&output.unwrap().stdout).unwrap()
    }

    fn drive(&self, host: &str) -> Field {
        let field =
            Field::start_in(&self.site, &format!("b/hosts/{host}/data"), "aspect --lamps west");
        field.scan(CLEAR);
        field
    }

    fn await_redundancy(&self) -> Value {
        eventually("every node is ready", || {
            let status = self.site.status_of("b/client")?;
            let is_ready =
                |it: &Value| it["up"] == true && it["ready"] != false && it["starting"].is_null();
            let has_readings = status["substituted"].as_array()?.is_empty();
            (status["nodes"].as_array()?.iter().all(is_ready) && has_readings).then_some(status)
        })
    }

    /// The hosts that the command for the drivers has listed. A host that a busy machine has troubled goes first.
    fn restarted(&self) -> Vec<usize> {
        let names = fs::read_to_string(self.site.path("restarted")).unwrap_or_default();
        names.lines().filter_map(|name| HOSTS.iter().position(|it| *it == name)).collect()
    }

    /// What main's supervisor says of its two homes.
    fn marks(&self) -> Vec<Option<Away>> {
        let client = deploy::Cluster::open(&self.site.path("b/client")).unwrap().client().unwrap();
        let ask = client.get_json(api::supervisor(0), api::NODES, PATIENCE);
        let HostStatus { nodes, .. } = net::runtime().unwrap().block_on(ask).unwrap();
        nodes.iter().filter(|it| it.role.fires()).map(|it| it.away).collect()
    }

    /// Begins an upgrade, and returns as soon as it has ended one of main's nodes.
    fn catch_restart(&self, build: &str) -> Background {
        let old_nodes = self.hosts[0].children();
        self.shell(&format!("ln -sf {build} main.bin"));
        let upgrade = self.site.spawn(UPGRADE);
        while old_nodes.iter().all(|&it| is_alive(it)) {
            assert!(is_alive(upgrade.pid()), "{}", upgrade.stderr());
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        upgrade
    }

    fn assert_runs(&self, builds: [&str; 3]) {
        let status = self.await_redundancy();
        let versions = [0, 1, 2].map(|it| status["hosts"][it]["version"].as_str().unwrap());
        assert_eq!(versions, builds.map(|it| self.build(it).version));
    }
}

fn finish(mut upgrade: Background) -> Background {
    upgrade.child.wait().unwrap();
    upgrade
}

#[test]
fn a_rolling_upgrade_restarts_every_host_and_its_drivers_in_turn_and_drops_no_lamp() {
    let railway = Railway::with_standbys();
    let (site, mut drivers) = (&railway.site, ["main", "spare"].map(|it| railway.drive(it)));
    railway.await_redundancy();
    let first_tick = site.count("b/client");
    railway.install("new");
    site.expect(0, "would restart third", &format!("{UPGRADE} --dry-run"));
    railway.assert_runs(["old"; 3]);

    let mut upgrade = site.command(UPGRADE);
    upgrade.args(["--restart-drivers", "echo $LOCKSTEP_HOST >> restarted"]);
    finish(Background::spawn(upgrade)).expect(0, "every host runs its installed binary");
    railway.assert_runs(["new"; 3]);
    let mut restarted = railway.restarted();
    restarted.sort();
    assert_eq!(restarted, [0, 1, 2]);
    let version = railway.build("new").version;
    assert!(site.ok("status --dir b/client").contains(&format!("{version} on every host")));
    site.await_event("b/client", "command", &["upgrade host spare to", &version]);

    assert!(site.events("b/client").iter().all(|it| it["kind"] != "fall"));

    // Each driver has had the lamp, and has given it up without a safe value.
    drivers.iter_mut().for_each(|it| it.process.child.kill().unwrap());
    for Field { process, .. } in &drivers {
        let lines = std::iter::from_fn(|| serde_json::from_str::<Value>(&process.line()?).ok());
        let lines = Vec::from_iter(lines.skip_while(|it| it["tick"].as_u64() < Some(first_tick)));
        assert!(lines.iter().any(is_live("Green")));
        assert!(!lines.iter().any(is_safe), "the lamp has fallen");
    }
    site.ok("verify --dir b/client");
}

#[test]
fn an_upgrade_halts_when_a_host_dies_and_the_same_command_goes_back() {
    let mut railway = Railway::with_standbys();
    let _drivers = ["main", "spare"].map(|it| railway.drive(it));
    railway.await_redundancy();
    railway.install("new");
    // The second step waits until the last host has been killed.
    let hook =
        "echo $LOCKSTEP_HOST >> restarted; mkdir first || until [ -e go ]; do sleep 0.05; done";
    let mut upgrade = railway.site.command(UPGRADE);
    upgrade.args(["--restart-drivers", &format!("timeout 120 sh -c '{hook}'")]);
    let upgrade = Background::spawn(upgrade);
    while railway.restarted().len() < 2 && is_alive(upgrade.pid()) {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    let [first, second] = railway.restarted().try_into().expect("the second step has begun");
    let last = 3 - first - second;
    drop(railway.hosts.remove(last));
    railway.shell(&format!("ln -sf old {}.bin", HOSTS[last]));
    railway.hosts.push(railway.start_host(HOSTS[last]));
    railway.site.write("go", "");
    finish(upgrade).expect(1, &format!("host {} has started again unasked", HOSTS[last]));
    railway.assert_runs([0, 1, 2].map(|it| if it == first { "new" } else { "old" }));

    railway.install("old");
    finish(railway.site.spawn(UPGRADE)).expect(0, "every host runs its installed binary");
    railway.assert_runs(["old"; 3]);
    railway.site.ok("verify --dir b/client");
}

#[test]
fn what_would_drop_a_lamp_is_refused_by_name_and_a_stop_restarts_all_hosts() {
    let railway = Railway::start("controllers = ['hut', 'post']");
    let (site, driver) = (&railway.site, railway.drive("main"));
    railway.await_redundancy();
    railway.shell(
        r#"printf '#!/bin/sh\necho %s\n' "'"'{"version": "9", "protocol": 99}'"'" > later
           printf '#!/bin/sh\nexit 2\n' > damaged && chmod +x later damaged"#,
    );
    railway.install("later");
    site.expect(2, "has protocol 99 installed, which cannot run side by side", UPGRADE);
    railway.install("damaged");
    site.expect(2, "main.bin cannot be used", UPGRADE);
    railway.install("new");
    site.expect(2, "while host main restarts, since hut has no standby", UPGRADE);

    // A host looks for itself too, since an order may come late.
    let client = deploy::Cluster::open(&site.path("b/client")).unwrap().client().unwrap();
    net::runtime().unwrap().block_on(async {
        let (main, limit) = (api::supervisor(0), PATIENCE);
        let Builds { installed, .. } = client.get_json(main, ROUTE, limit).await.unwrap();
        let order = Restart { build: installed, is_stop: false };
        let refusal = client.post_json::<()>(main, ROUTE, &order, limit).await.unwrap_err();
        assert!(matches!(refusal, net::Error::Refused { status: 409, .. }), "{refusal}");
    });
    railway.assert_runs(["old"; 3]);

    finish(site.spawn(&format!("{UPGRADE} --stop"))).expect(0, "restarting main, spare, third");
    railway.assert_runs(["new"; 3]);
    let saved = site.count("b/client");
    driver.until(|line| line["tick"].as_u64() > Some(saved) && is_live("Green")(line));
    site.ok("verify --dir b/client");
}

/// How much longer than a second this machine takes just now to give a thread one second, with a sync every 100 ms.
fn slowness(site: &Sandbox) -> Duration {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (began, before) = (Instant::now(), used());
    for tenths in 1..=10 {
        while used() < before + tenths * Duration::from_millis(100) {}
        site.write("canary", "sung");
        fs::File::open(site.path("canary")).unwrap().sync_all().unwrap();
    }
    began.elapsed() - Duration::from_secs(1)
}

/// The gap has a host's whole start in it. A trial is repeated only if the machine is seen to be slow enough to explain it.
#[test]
fn a_host_that_falls_silent_while_another_restarts_stalls_no_stream_for_a_second() {
    let railway = Railway::with_standbys();
    let (site, _drivers) = (&railway.site, ["main", "spare"].map(|it| railway.drive(it)));
    // The new binary starts only once the other host is frozen.
    let gate = r#"[ "$1" = host ] || exec ./next "$@"; read line < frozen; exec ./main.bin "$@""#;
    site.write("gate.txt", &format!("#!/bin/sh\n{gate}\n"));
    railway.shell("install -m 755 gate.txt gate && mkfifo frozen");
    let mut builds = ["new", "old"].into_iter().cycle();
    crate::support::until_met("the machine is quick enough", || {
        railway.await_redundancy();
        let (first_tick, third) = (site.count("b/client"), &railway.hosts[2]);
        let processes = [vec![third.pid()], third.children()].concat();
        railway.shell(&format!("ln -sf {0} next && ln -sf {0} draft", builds.next().unwrap()));
        let _upgrade = railway.catch_restart("gate");
        processes.iter().for_each(|&it| signal(it, Signal::STOP));
        let thaw = Instant::now() + Duration::from_secs(6);
        let mut gate = fs::File::create(site.path("frozen")).unwrap();
        fs::rename(site.path("draft"), site.path("main.bin")).unwrap();
        gate.write_all(b"\n").unwrap();
        let slowness_ms = slowness(site).as_millis() as u64;
        std::thread::sleep(thaw.saturating_duration_since(Instant::now()));
        site.await_more("b/client", 25);
        processes.iter().for_each(|&it| signal(it, Signal::CONT));
        site.await_more("b/client", 25);
        let saved = site.ok(&format!("export --dir b/client aspect --times --from {first_tick}"));
        let times = saved.lines().filter_map(|it| it.rsplit(',').next()?.parse::<u64>().ok());
        let gap_ms =
            Vec::from_iter(times).windows(2).map(|it| it[1].saturating_sub(it[0])).max().unwrap();
        site.ok("verify --dir b/client");
        eprintln!("a gap of {gap_ms} ms, on a machine that lost {slowness_ms} ms in a second");
        assert!(gap_ms < 1_000 + 2 * slowness_ms);
        gap_ms < 1_000
    });
}

#[test]
fn no_lead_goes_home_while_the_drivers_restart_and_none_to_a_host_that_was_switched_away() {
    let railway = Railway::with_standbys();
    let (site, _drivers) = (&railway.site, ["main", "spare"].map(|it| railway.drive(it)));
    railway.await_redundancy();
    railway.shell("ln -sf new main.bin");
    let mut upgrade = site.command(UPGRADE);
    let hook = "echo main > restarted; timeout 120 sh -c 'until [ -e go ]; do sleep 0.05; done'";
    upgrade.args(["--restart-drivers", hook]);
    let upgrade = Background::spawn(upgrade);
    while railway.restarted().is_empty() && is_alive(upgrade.pid()) {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    assert_eq!(railway.marks(), [Some(Away::Upgrade); 2]);
    site.write("go", "");
    finish(upgrade).expect(0, "with full redundancy");
    assert_eq!(railway.marks(), [None; 2]);

    let switch = || site.output("switch --dir b/client --away --host main").status.success();
    eventually("main is switched away", || switch().then_some(()));
    railway.install("old");
    finish(site.spawn(UPGRADE)).expect(0, "restarting main");
    assert_eq!(railway.marks(), [Some(Away::Switch); 2]);
}

#[test]
fn a_stop_that_is_given_again_restarts_the_drivers_and_succeeds_only_if_they_have_joined() {
    let railway = Railway::with_standbys();
    // The standbys are not wired.
    let (site, driver) = (&railway.site, railway.drive("main"));
    driver.until(is_live("Green"));
    railway.install("new");
    let stop = |hook: &str, timeout: u32| {
        let mut upgrade =
            site.command(&format!("upgrade --dir b/client --stop --timeout {timeout}"));
        upgrade.args(["--restart-drivers", hook]);
        finish(Background::spawn(upgrade))
    };
    stop("exit 255", 300).expect(1, "the command for the drivers of host main");
    stop("echo $LOCKSTEP_HOST >> restarted", 300).expect(0, "its installed binary, but ");
    assert_eq!(railway.restarted().len(), 3);

    // No host restarts. The first of these stops loses the driver, and the second finds it missing.
    for hook in [&format!("kill -9 {}", driver.process.pid()), "true"] {
        crate::support::until_met("nothing else is in trouble", || {
            let halted = stop(hook, 2);
            let is_named = halted.stderr().contains("host main has no driver for ");
            halted.expect(1, "");
            is_named
        });
    }
}

/// A stop that lacks a driver of these `signals` fails however often it is given, also if the hosts restart on each of
/// these `builds` in turn. It succeeds once the signals are named.
fn assert_stop_misses(
    railway: &Railway,
    (hook, builds): (&str, &[&str]),
    signals: &[&str],
    past: &str,
) {
    let words = format!("host main has no driver for {}, which it {past}", signals.join(", "));
    let fail = |options: &[&str]| {
        crate::support::until_met("nothing else is in trouble", || {
            let mut upgrade = railway.site.command("upgrade --dir b/client --stop --timeout");
            let output = upgrade.args(options).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert_eq!(output.status.code(), Some(1), "{said}");
            said.contains("the upgrade has halted") && said.contains(&words)
        })
    };
    for build in builds {
        railway.install(build);
        fail(&["3", "--restart-drivers", hook]);
        fail(&["2"]);
    }
    let unwired = String::from_iter(signals.iter().map(|it| format!(" --unwired {it}")));
    finish(railway.site.spawn(&format!("{UPGRADE} --stop{unwired}"))).expect(0, "its installed");
}

#[test]
fn a_stop_fails_each_time_if_one_driver_of_several_has_not_come_back() {
    std::thread::scope(|scope| {
        for (lost, signal) in [(0, "track"), (2, "aspect")] {
            scope.spawn(move || {
                let railway = Railway::start("controllers = ['hut', 'post']");
                let drivers = ["", "", "aspect"]
                    .map(|it| Field::start_in(&railway.site, "b/hosts/main/data", it));
                drivers[0].scan(r#"{"track": false}"#);
                drivers[1].scan(r#"{"train.speed": 10, "train.place": 5}"#);
                drivers[2].until(is_live("Green"));
                railway.await_redundancy();
                let hook = format!("mkdir done && kill {}; true", drivers[lost].process.pid());
                assert_stop_misses(&railway, (&hook, &["new", "new", "old"]), &[signal], "had");
            });
        }
    });
}

#[test]
fn a_stop_passes_over_sensors_that_are_known_to_have_been_dead_and_over_no_others() {
    let mut railway = Railway::start("controllers = ['hut', 'post']");
    let driver = Field::start_in(&railway.site, "b/hosts/main/data", "aspect");
    driver.scan(r#"{"track": false}"#);
    driver.until(is_live("Green"));
    // The host has just booted, and so cannot tell them from those of a driver that has not started.
    let dead = ["train.speed", "train.place"];
    assert_stop_misses(&railway, ("true", &["old", "old", "new", "old"]), &dead, "may have had");

    let stop = |railway: &Railway| {
        let passed = finish(railway.site.spawn(&format!("{UPGRADE} --stop")));
        passed.expect(0, "hut on host main has no reading of ");
    };
    // As after 0.5.0, no process has left word, but the driver has outlived the last.
    signal(railway.hosts[0].pid(), Signal::TERM);
    railway.hosts[0].exit_code();
    railway.hosts[0] = railway.start_host("main");
    stop(&railway);
    railway.install("new");
    (0..2).for_each(|_| stop(&railway));
}

#[test]
fn a_stop_passes_over_sensors_that_were_dead_before_its_first_restart_of_their_host() {
    let railway = Railway::start("controllers = ['hut', 'post']");
    let driver = Field::start_in(&railway.site, "b/hosts/main/data", "aspect");
    driver.scan(r#"{"track": false}"#);
    driver.until(is_live("Green"));
    railway.install("new");
    let passed = finish(railway.site.spawn(&format!("{UPGRADE} --stop")));
    passed.expect(0, "hut on host main has no reading of ");
}

#[test]
fn a_stop_passes_over_a_driver_that_has_left_since_an_upgrade_succeeded() {
    // A stop on `new` restarts no host.
    for (first, builds) in [("", &["old"][..]), ("--stop", &["old"]), ("--stop", &["new", "old"])] {
        let railway = Railway::with_standbys();
        let drivers = ["main", "spare"]
            .map(|it| Field::start_in(&railway.site, &format!("b/hosts/{it}/data"), ""));
        drivers.iter().for_each(|it| it.scan(CLEAR));
        railway.await_redundancy();
        railway.install("new");
        finish(railway.site.spawn(&format!("{UPGRADE} {first}"))).expect(0, "its installed");
        drop(drivers);
        // A sensor counts as read for a second more.
        std::thread::sleep(Duration::from_millis(1100));
        for build in builds {
            railway.install(build);
            finish(railway.site.spawn(&format!("{UPGRADE} --stop"))).expect(0, "has no reading of");
        }
    }
}

#[test]
fn a_halt_relieves_each_switched_home_whose_standby_is_fit_beside_one_whose_standby_is_not() {
    let railway = Railway::with_standbys();
    let (site, _driver) = (&railway.site, railway.drive("main"));
    let _lamps = Field::start_in(site, "b/hosts/spare/data", "aspect --lamps west");
    let sensors = Field::start_in(site, "b/hosts/spare/data", "");
    sensors.scan(CLEAR);
    railway.await_redundancy();
    let switch = || site.output("switch --dir b/client --away --host main").status.success();
    eventually("main is switched away", || switch().then_some(()));
    railway.shell("ln -sf new spare.bin");
    // The standby of hut loses its sensors while the homes lead.
    let mut upgrade = site.command(UPGRADE);
    let hook = format!("kill {}; sleep 1; false", sensors.process.pid());
    upgrade.args(["--restart-drivers", &hook]);
    finish(Background::spawn(upgrade)).expect(1, "the standby of hut ");
    crate::support::until_met("the standby is fit", || {
        let is_relieved = site.node("b/client", "post").is_some_and(|it| it["host"] == "spare");
        if !is_relieved {
            let mut upgrade = site.command("upgrade --dir b/client --timeout 2");
            upgrade.args(["--restart-drivers", "false"]);
            finish(Background::spawn(upgrade)).expect(1, "");
        }
        is_relieved
    });
    assert_eq!(railway.marks(), [Some(Away::Switch); 2]);
}

#[test]
fn an_upgrade_that_halts_relieves_a_switched_home_which_it_has_made_lead() {
    let railway = Railway::with_standbys();
    let (site, _drivers) = (&railway.site, ["main", "spare"].map(|it| railway.drive(it)));
    railway.await_redundancy();
    let switch = || site.output("switch --dir b/client --away --host main").status.success();
    eventually("main is switched away", || switch().then_some(()));
    railway.shell("ln -sf new spare.bin");
    crate::support::until_met("the standby leads again", || {
        let mut upgrade = site.command(UPGRADE);
        upgrade.args(["--restart-drivers", "false"]);
        finish(Background::spawn(upgrade)).expect(1, "the command for the drivers of host spare");
        site.node("b/client", "hut").is_some_and(|it| it["host"] == "spare")
    });
    assert_eq!(railway.marks(), [Some(Away::Switch); 2]);
}

#[test]
fn an_order_whose_connection_breaks_is_sent_again() {
    let mut railway = Railway::start("controllers = ['hut', 'post']");
    let _driver = railway.drive("main");
    railway.await_redundancy();
    // The second question for its build comes with the order.
    railway.site.write("fatal.txt", "#!/bin/sh\nmkdir asked && exec ./new \"$@\"\nkill -9 $PPID\n");
    railway.shell("install -m 755 fatal.txt fatal && ln -sf fatal main.bin");
    let upgrade = railway.site.spawn("upgrade --dir b/client --stop --timeout 60");
    railway.hosts[0].exit_code();
    railway.install("old");
    railway.hosts[0] = railway.start_host("main");
    railway.shell("ln -sf new main.bin");
    finish(upgrade).expect(0, "host main may not have had its order");
    railway.assert_runs(["new", "old", "old"]);
}

#[test]
fn a_sigterm_ends_a_host_that_is_ending_its_nodes_for_an_upgrade() {
    let mut railway = Railway::with_standbys();
    let _drivers = ["main", "spare"].map(|it| railway.drive(it));
    railway.await_redundancy();
    let _upgrade = railway.catch_restart("new");
    signal(railway.hosts[0].pid(), Signal::TERM);
    assert!(matches!(railway.hosts[0].exit_code(), Some(0) | None));
}

#[test]
fn a_host_says_its_builds_to_a_caller_of_another_plan_on_a_route_that_takes_no_order() {
    let railway = Railway::start("controllers = ['hut', 'post']");
    let mut cluster = deploy::Cluster::read(&railway.site.path("b/client")).unwrap();
    cluster.network.directory.plan ^= 1;
    let client = cluster.client().unwrap();
    let runtime = net::runtime().unwrap();
    let ask =
        |route| runtime.block_on(client.get_json::<Builds>(api::supervisor(2), route, PATIENCE));
    let builds = eventually("it answers", || ask(deploy::upgrade::IN_ANY_PLAN).ok());
    assert_eq!(builds.running, railway.build("old"));
    assert!(matches!(ask(ROUTE), Err(net::Error::Refused { status: net::OTHER_PLAN, .. })));
}

#[test]
fn drivers_join_a_host_that_starts_on_a_full_disk() {
    let site = sandbox("track,true\ntrain,0\n");
    let entry =
        |number| format!("[[host]]\nname = 'h{number}'\naddress = '{}.{number}'\n", site.subnet());
    let wired = "controllers = ['hut', 'post']\nrecorders = false\n";
    site.write("hosts.toml", &(String::from_iter((1..=4).map(entry)) + wired));
    site.ok(&format!(
        "bundle model.lus --placement placement.csv --hosts hosts.toml --out b {DECLARED}"
    ));
    let script = r#"
        start() { "$0" host b/hosts/h4 --data small/data & }
        await() { timeout 60 sh -c "until $1; do sleep 0.05; done"; }
        trap 'kill $! || true' EXIT
        start; await 'test -e small/data/field.json'; old=$(cksum < small/data/field.json)
        kill $!; wait
        cat /dev/zero > small/filler || true
        start; await "test -e small/data/field.json -a \"\$(cksum < small/data/field.json)\" != '$old'"
        echo '{"@taken_ms": 1, "track": false}' | "$0" field --dir small/data"#;
    let Some(mut shell) = site.with_a_small_disk(script) else { return };
    let output = shell.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn an_upgrade_waits_for_a_host_that_is_just_restarting() {
    let mut railway = Railway::start("controllers = ['hut', 'post']");
    drop(railway.hosts.pop());
    let upgrade = railway.site.spawn(&format!("{UPGRADE} --stop --dry-run"));
    std::thread::sleep(std::time::Duration::from_millis(500));
    railway.hosts.push(railway.start_host("third"));
    finish(upgrade).expect(0, "that takes 0 steps");
}

#[test]
fn a_catalogue_that_a_stopped_release_has_left_counts_as_none() {
    let site = Sandbox::new();
    fs::create_dir(site.path("run")).unwrap();
    let leave = |port: &str| {
        site.write(
            "run/field.json",
            &format!(r#"{{"format": 6, "ports": [{{"path": "{port}"}}]}}"#),
        )
    };
    leave("run");
    site.expect(2, "the controllers run under another version", "field --dir run");
    leave("gone");
    site.expect(2, "no controllers have been started", "field --dir run");
}
