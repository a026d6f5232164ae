//! Every write to a unit sets all its lamps, in one request, from one controller's leader.

use super::*;
use crate::Field;

const MODEL: &str =
    "node main(a: bool) returns (x, y, z: bool); let x = true; y = a; z = true; tel";
const MAP: &str = "signal,table,address\nx,coil,0\ny,coil,1";

fn three_lamps(placement: &str) -> Sandbox {
    let site = files(MODEL, "a x y z", "x,false\ny,false\nz,false");
    site.write("placement.csv", &format!("signal,controller\n{placement}\n"));
    site
}

#[test]
fn a_unit_whose_lamps_take_two_requests_is_refused_with_the_remedy() {
    let site = three_lamps("a,hut\nx,hut\ny,hut\nz,hut");
    let spares = format!("\n0,{DEVICE},coil,1,1\n0,{DEVICE},coil,2,1");
    for (rows, remedy) in [
        ("y,coil,3", &*spares),
        ("y,coil,300", "at neighbouring addresses, or some on another unit"),
        ("y,coil,2\na,coil,1", "at neighbouring addresses, or some on another unit"),
        ("y,holding,1", "in one table"),
        ("y,holding,1,hold", "in one table"),
        ("y,coil,1,,single", "at most 1 value at once"),
        ("y,coil,1,hold\nz,coil,2", "`y` holds, and lies between lamps"),
    ] {
        let map = format!("signal,table,address,fallback,writes\nx,coil,0\n{rows}");
        assert_refused(&site, "--field a", &map, &["map.csv:3: `y`", remedy]);
    }
    plan(&site, 0, "--field a", "signal,table,address\nx,coil,0\n0,coil,1\n0,coil,2\ny,coil,3");
}

#[test]
fn units_with_the_outputs_of_several_controllers_are_refused_with_the_rows_that_mend_them_all() {
    let model = "node main() returns (a, b, c, d, e: bool; f: bool^2);
        let a = true; b = true; c = true; d = true; e = true; f = [true, false]; tel";
    let site = files(model, "a", "*,false");
    let placement = "a,hut\nb,post\nc,post\nd,box\ne,cabin\nf[0],hut\nf[1],box";
    // `c` has a repeater, which ties unit 2 to unit 1.
    let map = "signal,table,address,unit,fallback
a,coil,0,1\nb,coil,1,1\nc,coil,2,1\nc,coil,0,2\nd,coil,1,2,hold\ne,coil,0,3\nf[0],coil,1,3\nf[1],coil,2,3";
    site.write("placement.csv", &format!("signal,controller\n{placement}"));
    let told = plan(&site, 2, "", map);
    assert!(
        told.contains("map.csv:3: `b` is on controller `post`, and `a` on line 2 is on `hut`"),
        "{told}"
    );
    let rows =
        placement.lines().chain(told.lines().skip(1)).map(|row| row.split_once(',').unwrap());
    let rows = std::collections::BTreeMap::from_iter(rows);
    assert_eq!(rows["a"], "post", "{told}");
    let rows = String::from_iter(rows.iter().map(|(signal, it)| format!("\n{signal},{it}")));
    site.write("placement.csv", &format!("signal,controller{rows}"));
    plan(&site, 0, "", map);
}

