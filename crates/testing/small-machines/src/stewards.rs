//! Each host's [`Steward`], run as its supervisor would run it.

use crate::Site;
use control::leads::{Order, PERIOD, Reason, Steward};
use node::medium::Panel;
use port::NodeId;
use quorum::WriterPhase;
use std::collections::BTreeSet;

/// Leaders of one host that have been told to resign.
#[derive(Clone, Copy, Debug)]
pub struct Departure {
    pub at_ns: u64,
    pub host: usize,
    pub leads: usize,
    pub reason: Reason,
}

pub(crate) struct Post {
    pub steward: Steward,
    pub panels: Vec<Panel>,
    /// At the last look.
    pub leaders: BTreeSet<NodeId>,
}

impl Site {
    /// Gives those stewards their look whose turn has come in the last `step_ns`.
    pub(crate) fn look_after_leads(&mut self, step_ns: u64) {
        let (at_ns, period_ns) = (self.cluster.now_ns(), PERIOD.as_nanos() as u64);
        for (&host, Post { steward, panels, leaders }) in &mut self.posts {
            if !self.is_on[host] || (at_ns + 7 * step_ns * host as u64) % period_ns >= step_ns {
                continue;
            }
            let media = steward.read(panels.iter());
            let is_strained = media.iter().any(|it| it.load.is_strained());
            self.nodes[host].iter().for_each(|&it| self.cluster.mark_strained(it, is_strained));
            for &node in self.nodes[host].iter().filter(|it| it.controller().is_some()) {
                let Some(writer) = self.cluster.writer(node) else { continue };
                if writer.phase() == WriterPhase::Running {
                    leaders.insert(node);
                } else if leaders.remove(&node) && writer.stands_by() && !writer.has_resigned() {
                    self.depositions_ns.push(at_ns);
                }
            }
            for order in steward.look(&media, |node| self.cluster.health_of(node)) {
                match order {
                    Order::Leave { leaders, reason, .. } => {
                        leaders.iter().for_each(|&it| self.cluster.resign(it));
                        self.departures.push(Departure {
                            at_ns,
                            host,
                            leads: leaders.len(),
                            reason,
                        });
                    }
                    Order::KeepAway { homes, is_away } => {
                        homes.into_iter().for_each(|it| self.cluster.keep_away(it, is_away))
                    }
                }
            }
        }
    }

    /// From now on no host gives up its leads. It shows what that gains (journal/leaving-a-strained-host.md).
    pub fn dismiss_stewards(&mut self) {
        self.posts.clear();
    }

    /// As `switch --home` does.
    pub fn switch_home(&mut self) {
        self.posts.values_mut().for_each(|it| it.steward.trust());
        let standbys = self.cluster.nodes().into_iter().filter(|it| it.is_standby());
        standbys.for_each(|it| self.cluster.resign(it));
    }
}
