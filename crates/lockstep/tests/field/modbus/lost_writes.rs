//! Writes that a device carries out late, within its `timeout_ms`.

use super::pairs::{Pair, switch};
use super::*;
use crate::Field;
use crate::support::until_met;

const LATE: Duration = ms(2_900);
const TOGETHER: &str = "signal,table,address,on,unit,answer_ms,timeout_ms,watchdog_ms
aspect,coil,0,Red,1,1,3000,3200\naspect,coil,1,Green,1";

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
    _run: (Field, Background, Sandbox),
}

impl Head {
    /// It shows `aspect`, and one write of that to its `coil` has been lost.
    fn new(map: &str, (aspect, coil): (&str, Place), loss: Loss) -> Self {
        let model = "type Aspect = enum { Red, Yellow, Green };
            node main(wanted: Aspect) returns (aspect: Aspect; other: bool);
            let aspect = wanted; other = false; tel";
        let options = "--field wanted --max-age-ms 600000";
        let map = [map, if loss == Loss::OtherUnit { "\nother,coil,0,,2" } else { "" }].concat();
        let (site, run) =
            hut(model, "wanted aspect other", "aspect,Red\nother,false", options, &map);
        let (device, address) = device(Limits { units: vec![1, 2], ..Limits::default() });
        let sensors = Field::start(&site, "");
        sensors.scan(&format!(r#"{{"wanted": "{aspect}"}}"#));
        let mut gateway = gateway(&site, address);
        await_words(&device, coil, &[1]);
        let fault = if loss == Loss::Connection { Fault::Dropped } else { Fault::Held };
        lose(&device, coil, fault(LATE));
        if loss == Loss::Gateway {
            drop(gateway);
            let killed = device.take_record().pop().unwrap().connection;
            gateway = super::gateway(&site, address);
            eventually("it writes", || {
                take_writes(&device).pop().filter(|it| it.connection > killed)
            });
        }
        Self { device, gateway, _run: (sensors, run, site) }
    }
}

/// The gateway's own write is waited for. Another's may come at any moment.
fn assert_doubted(loss: Loss) {
    let head = Head::new(&format!("{TOGETHER}\naspect,coil,2,Yellow,1"), ("Green", GREEN), loss);
    head.device.take_record();
    assert_ended_at_red(&head.device, [head.gateway]);
    if loss == Loss::Gateway { assert_guarded(&head.device) } else { assert_in_order(&head.device) }
}

fn assert_in_order(device: &Device) {
    let reds = Vec::from_iter(take_writes(device).iter().filter_map(|it| it.word(RED)));
    assert!(reds.is_sorted(), "a Green came after a Red: {reds:?}");
}

#[test]
fn a_write_that_is_lost_with_its_connection_leaves_no_green() {
    assert_doubted(Loss::Connection);
}

#[test]
fn a_write_that_times_out_beside_another_unit_leaves_no_green() {
    assert_doubted(Loss::OtherUnit);
}

#[test]
fn a_late_write_of_a_gateway_that_was_killed_leaves_no_green() {
    assert_doubted(Loss::Gateway);
}

#[test]
fn a_late_write_from_before_a_switch_leaves_no_green() {
    let pair = Pair::of(&TOGETHER.replace("3000,3200", "1500,1700"), Limits::default());
    let gateways = [0, 1].map(|side| pair.gateway(side));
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

/// No gateway writes then, so nothing keeps the watchdog from tripping.
#[test]
fn a_late_green_is_put_out_although_no_instance_leads_and_whichever_gateway_sent_it() {
    for has_switched in [false, true] {
        until_met("the write outlasts the lead", || {
            let pair = Pair::of(&TOGETHER.replace("3000,3200", "1500,400"), watched(400));
            let _gateways = [0, 1].map(|side| pair.gateway(side));
            pair.settle();
            lose(&pair.device, GREEN, Fault::Held(ms(1_400)));
            if has_switched {
                switch(&pair.site);
            }
            pause(&pair.site, ["hut", "hut+standby"]);
            std::thread::sleep(ms(300));
            pair.device.take_record();
            let is_under_way = pair.device.holds_a_write();
            await_late_writes(&pair.device);
            await_words(&pair.device, GREEN, &[0]);
            let writes = take_writes(&pair.device);
            assert!(writes.iter().filter(|it| it.port != WATCHDOG).count() <= 1, "{writes:?}");
            is_under_way
        });
    }
}

/// The watchdog's time counts from when the write is carried out, and not from when it was sent.
#[test]
fn a_gateway_that_has_lost_its_lead_ends_only_once_the_watchdog_has_put_its_late_green_out() {
    let pair = Pair::of(&TOGETHER.replace("3000,3200", "1000,800"), watched(800));
    let gateway = pair.gateway(0);
    await_words(&pair.device, GREEN, &[1]);
    lose(&pair.device, GREEN, Fault::Held(ms(500)));
    pause(&pair.site, ["hut", "hut+standby"]);
    signal(gateway.pid(), Signal::TERM);
    gateway.expect(0, "");
    await_late_writes(&pair.device);
    assert_eq!(pair.device.get(GREEN, 1), [0]);
}

/// Loopback has no queue for ARP, but a write that the device has not read yet is in this host's kernel too.
#[test]
fn a_green_that_waits_in_this_hosts_kernel_is_spoilt_although_its_gateway_is_paused_or_killed() {
    use std::io::{Read, Write};
    let model = "node main() returns (x: bool); let x = true; tel";
    let map =
        "signal,table,address,answer_ms,timeout_ms,watchdog_ms,writes\nx,coil,0,1,700,500,single";
    let (site, _run) = hut(model, "x", "x,false", "--max-age-ms 5000", map);
    for fault in [Signal::STOP, Signal::KILL] {
        crate::support::until_met("the gateway is struck before its write times out", || {
            let device = TcpListener::bind("127.0.0.1:0").unwrap();
            let gateway = gateway(&site, device.local_addr().unwrap());
            let (mut socket, mut write) = (device.accept().unwrap().0, [0; 12]);
            while socket.peek(&mut write).is_ok_and(|it| it == 12) && write[10] == 0 {
                let _ = socket.read_exact(&mut write).and_then(|()| socket.write_all(&write));
            }
            signal(gateway.pid(), fault);
            if write[7..] != [5, 0, 0, 0xff, 0] {
                return false;
            }
            eventually("it has no function", || {
                (socket.peek(&mut write).unwrap() == 12 && write[7] == 0).then_some(())
            });
            true
        });
    }
}

#[test]
fn a_killed_gateway_leaves_the_slow_freeing_of_its_memory_to_a_child_that_holds_no_file() {
    let model = "node main() returns (x: bool); let x = true; tel";
    let (site, _run) = hut(model, "x", "x,false", "", "signal,table,address\nx,coil,0");
    let (device, address) = device(Limits::default());
    let gateway = gateway(&site, address);
    await_words(&device, RED, &[1]);
    let [heir] = gateway.children()[..] else { panic!("it has one child") };
    eventually("it has only its lifeline", || {
        (std::fs::read_dir(format!("/proc/{heir}/fd")).unwrap().count() == 1).then_some(())
    });
    drop(gateway);
    eventually("it ends too", || (!crate::support::is_alive(heir)).then_some(()));
}