/// The track of `y` is wired only to the home, so the new leader has no value of `y`.
#[test]
fn a_new_leader_puts_out_a_dead_gateways_lamp_for_which_it_has_no_value() {
    let site = three_lamps("a,hut\nx,hut\ny,hut\nz,hut");
    let _run = launch(&site, "--standby --field a --max-age-ms 3000", MAP);
    let (device, home) = device(Limits::default());
    let track = Field::start(&site, "--instance home");
    track.scan(r#"{"a": true}"#);
    let spare = device.listen(0).unwrap();
    let (lamps, _other) = (gateway_of(&site, 0, home), gateway_of(&site, 1, spare));
    await_words(&device, RED, &[1, 1]);
    site.await_more("run", 50);
    drop(lamps);
    site.signal("hut", Signal::STOP);
    drop(track);
    let died = field::since_boot();
    await_words(&device, RED, &[1, 0]);
    // No reading is younger than that, and a write that lights `y` must leave the watchdog its time.
    let is_in_time =
        |it: &Access| it.words == [1, 0] || it.words.len() == 2 && it.at < died + ms(3_000 - 290);
    let writes = take_writes(&device);
    assert!(writes.iter().all(is_in_time), "{writes:?}");
}

#[test]
fn a_dead_gateways_lamp_keeps_the_limit_although_the_other_host_leads_the_next_unit() {
    let site = three_lamps("a,post\nx,hut\ny,post\nz,post");
    let map = "signal,table,address,unit\nx,coil,0,1\nz,coil,0,2";
    let _run = launch(&site, "--standby --max-age-ms 1500", map);
    let (device, home) = device(Limits { units: vec![1, 2], ..watched(290) });
    let spare = device.listen(0).unwrap();
    let (_first, second) = (gateway_of(&site, 0, home), gateway_of(&site, 1, spare));
    pairs::switch(&site);
    let is_lit_by_spare = |it: &Access| it.port == spare.port() && it.word(RED) == Some(1);
    eventually("the leads are split", || take_writes(&device).into_iter().find(is_lit_by_spare));
    // The home cannot take the lamp back.
    site.signal("hut+standby", Signal::STOP);
    drop(second);
    let writes = eventually("the watchdog trips", || {
        Some(device.get(RED, 1)).filter(|it| *it == [0]).map(|_| take_writes(&device))
    });
    assert!(writes.iter().all(|it| it.first.unit == 2 || it.port != home.port()), "{writes:?}");
    await_words(&device, RED.of_unit(2), &[1]);
}

#[test]
fn a_lamp_that_no_leader_writes_is_listed_as_a_fall() {
    let pair = pairs::Pair::new(Limits::default());
    let _gateways = [0, 1].map(|side| pair.gateway(side));
    await_words(&pair.device, RED, &[0, 1]);
    pair.site.await_more("run", 10);
    let pids = pause(&pair.site, ["hut", "hut+standby"]);
    await_words(&pair.device, GREEN, &[0]);
    std::thread::sleep(ms(1_200));
    pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    pair.site.await_event("run", "fall", &["aspect fell to its safe value"]);
}

const FILES: &str = "model.lus --placement placement.csv --hosts hosts.toml";

fn host(site: &Sandbox, number: u8, keys: &str) -> String {
    format!("[[host]]\nname = 'h{number}'\naddress = '{}.{number}'\n{keys}\n", site.subnet())
}

/// Gives `h1`, `h2`, and the gateway of `h2`, which has lit `z`.
fn outpost(site: &Sandbox) -> (Device, [Background; 3]) {
    let (device, address) = device(watched(290));
    let second = host(site, 2, "controllers = ['post']\nrecorders = false");
    site.write("hosts.toml", &(host(site, 1, "controllers = ['hut']") + &second));
    write_map(site, "signal,table,address\nz,coil,0");
    site.ok(&format!("bundle {FILES} --out b {WIRED}"));
    let [first, second] = [1, 2].map(|it| site.spawn(&format!("host b/hosts/h{it}")));
    site.ok("begin --bundles b");
    let gateway = site.spawn(&format!("modbus --dir b/hosts/h2/data --reach {DEVICE}={address}"));
    await_words(&device, RED, &[1]);
    (device, [first, second, gateway])
}

#[test]
#[ignore = "expected to fail: journal/bugs/q-retired-hosts-gateway-fights.md"]
fn a_replaced_hosts_head_is_kept_from_going_dark_until_the_new_machine_runs() {
    let site = three_lamps("a,hut\nx,hut\ny,hut\nz,post");
    let (device, [_staying, _replaced, _gateway]) = outpost(&site);
    site.ok("replace h2 --bundles b --now");
    await_words(&device, RED, &[0]);
    std::thread::sleep(ms(5_000));
    device.take_record();
    std::thread::sleep(ms(1_000));
    assert!(take_writes(&device).iter().any(|it| it.port != WATCHDOG), "the watchdog has tripped");
}

#[test]
fn the_gateway_of_a_retired_host_falls_silent() {
    let site = three_lamps("a,hut\nx,hut\ny,hut\nz,post");
    let (device, [_staying, leaving, gateway]) = outpost(&site);
    site.write("hosts.toml", &host(&site, 1, "controllers = ['hut', 'post']"));
    site.ok(&format!("change {FILES} --bundles b --yes"));
    leaving.expect(2, "retired");
    await_told(&gateway, "the plan gives this host no device");
    await_words(&device, RED, &[0]);
    eventually("it writes no more", || {
        device.take_record();
        std::thread::sleep(ms(1_000));
        take_writes(&device).is_empty().then_some(())
    });
}
