use crate::exit::BadInput;
use crate::operator::OperatorArgs;
use anyhow::Context;
use deploy::events::{Command, Fact, Logbook, Observation};
use deploy::{Cluster, DirLock, HostBundle};
use indicatif::DecimalBytes;
use std::path::PathBuf;

/// Delete old saved outputs from a stopped run or host, for good.
///
/// Every input is kept, so `verify` still checks all the outputs that remain. So is the last tick of a
/// zone's slowest stream, with all after it. In a deployment, prune one stopped host at a time while
/// the others run.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  lockstep prune --dir run --before 4320000\n  \
    lockstep prune --dir bundles/hosts/north --data /var/lib/lockstep --before 4320000")]
pub struct Args {
    /// A run's directory, or a host's bundle.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The first tick to keep.
    #[arg(long, value_name = "TICK")]
    before: u64,
    /// The host's `--data`, if it was given one.
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let is_local = match Cluster::open(&args.dir) {
        Ok(cluster) => cluster.manifest.local,
        Err(error) if !args.dir.is_dir() => return Err(error.into()),
        Err(_) => false,
    };
    let data = args.data.unwrap_or_else(|| args.dir.join(if is_local { "" } else { "data" }));
    let bundle = HostBundle::open(&args.dir, &data)?;
    if !data.is_dir() {
        crate::exit::refuse!("{} does not exist; name the host's data with --data", data.display());
    }
    let _lock = DirLock::take(&data).context("stop the run before pruning it")?;
    let (host, network) = (&bundle.host().name, &bundle.network);
    let operator = args.operator.credentials(network)?;
    let operator = operator.and_then(|it| net::Operator::of_token(&network.credentials, &it.token));
    if operator.is_some() {
        // They may know of a revocation that has yet to reach this host.
        net::runtime()?.block_on(net::revocations::consult(&net::Client::new(network)?));
    }
    if let Some(Err(denial)) = operator.as_ref().map(|it| it.may_give_offline(network, "prune")) {
        let denied = Observation::lone(host.clone(), Fact::Denied(denial.clone()));
        Logbook::within(&data).add_page(&[denied]).context(denial.clone())?;
        anyhow::bail!(denial);
    }
    let operator = operator.map_or((!is_local).then(|| format!("host {host}")), |it| it.name());
    let verb = format!("prune before tick {}", args.before);
    let fact = Fact::Command(Command { operator, ..Command::plain(verb) });
    let command = Observation::lone(host.clone(), fact);
    let mut recorders = Vec::from_iter(bundle.recorders());
    recorders.sort_by_key(|(node, _)| (node.zone, &node.name));
    for (_, recorder::Config { data_dir, .. }) in &recorders {
        recorder::require_owner(data_dir).bad_input()?;
    }
    let (mut least, whole_from) = (None::<u64>, first_whole_tick(&bundle));
    for zone in recorders.chunk_by(|(a, _), (b, _)| a.zone == b.zone) {
        let (names, configs): (Vec<_>, Vec<_>) = zone.iter().map(|it| (&*it.0.name, &it.1)).unzip();
        let statuses = recorder::prune(&configs, args.before).with_context(|| names.join(", "))?;
        for (name, statuses) in names.into_iter().zip(statuses) {
            let Some([whole, pruned]) = statuses else {
                println!("{name}: its disk is empty");
                continue;
            };
            let [was, is] = [&whole, &pruned].map(|it| DecimalBytes(it.disk.used_bytes));
            let first = pruned.pruned.max(pruned.base.map_or(0, |it| it.reach));
            let start = match &whole_from {
                Ok(tick) => format!("its streams start by tick {}", first.max(*tick)),
                Err(_) => format!("it has no outputs below tick {first}"),
            };
            println!("{name}: {was} -> {is}; {start}");
            least = least.into_iter().chain([pruned.pruned]).min();
        }
    }
    // Only now is there surely room.
    Logbook::within(&data).add_page(&[command])?;
    if let Some((shelf, before)) = bundle.restored_shelf().zip(least) {
        let chains = Vec::from_iter(recorders.iter().flat_map(|it| &it.1.inherited).copied());
        // A mark there would be taken for that of a restored backup.
        let mark = shelf.pruned();
        if shelf.names().next().is_some() {
            let pruned = shelf.prune(&chains, before, &[]).and_then(|()| shelf.forget_prune());
            if let Err(error) = pruned.and_then(|()| shelf.note_prune(mark, &[])) {
                tracing::warn!("the bundle keeps its own copy of the restored outputs: {error}");
            }
        }
    }
    Ok(())
}

/// From there on, no prune of an earlier plan has taken a tick. Only a host of the first zone can tell.
fn first_whole_tick(bundle: &HostBundle) -> Result<u64, deploy::Error> {
    match bundle.opening.earlier_plans.is_empty() {
        true => Ok(0),
        false => Cluster::read(&bundle.client_dir()).map(|it| it.past.first_whole_tick()),
    }
}
