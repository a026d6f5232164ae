//! Carries out the actions of [`control::upgrade`].

use crate::arguments::DirArgs;
use crate::exit::{BadInput, refuse};
use crate::handover::{self, Goals, Handover};
use anyhow::{Context, Result, anyhow, bail, ensure};
use control::upgrade::{Action, Event, Group, Layout, Member, Options, Upgrade};
use deploy::api::Away;
use deploy::upgrade::{
    Build, Builds, IN_ANY_PLAN, Look, Loss, ROUTE, Restart, Trouble, UNSERVED, Unserved,
};
use deploy::{Cluster, Instance, Role, api};
use futures_util::future::join_all;
use monitor::Surveyor;
use provision::Deployment;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use trace::counted;

/// Between two surveys.
const PAUSE: Duration = Duration::from_millis(150);
/// For a host to try its installed binary, and to ask its zones' recorders.
const ANSWER: Duration = Duration::from_secs(30);
/// For a host to be back that an interrupted command has only just restarted.
const RESTART: Duration = Duration::from_secs(10);

const STALE: &str = "hosts of another protocol cannot bring a bundle up to date; first give `status` on this bundle with the binary that they run";

/// Restart each host on the binary that is installed there, one domain at a time, while the railway runs.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep upgrade --dir bundles/client --hosts hosts.toml --dry-run
  lockstep upgrade --dir bundles/client --hosts hosts.toml
  lockstep upgrade --dir bundles/client --stop")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// The deployment file, which has the domains [default: each host is a domain of its own].
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// A shell command that restarts the drivers of the host $LOCKSTEP_HOST, at $LOCKSTEP_ADDRESS. It runs for each
    /// host while that leads nothing.
    #[arg(long, value_name = "COMMAND")]
    restart_drivers: Option<String>,
    /// Restart all hosts of an area at once, as another protocol needs. Its lamps fall for a moment.
    #[arg(long)]
    stop: bool,
    /// With --stop: a sensor that is known to be dead, a lamp that is known to have no driver, the input of a link that
    /// is known to be down, or a prefix and `*`. May be repeated.
    #[arg(long, value_name = "SIGNAL", requires = "stop")]
    unwired: Vec<String>,
    /// Only say what would be done.
    #[arg(long)]
    dry_run: bool,
    /// Halt if full redundancy is not back so long after a step.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u64).range(2..=86_400))]
    timeout: u64,
}

pub fn run(args: Args) -> Result<()> {
    let deployment = args.hosts.as_deref().map(Deployment::load).transpose().bad_input()?;
    let areas = deploy::areas::list(&args.run.dir)?;
    if areas.is_empty() {
        return in_area(&args, &args.run.dir, deployment.as_ref(), Task::Both);
    }
    areas.iter().enumerate().try_for_each(|(at, (name, dir))| {
        eprintln!("area {name}:");
        let tell_of_next = |_: &_| {
            if let Some((name, dir)) = areas.get(at + 1) {
                eprintln!(
                    "the later areas are left as they are; `--dir {}` upgrades area {name} alone",
                    dir.display()
                );
            }
        };
        in_area(&args, dir, deployment.as_ref(), Task::Upgrade)
            .inspect_err(tell_of_next)
            .with_context(|| format!("in area `{name}`"))
    })?;
    crate::areas::ensure_none_is_missed(&args.run.dir)?;
    for (name, dir) in areas.iter().filter(|_| args.stop && !args.dry_run) {
        in_area(&args, dir, deployment.as_ref(), Task::CheckRest)
            .with_context(|| format!("every area has restarted, but in area `{name}`"))?;
    }
    Ok(())
}

/// Links are down while areas run two protocols, so they and the lamps that may never have had a driver are left until last.
#[derive(Clone, Copy, PartialEq)]
enum Task {
    Upgrade,
    CheckRest,
    Both,
}

