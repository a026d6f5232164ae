//! A unit that refuses or misses its writes is a fault, wherever an operator may look.

use super::*;
use crate::get;
use serde_json::Value;

const MODEL: &str =
    "node main() returns (x, y, busy: bool); let x = true; y = true; busy = true; tel";
const MAP: &str = "signal,table,address,unit\nx,coil,0,1\ny,coil,0,2";

/// The texts of its alarms of that kind.
fn unwritten(status: &Value) -> Vec<&str> {
    let alarms = status["alarms"].as_array().unwrap().iter().filter(|it| it["kind"] == "unwritten");
    alarms.map(|it| it["text"].as_str().unwrap()).collect()
}

#[test]
fn a_unit_that_refuses_or_ignores_its_writes_or_has_no_gateway_is_named_until_it_is_written_again()
{
    let (site, run) = hut(MODEL, "x y busy", "x,false\ny,false", "--standby --max-age-ms 800", MAP);
    let (device, address) = device(Limits { units: vec![1, 2], ..watched(290) });
    let first = gateway(&site, address);
    let console = site.spawn("console --dir run --port 0");
    let page = console.line().unwrap();
    let await_metrics = |units: usize| {
        let wanted = [
            format!(r#"lockstep_unwritten_units{{host="local"}} {units}"#),
            format!(r#"lockstep_alarms{{kind="unwritten"}} {}"#, units.min(1)),
        ];
        eventually(&format!("{wanted:?}"), || {
            Some(get(&page, "/metrics")).filter(|it| wanted.iter().all(|line| it.contains(line)))
        })
    };
    let await_alarm = |text: &str| {
        let has_it = |it: &Value| {
            it["state"] == "degraded" && unwritten(it).iter().any(|it| it.contains(text))
        };
        eventually(text, || site.status().filter(has_it));
        eventually(text, || serde_json::from_str(&get(&page, "/v1/status")).ok().filter(has_it));
    };
    let await_health = || {
        eventually("it is healthy", || site.status().filter(|it| it["state"] == "healthy"));
        await_metrics(0)
    };
    await_words(&device, RED, &[1]);
    eventually("`busy` is no lamp", || {
        await_health().contains(r#"lockstep_undriven_lamps{node="hut"} 0"#).then_some(())
    });

    let text = format!("cannot write x to unit 1 of {DEVICE}: ");
    for (fault, cause) in
        [(Fault::Refused(4), "it refuses coil 0 to 0: exception 4"), (Fault::Ignored, "no answer")]
    {
        device.misbehave(move |it| (it.is_write && it.first.unit == 1).then_some(fault));
        await_alarm(&format!("{text}{cause}"));
        await_metrics(1);
        assert_eq!(site.await_event("run", "unwritten", &[&text, cause])["signals"][0], "x");
        await_words(&device, RED, &[0]);
        let mended = format!("unit 1: well again, after \"{}", cause.split(':').next().unwrap());
        let count = first.stderr().matches(&mended).count();
        site.await_more("run", 125);
        assert_eq!(first.stderr().matches(&mended).count(), count, "{}", first.stderr());
        device.misbehave(|_| None);
        await_health();
        site.await_event("run", "written", &["x"]);
    }

    drop(first);
    await_alarm("no gateway serves it");
    await_metrics(2);
    let _second = gateway(&site, address);
    await_health();
    assert!(!run.stderr().contains("ports were deleted"), "{}", run.stderr());
}
