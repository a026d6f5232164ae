//! An output record shows one tick, or else all its safe values.

use super::*;
use crate::Field;

#[test]
fn a_record_shows_one_tick_although_one_field_waits_for_a_neighbour() {
    let site = Sandbox::new();
    site.write(
        "model.lus",
        "type Head = struct { red: bool; green: bool };
         node main(track, next: bool) returns (head: Head); var is_free: bool;
         let is_free = not next; head = Head { red = track; green = not track and is_free }; tel",
    );
    site.write("placement.csv", "signal,controller\ntrack,hut\nhead,hut\nnext,far\nis_free,far\n");
    site.write("safe.csv", "signal,value\nhead.red,true\nhead.green,false\n");
    let _run = site.spawn(&format!("{RUN} --safe safe.csv --field track --max-age-ms 2000"));
    let (device, address) = device(Limits::default());
    let map = "signal,table,address\ntrack,discrete,0\nhead.red,coil,0\nhead.green,coil,1";
    let _gateway = gateway(&site, address, map);
    for is_stalled in [false, false, true] {
        device.set(Table::Discrete.at(0), &[0]);
        await_words(&device, RED, &[0, 1]);
        device.set(Table::Discrete.at(0), &[1]);
        if is_stalled {
            site.signal("far", Signal::STOP);
        }
        await_words(&device, RED, &[1, 0]);
    }
    for write in take_writes(&device) {
        assert!(matches!(write.words[..], [0, 1] | [1, 0]), "{write:?}");
    }
}

/// `head.lit` is given by that equation, and all else by `clear`.
fn model(lit: &str) -> String {
    format!(
        "type Aspect = enum {{ Red, Green }};
        type Head = struct {{ red: bool; lit: bool; green: bool; aspect: Aspect }};
        node main(clear, key: bool) returns (head: Head); var flash: bool;
        let flash = false -> not pre flash;
        head = Head {{ red = not clear; lit = {lit}; green = clear; aspect = if clear then Green else Red }};
        tel"
    )
}

fn station(lit: &str, options: &str) -> (Sandbox, Background) {
    let safe = "head,false\nhead.red,true\nhead.aspect,Red";
    let options = format!("--field clear --max-age-ms 2000 {options}");
    hut(&model(lit), "clear key flash head", safe, &options)
}

const HEAD: &str = "signal,table,address\nhead.red,coil,0\nhead.lit,coil,1\nhead.green,coil,2";
const IS_CLEAR: &str = r#"{"clear": true}"#;

#[test]
fn a_record_is_written_whole_although_a_field_has_its_safe_value_already() {
    let ((site, _run), (device, address)) =
        (station("false", "--standby"), device(Limits::default()));
    let (sensors, map) = (Field::start(&site, ""), write_map(&site, address, HEAD));
    sensors.scan(IS_CLEAR);
    let gateways = ["home", "standby"]
        .map(|it| site.spawn(&format!("modbus --dir run --map {map} --instance {it}")));
    await_words(&device, RED, &[0, 0, 1]);
    let pids = pause(&site, ["hut", "hut+standby"]);
    await_words(&device, RED, &[1, 0, 0]);
    pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    await_words(&device, RED, &[0, 0, 1]);
    for gateway in gateways {
        signal(gateway.pid(), Signal::TERM);
        gateway.expect(0, "");
    }
    assert_eq!(device.get(RED, 3), [1, 0, 0]);
    for write in take_writes(&device) {
        assert!(matches!(write.words[..], [0, 0, 1] | [1, 0, 0]), "{write:?}");
    }
}

#[test]
fn a_map_that_parts_the_coils_of_one_field_is_refused() {
    let ((site, _run), (device, address)) = (station("false", ""), device(Limits::default()));
    let rows = format!("{address},head.aspect,coil,0,Red\n{address},head.green,coil,1,");
    let start = |more: &str| {
        site.write("map.csv", &timed(&format!("device,signal,table,address,on\n{rows}\n{more}")));
        site.spawn("modbus --dir run --map map.csv")
    };
    start(&format!("{address},head.aspect,coil,8,Green")).expect(2, "could be torn");
    start("127.0.0.1:1,head.aspect,coil,0,Red\n127.0.0.1:1,head.aspect,coil,1,Green")
        .expect(2, "could be torn");
    let (_gateway, sensors) =
        (start(&format!("{address},head.aspect,coil,2,Green")), Field::start(&site, ""));
    sensors.scan(IS_CLEAR);
    await_words(&device, RED, &[0, 1, 1]);
}

