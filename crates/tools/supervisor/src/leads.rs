//! Carries out what the host's [`Steward`] decides about its leads.

use super::Host;
use control::leads::{Order, Reason, Steward};
use deploy::events::{Fact, Notice};
use port::NodeId;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub async fn keep_stewarding(host: Arc<Host>) -> anyhow::Result<()> {
    let share = &host.bundle.share;
    let Some(mut steward) = Steward::new(share) else { return std::future::pending().await };
    let named = share.members.iter().filter_map(|it| Some((it.job.cells()?.0, &it.node.name)));
    let names = HashMap::<NodeId, &String>::from_iter(named);
    let index = |node: &NodeId| host.processes().find(names[node]);
    let hosts = host.bundle.network.directory.all();
    let name = |number| hosts.get(&number).map_or_else(String::new, |it| it.name.clone());
    loop {
        tokio::time::sleep(steward.period()).await;
        if host.is_given_leads.swap(false, Relaxed) {
            steward.trust();
        }
        let media = steward.read(host.instruments().panels());
        for order in steward.look(&media, |node| host.instruments().health_of(node)) {
            match order {
                Order::Leave { leaders, partner, reason } => {
                    for index in leaders.iter().filter_map(index) {
                        host.processes().signal(index, node::controller::RESIGN);
                    }
                    let (late_ms, link, stolen) = match reason {
                        Reason::Strain { late_us } => (Some(late_us.div_ceil(1_000)), None, None),
                        Reason::Full => (None, None, None),
                        Reason::Stolen { percent } => (None, None, Some(percent)),
                        Reason::Link { host } => (None, Some(name(host)), None),
                    };
                    let (to, leads) = (name(partner), leaders.len() as u32);
                    host.events.note(Fact::Notice(Notice::Left {
                        to,
                        leads,
                        late_ms,
                        link,
                        stolen,
                    }));
                }
                Order::KeepAway { homes, is_away } => {
                    for index in homes.iter().filter_map(index) {
                        host.processes().mark_strained(index, is_away);
                    }
                }
            }
        }
    }
}
