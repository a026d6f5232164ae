//! A run leaves nothing behind, and keeps out of the way of others.

use crate::fixture::{RUN, sandbox};
use crate::support::{Background, Sandbox, birth, eventually, signal};
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

/// Three each of controllers, media and recorders, a feeder, the cleaner, the console and the checker.
const PROCESSES: usize = 13;

struct Traces {
    pids: Vec<u32>,
    births: Vec<u64>,
    ports: PathBuf,
}

fn start(site: &Sandbox) -> (Background, Traces) {
    let run = site.spawn(&format!("{RUN} --seed 1"));
    site.await_more("run", 1);
    let traces = Traces::of(site, &run);
    (run, traces)
}

impl Traces {
    fn of(site: &Sandbox, run: &Background) -> Self {
        let pid = site.pid("run", "c0").unwrap();
        let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
        let file = PathBuf::from(line.split('\0').nth(3).unwrap());
        let (pids, births) = eventually("all have started", || {
            let live = run.children().into_iter().filter_map(|pid| Some((pid, birth(pid)?)));
            Some(live.unzip()).filter(|(pids, _): &(Vec<_>, _)| pids.len() == PROCESSES)
        });
        let traces = Self { pids, births, ports: file.parent().unwrap().into() };
        assert!(traces.ports.is_dir());
        traces
    }

    fn are_gone(&self) -> bool {
        let is_gone = |(&pid, &born)| birth(pid) != Some(born);
        self.pids.iter().zip(&self.births).all(is_gone) && !self.ports.exists()
    }
}

#[test]
fn a_new_run_tells_of_no_first_era_and_a_resumed_one_of_its_next() {
    let site = sandbox();
    let eras = |ticks| {
        let said = site.stderr(0, &format!("{RUN} --inputs inputs.csv --ticks {ticks} --seed 1"));
        BTreeSet::from_iter(
            said.lines().filter_map(|it| Some(it.split_once(" has opened")?.0.to_owned())),
        )
    };
    assert!(!eras(3).contains("era 17"));
    assert!(!eras(6).is_empty());
}

#[test]
fn ctrl_c_sigterm_and_stop_end_every_process_before_run_returns() {
    let site = sandbox();
    for how in [Some(Signal::INT), Some(Signal::TERM), None] {
        let (run, traces) = start(&site);
        signal(site.pid("run", "c2").unwrap(), Signal::STOP);
        match how {
            Some(how) => signal(run.pid(), how),
            None => drop(site.ok("stop --dir run")),
        }
        assert!(run.expect(0, "").contains("ticks saved"));
        assert!(traces.are_gone());
    }
    site.expect(0, "already stopped", "stop --dir run");
}

#[test]
fn every_node_with_a_socket_keeps_its_address_randomisation() {
    let site = sandbox();
    let _run = start(&site);
    let personality = |pid: u32| fs::read_to_string(format!("/proc/{pid}/personality")).unwrap();
    // These start again after the controllers have.
    for node in ["med-0", "rec-0a"] {
        let old = site.pid("run", node);
        site.ok(&format!("restart --dir run {node}"));
        let new = eventually("it is back", || site.pid("run", node).filter(|&it| Some(it) != old));
        assert_eq!(personality(new), personality(std::process::id()));
    }
}

#[test]
fn a_sigkill_of_run_leaves_no_process_and_no_port_file() {
    let site = sandbox();
    let (run, traces) = start(&site);
    signal(site.pid("run", "rec-0c").unwrap(), Signal::STOP);
    signal(run.pid(), Signal::KILL);
    eventually("the nodes and ports are gone", || traces.are_gone().then_some(()));
}

#[test]
fn the_next_run_removes_the_ports_of_one_whose_every_process_was_killed() {
    let site = sandbox();
    let (run, traces) = start(&site);
    signal(run.pid(), Signal::STOP);
    traces.pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
    drop(run);
    let _next = start(&site);
    assert!(traces.are_gone());
}

#[test]
fn a_node_comes_back_after_the_ports_were_deleted_and_the_new_ones_are_removed_too() {
    comes_back_after("c1", |ports| fs::remove_dir_all(ports).unwrap());
}

#[test]
fn a_node_comes_back_after_only_its_own_port_was_deleted() {
    for node in ["c1", "feed-0"] {
        comes_back_after(node, |ports| {
            fs::remove_file(ports.join(format!("{node}.port"))).unwrap()
        });
    }
}