#[test]
fn a_record_with_a_field_that_could_run_ahead_for_good_is_refused() {
    let address = "127.0.0.1:1".parse().unwrap();
    for lit in ["flash", "key"] {
        let (site, _run) = station(lit, "");
        gateway(&site, address, HEAD).expect(2, "`head.lit` and `head.green` do not keep step");
    }
    let site = Sandbox::new();
    site.write("model.lus", &model("clear"));
    let rows = "clear,hut\nkey,hut\nflash,hut\nhead.red,hut\nhead.lit,far\nhead.green,hut\nhead.aspect,hut";
    site.write("placement.csv", &format!("signal,controller\n{rows}\n"));
    site.write("safe.csv", "signal,value\nhead,false\nhead.aspect,Red\n");
    let _run = site.spawn(&format!("{RUN} --safe safe.csv"));
    gateway(&site, address, HEAD).expect(2, "do not keep step");
}

#[test]
fn a_flasher_that_keeps_step_is_shown_after_a_stall_that_outlasts_the_age_limit() {
    let (site, _run) = station("flash and clear", "");
    let (device, address) = device(Limits::default());
    let (_gateway, sensors) = (gateway(&site, address, HEAD), Field::start(&site, ""));
    sensors.scan(IS_CLEAR);
    await_words(&device, RED, &[0, 1, 1]);
    drop(sensors);
    await_words(&device, RED, &[1, 0, 0]);
    let sensors = Field::start(&site, "");
    sensors.scan(IS_CLEAR);
    [1, 0, 1].into_iter().for_each(|lit| await_words(&device, RED, &[0, lit, 1]));
}

#[test]
fn a_record_whose_fields_a_change_has_let_drift_apart_is_safe_and_named() {
    let ((site, _run), (device, address)) = (station("clear", ""), device(Limits::default()));
    let (gateway, sensors) = (gateway(&site, address, HEAD), Field::start(&site, ""));
    sensors.scan(IS_CLEAR);
    await_words(&device, RED, &[0, 1, 1]);
    site.write("next.lus", &model("flash"));
    site.ok("change next.lus --placement placement.csv --dir run --yes");
    drop(sensors);
    await_told(&gateway, "`head` is held at its safe value: its fields have no young tick");
    device.take_record();
    let next = eventually("it writes", || take_writes(&device).pop());
    assert_eq!(next.words, [1, 0, 0]);
}

/// Two other drivers could each have one field, and a stall of one would part them for good.
#[test]
fn a_record_that_copies_an_input_record_is_shown_only_by_the_gateway_that_reads_all_of_that() {
    let model = "type Head = struct { green: bool; odd: bool };
        node main(wanted: Head) returns (head: Head);
        let head = Head { green = wanted.green; odd = wanted.odd xor (false -> not pre head.odd) }; tel";
    let lamps = "signal,table,address\nhead.green,coil,0\nhead.odd,coil,1";
    let half = format!("{lamps}\nwanted.green,discrete,3");
    let start =
        |field| hut(model, "wanted head", "head,false", &format!("{field} --max-age-ms 1000"));
    let (device, address) = device(Limits::default());
    let (site, _run) = start("--field wanted.green");
    gateway(&site, address, &half).expect(2, "do not keep step");

    let (site, _run) = start("--field wanted");
    for map in [lamps, &half] {
        gateway(&site, address, map).expect(2, "do not keep step");
    }
    let whole = gateway(&site, address, &format!("{half}\nwanted.odd,discrete,4"));
    device.set(CLEAR, &[1]);
    await_words(&device, RED, &[1]);
    device.misbehave(|it| (!it.is_write).then_some(Fault::Refused(4)));
    await_words(&device, RED, &[0]);
    std::thread::sleep(ms(2_000));
    device.misbehave(|_| None);
    await_words(&device, RED, &[1]);
    drop(whole);

    device.set(RED, &[0]);
    let (site, _run) = start("");
    let _gateway = gateway(&site, address, lamps);
    site.await_saved(1);
    site.ok("set --dir run wanted.green true");
    await_words(&device, RED, &[1]);
}
