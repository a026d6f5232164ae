//! Machines that compute wrongly: bad memory in real processes, and hosts whose program has a bad table.

use crate::console::Console;
use crate::fixture::{RUN, copy, sandbox, steps};
use crate::support::{Background, Sandbox, eventually, signal};
use chaos::memory::{CHANNELS, Memory};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

fn find(bytes: &[u8], wanted: &[u8]) -> Vec<usize> {
    (0..bytes.len()).filter(|&at| bytes[at..].starts_with(wanted)).collect()
}

/// The memory of a node, and each place in its data that has these bytes.
fn search(site: &Sandbox, node: &str, wanted: &[u8]) -> (Memory, Vec<u64>) {
    search_process(site.pid("run", node).unwrap(), wanted)
}

fn search_process(pid: u32, wanted: &[u8]) -> (Memory, Vec<u64>) {
    let memory = Memory::of(pid).unwrap();
    let in_page = |(start, page): (u64, Vec<u8>)| {
        find(&page, wanted).into_iter().map(move |at| start + at as u64)
    };
    let places = Vec::from_iter(memory.data().unwrap().into_iter().flat_map(in_page));
    assert!(!places.is_empty(), "process {pid} has no {wanted:x?}");
    (memory, places)
}

/// A search finds both channels' copies of a word, and others in freed memory, and cannot tell them apart.
fn damage_each_differently(memory: &Memory, words: Vec<u64>) {
    memory.flip(words.into_iter().zip((1..=u8::MAX).cycle())).unwrap();
}

/// Waits until a node has started again so often, and the streams move. Gives how it last ended.
fn await_restart(site: &Sandbox, node: &str, restarts: usize) -> String {
    let status = eventually("it starts again", || {
        site.node("run", node).filter(|it| it["restarts"] == restarts)
    });
    site.await_more("run", 20);
    status["last_exit"].as_str().unwrap().to_owned()
}

fn node_file(pid: u32) -> Option<String> {
    let arguments = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
    arguments.split('\0').nth(3).map(String::from)
}

/// Flips a bit in the text of a panic.
fn damage_idle_code(pid: u32, section: &str) {
    let memory = Memory::of(pid).unwrap();
    let section = memory.section(section).unwrap();
    let message = find(&memory.read(&section).unwrap(), b"the start is this program's")[0];
    memory.flip([(section.start + message as u64, 1)]).unwrap();
}

fn start(site: &Sandbox, options: &str) -> Background {
    let run = site.spawn(&format!("{RUN} {options}"));
    site.await_more("run", 20);
    run
}

#[test]
fn a_flip_in_one_channels_state_saves_no_wrong_value() {
    let site = sandbox();
    let model = "node main(step: int) returns (a, b, c: int);
        let a = (step + 1234567) * 7654321 -> pre a; b = a mod 1000; c = b; tel";
    site.write("model.lus", model);
    let _run = start(&site, "");
    let (memory, places) = search(&site, "c0", &(1_234_567u64 * 7_654_321).to_le_bytes());
    damage_each_differently(&memory, places);
    assert!(await_restart(&site, "c0", 1).starts_with("found that its "));
    site.ok("verify --dir run");
}

#[test]
fn a_flip_in_a_constant_that_decides_nothing_yet_is_found() {
    let site = sandbox();
    let model = "node main(step: int) returns (a, b, c: int);
        let a = if step = 123456789012 then 1 else 0; b = a; c = b; tel";
    site.write("model.lus", model);
    let _run = start(&site, "--standby");
    let (memory, places) = search(&site, "c0+standby", &123_456_789_012u64.to_le_bytes());
    damage_each_differently(&memory, places);
    site.await_event("run", "machine_fault", &["its program is damaged in memory"]);
}

#[test]
fn a_flip_in_either_channels_code_is_found_although_it_never_runs_and_makes_the_host_faulty() {
    let site = sandbox();
    let run = start(&site, "");
    for (section, restarts) in CHANNELS.into_iter().zip(1..) {
        damage_idle_code(site.pid("run", "c1").unwrap(), section);
        let expected = "found that its machine code is damaged in memory, and exited with code 73";
        assert_eq!(await_restart(&site, "c1", restarts), expected);
        site.await_event("run", "faulty_host", &["c1 found that its machine code is damaged"]);
    }
    let console = Console::of(&site, &run);
    eventually("the metrics name the host", || {
        let metrics = console.get("/metrics").1;
        metrics
            .lines()
            .find(|it| it.starts_with("lockstep_host_faulty{") && it.ends_with("} 1"))
            .map(drop)
    });
}

