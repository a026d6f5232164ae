//! How far each of the present model's columns is committed, and replaying up to there.

use crate::Error;
use client::replay::{INTERVAL, Replay};
use client::rows;
use client::timeline::{Timeline, Track};
use deploy::Cluster;
use flatten::Begins;
use reference::{Step, Undefined};
use std::collections::BTreeMap;
use std::sync::OnceLock;
use volumes::{Column, Head};

/// An input that is at most so many ticks behind the streams is taken to be keeping up.
pub const LAG: u64 = 25;

pub struct Ends {
    pub inputs: Vec<Track>,
    pub streams: Vec<Track>,
    /// None if a wrong value is an error. Otherwise it gets the first.
    passed: Option<OnceLock<WrongValue>>,
    /// The inputs that it does not wait for, each with its end.
    idle: BTreeMap<usize, u64>,
}

/// A saved value that is not the reference's.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{stream} at tick {tick} differs from the reference")]
pub struct WrongValue {
    pub stream: String,
    pub tick: u64,
}

impl Ends {
    pub fn ask(timeline: &mut Timeline) -> Result<Self, Error> {
        let mut both = timeline.both()?;
        both.iter_mut().for_each(|it| timeline.confine(it, timeline.cluster.edition().0));
        let [inputs, streams] = both;
        Ok(Self { inputs, streams, passed: None, idle: BTreeMap::new() })
    }

    /// Whether its comparisons go on after a wrong value. A replay's state is right all the same.
    pub fn passing_wrong_values(self, passes: bool) -> Self {
        Self { passed: passes.then(|| self.passed.unwrap_or_default()), ..self }
    }

    /// A replay takes these inputs to be unknown from these ticks on, so they must not move again.
    pub fn without(self, idle: BTreeMap<usize, u64>) -> Self {
        Self { idle, ..self }
    }

    /// The first that it has passed.
    pub fn wrong_value(&self) -> Option<&WrongValue> {
        self.passed.as_ref()?.get()
    }

