//! What is left of some bugs, each with a test of the promise that it breaks. `--ignored` runs them.

use super::*;
use field::{Driver, Output};

#[test]
#[ignore = "expected to fail: journal/bugs/w5-green-outlasts-its-limit.md"]
fn a_green_does_not_outlast_its_time_behind_a_read_that_is_suddenly_slow_on_a_serial_line() {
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
    device.misbehave(move |it| {
        (!it.is_write && it.at + ms(80) > until).then_some(Fault::Slow(ms(240)))
    });
    await_words(&device, RED, &[0]);
    assert!(field::since_boot() < until + ms(50));
}

#[test]
#[ignore = "expected to fail: journal/bugs/w11-trains-invented-on-a-sound-unit.md"]
fn many_units_that_fall_silent_at_once_invent_no_train_on_another() {
    let model = "node main(a: bool^16) returns (x: bool); let x = a[0]; tel";
    let (site, _run) = hut(model, "a x", "a,true", "--field a");
    let (device, address) = device(Limits { units: (1..=16).collect(), ..Limits::default() });
    let rows = String::from_iter((0..16).map(|n| format!("\na[{n}],discrete,0,{}", n + 1)));
    let _gateway = gateway(&site, address, &format!("signal,table,address,unit{rows}"));
    site.await_more("run", 100);
    let first = site.saved("run").unwrap();
    device.misbehave(|it| (it.first.unit > 1).then_some(Fault::Ignored));
    site.await_more("run", 100);
    assert!(!site.ok(&format!("export --dir run x --from {first}")).contains("true"));
}
