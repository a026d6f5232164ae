//! The reference, run on the committed inputs from the last checkpoint before any tick.

mod by_name;
mod checkpoints;
mod memory_ticks;

pub use checkpoints::{Endorsement, Envelope, INTERVAL, base_before, last_stored, settled_base};
pub use memory_ticks::ticks_of_memories;

use crate::timeline::{Side, Timeline, Track};
use crate::{Detail, Error, rows};
use checkpoints::{Found, Trust};
use deploy::InputMode;
use deploy::events::Finding;
use deploy::past::{Edition, FirstState};
use lustre::Model;
use reference::{Checkpoint, Interpreter, Step};

pub struct Replay {
    pub model: Model,
    pub interpreter: Interpreter,
    /// The model's number, if the history has it.
    edition: Option<usize>,
    /// Whether a property's memory reads regions that left this model, or took it up, at different ticks.
    is_torn: bool,
    /// The next tick to run.
    tick: u64,
    /// A tick, and what each input held before it.
    held: (u64, Vec<Option<u64>>),
    /// What had been found before the checkpoint from which it began, if that is the present plan's.
    pub findings: Vec<Finding>,
    /// The same if it is an earlier plan's.
    pub earlier_findings: Vec<Finding>,
}

impl Replay {
    /// Before `tick`, in this state or else the initial one. Each step gives the variables of `show`, or
    /// else the outputs.
    pub fn new(
        model: Model,
        show: Option<&[usize]>,
        tick: u64,
        state: Option<Checkpoint>,
    ) -> Result<Self, Error> {
        let interpreter = match show {
            Some(variables) => Interpreter::showing(variables, &model)?,
            None => Interpreter::new(&model)?,
        };
        let held = (tick, vec![None; model.inputs().len()]);
        let (findings, earlier_findings) = Default::default();
        let mut replay = Self {
            model,
            interpreter,
            edition: None,
            is_torn: false,
            tick,
            held,
            findings,
            earlier_findings,
        };
        state.iter().for_each(|state| replay.jump(tick, state));
        Ok(replay)
    }

    /// The same for an edition, whose regions each run only from their own first ticks to their own last.
    fn of_edition(
        editions: &[Edition],
        (number, model): (usize, Model),
        show: Option<&[usize]>,
        (tick, state): (u64, Option<Checkpoint>),
    ) -> Result<Self, Error> {
        let (ticks, is_torn) = memory_ticks::read(editions, number, &model)?;
        let mut replay =
            Self { edition: Some(number), is_torn, ..Self::new(model, show, tick, None)? };
        replay.interpreter.confine(ticks);
        state.iter().for_each(|state| replay.jump(tick, state));
        Ok(replay)
    }

    /// At the last checkpoint of an edition that is not after `tick`.
    pub fn at(
        timeline: &mut Timeline,
        editions: &[Edition],
        number: usize,
        tick: u64,
    ) -> Result<Self, Error> {
        Self::showing(timeline, editions, (number, editions[number].model.load()?), None, tick)
    }

    /// The same for the edition's model [with its properties](Model::with_properties).
    pub fn with_properties(
        timeline: &mut Timeline,
        editions: &[Edition],
        number: usize,
        tick: u64,
    ) -> Result<Self, Error> {
        Self::with_history(timeline, editions, number, (tick, Trust::Endorsed))
    }

    fn with_history(
        timeline: &mut Timeline,
        editions: &[Edition],
        number: usize,
        start: (u64, Trust),
    ) -> Result<Self, Error> {
        let model = editions[number].model.load()?.with_properties();
        let mut replay = Self::trusting(timeline, editions, (number, model), None, start)?;
        match replay.recover_history(timeline, editions, number) {
            Err(error @ Error::Unavailable { .. }) => Err(error),
            // If those ticks have been dropped or lost, the properties are listed as not evaluated.
            _ => Ok(replay),
        }
    }

    /// The present model with its properties, just before `tick`.
    pub fn with_properties_before(timeline: &mut Timeline, tick: u64) -> Result<Self, Error> {
        let (editions, number) = (timeline.cluster.editions()?, timeline.cluster.edition().0);
        let mut replay = Self::with_properties(timeline, &editions, number, tick)?;
        replay.advance(timeline, tick).map(|()| replay)
    }

