//! A command is carried out now or never, by `set` and over HTTP.

use crate::console::Console;
use crate::support::{Background, PATIENCE, Sandbox, eventually, signal, until_met};
use client::{Error, Setter};
use deploy::Cluster;
use deploy::api::Action;
use node::feeder::api::{SET_PATH, SetRequest, TURN_PATH, Turn, TurnRequest};
use protocol::command::{Command, LONGEST_ROUND_TRIP, Outcome, Setting, Verdict};
use rustix::process::Signal;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex, Once};
use std::thread;
use std::time::Duration;

const RUN: &str = "m.lus --placement m.csv";
/// Counted from a host's first.
const UNUSED_PORT: u16 = 30;

/// `x` is latched on `west`, and read on `east`.
fn start(options: &str) -> (Sandbox, Background) {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (y: int); let y = x + 0 * (0 -> pre y); tel");
    site.write("m.csv", "signal,controller\nx,west\ny,east\n");
    let run = site.start(&format!("{RUN} {options}"));
    (site, run)
}

/// The ticks at which `x` has had a value.
fn ticks_of(site: &Sandbox, value: &str) -> Vec<u64> {
    site.await_more("run", 25);
    let inputs = site.ok("export --dir run --inputs");
    let rows = inputs.lines().filter_map(|row| row.split_once(','));
    rows.filter(|row| row.1 == value).map(|row| row.0.parse().unwrap()).collect()
}

#[test]
fn a_negative_real_with_an_exponent_is_no_option() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: real) returns (y: bool); let y = x < 0.0; tel");
    let _run = site.start("m.lus --controllers 1");
    let tick: u64 = site.ok("set x -1e-7 --dir run").trim().parse().unwrap();
    site.await_saved(tick + 1);
    assert!(site.ok("export --dir run y").contains(&format!("\n{tick},true\n")));
}

#[test]
fn a_command_that_times_out_or_is_given_up_in_a_stall_is_not_latched_when_that_ends() {
    let (site, run) = start("");
    let console = Console::of(&site, &run);
    site.order("run", Action::Hold, "east");
    thread::sleep(Duration::from_secs(1));
    let token = format!("authorization: Bearer {}\r\n", console.token);
    let hung_up = console.open("POST /v1/inputs/x", &token, "7");
    let killed = site.spawn("set --dir run x 7 --timeout 600");
    eventually("it is told the cause", || {
        let told = site.stderr(1, "set --dir run x 7 --timeout 1");
        told.contains("was not set: the streams that read it are stalled").then_some(())
    });
    signal(killed.pid(), Signal::KILL);
    drop(hung_up);
    thread::sleep(Duration::from_secs(1));
    site.order("run", Action::Restart, "east");
    assert_eq!(ticks_of(&site, "7"), [0; 0]);
}

#[test]
fn an_http_command_ends_at_its_time_out_and_when_its_client_is_cut_off() {
    let (site, run) = start("");
    let console = Console::of(&site, &run);
    site.order("run", Action::Hold, "east");
    thread::sleep(Duration::from_secs(1));
    let token = format!("authorization: Bearer {}\r\n", console.token);
    let cut_off = console.open("POST /v1/inputs/x", &token, "7");
    thread::sleep(Duration::from_millis(500));
    let drop_all = socket2::SockFilter::new(0x06, 0, 0, 0);
    match socket2::SockRef::from(&cut_off).attach_filter(&[drop_all]) {
        Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
            return crate::support::skip("this kernel lets only root filter a TCP socket");
        }
        outcome => outcome.unwrap(),
    }
    thread::sleep(Duration::from_secs(4));
    for timeout in ["0", "-1", "31", "nan"] {
        assert_eq!(console.post(&format!("/v1/inputs/x?timeout={timeout}"), "7").0, 400);
    }
    assert_eq!(console.post("/v1/inputs/x?timeout=0.5", "7").0, 503);
    site.order("run", Action::Restart, "east");
    assert_eq!(ticks_of(&site, "7"), [0; 0]);
}

