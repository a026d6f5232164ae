//! Two hosts that write to one unit, and so feed one watchdog.

use super::*;

const MAP: &str = "signal,table,address,unit\nx,coil,0,1\ny,coil,1,1";

fn two_lamps() -> Sandbox {
    let site = Sandbox::new();
    site.write("model.lus", "node main() returns (x, y: bool); let x = true; y = true; tel");
    site.write("placement.csv", "signal,controller\nx,hut\ny,post\n");
    site.write("safe.csv", "signal,value\nx,false\ny,false\n");
    site
}

/// `main` has `hut`, and `spare` has `post`. Each host's table ends with its entry of `standbys`.
fn place(site: &Sandbox, standbys: [&str; 2]) {
    let hosts =
        [("main", "['hut']", standbys[0]), ("spare", "['post']", standbys[1]), ("third", "[]", "")];
    let tables = (1..).zip(hosts).map(|(number, (name, controllers, standby))| {
        let address = format!("{}.{number}", site.subnet());
        format!("[[host]]\nname = '{name}'\naddress = '{address}'\ncontrollers = {controllers}\n{standby}\n")
    });
    site.write("hosts.toml", &String::from_iter(tables));
}

fn deploy(site: &Sandbox, standbys: [&str; 2]) -> [Background; 3] {
    deploy_with(site, standbys, "")
}

fn deploy_with(site: &Sandbox, standbys: [&str; 2], options: &str) -> [Background; 3] {
    place(site, standbys);
    site.ok(&format!("bundle {FILES} --out b --safe safe.csv {options}"));
    let hosts = ["main", "spare", "third"].map(|name| site.spawn(&format!("host b/hosts/{name}")));
    site.ok("begin --bundles b");
    hosts
}

fn spare_gateway(site: &Sandbox, device: SocketAddr, map: &str) -> Background {
    site.spawn(&format!("modbus --dir b/hosts/spare/data --map {}", write_map(site, device, map)))
}

#[test]
fn a_lamp_with_no_standby_is_refused_on_a_unit_that_another_host_writes() {
    let (site, (device, address)) = (two_lamps(), device(Limits::default()));
    let _hosts = deploy(&site, ["standby = 'spare'", ""]);
    let start = |map: &str| spare_gateway(&site, address, map);
    start(MAP).expect(2, ":3: `y` has no standby, and would stay lit for good");
    start("signal,table,address,fallback\nx,coil,0\ny,coil,1,hold")
        .expect(2, ":3: `y` has no standby, and its writes would feed");
    let _gateway = start(&MAP.replace("x,coil,0,1", "x,coil,0,2"));
    await_words(&device, GREEN, &[1]);
}

#[test]
fn a_change_that_leaves_a_units_lamps_on_two_hosts_is_refused() {
    let (site, (device, address)) = (two_lamps(), device(Limits::default()));
    let _hosts = deploy(&site, ["standby = 'spare'", "standby = 'main'"]);
    let gateway = spare_gateway(&site, address, MAP);
    eventually("it writes", || take_writes(&device).pop());
    place(&site, ["", ""]);
    let change = "change model.lus --placement placement.csv --hosts hosts.toml --bundles b --yes";
    site.expect(2, ":2: `x` leaves this host while `y` on line 3 stays", change);
    drop(gateway);
    let _gateway = spare_gateway(&site, address, &MAP.replace("x,coil,0,1", "x,coil,0,2"));
    site.ok(change);
}

const FILES: &str = "model.lus --placement placement.csv --hosts hosts.toml";

fn host(site: &Sandbox, number: u8, keys: &str) -> String {
    format!("[[host]]\nname = 'h{number}'\naddress = '{}.{number}'\n{keys}\n", site.subnet())
}

/// Gives `h1`, `h2`, and the gateway of `h2`, which has lit `y`.
fn outpost(site: &Sandbox) -> (Device, [Background; 3]) {
    let (device, address) = device(Limits::default());
    let second = host(site, 2, "controllers = ['post']\nrecorders = false");
    site.write("hosts.toml", &(host(site, 1, "controllers = ['hut']") + &second));
    site.ok(&format!("bundle {FILES} --out b --safe safe.csv"));
    let [first, second] = [1, 2].map(|it| site.spawn(&format!("host b/hosts/h{it}")));
    site.ok("begin --bundles b");
    let map = write_map(site, address, "signal,table,address\ny,coil,0");
    let gateway = site.spawn(&format!("modbus --dir b/hosts/h2/data --map {map}"));
    await_words(&device, RED, &[1]);
    (device, [first, second, gateway])
}

