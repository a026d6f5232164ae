//! An array of locks with a contract, edited again and again. The oracle is the lock written in Rust.

use super::seeds;
use crate::properties::Checked;
use crate::run::load;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

/// Only `count` and `is_strict` change what it means.
fn text(random: &mut SmallRng, count: usize, is_strict: bool) -> String {
    let (spare, is_inverted, has_assert) =
        (random.random_range(2..=4), random.random(), random.random());
    let mut shuffled = |parts: &[&str], joint| {
        let mut parts = parts.to_vec();
        parts.shuffle(random);
        parts.join(joint)
    };
    let release = if is_strict { "rel and not bar" } else { "rel" };
    let (test, not) = if is_inverted { ("<>", "") } else { ("=", "not") };
    let body: [&str; 4] = [
        &format!(
            "phase = if ask then Locked else if {release} then Free else (Free -> pre phase);"
        ),
        &format!("flag = phase {test} Locked;"),
        &format!("free = true -> {not} pre flag;"),
        if has_assert { "assert ask => phase = Locked;" } else { "" },
    ];
    format!(
        "type Phase = enum {{ {} }};
        node Lock(ask, rel, bar: bool) returns (free: bool);
        (*@contract var barred: bool = {}; guarantee \"free if barred\" barred => free; *)
        var phase: Phase; flag: bool; let {} tel
        node m(ask, rel, bar: bool^{count}) returns (free: bool^{count});
        let free[k] = Lock(ask[k], rel[k], bar[k]); tel",
        shuffled(&["Free", "Locked", "Asked", "Failed"][..spare], ", "),
        shuffled(&["bar", "(not rel and (false -> pre barred))"], " or "),
        shuffled(&body, " "),
    )
}

#[derive(Clone, Copy, Default)]
struct Lock {
    inputs: [bool; 3],
    is_locked: bool,
    /// A lock that a change adds has no past.
    is_known_barred: bool,
}

/// Runs a tick. Gives whether each lock is free, and whether the guarantee is broken.
fn step(locks: &mut [Lock], is_strict: bool) -> (Vec<reference::Value>, bool) {
    let mut is_broken = false;
    let free = Vec::from_iter(locks.iter_mut().map(|lock| {
        let ([ask, rel, bar], was_locked) = (lock.inputs, lock.is_locked);
        lock.is_locked = ask || was_locked && (!rel || is_strict && bar);
        lock.is_known_barred = bar || !rel && lock.is_known_barred;
        is_broken |= lock.is_known_barred && was_locked;
        Ok((!was_locked).into())
    }));
    (free, is_broken)
}

#[test]
fn computed_flags_and_ghosts_follow_their_locks_through_many_edits() {
    seeds(200).for_each(|seed| {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (mut locks, mut is_strict) = (vec![Lock::default(); 2], false);
        let mut run = Checked::new(load(&text(random, 2, is_strict)));
        for _ in 0..3 {
            for _ in 0..6 {
                let mut settings = String::new();
                for (k, lock) in locks.iter_mut().enumerate() {
                    lock.inputs = [0.2, 0.2, 0.1].map(|it| random.random_bool(it));
                    let [ask, rel, bar] = lock.inputs;
                    settings += &format!("ask[{k}]={ask} rel[{k}]={rel} bar[{k}]={bar} ");
                }
                let is_broken = run.ticks(&settings).iter().any(|it| it.contains("is broken"));
                assert_eq!((run.outputs.clone(), is_broken), step(&mut locks, is_strict), "seed {seed}");
            }
            let count = random.random_range(2..5);
            let row = |k| match k < locks.len() {
                true => format!("free[{k}]/flag,compute free[{k}]/phase,keep"),
                false => format!("free[{k}]/flag,afresh free[{k}]/phase,afresh ask[{k}],afresh rel[{k}],afresh bar[{k}],afresh"),
            };
            let rows = Vec::from_iter((0..count).map(row)).join(" ");
            is_strict = random.random();
            locks.resize(count, Lock::default());
            let changed = run.change(load(&text(random, count, is_strict)), &rows);
            let mut ahead = locks.clone();
            let would_break = (0..10).any(|_| step(&mut ahead, is_strict).1);
            assert_eq!((!changed.objections.is_empty(), changed.asked.len()), (would_break, 0), "seed {seed}");
            run = changed.next;
        }
    });
}
