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

#[test]
fn a_lamp_with_no_standby_is_refused_on_a_unit_that_another_host_writes() {
    let (site, (device, address)) = (two_lamps(), device(Limits::default()));
    let hosts = [("main", "['hut']\nstandby = 'spare'"), ("spare", "['post']"), ("third", "[]")];
    let tables = (1..).zip(hosts).map(|(number, (name, controllers))| {
        let address = format!("{}.{number}", site.subnet());
        format!("[[host]]\nname = '{name}'\naddress = '{address}'\ncontrollers = {controllers}\n")
    });
    site.write("hosts.toml", &String::from_iter(tables));
    site.ok(
        "bundle model.lus --placement placement.csv --hosts hosts.toml --out b --safe safe.csv",
    );
    let _hosts = hosts.map(|(name, _)| site.spawn(&format!("host b/hosts/{name}")));
    site.ok("begin --bundles b");
    let start = |map: &str| {
        site.spawn(&format!(
            "modbus --dir b/hosts/spare/data --map {}",
            write_map(&site, address, map)
        ))
    };
    start(MAP).expect(2, ":3: `y` has no standby, and would stay lit for good");
    let _gateway = start(&MAP.replace("x,coil,0,1", "x,coil,0,2"));
    await_words(&device, GREEN, &[1]);
}

/// The standby's gateway lights `x`, and the home's lights `y`.
fn split_leads(site: &Sandbox, options: &str) -> (Background, Device, [Background; 2]) {
    let (device, home) = device(Limits::default());
    let run = site.spawn(&format!("{RUN} --safe safe.csv --standby {options}"));
    let spare = device.listen(0).unwrap();
    let gateways = [(home, "home"), (spare, "standby")].map(|(address, instance)| {
        let map = write_map(site, address, MAP);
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

#[test]
fn a_gateway_whose_standby_is_paused_hears_of_the_other_gateway_through_the_controller_that_it_leads()
 {
    let site = two_lamps();
    let (_run, device, _gateways) = split_leads(&site, "--max-age-ms 2000");
    site.signal("post+standby", Signal::STOP);
    let mut lit_since = field::since_boot();
    eventually("both lamps stay lit for longer than any value lasts", || {
        let writes = take_writes(&device);
        lit_since = writes.iter().rfind(|it| it.words.contains(&0)).map_or(lit_since, |it| it.at);
        (writes.last()?.at > lit_since + ms(2_500) && device.get(RED, 2) == [1, 1]).then_some(())
    });
}
