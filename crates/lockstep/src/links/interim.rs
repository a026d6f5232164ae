//! Tries what two areas would show after one of them has taken an edit, and before the other has.
//!
//! An edit may give a link another meaning at both ends, such as "clear" for "occupied". The old model and the new
//! one then mostly agree on the link's readers, while a mix of the two gives what neither does.

use anyhow::Result;
use deploy::links::Link;
use lustre::Model;
use node::feeder::draw;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reference::Interpreter;
use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use trace::{Column, Kind};

const TRIALS: usize = 24;
const TICKS: usize = 12;
/// How often a boolean input leaves its trial's resting value. A signal clears only if most inputs agree.
const UNREST: [f64; 3] = [0.05, 0.3, 1.0];

/// By tick and by output. None is undefined.
type Trace = Vec<Vec<Option<u64>>>;

/// One model of the whole railway.
struct Side {
    interpreter: Interpreter,
    first_state: Vec<reference::Value>,
    inputs: Vec<Column>,
    outputs: Vec<Column>,
    places: HashMap<String, usize>,
}

impl Side {
    fn new(model: &Model) -> Result<Self> {
        let (interpreter, outputs) = (Interpreter::new(model)?, model.outputs());
        let places = outputs.iter().map(|it| it.name.clone()).zip(0..).collect();
        let first_state = interpreter.state();
        Ok(Self { interpreter, first_state, inputs: model.inputs(), outputs, places })
    }

    /// The place of an output that has this name and type.
    fn find(&self, name: &str, kind: &Kind) -> Option<usize> {
        self.places.get(name).copied().filter(|&it| self.outputs[it].kind == *kind)
    }

    /// Each link takes one tick, and brings the value that the `other` model's trace has, or else its own.
    fn run(
        &mut self,
        (trial, links): (usize, &HashMap<&str, &str>),
        other: Option<(&Self, &Trace)>,
    ) -> Trace {
        let source =
            |it: &Column| other.map_or(&*self, |it| it.0).find(links.get(&*it.name)?, &it.kind);
        let sources = Vec::from_iter(self.inputs.iter().map(source));
        // Both models draw the same values for an input of one name.
        let seed =
            |it: &Column| BuildHasherDefault::<DefaultHasher>::new().hash_one((trial, &it.name));
        let mut rngs = Vec::from_iter(self.inputs.iter().map(seed).map(StdRng::seed_from_u64));
        self.interpreter.set_state(&self.first_state);
        let mut trace = Trace::new();
        for tick in 0..TICKS {
            let before = tick.checked_sub(1).map(|it| &other.map_or(&trace, |it| it.1)[it]);
            let value = |((column, source), rng): ((&Column, &Option<usize>), &mut StdRng)| {
                let rests = column.kind == Kind::Bool && !rng.random_bool(UNREST[trial % 3]);
                let drawn = if rests { trial as u64 % 2 } else { draw(&column.kind, rng) };
                source.zip(before).and_then(|(it, before)| before[it]).or(Some(drawn))
            };
            let inputs = Vec::from_iter(self.inputs.iter().zip(&sources).zip(&mut rngs).map(value));
            trace.push(self.interpreter.step(&inputs).outputs.iter().map(|it| it.ok()).collect());
        }
        trace
    }
}

/// The outputs that a mix of the two models gets wrong by both more often than the two differ. `links` stay as they
/// are through the edit. The inputs are random, and the same at each call.
pub fn misread(models: [&Model; 2], links: &[&Link]) -> Result<Vec<String>> {
    let [mut old, mut new] = [Side::new(models[0])?, Side::new(models[1])?];
    let links = HashMap::from_iter(links.iter().map(|it| (&*it.input.signal, &*it.output.signal)));
    let shared = old.outputs.iter().enumerate();
    let shared =
        Vec::from_iter(shared.filter_map(|(at, it)| Some((at, new.find(&it.name, &it.kind)?))));
    let mut balances = BTreeMap::<usize, [i32; 2]>::new();
    for trial in (0..TRIALS).map(|it| (it, &links)) {
        let (before, after) = (old.run(trial, None), new.run(trial, None));
        let mixes = [old.run(trial, Some((&new, &after))), new.run(trial, Some((&old, &before)))];
        // At first the links' inputs are random, which the two models may read differently.
        for tick in TICKS / 3..TICKS {
            for &(at, next) in &shared {
                let pure = [before[tick][at], after[tick][next]];
                let mixed = [mixes[0][tick][at], mixes[1][tick][next]];
                for (balance, mixed) in balances.entry(at).or_default().iter_mut().zip(mixed) {
                    *balance += i32::from(!pure.contains(&mixed)) - i32::from(pure[0] != pure[1]);
                }
            }
        }
    }
    let wrong = balances.into_iter().filter(|it| it.1.iter().any(|&balance| balance > 0));
    Ok(wrong.map(|it| old.outputs[it.0].name.clone()).collect())
}
