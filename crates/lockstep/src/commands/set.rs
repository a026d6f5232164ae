use crate::arguments::{DirArgs, within};
use crate::exit::blame;
use client::Setter;
use deploy::Cluster;
use std::io::{self, Write};
use std::time::{Duration, Instant};

/// Set an input, and print the tick at which the value was latched once that is committed.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  lockstep set --dir run track_17 true\n  lockstep set --dir run --pulse request_3 true"
)]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// An input column, such as `track_17` or `axles[2]`.
    input: String,
    /// The value, as a trace holds it.
    #[arg(allow_hyphen_values = true)]
    value: String,
    /// Hold the value for exactly one tick, and then go back to the one before.
    #[arg(long)]
    pulse: bool,
    /// How long to keep trying. A value that has not been latched by then is withdrawn.
    #[arg(long, value_name = "SECONDS", default_value_t = 30.0, value_parser = within(0.01, 86_400.0))]
    timeout: f64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    let cluster = Cluster::open_for_zone(&args.run.dir, |manifest| {
        let input = client::find_input(manifest, &args.input).ok()?;
        Some(manifest.inputs[input as usize].zone)
    })?;
    let limit = Duration::from_secs_f64(args.timeout);
    let give = if args.pulse { Setter::pulse } else { Setter::set };
    let setter = Setter::new(&cluster)?.recorded().asked_at(began);
    let tick = give(&setter, &args.input, &args.value, limit).map_err(blame)?;
    Ok(writeln!(io::stdout(), "{tick}")?)
}
