//! A replay that goes on past the end of the shortest column, for the regions that are further.

use crate::Error;
use crate::ends::Ends;
use client::replay::Replay;
use client::rows::{self, Row};
use client::timeline::Timeline;
use reference::Value;

pub struct Sweep {
    pub replay: Replay,
    /// What each input holds before the replay's next tick, or before its own end.
    pub held: Vec<Option<u64>>,
    /// For each input whose end it has passed, where that was.
    passed: Vec<Option<u64>>,
}

impl Sweep {
    /// Before a tick that no input falls short of.
    pub fn at(timeline: &mut Timeline, tick: u64) -> Result<Self, Error> {
        let cluster = timeline.cluster;
        let mut replay = Replay::at(timeline, &cluster.editions()?, cluster.edition().0, tick)?;
        replay.advance(timeline, tick)?;
        let held = replay.checkpoint(timeline)?.held;
        Ok(Self { passed: vec![None; held.len()], held, replay })
    }

    /// Whether no input has gone on since this passed its end.
    pub fn agrees_with(&self, ends: &Ends) -> bool {
        self.passed
            .iter()
            .zip(&ends.inputs)
            .all(|(passed, it)| passed.is_none_or(|end| end == it.end()))
    }

    /// Runs up to `to`, and compares each value that is saved. `visit` hears of
    /// each tick's inputs and outputs, and sees the replay after it.
    pub fn run(
        &mut self,
        (timeline, ends): (&mut Timeline, &Ends),
        to: u64,
        mut visit: impl FnMut(u64, &[Option<u64>], &[Value], &Replay) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let field = &timeline.cluster.settings.field;
        let is_field = Vec::from_iter(ends.inputs.iter().map(|it| field.is_field(&it.column.name)));
        let (tracks, mut outputs) = (Vec::from_iter(ends.all().cloned()), Vec::new());
        let ticks = self.replay.tick()..to;
        rows::for_each(
            timeline,
            &tracks,
            ticks,
            true,
            |Row { tick, values, substitutes, .. }| {
                let (latched, saved) = values.split_at(ends.inputs.len());
                let step = self.replay.step(latched);
                ends.compare(tick, saved, &step)?;
                step.outputs.clone_into(&mut outputs);
                for (input, held) in self.held.iter_mut().enumerate() {
                    let is_kept = substitutes[input].is_none() || is_field[input];
                    *held = latched[input].filter(|_| is_kept).or(*held);
                    if latched[input].is_none() {
                        self.passed[input].get_or_insert(tick);
                    }
                }
                visit(tick, latched, &outputs, &self.replay)
            },
        )
    }
}
