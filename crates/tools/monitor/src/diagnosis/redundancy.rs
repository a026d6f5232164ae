//! The alarm for a zone or a controller that the next fault would stop.

use super::{Cause, Faults};
use crate::survey::Survey;
use trace::counted;

const KIND: &str = "redundancy_lost";

/// A node that has just been started has lost nothing. But a recorder that waits beside two that serve has.
pub fn alarms(survey: &Survey, faults: &Faults, raise: &mut impl FnMut(&'static str, String)) {
    if survey.stopped || survey.is_unanswered() {
        return;
    }
    let is_starting = |&node: &usize| matches!(faults.of_node(node), Some(Cause::Starting(_)));
    let name = |node: usize| &*survey.manifest.nodes[node].name;
    for (zone, lost) in faults.lost_recorders().enumerate() {
        if lost.len() == 1 || !lost.iter().all(is_starting) {
            let host =
                |node: usize| &survey.hosts[survey.manifest.nodes[node].host as usize].host.name;
            let lost =
                Vec::from_iter(lost.iter().map(|&it| format!("{} on {}", name(it), host(it))));
            raise(KIND, format!("zone {zone} lacks {}", lost.join(" and ")));
        }
    }
    let lost = Vec::from_iter(faults.lost_standbys().filter(|it| !is_starting(it)));
    if let Some(&first) = lost.first() {
        let (count, first) = (counted(lost.len(), "standby"), name(first));
        let are = if lost.len() == 1 { "is" } else { "are" };
        raise(KIND, format!("{count} {are} not ready for a takeover, {first} first"));
    }
}
