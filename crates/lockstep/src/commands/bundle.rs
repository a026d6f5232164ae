use crate::launch::LaunchArgs;
use crate::{exit::refuse, takeover};
use deploy::{Cluster, Role};
use provision::{Deployment, bundles};
use std::io::{self, Write};
use std::path::PathBuf;

/// Plan a model for several machines, and write a bundle for each host and one for clients.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  lockstep bundle model.lus --placement placement.csv --hosts hosts.toml --out bundles"
)]
pub struct Args {
    #[command(flatten)]
    launch: LaunchArgs,
    /// The deployment file, which names the hosts.
    #[arg(long, value_name = "TOML")]
    hosts: PathBuf,
    /// A new directory for `hosts/NAME`, `client` and `reader`. They hold the deployment's secrets.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Go on from all that this has saved: a backup, a stopped run, or a stopped deployment's bundles.
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
}

pub fn run(Args { launch, hosts, out, from }: Args) -> anyhow::Result<()> {
    let deployment = Deployment::load(&hosts)?;
    let (planned, field, past) = match from {
        None => (launch.plan(launch.load(None)?, Some(&deployment))?, Default::default(), None),
        Some(from) => {
            let cluster = Cluster::open(&from)?;
            if !cluster.is_stopped() {
                refuse!(
                    "{} must be a backup, a stopped run, or bundles with each stopped host's data in hosts/NAME/data",
                    from.display()
                );
            }
            bundles::scratch(&out)?;
            let (planned, handover, ended) = takeover::plan(&launch, &cluster, Some(&deployment))?;
            if let Some((tick, _)) = ended.past.chapters.last().and_then(|it| it.closing.as_ref()) {
                eprintln!("note: the new deployment goes on from tick {tick}");
            }
            (planned, cluster.settings.field, Some((handover, ended)))
        }
    };
    let run_options = launch.run_options(field, &planned)?;
    let past = past.as_ref().map(|(handover, ended)| (handover, ended));
    let (manifest, written) = bundles::write(&out, &planned, &deployment, &run_options, past)?;
    deployment.crowding().inspect(|warning| eprintln!("warning: {warning}"));
    let losses = deployment.losses(&planned.plan);
    let hosts = losses.single_points_of_failure();
    if !hosts.is_empty() {
        let cure = if manifest.standbys.is_empty() {
            "; see `standby` in the deployment file"
        } else {
            ""
        };
        eprintln!(
            "note: the loss of any one of these hosts stops streams: {}{cure}",
            hosts.join(", ")
        );
    }
    let mut counts = vec![(0, 0); written.len()];
    for node in &manifest.nodes {
        let (controllers, recorders) = &mut counts[node.host as usize];
        *controllers += u32::from(node.role == Role::Controller);
        *recorders += u32::from(node.role == Role::Recorder);
    }
    let mut stdout = io::stdout().lock();
    for (bundle, (controllers, recorders)) in written.iter().zip(counts) {
        writeln!(stdout, "{bundle}, {controllers} controllers, {recorders} recorders")?;
    }
    writeln!(stdout, "{}: for clients that only read", deploy::names::reader_dir(&out).display())?;
    Ok(writeln!(stdout, "{}: for clients", deploy::names::client_dir(&out).display())?)
}
