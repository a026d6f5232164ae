//! Judges where the streams got to while one controller was held down.

use super::{Promise, Verdicts, seconds};
use crate::record::Outage;
use crate::report::OutageFigures;
use crate::shape::{Relation, Shape};

/// `is_over` says whether a stream has stopped for good.
pub fn judge(
    outage: &Outage,
    shape: &Shape,
    ride: u32,
    is_over: impl Fn(usize, u64) -> bool,
    verdicts: &mut Verdicts,
) -> OutageFigures {
    let Outage { controller, midway, end, committed } = outage;
    let graph = shape.graph;
    let limits =
        shape.limits(committed.iter().map(|&(input, ticks)| (graph.inputs[input].signal, ticks)));
    let relations = shape.relations(*controller);
    let saved = |stream: usize| end.saved[stream].unwrap_or(0);
    let gain = |stream: usize| saved(stream).saturating_sub(midway.saved[stream].unwrap_or(0));
    let of = |relation| {
        let relations = &relations;
        (0..relations.len()).filter(move |&stream| relations[stream] == relation)
    };
    let frontier = of(Relation::Downstream).map(saved).min().unwrap_or(0);

    for (stream, output) in graph.outputs.iter().enumerate() {
        let (name, saved) = (&output.column.name, saved(stream));
        if let Some(limit) = limits[stream] {
            verdicts.judge(Promise::Stalls, saved <= limit, || {
                format!(
                    "{name} saved {saved} ticks, and the dead controller's inputs define {limit}"
                )
            });
        }
        let is_full =
            relations[stream] == Relation::Linked && saved >= frontier + u64::from(ride / 2);
        if relations[stream] != Relation::Downstream && !is_over(stream, saved) {
            verdicts.judge(Promise::RunsOn, gain(stream) > 0 || is_full, || {
                format!("{name} needs nothing of the dead controller, which is at tick {frontier}, and stood at {saved}")
            });
        }
    }
    verdicts.judge(Promise::Named, end.is_blamed, || "it is among none of the causes".into());
    let time = seconds(end.at - midway.at);
    OutageFigures {
        downstream: of(Relation::Downstream).count(),
        linked: of(Relation::Linked).count(),
        separate: of(Relation::Separate).count(),
        least_lead: of(Relation::Linked).map(|it| saved(it).saturating_sub(frontier)).min(),
        separate_hz: of(Relation::Separate).map(gain).min().map(|ticks| ticks as f64 / time),
        memory_bytes: [midway.memory_bytes, end.memory_bytes],
    }
}
