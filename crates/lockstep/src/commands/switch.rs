use crate::arguments::DirArgs;
use crate::exit::refuse;
use anyhow::{Context, Result, bail, ensure};
use deploy::Instance;
use deploy::api::{self, Action, Order};
use deploy::events::Command;
use deploy::{Cluster, Node, Role};
use monitor::Surveyor;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use trace::{Hint, counted};

/// Longer than an instance takes between two reports.
const REPORT: Duration = Duration::from_millis(150);
const PATIENCE: Duration = Duration::from_secs(5);

/// Hand controllers over to their other instances, for maintenance or to fail back.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep switch --dir run c017
  lockstep switch --dir bundles/client --host east
  lockstep switch --dir bundles/client --home")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Each changes to the instance that does not lead now.
    #[arg(value_name = "CONTROLLER", required_unless_present_any = ["host", "home"])]
    controllers: Vec<String>,
    /// Hands over all that this host leads. If it leads nothing, it gets its own controllers back.
    #[arg(long, value_name = "HOST")]
    host: Vec<String>,
    /// Only hand over what a host leads, so that repeating the command does nothing.
    #[arg(long, requires = "host", conflicts_with_all = ["home", "controllers"])]
    away: bool,
    /// Only give controllers back to their homes, so that repeating the command does nothing. With no name, that is all of them.
    #[arg(long)]
    home: bool,
}

impl Args {
    fn is_for_all(&self) -> bool {
        self.controllers.is_empty() && self.host.is_empty()
    }
}

/// The instance that is to lead, by controller.
type Goals = BTreeMap<u32, Instance>;

pub fn run(args: Args) -> Result<()> {
    let cluster = Cluster::open(&args.run.dir)?;
    if cluster.manifest.standbys.is_empty() {
        refuse!(
            "no controller has a standby: see `run --standby`, or `standby` in the deployment file"
        );
    }
    ensure!(!cluster.is_stopped(), "the run has stopped; `lockstep run` resumes it");
    net::runtime()?.block_on(async {
        let (wanted, mut goals) = choose(&args, &cluster).await?;
        if args.away {
            // A lead may be on its way home just now.
            mark_homes(&cluster, &wanted).await?;
            tokio::time::sleep(2 * REPORT).await;
            goals = choose(&args, &cluster).await?.1;
        }
        let unfit = unfit_successors(&cluster, &goals).await?;
        let trouble = unfit.first_key_value().map(|(&controller, trouble)| {
            let name = &cluster.manifest.nodes[controller as usize].name;
            let instance = if goals[&controller] == Instance::Home { "home" } else { "standby" };
            format!("the {instance} of {name} {trouble}")
        });
        // Of hundreds of hosts, one is often down.
        if let Some(trouble) = trouble.as_ref().filter(|_| !args.is_for_all()) {
            bail!("{trouble}, so nothing was handed over");
        }
        goals.retain(|controller, _| !unfit.contains_key(controller));
        if !args.away {
            mark_homes(&cluster, &wanted).await?;
        }
        hand_over(&cluster, &goals).await?;
        let home = goals.values().filter(|&&it| it == Instance::Home).count();
        let away = counted(goals.len() - home, "controller");
        eprintln!("handed {away} to standbys, and {home} back home");
        trouble.map_or(Ok(()), |it| {
            bail!("{} could not go home: {it}", counted(unfit.len(), "controller"))
        })
    })
}

fn node(cluster: &Cluster, controller: u32, instance: Instance) -> &Node {
    let instances = cluster.manifest.instances(controller).expect("it has a standby");
    &cluster.manifest.nodes[instances[instance as usize]]
}

