//! Replays the committed inputs through the reference, compares every saved value, and evaluates the properties.
//!
//! Columns differ in length, so an input that is not committed at some tick is given as unknown. An
//! output is saved only after the inputs that it needs, so the reference must still know its value.

use crate::replay::Replay;
use crate::timeline::{Side, Timeline};
use crate::{Archive, Error, Libraries, describe_stop, rows};
use deploy::Cluster;
use deploy::past::FirstState;
use protocol::entry::StopCause;
use recorder::api::Stop;
use reference::{Checkpoint, Tally, Undefined};
use std::collections::HashSet;
use std::{fmt, thread};

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub streams: usize,
    /// The fewest and the most ticks that a stream has saved.
    pub ticks: (u64, u64),
    /// How many saved values equal the reference's.
    pub matched: u64,
    /// The first fault of each stream that has one, earliest first.
    pub faults: Vec<Finding>,
    /// Streams that ended where the reference is undefined too, as they should.
    pub undefined: Vec<Finding>,
    /// Saved values of a running cluster whose inputs no recorder within reach could vouch for yet.
    pub unchecked: u64,
    /// Each model's properties and assertions that are broken, or were not evaluated.
    pub verdicts: Vec<reference::Verdict>,
    /// The most ticks of any stream that a prune has deleted.
    pub pruned: u64,
    /// The tick below which inputs and outputs have been dropped.
    pub floor: u64,
}

/// Something about one stream at one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub stream: String,
    pub tick: u64,
    pub what: String,
}

/// What a stream holds at one tick.
#[derive(Clone, Copy)]
enum Held {
    Value(u64),
    /// It ended here, as undefined.
    Undefined,
    /// It ended here, because two computations differed.
    Alarm,
}

#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Matches,
    RightlyUndefined,
    InputMissing,
    Differs,
}

/// What the reference gives at one tick.
#[derive(Clone, Copy)]
enum Expected {
    Value(u64),
    Undefined,
    Unknown,
}

fn judge(held: Held, expected: Expected) -> Verdict {
    match (held, expected) {
        (Held::Value(saved), Expected::Value(right)) if saved == right => Verdict::Matches,
        (Held::Undefined, Expected::Undefined) => Verdict::RightlyUndefined,
        (Held::Value(_) | Held::Undefined, Expected::Unknown) => Verdict::InputMissing,
        _ => Verdict::Differs,
    }
}

fn held(stop: Option<Stop>, tick: u64, saved: Option<u64>) -> Option<Held> {
    saved.map(Held::Value).or_else(|| {
        let stop = stop.filter(|stop| stop.tick == tick)?;
        Some(if stop.cause == StopCause::Differs { Held::Alarm } else { Held::Undefined })
    })
}

/// Each model is replayed from its first tick, and must end in the state from which the next one's was
/// carried. No other checkpoint is used, but for the base of any floor.
pub fn verify(cluster: &Cluster) -> Result<Report, Error> {
    let editions = cluster.editions()?;
    // A value that two disks have may rest on an input that has lost one of its two.
    let mut timeline = Timeline::with(Archive::thorough(cluster), Libraries::new(cluster).into());
    let (mut report, mut before) = (Report::default(), None::<Replay>);
    if !cluster.has_logs() {
        timeline.libraries.read_all(&cluster.past)?;
    }
    report.floor = timeline.ask_floor()?;
    let first = (report.floor > 0).then(|| cluster.past.first_edition_at(report.floor));
    for (number, edition) in editions.iter().enumerate().skip(first.unwrap_or(0)) {
        let is_in_base = first.is_some() && edition.from <= report.floor;
        before.take_if(|_| is_in_base);
        let last =
            |_: &mut Timeline| Ok(before.take().expect("the first edition has no other before it"));
        let mut replay = match is_in_base {
            true => Replay::with_properties(&mut timeline, &editions, number, report.floor)?,
            false => Replay::at_first_tick(
                &mut timeline,
                &editions,
                (number, edition.model.load()?.with_properties()),
                None,
                last,
            )?,
        };
        before.iter().for_each(|before| replay.inherit_history(before));
        let end = editions.get(number + 1).map(|next| next.from);
        let mut tally = Tally::default();
        let known = report.faults.len();
        compare(&mut timeline, &mut replay, (number, end), (&mut report, known, &mut tally))?;
        let chapter = cluster.past.chapters.iter().rfind(|it| it.edition == number);
        if let Some((tick, bytes)) = chapter
            .and_then(|it| it.closing.as_ref())
            .filter(|it| Some(it.0) == end && it.0 >= report.floor)
        {
            let running = edition.model.load()?;
            let stored = Checkpoint::from_bytes(bytes, &running).ok();
            let held = stored.as_ref().map(|it| it.held.clone()).unwrap_or_default();
            let reached = replay.interpreter.partial_checkpoint(&replay.model, held);
            if stored != Some(reached.convert(&replay.model, &running)) {
                report.faults.push(Finding::of_state(*tick));
            }
        }
        let last = editions.get(number + 1).map(|next| next.whole_from());
        if last > end {
            compare(&mut timeline, &mut replay, (number, last), (&mut report, known, &mut tally))?;
        }
        if let Some(next) = editions.get(number + 1).filter(|it| it.whole_from() > report.floor)
            && let FirstState::ByRegionFrom(.., bytes) = &next.state
        {
            let running = edition.model.load()?;
            let reached =
                replay.interpreter.present(&replay.model).convert(&replay.model, &running);
            let stored = Checkpoint::from_bytes(bytes, &running);
            let is_told = report.faults.contains(&Finding::of_state(next.from));
            if !is_told && !stored.is_ok_and(|it| it.has_values_of(&reached)) {
                report.faults.push(Finding::of_state(next.whole_from()));
            }
        }
        report.verdicts.extend(tally.verdicts(&replay.model, &replay.interpreter));
        before = Some(replay);
    }
    Ok(report)
}

