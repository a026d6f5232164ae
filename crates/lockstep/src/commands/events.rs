use crate::arguments::DirArgs;
use crate::exit::refuse;
use crate::window;
use anyhow::{bail, ensure};
use deploy::Cluster;
use monitor::{Events, Grouping};
use std::io::{self, BufWriter, Write};

/// How many silent hosts are named.
const LISTED: usize = 10;

/// Print what has happened to a run, oldest first, whether it runs, has stopped or is a backup.
///
/// It lists stalls, silent hosts, takeovers, restarts, changes with the model's hash, operators' commands,
/// inputs that took their safe values, and outputs that fell to theirs.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep events --dir run
  lockstep events --dir bundles/client --from '2027-01-06 14:00' --json | jq 'select(.kind == \"fall\")'")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Only those that began at this time or later, such as "2027-01-06 14:03:20".
    #[arg(long, value_name = "TIME", value_parser = time)]
    from: Option<u64>,
    /// Only those that began before this time.
    #[arg(long, value_name = "TIME", value_parser = time)]
    to: Option<u64>,
    /// Give each node, host and signal a line of its own, even where events coincide.
    #[arg(long)]
    ungrouped: bool,
    /// Print each as a line of JSON.
    #[arg(long)]
    json: bool,
}

fn time(text: &str) -> Result<u64, String> {
    Ok(window::time(text, "a time")?.max(0) as u64)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (from, to) = (args.from.unwrap_or(0), args.to.unwrap_or(u64::MAX));
    if from > to {
        refuse!("--from is after --to");
    }
    let cluster = Cluster::open(&args.run.dir)?;
    let grouping = if args.ungrouped { Grouping::Apart } else { Grouping::Together };
    let (Events(events), silent) = Events::read(&cluster, from..to, grouping)?;
    if !cluster.is_stopped() && silent.len() == cluster.network.directory.all().len() {
        bail!(
            "no host answers; for a stopped deployment, give its bundles with each host's data in hosts/NAME/data, or a backup"
        );
    }
    let mut stdout = BufWriter::new(io::stdout().lock());
    for event in &events {
        let line = if args.json { serde_json::to_string(&event)? } else { event.to_string() };
        writeln!(stdout, "{line}")?;
    }
    stdout.flush()?;
    for (host, error) in silent.iter().take(LISTED) {
        eprintln!("warning: what host {host} saw last may be missing: {error}");
    }
    if let more @ 1.. = silent.len().saturating_sub(LISTED) {
        eprintln!("warning: the same for {more} more");
    }
    ensure!(silent.is_empty(), "the list may lack the last events of those hosts");
    ensure!(
        !events.iter().any(|it| it.is_gap()),
        "the list has a gap, where events may be missing"
    );
    Ok(())
}
