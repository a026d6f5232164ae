//! A track that nobody can be shown to have watched counts as occupied, once.

use crate::sensors::Sensors;
use crate::support::eventually;
use crate::{DECLARED, Field, RUN, is_live, sandbox};

#[test]
fn a_train_outlives_a_driver_that_ends_while_the_run_is_stopped() {
    let (site, start) = (sandbox("track,true\ntrain,0\n"), format!("{RUN} {DECLARED}"));
    let run = site.spawn(&start);
    let (sensors, lamps) = (Sensors::start(&site, "*"), Field::start(&site, "aspect"));
    lamps.until(is_live("Green"));
    site.ok("stop --dir run");
    run.expect(0, "");
    let export = "export --dir run --inputs --substitutes track";
    let before = site.ok(export);
    sensors.see_train();
    sensors.end();

    let _sensors = Sensors::start(&site, "*");
    let _run = site.spawn(&start);
    site.await_more("run", 20);
    let is_latched = || site.ok(export)[before.len()..].contains("true,true");
    eventually("the safe value is latched", || is_latched().then_some(()));
}
