use crate::arguments::tell_if_outdated;
use crate::exit::refuse;
use crate::notice;
use deploy::faults::Fault;
use deploy::{DirLock, HostBundle, names};
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;
use supervisor::{End, Launch, Policy, Sequel};

/// The supervisor's connection each way, and as many again for its clients and its files.
const FILES_PER_NEIGHBOUR: usize = 4;
const NODES_PER_THREAD: usize = 32;
/// Between two questions for a later plan.
const ASKING: Duration = Duration::from_millis(500);

/// Run one host's share of a deployment, until `stop`. Hosts may start in any order.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep host bundles/hosts/north --data /var/lib/lockstep")]
pub struct Args {
    /// This host's bundle.
    bundle: PathBuf,
    /// Where the host keeps all that it saves [default: `data` in the bundle].
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Bind this address only [default: all, or the host's own if that is a loopback address].
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// Leave a node that dies down, until `restart`.
    #[arg(long)]
    no_restart: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let outcome = supervise(&args);
    notice::flush();
    outcome
}

fn supervise(args: &Args) -> anyhow::Result<()> {
    let mut launch = Launch::first(open(args)?);
    let _lock = DirLock::take(&launch.bundle.data).map_err(|error| match error {
        // Its holder may be about to end, so a service manager is to try again.
        deploy::Error::InUse(_) => anyhow::anyhow!("{error}"),
        error => error.into(),
    })?;
    loop {
        if launch.bundle.is_relieved() {
            return supervisor::relief::await_post(
                &args.bundle,
                launch.bundle,
                args.listen,
                notice::flush,
            );
        }
        launch = match run_plan(args, launch) {
            Ok(Sequel::Exit) => return Ok(()),
            Ok(Sequel::Next(launch)) => *launch,
            Ok(Sequel::Upgrade(bequest)) => {
                tracing::info!("starting again, on the installed binary");
                notice::flush();
                return Err(supervisor::upgrade::become_installed(&bequest));
            }
            Ok(Sequel::Reopen) => Launch::new(open(args)?),
            Err(error) if error.is::<Fault>() => {
                tracing::warn!("{error:#}; reading the plan again");
                Launch::new(open(args)?)
            }
            Err(error) => {
                Launch::new(open(args).ok().filter(HostBundle::is_relieved).ok_or(error)?)
            }
        };
    }
}

fn open(args: &Args) -> anyhow::Result<HostBundle> {
    let data = args.data.clone().unwrap_or_else(|| args.bundle.join("data"));
    let mut bundle = HostBundle::open(&args.bundle, &data)?;
    if let Some(dir) = [&bundle.dir, &data].into_iter().find(|it| it.join(names::MANIFEST).exists())
    {
        refuse!("{} holds a local run or a client bundle, not a host's files", dir.display());
    }
    bundle.listen = args.listen.unwrap_or(bundle.listen);
    if let Some(cause) = &bundle.discarded {
        tracing::warn!("the last change's plan will be fetched again, as {cause}");
    }
    // What is wrong with these files is reported where they are needed.
    let model = deploy::read(&bundle.client_dir().join(names::MODEL));
    model.iter().for_each(tell_if_outdated);
    Ok(bundle)
}

/// A plan of an earlier release may be unfit to run. That is no matter if the railway has left it.
fn check_plan(bundle: &HostBundle) -> anyhow::Result<()> {
    let scans = || service::check_hosts_scans_of_0_4(bundle).map_err(crate::takeover::blame);
    let cells = bundle.check_report_cells().map_err(anyhow::Error::from);
    let Err(refusal) = cells.and_then(|()| scans()) else { return Ok(()) };
    // A wiped host has nothing but its bundle to go by, and hosts may start in any order.
    let (is_wiped, mut has_told) = (!bundle.data.join(names::DISK).exists(), false);
    loop {
        match bundle.is_superseded()? {
            Some(true) => return Ok(()),
            None if is_wiped => {}
            _ => return Err(refusal),
        }
        if !std::mem::replace(&mut has_told, true) {
            tracing::warn!("waiting for a neighbour that knows of a later plan, since {refusal}");
        }
        std::thread::sleep(ASKING);
    }
}

fn run_plan(args: &Args, launch: Launch) -> anyhow::Result<Sequel> {
    let bundle = &launch.bundle;
    check_plan(bundle)?;
    let (needed, allowed) = (FILES_PER_NEIGHBOUR * bundle.neighbours().len(), net::open_files());
    if needed > allowed {
        refuse!("this host's neighbours need {needed} open files, and the limit is {allowed}");
    }
    // The threads only write the nodes' files, and a small host has three.
    let threads = bundle.share.members.len().div_ceil(NODES_PER_THREAD);
    let threads = threads.min(std::thread::available_parallelism()?.into());
    // A later plan keeps the first one's.
    let _ = rayon::ThreadPoolBuilder::new().num_threads(threads).build_global();
    let net::Host { name, generation, .. } = bundle.host();
    tracing::info!(
        "host {name}, generation {generation}: starting {}, on {}",
        bundle.census(),
        bundle.socket(0)
    );
    let policy = Policy { restart: !args.no_restart, fail_fast: false };
    supervisor::run(launch, policy, async |supervisor| {
        let end = supervisor.during(std::future::pending()).await?;
        if end == End::Run {
            supervisor.halt().await;
        }
        Ok(end)
    })
}
