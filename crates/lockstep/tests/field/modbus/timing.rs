//! Devices that answer slowly.

use super::*;
use crate::Field;
use field::{Driver, Output};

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
    let _run = launch(&site, "--field a --max-age-ms 1000", BUSY);
    let (device, address) = device(watched(500));
    let _gateway = gateway(&site, address);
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
        await_words(&device, GREEN, &[0]);
        let writes = take_writes(&device);
        let fall = writes.iter().rposition(|write| write.word(GREEN) == Some(1)).unwrap() + 1;
        let late = writes[fall].at.saturating_sub(until);
        // The slack is for the scheduler. One read in the way would take longer.
        assert!(late < ms(100), "round {round}: {late:?} late");
        site.signal("post", Signal::CONT);
    }
}

#[test]
fn no_green_is_written_that_the_watchdog_could_not_put_out_in_time() {
    let model = "node main(a: bool) returns (x: bool); let x = a; tel";
    let map =
        "signal,table,address,answer_ms,timeout_ms,watchdog_ms\na,discrete,3,1,150,1500\nx,coil,0";
    let (site, _run) = hut(model, "a x", "x,false", "--field a --max-age-ms 2500", map);
    let mut observer = Driver::open(&site.path("run")).unwrap();
    observer.only_watch();
    let (lamp, (device, address)) = (observer.listen("x").unwrap(), device(Limits::default()));
    device.set(CLEAR, &[1]);
    let _gateway = gateway(&site, address);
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
    let _run = launch(&site, SENSORS, STATION);
    let gateway = gateway(&site, address);
    device.set(CLEAR, &[1]);
    device.delay(Delays { read: ms(40), write: ms(40), is_shared: true });
    await_told(&gateway, &format!("{DEVICE}, unit 1: too slow for its inputs: a reading was"));
    device.delay(Delays::default());
    await_told(&gateway, "well again, after \"too slow for its inputs\"");
    drop(gateway);

    let site = sandbox("track,true\n");
    let _run = launch(&site, SENSORS, &STATION.replace("track,discrete,3,false\n", ""));
    let sensors = Field::start(&site, "");
    sensors.scan(crate::CLEAR);
    let lamps = super::gateway(&site, address);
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
    let map = "signal,table,address,unit,on,type,answer_ms,timeout_ms,watchdog_ms
count,holding,0,2,,u16,35,100,400\naspect,coil,0,1,Red\naspect,coil,1,1,Green";
    let (site, _run) = hut(model, "count aspect", "count,0\naspect,Red", "--max-age-ms 600", map);
    let (device, address) = device(Limits { units: vec![1, 2], ..Limits::default() });
    // Half of each cycle goes on the counter, and the lamp's turn comes after that.
    device.delay(Delays { write: ms(30), ..Delays::default() });
    let gateway = gateway(&site, address);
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
    let map = "signal,table,address\na,discrete,3\nx,coil,0";
    let (site, _run) = hut(model, "a x", "a,false\nx,false", "--field a --max-age-ms 600000", map);
    let (device, address) = device(Limits::default());
    device.set(RED, &[1]);
    let gateway = gateway(&site, address);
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
