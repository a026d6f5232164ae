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
    let (site, _run) = hut(model, "x", "x,false", "");
    let (device, address) = device(Limits::default());
    let rows = String::from_iter((0..12).map(|n| format!("\nx[{n}],coil,{}", 2 * n)));
    let gateway = gateway(&site, address, &format!("signal,table,address{rows}"));
    await_words(&device, RED, &[1, 0].repeat(12));
    device.delay(Delays { write: ms(60), ..Delays::default() });
    await_told(&gateway, "too slow for its lamps");
    device.delay(Delays::default());
    await_told(&gateway, "well again");
    assert_ends_well(gateway);
}

/// Each pause lets the controller save a tick, wherever the gateway is.
#[test]
fn values_that_change_during_each_look_at_a_large_map_do_not_end_the_gateway() {
    let model = "node main() returns (n: int; x: bool^1900);
        let n = 1 -> pre n mod 1000 + 1; x = true^1900; tel";
    let (site, _run) = hut(model, "n x", "n,0\nx,false", "--max-age-ms 5000");
    let (device, address) = device(Limits::default());
    let rows = String::from_iter((0..1900).map(|n| format!("\nx[{n}],coil,{n}")));
    let gateway =
        gateway(&site, address, &format!("signal,table,address,type\nn,holding,0,u16{rows}"));
    await_words(&device, RED, &[1]);
    for _ in 0..120 {
        signal(gateway.pid(), Signal::STOP);
        std::thread::sleep(ms(21));
        signal(gateway.pid(), Signal::CONT);
        std::thread::sleep(Duration::from_micros(500));
    }
    assert_ends_well(gateway);
}

#[test]
fn a_standbys_gateway_writes_the_safe_value_that_it_has_kept_through_two_changes() {
    let model = "node main() returns (speed: subrange [0, 200] of int); let speed = 80; tel";
    let (site, _run) = hut(model, "speed", "speed,0", "--standby --max-age-ms 2000");
    let ((device, home), board) = (device(Limits::default()), Table::Holding.at(0));
    let gateways =
        [(home, "home"), (device.listen(0).unwrap(), "standby")].map(|(address, instance)| {
            let map = write_map(&site, address, "signal,table,address\nspeed,holding,0");
            site.spawn(&format!("modbus --dir run --map {map} --instance {instance}"))
        });
    await_words(&device, board, &[80]);
    site.write("safe.csv", "signal,value\nspeed,10\n");
    for option in ["--safe safe.csv", "--no-safe speed"] {
        site.ok(&format!("change model.lus --placement placement.csv --dir run --yes {option}"));
        site.await_more("run", 25);
    }
    pairs::switch(&site);
    site.await_more("run", 25);
    gateways.into_iter().for_each(assert_ends_well);
    assert_eq!(device.get(board, 1), [10]);
}
