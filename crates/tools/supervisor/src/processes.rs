//! The table of a host's processes.
//!
//! A process id is used only between our start of the child and our reaping of it, so no signal
//! ever reaches a stranger. A node costs no file descriptor.

use super::memory::Memory;
use super::prestart::Prestart;
use crate::crowding;
use crate::spawn;
use anyhow::bail;
use deploy::Role;
use deploy::api::{Away, NodeStatus};
use deploy::events::{Fact, Mishap, unix_ms};
use deploy::faults::{Fault, Found};
use deploy::share::{Job, Member};
use node::fault::LastTick;
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, kill_process, wait, waitpid};
use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::UnboundedSender;

/// How long starts may keep the supervisor from its clients. A start waits until its child has run,
/// which on an overloaded host takes longer than this.
const STARTING: Duration = Duration::from_millis(3);
/// A node that has lived this long is not in a crash loop.
const SOUND: Duration = Duration::from_secs(5);
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// The least wait for an instance that has found a fault, or has failed twice in a row. The other instance is elected
/// meanwhile. Otherwise this instance would take its log back, only to fail again.
const TAKEOVER: Duration = Duration::from_millis(300);
/// A node that has never been sound and fails in one way this often in a row cannot start. Bad memory ends it in many ways.
const HOPELESS: u32 = 7;

#[derive(Clone, Copy)]
pub struct Policy {
    /// Whether a node that dies is started again.
    pub restart: bool,
    /// Whether a node that cannot start ends the run. A recorder never does: its zone may go on.
    pub fail_fast: bool,
}

/// What happens when a node is next found down.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DesiredState {
    /// It has not been released yet.
    Wait,
    Start(Instant),
    FollowPolicy,
    StayDown,
}

struct Process {
    status: NodeStatus,
    file: PathBuf,
    pid: Option<Pid>,
    desired: DesiredState,
    started: Option<Instant>,
    /// In a row, by its own doing.
    failures: u32,
    /// How many of the latest of those were alike.
    repeats: u32,
    was_sound: bool,
    /// Whether it is one of a controller's two instances.
    is_paired: bool,
    /// Whether it is being killed because its loop has stopped.
    is_wedged: bool,
    /// Whether it is a home that its host's strain keeps away.
    is_strained: bool,
}

pub struct Processes {
    policy: Policy,
    halted: bool,
    /// Whether its recorders have been ended for the next plan's sake, which is no mishap.
    is_superseded: bool,
    /// How many more controllers the cores have room for. Below zero, all run at low priority.
    room: isize,
    all: Vec<Process>,
    by_name: HashMap<String, usize>,
    by_pid: HashMap<Pid, usize>,
    pub prestart: Prestart,
    /// For the faults that nodes have found in themselves.
    faults: UnboundedSender<Found>,
}

impl Processes {
    pub fn new(policy: Policy, prestart: Prestart, faults: UnboundedSender<Found>) -> Self {
        Self {
            faults,
            prestart,
            policy,
            halted: false,
            is_superseded: false,
            room: crowding::most_to_a_core()
                * std::thread::available_parallelism().map_or(1, usize::from) as isize,
            all: Vec::new(),
            by_name: HashMap::new(),
            by_pid: HashMap::new(),
        }
    }

    /// Adds a node. A known one takes the new file instead, and starts again if it is running.
    pub fn place(
        &mut self,
        Member { node, job }: &Member,
        file: PathBuf,
        data_dir: Option<PathBuf>,
    ) {
        if let Some(index) = self.find(&node.name) {
            let process = &mut self.all[index];
            process.file = file;
            // Its mark has gone with the old ports.
            if (process.status.away.is_some() || process.is_strained)
                && node::mark::Mark::away(&process.file).write(true).is_err()
            {
                process.status.away = None;
            }
            if process.pid.is_some() && process.desired == DesiredState::FollowPolicy {
                self.restart(index);
            }
            return;
        }
        self.by_name.insert(node.name.clone(), self.all.len());
        self.room -= isize::from(node.role.fires());
        if self.room == -1 && node.role.fires() {
            tracing::warn!(
                "note: over {} controllers to a core, so the rate may be low; no value is affected",
                crowding::most_to_a_core()
            );
        }
        let is_paired = matches!(job, Job::Controller { image, .. } if image.instance().is_some());
        self.all.push(Process::new(NodeStatus::down(node, data_dir), file, is_paired));
    }

