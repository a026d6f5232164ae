//! The outcome of a command in doubt for which no controller has answered, since the controller has forgotten the command
//! or its plan has ended. The log still has that outcome.

use super::event::Event;
use super::notices;
use deploy::Cluster;
use deploy::events::{Fact, Notice, Observation};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

/// The events are wanted most while recorders are down, so they wait no longer than this for an outcome.
const LIMIT: Duration = Duration::from_secs(3);

/// Puts each such outcome after its doubt.
pub(super) fn settle(
    events: &mut Vec<Event>,
    observations: &BTreeSet<Observation>,
    cluster: &Cluster,
) {
    let (mut doubts, mut settled) = (BTreeMap::new(), BTreeSet::new());
    for Observation { fact, host, time_ms, .. } in observations {
        match fact {
            Fact::Notice(notice @ Notice::InDoubt(attempt)) => {
                doubts.insert(notices::event(notice, host, *time_ms).text, attempt);
            }
            Fact::Notice(Notice::Settled { attempt, .. }) => drop(settled.insert(attempt)),
            _ => {}
        }
    }
    let open = Vec::from_iter(events.iter().enumerate().filter_map(|(place, event)| {
        Some((place, doubts.remove(&event.text).filter(|it| !settled.contains(it))?.clone()))
    }));
    if open.is_empty() {
        return;
    }
    let ((sender, outcomes), cluster) = (mpsc::channel(), cluster.clone());
    std::thread::spawn(move || {
        let mut log = client::CommandLog::new(&cluster);
        open.into_iter().try_for_each(|(place, it)| sender.send((place, log.outcome(&it), it)))
    });
    let outcomes = Vec::from_iter(std::iter::from_fn(|| outcomes.recv_timeout(LIMIT).ok()));
    for (place, outcome, attempt) in outcomes.into_iter().rev() {
        let (Some(tick), time_ms) = (outcome, events[place].time_ms) else { continue };
        let event = notices::event(&Notice::Settled { attempt, tick }, "", time_ms);
        events.insert(place + 1, Event { order: events[place].order, ..event });
    }
}
