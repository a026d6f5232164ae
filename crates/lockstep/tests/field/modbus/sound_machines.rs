//! No timing, size of map or change of plan makes a sound gateway's channels differ.

use super::*;

fn assert_ends_well(gateway: Background) {
    assert!(!gateway.stderr().contains("differ"), "{}", gateway.stderr());
    signal(gateway.pid(), Signal::TERM);
    gateway.expect(0, "");
}

#[test]
fn a_cycle_that_takes_longer_than_a_value_lasts_does_not_end_the_gateway() {
    let model = "node main() returns (x: bool^12); let x = true^12; tel";
    let rows = String::from_iter((0..12).map(|n| format!("\nx[{n}],coil,0,{}", n + 1)));
    let map = format!("signal,table,address,unit,answer_ms,timeout_ms,watchdog_ms{rows},1,100,290");
    let (site, _run) = hut(model, "x", "x,false", "", &map);
    let (device, address) = device(Limits { units: (1..=12).collect(), ..Limits::default() });
    let gateway = gateway(&site, address);
    await_words(&device, RED.of_unit(12), &[1]);
    device.delay(Delays { write: ms(70), ..Delays::default() });
    await_told(&gateway, "too slow for its lamps");
    device.delay(Delays::default());
    await_told(&gateway, "well again");
    assert_ends_well(gateway);
}

/// Some controller often saves a tick during one look. With so long a time-out, all vetoes would count as one dispute.
#[test]
fn values_that_change_during_each_look_at_a_large_map_do_not_end_the_gateway() {
    let (site, (device, address)) =
        (Sandbox::new(), device(Limits { units: (1..=32).collect(), ..Limits::default() }));
    let each = |text: fn(usize) -> String| String::from_iter((0..16).map(text));
    let model = format!(
        "node main() returns ({} y: bool); let {} y = true; tel",
        each(|it| format!("n{it}: int; x{it}: bool^240;")),
        each(|it| format!("n{it} = 1 -> pre n{it} mod 1000 + 1; x{it} = true^240;"))
    );
    site.write("model.lus", &model);
    let places = each(|it| format!("n{it},c{it}\nx{it},c{it}\n"));
    site.write("placement.csv", &format!("signal,controller\ny,c0\n{places}"));
    site.write("safe.csv", "signal,value\nn*,0\nx*,false\n");
    let counters = each(|it| format!("\nn{it},holding,0,{},u16,100,8000,15000", it + 17));
    let coils = (0..16 * 240)
        .map(|at| format!("\nx{0}[{1}],coil,{1},{2}", at / 240, at % 240, at / 240 + 1));
    let header = "signal,table,address,unit,type,answer_ms,timeout_ms,watchdog_ms";
    let _run = launch(
        &site,
        "--max-age-ms 20000",
        &format!("{header}{counters}{}", String::from_iter(coils)),
    );
    let gateway = gateway(&site, address);
    await_words(&device, RED, &[1]);
    site.await_more("run", 250);
    assert_ends_well(gateway);
}

#[test]
fn a_standbys_gateway_writes_the_safe_value_that_a_change_has_given_and_none_can_take_away() {
    let model = "node main() returns (speed: subrange [0, 200] of int); let speed = 80; tel";
    let (site, _run) = hut(
        model,
        "speed",
        "speed,0",
        "--standby --max-age-ms 2000",
        "signal,table,address\nspeed,holding,0",
    );
    let ((device, address), board) = (device(Limits::default()), Table::Holding.at(0));
    let gateways = [0, 1].map(|side| gateway_of(&site, side, address));
    await_words(&device, board, &[80]);
    site.write("safe.csv", "signal,value\nspeed,10\n");
    site.ok(&format!("{CHANGE} --safe safe.csv"));
    site.expect(2, "`speed` has no safe value to write", &format!("{CHANGE} --no-safe speed"));
    site.await_more("run", 25);
    pairs::switch(&site);
    site.await_more("run", 25);
    gateways.into_iter().for_each(assert_ends_well);
    assert_eq!(device.get(board, 1), [10]);
}
