//! `lockstep reference`: the lockstep outputs for an input file, a row at a time.

use crate::arguments::ModelArgs;
use crate::exit::BadInput;
use crate::verdicts;
use anyhow::{Result, ensure};
use reference::{Interpreter, Tally, Undefined};
use std::path::PathBuf;
use trace::{InputReader, TraceWriter};

/// Print the model's lockstep outputs for a file of inputs, as a trace, and evaluate its properties.
#[derive(clap::Args)]
#[command(after_help = "Example:
  lockstep reference model.lus --inputs inputs.csv > expected.csv")]
pub struct Args {
    #[command(flatten)]
    model: ModelArgs,
    /// A trace with a column for each input of the main node.
    #[arg(long, value_name = "CSV")]
    inputs: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let model = args.model.load()?.with_properties();
    let mut interpreter = Interpreter::new(&model).bad_input()?;
    let mut reader =
        InputReader::open(&args.inputs, &model.inputs()).bad_input()?.with_uneven_ends();
    let columns = model.outputs();
    let mut writer = TraceWriter::new(std::io::stdout().lock(), &columns)?;

    let mut is_running = vec![true; columns.len()];
    let (mut stopped, mut has_noted) = (0, false);
    let mut tally = Tally::default();
    let mut inputs = Vec::new();
    for tick in 0u64.. {
        let Some(row) = reader.next_row().bad_input()? else { break };
        inputs.clear();
        inputs.extend(row.iter().copied().map(Some));
        for input in (0..inputs.len()).filter(|&input| reader.has_ended(input)) {
            inputs[input] = None;
            if !std::mem::replace(&mut has_noted, true) {
                let name = &model.inputs()[input].name;
                eprintln!(
                    "note: `{name}` is empty from tick {tick}, so each stream ends where it needs such an input"
                );
            }
        }
        let step = interpreter.step(&inputs);
        tally.note(tick, &step);
        for ((value, is_running), column) in step.outputs.iter().zip(&mut is_running).zip(&columns)
        {
            if let (Err(Undefined::Fault { span, cause }), true) = (value, *is_running) {
                let (file, line) = model.sources.locate(*span);
                eprintln!(
                    "error: {file}:{line}: {cause}, so `{}` stops before tick {tick}",
                    column.name
                );
                *is_running = false;
                stopped += 1;
            }
            *is_running &= value.is_ok();
        }
        if columns.is_empty() || is_running.contains(&true) {
            writer.write_row(
                step.outputs
                    .iter()
                    .zip(&is_running)
                    .map(|(value, &is_running)| value.ok().filter(|_| is_running)),
            )?;
        }
    }
    writer.finish()?;
    let verdicts = tally.verdicts(&model, &interpreter);
    verdicts::print(&verdicts);
    ensure!(stopped == 0, "{stopped} of {} streams stopped at an undefined value", columns.len());
    verdicts::require_none_broken(&verdicts)
}
