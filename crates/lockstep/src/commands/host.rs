use crate::arguments::tell_if_outdated;
use crate::exit::refuse;
use crate::notice;
use deploy::faults::Fault;
use deploy::{Disk, HostBundle};
use std::net::IpAddr;
use std::path::PathBuf;
use supervisor::neighbours::{NeighbourHosts, Overruled, tell_of};
use supervisor::{End, Policy, Relief, Successor, Supervisor};

/// The supervisor's connection each way, and as many again for its clients and its files.
const FILES_PER_NEIGHBOUR: usize = 4;
const NODES_PER_THREAD: usize = 32;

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
    let mut next = Some((open(&args)?, None, Relief::default()));
    while let Some(plan) = next {
        next = run_plan(&args, plan)?;
    }
    Ok(())
}

fn open(args: &Args) -> anyhow::Result<HostBundle> {
    let data = args.data.clone().unwrap_or_else(|| args.bundle.join("data"));
    let mut bundle = HostBundle::open(&args.bundle, &data)?;
    bundle.check_report_cells()?;
    bundle.listen = args.listen.unwrap_or(bundle.listen);
    if let Some(cause) = &bundle.discarded {
        tracing::warn!("the last change's plan will be fetched again, as {cause}");
    }
    // What is wrong with these files is reported where they are needed.
    let model = deploy::read(&bundle.client_dir().join(deploy::names::MODEL));
    model.iter().for_each(tell_if_outdated);
    Ok(bundle)
}

/// One that has come by a change says whether `change` has announced it.
type Plan = (HostBundle, Option<bool>, Relief);

/// Returns any plan that is to run next.
fn run_plan(args: &Args, (bundle, is_announced, relief): Plan) -> anyhow::Result<Option<Plan>> {
    let (needed, allowed) = (FILES_PER_NEIGHBOUR * bundle.neighbours().len(), net::open_files());
    if needed > allowed {
        refuse!("this host's neighbours need {needed} open files, and the limit is {allowed}");
    }
    // The threads only write the nodes' files, and a small host has three.
    let threads = bundle.share.members.len().div_ceil(NODES_PER_THREAD);
    let threads = threads.min(std::thread::available_parallelism()?.into());
    // A later plan keeps the first one's.
    let _ = rayon::ThreadPoolBuilder::new().num_threads(threads).build_global();
    let disk = Disk::open(&bundle).map_err(|error| match error {
        // Its holder may be about to end, so a service manager is to try again.
        deploy::Error::InUse(_) => anyhow::anyhow!("{error}"),
        error => error.into(),
    })?;
    let is_put_back = disk.is_put_back();
    let neighbours = NeighbourHosts::new(disk, &bundle);
    let net::Host { name, generation, .. } = bundle.host();
    tracing::info!(
        "host {name}, generation {generation}: starting {}, on {}",
        bundle.census(),
        bundle.socket(0)
    );

    let runtime = net::runtime()?;
    let outcome = runtime.block_on(async {
        let policy = Policy { restart: !args.no_restart, fail_fast: false };
        let mut supervisor = Supervisor::new((bundle, is_put_back), (policy, relief), |host| {
            neighbours.routes(host)
        })?;
        let host = supervisor.host();
        let end = match supervisor.during(neighbours.keep_in_touch(&host, is_announced)).await {
            Err(error) if error.is::<Overruled>() => {
                drop(supervisor);
                tell_of(&neighbours.disk().give_up_plan(&host.bundle)?);
                return Ok(Some((open(args)?, None, Relief::default())));
            }
            Err(error) if error.is::<Fault>() => {
                drop(supervisor);
                tracing::warn!("{error:#}; reading the plan again");
                return Ok(Some((open(args)?, None, Relief::default())));
            }
            end => end?,
        };
        if end == End::Plan {
            let (Successor { bundle, is_announced }, relief) = supervisor.into_successor()?;
            return Ok(Some((bundle, Some(is_announced), relief)));
        } else if end == End::Run {
            supervisor.halt().await;
            supervisor.finish().await;
        }
        Ok(None)
    });
    neighbours.disk().save();
    // A name look-up that hangs must not hold up the end.
    runtime.shutdown_background();
    notice::flush();
    outcome
}
