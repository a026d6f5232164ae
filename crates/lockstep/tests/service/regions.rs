//! Changes of a model whose regions are so far apart that each changes at its own tick.

use crate::change::{watch, watched};
use crate::support::{Background, Sandbox, eventually};
use crate::{await_more, column};
use deploy::api::Action;

const LEAD: u64 = 400;
const STATIONS: [&str; 2] = ["x", "y"];

/// Each station counts its ticks, and sums its input with a weight that is the model's number. A property with
/// its own memory counts along. `step` is a local in the odd models, and a stream in the even ones.
fn model(number: usize, more: &str) -> String {
    let each = |text: &str| STATIONS.map(|it| text.replace('#', it)).concat();
    let (streams, locals) = if number.is_multiple_of(2) {
        ("; x_step, y_step: int", "")
    } else {
        ("", "x_step, y_step,")
    };
    let equations = each(&format!(
        "#_count = 0 -> pre #_count + 1;
         #_step = {number} * (if #_in then 3 else 1);
         # = (0 -> pre #) + #_step + #_count mod 2;
         --%PROPERTY #_count = (0 -> 1 + pre #_count);\n"
    ));
    format!(
        "node main(x_in, y_in: bool) returns (x, y: int{streams});
         var {locals} x_count, y_count: int; let\n{equations}{more}\ntel"
    )
}

/// The station `behind` has been paused.
fn apart(behind: &str, options: &str) -> (Sandbox, Background) {
    let site = Sandbox::new();
    site.write("model.lus", &model(1, ""));
    let rows = STATIONS.map(|it| "#,#\n#_in,#\n#_step,#\n#_count,#\n".replace('#', it));
    site.write("placement.csv", &format!("signal,controller\n{}", rows.concat()));
    site.confirm_changes_to("model.lus");
    let run = site.start(&format!("model.lus --placement placement.csv --random-inputs {options}"));
    site.order("run", Action::Pause, behind);
    await_more(&site, "run", if behind == "x" { "y" } else { "x" }, LEAD);
    site.order("run", Action::Resume, behind);
    (site, run)
}

const CHANGE: &str = "change model.lus --placement placement.csv --dir run";

/// Gives each station's tick.
fn change(site: &Sandbox, number: usize) -> [usize; 2] {
    site.write("model.lus", &model(number, ""));
    let said = site.stderr(0, &format!("{CHANGE} --yes"));
    STATIONS.map(|station| {
        let line = said.lines().find(|it| it.contains(&format!("the region of {station}")));
        line.and_then(|it| it.rsplit(' ').next()?.parse().ok()).expect(&said)
    })
}

/// Works out each station's values from its inputs, and compares those that are saved and those that are replayed.
fn assert_values(site: &Sandbox, dir: &str, changes: &[[usize; 2]]) -> [Vec<i64>; 2] {
    let said = site.stderr(0, &format!("verify --dir {dir}"));
    assert!(!said.contains("evaluated"), "{said}");
    let saved = site.ok(&format!("export --dir {dir}"));
    let replayed = site.ok(&format!("replay --dir {dir}"));
    let inputs = site.ok(&format!("export --dir {dir} --inputs"));
    let floor: usize = column(&saved, "tick")[0].parse().unwrap();
    assert_eq!(floor as u64, eventually("the floor is known", || site.floor(dir)));
    [0, 1].map(|station| {
        let cells = |trace, suffix| {
            let cells = column(trace, &format!("{}{suffix}", STATIONS[station]));
            Vec::from_iter(cells.iter().map(|it| it.parse::<i64>().ok()))
        };
        let sums = Vec::from_iter(cells(&saved, "").into_iter().flatten());
        let inputs = column(&inputs, &format!("{}_in", STATIONS[station]));
        let [own, steps, counts] = ["", "_step", "_count"].map(|it| cells(&replayed, it));
        let (saved_steps, mut sum) = (cells(&saved, "_step"), 0);
        assert!(floor + sums.len() > changes[changes.len() - 1][station] + 15);
        // The last few ticks may be saved in only some columns.
        for (row, tick) in (0..sums.len() - 15).zip(floor..) {
            let number = 1 + changes.iter().filter(|it| it[station] <= tick).count() as i64;
            let step = number * if inputs[row] == "true" { 3 } else { 1 };
            sum = if row == 0 && floor > 0 { sums[0] } else { sum + step + tick as i64 % 2 };
            assert_eq!(
                [Some(sums[row]), own[row], steps[row], counts[row], saved_steps[row]],
                [
                    Some(sum),
                    Some(sum),
                    Some(step),
                    Some(tick as i64),
                    (number % 2 == 0).then_some(step)
                ],
                "station {station} at tick {tick}, with changes at {changes:?}"
            );
        }
        sums
    })
}

