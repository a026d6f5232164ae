//! The outputs that are declared to be alarms.

use crate::console::Console;
use crate::support::{Sandbox, eventually};
use serde_json::{Value, json};

const MODEL: &str =
    "node m(stuck, hot: bool) returns (jam, fire: bool); let jam = stuck; fire = hot; tel";
const ALARMS: &str = "signal,severity,text\njam,high,\"Points <b>7</b> \"\"west\"\" are jammed\"\nfire,critical,Fire\n";

#[test]
fn an_alarm_shows_with_its_start_through_a_hosts_absence_and_a_change() {
    let site = Sandbox::new();
    let host = |(name, n)| {
        format!(
            "[[host]]\nname = '{name}'\naddress = '{}.{n}'\ncontrollers = [{}]\n",
            site.subnet(),
            if n == 1 { "'c0'" } else { "" }
        )
    };
    site.write(
        "hosts.toml",
        &String::from_iter(["east", "north", "west"].into_iter().zip(1..).map(host)),
    );
    site.write("model.lus", MODEL);
    site.write("alarms.csv", ALARMS);
    let placement = "signal,controller\nstuck,c0\nhot,c0\njam,c0\nfire,c0\n";
    site.write("placement.csv", placement);
    let plan = "model.lus --placement placement.csv --hosts hosts.toml";
    site.ok(&format!("bundle {plan} --alarms alarms.csv --out bundles"));
    let dir = "bundles/client";
    let boot = |name| site.spawn(&format!("host bundles/hosts/{name}"));
    let [_east, _north, west] = ["east", "north", "west"].map(boot);
    let is_unread = |it: &Value| it["alarms"].to_string().contains("unread_alarms");
    eventually("the alarms are unknown before any tick", || site.status_of(dir).filter(is_unread));
    site.ok("begin --bundles bundles");
    let set =
        |what: &str| site.ok(&format!("set --dir {dir} {what}")).trim().parse::<u64>().unwrap();
    let standing = || {
        let alarms = site.status_of(dir)?["alarms"].as_array()?.clone();
        Some(Vec::from_iter(alarms.into_iter().filter(|it| it["kind"] == "declared")))
    };
    let await_jam = || {
        eventually("the jam stands", || {
            standing().filter(|it| it.len() == 1 && it[0]["signal"] == "jam")
        })
        .remove(0)
    };

    let flash = set("--pulse hot true");
    drop(west);
    let tick = set("stuck true");
    let jam = await_jam();
    assert_eq!((&jam["severity"], &jam["since_tick"]), (&json!("high"), &json!(tick)));
    let _west = boot("west");
    eventually("only the jam is wrong", || {
        site.status_of(dir).filter(|it| {
            it["summary"] == jam["text"] && it["alarms"].as_array().unwrap().len() == 1
        })
    });
    site.write("other.lus", &MODEL.replace("jam", "jammed"));
    site.write("other.csv", &placement.replace("jam", "jammed"));
    let other = "other.lus --placement other.csv --hosts hosts.toml";
    site.expect(2, "Give --alarms", &format!("change --bundles bundles {other} --yes"));
    site.write("alarms.csv", &ALARMS.replace("high", "low"));
    site.ok(&format!("change --bundles bundles {plan} --alarms alarms.csv --yes"));
    eventually("it has its new severity", || (await_jam()["severity"] == "low").then_some(()));
    assert_eq!(await_jam()["since_tick"], tick);

    let process = site.spawn(&format!("console --dir {dir} --controls"));
    let console = Console::at(&process.line().unwrap());
    let metrics = console.get("/metrics").1;
    let line = "lockstep_alarm_start_timestamp_seconds{signal=\"jam\",severity=\"low\"} ";
    let start: f64 = metrics.split_once(line).unwrap().1.lines().next().unwrap().parse().unwrap();
    assert!((start - jam["since_ms"].as_f64().unwrap() / 1e3).abs() < 10.0, "{start} {jam}");
    let signals: Value = serde_json::from_str(&console.get("/v1/signals").1).unwrap();
    assert_eq!(signals["signals"][1]["alarm"], json!({"severity": "critical", "text": "Fire"}));

    let end = set("stuck false");
    eventually("it has ended", || standing().filter(Vec::is_empty));
    site.await_event(dir, "alarm_ended", &["Points <b>7</b> \"west\" are jammed"]);
    let events =
        site.events(dir).into_iter().filter(|it| it["kind"].as_str().unwrap().starts_with("alarm"));
    let mut ticks = Vec::from_iter(
        events.map(|it| (it["signals"][0].to_string(), it["tick"].as_u64().unwrap())),
    );
    ticks.sort();
    assert_eq!(Vec::from_iter(ticks.into_iter().map(|it| it.1)), [flash, flash + 1, tick, end]);
}
