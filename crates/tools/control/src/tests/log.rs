//! Plans, and what the control plane may assume of the recorders. `quorum` checks the real ones, and `sim` runs them
//! under the control plane.
//!
//! Two recorders of each zone commit a tick, or decide a change. A recorder that was started ahead serves at once.
//! Any other needs both peers and two whole stores among the three, or a peer that serves and has written off the third.

use super::world::{Violation, World, trace};
use crate::host::Profile;
use deploy::change::Succession;
use std::collections::BTreeSet;

#[derive(Clone, Debug)]
pub struct Plan {
    pub id: u64,
    pub earlier: Vec<u64>,
    pub members: BTreeSet<u32>,
    pub retired: BTreeSet<u32>,
    /// No host has two seats.
    pub zones: Vec<[u32; 3]>,
}

pub fn recorder_name(zone: usize, seat: usize) -> String {
    format!("rec-{zone}{}", ["a", "b", "c"][seat])
}

impl Plan {
    pub fn first(hosts: u32, zones: u32) -> Self {
        let zones = (0..zones).map(|zone| [0, 1, 2].map(|seat| 3 * zone + seat)).collect();
        Self {
            id: 0,
            earlier: Vec::new(),
            members: (0..hosts).collect(),
            retired: BTreeSet::new(),
            zones,
        }
    }

    /// A host with a recorder is a neighbour of all others.
    pub fn profile(&self, host: u32) -> Profile {
        let seated = self.zones.as_flattened();
        let seat = seated.iter().position(|&it| it == host).map(|it| (it / 3, it % 3));
        let is_neighbour = |it: &u32| *it != host && (seat.is_some() || seated.contains(it));
        Profile {
            number: host,
            name: format!("h{host}"),
            plan: self.id,
            earlier_plans: self.earlier.clone(),
            seats: seat.iter().map(|&(zone, _)| (zone as u32, self.zones[zone])).collect(),
            recorders: seat
                .iter()
                .map(|&(zone, seat)| (recorder_name(zone, seat), zone as u32))
                .collect(),
            neighbours: self.members.iter().copied().filter(is_neighbour).collect(),
            ..Profile::default()
        }
    }
}

/// What has really happened. Only putting all hosts back undoes any of it.
#[derive(Clone, Default)]
pub struct History {
    pub decisions: Vec<Succession>,
    /// How many ticks the latest plan has saved.
    pub saved: u64,
    /// Each plan with each host whose recorder has saved a tick of that plan.
    pub has_served: BTreeSet<(u64, u32)>,
}

#[derive(Clone, Default)]
pub struct Store {
    pub plan: u64,
    pub is_whole: bool,
    pub ticks: u64,
    pub written_off: Option<u8>,
    pub successor: Option<Succession>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Recorder {
    #[default]
    Waiting,
    Starting,
    Serving,
    Hung,
    Ended,
}

impl World {
    pub fn latest_plan(&self) -> &Plan {
        &self.plans[self.history.decisions.last().map_or(0, |it| it.plan as usize)]
    }

    pub fn store(&mut self, host: u32) -> &mut Store {
        let machine = self.machine_mut(host);
        let name = machine.process.as_ref().unwrap().profile.recorders.keys().next().unwrap();
        machine.data.disks.get_mut(name).unwrap().store.as_mut().unwrap()
    }

    /// A recorder refuses a store of a plan that its host has never had.
    pub fn start_recorder(&mut self, host: u32, is_ahead: bool) {
        let machine = self.machine_mut(host);
        let process = machine.process.as_mut().unwrap();
        let (profile, plan) = (&process.profile, process.profile.plan);
        let Some(name) =
            profile.recorders.keys().next().filter(|_| process.recorder == Recorder::Waiting)
        else {
            return;
        };
        let disk = machine.data.disks.entry(name.clone()).or_default();
        let made_ahead = disk.made_ahead.remove(&plan);
        let is_founder = is_ahead && made_ahead.is_some();
        let own = disk.store.take().filter(|it| !profile.earlier_plans.contains(&it.plan));
        let store =
            disk.store.insert(made_ahead.or(own).unwrap_or(Store { plan, ..Store::default() }));
        if store.plan == plan {
            process.recorder = if is_founder { Recorder::Serving } else { Recorder::Starting };
        }
    }

    /// How a host's recorder of this plan looks to its peers.
    pub fn recorder(&self, host: u32, plan: u64) -> Recorder {
        let process = self.machine(host).process.as_ref().filter(|it| it.profile.plan == plan);
        process.filter(|_| !self.machine(host).is_cut_off).map_or(Recorder::Ended, |it| it.recorder)
    }

