//! Two gateways on one device, beside the two instances of a controller.

use super::*;
use deploy::api::Action;

/// So that a busy machine drops no lamp.
const MAX_AGE: Duration = ms(2_000);

const NONE: [u16; 0] = [];

pub struct Pair {
    pub site: Sandbox,
    pub device: Device,
    /// The device's for the home's gateway, and for the standby's.
    pub ports: [SocketAddr; 2],
    _run: Background,
}

impl Pair {
    pub fn new(limits: Limits) -> Self {
        let model = "type Aspect = enum { Red, Green };
            node main() returns (aspect: Aspect); let aspect = Green; tel";
        Self::of(model, limits)
    }

    pub fn of(model: &str, limits: Limits) -> Self {
        let options = format!("--standby --max-age-ms {}", MAX_AGE.as_millis());
        let (site, run) = hut(model, "aspect", "aspect,Red", &options);
        let (device, home) = device(limits);
        Self { ports: [home, device.listen(0).unwrap()], site, device, _run: run }
    }

    pub fn gateway(&self, side: usize) -> Background {
        self.gateway_of(side, "signal,table,address,on\naspect,coil,0,Red\naspect,coil,1,Green")
    }

    pub fn gateway_of(&self, side: usize, lamp: &str) -> Background {
        let (map, instance) =
            (write_map(&self.site, self.ports[side], lamp), ["home", "standby"][side]);
        self.site.spawn(&format!("modbus --dir run --map {map} --instance {instance}"))
    }

    /// The writes until one gateway has written green alone for longer than any value lasts.
    pub fn settle(&self) -> Vec<Access> {
        let mut writes = Vec::new();
        eventually("one gateway writes green", || {
            writes.extend(take_writes(&self.device));
            let last = writes.last()?;
            let is_alike = |it: &&Access| it.port == last.port && it.word(GREEN) == Some(1);
            let first = writes.iter().rev().take_while(is_alike).last()?;
            (last.at > first.at + MAX_AGE + ms(200)).then_some(())
        });
        writes
    }

    pub fn switch(&self) {
        switch(&self.site);
    }
}

/// It is refused until the standby's driver has been there for a while.
pub fn switch(site: &Sandbox) {
    eventually("it switches", || {
        site.output("switch --dir run hut").status.success().then_some(())
    });
}

fn reds(writes: &[Access]) -> Vec<u16> {
    writes.iter().filter(|write| write.word(RED) == Some(1)).map(|write| write.port).collect()
}

#[test]
fn neither_a_switch_nor_a_restart_nor_the_standbys_gateway_blinks_the_lamp() {
    let pair = Pair::new(Limits::default());
    let mut gateways = [0, 1].map(|side| Some(pair.gateway(side)));
    pair.settle();
    pair.switch();
    let writes = pair.settle();
    assert_eq!(reds(&writes), NONE);

    let idle = pair.ports.iter().position(|it| it.port() != writes.last().unwrap().port).unwrap();
    let ended = gateways[idle].take().unwrap();
    signal(ended.pid(), Signal::TERM);
    ended.expect(0, "");
    gateways[idle] = Some(pair.gateway(idle));
    assert_eq!(reds(&pair.settle()), NONE);

    pair.site.signal("hut", Signal::KILL);
    assert_eq!(reds(&pair.settle()), NONE);
}

#[test]
fn a_gateway_that_cannot_learn_who_leads_writes_red_once_and_falls_silent() {
    let pair = Pair::new(Limits::default());
    // A device that is plainly slower than its map says gets a Red too, so this one has room for a busy machine.
    let map = "signal,table,address,on,answer_ms,timeout_ms,watchdog_ms\n\
               aspect,coil,0,Red,150,400,1000\naspect,coil,1,Green";
    let _gateways = [0, 1].map(|side| pair.gateway_of(side, map));
    for (fault, end) in [
        (Action::Pause, Action::Resume),
        (Action::Cut { outgoing: true, incoming: true }, Action::Heal),
    ] {
        let old = pair.settle().last().unwrap().port;
        pair.site.order("run", fault, "hut");
        let writes = pair.settle();
        assert_eq!(reds(&writes), [old]);
        let changes = writes.windows(2).filter(|pair| pair[0].words != pair[1].words).count();
        assert!(changes == 2 && writes.last().unwrap().port != old);
        pair.site.order("run", end, "hut+standby");
    }
    assert_eq!(reds(&pair.settle()), NONE);
}

