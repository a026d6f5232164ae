//! A change or a switch that meets a late host, a dead recorder or another change.

use crate::change::*;
use crate::hosts::{CHANGE, Deployment};
use crate::support::{Background, PATIENCE, await_hold, eventually, signal};
use client::timeline::{Side, Timeline};
use deploy::api::Action;
use deploy::change::{Ballot, Step};
use rustix::process::Signal;
use std::fs;
use std::process::Command;

/// The processes that a host has started ahead, with their command lines.
fn waiting(host: &Background) -> Vec<(u32, String)> {
    let line = |pid| Some((pid, fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?));
    host.children().into_iter().filter_map(line).filter(|it| it.1.contains("--wait")).collect()
}

/// To a supervisor and to all its nodes. The first comes first, so that it starts no more.
pub fn signal_host(it: &Deployment, host: usize, how: Signal) {
    let host = it.hosts[host - 1].as_ref().unwrap();
    signal(host.pid(), how);
    for pid in
        host.children().into_iter().filter_map(|it| rustix::process::Pid::from_raw(it as i32))
    {
        // It may have ended since.
        let _ = rustix::process::kill_process(pid, how);
    }
}

/// Waits until a host holds its controllers, and stops `change` there.
pub fn pause_in_hold(it: &Deployment, change: &Background, host: usize) {
    await_hold(it.hosts[host - 1].as_ref().unwrap(), change);
    signal(change.pid(), Signal::STOP);
}

/// With a `change` that is paused in its hold.
fn held_with_a_host_down() -> (Deployment, Background) {
    let mut it = Deployment::new(3, true);
    it.kill(it.seats()[2]);
    it.await_more(10);
    let change = it.spawn(CHANGE);
    pause_in_hold(&it, &change, 1);
    (it, change)
}

/// Gives the first tick of the new plan, if that has taken over.
fn assert_goes_on(it: &Deployment) -> Option<usize> {
    it.await_more(150);
    let tick = changed_at(it, "client");
    assert_sums(it, "client", tick);
    tick
}

#[test]
fn a_recorder_that_was_too_late_for_the_last_volumes_serves_without_a_host_that_then_dies() {
    let mut it = Deployment::new(3, true);
    let [decider, dying, late] = it.seats();
    let change = it.spawn(CHANGE);
    pause_in_hold(&it, &change, late);
    let late = it.hosts[late - 1].as_ref().unwrap().pid();
    signal(late, Signal::STOP);
    signal(change.pid(), Signal::CONT);
    await_step(&it, &change, &format!("data-h{decider}/recorders/rec-0a/successor"));
    drop(change);
    it.kill(dying);
    signal(late, Signal::CONT);
    assert!(assert_goes_on(&it).is_some());
}

/// The steps are those of another `change`, which is to find the first one's plan in its way.
#[test]
fn a_change_that_gives_up_leaves_the_waiting_nodes_of_another() {
    let (it, _change) = held_with_a_host_down();
    let cluster = deploy::Cluster::read(&it.path("client")).unwrap();
    let bundle = deploy::HostBundle::open(&it.path("h1"), &it.path("nothing")).unwrap();
    let path =
        format!("{}/{}", deploy::api::CHANGE, bundle.network.credentials.member.unwrap().token);
    let (client, step) = (
        cluster.client().unwrap(),
        postcard::to_stdvec(&Step::Release(Ballot { plan: 7, round: (0, 1) })).unwrap(),
    );
    let before = waiting(it.hosts[0].as_ref().unwrap());
    let release = client.post(deploy::api::supervisor(0), &path, step, PATIENCE);
    net::runtime().unwrap().block_on(release).unwrap();
    assert!(!before.is_empty() && waiting(it.hosts[0].as_ref().unwrap()) == before);
}

#[test]
fn of_changes_that_overlap_while_a_host_is_down_none_stops_the_streams() {
    let (it, mut first) = held_with_a_host_down();
    let before = waiting(it.hosts[0].as_ref().unwrap());
    let second = it.spawn(CHANGE);
    // Its nodes may take the first one's place only once that one's hold has lapsed.
    eventually("it has staged its plan", || {
        let now = waiting(it.hosts[0].as_ref().unwrap());
        (!now.is_empty() && now.iter().all(|it| !before.contains(it))).then_some(())
    });
    assert!(it.hosts[0].as_ref().unwrap().stderr().contains("was given up"));
    drop(second);
    signal(first.pid(), Signal::CONT);
    first.exit_code();
    assert_goes_on(&it);
}

