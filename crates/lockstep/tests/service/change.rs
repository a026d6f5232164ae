use crate::support::{self, Background, Sandbox, eventually};
use crate::{MODEL, PLACEMENT, await_more, column, site};
use deploy::api::Action;
use rustix::fs::{Mode, OFlags};
use rustix::process::Signal;
use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

pub const OLD: &str = "model.lus --placement one-ring.csv";
pub const NEW: &str = "new.lus --placement new.csv";

/// The new model doubles `sum`'s step, drops `late`, adds `fresh`, and mends `broken`.
pub fn site_with_new_model() -> Sandbox {
    let site = site();
    let placement = PLACEMENT.replace("r2", "r1").replace("r3", "r1");
    site.write("one-ring.csv", &placement);
    let model =
        (MODEL.replace("step + 1", "2 * (step + 1)").replace("Timer(on, 5)", "Timer(on, 6)"))
            .replace("late = 7 -> pre (8 -> pre sum)", "fresh = 1000 -> pre fresh + 1")
            .replace("sum, late", "fresh, sum")
            .replace("100 div (20 - n)", "1");
    site.write("new.lus", &model);
    site.confirm_changes_to("new.lus");
    site.write(
        "new.csv",
        &placement.replace("late,east", "fresh,north").replace("sum,west", "sum,east"),
    );
    site
}

fn numbers(trace: &str, name: &str) -> Vec<Option<i64>> {
    column(trace, name).into_iter().map(|cell| cell.parse().ok()).collect()
}

/// `sum` rises by `step + 1` before tick `changed`, and by twice that from then on.
#[track_caller]
pub fn assert_sums(site: &Sandbox, dir: &str, changed: Option<usize>) -> Vec<i64> {
    let sums = Vec::from_iter(
        numbers(&site.ok(&format!("export --dir {dir} sum")), "sum").into_iter().flatten(),
    );
    let steps = numbers(&site.ok(&format!("export --dir {dir} --inputs step")), "step");
    // `change` prints the tick of the region that is furthest behind.
    let editions = deploy::Cluster::open(&site.path(dir)).unwrap().past.editions.clone();
    let edition = editions.iter().find(|it| Some(it.from as usize) == changed);
    let changed = edition.map(|it| it.first_tick_of("sum") as usize).or(changed);
    for tick in 1..sums.len() {
        let factor = if changed.is_some_and(|it| tick >= it) { 2 } else { 1 };
        assert_eq!(
            sums[tick] - sums[tick - 1],
            factor * (steps[tick].unwrap() + 1),
            "at tick {tick}"
        );
    }
    site.ok(&format!("verify --dir {dir}"));
    sums
}

/// The tick from which the run has the new model, if it has.
pub fn changed_at(site: &Sandbox, dir: &str) -> Option<usize> {
    let (edition, from) = deploy::Cluster::open(&site.path(dir)).unwrap().edition();
    (edition > 0).then_some(from as usize)
}

