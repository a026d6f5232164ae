//! When a host hands its leads to a *partner*, which is a host that has their other instances.
//!
//! | It leaves if | After |
//! |---|---|
//! | its [strain](Strain::cost_us) is over the partner's | the time in which that excess adds up to the [`PRICE`] of a handover |
//! | a hypervisor [takes far more](Strain::threat_us) of its time than of the partner's | the same |
//! | a link that its leaders need has a fault, and the partner has none to that host | a second, or two at the end with the lower number |
//! | such a link has just fallen silent | one look |
//!
//! It never leaves for a partner that would be held up itself. While the reason lasts its homes are kept away, and
//! [homing](protocol::homing) then brings them back. The leaders only resign, so the recorders still elect, and no
//! decision here bears on a value. journal/leaving-a-strained-host.md has the figures.

mod needs;
#[cfg(test)]
mod tests;
mod view;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;
use deploy::share::Share;
use needs::{Group, Paired};
use node::medium::{Panel, Report, Strain};
use port::NodeId;
use protocol::health::Health;
use view::View;

/// The time between two looks. A calm host takes twice as long.
pub const PERIOD: Duration = Duration::from_millis(50);

/// A host leaves once its excess over a partner adds up to so many microseconds for a millisecond each.
/// A gross strain takes about a second, a full host two, and 4 ms take eight.
const PRICE: i64 = 16_000_000;
/// An excess that counts for nothing, in microseconds.
const MARGIN_US: i64 = 2_000;
/// How long a fault must last.
const TURN: Duration = Duration::from_secs(1);
/// A partner's room takes so long to show its guests.
const RESTING: Duration = Duration::from_secs(2);
/// A fault that has not shown for so long has ended.
const BREAK: Duration = Duration::from_millis(400);
/// A link whose receipt is overdue by so many milliseconds has just fallen silent. A longer silence may be that of a
/// host which is coming back, and whose links wake one by one.
const JUST_SILENT: core::ops::Range<u32> = 120..600;
/// How long a link must have had its fault before a faulty machine is the better place.
const LAST_RESORT: Duration = Duration::from_secs(6);
/// The least time for which a departure keeps the homes away, after its reason has ended.
const HOLD: Duration = Duration::from_secs(5);
/// A host that has left for its strain stays away so long, unless its partner fares worse. Without leads it looks sound.
const STAY: Duration = Duration::from_secs(120);
/// The waits double with each departure, up to so many times, until there has been none for [`LASTING`].
const MOST_DOUBLINGS: u32 = 6;
const LASTING: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// By how much the host's cells are late.
    Strain { late_us: u32 },
    /// Its nodes have to rest.
    Full,
    /// A hypervisor takes so many hundredths of its time.
    Stolen { percent: u8 },
    /// The link to this host.
    Link { host: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// These leaders are to resign.
    Leave { leaders: Vec<NodeId>, partner: u32, reason: Reason },
    /// Whether these homes are to refrain from asking for their leads.
    KeepAway { homes: Vec<NodeId>, is_away: bool },
}

/// One host's part.
pub struct Steward {
    host: u32,
    hosts_of_segments: BTreeMap<u32, u32>,
    partners: BTreeMap<u32, (Vec<Paired>, Standing)>,
    /// The media's time at the last look.
    now: Duration,
    trusted_until: Duration,
    is_calm: bool,
}

/// How things stand between a host and one partner.
#[derive(Default)]
struct Standing {
    /// Whether this host has left for its strain, and still keeps its homes away.
    is_relieved: bool,
    /// What this host's excess over the partner has added up to, and the partner's over this host. Neither exceeds the [`PRICE`].
    debts: [i64; 2],
    observed_at: Duration,
    /// For each host whose link has a fault that the partner avoids: when that was first and last seen.
    faults: BTreeMap<u32, (Duration, Duration)>,
    /// The host whose link it has left for, and when that fault was last seen.
    left_for: Option<(u32, Duration)>,
    is_away: bool,
    /// When it last had leaders resign, and how often it has lately gone away.
    left_at: Option<Duration>,
    departures: u32,
}

impl Steward {
    /// None if no instance here has its other instance on another host.
    pub fn new(share: &Share) -> Option<Self> {
        let partners = needs::by_partner(share).into_iter();
        let steward = Self {
            host: share.host,
            hosts_of_segments: needs::hosts_of_segments(share),
            partners: partners.map(|(host, all)| (host, (all, Standing::default()))).collect(),
            now: Duration::ZERO,
            trusted_until: Duration::ZERO,
            is_calm: false,
        };
        (!steward.partners.is_empty()).then_some(steward)
    }

    /// An operator gives this host leads. For ten minutes, only a gross strain or a link's fault takes them away again.
    pub fn trust(&mut self) {
        self.trusted_until = self.now + LASTING;
        self.partners.values_mut().for_each(|it| (it.1.is_relieved, it.1.debts) = (false, [0; 2]));
    }