#[test]
fn a_commands_time_out_counts_the_waits_before_it_is_sent() {
    let (site, run) = start("");
    let console = Console::of(&site, &run);
    let token = format!("authorization: Bearer {}\r\n", console.token);
    let is_console = |pid: &u32| {
        std::fs::read_to_string(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|it| it.contains("\0console\0"))
    };
    let pid = run.children().into_iter().find(is_console).unwrap();
    signal(pid, Signal::STOP);
    eventually("all its threads stand still", || {
        let mut threads = std::fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
        let state = |it: std::fs::DirEntry| std::fs::read_to_string(it.path().join("stat"));
        threads.all(|it| state(it).is_ok_and(|it| it.contains(") T "))).then_some(())
    });
    let mut waiting = console.open("POST /v1/inputs/x?timeout=0.5", &token, "7");
    thread::sleep(Duration::from_secs(1));
    signal(pid, Signal::CONT);
    let mut status = [0; 12];
    waiting.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.0 503");
    assert_eq!(ticks_of(&site, "7"), [0; 0]);
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-lagging-input-takes-no-command.md"]
fn an_input_that_has_fallen_behind_takes_a_command_right_after_one_that_no_equation_joins_to_it() {
    let (site, _run) = with_inputs_apart();
    site.ok("set --dir run ahead 1");
    site.ok("set --dir run x 1 --timeout 1");
}

#[test]
fn a_command_waits_for_the_tick_of_the_last_one_although_its_input_has_fallen_behind() {
    let (site, _run) = with_inputs_apart();
    let set = |it| site.ok(&format!("set --dir run {it} 1")).trim().parse::<u64>().unwrap();
    assert!(set("ahead") < set("x"));
}

#[test]
fn a_command_gets_a_later_tick_than_the_last_one_before_a_restore_whose_regions_are_apart() {
    let (site, run) = with_inputs_apart();
    let set = |it| site.ok(&format!("set --dir run {it} 1")).trim().parse::<u64>().unwrap();
    site.order("run", Action::Hold, "east");
    let earlier = set("ahead");
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("backup --dir run --out backup");
    std::fs::remove_dir_all(site.path("run")).unwrap();
    std::fs::rename(site.path("backup"), site.path("run")).unwrap();
    let _run = site.start(RUN);
    assert!(earlier < set("x"));
}

#[test]
fn a_command_gets_a_later_tick_than_the_last_one_to_an_input_that_has_left_its_controller() {
    // The second change finds the command only under the plan before the last.
    for changes in [1, 2] {
        let (site, _run) = with_inputs_apart();
        let set = |it| site.ok(&format!("set --dir run {it} 1")).trim().parse::<u64>().unwrap();
        site.order("run", Action::Hold, "east");
        let earlier = set("ahead");
        site.write("m.csv", "signal,controller\nx,west\nahead,north\nz,north\ny,east\n");
        for change in 1..=changes {
            site.ok("change --dir run m.lus --placement m.csv --yes");
            (change < changes).then(|| site.order("run", Action::Hold, "east"));
        }
        assert!(earlier < set("x"), "after {changes} changes");
    }
}

#[test]
fn so_does_it_than_the_last_one_to_an_input_that_a_change_has_dropped() {
    let (site, _run) = with_inputs_apart();
    let set = |it| site.ok(&format!("set --dir run {it} 1")).trim().parse::<u64>().unwrap();
    let earlier = set("ahead");
    site.write("m.lus", "node m(x: int) returns (y: int); let y = x + 0 * (0 -> pre y); tel");
    site.write("m.csv", "signal,controller\nx,west\ny,east\n");
    site.ok("change --dir run m.lus --placement m.csv --yes");
    assert!(earlier < set("x"));
}

/// Both are on one controller, and `x` has lost three seconds.
fn with_inputs_apart() -> (Sandbox, Background) {
    let site = Sandbox::new();
    let equations = "y = x + 0 * (0 -> pre y); z = ahead;";
    site.write("m.lus", &format!("node m(x, ahead: int) returns (y, z: int); let {equations} tel"));
    site.write("m.csv", "signal,controller\nx,west\nahead,west\nz,west\ny,east\n");
    let run = site.start(RUN);
    site.order("run", Action::Hold, "east");
    thread::sleep(Duration::from_secs(3));
    site.order("run", Action::Restart, "east");
    site.await_more("run", 10);
    (site, run)
}

#[test]
fn a_command_that_arrives_after_a_later_one_was_confirmed_is_refused() {
    let (site, _run) = start("--standby");
    let cluster = Cluster::open(&site.path("run")).unwrap();
    let feeder = cluster.manifest.feeders[cluster.manifest.inputs[0].feeder as usize].endpoint;
    let (client, runtime) = (cluster.client().unwrap(), net::runtime().unwrap());
    let lead = |to: &str| {
        eventually("it leads", || {
            site.output(&format!("switch --dir run {to}"));
            let request = TurnRequest { caller: 1, input: 0, round_trip: Duration::ZERO };
            let turn = client.post_json::<Turn>(feeder, TURN_PATH, &request, PATIENCE);
            let ticket = runtime.block_on(turn).unwrap().ticket;
            (ticket.is_ok() == (to == "--home")).then_some(ticket.ok())
        })
    };

    for is_at_standby in [false, true] {
        let setting = Setting { input: 0, bits: 1, is_pulse: false };
        let command =
            Command::new(setting, 1, lead("--home").unwrap(), LONGEST_ROUND_TRIP).unwrap();
        is_at_standby.then(|| lead("west"));
        site.ok("set --dir run x 2");
        lead("--home");
        let held_back = SetRequest { caller: 1, command };
        let verdict: Verdict = eventually("there is a verdict", || {
            runtime.block_on(client.post_json(feeder, SET_PATH, &held_back, PATIENCE)).unwrap()
        });
        assert!(matches!(verdict.on(&command), Some(Outcome::Never(_))));
    }
    assert_eq!(ticks_of(&site, "1"), [0; 0]);
}

#[test]
fn a_command_that_is_given_up_once_it_has_its_ticket_is_never_sent() {
    let (site, _run) = start("");
    let (cluster, looks) = (Cluster::open(&site.path("run")).unwrap(), AtomicU8::new(0));
    // The first look is before it has asked for a ticket.
    let is_given_up = || looks.fetch_add(1, Ordering::Relaxed) > 0;
    let outcome = Setter::new(&cluster).unwrap().unless(&is_given_up).set("x", "1", PATIENCE);
    assert!(matches!(outcome, Err(Error::NotSet { .. })), "{outcome:?}");
    assert_eq!((looks.into_inner(), ticks_of(&site, "1")), (2, Vec::new()));
}

/// The run as a client sees it whose link to the feeder breaks at its first command, after `fault`.
/// That command still arrives if it `is_delivered`.
fn behind_a_breaking_link(
    site: &Sandbox,
    is_delivered: bool,
    fault: impl Fn() + Send + Sync + 'static,
) -> Cluster {
    static LINKS: AtomicU8 = AtomicU8::new(1);
    let mut cluster = Cluster::open(&site.path("run")).unwrap();
    let (feeder, broken) = (cluster.manifest.feeders[0].endpoint.port, Once::new());
    let host = cluster.network.directory.hosts.get_mut(&0).unwrap();
    let target = host.clone();
    host.address = format!("{}.{}", site.subnet(), LINKS.fetch_add(1, Ordering::Relaxed));
    let pass = Arc::new(move |near: TcpStream, port: u16| -> io::Result<()> {
        let (far, mut bytes) = (TcpStream::connect(target.authority(port))?, [0; 4096]);
        loop {
            let mut request = Vec::new();
            while !request.ends_with(b"}") {
                let count @ 1.. = (&near).read(&mut bytes)? else { return Ok(()) };
                request.extend(&bytes[..count]);
            }
            if port == feeder && broken.is_completed() {
                return Ok(());
            } else if request.starts_with(b"POST /set") {
                broken.call_once(&fault);
                if is_delivered {
                    (&far).write_all(&request).and_then(|()| (&far).read(&mut bytes))?;
                }
                return Ok(());
            }
            let count = (&far).write_all(&request).and_then(|()| (&far).read(&mut bytes))?;
            (&near).write_all(&bytes[..count])?;
        }
    });
    for port in [deploy::api::supervisor(0).port, feeder] {
        let (listener, pass) = (TcpListener::bind(host.authority(port)).unwrap(), pass.clone());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let pass = pass.clone();
                thread::spawn(move || pass(near, port));
            }
        });
    }
    cluster
}

