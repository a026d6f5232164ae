//! The latest observations of all hosts, which a surveyor adds to with each look.

use super::Survey;
use crate::events::{Context, Events, Grouping, Models};
use deploy::Cluster;
use deploy::events::{Observation, Recent};
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

/// So many are read from a logbook, and twice as many are kept.
const ROOM: usize = 1 << 15;

pub struct History {
    models: Models,
    observations: BTreeSet<Observation>,
    /// The same, in the order in which they came.
    arrivals: VecDeque<Observation>,
    /// By host: its last cursor and boot.
    hosts: HashMap<u32, (u64, u64)>,
    /// With the boots that ran. None once there are new observations.
    events: Option<(BTreeSet<u64>, Arc<Events>)>,
    /// Whether the hosts have kept observations that are not here.
    pub is_partial: bool,
}

impl History {
    pub fn new(cluster: &Cluster) -> Result<Self, deploy::Error> {
        let (observations, arrivals, hosts, events) = Default::default();
        Ok(Self {
            models: Models::of(cluster)?,
            observations,
            arrivals,
            hosts,
            events,
            is_partial: false,
        })
    }

    pub fn cursor(&self, host: u32) -> u64 {
        self.hosts.get(&host).map_or(0, |it| it.0)
    }

    pub fn hear(&mut self, host: u32, recent: &mut Recent) {
        self.hosts.insert(host, (recent.cursor, recent.boot));
        self.is_partial |= recent.is_partial;
        self.add(std::mem::take(&mut recent.observations));
    }

    /// For a run that has stopped.
    pub fn read(&mut self, cluster: &Cluster) {
        for latest in cluster.logbooks().iter().map(|it| it.latest(ROOM)) {
            self.is_partial |= latest.len() >= ROOM;
            self.add(latest);
        }
    }

    fn add(&mut self, observations: impl IntoIterator<Item = Observation>) {
        for observation in observations {
            if self.observations.insert(observation.clone()) {
                self.arrivals.push_back(observation);
                self.events = None;
            }
        }
        for oldest in self.arrivals.drain(..self.arrivals.len().saturating_sub(2 * ROOM)) {
            self.is_partial |= self.observations.remove(&oldest);
        }
    }

    pub fn events(&mut self, cluster: &Cluster, survey: &Survey) -> Arc<Events> {
        let manifest = &cluster.manifest;
        let answered = cluster
            .network
            .directory
            .hosts
            .keys()
            .zip(&survey.hosts)
            .filter(|it| it.1.answer.is_ok());
        let running = answered.filter_map(|(host, _)| Some(self.hosts.get(host)?.1));
        let present = running.collect();
        if let Some((_, events)) = self.events.as_ref().filter(|it| it.0 == present) {
            return events.clone();
        }
        let hosts = cluster.network.directory.all().into_iter().map(|(at, it)| (at, it.name));
        let context = Context {
            links: &cluster.settings.field.links,
            manifest,
            hosts: &hosts.collect(),
            models: &self.models,
            running: &present,
            is_whole: false,
            grouping: Grouping::Together,
        };
        let events = Arc::new(Events::of(&self.observations, &context));
        self.events.insert((present, events)).1.clone()
    }
}