#[test]
fn a_change_is_given_up_if_too_few_of_its_recorders_still_wait() {
    let (it, mut change) = held_with_a_host_down();
    let waiting = waiting(it.hosts[0].as_ref().unwrap());
    signal(waiting.iter().find(|it| it.1.contains("\0recorder\0")).unwrap().0, Signal::KILL);
    signal(change.pid(), Signal::CONT);
    change.exit_code();
    assert_goes_on(&it);
}

#[test]
fn a_node_comes_back_if_its_file_was_deleted_while_it_waited() {
    let it = Deployment::new(3, false);
    let mut change = it.spawn(CHANGE);
    pause_in_hold(&it, &change, 1);
    let waiting = waiting(it.hosts[0].as_ref().unwrap());
    let (pid, line) = waiting.iter().find(|it| it.1.contains("\0medium\0")).unwrap();
    let file = line.split('\0').nth(3).unwrap();
    // It has read the file once it waits at the gate.
    let state = || fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    eventually("it sleeps", || state().contains(") S ").then_some(()));
    fs::remove_file(file).unwrap();
    signal(change.pid(), Signal::CONT);
    assert_eq!(change.exit_code(), Some(0));
    let name = std::path::Path::new(file).file_stem().unwrap().to_str().unwrap();
    eventually("it is restarted", || {
        it.output(&format!("restart --dir client {name}")).status.success().then_some(())
    });
    it.await_more(150);
}

#[test]
fn a_change_is_decided_whichever_recorder_is_down_or_paused() {
    let faults = ["rec-0a", "rec-0c"].map(|name| [(name, Action::Hold), (name, Action::Pause)]);
    for (name, fault) in faults.into_iter().flatten() {
        let site = site_with_new_model();
        let _run = site.start(&format!("{OLD} --random-inputs"));
        site.order("run", fault, name);
        site.ok(&format!("change --dir run {NEW} --yes"));
        crate::await_more(&site, "run", "sum", 10);
        assert_sums(&site, "run", changed_at(&site, "run"));
    }
}

/// A paused supervisor stands in for a host that has died too lately for a takeover.
#[test]
fn switch_home_does_not_take_a_silent_home_for_the_leader() {
    let it = Deployment::new(3, true);
    // After a busy start, the host that is to fall silent may lead for another home.
    eventually("every home leads", || {
        it.output("switch --dir client --home").status.success().then_some(())
    });
    signal(it.hosts[0].as_ref().unwrap().pid(), Signal::STOP);
    it.expect(1, "could not go home: the home of", "switch --dir client --home");
}

#[test]
fn the_hold_of_a_killed_change_ends_on_a_host_whose_supervisor_is_paused() {
    let it = Deployment::new(3, true);
    let change = it.spawn(CHANGE);
    pause_in_hold(&it, &change, 3);
    signal(it.hosts[2].as_ref().unwrap().pid(), Signal::STOP);
    drop(change);
    it.await_more(200);
}

#[test]
fn a_change_is_made_although_the_deciders_host_falls_silent_in_the_hold() {
    let it = Deployment::new(3, true);
    let (change, [silent, other, _]) = (it.spawn(CHANGE), it.seats());
    pause_in_hold(&it, &change, other);
    signal_host(&it, silent, Signal::STOP);
    signal(change.pid(), Signal::CONT);
    await_step(&it, &change, &format!("data-h{other}/opening.bin"));
    assert!(it.path(&format!("data-h{other}/opening.bin")).exists(), "{}", change.stderr());
    it.await_more(10);
}

/// A paused controller keeps `change` between its roll-call and the copying.
#[test]
fn a_change_does_not_wait_for_ever_for_a_host_that_falls_silent_before_it_copies_history() {
    let it = Deployment::new(3, false);
    let ring = eventually("it runs", || it.pid("client", "r1"));
    signal(ring, Signal::STOP);
    let mut change = it.spawn(CHANGE);
    eventually("it has planned", || change.stderr().contains("new streams").then_some(()));
    it.await_more(50);
    signal(it.hosts[2].as_ref().unwrap().pid(), Signal::STOP);
    signal(ring, Signal::CONT);
    assert_eq!(change.exit_code(), Some(1));
}

/// A directory in the place of a file stands in for a full disk.
#[test]
fn a_host_that_cannot_write_at_the_switch_follows_once_it_can() {
    let it = Deployment::new(3, true);
    let mut change = it.spawn(CHANGE);
    pause_in_hold(&it, &change, 3);
    let in_the_way = it.path("data-h3/next/opening.bin");
    let is_blocked = fs::create_dir(&in_the_way).is_ok();
    signal(change.pid(), Signal::CONT);
    assert_eq!(change.exit_code(), Some(0));
    let _ = is_blocked.then(|| fs::remove_dir(in_the_way));
    it.await_health();
}

