//! Where a host's observations may be missing.
//!
//! A boot is whole if no sequence number is missing, and if it ends with a stop, or runs now, or a later start has
//! found its last observation on the host's own disk.

use super::context::Context;
use super::event::Event;
use super::timeline::{Life, Seen, Timeline};
use deploy::events::{Fact, Observation, unheard};
use std::collections::BTreeSet;

pub(super) const KIND: &str = "gap";

pub(super) fn events(
    observations: &BTreeSet<Observation>,
    timeline: &Timeline,
    context: &Context,
) -> Vec<Event> {
    let gap = |host: &str, from: &Seen, to: u64, until: &str| {
        let text = format!("what host {host} saw from here until {until} may be missing");
        let (hosts, duration_ms) = (vec![host.into()], Some(to.saturating_sub(from.at)));
        Event { hosts, duration_ms, id: None, ..from.event(KIND, text) }
    };
    let mut all = Vec::from_iter(timeline.successions().filter_map(|(last, next)| {
        let until = loss(last?, next, timeline.lives_of(next.host))?;
        Some(gap(next.host, last?.seen.last()?, next.seen[0].at, until))
    }));
    let holes = holes(timeline).filter(|_| context.is_whole);
    all.extend(
        holes.map(|(from, to)| gap(from.host, from, to.at, "its next line that can be read")),
    );
    for (host, notes) in unheard(observations) {
        // A host of the present plan is asked itself.
        let (is_asked, last) =
            (context.hosts.values().any(|&it| it == host), timeline.lives_of(host).last());
        let note = || timeline.all.iter().rfind(|it| notes.last() == Some(&it.observation));
        if !is_asked
            && last.is_none_or(|it| !it.boot.has_stopped())
            && let Some(note) = note()
        {
            // If nothing of that host is here, all that it ever saw may be missing.
            let from = last.and_then(|it| it.seen.last()).unwrap_or(&timeline.all[0]);
            all.push(gap(host, from, note.at, "a backup or a change went on without it"));
        }
    }
    all
}

/// The observations on either side of missing sequence numbers.
fn holes<'a>(timeline: &'a Timeline) -> impl Iterator<Item = (&'a Seen<'a>, &'a Seen<'a>)> {
    let sequence = |it: &Seen| it.observation.id().map_or(0, |it| it.sequence);
    let pairs = timeline.lives.iter().flat_map(|it| it.seen.iter().zip(&it.seen[1..]));
    pairs.filter(move |(from, to)| sequence(from) + 1 < sequence(to))
}

/// How the end of a life may have been lost. `all` has every life of its host.
fn loss(life: &Life, next: &Life, all: &[Life]) -> Option<&'static str> {
    let last = Some(life.boot.last()).filter(|_| !life.boot.has_stopped())?;
    let has_found_it = |it: &&Life| {
        let ids = it.boot.follows().zip(last.id());
        ids.is_some_and(|(found, last)| found.boot == last.boot && found >= last)
    };
    let heir = all.iter().find(has_found_it);
    let &Fact::Started { is_blank, is_put_back, last_ms, .. } = heir.unwrap_or(next).seen[0].fact
    else {
        return None;
    };
    let lacks_it = match last.stamp {
        Some(_) => heir.is_none(),
        None => last_ms.is_some_and(|it| it < last.time_ms),
    };
    let old = (is_put_back || lacks_it).then_some("it started on data that was moved or put back");
    is_blank.then_some("it started on an empty disk").or(old)
}

/// Whether a gap may reach into these observations from earlier pages, or only seems to be there without those.
pub(super) fn may_begin_before(timeline: &Timeline) -> bool {
    timeline.all.iter().any(|it| matches!(it.fact, Fact::Unheard { .. }))
        || holes(timeline).next().is_some()
}

impl Event {
    pub fn is_gap(&self) -> bool {
        self.kind == KIND
    }
}

pub fn is_open_at(event: &Event, time_ms: u64) -> bool {
    let ends_ms = event.time_ms + event.duration_ms.unwrap_or(0);
    event.is_gap() && (event.time_ms..ends_ms).contains(&time_ms)
}
