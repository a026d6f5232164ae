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

#[test]
#[ignore = "expected to fail: journal/bugs/n-split-leads-feed-one-watchdog.md"]
fn a_dead_gateways_lamp_is_put_out_or_its_watchdog_unfed_although_the_other_host_leads_a_neighbour()
{
    let (site, (device, home)) = (two_lamps(), device(Limits::default()));
    let _run = site.spawn(&format!("{RUN} --safe safe.csv --standby"));
    let spare = device.listen(0).unwrap();
    let [first, _second] = [(home, "home"), (spare, "standby")].map(|(address, instance)| {
        let map = write_map(&site, address, MAP);
        site.spawn(&format!("modbus --dir run --map {map} --instance {instance}"))
    });
    await_words(&device, RED, &[1, 1]);
    pairs::switch(&site);
    eventually("each host lights one lamp", || {
        let writes = take_writes(&device);
        let lights = |at: SocketAddr, lamp| {
            writes.iter().any(|it| it.port == at.port() && it.word(lamp) == Some(1))
        };
        (lights(spare, RED) && lights(home, GREEN)).then_some(())
    });
    site.signal("post+standby", Signal::STOP);
    drop(first);
    std::thread::sleep(ms(500));
    device.take_record();
    std::thread::sleep(ms(300));
    assert!(device.get(GREEN, 1) == [0] || take_writes(&device).is_empty(), "it stays lit");
}
