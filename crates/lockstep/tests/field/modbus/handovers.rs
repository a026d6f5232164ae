//! Handovers at which the two hosts cannot write the same lamps.

use super::pairs::Pair;
use super::*;
use crate::Field;
use std::process::Stdio;
use std::time::Instant;

#[test]
fn a_repeater_that_is_off_leaves_the_head_with_one_writer() {
    let pair = Pair::new(Limits::default());
    let rows = [1, 2].map(|unit| format!("\naspect,coil,0,Red,{unit}\naspect,coil,1,Green,{unit}"));
    let map = format!("signal,table,address,on,unit{}", rows.concat());
    let _gateways = [0, 1].map(|side| pair.gateway_of(side, &map));
    pair.settle();
    pair.switch();
    pair.settle();
}

/// Lights the lamp from the home, starts what `spare` does beside the standby, and moves the lead.
fn assert_put_out<T>(pair: &Pair, map: &str, spare: impl FnOnce() -> T) {
    pair.site.write("home.csv", &timed(map));
    let _home = pair.site.spawn("modbus --dir run --map home.csv --instance home");
    pair.settle();
    let _spare = spare();
    // On a busy machine the lead may come back before the last green is too old.
    let mut switched: Option<Instant> = None;
    eventually("the green is put out", || {
        if switched.is_none_or(|it| it.elapsed() > ms(5_000)) {
            pair.switch();
            switched = Some(Instant::now());
        }
        take_writes(&pair.device).iter().any(|it| it.word(GREEN) == Some(0)).then_some(())
    });
}

fn greens(devices: &[SocketAddr]) -> String {
    let rows = devices.iter().map(|device| format!("\naspect,{device},coil,1,Green"));
    format!("signal,device,table,address,on{}", String::from_iter(rows))
}

#[test]
fn a_head_is_not_left_to_a_host_that_writes_only_its_repeater() {
    let (_repeater, repeater) = device(Limits::default());
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    for devices in [&[silent.local_addr().unwrap(), repeater][..], &[repeater]] {
        let pair = Pair::new(Limits::default());
        pair.site.write("spare.csv", &timed(&greens(devices)));
        let spare = || pair.site.spawn("modbus --dir run --map spare.csv --instance standby");
        assert_put_out(&pair, &greens(&[pair.ports[0], repeater]), spare);
    }
}

#[test]
fn a_head_is_not_left_to_a_program_that_only_follows_its_stream() {
    let pair = Pair::new(Limits::default());
    let spare = || Field::start(&pair.site, "--instance standby aspect --lamps panel");
    assert_put_out(&pair, &greens(&pair.ports[..1]), spare);
}

#[test]
fn a_head_is_not_left_to_the_writer_of_the_stream_that_has_the_same_bit() {
    let model = "type Aspect = enum { Red, Green };
        node main() returns (aspect: Aspect^65); let aspect = Green^65; tel";
    let pair = Pair::of(model, Limits::default());
    let first = "signal,table,address,on\naspect[0],coil,2,Green";
    let both = format!(
        "signal,device,table,address,on\naspect[64],{0},coil,1,Green\naspect[0],{0},coil,2,Green",
        pair.ports[0]
    );
    // No switch is made to an instance that has no driver for a stream.
    let follower = || Field::start(&pair.site, "--instance standby aspect[64] --lamps panel");
    assert_put_out(&pair, &both, || (pair.gateway_of(1, first), follower()));
}

#[test]
fn a_program_that_prints_to_a_file_is_no_driver_of_lamps() {
    let pair = Pair::new(Limits::default());
    let _home = pair.gateway(0);
    pair.settle();
    let mut watcher = pair.site.command("field --dir run --instance standby aspect");
    let log = std::fs::File::create(pair.site.path("log")).unwrap();
    let mut watcher = watcher.stdin(Stdio::piped()).stdout(log).spawn().unwrap();
    let has_printed = || std::fs::metadata(pair.site.path("log")).unwrap().len() > 0;
    eventually("it prints", || has_printed().then_some(()));
    pair.site.await_more("run", 25);
    pair.site.expect(1, "lacks a driver that the leader has", "switch --dir run hut");
    drop(watcher.stdin.take());
    watcher.wait().unwrap();
}

#[test]
fn a_gateway_that_starts_while_no_instance_leads_puts_out_the_last_ones_green() {
    for nodes in [["hut", "hut+standby"], ["rec-0a", "rec-0b"]] {
        let pair = Pair::new(Limits::default());
        let gateway = pair.gateway(0);
        await_words(&pair.device, RED, &[0, 1]);
        let pids = pause(&pair.site, nodes);
        drop(gateway);
        pair.device.set(RED, &[0, 1]);
        // So that no lead is known any more.
        std::thread::sleep(ms(300));
        let _gateway = pair.gateway(0);
        await_words(&pair.device, RED, &[1, 0]);
        pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    }
}

#[test]
fn a_gateway_lights_its_lamp_at_once_when_its_run_is_put_back() {
    let model = "node main(a: bool) returns (x: int);
        let x = 1 -> if a then pre x else pre x + 1; tel";
    let ((site, run), (device, address)) =
        (hut(model, "a x", "x,0", "--field a"), device(Limits::default()));
    let map = "signal,table,address,type\na,discrete,0\nx,holding,0,u16";
    let _gateway = gateway(&site, address, map);
    let stop = |run: Background| {
        site.ok("stop --dir run");
        run.expect(0, "");
        await_words(&device, Table::Holding.at(0), &[0]);
        take_writes(&device).iter().map(|it| it.words[0]).max().unwrap()
    };
    site.await_saved(10);
    stop(run);
    let copy = std::process::Command::new("cp")
        .arg("-a")
        .args(["run", "copy"].map(|it| site.path(it)))
        .status();
    assert!(copy.unwrap().success());
    let run = site.spawn(RUN);
    site.await_more("run", 300);
    let last = stop(run);
    std::fs::remove_dir_all(site.path("run")).unwrap();
    std::fs::rename(site.path("copy"), site.path("run")).unwrap();
    let _run = site.spawn(RUN);
    let lit =
        eventually("it is lit", || take_writes(&device).into_iter().find(|it| it.words != [0]));
    assert!(lit.words[0] < last, "{lit:?} waited for tick {last}");
}