#[test]
fn a_timer_that_runs_at_twice_its_rate_is_found_by_the_channels() {
    let site = sandbox();
    let _run = start(&site, "--drift-ppm 0");
    // Both of the timer's own copies, so that only the channels can tell.
    let (memory, places) = search(&site, "c0", &2e7f64.to_le_bytes());
    memory.flip(places.into_iter().map(|at| (at + 6, 0x10))).unwrap();
    assert!(await_restart(&site, "c0", 1).contains("its timer disagrees with the clock"));
}

#[test]
fn a_timer_whose_two_copies_of_the_period_differ_ends_its_node() {
    let site = sandbox();
    let _run = start(&site, "--drift-ppm 0");
    // In the lowest bits, so that the channels cannot tell.
    let (memory, places) = search(&site, "c0", &2e7f64.to_le_bytes());
    damage_each_differently(&memory, places);
    assert!(await_restart(&site, "c0", 1).contains("its timer disagrees with the clock"));
}

#[test]
fn pauses_at_any_moment_raise_no_false_alarm() {
    let site = sandbox();
    let _run = start(&site, "--random-inputs --jitter-ms 30");
    let nodes = ["c0", "c1", "med-0", "feed-0"];
    let pids = nodes.map(|node| site.pid("run", node).unwrap());
    for pause_us in (0..600).map(|it| it * 7).chain([5_000_000]) {
        for (how, us) in [(Signal::STOP, pause_us), (Signal::CONT, pause_us % 300)] {
            pids.iter().for_each(|&pid| signal(pid, how));
            std::thread::sleep(Duration::from_micros(us));
        }
    }
    site.await_more("run", 60);
    assert_eq!(nodes.map(|node| site.pid("run", node).unwrap()), pids);
}

#[test]
fn a_flip_in_a_feeders_copy_of_the_input_file_logs_no_false_input() {
    let site = sandbox();
    site.write("inputs.csv", &steps(250));
    let run = site.spawn(&format!("{RUN} --inputs inputs.csv"));
    site.await_more("run", 1);
    site.signal("c0", Signal::STOP);
    let rows = Vec::from_iter((0..250u64).map(|tick| (tick * tick % 7) as u8));
    let (memory, places) = search(&site, "feed-0", &rows);
    memory.flip([(places[0] + 249, 8)]).unwrap();
    site.signal("c0", Signal::CONT);
    run.expect(0, "feed-0 found that it was about to offer a value that its source does not have");
    site.assert_equals_reference("run");
}

#[test]
fn a_medium_that_has_lost_the_way_to_a_port_starts_again() {
    let site = sandbox();
    let _run = start(&site, "");
    let segment = site.node("run", "c0").unwrap()["segment"].clone();
    let medium = format!("med-{segment}");
    let maps =
        fs::read_to_string(format!("/proc/{}/maps", site.pid("run", &medium).unwrap())).unwrap();
    let port = maps.lines().find(|it| it.ends_with("/c0.port")).unwrap().split('-').next().unwrap();
    let (memory, places) =
        search(&site, &medium, &u64::from_str_radix(port, 16).unwrap().to_le_bytes());
    site.signal("c0", Signal::STOP);
    memory.flip(places.into_iter().map(|at| (at, 16))).unwrap();
    site.await_event("run", "machine_fault", &[&medium, "its tables are damaged"]);
    site.signal("c0", Signal::CONT);
    site.await_more("run", 100);
    site.ok("verify --dir run");
}

fn assert_starts_again_with_a_bad_bit_in_its_file(place: usize) {
    let site = sandbox();
    let _run = start(&site, "");
    let file = &node_file(site.pid("run", "c1").unwrap()).unwrap();
    let mut bytes = fs::read(file).unwrap();
    bytes[place] ^= 1;
    fs::write(file, bytes).unwrap();
    site.signal("c1", Signal::KILL);
    site.await_more("run", 100);
    site.ok("verify --dir run");
}

#[test]
fn a_node_starts_again_although_its_file_in_shared_memory_has_a_bad_bit() {
    assert_starts_again_with_a_bad_bit_in_its_file(40);
}