/// A pipe in the place of each host's record keeps every supervisor from noting its start under the new plan.
#[test]
fn the_new_plan_saves_ticks_before_its_supervisors_start_and_keeps_them_through_a_crash() {
    let mut it = Deployment::new(3, true);
    let change = it.spawn(CHANGE);
    pause_in_hold(&it, &change, 1);
    let records = [1, 2, 3].map(|host| it.path(&format!("data-h{host}/disk.json")));
    for record in &records {
        fs::rename(record, record.with_extension("aside")).unwrap();
        assert!(Command::new("mkfifo").arg(record).status().unwrap().success());
    }
    signal(change.pid(), Signal::CONT);
    // Commands would ask the supervisors first.
    let cluster = eventually("the change is made", || {
        deploy::Cluster::read(&it.path("bundles/client")).ok().filter(|it| it.edition().0 > 0)
    });
    let ticks = cluster.past.first_tick_of("step")..cluster.past.first_tick_of("step") + 50;
    let read_inputs = || {
        let mut timeline = Timeline::new(&cluster);
        let tracks = timeline.present(Side::Inputs).ok()?;
        tracks.iter().all(|it| it.end() >= ticks.end).then_some(())?;
        let all = timeline.read(&tracks, ticks.clone(), client::Detail::None).ok()?;
        Some(Vec::from_iter(all.into_iter().flatten().map(|it| it.values)))
    };
    let inputs = eventually("the new plan saves ticks", read_inputs);
    drop(change);
    (1..=3).for_each(|host| it.kill(host));
    for record in records.iter().filter(|it| !it.is_file()) {
        fs::rename(record.with_extension("aside"), record).unwrap();
    }
    (1..=3).for_each(|host| it.start(host));
    assert!(assert_goes_on(&it).is_some());
    assert_eq!(eventually("they are read again", read_inputs), inputs);
}

#[test]
fn a_run_whose_parent_has_blocked_the_signal_of_a_hold_can_be_changed() {
    let site = site_with_new_model();
    let (usual, mut command) =
        (site.command(&format!("run {OLD} --random-inputs --dir run")), Command::new("env"));
    command.current_dir(site.path(".")).arg("--block-signal=WINCH");
    command.arg(usual.get_program()).args(usual.get_args());
    let _run = Background::spawn(command);
    crate::await_more(&site, "run", "sum", 25);
    site.ok(&format!("change --dir run {NEW} --yes"));
}

#[test]
fn a_change_that_has_read_the_last_starts_options_says_so() {
    let (site, run) = (crate::support::Sandbox::new(), "m.lus --controllers 1");
    let model = |sum| format!("node m(x: int) returns (y: int); let y = {sum}; tel");
    site.write("m.lus", &model("x"));
    site.ok(&format!("run {run} --dir run --ticks 5"));
    let fifo = site.path("new.lus");
    assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let starting = deploy::DirLock::take(&site.path("run")).unwrap();
    let change = site.spawn("change --dir run new.lus --controllers 1 --yes");
    // It opens its model once it has read the run's files.
    let opening = std::thread::spawn(|| std::fs::File::create(fifo).unwrap());
    eventually("it opens its model", || opening.is_finished().then_some(()));
    drop(starting);
    let _run = site.start(run);
    std::io::Write::write_all(&mut opening.join().unwrap(), model("x + 1").as_bytes()).unwrap();
    change.expect(1, "the run was started again meanwhile");
}

#[test]
fn a_host_whose_ports_are_deleted_just_before_a_change_holds_it_starts_its_nodes_again() {
    let it = Deployment::new(3, true);
    let host = it.hosts[0].as_ref().unwrap();
    let ports = |pid| {
        let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        let file = line.split('\0').nth(3).filter(|_| line.contains("\0controller\0"))?;
        Some(std::path::Path::new(file).parent()?.to_owned())
    };
    let ports = eventually("a controller runs", || host.children().into_iter().find_map(ports));
    let change = it.spawn(CHANGE);
    let has_ended = || !crate::support::is_alive(change.pid());
    eventually("it stages", || (!waiting(host).is_empty() || has_ended()).then_some(()));
    let _ = fs::remove_dir_all(ports);
    eventually("the change ends", || has_ended().then_some(()));
    assert_goes_on(&it);
    assert!(crate::support::is_alive(host.pid()));
}
