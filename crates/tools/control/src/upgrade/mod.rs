//! The decisions of `lockstep upgrade`. docs/internals/upgrades.md explains them.
//!
//! The machine keeps nothing that a survey cannot tell it again, so an upgrade that was interrupted goes on when it
//! is given anew.

mod layout;
#[cfg(test)]
mod tests;

pub use layout::{Layout, Member};

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::time::Duration;
use deploy::upgrade::{Build, Builds, Look, Loss, Trouble, Vitals};
use quorum::Instance;

/// How long the deployment must be fully redundant before each step. In this time a returning driver's count of
/// trains is aligned, a linker finds its links, and an old leader's driver hears that its lamps are served.
pub const CALM: Duration = Duration::from_millis(1500);

/// Hosts, by number.
pub type Group = BTreeSet<u32>;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Whether all hosts restart at once, which stops the railway.
    pub is_stop: bool,
    /// Whether the operator has given a command that restarts a host's drivers.
    pub has_drivers: bool,
    /// How long a step may leave the deployment short of full redundancy.
    pub patience: Duration,
    /// That of the command itself.
    pub protocol: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Survey the deployment.
    Look,
    /// Have these instances lead their controllers, and keep the homes of any standbys among them away.
    HandOver(BTreeMap<u32, Instance>),
    RestartDrivers(Group),
    /// Have each host start again on this build.
    Restart(BTreeMap<u32, Build>),
    /// With what keeps the deployment from full redundancy or from its sensors, and has not held the upgrade up.
    Finish(Vec<String>),
    Halt(String),
}

/// The outcome of the last action.
pub enum Event {
    Looked(Look),
    Done,
    Failed(String),
}

pub struct Upgrade {
    layout: Layout,
    options: Options,
    /// The hosts that do not run their installed build yet, with that build.
    pending: BTreeMap<u32, Build>,
    group: Group,
    progress: Progress,
    /// Those of `pending` that have been told to restart.
    ordered: Group,
    /// Whether any host has been told to restart.
    has_restarted: bool,
    /// Each host as it was last seen.
    known: BTreeMap<u32, Vitals>,
    /// The hosts that have been part of a calm deployment since their start. A fall on any other may be an old one.
    settled: Group,
    /// The pending hosts as they were before the first step. Those of another protocol cannot be seen.
    before: BTreeMap<u32, Vitals>,
    /// What was wrong with those hosts then.
    old_troubles: Vec<Trouble>,
    last: Option<Action>,
    /// When the last action ended, or else the upgrade began.
    acted_at: Duration,
    calm_since: Option<Duration>,
}

/// Of the present group, or of the return home once there is none.
#[derive(Default)]
struct Progress {
    /// When it was first told to hand over, and when to restart. Either is tried again for as long as the patience lasts.
    first_hand_over: Option<Duration>,
    first_restart: Option<Duration>,
    has_restarted_drivers: bool,
    /// Whether every host has taken the last order to restart.
    is_restarting: bool,
    is_home: bool,
}

impl Upgrade {
    /// Refuses an upgrade that would drop a lamp or mix two protocols. `builds` has every host.
    pub fn new(
        layout: Layout,
        builds: &BTreeMap<u32, Builds>,
        options: Options,
        now: Duration,
    ) -> Result<Self, String> {
        let outdated = builds.iter().filter(|(_, it)| it.running != it.installed);
        let pending = BTreeMap::from_iter(outdated.map(|(&host, it)| (host, it.installed.clone())));
        for (&host, Builds { running, installed }) in builds {
            let (name, own) = (layout.name(host), options.protocol);
            if !options.is_stop && running.protocol != installed.protocol {
                return Err(format!(
                    "host {name} runs protocol {} and has protocol {} installed, which cannot run side by side; `--stop` restarts all hosts at once",
                    running.protocol, installed.protocol
                ));
            } else if installed.protocol != own {
                return Err(format!(
                    "host {name} has protocol {} installed, and this command speaks protocol {own}; install one protocol on all hosts, and give the command with that binary",
                    installed.protocol
                ));
            }
        }
        if !options.is_stop
            && let Some(why) = pending.keys().find_map(|&host| layout.why_indispensable(host))
        {
            return Err(format!("{why}; `--stop` accepts that, and restarts all hosts at once"));
        }
        Ok(Self {
            group: if options.is_stop { builds.keys().copied().collect() } else { Group::new() },
            layout,
            options,
            pending,
            progress: Progress::default(),
            ordered: Group::new(),
            has_restarted: false,
            known: BTreeMap::new(),
            settled: Group::new(),
            before: BTreeMap::new(),
            old_troubles: Vec::new(),
            last: None,
            acted_at: now,
            calm_since: None,
        })
    }

    /// The groups that are still to restart, in their order if no trouble changes that.
    pub fn groups(&self) -> Vec<Group> {
        let mut rest = Group::from_iter(self.pending.keys().copied());
        let next = || {
            let group = match self.options.is_stop {
                true => rest.clone(),
                false => self.layout.group(&rest, &Group::new()),
            };
            rest.retain(|it| !group.contains(it));
            (!group.is_empty()).then_some(group)
        };
        core::iter::from_fn(next).collect()
    }