    /// Takes the nodes that were started ahead into the table, and lets them begin.
    pub fn adopt(&mut self) {
        for index in 0..self.all.len() {
            if let Some(pid) = self.prestart.take_node(&self.all[index].status.name) {
                (self.all[index].started, self.all[index].desired) =
                    (Some(Instant::now()), DesiredState::FollowPolicy);
                self.all[index].runs_as(pid, self.room < 0);
                self.by_pid.insert(pid, index);
            }
        }
        self.prestart.let_go();
        // Those that are running may not have seen the host's marks.
        self.signal_controllers(node::hold::LOOK);
    }

    /// Ends all but the controllers, which it suspends and takes out of the table. It starts nothing from now on.
    pub fn retire(&mut self, ports: Option<Memory>) {
        let controllers = self.all.iter_mut().filter(|it| it.status.role.fires());
        let pids = Vec::from_iter(controllers.filter_map(|it| it.pid.take()));
        self.by_pid.retain(|_, &mut index| self.all[index].pid.is_some());
        self.kill_all();
        self.prestart.retire(pids, ports);
    }

    pub fn find(&self, name: &str) -> Option<usize> {
        self.by_name.get(name).copied()
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn status(&self, index: usize) -> NodeStatus {
        NodeStatus { pid: self.pid(index), ..self.all[index].status.clone() }
    }

    pub fn pid(&self, index: usize) -> Option<u32> {
        self.all[index].pid.map(|pid| pid.as_raw_pid() as u32)
    }

    pub fn release(&mut self, chosen: impl Fn(&NodeStatus) -> bool) {
        let waiting =
            self.all.iter_mut().filter(|it| it.desired == DesiredState::Wait && chosen(&it.status));
        waiting.for_each(|process| process.desired = DesiredState::Start(Instant::now()));
    }

    /// Has the nodes that still wait show this reason, and no other any.
    pub fn explain(&mut self, why: Option<&str>) {
        for process in &mut self.all {
            let waits = process.desired == DesiredState::Wait;
            process.status.held = why.filter(|_| waits).map(String::from);
        }
    }

    /// Whether orders can apply to a node: it has been released, and the run is not ending.
    pub fn obeys(&self, index: usize) -> bool {
        !self.halted && self.all[index].desired != DesiredState::Wait
    }

    pub fn restart(&mut self, index: usize) {
        self.all[index].desired = DesiredState::Start(Instant::now());
        self.signal(index, Signal::KILL);
    }

    pub fn hold(&mut self, index: usize) {
        self.all[index].desired = DesiredState::StayDown;
        self.signal(index, Signal::KILL);
    }

    pub fn end_wedged(&mut self, index: usize) {
        self.all[index].is_wedged = true;
        self.signal(index, Signal::KILL);
    }

    pub fn signal(&self, index: usize, signal: Signal) {
        // An unreaped child of ours can always be signalled.
        let _ = self.all[index].pid.map(|pid| kill_process(pid, signal));
    }

    /// Tells a controller and its later boots whether a command keeps it away.
    pub fn keep_away(&mut self, index: usize, by: Away, is_away: bool) -> std::io::Result<()> {
        let Process { status, file, is_strained, .. } = &mut self.all[index];
        if by == Away::Upgrade && status.away == Some(Away::Switch) {
            return Ok(());
        }
        node::mark::Mark::away(file).write(is_away || *is_strained)?;
        status.away = is_away.then_some(by);
        self.signal(index, node::hold::LOOK);
        Ok(())
    }

    /// The same for its host's strain. If its ports are gone, new ones get the mark.
    pub fn mark_strained(&mut self, index: usize, is_strained: bool) {
        let process = &mut self.all[index];
        process.is_strained = is_strained;
        let is_away = is_strained || process.status.away.is_some();
        let _ = node::mark::Mark::away(&process.file).write(is_away);
        self.signal(index, node::hold::LOOK);
    }

    /// Keeps the recorders down, so that nothing more is saved.
    pub fn end_recorders(&mut self) {
        self.is_superseded = true;
        let recorders =
            (0..self.all.len()).filter(|&it| self.all[it].status.role == Role::Recorder);
        Vec::from_iter(recorders).into_iter().for_each(|index| self.hold(index));
    }

    /// Kills the controllers, and starts nothing from now on.
    pub fn halt(&mut self) {
        self.halted = true;
        for index in 0..self.all.len() {
            self.all[index].desired = DesiredState::StayDown;
            if self.all[index].status.role.fires() {
                self.signal(index, Signal::KILL);
            }
        }
    }

    pub fn is_halted(&self) -> bool {
        self.halted
    }

    pub fn signal_controllers(&self, signal: Signal) {
        let controllers = (0..self.all.len()).filter(|&index| self.all[index].status.role.fires());
        controllers.for_each(|index| self.signal(index, signal));
    }

    fn kill_all(&mut self) {
        self.halt();
        (0..self.all.len()).for_each(|index| self.signal(index, Signal::KILL));
    }

    /// Returns once every node is gone. Nodes are built to be killed, so none is asked.
    pub fn end_all(&mut self) {
        self.kill_all();
        for (pid, index) in self.by_pid.drain() {
            let _ = rustix::io::retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
            self.all[index].pid = None;
        }
    }

    /// For a node that has ended because it found `fault`.
    fn report(&self, index: usize, fault: Fault) {
        let Process { status, file, .. } = &self.all[index];
        let tick = LastTick::beside(file).read().filter(|_| fault == Fault::ChannelsDiffer);
        // Nobody listens once the supervisor is ending.
        let _ =
            self.faults.send(Found { time_ms: unix_ms(), node: status.name.clone(), fault, tick });
    }

    /// Reaps, starts some of what is due, and says when more will be.
    pub fn step(&mut self, note: impl Fn(Fact)) -> anyhow::Result<Option<Instant>> {
        let changes = WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED;
        while let Ok(Some((pid, change))) = wait(changes) {
            let Some(&index) = self.by_pid.get(&pid) else {
                if change.exited() || change.signaled() {
                    self.prestart.forget_reaped(pid);
                }
                continue;
            };
            self.all[index].status.paused = change.stopped();
            let node = self.all[index].status.name.clone();
            let has_ended = change.exited() || change.signaled();
            let was_wedged = has_ended && std::mem::take(&mut self.all[index].is_wedged);
            let how =
                if was_wedged { "was ended because it hung".into() } else { describe(change) };
            match change {
                _ if self.halted || self.is_superseded => {}
                _ if change.continued() => note(Fact::Recovered { node, from: Mishap::Paused }),
                _ if change.stopped() => note(Fact::mishap(node, Mishap::Paused)),
                _ => note(Fact::Mishap { node, mishap: Mishap::Died, how: Some(how.clone()) }),
            }
            if has_ended {
                self.by_pid.remove(&pid);
                self.all[index].pid = None;
                self.all[index].ended(how, Some(change), self.policy)?;
                fault_of(change).into_iter().for_each(|fault| self.report(index, fault));
            }
        }
        let now = Instant::now();
        let due = self
            .all
            .iter_mut()
            .enumerate()
            .filter(|(_, it)| it.due().is_some_and(|due| due <= now));
        for (index, process) in due {
            if process.started.replace(now).is_some() {
                process.status.restarts += 1;
                note(Fact::Recovered { node: process.status.name.clone(), from: Mishap::Died });
            }
            process.desired = DesiredState::FollowPolicy;
            match spawn::node(process.status.role, &process.file, None) {
                Ok(pid) => {
                    process.runs_as(pid, self.room < 0);
                    self.by_pid.insert(pid, index);
                }
                Err(error) => {
                    process.ended(format!("could not be started: {error}"), None, self.policy)?
                }
            }
            if now.elapsed() >= STARTING {
                break;
            }
        }
        Ok(self.all.iter().filter_map(Process::due).chain(self.prestart.step()).min())
    }
}

impl Process {
    fn new(status: NodeStatus, file: PathBuf, is_paired: bool) -> Self {
        Self {
            status,
            file,
            pid: None,
            desired: DesiredState::Wait,
            started: None,
            failures: 0,
            repeats: 0,
            was_sound: false,
            is_paired,
            is_wedged: false,
            is_strained: false,
        }
    }

