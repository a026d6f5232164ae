//! Where a dead host's recorders and standbys go. Hosts are named by their places in the arrangement.

use super::Repair;
use crate::Arrangement;
use deploy::api::Presence;
use planner::topology::{SEATS, Segment, Topology};
use std::collections::{BTreeMap, BTreeSet};
use trace::counted;

pub(super) struct Moves<'a> {
    next: Arrangement,
    wired: &'a BTreeSet<u32>,
    /// The spares that answer and hold nothing.
    free: Vec<u32>,
    /// As in the warden.
    blame: &'a BTreeMap<u32, u32>,
    moves: Vec<String>,
    spares: BTreeSet<u32>,
}

fn host_of(topology: &Topology, segment: u32) -> u32 {
    topology.segments[segment as usize].host
}

/// The zone and the seat of each of a host's recorders.
fn seats_on(topology: &Topology, host: u32) -> Vec<(usize, usize)> {
    let all = (0..topology.seats.len()).flat_map(|zone| (0..SEATS).map(move |seat| (zone, seat)));
    all.filter(|&(zone, seat)| host_of(topology, topology.seats[zone][seat]) == host).collect()
}

/// The segments whose controllers have an instance on a host.
fn pairs_on(topology: &Topology, host: u32) -> Vec<usize> {
    let is_there = |&at: &usize| {
        let Segment { host: home, controllers, .. } = &topology.segments[at];
        let standby = topology.standbys[at].map(|it| host_of(topology, it));
        !controllers.is_empty() && (*home == host || standby == Some(host))
    };
    (0..topology.segments.len()).filter(is_there).collect()
}

/// The alarm for a silent host.
pub(super) fn loss(Arrangement { hosts, topology, .. }: &Arrangement, host: u32) -> Option<String> {
    let pairs = pairs_on(topology, host).into_iter();
    let instances = pairs.map(|it| topology.segments[it].controllers.len()).sum();
    let (recorders, name) = (seats_on(topology, host).len(), &hosts.hosts[host as usize].name);
    let [recorders_text, instances_text] =
        [counted(recorders, "recorder"), counted(instances, "instance")];
    (recorders + instances > 0).then(|| {
        format!("host {name} is silent, with {recorders_text} and {instances_text} of controllers")
    })
}

fn is_free(arrangement: &Arrangement, host: u32) -> bool {
    arrangement.hosts.hosts[host as usize].is_spare && loss(arrangement, host).is_none()
}

/// A controller that runs nowhere. Its streams stand still, and a person must decide how they go on.
pub(super) fn stalled<'a>(running: &'a Arrangement, roll: &[Presence]) -> Option<&'a str> {
    let topology = &running.topology;
    let answers = |segment: u32| roll[host_of(topology, segment) as usize].answers();
    let runs = |home: u32| answers(home) || topology.standbys[home as usize].is_some_and(answers);
    let controller = topology.segment_of.iter().position(|&it| !runs(it))?;
    Some(&running.controllers[controller])
}

impl<'a> Moves<'a> {
    pub fn new(
        running: &Arrangement,
        wired: &'a BTreeSet<u32>,
        roll: &[Presence],
        blame: &'a BTreeMap<u32, u32>,
    ) -> Self {
        let sound = (0..roll.len() as u32).filter(|&it| roll[it as usize] == Presence::Sound);
        let free = sound.filter(|&it| is_free(running, it)).collect();
        Self {
            next: running.clone(),
            wired,
            free,
            blame,
            moves: Vec::new(),
            spares: BTreeSet::new(),
        }
    }

    pub fn spares(&self) -> Vec<String> {
        self.free.iter().map(|&it| self.name(it).into()).collect()
    }

    /// Moves what it can from a dead host, and raises an alarm for the rest. A spare has room for one host's load, so it
    /// serves no second.
    pub fn relieve(&mut self, dead: u32, alarms: &mut BTreeSet<String>) {
        let mut taken = Vec::new();
        for place in seats_on(&self.next.topology, dead) {
            alarms.extend(self.move_recorder(dead, place, &mut taken).err());
        }
        for home in pairs_on(&self.next.topology, dead) {
            let wired = self.next.topology.segments[home].controllers.iter();
            if let Some(&first) = wired.into_iter().find(|it| self.wired.contains(it)) {
                let (name, dead) = (&self.next.controllers[first as usize], self.name(dead));
                alarms.insert(format!(
                    "controllers such as {name} are wired to host {dead}, so only `replace` gives them a standby"
                ));
            }
            alarms.extend(self.move_standbys(dead, home, &mut taken).err());
        }
        self.free.retain(|it| !taken.contains(it));
        // It must relay nothing. If it comes back and holds nothing, it is a spare in its turn.
        self.next.hosts.hosts[dead as usize].is_spare = true;
        taken.into_iter().for_each(|it| self.next.hosts.hosts[it as usize].is_spare = false);
    }

