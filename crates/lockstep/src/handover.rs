//! Moves leads between a controller's instances, for `switch` and `upgrade`.

use anyhow::{Context, Result, bail, ensure};
use deploy::api::{self, Action, Away, Order};
use deploy::events::Command;
use deploy::{Cluster, Instance, Node};
use futures_util::future::join_all;
use monitor::Surveyor;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use trace::counted;

/// Longer than an instance takes between two reports.
const REPORT: Duration = Duration::from_millis(150);
const PATIENCE: Duration = Duration::from_secs(5);

/// The instance that is to lead, by controller.
pub type Goals = BTreeMap<u32, Instance>;

pub fn node(cluster: &Cluster, controller: u32, instance: Instance) -> &Node {
    let instances = cluster.manifest.instances(controller).expect("it has a standby");
    &cluster.manifest.nodes[instances[instance as usize]]
}

/// One that has been checked, and has changed nothing yet.
pub struct Handover<'a> {
    cluster: &'a Cluster,
    surveyor: Surveyor,
    wanted: Goals,
    /// Those that are not reached yet, and can be.
    goals: Goals,
    /// Why each of the others cannot, as a sentence.
    pub unfit: BTreeMap<u32, String>,
}

impl<'a> Handover<'a> {
    pub async fn check(cluster: &'a Cluster, wanted: Goals) -> Result<Self> {
        let (surveyor, goals, unfit) = (Surveyor::new(cluster)?, Goals::new(), BTreeMap::new());
        let mut handover = Self { cluster, surveyor, wanted, goals, unfit };
        handover.add_unreached().await.map(|()| handover)
    }

    pub fn require_all(self) -> Result<Self> {
        match self.unfit.values().next() {
            Some(trouble) => bail!("{trouble}, so nothing was handed over"),
            None => Ok(self),
        }
    }

    /// Leaves those controllers and their marks as they are, and returns why.
    pub fn give_up_unfit(&mut self) -> BTreeMap<u32, String> {
        self.wanted.retain(|it, _| !self.unfit.contains_key(it));
        std::mem::take(&mut self.unfit)
    }

    /// Returns the leads that have moved, once their new leaders run. The homes that are not to lead stay away. After
    /// a failure, only those do that were kept away before.
    pub async fn make(mut self, by: Away) -> Result<Goals> {
        let (before, mut marked) = (self.surveyor.marks().await, self.wanted.clone());
        let outcome = self.mark_and_move(by).await;
        if outcome.is_err() {
            marked.retain(|it, goal| {
                *goal == Instance::Standby && before.get(it) != Some(&Away::Switch)
            });
            release(self.cluster, marked.into_keys(), by).await;
        }
        outcome.map(|()| self.goals)
    }

    async fn mark_and_move(&mut self, by: Away) -> Result<()> {
        let only = |goal| self.wanted.iter().filter(move |it| *it.1 == goal).map(|it| *it.0);
        let homes = Vec::from_iter(only(Instance::Home));
        match mark(self.cluster, only(Instance::Standby), Action::KeepAway(by, true)).await {
            // A dead host must not hold up the handover of its controllers.
            Err(error) if by == Away::Switch => eprintln!("warning: {error:#}"),
            marked => marked?,
        }
        if only(Instance::Standby).any(|it| !self.goals.contains_key(&it)) {
            // A lead may be on its way home just now.
            tokio::time::sleep(2 * REPORT).await;
            self.add_unreached().await?;
            self.unfit
                .values()
                .next()
                .map_or(Ok(()), |it| bail!("{it}, so nothing was handed over"))?;
        }
        resign(self.cluster, &self.goals).await?;
        release(self.cluster, homes, by).await;
        Ok(())
    }

    async fn add_unreached(&mut self) -> Result<()> {
        let mut more = self.wanted.clone();
        more.retain(|it, _| !self.goals.contains_key(it));
        let pairs = self.cluster.pairs(&Vec::from_iter(more.keys().copied())).await?;
        // An instance that does not answer may have died since it was last known to lead.
        more.retain(|it, &mut goal| pairs[it].leader() != goal || pairs[it].of(goal).is_none());
        if !more.is_empty() {
            self.unfit = self.unfit_successors(&more).await?;
        }
        self.goals.extend(more.into_iter().filter(|it| !self.unfit.contains_key(&it.0)));
        Ok(())
    }

