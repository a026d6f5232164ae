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
    let (device, address) = device(Limits::default());
    let map = "signal,table,address\ntrack,discrete,0\nhead.red,coil,0\nhead.green,coil,1";
    let _run = launch(&site, "--field track --max-age-ms 2000", map);
    let _gateway = gateway(&site, address);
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

const OPTIONS: &str = "--field clear --max-age-ms 2000";

fn station_files(lit: &str) -> Sandbox {
    files(&model(lit), "clear key flash head", "head,false\nhead.red,true\nhead.aspect,Red")
}

fn station(lit: &str, options: &str) -> (Sandbox, Background) {
    let site = station_files(lit);
    let run = launch(&site, &format!("{OPTIONS} {options}"), HEAD);
    (site, run)
}

const HEAD: &str = "signal,table,address\nhead.red,coil,0\nhead.lit,coil,1\nhead.green,coil,2";
const IS_CLEAR: &str = r#"{"clear": true}"#;

#[test]
fn a_record_is_written_whole_although_a_field_has_its_safe_value_already() {
    let ((site, _run), (device, address)) =
        (station("false", "--standby"), device(Limits::default()));
    let sensors = Field::start(&site, "");
    sensors.scan(IS_CLEAR);
    let gateways = [0, 1].map(|side| gateway_of(&site, side, address));
    await_words(&device, RED, &[0, 0, 1]);
    drop(sensors);
    await_words(&device, RED, &[1, 0, 0]);
    let sensors = Field::start(&site, "");
    sensors.scan(IS_CLEAR);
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
    let (site, (device, address)) = (station_files("false"), device(Limits::default()));
    let rows = format!("{DEVICE},head.aspect,coil,0,Red\n{DEVICE},head.green,coil,1,");
    let map = |more: &str| format!("device,signal,table,address,on\n{rows}\n{more}");
    let repeater = "127.0.0.1:2,head.aspect,coil,0,Red\n127.0.0.1:2,head.aspect,coil,1,Green";
    for more in [&format!("{DEVICE},head.aspect,coil,8,Green"), repeater] {
        assert_refused(&site, OPTIONS, &map(more), &["could be torn"]);
    }
    let _run = launch(&site, OPTIONS, &map(&format!("{DEVICE},head.aspect,coil,2,Green")));
    let (_gateway, sensors) = (gateway(&site, address), Field::start(&site, ""));
    sensors.scan(IS_CLEAR);
    await_words(&device, RED, &[0, 1, 1]);
}

#[test]
fn a_record_with_a_field_that_could_run_ahead_for_good_is_refused() {
    for lit in ["flash", "key"] {
        assert_refused(
            &station_files(lit),
            OPTIONS,
            HEAD,
            &["`head.red` and `head.lit` do not keep step"],
        );
    }
    let site = Sandbox::new();
    site.write("model.lus", &model("clear"));
    let rows = "clear,hut\nkey,hut\nflash,hut\nhead.red,hut\nhead.lit,far\nhead.green,hut\nhead.aspect,hut";
    site.write("placement.csv", &format!("signal,controller\n{rows}\n"));
    site.write("safe.csv", "signal,value\nhead,false\nhead.aspect,Red\n");
    let held =
        HEAD.replace("address", "address,fallback").replace("\nhead", ",hold\nhead") + ",hold";
    assert_refused(&site, "", &held.replacen(",hold", "", 1), &["do not keep step"]);
}

#[test]
fn a_flasher_that_keeps_step_is_shown_after_a_stall_that_outlasts_the_age_limit() {
    let (site, _run) = station("flash and clear", "");
    let (device, address) = device(Limits::default());
    let (_gateway, sensors) = (gateway(&site, address), Field::start(&site, ""));
    sensors.scan(IS_CLEAR);
    await_words(&device, RED, &[0, 1, 1]);
    drop(sensors);
    await_words(&device, RED, &[1, 0, 0]);
    let sensors = Field::start(&site, "");
    sensors.scan(IS_CLEAR);
    [1, 0, 1].into_iter().for_each(|lit| await_words(&device, RED, &[0, lit, 1]));
}

#[test]
fn a_change_that_would_let_the_fields_of_a_record_drift_apart_is_refused() {
    let (site, _run) = station("clear", "");
    let sensors = Field::start(&site, "");
    sensors.scan(IS_CLEAR);
    site.await_saved(10);
    site.write("model.lus", &model("flash"));
    site.expect(2, "do not keep step", CHANGE);
}

/// Two other drivers could each have one field, and a stall of one would part them for good.
#[test]
fn a_record_that_copies_an_input_record_is_shown_only_by_the_gateway_that_reads_all_of_that() {
    let model = "type Head = struct { green: bool; odd: bool };
        node main(wanted: Head) returns (head: Head);
        let head = Head { green = wanted.green; odd = wanted.odd xor (false -> not pre head.odd) }; tel";
    let lamps = "signal,table,address\nhead.green,coil,0\nhead.odd,coil,1";
    let half = format!("{lamps}\nwanted.green,discrete,3");
    let (site, (device, address)) =
        (files(model, "wanted head", "head,false"), device(Limits::default()));
    for (field, map) in [("wanted.green", &*half), ("wanted", lamps), ("wanted", &half)] {
        assert_refused(&site, &format!("--field {field}"), map, &["do not keep step"]);
    }
    let _run = launch(
        &site,
        "--field wanted --max-age-ms 1000",
        &format!("{half}\nwanted.odd,discrete,4"),
    );
    let whole = gateway(&site, address);
    device.set(CLEAR, &[1]);
    await_words(&device, RED, &[1]);
    device.misbehave(|it| (!it.is_write).then_some(Fault::Refused(4)));
    await_words(&device, RED, &[0]);
    std::thread::sleep(ms(2_000));
    device.misbehave(|_| None);
    await_words(&device, RED, &[1]);
    drop(whole);

    device.set(RED, &[0]);
    let (site, _run) = hut(model, "wanted head", "head,false", "--max-age-ms 1000", lamps);
    let _gateway = gateway(&site, address);
    site.await_saved(1);
    site.ok("set --dir run wanted.green true");
    await_words(&device, RED, &[1]);
}
