//! What it costs to keep checkpoints of a model, and to carry its state. Times are in milliseconds.
//!
//! `cargo run --release -p carry --example cost`

use carry::{Carry, Migration};
use lustre::{Form, Model};
use railway::{Kind, Railway};
use reference::{Checkpoint, Interpreter, Stimulus};
use std::{error::Error, hint::black_box, time::Instant};

const CONTROLLERS: usize = 640;
const TICKS: usize = 500;
const EDITS: [(&str, &[(&str, &str)]); 3] = [
    ("renames", &[("phase", "stage"), ("Route(", "Path("), ("telegram_", "message_")]),
    ("a limit", &[("CLEAR_TICKS = 10", "CLEAR_TICKS = 15")]),
    (
        "a unit",
        &[
            ("CLEAR_TICKS = 10", "CLEAR_TICKS = 200"),
            ("pre clear_for) + 1", "pre clear_for) + 20"),
            ("speed, clear_for,", "speed, clear_for div 20,"),
        ],
    ),
];

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64() * 1e3)
}

/// The state after some random ticks, and the time of one.
fn run(model: &Model) -> Result<(Checkpoint, f64), Box<dyn Error>> {
    let kinds = model.inputs().into_iter().map(|column| column.kind).collect();
    let rows = Vec::from_iter(Stimulus::new([model]).rows(kinds).take(TICKS));
    let mut interpreter = Interpreter::new(model)?;
    let ((), ms) = timed(|| rows.iter().for_each(|row| _ = black_box(interpreter.step(row))));
    let state = interpreter.checkpoint(model, rows[TICKS - 1].clone());
    Ok((state.expect("all inputs are known"), ms / TICKS as f64))
}

fn railway(kind: Kind) -> Result<(), Box<dyn Error>> {
    let text = Railway::new(kind, CONTROLLERS, 1)?.model();
    let old = lustre::load_text("model.lus", &text, None)?;
    let (now, tick) = run(&old)?;
    let (bytes, write) = timed(|| now.to_bytes(&old));
    let (count, size) = (now.memories.len(), bytes.len());
    println!(
        "{kind:?}: a tick {tick:.2}; a checkpoint of {count} memories {write:.1}, {size} bytes"
    );
    for (name, edits) in EDITS {
        let new = edits.iter().fold(text.clone(), |text, (from, to)| text.replace(from, to));
        let new = lustre::load_text("model.lus", &new, None)?;
        let (drafted, ms) = timed(|| Carry::drafted(&old, &new, &Migration::default(), &now));
        let (carry, draft) = drafted?;
        let (applied, rows) = (timed(|| carry.apply(&now)).1, draft.groups().len());
        println!("  {name}: compared {ms:.0}, applied {applied:.1}; {rows} confirmations");
    }
    Ok(())
}

/// Each model against itself, and with its last number from 10 up, if it has one, raised by one.
fn corpus() -> Result<(), Box<dyn Error>> {
    let (mut times, mut refused) = ([Vec::new(), Vec::new()], [0, 0]);
    for old in equivalence::corpus::cases()?.iter().filter_map(|case| case.load().ok()) {
        let (now, mut edited) = (run(&old)?.0, old.clone());
        let forms = edited.nodes.iter_mut().flat_map(|node| &mut node.exprs).map(|it| &mut it.form);
        if let Some(Form::Const(bits)) =
            forms.rev().find(|it| matches!(it, Form::Const(10..1_000_000)))
        {
            *bits += 1;
        }
        for (which, new) in [&old, &edited].into_iter().enumerate() {
            let (carry, ms) = timed(|| Carry::new(&old, new, &Migration::default(), &now));
            times[which].push(ms);
            refused[which] += usize::from(carry.is_err());
        }
    }
    for ((name, mut times), refused) in
        ["unchanged", "a number"].into_iter().zip(times).zip(refused)
    {
        times.sort_by(f64::total_cmp);
        if let Some(worst) = times.last() {
            let (count, median) = (times.len(), times[times.len() / 2]);
            println!(
                "corpus, {name}: median {median:.1}, worst {worst:.0}; {refused} of {count} need a file"
            );
        }
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    [Kind::Junctions, Kind::Mesh].into_iter().try_for_each(railway)?;
    corpus()
}
