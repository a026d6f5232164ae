//! What is left of some bugs, each with a test of the promise that it breaks. `--ignored` runs them.

use super::*;
use field::{Driver, Output};

#[test]
#[ignore = "expected to fail: journal/bugs/w5-green-outlasts-its-limit.md"]
fn a_green_does_not_outlast_its_time_if_every_request_is_suddenly_slow() {
    let model = "node main(a: bool) returns (x: bool); let x = a; tel";
    let (site, _run) = hut(model, "a x", "x,false", "--field a --max-age-ms 1000");
    let (device, address) = device(Limits::default());
    device.delay(Delays { is_shared: true, ..Delays::default() });
    device.set(CLEAR, &[1]);
    let _gateway = gateway(&site, address, "signal,table,address\na,discrete,3\nx,coil,0");
    let mut observer = Driver::open(&site.path("run")).unwrap();
    let lamp = observer.listen("x").unwrap();
    await_words(&device, RED, &[1]);
    site.signal("hut", Signal::STOP);
    std::thread::sleep(ms(50));
    observer.sample().unwrap();
    let Output::Live { until, .. } = observer.output(lamp) else { panic!("it was live") };
    device.misbehave(move |it| (it.at + ms(350) > until).then_some(Fault::Slow(ms(240))));
    await_words(&device, RED, &[0]);
    assert!(field::since_boot() < until + ms(50));
}

#[test]
#[ignore = "expected to fail: journal/bugs/w4-heads-between-two-writes.md"]
fn a_write_that_the_device_has_held_back_lights_no_coil_beside_its_watchdogs() {
    let model = "type Aspect = enum { Red, Green };
        node main() returns (x: Aspect); let x = Green; tel";
    let (site, _run) = hut(model, "x", "x,Red", "--max-age-ms 5000");
    let ((device, address), green) = (device(Limits::default()), Table::Coil.at(8));
    let _gateway = gateway(&site, address, "signal,table,address,on\nx,coil,0,Red\nx,coil,8,Green");
    await_words(&device, green, &[1]);
    let (sender, held) = std::sync::mpsc::channel();
    device.misbehave(move |it| {
        it.word(green).and_then(|_| sender.send(()).ok()).map(|()| Fault::Slow(ms(200)))
    });
    held.recv().unwrap();
    // As its watchdog would.
    device.set(green, &[0]);
    device.set(RED, &[1]);
    device.take_record();
    let next = eventually("it writes", || take_writes(&device).into_iter().next());
    assert_ne!(next.word(green), Some(1));
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-answer-ms-takes-the-spare-time.md"]
fn at_the_defaults_a_lamp_outlasts_a_gap_of_200_ms() {
    let (site, (device, address)) = (near_and_far(), device(Limits::default()));
    let _run = site.spawn(&format!("{RUN} --safe safe.csv --field a"));
    let _gateway = gateway(&site, address, "signal,table,address\na,discrete,0\nfar,coil,0");
    await_words(&device, RED, &[1]);
    site.signal("post", Signal::STOP);
    let paused = field::since_boot();
    let fall = eventually("it falls", || {
        take_writes(&device).into_iter().find(|it| it.at > paused && it.words == [0])
    });
    assert!(fall.at > paused + ms(200), "{:?}", fall.at - paused);
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-many-changes-starve-a-scan.md"]
fn many_lamps_that_change_at_once_invent_no_train() {
    let model = "node main(a, go: bool) returns (x: bool^30; seen: bool);
        let x = (go and not a)^30; seen = a; tel";
    let (site, _run) = hut(model, "a go x seen", "a,true\nx,false", "--field a --max-age-ms 5000");
    let (device, address) = device(Limits::default());
    device.delay(Delays { write: ms(10), ..Delays::default() });
    let rows = String::from_iter((0..30).map(|n| format!("\nx[{n}],coil,{n},single")));
    let _gateway =
        gateway(&site, address, &format!("signal,table,address,writes\na,discrete,3{rows}"));
    site.await_more("run", 200);
    let first = site.count("run");
    site.ok("set --dir run go true");
    site.await_more("run", 100);
    let ticks = site.ok(&format!("export --dir run seen --from {first}"));
    assert_eq!(ticks.matches("true").count(), 0);
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-connect-wait-blinks-at-a-switch.md"]
fn a_switch_blinks_no_lamp_on_a_device_that_needs_a_wait_after_connecting() {
    let pair = pairs::Pair::new(Limits::default());
    let map = "signal,table,address,on,connect_wait_ms\naspect,coil,1,Green,3000";
    let _gateways = [0, 1].map(|side| pair.gateway_of(side, map));
    pair.settle();
    pair.switch();
    assert_eq!(pair.settle().iter().filter(|it| it.word(GREEN) == Some(0)).count(), 0);
}
