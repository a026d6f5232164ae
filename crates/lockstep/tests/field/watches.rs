//! A track that nobody can be shown to have watched counts as occupied, once.

use crate::sensors::Sensors;
use crate::support::{Sandbox, eventually, is_alive, signal};
use crate::{DECLARED, Field, MODEL, RUN, is_live, sandbox, tracks};
use rustix::process::Signal;
use serde_json::Value;
use std::time::{Duration, Instant};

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

#[test]
fn a_silence_while_the_run_is_stopped_is_held_for_its_resume() {
    let (site, start) = (sandbox("track,true\ntrain,0\n"), format!("{RUN} {DECLARED}"));
    let run = site.spawn(&start);
    let (sensors, lamps) = (Sensors::start(&site, "*"), Field::start(&site, "aspect"));
    lamps.until(is_live("Green"));
    site.ok("stop --dir run");
    run.expect(0, "");
    let export = "export --dir run --inputs --substitutes track";
    let before = site.ok(export);
    sensors.fall_silent(10 * field::LEASE);

    let _run = site.spawn(&start);
    site.await_more("run", 20);
    let is_latched = || site.ok(export)[before.len()..].contains("true,true");
    eventually("the safe value is latched", || is_latched().then_some(()));
}

#[test]
fn a_change_substitutes_nothing_for_an_input_that_it_wires_and_once_for_one_that_it_renames() {
    let site = sandbox("key,true\ntrack,true\ntrain,0\n");
    let _run = site.spawn(&format!("{RUN} {DECLARED} --no-field key"));
    let sensors =
        ["track", "train", "key", "circuit"].map(|it| Sensors::start_in(&site, "run", it));
    Field::start(&site, "aspect").until(is_live("Green"));
    for name in ["placement.csv", "safe.csv"] {
        let text = std::fs::read_to_string(site.path(name)).unwrap();
        site.write(name, &text.replace("track", "circuit"));
    }
    site.write("model.lus", &MODEL.replace("track", "circuit"));
    site.write("carry.csv", "signal,from\ncircuit,track\n");
    let first = site.ok(
        "change --dir run model.lus --placement placement.csv --carry carry.csv --safe safe.csv \
         --no-field track --field circuit --field key --yes",
    );
    site.await_more("run", 20);
    let [circuit, key] = ["circuit", "key"]
        .map(|it| site.ok(&format!("export --dir run --inputs --substitutes {it} --from {first}")));
    let longest = sensors.map(Sensors::end).into_iter().max().unwrap();
    assert!(circuit.lines().nth(1).unwrap().ends_with(",true,true"), "{circuit}");
    let is_exact = !key.contains("true") && circuit.matches(",true,").count() == 1;
    assert!(is_exact || longest > field::LEASE, "{longest:?}: {circuit}{key}");
}

