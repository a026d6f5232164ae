//! Two gateways of one host on one unit.

use super::*;
use crate::support::until_met;

const MODEL: &str = "node main(a: bool) returns (x, y: bool); let x = true; y = true; tel";
const OPTIONS: &str = "--field a --max-age-ms 3000";
const REMEDY: &str = "put all of the unit's outputs in one map";
const WATCHDOG: Duration = ms(290);

/// Each row has a signal, a table, an address, a unit and a fallback.
fn start(site: &Sandbox, device: SocketAddr, name: &str, row: &str, options: &str) -> Background {
    let header = "device,answer_ms,timeout_ms,watchdog_ms,signal,table,address,unit,fallback";
    site.write(name, &format!("{header}\n{device},1,150,{},{row}\n", WATCHDOG.as_millis()));
    site.spawn(&format!("modbus --dir run --map {name} {options}"))
}

#[test]
fn a_second_gateway_may_read_a_unit_with_a_lamp_and_write_another_but_not_write_that_one() {
    let (site, _run) = hut(MODEL, "a x y", "a,true\nx,false\ny,false", OPTIONS);
    let (device, address) = device(Limits { units: vec![1, 2, 3], ..Limits::default() });
    let start = |name, row, options| start(&site, address, name, row, options);
    let _lamp = start("lamp.csv", "x,coil,0,1,", "");
    let _points = start("points.csv", "y,coil,0,2,hold", "");
    [1, 2].into_iter().for_each(|unit| await_words(&device, RED.of_unit(unit), &[1]));
    let refused = [
        start("a.csv", "y,coil,1,1,", ""),
        start("b.csv", "y,coil,1,1,hold", ""),
        start("c.csv", "x,coil,1,1,", "--instance home"),
        start("d.csv", "x,coil,1,2,", ""),
    ];
    let _accepted = [
        start("e.csv", "a,coil,9,1,", ""),
        start("f.csv", "y,coil,2,2,hold", ""),
        start("g.csv", "y,coil,2,3,", ""),
    ];
    eventually("it reads", || device.take_record().into_iter().find(|it| !it.is_write));
    [2, 3].into_iter().for_each(|unit| await_words(&device, Table::Coil.at(2).of_unit(unit), &[1]));
    refused.into_iter().for_each(|it| drop(it.expect(2, REMEDY)));
    assert_eq!([1, 2].map(|unit| device.get(GREEN.of_unit(unit), 1)[0]), [0, 0]);
}

#[test]
fn a_successor_waits_for_its_predecessor_and_then_for_the_watchdog_of_a_lamp_that_it_lacks() {
    let (site, _run) = hut(MODEL, "a x y", "a,true\nx,false\ny,false", OPTIONS);
    until_met("the predecessor dies while its successor waits", || {
        let (device, address) = device(Limits::default());
        let old = start(&site, address, "old.csv", "x,coil,0,1,", "");
        await_words(&device, RED, &[1]);
        let new = start(&site, address, "new.csv", "y,coil,1,1,", "");
        await_told(&new, "new.csv:2: waiting, since `y` is on a unit with a lamp");
        let died = field::since_boot();
        drop(old);
        let first = eventually("it writes or gives up", || {
            let write = take_writes(&device).into_iter().find(|it| it.word(GREEN).is_some());
            (write.is_some() || new.stderr().contains(REMEDY)).then_some(write)
        });
        first.inspect(|it| assert!(it.at >= died + WATCHDOG, "{it:?} after {died:?}")).is_some()
    });
}

#[test]
fn a_gateway_ahead_of_a_rename_gets_the_unit_and_no_change_brings_the_old_name_back_beside_it() {
    let model = "node main(a: bool) returns (x: bool); let x = true; tel";
    let (site, _run) = hut(model, "a x", "a,true\nx,false", OPTIONS);
    let (device, address) = device(Limits::default());
    let _old = start(&site, address, "old.csv", "x,coil,0,1,", "");
    await_words(&device, RED, &[1]);
    let new = start(&site, address, "new.csv", "y,coil,1,1,", "--ahead");
    await_told(&new, "waiting for a change");
    let change = |model: &str, outputs: &[&str]| {
        let rows = |value| String::from_iter(outputs.iter().map(|it| format!("{it},{value}\n")));
        site.write("model.lus", model);
        site.write("placement.csv", &format!("signal,controller\na,hut\n{}", rows("hut")));
        site.write("safe.csv", &format!("signal,value\na,true\n{}", rows("false")));
        "change model.lus --placement placement.csv --dir run --yes --safe safe.csv"
    };
    site.migrate(change(&model.replace('x', "y"), &["y"]));
    await_words(&device, GREEN, &[1]);
    site.expect(2, REMEDY, &site.confirmed(change(MODEL, &["x", "y"])));
}

#[test]
#[ignore = "expected to fail: journal/bugs/t-two-gateways-of-one-host.md"]
fn a_gateway_that_starts_just_after_anothers_death_lets_the_watchdog_put_out_a_lamp_that_it_lacks()
{
    let (site, _run) = hut(MODEL, "a x y", "a,true\nx,false\ny,false", OPTIONS);
    let (device, address) = device(Limits::default());
    let old = start(&site, address, "old.csv", "x,coil,0,1,", "");
    await_words(&device, RED, &[1]);
    let died = field::since_boot();
    drop(old);
    let _new = start(&site, address, "new.csv", "y,coil,1,1,", "");
    let first = eventually("it writes", || {
        take_writes(&device).into_iter().find(|it| it.word(GREEN).is_some())
    });
    assert!(first.at >= died + WATCHDOG, "{first:?} after {died:?}");
}
