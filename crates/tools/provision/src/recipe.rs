//! All that a plan is made from, so that a second machine can make it again.

use crate::{Blueprint, NextPlan, Planned};
use deploy::change::crosscheck::digest;
use deploy::{ModelText, names, stored};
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
    run: u64,
}

/// What a plan runs on.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Layout {
    OneMachine {
        has_standbys: bool,
    },
    /// With the number of each host.
    Deployment(Box<Hosts>, Vec<u32>),
}

impl Recipe {
    pub fn new(planned: &Planned, rows: &[PlacementRow], next: &NextPlan) -> Self {
        Self {
            model: planned.model.clone(),
            rows: rows.into(),
            controllers: planned.placement.controllers.len() as u32,
            link_depths: planned.graph.link_depths.clone(),
            options: planned.options,
            layout: next.layout.clone(),
            run: next.manifest.run,
        }
    }

    /// The planner gives the same plan on any machine.
    pub fn follow(
        &self,
        begins: &[Begins],
    ) -> Result<(Planned, Blueprint), Box<dyn std::error::Error + Send + Sync>> {
        let Self { model, rows, controllers, link_depths, options, layout, run } = self.clone();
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
        let mut blueprint = match layout {
            Layout::OneMachine { has_standbys } => Blueprint::local(&planned, has_standbys),
            Layout::Deployment(_, numbers) => {
                Blueprint::numbered(&planned, &|it| numbers[it as usize])
            }
        };
        blueprint.manifest.run = run;
        blueprint.shares.iter_mut().for_each(|it| it.run = run);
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
