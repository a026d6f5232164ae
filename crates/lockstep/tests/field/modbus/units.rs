//! One unit's trouble leaves no lamp lit, and is no other unit's.

use super::*;
use crate::Field;
use std::sync::mpsc::channel;

const MODEL: &str = "type Aspect = enum { Red, Green };
node main(track: bool) returns (aspect, other: Aspect);
let aspect = if track then Red else Green; other = Green; tel";
/// Unit 1 has a lamp, and unit 2 a track and its signal.
const MAP: &str = "signal,table,address,on,unit
other,coil,1,Green,1\ntrack,discrete,3,false,2\naspect,coil,1,Green,2";

struct Site {
    site: Sandbox,
    device: Device,
    address: SocketAddr,
    _run: Background,
}

impl Site {
    fn new() -> Self {
        let safe = "track,true\naspect,Red\nother,Red";
        let (site, run) =
            hut(MODEL, "track aspect other", safe, "--field * --max-age-ms 1500", MAP);
        let (device, address) = device(Limits { units: vec![1, 2], ..Limits::default() });
        device.set(CLEAR.of_unit(2), &[1]);
        Self { site, device, address, _run: run }
    }

    /// Starts a gateway, and waits for both lamps.
    fn light(&self) -> Background {
        let gateway = gateway(&self.site, self.address);
        self.await_lit(1);
        gateway
    }

    fn await_lit(&self, word: u16) {
        [1, 2].into_iter().for_each(|it| await_words(&self.device, GREEN.of_unit(it), &[word]));
    }

    /// From now on, these units do that with every request. Gives each request to any unit.
    fn afflict(&self, units: &'static [u8], fault: Fault) -> Receiver<Access> {
        let (sender, requests) = channel();
        self.device.misbehave(move |request| {
            let _ = sender.send(request.clone());
            units.contains(&request.first.unit).then_some(fault)
        });
        requests
    }
}

#[test]
fn a_unit_whose_answers_do_not_fit_keeps_no_other_from_its_train() {
    let site = Site::new();
    let gateway = site.light();
    site.afflict(&[1], Fault::Misfit);
    await_told(&gateway, "unit 1: its answer does not fit");
    for clear in [0, 1, 0] {
        site.device.set(CLEAR.of_unit(2), &[clear]);
        await_words(&site.device, GREEN.of_unit(2), &[clear]);
    }
}