    /// The states with which a plan ends and a model begins lack the properties' own memories. This works them
    /// out from the checker's last checkpoint before.
    fn recover_history(
        &mut self,
        timeline: &mut Timeline,
        editions: &[Edition],
        number: usize,
    ) -> Result<(), Error> {
        let mut closings = timeline.cluster.past.chapters.iter().flat_map(|it| &it.closing);
        let (edition, before) = match self.tick {
            tick if !self.interpreter.lacks_history() || tick <= timeline.ask_floor()? => {
                return Ok(());
            }
            tick if tick == editions[number].from && number > 0 => (number - 1, tick),
            tick if closings.any(|it| it.0 == tick) => (number, tick - 1),
            _ => return Ok(()),
        };
        // No controller gets these memories, and their only other source is a replay of all earlier plans.
        let mut earlier =
            Self::with_history(timeline, editions, edition, (before, Trust::OneWord))?;
        let end = if edition < number { editions[number].whole_from() } else { self.tick };
        earlier.advance(timeline, end)?;
        self.inherit_history(&earlier);
        Ok(())
    }

    /// Takes over what still holds of the properties' own memories, from a replay that is before the same tick.
    pub fn inherit_history(&mut self, earlier: &Replay) {
        if !self.is_torn && !earlier.is_torn {
            self.interpreter.inherit_history(&self.model, (&earlier.interpreter, &earlier.model));
        }
    }

    /// As [`Self::at`], for an edition whose model is at hand.
    pub fn showing(
        timeline: &mut Timeline,
        editions: &[Edition],
        model: (usize, Model),
        show: Option<&[usize]>,
        tick: u64,
    ) -> Result<Self, Error> {
        Self::trusting(timeline, editions, model, show, (tick, Trust::Endorsed))
    }

    fn trusting(
        timeline: &mut Timeline,
        editions: &[Edition],
        (number, model): (usize, Model),
        show: Option<&[usize]>,
        (tick, trust): (u64, Trust),
    ) -> Result<Self, Error> {
        if let Some(Found { tick, plan, envelope, .. }) =
            checkpoints::latest(timeline, number, tick, trust)?
            && let Ok(state) = Checkpoint::from_bytes(&envelope.state, &model)
        {
            let mut replay =
                Self::of_edition(editions, (number, model), show, (tick, Some(state)))?;
            match plan == timeline.cluster.manifest.run {
                true => replay.findings = envelope.findings,
                false => replay.earlier_findings = envelope.findings,
            }
            return Ok(replay);
        }
        let from = editions[number].from;
        let before = |timeline: &mut Timeline| {
            let mut old = Self::at(timeline, editions, number - 1, from)?;
            old.advance(timeline, from).map(|()| old)
        };
        Self::at_first_tick(timeline, editions, (number, model), show, before)
    }

    /// `before` gives the edition before at its end, if that is needed.
    pub fn at_first_tick(
        timeline: &mut Timeline,
        editions: &[Edition],
        (number, model): (usize, Model),
        show: Option<&[usize]>,
        before: impl FnOnce(&mut Timeline) -> Result<Self, Error>,
    ) -> Result<Self, Error> {
        let Edition { from: tick, state, .. } = &editions[number];
        let state = match state {
            FirstState::Initial => None,
            FirstState::Carried(bytes)
            | FirstState::ByRegion(bytes, _)
            | FirstState::ByRegionFrom(bytes, ..) => {
                let unreadable = |cause| Error::FirstState { tick: *tick, cause };
                Some(Checkpoint::from_bytes(bytes, &model).map_err(unreadable)?)
            }
            FirstState::ByName { restarted } => {
                let mut old = before(timeline)?;
                let held = old.checkpoint(timeline)?.held;
                let last = Checkpoint { held, ..old.interpreter.present(&old.model) };
                let [from, to] = [&old.model, &model].map(Model::without_properties);
                let (last, initial) =
                    (last.convert(&old.model, &from), Interpreter::new(&to)?.state());
                Some(by_name::carry((&from, &last), (&to, initial), restarted).convert(&to, &model))
            }
        };
        Self::of_edition(editions, (number, model), show, (*tick, state))
    }

    /// Goes on before `tick`, in this state.
    pub fn jump(&mut self, tick: u64, state: &Checkpoint) {
        self.interpreter.set_tick(tick);
        self.interpreter.restore(state);
        (self.tick, self.held) = (tick, (tick, state.held.clone()));
    }

    pub fn tick(&self) -> u64 {
        self.tick
    }