    /// The time until the next look.
    pub fn period(&self) -> Duration {
        if self.is_calm { 2 * PERIOD } else { PERIOD }
    }

    /// Reads the links only if the next [look](Self::look) may have a use for them, which spares a calm host most of its work.
    pub fn read<'a>(&self, panels: impl Iterator<Item = &'a Panel> + Clone) -> Vec<Report> {
        let summaries = Vec::from_iter(panels.clone().map(Panel::summary));
        let is_relieved = self.partners.values().any(|it| it.1.is_relieved);
        match !is_relieved && summaries.iter().all(is_calm) {
            true => summaries,
            false => panels.map(Panel::report).collect(),
        }
    }

    /// Once in a [period](Self::period), with the reports of all the host's media. `health` is called only if leads may move.
    pub fn look(
        &mut self,
        media: &[Report],
        mut health: impl FnMut(NodeId) -> Option<Health>,
    ) -> Vec<Order> {
        // By the media's clock, a report that stands still proves nothing twice.
        let now = Duration::from_nanos(media.iter().map(|it| it.at_ns).min().unwrap_or(0));
        (self.now, self.is_calm) = (self.now.max(now), media.iter().all(is_calm));
        let (view, mut orders) =
            (View::new(media, (self.host, &self.hosts_of_segments)), Vec::new());
        for (&partner, (instances, standing)) in &mut self.partners {
            let look = Look { now: self.now, view: &view, host: self.host, partner };
            let is_shared = || {
                instances.iter().any(|it| health(it.node).is_some_and(|it| it.summary.stands_by))
            };
            standing.observe(&look, self.now < self.trusted_until, is_shared);
            orders.extend(standing.leave(&look, instances, &mut health));
            let is_away = standing.is_relieved || standing.left_for.is_some();
            if core::mem::replace(&mut standing.is_away, is_away) != is_away {
                let homes = instances.iter().map(|it| it.node).filter(|it| !it.is_standby());
                orders.push(Order::KeepAway { homes: homes.collect(), is_away });
            }
        }
        orders
    }
}

fn is_calm(medium: &Report) -> bool {
    medium.load.is_calm() && medium.strain.threat_us(Strain::default()) == 0
}

struct Look<'a> {
    now: Duration,
    view: &'a View,
    host: u32,
    partner: u32,
}

impl Look<'_> {
    /// Whether the group would meet a fault on the partner that it does not have here.
    fn would_hold_up(&self, group: &Group) -> bool {
        let Self { view, partner, .. } = self;
        let is_faulty_there =
            |host| view.peers.get(partner).is_some_and(|it| it.faults.contains(&host));
        group.is_held_up_by(|host| match host == self.host {
            true => view.faults.contains_key(partner),
            false => is_faulty_there(host) && !view.faults.contains_key(&host),
        })
    }
}

impl Standing {
    /// The pair `is_shared` while both hosts lead. Readers then wait for the stalls of both, so a small excess counts. A host
    /// with no leads seems sounder than it would be with them.
    fn observe(
        &mut self,
        &Look { now, view, partner, .. }: &Look,
        is_trusted: bool,
        is_shared: impl FnOnce() -> bool,
    ) {
        let own = view.own;
        let other = view.peers.get(&partner).and_then(|it| it.strain).unwrap_or(own);
        let excess = |one: Strain, it: Strain, quarters: i64| {
            let cost_us = |one: Strain, it| i64::from(one.cost_us() + one.threat_us(it));
            cost_us(one, it) - quarters * cost_us(it, one) / 4 - MARGIN_US
        };
        let own_excess = match excess(own, other, 5) {
            _ if is_trusted => own.gross_excess_us(other),
            small if small <= 0 || is_shared() => small,
            _ => excess(own, other, 8),
        };
        // After a stall of its own, it first waits to hear whether its leaders still lead.
        let ms = (now - core::mem::replace(&mut self.observed_at, now)).min(2 * PERIOD).as_millis()
            as i64;
        let sides = [(own_excess, other), (excess(other, own, 8), own)];
        for (debt, (excess, to)) in self.debts.iter_mut().zip(sides) {
            *debt = if to.is_full { 0 } else { (*debt + excess * ms).clamp(0, PRICE) };
        }
        let is_sound = !own.is_strained() && own.threat_us(other) == 0;
        let has_stayed = self.has_waited(now, STAY) && is_sound;
        let must_help = self.debts[1] == PRICE && self.has_waited(now, HOLD);
        self.is_relieved &= !(own.room() > 0 && (has_stayed || must_help));
        self.faults.retain(|_, it| now < it.1 + BREAK);
        for &host in view.faults.keys().filter(|&&it| view.is_avoided(it, partner)) {
            self.faults.entry(host).or_insert((now, now)).1 = now;
        }
        let seen = |(host, at)| (host, self.faults.get(&host).map_or(at, |it| it.1));
        self.left_for = self.left_for.map(seen).filter(|it| now < it.1 + HOLD);
        if self.left_at.is_some_and(|it| now >= it + LASTING) {
            self.departures = 0;
        }
    }

