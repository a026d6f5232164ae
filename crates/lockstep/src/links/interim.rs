//! Tries what a railway would show after one area has taken an edit, and before the others have.
//!
//! An edit may give a link another meaning at both ends, such as "clear" for "occupied". The railway before the edit
//! and after it then mostly agree on the link's readers, while the railway in between gives what neither does.

use anyhow::Result;
use lustre::Model;
use node::feeder::draw;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reference::Interpreter;
use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use trace::{Column, Kind};

const TRIALS: usize = 24;
const TICKS: usize = 24;
/// The links' first values are random, and the models may read those differently.
const SETTLING_TICKS: usize = 8;
/// How often a boolean input leaves its trial's resting value. A signal clears only if most inputs agree.
const UNREST: [f64; 3] = [0.05, 0.3, 1.0];

/// A railway whose areas may run different models of the whole.
struct Mix<'a> {
    runs: Vec<Run>,
    /// For each output, by name: the run whose area has it, its place there, and its type.
    outputs: HashMap<&'a str, (usize, usize, Kind)>,
}

struct Run {
    interpreter: Interpreter,
    first_state: Vec<reference::Value>,
    inputs: Vec<Column>,
}

/// By tick, run and output. None is undefined.
type Trace = Vec<Vec<Vec<Option<u64>>>>;

impl<'a> Mix<'a> {
    /// Each of the named outputs comes from the model of that number.
    fn new(models: &[Model], owners: impl Iterator<Item = (&'a str, usize)>) -> Result<Self> {
        let (mut this, mut known) =
            (Self { runs: Vec::new(), outputs: HashMap::new() }, HashMap::new());
        for (name, number) in owners {
            let (model, count) = (&models[number], known.len());
            let (run, places) = known.entry(number).or_insert_with(|| {
                let places = model
                    .outputs()
                    .into_iter()
                    .enumerate()
                    .map(|(at, it)| (it.name, (at, it.kind)));
                (count, HashMap::<_, _>::from_iter(places))
            });
            this.outputs.extend(places.remove(name).map(|(at, kind)| (name, (*run, at, kind))));
            if *run == this.runs.len() {
                let interpreter = Interpreter::new(model)?;
                this.runs.push(Run {
                    first_state: interpreter.state(),
                    interpreter,
                    inputs: model.inputs(),
                });
            }
        }
        Ok(this)
    }

    fn find(&self, name: &str, kind: &Kind) -> Option<[usize; 2]> {
        self.outputs.get(name).filter(|it| it.2 == *kind).map(|it| [it.0, it.1])
    }

    /// Each link takes one tick. All mixes draw the same values for another input of one name.
    fn run(&mut self, trial: usize, links: &HashMap<&str, &str>) -> Trace {
        let feed = |it: &Column| {
            let seed = BuildHasherDefault::<DefaultHasher>::new().hash_one((trial, &it.name));
            (
                links.get(&*it.name).and_then(|name| self.find(name, &it.kind)),
                StdRng::seed_from_u64(seed),
            )
        };
        let mut feeds =
            Vec::from_iter(self.runs.iter().map(|it| Vec::from_iter(it.inputs.iter().map(feed))));
        self.runs.iter_mut().for_each(|it| it.interpreter.set_state(&it.first_state));
        let mut trace = Trace::new();
        for _ in 0..TICKS {
            let value = |(column, (source, rng)): (&Column, &mut (Option<[usize; 2]>, StdRng))| {
                let rests = column.kind == Kind::Bool && !rng.random_bool(UNREST[trial % 3]);
                let drawn = if rests { trial as u64 % 2 } else { draw(&column.kind, rng) };
                source.zip(trace.last()).and_then(|([run, at], last)| last[run][at]).or(Some(drawn))
            };
            let step = |(run, feeds): (&mut Run, &mut Vec<_>)| {
                let inputs = Vec::from_iter(run.inputs.iter().zip(feeds).map(value));
                Vec::from_iter(run.interpreter.step(&inputs).outputs.iter().map(|it| it.ok()))
            };
            let outputs = self.runs.iter_mut().zip(&mut feeds).map(step).collect();
            trace.push(outputs);
        }
        trace
    }
}

/// The first output that is wrong in between by both standards more often than those two differ. `owners` has each
/// output with the numbers of the models that compute it before, in between and after. `links` gives each input's
/// output. The other inputs are random, and the same at each call.
pub fn misread<'a>(
    models: &[Model],
    owners: &BTreeMap<&'a str, [usize; 3]>,
    links: &HashMap<&str, &str>,
) -> Result<Option<&'a str>> {
    let mix = |at: usize| Mix::new(models, owners.iter().map(|(&name, it)| (name, it[at])));
    let mut mixes = [mix(0)?, mix(1)?, mix(2)?];
    let places = |&name: &&'a str| {
        let [before, between, after] =
            mixes.each_ref().map(|it| it.find(name, &mixes[0].outputs.get(name)?.2));
        Some((name, [before?, between?, after?], 0))
    };
    let mut balances = Vec::from_iter(owners.keys().filter_map(places));
    for trial in 0..TRIALS {
        let traces = mixes.each_mut().map(|it| it.run(trial, links));
        for ticks in (SETTLING_TICKS..TICKS).map(|tick| traces.each_ref().map(|it| &it[tick])) {
            for (_, places, balance) in &mut balances {
                let [before, between, after] =
                    [0, 1, 2].map(|at| ticks[at][places[at][0]][places[at][1]]);
                *balance +=
                    i32::from(between != before && between != after) - i32::from(before != after);
            }
        }
    }
    Ok(balances.into_iter().find(|it| it.2 > 0).map(|it| it.0))
}
