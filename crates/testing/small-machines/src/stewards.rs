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
            let mut media = Vec::from_iter(panels.iter().map(Panel::report));
            if std::env::var_os("STOLEN").is_some() {
                let machines = self.machines.borrow();
                // A canary looks every 736 ms, at the time since its last look.
                let stolen = |host: usize| {
                    let (stalls, ms) = (&machines.processors[host].stalls, at_ns / 1_000_000);
                    let end_ms = 60_000 + ms - (ms + 97 * host as u64) % 736;
                    let at = |it: u64| (end_ms - 92 * it - 46) * 1_000_000;
                    let shares = (0..8).map(|it| stalls.leaves_ns(crate::Queue::Stolen, at(it)) - at(it));
                    (shares.sum::<u64>() / 8_000_000) as u8
                };
                for medium in &mut media {
                    medium.strain.stolen = stolen(host);
                    for link in &mut medium.links {
                        let station = machines.stations.iter().find(|it| it.config.segment == link.peer.segment);
                        let host = station.expect("it is simulated").host;
                        link.strain.iter_mut().for_each(|it| it.stolen = stolen(host));
                    }
                }
            }
            let is_strained = media.iter().any(|it| it.load.is_strained());
            let crowds = std::env::var_os("CROWD").is_some();
            let told = self.nodes[host].iter().filter(|it| crowds || it.controller().is_some());
            told.for_each(|&it| self.cluster.mark_strained(it, is_strained));
            for &node in self.nodes[host].iter().filter(|it| it.controller().is_some()) {
                let Some(writer) = self.cluster.writer(node) else { continue };
                if writer.phase() == WriterPhase::Running {
                    leaders.insert(node);
                } else if leaders.remove(&node) && writer.stands_by() && !writer.has_resigned() {
                    self.depositions_ns.push(at_ns);
                }
            }
            if (at_ns + 7 * step_ns * host as u64) % steward.period().as_nanos() as u64 >= step_ns {
                continue;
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
