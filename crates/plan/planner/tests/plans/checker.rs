//! The checker refuses damaged plans, and accepts only those that still compute the model.

use crate::support::{load, railway, run_graph, run_programs, tangle};
use machine::program::{Program, Read, Source, Stage};
use machine::{Op, Value};
use planner::{Options, PlanError, Recipe, check, plan};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedMutRandom};
use rayon::prelude::*;
use std::collections::BTreeMap;

const TICKS: usize = 24;

fn stages(programs: &mut [Program]) -> Vec<&mut Stage> {
    let buffers = programs.iter_mut().flat_map(|program| &mut program.buffers);
    let stages = buffers.filter_map(|buffer| match &mut buffer.source {
        Source::Stage(stage) => Some(stage),
        _ => None,
    });
    stages.collect()
}

fn reads(programs: &mut [Program]) -> Vec<&mut Read> {
    stages(programs).into_iter().flat_map(|stage| &mut stage.reads).collect()
}

/// Changes one thing that the programs' values may depend on. None if there is no such thing.
fn damage(programs: &mut [Program], rng: &mut StdRng) -> Option<()> {
    let (number, value) = (rng.random_range(0..6), Value::defined(rng.random_range(0..100)));
    match rng.random_range(0..11) {
        0 => *stages(programs).choose_mut(rng)?.registers.choose_mut(rng)? = value,
        1 => *stages(programs).choose_mut(rng)?.row.choose_mut(rng)? = number,
        2 => stages(programs).choose_mut(rng)?.code.choose_mut(rng)?.args[1] = number,
        3 => stages(programs).choose_mut(rng)?.code.choose_mut(rng)?.op = Op::BitOr,
        4 => stages(programs).choose_mut(rng)?.code.reverse(),
        5 => stages(programs).choose_mut(rng)?.updates.choose_mut(rng)?.1 = number,
        6 => *reads(programs).choose_mut(rng)?.initial.choose_mut(rng)? = value,
        7 => reads(programs).choose_mut(rng)?.buffer = number,
        8 => {
            let mut reads = reads(programs);
            let read = reads.choose_mut(rng)?;
            (read.delay, read.window) = (number % 2, 2);
            read.initial.resize(read.loads.len() * read.delay as usize, value);
        }
        9 => programs.choose_mut(rng)?.streams.choose_mut(rng)?.column = number,
        _ => {
            let buffer = programs.choose_mut(rng)?.buffers.choose_mut(rng)?;
            *buffer.exports.choose_mut(rng)?.columns.choose_mut(rng)? = number;
        }
    }
    Some(())
}

#[test]
fn no_damage_that_changes_a_stream_gets_through() {
    let count = |seed| {
        let mut refused = 0;
        let (graph, placement) = tangle(seed);
        let sound = plan(&graph, &placement, &Options::default()).unwrap().programs;
        let expected = run_graph(&graph, TICKS);
        let mut rng = StdRng::seed_from_u64(seed);
        for _ in 0..60 {
            let mut programs = sound.clone();
            damage(&mut programs, &mut rng);
            match check(&graph, &placement, &programs) {
                Ok(()) => assert_eq!(run_programs(&programs, TICKS, None), expected, "{seed}"),
                Err(_) => refused += 1,
            }
        }
        refused
    };
    let refused: usize = (0..500).into_par_iter().map(count).sum();
    assert!(refused > 5_000, "only {refused} damaged plans were refused");
}

#[test]
fn a_race_is_refused_whichever_replica_is_wrong() {
    let (graph, placement) = railway(railway::Kind::Mesh, 12, 1);
    let shadow_recipe =
        Some(Recipe { core: 0, with_halo: 0, replicas: 3, at_bridges: 3, of_hubs: 0 });
    let options = Options { shadow_recipe, ..Options::default() };
    let sound = plan(&graph, &placement, &options).unwrap().programs;
    let mut fillers = BTreeMap::<_, Vec<_>>::new();
    for (controller, program) in sound.iter().enumerate() {
        for (buffer, exports) in program.buffers.iter().map(|it| &it.exports).enumerate() {
            for (export, to) in exports.iter().enumerate() {
                fillers.entry(to.mirror).or_default().push((controller, buffer, export));
            }
        }
    }
    let race = fillers.into_values().find(|race| race.len() == 3).unwrap();
    for (controller, buffer, export) in race {
        let mut programs = sound.clone();
        programs[controller].buffers[buffer].exports[export].columns.reverse();
        assert!(check(&graph, &placement, &programs).is_err());
        let mut programs = sound.clone();
        programs[controller].buffers[buffer].exports[export].is_raced = false;
        assert!(check(&graph, &placement, &programs).is_err());
    }
}

const RELAYED: &str = "node main(x: int) returns (c: int); var a, b: int;
    let a = x + 1; b = a; c = b * 2; tel";
const SPREAD: &str = "signal,controller\nx,p\na,p\nb,q\nc,r\n";

fn fault_after(change: impl Fn(&mut [Program])) -> &'static str {
    let (graph, placement) = load(RELAYED, SPREAD);
    let options = Options { snapshot_interval: 50, ..Options::textbook() };
    let mut programs = plan(&graph, &placement, &options).unwrap().programs;
    change(&mut programs);
    match check(&graph, &placement, &programs) {
        Err(PlanError::Buffer { fault, .. } | PlanError::Cluster(fault)) => fault,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_window_without_room_is_refused() {
    let fault = fault_after(|programs| reads(programs)[0].window = 0);
    assert_eq!(fault, "a window leaves its producer no room");
}

#[test]
fn a_buffer_that_cannot_replay_a_snapshot_interval_is_refused() {
    let fault = fault_after(|programs| programs[0].buffers[0].capacity = 50);
    assert_eq!(fault, "too small to replay");
}

#[test]
fn a_missing_stream_is_refused() {
    let fault = fault_after(|programs| programs[2].streams.clear());
    assert_eq!(fault, "an output is not saved once, where it was placed");
}

#[test]
fn stages_that_wait_for_each_other_are_refused() {
    let model = "node main() returns (a, b: int); let a = 0 -> pre b; b = a + 1; tel";
    let (graph, placement) = load(model, "signal,controller\na,p\nb,q\n");
    let mut programs = plan(&graph, &placement, &Options::textbook()).unwrap().programs;
    for read in reads(&mut programs) {
        (read.delay, read.initial) = (0, Vec::new());
    }
    let refusal = PlanError::Cluster("some stages wait for each other within one tick");
    assert_eq!(check(&graph, &placement, &programs), Err(refusal));
}

#[test]
fn a_block_that_runs_elsewhere_is_refused() {
    let (graph, placement) = load(RELAYED, SPREAD);
    let mut moved = placement.clone();
    moved.of_block[2] = 0;
    let programs = plan(&graph, &moved, &Options::textbook()).unwrap().programs;
    assert_eq!(check(&graph, &placement, &programs), Err(PlanError::Misplaced("b".into())));
}
