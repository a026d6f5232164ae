//! Takeovers, each with what the old leader's host saw.

use super::faults::Faults;
use super::{AFTER_MS, BEFORE_MS, Context, Event, TOGETHER_MS};
use super::{controller_of, first_and_more, other_than, place, together};
use deploy::Role;
use deploy::events::{Command, Fact, Failing, Mishap, Observation};
use std::collections::{BTreeSet, HashMap};

/// Why a leader was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Loss {
    Own(Mishap),
    HostSilent,
    NoDriver,
    /// Its host saw nothing happen to it.
    Unheard,
    /// The plan has changed since, so nothing tells where it was.
    Unknown,
}

pub(crate) const TAKEOVER_CAUSES: [&str; 8] =
    ["dead", "paused", "cut_off", "switched", "host_silent", "no_driver", "unheard", "unknown"];

impl Loss {
    fn words(self) -> (&'static str, &'static str) {
        let [dead, paused, cut_off, switched, host_silent, no_driver, unheard, unknown] =
            TAKEOVER_CAUSES;
        match self {
            Self::Own(Mishap::Died) => (dead, "the leader died"),
            Self::Own(Mishap::Paused) => (paused, "the leader was paused"),
            Self::Own(Mishap::CutOff) => (cut_off, "the leader was cut off"),
            Self::Own(Mishap::Resigned) => (switched, "it was switched on purpose"),
            Self::HostSilent => (host_silent, "the leader's host fell silent"),
            Self::NoDriver => (no_driver, "the leader lacked a driver that the other had"),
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
    observations: &BTreeSet<Observation>,
    faults: &mut Faults,
    context: &Context,
) -> Vec<Event> {
    let all = &context.manifest.nodes;
    let nodes = HashMap::<_, _>::from_iter(all.iter().map(|it| (&*it.name, it)));
    let media = all.iter().filter(|it| it.role == Role::Medium).map(|it| (it.segment, &*it.name));
    let media = HashMap::<_, _>::from_iter(media);
    let host_of = |node: &deploy::Node| context.hosts.get(&node.host).map_or("", String::as_str);
    let place = |node| place(node, context.hosts.len(), host_of(node));

    let mut by_host = HashMap::<&str, Vec<&Observation>>::new();
    observations.iter().for_each(|it| by_host.entry(&it.host).or_default().push(it));
    // The first that it has observed since shows whether its supervisor lived on.
    let has_lived_on = |host: &str, time_ms: u64| {
        let all = by_host.get(host).map_or(&[][..], Vec::as_slice);
        let (before, since) = all.split_at(all.partition_point(|it| it.time_ms < time_ms));
        // A driver's word may reach a later start.
        let next = since.iter().find(|it| !matches!(it.fact, Fact::Fell { .. }));
        before.last().is_none_or(|it| it.fact != Fact::Stopped)
            && next.map_or(context.running.contains(host), |it| {
                !matches!(it.fact, Fact::Started { .. })
            })
    };

    // An instance that runs on soon finds that it is deposed, which tells its host under any plan.
    let mut depositions = HashMap::<&str, Vec<(u64, &str, Option<Failing>)>>::new();
    let mut returns = HashMap::<&str, Vec<u64>>::new();
    for Observation { time_ms, host, fact } in observations {
        match fact {
            Fact::Deposed { node, failing } => {
                depositions.entry(node).or_default().push((*time_ms, host, *failing))
            }
            Fact::Takeover { node, .. } => returns.entry(node).or_default().push(*time_ms),
            _ => {}
        }
    }
    // One that has stood still finds it only when it runs again, but before it leads again.
    let deposition = |node: &str, time_ms: u64| {
        let all = depositions.get(node)?;
        let next = *all.get(all.partition_point(|it| it.0 + AFTER_MS < time_ms))?;
        let has_returned = || {
            returns.get(node).is_some_and(|all| all.iter().any(|it| (time_ms..next.0).contains(it)))
        };
        let was_away = next.2 == Some(Failing::StoodStill) && !has_returned();
        (next.0 <= time_ms + BEFORE_MS || was_away).then_some((next.1, next.2))
    };

    let (mut things, mut switches) = (Vec::new(), HashMap::new());
    for &Observation { time_ms, ref host, ref fact } in observations {
        if let Fact::Command(Command { verb, nodes, .. }) = fact
            && verb == Command::SWITCH
        {
            switches.extend(nodes.iter().map(|controller| ((host, &**controller), time_ms)));
        }
        let Fact::Takeover { node: new_name, term } = fact else { continue };
        let (controller, old_name) = (controller_of(new_name), other_than(new_name));
        let [old, new] = [&*old_name, new_name]
            .map(|name| nodes.get(name).copied().filter(|_| term.plan == context.manifest.run));
        let medium = old.and_then(|it| media.get(&it.segment).copied());

        let near = faults.near(time_ms);
        let causes = faults.all[near].iter_mut().filter(|it| {
            (it.node == old_name || Some(it.node) == medium)
                && time_ms <= it.felt_until().saturating_add(AFTER_MS)
        });
        // One takeover uses up a fault of the leader's own.
        let causes = causes.filter(|it| !it.is_covered || it.node != old_name);
        let cause = causes.min_by_key(|it| (it.began > time_ms, it.began.abs_diff(time_ms)));
        let was_switched =
            switches.remove(&(host, controller)).is_some_and(|it| time_ms <= it + BEFORE_MS);
        let (deposed_on, failing) = deposition(&old_name, time_ms).unzip();
        let old_host = old.map(host_of).or(cause.as_ref().map(|it| it.host)).or(deposed_on);
        let loss = match (cause, old_host) {
            (Some(fault), _) => {
                fault.is_covered = true;
                Loss::Own(if fault.node == old_name { fault.mishap } else { Mishap::CutOff })
            }
            _ if was_switched => Loss::Own(Mishap::Resigned),
            (_, None) => Loss::Unknown,
            (_, Some(old)) if has_lived_on(old, time_ms) => match failing.flatten() {
                Some(Failing::StoodStill) => Loss::HostSilent,
                Some(Failing::NoDriver) => Loss::NoDriver,
                None => Loss::Unheard,
            },
            _ => Loss::HostSilent,
        };
        let way = match (old.zip(new), old_host) {
            (Some((old, new)), _) => format!("from {} to {}", place(old), place(new)),
            (_, Some(old)) if old != host => format!("from host {old} to host {host}"),
            _ if context.hosts.len() > 1 => format!("to host {host}"),
            _ => "to the other instance".into(),
        };
        things.push((time_ms, (loss, way), controller.to_owned()));
    }
    let event = |(time_ms, (loss, way), controllers): (_, (Loss, _), Vec<String>)| {
        let ((cause, because), who) = (loss.words(), first_and_more(&controllers));
        let event = Event::new("takeover", time_ms, format!("{who} went {way}: {because}"));
        Event { cause: Some(cause), controllers, ..event }
    };
    together(TOGETHER_MS, things).map(event).collect()
}
