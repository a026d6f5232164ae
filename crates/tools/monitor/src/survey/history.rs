//! The latest observations of all hosts, which a surveyor adds to with each look.

use crate::events::{Context, Events, Models};
use deploy::Cluster;
use deploy::events::{Observation, Recent};
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

/// So many are read from a logbook, or of each sort from all hosts together. Twice as many are kept.
const ROOM: usize = 1 << 13;

pub struct History {
    models: Models,
    observations: BTreeSet<Observation>,
    /// The same, in the order in which they came.
    arrivals: VecDeque<Observation>,
    /// By host: its last cursor.
    hosts: HashMap<u32, u64>,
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

    /// What follows the path of a host's survey.
    pub fn question(&self, host: u32, hosts: usize) -> String {
        format!("{}?{}", self.hosts.get(&host).unwrap_or(&0), ROOM.div_ceil(hosts))
    }

    pub fn hear(&mut self, host: u32, recent: &mut Recent) {
        self.hosts.insert(host, recent.cursor);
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

    /// `present` has the boots of the hosts that have answered.
    pub fn events(&mut self, cluster: &Cluster, present: BTreeSet<u64>) -> Arc<Events> {
        if let Some((_, events)) = self.events.as_ref().filter(|it| it.0 == present) {
            return events.clone();
        }
        let context =
            Context { is_partial: self.is_partial, ..Context::of(cluster, &self.models, &present) };
        let events = Arc::new(Events::of(&self.observations, &context));
        self.events.insert((present, events)).1.clone()
    }
}
