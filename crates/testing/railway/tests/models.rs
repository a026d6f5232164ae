//! What every generated railway promises.

use clap::ValueEnum;
use railway::{BLOCKS_PER_CONTROLLER, Error, Kind, Railway};
use rand::{Rng, SeedableRng, rngs::StdRng};
use reference::Interpreter;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;

fn load(railway: &Railway) -> lustre::Model {
    lustre::load_text("model.lus", &railway.model(), None).unwrap_or_else(|error| panic!("{error}"))
}

fn plan(railway: &Railway) -> planner::Plan {
    let graph = flatten::flatten(&load(railway)).unwrap();
    let rows =
        trace::read_placement(railway.placement().as_bytes(), "placement.csv".as_ref()).unwrap();
    let placement = planner::Placement::from_rows(&graph, &rows).unwrap();
    planner::plan(&graph, &placement, &planner::Options::textbook()).unwrap()
}

#[test]
fn every_kind_and_size_plans_with_five_blocks_a_controller() {
    for &kind in Kind::value_variants() {
        for controllers in [2, 3, 4, 5, 9, 17, 33, 70] {
            let railway = Railway::new(kind, controllers, controllers as u64).unwrap();
            let model = load(&railway);
            assert_eq!(model.main().equations.len(), railway.blocks(), "{kind}");
            if kind != Kind::Country {
                assert_eq!(railway.blocks(), BLOCKS_PER_CONTROLLER * controllers, "{kind}");
            }
            assert!(model.warnings.is_empty(), "{kind}");
            assert_eq!(plan(&railway).programs.len(), controllers, "{kind}");
        }
    }
}

#[test]
fn each_kind_has_its_documented_cycle_ratio() {
    for &kind in Kind::value_variants() {
        let hops_per_delay = match kind {
            Kind::Ring | Kind::BunchedRing => 16.0,
            Kind::Routes => 4.0,
            Kind::Pairs | Kind::Centre | Kind::Stations | Kind::Country => 2.0,
            // Their cycles are drawn at random.
            Kind::Circles | Kind::Irregular | Kind::Hubs | Kind::Slips => continue,
            _ => 1.0,
        };
        assert_eq!(
            plan(&Railway::new(kind, 64, 1).unwrap()).cycle_ratio,
            1.0 / hops_per_delay,
            "{kind}"
        );
    }
}

#[test]
fn the_busiest_junctions_hear_over_a_hundred_sections_and_hold_dozens_of_blocks() {
    let model = Railway::new(Kind::Junctions, 640, 1).unwrap().model();
    let busy = |section: &&str| {
        section.matches("pre telegram_").count() > 100 && section.lines().count() > 36
    };
    assert_eq!(model.split("-- Section").filter(busy).count(), 3);
}

#[test]
fn wild_inputs_leave_nothing_undefined_and_occupancy_shows_in_the_same_tick() {
    let mut rng = StdRng::seed_from_u64(5);
    // A country has other sensors, and a test of its own.
    for &kind in Kind::value_variants().iter().filter(|&&it| it != Kind::Country) {
        let model = load(&Railway::new(kind, 12, 2).unwrap());
        let position = |columns: Vec<trace::Column>, name| {
            columns.iter().position(|it| it.name == name).unwrap()
        };
        let (sensor, stream) = railway::reaction_pair(7);
        let (sensor, stream) =
            (position(model.inputs(), sensor), position(model.outputs(), stream));
        let mut reference = Interpreter::new(&model).unwrap();
        let mut inputs = vec![Some(0); model.inputs().len()];
        for tick in 0..3000 {
            let chance = if tick < 500 { 0.5 } else { 0.005 };
            for sensors in inputs.chunks_mut(2) {
                if rng.random_bool(chance) {
                    sensors.copy_from_slice(&[
                        Some(rng.random_range(0..=1)),
                        Some(rng.random_range(0..=200)),
                    ]);
                }
            }
            let outputs = reference.step(&inputs).outputs;
            assert!(outputs.iter().all(Result::is_ok), "{kind} at tick {tick}");
            assert_eq!(outputs[stream].as_ref().ok(), inputs[sensor].as_ref());
        }
    }
}

