//! The model's whole state at every so many ticks, so that a replay need not begin at tick 0.
//!
//! They are in the first zone's volumes. They follow from the inputs, so a missing one only costs time.
//! The exception is the *base*: the one at the floor, of which each zone has a copy. Where regions have changed
//! at different ticks, several models run at one tick, and the base has the state of each.
//!
//! A checkpoint counts only with an [`Endorsement`], its own or a later checkpoint's.

use super::Replay;
use crate::timeline::Timeline;
use crate::{Error, at_once};
use deploy::events::Finding;
use deploy::past::{Base, FirstState};
use reference::Checkpoint;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::collections::BTreeMap;
use volumes::{Name, Volume};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A minute.
pub const INTERVAL: u64 = 3_000;
/// The most ticks that are replayed for one step of the floor.
const STRIDE: u64 = 10 * INTERVAL;

/// Which checkpoints of an ended plan count.
#[derive(Clone, Copy, PartialEq)]
pub enum Trust {
    Endorsed,
    /// Also those of releases up to 0.5.0, unless a later checkpoint says that they are wrong.
    OneWord,
}

/// A checkpoint as a volume has it.
#[derive(Default, Serialize, Deserialize)]
pub struct Envelope {
    pub state: Vec<u8>,
    /// For each zone, the number and the name of a volume with all its inputs before the
    /// checkpoint. Only a history that has those volumes has this state.
    pub rests_on: Vec<(u64, Name)>,
    /// Up to its tick.
    pub findings: Vec<Finding>,
    /// It is stored after the rest, and not in a base.
    #[serde(skip)]
    pub endorsement: Option<Endorsement>,
}

/// The word of a second host, which has worked out the same state. Releases up to 0.5.0 stored none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Endorsement {
    pub digest: u64,
    /// The chain's checkpoints below this tick that have no endorsement were worked out again, and are right.
    pub sound_below: u64,
}

impl Endorsement {
    pub fn digest(tick: u64, state: &[u8]) -> u64 {
        xxh3_64_with_seed(state, tick)
    }
}

impl Envelope {
    /// They end in a checksum, since only one recorder handles them before their volume has a hash.
    pub fn bytes(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a vector has room");
        if let Some(endorsement) = &self.endorsement {
            bytes = postcard::to_extend(endorsement, bytes).expect("a vector has room");
        }
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// A base that rests on no volume, for a history that begins anew at a tick which has only one model.
    pub fn into_base(self, tick: u64) -> Volume {
        Found::settled(tick, self.state, self.findings).base()
    }

    /// Earlier releases wrote no checksum.
    fn read(bytes: &[u8]) -> Option<Self> {
        let (envelope, rest) = postcard::take_from_bytes(bytes).ok()?;
        let Some((endorsement, checksum)) = rest.split_last_chunk() else {
            return rest.is_empty().then_some(envelope);
        };
        let expected = xxh3_64(&bytes[..bytes.len() - checksum.len()]).to_le_bytes();
        let endorsement = postcard::from_bytes(endorsement).ok();
        (*checksum == expected).then_some(Self { endorsement, ..envelope })
    }
}

/// A checkpoint, as a base has it.
#[derive(Serialize, Deserialize)]
pub struct Found {
    pub tick: u64,
    /// The plan on whose volumes it rests, or 0 if it is settled.
    pub plan: u64,
    pub envelope: Envelope,
    /// Only in a base: by edition, the state of each earlier model that some region still runs at this tick.
    earlier: BTreeMap<usize, Vec<u8>>,
}

impl Found {
    fn new(tick: u64, plan: u64, envelope: Envelope) -> Self {
        Self { tick, plan, envelope, earlier: BTreeMap::new() }
    }

    /// One that was stored with a whole chapter.
    fn settled(tick: u64, state: Vec<u8>, findings: Vec<Finding>) -> Self {
        Self::new(tick, 0, Envelope { state, findings, ..Envelope::default() })
    }

    fn base(&self) -> Volume {
        Volume::base(self.tick, &postcard::to_stdvec(self).expect("a vector has room"))
    }