    /// The first action is [`Action::Look`].
    pub fn step(&mut self, event: Event, now: Duration) -> Action {
        let action = match event {
            Event::Looked(look) => self.judge(&look, now).unwrap_or_else(Action::Halt),
            Event::Done => self.note_outcome(Ok(()), now),
            Event::Failed(cause) => self.note_outcome(Err(cause), now),
        };
        if action != Action::Look {
            self.last = Some(action.clone());
        }
        action
    }

    fn note_outcome(&mut self, outcome: Result<(), String>, now: Duration) -> Action {
        (self.acted_at, self.calm_since) = (now, None);
        let first = match self.last {
            Some(Action::HandOver(_)) => {
                self.progress.is_home = self.pending.is_empty() && outcome.is_ok();
                self.progress.first_hand_over
            }
            Some(Action::Restart(_)) => {
                self.progress.is_restarting = outcome.is_ok();
                self.progress.first_restart
            }
            _ => {
                // The command for the drivers may have taken any time.
                self.progress.first_hand_over = None;
                None
            }
        };
        match outcome {
            Err(cause) if first.is_none_or(|it| self.is_overdue(it, now)) => Action::Halt(cause),
            _ => Action::Look,
        }
    }

    fn is_overdue(&self, since: Duration, now: Duration) -> bool {
        now.saturating_sub(since) > self.options.patience
    }

    fn judge(&mut self, look: &Look, now: Duration) -> Result<Action, String> {
        if self.last.is_none() {
            self.remember(look);
        }
        look.hosts.iter().try_for_each(|(&host, vitals)| self.compare(host, vitals))?;
        if self.options.is_stop
            && let Some(action) = self.step_of_stop(now)
        {
            return Ok(action);
        }
        if self.last.is_none() && self.trouble(look).is_some() {
            self.choose_group(look);
        }
        if let Some(trouble) = self.trouble(look) {
            self.calm_since = None;
            return if self.is_overdue(self.acted_at, now) {
                Err(trouble)
            } else {
                Ok(Action::Look)
            };
        }
        if now.saturating_sub(*self.calm_since.get_or_insert(now)) < CALM {
            return Ok(Action::Look);
        }
        self.settled = look.hosts.keys().copied().collect();
        if !self.group.iter().any(|it| self.pending.contains_key(it)) {
            self.choose_group(look);
        }
        self.advance(look, now)
    }

    fn remember(&mut self, look: &Look) {
        self.before.clone_from(&look.hosts);
        self.before.retain(|host, it| self.pending.get(host).is_some_and(|new| *new != it.build));
        for trouble in &look.troubles {
            if trouble.hosts.iter().any(|it| self.before.contains_key(it)) && !self.is_old(trouble)
            {
                self.old_troubles.push(trouble.clone());
            }
        }
    }

    fn is_old(&self, Trouble { hosts, nodes, loss, .. }: &Trouble) -> bool {
        self.old_troubles.iter().any(|it| (it.loss, &it.nodes, &it.hosts) == (*loss, nodes, hosts))
    }

    /// Notes a host's vitals. Fails if they show a mishap since the upgrade's first step.
    fn compare(&mut self, host: u32, now: &Vitals) -> Result<(), String> {
        let was_sound =
            self.old_troubles.iter().all(|it| !it.hosts.contains(&host) || it.loss.is_of_field());
        let (is_watched, is_excused) =
            (self.last.is_some() && !self.options.is_stop, self.is_excused(host));
        let (name, mut before) = (self.layout.name(host), self.known.get(&host).cloned());
        if self.pending.get(&host) == Some(&now.build) {
            self.pending.remove(&host);
            self.settled.remove(&host);
            if self.ordered.remove(&host) {
                before = Some(Vitals { boot: now.boot, ..Vitals::default() });
            }
        }
        let before = before.unwrap_or_else(|| now.clone());
        // A count is lower for a moment while one of the host's instances has not reported.
        let falls = if before.boot == now.boot { now.falls.max(before.falls) } else { now.falls };
        self.known.insert(host, Vitals { falls, ..now.clone() });
        if !is_watched || is_excused && !was_sound {
            Ok(())
        } else if before.boot != now.boot && !is_excused {
            Err(format!("host {name} has started again unasked, on {}", now.build))
        } else if now.restarts > before.restarts && !is_excused {
            Err(format!("a node of host {name} has ended, and was started again"))
        } else if now.falls > before.falls && self.settled.contains(&host) {
            Err(format!("a lamp of host {name} has fallen"))
        } else {
            Ok(())
        }
    }

    /// The first group may be in trouble, so that a bad build can be taken back. Restarting it loses nothing more.
    fn is_excused(&self, host: u32) -> bool {
        let is_next = self.group.contains(&host) && self.pending.contains_key(&host);
        is_next && !self.has_restarted && !self.options.is_stop
    }