#[test]
#[ignore = "expected to fail: journal/bugs/q-retired-hosts-gateway-fights.md"]
fn a_replaced_hosts_head_is_kept_from_going_dark_until_the_new_machine_runs() {
    let site = two_lamps();
    let (device, [_staying, _replaced, _gateway]) = outpost(&site);
    site.ok("replace h2 --bundles b --now");
    await_words(&device, RED, &[0]);
    std::thread::sleep(ms(5_000));
    device.take_record();
    std::thread::sleep(ms(1_000));
    assert!(!take_writes(&device).is_empty(), "the watchdog has tripped");
}

#[test]
fn the_gateway_of_a_retired_host_falls_silent() {
    let site = two_lamps();
    let (device, [_staying, leaving, gateway]) = outpost(&site);
    site.write("hosts.toml", &host(&site, 1, "controllers = ['hut', 'post']"));
    site.ok(&format!("change {FILES} --bundles b --yes"));
    leaving.expect(2, "retired");
    await_told(&gateway, "no longer have `y`");
    await_words(&device, RED, &[0]);
    eventually("it writes no more", || {
        device.take_record();
        std::thread::sleep(ms(1_000));
        take_writes(&device).is_empty().then_some(())
    });
}

/// The track of `y` is wired only to the home, so the new leader has no value of `y`.
#[test]
fn a_new_leader_puts_out_a_dead_gateways_lamp_for_which_it_has_no_value() {
    let model = "node main(a: bool) returns (x, y: bool); let x = true; y = a; tel";
    let (site, _run) =
        hut(model, "a x y", "x,false\ny,false", "--standby --field a --max-age-ms 3000");
    let (device, home) = device(Limits::default());
    let spare = device.listen(0).unwrap();
    device.set(CLEAR, &[1]);
    let start = |address, map: &str, instance| {
        let map = write_map(&site, address, map);
        site.spawn(&format!("modbus --dir run --map {map} --instance {instance}"))
    };
    let tracks = start(device.listen(0).unwrap(), "signal,table,address\na,discrete,3", "home");
    let (lamps, _other) = (start(home, MAP, "home"), start(spare, MAP, "standby"));
    await_words(&device, RED, &[1, 1]);
    site.await_more("run", 50);
    // The home keeps the lead for its track's sake, until the value on the lamp is too old.
    drop(lamps);
    std::thread::sleep(ms(3_000));
    device.take_record();
    site.signal("hut", Signal::STOP);
    drop(tracks);
    let mut writes = Vec::new();
    eventually("the new leader has written for a while", || {
        writes.extend(take_writes(&device));
        (writes.len() >= 10).then_some(())
    });
    assert!(writes[..10].iter().any(|it| it.word(GREEN).is_some()), "{writes:?}");
}

/// The home's gateway has been started with a new row, and the standby's has not yet.
#[test]
#[ignore = "expected to fail: journal/bugs/s-lamp-in-one-hosts-map.md"]
fn a_dead_gateways_lamp_is_put_out_although_the_other_hosts_map_lacks_it() {
    let model = "node main() returns (x, y: bool); let x = true; y = true; tel";
    let (site, _run) = hut(model, "x y", "x,false\ny,false", "--standby --max-age-ms 3000");
    let (device, home) = device(Limits::default());
    let spare = device.listen(0).unwrap();
    let start = |address, rows, instance| {
        let header = "signal,table,address,answer_ms,timeout_ms,watchdog_ms";
        let map = write_map(&site, address, &format!("{header}\nx,coil,0,1,60,2000{rows}"));
        site.spawn(&format!("modbus --dir run --map {map} --instance {instance}"))
    };
    let (longer, _shorter) = (start(home, "\ny,coil,1", "home"), start(spare, "", "standby"));
    await_words(&device, RED, &[1, 1]);
    site.await_more("run", 50);
    drop(longer);
    let (died, mut writes) = (field::since_boot(), Vec::new());
    eventually("the limit is over", || {
        writes.extend(take_writes(&device));
        (writes.last()?.at > died + ms(3_000)).then_some(())
    });
    let has_tripped = writes.windows(2).any(|it| it[1].at >= it[0].at + ms(2_000));
    assert!(has_tripped || device.get(GREEN, 1) == [0], "it stays lit");
}

/// The standby's gateway lights `x`, and the home's lights `y`.
fn split_leads(site: &Sandbox, options: &str) -> (Background, Device, [Background; 2]) {
    split_leads_on(site, options, || MAP.into())
}

