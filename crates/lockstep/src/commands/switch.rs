use crate::arguments::DirArgs;
use crate::exit::refuse;
use crate::handover::{Goals, Handover, node};
use anyhow::{Result, bail, ensure};
use deploy::api::Away;
use deploy::{Cluster, Instance, Role};
use std::collections::BTreeSet;
use trace::{Hint, counted};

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

pub fn run(args: Args) -> Result<()> {
    let cluster = Cluster::open(&args.run.dir)?;
    if cluster.manifest.standbys.is_empty() {
        refuse!(
            "no controller has a standby: see `run --standby`, or `standby` in the deployment file"
        );
    }
    ensure!(!cluster.is_stopped(), "the run has stopped; `lockstep run` resumes it");
    net::runtime()?.block_on(async {
        let handover = Handover::check(&cluster, choose(&args, &cluster).await?).await?;
        // Of hundreds of hosts, one is often down.
        let handover = if args.is_for_all() { handover } else { handover.require_all()? };
        let unfit = handover.unfit.clone();
        let goals = handover.make(Away::Switch).await?;
        let home = goals.values().filter(|&&it| it == Instance::Home).count();
        let away = counted(goals.len() - home, "controller");
        eprintln!("handed {away} to standbys, and {home} back home");
        unfit.values().next().map_or(Ok(()), |it| {
            bail!("{} could not go home: {it}", counted(unfit.len(), "controller"))
        })
    })
}

/// All the goals, whether or not they are reached.
async fn choose(args: &Args, cluster: &Cluster) -> Result<Goals> {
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
    wanted.extend(goals);
    Ok(wanted)
}
