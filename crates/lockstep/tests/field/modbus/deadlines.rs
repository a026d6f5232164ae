//! A map whose cycles miss a deadline is refused, with its line, that deadline and the remedy.

use super::pairs::Pair;
use super::*;

const HEADER: &str = "signal,table,address,unit,answer_ms,timeout_ms,watchdog_ms,connect_wait_ms,writes,max_requests,fallback";

#[test]
fn a_map_that_leaves_a_time_open_or_misses_a_deadline_is_refused() {
    let model = "node main(a: bool^16) returns (x: bool^33); let x = a[0]^33; tel";
    let site = files(model, "a x", "a,true\nx,false");
    let rows = |count, row: fn(usize) -> String| String::from_iter((1..count).map(row));
    let lamps_of_units = |count| rows(count, |n| format!("\nx[{n}],coil,0,{}", n + 1));
    let lease = ":2: `a[0]` misses the inputs' lease of 100";
    let cases: [(String, &[&str]); 12] = [
        (
            "x[0],coil,0".into(),
            &[":2: no deadline", "`answer_ms`", "`timeout_ms`", "`watchdog_ms`"],
        ),
        ("a[0],discrete,0,1,5".into(), &["give `timeout_ms`"]),
        ("x[0],coil,0,1,5,30".into(), &["give `watchdog_ms`"]),
        ("x[0],coil,0,1,30,30,500".into(), &["a `timeout_ms` above its `answer_ms` of 30"]),
        ("x[0],coil,0,1,20,50,30".into(), &[":2: `x[0]` misses the watchdog", "to at least 40"]),
        ("x[0],coil,0,1,20,50,4950".into(), &[":2: `x[0]` would outlast", "at most 4"]),
        (
            format!("x[0],coil,0,1,1,3000,2000{}", lamps_of_units(3)),
            &["misses the watchdog", "another unit may take 3000 ms"],
        ),
        ("a[0],discrete,0,1,40,60,500\nx[0],coil,0,1".into(), &[lease, "`answer_ms` to 33"]),
        (
            "a[0],discrete,0,1,5,60,,50,,1".into(),
            &[lease, "55 ms to connect after every 1 request"],
        ),
        (
            format!(
                "a[0],discrete,0,1,10,50,500,,single{}",
                rows(31, |n| format!("\nx[{n}],coil,{n},1,,,,,,,hold"))
            ),
            &[lease, "320 ms old", "30 writes and 1 read"],
        ),
        (
            format!(
                "a[0],discrete,0,1,3,90{}",
                rows(16, |n| format!("\na[{n}],discrete,0,{}", n + 1))
            ),
            &[lease, "another unit may take 90 ms to time out", "`timeout_ms` to 42"],
        ),
        (
            format!(
                "a[0],discrete,0,1,3,30{}",
                rows(16, |n| format!("\na[{n}],discrete,0,{}", n + 1))
            ),
            &[":2: `a[0]` would be substituted", "the other 15 units", "`timeout_ms` to 8"],
        ),
    ];
    for (rows, parts) in cases {
        assert_refused(&site, "--field a --max-age-ms 5000", &format!("{HEADER}\n{rows}"), parts);
    }
}

/// The numbers that follow each of these words.
fn figures<const N: usize>(text: &str, words: [&str; N]) -> [u64; N] {
    words.map(|word| {
        let (_, rest) = text.split_once(word).unwrap_or_else(|| panic!("{word}: {text}"));
        rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
    })
}

#[test]
fn a_watchdog_must_leave_time_for_the_scans_of_its_controllers_slowest_device() {
    let model = "node main(a: bool) returns (x: bool); let x = not a; tel";
    let site = files(model, "a x", "a,true\nx,false");
    let [quick, slow] = [1, 48].map(|answer| {
        let rows =
            format!("127.0.0.1:1,x,coil,0,1,5,20,499\n127.0.0.1:2,a,discrete,0,1,{answer},90");
        figures(&plan(&site, 2, "--field a", &format!("device,{HEADER}\n{rows}")), ["at most "])[0]
    });
    // Readings that take 48 ms get 96 ms old, which is 46 more than a usual driver's.
    assert_eq!(quick - slow, 46);
}

#[test]
fn each_lamp_is_judged_by_its_own_planned_age_and_one_with_no_room_for_restarts_is_named() {
    let model = "node main(a: bool) returns (near, far: bool);
        let near = not a; far = false -> pre near; tel";
    let site = files(model, "a near far", "near,false\nfar,false");
    site.write("placement.csv", "signal,controller\na,hut\nnear,hut\nfar,post\n");
    let told = |code, lamp, watchdog| {
        let map = format!("{HEADER}\na,discrete,0,1,1,60,{watchdog}\n{lamp},coil,0,1");
        plan(&site, code, "--field a", &map)
    };
    let [near, far] =
        ["near", "far"].map(|it| figures(&told(2, it, 499), ["at most ", "From 12 to "]));
    let [advised, longest] = far;
    assert!(advised < longest && longest < near[1], "{near:?} {far:?}");
    assert_eq!(told(0, "far", advised), "");
    for watchdog in [advised + 1, longest] {
        assert!(
            told(0, "far", watchdog)
                .contains(":3: `far` may fall to its safe value after restarts")
        );
    }
    assert!(told(2, "far", longest + 1).contains(":3: `far` would outlast the lamps' age limit"));
    told(0, "near", longest + 1);
}

#[test]
fn a_switch_blinks_no_lamp_on_a_device_that_needs_a_wait_after_connecting() {
    let map = |wait| format!("on,{HEADER}\nGreen,aspect,coil,1,1,1,150,1500,{wait}");
    // That wait would do for one gateway, which has to connect only after a fault.
    let (site, cause) =
        (files(pairs::GREEN_FOR_GOOD, "aspect", "aspect,Red"), ":2: `aspect` misses the watchdog");
    assert_refused(&site, "--standby --max-age-ms 2000", &map(1_400), &[cause]);
    let pair = Pair::of(&map(500), Limits { connect_wait: ms(400), ..watched(1_500) });
    let _gateways = [0, 1].map(|side| pair.gateway(side));
    pair.settle();
    pair.switch();
    assert_eq!(pair.settle().iter().filter(|it| it.word(GREEN) == Some(0)).count(), 0);
}

fn at_a_takeover(watchdog: u64) -> (Sandbox, String) {
    let model = "node main(a: bool) returns (x: bool); let x = a; tel";
    (
        files(model, "a x", "x,false"),
        format!("{HEADER}\na,discrete,0,1,20,60,{watchdog}\nx,coil,0,1"),
    )
}

#[test]
fn a_map_whose_lamp_would_fall_at_a_takeover_is_refused() {
    let (site, map) = at_a_takeover(200);
    let causes =
        ["a takeover adds 200 ms. Set the device's watchdog, and `watchdog_ms`, to at least 260"];
    assert_refused(&site, "--field a --standby", &map, &causes);
}

#[test]
#[ignore = "expected to fail: journal/bugs/k20-too-little-time-gets-a-warning.md"]
fn a_map_whose_lamp_would_fall_at_a_slow_takeover_is_refused_under_a_low_limit_too() {
    let (site, map) = at_a_takeover(200);
    write_map(&site, &map);
    let run = site.spawn(&format!("{RUN} {WIRED} --field a --standby --max-age-ms 300"));
    await_told(&run, "watchdog_ms");
    assert!(run.stderr().contains("misses the watchdog"), "{}", run.stderr());
}
