//! Reading a model's properties changes none of its streams.

use equivalence::corpus;
use reference::{Interpreter, Tally};
use trace::InputReader;

#[test]
fn every_corpus_model_has_the_same_streams_with_its_properties() {
    for case in corpus::cases().unwrap() {
        let Ok(model) = case.load() else { continue };
        let judged = model.with_properties();
        let [mut plain, mut interpreter] =
            [&model, &judged].map(|it| Interpreter::new(it).unwrap());
        let mut reader = InputReader::open(&case.inputs, &model.inputs()).unwrap();
        let mut tally = Tally::default();
        while let Some(row) = reader.next_row().unwrap() {
            let row = Vec::from_iter(row.iter().copied().map(Some));
            let step = interpreter.step(&row);
            assert_eq!(step.outputs, plain.step(&row).outputs, "{}", case.name);
            tally.note(reader.ticks() - 1, &step);
        }
        let state = interpreter.present(&judged).convert(&judged, &model);
        assert_eq!(state, plain.present(&model), "{}", case.name);
        for verdict in tally.verdicts(&judged, &interpreter) {
            assert_ne!(verdict.subject, "property `*`", "{verdict}");
            println!("{verdict}");
        }
        println!("{}: {} properties", case.name, judged.properties.written.len());
    }
}
