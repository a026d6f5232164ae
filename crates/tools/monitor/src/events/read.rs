//! The whole list, from all logbooks and from the saved history.

use super::context::Context;
use super::event::Events;
use super::groups::Grouping;
use super::models::Models;
use super::timeline::Timeline;
use super::{doubts, gaps, saved, sets};
use deploy::Cluster;
use deploy::events::{Fact, Gathered, Observation, Page, Term};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

/// What is read before a window, for the causes of its first events.
const LEAD_IN_MS: u64 = 60 * 60 * 1000;

/// What a list of events may lack.
#[derive(Debug, Default)]
pub struct Lacks {
    /// The hosts whose last events may be missing, with the cause.
    pub hosts: BTreeMap<String, String>,
    /// Why the saved history could not be read, if it may have commands that no host has noted.
    pub commands: Option<String>,
}

impl Events {
    /// Those that began within a span of Unix milliseconds.
    pub fn read(
        cluster: &Cluster,
        span: Range<u64>,
        grouping: Grouping,
    ) -> Result<(Self, Lacks), deploy::Error> {
        Reading::of(cluster, span, grouping).map(|it| (it.events, it.lacks))
    }
}

/// A list, with what it was made from.
pub(super) struct Reading {
    pub events: Events,
    pub lacks: Lacks,
    pub observations: BTreeSet<Observation>,
    pub models: Models,
}

impl Reading {
    pub fn of(
        cluster: &Cluster,
        span: Range<u64>,
        grouping: Grouping,
    ) -> Result<Self, deploy::Error> {
        let (models, gathered) = std::thread::scope(|scope| {
            let (models, gathered) =
                (scope.spawn(|| Models::of(cluster)), gather(cluster, span.start));
            (models.join().expect("a panic ends the process"), gathered)
        });
        let ((mut gathered, mut observations), models) = (gathered?, models?);
        let mut saved = saved::Saved::default();
        if saved::is_needed(cluster, &gathered, &observations) {
            saved = saved::read(cluster, span.start);
        }
        let saved::Saved { commands: mut saved, failure } = saved;
        saved.retain(|it| it.latch.time_ms < span.end);
        // The hosts know who has sent those that were latched meanwhile.
        if !gathered.running.is_empty() && sets::has_news(&saved, &observations) {
            (gathered, observations) = gather(cluster, span.start)?;
        }
        let context = Context {
            is_whole: true,
            grouping,
            ..Context::of(cluster, &models, &gathered.running)
        };
        let timeline = Timeline::of(&observations, context.running);
        let Events(mut all) = Events::along(&observations, &timeline, &context);
        let mut listed = HashSet::<_>::from_iter(all.iter().filter_map(|it| it.latch.clone()));
        all.retain(|event| span.contains(&event.time_ms) || gaps::is_open_at(event, span.start));
        doubts::settle(&mut all, &observations, cluster);
        listed.extend(all.iter().filter_map(|it| it.latch.clone()));
        all.extend(sets::unlisted(&saved, &listed, &timeline));
        all.sort_by_key(|event| event.order);
        let commands = failure.filter(|_| sets::may_be_unnoted(&observations, &gathered.running));
        let lacks = Lacks { hosts: gathered.lacking, commands };
        Ok(Self { events: Events(all), lacks, observations, models })
    }
}

fn gather(
    cluster: &Cluster,
    from_ms: u64,
) -> Result<(Gathered, BTreeSet<Observation>), deploy::Error> {
    let day = Page::day_of(from_ms.saturating_sub(LEAD_IN_MS));
    let gathered = cluster.gather_events(day)?;
    let all = gathered.observations();
    // Earlier days tell of a gap, of the life before a start, and of where an instance was under an earlier plan.
    let is_rooted_earlier = |it: &Observation| match it.fact {
        Fact::Takeover { term: Term { plan, .. }, .. } | Fact::StreamsStood { plan, .. } => {
            plan != cluster.manifest.run
        }
        Fact::Started { .. } => true,
        _ => false,
    };
    if day > 0
        && (all.iter().any(is_rooted_earlier)
            || gaps::may_begin_before(&Timeline::of(&all, &gathered.running)))
    {
        return gather(cluster, 0);
    }
    Ok((gathered, all))
}
