//! The benchmark: a generated railway on a deployment, with trains and lamps at every host.
//!
//! It knows `lockstep` only by its documented commands, so it measures any version alike.
//! docs/guides/benchmark.md defines each figure.

mod audit;
mod breakdown;
mod conductor;
mod deployment;
mod histogram;
mod host;
mod lamps;
mod local;
mod machine;
mod observer;
mod probes;
mod program;
mod record;
mod report;
mod sensors;
mod spells;
mod trial;
mod usage;

use anstream::eprintln;
use anyhow::Result;
use clap::Parser;
use conductor::{Conductor, Load};
use std::path::PathBuf;
use std::process::ExitCode;
use trial::{Recipe, Trial};

/// Measures rate, age, gaps, falls, reaction and cost, and checks every value.
#[derive(Parser)]
enum Step {
    /// Take every step on this machine, with a loopback address for each host.
    Run(local::Args),
    /// On several machines, step 1: write a directory that is then copied to each machine.
    Prepare {
        #[command(flatten)]
        recipe: Recipe,
        /// A new directory. It holds the deployment's secrets.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The machines, among which the hosts are shared out in order [default: as in --hosts].
        #[arg(long, num_args = 1.., value_name = "ADDRESS")]
        addresses: Vec<String>,
    },
    /// Step 2, on each machine: run its hosts and their drivers, until they end.
    Host {
        #[command(flatten)]
        place: Place,
        /// This machine's address in the deployment.
        #[arg(long)]
        address: String,
    },
    /// Step 3, on a client's machine: begin the deployment, and let it run for the measured time.
    Begin {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        load: Load,
    },
    /// Step 4, on the same machine: check every saved value, and stop the deployment.
    Finish(Place),
    /// Step 5, anywhere: print the figures from the records of all machines.
    Report {
        /// Directories that hold the records of one trial, at any depth.
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// When a fault began or ended, in Unix seconds [default: each death and silence of a host].
        #[arg(long, value_name = "TIME")]
        fault: Vec<f64>,
        /// No fault was caused, so any silence of a host belongs to the calm time.
        #[arg(long, conflicts_with = "fault")]
        calm: bool,
    },
}

#[derive(clap::Args, Clone)]
struct Place {
    /// The directory that `prepare` wrote.
    dir: PathBuf,
    /// Where hosts keep their data, and clients their backups. It must be on a real disk.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where the small records and logs go, which `report` reads.
    #[arg(long, value_name = "DIR")]
    records: PathBuf,
}

fn main() -> ExitCode {
    let Err(error) = take(Step::parse()) else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn take(step: Step) -> Result<()> {
    program::end_children_at_sigterm()?;
    match step {
        Step::Run(args) => local::run(&args),
        Step::Prepare { recipe, out, addresses } => {
            recipe.prepare(&out, deployment::Addresses::Listed(&addresses))
        }
        Step::Host { place, address } => machine::serve(&Trial::open(place)?, &address),
        Step::Begin { place, load } => {
            let trial = Trial::open(place)?;
            Conductor::begin(&trial)?.measure(&load, |_| Ok(()))
        }
        Step::Finish(place) => audit::finish(&Trial::open(place)?),
        Step::Report { records, fault, calm } => {
            report::print(&records, (calm || !fault.is_empty()).then_some(&fault))
        }
    }
}