    /// What keeps the upgrade from its next step.
    fn trouble(&self, look: &Look) -> Option<String> {
        let found = look.troubles.iter().find(|it| self.holds_up(it, look));
        let silent = self.layout.hosts.keys().find(|it| !look.hosts.contains_key(it));
        let late = self.ordered.first().filter(|_| self.progress.is_restarting);
        let say = |&host: &u32, what| format!("host {} {what}", self.layout.name(host));
        found
            .map(|it| it.text.clone())
            .or_else(|| silent.map(|it| say(it, "does not answer")))
            .or_else(|| late.map(|it| say(it, "has not restarted")))
            .or_else(|| {
                self.host_without_its_drivers(look)
                    .map(|it| say(&it, "lacks a driver that it had before"))
            })
    }

    fn holds_up(&self, trouble: &Trouble, look: &Look) -> bool {
        let Trouble { hosts, loss, .. } = trouble;
        match (self.options.is_stop, loss) {
            (_, Loss::Sensors) | (false, Loss::Drivers) | (true, Loss::Margin) => false,
            // A link that leads out of the group may be the way to its successors.
            (false, Loss::Part)
                if !hosts.is_subset(&self.group) && self.layout.leads(&self.group, look) =>
            {
                true
            }
            (false, _) => !hosts.iter().any(|&host| self.is_excused(host)),
            (true, Loss::Service | Loss::Drivers) => true,
            (true, Loss::Part) => !self.is_old(trouble),
        }
    }

    /// After a stop, for a lamp that had several drivers. Otherwise each instance is compared with the other, which has kept its drivers.
    fn host_without_its_drivers(&self, look: &Look) -> Option<u32> {
        let has_lost = |(host, before): &(&u32, &Vitals)| {
            let mut lacks = look.hosts.get(host).into_iter().flat_map(|it| &it.lacks);
            lacks.any(|(controller, now)| {
                before.lacks.get(controller).is_some_and(|it| now.lamps > it.lamps)
            })
        };
        self.before.iter().filter(|_| self.options.is_stop).find(has_lost).map(|it| *it.0)
    }

    /// Hosts in trouble come first.
    fn choose_group(&mut self, look: &Look) {
        if self.options.is_stop {
            return;
        }
        let pending = Group::from_iter(self.pending.keys().copied());
        // A failed link or a stalled stream names a sound host too, so the troubles with the fewest hosts decide.
        let troubles = look.troubles.iter().filter(|it| !it.loss.is_of_field());
        let troubled = troubles.map(|it| &it.hosts & &pending);
        let fewest = troubled.clone().map(|it| it.len()).filter(|&it| it > 0).min();
        let urgent = troubled.filter(|it| Some(it.len()) == fewest).flatten().collect();
        let group = self.layout.group(&pending, &urgent);
        if group != self.group {
            (self.group, self.progress) = (group, Progress::default());
        }
    }

    /// A stop waits for nothing until the hosts and their drivers have restarted. No survey tells whether an earlier
    /// command has got as far as the drivers, so they restart even if no host does.
    fn step_of_stop(&mut self, now: Duration) -> Option<Action> {
        if self.pending.is_empty() {
            self.restart_drivers()
        } else {
            (!self.progress.is_restarting).then(|| self.restart(now))
        }
    }

    /// The deployment is calm.
    fn advance(&mut self, look: &Look, now: Duration) -> Result<Action, String> {
        let finish = || Action::Finish(look.troubles.iter().map(|it| it.text.clone()).collect());
        let is_redundant = look.troubles.iter().all(|it| it.loss.is_of_field());
        let goals = match self.pending.is_empty() {
            true if self.progress.is_home || !is_redundant => return Ok(finish()),
            true => self.layout.returning(look),
            false => self.layout.leaving(&self.group, look),
        };
        if !goals.is_empty() {
            let first = *self.progress.first_hand_over.get_or_insert(now);
            return match self.is_overdue(first, now) {
                true => {
                    Err("some leads have not stayed with the instances that were to take them"
                        .into())
                }
                false => Ok(Action::HandOver(goals)),
            };
        }
        if self.pending.is_empty() {
            return Ok(finish());
        }
        // Drivers go first, so that a host on its new build is known to have had its drivers restarted.
        Ok(self.restart_drivers().unwrap_or_else(|| self.restart(now)))
    }

    fn restart_drivers(&mut self) -> Option<Action> {
        let was_done = core::mem::replace(&mut self.progress.has_restarted_drivers, true);
        (self.options.has_drivers && !was_done && !self.group.is_empty())
            .then(|| Action::RestartDrivers(self.group.clone()))
    }

    fn restart(&mut self, now: Duration) -> Action {
        let mut builds = self.pending.clone();
        builds.retain(|host, _| self.group.contains(host));
        self.ordered.extend(builds.keys());
        self.progress.first_restart.get_or_insert(now);
        self.has_restarted = true;
        Action::Restart(builds)
    }
}
