//! Has the [cross-checker](super::crosscheck) replay and plan while `change` does, and not afterwards.
//!
//! It only saves time. `change` still gives its whole order later, and the cross-checker begins afresh unless that is the
//! order which it has followed.

use super::Change;
use super::hosts::{Network, Reply};
use super::questions::{Question, candidates, encode};
use crate::Error;
use deploy::Cluster;
use deploy::change::crosscheck::{Request, machine};
use provision::Recipe;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

/// For the host to end its process.
const DISMISSAL: Duration = Duration::from_secs(1);

/// Dropping it ends the cross-checker, unless a change has taken that over.
pub struct HeadStart {
    pub(super) session: u64,
    network: Network,
    /// The host that has replayed.
    host: Arc<OnceLock<u32>>,
    order: Option<oneshot::Sender<Vec<u8>>>,
    work: Option<Reply>,
    runtime: Option<Runtime>,
}

impl HeadStart {
    /// Has a host replay the logs. `tokens` let it give orders to the hosts of the first zone's recorders.
    pub fn new(cluster: &Cluster, tokens: BTreeMap<u32, String>) -> Result<Self, Error> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.map_err(client::Error::from)?;
        let network = Network::new(&cluster.network, tokens)?;
        let (session, host, (order, ordered)) =
            (rand::random(), Arc::<OnceLock<_>>::default(), oneshot::channel());
        let (candidates, chosen, hosts) = (candidates(cluster), host.clone(), network.clone());
        let work = runtime.spawn(async move {
            let request = |unless_on, question| Request {
                next: session,
                unless_on,
                question: Some(question),
            };
            for unless_on in [machine(), None] {
                for &host in &candidates {
                    let replay = request(unless_on.clone(), encode(&Question::Replay(machine())));
                    if hosts.crosscheck(host, &replay).await.is_ok() {
                        chosen.get_or_init(|| host);
                        let order = ordered.await.map_err(|it| it.to_string())?;
                        return hosts.crosscheck(host, &request(None, order)).await;
                    }
                }
            }
            Err("no host has replayed".into())
        });
        Ok(Self {
            session,
            network,
            host,
            order: Some(order),
            work: Some(work),
            runtime: Some(runtime),
        })
    }

    /// Has that host plan, once it has replayed.
    pub fn plan(&mut self, change: &Change, recipe: Recipe) {
        let question =
            Question::Prepare { order: change.order(recipe).into(), run: None, asker: machine() };
        self.order.take().map(|it| it.send(encode(&question)));
    }

    /// Gives the work to whoever will wait for it, and will end the cross-checker.
    pub(super) fn hand_over(&mut self) -> Option<Reply> {
        self.order = None;
        self.work.take()
    }

    pub(super) fn host(&self) -> Option<u32> {
        self.host.get().copied()
    }
}

impl Drop for HeadStart {
    fn drop(&mut self) {
        let runtime = self.runtime.take().expect("it is dropped once");
        if let Some((work, host)) = self.work.take().zip(self.host()) {
            work.abort();
            let dismissal = Request { next: self.session, unless_on: None, question: None };
            let dismiss = async {
                tokio::time::timeout(DISMISSAL, self.network.crosscheck(host, &dismissal)).await
            };
            let _ = runtime.block_on(dismiss);
        }
        // A process that is at work ends when its question is withdrawn.
        runtime.shutdown_background();
    }
}
