use crate::arguments::DirArgs;
use crate::exit::{blame, refuse};
use crate::reading::SalvageArgs;
use crate::window::{FileFormat, WindowArgs};
use client::export::{Format, Options, export, export_with_substitutes};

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
    #[command(flatten)]
    window: WindowArgs,
    /// Add a column `NAME@ms` after each: when a recorder stored the value, in Unix milliseconds.
    #[arg(long)]
    times: bool,
    /// Add a column `NAME@substitute` after each input: whether its safe value stood in for a reading.
    #[arg(long, requires = "inputs")]
    substitutes: bool,
    #[command(flatten)]
    salvage: SalvageArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { run, columns, inputs, format, window, times, substitutes, salvage } = args;
    let format = match (format, times) {
        (FileFormat::Csv, false) => Format::Csv,
        (FileFormat::Csv, true) => Format::CsvWithTimes,
        (FileFormat::Vcd, false) => Format::Vcd,
        (FileFormat::Vcd, true) => refuse!("--times needs --format csv"),
    };
    window.check()?;
    crate::reading::print(&run.dir, |cluster, out| {
        let cluster = &*salvage.apply(cluster)?;
        let [from, to] = window.ticks(cluster, &columns)?;
        let export = if substitutes { export_with_substitutes } else { export };
        let options = Options { inputs, columns: columns.clone(), from, to, format };
        export(cluster, &options, out).map_err(blame)
    })
}
