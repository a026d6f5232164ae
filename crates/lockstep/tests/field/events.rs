//! What `lockstep events` has of the field.

use crate::support::eventually;
use crate::{CLEAR, DECLARED, Field, RUN, is_live, is_safe, sandbox};
use deploy::api::Action;
use serde_json::{Value, json};

#[test]
fn a_lamp_that_falls_is_listed_by_name_while_its_controller_is_dead_and_once_after_a_stop() {
    let site = sandbox("");
    let run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    let falls_since = |time_ms: u64| {
        let is_fall = |it: &Value| it["kind"] == "fall" && it["time_ms"].as_u64() >= Some(time_ms);
        Vec::from_iter(site.events("run").into_iter().filter(is_fall))
    };
    field.until(is_live("Green"));
    site.order("run", Action::Hold, "post");
    field.until(is_safe);
    let fall = site.await_event("run", "fall", &["aspect fell to its safe value"]);
    assert_eq!([&fall["signals"], &fall["controllers"]], [&json!(["aspect"]), &json!(["post"])]);

    let restarted = deploy::events::unix_ms();
    site.ok("restart --dir run post");
    field.scan(r#"{"track": true}"#);
    field.until(is_live("Red"));
    site.ok("stop --dir run");
    run.expect(0, "");
    field.until(is_safe);
    // The driver tells the next start, with the time at which it fell.
    let run = site.spawn(&format!("{RUN} {DECLARED}"));
    let first = eventually("the fall is listed", || falls_since(restarted).pop());
    site.ok("stop --dir run");
    run.expect(0, "");
    let start = site.await_event("run", "start", &[]);
    assert!(falls_since(restarted)[0]["time_ms"].as_u64() <= start["time_ms"].as_u64());
    assert_eq!(
        falls_since(restarted).iter().filter(|it| it["time_ms"] == first["time_ms"]).count(),
        1
    );
}

#[test]
fn an_output_with_no_safe_value_is_not_said_to_fall_to_one() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "place");
    field.scan(CLEAR);
    field.until(is_live(15));
    site.order("run", Action::Hold, "hut");
    site.await_event("run", "fall", &["place went stale, after hut died"]);
}

#[test]
fn inputs_that_take_their_safe_values_are_listed_by_name_until_they_are_read_again() {
    let site = sandbox("track,true\ntrain.speed,0\ntrain.place,0\n");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let event = site.await_event("run", "substitute", &["track and 2 more", "until now"]);
    assert_eq!(event["signals"], json!(["track", "train.place", "train.speed"]));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    let event = site.await_event("run", "substitute", &["took their safe values for"]);
    assert_eq!(event["controllers"], json!(["hut"]));
}

#[test]
fn a_takeover_after_a_drivers_end_has_that_end_as_its_cause() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --standby"));
    let start = |instance: &str| {
        let field = Field::start(&site, &format!("--instance {instance}"));
        field.scan(CLEAR);
        field
    };
    let _spare = start("standby");
    // On a busy machine, the leader may have stood still at that moment too.
    eventually("it is", || {
        let home = start("home");
        let await_home = |at_home: bool| {
            eventually("the lead is where it should be", || {
                at_home.then(|| site.output("switch --dir run --home hut"));
                site.node("run", "hut").filter(|it| it["at_home"] == at_home)
            });
            site.await_more("run", 50);
        };
        await_home(true);
        drop(home);
        await_home(false);
        let is_it = |it: &Value| it["cause"] == "no_driver" && it["controllers"] == json!(["hut"]);
        site.events("run").into_iter().find(is_it)
    });
}
