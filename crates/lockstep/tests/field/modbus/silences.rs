//! Units that fall silent cost a sound one no lease.

use super::*;
use crate::support::PATIENCE;
use std::sync::mpsc::channel;

#[test]
fn a_unit_that_loses_one_answer_is_read_again_at_once_and_ahead_of_dead_ones() {
    let model = "node main(a, b: bool) returns (x: bool^8); let x = true^8; tel";
    let options = "--field * --max-age-ms 600000";
    let (site, _run) = hut(model, "a b x", "a,true\nb,true\nx,false", options);
    let (device, address) = device(Limits { units: (1..=9).collect(), ..Limits::default() });
    let rows = String::from_iter((0..8).map(|n| format!("\nx[{n}],coil,0,{}", n + 2)));
    let map = format!("signal,table,address,unit\na,discrete,0,1\nb,discrete,8,1{rows}");
    let ((sender, requests), mut reads) = (channel(), 0);
    // `b` is read only once `a` has been answered, so this is the unit's first miss.
    device.misbehave(move |it| {
        reads += u32::from(it.first.address == 8);
        let is_lost = it.first.address == 8 && reads % 5 == 0;
        let _ = sender.send((it.clone(), is_lost));
        (is_lost || it.first.unit > 1).then_some(Fault::Ignored)
    });
    let _gateway = gateway(&site, address, &map);
    let (mut asked, mut judged, mut seen) = ([0; 8], 0, Vec::new());
    let began = std::time::Instant::now();
    while judged < 10 {
        assert!(began.elapsed() < PATIENCE, "{judged} were judged, after {asked:?}");
        seen.push(requests.recv_timeout(PATIENCE).unwrap());
        let [.., (answered, _), (lost, is_lost), (first, _), (second, _)] = &seen[..] else {
            continue;
        };
        if answered.first.unit > 1 {
            asked[usize::from(answered.first.unit) - 2] += 1;
        }
        // A dead unit goes first too, until its second miss. A reset may swallow a request.
        if *is_lost && asked.iter().all(|&it| it >= 2) && answered.connection == second.connection {
            assert_eq!(first.first.unit, 1, "{first:?} after {lost:?}");
            // The first answer is not believed. On a busy machine, it may be given up too.
            assert!(second.first.unit == 1 || second.at >= answered.at + ms(60), "{second:?}");
            judged += 1;
        }
    }
}

/// A gateway that reads an input from each of 16 units, all of which it has heard.
fn sixteen_units() -> (Sandbox, Device, [Background; 2]) {
    let model = "node main(a: bool^16) returns (x: bool^16); let x = a; tel";
    let (site, run) = hut(model, "a x", "a,true", "--field a");
    let (device, address) = device(Limits { units: (1..=16).collect(), ..Limits::default() });
    let rows = String::from_iter((0..16).map(|n| format!("\na[{n}],discrete,0,{}", n + 1)));
    let gateway = gateway(&site, address, &format!("signal,table,address,unit{rows}"));
    // Ticks are saved before the gateway has started too, with substitutes.
    eventually("every unit has been heard", || {
        let ticks =
            site.ok(&format!("export --dir run x --from {}", site.count("run").checked_sub(1)?));
        ticks.lines().any(|it| it.matches("false").count() == 16).then_some(())
    });
    site.await_more("run", 100);
    (site, device, [gateway, run])
}

#[test]
fn many_units_that_fall_silent_at_once_invent_no_train_on_another() {
    for sound in [1, 9, 16] {
        let (site, device, _processes) = sixteen_units();
        let first = site.count("run");
        device.misbehave(move |it| (it.first.unit != sound).then_some(Fault::Ignored));
        site.await_more("run", 50);
        let ticks = site.ok(&format!("export --dir run x[{}] --from {first}", sound - 1));
        assert!(ticks.contains("false") && !ticks.contains("true"), "unit {sound}: {ticks}");
    }
}

#[test]
fn a_device_with_more_units_than_could_be_asked_in_time_is_refused() {
    let (site, _run) = hut("node main() returns (x: bool); let x = true; tel", "x", "x,false", "");
    let rows = String::from_iter((1..=33).map(|unit| format!("\nx,coil,0,{unit}")));
    let map = format!("signal,table,address,unit{rows}");
    gateway(&site, "127.0.0.1:1".parse().unwrap(), &map).expect(2, ":34: 127.0.0.1:1 has over 32");
}