/// Runs one edition to its `end`, or as far as anything is saved. The first `known` faults are of earlier editions.
fn compare(
    timeline: &mut Timeline,
    reference: &mut Replay,
    (edition, end): (usize, Option<u64>),
    (report, known, tally): (&mut Report, usize, &mut Tally),
) -> Result<(), Error> {
    let (manifest, stopped) =
        (&timeline.cluster.manifest, end.is_some() || timeline.cluster.is_stopped());
    // Outputs first: every input that they needed is committed by the time that inputs are asked for.
    let streams = timeline.tracks(Side::Streams, &reference.model.outputs())?;
    if !stopped {
        thread::sleep(crate::COMMIT_SPREAD);
    }
    let inputs = reference.inputs(timeline)?;
    let mut columns = [&inputs[..], &streams].concat();
    timeline.confine(&mut columns, edition);
    let stops = Vec::from_iter(streams.iter().map(|track| {
        track.pieces.iter().rfind(|piece| piece.edition == edition).and_then(|piece| piece.stop)
    }));
    let ends = columns.iter().map(|track| track.end());
    let reach = ends.chain(stops.iter().flatten().map(|stop| stop.tick + 1)).max();
    let ticks = reference.tick()..end.or(reach).unwrap_or(0).max(reference.tick());

    let length = |track: &crate::timeline::Track| {
        track.pieces.iter().rfind(|it| !it.ticks.is_empty()).map_or(track.end(), |it| it.ticks.end)
    };
    let lengths = || streams.iter().map(length);
    report.streams = streams.len();
    let pruned = streams.iter().filter(|track| track.is_pruned).map(|track| track.first());
    report.pruned = pruned.fold(report.pruned, u64::max);
    report.ticks = (lengths().min().unwrap_or(0), lengths().max().unwrap_or(0));
    let found = HashSet::<_>::from_iter(report.faults[known..].iter().map(|it| &it.stream));
    let mut faulty = Vec::from_iter(streams.iter().map(|it| found.contains(&it.column.name)));
    rows::for_each::<Error>(timeline, &columns, ticks, false, |row| {
        let (latched, cells) = row.values.split_at(inputs.len());
        let step = reference.step(latched);
        tally.note(row.tick, &step);
        for (n, (&saved, expected)) in cells.iter().zip(step.outputs).enumerate() {
            let Some(held) = held(stops[n], row.tick, saved) else { continue };
            let expected = match expected {
                Ok(bits) => Expected::Value(*bits),
                Err(Undefined::Unknown) => Expected::Unknown,
                Err(_) => Expected::Undefined,
            };
            let finding = || {
                let column = &streams[n].column;
                let here = match (held, stops[n]) {
                    (Held::Value(bits), _) => format!("saved {}", column.kind.format(bits)),
                    (_, stop) => format!(
                        "ended: {}",
                        describe_stop(manifest, stop.expect("the stream ended"))
                    ),
                };
                let there = match expected {
                    Expected::Value(bits) => {
                        format!("the reference has {}", column.kind.format(bits))
                    }
                    Expected::Undefined => "the reference is undefined there".into(),
                    Expected::Unknown => "an input that it needs is not committed".into(),
                };
                Finding {
                    stream: column.name.clone(),
                    tick: row.tick,
                    what: format!("{here}; {there}"),
                }
            };
            match judge(held, expected) {
                Verdict::Matches => report.matched += 1,
                Verdict::RightlyUndefined => report.undefined.push(finding()),
                Verdict::InputMissing if !stopped => report.unchecked += 1,
                Verdict::InputMissing | Verdict::Differs => {
                    if !std::mem::replace(&mut faulty[n], true) {
                        report.faults.push(finding());
                    }
                }
            }
        }
        Ok(())
    })
}

impl Finding {
    fn of_state(tick: u64) -> Self {
        let what = "it is not the one from which the next model's was carried".into();
        Self { stream: "the state".into(), tick, what }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} at tick {}: {}", self.stream, self.tick, self.what)
    }
}

/// The verdict, in one line.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { streams, matched, ticks: (fewest, most), .. } = self;
        if !self.faults.is_empty() {
            return write!(
                f,
                "{} of {streams} streams differ from the reference",
                self.faults.len()
            );
        }
        let ticks = if fewest == most { most.to_string() } else { format!("{fewest} to {most}") };
        write!(
            f,
            "{matched} saved values equal the reference: {streams} streams, {ticks} ticks each"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_equal_value_or_a_shared_undefined_passes() {
        use Verdict::*;
        let expected =
            [Expected::Value(1), Expected::Value(2), Expected::Undefined, Expected::Unknown];
        let verdicts = |held| expected.map(|expected| judge(held, expected));
        assert_eq!(verdicts(Held::Value(1)), [Matches, Differs, Differs, InputMissing]);
        assert_eq!(verdicts(Held::Undefined), [Differs, Differs, RightlyUndefined, InputMissing]);
        assert_eq!(verdicts(Held::Alarm), [Differs, Differs, Differs, Differs]);
    }
}
