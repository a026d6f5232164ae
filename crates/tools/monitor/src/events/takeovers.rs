//! Takeovers, each with what the old leader's host saw.

use super::context::Context;
use super::event::Event;
use super::faults::Faults;
use super::groups::{Likeness, Span};
use super::places::Places;
use super::timeline::{AFTER_MS, BEFORE_MS, Seen, Timeline};
use super::words::{controller_of, first_and_more, other_than, sorted};
use deploy::events::{Command, Fact, Failing, Mishap, Notice, STALL_MS};
use std::collections::{HashMap, HashSet};

/// Why a leader was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Loss {
    Own(Mishap),
    HostSilent,
    NoDriver,
    FaultyHost,
    WentHome,
    HandedOver,
    /// Its host saw nothing happen to it.
    Unheard,
    /// Nothing tells, as under an earlier plan of an earlier release, or in a partial list.
    Unknown,
}

pub(crate) const TAKEOVER_CAUSES: [&str; 11] = [
    "dead",
    "paused",
    "cut_off",
    "switched",
    "host_silent",
    "no_driver",
    "faulty_host",
    "went_home",
    "handed_over",
    "unheard",
    "unknown",
];

impl Loss {
    fn words(self) -> (&'static str, &'static str) {
        let [
            dead,
            paused,
            cut_off,
            switched,
            host_silent,
            no_driver,
            faulty_host,
            went_home,
            handed_over,
            unheard,
            unknown,
        ] = TAKEOVER_CAUSES;
        match self {
            Self::Own(Mishap::Died) => (dead, "the leader died"),
            Self::Own(Mishap::Paused) => (paused, "the leader was paused"),
            Self::Own(Mishap::CutOff) => (cut_off, "the leader was cut off"),
            Self::Own(Mishap::Resigned) => (switched, "it was switched on purpose"),
            Self::HostSilent => (host_silent, "the leader's host fell silent"),
            Self::NoDriver => (no_driver, "the leader lacked a driver that the other had"),
            Self::FaultyHost => (faulty_host, "the leader's host was faulty"),
            Self::WentHome => (went_home, "the home was ready to lead again"),
            Self::HandedOver => (handed_over, "the leader's host handed it over"),
            Self::Unheard => (
                unheard,
                "the leader ran, but was out of touch with its recorders, a neighbour or its feeder",
            ),
            Self::Unknown => (unknown, "the leader fell silent"),
        }
    }
}

