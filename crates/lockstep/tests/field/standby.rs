//! Inputs and outputs follow the instance that leads.

use crate::support::{Sandbox, eventually, signal};
use crate::{CLEAR, DECLARED, Field, RUN, is_live, is_safe, sandbox};
use field::{Driver, Instance};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

#[test]
fn a_driver_and_set_both_follow_a_takeover() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --standby --no-restart"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    let mut lines = field.until(is_live("Green"));
    site.signal("hut", Signal::KILL);
    site.signal("post", Signal::KILL);
    site.await_more("run", 20);
    field.scan(r#"{"track": true}"#);
    lines.extend(field.until(is_live("Red")));
    field.scan(CLEAR);
    lines.extend(field.until(is_live("Green")));
    let tick: u64 = site.ok("set --dir run key true").trim().parse().unwrap();
    lines.extend(field.until(is_live("Red")));
    assert!(lines.last().unwrap()["tick"].as_u64().unwrap() >= tick);
    let ticks = Vec::from_iter(lines.iter().filter_map(|line| line["tick"].as_u64()));
    assert!(ticks.is_sorted_by(|a, b| a < b));
    site.ok("verify --dir run");
}

#[test]
fn each_host_has_its_driver_and_only_the_leaders_gets_values() {
    let site = sandbox("");
    let host = |name: &str, number: u8, more: &str| {
        let address = format!("{}.{number}", site.subnet());
        format!("[[host]]\nname = '{name}'\naddress = '{address}'\n{more}\n")
    };
    let hosts = [
        host("main", 1, "controllers = ['hut', 'post']\nstandby = 'spare'"),
        host("spare", 2, "controllers = []"),
        host("third", 3, "controllers = []"),
    ];
    site.write("hosts.toml", &hosts.concat());
    site.ok(&format!(
        "bundle model.lus --placement placement.csv --hosts hosts.toml --out b {DECLARED}"
    ));
    let [main, _spare, _third] =
        ["main", "spare", "third"].map(|name| site.spawn(&format!("host b/hosts/{name}")));
    site.ok("begin --bundles b");
    // The standbys would take over if their driver came first.
    let start =
        |host| Field::start_in(&site, &format!("b/hosts/{host}/data"), "aspect --lamps west");
    let home = start("main");
    home.scan(CLEAR);
    eventually("the homes lead", || {
        site.output("switch --dir b/client --host spare");
        let nodes = ["hut", "post"].map(|name| site.node("b/client", name));
        nodes.iter().all(|it| it.as_ref().is_some_and(|it| it["host"] == "main")).then_some(())
    });
    let green = home.until(is_live("Green")).pop().unwrap();
    let spare = start("spare");
    spare.scan(r#"{"track": true, "train.speed": 0, "train.place": 0}"#);
    let first = spare.until(|_| true).remove(0);
    assert_eq!(first, json!({"event": "stale", "stream": "aspect", "standby": true}));

    drop(main);
    // A lamp that has already fallen, as on a busy machine, is not given its safe value again.
    let parting = home.until(|line| line["standby"] == true);
    let left = parting.iter().rfind(|line| line.get("value").is_some());
    assert!(left.is_some_and(is_safe), "the lamp is left at {left:?}");
    let red = spare.until(is_live("Red")).pop().unwrap();
    assert!(red["tick"].as_u64() > green["tick"].as_u64());
    spare.scan(CLEAR);
    spare.until(is_live("Green"));
    site.ok("set --dir b/client key true");
    spare.until(is_live("Red"));
    site.ok("verify --dir b/client");
}

#[test]
fn an_instance_without_its_driver_is_named_is_not_switched_to_and_gives_way() {
    let site = sandbox("track,true\ntrain,0\n");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --standby"));
    let start = |instance: &str| {
        let field = Field::start(&site, &format!("--instance {instance}"));
        field.scan(CLEAR);
        field
    };
    let (home, lamps) = (start("home"), Field::start(&site, "aspect"));
    let await_hut = |at_home: bool, is_ready: bool| {
        eventually("the instances are as expected", || {
            let [leader, other] = ["hut", "hut+standby"].map(|it| site.node("run", it));
            // A busy machine may have caused a takeover.
            if at_home && leader.as_ref()?["at_home"] == false {
                site.output("switch --dir run hut");
            }
            (leader?["at_home"] == at_home && other?["ready"] == is_ready).then_some(())
        })
    };
    await_hut(true, false);
    eventually("status names it", || {
        let status = site.ok("status --dir run");
        status.contains("no driver gives hut+standby a reading of 3 inputs").then_some(())
    });
    site.expect(1, "lacks a driver that the leader has", "switch --dir run hut");

    let spare = start("standby");
    await_hut(true, true);
    drop(home);
    await_hut(false, false);
    site.await_more("run", 20);
    assert_eq!(site.status().unwrap()["substituted"], json!([]));

    lamps.until(is_live("Green"));
    let count = |name: &str| site.status().unwrap()[name].as_u64().unwrap();
    let [substitutes, falls] = ["substitutes", "lamp_falls"].map(count);
    drop(spare);
    eventually("substitutes are counted", || (count("substitutes") > substitutes).then_some(()));
    site.order("run", deploy::api::Action::Pause, "med-0");
    site.order("run", deploy::api::Action::Pause, "med-1");
    eventually("the fall is counted", || (count("lamp_falls") > falls).then_some(()));
}

#[test]
fn a_controller_that_has_only_lamps_gives_way_too_when_their_driver_dies() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --standby"));
    let (sensors, home) =
        (Field::start(&site, ""), Field::start(&site, "--instance home aspect --lamps west"));
    sensors.scan(CLEAR);
    home.until(is_live("Green"));
    eventually("status names the standby", || {
        let status = site.ok("status --dir run");
        status.contains("no driver serves 1 lamp of post+standby").then_some(())
    });
    site.expect(1, "lacks a driver that the leader has", "switch --dir run post");
    let spare = Field::start(&site, "--instance standby aspect --lamps west");
    drop(home);
    spare.until(is_live("Green"));
}

