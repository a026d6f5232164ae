//! Seeded random edits. `CARRY_SEEDS=20000 cargo test -p carry random -- --nocapture` runs more of them,
//! and shows the share of each kind that is refused.

mod author;
mod edits;
mod ghosts;
mod oracle;
mod proofs;
mod routes;
mod syntax;
mod texts;

use crate::run::{Row, Run, confirm, load, plain};
use author::Author;
use carry::Carry;
use edits::{Edit, MEANINGFUL, ORDINARY, TRICKY};
use oracle::State;
use rand::Rng;
use rayon::prelude::*;
use std::collections::BTreeMap;
use syntax::{Expr, Form, Program, Value};

/// For how many ticks the values are compared after a change.
const FOLLOWED: usize = 25;

fn seeds(usual: u64) -> impl ParallelIterator<Item = u64> {
    (0..std::env::var("CARRY_SEEDS").map_or(usual, |it| it.parse().unwrap())).into_par_iter()
}

/// Prints each kind's share of refusals, and gives the share of all.
fn share_refused(outcomes: impl IntoIterator<Item = (&'static str, bool)>) -> f64 {
    let mut tally: BTreeMap<_, [u32; 2]> = BTreeMap::new();
    for (kind, is_refused) in outcomes {
        [kind, "all"]
            .iter()
            .for_each(|kind| tally.entry(*kind).or_default()[usize::from(is_refused)] += 1);
    }
    let share = |[made, refused]: [u32; 2]| f64::from(refused) / f64::from(made + refused);
    for (kind, &counts @ [made, refused]) in &tally {
        println!(
            "{kind:24} {refused:5} of {:6} refused: {:5.1}%",
            made + refused,
            100.0 * share(counts)
        );
    }
    share(tally["all"])
}

/// The program after one of `edits`, and that edit's name.
fn edited(author: &mut Author, program: &Program, edits: &[Edit]) -> (Program, &'static str) {
    loop {
        let (mut next, (name, edit)) = (program.clone(), author.pick(edits).unwrap());
        if edit(author, &mut next).is_some() {
            return (next, name);
        }
    }
}

/// A random program, in the product and in the oracle.
struct Subject {
    seed: u64,
    author: Author,
    /// The oracle runs `truth`, and the product `shown`, which means the same.
    truth: Program,
    shown: Program,
    run: Run,
    state: State,
    /// The oracle's state one tick earlier, and that tick's inputs.
    last: (State, Vec<Value>),
}

impl Subject {
    fn new(seed: u64) -> Self {
        let mut author = Author::new(seed);
        let truth = author.program();
        let (run, ticks) = (Run::new(&truth.to_string()), author.random.random_range(1..20));
        let mut subject = Self {
            seed,
            author,
            shown: truth.clone(),
            truth,
            run,
            state: State::new(),
            last: Default::default(),
        };
        subject.follow(ticks, "before any change");
        subject
    }

    /// Runs the product for a tick. Gives the inputs, and the outputs in the order of `truth`'s.
    fn tick(&mut self) -> (Vec<Value>, Vec<String>) {
        let (names, inputs): (Vec<_>, Vec<_>) = self
            .truth
            .main()
            .inputs
            .iter()
            .map(|(name, ty)| (name.clone(), self.author.value(*ty)))
            .unzip();
        let row = self
            .run
            .step(&Row::from_iter(names.into_iter().zip(inputs.iter().map(Value::to_string))));
        let places = Vec::from_iter(
            self.truth.streams.iter().map(|it| self.shown.streams.iter().position(|own| own == it)),
        );
        (
            inputs,
            places
                .into_iter()
                .map(|at| row[&self.shown.main().outputs[at.unwrap()].0].clone())
                .collect(),
        )
    }

    fn follow(&mut self, ticks: usize, context: &str) {
        for tick in 0..ticks {
            let (inputs, outputs) = self.tick();
            self.last = (self.state.clone(), inputs);
            let expected = oracle::step(&self.truth, &mut self.state, &self.last.1);
            let expected = Vec::from_iter(expected.iter().map(Value::to_string));
            assert_eq!(outputs, expected, "seed {}, tick {tick} {context}", self.seed);
        }
    }

    /// Says whether it needed no file. If it did, it is made only if `confirms`.
    fn change(&mut self, next: &Program, confirms: bool, may_drop: bool) -> bool {
        let model = load(&next.to_string());
        let context = format!("seed {}:\n{}\nto\n{next}", self.seed, self.shown);
        let draft = self.run.draft(&model, "").expect(&context);
        // To inline what nothing reads is to delete it, and its state.
        let is_proved = draft.rows.iter().all(|it| may_drop && it.from == "drop");
        if !is_proved && std::env::var_os("CARRY_REFUSALS").is_some() {
            println!("{context}\n{}", crate::run::csv(&draft));
        }
        if is_proved || confirms {
            let carry = self.run.carry_confirmed(&model, "").expect(&context);
            (self.run, self.shown) = (self.run.carried(&model, &carry).unwrap(), next.clone());
        }
        is_proved
    }
}

/// Two changes in a row, each of `count` edits.
fn keep_the_meaning(seed: u64, edits: &[Edit], count: usize) -> [(&'static str, bool); 2] {
    let mut subject = Subject::new(seed);
    [0, 1].map(|_| {
        let (mut next, mut names) = (subject.shown.clone(), Vec::new());
        for _ in 0..count {
            let (program, name) = edited(&mut subject.author, &next, edits);
            (next, names) = (program, [names, vec![name]].concat());
        }
        let context = format!("after {names:?}:\n{}\nto\n{next}", subject.shown);
        let is_made = subject.change(&next, false, names.iter().any(|it| it.starts_with("inline")));
        subject.follow(FOLLOWED, &context);
        (if count == 1 { names[0] } else { "several" }, !is_made)
    })
}

#[test]
fn an_ordinary_edit_changes_no_value_and_is_hardly_ever_refused() {
    let outcomes =
        Vec::from_par_iter(seeds(600).flat_map_iter(|seed| keep_the_meaning(seed, &ORDINARY, 1)));
    assert!(share_refused(outcomes) < 0.01);
}

#[test]
fn many_ordinary_edits_at_once_change_no_value_and_are_hardly_ever_refused() {
    let outcomes =
        Vec::from_par_iter(seeds(300).flat_map_iter(|seed| keep_the_meaning(seed, &ORDINARY, 8)));
    assert!(share_refused(outcomes) < 0.03);
}

#[test]
fn any_edits_that_keep_the_meaning_change_no_value_or_are_refused() {
    let mixed = [&TRICKY[..], &TRICKY, &ORDINARY].concat();
    let edit = |seed| {
        if seed % 2 == 0 {
            keep_the_meaning(seed, &TRICKY, 1)
        } else {
            keep_the_meaning(seed, &mixed, 4)
        }
    };
    assert!(share_refused(Vec::from_par_iter(seeds(300).flat_map_iter(edit))) < 0.6);
}

#[test]
fn the_draft_for_rewritten_logic_seldom_needs_a_correction() {
    let mixed = [&TRICKY[..], &TRICKY, &ORDINARY].concat();
    let needs_correction = |seed| {
        let mut subject = Subject::new(seed);
        let (next, name) = edited(&mut subject.author, &subject.truth, &TRICKY);
        let next = (0..seed % 2 * 3).fold(next, |it, _| edited(&mut subject.author, &it, &mixed).0);
        let is_proved = subject.change(&next, true, false);
        let is_right = (0..FOLLOWED).all(|_| {
            let (inputs, outputs) = subject.tick();
            let expected = oracle::step(&subject.truth, &mut subject.state, &inputs);
            expected.iter().map(Value::to_string).eq(outputs)
        });
        assert!(is_right || !is_proved, "seed {seed}");
        (if seed % 2 == 0 { name } else { "several" }, !is_right)
    };
    assert!(share_refused(Vec::from_par_iter(seeds(300).map(needs_correction))) < 0.04);
}

/// The states in which `new` may begin. A `pre` that both programs have keeps its value. A `pre` whose
/// operand is new or edited may hold that operand's value at the last tick instead, as may any `pre`
/// once the variables that it reads have been renamed or moved (`is_blurred`).
fn right_states(subject: &Subject, new: &Program, is_blurred: bool) -> Option<Vec<State>> {
    // What a call gives may have been edited in its node.
    let text =
        |it: &Expr| (!it.any(&|form| matches!(form, Form::Call { .. }))).then(|| it.to_string());
    let operands = |program: &Program| {
        let mut texts = BTreeMap::new();
        program.clone().nodes.iter_mut().for_each(|node| {
            node.each(&mut |it| {
                texts.extend((it.form == Form::Pre).then(|| (it.identity, text(it))))
            });
        });
        texts
    };
    let (old_operands, new_operands) = (operands(&subject.truth), operands(new));
    let mut earlier = subject.last.0.clone();
    oracle::step(new, &mut earlier, &subject.last.1);
    let mut states = vec![subject.state.clone()];
    for (key, &value) in earlier.iter().filter(|(key, it)| subject.state.get(*key) != Some(it)) {
        let identity = key.last().unwrap();
        let is_edited =
            |it: &Option<String>| it.is_none() || old_operands.get(identity) != Some(it);
        if is_blurred || new_operands.get(identity).is_some_and(is_edited) {
            let others = states
                .iter()
                .map(|it| it.clone().into_iter().chain([(key.clone(), value)]).collect());
            states.extend(Vec::from_iter(others));
            (states.len() <= 256).then_some(())?;
        }
    }
    Some(states)
}

/// One edit that changes the meaning, and then `others` that do not. It counts as refused if an engineer would have
/// to correct a suggestion.
fn change_the_meaning(seed: u64, others: usize) -> Option<(&'static str, bool)> {
    let mut subject = Subject::new(seed);
    let (truth, name) = edited(&mut subject.author, &subject.truth, &MEANINGFUL);
    let next =
        (0..others).fold(truth.clone(), |it, _| edited(&mut subject.author, &it, &ORDINARY).0);
    let mut states = match name {
        "add a lock" => vec![subject.state.clone()],
        "add an edge" if others == 0 => vec![with_edge(&subject, &truth)],
        // What it reads may be renamed too, and then has no past.
        "add an edge" => vec![with_edge(&subject, &truth), subject.state.clone()],
        _ => right_states(&subject, &truth, others > 0)?,
    };
    let context = format!("seed {seed}, after {name}:\n{}\nto\n{next}", subject.truth);
    let needs_file = !subject.change(&next, true, false);
    subject.truth = truth;
    for tick in 0..FOLLOWED {
        let (inputs, outputs) = subject.tick();
        states.retain_mut(|state| {
            oracle::step(&subject.truth, state, &inputs)
                .iter()
                .map(Value::to_string)
                .eq(outputs.iter().cloned())
        });
        if states.is_empty() {
            assert!(needs_file, "tick {tick}, {context}");
            return Some((name, true));
        }
    }
    Some((name, false))
}

/// The old state, and what a new `pre` and its `->` would hold had the old program had them unused.
fn with_edge(subject: &Subject, new: &Program) -> State {
    let (mut unused, mut state) = (new.clone(), subject.last.0.clone());
    let main = unused.main();
    let old = &subject.truth.nodes.last().unwrap().equations;
    let at =
        (0..old.len()).find(|&at| old[at].1.identity != main.equations[at].1.identity).unwrap();
    let edge = std::mem::replace(&mut main.equations[at].1, old[at].1.clone()).operands.remove(1);
    main.locals.push(("edge".into(), edge.ty));
    main.equations.push((vec!["edge".into()], edge));
    oracle::step(&unused, &mut state, &subject.last.1);
    state
}

#[test]
fn an_edit_of_the_meaning_keeps_the_state_that_it_does_not_touch() {
    let outcomes = Vec::from_par_iter(seeds(400).filter_map(|seed| change_the_meaning(seed, 0)));
    assert!(share_refused(outcomes) < 0.01);
}

#[test]
fn an_edit_of_the_meaning_among_ordinary_ones_resets_and_swaps_nothing() {
    let outcomes = Vec::from_par_iter(seeds(400).filter_map(|seed| change_the_meaning(seed, 3)));
    assert!(share_refused(outcomes) < 0.03);
}

#[test]
fn a_confirmed_draft_is_accepted_at_once_and_gives_the_state_that_it_suggested() {
    seeds(300).for_each(|seed| {
        let Subject { mut author, truth, run, .. } = Subject::new(seed);
        let edits = [&MEANINGFUL[..], &MEANINGFUL, &TRICKY, &ORDINARY].concat();
        let next = (0..3).fold(truth.clone(), |it, _| edited(&mut author, &it, &edits).0);
        let (model, now) = (load(&next.to_string()), run.checkpoint());
        for rows in ["", "*,afresh"] {
            let context = format!("seed {seed}, {rows}:\n{truth}\nto\n{next}");
            let (suggested, draft) =
                Carry::drafted(&run.model, &model, &plain(rows).unwrap(), &now).expect(&context);
            let confirmed = Carry::new(&run.model, &model, &confirm(&draft), &now).expect(&context);
            assert_eq!(confirmed.apply(&now).unwrap(), suggested.apply(&now).unwrap(), "{context}");
        }
    });
}
