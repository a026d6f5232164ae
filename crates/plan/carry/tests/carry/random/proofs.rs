//! What is carried with no row is the same in both models, whatever rows give the rest.

use super::edits::{MEANINGFUL, ORDINARY, TRICKY};
use super::{FOLLOWED, Subject, edited, seeds};
use crate::run::{Row, Run, load};
use carry::Carry;
use lustre::{Form, Model};
use rand::Rng;
use rayon::prelude::*;
use reference::unfold::Unfolded;
use trace::Kind;

fn kinds(model: &Model) -> Vec<Kind> {
    let all = Unfolded::new(model);
    let kind = |it: &reference::unfold::Memory| {
        let node = &model.nodes[all.instances[it.place.instance as usize].node as usize];
        match &node.exprs[it.place.expr as usize].form {
            Form::Pre { ty, .. } => ty.columns("").swap_remove(it.position as usize).kind,
            _ => Kind::Bool,
        }
    };
    all.memories.iter().map(kind).collect()
}

/// Two changes in a row, so that the second begins in a state that no run from tick 0 reaches. Gives how many
/// memories were proved beside others that were not.
fn follow_proved_memories(seed: u64) -> usize {
    let Subject { mut author, truth: mut program, mut run, .. } = Subject::new(seed);
    let (edits, mut count) = ([&MEANINGFUL[..], &MEANINGFUL, &TRICKY, &ORDINARY].concat(), 0);
    for _ in 0..2 {
        let mut next =
            (0..=seed % 3).fold(program.clone(), |it, _| edited(&mut author, &it, &edits).0);
        let model = load(&next.to_string());
        // An edit to an extracted node can close a cycle within a tick.
        if reference::Interpreter::new(&model).is_err() {
            continue;
        }
        let (carry, _) =
            Carry::drafted(&run.model, &model, &Default::default(), &run.checkpoint()).unwrap();
        let mut changed = run.carried(&model, &carry).unwrap();
        let (kinds, mut state) = ([&run.model, &model].map(kinds), changed.state());
        for memory in (0..state.len()).filter(|&it| carry.proved()[it].is_none()) {
            state[memory] = Ok(author.random.random_range(0..2));
        }
        changed.set_state(&state);

        let proved = Vec::from_iter(
            carry
                .proved()
                .iter()
                .enumerate()
                .filter_map(|(new, old)| Some(((*old)? as usize, new))),
        );
        count += if proved.len() < state.len() { proved.len() } else { 0 };
        let texts = |run: &Run, kinds: &[Kind]| {
            Vec::from_iter(
                run.state().iter().zip(kinds).map(|(it, kind)| it.ok().map(|it| kind.format(it))),
            )
        };
        for tick in 0..FOLLOWED {
            let (was, is) = (texts(&run, &kinds[0]), texts(&changed, &kinds[1]));
            for &(old, new) in &proved {
                assert_eq!(
                    was[old], is[new],
                    "seed {seed}, tick {tick}, memory {new}:\n{program}\nto\n{next}"
                );
            }
            let inputs = next.main().inputs.iter();
            let row = Row::from_iter(
                inputs.map(|(name, ty)| (name.clone(), author.value(*ty).to_string())),
            );
            run.step(&row);
            changed.step(&row);
        }
        (program, run) = (next, changed);
    }
    count
}

#[test]
fn every_memory_that_is_carried_with_no_row_has_the_same_value_in_both_models() {
    let count: usize = seeds(500).map(follow_proved_memories).sum();
    println!("{count} memories were proved beside memories that were not");
    assert!(count > 1_000);
}
