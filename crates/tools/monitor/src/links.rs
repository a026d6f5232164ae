//! Whether each link carries values, as the leader of its input's controller reports.

use crate::Survey;
use deploy::links::End;
use serde::Serialize;
use std::collections::{HashMap, HashSet};
use std::fmt;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct LinkStatus {
    pub output: End,
    pub input: End,
    pub state: LinkState,
    pub limit_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LinkState {
    Live,
    /// Its input takes its safe value.
    Fallen,
    /// Its input's controller does not run, or nobody answers for it.
    Unknown,
}

impl Survey {
    /// Those whose inputs are in this area.
    pub(crate) fn link_statuses(&self) -> Vec<LinkStatus> {
        let fallen = HashSet::<_>::from_iter(self.fallen_links().map(|it| &it.column.name));
        let linked = self.manifest.inputs.iter().filter(|it| self.is_linked(it));
        let nodes =
            HashMap::<_, _>::from_iter(linked.map(|it| (&it.column.name, it.controller as usize)));
        let runs = |&node: &usize| {
            let is_running = self.health[node].as_ref().is_some_and(|it| it.summary.running);
            is_running
                && self.is_up(node) == Some(true)
                && !self.nodes[node].paused
                && !self.hung[node]
        };
        let statuses = self.links.incoming().map(|link| LinkStatus {
            output: link.output.clone(),
            input: link.input.clone(),
            state: match &link.input.signal {
                input if !nodes.get(input).is_some_and(runs) => LinkState::Unknown,
                input if fallen.contains(input) => LinkState::Fallen,
                _ => LinkState::Live,
            },
            limit_ms: self.links.limit.oldest_ms,
        });
        statuses.collect()
    }

    fn is_linked(&self, input: &deploy::Input) -> bool {
        self.links.by_input.contains_key(&input.column.name)
    }

    /// The inputs that take their safe values for want of a link's value.
    pub(crate) fn fallen_links(&self) -> impl Iterator<Item = &deploy::Input> {
        self.substituted().into_iter().filter(|it| self.is_linked(it))
    }

    /// The same for want of a reading.
    pub(crate) fn unread_sensors(&self) -> impl Iterator<Item = &deploy::Input> {
        self.substituted().into_iter().filter(|it| !self.is_linked(it))
    }
}

/// How many of some links are in each state.
#[derive(Clone, Copy, Default, Serialize)]
pub(crate) struct LinkCounts {
    pub live: usize,
    pub fallen: usize,
    pub unknown: usize,
}

impl LinkCounts {
    pub fn of<'a>(links: impl IntoIterator<Item = &'a LinkStatus>) -> Self {
        let mut counts = Self::default();
        for link in links {
            match link.state {
                LinkState::Live => counts.live += 1,
                LinkState::Fallen => counts.fallen += 1,
                LinkState::Unknown => counts.unknown += 1,
            }
        }
        counts
    }
}

impl fmt::Display for LinkCounts {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { live, fallen, unknown } = *self;
        write!(out, "{live} of {} live", live + fallen + unknown)?;
        let mut others =
            [(fallen, "fallen"), (unknown, "unknown")].into_iter().filter(|it| it.0 > 0);
        others.try_for_each(|(count, word)| write!(out, ", {count} {word}"))
    }
}
