//! Outputs that hold their last value.

use super::*;
use crate::Field;

#[test]
fn a_point_machine_is_not_written_in_a_stall_or_at_the_end_while_the_lamp_beside_it_falls() {
    let model = "type Lie = enum { Normal, Reverse };
        node main(go: bool) returns (points, spare: Lie; lamp: bool);
        let points = if go then Reverse else Normal; spare = points; lamp = go; tel";
    // Only one of the two has a safe value.
    let safe = "lamp,false\nspare,Normal";
    let map = "signal,table,address,on,fallback
points,coil,0,Normal,hold\npoints,coil,1,Reverse,Hold\nlamp,coil,2\nspare,coil,3,Reverse,hold";
    let (site, _run) = hut(model, "go points spare lamp", safe, "--field go", map);
    let ((device, address), sensors) = (device(Limits::default()), Field::start(&site, ""));
    let first = gateway(&site, address);
    for (go, coils) in [(false, [1, 0, 0, 0]), (true, [0, 1, 1, 1])] {
        sensors.scan(&format!(r#"{{"go": {go}}}"#));
        await_words(&device, RED, &coils);
    }
    site.signal("hut", Signal::STOP);
    await_words(&device, RED, &[0, 1, 0, 1]);
    let stale = field::since_boot() + ms(500);
    eventually("no value is live", || take_writes(&device).pop().filter(|it| it.at > stale));
    signal(first.pid(), Signal::TERM);
    first.expect(0, "");
    let (_second, mut writes) = (gateway(&site, address), Vec::new());
    eventually("the lamp is written on", || {
        writes.extend(take_writes(&device));
        (writes.len() > 50).then_some(())
    });
    assert!(writes.iter().all(|it| it.first.address == 2 && it.words == [0]), "{writes:?}");
    sensors.scan(r#"{"go": false}"#);
    site.signal("hut", Signal::CONT);
    await_words(&device, RED, &[1, 0, 0, 0]);
}

#[test]
fn an_output_that_holds_is_refused_if_it_could_not_be_written_and_else_counts_as_driven() {
    let model = "node main() returns (x, y: bool); let x = true; y = true; tel";
    let (site, (_device, address)) = (files(model, "x y", "y,false"), device(Limits::default()));
    let map = |timeout| {
        format!("signal,table,address,fallback,answer_ms,timeout_ms\nx,coil,0,hold,10,{timeout}")
    };
    assert_refused(&site, "", &map(1_000), &[":2: `x` might never be written"]);
    let _run = launch(&site, "--standby", &map(100));
    let _gateway = gateway_of(&site, 0, address);
    eventually("the standby lacks its driver", || {
        let status = site.output("status --dir run").stdout;
        String::from_utf8_lossy(&status)
            .contains("no driver serves 1 lamp of hut+standby")
            .then_some(())
    });
}

#[test]
fn an_output_that_holds_is_not_listed_as_a_fall_when_no_instance_leads() {
    let model = "node main() returns (lamp, points: bool); let lamp = true; points = true; tel";
    let map = "signal,table,address,fallback\nlamp,coil,0\npoints,coil,1,hold";
    let (site, _run) = hut(model, "lamp points", "*,false", "--standby --max-age-ms 800", map);
    let (device, address) = device(Limits::default());
    let _gateways = [0, 1].map(|side| gateway_of(&site, side, address));
    await_words(&device, RED, &[1, 1]);
    site.await_more("run", 10);
    let pids = pause(&site, ["hut", "hut+standby"]);
    std::thread::sleep(ms(1_200));
    pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    site.await_event("run", "fall", &["lamp"]);
    let falls = site.events("run").into_iter().filter(|it| it["kind"] == "fall");
    falls.for_each(|fall| assert_eq!(fall["signals"], serde_json::json!(["lamp"]), "{fall}"));
}