/// Marks the faults that they have made up for.
pub(super) fn events(
    timeline: &Timeline,
    places: &Places,
    faults: &mut Faults,
    context: &Context,
) -> Vec<Event> {
    // An instance that runs on soon finds that it is deposed, and says why.
    let mut depositions = HashMap::<&str, Vec<(u64, &str, Option<Failing>)>>::new();
    let mut returns = HashMap::<&str, Vec<u64>>::new();
    let mut standstills = HashMap::<&str, Vec<_>>::new();
    for &Seen { at, host, fact, .. } in &timeline.all {
        match fact {
            Fact::StoodStill { duration_ms } => standstills
                .entry(host)
                .or_default()
                .push(at.saturating_sub(STALL_MS / 2)..at + duration_ms),
            Fact::Deposed { node, failing } => {
                depositions.entry(node).or_default().push((at, host, *failing))
            }
            Fact::Takeover { node, .. } => returns.entry(node).or_default().push(at),
            _ => {}
        }
    }
    // An instance that has stood still finds it only when it runs again, but before it leads again.
    let deposition = |node: &str, at: u64| {
        let all = depositions.get(node)?;
        let next = *all.get(all.partition_point(|it| it.0 + AFTER_MS < at))?;
        let has_returned =
            || returns.get(node).is_some_and(|all| all.iter().any(|it| (at..next.0).contains(it)));
        let was_away = next.2 == Some(Failing::StoodStill) && !has_returned();
        (next.0 <= at + BEFORE_MS || was_away).then_some((next.1, next.2))
    };
    // A change of plan may end the old leader before it has said anything.
    let stood_still = |host: &str, at: u64| {
        standstills.get(host).is_some_and(|all| all.iter().any(|it| it.contains(&at)))
    };

    let (mut things, mut switches) = (Vec::new(), HashMap::new());
    let mut faulty_hosts = HashSet::new();
    for &seen in &timeline.all {
        let Seen { at, host, fact, .. } = seen;
        match fact {
            Fact::Command(Command { verb, nodes, .. }) if verb == Command::SWITCH => {
                switches.extend(nodes.iter().map(|controller| ((host, &**controller), at)))
            }
            Fact::Command(it) if it.verb == Command::CLEAR => _ = faulty_hosts.remove(host),
            Fact::Notice(Notice::HostFaulty { .. }) => _ = faulty_hosts.insert(host),
            _ => {}
        }
        let Fact::Takeover { node: new_name, term } = fact else { continue };
        let (controller, old_name) = (controller_of(new_name), other_than(new_name));
        let [old, new] = [&*old_name, new_name].map(|name| places.instance(term.plan, name));
        let medium = old.map(|it| format!("med-{}", it.segment));

        let before = |limit: u64| faults.all.partition_point(|it| it.began.at < limit);
        let near = before(at.saturating_sub(BEFORE_MS))..before(at + AFTER_MS + 1);
        let causes = faults.all[near].iter_mut().filter(|it| {
            (it.node == old_name || Some(it.node) == medium.as_deref())
                && at <= it.felt_until().saturating_add(AFTER_MS)
        });
        // One takeover uses up a fault of the leader's own.
        let causes = causes.filter(|it| it.covered.is_none() || it.node != old_name);
        let cause = causes.min_by_key(|it| (it.began.at > at, it.began.at.abs_diff(at)));
        let was_switched =
            switches.remove(&(host, controller)).is_some_and(|it| at <= it + BEFORE_MS);
        let (deposed_on, failing) = deposition(&old_name, at).unzip();
        let old_host =
            old.map(|it| it.host).or(cause.as_ref().map(|it| it.began.host)).or(deposed_on);
        let was_handed_over = failing == Some(Some(Failing::HandedOver));
        let loss = match (cause.filter(|it| it.node == old_name || !was_handed_over), old_host) {
            (Some(fault), _) => {
                fault.covered = Some(at);
                Loss::Own(if fault.node == old_name { fault.mishap } else { Mishap::CutOff })
            }
            _ if was_switched => Loss::Own(Mishap::Resigned),
            (_, None) => Loss::Unknown,
            (_, Some(old)) if stood_still(old, at) && failing.is_none() => Loss::HostSilent,
            (_, Some(old)) if timeline.has_lived_on(old, at) == Some(true) => {
                match failing.flatten() {
                    Some(Failing::NoDriver) => Loss::NoDriver,
                    Some(Failing::WentHome) => Loss::WentHome,
                    Some(Failing::HandedOver) => Loss::HandedOver,
                    _ if faulty_hosts.contains(old) => Loss::FaultyHost,
                    Some(Failing::StoodStill) => Loss::HostSilent,
                    None if context.is_partial && deposed_on.is_none() => Loss::Unknown,
                    None => Loss::Unheard,
                }
            }
            _ => Loss::HostSilent,
        };
        let way = match (old.zip(new), old_host) {
            (_, Some(old)) if old != host => format!("from host {old} to host {host}"),
            (Some((old, new)), _) => {
                format!("from segment {} to segment {}", old.segment, new.segment)
            }
            _ if context.hosts.len() > 1 => format!("to host {host}"),
            _ => "to the other instance".into(),
        };
        things.push((seen, (loss, way), controller));
    }
    let groups =
        context.grouping.join(things, |it| Likeness(Span::moment(it.0), it.1.clone(), it.2));
    Vec::from_iter(groups.into_iter().map(|(span, group)| {
        let (controllers, (loss, way)) = (sorted(group.iter().map(|it| it.2)), &group[0].1);
        let ((cause, because), who) = (loss.words(), first_and_more(&controllers));
        let event = span.first.event("takeover", format!("{who} went {way}: {because}"));
        Event { cause: Some(cause), controllers, ..event }
    }))
}
