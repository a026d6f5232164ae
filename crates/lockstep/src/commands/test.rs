//! `lockstep test`: scenarios, run on the reference.

use crate::arguments::ModelArgs;
use crate::exit::BadInput;
use crate::links::closed::{ClosedLink, ClosedLinkArgs};
use anyhow::{Result, ensure};
use lustre::Model;
use reference::{Interpreter, Outcome, Tally, Undefined};
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use trace::{Column, Kind, ScenarioRow, counted};

/// How many of a scenario's failures are listed.
const LISTED: usize = 20;
/// A spreadsheet does not keep all of a real's digits.
const REAL_TOLERANCE: f64 = 1e-9;

/// Run scenarios on the model, and check their expected values and the model's properties.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep test model.lus scenarios/*.csv")]
pub struct Args {
    #[command(flatten)]
    model: ModelArgs,
    /// CSV files with a column `tick`, inputs where they change, and expected values where they matter.
    #[arg(required = true, value_name = "SCENARIO")]
    scenarios: Vec<PathBuf>,
    #[command(flatten)]
    links: ClosedLinkArgs,
}

pub fn run(args: Args) -> Result<()> {
    let running = args.model.load()?;
    let model = running.with_properties();
    let signals = model.variables();
    let scenarios = args.scenarios.iter().map(|path| trace::read_scenario(path, &signals));
    let scenarios = scenarios.collect::<Result<Vec<_>, _>>().bad_input()?;
    let links = args.links.close(&running)?;
    for (path, rows) in args.scenarios.iter().zip(&scenarios) {
        for (line, signal) in
            rows.iter().flat_map(|row| row.cells.iter().map(|it| (row.line, it.0)))
        {
            let place = || format!("{}:{line}: `{}`", path.display(), signals[signal].name);
            links.iter().try_for_each(|it| it.check_cell(signal, place))?;
        }
    }
    let named = scenarios.iter().flatten().flat_map(|row| &row.cells).map(|cell| cell.0);
    let streams = model.inputs().len()..model.inputs().len() + model.outputs().len();
    let shown = Vec::from_iter(BTreeSet::from_iter(
        named.filter(|&it| it >= streams.start).chain(streams.clone()),
    ));
    let interpreter = Interpreter::showing(&shown, &model).bad_input()?;
    let (initial, inputs) = (interpreter.state(), &signals[..model.inputs().len()]);
    let mut bench =
        Bench { model: &model, signals: &signals, inputs, shown, interpreter, ends: Vec::new() };
    crate::verdicts::print(&reference::skipped(&model));

    let (mut failed, mut written) = (0, Ok(()));
    for (path, rows) in args.scenarios.iter().zip(&scenarios) {
        let file = path.display().to_string();
        note_defaults(&file, inputs, &rows[0], &links);
        bench.interpreter.set_state(&initial);
        bench.ends = vec![None; streams.len()];
        let failures = bench.run(&file, rows, links.clone());
        failures
            .iter()
            .take(LISTED)
            .for_each(|(line, what)| eprintln!("error: {file}:{line}: {what}"));
        let expected = rows.iter().flat_map(|row| &row.cells).filter(|it| it.0 >= inputs.len());
        let summary = match failures.len() {
            0 => format!("ok: {file}: {}", counted(expected.count(), "expected value")),
            count => format!("FAILED: {file}: {}", counted(count, "error")),
        };
        failed += usize::from(!failures.is_empty());
        // A reader that has closed stdout must not hide a failure.
        written = written.and(writeln!(std::io::stdout(), "{summary}"));
    }
    ensure!(failed == 0, "{failed} of {} failed", counted(scenarios.len(), "scenario"));
    Ok(written?)
}

fn note_defaults(file: &str, inputs: &[Column], first: &ScenarioRow, links: &[ClosedLink]) {
    let mut given =
        BTreeSet::from_iter(first.cells.iter().filter(|_| first.tick == 0).map(|it| it.0));
    given.extend(links.iter().flat_map(|it| it.flag.into_iter().chain([it.input])));
    let mut others = inputs.iter().enumerate().filter(|it| !given.contains(&it.0));
    if let Some((_, Column { name, kind })) = others.next() {
        let (count, value) = (counted(others.count() + 1, "input"), kind.format(kind.zero()));
        eprintln!(
            "note: {file} leaves out {count} at tick 0; the first is `{name}`, which begins as {value}"
        );
    }
}

