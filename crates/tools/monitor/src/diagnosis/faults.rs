//! What is wrong with nodes, links and zones, before any wait is followed.
//!
//! A path is blamed whichever way it is broken: values need it one way, acknowledgements the other.

use super::slowness::{has_hung_disk, slow_disks};
use super::{Cause, LONG_WAIT, NOTICEABLE_WAIT};
use crate::survey::Survey;
use deploy::Role;
use deploy::api::Presence;
use std::collections::{BTreeMap, BTreeSet};

/// A medium hears from each of its peers at least 25 times a second.
const LINK_SILENCE_MS: u64 = 400;

pub struct Faults<'a> {
    survey: &'a Survey,
    /// Each node's own fault.
    own: Vec<Option<Cause>>,
    /// Each segment's medium.
    media: BTreeMap<u32, usize>,
    /// By the two segments, the lesser first.
    links: BTreeMap<(u32, u32), Cause>,
    zones: Vec<[usize; 3]>,
    feeders: Vec<usize>,
}

impl<'a> Faults<'a> {
    pub fn new(survey: &'a Survey) -> Self {
        let manifest = &survey.manifest;
        let media = manifest.nodes.iter().zip(0..).filter(|(node, _)| node.role == Role::Medium);
        let find = |service: &deploy::Service| survey.node_named(&service.name);
        let alive: Vec<bool> = (0..manifest.hosts).map(|host| shows_life(survey, host)).collect();
        let mut faults = Self {
            survey,
            own: (0..manifest.nodes.len()).map(|node| own_fault(survey, &alive, node)).collect(),
            media: media.map(|(node, at)| (node.segment, at)).collect(),
            links: BTreeMap::new(),
            zones: manifest.zones.iter().map(|seats| seats.each_ref().map(find)).collect(),
            feeders: manifest.feeders.iter().map(find).collect(),
        };
        faults.find_silent_links();
        faults.find_starved_hosts();
        faults.find_unfit_standbys();
        faults
    }

    /// A standby needs two recorders. A standby that has missed an election does not hear them. It
    /// also needs the drivers that its leader has.
    fn find_unfit_standbys(&mut self) {
        let latest = |node: usize| self.survey.health[node].as_ref().map(|it| it.summary.latest);
        for standby in &self.survey.manifest.standbys {
            let (leader, node) = (standby.controller as usize, standby.node as usize);
            let zone = self.survey.manifest.nodes[leader].zone;
            let seats = zone.into_iter().flat_map(|zone| self.zones[zone as usize]);
            let unreached = seats.filter(|&seat| self.of_path(node, seat).is_some()).count();
            let is_behind = latest(node).is_some_and(|own| Some(own) < latest(leader));
            if self.own[node].is_none() && (unreached >= 2 || is_behind) {
                self.own[node] = Some(Cause::Deaf(node));
            }
            if self.own[node].is_none()
                && latest(node).and(latest(leader)).is_some()
                && self.survey.summary_of(node).lacks_driver_of(&self.survey.summary_of(leader))
            {
                self.own[node] = Some(Cause::Undriven { node, leader });
            }
        }
    }

    pub fn is_cut_off(&self, standby: usize) -> bool {
        matches!(self.own[standby], Some(Cause::CutOff(_) | Cause::Deaf(_)))
    }

    /// Whether a standby could take over now. None if it has not reported, and has no known fault.
    pub fn is_ready(&self, standby: usize) -> Option<bool> {
        if self.own[standby].is_some() { Some(false) } else { self.survey.is_up(standby) }
    }

    /// The standbys that could not take over now.
    pub fn lost_standbys(&self) -> impl Iterator<Item = usize> {
        let standbys = self.survey.manifest.standbys.iter().map(|it| it.node as usize);
        standbys.filter(|&node| self.own[node].is_some())
    }

    /// By zone, the recorders that cannot store now.
    pub fn lost_recorders(&self) -> impl Iterator<Item = Vec<usize>> {
        let is_lost = |&seat: &usize| {
            let medium = self.media[&self.survey.manifest.nodes[seat].segment];
            self.own[seat].as_ref().is_some_and(|it| *it != Cause::Mute(seat))
                || self.own[medium].is_some()
        };
        self.zones.iter().map(move |seats| seats.iter().copied().filter(is_lost).collect())
    }

