//! A map whose cycles miss a deadline is refused, with its line, that deadline and the remedy.

use super::pairs::Pair;
use super::*;

const HEADER: &str = "signal,table,address,unit,answer_ms,timeout_ms,watchdog_ms,connect_wait_ms,writes,max_requests";

#[test]
fn a_map_that_leaves_a_time_open_or_misses_a_deadline_is_refused() {
    let model = "node main(a: bool^16) returns (x: bool^33); let x = a[0]^33; tel";
    let (site, _run) = hut(model, "a x", "a,true\nx,false", "--field a --max-age-ms 5000");
    let (device, address) = device(Limits::default());
    let rows = |count, row: fn(usize) -> String| String::from_iter((1..count).map(row));
    let lamps_of_units = |count| rows(count, |n| format!("\nx[{n}],coil,0,{}", n + 1));
    let (lease, limit) =
        (":2: `a[0]` misses the inputs' lease of 100", "misses the lamps' age limit");
    let cases: [(String, &[&str]); 14] = [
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
            format!("x[0],coil,0,1,1,3000,5000{}", lamps_of_units(3)),
            &[limit, "3 time-outs of 3000"],
        ),
        (format!("x[0],coil,0,1,5,250,5000{}", lamps_of_units(33)), &[limit, "`timeout_ms` to 1"]),
        ("x[0],coil,0,1,1,100,500,9000".into(), &[limit, "--max-age-ms", "`connect_wait_ms` to 4"]),
        ("a[0],discrete,0,1,40,60,500\nx[0],coil,0,1".into(), &[lease, "`answer_ms` to 33"]),
        (
            "a[0],discrete,0,1,5,60,,50,,1".into(),
            &[lease, "55 ms to connect after every 1 request"],
        ),
        (
            format!(
                "a[0],discrete,0,1,10,50,500,,single{}",
                rows(31, |n| format!("\nx[{n}],coil,{n},1"))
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
        let map = write_map(&site, address, &format!("{HEADER}\n{rows}"));
        let message = site.stderr(2, &format!("modbus --dir run --map {map}"));
        assert!(parts.iter().all(|part| message.contains(part)), "{parts:?}: {message}");
    }
    assert_eq!(device.take_record(), []);
}

#[test]
fn an_age_limit_that_leaves_no_time_for_a_slow_request_is_refused() {
    let model = "node main() returns (x: bool); let x = true; tel";
    let (site, _run) = hut(model, "x", "x,false", "--max-age-ms 300");
    let (device, address) = device(Limits::default());
    let start = |timeout| gateway(&site, address, &format!("{HEADER}\nx,coil,0,1,1,{timeout},100"));
    start(250).expect(2, ".csv:2: `x` misses the lamps' age limit");
    let _gateway = start(50);
    await_words(&device, RED, &[1]);
}

#[test]
fn a_watchdog_must_leave_time_for_the_scans_of_the_maps_slowest_device() {
    let model = "node main(a: bool) returns (x: bool); let x = not a; tel";
    let (site, _run) = hut(model, "a x", "a,true\nx,false", "--field a");
    let [(_tracks, slow), (_lamps, quick)] = [(); 2].map(|()| device(Limits::default()));
    // Readings that take 48 ms get 96 ms old, which is 46 more than a usual driver's.
    for (answer, most) in [(1, "at most 375. Up to 415 is"), (48, "at most 329. Up to 369 is")] {
        let rows = format!("{quick},x,coil,0,1,5,20,499\n{slow},a,discrete,0,1,{answer},90");
        site.write("map.csv", &format!("device,{HEADER}\n{rows}"));
        site.expect(2, most, "modbus --dir run --map map.csv");
    }
}

#[test]
fn another_gateways_slow_scans_count_too_whichever_starts_first() {
    let model = "node main(a: bool) returns (x: bool); let x = not a; tel";
    let (site, _run) = hut(model, "a x", "a,true\nx,false", "--field a --max-age-ms 2000");
    let [(tracks, slow), (lamps, quick)] = [(); 2].map(|()| device(Limits::default()));
    let start_tracks = || gateway(&site, slow, &format!("{HEADER}\na,discrete,0,1,48,90"));
    let start_lamps = || gateway(&site, quick, &format!("{HEADER}\nx,coil,0,1,5,150,1915"));
    let first = start_lamps();
    eventually("it writes", || take_writes(&lamps).pop());
    start_tracks().expect(2, "with 46 ms for the slowest scans");
    drop(first);
    let _first = start_tracks();
    eventually("it reads", || tracks.take_record().pop());
    start_lamps().expect(2, "at most 1829. Up to 1869 is");
}

#[test]
fn a_watchdog_that_leaves_no_room_for_the_ages_after_restarts_is_named() {
    let site = near_and_far();
    let _run = site.spawn(&format!("{RUN} --safe safe.csv --field a"));
    for (watchdog, is_tight) in [(359, true), (358, false)] {
        let (device, address) = device(Limits::default());
        let map = format!("{HEADER}\na,discrete,0,1,1,60,{watchdog}\nfar,coil,0,1");
        let gateway = gateway(&site, address, &map);
        eventually("it runs", || device.take_record().pop());
        let remedy = "from 500 to 501, or set that watchdog, and `watchdog_ms`, to at most 358";
        if is_tight {
            await_told(&gateway, remedy);
        }
        assert_eq!(gateway.stderr().contains("after restarts"), is_tight, "{}", gateway.stderr());
    }
}

#[test]
fn the_slow_scans_of_a_gateway_that_has_ended_keep_no_lamp_safe_after_a_change() {
    let model = "node main(a: bool) returns (x, y: bool); let x = true; y = a; tel";
    let (site, _run) = hut(model, "a x y", "a,true\nx,false", "--field a --max-age-ms 3000");
    let [(tracks, slow), (lamps, quick)] = [(); 2].map(|()| device(Limits::default()));
    let reader = gateway(&site, slow, &format!("{HEADER}\na,discrete,0,1,48,90"));
    eventually("it reads", || tracks.take_record().pop());
    let mut driver = field::Driver::open(&site.path("run")).unwrap();
    driver.only_watch();
    let lamp = driver.listen("x").unwrap();
    // The longest for the new limit, with no slow scans.
    let watchdog = (ms(1_900) - driver.planned_age(lamp)).as_millis();
    drop(driver);
    let writer = gateway(&site, quick, &format!("{HEADER}\nx,coil,0,1,100,150,{watchdog}"));
    await_words(&lamps, RED, &[1]);
    drop(reader);
    site.ok("change model.lus --placement placement.csv --dir run --yes --max-age-ms 2000");
    site.await_more("run", 25);
    lamps.take_record();
    eventually("it is lit anew", || take_writes(&lamps).into_iter().find(|it| it.words == [1]));
    assert!(!writer.stderr().contains("no longer fits"), "{}", writer.stderr());
}

#[test]
fn each_lamp_is_judged_by_its_own_planned_age_also_after_a_resume() {
    let (site, (device, address)) = (near_and_far(), device(Limits::default()));
    // The margin is 12 ms more than the time-out.
    let start = |timeout, rows| {
        gateway(&site, address, &format!("{HEADER}\na,discrete,0,1,1,{timeout},200\n{rows}"))
    };
    for _ in 0..2 {
        let run = site.spawn(&format!("{RUN} --safe safe.csv --field a --max-age-ms 430"));
        eventually("it runs", || site.pid("run", "hut"));
        start(325, "near,coil,0,1\nfar,coil,1,1")
            .expect(2, ":4: `far` misses the lamps' age limit");
        for (timeout, row, enough) in [(325, "near,coil,0,1", 617), (135, "far,coil,0,1", 441)] {
            let told = start(timeout, row);
            await_told(&told, "may fall to its safe value at a slow takeover");
            await_told(&told, &format!("Raise --max-age-ms from 430 to {enough}"));
            site.await_more("run", 20);
        }
        let sound = start(135, "near,coil,1,1");
        await_words(&device, GREEN, &[1]);
        assert!(!sound.stderr().contains("may fall"));
        site.ok("stop --dir run");
        run.expect(0, "");
        await_words(&device, GREEN, &[0]);
    }
}

#[test]
fn a_switch_blinks_no_lamp_on_a_device_that_needs_a_wait_after_connecting() {
    let pair = Pair::new(Limits { connect_wait: ms(400), ..Limits::default() });
    let map = |wait| format!("on,{HEADER}\nGreen,aspect,coil,1,1,1,150,1500,{wait}");
    // The shorter wait would do for one gateway, which has to connect only after a fault.
    for wait in [3_000, 1_000] {
        pair.gateway_of(0, &map(wait)).expect(2, ":2: `aspect` misses the lamps' age limit");
    }
    let _gateways = [0, 1].map(|side| pair.gateway_of(side, &map(500)));
    pair.settle();
    pair.switch();
    assert_eq!(pair.settle().iter().filter(|it| it.word(GREEN) == Some(0)).count(), 0);
}

#[test]
fn a_cycle_has_a_write_for_each_stretch_that_a_takeover_could_leave_it() {
    let (site, (_device, address)) = (Sandbox::new(), device(Limits::default()));
    site.write(
        "model.lus",
        "node main(a: bool) returns (x, y: bool^4); let x = a^4; y = true^4; tel",
    );
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\ny,post\n");
    site.write("safe.csv", "signal,value\nx,false\ny,false\n");
    let _run = site.spawn(&format!("{RUN} --safe safe.csv --field a --standby --max-age-ms 900"));
    await_start(&site);
    let rows = (0..4).map(|n| format!("\nx[{n}],coil,{},1\ny[{n}],coil,{},1", 2 * n, 2 * n + 1));
    let map = format!("{HEADER}\na,discrete,0,1,20,60,500{}", String::from_iter(rows));
    let map = write_map(&site, address, &map);
    site.expect(2, "up to 4 writes", &format!("modbus --dir run --map {map} --instance home"));
}

#[test]
fn a_map_whose_lamp_would_fall_at_an_ordinary_takeover_is_refused() {
    let model = "node main(a: bool) returns (x: bool); let x = a; tel";
    let (site, _run) = hut(model, "a x", "x,false", "--field a --standby");
    let (_device, address) = device(Limits::default());
    for (times, cause) in [
        ("20,260,300", "`x` misses the lamps' age limit"),
        (
            "20,60,200",
            "a takeover adds 200 ms. Set the device's watchdog, and `watchdog_ms`, to at least 260",
        ),
    ] {
        let map =
            write_map(&site, address, &format!("{HEADER}\na,discrete,0,1,{times}\nx,coil,0,1"));
        site.spawn(&format!("modbus --dir run --map {map} --instance home")).expect(2, cause);
    }
}

#[test]
#[ignore = "expected to fail: journal/bugs/k20-too-little-time-gets-a-warning.md"]
fn a_map_whose_lamp_would_fall_at_a_slow_takeover_is_refused() {
    let model = "node main(a: bool) returns (x: bool); let x = a; tel";
    let (site, _run) = hut(model, "a x", "x,false", "--field a --standby");
    let (_device, address) = device(Limits::default());
    let map = format!("{HEADER}\na,discrete,0,1,20,170,300\nx,coil,0,1");
    let map = write_map(&site, address, &map);
    let gateway = site.spawn(&format!("modbus --dir run --map {map} --instance home"));
    await_told(&gateway, "--max-age-ms");
    assert!(gateway.stderr().contains("misses the lamps' age limit"), "{}", gateway.stderr());
}
