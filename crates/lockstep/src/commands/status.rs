use crate::arguments::DirArgs;
use deploy::Cluster;
use monitor::{Diagnosis, Status, Surveyor};
use serde::Serialize;
use std::fmt::Display;
use std::io::{self, Write};

/// Say whether the cluster is healthy, and if not, what its streams wait on.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep status --dir run
  lockstep status --dir run --json | jq -r .state")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Print every cause, alarm, host, node and stream as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut cluster = Cluster::open(&args.run.dir)?;
    if cluster.form == deploy::Form::Backup {
        crate::exit::refuse!("{} is a backup; `verify` says what it holds", args.run.dir.display());
    }
    let survey = Surveyor::once(&mut cluster)?;
    print(&Status::of(&Diagnosis::of(&survey)), args.json)
}

pub fn print(report: &(impl Display + Serialize), as_json: bool) -> anyhow::Result<()> {
    let text = if as_json { serde_json::to_string(report)? + "\n" } else { report.to_string() };
    Ok(io::stdout().write_all(text.as_bytes())?)
}