    fn serving(&self, zone: [u32; 3], plan: u64) -> Vec<u32> {
        zone.into_iter().filter(|&it| self.recorder(it, plan) == Recorder::Serving).collect()
    }

    /// The hosts whose recorders serve a plan, if each zone has two.
    pub fn quorum(&self, plan: u64) -> Option<Vec<u32>> {
        let zones = self.plans[plan as usize].zones.iter().map(|&it| self.serving(it, plan));
        zones
            .map(|it| (it.len() >= 2).then_some(it))
            .collect::<Option<Vec<_>>>()
            .map(|it| it.concat())
    }

    pub fn keep_logging(&mut self) {
        let processes = self.machines.iter().filter_map(|it| it.process.as_ref());
        for plan in BTreeSet::from_iter(processes.map(|it| it.profile.plan)) {
            self.plans[plan as usize].zones.clone().into_iter().for_each(|it| self.join(it, plan));
        }
        self.commit();
        self.after(90..110, Self::keep_logging);
    }

    fn join(&mut self, zone: [u32; 3], plan: u64) {
        let runs =
            |it: &u32| matches!(self.recorder(*it, plan), Recorder::Starting | Recorder::Serving);
        let (running, serving) =
            (Vec::from_iter(zone.into_iter().filter(runs)), self.serving(zone, plan));
        if running == serving {
            return;
        }
        let stores = Vec::from_iter(running.iter().map(|&it| self.store(it).clone()));
        if let Some(successor) = stores.iter().find_map(|it| it.successor.as_ref()) {
            return self.end_logs(&running, successor);
        }
        let absent = (0..3).find(|&seat| !running.contains(&zone[seat as usize]));
        let has_enough = absent.is_none()
            || !serving.is_empty() && stores.iter().all(|it| it.written_off == absent);
        if has_enough && stores.iter().filter(|it| it.is_whole).count() >= 2 {
            let ticks = stores.iter().map(|it| it.ticks).max().unwrap();
            trace!(self, "{running:?} serve plan {plan}");
            self.check(
                plan == self.latest_plan().id && ticks == self.history.saved,
                Violation::TickMadeAnew,
            );
            for host in running {
                *self.store(host) =
                    Store { plan, is_whole: true, ticks, written_off: absent, successor: None };
                self.process(host).recorder = Recorder::Serving;
            }
        }
    }

    /// A controller that is not held goes on, whatever the others do.
    pub fn commit(&mut self) {
        let (plan, saved) = (self.latest_plan().id, self.history.saved);
        let runs =
            |it: &u32| self.machine(*it).process.as_ref().is_some_and(|it| it.profile.plan == plan);
        let hosts =
            Vec::from_iter(self.hosts().filter(runs).filter(|&it| !self.machine(it).is_cut_off));
        let is_free = hosts.iter().any(|&it| self.limit(it).is_none_or(|it| it > saved));
        let Some(quorum) = self.quorum(plan).filter(|_| is_free) else { return };
        self.history.saved += 1;
        hosts.into_iter().for_each(|it| self.machine_mut(it).data.witness = Some(plan));
        let takeover = self.history.decisions.last().map(|it| it.takeover.reach);
        let takeover =
            takeover.filter(|&it| quorum.iter().any(|&host| self.machine(host).has_volume(it)));
        for host in quorum {
            self.history.has_served.insert((plan, host));
            self.store(host).ticks = saved + 1;
            self.machine_mut(host).data.disks.values_mut().next().unwrap().shelf.extend(takeover);
        }
    }

    /// Returns whether the recorders have decided on it.
    pub fn propose(&mut self, host: u32, succession: &Succession, tally: u64) -> bool {
        let plan = *self.plans[succession.plan as usize].earlier.last().unwrap();
        let Some(quorum) = self.quorum(plan).filter(|it| it.contains(&host)) else { return false };
        if quorum.iter().map(|&it| self.store(it).ticks).max() != Some(tally) {
            return false;
        }
        trace!(self, "{quorum:?} decide on {:?}", self.plans[succession.plan as usize]);
        self.check(plan == self.latest_plan().id, Violation::TwoDecisions);
        self.check(
            !self.coordinators.takeovers[succession.takeover.reach as usize].is_given_up,
            Violation::WrongOutcome,
        );
        self.history.decisions.push(succession.clone());
        self.history.saved = 0;
        self.end_logs(&quorum, succession);
        true
    }

    fn end_logs(&mut self, hosts: &[u32], succession: &Succession) {
        for &host in hosts {
            self.store(host).successor = Some(succession.clone());
            self.process(host).recorder = Recorder::Starting;
        }
    }
}