/// Moves the lead from the home's program, with these `options`, to whatever `spare` starts. Gives the
/// line with which the home's leaves its lamp.
fn parting<T>(options: &str, spare: impl FnOnce(&Sandbox) -> T) -> Value {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --standby --max-age-ms 4000"));
    let sensors = Field::start(&site, "");
    let lamp = Field::start(&site, &format!("--instance home aspect {options}"));
    sensors.scan(CLEAR);
    lamp.until(is_live("Green"));
    let _spare = spare(&site);
    eventually("it switches", || {
        site.output("switch --dir run post").status.success().then_some(())
    });
    lamp.until(|line| line["standby"] == true).pop().unwrap()
}

fn spare(options: &str) -> impl FnOnce(&Sandbox) -> Field {
    move |site| Field::start(site, &format!("--instance standby aspect {options}"))
}

#[test]
fn a_green_is_not_left_to_a_program_of_other_lamps() {
    assert!(is_safe(&parting("--lamps west", spare("--lamps panel"))), "the lamp is left green");
}

#[test]
fn a_program_beside_one_instance_must_say_whether_it_drives_lamps() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --standby"));
    for instance in ["home", "standby"] {
        let unnamed = Field::start(&site, &format!("--instance {instance} aspect"));
        unnamed.process.expect(2, "give the same `--lamps NAME` on both hosts, or `--no-lamps`");
    }
    let mut driver = Driver::open_instance(&site.path("run"), Some(Instance::Home)).unwrap();
    let aspect = driver.listen("aspect").unwrap();
    assert!(matches!(driver.sample(), Err(field::Error::Unwired(_))));
    driver.wire(aspect, "west").unwrap();
    driver.sample().unwrap();
}