#[test]
fn a_value_that_is_refused_leaves_neither_the_last_one_nor_its_neighbours_lit() {
    let model = "node main(a, b: int) returns (x, y: int); let x = a; y = b; tel";
    let map = "signal,table,address,type\nx,holding,0,u16\ny,holding,1,u16";
    let (site, _run) = hut(model, "a b x y", "x,0\ny,0", "--field * --max-age-ms 1500", map);
    let ((device, address), sensors) = (device(Limits::default()), Field::start(&site, ""));
    device.misbehave(|write| write.words.contains(&9).then_some(Fault::Refused(3)));
    let _gateway = gateway(&site, address);
    sensors.scan(r#"{"a": 1, "b": 1}"#);
    await_words(&device, Table::Holding.at(0), &[1, 1]);
    sensors.scan(r#"{"a": 0, "b": 9}"#);
    await_words(&device, Table::Holding.at(0), &[0, 0]);
}

#[test]
fn a_gateway_that_ends_tries_until_its_lamps_are_safe_or_else_fails() {
    let site = Site::new();
    let gateway = site.light();
    let mut faults = vec![Fault::Refused(6), Fault::Ignored, Fault::Refused(11), Fault::Misfit];
    site.device.misbehave(move |it| faults.pop_if(|_| it.word(GREEN) == Some(0)));
    signal(gateway.pid(), Signal::TERM);
    gateway.expect(0, "");
    assert_eq!([1, 2].map(|unit| site.device.get(GREEN.of_unit(unit), 1)), [[0], [0]]);

    let gateway = site.light();
    site.afflict(&[1], Fault::Ignored);
    signal(gateway.pid(), Signal::TERM);
    gateway.expect(1, "a lamp may still be lit");
    assert_eq!(site.device.get(GREEN.of_unit(2), 1), [0]);
}

#[test]
fn units_that_come_back_together_are_soon_all_asked_again() {
    let model = "node main(a: bool^16) returns (x: bool); let x = a[0]; tel";
    let (device, address) = device(Limits { units: (1..=16).collect(), ..Limits::default() });
    let rows = String::from_iter((0..16).map(|n| format!("\na[{n}],discrete,0,{}", n + 1)));
    let (site, _run) =
        hut(model, "a x", "x,true", "--field a", &format!("signal,table,address,unit{rows}"));
    let _gateway = gateway(&site, address);
    eventually("it reads", || device.take_record().pop());
    let (sender, requests) = channel();
    device.misbehave(move |it| sender.send(it.clone()).ok().and(Some(Fault::Refused(11))));
    (0..16 * 4).for_each(|_| _ = next(&requests, |_| true));
    device.take_record();
    device.misbehave(|_| None);
    // The first is read a hundred times a second at most.
    let mut reads = [0; 16];
    eventually("all are read", || {
        device.take_record().iter().for_each(|it| reads[usize::from(it.first.unit) - 1] += 1);
        (!reads.contains(&0)).then_some(())
    });
    assert!(reads.iter().all(|&count| count < 600), "{reads:?}");
}

#[test]
fn an_old_answer_that_is_given_the_number_of_the_next_request_is_never_latched() {
    let model = "node main(a, b, c: bool) returns (x: bool); let x = a or b or c; tel";
    let map = "signal,table,address,unit\na,discrete,0,1\nb,discrete,8,1\nc,discrete,0,2";
    let (site, _run) = hut(model, "a b c x", "x,true", "--field *", map);
    let (device, address) = device(Limits { units: vec![1, 2], ..Limits::default() });
    device.set(Table::Discrete.at(8), &[1]);
    let (mut reads, mut held, (sender, swaps)) = (0, None::<Vec<u8>>, channel());
    // Every third answer about `b` is held back, and given for `a`.
    let address = devices::relay(address, move |_, request, answer| {
        reads += u32::from(request[9] == 8);
        let bytes = if request[9] == 8 && reads % 3 == 0 {
            held = Some(answer);
            Vec::new()
        } else if let Some(old) = held.take_if(|_| request[6] == 1) {
            let _ = sender.send(());
            [&request[..2], &old[2..]].concat()
        } else {
            answer
        };
        (bytes, true)
    });
    let _gateway = gateway(&site, address);
    (0..20).for_each(|_| eventually("an answer is swapped", || swaps.try_recv().ok()));
    site.await_more("run", 5);
    assert!(!site.ok("export --dir run --inputs a").contains("true"));
}

#[test]
fn an_input_that_a_change_has_dropped_may_read_anything_or_nothing() {
    let model =
        |more| format!("node main(a, b: bool{more}) returns (x: bool); let x = a or b; tel");
    let map = "signal,table,address\na,input,0\nx,coil,0";
    let (site, _run) = hut(
        &model("; c, d: bool"),
        "a b c d x",
        "x,false",
        "--field *",
        &format!("{map}\nc,input,1"),
    );
    let (device, address) = device(Limits::default());
    let _gateway = gateway(&site, address);
    let field = Field::start(&site, "");
    field.scan(r#"{"b": false, "d": false}"#);
    site.await_saved(5);
    site.write("model.lus", &model(""));
    site.write("placement.csv", "signal,controller\na,hut\nb,hut\nx,hut\n");
    site.expect(2, "map.csv:4: the model has no input or output `c`", CHANGE);
    write_map(&site, map);
    site.ok(&format!("{CHANGE} --modbus map.csv"));
    field.await_refusal("no longer have `d`");
    device.set(Table::Input.at(1), &[7]);
    device.misbehave(|read| read.word(Table::Input.at(1)).map(|_| Fault::Refused(2)));
    field.scan(r#"{"b": true, "d": 7}"#);
    await_words(&device, RED, &[1]);
    site.await_more("run", 20);
}
