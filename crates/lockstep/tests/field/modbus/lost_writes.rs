//! Writes that a device carries out after later ones, within its `answer_ms`.

use super::pairs::{Pair, switch};
use super::*;
use crate::Field;
use crate::support::until_met;

const LATE: Duration = ms(2_900);
const YELLOW: Place = Table::Coil.at(8);
const TOGETHER: &str =
    "signal,table,address,on,unit,answer_ms\naspect,coil,0,Red,1,3000\naspect,coil,1,Green,1";
const APART: &str = "signal,table,address,on,unit,answer_ms
aspect,coil,1,Green,1,3000\naspect,coil,8,Yellow,1\naspect,coil,16,Red,1";

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Connection,
    OtherUnit,
    Gateway,
}

/// Returns once the next write that turns this coil on has met the fault.
fn lose(device: &Device, coil: Place, fault: Fault) {
    let ((sender, lost), mut fault) = (std::sync::mpsc::channel(), Some(fault));
    device.misbehave(move |it| {
        fault.take_if(|_| it.word(coil) == Some(1)).inspect(|_| sender.send(it.clone()).unwrap())
    });
    next(&lost, |_| true);
}

fn assert_left_safe<const N: usize>(device: &Device, gateways: [Background; N]) {
    assert_ended_at_red(device, gateways);
    assert_guarded(device);
}

fn assert_ended_at_red<const N: usize>(device: &Device, gateways: [Background; N]) {
    gateways.iter().for_each(|gateway| signal(gateway.pid(), Signal::TERM));
    gateways.into_iter().for_each(|gateway| drop(gateway.expect(0, "")));
    await_late_writes(device);
    assert_eq!(device.get(RED, 2), [1, 0]);
}

/// The late Green may come at any moment, so Red must be repeated, and not only written when the doubt is over.
fn assert_guarded(device: &Device) {
    let mut writes = take_writes(device);
    if let Some(late) = writes.iter().rposition(|it| it.word(GREEN) == Some(1)) {
        writes.remove(late);
    }
    for [red, next] in writes.array_windows().filter(|[it, _]| it.word(RED) == Some(1)) {
        assert!(next.at < red.at + ms(2_000), "nothing came between {red:?} and {next:?}");
    }
}

struct Head {
    device: Device,
    gateway: Background,
    sensors: Field,
    _run: (Background, Sandbox),
}

