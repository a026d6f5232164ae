//! Streams that are shown together, and so must be of one tick. Each is saved when it is ready.

use super::lamps::{GIVEN_OUT, parts};
use super::protocol::field::Saved;
use super::{Channel, SIDE};
use crate::catalogue::Port;
use crate::{Error, Stream};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The most changes of value that are kept of a stream that is ahead.
const KEPT: usize = 256;
/// A cell repeats fewer ticks than this, so a stream that falls further has begun anew.
const REPEATED: u64 = 16;

pub(crate) struct Tie {
    parts: Vec<Part>,
    given: Option<u64>,
}

struct Part {
    stream: usize,
    /// Each value that the others have yet to pass: its first tick, and its last as that was saved.
    runs: VecDeque<(u64, Saved)>,
}

impl Channel {
    pub fn tie(
        &mut self,
        streams: &[Stream],
        is_scanned: impl Fn(&str) -> bool,
    ) -> Result<(), Error> {
        let paces = streams.iter().filter_map(|&Stream(number)| {
            let &(port, place) = self.streams.entries[number].places.first()?;
            let port = self.host.port(port);
            Some((self.streams.name(number), port, port.steps[place]))
        });
        let paces = Vec::from_iter(paces);
        if let Some(&(one, port, step)) = paces.iter().max_by_key(|it| it.2.is_some()) {
            let steps = self.joined_by_scans(port, step, is_scanned);
            let adrift = paces.iter().find(|(_, other, step)| {
                other.controller != port.controller || step.is_some_and(|it| !steps.contains(&it))
            });
            if let Some(&(other, ..)) = adrift {
                return Err(Error::Adrift([other, one].map(String::from)));
            }
        }
        for &Stream(number) in streams {
            parts(&mut self.streams.entries[number]).0.tie = Some(self.followed.ties.len());
        }
        self.followed.ties.push(Tie::new(streams.iter().map(|it| it.0)));
        Ok(())
    }

    /// One of a port's steps, and those that the fields of scanned records join to it.
    fn joined_by_scans(
        &self,
        port: &Port,
        step: Option<u32>,
        is_scanned: impl Fn(&str) -> bool,
    ) -> BTreeSet<u32> {
        let mut records = BTreeMap::<_, BTreeSet<_>>::new();
        for (&input, &step) in port.inputs.iter().zip(&port.input_steps) {
            let name = &self.host.catalogue().inputs[input].column.name;
            if let Some(record) = trace::record_of(name).filter(|_| is_scanned(name)) {
                records.entry(record).or_default().insert(step);
            }
        }
        let mut steps = BTreeSet::from_iter(step);
        while let Some(more) =
            records.values().find(|it| !it.is_disjoint(&steps) && !it.is_subset(&steps))
        {
            steps.extend(more);
        }
        steps
    }

    pub fn is_held_by_tie(&self, Stream(number): Stream) -> bool {
        let listener = self.streams.entries[number].state.as_ref().expect(GIVEN_OUT);
        let (lamp, now) = (&listener.lamp, SIDE.now());
        let is_young = |it: Saved| it.born.is_some_and(|born| now < born + lamp.max_age());
        lamp.value(now).is_none()
            && listener.tie.is_some_and(|it| self.followed.ties[it].latest().any(is_young))
    }
}

impl Tie {
    fn new(streams: impl Iterator<Item = usize>) -> Self {
        let parts = streams.map(|stream| Part { stream, runs: VecDeque::new() }).collect();
        Self { parts, given: None }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.parts.iter().map(|it| it.stream));
    }

    /// The latest of each stream that has any.
    fn latest(&self) -> impl Iterator<Item = Saved> {
        self.parts.iter().filter_map(|it| Some(it.runs.back()?.1))
    }

    /// Takes one stream's value. If that completes a tick, gives them all, as old as the oldest. A value
    /// is as young as the last tick that still had it. A constant's stands for all earlier ticks, so it
    /// may be any way ahead.
    pub fn add(
        &mut self,
        stream: usize,
        saved: Saved,
        is_constant: bool,
    ) -> Option<Vec<(usize, Saved)>> {
        let runs = &mut self.parts.iter_mut().find(|it| it.stream == stream)?.runs;
        match runs.back_mut() {
            _ if is_constant => *runs = [(0, saved)].into(),
            Some((_, last)) if saved.tick + REPEATED < last.tick => {
                *runs = [(saved.tick, saved)].into()
            }
            Some((_, last)) if saved.tick <= last.tick => return None,
            Some((_, last)) if (saved.tick, saved.bits) == (last.tick + 1, last.bits) => {
                *last = saved
            }
            _ => runs.push_back((saved.tick, saved)),
        }
        runs.drain(..runs.len().saturating_sub(KEPT));
        let tick = self.parts.iter().map(|it| it.runs.back().map(|it| it.1.tick)).min()?;
        let tick = tick.filter(|_| tick != self.given)?;
        let of_tick = |Part { stream, runs }: &mut Part| {
            while runs.pop_front_if(|(_, last)| last.tick < tick).is_some() {}
            runs.front().filter(|it| it.0 <= tick).map(|it| (*stream, Saved { tick, ..it.1 }))
        };
        let mut all = self.parts.iter_mut().map(of_tick).collect::<Option<Vec<_>>>()?;
        let born = all.iter().map(|it| it.1.born).min()?;
        all.iter_mut().for_each(|it| it.1.born = born);
        self.given = Some(tick);
        Some(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    fn saved(tick: u64, bits: u64, born_ms: u64) -> Saved {
        Saved { tick, bits, born: Some(Duration::from_millis(born_ms)), lag_ms: 0 }
    }

    #[test]
    fn a_constant_stands_for_the_ticks_from_before_it_was_first_seen() {
        let mut tie = Tie::new(0..2);
        assert_eq!(tie.add(0, saved(9_000, 1, 500), true), None);
        let whole = vec![(0, saved(4, 1, 480)), (1, saved(4, 7, 480))];
        assert_eq!(tie.add(1, saved(4, 7, 480), false), Some(whole));
    }

    #[test]
    fn a_stream_that_is_ahead_gives_the_value_of_the_common_tick_and_ages_only_once_it_has_changed()
    {
        let mut tie = Tie::new(0..2);
        for tick in 0..1_000 {
            assert_eq!(tie.add(0, saved(tick, u64::from(tick >= 5), 20 * tick), false), None);
        }
        let whole =
            |tick, bits, born| Some(vec![(0, saved(tick, bits, born)), (1, saved(tick, 7, born))]);
        assert_eq!(tie.add(1, saved(4, 7, 19_000), false), whole(4, 0, 80));
        assert_eq!(tie.add(1, saved(5, 7, 19_020), false), whole(5, 1, 19_020));
        assert_eq!(tie.add(1, saved(4, 7, 19_000), false), None);
    }
}