/// Its lines go to the file `watched`.
pub fn watch(site: &Sandbox, dir: &str, streams: &str) -> Background {
    let script = format!(r#"exec "$0" watch --dir {dir} {streams} --stall-ms 600000 > watched"#);
    let mut shell = std::process::Command::new("sh");
    shell.current_dir(site.path(".")).args(["-c", &script, env!("CARGO_BIN_EXE_lockstep")]);
    Background::spawn(shell)
}

pub fn watched(site: &Sandbox, stream: &str) -> Vec<(usize, i64)> {
    let text = fs::read_to_string(site.path("watched")).unwrap();
    let lines =
        text.lines().filter_map(|line| line.strip_prefix(&format!("{stream} "))?.split_once(' '));
    lines.map(|(tick, value)| (tick.parse().unwrap(), value.parse().unwrap())).collect()
}

#[test]
fn a_new_model_takes_over_at_one_tick_with_the_state_and_the_inputs_that_it_shares() {
    let site = site_with_new_model();
    let run = site.spawn(&format!("run {OLD} --dir run"));
    await_more(&site, "run", "sum", 25);
    site.ok("set --dir run step 4");
    let mut watch = watch(&site, "run", "sum late broken");

    let listed = site.stderr(0, &format!("change --dir run {NEW}"));
    let afresh = "state that starts afresh: 2\n  fresh\n  broken\n";
    for part in [
        "by a row: 1\n  sum\n",
        afresh,
        "by proof: 3\n  ring\n  done/count\n  n\n",
        "go on after a gap: 1\n  broken\n",
        "may not cover",
    ] {
        assert!(listed.contains(part), "{part} is not in {listed}");
    }
    assert_eq!(changed_at(&site, "run"), None);
    site.expect(2, "no row places", "change --dir run new.lus --placement one-ring.csv --yes");

    let tick: usize = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().unwrap();
    await_more(&site, "run", "sum", 10);
    site.ok("restart --dir run east");
    // The same model again, on other controllers and with other timing.
    site.ok("change --dir run new.lus --controllers 2 --no-shadows --jitter-ms 1 --yes");
    await_more(&site, "run", "sum", 10);
    support::signal(run.pid(), Signal::TERM);
    run.expect(0, "the plan has been changed");
    assert_eq!(watch.exit_code(), Some(0));

    let (sums, saved) = (assert_sums(&site, "run", Some(tick)), site.ok("export --dir run"));
    assert!(saved.starts_with("tick,done,fresh,sum,ring,broken,late\n"));
    assert_eq!(sums[tick + 1] - sums[tick], 10, "the value that was set holds");
    assert_eq!(numbers(&saved, "fresh")[tick - 1..tick + 2], [None, Some(1000), Some(1001)]);
    assert_eq!(numbers(&saved, "late")[tick - 1..=tick], [Some(sums[tick - 3]), None]);
    let broken = numbers(&saved, "broken");
    assert_eq!(
        [broken[19], broken[20], broken[tick - 1], broken[tick]],
        [Some(354), None, None, Some(1)]
    );
    assert_eq!(watched(&site, "sum"), Vec::from_iter(sums.iter().copied().enumerate()));
    assert_eq!((watched(&site, "late").len(), watched(&site, "broken")[20]), (tick, (tick, 1)));
    assert_eq!(
        site.ok("watch --dir run broken").lines().count(),
        watched(&site, "broken").len() + 1
    );
    let window = format!("replay --dir run n fresh --from {} --to {}", tick - 1, tick + 1);
    assert_eq!(site.ok(&window), format!("tick,n,fresh\n{0},{0},\n{tick},{tick},1000\n", tick - 1));

    site.expect(2, "different model", &format!("run {OLD} --dir run"));
    site.expect(2, "has stopped", &format!("change --dir run {NEW} --yes"));
    let _run = site.spawn("run new.lus --controllers 2 --dir run");
    await_more(&site, "run", "sum", 10);
    assert!(assert_sums(&site, "run", Some(tick)).starts_with(&sums));
}

#[test]
fn a_driver_a_setter_and_standbys_go_on_through_a_change() {
    let site = site_with_new_model();
    let _run = site.spawn(&format!("run {OLD} --field on --standby --dir run"));
    eventually("the run starts", || site.path("run/field.json").exists().then_some(()));
    let mut driver = site.command("field --dir run sum");
    driver.stdin(Stdio::piped());
    let mut driver = Background::spawn(driver);
    let mut scans = driver.child.stdin.take().unwrap();
    std::thread::spawn(move || {
        while scans.write_all(crate::support::timed(r#"{"on": true}"#).as_bytes()).is_ok() {
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    await_more(&site, "run", "done", 25);
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let setter = client::Setter::new(&cluster).unwrap();

    let tick: u64 = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().unwrap();
    assert!(setter.set("step", "3", support::PATIENCE).unwrap() >= tick);
    await_more(&site, "run", "done", 10);
    site.order("run", Action::Hold, "east");
    await_more(&site, "run", "done", 10);
    let line = || serde_json::from_str::<serde_json::Value>(&driver.line().unwrap()).unwrap();
    let shown = std::iter::repeat_with(line).find(|it| it["tick"].as_u64() > Some(tick)).unwrap();
    let sums = assert_sums(&site, "run", Some(tick as usize));
    assert_eq!(shown["value"], sums[shown["tick"].as_u64().unwrap() as usize]);
}

#[test]
fn status_names_a_hold_and_it_ends_when_nobody_renews_it() {
    use deploy::change::{Arrival, Step};
    let site = site_with_new_model();
    let _run = site.spawn(&format!("run {OLD} --dir run"));
    await_more(&site, "run", "sum", 25);
    site.ok(&format!("change --dir run {NEW} --yes"));
    let tick = await_more(&site, "run", "sum", 25);
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let network: net::Network =
        serde_json::from_slice(&fs::read(site.path("run/network.json")).unwrap()).unwrap();
    let (client, runtime) = (cluster.client().unwrap(), net::runtime().unwrap());
    let ask = |token: &str, step: Step| {
        let body = postcard::to_stdvec(&step).unwrap();
        let path = format!("{}/{token}", deploy::api::CHANGE);
        runtime.block_on(client.post(deploy::api::supervisor(0), &path, body, support::PATIENCE))
    };
    let limit = || Some(deploy::change::Limit::at(tick).into());
    let ballot = deploy::change::Ballot { plan: 1, round: (0, 1) };
    let hold =
        |token| ask(token, Step::Hold { plan: cluster.manifest.run, ballot, limit: limit() });
    let refusal = hold(&network.credentials.token).unwrap_err();
    assert!(
        refusal.to_string().contains("the host's own token"),
        "a client may not change the plan"
    );

    let token = &network.credentials.member.as_ref().unwrap().token;
    // A host may hear of a change from its recorder, and have switched by the time that it is told to.
    let opening = deploy::HostBundle::open(&site.path("run"), &site.path("run")).unwrap().opening;
    let succession = opening.succession.clone().unwrap();
    ask(
        token,
        Step::Switch(
            Arrival { succession, digest: deploy::Opening::digest(&opening), opening, past: None }
                .into(),
        ),
    )
    .unwrap();
    eventually("status names the change", || {
        hold(token).unwrap();
        site.ok("status --dir run").contains("a change of plan holds the streams").then_some(())
    });
    await_more(&site, "run", "sum", 10);
}

#[test]
fn a_change_gives_up_if_the_run_is_started_again_meanwhile() {
    let site = site_with_new_model();
    let start = || site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    let run = start();
    await_more(&site, "run", "sum", 25);
    let mut change = site.spawn(&format!("change --dir run {NEW} --yes"));
    await_step(&site, &change, "run/next/share.bin");
    support::signal(change.pid(), Signal::STOP);
    drop(run);
    let was_made = changed_at(&site, "run").is_some();
    if !was_made {
        let _run = start();
        await_more(&site, "run", "sum", 100);
        support::signal(change.pid(), Signal::CONT);
        assert_eq!(change.exit_code(), Some(1));
        assert!(change.stderr().contains("the old plan goes on"));
    }
    assert_eq!(changed_at(&site, "run").is_some(), was_made);
    assert_sums(&site, "run", changed_at(&site, "run"));
}

#[test]
fn a_change_does_not_bring_back_the_options_of_a_start_that_ended_while_it_planned() {
    let site = site_with_new_model();
    let run = site.spawn(&format!("run {OLD} --random-inputs --dir run --keep 1h"));
    await_more(&site, "run", "sum", 25);
    let pipe = site.path("pipe.csv");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, Mode::RWXU).unwrap();
    let mut change = site.spawn("change --dir run new.lus --placement pipe.csv --yes");
    let mut placement = support::eventually("`change` waits for its placement", || {
        let (flags, mode) = (OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
        rustix::fs::open(&pipe, flags, mode).ok().map(std::fs::File::from)
    });
    drop(run);
    let _run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 100);
    std::io::copy(&mut std::fs::File::open(site.path("new.csv")).unwrap(), &mut placement).unwrap();
    drop(placement);
    assert_eq!(change.exit_code(), Some(1), "{}", change.stderr());
    assert!(change.stderr().contains("the old plan goes on"), "{}", change.stderr());
    assert_eq!(changed_at(&site, "run"), None);
}

#[test]
fn a_change_that_cannot_reach_a_controller_leaves_the_old_plan_running() {
    let site = site_with_new_model();
    let _run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 25);
    site.order("run", Action::Pause, "r1");
    site.expect(1, "ring stands still", &format!("change --dir run {NEW} --yes"));
    site.order("run", Action::Resume, "r1");
    await_more(&site, "run", "sum", 80);
    assert_sums(&site, "run", None);
}

/// Waits for a file that a step of `change` makes, or for its end.
pub fn await_step(site: &Sandbox, change: &Background, path: &str) {
    // A switch may end a recorder before it has written its `successor`. Its store then becomes `earlier`.
    let is_past =
        || path.ends_with("/successor") && site.path(path).with_file_name("earlier").exists();
    let (began, was_past) = (Instant::now(), is_past());
    while !site.path(path).exists()
        && (was_past || !is_past())
        && support::is_alive(change.pid())
        && began.elapsed() < support::PATIENCE
    {
        std::thread::sleep(Duration::from_micros(200));
    }
}

#[test]
fn a_crash_at_any_step_leaves_the_old_plan_or_the_new() {
    let steps = ["next", "next/share.bin", "recorders/rec-0a/successor", "past.bin"];
    for (step, kills_run) in
        steps[1..3].iter().map(|&it| (it, false)).chain(steps.map(|it| (it, true)))
    {
        let site = site_with_new_model();
        let start = |model| site.spawn(&format!("run {model} --random-inputs --dir run"));
        let mut run = Some(start(OLD));
        await_more(&site, "run", "sum", 25);
        let mut watch = watch(&site, "run", "sum");
        let change = site.spawn(&format!("change --dir run {NEW} --yes"));
        await_step(&site, &change, &format!("run/{step}"));
        drop(run.take_if(|_| kills_run));
        drop(change);
        if kills_run {
            assert_eq!(watch.exit_code(), Some(0));
            run = Some(start(if changed_at(&site, "run").is_some() { NEW } else { OLD }));
        }
        await_more(&site, "run", "sum", 60);
        let sums = assert_sums(&site, "run", changed_at(&site, "run"));
        assert!(
            watched(&site, "sum")
                .into_iter()
                .all(|(tick, sum)| sums.get(tick).is_none_or(|&it| it == sum))
        );
        if changed_at(&site, "run").is_none() {
            site.ok(&format!("change --dir run {NEW} --yes"));
            await_more(&site, "run", "sum", 5);
            assert_sums(&site, "run", changed_at(&site, "run"));
        }
        drop(run);
    }
}

#[test]
fn a_disk_from_a_change_that_was_abandoned_is_set_aside_and_brings_no_plan_with_it() {
    let site = site_with_new_model();
    let copy = |from, to| crate::files::copy(&site, from, to);
    let resume = format!("run {OLD} --random-inputs --dir run");
    site.output(&format!("{resume} --ticks 30"));
    copy("run", "abandoned");
    let abandoned = site.spawn(&format!("run {OLD} --random-inputs --dir abandoned"));
    await_more(&site, "abandoned", "sum", 5);
    site.ok(&format!("change --dir abandoned {NEW} --yes"));
    await_more(&site, "abandoned", "sum", 5);
    eventually("all is well", || site.status_of("abandoned").filter(|it| it["state"] == "healthy"));
    drop(abandoned);
    for recorder in ["rec-0a", "rec-0b", "rec-0c"] {
        assert_eq!(recorder::successor(&site.path("abandoned/recorders").join(recorder)), None);
    }

    site.output(&format!("{resume} --ticks 60"));
    let saved = assert_sums(&site, "run", None);
    copy("abandoned/recorders/rec-0a", "run/recorders/rec-0a");
    let run = site.spawn(&resume);
    let words = "rec-0a/abandoned-1 is from a change that was undone";
    eventually("it is named", || run.stderr().contains(words).then_some(()));
    await_more(&site, "run", "sum", 5);
    assert_eq!(changed_at(&site, "run"), None);
    assert!(assert_sums(&site, "run", None).starts_with(&saved));
}

#[test]
fn the_true_disks_stay_when_a_runs_other_files_are_put_back_from_before_a_change() {
    let site = site_with_new_model();
    let copy = |from: &str, to: &str| crate::files::copy(&site, from, to);
    let resume = |dir: &str| format!("run {OLD} --random-inputs --dir {dir}");
    site.output(&format!("{} --ticks 10", resume("run")));
    copy("run", "before");
    copy("run", "tried");
    site.output(&format!("{} --ticks 20", resume("tried")));
    let mut run = site.spawn(&resume("run"));
    await_more(&site, "run", "sum", 10);
    site.ok(&format!("change --dir run {NEW} --yes"));
    await_more(&site, "run", "sum", 10);
    site.ok("stop --dir run");
    run.exit_code();
    // The other disks are of the copy that was started, or older than that.
    let disks = ["rec-0a", "rec-0b", "rec-0c"];
    for (true_ones, others) in [(3, "tried"), (2, "tried"), (1, "before")] {
        copy("tried", "mixed");
        for (place, disk) in disks.iter().enumerate() {
            let from = if place < true_ones { "run" } else { others };
            copy(&format!("{from}/recorders/{disk}"), &format!("mixed/recorders/{disk}"));
        }
        let words =
            if true_ones == 1 { "mixed/recorders/rec-0a" } else { "mixed/recorders/rec-0b" };
        site.spawn(&resume("mixed")).expect(2, words);
        let is_moved = |disk| site.path(&format!("mixed/recorders/{disk}/abandoned-1")).exists();
        assert!(!disks.iter().any(is_moved));
    }
}

#[test]
fn a_true_disk_beside_two_damaged_disks_stays_when_a_runs_other_files_are_put_back() {
    let (site, resume) = (site_with_new_model(), format!("run {OLD} --random-inputs --dir"));
    site.output(&format!("{resume} run --ticks 10"));
    crate::files::copy(&site, "run", "old");
    site.output(&format!("{resume} old --ticks 20"));
    let mut run = site.spawn(&format!("{resume} run"));
    await_more(&site, "run", "sum", 10);
    site.ok(&format!("change --dir run {NEW} --yes"));
    await_more(&site, "run", "sum", 10);
    site.ok("stop --dir run");
    run.exit_code();
    crate::files::copy(&site, "run/recorders/rec-0a", "old/recorders/rec-0a");
    for file in ["b/store/journal-0", "b/store/journal-1", "c/store/journal-0", "c/store/journal-1"]
    {
        std::fs::remove_file(site.path(&format!("old/recorders/rec-0{file}"))).unwrap();
    }
    let mut run = site.spawn(&format!("{resume} old"));
    eventually("it has judged its disks", || {
        let has_ended = run.child.try_wait().unwrap().is_some();
        (has_ended || run.stderr().contains("starting")).then_some(())
    });
    assert!(!site.path("old/recorders/rec-0a/abandoned-1").exists());
}

#[test]
fn a_run_with_two_disks_from_before_a_change_is_refused_until_one_true_disk_is_back() {
    let site = site_with_new_model();
    site.output(&format!("run {OLD} --random-inputs --dir run --ticks 10"));
    crate::files::copy(&site, "run/recorders", "old");
    let mut run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 10);
    let tick = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().ok();
    await_more(&site, "run", "sum", 10);
    site.ok("stop --dir run");
    run.exit_code();
    let saved = assert_sums(&site, "run", tick);
    crate::files::copy(&site, "run/recorders/rec-0a", "true");
    for disk in ["rec-0a", "rec-0b"] {
        crate::files::copy(&site, &format!("old/{disk}"), &format!("run/recorders/{disk}"));
    }
    let resume = format!("run {NEW} --random-inputs --dir run");
    site.spawn(&resume).expect(1, "it is from before a change");
    crate::files::copy(&site, "true", "run/recorders/rec-0a");
    let _run = site.spawn(&resume);
    await_more(&site, "run", "sum", 5);
    assert!(assert_sums(&site, "run", tick).starts_with(&saved));
}
