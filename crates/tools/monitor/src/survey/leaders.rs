//! A controller's name and place in a survey go with the instance that leads, so a diagnosis need
//! not know of standbys.

use super::Survey;
use deploy::Instance;
use deploy::{Pair, StandbyNode};
use protocol::health::{Health, Summary};
use std::collections::HashMap;
use std::mem::swap;
use std::sync::Arc;

impl Survey {
    pub(crate) fn with_leaders_first(self) -> Self {
        let mut survey = self.with_names_swapped();
        // A deposed leader that has stopped still shows the waits that it had.
        for health in survey.health.iter_mut().skip(survey.plan_info.controllers.len()).flatten() {
            *health = Health { summary: health.summary, ..Health::default() };
        }
        survey
    }

    /// The node that stands by for a controller.
    pub(crate) fn standby_of(&self, controller: usize) -> Option<usize> {
        Some(self.manifest.instances(controller as u32)?[1])
    }

    /// Whether a controller with a standby is led from its own host, if anything tells.
    pub(crate) fn is_at_home(&self, controller: usize) -> Option<bool> {
        self.standby_of(controller)
            .filter(|_| !self.unknown_leads.contains(&(controller as u32)))?;
        Some(!self.away.contains(&(controller as u32)))
    }

    /// An empty one for an instance that does not report.
    pub(crate) fn summary_of(&self, node: usize) -> Summary {
        self.health[node].as_ref().map(|it| it.summary).unwrap_or_default()
    }

    /// What an instance has no driver for.
    pub(crate) fn lacks(&self, node: usize) -> protocol::Lacks {
        self.summary_of(node).lacks
    }

    /// Each controller's name, with the sum of a count over those of its instances that report.
    pub(crate) fn counts(&self, count: fn(&Summary) -> u64) -> impl Iterator<Item = (&str, u64)> {
        (0..self.plan_info.controllers.len()).map(move |controller| {
            let instances = [controller].into_iter().chain(self.standby_of(controller));
            let reports = instances.filter_map(|node| self.health[node].as_ref());
            (self.name(controller), reports.map(|it| count(&it.summary)).sum())
        })
    }

    fn with_names_swapped(mut self) -> Self {
        let summary = |node: u32| self.health[node as usize].as_ref().map(|it| it.summary);
        let epochs = self.saved.epochs(&self.manifest);
        let leader = |it: &StandbyNode| match [it.controller, it.node].map(summary) {
            both @ [Some(_), Some(_)] => Some(Pair(both).leader()),
            [home, standby] => {
                let logged = epochs.get(&it.controller).copied();
                Some(logged.max(home.or(standby).map(|it| it.latest))?.instance())
            }
        };
        let led_by =
            |instance| self.manifest.standbys.iter().filter(move |it| leader(it) == instance);
        let leading = Vec::from_iter(led_by(Some(Instance::Standby)).copied());
        self.unknown_leads = led_by(None).map(|it| it.controller).collect();
        if leading.is_empty() {
            return self;
        }
        self.away = leading.iter().map(|it| it.controller).collect();
        let manifest = Arc::make_mut(&mut self.manifest);
        for standby in &leading {
            let (home, second) = (standby.controller as usize, standby.node as usize);
            self.health.swap(home, second);
            self.hung.swap(home, second);
            let [one, other] =
                manifest.nodes.get_disjoint_mut([home, second]).expect("they differ");
            swap(&mut one.host, &mut other.host);
            swap(&mut one.segment, &mut other.segment);
            self.nodes.swap(home, second);
            for at in [home, second] {
                let node = &manifest.nodes[at];
                (self.nodes[at].name, self.nodes[at].role) = (node.name.clone(), node.role);
            }
        }
        let feeders: HashMap<_, _> = leading.iter().map(|it| (it.controller, it.feeder)).collect();
        for input in &mut manifest.inputs {
            input.feeder = feeders.get(&input.controller).copied().unwrap_or(input.feeder);
        }
        self
    }
}
