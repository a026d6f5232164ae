//! Each `set` and each pulse, once.
//!
//! The saved history says which were latched. The hosts' notes say who sent them, and stand in for the history where that
//! is not read.

use super::event::Event;
use super::models::Models;
use super::notices::{self, Key, key};
use super::timeline::Timeline;
use client::Latched;
use deploy::events::{Attempt, Fact, Notice, Observation};
use std::collections::{BTreeSet, HashMap, HashSet};

fn key_of(Latched { input, latch }: &Latched) -> Key {
    (format!("{} to {}", input.name, input.kind.format(latch.bits)), latch.command.tick)
}

/// The command that a fact says was latched, and its tick.
pub(super) fn latched(fact: &Fact) -> Option<(&str, u64)> {
    match fact {
        Fact::Command(command) => Attempt::split(&command.verb),
        Fact::Notice(Notice::Settled { attempt, tick }) => Some((&attempt.what, (*tick)?)),
        _ => None,
    }
}

/// Those that hosts have noted as latched. Several hosts may have, or one host in two ways.
pub(super) fn noted(timeline: &Timeline, models: &Models) -> Vec<Event> {
    let doubted = HashSet::<_>::from_iter(timeline.all.iter().filter_map(|it| match it.fact {
        Fact::Notice(Notice::InDoubt(attempt)) => Some(attempt.id),
        _ => None,
    }));
    let (mut notes, restores) = (Vec::new(), models.restores(timeline));
    for (plan, seen) in timeline.lives.iter().flat_map(|it| it.under_plans()) {
        let Some((what, tick)) = latched(seen.fact) else { continue };
        let input = what.split(' ').nth(1).unwrap_or_default();
        let is_undone = plan.map_or(Some(false), |plan| restores.undo(plan, &seen, input, tick));
        // The outcome of a doubt names its attempt.
        let rank = match seen.fact {
            Fact::Notice(Notice::Settled { attempt, .. }) if doubted.contains(&attempt.id) => 0,
            Fact::Command(_) => 1,
            _ => 2,
        };
        notes.push(((key(what, tick), is_undone), (rank, seen.order), (what, seen)));
    }
    notes.sort_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
    notes.dedup_by(|a, b| a.0 == b.0);
    Vec::from_iter(notes.into_iter().map(|((key, is_undone), (rank, _), (what, seen))| {
        let of_notice = |it| seen.placed(notices::event(it, seen.host, seen.observation.time_ms));
        let undone = || match is_undone {
            Some(_) => seen.event("command", format!("{what}, undone by a restore")),
            None => seen.event("command", format!("{what}, perhaps undone by a restore")),
        };
        match (seen.fact, is_undone != Some(false)) {
            (Fact::Command(it), true) => undone().by(&it.operator),
            (Fact::Command(it), false) => {
                Event { latch: Some(key), ..seen.event("command", it.verb.clone()) }
                    .by(&it.operator)
            }
            (Fact::Notice(Notice::Settled { attempt, .. }), true)
                if rank == 0 && is_undone.is_some() =>
            {
                of_notice(&Notice::Settled { attempt: attempt.clone(), tick: None })
            }
            (Fact::Notice(Notice::Settled { attempt, .. }), true) => undone().by(&attempt.operator),
            (Fact::Notice(notice), _) => of_notice(notice),
            _ => unreachable!("no other fact tells of a tick"),
        }
    }))
}

/// Whether the saved history has any that no observation says was latched.
pub(super) fn has_news(saved: &[Latched], observations: &BTreeSet<Observation>) -> bool {
    let noted = observations.iter().filter_map(|it| latched(&it.fact));
    let noted = HashSet::<_>::from_iter(noted.map(|(what, tick)| key(what, tick)));
    saved.iter().any(|it| !noted.contains(&key_of(it)))
}

/// The events of those of the saved history that are not `listed`.
pub(super) fn unlisted(
    saved: &[Latched],
    listed: &HashSet<Key>,
    timeline: &Timeline,
) -> Vec<Event> {
    let attempts = HashMap::<_, _>::from_iter(timeline.all.iter().filter_map(|it| match it.fact {
        Fact::Relayed(attempt) | Fact::Notice(Notice::InDoubt(attempt)) => {
            Some((attempt.id, attempt))
        }
        _ => None,
    }));
    let event = |saved: &Latched| {
        let ((rest, tick), latch) = (key_of(saved), saved.latch);
        let sent = attempts.get(&latch.command.id);
        let verb = latch.is_pulse.map_or("pulse or set", |it| if it { "pulse" } else { "set" });
        let verb = sent.and_then(|it| it.what.split(' ').next()).unwrap_or(verb);
        let event = Event::new("command", latch.time_ms, format!("{verb} {rest} at tick {tick}"));
        let order = timeline.order_of(latch.time_ms);
        Event { latch: Some((rest, tick)), order, ..event }
            .by(sent.map_or(&None, |it| &it.operator))
    };
    let mut all = Vec::from_iter(saved.iter().map(event));
    all.retain(|event| event.latch.iter().all(|it| !listed.contains(it)));
    all.sort_by(|a, b| a.latch.cmp(&b.latch));
    all
}

/// Whether a host may have let a command pass without noting its outcome: it has said so, crashed or stood still.
pub(super) fn may_be_unnoted(all: &BTreeSet<Observation>, running: &BTreeSet<u64>) -> bool {
    let (mut listed, mut whole) = (HashSet::new(), running.clone());
    for it in all {
        match &it.fact {
            Fact::Notice(Notice::InDoubt(attempt) | Notice::Settled { attempt, .. }) => {
                _ = listed.insert(attempt.id)
            }
            Fact::Stopped => whole.extend(it.id().map(|it| it.boot)),
            _ => {}
        }
    }
    all.iter().any(|it| match &it.fact {
        Fact::Relayed(attempt) if !listed.contains(&attempt.id) => true,
        Fact::StoodStill { .. } => true,
        _ => !it.is_lone() && it.id().is_none_or(|id| !whole.contains(&id.boot)),
    })
}