    fn has_waited(&self, now: Duration, wait: Duration) -> bool {
        let doublings = self.departures.saturating_sub(1).min(MOST_DOUBLINGS);
        self.left_at.is_none_or(|it| now >= it + wait * (1 << doublings))
    }

    /// The hosts whose links are reason enough by now, each with how long it has been so. The two ends of a link
    /// cannot talk, so they take turns. At a cut both go at once, unless each would go to the other.
    fn due_faults(&self, &Look { now, view, host, partner }: &Look) -> BTreeMap<u32, Duration> {
        let due = self.faults.iter().filter(|(_, it)| it.1 == now).filter_map(|(&other, it)| {
            let is_just_silent = JUST_SILENT.contains(&view.faults.get(&other)?.overdue_ms);
            // A strained host's stalls look like faults of its links, and would come with the leads.
            let hosts = [other, partner].map(|it| view.peers.get(&it).and_then(|it| it.strain));
            let strains = || hosts.into_iter().flatten().chain([view.own]);
            let wait = match (is_just_silent && !strains().any(Strain::is_strained), host > other) {
                _ if strains().any(|it| it.is_full) => 2 * RESTING,
                (true, is_first) if is_first || other != partner => PERIOD / 2,
                (true, _) | (false, true) => TURN,
                (false, false) => 2 * TURN,
            };
            Some((other, now - it.0)).filter(|it| it.1 >= wait)
        });
        due.collect()
    }

    fn leave(
        &mut self,
        look @ &Look { now, partner, view, .. }: &Look,
        instances: &[Paired],
        health: &mut impl FnMut(NodeId) -> Option<Health>,
    ) -> Option<Order> {
        self.has_waited(now, TURN).then_some(())?;
        // A host that is grossly late with time to spare is not late for its work, so more work does not make its partner so.
        let takes_all = view.own.is_gross() && !view.own.is_full;
        let is_worse = self.debts[0] == PRICE && (takes_all || self.has_waited(now, RESTING));
        let faults = self.due_faults(look);
        if !is_worse && faults.is_empty() {
            return None;
        }
        let is_last_resort = faults.values().any(|&it| it >= LAST_RESORT);
        let (mut elsewhere, mut has_guest) = (BTreeMap::new(), false);
        // A successor that lacks a driver would latch safe values, as if trains had come.
        let leaders = instances.iter().filter_map(|it| {
            let Health { summary, other, .. } = health(it.node)?;
            elsewhere.extend(summary.stands_by.then_some((it.controller, partner)));
            has_guest |= summary.running && other.is_away;
            let is_fit =
                !other.lacks_more && !other.is_away && (is_last_resort || !other.is_faulty);
            (summary.running && summary.hold.is_none() && is_fit).then_some((it, other.moved))
        });
        let mut group = Group(leaders.collect(), elsewhere);
        let is_for_link = group.is_held_up_by(|it| faults.contains_key(&it));
        // The partner has come here. If this host left too, each would keep the other's leads for as long as the fault lasts.
        if has_guest && faults.contains_key(&partner) {
            return None;
        }
        (is_worse || is_for_link).then_some(())?;
        // The partner's own leads return first.
        if !is_for_link && !takes_all {
            group.0.sort_by_key(|it| !it.0.node.is_standby());
            group.0.truncate(view.peers.get(&partner)?.strain?.room());
        }
        if group.0.is_empty() || look.would_hold_up(&group) {
            return None;
        }
        // Leads that follow others, or that an election has brought back, are no new departure.
        let is_straggler = !is_for_link && self.is_relieved;
        let reason = if is_for_link {
            let is_enough = |&host: &u32| group.is_held_up_by(|it| it == host);
            let hosts = faults.keys().copied();
            let host = hosts.clone().find(is_enough).or(hosts.min())?;
            self.left_for = Some((host, now));
            Reason::Link { host }
        } else {
            self.is_relieved = true;
            let (own, other) = (view.own, view.peers.get(&partner).and_then(|it| it.strain));
            match own.threat_us(other.unwrap_or(own)) {
                threat_us if threat_us > own.cost_us() => Reason::Stolen { percent: own.stolen },
                _ if own.is_full => Reason::Full,
                _ => Reason::Strain { late_us: own.cost_us() },
            }
        };
        self.departures += u32::from(!is_straggler);
        self.left_at = Some(now);
        Some(Order::Leave {
            leaders: group.0.iter().map(|it| it.0.node).collect(),
            partner,
            reason,
        })
    }
}
