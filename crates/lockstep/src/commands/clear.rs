use crate::arguments::DirArgs;
use crate::exit::refuse;
use anyhow::{Context, ensure};
use deploy::faults::FaultRecord;
use deploy::{Cluster, api};
use trace::Hint;

/// Clear a host's record of faults once its machine is mended, so that it may lead again.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep clear --dir bundles/client east")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// The host that `status` names in its alarm.
    host: String,
}

pub fn run(Args { run, host: name }: Args) -> anyhow::Result<()> {
    let cluster = Cluster::open_for_zone(&run.dir, |_| None)?;
    let hosts = cluster.network.directory.all();
    let Some((&host, _)) = hosts.iter().find(|(_, host)| host.name == name) else {
        refuse!(
            "there is no host `{name}`{}",
            Hint::new(&name, hosts.values().map(|it| &*it.name))
        );
    };
    ensure!(!cluster.is_stopped(), "the run has stopped; `lockstep run` resumes it");
    let clear = async {
        let (client, to) = (cluster.client()?, api::supervisor(host));
        anyhow::Ok(client.post_json::<FaultRecord>(to, api::CLEAR, &(), api::ORDER_LIMIT).await?)
    };
    let cleared =
        net::runtime()?.block_on(clear).with_context(|| format!("cannot clear host {name}"))?;
    match cleared.why_faulty() {
        Some(_) if cluster.manifest.standbys.is_empty() => {
            eprintln!("host {name} no longer counts as faulty")
        }
        Some(_) => eprintln!(
            "host {name} may lead again; `lockstep switch --home` gives it its controllers back"
        ),
        None if cleared == FaultRecord::default() => {
            eprintln!("host {name} has no fault on record")
        }
        None => eprintln!("cleared the faults that host {name} had on record"),
    }
    Ok(())
}
