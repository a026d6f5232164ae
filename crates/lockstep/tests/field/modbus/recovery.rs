//! What the gateway does about a fault makes no lamp wrong.

use super::*;
use crate::Field;
use std::io::Write;
use std::net::TcpStream;
use std::sync::mpsc::channel;

const MODEL: &str = "type Aspect = enum { Red, Green };
node main(track: bool) returns (aspect, other: Aspect);
let aspect = if track then Red else Green; other = Green; tel";

/// Its track is clear.
fn line(limit: Duration) -> (Sandbox, Background, Field) {
    let options = format!("--field track --max-age-ms {}", limit.as_millis());
    let (site, run) = hut(MODEL, "track aspect other", "aspect,Red\nother,Red", &options);
    let sensors = Field::start(&site, "");
    sensors.scan(r#"{"track": false}"#);
    (site, run, sensors)
}

fn assert_falls_for_a_train(device: &Device, sensors: &Field, limit: Duration) {
    device.take_record();
    sensors.scan(r#"{"track": true}"#);
    let train = field::since_boot();
    let fall = eventually("it falls", || {
        take_writes(device).into_iter().find(|it| it.word(GREEN) == Some(0))
    });
    assert!(fall.at < train + limit, "{:?}", fall.at - train);
}

#[test]
fn no_coil_goes_on_beside_one_that_a_device_lit_when_it_dropped_its_connection() {
    let ((site, _run, _sensors), (device, address)) =
        (line(ms(600_000)), device(Limits::default()));
    let ((sender, reds), mut greens) = (channel(), 0);
    let address = devices::relay(address, move |_, _, answer| {
        if take_writes(&device).iter().any(|it| it.word(GREEN) == Some(1)) {
            let _ = sender.send(device.get(RED, 1));
            greens += 1;
            if greens % 5 == 0 {
                device.set(RED, &[1, 0]);
                return (Vec::new(), false);
            }
        }
        (answer, true)
    });
    let map = "signal,table,address,on,writes\naspect,coil,0,Red,single\naspect,coil,1,Green";
    let _gateway = gateway(&site, address, map);
    (0..30).for_each(|_| assert_eq!(eventually("Green is written", || reds.try_recv().ok()), [0]));
}

#[test]
fn a_device_that_closes_after_every_few_answers_is_read_and_has_its_heads_lit() {
    let model = "type Aspect = enum { Red, Green };
        node main(a: bool) returns (x: Aspect^6); let x = (if a then Green else Red)^6; tel";
    let (site, _run) = hut(model, "a x", "a,false\nx,Red", "--field a --max-age-ms 600000");
    let ((device, address), mut answers) = (device(Limits::default()), 0);
    let address = devices::relay(address, move |_, _, answer| {
        answers += 1;
        (answer, answers % 7 != 0)
    });
    let head = |n| format!("\nx[{n}],coil,{},Red,single\nx[{n}],coil,{},Green", 2 * n, 2 * n + 1);
    let rows = String::from_iter((0..6).map(head));
    let map = format!("signal,table,address,on,writes\na,discrete,3{rows}");
    let _gateway = gateway(&site, address, &map);
    for clear in [1, 0, 1] {
        device.set(CLEAR, &[clear]);
        await_words(&device, RED, &[1 - clear, clear].repeat(6));
    }
}

#[test]
fn an_answer_within_its_time_costs_no_wait_after_connecting() {
    assert_falls_after(Fault::Slow(ms(600)));
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-connect-wait-leaves-green.md"]
fn nor_does_a_dropped_connection_leave_a_green_on_for_that_wait() {
    assert_falls_after(Fault::Dropped(Duration::ZERO));
}

fn assert_falls_after(fault: Fault) {
    let limit = ms(8_000);
    let ((site, _run, sensors), (device, address)) = (line(limit), device(Limits::default()));
    let map = "signal,table,address,on,answer_ms,connect_wait_ms\naspect,coil,1,Green,6000,9000";
    let _gateway = gateway(&site, address, map);
    await_words(&device, GREEN, &[1]);
    let ((sender, requests), mut fault) = (channel(), Some(fault));
    device.misbehave(move |it| fault.take().inspect(|_| sender.send(it.clone()).unwrap()));
    next(&requests, |_| true);
    assert_falls_for_a_train(&device, &sensors, limit);
}

#[test]
fn a_silent_connection_is_soon_replaced_if_the_wait_after_connecting_is_short() {
    assert_falls_despite_silence(50);
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-silent-connection-kept.md"]
fn or_if_the_lamp_has_time_for_that_wait() {
    assert_falls_despite_silence(3_900);
}

fn assert_falls_despite_silence(connect_wait_ms: u32) {
    let limit = ms(7_000);
    let (site, _run, sensors) = line(limit);
    let (device, address) = device(Limits { units: vec![1, 2], ..Limits::default() });
    let rows = format!("aspect,coil,1,Green,1,4000,{connect_wait_ms}\nother,coil,1,Green,2");
    let map = format!("signal,table,address,on,unit,answer_ms,connect_wait_ms\n{rows}");
    let _gateway = gateway(&site, address, &map);
    await_words(&device, GREEN, &[1]);
    let ((sender, requests), mut silent) = (channel(), None);
    device.misbehave(move |it| {
        let _ = sender.send(it.clone());
        (*silent.get_or_insert(it.connection) == it.connection).then_some(Fault::Ignored)
    });
    next(&requests, |_| true);
    assert_falls_for_a_train(&device, &sensors, limit);
}

#[test]
fn a_unit_that_misses_a_few_requests_beside_a_dead_one_still_gets_its_red_in_time() {
    for (fault, misses) in [(Fault::Slow(ms(100)), 2), (Fault::Ignored, 3)] {
        let limit = ms(7_000);
        let (site, _run, sensors) = line(limit);
        let (device, address) = device(Limits::default());
        let map = "signal,table,address,on,unit,answer_ms
aspect,coil,1,Green,1,4000\nother,coil,0,Red,2";
        let (sender, requests) = channel();
        let (mut probes, mut since) = (0, 0);
        // The dead unit is asked only now and then by that time, so no other answer follows these.
        device.misbehave(move |it| {
            probes += u32::from(it.first.unit == 2);
            let has_begun = since > 0 || probes >= 6 && it.word(GREEN) == Some(1);
            since += u32::from(has_begun && it.first.unit == 1);
            let is_missed = it.first.unit == 1 && (2..2 + misses).contains(&since);
            let dead = (it.first.unit == 2).then_some(Fault::Ignored);
            is_missed.then(|| sender.send(it.clone())).map(|_| fault).or(dead)
        });
        let _gateway = gateway(&site, address, map);
        next(&requests, |_| true);
        next(&requests, |_| true);
        assert_falls_for_a_train(&device, &sensors, limit);
    }
}

/// A gateway that puts the requests of all connections, closed ones too, on one line in their order.
/// One for which `time_out` gives a time takes the line for so long, and gets exception 11.
fn serial_gateway(
    device: SocketAddr,
    mut time_out: impl FnMut(u8) -> Option<Duration> + Send + 'static,
) -> SocketAddr {
    let (listener, (sender, queue)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming() {
            let (client, sender) = (std::sync::Arc::new(client.unwrap()), sender.clone());
            std::thread::spawn(move || {
                std::iter::from_fn(|| devices::frame(&client))
                    .try_for_each(|request| sender.send((client.clone(), request)))
            });
        }
    });
    let mut device = TcpStream::connect(device).unwrap();
    std::thread::spawn(move || {
        queue.into_iter().try_for_each(|(client, request)| {
            let answer = match time_out(request[6]).map(std::thread::sleep) {
                Some(()) => [&request[..5], &[3, request[6], request[7] | 0x80, 11]].concat(),
                None => device.write_all(&request).ok().and_then(|()| devices::frame(&device))?,
            };
            let _ = (&*client).write_all(&answer);
            Some(())
        })
    });
    address
}

#[test]
fn a_dead_unit_on_a_serial_line_keeps_no_other_units_green_on() {
    assert_falls_behind(&[2], ms(3_000), Duration::ZERO, "");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-dead-unit-fills-a-serial-line.md"]
fn nor_do_two_that_die_together() {
    assert_falls_behind(&[2, 3], ms(3_000), Duration::ZERO, "");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-dead-unit-fills-a-serial-line.md"]
fn nor_does_one_that_is_all_that_another_gateway_asks() {
    let limit = ms(5_000);
    let (site, _run, sensors) = line(limit);
    let (device, address) = device(Limits::default());
    let (sender, misses) = channel();
    let address = serial_gateway(address, move |unit| {
        (unit == 2).then(|| sender.send(())).map(|_| ms(3_000))
    });
    let head = "signal,table,address,on,unit,answer_ms";
    let _sound = gateway(&site, address, &format!("{head}\naspect,coil,1,Green,1,4000"));
    await_words(&device, GREEN, &[1]);
    let _other = gateway(&site, address, &format!("{head}\nother,coil,1,Green,2,4000"));
    eventually("it is asked", || misses.try_recv().ok());
    site.await_more("run", 30);
    assert_falls_for_a_train(&device, &sensors, limit);
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-dead-unit-fills-a-serial-line.md"]
fn nor_does_one_on_a_slow_line() {
    assert_falls_behind(&[2], ms(3_950), ms(60), "\nother,coil,0,Green,1,,single");
}

fn assert_falls_behind(dead: &'static [u8], time_out: Duration, write: Duration, rows: &str) {
    let limit = ms(5_000);
    let (site, _run, sensors) = line(limit);
    let (device, address) = device(Limits { units: vec![1, 2, 3], ..Limits::default() });
    device.delay(Delays { write, ..Delays::default() });
    let ((kill, killed), (sender, misses), mut is_dead) = (channel(), channel(), false);
    let address = serial_gateway(address, move |unit| {
        is_dead |= killed.try_recv().is_ok();
        (is_dead && dead.contains(&unit)).then(|| sender.send(())).map(|_| time_out)
    });
    let map = "signal,table,address,on,unit,answer_ms,writes
aspect,coil,1,Green,1,4000\nother,coil,1,Green,2\nother,coil,1,Green,3";
    let gateway = gateway(&site, address, &format!("{map}{rows}"));
    (1..=3).for_each(|unit| await_words(&device, GREEN.of_unit(unit), &[1]));
    kill.send(()).unwrap();
    eventually("it is asked", || misses.try_recv().ok());
    await_told(&gateway, "unit 1: no answer");
    assert_falls_for_a_train(&device, &sensors, limit);
}
