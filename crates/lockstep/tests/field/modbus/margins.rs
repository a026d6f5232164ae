//! A device's `answer_ms` comes out of the time that a lamp has to spare.

use super::*;

#[test]
fn an_age_limit_that_leaves_no_time_for_a_slow_request_is_refused() {
    let model = "node main() returns (x: bool); let x = true; tel";
    let (site, _run) = hut(model, "x", "x,false", "--max-age-ms 300");
    let (device, address) = device(Limits::default());
    let map = "signal,table,address,answer_ms\nx,coil,0,";
    gateway(&site, address, map).expect(2, ".csv:2: `x` may fall to its safe value with no fault");
    let _gateway = gateway(&site, address, &format!("{map}10"));
    await_words(&device, RED, &[1]);
}

#[test]
fn each_lamp_is_judged_by_its_own_planned_age_also_after_a_resume() {
    let (site, (device, address)) = (near_and_far(), device(Limits::default()));
    let start = |rows| gateway(&site, address, &format!("signal,table,address,answer_ms\n{rows}"));
    for _ in 0..2 {
        let run = site.spawn(&format!("{RUN} --safe safe.csv --field a --max-age-ms 430"));
        eventually("it runs", || site.pid("run", "hut"));
        start("near,coil,0,250\nfar,coil,1")
            .expect(2, ":3: `far` may fall to its safe value with no fault");
        start("near,coil,0,60\nfar,coil,1")
            .expect(2, ":3: `far` may fall to its safe value at a takeover");
        for (lamp, when, enough) in [("near", "at a takeover", 599), ("far", "with no fault", 639)]
        {
            let told = gateway(
                &site,
                address,
                &format!("signal,table,address\n{lamp},coil,0\na,discrete,0"),
            );
            await_told(&told, &format!(":2: `{lamp}` may fall to its safe value {when}"));
            await_told(&told, &format!("Raise --max-age-ms from 430 to {enough}"));
            site.await_more("run", 20);
        }
        let sound = start("near,coil,1,60\na,discrete,0");
        await_words(&device, GREEN, &[1]);
        assert!(!sound.stderr().contains("may fall"));
        site.ok("stop --dir run");
        run.expect(0, "");
        await_words(&device, GREEN, &[0]);
    }
}
