//! The models that a run has had, and its changes.

use super::Event;
use deploy::Cluster;
use deploy::events::{Fact, Observation};
use deploy::past::Edition;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default)]
pub(crate) struct Models {
    /// Each edition's time, first tick and hash. The first has the time 0.
    editions: Vec<(u64, u64, String)>,
    /// By turn, the first tick of each plan that kept the edition, as after a change round a dead pair.
    replans: BTreeMap<usize, u64>,
}

pub(super) fn short(hash: &str) -> String {
    format!("model {}", &hash[..12])
}

impl Models {
    pub fn of(cluster: &Cluster) -> Result<Self, deploy::Error> {
        let edition = |Edition { from, model, time_ms, .. }| (time_ms, from, model.hash());
        let chapters = &cluster.past.chapters;
        let replans = (1..).zip(chapters).filter_map(|(turn, chapter)| {
            let next = chapters.get(turn).map_or(cluster.edition().0, |it| it.edition);
            Some((turn, chapter.least().filter(|_| next == chapter.edition)?))
        });
        let editions = cluster.editions()?.into_iter().map(edition).collect();
        Ok(Self { editions, replans: replans.collect() })
    }

    pub(super) fn at(&self, time_ms: u64) -> Option<&str> {
        Some(&self.editions.iter().rfind(|it| it.0 <= time_ms)?.2)
    }

    /// One that kept the edition is dated by the first host that followed it.
    pub(super) fn changes(
        &self,
        observations: &BTreeSet<Observation>,
    ) -> impl Iterator<Item = Event> {
        let mut undated = self.replans.clone();
        let followed = observations.iter().filter_map(move |it| {
            let Fact::Followed { turn } = it.fact else { return None };
            Some((it.time_ms, undated.remove(&turn)?, self.at(it.time_ms)?))
        });
        let editions = self.editions.iter().filter(|it| it.0 > 0).map(|it| (it.0, it.1, &*it.2));
        editions.chain(followed).map(|(time_ms, tick, hash)| {
            let text = format!("a new plan holds from tick {tick}, with {}", short(hash));
            Event {
                tick: Some(tick),
                model: Some(hash.into()),
                ..Event::new("change", time_ms, text)
            }
        })
    }
}
