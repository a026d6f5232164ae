//! What a host's process leaves to the binary that replaces it.
//!
//! It goes by the environment, so no disk and no backup has it. It counts only in the same process, and only for the
//! first start there.

use super::drivers::Wired;
use crate::Host;
use control::host::{Origin, PlanStatus};
use deploy::HostBundle;
use deploy::api::Away;
use recorder::store::Digests;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::process::Command;

const VARIABLE: &str = "LOCKSTEP_BEQUEST";

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Bequest {
    process: u32,
    protocol: u32,
    plan: u64,
    /// Whether the host knew of no later plan, and had let all its recorders start.
    was_current: bool,
    /// By recorder.
    footprints: BTreeMap<String, Digests>,
    /// The homes that `switch` keeps away, by their places in the share.
    switched: Vec<usize>,
    /// Which signals had a driver.
    wired: Option<String>,
    /// Whether a stop has yet to succeed.
    is_unsettled: bool,
}

impl Bequest {
    /// The host's recorders must have ended. A footprint from before that would match an older store.
    pub(crate) fn of(host: &Host) -> Self {
        let (bundle, ports) = (&host.bundle, host.memory().as_ref().map(|it| it.path().to_owned()));
        let footprints = BTreeMap::from_iter(bundle.recorders().filter_map(|(node, it)| {
            Some((
                node.name.clone(),
                recorder::store::read_footprint(&ports.as_ref()?.join(it.port))?,
            ))
        }));
        let machine = host.machine();
        let was_current = machine.plan_status() == PlanStatus::Confirmed
            && machine.latest_plan() == bundle.plan()
            && footprints.len() == bundle.recorders().count();
        let processes = host.processes();
        let is_switched = |&at: &usize| processes.status(at).away == Some(Away::Switch);
        Self {
            process: std::process::id(),
            protocol: port::PROTOCOL,
            plan: bundle.plan(),
            was_current,
            footprints,
            switched: (0..processes.len()).filter(is_switched).collect(),
            wired: host.wired.note(&bundle.data),
            is_unsettled: host.wired.leaves_unsettled(),
        }
    }

    pub(super) fn leave_to(&self, command: &mut Command) {
        command.env(VARIABLE, serde_json::to_string(self).expect("it serializes"));
    }

    /// It is empty unless an upgrade has just replaced this process, which then ran the same plan.
    pub(crate) fn find(bundle: &HostBundle) -> Self {
        let found = std::env::var(VARIABLE).ok().and_then(|it| serde_json::from_str(&it).ok());
        let own = (std::process::id(), bundle.plan());
        let found = found.filter(|it: &Self| (it.process, it.plan) == own).unwrap_or_default();
        // Another protocol may mean something else by a footprint.
        match found.protocol == port::PROTOCOL {
            true => found,
            false => Self { switched: found.switched, ..Self::default() },
        }
    }

    pub(crate) fn wired(&self, bundle: &HostBundle) -> Wired {
        Wired::new(self.wired.clone(), self.is_unsettled, &bundle.data)
    }

    pub(crate) fn origin(&self) -> Origin {
        if self.was_current { Origin::Upgraded } else { Origin::Boot }
    }

    /// For a host that has its ports, and has started no node.
    pub(crate) fn give_to(self, host: &Host) -> std::io::Result<()> {
        let Some(ports) = host.memory().as_ref().map(|it| it.path().to_owned()) else {
            return Ok(());
        };
        for (name, &digests) in &self.footprints {
            if let Some((_, it)) = host.bundle.recorders().find(|(node, _)| node.name == *name) {
                recorder::store::hand_footprint(&ports.join(it.port), digests)?;
            }
        }
        let mut processes = host.processes();
        let count = processes.len();
        let mut switched = self.switched.into_iter().filter(|&it| it < count);
        switched.try_for_each(|index| processes.keep_away(index, Away::Switch, true))
    }
}