#[test]
fn streams_move_again_after_a_controllers_port_is_damaged() {
    use std::os::unix::fs::FileExt;
    let site = sandbox();
    let (_run, traces) = start(&site);
    site.await_more("run", 20);
    let path = traces.ports.join("c1.port");
    let before = fs::read(&path).unwrap();
    site.await_more("run", 50);
    let (after, port) =
        (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    // A slot fills whole cache lines, and begins with its seal.
    let lines = before.chunks_exact(64).zip(after.chunks_exact(64)).zip((0..).step_by(64)).skip(1);
    let steady = lines
        .filter(|((old, new), _)| old == new && new[..8].iter().filter(|&&it| it == 0).count() < 3);
    let damaged = steady.map(|((_, line), at)| port.write_all_at(&[line[0] ^ 1], at).unwrap());
    assert!(damaged.count() > 0);
    // The medium's rotation takes 500 ticks to spread it.
    site.await_more("run", 600);
    site.ok("stop --dir run");
    site.ok("verify --dir run");
}

#[test]
fn a_node_starts_again_although_its_ports_fingerprint_is_damaged() {
    use std::os::unix::fs::FileExt;
    for node in ["c1", "rec-0a"] {
        let site = sandbox();
        let (_run, traces) = start(&site);
        site.await_more("run", 20);
        let port = fs::File::options().write(true).open(traces.ports.join(format!("{node}.port")));
        port.unwrap().write_all_at(&2u64.to_le_bytes(), 0).unwrap();
        site.output(&format!("restart --dir run {node}"));
        eventually("the ports are new", || (!traces.ports.exists()).then_some(()));
        site.await_more("run", 100);
        site.ok("stop --dir run");
        site.ok("verify --dir run");
    }
}

/// On a busy machine the change may be made before it is ended, and then nothing waits.
#[test]
fn new_ports_let_no_node_go_that_waits_for_the_next_plan() {
    let site = sandbox();
    let (run, traces) = start(&site);
    let change = site.spawn("change --dir run model.lus --placement placement.csv --yes");
    let is_staged = || run.children().len() > PROCESSES + 1 || birth(change.pid()).is_none();
    eventually("the next plan's nodes start", || is_staged().then_some(()));
    drop(change);
    let _ = fs::remove_file(traces.ports.join("c1.port"));
    site.output("restart --dir run c1");
    site.await_more("run", 100);
    site.ok("stop --dir run");
    assert!(!run.stderr().contains(".opening"), "{}", run.stderr());
    run.expect(0, "");
}

fn comes_back_after(node: &str, delete: impl Fn(&std::path::Path)) {
    let site = sandbox();
    let (run, traces) = start(&site);
    delete(&traces.ports);
    site.signal(node, Signal::KILL);
    site.await_more("run", 100);
    let renewed = Traces::of(&site, &run);
    site.ok("stop --dir run");
    run.expect(0, "were deleted");
    assert!(traces.are_gone() && renewed.are_gone());
    site.ok("verify --dir run");
}

#[test]
fn a_node_that_cannot_start_fails_the_run_and_leaves_nothing() {
    let site = sandbox();
    site.ok(&format!("{RUN} --ticks 1 --seed 1"));
    // The feeder is given the supervisor's port.
    let mut share: deploy::share::Share = deploy::read(&site.path("run/share.bin")).unwrap();
    for member in &mut share.members {
        if let deploy::share::Job::Feeder { port, .. } = &mut member.job {
            *port = 0;
        }
    }
    share.write(&site.path("run")).unwrap();
    site.list_files_anew("run");

    for option in ["", "--no-restart"] {
        site.spawn(&format!("{RUN} --seed 1 {option}")).expect(1, "feed-0 cannot start");
    }
    assert_eq!(working_in(&site), BTreeSet::new());

    // That would have found any of a run's processes.
    let other = sandbox();
    let (_run, traces) = start(&other);
    assert!(working_in(&other).is_superset(&BTreeSet::from_iter(traces.pids)));
}

/// The live processes whose working directory is the sandbox.
fn working_in(site: &Sandbox) -> BTreeSet<u32> {
    let dir = site.path(".").canonicalize().unwrap();
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let ours =
        processes.filter(|it| fs::read_link(it.path().join("cwd")).is_ok_and(|it| it == dir));
    ours.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect()
}

#[test]
fn two_runs_go_side_by_side_but_not_in_one_directory() {
    let sites = [sandbox(), sandbox()];
    let _runs = sites.each_ref().map(start);
    sites[0].expect(2, "is in use", RUN);
    for site in &sites {
        site.await_more("run", 10);
        site.ok("verify --dir run");
    }
}

#[test]
fn a_node_costs_its_supervisor_no_open_file() {
    let site = Sandbox::new();
    site.ok("generate line --controllers 70 --ticks 3 --out .");
    let script = format!("ulimit -n 64 && exec \"$0\" {RUN} --inputs inputs.csv --seed 1");
    let mut shell = Command::new("sh");
    shell.current_dir(site.path(".")).args(["-c", &script, env!("CARGO_BIN_EXE_lockstep")]);
    Background::spawn(shell).expect(0, "");
    site.assert_equals_reference("run");
}

#[test]
fn every_socket_is_on_loopback_and_every_secret_is_private() {
    let site = sandbox();
    let (run, traces) = start(&site);
    let files = traces
        .pids
        .iter()
        .chain([&run.pid()])
        .flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")).unwrap())
        .collect::<Vec<_>>();
    let files: Vec<_> =
        files.into_iter().filter_map(|file| fs::read_link(file.ok()?.path()).ok()).collect();
    let tables = ["tcp", "udp", "tcp6", "udp6"]
        .map(|table| fs::read_to_string(format!("/proc/net/{table}")).unwrap_or_default());
    let sockets = tables
        .iter()
        .flat_map(|table| table.lines().skip(1))
        .map(|line| line.split_whitespace().collect::<Vec<_>>());
    let ours: Vec<_> = sockets
        .filter(|socket| files.contains(&format!("socket:[{}]", socket[9]).into()))
        .collect();
    assert!(
        ours.len() >= 8 && ours.iter().all(|socket| socket[1].starts_with("0100007F:")),
        "{ours:?}"
    );

    for path in [site.path("run/network.json"), site.path("run/share.bin"), traces.ports] {
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o077,
            0,
            "{}",
            path.display()
        );
    }
}

#[test]
fn a_nodes_error_is_written_in_one_piece_so_that_no_other_message_can_split_it() {
    let (ours, theirs) = std::os::unix::net::UnixDatagram::pair().unwrap();
    let site = sandbox();
    let node = site.command("node recorder absent").stderr(OwnedFd::from(theirs)).status();
    assert!(!node.unwrap().success());
    let mut first_write = [0; 1024];
    let length = ours.recv(&mut first_write).unwrap();
    let line = String::from_utf8_lossy(&first_write[..length]);
    assert!(line.starts_with("error: absent: ") && line.ends_with('\n'), "{line}");
}
