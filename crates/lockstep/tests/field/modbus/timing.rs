//! Devices that answer slowly.

use super::*;
use crate::Field;
use field::{Driver, Output};
use std::collections::BTreeSet;

/// Four reads, of inputs on which the lamp does not depend.
const BUSY: &str = "signal,table,address,on,answer_ms,timeout_ms,watchdog_ms
a[0],discrete,0,
a[1],discrete,2,
a[2],discrete,4,
a[3],discrete,6,
aspect,coil,0,Red
aspect,coil,1,Green,10,150,500";

#[test]
fn a_green_never_outlives_its_time_behind_slow_reads() {
    let site = Sandbox::new();
    let model = "type Aspect = enum { Red, Green };
        node main(a: bool^4) returns (b: bool^4; aspect: Aspect); let b = a; aspect = Green; tel";
    site.write("model.lus", model);
    site.write("placement.csv", "signal,controller\na,hut\nb,hut\naspect,post\n");
    site.write("safe.csv", "signal,value\naspect,Red\n");
    let _run = site.spawn(&format!("{RUN} --field a --safe safe.csv --max-age-ms 1000"));
    let (device, address) = device(Limits::default());
    let _gateway = gateway(&site, address, BUSY);
    let mut observer = eventually("the run starts", || Driver::open(&site.path("run")).ok());
    let aspect = observer.listen("aspect").unwrap();
    let slow = |read, is_shared| Delays { read: ms(read), write: ms(0), is_shared };
    // Reads that were slow all along, and one that hangs only once the stream has stalled.
    let cases = [(slow(200, true), None), (slow(0, false), Some(slow(5_000, false)))];
    for (round, (before, after)) in (0..6).zip(cases.into_iter().cycle()) {
        device.delay(before);
        await_words(&device, RED, &[0, 1]);
        std::thread::sleep(ms(300 + 70 * round));
        site.signal("post", Signal::STOP);
        std::thread::sleep(ms(50));
        observer.sample().unwrap();
        let Output::Live { until, .. } = observer.output(aspect) else { panic!("it was live") };
        if let Some(after) = after {
            std::thread::sleep(ms(800));
            device.delay(after);
        }
        await_words(&device, RED, &[1, 0]);
        let writes = take_writes(&device);
        let fall = writes.iter().rposition(|write| write.word(GREEN) == Some(1)).unwrap() + 1;
        let late = writes[fall].at.saturating_sub(until);
        // The slack is for the scheduler. One read in the way would take longer.
        assert!(late < ms(100), "round {round}: {late:?} late");
        site.signal("post", Signal::CONT);
    }
}

#[test]
fn a_green_never_outlives_its_time_behind_one_request_that_is_suddenly_slow_on_a_serial_line() {
    let model = "node main(a: bool) returns (x: bool); let x = a; tel";
    let (site, _run) = hut(model, "a x", "x,false", "--field a --max-age-ms 2000");
    let mut observer = Driver::open(&site.path("run")).unwrap();
    let lamp = observer.listen("x").unwrap();
    for (column, longest) in [("250", ms(250)), ("900", ms(900))] {
        let (device, address) = device(Limits::default());
        device.delay(Delays { is_shared: true, ..Delays::default() });
        device.set(CLEAR, &[1]);
        let map = format!(
            "signal,table,address,answer_ms,timeout_ms,watchdog_ms\na,discrete,3,1,{column},500\nx,coil,0"
        );
        let _gateway = gateway(&site, address, &map);
        site.await_more("run", 20);
        await_words(&device, RED, &[1]);
        site.signal("hut", Signal::STOP);
        device.take_record();
        let mut limit = None;
        eventually("it is too old", || {
            observer.sample().unwrap();
            let Output::Live { until, .. } = observer.output(lamp) else { return limit };
            limit = Some(until);
            None
        });
        await_words(&device, RED, &[0]);
        let record = device.take_record();
        // Any request could have been the slow one. So each Green must leave time for that and a cycle, and so must each
        // cycle that leaves it lit with no write. A Green was decided on after its connection's last request was served,
        // so no stall of this machine makes that look later.
        for connection in BTreeSet::from_iter(record.iter().map(|it| it.connection)) {
            let own = Vec::from_iter(record.iter().filter(|it| it.connection == connection));
            for (at, green) in own.iter().enumerate().filter(|it| it.1.word(RED) == Some(1)) {
                let is_in_time = |it: &&Access| it.at + longest + ms(10) < limit.unwrap();
                assert!(own[..at].last().is_none_or(is_in_time), "{green:?} before {limit:?}");
                let reads = own[at + 1..].iter().take_while(|it| !it.is_write);
                let reads = Vec::from_iter(reads);
                let is_last = own[at + 1..].iter().all(|it| it.word(RED) != Some(1));
                assert!(is_last || reads.len() <= 1, "after {green:?}: {own:?}");
                assert!(
                    reads.into_iter().rev().skip(1).all(is_in_time),
                    "after {green:?}: {own:?}"
                );
            }
        }
        site.signal("hut", Signal::CONT);
    }
}

