use crate::arguments::{DirArgs, DistanceArgs};
use deploy::Cluster;
use monitor::{Diagnosis, Overview, Status, Survey, Surveyor};
use serde::Serialize;
use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;

/// Say whether the cluster is healthy, and if not, what its streams wait on.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep status --dir run
  lockstep status --dir run --json | jq -r .state")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    #[command(flatten)]
    distance: DistanceArgs,
    /// Print every cause, alarm, host, node and stream as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let survey = |dir: &Path| survey(dir, &args.distance);
    let areas =
        crate::areas::map(&args.run.dir, |_, dir| survey(dir).map_err(|it| format!("{it:#}")))?;
    if areas.is_empty() {
        // A country's survey takes longer to free than to print.
        let survey = Box::leak(Box::new(survey(&args.run.dir)?));
        return print(&Status::of(&Diagnosis::of(survey)), args.json);
    }
    let diagnoses =
        areas.iter().map(|(name, survey)| (name.as_str(), survey.as_ref().map(Diagnosis::of)));
    print(&Overview::of(&Vec::from_iter(diagnoses)), args.json)
}

fn survey(dir: &Path, distance: &DistanceArgs) -> anyhow::Result<Survey> {
    let mut cluster = Cluster::open(dir)?;
    if cluster.form == deploy::Form::Backup {
        crate::exit::refuse!("{} is a backup; `verify` says what it holds", dir.display());
    }
    Ok(Surveyor::once(&mut cluster, distance.round_trip())?)
}

pub fn print(report: &(impl Display + Serialize), as_json: bool) -> anyhow::Result<()> {
    let text = if as_json { serde_json::to_string(report)? + "\n" } else { report.to_string() };
    Ok(io::stdout().write_all(text.as_bytes())?)
}