struct Bench<'a> {
    model: &'a Model,
    /// Every variable of the model. The `inputs` come first.
    signals: &'a [Column],
    inputs: &'a [Column],
    /// The signals that the interpreter gives, in ascending order. The streams come first.
    shown: Vec<usize>,
    interpreter: Interpreter,
    /// For each stream, the undefined value that has ended it, and its tick.
    ends: Vec<Option<(Undefined, u64)>>,
}

impl Bench<'_> {
    /// Runs one tick, and gives the shown signals.
    fn step(
        &mut self,
        tick: u64,
        held: &[Option<u64>],
        links: &mut [ClosedLink],
        tally: &mut Tally,
    ) -> &[reference::Value] {
        let mut inputs = Cow::Borrowed(held);
        links.iter_mut().for_each(|it| it.deliver(inputs.to_mut()));
        let step = self.interpreter.step(&inputs);
        tally.note(tick, &step);
        for (end, value) in self.ends.iter_mut().zip(step.outputs) {
            *end = end.or(value.err().map(|it| (it, tick)));
        }
        for link in links {
            let stream = link.output - self.inputs.len();
            link.send(step.outputs[stream].ok().filter(|_| self.ends[stream].is_none()));
        }
        step.outputs
    }

    fn describe(&self, undefined: Undefined) -> String {
        let fault = self.interpreter.fault(self.model, undefined);
        format!("undefined by {}", fault.expect("every input is known").with_place())
    }

    /// A scenario's failures, each with its line.
    fn run(
        &mut self,
        file: &str,
        rows: &[ScenarioRow],
        mut links: Vec<ClosedLink>,
    ) -> Vec<(u64, String)> {
        let mut held = Vec::from_iter(self.inputs.iter().map(|it| Some(it.kind.zero())));
        links.iter().filter_map(|it| it.flag).for_each(|flag| held[flag] = Some(1));
        let (mut tally, mut failures, mut next) = (Tally::default(), Vec::new(), 0);
        for &ScenarioRow { line, tick, ref cells } in rows {
            (next..tick).for_each(|between| _ = self.step(between, &held, &mut links, &mut tally));
            next = tick + 1;
            let (given, expected): (Vec<(usize, u64)>, _) =
                cells.iter().partition(|it| it.0 < held.len());
            given.into_iter().for_each(|(input, bits)| held[input] = Some(bits));
            let values = self.step(tick, &held, &mut links, &mut tally).to_vec();
            for (signal, wanted) in expected {
                let Column { name, kind } = &self.signals[signal];
                let found = match values[self.shown.partition_point(|&it| it < signal)] {
                    Ok(bits) if agree(kind, bits, wanted) => continue,
                    Ok(bits) => kind.format(bits),
                    Err(_) if signal < self.inputs.len() + self.ends.len() => continue,
                    Err(undefined) => self.describe(undefined),
                };
                let wanted = kind.format(wanted);
                failures.push((
                    line,
                    format!("at tick {tick}, `{name}` is {found}, but {wanted} is expected"),
                ));
            }
        }
        let line_at = |tick| rows.iter().rfind(|row| row.tick <= tick).unwrap_or(&rows[0]).line;
        for (end, Column { name, .. }) in self.ends.iter().zip(&self.signals[self.inputs.len()..]) {
            failures.extend(end.map(|(undefined, tick)| {
                let cause = self.describe(undefined);
                (
                    line_at(tick),
                    format!("at tick {tick}, `{name}` is {cause}, which ends its stream"),
                )
            }));
        }
        for verdict in tally.verdicts(self.model, &self.interpreter) {
            match verdict.outcome {
                Outcome::Broken(ticks) => {
                    failures.push((line_at(ticks.first), verdict.to_string()))
                }
                Outcome::Undefined(..) => eprintln!("warning: {file}: {verdict}"),
                Outcome::Skipped(_) => {}
            }
        }
        failures.sort_by_key(|failure| failure.0);
        failures
    }
}

fn agree(kind: &Kind, found: u64, wanted: u64) -> bool {
    let [a, b] = [found, wanted].map(f64::from_bits);
    found == wanted || (*kind == Kind::Real && (a - b).abs() <= REAL_TOLERANCE * b.abs().max(1.0))
}
