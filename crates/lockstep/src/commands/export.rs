use crate::arguments::DirArgs;
use crate::exit::{blame, refuse};
use client::export::{Format, Options, export};
use deploy::Cluster;
use std::io;

/// Print saved outputs, or committed inputs, from a running or a stopped cluster.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep export --dir run > outputs.csv
  lockstep export --dir run --inputs > inputs.csv
  lockstep export --dir run 'aspect_*' --from 500 --to 1000 --format vcd > aspects.vcd")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Columns by name, or by a prefix and `*` [default: all].
    #[arg(value_name = "STREAM")]
    columns: Vec<String>,
    /// Print inputs rather than outputs.
    #[arg(long)]
    inputs: bool,
    #[arg(long, value_enum, default_value_t = FileFormat::Csv)]
    format: FileFormat,
    /// The first tick [default: the oldest that is kept].
    #[arg(long, value_name = "K")]
    from: Option<u64>,
    /// End before this tick.
    #[arg(long, value_name = "K")]
    to: Option<u64>,
    /// Add a column `NAME@ms` after each: when a recorder stored the value, in Unix milliseconds.
    #[arg(long)]
    times: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum FileFormat {
    /// A trace, as `reference` prints it
    Csv,
    /// A value change dump, for waveform viewers
    Vcd,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { run, columns, inputs, format, from, to, times } = args;
    let format = match (format, times) {
        (FileFormat::Csv, false) => Format::Csv,
        (FileFormat::Csv, true) => Format::CsvWithTimes,
        (FileFormat::Vcd, false) => Format::Vcd,
        (FileFormat::Vcd, true) => refuse!("--times needs --format csv"),
    };
    if to.is_some() && from > to {
        refuse!("--from is after --to");
    }
    let cluster = Cluster::open(&run.dir)?;
    export(&cluster, &Options { inputs, columns, from, to, format }, io::stdout().lock())
        .map_err(blame)
}