    /// Several controllers that stop triggering beside a late medium are one fault.
    fn find_starved_hosts(&mut self) {
        let mut hung = BTreeMap::<u32, Vec<usize>>::new();
        for (node, it) in self.survey.manifest.nodes.iter().enumerate() {
            if self.own[node] == Some(Cause::Hung(node)) && it.role == Role::Controller {
                hung.entry(it.segment).or_default().push(node);
            }
        }
        for (segment, nodes) in hung.into_iter().filter(|it| it.1.len() > 1) {
            if super::slowness::is_late(self.survey, segment) {
                let host = self.survey.manifest.nodes[nodes[0]].host;
                nodes.into_iter().for_each(|node| self.own[node] = Some(Cause::BusyHost(host)));
            }
        }
    }

    /// A medium with several peers and no working link is cut off, which is one fault, not many.
    fn find_silent_links(&mut self) {
        let is_sound = |segment: u32| self.own[self.media[&segment]].is_none();
        let (mut all, mut silent) = (BTreeSet::new(), BTreeSet::new());
        for (&segment, report) in self.survey.media.iter().filter(|it| is_sound(*it.0)) {
            for (&peer, &silence) in report.silent_ms.iter().filter(|it| is_sound(*it.0)) {
                all.insert(pair(segment, peer));
                silent.extend(is_silent(silence).then_some(pair(segment, peer)));
            }
        }
        let count = |links: &BTreeSet<(u32, u32)>, segment| {
            links.iter().filter(|link| link.0 == segment || link.1 == segment).count()
        };
        let is_isolated = |&segment: &u32| {
            let broken = count(&silent, segment);
            broken > 1 && broken == count(&all, segment)
        };
        for &(a, b) in &silent {
            match [a, b].into_iter().find(is_isolated).map(|segment| self.media[&segment]) {
                Some(medium) => self.own[medium] = Some(Cause::CutOff(medium)),
                None => {
                    self.links.insert((a, b), Cause::LinkDown(self.media[&a], self.media[&b]));
                }
            }
        }
    }

    /// Every fault, whether or not a stream waits on it, but for those of standbys. One may come
    /// several times.
    pub fn all(&self) -> impl Iterator<Item = &Cause> {
        let nodes = self.survey.manifest.nodes.iter().zip(&self.own);
        let nodes = nodes.filter(|(node, _)| node.role != Role::Standby);
        nodes.filter_map(|(_, fault)| fault.as_ref()).chain(self.links.values())
    }

    pub fn of_node(&self, node: usize) -> Option<&Cause> {
        self.own[node].as_ref()
    }

    /// What keeps a controller from running and saving, whatever its buffers say. A start comes
    /// last, as a lack of recorders is what makes one slow.
    pub fn of_controller(&self, controller: usize) -> Option<Cause> {
        let own = self.own[controller].clone();
        let hard = own.clone().filter(|fault| !matches!(fault, Cause::Starting(_)));
        hard.or_else(|| self.of_log(controller)).or(own)
    }

    fn of_log(&self, controller: usize) -> Option<Cause> {
        let zone = self.survey.manifest.nodes[controller].zone?;
        let reach =
            |&seat: &usize| self.own[seat].clone().or_else(|| self.of_path(controller, seat));
        let mut because: Vec<Cause> = self.zones[zone as usize].iter().filter_map(reach).collect();
        // A recorder that is slow to answer a client may well commit, which its controllers know.
        let silence = self.survey.health[controller].as_ref().map(|it| it.summary.log_silence);
        because.retain(|it| match it {
            Cause::Mute(_) => silence >= Some(LONG_WAIT),
            Cause::HostSilent(_) => silence.is_none_or(|it| it >= NOTICEABLE_WAIT),
            _ => true,
        });
        if because.len() < 2 {
            let cause =
                || slow_disks(self.survey, zone).unwrap_or(Cause::NoQuorum { zone, because });
            return (silence >= Some(LONG_WAIT)).then(cause);
        }
        // One fault that takes two recorders away is the cause by itself.
        because.sort();
        match because.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Some(pair[0].clone()),
            None => Some(Cause::NoQuorum { zone, because }),
        }
    }

    /// What keeps a controller from its feeder's offers.
    pub fn of_input(&self, input: u32) -> Option<Cause> {
        let input = &self.survey.manifest.inputs[input as usize];
        let feeder = self.feeders[input.feeder as usize];
        self.own[feeder].clone().or_else(|| self.of_path(input.controller as usize, feeder))
    }

    /// What keeps the media from carrying cells between two nodes.
    pub fn of_path(&self, from: usize, to: usize) -> Option<Cause> {
        let [a, b] = [from, to].map(|node| self.survey.manifest.nodes[node].segment);
        let of_medium = |segment| {
            let fault = self.own[self.media[&segment]].as_ref();
            fault.filter(|fault| a != b || !matches!(fault, Cause::CutOff(_)))
        };
        of_medium(a).or_else(|| of_medium(b)).or_else(|| self.links.get(&pair(a, b))).cloned()
    }
}

