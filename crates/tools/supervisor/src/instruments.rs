//! The supervisor's view into shared memory: controllers' health cells and media's panels.

use cells::Observer;
use deploy::Instance;
use deploy::api::{ControllerHealth, MediumReport};
use deploy::{Config, Node};
use node::medium::{Cut, Cuts, LinkReport, Panel};
use port::NodeId;
use protocol::health::{Health, Summary};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

/// It reads at most so many cells.
type Sampler = Box<dyn FnMut(usize) -> Option<Health> + Send>;

#[derive(Default)]
pub struct Instruments {
    controllers: Vec<(u32, Instance, Sampler)>,
    /// By segment.
    media: BTreeMap<u32, (Panel, Cuts)>,
    /// Each node's segment, and its port's name unless it is the medium.
    places: HashMap<String, (u32, Option<NodeId>)>,
    /// Each node's pulse, with the longest that its timer lets it sleep.
    pulses: Vec<(String, Observer, Duration)>,
}

impl Instruments {
    pub fn add(&mut self, node: &Node, id: Option<NodeId>, config: &Config) -> anyhow::Result<()> {
        self.places.insert(node.name.clone(), (node.segment, id));
        let (observer, clock) = match config {
            Config::Controller(config) => {
                let (layout, cells) = (&config.job.image.layout, config.job.image.health.clone());
                let mut port = Observer::open(&config.port, layout)?.sealed(layout, config.job.run);
                self.controllers.push((
                    config.job.image.controller,
                    config.job.image.instance().unwrap_or_default(),
                    Box::new(move |most| Health::sample(&mut port, cells.clone().take(most))),
                ));
                (Observer::open(&config.port, layout)?, config.clock)
            }
            Config::Medium(config) => {
                self.media.insert(node.segment, (Panel::open(config)?, Cuts::default()));
                (Panel::open(config)?.into_observer(), config.clock)
            }
            Config::Feeder(config) => {
                (Observer::open(&config.port, &config.image.layout)?, config.clock)
            }
            Config::Recorder(config) => {
                (Observer::open(&config.port, &config.image.layout)?, config.clock)
            }
        };
        self.pulses.push((node.name.clone(), observer, clock.longest_gap()));
        Ok(())
    }

    pub fn pulses(&self) -> impl Iterator<Item = (&str, u64, Duration)> {
        self.pulses.iter().map(|(name, observer, gap)| (&**name, observer.pulse(), *gap))
    }

    pub fn health(&mut self) -> Vec<ControllerHealth> {
        let sample =
            |(controller, instance, sample): &mut (u32, Instance, Sampler)| ControllerHealth {
                controller: *controller,
                instance: *instance,
                health: sample(usize::MAX),
            };
        self.controllers.iter_mut().map(sample).collect()
    }

    /// By controller. A report's first cell has its summary.
    pub fn summaries(&mut self) -> Vec<(u32, Summary)> {
        self.controllers.iter_mut().filter_map(|it| Some((it.0, it.2(1)?.summary))).collect()
    }

    pub fn health_of(&mut self, node: NodeId) -> Option<Health> {
        let (_, _, sample) =
            self.controllers.iter_mut().find(|it| node.controller() == Some(it.0))?;
        sample(usize::MAX)
    }

    pub fn panels(&self) -> impl Iterator<Item = &Panel> + Clone {
        self.media.values().map(|(panel, _)| panel)
    }

    pub fn media(&self) -> Vec<MediumReport> {
        let report = |(&segment, (panel, _)): (&u32, &(Panel, Cuts))| {
            let (report, now_ns) = (panel.report(), node::clock::now_ns());
            let silence = |link: &LinkReport| {
                let waited_ns = now_ns.saturating_sub(link.waiting_since_ns.unwrap_or(now_ns));
                (link.peer.segment, link.is_heard.then_some(waited_ns / 1_000_000))
            };
            // Nothing is known of an idle link through relays.
            let is_tried =
                |it: &&LinkReport| it.is_next_hop || it.waiting_since_ns.is_some() || !it.is_heard;
            let silent_ms = report.links.iter().filter(is_tried).map(silence).collect();
            let links = report.links.iter().map(|link| (link.peer.segment, link.quality)).collect();
            let faults = report.links.iter().filter_map(|it| Some((it.peer.segment, it.fault?)));
            let (counts, strain, faults) = (report.counts, report.strain, faults.collect());
            MediumReport { segment, counts, silent_ms, links, strain, faults }
        };
        self.media.iter().map(report).collect()
    }

    pub fn is_cut(&self, name: &str) -> bool {
        let (segment, id) = self.places[name];
        let (_, cuts) = &self.media[&segment];
        id.map_or(cuts.segment != Cut::default(), |id| cuts.nodes.contains_key(&id))
    }

    /// Cutting a medium parts its segment from all others. The default cut heals.
    pub fn cut(&mut self, name: &str, cut: Cut) -> Result<(), node::Error> {
        let (segment, id) = self.places[name];
        let (panel, cuts) = self.media.get_mut(&segment).expect("every segment has a medium");
        let mut changed = cuts.clone();
        match id {
            None => changed.segment = cut,
            Some(id) if cut == Cut::default() => drop(changed.nodes.remove(&id)),
            Some(id) => drop(changed.nodes.insert(id, cut)),
        }
        panel.cut(&changed)?;
        *cuts = changed;
        Ok(())
    }
}