    pub fn finish(self) -> Option<Repair> {
        (!self.moves.is_empty()).then_some(Repair {
            arrangement: self.next,
            moves: self.moves,
            spares: self.spares,
        })
    }

    fn move_recorder(
        &mut self,
        dead: u32,
        (zone, seat): (usize, usize),
        taken: &mut Vec<u32>,
    ) -> Result<(), String> {
        let topology = &self.next.topology;
        let others = (0..SEATS).filter(|&it| it != seat);
        let others = Vec::from_iter(others.map(|it| host_of(topology, topology.seats[zone][it])));
        let what = format!("a recorder of zone {zone}");
        self.next.topology.seats[zone][seat] =
            self.take_spare((dead, &what), &others, true, taken)?;
        Ok(())
    }

    /// The instances that run stay where they are, and that becomes their home, even if their standbys cannot move. A new
    /// plan waits for a dead home for longer than its lamps last.
    fn move_standbys(
        &mut self,
        dead: u32,
        home: usize,
        taken: &mut Vec<u32>,
    ) -> Result<(), String> {
        let topology = &self.next.topology;
        let Segment { host, zone, ref controllers } = topology.segments[home];
        let standby = topology.standbys[home].map(|it| host_of(topology, it));
        let survivor = standby.into_iter().chain([host]).find(|&it| it != dead);
        let (wired, unwired): (Vec<u32>, _) =
            controllers.iter().partition(|it| self.wired.contains(it));
        let Some(survivor) = survivor else { return Ok(()) };
        let left = topology.standbys[home].filter(|_| host != dead).unwrap_or(home as u32);
        let (all, what) = (controllers.clone(), counted(unwired.len(), "standby"));
        let what = format!("{what} for host {}", self.name(survivor));
        let spare = (!unwired.is_empty())
            .then(|| self.take_spare((dead, &what), &[survivor], false, taken))
            .transpose();
        let groups = match spare {
            Ok(Some(spare)) => vec![(wired, left), (unwired, spare)],
            _ => vec![(all, left)],
        };

        let Topology { segments, segment_of, standbys, .. } = &mut self.next.topology;
        let mut groups = groups.into_iter().filter(|it| !it.0.is_empty());
        segments[home].controllers.clear();
        if survivor == host
            && let Some((controllers, standby)) = groups.next()
        {
            (segments[home].controllers, standbys[home]) = (controllers, Some(standby));
        }
        for (controllers, standby) in groups {
            controllers.iter().for_each(|&it| segment_of[it as usize] = segments.len() as u32);
            segments.push(Segment { host: survivor, zone, controllers });
            standbys.push(Some(standby));
        }
        spare.map(drop)
    }

    /// Gives a segment of a spare that shares a domain with none of the `partners`.
    fn take_spare(
        &mut self,
        (dead, what): (u32, &str),
        partners: &[u32],
        needs_disk: bool,
        taken: &mut Vec<u32>,
    ) -> Result<u32, String> {
        let host = |it: u32| &self.next.hosts.hosts[it as usize];
        let is_fit = |&spare: &u32| {
            partners.iter().all(|&it| host(it).domain != host(spare).domain)
                && (!needs_disk || host(spare).disk_mb_s > 0.0)
        };
        // The plan's delays stay the same in the dead host's domain.
        let rank = |&it: &u32| {
            let blame = self.blame.get(&self.next.numbers[it as usize]);
            (!taken.contains(&it), blame, host(it).domain != host(dead).domain)
        };
        let Some(spare) = self.free.iter().copied().filter(is_fit).min_by_key(rank) else {
            let partners = Vec::from_iter(partners.iter().map(|&it| self.name(it))).join(" and ");
            return Err(format!(
                "no spare can take {what} from host {}: it needs a free spare in another domain than {partners}",
                self.name(dead)
            ));
        };
        taken.push(spare);
        self.spares.insert(self.next.numbers[spare as usize]);
        self.moves.push(format!("{what}, from {} to {}", self.name(dead), self.name(spare)));
        let segment = self.next.topology.segments.iter().position(|it| it.host == spare);
        Ok(segment.expect("every host has a segment") as u32)
    }

    fn name(&self, host: u32) -> &str {
        &self.next.hosts.hosts[host as usize].name
    }
}
