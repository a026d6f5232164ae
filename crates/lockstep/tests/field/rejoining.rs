//! A driver is heard, and hears, whatever has been deleted or put back.

use crate::sensors::Sensors;
use crate::support::{Sandbox, eventually, signal};
use crate::{CLEAR, DECLARED, Field, RUN, is_live, sandbox};
use field::catalogue::Catalogue;
use protocol::field::{Lamp, Role, Saved};
use rustix::process::Signal;
use std::fs;
use std::time::Duration;

fn catalogue(site: &Sandbox) -> Vec<u8> {
    fs::read(site.path("run/field.json")).unwrap()
}

/// A catalogue that is published anew differs only in its time.
fn await_replacement(site: &Sandbox, sound: &[u8]) {
    let untimed =
        |text: &[u8]| Some(String::from_utf8_lossy(text).split_once("\"format\"")?.1.to_owned());
    eventually("the host replaces it", || {
        (untimed(&catalogue(site)) == untimed(sound)).then_some(())
    });
}

#[test]
fn a_driver_that_starts_after_the_ports_were_deleted_is_heard() {
    let site = sandbox("track,true\ntrain,0\n");
    let _run = site.start(&format!("model.lus --placement placement.csv {DECLARED}"));
    // The host has started all that it will.
    site.await_more("run", 100);
    let Catalogue { ports, .. } = serde_json::from_slice(&catalogue(&site)).unwrap();
    fs::remove_file(&ports.iter().find(|it| it.controller == "hut").unwrap().path).unwrap();
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    eventually("the track is latched clear", || {
        site.output("export --dir run --inputs track").stdout.ends_with(b"false\n").then_some(())
    });
}

#[test]
fn a_catalogue_that_is_put_back_leads_no_driver_astray_and_is_replaced() {
    let (site, start) = (sandbox("track,true\ntrain,0\n"), format!("{RUN} {DECLARED}"));
    let run = site.start(&format!("model.lus --placement placement.csv {DECLARED}"));
    let old = catalogue(&site);
    site.ok("stop --dir run");
    run.expect(0, "");
    let _run = site.spawn(&start);
    let (sensors, lamps) = (Sensors::start(&site, "*"), Field::start(&site, "aspect"));
    let green = lamps.until(is_live("Green")).pop().unwrap();
    let present = catalogue(&site);

    fs::write(site.path("copy"), old).unwrap();
    fs::rename(site.path("copy"), site.path("run/field.json")).unwrap();
    await_replacement(&site, &present);
    site.await_more("run", 20);
    let export = format!("export --dir run --inputs track --from {}", green["tick"]);
    sensors.assert_invented_no_train(&site.ok(&export));
}

#[test]
fn a_lamp_follows_a_run_that_has_gone_back_but_never_an_earlier_tick_of_its_own_history() {
    let ms = Duration::from_millis;
    let mut lamp = Lamp::new(ms(500), ms(1_000));
    let mut accepts = |tick, born, now| {
        lamp.follow(Role::SOLE, 0, ms(now));
        lamp.accept(Saved { tick, bits: 1, born: Some(ms(born)), lag_ms: 0 }, ms(now))
    };
    // The driver was paused between reading its clock and the cell.
    assert!(accepts(900, 1_100, 1_000));
    assert!(!accepts(899, 1_080, 1_200));
    assert!(!accepts(899, 1_080, 1_210));
    assert!(accepts(20, 5_000, 5_050));
    assert!(!accepts(19, 4_980, 5_060));
    assert!(accepts(21, 5_020, 5_070));
}

#[test]
fn controllers_start_although_the_catalogue_cannot_be_written_and_drivers_join_once_it_can() {
    let site = sandbox("track,true\ntrain,0\n");
    site.ok(&format!("{RUN} {DECLARED} --ticks 5"));
    let path = site.path("run/field.json");
    let _ = fs::remove_file(&path);
    fs::create_dir(&path).unwrap();
    let run = site.spawn(&format!("{RUN} {DECLARED}"));
    eventually("it says so", || run.stderr().contains("drivers cannot join").then_some(()));
    site.await_more("run", 20);
    fs::remove_dir(&path).unwrap();
    eventually("the catalogue is there", || path.exists().then_some(()));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    field.until(is_live("Green"));
}

#[test]
fn a_damaged_catalogue_is_refused_by_a_new_driver_passed_over_by_a_running_one_and_mended() {
    let site = sandbox("track,true\ntrain,0\n");
    let run = site.start(&format!("model.lus --placement placement.csv {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    field.until(is_live("Green"));
    let sound = String::from_utf8(catalogue(&site)).unwrap();
    let (before, after) = sound.rsplit_once(r#""safe":0"#).unwrap();
    signal(run.pid(), Signal::STOP);
    for text in [&format!(r#"{before}"safe":1{after}"#), &sound[..40]] {
        fs::write(site.path("copy"), text).unwrap();
        fs::rename(site.path("copy"), site.path("run/field.json")).unwrap();
        assert!(field::Driver::open(&site.path("run")).is_err());
        field.await_refusal("field.json: it is damaged");
    }
    field.scan(r#"{"track": true}"#);
    field.until(is_live("Red"));
    signal(run.pid(), Signal::CONT);
    await_replacement(&site, sound.as_bytes());
    field.scan(CLEAR);
    field.until(is_live("Green"));
}

#[test]
fn a_driver_on_a_copy_of_a_running_directory_is_refused() {
    let site = sandbox("track,true\ntrain,0\n");
    let _run = site.start(&format!("model.lus --placement placement.csv {DECLARED}"));
    fs::create_dir(site.path("trial")).unwrap();
    fs::write(site.path("trial/field.json"), catalogue(&site)).unwrap();
    Field::start_in(&site, "trial", "aspect").process.expect(2, "trial is a copy");
}