    fn runs_as(&mut self, pid: Pid, is_crowded: bool) {
        if is_crowded && self.status.role.fires() {
            crowding::make_way(pid, &self.file);
        }
        self.pid = Some(pid);
    }

    fn due(&self) -> Option<Instant> {
        if let (DesiredState::Start(due), None) = (self.desired, self.pid) {
            Some(due)
        } else {
            None
        }
    }

    /// `end` is None if it never ran.
    fn ended(
        &mut self,
        how: String,
        end: Option<WaitStatus>,
        policy: Policy,
    ) -> anyhow::Result<()> {
        let own_doing = end.is_none_or(is_own_doing);
        let was_sound = self.started.is_some_and(|started| started.elapsed() >= SOUND);
        self.was_sound |= was_sound;
        self.failures = u32::from(own_doing) * if was_sound { 1 } else { self.failures + 1 };
        let NodeStatus { name, role, last_exit, .. } = &mut self.status;
        let is_alike = last_exit.as_ref() == Some(&how);
        self.repeats = self.failures.min(if is_alike { self.repeats + 1 } else { 1 });
        let how = last_exit.insert(how);
        if self.desired != DesiredState::FollowPolicy {
            return Ok(());
        }
        // With no second try, a crash does not show that it cannot start. Only its giving up does.
        let has_given_up = !policy.restart && end.is_none_or(WaitStatus::exited);
        let hopeless = own_doing && !self.was_sound && (self.repeats >= HOPELESS || has_given_up);
        if hopeless
            && policy.fail_fast
            && *role != Role::Recorder
            && end.and_then(fault_of).is_none()
        {
            bail!("{name} cannot start: it {how}");
        }
        let backoff =
            self.failures.checked_sub(2).map(|doublings| FIRST_BACKOFF * (1 << doublings.min(10)));
        let yields = self.is_paired && (backoff.is_some() || end.and_then(fault_of).is_some());
        let least = if yields { TAKEOVER } else { Duration::ZERO };
        let backoff = backoff.unwrap_or_default().clamp(least, MAX_BACKOFF);
        self.desired = if policy.restart {
            DesiredState::Start(Instant::now() + backoff)
        } else {
            DesiredState::StayDown
        };
        let sequel = if policy.restart { "restarting it" } else { "it stays down" };
        tracing::warn!("{name} {how}; {sequel}");
        Ok(())
    }
}

fn fault_of(end: WaitStatus) -> Option<Fault> {
    end.exit_status().and_then(Fault::of_exit_code)
}

fn describe(end: WaitStatus) -> String {
    if let Some(fault) = fault_of(end) {
        return format!("found that {fault}, and exited with code {}", fault.exit_code());
    }
    match end.terminating_signal() {
        Some(signal) if signal == Signal::BUS.as_raw() => {
            "was ended by SIGBUS, as happens when /dev/shm is full".into()
        }
        Some(signal) => format!("was ended by signal {signal}"),
        None => format!("exited with code {}", end.exit_status().unwrap_or_default()),
    }
}

/// A node that others kill is restarted at once, however often that happens.
fn is_own_doing(end: WaitStatus) -> bool {
    let from_others = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP].map(Signal::as_raw);
    !end.terminating_signal().is_some_and(|signal| from_others.contains(&signal))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these ends a young feeder has before the run gives up on it, if it does.
    fn ends_borne(ends: impl Iterator<Item = &'static str>) -> Option<usize> {
        let node = deploy::Node {
            name: "feed-0".into(),
            role: Role::Feeder,
            host: 0,
            segment: 0,
            zone: None,
        };
        let mut process = Process::new(NodeStatus::down(&node, None), PathBuf::new(), false);
        ends.take(30).position(|how| {
            process.desired = DesiredState::FollowPolicy;
            process.ended(how.into(), None, Policy { restart: true, fail_fast: true }).is_err()
        })
    }

    #[test]
    fn a_run_gives_up_only_on_a_young_node_that_keeps_failing_in_one_way() {
        let [segv, ill] = ["was ended by signal 11", "was ended by signal 4"];
        assert_eq!(ends_borne([segv].into_iter().cycle()), Some(6));
        assert_eq!(ends_borne([segv, segv, segv, ill].into_iter().cycle()), None);
    }
}
