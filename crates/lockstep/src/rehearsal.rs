//! `change --rehearse`.

use crate::notice;
use crate::takeover::{blame, tell};
use anyhow::Result;
use carry::{Difference, Migration, Rehearsed};
use deploy::Cluster;
use service::Tried;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;
use trace::counted;

/// Prints a line for each stream that would have differed.
pub fn run(cluster: &Cluster, new: (&lustre::Model, &Migration), time: Duration) -> Result<()> {
    let wanted = (time.as_secs_f64() * trace::TICK_HZ).ceil() as u64;
    let Tried { ticks: tried, shifted, outcome, draft } =
        service::rehearse(cluster, new, wanted, &tell).map_err(blame)?;
    let Rehearsed { compared, differences, assumed, verdicts } = outcome;
    notice::flush();
    let mut out = io::BufWriter::new(io::stdout().lock());
    for Difference { stream, ticks, first, was, would_be } in &differences {
        let count = tried[stream].end - tried[stream].start;
        writeln!(
            out,
            "{stream} differs at {ticks} of {count} ticks, first at {first}: {would_be}, not {was}"
        )?;
    }
    out.flush()?;
    if !draft.is_confirmed() {
        eprintln!(
            "note: the change needs a migration file that is not confirmed yet, so this went by its draft"
        );
    }
    for (input, value) in assumed {
        let is_old = cluster.manifest.inputs.iter().any(|it| it.column.name == input);
        let new = if is_old { "" } else { "new " };
        eprintln!("note: the {new}input {input} was taken to be {value} throughout");
    }
    for verdict in &verdicts {
        eprintln!("{}: {verdict}", if verdict.is_broken() { "error" } else { "warning" });
    }
    if let Some(input) = shifted.first() {
        eprintln!(
            "note: the change would join {} to others that are far ahead, such as {input}, so those were taken to stand still up to the others' ticks, and then to have their own last values",
            counted(shifted.len(), "input")
        );
    }
    let lengths = tried.iter().map(|(stream, it)| (it.end - it.start, stream));
    let (shortest, longest) = (lengths.clone().min(), lengths.map(|it| it.0).max());
    if let Some((count, stream)) = shortest.filter(|it| it.0 < wanted) {
        let place = if Some(count) < longest {
            format!(" in the region of {stream}")
        } else {
            String::new()
        };
        eprintln!(
            "note: the present model has only {} to rehearse{place}",
            counted(count as usize, "tick")
        );
    }
    let starts = BTreeSet::from_iter(tried.values().map(|it| it.start));
    let when = match starts.first().zip(starts.last()) {
        Some((first, last)) if first < last => {
            format!("each region's own tick, from {first} to {last}")
        }
        _ => format!("tick {}", starts.first().unwrap_or(&0)),
    };
    let (differing, streams) = (differences.len(), counted(compared, "stream"));
    eprintln!(
        "{differing} of {streams} that both models have would have differed after a change at {when}; nothing was changed"
    );
    let broken = verdicts.iter().filter(|it| it.is_broken()).count();
    anyhow::ensure!(
        broken == 0,
        "the new model would have broken {broken} of its properties and assertions"
    );
    Ok(())
}