fn in_area(args: &Args, dir: &Path, deployment: Option<&Deployment>, task: Task) -> Result<()> {
    let cluster = Cluster::open(dir)?;
    if cluster.manifest.local {
        refuse!(
            "a run on one machine has no spare host: `stop` it, and `run` it with the new binary"
        );
    }
    let mut deployment = deployment.cloned();
    deployment.iter_mut().try_for_each(|it| it.follow_repairs(&cluster))?;
    let domains = deployment.as_ref().map(Deployment::domains_by_host);
    let (layout, client) = (layout(&cluster, domains.as_ref())?, cluster.client()?);
    let runtime = net::runtime_for(layout.hosts.len())?;
    let area = Area { args, cluster: &cluster, client, layout, task };
    let outcome = match task {
        Task::CheckRest => runtime.block_on(area.await_rest()),
        Task::Upgrade | Task::Both => runtime.block_on(area.upgrade()),
    };
    // A name look-up that hangs must not hold up the end.
    runtime.shutdown_background();
    outcome
}

fn layout(cluster: &Cluster, domains: Option<&BTreeMap<&str, &str>>) -> Result<Layout> {
    let (manifest, mut layout) = (&cluster.manifest, Layout::default());
    for (number, net::Host { name, .. }) in cluster.network.directory.all() {
        let Some(domain) = domains.map_or(Some(&*name), |it| it.get(&*name).copied()) else {
            refuse!("the deployment file has no host `{name}`");
        };
        let member = Member { domain: domain.into(), name, lone_controller: None };
        layout.hosts.insert(number, member);
    }
    for (node, controller) in manifest.nodes.iter().zip(0..) {
        match manifest.instances(controller).map(|it| it.map(|at| manifest.nodes[at].host)) {
            Some(pair @ [home, standby]) if home != standby => {
                layout.pairs.insert(controller, pair);
            }
            _ if node.role == Role::Controller => {
                let member = layout.hosts.get_mut(&node.host).context("a node has no host")?;
                member.lone_controller.get_or_insert_with(|| node.name.clone());
            }
            _ => {}
        }
    }
    layout.zones =
        manifest.zones.iter().map(|it| it.each_ref().map(|it| it.endpoint.host)).collect();
    Ok(layout)
}

/// The first few of some signals, if there are any.
fn list(mut names: Vec<&str>) -> Option<String> {
    const NAMED: usize = 20;
    let rest = match names.split_off(NAMED.min(names.len())).len() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    (!names.is_empty()).then(|| names.join(", ") + &rest)
}

struct Area<'a> {
    args: &'a Args,
    cluster: &'a Cluster,
    client: net::Client,
    layout: Layout,
    task: Task,
}