    /// Runs the next tick.
    pub fn step(&mut self, inputs: &[Option<u64>]) -> Step<'_> {
        self.tick += 1;
        self.interpreter.step(inputs)
    }

    /// Runs every tick before `to`.
    pub fn advance(&mut self, timeline: &mut Timeline, to: u64) -> Result<(), Error> {
        let inputs = self.inputs_from(timeline, self.tick)?;
        rows::for_each(timeline, &inputs, self.tick..to, false, |row| {
            self.step(row.values);
            Ok(())
        })
    }

    pub fn inputs(&self, timeline: &mut Timeline) -> Result<Vec<Track>, Error> {
        self.inputs_from(timeline, 0)
    }

    fn inputs_from(&self, timeline: &mut Timeline, from: u64) -> Result<Vec<Track>, Error> {
        let mut inputs = timeline.tracks_from(Side::Inputs, &self.model.inputs(), from)?;
        self.edition.inspect(|&it| timeline.confine(&mut inputs, it));
        self.require(&inputs).map(|()| inputs)
    }

    /// Fails if the floor has overtaken it.
    pub fn require(&self, inputs: &[Track]) -> Result<(), Error> {
        inputs.iter().try_for_each(|input| input.require(self.tick))
    }

    /// The state before the next tick.
    pub fn checkpoint(&mut self, timeline: &mut Timeline) -> Result<Checkpoint, Error> {
        self.interpreter.is_known().then_some(()).ok_or(Error::UnknownState(self.tick))?;
        self.partial_checkpoint(timeline)
    }

    /// The same, although an input with no reading may have left memories unknown.
    pub fn partial_checkpoint(&mut self, timeline: &mut Timeline) -> Result<Checkpoint, Error> {
        let mut state = self.interpreter.partial_checkpoint(&self.model, Vec::new());
        if let Some(last) = state.last_inputs.as_ref().filter(|_| self.held.0 < self.tick) {
            self.held = (
                self.tick,
                held(timeline, (&self.model, self.edition), &self.held, (self.tick, last))?,
            );
        }
        state.held.clone_from(&self.held.1);
        Ok(state)
    }
}

/// What each input holds before tick `to`: its last value that is no substitute, or its very last if a
/// driver supplies it, since a failed driver's last reading may be far out of date. `last` has the values
/// of the tick before, and `earlier` what they held before an earlier tick.
fn held(
    timeline: &mut Timeline,
    (model, edition): (&Model, Option<usize>),
    (from, earlier): &(u64, Vec<Option<u64>>),
    (mut to, last): (u64, &[Option<u64>]),
) -> Result<Vec<Option<u64>>, Error> {
    let (field, inputs) = (&timeline.cluster.settings.field, model.inputs());
    let (mut held, mut unsure) = (earlier.clone(), Vec::new());
    // An earlier start may have had other safe values, so only its mark shows that a value was `set`.
    let is_manual = timeline.cluster.settings.inputs == InputMode::Manual;
    for (input, (column, &last)) in inputs.iter().zip(last).enumerate() {
        match last {
            Some(bits)
                if field.is_field(&column.name)
                    || !is_manual && field.safe_value(column) != Some(bits) =>
            {
                held[input] = last
            }
            _ => unsure.push(input),
        }
    }
    let columns = Vec::from_iter(unsure.iter().map(|&input| inputs[input].clone()));
    let mut tracks = timeline.tracks_from(Side::Inputs, &columns, *from)?;
    edition.inspect(|&it| timeline.confine(&mut tracks, it));
    let mut unsure = Vec::from_iter(unsure.into_iter().zip(tracks));
    let mut step = 1;
    while to > *from && !unsure.is_empty() {
        let (ticks, tracks) =
            (to.saturating_sub(step).max(*from)..to, unsure.iter().map(|it| it.1.clone()));
        unsure.iter().try_for_each(|it| it.1.require(ticks.start))?;
        let mut all =
            timeline.read(&Vec::from_iter(tracks), ticks.clone(), Detail::Times)?.into_iter();
        unsure.retain(|&(input, _)| {
            let given = all.next().into_iter().flatten().flat_map(|series| {
                let values = (series.first..).zip(series.values);
                values.filter(move |(tick, _)| series.substitutes.binary_search(tick).is_err())
            });
            given.last().map(|(_, bits)| held[input] = Some(bits)).is_none()
        });
        (to, step) = (ticks.start, INTERVAL.min(16 * step));
    }
    Ok(held)
}
