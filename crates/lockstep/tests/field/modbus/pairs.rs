//! Two gateways on one device, beside the two instances of a controller.

use super::*;
use deploy::api::Action;

/// So that a busy machine drops no lamp.
const MAX_AGE: Duration = ms(2_000);

const WATCHDOG_MS: u64 = 1_000;
/// A device that is plainly slower than its map says gets a Red, so this one has room for a busy machine.
const HEAD: &str = "signal,table,address,on,answer_ms,timeout_ms,watchdog_ms
aspect,coil,0,Red,150,400,1000\naspect,coil,1,Green";
pub const GREEN_FOR_GOOD: &str = "type Aspect = enum { Red, Green };
    node main() returns (aspect: Aspect); let aspect = Green; tel";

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
        Self::of(HEAD, Limits { watchdog: Some(ms(WATCHDOG_MS)), ..limits })
    }

    pub fn of(map: &str, limits: Limits) -> Self {
        let options = format!("--standby --max-age-ms {}", MAX_AGE.as_millis());
        let (site, run) = hut(GREEN_FOR_GOOD, "aspect", "aspect,Red", &options, map);
        let (device, home) = device(limits);
        Self { ports: [home, device.listen(0).unwrap()], site, device, _run: run }
    }

    pub fn gateway(&self, side: usize) -> Background {
        gateway_of(&self.site, side, self.ports[side])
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

/// Those of the watchdog count too.
fn reds(writes: &[Access]) -> Vec<u16> {
    writes.iter().filter(|write| write.word(GREEN) == Some(0)).map(|write| write.port).collect()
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
fn a_gateway_that_cannot_learn_who_leads_falls_silent_and_blinks_no_lamp() {
    let pair = Pair::new(Limits::default());
    let _gateways = [0, 1].map(|side| pair.gateway(side));
    for (fault, end) in [
        (Action::Pause, Action::Resume),
        (Action::Cut { outgoing: true, incoming: true }, Action::Heal),
    ] {
        let old = pair.settle().last().unwrap().port;
        pair.site.order("run", fault, "hut");
        let writes = pair.settle();
        assert_eq!(reds(&writes), NONE);
        assert_ne!(writes.last().unwrap().port, old);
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
    await_words(&pair.device, GREEN, &[0]);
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

#[test]
fn with_a_gateway_on_each_host_no_read_is_made_whose_answer_could_be_another_reads() {
    let model = "node main(a, b: bool) returns (x: bool); let x = a and b; tel";
    let (site, options) = (files(model, "a b x", "x,false"), "--field * --max-age-ms 2000");
    let map = "signal,table,address,late_answers\nx,coil,0\na,input,0\nb,input,2";
    let (cause, paired) =
        (":4: `b` could be given the value of `a` on line 3", format!("{options} --standby"));
    assert_refused(&site, &paired, map, &[cause]);
    plan(&site, 0, options, map);
    let _run = launch(&site, &paired, &format!("{map},never"));
    let (device, address) = device(Limits::default());
    let _gateway = gateway_of(&site, 0, address);
    device.set(Table::Input.at(0), &[1; 3]);
    await_words(&device, RED, &[1]);
}

#[test]
fn two_gateways_that_end_together_leave_red_if_the_lead_was_at_rest() {
    let pair = Pair::new(Limits::default());
    let mut gateways = [0, 1].map(|side| pair.gateway(side));
    pair.settle();
    gateways.iter().for_each(|it| signal(it.pid(), Signal::TERM));
    assert_eq!(gateways.each_mut().map(Background::exit_code), [Some(0); 2]);
    let last = take_writes(&pair.device).into_iter().rfind(|it| it.port != WATCHDOG).unwrap();
    assert_eq!([RED, GREEN].map(|it| last.word(it)), [Some(1), Some(0)]);
}
