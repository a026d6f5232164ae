//! Every case of the corpus, through `reference` and on a real cluster.

mod support;

use equivalence::corpus::{self, Case, Verdict};
use rayon::prelude::*;
use std::os::unix::fs::symlink;
use std::process::Stdio;
use support::{Background, Sandbox};

const CONTROLLERS: usize = 3;
/// A cluster mostly sleeps, so many more can run at once than there are cores.
const CLUSTERS_AT_ONCE: usize = 16;

#[test]
fn every_corpus_case_gives_the_provers_trace_in_the_reference_and_on_a_cluster() {
    let cases = corpus::cases().unwrap();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(CLUSTERS_AT_ONCE).build().unwrap();
    let fails = |case: &&Case| std::panic::catch_unwind(|| check(case)).is_err();
    let failed: Vec<_> = pool.install(|| {
        cases.par_iter().with_max_len(1).filter(fails).map(|case| &case.name).collect()
    });
    assert!(failed.is_empty(), "{failed:?}");
}

fn check(case: &Case) {
    let sandbox = Sandbox::new();
    symlink(case.model.parent().unwrap(), sandbox.path("case")).unwrap();
    let model = format!("case/model.lus --main {} --inputs case/inputs.csv", case.main);
    let code = match case.verdict() {
        Verdict::Matches => 0,
        Verdict::StopsAfter(_) => 1,
        Verdict::Refused => {
            return assert!(
                sandbox.stderr(2, &format!("reference {model}")).contains("not supported")
            );
        }
    };
    let reference = sandbox.output(&format!("reference {model}"));
    assert_eq!(reference.status.code(), Some(code), "{}", case.name);
    let reference = String::from_utf8(reference.stdout).unwrap();
    case.check(&reference).unwrap();

    sandbox.write("placement.csv", &dealt_placement(case));
    let mut run =
        sandbox.command(&format!("run {model} --placement placement.csv --seed 1 --dir run"));
    run.stderr(Stdio::null());
    assert_eq!(Background::spawn(run).exit_code(), Some(code), "{}", case.name);
    assert_eq!(sandbox.ok("export --dir run"), reference, "{}", case.name);
}

/// Deals inputs and blocks to the controllers in turn, so that most signals cross the medium.
fn dealt_placement(case: &Case) -> String {
    let graph = flatten::flatten(&lustre::load(&case.model, Some(&case.main)).unwrap()).unwrap();
    let names = graph.blocks.iter().filter_map(|block| block.names.first());
    let rows = names.enumerate().map(|(turn, name)| format!("{name},c{}\n", turn % CONTROLLERS));
    format!("signal,controller\n{}", rows.collect::<String>())
}
