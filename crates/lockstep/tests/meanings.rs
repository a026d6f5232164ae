//! A model and its files mean what they say, and a stored model keeps the meaning that its release gave it.
//!
//! `scripts/record-meanings` made the archive.

mod support;

use support::Sandbox;

/// What `y` holds at each tick.
fn values(site: &Sandbox, name: &str) -> Vec<i64> {
    let export = site.ok(&format!("export --dir {name} y"));
    export.lines().skip(1).map(|row| row.split_once(',').unwrap().1.parse().unwrap()).collect()
}

/// Resumes a recorded run for 20 more ticks, and gives `y` at those.
#[track_caller]
fn resume(name: &str, options: &str, told: &str) -> Vec<i64> {
    let site = Sandbox::with_archive("meanings");
    let before = values(&site, name);
    site.expect(0, told, &format!("verify --dir {name}"));
    let ticks = before.len() + 20;
    site.expect(0, told, &format!("run {name}.lus {options} --ticks {ticks} --dir {name}"));
    site.expect(0, told, &format!("verify --dir {name}"));
    let mut all = values(&site, name);
    let later = all.split_off(before.len());
    assert_eq!(all, before);
    later
}

#[test]
fn a_run_of_0_4_goes_on_as_it_began_and_is_told_what_would_differ_now() {
    assert_eq!(resume("timer", "--controllers 1", "computes timer.lus:5 in another way"), [28; 20]);
    assert_eq!(resume("marked", "--controllers 1", "takes `proved` for the main node"), [1; 20]);
    assert_eq!(resume("swallowed", "--controllers 1", "expected `;`, found `y`"), [0; 20]);
}

#[test]
fn an_upgrade_keeps_a_lock_that_no_output_has_shown_yet() {
    assert_eq!(resume("lock", "--controllers 1", "computes lock.lus:2 in another way"), [1; 20]);
}

#[test]
fn an_upgrade_reads_earlier_models_as_their_release_did() {
    assert_eq!(resume("edge", "--controllers 2", "computes edge.lus:5 in another way"), [7; 20]);
    assert_eq!(resume("nested", "--controllers 2", "This version refuses it"), [3; 20]);
    assert_eq!(resume("nested", "--controllers 2 --verified-with jkind", ""), [3; 20]);

    let site = Sandbox::with_archive("meanings");
    let run = format!(
        "run new.lus --controllers 2 --ticks {} --dir nested",
        values(&site, "nested").len() + 5
    );
    for (held, code, message) in
        [("not a -> false and", 2, "do not give `held:pre held` the value"), ("not a ->", 0, "")]
    {
        let head = "node nested(x, a, b: bool) returns (y: int); var held: bool;";
        site.write("new.lus", &format!("{head} let held = {held} pre held; y = 3; tel"));
        site.expect(code, message, &run);
    }
}

#[test]
fn an_upgrade_rounds_and_starts_what_0_3_did() {
    assert_eq!(resume("loop", "--controllers 1", "computes loop.lus:4 in another way"), [28; 20]);
    assert_eq!(resume("guarded", "--controllers 2", ""), [1; 20]);
    assert_eq!(Sandbox::with_archive("meanings").stderr(0, "verify --dir guarded"), "");
}

#[test]
fn the_past_of_a_constant_is_its_old_value_after_a_change() {
    let site = Sandbox::new();
    for delay in ["1.0", "0.58"] {
        let body = format!("var delay: real; let delay = {delay}; y = int(pre delay / 0.02); tel");
        site.write(&format!("{delay}.lus"), &format!("node m() returns (y: int); {body}"));
    }
    let _run = site.start("1.0.lus --controllers 1");
    site.write("carry.csv", "signal,from\ndelay,keep\n");
    let tick = site.ok("change --dir run 0.58.lus --controllers 1 --carry carry.csv --yes");
    site.await_more("run", 5);
    assert_eq!(values(&site, "run")[tick.trim().parse().unwrap()..][..3], [50, 29, 29]);
    site.ok("verify --dir run");
}

/// A text that gives other values stands in for one that this version reads in another way.
#[test]
fn an_upgrade_is_refused_if_an_earlier_models_saved_value_differs() {
    let site = Sandbox::with_archive("meanings");
    let before = values(&site, "edge");
    site.forge("edge/past.bin", "else 1000", "else 2000");
    let run = format!("run edge.lus --controllers 2 --ticks {} --dir edge", before.len() + 1);
    site.expect(1, "y at tick 0: saved 1000; the reference has 2000", &run);
    assert_eq!(values(&site, "edge"), before);
}