    /// A leader that resigns in favour of an instance that cannot follow leaves a gap. A successor that lacks
    /// a driver would latch safe values, as if trains had come, or leave lamps dark.
    async fn unfit_successors(&mut self, goals: &Goals) -> Result<BTreeMap<u32, String>> {
        let (controllers, began) = (Vec::from_iter(goals.keys().copied()), Instant::now());
        let first = self.cluster.pairs(&controllers).await?;
        loop {
            tokio::time::sleep(REPORT).await;
            // An idle standby hears nothing anyway, so it cannot tell.
            let hindrances = self.surveyor.hindrances(goals).await;
            let now = self.cluster.pairs(&controllers).await?;
            let trouble = |controller, goal: Instance| {
                let (own, leader) = (now[controller].of(goal), now[controller].of(goal.other()));
                let runs = first[controller].of(goal).zip(own).is_some_and(|(before, own)| {
                    own.triggers != before.triggers
                        && leader.is_none_or(|it| it.latest <= own.latest)
                });
                let hindrance = hindrances.get(controller).copied();
                hindrance.or((!runs).then_some("is down, paused or cut off")).or_else(|| {
                    own?.lacks_driver_of(leader?).then_some("lacks a driver that the leader has")
                })
            };
            let unfit = BTreeMap::from_iter(goals.iter().filter_map(|(controller, &goal)| {
                let name = &self.cluster.manifest.nodes[*controller as usize].name;
                let instance = if goal == Instance::Home { "home" } else { "standby" };
                Some((
                    *controller,
                    format!("the {instance} of {name} {}", trouble(controller, goal)?),
                ))
            }));
            if unfit.is_empty() || began.elapsed() > PATIENCE {
                return Ok(unfit);
            }
        }
    }
}

/// Lets these controllers' homes take the lead back by themselves. A host that is down has forgotten its marks.
pub async fn release(cluster: &Cluster, controllers: impl IntoIterator<Item = u32>, by: Away) {
    let _ = mark(cluster, controllers, Action::KeepAway(by, false)).await;
}

async fn mark(
    cluster: &Cluster,
    controllers: impl IntoIterator<Item = u32>,
    action: Action,
) -> Result<()> {
    let mut orders = BTreeMap::<u32, Vec<String>>::new();
    for home in controllers.into_iter().map(|it| node(cluster, it, Instance::Home)) {
        orders.entry(home.host).or_default().push(home.name.clone());
    }
    let client = &cluster.client()?;
    let send = async |(host, nodes)| {
        let order = Order { action, nodes, alias: None };
        let answer: Result<Vec<api::NodeStatus>, _> =
            client.post_json(api::supervisor(host), api::ORDER, &order, api::ORDER_LIMIT).await;
        answer.map(drop).with_context(|| {
            format!(
                "the home of {} may take the lead back by itself, since it was not told",
                order.nodes[0]
            )
        })
    };
    join_all(orders.into_iter().map(send)).await.into_iter().collect()
}

async fn resign(cluster: &Cluster, goals: &Goals) -> Result<()> {
    let mut orders = BTreeMap::<u32, Vec<String>>::new();
    let mut successors = BTreeMap::<u32, Vec<String>>::new();
    for (&controller, &goal) in goals {
        let name = &cluster.manifest.nodes[controller as usize].name;
        successors.entry(node(cluster, controller, goal).host).or_default().push(name.clone());
        let leader = node(cluster, controller, goal.other());
        orders.entry(leader.host).or_default().push(leader.name.clone());
    }
    let client = cluster.client()?;
    // The old leader's host may soon be off, and unable to say why it was left.
    for (host, controllers) in successors {
        let command = Command { nodes: controllers, ..Command::plain(Command::SWITCH) };
        cluster
            .record(host, &command, api::ORDER_LIMIT)
            .await
            .context("a standby's host has not taken the order")?;
    }
    for (host, nodes) in orders {
        let order = Order { action: Action::Resign, nodes, alias: None };
        let _: Vec<api::NodeStatus> = client
            .post_json(api::supervisor(host), api::ORDER, &order, 2 * api::ORDER_LIMIT)
            .await
            .context("a leader's host has not taken the order")?;
    }
    let (controllers, began) = (Vec::from_iter(goals.keys().copied()), Instant::now());
    loop {
        tokio::time::sleep(REPORT).await;
        let pairs = cluster.pairs(&controllers).await?;
        let leads = |&(controller, &goal): &(&u32, &Instance)| {
            pairs[controller].leader() == goal
                && pairs[controller].of(goal).is_some_and(|it| it.running)
        };
        let late = Vec::from_iter(goals.iter().filter(|it| !leads(it)).map(|it| *it.0));
        let Some(&first) = late.first() else { return Ok(()) };
        let name = &cluster.manifest.nodes[first as usize].name;
        ensure!(
            began.elapsed() < PATIENCE,
            "{} of {} did not change over, {name} first; `lockstep status` says why",
            late.len(),
            counted(goals.len(), "controller"),
        );
    }
}
