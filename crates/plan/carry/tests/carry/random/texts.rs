//! Edits that need no tree, on models that use the whole language, and on other people's.

use super::{seeds, share_refused};
use carry::{Carry, Migration, Refusal};
use equivalence::corpus;
use lustre::{Binary, Form, Model};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use reference::{Interpreter, Stimulus};

type Edit = (&'static str, fn(&mut SmallRng, &mut Model));

const EDITS: [Edit; 5] = [
    ("none", |_, _| {}),
    ("commute everything", commute),
    ("rename everything", rename),
    ("shuffle all locals' names", shuffle_locals),
    ("shuffle all names", shuffle),
];

fn commute(random: &mut SmallRng, model: &mut Model) {
    use Binary::{Add, And, Eq, Mul, Ne, Or};
    for expr in model.nodes.iter_mut().flat_map(|node| &mut node.exprs) {
        if let Form::Binary(And | Or | Eq(_) | Ne(_) | Add(_) | Mul(_), a, b) = &mut expr.form
            && random.random()
        {
            std::mem::swap(a, b);
        }
    }
}

/// All but the main node's inputs.
fn rename(random: &mut SmallRng, model: &mut Model) {
    let inputs = model.main().inputs().to_vec();
    for node in &mut model.nodes {
        node.name += "_new";
        node.vars.iter_mut().for_each(|var| var.name += "_new");
    }
    model.nodes.last_mut().unwrap().vars[..inputs.len()].clone_from_slice(&inputs);
    commute(random, model);
}

fn shuffle_names(random: &mut SmallRng, model: &mut Model, kept: fn(&lustre::Node) -> u32) {
    for node in &mut model.nodes {
        let kept = kept(node) as usize;
        let mut names = Vec::from_iter(node.vars[kept..].iter().map(|var| var.name.clone()));
        names.shuffle(random);
        node.vars[kept..].iter_mut().zip(names).for_each(|(var, name)| var.name = name);
    }
}

fn shuffle_locals(random: &mut SmallRng, model: &mut Model) {
    shuffle_names(random, model, |node| node.input_count + node.output_count);
}

fn shuffle(random: &mut SmallRng, model: &mut Model) {
    shuffle_names(random, model, |node| node.input_count);
}

/// Says whether it was refused. If not, no value differs, and one that was undefined still is.
fn try_edit(name: &str, old: &Model, seed: u64, (kind, edit): Edit) -> (&'static str, bool) {
    let (mut random, mut new) = (SmallRng::seed_from_u64(seed), old.clone());
    edit(&mut random, &mut new);
    let (columns, mut stimulus) = (old.inputs(), Stimulus::new([old]));
    let mut row = || Vec::from_iter(columns.iter().map(|it| Some(stimulus.value(&it.kind))));
    let [mut first, mut second] = [old, &new].map(|model| Interpreter::new(model).unwrap());
    (0..*[0, 1, 2, 9, 30].choose(&mut random).unwrap()).for_each(|_| _ = first.step(&row()));

    let now = first.checkpoint(old, row()).unwrap();
    let state = match Carry::new(old, &new, &Migration::default(), &now) {
        Ok(carry) => carry.apply(&now).unwrap(),
        Err(refusal @ Refusal::Unconfirmed(_)) => {
            assert!(kind.starts_with("shuffle"), "{name}, seed {seed}: {refusal:?}");
            return (kind, true);
        }
        Err(other) => panic!("{name}: {other}"),
    };
    assert_eq!(state.held, now.held);
    second.restore(&state);
    for tick in 0..30 {
        let inputs = row();
        let [a, b] = [&mut first, &mut second]
            .map(|it| Vec::from_iter(it.step(&inputs).outputs.iter().map(|it| it.ok())));
        assert_eq!(a, b, "{name}, seed {seed}, tick {tick} after {kind}");
    }
    (kind, false)
}

#[test]
fn names_and_order_do_not_matter_in_random_models() {
    let outcomes = seeds(150)
        .chain((0..40).into_par_iter().map(|it| random_models::FIRST_V4_SEED + it))
        .flat_map_iter(|seed| {
            let model = random_models::Case::new(seed).model();
            EDITS.map(|edit| try_edit("a random model", &model, seed, edit))
        });
    share_refused(Vec::from_par_iter(outcomes));
}

#[test]
fn names_and_order_do_not_matter_in_the_corpus() {
    let cases = corpus::cases().unwrap();
    let models = cases.par_iter().filter_map(|case| Some((&case.name, case.load().ok()?)));
    let outcomes = models.flat_map_iter(|(name, model)| {
        Vec::from_iter((0..3).flat_map(|seed| EDITS.map(|edit| try_edit(name, &model, seed, edit))))
    });
    if !cases.is_empty() {
        share_refused(Vec::from_par_iter(outcomes));
    }
}