fn leave_in_doubt(cluster: &Cluster, value: &str) {
    eventually("it is sent", || {
        let outcome =
            Setter::new(cluster).unwrap().recorded().set("x", value, Duration::from_secs(1));
        matches!(outcome.unwrap_err(), Error::InDoubt { is_followed: true, .. }).then_some(())
    });
}

/// The tick that `events` comes to give for a command in doubt. It must be the log's.
fn await_outcome(site: &Sandbox, value: &str) -> Option<u64> {
    let doubt = site.await_event("run", "command", &[&format!("set x to {value}, in doubt")]);
    let attempt = doubt["text"].as_str().unwrap().split_once(" (").unwrap().1;
    let tick = eventually("it has an outcome", || {
        site.events("run").iter().find_map(|event| {
            let text = event["text"].as_str()?.strip_suffix(&format!(" ({attempt}"))?;
            let tick = text.split_once(" at tick ").map(|it| it.1.parse().unwrap());
            (tick.is_some() || text.ends_with(", never latched")).then_some(tick)
        })
    });
    assert_eq!(ticks_of(site, value).first().copied(), tick);
    tick
}

#[test]
fn events_has_the_tick_of_a_command_whose_answer_was_lost() {
    let ((site, _run), mut values) = (start(""), 1..);
    until_met("the command is in time", || {
        let value = values.next().unwrap().to_string();
        leave_in_doubt(&behind_a_breaking_link(&site, true, || ()), &value);
        await_outcome(&site, &value).is_some()
    });
}

