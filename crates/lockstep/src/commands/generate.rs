use crate::exit::BadInput;
use railway::{Kind, Railway};
use std::path::PathBuf;

/// Write a railway model, its placement, and inputs with moving trains.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep generate junctions --controllers 640 --out rail")]
pub struct Args {
    /// The shape of the railway.
    kind: Kind,
    /// From 2 to 10,000. The model has about five times as many blocks.
    #[arg(long, value_name = "N")]
    controllers: usize,
    /// Where model.lus, placement.csv, inputs.csv and safe.csv go, and a country's hosts.toml.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Divide it into so many areas, and write links.csv and hosts.toml too.
    #[arg(long, value_name = "N")]
    areas: Option<usize>,
    /// The same seed gives the same files.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// Rows of inputs; 50 make a second.
    #[arg(long, value_name = "N", default_value_t = 1500)]
    ticks: u64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { kind, controllers, out, seed, ticks, areas } = args;
    let railway = match areas {
        Some(areas) => Railway::in_areas(kind, controllers, areas, seed),
        None => Railway::new(kind, controllers, seed),
    };
    let railway = railway.bad_input()?;
    railway.write(&out, ticks).bad_input()?;
    let blocks = railway.blocks();
    eprintln!(
        "{}: {kind}, {blocks} blocks on {controllers} controllers, {ticks} ticks of inputs",
        out.display()
    );
    Ok(())
}
