//! Where a host's observations may be missing.
//!
//! It passes them on in order, so all are there if its stop is. Otherwise only its own disk had the last.

use super::Event;
use deploy::events::{Fact, Observation};
use std::collections::{BTreeSet, HashMap};

const KIND: &str = "gap";

/// From a host's last observation to a start on an empty disk.
pub fn events(observations: &BTreeSet<Observation>) -> impl Iterator<Item = Event> {
    let mut latest = HashMap::new();
    observations.iter().filter_map(move |start| {
        let last = latest.insert(&start.host, start).filter(|it| it.fact != Fact::Stopped)?;
        let Fact::Started { is_blank: true, .. } = start.fact else { return None };
        let text = format!(
            "what host {} saw from here until it started on an empty disk may be missing",
            start.host
        );
        let (hosts, duration_ms) = (vec![start.host.clone()], Some(start.time_ms - last.time_ms));
        Some(Event { hosts, duration_ms, ..Event::new(KIND, last.time_ms, text) })
    })
}

pub fn is_open_at(event: &Event, time_ms: u64) -> bool {
    let ends_ms = event.time_ms + event.duration_ms.unwrap_or(0);
    event.kind == KIND && (event.time_ms..ends_ms).contains(&time_ms)
}

pub fn has_stopped(observations: &BTreeSet<Observation>, host: &str) -> bool {
    observations.iter().rfind(|it| it.host == host).is_some_and(|it| it.fact == Fact::Stopped)
}
