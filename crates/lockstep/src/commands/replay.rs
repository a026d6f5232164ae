use crate::arguments::DirArgs;
use crate::exit::blame;
use crate::window::{FileFormat, WindowArgs};
use client::export::{Format, Options, replay};

/// Print any variable of the model, internal ones too, worked out from the committed inputs.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep replay --dir run clear_17 'north/*' --from 500 --to 1000
  lockstep replay --dir run north/points_3 --from '2027-01-06 14:03:20' --to '2027-01-06 14:03:30'")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Variables by name or path, or by a prefix and `*` [default: all of the main node].
    #[arg(value_name = "SIGNAL")]
    signals: Vec<String>,
    #[command(flatten)]
    window: WindowArgs,
    #[arg(long, value_enum, default_value_t = FileFormat::Csv)]
    format: FileFormat,
}

pub fn run(Args { run, signals, window, format }: Args) -> anyhow::Result<()> {
    window.check()?;
    let format = if format == FileFormat::Vcd { Format::Vcd } else { Format::Csv };
    crate::reading::print(&run.dir, |cluster, out| {
        let [from, to] = window.ticks(cluster, &signals)?;
        let options = Options { columns: signals.clone(), from, to, format, ..Options::default() };
        replay(cluster, &options, out).map_err(blame)
    })
}
