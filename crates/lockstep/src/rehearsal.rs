//! `change --rehearse`.

use crate::notice;
use crate::takeover::{blame, tell};
use anyhow::Result;
use carry::{Difference, Migration, Rehearsed};
use deploy::Cluster;
use std::io::{self, Write};
use std::time::Duration;
use trace::counted;

/// Prints a line for each stream that would have differed.
pub fn run(cluster: &Cluster, new: (&lustre::Model, &Migration), time: Duration) -> Result<()> {
    let wanted = (time.as_secs_f64() * trace::TICK_HZ).ceil() as u64;
    let (ticks, Rehearsed { compared, differences, assumed, verdicts }, draft) =
        service::rehearse(cluster, new, wanted, &tell).map_err(blame)?;
    notice::flush();
    let (count, mut out) = (ticks.end - ticks.start, io::BufWriter::new(io::stdout().lock()));
    for Difference { stream, ticks, first, was, would_be } in &differences {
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
    if count < wanted {
        eprintln!(
            "note: the present model has only {} to rehearse",
            counted(count as usize, "tick")
        );
    }
    let (differing, streams) = (differences.len(), counted(compared, "stream"));
    eprintln!(
        "{differing} of {streams} that both models have would have differed after a change at tick {}; nothing was changed",
        ticks.start
    );
    let broken = verdicts.iter().filter(|it| it.is_broken()).count();
    anyhow::ensure!(
        broken == 0,
        "the new model would have broken {broken} of its properties and assertions"
    );
    Ok(())
}
