//! Every case of the corpus and some random models, through `reference` and on a real cluster.

mod support;

use equivalence::corpus::{self, Case, Verdict};
use lustre::Model;
use rayon::prelude::*;
use std::fs::File;
use std::os::unix::fs::symlink;
use std::panic::{RefUnwindSafe, catch_unwind};
use std::process::Stdio;
use support::{Background, Sandbox};
use trace::TraceWriter;

const CONTROLLERS: usize = 3;
/// A cluster mostly sleeps, so many more can run at once than there are cores.
const CLUSTERS_AT_ONCE: usize = 16;
const RANDOM_MODELS: u64 = 16;

#[test]
fn every_corpus_case_gives_the_provers_trace_in_the_reference_and_on_a_cluster() {
    let failed = failures(corpus::cases().unwrap(), check_case);
    assert!(failed.is_empty(), "{:?}", failed.iter().map(|case| &case.name).collect::<Vec<_>>());
}

#[test]
fn random_models_export_what_the_reference_prints_even_where_streams_stop() {
    assert_eq!(failures(random_models::seeds(RANDOM_MODELS), check_seed), [0u64; 0]);
}

#[test]
fn an_unknown_prover_is_refused_with_no_other_in_its_place() {
    let said = Sandbox::new().stderr(2, "check model.lus --verified-with kind2-5");
    assert!(said.contains("Leave the option out") && !said.contains("similar"), "{said}");
}

#[test]
fn a_run_is_verified_and_resumed_as_the_prover_that_it_began_with_reads_it() {
    let sandbox = Sandbox::new();
    let model = "const LIMIT: int^3 = [40, 80, 120]; node board() returns (shown: int); var t: int;
        let t = 0 -> pre t + 1; shown = 0 -> pre LIMIT[t mod 3]; tel";
    sandbox.write("model.lus", model);
    let run = "run model.lus --controllers 1 --dir run";
    sandbox.expect(2, "write `(pre LIMIT)[t mod 3]`", &format!("{run} --ticks 2"));
    sandbox.ok(&format!("{run} --ticks 2 --verified-with kind2-3"));
    let other = format!("{run} --ticks 4 --verified-with jkind");
    sandbox.expect(2, "began with --verified-with kind2-3", &other);
    sandbox.ok(&format!("{run} --ticks 4"));
    assert_eq!(sandbox.ok("export --dir run"), "tick,shown\n0,0\n1,80\n2,120\n3,40\n");
    sandbox.ok("verify --dir run");
}

#[test]
fn a_placement_reaches_into_calls_and_composites() {
    let sandbox = Sandbox::new();
    let model = "node station(x: int) returns (y: int); var points: int;
        let points = x -> pre points + x; y = 10 * points; tel
        node main(track: int^2) returns (north: int); let north = station(track[0] + track[1]); tel";
    sandbox.write("model.lus", model);
    sandbox.write("inputs.csv", "tick,track[0],track[1]\n0,1,2\n1,3,4\n");
    sandbox.write(
        "placement.csv",
        "signal,controller\ntrack,a\ntrack[1],b\nnorth,c\nnorth/points,d\n",
    );
    assert!(sandbox.ok("check model.lus --placement placement.csv").contains("4 controllers"));
    sandbox.ok("run model.lus --placement placement.csv --inputs inputs.csv --dir run");
    assert_eq!(sandbox.ok("export --dir run"), "tick,north\n0,30\n1,100\n");
    sandbox.ok("verify --dir run");
}

/// The items for which `check` panics.
fn failures<T: Send + RefUnwindSafe>(items: Vec<T>, check: fn(&T)) -> Vec<T> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(CLUSTERS_AT_ONCE).build().unwrap();
    let fails = |item: &T| catch_unwind(|| check(item)).is_err();
    pool.install(|| items.into_par_iter().with_max_len(1).filter(fails).collect())
}

fn check_case(case: &Case) {
    let sandbox = Sandbox::new();
    symlink(case.model.parent().unwrap(), sandbox.path("case")).unwrap();
    let mut files = format!("case/model.lus --main {} --inputs case/inputs.csv", case.main);
    if case.verdict() == Verdict::Refused {
        return assert!(sandbox.stderr(2, &format!("reference {files}")).contains("not supported"));
    }
    if let Some(prover) = case.prover {
        sandbox.expect(2, "--verified-with", &format!("reference {files}"));
        files += &format!(" --verified-with {}", prover.name());
    }
    case.check(&run_both_ways(&sandbox, &files, &case.load().unwrap())).unwrap();
}

fn check_seed(&seed: &u64) {
    let (sandbox, case) = (Sandbox::new(), random_models::Case::new(seed));
    sandbox.write("model.lus", &case.text);
    let model = case.model();
    let file = File::create(sandbox.path("inputs.csv")).unwrap();
    let mut writer = TraceWriter::new(file, &model.inputs()).unwrap();
    for row in case.inputs(&model.inputs(), 30) {
        writer.write_row(row.into_iter().map(Some)).unwrap();
    }
    writer.finish().unwrap();
    let prover = case.prover().name();
    run_both_ways(
        &sandbox,
        &format!("model.lus --inputs inputs.csv --verified-with {prover}"),
        &model,
    );
}

/// The trace that `reference` prints. A cluster must export the same bytes, and fail exactly if a stream stops.
fn run_both_ways(sandbox: &Sandbox, files: &str, model: &Model) -> String {
    let reference = sandbox.output(&format!("reference {files}"));
    let trace = String::from_utf8(reference.stdout).unwrap();
    sandbox.write("placement.csv", &dealt_placement(model));
    let mut run =
        sandbox.command(&format!("run {files} --placement placement.csv --seed 1 --dir run"));
    run.stderr(Stdio::null());
    // Some of the models break their properties on purpose.
    let said = String::from_utf8(reference.stderr).unwrap();
    let (has_stopped, is_broken) =
        (said.contains("stops before tick"), said.contains("is broken at"));
    assert_eq!(reference.status.code(), Some((has_stopped || is_broken).into()), "{said}");
    assert_eq!(Background::spawn(run).exit_code(), Some(has_stopped.into()));
    assert_eq!(sandbox.ok("export --dir run"), trace);
    trace
}

/// Deals inputs and blocks to the controllers in turn, so that most signals cross the medium.
fn dealt_placement(model: &Model) -> String {
    let graph = flatten::flatten(model).unwrap();
    let names = graph.blocks.iter().filter_map(|block| block.names.first());
    let rows = names.enumerate().map(|(turn, name)| format!("{name},c{}\n", turn % CONTROLLERS));
    format!("signal,controller\n{}", rows.collect::<String>())
}