fn split_leads_on(
    site: &Sandbox,
    options: &str,
    map: impl Fn() -> String,
) -> (Background, Device, [Background; 2]) {
    let (device, home) = device(Limits::default());
    let run = site.spawn(&format!("{RUN} --safe safe.csv --standby {options}"));
    let spare = device.listen(0).unwrap();
    let gateways = [(home, "home"), (spare, "standby")].map(|(address, instance)| {
        let map = write_map(site, address, &map());
        site.spawn(&format!("modbus --dir run --map {map} --instance {instance}"))
    });
    await_words(&device, RED, &[1, 1]);
    // On a busy machine a lead may also move by itself.
    eventually("each host lights one lamp", || {
        let writes = take_writes(&device);
        let last = |lamp| writes.iter().rfind(|it| it.word(lamp) == Some(1)).map(|it| it.port);
        let misled = [(last(RED)? != spare.port(), "hut"), (last(GREEN)? != home.port(), "post")];
        let Some((_, controller)) = misled.into_iter().find(|it| it.0) else { return Some(()) };
        site.output(&format!("switch --dir run {controller}"));
        device.take_record();
        None
    });
    (run, device, gateways)
}

#[test]
fn a_dead_gateways_lamp_is_put_out_or_its_watchdog_unfed_although_the_other_host_leads_a_neighbour()
{
    let site = two_lamps();
    let (_run, device, [first, _second]) = split_leads(&site, "");
    site.signal("post+standby", Signal::STOP);
    drop(first);
    std::thread::sleep(ms(500));
    device.take_record();
    std::thread::sleep(ms(300));
    assert!(take_writes(&device).is_empty() || device.get(GREEN, 1) == [0], "it stays lit");
}

/// A watchdog of 290 ms puts a dead gateway's lamp out in time by itself, and the slowest does not. Both leads stay where they are.
#[test]
fn a_gateway_that_ends_puts_out_the_other_hosts_lamp_only_if_that_ones_gateway_is_dead() {
    for (is_dead, is_slow) in [(false, true), (true, true), (false, false), (true, false)] {
        let site = two_lamps();
        let (_run, device, [first, second]) = split_leads_on(&site, "--max-age-ms 8000", || {
            await_start(&site);
            let mut driver = field::Driver::open(&site.path("run")).unwrap();
            driver.only_watch();
            let lamp = driver.listen("y").unwrap();
            let watchdog =
                if is_slow { (ms(7_990) - driver.planned_age(lamp)).as_millis() } else { 290 };
            format!(
                "signal,table,address,answer_ms,timeout_ms,watchdog_ms\nx,coil,0,1,60,{watchdog}\ny,coil,1"
            )
        });
        site.signal("post+standby", Signal::STOP);
        site.await_more("run", 25);
        let _first = Some(first).filter(|_| !is_dead);
        site.await_more("run", 10);
        device.take_record();
        signal(second.pid(), Signal::TERM);
        second.expect(0, "");
        assert_eq!(
            take_writes(&device).iter().any(|it| it.word(GREEN) == Some(0)),
            is_dead && is_slow
        );
    }
}

#[test]
fn a_gateway_whose_standby_is_paused_hears_of_the_other_gateway_through_the_controller_that_it_leads()
 {
    let site = two_lamps();
    let (_run, device, _gateways) = split_leads(&site, "--max-age-ms 2000");
    site.signal("post+standby", Signal::STOP);
    await_steady(&device);
}

fn await_steady(device: &Device) {
    let mut lit_since = field::since_boot();
    eventually("both lamps stay lit for longer than any value lasts", || {
        let writes = take_writes(device);
        lit_since = writes.iter().rfind(|it| it.words.contains(&0)).map_or(lit_since, |it| it.at);
        (writes.last()?.at > lit_since + ms(2_500) && device.get(RED, 2) == [1, 1]).then_some(())
    });
}

#[test]
fn a_repeater_that_is_off_blinks_no_lamp_of_a_sound_device() {
    let (site, (port, _reserved)) = (two_lamps(), reserve_port());
    let (_run, device, _gateways) = split_leads(&site, "--max-age-ms 2000");
    let map =
        write_map(&site, ([127, 0, 0, 1], port).into(), "signal,table,address\nx,coil,8\ny,coil,9");
    let _panels = ["home", "standby"]
        .map(|it| site.spawn(&format!("modbus --dir run --map {map} --instance {it}")));
    await_steady(&device);
}

#[test]
fn twelve_dead_units_blink_no_lamp_of_a_sound_device() {
    let (site, ports) = (two_lamps(), [(); 3].map(|()| reserve_port()));
    let (_run, device, _gateways) = split_leads(&site, "--max-age-ms 2000");
    let rows = (0..12).map(|n| {
        let (port, unit) = (ports[n / 4].0, 1 + n);
        format!("\nx,127.0.0.1:{port},coil,8,{unit}\ny,127.0.0.1:{port},coil,9,{unit}")
    });
    let map = format!("signal,device,table,address,unit{}", String::from_iter(rows));
    site.write("panels.csv", &timed(&map).replace(",290,", ",900,"));
    let panels = ["home", "standby"]
        .map(|it| site.spawn(&format!("modbus --dir run --map panels.csv --instance {it}")));
    panels.iter().for_each(|it| await_told(it, "cannot connect"));
    await_steady(&device);
}