fn pair(a: u32, b: u32) -> (u32, u32) {
    (a.min(b), a.max(b))
}

fn is_silent(silence_ms: Option<u64>) -> bool {
    silence_ms.is_none_or(|ms| ms > LINK_SILENCE_MS)
}

pub fn presence(survey: &Survey, host: u32) -> Presence {
    let it = &survey.hosts[host as usize];
    match it.answer {
        Ok(_) if it.faults.why_faulty().is_some() => Presence::Faulty,
        Ok(_) => Presence::Sound,
        Err(_) if shows_life(survey, host) => Presence::OutOfReach,
        Err(_) => Presence::Silent,
    }
}

/// Whether a host's recorders answer, its media are heard, or its streams move. Nodes outlive a paused supervisor.
fn shows_life(survey: &Survey, host: u32) -> bool {
    let manifest = &survey.manifest;
    let mut answered = survey.saved.recorders.iter();
    let mut segments =
        manifest.nodes.iter().filter(|it| it.host == host && it.role == Role::Medium);
    let is_heard = |medium: &deploy::Node| {
        let listens = |segment| {
            let now = &survey.nodes[survey.medium_of(segment)];
            now.pid.is_some() && !now.paused
        };
        // An idle link has nothing to wait for, so it takes nearly all that listen to vouch for a medium.
        let silences = survey.media.values().filter_map(|report| {
            report.silent_ms.get(&medium.segment).filter(|_| listens(report.segment))
        });
        4 * silences.clone().filter(|&&ms| is_silent(ms)).count() < silences.count()
    };
    let is_led_here =
        |stream: usize| manifest.nodes[manifest.streams[stream].controller as usize].host == host;
    survey.hosts[host as usize].answer.is_ok()
        || survey
            .saved
            .has_moved
            .iter()
            .any(|(&stream, &has_moved)| has_moved && is_led_here(stream))
        || answered
            .any(|it| manifest.zones[it.zone as usize][it.seat as usize].endpoint.host == host)
        || segments.any(is_heard)
}

fn own_fault(survey: &Survey, alive: &[bool], node: usize) -> Option<Cause> {
    let (&deploy::Node { host, role, .. }, now) =
        (&survey.manifest.nodes[node], &survey.nodes[node]);
    if survey.hosts[host as usize].answer.is_err() {
        return (!alive[host as usize]).then_some(Cause::HostSilent(host));
    }
    let is_starting = || match role {
        Role::Controller => !survey.health[node].as_ref().is_some_and(|it| it.summary.running),
        Role::Standby => !survey.health[node].as_ref().is_some_and(|it| it.summary.stands_by),
        Role::Recorder => survey.why_starting(node).is_some(),
        Role::Medium | Role::Feeder => false,
    };
    Some(match now.pid {
        // In the first second of a run, most nodes are still to be started.
        None if now.last_exit.is_none() => Cause::Starting(node),
        None => Cause::Down(node),
        _ if now.paused => Cause::Paused(node),
        _ if now.cut => Cause::CutOff(node),
        _ if survey.hung.get(node) == Some(&true) => Cause::Hung(node),
        _ if role == Role::Recorder && has_hung_disk(survey, node) => Cause::HungDisk(node),
        _ if survey.saved.mute.iter().any(|it| it == survey.name(node)) => Cause::Mute(node),
        _ => is_starting().then_some(Cause::Starting(node))?,
    })
}
