//! A controller that has computed wrongly: its values are evidence, and the run can be mended.

use crate::support::{Background, Sandbox, eventually};
use crate::{await_more, column};
use deploy::api::Action;

const MODEL: &str = "m.lus --placement m.csv";
const STEP: &str = "(if x = 7 then # else 0)";

/// A run whose plan adds another number to `y` than its model does, at each tick at which `x` is 7.
fn faulty(memory: &str, options: &str) -> (Sandbox, Background) {
    let model = format!("node m(x: int) returns (y: int); let y = {memory} + {STEP}; tel");
    faulty_run(&model, "", options)
}

fn faulty_run(model: &str, more_places: &str, options: &str) -> (Sandbox, Background) {
    let (site, model) = (Sandbox::new(), |step: &str| model.replace('#', step));
    site.write("m.lus", &model("1000003"));
    site.write("m.csv", &format!("signal,controller\nx,west\ny,west\n{more_places}"));
    site.ok(&format!("run {MODEL} --dir run --ticks 5"));
    site.forge("run/model.bin", "1000003", "1000004");
    site.list_files_anew("run");
    site.write("m.lus", &model("1000004"));
    let run = site.spawn(&format!("run {MODEL} --dir run {options}"));
    await_more(&site, "run", "y", 60);
    (site, run)
}

/// Returns the first wrong tick.
fn go_wrong(site: &Sandbox) -> u64 {
    let tick = site.ok("set --dir run x 7").trim().parse().unwrap();
    site.ok("set --dir run x 0");
    await_more(site, "run", "y", 5);
    tick
}

fn await_alarm(site: &Sandbox, tick: u64) {
    let text = format!("y differs from the reference, first at tick {tick} ");
    eventually("the alarm is raised", || {
        site.status()?["alarms"].to_string().contains(&text).then_some(())
    });
}

#[test]
fn a_run_with_a_wrong_state_is_backed_up_and_a_change_or_a_restore_mends_it() {
    let (site, _run) = faulty("(0 -> pre y)", "");
    let tick = go_wrong(&site);
    let warning = "differs from the reference";
    site.expect(0, warning, "backup --dir run --out evidence");
    site.expect(1, &format!("y at tick {tick}: saved 1000003"), "verify --dir evidence");
    site.expect(0, warning, &format!("change --dir run {MODEL} --yes"));
    let _restored = site.spawn(&format!("run {MODEL} --dir evidence"));
    for dir in ["run", "evidence"] {
        let from = await_more(&site, dir, "y", 20) + 10;
        let [saved, right] = ["export", "replay"]
            .map(|it| site.ok(&format!("{it} --dir {dir} y --from {from} --to {}", from + 10)));
        assert_eq!(saved, right);
    }
}

#[test]
fn a_change_mends_a_wrong_state_in_a_region_that_is_far_ahead() {
    let model = format!(
        "node m(x: int) returns (y, n: int); let y = (0 -> pre y) + {STEP}; n = 0 -> pre n + 1; tel"
    );
    let (site, _run) = faulty_run(&model, "n,east\n", "");
    site.order("run", Action::Pause, "east");
    await_more(&site, "run", "y", 400);
    let tick = go_wrong(&site);
    site.order("run", Action::Resume, "east");
    let warning = format!("warning: y at tick {tick} differs from the reference");
    site.expect(0, &warning, &format!("change --dir run {MODEL} --yes"));
    let from = await_more(&site, "run", "y", 20) + 10;
    let [saved, right] = ["export", "replay"]
        .map(|it| site.ok(&format!("{it} --dir run y --from {from} --to {}", from + 10)));
    assert_eq!(saved, right);
}

/// With `keep` from the start, the wrong value is in a checkpoint's findings. Without, it is in none.
fn outlasts_changes_until_it_is_pruned(keep: &str) {
    let (site, mut run) = faulty("x", keep);
    let tick = go_wrong(&site);
    await_alarm(&site, tick);
    await_more(&site, "run", "y", 250);
    site.ok(&format!("change --dir run {MODEL} --yes"));
    site.ok(&format!("change --dir run {MODEL} --keep 1s --yes"));
    await_more(&site, "run", "y", 250);
    await_alarm(&site, tick);
    assert!(site.floor("run").unwrap() <= tick);
    let evidence = site.ok(&format!("export --dir run --from {tick} --to {}", tick + 1));
    assert_eq!(column(&evidence, "y"), ["1000010"]);

    site.ok("stop --dir run");
    run.exit_code();
    let end =
        site.ok("export --dir run y").lines().last().unwrap().split_once(',').unwrap().0.to_owned();
    site.ok(&format!("prune --dir run --before {end}"));
    let _run = site.spawn(&format!("run {MODEL} --dir run --keep 1s"));
    site.await_floor("run", end.parse().unwrap());
}

#[test]
fn a_wrong_value_outlasts_changes_until_it_is_pruned() {
    outlasts_changes_until_it_is_pruned("--keep 1s");
}

#[test]
fn a_wrong_value_in_a_plans_last_ticks_outlasts_changes_until_it_is_pruned() {
    outlasts_changes_until_it_is_pruned("");
}

#[test]
fn a_floor_that_is_past_one_regions_change_stops_at_a_wrong_value_from_before_anothers() {
    let model =
        format!("node m(x: int) returns (y, z: int); let y = x + {STEP}; z = 0 -> pre z + 1; tel");
    let (site, mut run) = faulty_run(&model, "z,east\n", "");
    // A change goes on over wrong values only if it has met one by the last region's tick.
    go_wrong(&site);
    await_more(&site, "run", "z", 50);
    site.order("run", Action::Pause, "east");
    await_more(&site, "run", "y", 400);
    site.order("run", Action::Resume, "east");
    site.write("m.lus", &format!("-- edited\n{}", model.replace('#', "1000004")));
    let tick = go_wrong(&site);
    let first: u64 = site.ok(&format!("change --dir run {MODEL} --yes")).trim().parse().unwrap();
    site.ok("stop --dir run");
    run.exit_code();
    let mut run = site.start(MODEL);
    await_more(&site, "run", "z", 30);
    // On a busy machine, the change may take longer than the pause.
    match first + 10 <= tick {
        true => site.set_base(&site.store_checkpoint(first + 10)),
        false => site.set_floor(tick),
    }
    site.ok("stop --dir run");
    run.exit_code();

    let _run = site.spawn(&format!("run {MODEL} --dir run --keep 1s"));
    while await_more(&site, "run", "z", 50) < tick + 150 {}
    await_alarm(&site, tick);
    assert!(site.floor("run").unwrap() <= tick);
    site.expect(1, &format!("y at tick {tick}: saved 1000010"), "verify --dir run");
}
