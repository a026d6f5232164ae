use crate::arguments::{DirArgs, within};
use crate::exit::blame;
use deploy::Cluster;
use std::io::{self, Write};
use std::time::Duration;

/// Set a sensor, and print the tick at which the value was latched once that is committed.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep set --dir run track_17 true")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// An input column, such as `track_17` or `axles[2]`.
    input: String,
    /// The value, as a trace holds it.
    #[arg(allow_hyphen_values = true)]
    value: String,
    /// How long to wait for the commit. A value that was queued is still latched after that.
    #[arg(long, value_name = "SECONDS", default_value_t = 30.0, value_parser = within(0.01, 86_400.0))]
    timeout: f64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = Cluster::open_for_zone(&args.run.dir, |manifest| {
        let input = client::find_input(manifest, &args.input).ok()?;
        Some(manifest.inputs[input as usize].zone)
    })?;
    let limit = Duration::from_secs_f64(args.timeout);
    let tick = client::Setter::new(&cluster)?
        .recorded()
        .set(&args.input, &args.value, limit)
        .map_err(blame)?;
    Ok(writeln!(io::stdout(), "{tick}")?)
}