    fn of_base(timeline: &Timeline, Base { name, zone }: Base) -> Result<Self, Error> {
        let (_, bytes) =
            timeline.libraries.of(zone).sources().volume(name)?.files().pop_first().unzip();
        // A base has no format's number.
        let found = bytes.and_then(|bytes| deploy::stored::decode_earlier(&bytes).ok());
        Ok(found.ok_or(volumes::Error::Lost(name))?)
    }
}

/// An edition's last checkpoint that is neither after `tick` nor below the floor.
pub fn latest(
    timeline: &mut Timeline,
    edition: usize,
    tick: u64,
    trust: Trust,
) -> Result<Option<Found>, Error> {
    let (cluster, base) = (timeline.cluster, timeline.base()?);
    let floor = Base::floor(base);
    if tick < floor {
        return Err(Error::Dropped { wanted: tick, floor });
    }
    if cluster.has_logs() && edition == cluster.edition().0 {
        let heads = heads(timeline, cluster.manifest.run)?;
        if let Some((tick, envelope)) = in_chains(timeline, &heads, floor..=tick, Trust::Endorsed) {
            return Ok(Some(Found::new(tick, cluster.manifest.run, envelope)));
        }
    }
    let mut chapters = cluster.past.chapters.iter().rev().filter(|it| it.edition == edition);
    let found = chapters.find_map(|chapter| {
        let is_borne_out = chapter.closing.is_some() && !cluster.is_backed_up_at(chapter);
        let closing =
            chapter.closing.clone().filter(|it| is_borne_out && (floor..=tick).contains(&it.0));
        closing.map(|(tick, state)| Found::settled(tick, state, Vec::new())).or_else(|| {
            let heads = Vec::from_iter(chapter.heads.iter().copied().map(Some));
            // The chain of a salvaged chapter may go on into ticks that were given up.
            let last = chapter.closing.as_ref().map_or(tick, |closing| closing.0.min(tick));
            let (tick, found) = in_chains(timeline, &heads, floor..=last, trust)?;
            Some(Found::settled(tick, found.state, found.findings))
        })
    });
    let from = cluster.past.editions.get(edition).map_or(0, |it| it.from);
    match (found, base) {
        (Some(found), _) => Ok(Some(found)),
        (None, Some(base)) if from < floor => {
            let mut found = read_base(timeline, base)?;
            if cluster.past.editions.get(edition + 1).is_some_and(|next| next.from <= floor) {
                let state =
                    found.earlier.remove(&edition).ok_or(Error::Dropped { wanted: from, floor })?;
                found = Found::settled(floor, state, Vec::new());
            }
            Ok(Some(found))
        }
        (None, _) => Ok(None),
    }
}

/// The base for the latest floor that is not after `tick`, unless that is no later than the present one.
pub fn base_before(timeline: &mut Timeline, tick: u64) -> Result<Option<Volume>, Error> {
    let (floor, editions) = (timeline.ask_floor()?, &timeline.cluster.past.editions);
    if tick <= floor {
        return Ok(None);
    }
    let edition = editions.iter().rposition(|it| it.from <= tick).unwrap_or(0);
    let first = || match editions.get(edition).map(|it| (it.from, &it.state))? {
        (
            from,
            FirstState::Carried(state)
            | FirstState::ByRegion(state, _)
            | FirstState::ByRegionFrom(state, ..),
        ) => Some(Found::settled(from, state.clone(), Vec::new())),
        _ => None,
    };
    // A salvage may have no other state left.
    let trust = if timeline.cluster.salvage.is_some() { Trust::OneWord } else { Trust::Endorsed };
    let found = latest(timeline, edition, tick, trust)?.or_else(first);
    let from = found.as_ref().map_or(editions.get(edition).map_or(0, |it| it.from), |it| it.tick);
    let found = worked_out_again(timeline, edition, from..=tick.min(from + STRIDE))?.or(found);
    let Some(mut found) = found.filter(|it| it.tick > floor) else { return Ok(None) };
    // A salvage may have no tick of an input after the base, and must not take a pulse for what that input holds.
    let ends = timeline.ends_of_pulses(found.tick)?;
    if !ends.is_empty() {
        let model = timeline.cluster.editions()?[edition].model.load()?.with_properties();
        let unreadable = |cause| Error::FirstState { tick: found.tick, cause };
        let mut state =
            Checkpoint::from_bytes(&found.envelope.state, &model).map_err(unreadable)?;
        for (input, held) in model.inputs().iter().zip(&mut state.held) {
            *held = ends.get(&input.name).copied().or(*held);
        }
        found.envelope.state = state.to_bytes(&model);
    }
    for number in timeline.cluster.past.first_edition_at(found.tick)..edition {
        let mut replay = Replay::with_properties(timeline, editions, number, found.tick)?;
        replay.advance(timeline, found.tick)?;
        found.earlier.insert(number, replay.partial_checkpoint(timeline)?.to_bytes(&replay.model));
    }
    Ok(Some(found.base()))
}

/// An ended plan's last checkpoint after the first of these ticks, with the state that its inputs give in place of
/// its own. So the floor moves through a plan whose checkpoints do not count.
fn worked_out_again(
    timeline: &mut Timeline,
    edition: usize,
    ticks: std::ops::RangeInclusive<u64>,
) -> Result<Option<Found>, Error> {
    let (from, to) = ticks.into_inner();
    let found = latest(timeline, edition, to, Trust::OneWord)?;
    let Some(mut found) = found.filter(|it| it.tick > from && it.plan == 0) else {
        return Ok(None);
    };
    let editions = &timeline.cluster.past.editions;
    let mut replay = Replay::with_properties(timeline, editions, edition, from)?;
    match replay.advance(timeline, found.tick) {
        // The floor then waits for the end of that plan.
        Err(Error::Volume(volumes::Error::Lost(_))) => return Ok(None),
        outcome => outcome?,
    }
    found.envelope.state = replay.partial_checkpoint(timeline)?.to_bytes(&replay.model);
    Ok(Some(found))
}

/// A base as it is, but resting on no volume, for a history that begins anew at its floor, and has `forgotten` so many
/// of its first models.
pub fn settled_base(timeline: &Timeline, base: Base, forgotten: usize) -> Result<Volume, Error> {
    let Found { tick, envelope, earlier, .. } = Found::of_base(timeline, base)?;
    let renumber = |(number, state): (usize, _)| Some((number.checked_sub(forgotten)?, state));
    let earlier = earlier.into_iter().filter_map(renumber).collect();
    Ok(Found { earlier, ..Found::settled(tick, envelope.state, envelope.findings) }.base())
}

/// A zone that has never taken a floor so late may have been put back to before it.
fn read_base(timeline: &mut Timeline, base @ Base { name, .. }: Base) -> Result<Found, Error> {
    let found = Found::of_base(timeline, base)?;
    let heads = heads(timeline, found.plan)?;
    let libraries = &*timeline.libraries;
    let has_floor =
        |zone, head| libraries.of(zone).head(head).is_ok_and(|head| head.floor() >= name.reach);
    if !is_founded(timeline, &heads, &found.envelope, has_floor) {
        return Err(Error::ForeignBase(name.reach));
    }
    Ok(found)
}

/// Those of a plan's chains, by zone.
fn heads(timeline: &mut Timeline, plan: u64) -> Result<Vec<Option<Name>>, Error> {
    let cluster = timeline.cluster;
    if cluster.has_logs() && plan == cluster.manifest.run {
        return Ok(timeline.archive.standings()?.into_iter().map(|it| it.head).collect());
    }
    let chapter = cluster.past.chapters.iter().find(|it| it.plan == plan);
    Ok(chapter.iter().flat_map(|it| &it.heads).copied().map(Some).collect())
}

/// Whether each zone's chain has the volume on which a checkpoint rests, or `is_exempt`.
fn is_founded(
    timeline: &Timeline,
    heads: &[Option<Name>],
    envelope: &Envelope,
    is_exempt: impl Fn(u32, Name) -> bool + Sync,
) -> bool {
    let libraries = &*timeline.libraries;
    let is_there = at_once((0..).zip(&envelope.rests_on), |(zone, &(number, name))| {
        heads.get(zone as usize).copied().flatten().is_some_and(|head| {
            is_exempt(zone, head)
                || libraries.of(zone).numbered(head, number).ok() == Some(Some(name))
        })
    });
    !is_there.contains(&false)
}

/// The present plan's last checkpoint that is not after `tick`, whether or not it counts.
pub fn last_stored(timeline: &mut Timeline, tick: u64) -> Result<Option<(u64, Envelope)>, Error> {
    let Some(head) = timeline.archive.standings_of(0..1)?[0].head else { return Ok(None) };
    Ok(stored(timeline, head, timeline.floor()..=tick).next())
}

/// The checkpoints of a chain that can be read, latest first.
fn stored(
    timeline: &Timeline,
    head: Name,
    ticks: std::ops::RangeInclusive<u64>,
) -> impl Iterator<Item = (u64, Envelope)> {
    let (library, floor, mut next) = (timeline.libraries.of(0), *ticks.start(), Some(*ticks.end()));
    let all = std::iter::from_fn(move || {
        let (tick, bytes) = library.checkpoint(head, next?).ok()?.filter(|it| it.0 >= floor)?;
        next = tick.checked_sub(1);
        Some((tick, bytes))
    });
    all.filter_map(|(tick, bytes)| Some((tick, Envelope::read(&bytes)?)))
}

/// `heads` goes by zone.
fn in_chains(
    timeline: &Timeline,
    heads: &[Option<Name>],
    ticks: std::ops::RangeInclusive<u64>,
    trust: Trust,
) -> Option<(u64, Envelope)> {
    let (head, floor) = ((*heads.first()?)?, *ticks.start());
    let last_word =
        LazyCell::new(|| stored(timeline, head, floor..=head.reach).next()?.1.endorsement);
    stored(timeline, head, ticks).find(|(tick, envelope)| {
        let counts = match envelope.endorsement {
            Some(own) => own.digest == Endorsement::digest(*tick, &envelope.state),
            None => last_word.map_or(trust == Trust::OneWord, |it| *tick < it.sound_below),
        };
        counts && is_founded(timeline, heads, envelope, |_, _| false)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_in_which_a_recorder_has_flipped_any_bit_is_passed_over() {
        let envelope = Envelope { state: vec![7; 40], ..Envelope::default() };
        for sound in [envelope.bytes(), postcard::to_stdvec(&envelope).unwrap()] {
            assert_eq!(Envelope::read(&sound).unwrap().state, envelope.state);
        }
        for bit in 0..8 * envelope.bytes().len() {
            let mut bytes = envelope.bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(Envelope::read(&bytes).is_none(), "bit {bit}");
        }
    }
}
