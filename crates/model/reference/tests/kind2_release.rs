//! The examples and regression tests of Kind 2 v4.0.0, in `../shared/kind2-v4-models`. Kind 2 proves every
//! property of those under `success`. With `--nocapture`, each model's outcome is printed.

use lustre::{Model, PropertyKind, Prover, Reading};
use reference::{Interpreter, Stimulus};
use std::io::Write;
use std::path::{Path, PathBuf};

/// Each says that `x * 2.1 / 2.1 = x`, which 64-bit reals do not keep.
const BROKEN_BY_ROUNDING: [&str; 2] = ["success/record2.lus", "success/test_record2.lus"];

fn models_in(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    let inside = |path: PathBuf| if path.is_dir() { models_in(&path) } else { vec![path] };
    paths.flat_map(inside).filter(|it| it.extension().is_some_and(|it| it == "lus")).collect()
}

/// A property that random inputs break, and how many ticks kept the assumptions.
fn broken_property(model: &Model) -> (Option<String>, usize) {
    let kinds = Vec::from_iter(model.inputs().into_iter().map(|it| it.kind));
    let (mut stimulus, mut ticks) = (Stimulus::new([model]), 0);
    let mut interpreter = Interpreter::new(model).unwrap();
    let start = interpreter.state();
    let kind = |span| model.properties.written.get(&span).map(|it| it.kind);
    let is_assumed = |span| matches!(kind(span), None | Some(PropertyKind::Assumption));
    if model.properties.skipped.keys().any(|&span| is_assumed(span)) {
        return (None, 0);
    }
    for _ in 0..10 {
        interpreter.set_state(&start);
        for row in stimulus.rows(kinds.clone()).take(60) {
            let before = interpreter.state();
            let unmet = interpreter.step(&row).unmet.to_vec();
            if unmet.iter().any(|it| is_assumed(it.span)) {
                interpreter.set_state(&before);
            } else if let Some(broken) = unmet.iter().find(|it| it.undefined.is_none()) {
                return (Some(model.describe_assertion(broken.span)), ticks);
            } else {
                ticks += 1;
            }
        }
    }
    (None, ticks)
}

#[test]
fn most_are_accepted_the_rest_are_refused_by_name_and_no_proved_property_breaks() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../../shared/kind2-v4-models");
    let mut paths = models_in(&root);
    if paths.is_empty() {
        // The test harness would hide an `eprintln!`.
        return writeln!(std::io::stderr(), "skipped: there is no corpus at {}", root.display())
            .unwrap();
    }
    paths.sort();
    let (mut accepted, mut faults) = (0, Vec::new());
    for path in &paths {
        let name = path.strip_prefix(&root).unwrap().display().to_string();
        let loaded = Reading::Of(Prover::Kind2V4).load(path, None);
        let (outcome, is_fault) = match loaded.and_then(|it| Interpreter::new(&it).map(|_| it)) {
            Err(error) => {
                let message = error.to_string();
                let is_bare = message.starts_with("expected ")
                    && message.lines().next().unwrap().contains(", found `");
                (format!("refused: {}", message.replace('\n', " ")), is_bare)
            }
            Ok(model) => {
                accepted += 1;
                let model = model.with_properties();
                let skipped = Vec::from_iter(model.properties.skipped.values());
                match broken_property(&model) {
                    (Some(broken), _) => {
                        (format!("accepted: broke {broken}"), name.starts_with("success"))
                    }
                    (None, ticks) => {
                        (format!("accepted: {ticks} ticks, not evaluated: {skipped:?}"), false)
                    }
                }
            }
        };
        println!("{name}: {outcome}");
        faults.extend(is_fault.then_some(name));
    }
    println!("{accepted} of {} accepted", paths.len());
    assert!(
        accepted >= 650 && faults == BROKEN_BY_ROUNDING,
        "{accepted} accepted, and wrong: {faults:?}"
    );
}
