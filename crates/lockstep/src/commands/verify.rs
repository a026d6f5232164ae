use crate::arguments::{DirArgs, tell_if_outdated};
use crate::verdicts;
use anyhow::ensure;
use client::verify::Report;
use deploy::Cluster;
use std::io::{self, Write};

/// How many streams of each sort are listed. The earliest fault is nearly always the cause.
const LISTED: usize = 20;

/// Replay the committed inputs through the reference, compare every saved value, and evaluate the model's properties.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep verify --dir run")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    print(&crate::reading::on_latest_plan(&args.run.dir, replay)?)
}

/// Prints the verdict, and fails unless every value was checked and is right, and no property is broken.
pub fn check(cluster: &Cluster) -> anyhow::Result<()> {
    print(&replay(cluster)?)
}

fn replay(cluster: &Cluster) -> anyhow::Result<Report> {
    tell_if_outdated(&cluster.model()?);
    Ok(client::verify::verify(cluster)?)
}

fn print(report: &Report) -> anyhow::Result<()> {
    verdicts::print(&report.verdicts);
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
    ensure!(report.faults.is_empty(), "{report}");
    // A reader that has closed stdout must not hide a failure.
    let written = writeln!(io::stdout(), "{report}");
    verdicts::require_none_broken(&report.verdicts)?;
    ensure!(
        report.unchecked == 0,
        "{} more were not checked, as no recorder within reach has their inputs; try again once `status` shows no fault",
        report.unchecked
    );
    Ok(written?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verify_fails_if_any_saved_value_was_not_checked() {
        assert!(print(&Report::default()).is_ok());
        let error = print(&Report { unchecked: 3, ..Report::default() }).unwrap_err();
        assert!(error.to_string().starts_with("3 more were not checked"), "{error}");
    }
}
