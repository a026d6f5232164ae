//! Which instance of each controller leads, as the instances themselves report it.

use crate::api::{self, ControllerHealth, MediumReport};
use crate::{Cluster, Error, Manifest};
use futures_util::future::join_all;
use protocol::health::Summary;
use quorum::Instance;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A host that has not answered by then is taken to be down.
const PATIENCE: Duration = Duration::from_millis(500);

/// What a controller's home and its standby last reported. None for one whose host is silent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pair(pub [Option<Summary>; 2]);

impl Pair {
    /// The last to commit anything: one that was only elected may never have run. If an instance has
    /// not reported, it is the other's word on who was elected last.
    pub fn leader(&self) -> Instance {
        let epoch = match self.0 {
            [Some(home), Some(standby)] => home.committed.epoch.max(standby.committed.epoch),
            [home, standby] => home.or(standby).unwrap_or_default().latest,
        };
        epoch.instance()
    }

    pub fn of(&self, instance: Instance) -> Option<&Summary> {
        self.0[instance as usize].as_ref()
    }
}

impl Manifest {
    /// The positions in [`Self::nodes`] of a controller's home and standby, if it has one.
    pub fn instances(&self, controller: u32) -> Option<[usize; 2]> {
        let at = self.standbys.binary_search_by_key(&controller, |it| it.controller).ok()?;
        Some([controller, self.standbys[at].node].map(|node| node as usize))
    }
}

impl Cluster {
    /// Asks the hosts of these controllers, which all have standbys.
    pub async fn pairs(&self, controllers: &[u32]) -> Result<BTreeMap<u32, Pair>, Error> {
        Ok(self.ask_pairs(controllers, PATIENCE).await?.0)
    }

    /// The same, with the hosts that have not answered, and why.
    async fn ask_pairs(
        &self,
        controllers: &[u32],
        patience: Duration,
    ) -> Result<(BTreeMap<u32, Pair>, BTreeMap<u32, net::Error>), Error> {
        let nodes = controllers.iter().filter_map(|&it| self.manifest.instances(it)).flatten();
        let hosts = BTreeSet::from_iter(nodes.map(|node| self.manifest.nodes[node].host));
        let client = self.client()?;
        let ask = |&host| client.get_packed(api::supervisor(host), api::INSTRUMENTS, patience);
        let answers: Vec<Result<(Vec<ControllerHealth>, Vec<MediumReport>), _>> =
            join_all(hosts.iter().map(ask)).await;
        let (mut reports, mut silent) = (Vec::new(), BTreeMap::new());
        for (host, answer) in hosts.into_iter().zip(answers) {
            match answer {
                Ok((more, _)) => reports.extend(more),
                Err(error) => drop(silent.insert(host, error)),
            }
        }
        let mut pairs = BTreeMap::from_iter(controllers.iter().map(|&it| (it, Pair::default())));
        for report in reports {
            if let Some(Pair(pair)) = pairs.get_mut(&report.controller) {
                pair[report.instance as usize] = report.health.map(|it| it.summary);
            }
        }
        Ok((pairs, silent))
    }

    /// The process that `status` lists under a node's name. A controller's own name goes with the
    /// lead, so while its standby leads, the two have changed names. Its own host must have
    /// answered, or an order for a dead standby could end a leader that was only slow to say so.
    pub async fn now_named(&self, node: usize) -> Result<usize, Error> {
        let mut standbys = self.manifest.standbys.iter();
        let Some(pair) = standbys.find(|it| [it.controller, it.node].contains(&(node as u32)))
        else {
            return Ok(node);
        };
        let named = async |patience| {
            let (pairs, mut silent) = self.ask_pairs(&[pair.controller], patience).await?;
            let named = match pairs[&pair.controller].leader() {
                Instance::Home => node,
                Instance::Standby => (pair.controller + pair.node) as usize - node,
            };
            silent.remove(&self.manifest.nodes[named].host).map_or(Ok(named), |it| Err(it.into()))
        };
        match named(PATIENCE).await {
            Err(_) => named(api::ORDER_LIMIT).await,
            named => named,
        }
    }
}
