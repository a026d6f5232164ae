//! Handovers that find a lamp, a driver or a run not as usual.

use super::pairs::Pair;
use super::*;
use std::process::Stdio;

#[test]
fn a_repeater_that_is_off_leaves_the_head_with_one_writer() {
    let rows = [1, 2].map(|unit| format!("\naspect,coil,0,Red,{unit}\naspect,coil,1,Green,{unit}"));
    let map = format!("signal,table,address,on,unit{}", rows.concat());
    let pair = Pair::of(&map, watched(290));
    let _gateways = [0, 1].map(|side| pair.gateway(side));
    pair.settle();
    pair.switch();
    pair.settle();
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
fn a_gateway_that_starts_while_no_instance_leads_leaves_the_last_ones_green_to_the_watchdog() {
    for nodes in [["hut", "hut+standby"], ["rec-0a", "rec-0b"]] {
        let pair = Pair::new(Limits::default());
        let gateway = pair.gateway(0);
        await_words(&pair.device, RED, &[0, 1]);
        let pids = pause(&pair.site, nodes);
        drop(gateway);
        // So that no lead is known any more.
        std::thread::sleep(ms(300));
        pair.device.take_record();
        let _gateway = pair.gateway(0);
        await_words(&pair.device, GREEN, &[0]);
        assert!(take_writes(&pair.device).iter().all(|it| it.port == WATCHDOG));
        pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
        await_words(&pair.device, RED, &[0, 1]);
    }
}

#[test]
fn a_gateway_lights_its_lamp_at_once_when_its_run_is_put_back() {
    let model = "node main(a: bool) returns (x: int);
        let x = 1 -> if a then pre x else pre x + 1; tel";
    let map = "signal,table,address,type\na,discrete,0\nx,holding,0,u16";
    let ((site, run), (device, address)) =
        (hut(model, "a x", "x,0", "--field a", map), device(Limits::default()));
    let _gateway = gateway(&site, address);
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
