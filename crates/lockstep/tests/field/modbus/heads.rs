//! Lamps and records that take several addresses are never seen in parts.

use super::pairs::Pair;
use super::*;
use crate::Field;
use crate::tracks::{PLAN, list_hosts};
use std::io::{Read, Write};

const MODEL: &str = "type Aspect = enum { Red, Yellow, Green };
type Train = struct { head: subrange [0, 99] of int; tail: subrange [0, 99] of int };
node main(wanted: Aspect^2; gauge: subrange [0, 99] of int; train: Train)
returns (aspect: Aspect^2; dial: subrange [0, 99] of int; board: Train);
let aspect = wanted; dial = gauge; board = train; tel";

fn station() -> (Sandbox, Background) {
    let (variables, safe) = ("wanted gauge train aspect dial board", "aspect,Red\ndial,0\nboard,0");
    hut(MODEL, variables, safe, "--field * --max-age-ms 5000")
}

#[test]
fn a_map_on_which_they_could_be_is_refused() {
    let (site, _run) = station();
    let cases = [
        ("1,aspect[0],coil,0,Red\n1,aspect[0],coil,8,Yellow", "could show Green between two"),
        (
            "1,aspect[0],coil,0,Red\n1,aspect[1],coil,1,Green\n1,aspect[0],coil,2,Yellow",
            "map.csv:4: `aspect[0]` takes several writes",
        ),
        (
            "1,aspect[0],coil,0,,Red=0 Yellow=1 Green=1\n1,aspect[0],coil,8,Yellow",
            "could show Green between two: put its coils at neighbouring addresses",
        ),
        (
            "1,aspect[0],coil,0,Yellow\n2,aspect[0],coil,0,Green",
            "map.csv:3: `aspect[0]` has a coil",
        ),
        ("1,train.head,input,0\n1,train.tail,input,2", "map.csv:3: the record `train` takes"),
        ("1,train.head,input,0\n2,train.tail,input,1", "so it could be torn"),
        (
            "1,board.head,holding,0\n1,dial,holding,1\n1,board.tail,holding,2\n1,train.head,input,0\n1,train.tail,input,1",
            "the record `board`",
        ),
    ];
    for (rows, cause) in cases {
        let rows = String::from_iter(rows.lines().map(|row| format!("\n127.0.0.1:{row}")));
        site.write("map.csv", &format!("device,signal,table,address,on,codes{rows}"));
        site.spawn("modbus --dir run --map map.csv").expect(2, cause);
    }
}

