//! Units that share a device, each with a watchdog of its own.

use super::*;

/// The repeats for so many units, each with a head of two requests, until the first has had three Greens.
fn repeats(units: u8) -> Vec<Access> {
    let model = "type Aspect = enum { Red, Green };
        node main() returns (x: Aspect^32); let x = Green^32; tel";
    let (site, _run) = hut(model, "x", "x,Red", "--max-age-ms 600000");
    let (device, address) = device(Limits { units: (1..=units).collect(), ..Limits::default() });
    // So that a cycle has time to repeat only one.
    device.delay(Delays { write: ms(20), ..Delays::default() });
    let rows =
        (0..units).map(|n| format!("\nx[{n}],coil,8,Red,{0}\nx[{n}],coil,1,Green,{0}", n + 1));
    let map = format!("signal,table,address,on,unit{}", String::from_iter(rows));
    let _gateway = gateway(&site, address, &map);
    let mut writes = Vec::new();
    eventually("all are lit", || {
        writes.extend(take_writes(&device));
        (1..=units).all(|unit| writes.iter().any(|it| is_green(it, unit))).then_some(())
    });
    writes.clear();
    eventually("they are repeated", || {
        writes.extend(take_writes(&device));
        (writes.len() > 100 && writes.iter().filter(|it| is_green(it, 1)).count() > 2).then_some(())
    });
    writes
}

fn is_green(write: &Access, unit: u8) -> bool {
    write.first == Place { unit, ..GREEN } && write.words == [1]
}

#[test]
fn units_take_turns_at_the_repeats() {
    let writes = repeats(3);
    // A stall of this machine is followed by a whole round, in the order of the addresses.
    let mut turns = writes.windows(9).map(|it| Vec::from_iter(it.iter().map(|it| it.first.unit)));
    assert!(turns.any(|units| units == [1, 2, 3].repeat(3)), "{writes:?}");
}

#[test]
fn a_unit_that_has_waited_long_for_its_turn_gets_no_green_before_its_red_is_off_again() {
    let (writes, mut has_any_waited) = (repeats(32), false);
    for [before @ .., write] in writes.array_windows::<31>() {
        let unit = write.first.unit;
        let has_waited = before.iter().all(|it| it.first.unit != unit);
        assert!(!(has_waited && is_green(write, unit)), "{write:?}");
        has_any_waited |= has_waited;
    }
    assert!(has_any_waited, "{writes:?}");
}

#[test]
fn the_repeats_of_units_that_wait_long_cost_a_scan_no_more_than_one_head() {
    let model = "type Aspect = enum { Red, Green };
        node main(a: bool) returns (x: Aspect; y: bool); let x = Red; y = a; tel";
    let (site, _run) = hut(model, "a x y", "a,true\nx,Red", "--field a --max-age-ms 600000");
    let (device, address) = device(Limits { units: (1..=16).collect(), ..Limits::default() });
    device.delay(Delays { read: ms(10), write: ms(10), ..Delays::default() });
    let head = |unit| format!("\nx,coil,0,{unit},Red,single\nx,coil,1,{unit},Green");
    let rows = String::from_iter((1..=16).map(head));
    let map = format!("signal,table,address,unit,on,writes\na,discrete,3,1{rows}");
    let _gateway = gateway(&site, address, &map);
    // The start, or a stall, has all heads written anew.
    let mut requests = String::new();
    eventually("heads and scans take turns", || {
        requests.extend(device.take_record().iter().map(|it| if it.is_write { 'w' } else { 'r' }));
        requests.contains("rwwrwwrwwrwwr").then_some(())
    });
}

#[test]
fn heads_with_a_unit_for_each_colour_are_lit_although_one_units_writes_take_long() {
    let model = "type Aspect = enum { Red, Green, Yellow };
        node main() returns (x: Aspect^24); let x = Red^24; tel";
    let (site, _run) = hut(model, "x", "x,Red", "--max-age-ms 600000");
    let (device, address) = device(Limits { units: vec![1, 2, 3], ..Limits::default() });
    device.delay(Delays { write: ms(20), ..Delays::default() });
    let head = |n| {
        format!("\nx[{n}],coil,{n},1,Red,single\nx[{n}],coil,{n},2,Green\nx[{n}],coil,{n},3,Yellow")
    };
    let rows = String::from_iter((0..24).map(head));
    let _gateway = gateway(&site, address, &format!("signal,table,address,unit,on,writes{rows}"));
    await_words(&device, RED, &[1; 24]);
}