#[test]
fn no_green_is_written_that_the_watchdog_could_not_put_out_in_time() {
    let model = "node main(a: bool) returns (x: bool); let x = a; tel";
    let (site, _run) = hut(model, "a x", "x,false", "--field a --max-age-ms 2500");
    let mut observer = Driver::open(&site.path("run")).unwrap();
    observer.only_watch();
    let (lamp, (device, address)) = (observer.listen("x").unwrap(), device(Limits::default()));
    device.set(CLEAR, &[1]);
    let map =
        "signal,table,address,answer_ms,timeout_ms,watchdog_ms\na,discrete,3,1,150,1500\nx,coil,0";
    let _gateway = gateway(&site, address, map);
    await_words(&device, RED, &[1]);
    site.await_more("run", 20);
    site.signal("hut", Signal::STOP);
    let mut limit = None;
    let limit = eventually("it is too old", || {
        observer.sample().unwrap();
        let Output::Live { until, .. } = observer.output(lamp) else { return limit };
        limit = Some(until);
        None
    });
    await_words(&device, RED, &[0]);
    // A Green was decided on after its connection's last request was served.
    for pair in device.take_record().windows(2).filter(|it| it[0].connection == it[1].connection) {
        let is_green = pair[1].is_write && pair[1].word(RED) == Some(1);
        assert!(!is_green || pair[0].at + ms(1_500) < limit, "{pair:?} before {limit:?}");
    }
    site.signal("hut", Signal::CONT);
    await_words(&device, RED, &[1]);
}

#[test]
fn a_device_that_is_too_slow_is_named() {
    let (site, (device, address)) = (sandbox("track,true\n"), device(Limits::default()));
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let gateway = gateway(&site, address, STATION);
    device.set(CLEAR, &[1]);
    device.delay(Delays { read: ms(40), write: ms(40), is_shared: true });
    await_told(&gateway, &format!("{address}, unit 1: too slow for its inputs: a reading was"));
    device.delay(Delays::default());
    await_told(&gateway, "well again, after \"too slow for its inputs\"");
    drop(gateway);

    let sensors = Field::start(&site, "");
    sensors.scan(crate::CLEAR);
    let lamps = super::gateway(&site, address, &STATION.replace("track,discrete,3,false\n", ""));
    await_words(&device, RED, &[0, 1]);
    device.delay(Delays { write: ms(200), ..Delays::default() });
    await_told(&lamps, "no answer: waited 150 ms");
    await_words(&device, RED, &[1, 0]);
}

#[test]
fn a_gateway_that_wakes_in_mid_cycle_writes_no_old_green() {
    let model = "type Aspect = enum { Red, Green };
        node main() returns (count: int; aspect: Aspect);
        let count = 0 -> (pre count + 1) mod 1000; aspect = Green; tel";
    let (site, _run) = hut(model, "count aspect", "count,0\naspect,Red", "--max-age-ms 600");
    let (device, address) = device(Limits::default());
    // Half of each cycle goes on the counter, and the lamp's turn comes after that.
    device.delay(Delays { write: ms(30), ..Delays::default() });
    let map = "signal,table,address,on,type,answer_ms,timeout_ms,watchdog_ms\ncount,holding,0,,u16,35,100,400\naspect,coil,0,Red\naspect,coil,1,Green";
    let gateway = gateway(&site, address, map);
    for round in 0..6 {
        await_words(&device, RED, &[0, 1]);
        std::thread::sleep(ms(100 + 10 * round));
        signal(gateway.pid(), Signal::STOP);
        site.signal("hut", Signal::STOP);
        std::thread::sleep(ms(700));
        device.take_record();
        signal(gateway.pid(), Signal::CONT);
        await_words(&device, RED, &[1, 0]);
        assert!(take_writes(&device).iter().all(|write| write.word(GREEN) != Some(1)));
        site.signal("hut", Signal::CONT);
    }
}

#[test]
fn a_gateway_that_can_make_no_timer_says_so_and_reads_on_with_its_lamps_safe() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
    let model = "node main(a: bool) returns (x: bool); let x = a; tel";
    let (site, _run) = hut(model, "a x", "a,false\nx,false", "--field a --max-age-ms 600000");
    let (device, address) = device(Limits::default());
    device.set(RED, &[1]);
    let gateway = gateway(&site, address, "signal,table,address\na,discrete,3\nx,coil,0");
    await_words(&device, RED, &[0]);
    let (pid, usual) = (Pid::from_raw(gateway.pid() as i32), getrlimit(Resource::Sigpending));
    prlimit(pid, Resource::Sigpending, Rlimit { current: Some(0), ..usual }).unwrap();
    device.set(CLEAR, &[1]);
    await_told(&gateway, "cannot make the timer that lamps need");
    device.take_record();
    let mut record = Vec::new();
    eventually("it reads on", || {
        record.extend(device.take_record());
        (record.iter().filter(|it| !it.is_write).count() > 20).then_some(())
    });
    assert_eq!(device.get(RED, 1), [0]);
    prlimit(pid, Resource::Sigpending, usual).unwrap();
    await_words(&device, RED, &[1]);
}
