//! True times of readings, against which every age that a recorder would state is checked.

use crate::{Cluster, MILLISECOND, Saved, Violation};
use flatten::{Def, Graph, SignalId};
use protocol::age::{Code, elapsed_ms};
use protocol::entry::{Births, Record, decode};
use quorum::{Writer, WriterPhase};
use std::collections::{BTreeMap, BTreeSet, HashMap};

#[derive(Clone, Debug, Default)]
pub(crate) struct Latches {
    /// When each value that is not saved yet was last latched, by input, tick and bits.
    unsaved: HashMap<(u32, u64, u64), u64>,
    /// By input and by output, when any boot first made each tick.
    pub read_ns: BTreeMap<u32, Vec<u64>>,
    pub made_ns: BTreeMap<u32, Vec<u64>>,
}

impl Latches {
    /// Notes the entries from `first` on, which a trigger has just made. Those that a start has
    /// adopted were latched before.
    pub fn note(&mut self, writer: &Writer, first: u64, now_ns: u64) {
        if writer.phase() != WriterPhase::Running {
            return;
        }
        let first = first.max(writer.committed());
        let entries = writer.replay().filter(|&(index, _)| index >= first);
        let mut command = None;
        for record in entries.flat_map(|(_, entry)| decode(entry.payload)) {
            let mut due_ns = now_ns;
            let (times, tick) = match record {
                Ok(Record::Input { input, tick, bits, set, .. }) => {
                    // The end of a pulse is logged a tick before it is due.
                    let last = std::mem::replace(&mut command, set.map(|_| (input, bits)));
                    if last.is_some_and(|it| it.0 == input && it.1 != bits) {
                        due_ns += (1e9 / trace::TICK_HZ) as u64;
                    }
                    self.unsaved.insert((input, tick, bits), now_ns);
                    (self.read_ns.entry(input).or_default(), tick)
                }
                Ok(Record::Output { output, tick, .. }) => {
                    (self.made_ns.entry(output).or_default(), tick)
                }
                _ => continue,
            };
            times.extend((times.len() as u64 == tick).then_some(due_ns));
        }
    }

    pub fn take(&mut self, input: u32, tick: u64, bits: u64) -> u64 {
        self.unsaved.remove(&(input, tick, bits)).unwrap_or(u64::MAX)
    }
}

/// What the recorders have said of one saved value's age.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stated {
    /// By the first to serve it.
    pub age_ms: Option<u32>,
    /// The latest true time at which any of them has put its readings.
    born_ns: u64,
}

impl Saved {
    /// Takes the ages in an entry that a recorder serves, whose own clock reads `clock`.
    pub(crate) fn state_ages(
        &mut self,
        entry: &[u8],
        births: &mut Births,
        clock: Code,
        now_ns: u64,
    ) {
        births.begin_entry();
        for record in decode(entry).flatten() {
            births.note(record);
            let Record::Output { output, tick, .. } = record else { continue };
            let Some(age_ms) = births.born().and_then(|born| elapsed_ms(born, clock)) else {
                continue;
            };
            let column = &mut self.outputs[output as usize];
            let stated = &mut column.ages[tick as usize];
            if column.times_ns[tick as usize] == now_ns {
                stated.age_ms = Some(age_ms);
            }
            let born_ns = now_ns.saturating_sub(u64::from(age_ms) * MILLISECOND);
            stated.born_ns = stated.born_ns.max(born_ns);
        }
    }
}

/// No stated age is under that of a reading in the same tick, or one `pre` away.
pub fn ages_are_never_understated(cluster: &Cluster, graph: &Graph) -> Result<(), Violation> {
    let saved = cluster.saved();
    for (output, (column, readings)) in (0..).zip(saved.outputs.iter().zip(readings(graph))) {
        for (input, delay) in readings {
            let mut pairs = column.ages.iter().skip(delay).zip(&saved.inputs[input].latched_ns);
            if let Some(row) = pairs.position(|(stated, &true_ns)| stated.born_ns > true_ns) {
                return Err(Violation::TooYoung { output, tick: (row + delay) as u64 });
            }
        }
    }
    Ok(())
}

/// For each output, the inputs that its age covers, each with the `pre`s between them.
pub fn readings(graph: &Graph) -> Vec<Vec<(usize, usize)>> {
    let inputs: HashMap<_, _> = graph.inputs.iter().map(|it| it.signal).zip(0..).collect();
    let of_output = |signal| {
        let signals = near(graph, signal).into_iter();
        signals.filter_map(|(signal, delay)| Some((*inputs.get(&signal)?, delay))).collect()
    };
    graph.outputs.iter().map(|it| of_output(it.signal)).collect()
}

/// The signals that one is made from through at most one `pre`, each with how many.
fn near(graph: &Graph, signal: SignalId) -> BTreeSet<(SignalId, usize)> {
    let (mut found, mut open) = (BTreeSet::new(), vec![(signal, 0)]);
    while let Some((signal, delay)) = open.pop() {
        let def = &graph.signals[signal as usize].def;
        let before = delay + usize::from(matches!(def, Def::Pre { .. }));
        if found.insert((signal, delay)) && before <= 1 {
            open.extend(def.operands().iter().map(|&operand| (operand, before)));
        }
    }
    found
}
