//! Keeps the starting and ending of hundreds of processes out of the gap at a change.
//!
//! The next plan's nodes are started while the old plan still runs. They load their files, and wait at their
//! [`Gates`]. The switch opens those, so no stream waits for the next plan's supervisor.
//!
//! The old plan's controllers are only suspended at the switch, and end one by one a while after.

use super::memory::Memory;
use super::node_files::NodeFiles;
use crate::spawn;
use deploy::{HostBundle, Role};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::collections::HashMap;
use std::io::{self, PipeReader, PipeWriter, Write};
use std::mem::take;
use std::path::PathBuf;
use std::process::Child;
use std::time::{Duration, Instant};

/// The next plan's nodes start at even intervals over this time, or sooner if they are few. Hundreds that load at
/// once would make the running controllers late, and their standbys would take over.
const STARTING: Duration = Duration::from_secs(2);
const MOST_BETWEEN_STARTS: Duration = Duration::from_millis(25);
/// The new plan is running by then.
const RETIREMENT: Duration = Duration::from_secs(1);
/// Between the ends of two old controllers. Ending hundreds at once would make the new controllers late.
const BETWEEN_ENDS: Duration = Duration::from_millis(10);

/// A pipe for each role, whose nodes wait until it has a byte. They must have been told where they begin by then.
#[derive(Default)]
pub struct Gates(Vec<(Role, PipeReader, PipeWriter)>);

impl Gates {
    pub fn open(&self, chosen: impl Fn(Role) -> bool) {
        for (.., writer) in self.0.iter().filter(|it| chosen(it.0)) {
            (&*writer).write_all(&[1]).expect("the pipe has room, and a reader");
        }
    }
}

/// Dropping it ends the processes that it still has. Like all children, they must be started on the
/// main thread, and their ids hold only until they are reaped.
#[derive(Default)]
pub struct Prestart {
    /// The next plan's.
    node_files: Option<NodeFiles>,
    gates: Gates,
    unstarted: Vec<(Role, String)>,
    between_starts: Duration,
    next_start: Option<Instant>,
    waiting: HashMap<String, Pid>,
    /// The running plan's children that are no nodes.
    current: Vec<Pid>,
    retired: Vec<Pid>,
    killed: Vec<Pid>,
    /// When the next of the retired is to end, and all else of their plan that takes long to drop.
    retirement: Option<(Instant, Vec<Box<dyn Send>>)>,
}

impl Prestart {
    pub fn new(bundle: &HostBundle) -> anyhow::Result<Self> {
        let nodes = bundle.share.members.iter().map(|member| &member.node);
        let mut prestart = Self::default();
        prestart.node_files = Some(NodeFiles::new(bundle)?);
        for role in Role::ALL {
            let (reader, writer) = io::pipe()?;
            prestart.gates.0.push((role, reader, writer));
        }
        prestart.unstarted = nodes.map(|node| (node.role, node.name.clone())).collect();
        let count = prestart.unstarted.len().max(1) as u32;
        prestart.between_starts = MOST_BETWEEN_STARTS.min(STARTING / count);
        prestart.next_start = Some(Instant::now());
        Ok(prestart)
    }

    /// The next plan's, for its drivers.
    pub fn catalogue(&self) -> anyhow::Result<Option<&[u8]>> {
        self.node_files.as_ref().map(|it| it.catalogue.text()).transpose()
    }

    pub fn is_ready(&self) -> bool {
        self.unstarted.is_empty()
    }

    /// Starts one node or ends the old controllers, if that is due, and says when more will be. One that
    /// cannot be started now is started after the switch.
    pub fn step(&mut self) -> Option<Instant> {
        if self.next_start.take_if(|it| *it <= Instant::now()).is_some()
            && let Some((node_files, (role, name))) =
                self.node_files.as_ref().zip(self.unstarted.pop())
            && let Some((_, gate, _)) = self.gates.0.iter().find(|it| it.0 == role)
        {
            self.next_start = Some(Instant::now() + self.between_starts);
            let started = spawn::node(role, &node_files.memory.node_file(&name), Some(gate));
            self.waiting.extend(started.map(|pid| (name, pid)));
        }
        if let Some((due, _)) = self.retirement.as_mut().filter(|it| it.0 <= Instant::now()) {
            *due = Instant::now() + BETWEEN_ENDS;
            match self.retired.pop() {
                Some(pid) => {
                    kill(pid);
                    self.killed.push(pid);
                }
                None => self.retirement = None,
            }
        }
        self.retirement.iter().map(|(due, _)| *due).chain(self.next_start).min()
    }