#[test]
fn a_change_keeps_the_old_meaning_for_the_same_text_and_takes_the_new_one_for_an_edited_text() {
    let site = Sandbox::with_archive("meanings");
    let _run = resume_timer(&site);
    let text = std::fs::read_to_string(site.path("timer.lus")).unwrap();
    site.write("edited.lus", &(text + "-- verified again\n"));
    for (model, value) in [("timer", 28), ("edited", 29)] {
        site.await_more("timer", 5);
        let change = format!("change --dir timer {model}.lus --controllers 1 --yes");
        site.expect(0, "computes timer.lus:5 in another way", &change);
        site.await_more("timer", 5);
        assert_eq!(values(&site, "timer").last(), Some(&value));
    }
    assert_eq!(site.stderr(0, "verify --dir timer"), "");
}

/// Until it has started, its directory names the archive's ports, where another test's copy of the run may answer.
fn resume_timer(site: &Sandbox) -> support::Background {
    let run = site.spawn("run timer.lus --controllers 1 --dir timer");
    support::eventually("it has resumed", || run.stderr().contains("resuming").then_some(()));
    run
}

#[test]
fn a_change_that_names_another_prover_takes_the_new_meaning() {
    let site = Sandbox::with_archive("meanings");
    let _run = resume_timer(&site);
    site.await_more("timer", 5);
    site.ok("change --dir timer timer.lus --controllers 1 --verified-with jkind --yes");
    site.await_more("timer", 5);
    assert_eq!(values(&site, "timer").last(), Some(&29));
}

#[test]
fn the_hosts_that_keep_the_model_say_that_its_meaning_is_out_of_date() {
    let site = Sandbox::with_archive("meanings");
    let host = |n| format!("[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\n", site.subnet());
    site.write("hosts.toml", &[1, 2, 3].map(host).concat());
    site.ok("bundle timer.lus --controllers 1 --hosts hosts.toml --from timer --out new");
    let host = site.spawn("host new/hosts/h1");
    support::eventually("it has started", || host.stderr().contains("starting").then_some(()));
    assert!(host.stderr().contains("computes timer.lus:5 in another way"));
}

#[test]
fn a_resume_refuses_a_placement_that_moves_another_part() {
    let site = Sandbox::with_archive("meanings");
    site.write("other.csv", "signal,controller\ntrack,west\ntrack[1],east\ny,west\n");
    let run =
        |placement, dir| format!("run parts.lus --placement {placement} --ticks 30 --dir {dir}");
    for dir in ["parts", "fresh"] {
        site.ok(&run("parts.csv", dir));
        site.expect(2, "a different placement", &run("other.csv", dir));
    }
}

#[test]
fn a_row_above_the_header_is_refused_in_each_kind_of_file() {
    let site = Sandbox::with_archive("meanings");
    site.write("sorted.csv", "track[0],east\nsignal,controller\ntrack,west\ny,west\n");
    let refusal = "sorted.csv:1: this row is above the header";
    site.expect(2, refusal, "plan parts.lus --placement sorted.csv");
    site.write("two.lus", "node m(x: int) returns (a: int^2; t: int); let a, t = (x^2, x); tel");
    site.write("sorted.csv", "a[1],east\nsignal,controller\nt,west\nx,west\n");
    site.expect(2, refusal, "plan two.lus --placement sorted.csv");
    site.write("sorted.csv", "delay,afresh\nsignal,from\ny,y\n");
    site.expect(2, refusal, "change --dir timer timer.lus --controllers 1 --carry sorted.csv");
    site.write("speed.lus", "node m(speed: real) returns (y: real); let y = speed; tel");
    site.write("sorted.csv", "speed;12,5\nsignal;value\n*;0,0\n");
    site.expect(2, refusal, "run speed.lus --controllers 1 --ticks 1 --safe sorted.csv --dir run");
}

#[test]
fn a_model_that_includes_itself_is_read_again_as_it_was() {
    let site = Sandbox::new();
    site.write("m.lus", "include \"m.lus\"\nnode m(x: int) returns (y: int); let y = x; tel");
    site.ok("run m.lus --controllers 1 --ticks 5 --dir run");
    site.ok("verify --dir run");
}

#[test]
fn a_variable_that_becomes_an_input_keeps_its_value_by_a_confirmed_row() {
    let site = Sandbox::new();
    let head = "returns (y: int); var";
    site.write("old.lus", &format!("node m(x: int) {head} k: int; let k = 7; y = k + x; tel"));
    site.write("new.lus", &format!("node m(x, k: int) {head} let y = k + x; tel"));
    let _run = site.start("old.lus --controllers 1");
    let change = "change --dir run new.lus --controllers 1 --yes";
    site.expect(2, "k: keep. It is a new input", change);
    site.migrate(change);
    site.await_more("run", 5);
    assert_eq!(values(&site, "run").last(), Some(&7));
}

#[test]
fn a_plan_with_several_triggers_to_a_tick_passes_its_own_check() {
    let site = Sandbox::with_passing_loop();
    site.ok(
        "plan model.lus --placement placement.csv --triggers-per-tick 4 --snapshot-interval 100",
    );
}
