//! Where a plan's nodes begin, when it takes over from another.

use crate::change::Succession;
use crate::share::{Job, Share};
use crate::{Error, names, stored};
use protocol::Start;
use recorder::api::Column;
use recorder::store::Origins;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use volumes::Name;

/// The default is tick 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Opening {
    /// By controller. It comes first, since a controller's channels decode it from the start of the file.
    pub controllers: BTreeMap<u32, Arc<Start>>,
    pub origins: Origins,
    /// By zone, the volumes of earlier plans that its recorders keep.
    pub inherited: BTreeMap<u32, Vec<Name>>,
    /// The tick below which they had dropped their history.
    pub floor: u64,
    pub earlier_plans: Vec<u64>,
    /// Whether the host was down at the change, so that its recorders have no disks for the plan.
    pub was_absent: bool,
    /// If the plan came by a change.
    pub succession: Option<Succession>,
}

impl Opening {
    pub(crate) fn read(dir: &Path) -> Result<Self, Error> {
        stored::read_or_default(&dir.join(names::OPENING))
    }

    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        stored::write(&dir.join(names::OPENING), self)
    }

    /// What one host needs of it.
    pub fn for_share(&self, share: &Share) -> Self {
        let part = self.for_jobs(share.members.iter().map(|member| &member.job));
        Self { earlier_plans: self.earlier_plans.clone(), ..part }
    }

    /// What some nodes need of it.
    pub fn for_jobs<'a>(&self, jobs: impl IntoIterator<Item = &'a Job>) -> Self {
        let (mut part, mut controllers) = (Self::default(), Vec::new());
        for job in jobs {
            match job {
                Job::Controller { image, .. } => controllers.push(image.controller),
                Job::Recorder { image, zone, .. } => {
                    controllers.extend(image.logs.iter().map(|log| log.controller));
                    let origin = |column: Column| Some((column, *self.origins.get(&column)?));
                    part.origins
                        .extend(image.logs.iter().flat_map(recorder::columns).filter_map(origin));
                    part.inherited.extend(self.inherited.get(zone).map(|it| (*zone, it.clone())));
                    part.floor = self.floor;
                    part.earlier_plans.clone_from(&self.earlier_plans);
                }
                Job::Medium { .. } | Job::Feeder { .. } => {}
            }
        }
        let start = |number| Some((number, self.controllers.get(&number)?.clone()));
        Self { controllers: controllers.into_iter().filter_map(start).collect(), ..part }
    }

    pub fn begin_recorder(&self, config: recorder::Config) -> recorder::Config {
        recorder::Config {
            origins: self.origins.clone(),
            inherited: self.inherited.get(&config.image.zone).cloned().unwrap_or_default(),
            floor: self.floor,
            earlier_plans: self.earlier_plans.clone(),
            image: config.image.beginning_at(|it| self.controllers.get(&it).map(Arc::as_ref)),
            ..config
        }
    }
}