#[test]
fn a_green_is_not_left_to_a_program_that_only_listens() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --standby --no-restart"));
    let sensors = Field::start(&site, "");
    let lamp = Field::start(&site, "--instance home aspect --lamps west");
    let listener = spare("--no-lamps")(&site);
    sensors.scan(CLEAR);
    lamp.until(is_live("Green"));
    eventually("status names the standby", || {
        site.ok("status --dir run")
            .contains("no driver serves 1 lamp of post+standby")
            .then_some(())
    });
    site.signal("post", Signal::KILL);
    listener.until(is_live("Green"));
    let parting = lamp.until(|line| line["standby"] == true);
    assert!(parting.iter().rfind(|line| line.get("value").is_some()).is_some_and(is_safe));
}

#[test]
fn lamps_are_left_to_a_program_on_a_socket_only_once_it_has_read_everything() {
    for reads_all in [false, true] {
        let spare = |site: &Sandbox| {
            let (reader, writer) = UnixStream::pair().unwrap();
            // One that read nothing would soon count as dead, and lose its host the lead.
            let left_unread = if reads_all { 0 } else { 1_000 };
            std::thread::spawn(move || {
                for _ in 0..12_000 {
                    let waiting = rustix::io::ioctl_fionread(&reader).unwrap();
                    let mut taken = (&reader).take(waiting.saturating_sub(left_unread));
                    std::io::copy(&mut taken, &mut std::io::sink()).unwrap();
                    std::thread::sleep(Duration::from_millis(5));
                }
            });
            let mut field = site.command("field --dir run --instance standby aspect --lamps west");
            field.stdin(Stdio::piped()).stdout(OwnedFd::from(writer)).spawn().unwrap()
        };
        assert_eq!(is_safe(&parting("--lamps west", spare)), !reads_all);
    }
}

#[test]
fn a_green_is_not_left_to_a_program_of_the_same_lamps_that_does_not_read_its_pipe() {
    let unread = |site: &Sandbox| {
        let (mut reader, writer) = std::io::pipe().unwrap();
        // This gets through no line in time. A program that took nothing at all would be given no lead.
        std::thread::spawn(move || {
            while std::io::Read::read_exact(&mut reader, &mut [0]).is_ok() {
                std::thread::sleep(std::time::Duration::from_millis(500));
            }
        });
        let mut field = site.command("field --dir run --instance standby aspect --lamps west");
        // It ends with its stdin.
        field.stdin(Stdio::piped()).stdout(writer).spawn().unwrap()
    };
    assert!(is_safe(&parting("--lamps west", unread)), "the lamp is left green");
}

#[test]
fn a_program_of_the_same_lamps_takes_them_over_as_they_are() {
    let line = parting("--lamps west", spare("--lamps west"));
    assert_eq!(line, json!({"event": "stale", "stream": "aspect", "standby": true}));
}

#[test]
fn a_new_leader_says_safe_again_once_the_old_ones_last_green_is_too_old() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --standby --no-restart --max-age-ms 4000"));
    let sensors = Field::start(&site, "");
    sensors.scan(CLEAR);
    let lamps = ["standby", "home"]
        .map(|it| Field::start(&site, &format!("aspect --instance {it} --lamps {it}")));
    site.await_saved(20);
    lamps.iter().for_each(|it| drop(it.until(|_| true)));
    let change = || {
        site.ok("change model.lus --placement placement.csv --dir run --yes");
        site.await_more("run", 50);
    };
    change();
    // So the next takeover has an epoch that the standby's driver has seen in another plan.
    for target in ["post", "--home"] {
        eventually("it switches", || {
            site.output(&format!("switch --dir run {target}")).status.success().then_some(())
        });
        site.await_more("run", 20);
    }
    change();
    // The stream stalls, so the next leader has no value. It first says so after half the limit.
    let last_greens = field::since_boot() + Duration::from_millis(3_500);
    drop(sensors);
    std::thread::sleep(Duration::from_millis(300));
    let leader =
        eventually("one leads", || site.node("run", "post").filter(|it| it["pid"].is_u64()));
    signal(leader["pid"].as_u64().unwrap() as u32, Signal::KILL);
    lamps[usize::from(leader["at_home"] == false)].until(|line| {
        is_safe(line) && line["standby"] != true && field::since_boot() > last_greens
    });
}