#[test]
fn a_command_in_doubt_is_listed_and_resolved_while_its_caller_still_waits() {
    let (site, _run) = start("");
    let cluster = behind_a_breaking_link(&site, false, || ());
    let caller =
        thread::spawn(move || Setter::new(&cluster)?.recorded().set("x", "7", 10 * PATIENCE));
    assert_eq!(await_outcome(&site, "7"), None);
    assert!(!caller.is_finished());
}

#[test]
fn events_has_the_outcome_of_a_command_that_was_still_in_doubt_when_the_run_stopped() {
    let (site, run) = start("");
    let west = eventually("it is up", || site.pid("run", "west"));
    leave_in_doubt(&behind_a_breaking_link(&site, true, move || signal(west, Signal::STOP)), "7");
    site.ok("stop --dir run");
    run.expect(0, "");
    let _run = site.start(RUN);
    assert_eq!(await_outcome(&site, "7"), None);
}

/// Leaves a command in doubt that has been latched if `is_delivered`. No supervisor can ask its controller, since the
/// client knows the feeder by another port.
fn leave_unanswerable(site: &Sandbox, is_delivered: bool, value: &str) {
    let mut cluster = behind_a_breaking_link(site, is_delivered, || ());
    let feeder = &mut cluster.manifest.feeders[0].endpoint.port;
    let host = &cluster.network.directory.hosts[&0];
    let target = host.authority(std::mem::replace(feeder, UNUSED_PORT));
    let listener = TcpListener::bind(host.authority(UNUSED_PORT)).unwrap();
    thread::spawn(move || crate::support::slow_way(listener, target, [Duration::ZERO; 2]));
    leave_in_doubt(&cluster, value);
}

/// Gives the value of a command that was latched. The value 100 never was.
fn leave_both_kinds_unanswerable(site: &Sandbox) -> String {
    let mut value = 0;
    until_met("the command is in time", || {
        value += 1;
        leave_unanswerable(site, true, &value.to_string());
        !ticks_of(site, &value.to_string()).is_empty()
    });
    leave_unanswerable(site, false, "100");
    value.to_string()
}

#[test]
fn events_has_the_outcome_of_a_command_that_was_still_in_doubt_at_a_change() {
    let (site, _run) = start("");
    let latched = leave_both_kinds_unanswerable(&site);
    site.ok(&format!("change --dir run {RUN} --yes"));
    assert!(await_outcome(&site, &latched).is_some() && await_outcome(&site, "100").is_none());
}

#[test]
fn events_has_the_outcome_of_a_command_that_was_still_in_doubt_in_a_restored_backup() {
    let (site, run) = start("");
    let latched = leave_both_kinds_unanswerable(&site);
    site.ok("backup --dir run --out backup");
    assert!(!site.ok("events --dir backup").contains("to 100, never latched"));
    site.ok("stop --dir run");
    run.expect(0, "");
    std::fs::remove_dir_all(site.path("run")).unwrap();
    std::fs::rename(site.path("backup"), site.path("run")).unwrap();
    let _run = site.start(RUN);
    assert!(await_outcome(&site, &latched).is_some() && await_outcome(&site, "100").is_none());
}