#[test]
fn a_green_is_not_left_to_a_leader_whose_gateway_cannot_reach_the_lamp() {
    let mut pair = Pair::new(Limits::default());
    let mut gateways = [0, 1].map(|side| Some(pair.gateway(side)));
    let leader = pair.settle().last().unwrap().port;
    let idle = usize::from(pair.ports[0].port() == leader);
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    (gateways[idle], pair.ports[idle]) = (None, silent.local_addr().unwrap());
    gateways[idle] = Some(pair.gateway(idle));
    pair.switch();
    await_words(&pair.device, RED, &[1, 0]);
}

#[test]
fn a_lamp_follows_the_lead_on_a_device_that_takes_one_connection() {
    let pair = Pair::new(Limits { connections: 1, ..Limits::default() });
    let _gateways = [0, 1].map(|side| pair.gateway(side));
    let old = pair.settle().last().unwrap().port;
    pair.switch();
    // Or the old gateway's writes from before the switch could pass for settled.
    pair.device.take_record();
    assert_ne!(pair.settle().last().unwrap().port, old);
}

/// Its instance may be dead by then, and the other's gateway at work, although the lead is not yet in doubt.
#[test]
fn a_lamp_that_falls_ahead_of_its_time_is_not_written_again_at_once() {
    assert_falls_once(
        "node main(a: bool) returns (x: bool); let x = a; tel",
        "x,coil,0,1,4000,500",
    );
}

#[test]
fn a_record_of_which_one_field_was_safe_already_falls_only_once_too() {
    let model = "type Head = struct { green: bool; yellow: bool };
        node main(a: bool) returns (x: Head); let x = Head { green = a; yellow = not a }; tel";
    assert_falls_once(model, "x.green,coil,0,1,4000,500\nx.yellow,coil,1");
}

fn assert_falls_once(model: &str, rows: &str) {
    let (site, _run) = hut(model, "a x", "x,false", "--standby --field a --max-age-ms 6000");
    let ((device, address), sensors) = (device(Limits::default()), crate::Field::start(&site, ""));
    sensors.scan(r#"{"a": true}"#);
    let map = write_map(
        &site,
        address,
        &format!("signal,table,address,answer_ms,timeout_ms,watchdog_ms\n{rows}"),
    );
    let _gateway = site.spawn(&format!("modbus --dir run --map {map} --instance home"));
    await_words(&device, RED, &[1]);
    drop(sensors);
    let mut writes = Vec::new();
    let (fall, next) = eventually("it falls, and is repeated in the end", || {
        writes.extend(take_writes(&device));
        let lit = writes.iter().rposition(|it| it.word(RED) == Some(1))?;
        Some((writes[lit].at, writes.get(lit + 2)?.at))
    });
    assert!(next > fall + field::LEASE, "{:?}", next - fall);
}

#[test]
fn with_a_gateway_on_each_host_no_read_is_made_whose_answer_could_be_another_reads() {
    let model = |more| {
        format!("node main(a, b, c{more}: bool) returns (x: bool); let x = a and b and c; tel")
    };
    let options = "--standby --field * --max-age-ms 2000";
    let (site, _run) = hut(&model(", d"), "a b c d x", "x,false", options);
    let (device, address) = device(Limits::default());
    let start = |rows| {
        let map = format!("signal,table,address,late_answers\nx,coil,0\na,input,0\n{rows}");
        let map = write_map(&site, address, &map);
        site.spawn(&format!("modbus --dir run --map {map} --instance home"))
    };
    start("b,input,2").expect(2, ":4: `b` could be given the value of `a` on line 3");
    let plain = start("b,input,2,never\nc,input,4\nd,input,6");
    device.set(Table::Input.at(0), &[1; 7]);
    await_words(&device, RED, &[1]);
    drop(plain);

    // Without `d`, the reads of `a` and `b` would be alike.
    let gateway = start("d,input,1\nb,input,2\nc,discrete,0");
    await_words(&device, RED, &[0]);
    site.write("next.lus", &model(""));
    site.write("placement.csv", "signal,controller\na,hut\nb,hut\nc,hut\nx,hut\n");
    site.ok("change next.lus --placement placement.csv --dir run --yes");
    await_told(&gateway, "no longer have `d`");
    device.take_record();
    device.set(Table::Discrete.at(0), &[1]);
    await_words(&device, RED, &[1]);
    let is_register = |it: &&Access| it.first.table == Table::Input;
    assert!(device.take_record().iter().filter(is_register).all(|it| it.words.len() == 3));
}