#[test]
fn a_shared_unit_is_refused_if_each_of_its_controllers_has_outputs_on_over_thirteen_units() {
    let (site, (device, address), panel) = (two_lamps(), device(Limits::default()), reserve_port());
    let _run = site.spawn(&format!("{RUN} --safe safe.csv --standby --max-age-ms 3000"));
    await_start(&site);
    let start = |map: &str| site.spawn(&format!("modbus --dir run --map {map} --instance home"));
    let _shared = start(&write_map(&site, address, MAP));
    await_words(&device, RED, &[1, 1]);
    let start_panel = |lamp, first: u8| {
        let rows =
            (first..first + 13).map(|it| format!("\n{lamp},127.0.0.1:{},coil,0,{it}", panel.0));
        let map = format!("signal,device,table,address,unit{}", String::from_iter(rows));
        site.write(&format!("{lamp}.csv"), &timed(&map).replace(",290,", ",900,"));
        start(&format!("{lamp}.csv"))
    };
    let first = start_panel("x", 1);
    await_told(&first, "cannot connect");
    start_panel("y", 14)
        .expect(2, ":2: the lamps on the unit of `x` would blink beside dead units");
}

/// Otherwise its own death would leave that lamp lit for too long.
#[test]
fn a_gateway_stops_feeding_a_watchdog_while_that_can_still_put_a_dead_gateways_lamp_out_in_time() {
    let site = two_lamps();
    let map = || {
        "signal,table,address,answer_ms,timeout_ms,watchdog_ms\nx,coil,0,1,60,2000\ny,coil,1".into()
    };
    let (_run, device, [first, _second]) = split_leads_on(&site, "--max-age-ms 3000", map);
    site.signal("post+standby", Signal::STOP);
    await_steady(&device);
    drop(first);
    let (died, mut writes) = (field::since_boot(), Vec::new());
    let rescue = eventually("the lamp is put out", || {
        writes.extend(take_writes(&device));
        writes.iter().position(|it| it.at > died && it.word(GREEN) == Some(0))
    });
    // A stall of this machine can hold up a write that was decided on in time, and one that a rescue follows.
    let too_late = writes[..rescue].iter().filter(|it| it.at > died + ms(1_000));
    assert!(too_late.count() <= 2, "{died:?}: {writes:?}");
}

#[test]
fn split_leads_come_together_again_on_a_device_that_takes_one_connection() {
    for unit in [1, 2] {
        let site = two_lamps();
        let (device, address) =
            device(Limits { connections: 1, units: vec![1, 2], ..Limits::default() });
        let _run = site.spawn(&format!("{RUN} --safe safe.csv --standby --max-age-ms 2000"));
        await_start(&site);
        let map =
            write_map(&site, address, &MAP.replace("y,coil,1,1", &format!("y,coil,1,{unit}")));
        let _gateways = ["home", "standby"]
            .map(|it| site.spawn(&format!("modbus --dir run --map {map} --instance {it}")));
        await_words(&device, GREEN.of_unit(unit), &[1]);
        await_words(&device, RED, &[1]);
        pairs::switch(&site);
        // By then the old leader's gateway has stopped lighting `x`.
        site.await_more("run", 25);
        device.take_record();
        for lamp in [RED, GREEN.of_unit(unit)] {
            eventually("it is lit anew", || {
                take_writes(&device).into_iter().find(|it| it.word(lamp) == Some(1))
            });
        }
    }
}

#[test]
fn a_gateway_that_is_started_ahead_of_a_move_waits_for_its_input_and_then_reads_it() {
    let (site, (device, address)) = (two_lamps(), device(Limits::default()));
    site.write("model.lus", "node main(a: bool) returns (x, y: bool); let x = a; y = true; tel");
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\ny,post\n");
    site.write("safe.csv", "signal,value\nx,false\ny,false\na,true\n");
    let _hosts = deploy_with(&site, ["", ""], "--field a");
    spare_gateway(&site, address, "signal,table,address\na,discrete,0\ny,coil,0").expect(2, "`a`");
    let lamp = spare_gateway(&site, address, "signal,table,address\ny,coil,0");
    await_words(&device, RED, &[1]);
    drop(lamp);
    let gateway = spare_gateway(&site, address, "signal,table,address\na,discrete,0");
    await_told(&gateway, ":2: waiting for a change");
    site.write("placement.csv", "signal,controller\na,post\nx,hut\ny,post\n");
    site.ok("change model.lus --placement placement.csv --hosts hosts.toml --bundles b --yes");
    eventually("it reads", || device.take_record().pop().filter(|it| !it.is_write));
}