    pub fn forget_reaped(&mut self, pid: Pid) {
        self.waiting.retain(|_, it| *it != pid);
        self.current.retain(|it| *it != pid);
        self.retired.retain(|it| *it != pid);
        self.killed.retain(|it| *it != pid);
    }

    /// Takes a child that is no node, and ends by itself with its plan. One at idle priority may be slow
    /// to, so only the host's end waits for it.
    pub fn outlive(&mut self, child: &Child) {
        self.current.push(Pid::from_child(child));
    }

    pub fn retire(&mut self, controllers: Vec<Pid>, ports: Option<Memory>) {
        controllers.iter().for_each(|&pid| _ = kill_process(pid, Signal::STOP));
        self.retired.extend(controllers);
        self.retired.append(&mut self.current);
        let mut remains = self.retirement.take().map_or_else(Vec::new, |it| it.1);
        remains.push(Box::new(ports));
        self.retirement = Some((Instant::now() + RETIREMENT, remains));
    }

    /// Until the old controllers end.
    pub fn keep(&mut self, remains: impl Send + 'static) {
        if let Some((_, all)) = &mut self.retirement {
            all.push(Box::new(remains));
        }
    }

    /// Ends any nodes that wait, in favour of the next ones. Old controllers keep their retirement.
    pub fn replace(&mut self, mut next: Self) {
        (next.retired, next.retirement) = (take(&mut self.retired), self.retirement.take());
        (next.current, next.killed) = (take(&mut self.current), take(&mut self.killed));
        *self = next;
    }

    /// Where the nodes that wait have their files.
    pub fn ports(&self) -> Option<PathBuf> {
        self.node_files.as_ref().map(|it| it.memory.path().into())
    }

    /// Those files now say where the nodes begin.
    pub fn note_opening(&mut self) {
        self.node_files.iter_mut().for_each(|it| it.is_open = true);
    }

    /// For a switch: the gates of the nodes that wait, unless those lack any of their files.
    pub fn take_gates(&mut self) -> Option<Gates> {
        self.check_files();
        self.node_files.as_ref()?.is_open.then(|| take(&mut self.gates))
    }

    fn check_files(&mut self) {
        if self.node_files.as_mut().is_none_or(|it| it.memory.has_lost_a_file()) {
            self.replace(Self::default());
        }
    }

    /// The drivers have been given those files' catalogue.
    pub fn note_drivers(&mut self) {
        self.node_files.iter_mut().for_each(|it| it.has_drivers = true);
    }

    /// For the start of the plan.
    pub fn take_node_files(&mut self) -> Option<NodeFiles> {
        self.unstarted.clear();
        self.check_files();
        self.node_files.take()
    }

    pub fn waits(&self, name: &str) -> bool {
        self.waiting.contains_key(name)
    }

    pub fn take_node(&mut self, name: &str) -> Option<Pid> {
        self.waiting.remove(name)
    }

    /// Opens the gates, unless the switch has.
    pub fn let_go(&mut self) {
        take(&mut self.gates).open(|_| true);
    }
}

impl Drop for Prestart {
    fn drop(&mut self) {
        let others = [&self.current, &self.retired, &self.killed].into_iter().flatten();
        let all = || self.waiting.values().chain(others.clone()).copied();
        all().for_each(kill);
        for pid in all() {
            let _ = rustix::io::retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
        }
    }
}

fn kill(pid: Pid) {
    // An unreaped child of ours can always be signalled.
    let _ = kill_process(pid, Signal::KILL);
}
