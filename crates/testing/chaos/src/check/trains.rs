//! Judges the committed inputs and the device's lamps against the trains that passed.
//!
//! A gateway that has lapsed may miss a train, and its inputs may take their safe values. So what is
//! owed in a spell follows from what the device saw of the gateways, and not from the faults.

use super::values::Oracle;
use super::watch::Phase;
use super::{Promise, Speed, Verdicts, seconds};
use crate::record::{self, About, Spell, Time, TrackEvent, read_lines};
use crate::report::{Figures, TrainFigures};
use crate::{Fault, Result};
use std::ops::Range;
use std::path::Path;

/// After its value is too old, a lamp may stay lit for the rest of a scan and for one write.
const DIMMING: Time = 200_000;
/// Two gateways fight if they change one lamp in turn so many times, within this long.
const FIGHT: (usize, Time) = (4, 150_000);
/// For this long after a lapse, a gateway may not yet be trusted with the lead.
const PROVING: Time = 200_000;
/// A fault is over this long after it began.
const FAULT: Time = 3_000_000;

#[derive(Clone, Copy)]
struct Change {
    at: Time,
    gateway: usize,
    is_lit: bool,
    retry_since: Option<Time>,
}

#[derive(Default)]
struct Track {
    /// By driven input, by gateway and by lamp, each in order of time.
    spells: Vec<Vec<Spell>>,
    lapses: [Vec<Range<Time>>; 2],
    changes: Vec<Vec<Change>>,
    /// The lapses that may have broken a watch. No other excuses a train that is invented.
    breaks: [Vec<Range<Time>>; 2],
    stalls: Vec<Range<Time>>,
}

pub struct Circumstances<'a> {
    pub about: &'a About,
    pub speed: Speed,
    /// When each fault began that did not hit a gateway, in order.
    pub faults: &'a [Time],
}

/// Also gives the times at which the lamp of a track that had long been clear went dark.
pub fn judge(
    dir: &Path,
    circumstances: &Circumstances,
    oracle: &mut Oracle,
    verdicts: &mut Verdicts,
) -> Result<(TrainFigures, Vec<Time>)> {
    let driven = &circumstances.about.driven;
    let track = Track::read(dir, circumstances.about)?;
    let (mut figures, mut blinks) = (TrainFigures::default(), Vec::new());
    figures.lapses = track.lapses.iter().map(Vec::len).sum();
    for (&input, spells) in driven.inputs.iter().zip(&track.spells) {
        track.judge_input(input, spells, circumstances, oracle, verdicts, &mut figures)?;
    }
    for (&stream, changes) in driven.streams.iter().zip(&track.changes) {
        let name = &oracle.streams[stream].name;
        for turns in changes.windows(FIGHT.0) {
            verdicts.judge(Promise::NoFlicker, !is_fight(turns, &track.stalls), || {
                format!("two gateways fought over {name} at {:.2} s", seconds(turns[0].at))
            });
        }
        let echoed = oracle.echoes[stream]
            .and_then(|it| driven.inputs.iter().position(|&input| input == it));
        for (last, spell) in echoed.into_iter().flat_map(|number| pairs(&track.spells[number])) {
            track.judge_stop(name, changes, (last, spell), circumstances.about, verdicts);
            let darkened = within(changes, &spell.time).iter().filter(|change| !change.is_lit);
            let is_clear = last.train.is_none() && spell.train.is_none();
            blinks.extend(darkened.filter(|_| is_clear).map(|change| change.at));
        }
    }
    figures.blinks = blinks.len();
    Ok((figures, blinks))
}

/// A gateway must send a safe value again if the device has missed its time-out, and once more since the next
/// answer may be the late one. No other repeat is excused.
fn is_fight(turns: &[Change], stalls: &[Range<Time>]) -> bool {
    let is_in_turn = turns.windows(2).all(|pair| pair[0].gateway != pair[1].gateway);
    let is_quick = turns[FIGHT.0 - 1].at.saturating_sub(turns[0].at) < FIGHT.1;
    let is_required = |repeat: &Change| {
        let is_cause = |stall: &Range<Time>| {
            repeat.retry_since.is_some_and(|since| since < stall.end)
                && (stall.start..stall.end + FAULT).contains(&repeat.at)
        };
        stalls.iter().any(is_cause)
    };
    is_in_turn && is_quick && !turns.iter().rfind(|it| !it.is_lit).is_some_and(is_required)
}

