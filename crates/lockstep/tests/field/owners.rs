//! Whose an input is, and what its readings mean, from one start of its host to the next.

use crate::support::{Sandbox, eventually};
use crate::{CLEAR, DECLARED, Field, RUN, is_live, sandbox};
use field::{Driver, Error, Scan};
use std::os::unix::fs::MetadataExt;

fn report(driver: &mut Driver, bits: u64) -> Result<(), Error> {
    let mut scan = Scan::begin();
    scan.set(driver.input("track")?, bits);
    driver.write(&scan)
}

#[test]
fn an_input_stays_its_owners_however_late_that_joins_a_start() {
    let (site, start) = (sandbox(""), format!("{RUN} {DECLARED}"));
    let run = site.spawn(&start);
    let open = || eventually("the run starts", || Driver::open(&site.path("run")).ok());
    let (mut owner, mut rival) = (open(), open());
    report(&mut owner, 1).unwrap();
    assert!(matches!(report(&mut rival, 0), Err(Error::Owned(_))));

    let catalogue = || site.path("run/field.json").metadata().unwrap().ino();
    let last = catalogue();
    eventually("it stops", || site.output("stop --dir run").status.success().then_some(()));
    run.expect(0, "");
    let _run = site.spawn(&start);
    eventually("the run starts again", || (catalogue() != last).then_some(()));
    for mut driver in [open(), rival] {
        assert!(matches!(report(&mut driver, 0), Err(Error::Owned(_))));
    }
    report(&mut owner, 1).unwrap();
    drop(owner);
    // A process that another test is just starting has a copy of its files.
    eventually("the input is free", || report(&mut open(), 0).ok());
}

#[test]
fn a_negative_reading_is_not_kept_for_a_type_that_gives_its_bits_another_meaning() {
    let model =
        |kind| format!("node main(tilt: {kind}) returns (shown: {kind}); let shown = tilt; tel");
    let site = Sandbox::new();
    site.write("model.lus", &model("int"));
    site.write("placement.csv", "signal,controller\ntilt,hut\nshown,hut\n");
    site.write("carry.csv", "signal,from\ntilt,afresh\n");
    let _run = site.spawn(&format!("{RUN} --field tilt"));
    let field = Field::start(&site, "shown");
    field.scan(r#"{"tilt": -5}"#);
    field.until(is_live(-5));
    site.write("model.lus", &model("uint64"));
    let first =
        site.ok("change --dir run model.lus --placement placement.csv --carry carry.csv --yes");
    field.await_refusal("no longer have `tilt`");
    field.scan(r#"{"tilt": 18446744073709551615}"#);
    let latched = eventually("it is latched", || {
        let rows = site.output(&format!("export --dir run --inputs --from {first}")).stdout;
        Some(String::from_utf8(rows).unwrap()).filter(|it| it.lines().count() > 1)
    });
    assert!(latched.lines().skip(1).all(|row| row.contains("551615")), "{latched}");
}

#[test]
fn an_input_that_a_change_brings_back_is_nobodys() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    field.until(is_live("Green"));
    let change = "change --dir run model.lus --placement placement.csv --yes";
    site.ok(&format!("{change} --no-field track --unprotect track"));
    field.await_refusal("no longer have `track`");
    site.ok(&format!("{change} --field track"));
    eventually("another driver takes it", || {
        report(&mut Driver::open(&site.path("run")).ok()?, 1).ok()
    });
}
