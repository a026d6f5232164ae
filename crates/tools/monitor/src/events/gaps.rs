//! Where a host's observations may be missing.
//!
//! It passes them on in order, so all are there if its stop is. Otherwise only its own disk had the last.

use super::{Context, Event};
use deploy::events::{Fact, Observation, unheard};
use std::collections::{BTreeSet, HashMap, HashSet};

const KIND: &str = "gap";

/// From a host's last observation to a start on another disk than had that, or to when it was left behind.
pub fn events(observations: &BTreeSet<Observation>, context: &Context) -> Vec<Event> {
    let gap = |host: &String, from_ms: u64, to_ms: u64, until: &str| {
        let text = format!("what host {host} saw from here until {until} may be missing");
        let (hosts, duration_ms) = (vec![host.clone()], Some(to_ms - from_ms));
        Event { hosts, duration_ms, ..Event::new(KIND, from_ms, text) }
    };
    let mut latest = HashMap::new();
    let mut all = Vec::from_iter(observations.iter().filter_map(|start| {
        let last = latest.insert(&start.host, start).filter(|it| it.fact != Fact::Stopped)?;
        Some(gap(&start.host, last.time_ms, start.time_ms, loss(&start.fact, last.time_ms)?))
    }));
    for (host, time_ms) in unheard(observations) {
        // One of the present plan is asked itself.
        let (is_asked, last) = (context.hosts.values().any(|it| it == host), latest.get(host));
        if !is_asked && last.is_none_or(|it| it.fact != Fact::Stopped) {
            let from_ms = last.map_or(time_ms, |it| it.time_ms);
            all.push(gap(host, from_ms, time_ms, "a backup or a change went on without it"));
        }
    }
    all
}

/// How a start shows that its disk may lack what its host saw from this time on.
fn loss(start: &Fact, time_ms: u64) -> Option<&'static str> {
    let &Fact::Started { is_blank, is_put_back, last_ms, .. } = start else { return None };
    let is_old = is_put_back || last_ms.is_some_and(|it| it < time_ms);
    let old = is_old.then_some("it started on data that was moved or put back");
    is_blank.then_some("it started on an empty disk").or(old)
}

/// Whether a gap may reach into these from an observation before them.
pub fn may_begin_before(observations: &BTreeSet<Observation>) -> bool {
    let mut seen = HashSet::new();
    observations.iter().any(|Observation { host, fact, .. }| {
        let is_first = seen.insert(host);
        match fact {
            Fact::Unheard { host } => !seen.contains(host),
            fact => is_first && matches!(fact, Fact::Started { .. }),
        }
    })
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