#[test]
fn events_has_the_outcome_of_a_command_in_doubt_after_later_commands_and_restarts() {
    let (site, mut run) = start("");
    let latched = leave_both_kinds_unanswerable(&site);
    for later in [&["101", "102", "103"][..], &[]] {
        later.iter().for_each(|value| drop(site.ok(&format!("set --dir run x {value}"))));
        site.await_more("run", 10);
        let cluster = Cluster::open(&site.path("run")).unwrap();
        let seal = || client::Archive::new(&cluster).seal(0..1, &recorder::api::Seal::Plain).ok();
        eventually("it is sealed", seal);
        site.ok("stop --dir run");
        run.expect(0, "");
        run = site.start(RUN);
    }
    assert!(await_outcome(&site, &latched).is_some() && await_outcome(&site, "100").is_none());
}

/// The client's own directory is `original`, which stops just as the command is sent. What answers is a copy of it.
#[test]
fn a_client_whose_run_has_stopped_believes_no_copy_and_leaves_its_doubt_for_the_next_start() {
    let (site, run) = start("");
    site.ok("stop --dir run");
    run.expect(0, "");
    // The original goes on past the copy. Its next leader then has a later epoch than the client's ticket, as it
    // has for every ticket that the original itself gave.
    crate::fixture::copy(&site.path("run"), &site.path("copy"));
    let run = site.start(RUN);
    site.await_more("run", 10);
    site.ok("stop --dir run");
    run.expect(0, "");
    std::fs::rename(site.path("run"), site.path("original")).unwrap();
    std::fs::rename(site.path("copy"), site.path("run")).unwrap();
    let run = site.start(RUN);
    let cluster =
        Cluster { dir: site.path("original"), ..Cluster::open(&site.path("run")).unwrap() };
    eventually("it is sent", || {
        // An attempt that has failed keeps its turn for a while, and this one must get its ticket at once.
        site.ok("set --dir run x 0");
        let (lock, looks) =
            (Mutex::new(deploy::DirLock::take(&cluster.dir).ok()), AtomicU8::new(0));
        let stop = || {
            lock.lock().unwrap().take_if(|_| looks.fetch_add(1, Ordering::Relaxed) > 0);
            false
        };
        match Setter::new(&cluster).unwrap().recorded().unless(&stop).set("x", "7", PATIENCE) {
            Err(Error::InDoubt { is_followed: true, .. }) => Some(()),
            Err(Error::NotSet { .. }) => None,
            outcome => panic!("{outcome:?}"),
        }
    });
    site.ok("stop --dir run");
    run.expect(0, "");
    std::fs::remove_dir_all(site.path("run")).unwrap();
    std::fs::rename(site.path("original"), site.path("run")).unwrap();
    let _run = site.start(RUN);
    assert_eq!(await_outcome(&site, "7"), None);
}

#[test]
fn pulses_by_set_and_over_http_each_hold_for_one_tick_and_none_outlives_a_change_or_a_stop() {
    let (site, run) = start("--standby");
    let console = Console::of(&site, &run);
    site.ok("set --dir run x 5");
    assert!(site.stderr(2, "set --dir run --pulse x 5").contains("x already holds 5"));
    assert_eq!(console.post("/v1/inputs/x?puls=true", "7").0, 400);
    let by_set = || site.ok("set --dir run --pulse x 7").trim().parse().unwrap();
    let by_http = || {
        let answer = console.post("/v1/inputs/x?pulse=true", "7").1;
        serde_json::from_str::<serde_json::Value>(&answer).unwrap()["tick"].as_u64().unwrap()
    };
    let mut ticks: Vec<u64> = thread::scope(|scope| {
        let all = Vec::from_iter((0..4).flat_map(|_| [scope.spawn(by_set), scope.spawn(by_http)]));
        all.into_iter().map(|it| it.join().unwrap()).collect()
    });
    thread::scope(|scope| {
        let change = scope.spawn(|| site.ok(&format!("change --dir run {RUN} --yes")));
        while !change.is_finished() {
            ticks.push(by_set());
        }
    });
    site.ok("stop --dir run");
    run.expect(0, "");
    let _run = site.start(&format!("{RUN} --standby"));
    ticks.sort_unstable();
    assert_eq!(ticks_of(&site, "7"), ticks);
    let held = ticks_of(&site, "5");
    assert!(ticks.iter().all(|tick| held.contains(&(tick + 1))), "{ticks:?}");
}