fn run_on(site: &Sandbox, dir: &str) {
    STATIONS.iter().for_each(|it| _ = await_more(site, dir, it, 20));
}

#[test]
fn each_station_changes_at_its_own_tick_and_every_reader_follows_through_overlapping_changes() {
    let (site, run) = apart("y", "");
    let watcher = watch(&site, "run", "x y --from 0");
    let changes = [2, 3, 4].map(|number| change(&site, number));
    assert!(changes.iter().all(|[x, y]| x - y > LEAD as usize / 2), "{changes:?}");
    run_on(&site, "run");
    let sums = assert_values(&site, "run", &changes);
    for (station, sums) in STATIONS.iter().zip(sums) {
        let seen = || Some(watched(&site, station)).filter(|it| it.len() > sums.len());
        let seen = eventually("the watch has them", seen);
        assert!(seen.into_iter().zip(sums.into_iter().enumerate()).all(|it| it.0 == it.1));
    }
    let steps = site.ok(&format!("watch --dir run x_step --from 0 --to {}", changes[2][0] + 5));
    let ticks = steps.lines().filter_map(|it| it.split(' ').nth(1)?.parse::<usize>().ok());
    assert!(ticks.eq((changes[0][0]..changes[1][0]).chain(changes[2][0]..changes[2][0] + 5)));
    assert_eq!(
        site.status().unwrap()["alarms"].as_array().map_or(0, |it| {
            it.iter()
                .map(|it| it.to_string())
                .filter(|it| it.contains("wrong") || it.contains("propert"))
                .count()
        }),
        0
    );

    site.ok("backup --dir run --out copy");
    drop((watcher, run));
    assert_values(&site, "copy", &changes);
    let _restored =
        site.spawn("run model.lus --placement placement.csv --random-inputs --dir copy");
    eventually("it runs", || site.pid("copy", "x"));
    run_on(&site, "copy");
    assert_values(&site, "copy", &changes);
}

#[test]
fn a_change_that_dies_in_its_hold_leaves_each_station_moving_under_one_decision() {
    let (site, run) = apart("y", "");
    site.write("model.lus", &model(2, ""));
    let doomed = site.spawn(&format!("{CHANGE} --yes"));
    crate::support::await_hold(&run, &doomed);
    drop(doomed);
    site.order("run", Action::Restart, "x");
    STATIONS.iter().for_each(|it| _ = await_more(&site, "run", it, 150));
    // On a busy machine, it may have been decided before it was ended.
    let past = deploy::Cluster::open(&site.path("run")).unwrap().past;
    let ticks = match past.editions.len() > 1 {
        true => STATIONS.map(|it| past.first_tick_of(it) as usize),
        false => change(&site, 2),
    };
    run_on(&site, "run");
    assert_values(&site, "run", &[ticks]);
}

#[test]
fn every_model_that_runs_at_the_floor_is_verified_replayed_backed_up_and_restored_from_there() {
    let (site, mut run) = apart("y", "");
    let (mut changes, mut floor) = (Vec::new(), 0);
    for number in [2, 3, 4] {
        changes.push(change(&site, number));
        site.ok("stop --dir run");
        run.exit_code();
        run = site.start("model.lus --placement placement.csv --random-inputs");
        STATIONS.iter().for_each(|it| _ = await_more(&site, "run", it, 40));
        floor = changes[number - 2][1] as u64 + 10;
        site.set_base(&site.store_checkpoint(floor));
        assert_values(&site, "run", &changes);
        assert!(
            site.ok(&format!("watch --dir run x --to {}", floor + 1))
                .starts_with(&format!("x {floor} "))
        );
    }
    site.ok("backup --dir run --out copy");
    site.ok("stop --dir run");
    run.exit_code();
    site.ok("backup --dir run --out salvaged --salvage");
    for dir in ["copy", "salvaged"] {
        assert_eq!(site.floor(dir), Some(floor));
        assert_values(&site, dir, &changes);
        let saved = site.ok(&format!("export --dir {dir}"));
        let cells = saved.lines().skip(1).flat_map(|it| it.split(',').skip(1));
        let all = format!("{} saved values equal", cells.filter(|it| !it.is_empty()).count());
        let said = site.output(&format!("verify --dir {dir}"));
        let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
        assert!(said.contains(&all), "{said} lacks {all}");
    }
    let _restored =
        site.spawn("run model.lus --placement placement.csv --random-inputs --dir copy");
    eventually("it runs", || site.pid("copy", "x"));
    run_on(&site, "copy");
    assert_values(&site, "copy", &changes);
}

