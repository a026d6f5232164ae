//! What a generated country promises.

use flatten::Def;
use railway::{Error, Kind, Railway};
use rand::{Rng, SeedableRng, rngs::StdRng};
use reference::Interpreter;
use std::collections::BTreeSet;
use std::fs;

fn country(controllers: usize, seed: u64) -> (Railway, lustre::Model) {
    let railway = Railway::new(Kind::Country, controllers, seed).unwrap();
    let model = lustre::load_text("model.lus", &railway.model(), None);
    (railway, model.unwrap_or_else(|error| panic!("{error}")))
}

#[test]
fn a_whole_country_has_its_documented_size_with_any_seed() {
    for seed in 1..=4 {
        let railway = Railway::new(Kind::Country, 5000, seed).unwrap();
        let inputs = railway.placement().lines().count() - 1 - railway.blocks();
        assert!((20_000..40_000).contains(&railway.blocks()), "{} blocks", railway.blocks());
        assert!((43_000..49_000).contains(&inputs), "{inputs} inputs");
        assert_eq!(railway.deployment().unwrap().matches("name = ").count(), 400);
        let model = railway.model();
        let first = model.split("-- Interlocking").nth(1).unwrap();
        assert!(first.matches("pre proof_").count() > 500);
    }
}

#[test]
fn the_largest_station_has_nearly_100_000_operations() {
    let graph = flatten::flatten(&country(1250, 1).1).unwrap();
    let mut operations = vec![0; graph.blocks.len()];
    for signal in graph.signals.iter().filter(|it| matches!(it.def, Def::Apply { .. })) {
        operations[signal.block as usize] += 1;
    }
    let most = operations.into_iter().max().unwrap();
    assert!((80_000..=100_000).contains(&most), "{most}");
}

#[test]
fn wild_inputs_leave_nothing_undefined_and_the_interlocking_confirms_each_occupancy() {
    let (mut rng, (railway, model)) = (StdRng::seed_from_u64(5), country(60, 2));
    let (inputs, outputs) = (model.inputs(), model.outputs());
    let mut reference = Interpreter::new(&model).unwrap();
    let mut history = Vec::new();
    for _ in 0..300 {
        let draw = |it: &trace::Column| {
            Some(rng.random_range(0..if it.kind == trace::Kind::Bool { 2 } else { 100 }))
        };
        let row = Vec::from_iter(inputs.iter().map(draw));
        let shown =
            Vec::from_iter(reference.step(&row).outputs.iter().map(|it| *it.as_ref().unwrap()));
        history.push((row, shown));
    }
    for (sensor, stream) in (0..railway.sections()).map(railway::central_reaction_pair) {
        let sensor = inputs.iter().position(|it| it.name == sensor).unwrap();
        let stream = outputs.iter().position(|it| it.name == stream).unwrap();
        let follows = |lag| {
            history.iter().zip(&history[lag..]).all(|(a, b)| a.0[sensor] == Some(b.1[stream]))
        };
        assert!(follows(0) || follows(1), "{}", outputs[stream].name);
    }
}

#[test]
fn the_trains_change_inputs_at_every_tick_and_work_all_the_equipment() {
    let (dir, (railway, model)) = (tempfile::tempdir().unwrap(), country(80, 1));
    let files = railway.write(dir.path(), 1500).unwrap();
    let (columns, mut reference) = (model.outputs(), Interpreter::new(&model).unwrap());
    let mut reader = trace::InputReader::open(&files.inputs, &model.inputs()).unwrap();
    let (mut seen, mut last) = (BTreeSet::new(), Vec::new());
    while let Some(row) = reader.next_row().unwrap() {
        let inputs = Vec::from_iter(row.iter().copied().map(Some));
        let unchanged = inputs.iter().zip(&last).filter(|(now, then)| now == then).count();
        assert!(inputs.len() - unchanged >= 8);
        for (column, value) in columns.iter().zip(reference.step(&inputs).outputs) {
            seen.insert(column.kind.format(*value.as_ref().unwrap()));
        }
        last = inputs;
    }
    for value in "Red Yellow DoubleYellow Green Normal Moving Reverse Raised Lowered".split(' ') {
        assert!(seen.contains(value), "{value}");
    }
}

#[test]
fn a_users_own_deployment_file_is_never_replaced() {
    let (dir, (railway, _)) = (tempfile::tempdir().unwrap(), country(9, 1));
    railway.write(dir.path(), 1).unwrap();
    let hosts = railway.write(dir.path(), 1).unwrap().hosts.unwrap();
    fs::write(&hosts, "host = []").unwrap();
    assert!(matches!(railway.write(dir.path(), 1), Err(Error::Occupied(_))));
    assert_eq!(fs::read_to_string(hosts).unwrap(), "host = []");
}
