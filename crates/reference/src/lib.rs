//! The plain lockstep interpreter that judges every run. It shares only the front end with the runtime.
//!
//! ```text
//! Model --unfold--> a rule for each leaf of each instance --schedule--> rules in order --> step, step, ...
//! ```
//!
//! Nothing is simplified or shared: each rule is what the model's form says of one leaf.

mod rule;
mod schedule;
mod unfold;

use lustre::{Cause, Model, Span};
use rule::Rule;
use schedule::Schedule;

/// A leaf's bits, as a trace's column reads them, or why there are none.
pub type Value = Result<u64, Undefined>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undefined {
    /// It depends on an input that was not given.
    Unknown,
    /// The operation at `span`, whose file and line `Model::sources` knows, had no result.
    Fault { span: Span, cause: Cause },
}

/// What one tick gave.
#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    /// In the order of `Model::outputs`.
    pub outputs: &'a [Value],
    /// Each assertion that is false in some active instance, once.
    pub broken_asserts: &'a [Span],
}

pub struct Interpreter {
    schedule: Schedule,
    /// This tick's value in each slot of the schedule.
    values: Vec<Value>,
    /// What each memory holds for this tick.
    memories: Vec<Value>,
    outputs: Vec<Value>,
    broken_asserts: Vec<Span>,
}

impl Interpreter {
    /// An interpreter before tick 0. Refuses a model with a same-tick cycle.
    pub fn new(model: &Model) -> Result<Self, lustre::Error> {
        let schedule = schedule::schedule(model, unfold::unfold(model))?;
        Ok(Interpreter {
            values: schedule.constants.iter().map(|&bits| Ok(bits)).collect(),
            memories: schedule.memories.iter().map(|memory| Ok(memory.initial)).collect(),
            outputs: Vec::new(),
            broken_asserts: Vec::new(),
            schedule,
        })
    }

    /// Runs the next tick on one value for each of `Model::inputs`, where `None` is unknown.
    pub fn step(&mut self, inputs: &[Option<u64>]) -> Step<'_> {
        let Interpreter { schedule, values, memories, outputs, broken_asserts } = self;
        assert_eq!(inputs.len(), schedule.input_count, "one value for each input column");
        values.truncate(schedule.constants.len());
        for (rule, span) in schedule.rules.iter().zip(&schedule.spans) {
            let value = match rule {
                Rule::Input(column) => inputs[*column as usize].ok_or(Undefined::Unknown),
                Rule::Memory(memory) => memories[*memory as usize],
                _ => rule.evaluate(span, |slot| values[slot as usize]),
            };
            values.push(value);
        }
        let at = |slot: u32| values[slot as usize];
        for (held, memory) in memories.iter_mut().zip(&schedule.memories) {
            *held = at(memory.next);
        }
        outputs.clear();
        outputs.extend(schedule.outputs.iter().map(|&slot| at(slot)));
        broken_asserts.clear();
        let broken = schedule
            .asserts
            .iter()
            .filter(|assert| at(assert.active) == Ok(1) && at(assert.holds) == Ok(0));
        broken_asserts.extend(broken.map(|assert| assert.span));
        broken_asserts.sort_unstable();
        broken_asserts.dedup();
        Step { outputs, broken_asserts }
    }
}
