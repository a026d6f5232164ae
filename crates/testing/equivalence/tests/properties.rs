//! Neither reading a model's properties nor writing it out for a prover changes any of its streams.

use equivalence::corpus;
use lustre::Model;
use rayon::prelude::*;
use reference::{Interpreter, Value};
use trace::{InputReader, Kind};

type Row = Vec<Option<u64>>;

/// The corpus and some random models, each with its name and inputs.
fn subjects() -> Vec<(String, Model, Vec<Row>)> {
    let known = |row: &[u64]| Row::from_iter(row.iter().copied().map(Some));
    let of_corpus = corpus::cases().unwrap().into_iter().filter_map(|case| {
        let model = case.load().ok()?;
        let mut reader = InputReader::open(&case.inputs, &model.inputs()).unwrap();
        let rows = std::iter::from_fn(|| reader.next_row().unwrap().map(known)).collect();
        Some((case.name, model, rows))
    });
    let random = random_models::seeds(200).into_iter().map(|seed| {
        let case = random_models::Case::new(seed);
        let model = case.model();
        let rows = case.inputs(&model.inputs(), 30).iter().map(|row| known(row)).collect();
        (format!("seed {seed}"), model, rows)
    });
    of_corpus.chain(random).collect()
}

#[test]
fn a_model_has_the_same_streams_and_state_with_its_properties() {
    subjects().into_par_iter().for_each(|(name, model, rows)| {
        let judged = model.with_properties();
        let skipped = reference::skipped(&judged);
        assert!(skipped.iter().all(|it| it.subject != "property `*`"), "{skipped:?}");
        let [mut plain, mut interpreter] =
            [&model, &judged].map(|it| Interpreter::new(it).unwrap());
        for row in &rows {
            assert_eq!(interpreter.step(row).outputs, plain.step(row).outputs, "{name}");
        }
        let state = interpreter.present(&judged).convert(&judged, &model);
        assert_eq!(state, plain.present(&model), "{name}");
    });
}

#[test]
fn the_text_for_a_prover_goes_on_from_a_state_as_the_model_does() {
    subjects().into_par_iter().for_each(|(name, model, rows)| {
        for before in [0, 7] {
            let mut original = Interpreter::new(&model).unwrap();
            rows[..before].iter().for_each(|row| _ = original.step(row));
            let text = reference::lustre_from(&model, &original.present(&model)).unwrap();
            let written = lustre::load_text("written", &text, None)
                .unwrap_or_else(|error| panic!("{name}: {error}"));
            let (mut copy, columns) = (Interpreter::new(&written).unwrap(), model.outputs());
            // Lustre has no negative zero.
            let plain = |value: Value, kind: &Kind| match kind {
                Kind::Real => value.map(|bits| (f64::from_bits(bits) + 0.0).to_bits()),
                _ => value,
            };
            for (tick, row) in rows.iter().enumerate().skip(before) {
                let mut all = row.clone();
                all.resize(written.inputs().len(), None);
                let pairs = original.step(row).outputs.iter().zip(copy.step(&all).outputs);
                for ((&wanted, &found), column) in pairs.zip(&columns).filter(|it| it.0.0.is_ok()) {
                    let [wanted, found] = [wanted, found].map(|it| plain(it, &column.kind));
                    assert_eq!(found, wanted, "{name}: {} at tick {tick}", column.name);
                }
            }
        }
    });
}
