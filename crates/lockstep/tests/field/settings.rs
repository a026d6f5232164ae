//! Every safety setting that is altered is shown beforehand, and is on record afterwards.

use crate::support::Sandbox;
use crate::{DECLARED, RUN, sandbox};

const CHANGE: &str = "change --dir run model.lus --placement placement.csv";

fn altered(site: &Sandbox, dir: &str) -> Vec<String> {
    let all = site.events(dir).into_iter().filter(|it| it["kind"] == "setting");
    all.map(|it| it["text"].as_str().unwrap().split(" at tick").next().unwrap().into()).collect()
}

fn assert_in_force(site: &Sandbox, dir: &str, tick: u64, rows: [&str; 3]) {
    let table = site.ok(&format!("model --dir {dir} --at {tick} --settings"));
    assert!(rows.iter().all(|row| table.lines().any(|it| it == *row)), "at {tick}: {table}");
}

#[test]
fn a_change_a_resume_and_a_restore_each_leave_a_record_of_the_settings_that_they_alter() {
    let site = sandbox("track,true\ntrain,0\n");
    let run = site.spawn(&format!("{RUN} {DECLARED}"));
    site.await_more("run", 10);
    site.write("green.csv", "signal,value\naspect,Green\ntrack,true\ntrain,0\n");
    let risky = format!("{CHANGE} --safe green.csv --max-age-ms 5000 --no-field track");
    for shown in [
        "the safe value goes from Red to Green: 1\n  aspect\n",
        "the age limit goes from 500 ms to 5000 ms\n",
        "the source goes from driver to set: 1\n  track\n",
    ] {
        site.expect(0, shown, &risky);
    }
    site.expect(2, "give --unprotect track", &format!("{risky} --yes"));
    site.expect(
        2,
        "give --unprotect aspect",
        &format!("{CHANGE} --no-safe aspect --unprotect track --yes"),
    );
    assert_eq!(site.ok("model --dir run --list").lines().count(), 1);
    let tick = site.ok(&format!("{risky} --unprotect track --yes")).trim().parse().unwrap();
    site.await_more("run", 10);
    let later: u64 = site.ok(&format!("{CHANGE} --yes")).trim().parse().unwrap();
    site.await_more("run", 25);
    site.ok("stop --dir run");
    run.expect(0, "");

    let _run = site.spawn(&format!("{RUN} --max-age-ms 700"));
    site.await_more("run", 10);
    site.ok("backup --dir run --out copy");
    let _restored =
        site.spawn("run model.lus --placement placement.csv --dir copy --safe safe.csv");
    site.await_event("copy", "setting", &["from Green to Red"]);
    let all = [
        "the age limit went from 500 ms to 5000 ms",
        "the safe value of aspect went from Red to Green",
        "the source of track went from driver to set",
        "the age limit went from 5000 ms to 700 ms",
        "the safe value of aspect went from Green to Red",
    ];
    assert_eq!([altered(&site, "run"), altered(&site, "copy")], [&all[..4], &all]);
    let (red, green) = ("safe value,aspect,Red", "safe value,aspect,Green");
    for dir in ["run", "copy"] {
        assert_in_force(&site, dir, tick - 1, [red, "age limit,,500 ms", "source,track,driver"]);
        for tick in [tick, later + 5] {
            assert_in_force(&site, dir, tick, [green, "age limit,,5000 ms", "source,track,set"]);
        }
    }
    assert_in_force(&site, "run", u64::MAX, [green, "age limit,,700 ms", "source,track,set"]);
    assert_in_force(&site, "copy", u64::MAX, [red, "age limit,,700 ms", "source,track,set"]);
}
