//! Evaluates the new model's properties on the state that is carried into it.

use super::is_gone;
use super::present::are_set;
use crate::Error;
use carry::Carry;
use client::replay::Replay;
use client::timeline::Timeline;
use deploy::Cluster;
use reference::{Before, Checkpoint, StartJudge, Verdict};

pub(super) struct Judge {
    start: StartJudge,
    /// The old model with its properties, if the new model's properties or assumptions need it.
    old: Option<Replay>,
    /// That of the state which was last judged.
    tick: u64,
}

impl Judge {
    /// There is none for a model with no properties and no assertions.
    pub fn new(model: &lustre::Model) -> Result<Option<Self>, Error> {
        let start = StartJudge::new(model).map_err(client::Error::from)?;
        Ok(start.has_claims().then_some(Self { start, old: None, tick: 0 }))
    }

    pub fn has_property_state(&self) -> bool {
        self.start.has_property_state()
    }

    pub fn needs_old_model(&self) -> bool {
        self.start.needs_old_model()
    }

    /// Gives the old model, once it is before `tick`, the state that `compose` makes of it. The next
    /// [check](Self::check) goes by that, and it must then [forget](Self::forget).
    pub fn compose(
        &mut self,
        (timeline, tick): (&mut Timeline, u64),
        compose: impl FnOnce(&mut Replay, &mut Timeline) -> Result<Checkpoint, client::Error>,
    ) -> Result<(), Error> {
        self.follow(timeline, tick)?;
        if let Some(old) = &mut self.old {
            let state = compose(old, timeline)?;
            old.interpreter.confine([]);
            old.interpreter.restore(&state);
        }
        Ok(())
    }

    /// For a new era, which may have another history.
    pub fn forget(&mut self) {
        self.old = None;
    }

    /// Replays up to `tick`, so that little is left for [`Self::check`].
    pub fn follow(&mut self, timeline: &mut Timeline, tick: u64) -> Result<(), Error> {
        if self.old.as_ref().is_some_and(|it| it.tick() == tick) {
            return Ok(());
        }
        match self.old.as_mut().map(|it| it.advance(timeline, tick).map_err(Error::from)) {
            Some(Err(error)) if is_gone(&error) => {}
            None if self.start.needs_old_model() => {}
            outcome => return outcome.unwrap_or(Ok(())),
        }
        self.old = Some(Replay::with_properties_before(timeline, tick)?);
        Ok(())
    }

    /// Refuses `carried`, which comes from the old state `last`, if it breaks a property from `tick` on. Otherwise
    /// gives what was not evaluated, and the broken assumptions for which the change is not to blame.
    pub fn check(
        &mut self,
        timeline: &mut Timeline,
        (carry, last): (&Carry, &Checkpoint),
        carried: &Checkpoint,
        tick: u64,
    ) -> Result<Vec<Verdict>, Error> {
        self.follow(timeline, tick)?;
        let inherit = &|old: &_, new: &mut _| carry.inherit_history(old, new);
        let reworded = &|| carry.reworded_assertions();
        let before = self.old.as_mut().map(|Replay { model, interpreter, .. }| Before {
            model,
            interpreter,
            inputs: last.last_inputs.as_ref().unwrap_or(&last.held),
            inherit,
            reworded,
        });
        let inputs = carry.last_inputs(last, carried, &are_set(timeline.cluster));
        let judgement = self.start.judge(carried, tick, &inputs, before);
        self.tick = tick;
        match judgement.objections.is_empty() {
            true => Ok(judgement.warnings),
            false => Err(Error::BreaksProperties(judgement.objections)),
        }
    }

    /// After a [check](Self::check) of the same states, refuses a breach that comes much later. That takes too long for
    /// the gap.
    pub fn check_far_ahead(
        &mut self,
        cluster: &Cluster,
        (carry, last): (&Carry, &Checkpoint),
        carried: &Checkpoint,
    ) -> Result<(), Error> {
        let inputs = carry.last_inputs(last, carried, &are_set(cluster));
        let breaches = self.start.late_breaches(self.tick, &inputs);
        if breaches.is_empty() { Ok(()) } else { Err(Error::BreaksProperties(breaches)) }
    }

    /// The state that was last judged, as it is stored, if the properties have memories to add to it.
    pub fn state_with_properties(&self) -> Option<Vec<u8>> {
        self.start.state_with_properties()
    }

    pub fn prover_text(&self) -> Option<(u64, Result<String, lustre::Error>)> {
        self.start.has_properties().then(|| (self.tick, self.start.prover_text()))
    }
}
