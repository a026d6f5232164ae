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

/// A gateway that reads an input from each of 16 units, all of which it has heard, and the [`CLOCK`].
fn sixteen_units() -> (Sandbox, Device, [Background; 2]) {
    let site = Sandbox::new();
    let equations = "let x = a; y = clock; tel";
    let node = "node main(a: bool^16; clock: bool) returns (x: bool^16; y: bool);";
    site.write("model.lus", &format!("{node} {equations}"));
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\nclock,post\ny,post\n");
    site.write("safe.csv", "signal,value\na,true\nclock,true\n");
    let run = site.spawn(&format!("{RUN} --safe safe.csv --field *"));
    let (device, address) = device(Limits { units: (1..=16).collect(), ..Limits::default() });
    let rows = String::from_iter((0..16).map(|n| format!("\na[{n}],discrete,0,{}", n + 1)));
    let map = format!("signal,table,address,unit{rows}");
    let gateway = clocked_gateway(&site, &device, address, &map);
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
    for (sound, first) in [(1, 2), (9, 1), (9, 10), (16, 1)] {
        eventually("a round counts", || round(sound, first, Duration::ZERO));
    }
    // The longest gap. A busy machine may spoil every such round.
    round(9, 15, Duration::ZERO);
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-slow-answer-lengthens-waits.md"]
fn nor_after_a_slow_answer_has_made_the_waits_longer() {
    eventually("a round counts", || round(9, 10, ms(45)));
}

/// One answer of unit 11 is `slow`. Then all but the `sound` unit fall silent, from a request to `first` on.
/// It asserts that no train is invented.
///
/// A gateway or a device that stands still makes a slow answer, or a true break in the watch. A round with
/// a train and such a stall counts neither way, and gives None.
fn round(sound: u8, first: u8, slow: Duration) -> Option<()> {
    let (site, device, _processes) = sixteen_units();
    let (from, mut slow, mut is_silent) = (site.count("run"), Some(slow), false);
    let (sender, misses) = channel();
    device.misbehave(move |it| {
        is_silent |= slow.is_none() && it.first.unit == first;
        if is_silent && it.first.unit != sound && it.first != CLOCK {
            let _ = sender.send(it.clone());
            return Some(Fault::Ignored);
        }
        slow.take_if(|_| it.first.unit == 11).map(Fault::Slow)
    });
    next(&misses, |_| true);
    site.await_more("run", 50);
    let clock = Vec::from_iter(device.take_record().into_iter().filter(|it| it.first == CLOCK));
    let has_stalled = clock.windows(2).any(|it| it[1].at > it[0].at + ms(15));
    let ticks = site.ok(&format!("export --dir run x[{}] --from {from}", sound - 1));
    let is_clear = ticks.contains("false") && !ticks.contains("true");
    assert!(is_clear || has_stalled, "unit {sound}: {ticks}");
    is_clear.then_some(())
}

#[test]
fn a_device_with_more_units_than_could_be_asked_in_time_is_refused() {
    let (site, _run) = hut("node main() returns (x: bool); let x = true; tel", "x", "x,false", "");
    let rows = String::from_iter((1..=33).map(|unit| format!("\nx,coil,0,{unit}")));
    let map = format!("signal,table,address,unit{rows}");
    gateway(&site, "127.0.0.1:1".parse().unwrap(), &map).expect(2, ":34: 127.0.0.1:1 has over 32");
}