/// Returns soon after a controller has had a whole trigger. It sleeps once in each, and at no other time.
fn await_trigger(pid: u32) {
    let sleeps = || {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse::<u64>().unwrap()
    };
    let before = sleeps();
    while sleeps() < before + 2 {
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_train_that_is_told_of_just_after_a_resume_is_latched() {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, "['hut']\nstandby = 'h2'");
    let [_home, standby] = ["h4", "h2"].map(|host| tracks::drivers(&site, host));
    site.await_more("b/client", 20);
    let (began, stop) = (Instant::now(), || site.output("stop --dir b/client"));
    let outcome = stop();
    if !outcome.status.success() {
        // It gives up on a host that is this slow.
        assert!(began.elapsed() > Duration::from_secs(3), "{outcome:?}");
        eventually("the hosts have ended", || {
            stop();
            hosts.iter().all(|it| !is_alive(it.pid())).then_some(())
        });
    }
    hosts.into_iter().for_each(|host| _ = host.expect(0, ""));

    let _hosts = tracks::spawn_hosts(&site);
    let (before, pid) = eventually("both instances are up", || {
        let Some(status) = site.status_of("b/client").filter(|it| it["state"] == "healthy") else {
            // Either instance may have won the start.
            site.output("switch --dir b/client --home");
            return None;
        };
        let is_hut = |it: &&Value| it["name"] == "hut" || it["name"] == "hut+standby";
        let node = status["nodes"].as_array()?.iter().filter(is_hut).find(|it| it["host"] == "h2");
        Some((site.saved("b/client")?, node?["pid"].as_u64()? as u32))
    });
    standby[0].see_train();
    await_trigger(pid);
    signal(pid, Signal::STOP);
    eventually("the train is latched", || {
        (tracks::occupied_since(&site, before as usize)[0] > 0).then_some(())
    });
}

#[test]
fn sensors_that_disagree_and_trains_beyond_the_cap_are_events() {
    let site = Sandbox::new();
    let _hosts = tracks::start(&site, "['hut']\nstandby = 'h2'");
    let [home, _standby] = ["h4", "h2"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["post"]);
    for _ in 0..10 {
        home[0].see_train();
        home[0].fall_silent(Duration::ZERO);
    }
    for text in ["the two sensors of busy disagreed", "over 8 trains were waiting on busy"] {
        eventually(text, || site.ok("events --dir b/client").contains(text).then_some(()));
    }
    site.order("b/client", deploy::api::Action::Resume, "post");
    eventually("eight are latched", || (tracks::pulses_since(&site, before)[0] >= 8).then_some(()));
}

#[test]
fn status_names_the_input_for_which_the_rest_of_its_scan_waits_and_a_driver_of_its_own_ends_that() {
    let site = Sandbox::new();
    let model =
        "node main(a: bool; b: int) returns (x: bool; y: int); let x = not a; y = b + 1; tel";
    site.write("model.lus", model);
    site.write("placement.csv", "signal,controller\na,c\nb,c\nx,c\ny,c\n");
    site.write("safe.csv", "signal,value\na,true\n");
    let _run =
        site.spawn("run model.lus --placement placement.csv --field * --safe safe.csv --dir run");
    let ticks =
        || site.output("export --dir run x").stdout.iter().filter(|&&it| it == b'\n').count();
    eventually("`a` runs on alone", || (ticks() > 500).then_some(()));

    let both = Sensors::start(&site, "*");
    eventually("`status` names `b`", || {
        let said = String::from_utf8(site.output("status --dir run").stdout).unwrap();
        said.starts_with("b is making up the ticks").then_some(())
    });
    both.end();
    let (_apart, before) = (["a", "b"].map(|input| Sensors::start(&site, input)), ticks());
    eventually("`x` moves again", || (ticks() > before + 20).then_some(()));
    assert!(site.ok("export --dir run y").lines().count() < before, "it has waited all the same");
}

#[test]
fn changes_amid_a_stream_of_trains_latch_each_once_with_a_recorder_down() {
    let site = Sandbox::new();
    let [_h1, _h2, h3, _h4] = tracks::start(&site, "['hut']");
    let [busy, _quiet] = tracks::drivers(&site, "h4");
    let (first, mut passed) = (tracks::await_clear(&site), 0);
    drop(h3);
    for _ in 0..2 {
        let change = site.spawn(&format!("change --bundles b {} --yes", tracks::PLAN));
        while is_alive(change.pid()) {
            busy.see_train();
            std::thread::sleep(field::LEASE);
            busy.fall_silent(Duration::ZERO);
            passed += 1;
        }
        change.expect(0, "");
    }
    site.await_more("b/client", 50);
    let ([latched, _], longest) = (tracks::pulses_since(&site, first), busy.end());
    assert!(latched <= passed || longest > field::LEASE, "{latched} of {passed}");
    if latched < passed && longest <= field::LEASE {
        // `events` exits with 1 for the host that is down.
        eventually("the trains that are missing were beyond the cap", || {
            let events = String::from_utf8(site.output("events --dir b/client").stdout).unwrap();
            events.contains("trains were waiting on busy").then_some(())
        });
    }
}

#[test]
fn a_negative_zero_is_a_train_if_the_safe_value_is_zero() {
    let site = Sandbox::new();
    site.write("model.lus", "node main(volts: real) returns (x: bool); let x = volts > 0.0; tel");
    site.write("safe.csv", "signal,value\nvolts,0.0\n");
    let _run = site.spawn("run model.lus --controllers 1 --field volts --safe safe.csv --dir run");
    let mut driver = eventually("it starts", || field::Driver::open(&site.path("run")).ok());
    let input = driver.input("volts").unwrap();
    for volts in [5.0f64, -0.0, 5.0, 0.0, -0.0, 5.0] {
        let mut scan = field::Scan::begin();
        scan.set(input, volts.to_bits());
        driver.write(&scan).unwrap();
    }
    let [catalogue, _] = driver.catalogues();
    let (port, shape) = (&catalogue.ports[0], catalogue.ports[0].shape());
    let mut cells = cells::DriverSide::open(&port.path, &shape.layout(), catalogue.run).unwrap();
    assert_eq!(protocol::field::latest_points(shape, &mut cells)[0].unwrap().watch.count, 2);
}

#[test]
fn a_host_refuses_a_plan_in_which_a_leader_could_not_hear_its_standbys_drivers() {
    let site = Sandbox::new();
    drop(tracks::start(&site, "['hut']\nstandby = 'h2'"));
    let mut bundle =
        deploy::HostBundle::open(&site.path("b/hosts/h4"), &site.path("b/hosts/h4/data")).unwrap();
    bundle.check_report_cells().unwrap();
    for member in &mut bundle.share.members {
        if let deploy::share::Job::Controller { image, .. } = &mut member.job {
            let other = image.other_node();
            image.layout.outgoing.retain(|cell| cell.peer != other);
        }
    }
    assert!(bundle.check_report_cells().unwrap_err().to_string().contains("bundle --from"));
}

#[test]
fn a_wiped_host_whose_bundle_has_such_a_plan_fetches_a_later_one() {
    let site = Sandbox::new();
    let [first, second, third, fourth] = tracks::start(&site, "['hut']\nstandby = 'h2'");
    site.await_more("b/client", 10);
    drop(fourth);
    std::fs::rename(site.path("b/hosts/h4/data"), site.path("data")).unwrap();
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.current_dir(site.path("."))
            .args(["-a", "b/hosts/h4", "old"])
            .status()
            .unwrap()
            .success()
    );
    let mut bundle = deploy::HostBundle::open(&site.path("old"), &site.path("wiped")).unwrap();
    for member in &mut bundle.share.members {
        if let deploy::share::Job::Controller { image, .. } = &mut member.job {
            let other = image.other_node();
            image.layout.outgoing.retain(|cell| cell.peer != other);
        }
    }
    bundle.share.write(&site.path("old")).unwrap();
    site.list_files_anew("old");
    site.expect(2, "bundle --from", "host old --data wiped");

    let fourth = site.spawn("host b/hosts/h4 --data data");
    site.await_more("b/client", 10);
    site.ok(&format!("change --bundles b {} --yes", tracks::PLAN));
    drop(fourth);
    let fourth = site.spawn("host old --data wiped");
    eventually("it has the later plan", || {
        site.pid("b/client", "hut").and(site.pid("b/client", "hut+standby"))
    });
    drop([first, second, third, fourth]);
}
