//! Real devices' codings, limits and habits.

use super::*;
use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

const ALL: &str = "--field *";
const POINTS: &str = "type Lie = enum { Normal, Reverse };
node main(lie: Lie; speed: real) returns (shown: Lie; double: real);
let shown = lie; double = 2.0 * speed; tel";

#[test]
fn a_devices_order_and_codes_keep_their_meaning_through_a_change() {
    let (device, address) = device(Limits { units: vec![1, 2], ..Limits::default() });
    let map = |moving: &str| {
        format!(
            "signal,table,address,unit,type,order,codes
lie,input,0,1,,,Normal=1 Reverse=2
speed,input,1,1,f32,CDAB,
shown,holding,0,1,,,Normal=10 Reverse=20 {moving}
double,holding,1,1,f32,BADC,
shown,coil,0,2,,,Normal=0 Reverse=1 {}",
            moving.replace("30", "0")
        )
    };
    let (site, _run) =
        hut(POINTS, "lie speed shown double", "shown,Normal\ndouble,0", ALL, &map(""));
    let (gateway, coil) = (gateway(&site, address), Table::Coil.at(0).of_unit(2));
    // 12.7, and twice that.
    device.set(Table::Input.at(0), &[2, 0x3333, 0x414b]);
    await_words(&device, Table::Holding.at(0), &[20, 0xcb41, 0x3333]);
    await_words(&device, coil, &[1]);

    let moving = POINTS.replace("{ Normal", "{ Moving, Normal");
    site.write("model.lus", &moving.replace("= lie", "= if speed < 0.0 then Moving else lie"));
    site.expect(2, "column `codes` has no code for `Moving`", CHANGE);
    write_map(&site, &map("Moving=30"));
    site.ok(&format!("{CHANGE} {WIRED}"));
    site.await_more("run", 20);
    await_words(&device, Table::Holding.at(0), &[20]);
    let lies = site.ok("export --dir run --inputs lie");
    assert!(lies.contains("Reverse") && !lies.contains("Normal") && !lies.contains("Moving"));

    device.set(Table::Input.at(1), &[0, 0xbf80]);
    await_words(&device, Table::Holding.at(0), &[30, 0x00c0, 0]);
    await_words(&device, coil, &[0]);
    device.set(Table::Input.at(0), &[0]);
    await_told(&gateway, "`lie` is outside its type or codes: it read [0]");
}

#[test]
fn a_devices_limits_are_named_when_met_and_kept_once_mapped() {
    let model =
        "node main(a: int^5; b: bool^5) returns (x: int^5; y: bool^5); let x = a; y = b; tel";
    let (device, address) = device(Limits {
        units: vec![2, 3],
        connections: 1,
        has_single_writes_only: true,
        registers: 2,
        bits: 3,
        ..Limits::default()
    });
    let mut map =
        "signal,table,address,unit,type,fallback,writes,max_registers,max_bits\n".to_string();
    for n in 0..5 {
        map += &format!("a[{n}],input,{n},2,u16\nx[{n}],holding,{n},3,u16,hold\n");
        map += &format!("b[{n}],discrete,{n},3\ny[{n}],coil,{n},2,,hold\n");
    }
    let start = |map: &str| hut(model, "a b x y", "a,0\nb,false", ALL, map);
    let (site, _run) = start(&map);
    let unlimited = gateway(&site, address);
    // The values may arrive apart, and are then written in several requests.
    await_told(&unlimited, "unit 2: it refuses coil 0 to ");
    await_told(&unlimited, " to 4: exception 1 to function 15");
    await_told(&unlimited, "set `max_registers`");
    drop(unlimited);

    let (site, _run) = start(&(map + ",,,,,,single,2,3"));
    let limited = gateway(&site, address);
    device.set(Table::Input.at(0).of_unit(2), &[1, 2, 3, 4, 5]);
    device.set(Table::Discrete.at(0).of_unit(3), &[1, 0, 1, 1, 1]);
    await_words(&device, Table::Holding.at(0).of_unit(3), &[1, 2, 3, 4, 5]);
    await_words(&device, Table::Coil.at(0).of_unit(2), &[1, 0, 1, 1, 1]);
    assert!(!limited.stderr().contains("refuses"), "{}", limited.stderr());
}

#[test]
fn the_largest_requests_that_the_specification_allows_are_used_and_none_larger() {
    let model = "node main(a: int^130) returns (x: int^130); let x = a; tel";
    let rows = (0..130).map(|n| format!("\na[{n}],input,{n},u16\nx[{n}],holding,{n},u16,hold"));
    let map = format!("signal,table,address,type,fallback{}", String::from_iter(rows));
    let ((site, _run), (device, address)) =
        (hut(model, "a x", "x,0", ALL, &map), device(Limits::default()));
    let (_gateway, words) = (gateway(&site, address), Vec::from_iter(1..=130));
    device.set(Table::Input.at(0), &words);
    await_words(&device, Table::Holding.at(0), &words);
    let record = device.take_record();
    let most = |is_write| {
        record.iter().filter(|it| it.is_write == is_write).map(|it| it.words.len()).max()
    };
    assert_eq!((most(false), most(true)), (Some(125), Some(123)));
}

#[test]
fn a_device_is_left_alone_for_its_wait_after_connecting() {
    let site = sandbox("");
    let (device, address) = device(Limits { connect_wait: ms(400), ..Limits::default() });
    let map = STATION.replace(",on", ",on,connect_wait_ms") + ",600";
    let _run = launch(&site, &format!("{SENSORS} --max-age-ms 1200"), &map);
    let _gateway = gateway(&site, address);
    device.set(CLEAR, &[1]);
    await_words(&device, RED, &[0, 1]);
}