#[test]
fn the_trains_bring_out_every_aspect() {
    let dir = tempfile::tempdir().unwrap();
    let files = Railway::new(Kind::Line, 40, 1).unwrap().write(dir.path(), 1500).unwrap();
    let model = lustre::load(&files.model, None).unwrap();
    let (columns, mut reference) = (model.outputs(), Interpreter::new(&model).unwrap());
    let mut reader = trace::InputReader::open(&files.inputs, &model.inputs()).unwrap();
    let mut seen = BTreeSet::new();
    while let Some(row) = reader.next_row().unwrap() {
        let inputs: Vec<_> = row.iter().copied().map(Some).collect();
        let outputs = columns.iter().zip(reference.step(&inputs).outputs);
        let aspects = outputs.filter(|(column, _)| column.name.starts_with("aspect_"));
        seen.extend(aspects.map(|(column, value)| column.kind.format(*value.as_ref().unwrap())));
    }
    assert_eq!(Vec::from_iter(seen), ["DoubleYellow", "Green", "Red", "Yellow"]);
}

#[test]
fn a_seed_fixes_the_files_and_a_longer_trace_extends_a_shorter() {
    let generate = |seed, ticks| {
        let (railway, mut inputs) = (Railway::new(Kind::Mesh, 30, seed).unwrap(), Vec::new());
        railway.write_inputs(ticks, &mut inputs).unwrap();
        (railway.placement(), inputs)
    };
    assert_eq!(generate(1, 50), generate(1, 50));
    assert_ne!(generate(1, 50).0, generate(2, 50).0);
    assert!(generate(1, 90).1.starts_with(&generate(1, 50).1));
}

#[test]
fn writing_replaces_a_generated_model_and_never_a_users_own() {
    let (dir, railway) = (tempfile::tempdir().unwrap(), Railway::new(Kind::Line, 2, 1).unwrap());
    railway.write(dir.path(), 1).unwrap();
    let files = railway.write(dir.path(), 1).unwrap();
    fs::write(&files.model, "node Mine").unwrap();
    assert!(matches!(railway.write(dir.path(), 1), Err(Error::Occupied(_))));
    assert_eq!(fs::read_to_string(files.model).unwrap(), "node Mine");
}

#[test]
fn sizes_out_of_range_are_refused() {
    for controllers in [0, 1, 10_001] {
        assert!(matches!(Railway::new(Kind::Line, controllers, 1), Err(Error::Size(_))));
    }
}

#[test]
fn each_areas_part_of_a_model_gives_the_streams_of_the_whole() {
    for kind in [Kind::Line, Kind::Junctions, Kind::Stations, Kind::Mesh] {
        let railway = Railway::in_areas(kind, 12, 3, 1).unwrap();
        let (whole, placement) = (load(&railway), railway.placement());
        let (mut stimulus, mut rows) = (reference::Stimulus::new([&whole]), Vec::new());
        let mut interpreter = Interpreter::new(&whole).unwrap();
        for _ in 0..100 {
            let inputs =
                Vec::from_iter(whole.inputs().iter().map(|it| Some(stimulus.value(&it.kind))));
            let outputs = interpreter.step(&inputs).outputs.iter().map(|it| it.ok());
            let names = whole.inputs().into_iter().chain(whole.outputs()).map(|it| it.name);
            rows.push(BTreeMap::from_iter(names.zip(inputs.iter().copied().chain(outputs))));
        }
        let mut streams = 0;
        for area in 0..3 {
            let is_here = |name: &str| {
                (4 * area..4 * area + 4)
                    .any(|it| placement.contains(&format!("\n{name},c{it:03}\n")))
            };
            let name = |&var: &u32| &*whole.main().vars[var as usize].name;
            let blocks = whole.main().equations.iter().filter(|it| is_here(name(&it.targets[0])));
            let inputs = whole.main().inputs().iter().map(|it| &*it.name).filter(|it| is_here(it));
            let text = lustre::area::text_of(
                &railway.model(),
                inputs.chain(blocks.flat_map(|it| &it.targets).map(name)),
            );
            let part = lustre::load_text("model.lus", &text, None).unwrap();
            let mut interpreter = Interpreter::new(&part).unwrap();
            for row in &rows {
                let step =
                    interpreter.step(&Vec::from_iter(part.inputs().iter().map(|it| row[&it.name])));
                assert!(
                    step.outputs
                        .iter()
                        .map(|it| it.ok())
                        .eq(part.outputs().iter().map(|it| row[&it.name])),
                    "{kind}"
                );
            }
            streams += part.outputs().len();
        }
        assert_eq!(streams, whole.outputs().len());
    }
}