#[test]
fn the_floor_passes_a_change_whose_ticks_differ_and_all_that_is_kept_is_verified() {
    let (site, _run) = apart("x", "--keep 1s");
    let [_, last] = change(&site, 2);
    while site.floor("run") <= Some(last as u64) {
        let outcome = site.output("verify --dir run");
        let said = String::from_utf8_lossy(&outcome.stderr);
        assert!(
            outcome.status.success() || said.contains("is gone") || said.contains("pruned"),
            "{said}"
        );
        assert!(await_more(&site, "run", "x", 50) < last as u64 + 3_000, "the floor stands still");
    }
}

#[test]
fn stations_that_a_property_or_a_row_joins_share_a_tick_and_change_says_how_long_that_takes() {
    let (site, _run) = apart("y", "");
    site.write("model.lus", &model(2, ""));
    site.expect(0, "will change at 2 different ticks", CHANGE);

    let assert_joined = |change: &str| {
        let said = site.stderr(0, change);
        assert!(
            said.contains("will be slowed for about") && !said.contains("different ticks"),
            "{said}"
        );
    };
    site.write("model.lus", &model(2, "--%PROPERTY x + y >= 0;"));
    assert_joined(CHANGE);

    site.write("next.lus", &model(2, ""));
    let change = site.confirmed(&CHANGE.replace("model.lus", "next.lus"));
    let rows = change.rsplit(' ').next().unwrap();
    let text = std::fs::read_to_string(rows).unwrap();
    assert!(text.contains("\ny,keep,"), "{text}");
    std::fs::write(rows, text.replace("\ny,keep,", "\ny,x,").replace("\nx,keep,", "\nx,y,"))
        .unwrap();
    assert_joined(&change);
}

/// Station `x` is ahead, and a change has dropped it. Gives the tick at which it has ended.
fn drop_the_station_that_is_ahead(site: &Sandbox) -> u64 {
    let model = "node main(y_in: bool) returns (y: int); let y = if y_in then 1 else 0; tel";
    site.write("alone.lus", model);
    site.write("alone.csv", "signal,controller\ny,y\ny_in,y\n");
    site.migrate("change alone.lus --placement alone.csv --dir run --yes");
    deploy::Cluster::open(&site.path("run")).unwrap().past.first_tick_of("x")
}

#[test]
fn a_dropped_station_keeps_its_last_ticks_and_its_names_until_the_others_have_passed_those() {
    let (site, _run) = apart("y", "");
    site.order("run", Action::Pause, "y");
    await_more(&site, "run", "x", LEAD);
    site.order("run", Action::Resume, "y");
    let end = drop_the_station_that_is_ahead(&site);
    let last_ticks = |command: &str| {
        column(&site.ok(&format!("{command} --dir run x --from {}", end - 50)), "x")[..50].join(" ")
    };
    let saved = last_ticks("export");
    assert_eq!(saved.split_whitespace().count(), 50);
    assert_eq!(last_ticks("replay"), saved);
    site.ok("change alone.lus --placement alone.csv --dir run --yes");
    assert_eq!(last_ticks("replay"), saved);

    // On a busy machine, the other station may have passed that tick by now.
    let outcome = site.output(&format!("{CHANGE} --yes"));
    if !outcome.status.success() {
        let said = String::from_utf8_lossy(&outcome.stderr);
        assert!(said.contains(&format!("has saved `x` up to tick {end}")), "{said}");
        assert_eq!(outcome.status.code(), Some(2));
        while await_more(&site, "run", "y", 25) < end {}
        site.ok(&format!("{CHANGE} --yes"));
    }
    assert!(deploy::Cluster::open(&site.path("run")).unwrap().past.first_tick_of("x") >= end);
    run_on(&site, "run");
    assert_eq!(last_ticks("export"), saved);
    site.ok("verify --dir run");
}
