//! All that a plan is made from, so that a second machine can make it again.

use crate::layout::Layout;
use crate::{Blueprint, Deployment, NextPlan, Planned, Roster};
use deploy::change::crosscheck::digest;
use deploy::{Cluster, ModelText, names, stored};
use flatten::{Begins, Graph};
use planner::{Hosts, Options, Placement};
use serde::{Deserialize, Serialize};
use trace::PlacementRow;

#[derive(Clone, Serialize, Deserialize)]
pub struct Recipe {
    pub model: ModelText,
    /// There are none if the planner places the blocks.
    rows: Vec<PlacementRow>,
    controllers: u32,
    link_depths: Vec<(usize, u32)>,
    options: Options,
    layout: Layout,
}

impl Recipe {
    pub fn new(planned: &Planned, rows: &[PlacementRow], next: &NextPlan) -> Self {
        let Planned { model, graph, placement, options, .. } = planned;
        Self::on((model, graph, placement), rows, *options, next.layout.clone())
    }

    /// The same before there is a plan, for one that is to follow that of `cluster`.
    pub fn ahead(
        parts @ (_, graph, placement): (&ModelText, &Graph, &Placement),
        (rows, options): (&[PlacementRow], Options),
        (cluster, deployment): (&Cluster, Option<&Deployment>),
    ) -> Result<Self, deploy::Error> {
        let layout = match deployment {
            Some(it) => Layout::Deployment(
                it.hosts_for(graph, placement)?.into(),
                Roster::new(it, cluster)?.numbers,
            ),
            None => Layout::OneMachine { has_standbys: !cluster.manifest.standbys.is_empty() },
        };
        Ok(Self::on(parts, rows, options, layout))
    }

    fn on(
        (model, graph, placement): (&ModelText, &Graph, &Placement),
        rows: &[PlacementRow],
        options: Options,
        layout: Layout,
    ) -> Self {
        let (controllers, link_depths) =
            (placement.controllers.len() as u32, graph.link_depths.clone());
        Self { model: model.clone(), rows: rows.into(), controllers, link_depths, options, layout }
    }

    /// The planner gives the same plan on any machine.
    pub fn follow(
        &self,
        begins: &[Begins],
    ) -> Result<(Planned, Blueprint), Box<dyn std::error::Error + Send + Sync>> {
        let Self { model, rows, controllers, link_depths, options, layout } = self.clone();
        let graph = Graph { link_depths, ..flatten::flatten_for(&model.load()?, begins, &rows)? };
        let placement = match rows.is_empty() {
            true => Placement::automatic(&graph, controllers)?,
            false => Placement::from_rows(&graph, &rows)?,
        };
        let plan = match &layout {
            Layout::OneMachine { .. } => planner::plan(&graph, &placement, &options),
            Layout::Deployment(hosts, _) => {
                planner::plan_for(&graph, &placement, Hosts::clone(hosts), &options)
            }
        }?;
        let planned = Planned { model, graph, placement, options, plan };
        let blueprint = match layout {
            Layout::OneMachine { has_standbys } => Blueprint::local(&planned, has_standbys),
            Layout::Deployment(_, numbers) => {
                Blueprint::numbered(&planned, &|it| numbers[it as usize])
            }
        };
        Ok((planned, blueprint))
    }
}

/// Of the bytes of the files, which have checksums of their own from then on.
fn hash_of_files<'a>(
    manifest: &'a [u8],
    model: &'a [u8],
    shares: impl Iterator<Item = &'a [u8]>,
) -> u128 {
    digest(&Vec::from_iter([manifest, model].into_iter().chain(shares).map(|it| digest(&it))))
}

impl Blueprint {
    /// Gives it the identity that another machine has drawn for the same plan.
    pub fn set_run(&mut self, run: u64) {
        self.manifest.run = run;
        self.shares.iter_mut().for_each(|it| it.run = run);
    }

    /// As [`NextPlan::hash`].
    pub fn hash(&self, model: &ModelText) -> u128 {
        let shares = Vec::from_iter(self.shares.iter().map(stored::encode));
        hash_of_files(
            &stored::encode(&self.manifest),
            &stored::encode(model),
            shares.iter().map(|it| &it[..]),
        )
    }
}

impl NextPlan {
    /// Of the manifest, the model and each host's share.
    pub fn hash(&self) -> u128 {
        let client = if self.manifest.local { &self.hosts[&0] } else { &self.client };
        let shares = self.hosts.values().map(|it| &it[names::SHARE][..]);
        hash_of_files(&client[names::MANIFEST], &client[names::MODEL], shares)
    }
}
