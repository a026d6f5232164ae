use crate::arguments::{DirArgs, tell_if_outdated};
use anyhow::ensure;
use client::verify::Report;
use deploy::Cluster;
use std::io::{self, Write};

/// How many streams of each sort are listed. The earliest fault is nearly always the cause.
const LISTED: usize = 20;

/// Replay the committed inputs through the reference, and compare every saved value.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep verify --dir run")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    print(&crate::reading::on_latest_plan(&args.run.dir, replay)?)
}

/// Prints the verdict, and fails if any stream differs.
pub fn check(cluster: &Cluster) -> anyhow::Result<()> {
    print(&replay(cluster)?)
}

fn replay(cluster: &Cluster) -> anyhow::Result<Report> {
    tell_if_outdated(&cluster.model()?);
    Ok(client::verify::verify(cluster)?)
}

fn print(report: &Report) -> anyhow::Result<()> {
    report.broken_asserts.iter().for_each(|broken| eprintln!("warning: {broken}"));
    report.undefined.iter().take(LISTED).for_each(|ended| eprintln!("note: {ended}"));
    report.faults.iter().take(LISTED).for_each(|fault| eprintln!("wrong: {fault}"));
    if report.floor > 0 {
        eprintln!(
            "note: ticks below {} have been dropped, so this began at the checkpoint there",
            report.floor
        );
    }
    if report.pruned > report.floor {
        eprintln!(
            "note: outputs below tick {} have been pruned, and were not checked",
            report.pruned
        );
    }
    if report.unchecked > 0 {
        eprintln!(
            "warning: {} values were not checked, as their inputs cannot be read yet",
            report.unchecked
        );
    }
    ensure!(report.faults.is_empty(), "{report}");
    Ok(writeln!(io::stdout(), "{report}")?)
}