    pub fn refresh(&mut self, timeline: &mut Timeline) -> Result<(), Error> {
        timeline.refresh(self.inputs.iter_mut().chain(&mut self.streams))?;
        match self.idle.iter().find(|&(&input, &end)| self.inputs[input].end() != end) {
            Some((&input, _)) => Err(Error::Woken(self.inputs[input].column.name.clone())),
            None => Ok(()),
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Track> {
        self.inputs.iter().chain(&self.streams)
    }

    pub fn of(&self, column: Column) -> &Track {
        match column {
            Column::Input(input) => &self.inputs[input as usize],
            Column::Output(output) => &self.streams[output as usize],
        }
    }

    pub fn is_idle(&self, input: usize) -> bool {
        self.idle.contains_key(&input)
    }

    /// The columns that are not idle.
    pub fn awaited(&self) -> impl Iterator<Item = &Track> {
        self.all().enumerate().filter(|it| !self.idle.contains_key(&it.0)).map(|it| it.1)
    }

    /// The one of those that has come least far, and has not stopped.
    pub fn last(&self) -> Option<&Track> {
        self.awaited().filter(|it| it.stop().is_none()).min_by_key(|it| it.end())
    }

    /// The one that lacks the most ticks below its own of these, and how many, unless none lacks any.
    pub fn furthest_from(&self, ends: &[u64]) -> Option<(&Track, u64)> {
        let awaited = self.all().zip(ends).enumerate().filter(|it| !self.idle.contains_key(&it.0));
        let lacking = awaited.map(|(_, (track, end))| (track, end.saturating_sub(track.end())));
        lacking.filter(|it| it.0.stop().is_none() && it.1 > 0).min_by_key(|it| !it.1)
    }

    /// The ticks below this are committed in every column that is neither idle nor has stopped.
    pub fn least(&self) -> u64 {
        self.last().map_or_else(|| self.most(), Track::end)
    }

    /// The same as [`Self::least`], but for inputs that the streams have left behind.
    pub fn least_of_streams(&self) -> u64 {
        let [inputs, streams] = [&self.inputs, &self.streams]
            .map(|all| Vec::from_iter(all.iter().filter(|it| it.stop().is_none())));
        least_of_streams(&inputs, &streams).unwrap_or_else(|| self.most())
    }

    pub fn most(&self) -> u64 {
        self.all().map(Track::end).max().unwrap_or(0)
    }

    pub fn tally(&self) -> u64 {
        protocol::tally(self.all().map(|it| (it.end(), it.stop().is_some())))
    }

    /// How each memory begins, for a new plan of the present model that goes on from these ends.
    pub fn begins(&self, cluster: &Cluster, model: &lustre::Model) -> Vec<Begins> {
        let has_run = self.all().all(|it| it.end() > cluster.past.first_tick_of(&it.column.name));
        let memories = model.memory_offsets().concat().pop().unwrap_or(0) as usize;
        vec![if has_run { Begins::Running } else { Begins::Carried }; memories]
    }

    /// Whether a chain has all that these columns of its zone have.
    pub fn are_in(&self, head: &Head) -> bool {
        head.extents().all(|it| it.next >= self.of(it.column).end())
    }

    /// Runs a replay up to `to`. `visit` hears each tick, with its saved values and the step.
    pub fn replay(
        &self,
        timeline: &mut Timeline,
        replay: &mut Replay,
        to: u64,
        mut visit: impl FnMut(u64, &[Option<u64>], Step) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if replay.tick() >= to {
            return Ok(());
        }
        let tracks = Vec::from_iter(self.all().map(|it| it.since(replay.tick())));
        rows::for_each(timeline, &tracks, replay.tick()..to, false, |row| {
            let (latched, saved) = row.values.split_at(self.inputs.len());
            visit(row.tick, saved, replay.step(latched))
        })
    }

    /// Runs a replay up to `to`, and compares each value that is saved.
    pub fn follow(
        &self,
        timeline: &mut Timeline,
        replay: &mut Replay,
        to: u64,
    ) -> Result<(), Error> {
        self.replay(timeline, replay, to, |tick, saved, step| self.compare(tick, saved, &step))
    }

    /// The same for a replay that serves only some streams, and may pass the ends of the others.
    pub fn follow_some(
        &self,
        (timeline, replay): (&mut Timeline, &mut Replay),
        to: u64,
        serves: impl Fn(usize) -> bool,
    ) -> Result<(), Error> {
        let mut own = Vec::new();
        self.replay(timeline, replay, to, |tick, saved, step| {
            own.clear();
            own.extend(saved.iter().enumerate().map(|(at, it)| it.filter(|_| serves(at))));
            self.compare(tick, &own, &step)
        })
    }

    /// Runs a replay on past the last column, and compares the values of the regions that are ahead.
    pub fn look_ahead(
        &self,
        timeline: &mut Timeline,
        replay: &mut Replay,
        to: u64,
    ) -> Result<(), Error> {
        self.replay(timeline, replay, to, |tick, saved, step| {
            match self.compare(tick, saved, &step) {
                // One zone may have told of a stream's last tick, and another not yet of that tick's inputs.
                Err(Error::Unfounded { .. }) => Ok(()),
                outcome => outcome,
            }
        })
    }

    pub fn compare(&self, tick: u64, saved: &[Option<u64>], step: &Step) -> Result<(), Error> {
        for stream in wrong(saved, step) {
            let is_unfounded = step.outputs[stream] == Err(Undefined::Unknown);
            let stream = || self.streams[stream].column.name.clone();
            match &self.passed {
                _ if is_unfounded => return Err(Error::Unfounded { stream: stream(), tick }),
                Some(first) => _ = first.get_or_init(|| WrongValue { stream: stream(), tick }),
                None => return Err(Error::Differs(WrongValue { stream: stream(), tick })),
            }
        }
        Ok(())
    }
}

/// The least end of these columns, but for inputs that the streams have left behind.
pub fn least_of_streams(inputs: &[&Track], streams: &[&Track]) -> Option<u64> {
    let streams = streams.iter().map(|it| it.end()).min();
    let inputs = inputs.iter().map(|it| it.end()).filter(|it| Some(it + LAG) >= streams);
    inputs.chain(streams).min()
}

/// The streams whose saved values are not the reference's.
pub fn wrong<'a>(saved: &'a [Option<u64>], step: &'a Step) -> impl Iterator<Item = usize> + 'a {
    let pairs = saved.iter().zip(step.outputs).enumerate();
    pairs.filter(|(_, (saved, output))| saved.is_some_and(|it| Ok(it) != **output)).map(|it| it.0)
}

/// The first tick after this one at which a checkpoint is due.
pub fn next_checkpoint(tick: u64) -> u64 {
    (tick + 1).next_multiple_of(INTERVAL)
}
