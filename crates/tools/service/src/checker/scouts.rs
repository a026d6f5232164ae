//! Checks the columns that are ahead of the whole model's replay.
//!
//! Regions may be any number of ticks apart. A value is saved only after the inputs that it needs, so
//! the reference gives it also with all others unknown. Columns that end near each other form a *group*,
//! and each group has such a replay, which goes on from round to round. None is ever a checkpoint.

use super::findings::Sightings;
use crate::Error;
use client::replay::Replay;
use client::rows;
use client::timeline::{Timeline, Track};
use reference::{Interpreter, Step, Undefined, Value};
use std::ops::Range;

/// The most ticks between the ends of one group, which each round replays anew.
const SPREAD: u64 = 250;

#[derive(Default)]
pub struct Scouts {
    posts: Vec<Post>,
    /// The furthest end at the last round.
    most: u64,
    /// Each column's end when they last ran.
    checked: Vec<u64>,
}

/// The model's state before a tick, as far as some columns need it.
struct Post {
    tick: u64,
    state: Vec<Value>,
    serves: Vec<bool>,
}

impl Scouts {
    /// `tracks` has the inputs and then the streams. It leaves `replay` as it finds it.
    pub fn round(
        &mut self,
        timeline: &mut Timeline,
        replay: &mut Replay,
        tracks: &[Track],
        sightings: &mut Sightings,
    ) -> Result<(), Error> {
        let (tick, ends) = (replay.tick(), Vec::from_iter(tracks.iter().map(Track::end)));
        let most = std::mem::replace(&mut self.most, ends.iter().copied().fold(0, u64::max));
        // A replay that is never more than a round behind needs no help.
        if tick >= most || ends == self.checked {
            return Ok(());
        }
        let Replay { model, interpreter, .. } = replay;
        let own = interpreter.checkpoint(model, Vec::new());
        let own = own.ok_or(client::Error::UnknownState(tick))?;
        let whole = Post { tick, state: interpreter.state(), serves: vec![true; ends.len()] };
        let mut scout = Scout { timeline, interpreter, tracks, sightings };
        let mut posts = vec![whole];
        let outcome = groups(tick, &ends).into_iter().try_for_each(|group| {
            let serves = Vec::from_iter(ends.iter().map(|&end| end >= group.start));
            let is_fit = |post: &&Post| {
                post.tick <= group.start && post.serves.iter().zip(&serves).all(|it| it.0 >= it.1)
            };
            let fit = self.posts.iter().chain(&posts).filter(is_fit).max_by_key(|it| it.tick);
            let Post { tick, state, .. } = fit.expect("the whole model's replay serves all");
            scout.interpreter.set_tick(*tick);
            scout.interpreter.set_state(state);
            if scout.run(*tick..group.start, &serves)? {
                posts.push(Post { tick: group.start, state: scout.interpreter.state(), serves });
            }
            scout.run(group, &[]).map(drop)
        });
        interpreter.set_tick(tick);
        interpreter.restore(&own);
        outcome?;
        (self.posts, self.checked) = (posts, ends);
        Ok(())
    }
}

/// From the least end of each group to its greatest. The first begins at `tick`.
fn groups(tick: u64, ends: &[u64]) -> Vec<Range<u64>> {
    let mut groups = Vec::from_iter(Some(tick..tick));
    for &end in std::collections::BTreeSet::from_iter(ends).range::<&u64, _>(&tick..).copied() {
        match groups.last_mut().filter(|group| end <= group.start + SPREAD) {
            Some(group) => group.end = end,
            None => groups.push(end..end),
        }
    }
    groups
}

struct Scout<'a, 'c> {
    timeline: &'a mut Timeline<'c>,
    interpreter: &'a mut Interpreter,
    tracks: &'a [Track],
    sightings: &'a mut Sightings,
}

impl Scout<'_, '_> {
    /// Whether it knew each saved value of the columns that it `serves`. A value that needs an input of
    /// an earlier group is unknown, and may stay so in every state that follows.
    fn run(&mut self, ticks: Range<u64>, serves: &[bool]) -> Result<bool, Error> {
        let (inputs, mut knows_all) = (self.timeline.cluster.manifest.inputs.len(), true);
        rows::for_each::<Error>(self.timeline, self.tracks, ticks, false, |row| {
            let (latched, saved) = row.values.split_at(inputs);
            let step = self.interpreter.step(latched);
            let is_known = |stream: usize| step.outputs[stream] != Err(Undefined::Unknown);
            let mut served = serves.iter().skip(inputs).zip(saved).enumerate();
            knows_all &=
                served.all(|(it, (&serves, saved))| !serves || saved.is_none() || is_known(it));
            let wrong = crate::ends::wrong(saved, &step).filter(|&stream| is_known(stream));
            // A post's undefined values have lost their causes, so those are left to the whole replay.
            let broken =
                Vec::from_iter(step.unmet.iter().filter(|it| it.undefined.is_none()).copied());
            self.sightings.note(row.tick, &Step { unmet: &broken, ..step }, wrong);
            Ok(())
        })?;
        Ok(knows_all)
    }
}