impl Area<'_> {
    async fn upgrade(&self) -> Result<()> {
        let (args, builds, began) = (self.args, self.builds().await?, Instant::now());
        let options = Options {
            is_stop: args.stop,
            has_drivers: args.restart_drivers.is_some(),
            patience: Duration::from_secs(args.timeout),
            protocol: Build::running().protocol,
        };
        let mut upgrade = Upgrade::new(self.layout.clone(), &builds, options, began.elapsed())
            .map_err(|it| anyhow!(it))
            .bad_input()?;
        self.announce(&builds, upgrade.groups().len());
        if args.dry_run {
            upgrade.groups().iter().for_each(|it| eprintln!("would restart {}", self.names(it)));
            if options.is_stop && options.has_drivers {
                eprintln!("would restart the drivers of {}", self.names(builds.keys()));
            }
            if builds.values().any(|it| it.running.protocol != it.installed.protocol) {
                eprintln!(
                    "would fail in the end if a stream with a safe value and no link has no lamp driver, unless `--unwired` names it"
                );
            }
            return Ok(());
        }
        if args.stop {
            self.begin_stop_in_place(&builds).await;
        }
        let (mut surveyor, mut action) = (Surveyor::new(self.cluster)?.patient(), Action::Look);
        let ended = |outcome: Result<()>| match outcome {
            Ok(()) => Event::Done,
            Err(error) => {
                eprintln!("{error:#}");
                Event::Failed(format!("{error:#}"))
            }
        };
        loop {
            let event = match action {
                Action::Look => {
                    tokio::time::sleep(PAUSE).await;
                    let mut look = surveyor.look().await.redundancy(&self.cluster.settings);
                    if args.stop {
                        // A host holds on to the doubts that it has told of, so none is asked before its restart.
                        let hosts = look.hosts.iter();
                        let done = hosts.filter(|(host, it)| it.build == builds[host].installed);
                        let asked = done.map(|(&host, _)| self.missing_drivers(host, &look));
                        let missing = join_all(asked).await;
                        look.troubles.splice(0..0, missing.into_iter().flatten());
                        // A neighbour may be on another protocol, so these are only listed.
                        let links = self.missing_links(&look).filter(|_| self.task == Task::Both);
                        look.troubles.extend(links);
                    }
                    Event::Looked(look)
                }
                Action::HandOver(goals) => ended(self.hand_over(goals).await),
                Action::RestartDrivers(group) => ended(self.restart_drivers(&group)),
                Action::Restart(builds) => ended(self.restart(builds).await),
                Action::Finish(troubles) => {
                    if args.stop && self.task == Task::Both {
                        self.settle().await;
                    }
                    match troubles.is_empty() {
                        true => {
                            eprintln!("every host runs its installed binary, with full redundancy")
                        }
                        false => eprintln!(
                            "every host runs its installed binary, but {}",
                            troubles.join(";\n")
                        ),
                    }
                    return Ok(());
                }
                Action::Halt(cause) => {
                    let look = surveyor.look().await.redundancy(&self.cluster.settings);
                    self.put_leads_back(look).await;
                    // Another protocol may have left data that the earlier binary refuses.
                    let back = if args.stop {
                        ""
                    } else {
                        ", or to go back once the earlier binary is installed again"
                    };
                    bail!(
                        "the upgrade has halted, since {cause}\n`status` has each host's version. Give the same command to go on{back}"
                    )
                }
            };
            action = upgrade.step(event, began.elapsed());
        }
    }

    async fn await_rest(&self) -> Result<()> {
        let (mut surveyor, began) = (Surveyor::new(self.cluster)?.patient(), Instant::now());
        loop {
            let look = surveyor.look().await.redundancy(&self.cluster.settings);
            let asked = self.layout.hosts.keys().map(|&it| self.missing_drivers(it, &look));
            let drivers = join_all(asked).await.into_iter().flatten().map(|it| it.text);
            let links = self.missing_links(&look).map(|it| {
                it.text + "; `status` has the cause. To pass over a link, name its input with `--unwired`"
            });
            let Some(trouble) = drivers.chain(links).next() else {
                self.settle().await;
                return Ok(());
            };
            ensure!(began.elapsed() < Duration::from_secs(self.args.timeout), trouble);
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Has each host that needs no restart note its drivers, as the others do when they restart. One that misses this is
    /// only stricter.
    async fn begin_stop_in_place(&self, builds: &BTreeMap<u32, Builds>) {
        let tell = async |(&host, builds): (&u32, &Builds)| {
            let order = Restart { build: builds.running.clone(), is_stop: true };
            self.client.post_json::<()>(api::supervisor(host), ROUTE, &order, RESTART).await
        };
        join_all(builds.iter().filter(|(_, it)| it.running == it.installed).map(tell)).await;
    }

    /// Tells the hosts that the stop has succeeded. One that misses this is only stricter with the next stop.
    async fn settle(&self) {
        let tell = |&host| self.client.post(api::supervisor(host), UNSERVED, Vec::new(), RESTART);
        join_all(self.layout.hosts.keys().map(tell)).await;
    }

    fn is_unwired(&self, signal: &str) -> bool {
        self.args.unwired.iter().any(|wish| trace::matches(wish, signal))
    }

    fn missing_links(&self, look: &Look) -> Option<Trouble> {
        let inputs = look.unlinked.iter().map(String::as_str).filter(|it| !self.is_unwired(it));
        let text = format!("no link is live to {}", list(inputs.collect())?);
        Some(Trouble { hosts: BTreeSet::new(), nodes: BTreeSet::new(), loss: Loss::Sensors, text })
    }

    /// After a stop, no instance can be compared with another that has kept its drivers. A standby need not be wired.
    async fn missing_drivers(&self, host: u32, look: &Look) -> Option<Trouble> {
        let name = self.layout.name(host);
        let idle = BTreeSet::from_iter(self.layout.pairs.keys().map(|it| {
            let idle = if look.away.contains(it) { Instance::Home } else { Instance::Standby };
            &handover::node(self.cluster, *it, idle).name
        }));
        let limit = ANSWER.min(Duration::from_secs(self.args.timeout));
        let text = match self.client.get_json(api::supervisor(host), UNSERVED, limit).await {
            Err(error) => format!("host {name} does not say which drivers it has: {error}"),
            Ok(all) => {
                let streams = self.cluster.manifest.streams.iter().map(|it| &it.column.name);
                let put_off = BTreeSet::from_iter(streams.filter(|_| self.task == Task::Upgrade));
                let is_missed = |it: &Unserved| {
                    (it.is_lost || !idle.contains(&it.node) && !put_off.contains(&it.signal))
                        && !self.is_unwired(&it.signal)
                };
                let missed = Vec::from_iter(Vec::into_iter(all).filter(is_missed));
                let past = match missed.iter().all(|it| it.is_lost) {
                    true => "had",
                    false => "may have had",
                };
                let names = list(missed.iter().map(|it| it.signal.as_str()).collect())?;
                format!(
                    "host {name} has no driver for {names}, which it {past} before the stop; start the drivers, or name each dead sensor and each unused lamp with `--unwired`"
                )
            }
        };
        Some(Trouble { hosts: [host].into(), nodes: BTreeSet::new(), loss: Loss::Drivers, text })
    }

    async fn builds(&self) -> Result<BTreeMap<u32, Builds>> {
        let limit = ANSWER.min(Duration::from_secs(self.args.timeout));
        let began = Instant::now();
        let get = async |host| loop {
            match self.client.get_json(api::supervisor(host), ROUTE, limit).await {
                Err(net::Error::Unreachable { .. } | net::Error::Broken(_))
                    if began.elapsed() < RESTART.min(limit) =>
                {
                    tokio::time::sleep(PAUSE).await
                }
                // A host that has come up early on this protocol can follow a change only once the others speak it too.
                Err(error @ net::Error::Refused { status: net::OTHER_PLAN, .. })
                    if self.args.stop =>
                {
                    let builds =
                        self.client.get_json(api::supervisor(host), IN_ANY_PLAN, limit).await;
                    return builds.map_err(|_| error);
                }
                answer => return answer,
            }
        };
        let ask = async |(&host, Member { name, .. }): (&u32, &Member)| match get(host).await {
            Ok(builds) => Ok((host, builds)),
            Err(net::Error::Refused { status: 404, .. }) => refuse!(
                "host {name} runs an earlier protocol, from before `upgrade`: end all hosts of its area, and start them on the new binary"
            ),
            Err(net::Error::Refused { status: 409, message }) => refuse!("host {name}: {message}"),
            Err(net::Error::Refused { status: net::OTHER_PLAN, .. }) => {
                refuse!(
                    "host {name} runs another plan than this bundle has, so nothing was restarted\n{STALE}"
                )
            }
            Err(error) => bail!(
                "host {name} does not answer, so nothing was restarted: {}\nIf it has been replaced or removed: {STALE}",
                self.client.explain(host, &error)
            ),
        };
        join_all(self.layout.hosts.iter().map(ask)).await.into_iter().collect()
    }

    fn announce(&self, builds: &BTreeMap<u32, Builds>, steps: usize) {
        let mut kinds = BTreeMap::<_, Group>::new();
        for (&host, Builds { running, installed }) in builds {
            kinds.entry((&running.version, &installed.version)).or_default().insert(host);
        }
        for ((running, installed), hosts) in kinds {
            match running == installed {
                true => eprintln!("staying on {running}: {}", self.names(&hosts)),
                false => eprintln!("from {running} to {installed}: {}", self.names(&hosts)),
            }
        }
        eprintln!("that takes {}", counted(steps, "step"));
    }

    fn names<'a>(&self, hosts: impl IntoIterator<Item = &'a u32>) -> String {
        Vec::from_iter(hosts.into_iter().map(|&it| self.layout.name(it))).join(", ")
    }

    async fn hand_over(&self, goals: Goals) -> Result<()> {
        let count = counted(goals.len(), "controller");
        let handover = Handover::check(self.cluster, goals).await?.require_all()?;
        eprintln!("handing over {count}");
        handover.make(Away::Upgrade).await.map(drop)
    }

    /// For a halt. It lifts the marks of an earlier command too, and relieves each switched home whose standby is fit.
    async fn put_leads_back(&self, Look { marks, away, .. }: Look) {
        let marked = |by| marks.iter().filter(move |it| *it.1 == by).map(|it| *it.0);
        handover::release(self.cluster, marked(Away::Upgrade), Away::Upgrade).await;
        let lent = marked(Away::Switch).filter(|it| !away.contains(it));
        let goals = Goals::from_iter(lent.map(|it| (it, Instance::Standby)));
        let relieve = async |goals| {
            let mut handover = Handover::check(self.cluster, goals).await?;
            let unfit = handover.give_up_unfit().into_values().next();
            handover.make(Away::Upgrade).await?;
            unfit.map_or(Ok(()), |it| Err(anyhow!(it)))
        };
        if !goals.is_empty()
            && let Err(error) = relieve(goals).await
        {
            eprintln!("warning: a home that was switched away still leads: {error:#}");
        }
    }

    fn restart_drivers(&self, group: &Group) -> Result<()> {
        eprintln!("restarting the drivers of {}", self.names(group));
        let mut hosts = self.cluster.network.directory.all();
        hosts.retain(|number, _| group.contains(number));
        let start = |net::Host { name, address, .. }: net::Host| {
            let mut shell = Command::new("sh");
            shell.arg("-c").args(&self.args.restart_drivers).stdin(Stdio::null());
            let child = shell.env("LOCKSTEP_HOST", &name).env("LOCKSTEP_ADDRESS", address).spawn();
            (name, child)
        };
        let wait = |(name, child): (String, std::io::Result<std::process::Child>)| {
            let status = child.context("cannot start `sh`")?.wait()?;
            ensure!(
                status.success(),
                "the command for the drivers of host {name} ended with {status}"
            );
            Ok(())
        };
        let started = Vec::from_iter(hosts.into_values().map(start));
        Vec::from_iter(started.into_iter().map(wait)).into_iter().collect()
    }

    async fn restart(&self, builds: BTreeMap<u32, Build>) -> Result<()> {
        eprintln!("restarting {}", self.names(builds.keys()));
        let order = async |(host, build)| {
            let order = Restart { build, is_stop: self.args.stop };
            match self.client.post_json(api::supervisor(host), ROUTE, &order, ANSWER).await {
                Ok(()) => Ok(()),
                // It may have ended before its answer was out. If the next surveys do not show that, it is asked again.
                Err(net::Error::Broken(cause)) => {
                    bail!("host {} may not have had its order: {cause}", self.layout.name(host))
                }
                Err(error) => bail!("host {} has not restarted: {error}", self.layout.name(host)),
            }
        };
        join_all(builds.into_iter().map(order)).await.into_iter().collect()
    }
}
