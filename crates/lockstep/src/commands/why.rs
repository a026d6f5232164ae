use crate::arguments::{DirArgs, DistanceArgs};
use crate::exit::blame;
use deploy::Cluster;
use monitor::{Diagnosis, Surveyor, Why};

/// Follow a stream's waits to their root cause.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep why --dir run aspect_17
  lockstep why --dir run aspect_17 --json | jq .cause")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    #[command(flatten)]
    distance: DistanceArgs,
    /// An output stream, such as `aspect_17` or `lamps[2]`.
    stream: String,
    /// Print the whole chain as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut cluster = Cluster::open(&args.run.dir)?;
    let survey = Surveyor::once(&mut cluster, args.distance.round_trip())?;
    let stream = client::find_stream(&cluster.manifest, &args.stream).map_err(blame)?;
    super::status::print(&Why::of(&Diagnosis::of(&survey), stream), args.json)
}