fn frame(mut from: &TcpStream) -> Option<Vec<u8>> {
    let mut frame = vec![0; 6];
    from.read_exact(&mut frame).ok()?;
    frame.resize(6 + usize::from(frame[5]), 0);
    from.read_exact(&mut frame[6..]).ok().map(|()| frame)
}

/// Stands between a gateway and its device. `alter` gets the number of each connection, and each
/// request with its answer. It gives the bytes to send back, and whether to keep the connection.
pub fn relay(
    device: SocketAddr,
    mut alter: impl FnMut(usize, &[u8], Vec<u8>) -> (Vec<u8>, bool) + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, mut device) =
        (listener.local_addr().unwrap(), TcpStream::connect(device).unwrap());
    std::thread::spawn(move || {
        for (number, mut gateway) in listener.incoming().map(Result::unwrap).enumerate() {
            while let Some(request) = frame(&gateway) {
                device.write_all(&request).ok()?;
                let (bytes, is_kept) = alter(number, &request, frame(&device)?);
                if gateway.write_all(&bytes).is_err() || !is_kept {
                    break;
                }
            }
        }
        Some(())
    });
    address
}

const TRACK: &str = "signal,table,address,on\ntrack,discrete,3,false";

fn tracks(site: &Sandbox) -> String {
    String::from_utf8(site.output("export --dir run --inputs track").stdout).unwrap()
}

#[test]
fn a_reply_that_comes_late_on_another_connection_is_never_latched() {
    for is_renumbered in [false, true] {
        let (site, (device, address)) = (sandbox(""), device(Limits::default()));
        let _run = launch(&site, SENSORS, TRACK);
        device.set(CLEAR, &[1]);
        let (mut first, mut numbers) = (None::<Vec<u8>>, HashSet::new());
        // The first answer, which says clear, comes on the third connection.
        let address = relay(address, move |connection, request, answer| {
            assert!(numbers.insert([request[0], request[1]]), "a number has come again");
            device.set(CLEAR, &[0]);
            let bytes = match connection {
                0 => first.replace(answer).unwrap_or_default(),
                1 => Vec::new(),
                _ => match first.take() {
                    Some(late) if is_renumbered => [&request[..2], &late[2..]].concat(),
                    late => [late.unwrap_or_default(), answer].concat(),
                },
            };
            // So that a controller would have the time to latch it.
            std::thread::sleep(ms(30));
            (bytes, true)
        });
        let _gateway = gateway(&site, address);
        eventually("the track is read", || tracks(&site).contains("true").then_some(()));
        assert!(!tracks(&site).contains("false"));
    }
}

#[test]
fn a_device_may_close_each_connection_after_one_answer() {
    let (site, (device, address)) = (sandbox(""), device(Limits::default()));
    let _run = launch(&site, SENSORS, STATION);
    let address = relay(address, |_, _, answer| (answer, false));
    await_told(&gateway(&site, address), "set `max_requests`");
    let site = sandbox("");
    let _run = launch(&site, SENSORS, &(STATION.replace(",on", ",on,max_requests") + ",1"));
    let _gateway = gateway(&site, address);
    device.set(CLEAR, &[1]);
    await_words(&device, RED, &[0, 1]);
}

#[test]
fn an_answer_of_another_shape_or_unit_is_never_latched() {
    let (site, (device, address)) = (sandbox(""), device(Limits::default()));
    let _run = launch(&site, SENSORS, TRACK);
    let spoilers: [fn(&mut Vec<u8>); 6] = [
        |answer| answer[2] = 1,
        |answer| answer[6] = 2,
        |answer| answer[7] = 1,
        |answer| answer[8] = 2,
        |answer| (answer[5], _) = (5, answer.push(1)),
        |answer| (answer[5], _) = (3, answer.pop()),
    ];
    // Each of the first connections has only answers that are spoilt, and say clear.
    let address = relay(address, move |number, _, mut answer| {
        if let Some(spoil) = spoilers.get(number) {
            answer[9] = 1;
            spoil(&mut answer);
        }
        (answer, true)
    });
    let gateway = gateway(&site, address);
    await_told(&gateway, "does not speak Modbus TCP");
    await_told(&gateway, "its answer does not fit the request");
    eventually("the track is read", || tracks(&site).contains("true").then_some(()));
    assert!(!tracks(&site).contains("false"));
    drop(device);
}

#[test]
fn a_silent_unit_is_named_and_taken_back_while_the_others_are_read() {
    let site = sandbox("");
    let (device, address) = device(Limits { units: vec![1, 2], ..Limits::default() });
    let map = "signal,table,address,on,unit\ntrack,discrete,3,false,1\ntrain.speed,input,0,,2";
    let _run = launch(&site, SENSORS, map);
    let is_silent = Arc::new(AtomicBool::new(true));
    let silent = is_silent.clone();
    let address = relay(address, move |_, request, answer| {
        (if request[6] == 2 && silent.load(Ordering::SeqCst) { Vec::new() } else { answer }, true)
    });
    let gateway = gateway(&site, address);
    await_told(&gateway, "unit 2: no answer");
    device.take_record();
    let mut asked = [0; 3];
    eventually("unit 2 is asked in the spare slots", || {
        device.take_record().iter().for_each(|it| asked[usize::from(it.first.unit)] += 1);
        (asked[1] >= 30 && asked[2] >= 6).then_some(())
    });
    is_silent.store(false, Ordering::SeqCst);
    await_told(&gateway, "unit 2: well again");
}