/// All the goals, and those that are not reached yet.
async fn choose(args: &Args, cluster: &Cluster) -> Result<(Goals, Goals)> {
    let manifest = &cluster.manifest;
    let names =
        || manifest.nodes.iter().filter(|it| it.role == Role::Controller).map(|it| &*it.name);
    let mut named = Vec::new();
    for name in &args.controllers {
        match names().position(|it| it == name).map(|at| at as u32) {
            None => refuse!("there is no controller `{name}`{}", Hint::new(name, names())),
            Some(at) if manifest.instances(at).is_none() => refuse!("{name} has no standby"),
            Some(at) => named.push(at),
        }
    }
    named.extend(manifest.standbys.iter().map(|it| it.controller).filter(|_| args.is_for_all()));
    let hosts = cluster.network.directory.all();
    let mut chosen = BTreeSet::new();
    for name in &args.host {
        let Some((&number, _)) = hosts.iter().find(|(_, host)| host.name == *name) else {
            refuse!(
                "there is no host `{name}`{}",
                Hint::new(name, hosts.values().map(|it| &*it.name))
            );
        };
        chosen.insert(number);
    }
    let is_chosen =
        |controller, instance| chosen.contains(&node(cluster, controller, instance).host);
    let paired = manifest.standbys.iter().map(|it| it.controller);
    let hosted =
        paired.filter(|&it| is_chosen(it, Instance::Home) || is_chosen(it, Instance::Standby));
    let hosted = Vec::from_iter(hosted);
    let pairs = cluster.pairs(&[&named[..], &hosted].concat()).await?;
    let leader = |controller: u32| pairs[&controller].leader();

    let named_goal = |it| if args.home { Instance::Home } else { leader(it).other() };
    let mut goals = Goals::from_iter(named.iter().map(|&it| (it, named_goal(it))));
    let mut wanted = Goals::new();
    for &host in &chosen {
        let on_host = |it, instance| node(cluster, it, instance).host == host;
        let led = Vec::from_iter(hosted.iter().copied().filter(|&it| on_host(it, leader(it))));
        let homes = hosted.iter().filter(|&&it| on_host(it, Instance::Home));
        if args.home || led.is_empty() && !args.away {
            goals.extend(homes.map(|&it| (it, Instance::Home)));
            continue;
        }
        let mut own = manifest
            .nodes
            .iter()
            .zip(0..)
            .filter(|(it, _)| it.role == Role::Controller && it.host == host);
        if let Some((alone, _)) = own.find(|&(_, at)| manifest.instances(at).is_none()) {
            refuse!("{} has no standby, so it cannot leave {}", alone.name, hosts[&host].name);
        }
        if let Some(&stuck) = led.iter().find(|&&it| is_chosen(it, leader(it).other())) {
            let name = &manifest.nodes[stuck as usize].name;
            refuse!("both instances of {name} are on the hosts to be left");
        }
        let homes = homes.filter(|&&it| !is_chosen(it, Instance::Standby));
        wanted.extend(homes.map(|&it| (it, Instance::Standby)));
        goals.extend(led.into_iter().map(|it| (it, leader(it).other())));
    }
    wanted.extend(&goals);
    // An instance that does not answer may have died since it was last known to lead.
    goals.retain(|&it, &mut goal| leader(it) != goal || pairs[&it].of(goal).is_none());
    Ok((wanted, goals))
}

/// Tells each home whether it may take the lead back by itself.
async fn mark_homes(cluster: &Cluster, goals: &Goals) -> Result<()> {
    let mut orders = BTreeMap::<(u32, bool), Vec<String>>::new();
    for (&controller, &goal) in goals {
        let home = node(cluster, controller, Instance::Home);
        orders.entry((home.host, goal == Instance::Standby)).or_default().push(home.name.clone());
    }
    let client = &cluster.client()?;
    let send = async |((host, is_away), nodes): ((u32, bool), Vec<String>)| {
        let order = Order { action: Action::KeepAway(is_away), nodes, alias: None };
        let answer: Result<Vec<api::NodeStatus>, _> =
            client.post_json(api::supervisor(host), api::ORDER, &order, api::ORDER_LIMIT).await;
        // A dead host must not hold up the handover of its controllers.
        if is_away && let Err(error) = answer {
            eprintln!(
                "warning: the home of {} may take the lead back by itself, since it was not told: {error}",
                order.nodes[0]
            );
        }
    };
    futures_util::future::join_all(orders.into_iter().map(send)).await;
    Ok(())
}

/// A leader that resigns in favour of an instance that cannot follow leaves a gap. A successor that lacks
/// a driver would latch safe values, as if trains had come, or leave lamps dark. Gives each such trouble, by controller.
async fn unfit_successors(cluster: &Cluster, goals: &Goals) -> Result<BTreeMap<u32, &'static str>> {
    let (controllers, began) = (Vec::from_iter(goals.keys().copied()), Instant::now());
    let (first, mut surveyor) = (cluster.pairs(&controllers).await?, Surveyor::new(cluster)?);
    loop {
        tokio::time::sleep(REPORT).await;
        // An idle standby hears nothing anyway, so it cannot tell.
        let (cut_off, faulty) = surveyor.cut_off_standbys_and_faulty_hosts().await;
        let now = cluster.pairs(&controllers).await?;
        let trouble = |(controller, &goal): (&u32, &Instance)| {
            let is_faulty = |instance| faulty.contains(&node(cluster, *controller, instance).host);
            if is_faulty(goal) && !is_faulty(goal.other()) {
                return Some((*controller, "is on a faulty host, until `lockstep clear`"));
            }
            let (own, leader) = (now[controller].of(goal), now[controller].of(goal.other()));
            let runs = first[controller].of(goal).zip(own).is_some_and(|(before, own)| {
                own.triggers != before.triggers && leader.is_none_or(|it| it.latest <= own.latest)
            });
            if !runs || cut_off.contains(controller) {
                return Some((*controller, "is down, paused or cut off"));
            }
            own?.lacks_driver_of(leader?)
                .then_some((*controller, "lacks a driver that the leader has"))
        };
        let unfit = BTreeMap::from_iter(goals.iter().filter_map(trouble));
        if unfit.is_empty() || began.elapsed() > PATIENCE {
            return Ok(unfit);
        }
    }
}

pub(super) async fn hand_over(cluster: &Cluster, goals: &Goals) -> Result<()> {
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
