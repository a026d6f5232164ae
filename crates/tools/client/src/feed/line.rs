//! What a subscription knows of one of its signals.

use super::Sample;
use super::catch_up::Lease;
use super::cursor::{Place, State};
use super::slot::{Ending, Slot};
use crate::{Error, Signal};
use recorder::api::Pedigree;
use std::sync::Arc;
use std::time::Instant;
use trace::Kind;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub struct Line {
    pub signal: Signal,
    pub slot: Option<Arc<Slot>>,
    pub source: Source,
    /// Under which it got its slot.
    pub plan: u64,
    /// From this tick on, a type that does not go on from its own ends it.
    pub typed_from: u64,
    /// The next tick to gather, and the last stop that was gathered, if no value has followed.
    pub next: u64,
    pub stop: Option<u64>,
    /// Whether the last value that the client has seen is yet to be compared.
    pub uncompared: bool,
    pub moved: Instant,
    pub is_stalled: bool,
    /// As the client was last told.
    pub is_old: Option<bool>,
    pub is_named: bool,
    /// These three are of what has been given.
    pub place: Place,
    pub share: u32,
    pub last: Option<(Kind, u64, bool)>,
    seed: u64,
}

pub enum Source {
    Waiting,
    /// One that has been level with its slot, and falls behind all that the slot has, is too slow.
    Slot {
        was_level: bool,
    },
    Own(Arc<Lease>),
    Ended,
}

pub enum Placing {
    Done,
    Asking,
    Outage(String),
}

impl Line {
    pub fn new(signal: Signal, place: Place) -> Self {
        let uncompared = place.state == State::Seen;
        Self {
            seed: xxh3_64(signal.column.name.as_bytes()),
            signal,
            slot: None,
            source: Source::Waiting,
            plan: 0,
            typed_from: 0,
            next: place.next - u64::from(uncompared),
            stop: (place.state == State::Stopped).then_some(place.next),
            uncompared,
            moved: Instant::now(),
            is_stalled: false,
            is_old: None,
            is_named: false,
            place,
            share: 0,
            last: None,
        }
    }

    /// For one that is to begin at the latest tick. It ends if a change has dropped its signal meanwhile.
    pub fn place_at_latest(&mut self) -> Result<Placing, Error> {
        let Some(slot) = self.slot.clone() else {
            (self.source, self.place.state) = (Source::Ended, State::Stopped);
            return Ok(Placing::Done);
        };
        let ring = slot.ring();
        match (ring.latest, &ring.ending) {
            (Some(next), _) => {
                (self.next, self.place) = (next, Place { next, state: State::Unseen })
            }
            (None, Some(Ending::Failed(cause))) => return Err(Error::Relayed(cause.clone())),
            (None, _) => return Ok(ring.outage.clone().map_or(Placing::Asking, Placing::Outage)),
        }
        Ok(Placing::Done)
    }

    /// Returns whether the value differs from the last.
    pub fn note(&mut self, sample: &Sample, kind: &Kind, pedigree: Option<Pedigree>) -> bool {
        let total = pedigree.map_or(0, |it| it.sum.total.into());
        let words = [sample.tick, sample.bits, sample.is_substitute.into(), total];
        self.share =
            xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), self.seed) as u32;
        self.place = Place { next: sample.tick + 1, state: State::Seen };
        let now = (Some(sample.bits), sample.is_substitute);
        match &mut self.last {
            Some((then, bits, mark)) if then == kind => {
                (Some(std::mem::replace(bits, sample.bits)), std::mem::replace(mark, now.1)) != now
            }
            last => {
                let then = last.replace((kind.clone(), sample.bits, sample.is_substitute));
                then.map(|(then, bits, mark)| (then.convert(bits, kind), mark)) != Some(now)
            }
        }
    }
}