#[test]
fn a_request_that_is_full_is_cut_before_a_record_and_not_within_it() {
    let ((site, _run), (device, address)) = (station(), device(Limits::default()));
    let map = "signal,table,address,max_registers
gauge,input,0,2\ntrain.head,input,1\ntrain.tail,input,2
dial,holding,0\nboard.head,holding,1\nboard.tail,holding,2";
    let (_gateway, sensors) = (gateway(&site, address, map), Field::start(&site, ""));
    sensors.scan(r#"{"wanted": ["Red", "Red"]}"#);
    device.set(Table::Input.at(0), &[1, 2, 3]);
    await_words(&device, Table::Holding.at(0), &[1, 2, 3]);
    for access in device.take_record() {
        assert!(
            matches!((access.first.address, access.words.len()), (0, 1) | (1, 2)),
            "{access:?}"
        );
    }
}

#[test]
fn a_coil_goes_on_only_once_the_device_has_said_that_the_others_are_off() {
    let ((site, _run), (device, address)) = (station(), device(Limits::default()));
    let (sensors, coil) = (Field::start(&site, "aspect"), |address| Table::Coil.at(address));
    sensors.scan(r#"{"wanted": ["Green", "Red"], "gauge": 0, "train": {"head": 0, "tail": 0}}"#);
    sensors.until(crate::is_live("Green"));
    // As the last gateway left them. The device is busy for most writes that put a coil off.
    let (mut lit, mut writes) = ([[0, 0], [0, 0], [1, 1]], [0; 18]);
    device.set(coil(16), &lit[2]);
    device.misbehave(move |write| {
        let count = &mut writes[usize::from(write.first.address)];
        *count += u32::from(write.words[0] == 0);
        (write.words[0] == 0 && *count % 4 != 0).then_some(Fault::Refused(6))
    });
    let rows = [(0, "Green"), (8, "Yellow"), (16, "Red")]
        .map(|(at, on)| format!("\naspect[0],coil,{at},{on}\naspect[1],coil,{},{on}", at + 1));
    let _gateway = gateway(&site, address, &format!("signal,table,address,on{}", rows.concat()));
    for (now, next) in [(0, "Yellow"), (8, "Red"), (16, "Green"), (0, "Red")] {
        await_words(&device, coil(now), &[1]);
        sensors.scan(&format!(r#"{{"wanted": ["{next}", "Red"]}}"#));
    }
    for write in take_writes(&device) {
        for (at, lit) in (0..).step_by(8).zip(&mut lit) {
            *lit = [0, 1].map(|head| write.word(coil(at + head)).unwrap_or(lit[head as usize]));
        }
        assert!((0..2).all(|head| lit.iter().map(|it| it[head]).sum::<u16>() <= 1), "{lit:?}");
    }
}

const APART: &str = "signal,table,address,on\naspect,coil,0,Red\naspect,coil,8,Green";

#[test]
fn two_gateways_may_not_take_turns_at_a_head_that_takes_several_writes() {
    let pair = Pair::new(Limits::default());
    let single = APART.replace(",8,Green", ",1,Green,single").replace(",on", ",on,writes");
    for (side, map) in [(0, APART), (1, APART), (0, &single)] {
        pair.gateway_of(side, map)
            .expect(2, ".csv:3: `aspect` takes several writes, and the other");
    }
    let repeated = pair.gateway_of(0, &APART.replace("Red", "Green"));
    await_words(&pair.device, Table::Coil.at(8), &[1]);
    drop(repeated);
    let _for_both = gateway(&pair.site, pair.ports[0], APART);
    await_words(&pair.device, RED, &[0]);
}

#[test]
fn such_a_head_is_put_out_at_once_when_a_change_may_have_given_it_to_another_host() {
    let model = |name| {
        format!(
            "type Aspect = enum {{ Red, Green }};
            node main() returns (kept, {name}: Aspect); let kept = Red; {name} = Green; tel"
        )
    };
    let (site, _run) = hut(&model("aspect"), "kept aspect", "aspect,Red", "--max-age-ms 600000");
    let (device, address) = device(Limits::default());
    let _gateway = gateway(&site, address, APART);
    await_words(&device, Table::Coil.at(8), &[1]);
    site.write("next.lus", &model("other"));
    site.write("placement.csv", "signal,controller\nkept,hut\nother,hut\n");
    site.write("safe.csv", "signal,value\nother,Red\n");
    site.ok("change next.lus --placement placement.csv --safe safe.csv --dir run --yes");
    await_words(&device, RED, &[1, 0, 0, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn or_has_given_its_controller_a_standby() {
    let (site, (device, address)) = (Sandbox::new(), device(Limits::default()));
    let model = "type Aspect = enum { Red, Green };
        node main() returns (aspect, whole: Aspect); let aspect = Green; whole = Green; tel";
    site.write("model.lus", model);
    site.write("placement.csv", "signal,controller\naspect,hut\nwhole,hut\n");
    site.write("safe.csv", "signal,value\naspect,Red\nwhole,Red\n");
    list_hosts(&site, &["['hut']", "[]", "[]"]);
    site.ok(&format!("bundle {PLAN} --out b --safe safe.csv --max-age-ms 600000"));
    let _hosts = [1, 2, 3].map(|number| site.spawn(&format!("host b/hosts/h{number}")));
    site.ok("begin --bundles b");
    crate::await_catalogue(&site, "b/hosts/h1/data");
    let map = write_map(&site, address, &format!("{APART}\nwhole,coil,16,Green"));
    let gateway = site.spawn(&format!("modbus --dir b/hosts/h1/data --map {map}"));
    await_words(&device, Table::Coil.at(8), &[1]);
    list_hosts(&site, &["['hut']\nstandby = 'h2'", "[]", "[]"]);
    site.ok(&format!("change {PLAN} --bundles b --yes"));
    await_words(&device, RED, &[1, 0, 0, 0, 0, 0, 0, 0, 0]);
    await_told(&gateway, "`aspect` is held at its safe value: its coils take several writes");
    await_words(&device, Table::Coil.at(16), &[1]);
    assert_eq!(device.get(Table::Coil.at(8), 1), [0]);
}

#[test]
fn and_shows_no_other_value_while_a_connection_that_was_reset_may_still_light_a_coil() {
    assert_held_after_a_reset("", ms(500));
    assert_held_after_a_reset("1000", ms(1_250));
}

fn assert_held_after_a_reset(answer_ms: &str, wait: Duration) {
    let ((site, _run), (device, address)) = (station(), device(Limits::default()));
    let (sensors, coil) = (Field::start(&site, "aspect"), |address| Table::Coil.at(address));
    sensors.scan(r#"{"wanted": ["Green", "Red"], "gauge": 0, "train": {"head": 0, "tail": 0}}"#);
    let map = format!(
        "signal,table,address,on,answer_ms
aspect[0],coil,0,Green,{answer_ms}\naspect[0],coil,8,Yellow\naspect[0],coil,16,Red"
    );
    let _gateway = gateway(&site, address, &map);
    await_words(&device, coil(0), &[1]);
    // The gateway gives up after 250 ms, and the device may then take its `answer_ms`.
    let ((sender, held), mut is_first) = (std::sync::mpsc::channel(), true);
    device.misbehave(move |it| {
        let is_held = it.word(coil(0)) == Some(1) && std::mem::take(&mut is_first);
        is_held.then(|| sender.send(it.connection)).map(|_| Fault::Slow(ms(400)))
    });
    let reset = eventually("a write is held", || held.try_recv().ok());
    sensors.scan(r#"{"wanted": ["Yellow", "Red"]}"#);
    await_words(&device, coil(8), &[1]);
    let writes = take_writes(&device);
    let yellow = writes.iter().find(|it| it.word(coil(8)) == Some(1)).unwrap();
    let answered = writes.iter().filter(|it| it.connection == reset).rev().nth(1).unwrap();
    // On a busy machine the gateway may sleep through its time-out, and keep the connection.
    let has_waited = yellow.connection == reset || yellow.at >= answered.at + wait;
    assert!(has_waited, "{yellow:?}, after {answered:?}");
}

#[test]
fn no_coil_goes_on_beside_one_that_the_watchdog_has_lit() {
    trip_the_watchdog(|gateway, _| signal(gateway, Signal::STOP));
}

#[test]
fn nor_if_two_pauses_in_a_row_make_one_write_seem_slow() {
    trip_the_watchdog(|gateway, device| {
        let ((sender, paused), mut pauses) = (std::sync::mpsc::channel(), 0..2);
        device.misbehave(move |write| {
            if write.first.address == 16 && pauses.next().is_some() {
                signal(gateway, Signal::STOP);
                sender.send(write.clone()).unwrap();
            }
            None
        });
        next(&paused, |_| true);
        std::thread::sleep(ms(1_000));
        signal(gateway, Signal::CONT);
        next(&paused, |_| true);
    });
}

fn trip_the_watchdog(pause: impl Fn(u32, &Device)) {
    let ((site, _run), (device, address)) = (station(), device(Limits::default()));
    let (sensors, coil) = (Field::start(&site, "aspect"), |address| Table::Coil.at(address));
    sensors.scan(r#"{"wanted": ["Green", "Red"], "gauge": 0, "train": {"head": 0, "tail": 0}}"#);
    let map = "signal,table,address,on
aspect[0],coil,0,Green\naspect[0],coil,8,Yellow\naspect[0],coil,16,Red";
    let gateway = gateway(&site, address, map);
    for (now, next, at) in [(0, "Yellow", 8), (8, "Green", 0), (0, "Yellow", 8)] {
        await_words(&device, coil(now), &[1]);
        pause(gateway.pid(), &device);
        std::thread::sleep(ms(400));
        // Once it has answered a read, the device has served the gateway's last write too.
        let mut probe = std::net::TcpStream::connect(address).unwrap();
        probe.write_all(&[0, 0, 0, 0, 0, 6, 1, 1, 0, 0, 0, 1]).unwrap();
        probe.read_exact(&mut [0]).unwrap();
        let mut lit = [0, 0, 1];
        (0..).step_by(8).zip(lit).for_each(|(at, word)| device.set(coil(at), &[word]));
        device.take_record();
        sensors.scan(&format!(r#"{{"wanted": ["{next}", "Red"]}}"#));
        sensors.until(crate::is_live(next));
        signal(gateway.pid(), Signal::CONT);
        await_words(&device, coil(at), &[1]);
        await_words(&device, coil(16), &[0]);
        for write in take_writes(&device) {
            lit[usize::from(write.first.address / 8)] = write.words[0];
            assert!(lit.iter().sum::<u16>() <= 1, "{lit:?} after {write:?}");
        }
    }
}

/// The gateway of a host that has had it meanwhile is putting it out just then.
#[test]
fn a_head_of_several_requests_is_not_lit_at_once_when_a_change_brings_it_back() {
    let model = "type Aspect = enum { Red, Green };
        node main() returns (kept, aspect: Aspect); let kept = Red; aspect = Green; tel";
    let (site, _run) = hut(model, "kept aspect", "*,Red", "--max-age-ms 600000");
    let ((device, address), green) = (device(Limits::default()), Table::Coil.at(8));
    let map = "signal,table,address,on,answer_ms\naspect,coil,0,Red,4000\naspect,coil,8,Green";
    let _gateway = gateway(&site, address, map);
    await_words(&device, green, &[1]);
    site.write("next.lus", &model.replace(", aspect: Aspect);", ": Aspect); var aspect: Aspect;"));
    site.ok("change next.lus --placement placement.csv --dir run --yes");
    await_words(&device, RED, &[1]);
    device.take_record();
    let began = field::since_boot();
    site.ok("change model.lus --placement placement.csv --dir run --yes");
    let lit = eventually("it is lit", || {
        take_writes(&device).into_iter().find(|it| it.word(green) == Some(1))
    });
    assert!(lit.at > began + ms(8_000), "{:?}", lit.at - began);
}