#[test]
fn a_node_starts_again_although_the_number_of_its_files_format_has_a_bad_bit() {
    assert_starts_again_with_a_bad_bit_in_its_file(2);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_node_that_spins_for_ever_is_ended_and_started_again() {
    const JUMP_TO_ITSELF: [u8; 2] = [0xeb, 0xfe];
    let site = sandbox();
    let _run = start(&site, "");
    let pid = site.pid("run", "c1").unwrap();
    let memory = Memory::of(pid).unwrap();
    // Channel B runs first, and each of its functions begins at a multiple of 16.
    let section = memory.section(CHANNELS[1]).unwrap();
    let code = memory.read(&section).unwrap();
    crate::images::stop_asleep(pid, |_| true);
    memory
        .flip(
            section
                .zip(code)
                .map(|(at, byte)| (at, byte ^ JUMP_TO_ITSELF[at as usize % 2]))
                .filter(|(at, _)| at % 16 < 2),
        )
        .unwrap();
    signal(pid, Signal::CONT);
    assert_eq!(await_restart(&site, "c1", 1), "was ended because it hung");
}

#[test]
fn a_recorder_that_sleeps_for_ever_before_it_listens_is_ended_and_started_again() {
    let site = sandbox();
    let _run = start(&site, "");
    site.order("run", deploy::api::Action::Hold, "rec-0b");
    let [file, aside] = ["run/recorders/rec-0b/store/identity", "identity"].map(|it| site.path(it));
    fs::rename(&file, &aside).unwrap();
    assert!(Command::new("mkfifo").arg(&file).status().unwrap().success());
    site.order("run", deploy::api::Action::Restart, "rec-0b");
    // Nothing is ever written to the pipe, which can be opened in this way only once it has a reader.
    let flags = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::NONBLOCK;
    let _pipe =
        eventually("it reads", || rustix::fs::open(&file, flags, rustix::fs::Mode::empty()).ok());
    fs::rename(&aside, &file).unwrap();
    let node = eventually("it serves", || {
        site.node("run", "rec-0b").filter(|it| it["disk"].is_object() && it["starting"].is_null())
    });
    assert_eq!(node["last_exit"], "was ended because it hung");
}

const HOSTS: [&str; 3] = ["east", "north", "west"];

/// Three hosts with standbys. On the `bad` ones, channel B gets `a` wrong from tick 128 on, at every start.
struct Railway {
    site: Sandbox,
    bad: Vec<String>,
}

impl Railway {
    fn new(bad: &[&str]) -> Self {
        Self::with_output(bad, "b")
    }

    fn with_output(bad: &[&str], c: &str) -> Self {
        let site = sandbox();
        let model = &format!("node main(step: int) returns (a: uint8; b, c: int); var n: int;
            let n = 0 -> if pre n < 128 then pre n + 1 else 128; a = uint8(n + step); b = int(a); c = {c}; tel");
        site.write("model.lus", model);
        site.write("placement.csv", &format!("{}n,c0\n", crate::fixture::PLACEMENT));
        let host =
            |(name, at)| format!("[[host]]\nname = '{name}'\naddress = '{}.{at}'\n", site.subnet());
        site.write(
            "hosts.toml",
            &format!("standby = true\n{}", String::from_iter(HOSTS.iter().zip(1..).map(host))),
        );
        site.ok("bundle model.lus --placement placement.csv --hosts hosts.toml --out b");
        let mut program = fs::read(env!("CARGO_BIN_EXE_lockstep")).unwrap();
        let powers = (0..65).flat_map(|exponent| 1u64.unbounded_shl(exponent).to_le_bytes());
        for table in find(&program, &Vec::from_iter(powers)) {
            program[table + 8 * 8..][..8].copy_from_slice(&128u64.to_le_bytes());
        }
        // Only another process may open the program for writing, or a child of another test could inherit that.
        fs::write(site.path("draft"), program).unwrap();
        fs::set_permissions(site.path("draft"), fs::Permissions::from_mode(0o700)).unwrap();
        copy(&site.path("draft"), &site.path("bad"));
        Self { site, bad: bad.iter().map(|&it| it.into()).collect() }
    }

    fn boot(&self, host: &str) -> Background {
        let is_bad = self.bad.iter().any(|it| it == host);
        let mut command = Command::new(if is_bad {
            self.site.path("bad")
        } else {
            env!("CARGO_BIN_EXE_lockstep").into()
        });
        command.current_dir(self.site.path(".")).args(["host", &format!("b/hosts/{host}")]);
        Background::spawn(command)
    }

    fn begin(&self) -> [Background; 3] {
        let hosts = HOSTS.map(|host| self.boot(host));
        self.site.ok("begin --bundles b");
        hosts
    }

    fn host_of(&self, node: &str) -> String {
        self.site.node("b/client", node).unwrap()["host"].as_str().unwrap().into()
    }

    fn alarms(&self, kind: &str) -> Vec<String> {
        let status = self.site.status_of("b/client").unwrap();
        let alarms = status["alarms"].as_array().unwrap().iter().filter(|it| it["kind"] == kind);
        alarms.map(|it: &Value| it["text"].as_str().unwrap().into()).collect()
    }

    fn await_leader(&self, controller: &str, is_wanted: impl Fn(&str) -> bool) {
        eventually("the lead is where it should be", || {
            is_wanted(&self.host_of(controller)).then_some(())
        });
    }
}

#[test]
fn a_supervisor_whose_plan_has_a_bad_bit_reads_the_plan_again_before_any_node_gets_it() {
    const CONSTANT: u64 = 123_456_789_012;
    let railway = Railway::with_output(&[], &format!("b + {CONSTANT}"));
    let (site, hosts) = (&railway.site, railway.begin());
    site.await_more("b/client", 20);
    let (host, leader) = (railway.host_of("c2"), site.pid("b/client", "c2").unwrap());
    let supervisor = hosts[HOSTS.iter().position(|it| *it == host).unwrap()].pid();
    let (memory, places) = search_process(supervisor, &CONSTANT.to_le_bytes());
    memory.flip(places.into_iter().map(|at| (at, 1))).unwrap();
    signal(eventually("it has a standby", || site.pid("b/client", "c2+standby")), Signal::STOP);
    fs::remove_file(node_file(leader).unwrap()).unwrap();
    eventually("c2 starts again", || site.pid("b/client", "c2").filter(|&it| it != leader));
    site.await_more("b/client", 50);
    site.ok("verify --dir b/client");
    site.await_event("b/client", "machine_fault", &["the supervisor found that its program"]);
}

#[test]
fn a_supervisor_gives_drivers_no_safe_value_that_is_damaged_in_its_memory() {
    let site = sandbox();
    site.write("safe.csv", "signal,value\nc,123456789012\n");
    let run = start(&site, "--safe safe.csv");
    let (memory, places) = search_process(run.pid(), b"123456789012");
    damage_each_differently(&memory, places);
    fs::remove_file(site.path("run/field.json")).unwrap();
    run.expect(1, "the supervisor has failed a check on itself");
    assert!(!site.path("run/field.json").exists());
}

#[test]
fn a_faulty_instance_stays_down_long_enough_for_the_instance_on_another_host_to_be_elected() {
    let railway = Railway::new(&[]);
    let (site, hosts) = (&railway.site, railway.begin());
    site.await_more("b/client", 20);
    let home = || {
        let is_home = |&pid: &u32| node_file(pid).is_some_and(|it| it.ends_with("/c0.node"));
        // A search of all processes would take too long.
        let children = hosts
            .iter()
            .map(Background::pid)
            .map(|pid| fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap());
        String::from_iter(children).split_whitespace().flat_map(str::parse).find(is_home)
    };
    let (faulty, mut last_alive) = (home().unwrap(), Instant::now());
    damage_idle_code(faulty, CHANNELS[0]);
    let deadline = last_alive + Duration::from_secs(60);
    loop {
        let now = Instant::now();
        match home() {
            Some(pid) if pid == faulty => last_alive = now,
            Some(_) => break,
            None => {}
        }
        assert!(now < deadline, "it has not started again");
        std::thread::sleep(Duration::from_millis(2));
    }
    let down = last_alive.elapsed();
    assert!(down >= Duration::from_millis(300), "it was down for at most {down:?}");
    site.await_more("b/client", 20);
}

#[test]
fn a_host_that_computes_wrongly_twice_is_named_and_leads_only_where_it_must_until_it_is_cleared() {
    let railway = Railway::new(&["east"]);
    let site = &railway.site;
    let [east, _north, _west] = railway.begin();
    // Another controller with an instance there, which the bad table does no harm.
    let is_there = |it: &&str| {
        [railway.host_of(it), railway.host_of(&format!("{it}+standby"))].contains(&"east".into())
    };
    assert!(is_there(&"c0"));
    let other = ["c1", "c2"].into_iter().find(is_there).unwrap();
    site.await_more("b/client", 150);
    eventually("east is faulty", || {
        for controller in [other, "c0"].into_iter().filter(|it| railway.host_of(it) != "east") {
            site.output(&format!("switch --dir b/client {controller}"));
        }
        railway.alarms("faulty_host").pop().filter(|it| it.starts_with("host east is faulty"))
    });
    site.await_event("b/client", "faulty_host", &["host east", "its two channels differ"]);
    railway.await_leader(other, |host| host != "east");

    site.await_event("b/client", "takeover", &["from host east", "the leader's host was faulty"]);

    drop(east);
    let _east = railway.boot("east");
    eventually("east is still faulty", || railway.alarms("faulty_host").pop());
    // On a loaded machine, east rightly leads for a moment whenever the sound instance is late. A switch then takes it away.
    let is_home_there = site
        .node("b/client", other)
        .is_some_and(|it| (it["host"] == "east") == (it["at_home"] == true));
    let away = match is_home_there {
        true => "handed 1 controller to standbys, and 0 back home",
        false => "handed 0 controllers to standbys, and 1 back home",
    };
    crate::support::until_met("the sound instance leads at the switch", || {
        railway.await_leader(other, |host| host != "east");
        let output = site.output(&format!("switch --dir b/client {other}"));
        let said = String::from_utf8_lossy(&output.stderr);
        let is_refused = said.contains("is on a faulty host");
        assert!(!output.status.success() || said.contains(away), "{said}");
        assert!(!is_refused || output.status.code() == Some(1), "{said}");
        is_refused
    });
    let sound = eventually("the sound instance leads", || {
        site.node("b/client", other).filter(|it| it["host"] != "east")?["pid"].as_u64()
    }) as u32;
    signal(sound, Signal::STOP);
    railway.await_leader(other, |host| host == "east");
    site.await_more("b/client", 100);
    signal(sound, Signal::CONT);
    railway.await_leader(other, |host| host != "east");

    site.expect(2, "there is no host `eats`", "clear --dir b/client eats");
    site.expect(0, "host east may lead again", "clear --dir b/client east");
    assert!(railway.alarms("faulty_host").is_empty());
    eventually("east leads again", || {
        let is_there = railway.host_of(other) == "east";
        (is_there || site.output(&format!("switch --dir b/client {other}")).status.success())
            .then_some(())
    });
    site.ok("verify --dir b/client");
}

#[test]
fn channels_that_differ_in_both_instances_at_one_tick_stall_the_streams_and_no_host_is_blamed() {
    let railway = Railway::new(&HOSTS);
    let (site, _hosts) = (&railway.site, railway.begin());
    site.await_event("b/client", "software_fault", &["both instances of c0 at tick"]);
    eventually("each instance has failed again and again", || {
        let restarts = |node| site.node("b/client", node).unwrap()["restarts"].as_u64().unwrap();
        (restarts("c0").min(restarts("c0+standby")) >= 9).then_some(())
    });
    assert_eq!(
        [railway.alarms("software_fault").len(), railway.alarms("faulty_host").len()],
        [1, 0]
    );
    assert!((120..=128).contains(&site.count("b/client")));
    site.ok("verify --dir b/client");
}

#[test]
fn a_flip_in_the_file_that_holds_the_controllers_is_mended() {
    let site = sandbox();
    let _run = start(&site, "");
    let file = node_file(site.pid("run", "c0").unwrap()).unwrap();
    let hold = std::path::Path::new(&file).with_file_name("hold");
    let hold = fs::File::options().write(true).open(hold).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&hold, &[1], 0).unwrap();
    site.signal("c0", Signal::KILL);
    await_restart(&site, "c0", 1);
}

#[test]
fn a_fault_is_stored_before_the_other_instance_has_had_its_say() {
    let site = sandbox();
    let model = "node main(step: int) returns (a, b, c: int);
        let a = (step + 1234567) * 7654321 -> pre a; b = a mod 1000; c = b; tel";
    site.write("model.lus", model);
    let _run = start(&site, "--standby");
    let (memory, places) = search(&site, "c0", &(1_234_567u64 * 7_654_321).to_le_bytes());
    damage_each_differently(&memory, places);
    let stored = || deploy::faults::FaultRecord::read(&site.path("run")).machine.pop();
    let found_ms = eventually("it is stored", stored).time_ms;
    let written = site.path("run/faults.json").metadata().unwrap().modified().unwrap();
    assert!(written < std::time::UNIX_EPOCH + Duration::from_millis(found_ms + 2_900));
}
