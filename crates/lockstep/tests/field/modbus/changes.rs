//! A gateway that runs on while the controllers get another plan or another age limit.

use super::*;

const MODEL: &str = "node main(a: bool) returns (x, y: bool^4); let x = true^4; y = true^4; tel";
const HEADER: &str = "signal,table,address,answer_ms,timeout_ms,watchdog_ms";

#[test]
fn a_change_that_would_break_a_running_gateways_deadlines_is_refused_until_it_is_gone() {
    let options = "--field a --standby --max-age-ms 3000";
    let (site, _run) = hut(MODEL, "a x y", "a,true\nx,false\ny,false", options);
    let (device, address) = device(Limits::default());
    let rows = (0..4).map(|n| format!("\nx[{n}],coil,{}\ny[{n}],coil,{}", 2 * n, 2 * n + 1));
    let map = format!("{HEADER}\na,discrete,0,20,150,2000{}", String::from_iter(rows));
    let map = write_map(&site, address, &map);
    let gateway = site.spawn(&format!("modbus --dir run --map {map} --instance home"));
    await_words(&device, RED, &[1; 8]);

    site.write("apart.csv", "signal,controller\na,hut\nx,hut\ny,post\n");
    let change = |options| format!("change model.lus --dir run --yes --placement {options}");
    let (lower, regroup) = (change("placement.csv --max-age-ms 1000"), change("apart.csv"));
    site.expect(2, &format!("{map}:3: `x[0]` would outlast the lamps' age limit"), &lower);
    site.expect(2, &format!("{map}:2: `a` misses the inputs' lease"), &regroup);
    assert!(!gateway.stderr().contains("no longer fits"));
    drop(gateway);
    site.ok(&regroup);
}

#[test]
fn a_lamp_is_kept_safe_while_its_watchdog_is_too_slow_for_the_limit_of_a_resumed_run() {
    let (site, mut run) = hut(MODEL, "a x y", "x,false", "--max-age-ms 3000");
    let (device, address) = device(Limits::default());
    let gateway = gateway(&site, address, &format!("{HEADER}\nx[0],coil,0,1,150,2000"));
    await_words(&device, RED, &[1]);
    for limit in [1_500, 3_000] {
        site.ok("stop --dir run");
        run.expect(0, "");
        run = site.spawn(&format!("{RUN} --max-age-ms {limit}"));
        if limit < 2_000 {
            await_told(&gateway, "keeps 1 head at the safe value: line 2: `x[0]` would outlast");
            await_words(&device, RED, &[0]);
            device.take_record();
            site.await_more("run", 25);
            assert!(take_writes(&device).iter().all(|it| it.words == [0]));
        }
    }
    await_words(&device, RED, &[1]);
}