/// Counts those of a phase in which one fault or none was injected.
pub fn judge_blinks(
    &Phase { from, to, fault }: &Phase,
    blinks: &[Time],
    speed: Speed,
    figures: &mut Figures,
    verdicts: &mut Verdicts,
) {
    let count = blinks.iter().filter(|at| (from..to).contains(at)).count();
    fault.inspect(|&fault| figures.faults.entry(fault).or_default().blinks += count);
    if speed == Speed::Judged && matches!(fault, None | Some(Fault::Switch)) {
        verdicts.judge(Promise::NoBlink, count == 0, || {
            format!("{count} did from {:.1} s to {:.1} s", seconds(from), seconds(to))
        });
    }
}

/// Each spell with the one before. A tick of a spell may have been latched during that one.
fn pairs(spells: &[Spell]) -> impl Iterator<Item = (&Spell, &Spell)> {
    spells.first().into_iter().chain(spells).zip(spells)
}

fn within<'a>(changes: &'a [Change], time: &Range<Time>) -> &'a [Change] {
    let before = |end: Time| changes.partition_point(|change| change.at < end);
    &changes[before(time.start)..before(time.end)]
}

fn during<'a>(lapses: &'a [Range<Time>], time: &Range<Time>) -> &'a [Range<Time>] {
    let begun = &lapses[..lapses.partition_point(|lapse| lapse.start <= time.end)];
    &begun[begun.partition_point(|lapse| lapse.end < time.start)..]
}

impl Track {
    fn read(dir: &Path, About { driven, .. }: &About) -> Result<Self> {
        let mut track = Self::default();
        track.spells.resize_with(driven.inputs.len(), Vec::new);
        track.changes.resize_with(driven.streams.len(), Vec::new);
        read_lines(&dir.join(record::TRACK), |line| {
            let unknown = "it has an input, a lamp or a gateway that the trial lacks";
            match serde_json::from_str(line)? {
                TrackEvent::Spell(spell) => {
                    track.spells.get_mut(spell.input).ok_or(unknown)?.push(spell)
                }
                TrackEvent::Lapse { gateway, from, to, may_break } => {
                    track
                        .breaks
                        .get_mut(gateway)
                        .ok_or(unknown)?
                        .extend(may_break.then_some(from..to));
                    track.lapses.get_mut(gateway).ok_or(unknown)?.push(from..to)
                }
                TrackEvent::Lamp { at, gateway, lamp, is_lit, retry_since } => {
                    let change = Change { at, gateway, is_lit, retry_since };
                    track.changes.get_mut(lamp).ok_or(unknown)?.push(change)
                }
                TrackEvent::Stall(time) => track.stalls.push(time),
            }
            Ok(())
        })?;
        Ok(track)
    }

    fn any_lapsed(&self, time: &Range<Time>) -> bool {
        self.lapses.iter().any(|lapses| !during(lapses, time).is_empty())
    }

    /// Whether one gateway's watch may have broken in this time, while no other was sound or could take over.
    fn may_break(&self, time: &Range<Time>, is_troubled: bool) -> bool {
        (0..2).any(|gateway| {
            let other = &self.lapses[1 - gateway];
            during(&self.breaks[gateway], time).iter().any(|lapse| {
                let near = lapse.start.saturating_sub(PROVING)..lapse.end + PROVING;
                is_troubled || other.is_empty() || !during(other, &near).is_empty()
            })
        })
    }

