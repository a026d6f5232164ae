//! A plan that takes over a model's state in mid-run goes on as the model would have.

use flatten::Begins;
use machine::Value;
use planner::{Options, Placement};
use rayon::prelude::*;
use reference::Interpreter;
use sim::{Cluster, SECOND, Setup};
use std::collections::HashSet;

const BEFORE: usize = 7;
const AFTER: usize = 30;

#[test]
fn a_plan_that_is_given_the_state_goes_on_as_the_reference_does() {
    let carried = random_models::seeds(150).into_par_iter().map(|seed| {
        let case = random_models::Case::new(seed);
        let model = case.model();
        let inputs = case.inputs(&model.inputs(), BEFORE + AFTER);
        let mut reference = Interpreter::new(&model).unwrap();
        let step = |reference: &mut Interpreter, row: &Vec<u64>| {
            reference.step(&Vec::from_iter(row.iter().copied().map(Some))).outputs.to_vec()
        };
        inputs[..BEFORE].iter().for_each(|row| drop(step(&mut reference, row)));
        let state = reference.state();
        let names: HashSet<_> = model.memories().into_iter().map(|it| it.name).collect();
        assert_eq!(names.len(), state.len(), "seed {seed}: each memory has a name of its own");

        let begins = [Begins::Carried, Begins::Running][seed as usize % 2];
        let graph = flatten::flatten_from(&model, &vec![begins; state.len()]).unwrap();
        let (count, of_block) = case.placement(graph.blocks.len());
        let placement = Placement::numbered(count, of_block);
        let mut programs = planner::plan(&graph, &placement, &Options::default()).unwrap().programs;
        let mut carried = 0;
        for (_, value) in programs.iter_mut().flat_map(|program| program.initial_values()) {
            if let Some(memory) = value.memory() {
                *value = state[memory as usize].map_or(Value::undefined(1), Value::defined);
                carried += 1;
            }
        }
        let mut cluster = Cluster::new(programs, Setup::standard(seed, inputs[BEFORE..].to_vec()));
        cluster.run_to(AFTER as u64, 30 * SECOND).unwrap();

        let mut other = Interpreter::new(&model).unwrap();
        other.set_state(&state);
        let rows = Vec::from_iter(inputs[BEFORE..].iter().map(|row| step(&mut other, row)));
        for (row, inputs) in rows.iter().zip(&inputs[BEFORE..]) {
            assert_eq!(*row, step(&mut reference, inputs), "seed {seed}");
        }
        for (output, stream) in cluster.saved().outputs.iter().enumerate() {
            let expected = Vec::from_iter(rows.iter().map_while(|row| row[output].ok()));
            assert_eq!(stream.values, expected, "seed {seed}, output {output}");
        }
        carried
    });
    assert!(carried.sum::<usize>() > 300);
}