impl Head {
    /// It shows `aspect`, and one write of that to its `coil` has been lost.
    fn new(map: &str, (aspect, coil): (&str, Place), loss: Loss) -> Self {
        let model = "type Aspect = enum { Red, Yellow, Green };
            node main(wanted: Aspect) returns (aspect: Aspect; other: bool);
            let aspect = wanted; other = false; tel";
        let options = "--field wanted --max-age-ms 600000";
        let (site, run) = hut(model, "wanted aspect other", "aspect,Red\nother,false", options);
        let (device, address) = device(Limits { units: vec![1, 2], ..Limits::default() });
        let sensors = Field::start(&site, "");
        sensors.scan(&format!(r#"{{"wanted": "{aspect}"}}"#));
        let map = [map, if loss == Loss::OtherUnit { "\nother,coil,0,,2" } else { "" }].concat();
        let mut gateway = gateway(&site, address, &map);
        await_words(&device, coil, &[1]);
        let fault = if loss == Loss::Connection { Fault::Dropped } else { Fault::Held };
        lose(&device, coil, fault(LATE));
        if loss == Loss::Gateway {
            drop(gateway);
            let killed = device.take_record().pop().unwrap().connection;
            gateway = super::gateway(&site, address, &map);
            eventually("it writes", || {
                take_writes(&device).pop().filter(|it| it.connection > killed)
            });
        }
        Self { device, gateway, sensors, _run: (run, site) }
    }
}

fn assert_doubted(loss: Loss) {
    let head = Head::new(&format!("{TOGETHER}\naspect,coil,2,Yellow,1"), ("Green", GREEN), loss);
    assert_left_safe(&head.device, [head.gateway]);

    let coils = [GREEN, YELLOW, Table::Coil.at(16)];
    for lost in [("Green", coils[0]), ("Red", coils[2])] {
        let Head { device, sensors, .. } = &Head::new(APART, lost, loss);
        sensors.scan(r#"{"wanted": "Yellow"}"#);
        await_late_writes(device);
        await_words(device, YELLOW, &[1]);
        let mut lit = [0; 3];
        for write in take_writes(device) {
            lit = [0, 1, 2].map(|it| write.word(coils[it]).unwrap_or(lit[it]));
            assert!(lit.iter().sum::<u16>() <= 1, "{lit:?} after {write:?}");
        }
    }
}

#[test]
fn a_write_that_is_lost_with_its_connection_is_doubted() {
    assert_doubted(Loss::Connection);
}

#[test]
fn so_is_one_that_is_given_up_for_another_unit() {
    assert_doubted(Loss::OtherUnit);
}

#[test]
fn and_one_of_a_gateway_that_was_killed() {
    assert_doubted(Loss::Gateway);
}

#[test]
fn and_one_before_a_switch() {
    let pair = Pair::new(Limits::default());
    let gateways = [0, 1].map(|side| pair.gateway_of(side, &TOGETHER.replace("3000", "1500")));
    let old = pair.settle().last().unwrap().port;
    lose(&pair.device, GREEN, Fault::Held(ms(1_400)));
    pair.switch();
    // By then, the old gateway has given its write up and heard of the new one's.
    let mut writes = 0;
    eventually("the other gateway has the lamp", || {
        writes +=
            take_writes(&pair.device).iter().filter(|it| writes > 0 || it.port != old).count();
        (writes > 40).then_some(())
    });
    assert_left_safe(&pair.device, gateways);
}

#[test]
fn a_gateway_that_ends_writes_each_lamp_anew_once_no_lost_write_can_be_carried_out() {
    assert_written_anew(&[]);
}

#[test]
fn and_waits_for_the_last_of_several() {
    assert_written_anew(&[0, 2, 4, 6]);
}

/// A write to each of these coils is lost in turn, and then one more.
fn assert_written_anew(earlier: &[u16]) {
    let model = "node main() returns (x: bool^4); let x = true^4; tel";
    let (site, _run) = hut(model, "x", "x,false", "--max-age-ms 600000");
    let (device, address) = device(Limits::default());
    // So that a cycle has time to repeat only one.
    device.delay(Delays { write: ms(6), ..Delays::default() });
    let rows = String::from_iter((0..4).map(|n| format!("\nx[{n}],coil,{},3500", 2 * n)));
    let gateway = gateway(&site, address, &format!("signal,table,address,answer_ms{rows}"));
    await_words(&device, RED, &[1, 0, 1, 0, 1, 0, 1]);
    earlier.iter().for_each(|&at| lose(&device, Table::Coil.at(at), Fault::Ignored));
    device.take_record();
    let mut writes = vec![eventually("a write is answered", || take_writes(&device).pop())];
    let ((sender, lost), mut first) = (std::sync::mpsc::channel(), None);
    device.misbehave(move |it| {
        let is_lost = *first.get_or_insert(it.connection) == it.connection;
        is_lost.then(|| sender.send(it.connection)).map(|_| Fault::Ignored)
    });
    let reset = eventually("a write is lost", || lost.try_recv().ok());
    signal(gateway.pid(), Signal::TERM);
    gateway.expect(0, "");
    writes.extend(take_writes(&device));
    let answered = writes.iter().rfind(|it| it.connection <= reset).unwrap();
    // The reset comes after 250 ms.
    for coil in [0, 2, 4, 6].map(|at| Table::Coil.at(at)) {
        let last = writes.iter().rfind(|it| it.first == coil).unwrap();
        assert!(last.words == [0] && last.at > answered.at + ms(3_750), "{last:?}, {answered:?}");
    }
}

#[test]
fn a_late_green_is_put_out_at_once_although_no_instance_leads() {
    let model = "type Aspect = enum { Red, Green };
        node main() returns (aspect: Aspect); let aspect = Green; tel";
    let (site, _run) = hut(model, "aspect", "aspect,Red", "--standby --max-age-ms 4000");
    let (device, address) = device(Limits::default());
    let map = write_map(&site, address, TOGETHER);
    let _gateway = site.spawn(&format!("modbus --dir run --map {map} --instance home"));
    lose(&device, GREEN, Fault::Held(LATE));
    device.take_record();
    pause(&site, ["hut", "hut+standby"]);
    await_late_writes(&device);
    await_words(&device, RED, &[1, 0]);
    assert_guarded(&device);
}

#[test]
fn so_is_one_from_before_a_switch() {
    switch_and_lose_the_lead(Duration::ZERO, |device, _gateways| {
        await_late_writes(device);
        await_words(device, RED, &[1, 0]);
    });
}

#[test]
fn also_if_the_gateways_are_ended_meanwhile() {
    // By then, no lead is known any more.
    switch_and_lose_the_lead(ms(300), assert_ended_at_red);
}

/// A write of Green is still under way for `then`, which comes so long `after` the lead is lost.
fn switch_and_lose_the_lead(after: Duration, then: fn(&Device, [Background; 2])) {
    until_met("the write outlasts the lead", || hold_a_write_over_a_switch(after, then));
}

fn hold_a_write_over_a_switch(after: Duration, then: fn(&Device, [Background; 2])) -> bool {
    let model = "type Aspect = enum { Red, Green };
        node main(key: bool) returns (aspect: Aspect); let aspect = if key then Red else Green; tel";
    let (site, _run) = hut(model, "key aspect", "aspect,Red", "--standby --max-age-ms 3500");
    let (device, address) = device(Limits::default());
    let map = write_map(&site, address, TOGETHER);
    let gateways = ["home", "standby"]
        .map(|it| site.spawn(&format!("modbus --dir run --map {map} --instance {it}")));
    await_words(&device, GREEN, &[1]);
    site.await_more("run", 200);
    lose(&device, GREEN, Fault::Held(ms(2_900)));
    site.ok("set --dir run key true");
    await_words(&device, RED, &[1, 0]);
    switch(&site);
    site.await_more("run", 5);
    pause(&site, ["hut", "hut+standby"]);
    std::thread::sleep(after);
    let is_under_way = device.holds_a_write();
    then(&device, gateways);
    is_under_way
}

/// Each write to a device that closes its connections is sent twice, and so is in doubt.
#[test]
fn many_writes_in_doubt_hold_up_no_scan() {
    let model = "node main(a: bool) returns (x: bool^16); let x = a^16; tel";
    let (site, _run) = hut(model, "a x", "x,false", "--field a --max-age-ms 600000");
    let (device, address) = device(Limits::default());
    device.delay(Delays { write: ms(6), ..Delays::default() });
    let rows = String::from_iter((0..16).map(|n| format!("\nx[{n}],coil,{n},single,10000")));
    let map = format!("signal,table,address,writes,answer_ms\na,discrete,3{rows}");
    let _gateway = gateway(&site, devices::relay(address, |_, _, answer| (answer, false)), &map);
    for word in [1, 0] {
        device.set(CLEAR, &[word]);
        await_words(&device, RED, &[word; 16]);
    }
    device.take_record();
    let mut record = Vec::new();
    eventually("it scans on", || {
        record.extend(device.take_record());
        record.iter().filter(|it| !it.is_write).nth(20).map(drop)
    });
    // A connection that a stall has reset is followed by a whole round.
    let rounds = record.split(|it| !it.is_write).take(20).filter(|writes| writes.len() > 1);
    assert!(rounds.count() < 10);
}