    fn judge_input(
        &self,
        input: usize,
        spells: &[Spell],
        &Circumstances { speed, faults, .. }: &Circumstances,
        oracle: &mut Oracle,
        verdicts: &mut Verdicts,
        figures: &mut TrainFigures,
    ) -> Result<()> {
        let (name, mut was_occupied) = (&oracle.inputs[input].name, false);
        for (last, spell) in pairs(spells) {
            let (mut arrivals, mut shows_train) = (0, false);
            for tick in spell.ticks.clone() {
                let is_occupied = oracle.committed.get(input, tick)? == Some(1);
                arrivals += usize::from(is_occupied && !was_occupied);
                (was_occupied, shows_train) = (is_occupied, shows_train || is_occupied);
            }
            let (ticks, time) = (&spell.ticks, last.time.start..spell.time.end);
            if let Some(train) = &spell.train {
                figures.trains += 1;
                figures.unseen += usize::from(!shows_train);
                if !self.any_lapsed(train) {
                    verdicts.judge(Promise::NotMissed, shows_train, || {
                        let at = seconds(train.start);
                        format!(
                            "a train passed {name} at {at:.2} s, and is in none of ticks {ticks:?}"
                        )
                    });
                }
            }
            // If one gateway of two lapses, the other's instance takes over unless a fault or a busy
            // machine holds it up.
            let first_fault = faults.get(faults.partition_point(|&at| at + FAULT < time.start));
            let is_troubled =
                speed == Speed::Reported || first_fault.is_some_and(|&at| at < time.end);
            if self.may_break(&time, is_troubled) {
                continue;
            }
            let extra = arrivals.saturating_sub(spell.train.is_some().into());
            verdicts.judge(Promise::NotInvented, extra == 0, || {
                let at = seconds(spell.time.start);
                format!(
                    "{name} shows a train that never passed, in ticks {ticks:?}, from {at:.2} s"
                )
            });
        }
        Ok(())
    }

    /// A lamp that says that a track is clear must be dark once a train has been there for too long.
    fn judge_stop(
        &self,
        name: &str,
        changes: &[Change],
        (last, spell): (&Spell, &Spell),
        about: &About,
        verdicts: &mut Verdicts,
    ) {
        let Some(train) = &spell.train else { return };
        let due = train.start + about.max_age_ms * 1_000 + DIMMING;
        if due < train.end && !self.any_lapsed(&(last.time.start..train.end)) {
            let then = within(changes, &(0..due)).last();
            let is_dark =
                !then.into_iter().chain(within(changes, &(due..train.end))).any(|it| it.is_lit);
            verdicts.judge(Promise::Fresh, is_dark, || {
                let (came, due) = (seconds(train.start), seconds(due));
                format!(
                    "{name} was lit at {due:.2} s or later, under a train that came at {came:.2} s"
                )
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = 10_000_000;

    /// Gateway 0 puts a lamp out so many `times`, after `earlier` writes on its connection. Gateway 1 lights it.
    fn fights(earlier: u64, times: u64, stall: Option<Range<Time>>) -> bool {
        let changes = Vec::from_iter((0..2 * times).map(|turn| Change {
            at: START + turn * 10_000,
            gateway: turn as usize % 2,
            is_lit: turn % 2 == 1,
            retry_since: (turn % 2 == 1 || earlier + turn / 2 < 2).then_some(START - 1_000_000),
        }));
        changes.windows(FIGHT.0).any(|turns| is_fight(turns, stall.as_slice()))
    }

    #[test]
    fn only_two_safe_writes_on_a_new_connection_after_a_stall_of_the_device_are_no_fight() {
        let stall = || Some(START - 60_000..START);
        assert!(!fights(0, 2, stall()));
        assert!(fights(0, 3, stall()), "a third write");
        assert!(fights(1, 2, stall()), "an old connection");
        assert!(fights(0, 2, None), "a device that keeps its times");
        assert!(fights(0, 2, Some(0..START - FAULT)), "a stall long before");
        assert!(
            fights(0, 2, Some(0..START - 1_500_000)),
            "a stall that answered writes have followed"
        );
        assert!(fights(0, 2, Some(START + 30_000..2 * START)), "a later stall");
    }
}
