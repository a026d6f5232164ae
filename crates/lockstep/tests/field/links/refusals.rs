//! What `plan` says of links and areas, and what it refuses.

use super::{DECLARED, FILES, LINKS, MODEL, PLACEMENT, SAFE, host, sandbox};
use serde_json::{Value, json};

const AREAS: &str = "--hosts hosts.toml";

#[track_caller]
fn assert_refused(files: &[(&str, &str)], options: &str, message: &str) {
    let site = sandbox();
    files.iter().for_each(|(name, text)| site.write(name, text));
    let stderr = site.stderr(2, &format!("plan {FILES} {DECLARED} {options}"));
    assert!(stderr.contains(message), "{stderr}");
}

#[test]
fn a_bad_link_is_refused_with_its_line_with_or_without_areas() {
    for areas in ["", AREAS] {
        for (row, message) in [
            ("busy_x,key_e", "links.csv:5: the model has no output `busy_x`"),
            ("busy_w,", "links.csv:5: column `input` is empty"),
            ("count_w,key_e", "links.csv:5: a link's ends must have the same type"),
            ("busy_w,key_e", "links.csv:5: `key_e` has no safe value"),
            (
                "busy_e,beyond_e",
                "links.csv:5: `beyond_e` has another source: the link from `busy_w` at links.csv:2",
            ),
            ("busy_w,is_heard_e", "links.csv:5: `is_heard_e` has another source"),
        ] {
            assert_refused(&[("links.csv", &format!("{LINKS}{row}\n"))], areas, message);
        }
        for option in ["--field beyond_*", "--no-field beyond_e"] {
            assert_refused(
                &[],
                &format!("{areas} {option}"),
                "links.csv:2: `beyond_e` has another source",
            );
        }
        assert_refused(
            &[],
            &format!("{areas} --max-age-ms 150"),
            "would fall to its safe value with no fault",
        );
    }
}

#[test]
fn a_cycle_of_links_needs_a_pre() {
    let cycle = MODEL.replace("= key_w", "= key_w or beyond_w").replace("= key_e", "= beyond_e");
    assert_refused(&[("model.lus", &cycle)], AREAS, "this link is on a cycle with no `pre`");
    let site = sandbox();
    site.write("model.lus", &cycle.replace("busy_e =", "busy_e = false -> pre"));
    site.ok(&format!("plan {FILES} {DECLARED} {AREAS} --max-age-ms 1000"));
}

#[test]
fn an_assertion_may_tie_neither_a_link_nor_two_areas() {
    let with = |assertion: &str| MODEL.replace("tel", &format!("assert {assertion};\ntel"));
    for areas in ["", AREAS] {
        let message = "links.csv:2: the `assert` at model.lus:15 ties `beyond_e` to `busy_w`";
        assert_refused(&[("model.lus", &with("true -> (pre busy_w => beyond_e)"))], areas, message);
    }
    let message = "ties `key_e` in area `east` to `key_w` in area `west`";
    assert_refused(&[("model.lus", &with("not (key_w and key_e)"))], AREAS, message);
    let site = sandbox();
    site.write("model.lus", &with("(key_w or count_w >= 0) and heard_e >= -1"));
    site.ok(&format!("plan {FILES} {DECLARED} {AREAS}"));
}

#[test]
fn each_wire_between_areas_is_listed() {
    let wired = MODEL.replace("= key_e", "= key_w").replace("if beyond_w", "if busy_e");
    let listed = "model.lus:12: `aspect_w` in area `west` reads `busy_e` in area `east`\n  model.lus:13: `busy_e` in area `east` reads `key_w`";
    assert_refused(&[("model.lus", &wired)], AREAS, listed);
}

#[test]
fn links_between_two_controllers_must_keep_step() {
    let model = MODEL.replace("(if key_w then 2 else 1)", "1");
    assert_refused(&[("model.lus", &model)], "", "no wire joins `count_w` to `busy_w`");
}

#[test]
fn so_must_links_that_a_change_of_their_readers_area_brings_to_one_controller() {
    let site = sandbox();
    site.write(
        "model.lus",
        "node main(key_1, key_2, in_1, in_2: bool) returns (out_1, out_2, go_1, go_2: bool);
         let out_1 = key_1; out_2 = key_2; go_1 = not in_1; go_2 = not in_2; tel",
    );
    site.write("links.csv", "output,input\nout_1,in_1\nout_2,in_2\n");
    site.write("safe.csv", "signal,value\nin_*,true\n");
    let place = |second: &str, controllers: &str| {
        let west = "key_1,west\nkey_2,west\nout_1,west\nout_2,west";
        let east = format!("in_1,east\ngo_1,east\nin_2,{second}\ngo_2,{second}");
        site.write("placement.csv", &format!("signal,controller\n{west}\n{east}\n"));
        let hosts = host(&site, "west", 1, "west") + &host(&site, "east", 2, controllers);
        site.write("hosts.toml", &hosts);
    };
    place("yard", "east yard");
    let files = format!("{FILES} {DECLARED} {AREAS}");
    site.ok(&format!("bundle {files} --out bundles"));
    place("east", "east");
    let change = format!("change {files} --bundles bundles --area east");
    site.expect(2, "no wire joins `out_2` to `out_1`", &change);
}

#[test]
fn every_host_and_controller_needs_an_area() {
    let site = sandbox();
    let (west, plan) = (host(&site, "west", 1, "west"), format!("plan {FILES} {DECLARED} {AREAS}"));
    site.write("hosts.toml", &format!("{west}[[host]]\nname = 'h2'\n"));
    site.expect(2, "host `h2` has no `area`", &plan);
    site.write("hosts.toml", &west);
    site.expect(2, "`east` is in no area", &plan);
}

#[test]
fn a_row_may_link_a_whole_array_and_a_file_may_come_from_a_spreadsheet() {
    let site = sandbox();
    site.write("model.lus", "node main(x, far: bool^2) returns (y: bool^2); let y = x; tel");
    site.write("safe.csv", "signal,value\nfar,true\n");
    site.write(
        "links.csv",
        "\u{feff}Links of the north\r\ninput;output;note\r\n far ;y;both ways\r\n;;\r\n",
    );
    let plan = site.ok(&format!("plan model.lus --controllers 1 {DECLARED} --field x"));
    assert!(plan.contains("far[0] from y[0]") && plan.contains("far[1] from y[1]"), "{plan}");
}

#[test]
fn plan_says_what_falls_while_an_area_is_down() {
    let site = sandbox();
    let plan = format!("plan {FILES} {DECLARED} {AREAS} --down west");
    let report: Value = serde_json::from_str(&site.ok(&format!("{plan} --json"))).unwrap();
    let [east, west] = [0, 1].map(|it| &report["areas"][it]);
    assert_eq!(
        (&east["down"], &east["falls"]),
        (&Value::Null, &json!({"lamps": [], "links": ["beyond_e", "heard_e"]}))
    );
    assert_eq!(west["falls"], json!({"lamps": ["aspect_w"], "links": []}));
    assert!(
        site.ok(&plan)
            .contains("no stream stalls\n  fallen to their safe values: 0 lamps and 2 links")
    );
}

#[test]
fn a_link_falls_two_ticks_before_the_lamp_that_reads_it_would() {
    let site = sandbox();
    let report = site.ok(&format!("plan {FILES} {DECLARED} {AREAS} --max-age-ms 1000 --json"));
    let east = &serde_json::from_str::<Value>(&report).unwrap()["areas"][0];
    let lamp = east["ages"].as_array().unwrap().iter().find(|it| it["stream"] == "aspect_e");
    let [lamp_ms, link_ms, limit_ms] =
        [&lamp.unwrap()["age_ms"], &east["links"][0]["age_ms"], &east["links"][0]["limit_ms"]]
            .map(|it| it.as_u64().unwrap());
    assert!(limit_ms + (lamp_ms - link_ms) <= 1000 - 40, "{east}");
}

#[test]
fn a_lamp_that_reads_a_link_through_a_pre_shortens_only_the_limit_of_the_links_own_tick() {
    let site = sandbox();
    let limits = || {
        let report = site.ok(&format!("plan {FILES} {DECLARED} {AREAS} --json"));
        let link = &serde_json::from_str::<Value>(&report).unwrap()["areas"][0]["links"][0];
        ["limit_ms", "same_tick_limit_ms"].map(|it| link[it].as_u64().unwrap())
    };
    assert!(limits().iter().all(|&it| it < 440), "{:?}", limits());
    site.write("model.lus", &MODEL.replace("if beyond_e", "if (true -> pre beyond_e)"));
    assert!(matches!(limits(), [500, ..440]), "{:?}", limits());
}

#[test]
fn a_loop_in_which_each_late_train_sends_a_train_back_is_refused() {
    let site = sandbox();
    let model = "node main(back, is_back: bool) returns (busy: bool); let busy = true -> pre (not is_back); tel";
    site.write("model.lus", model);
    site.write("safe.csv", "signal,value,valid\nback,true,is_back\n");
    site.write("links.csv", "output,input\nbusy,back\n");
    site.expect(2, "is_back", &format!("plan model.lus --controllers 1 {DECLARED}"));
}

#[test]
fn such_a_loop_through_two_areas_is_refused_at_a_change_too_unless_a_flag_has_no_trains() {
    let site = sandbox();
    let write = |[west, east]: [&str; 2]| {
        let model = MODEL
            .replace("key_w, beyond_w:", "key_w, beyond_w, is_up_w:")
            .replace("key_e, beyond_e:", "key_e, beyond_e, is_up_e:")
            .replace("busy_w = key_w", &format!("busy_w = key_w or (true -> pre ({west}))"))
            .replace("busy_e = key_e", &format!("busy_e = key_e or (true -> pre ({east}))"));
        site.write("model.lus", &model);
    };
    site.write("placement.csv", &format!("{PLACEMENT}is_up_w,west\nis_up_e,east\n"));
    let flags = "beyond_w,true,is_up_w\nbeyond_e,true,is_up_e\n";
    site.write("safe.csv", &SAFE.replace("beyond_*,true,\n", flags));
    let files = format!("{FILES} {DECLARED} --max-age-ms 2000");
    write(["not is_up_w", "not is_heard_e"]);
    site.ok(&format!("bundle {files} {AREAS} --out bundles"));
    // The second way back is the train itself, a tick later.
    for east in ["not is_up_e", "true -> pre beyond_e"] {
        write(["not is_up_w", east]);
        for command in [
            format!("plan {files}"),
            format!("plan {files} {AREAS}"),
            format!("run {files} --dir refused --ticks 1"),
            format!("change {FILES} {AREAS} --bundles bundles --area east"),
        ] {
            site.expect(2, "so the signals could flicker for good", &command);
        }
    }
}

#[test]
fn so_is_a_loop_that_a_new_flag_alone_closes() {
    let site = sandbox();
    let model = MODEL
        .replace("key_w, beyond_w:", "key_w, beyond_w, is_up_w:")
        .replace("busy_w = key_w", "busy_w = key_w or (true -> pre (not is_up_w))")
        .replace("busy_e = key_e", "busy_e = key_e or (true -> pre beyond_e)");
    site.write("model.lus", &model);
    site.write("placement.csv", &format!("{PLACEMENT}is_up_w,west\n"));
    site.write("flagged.csv", &format!("{SAFE}beyond_w,true,is_up_w\n"));
    let files = format!("{FILES} {DECLARED} --max-age-ms 2000");
    site.ok(&format!("bundle {files} {AREAS} --out bundles"));
    site.ok(&format!("run {files} --dir run --ticks 1"));
    let hosts = std::fs::read_to_string(site.path("hosts.toml")).unwrap();
    site.write("whole.toml", &hosts.replace("area =", "# area ="));
    for command in [
        format!("change {FILES} {AREAS} --bundles bundles --area west"),
        format!("run {FILES} --dir run --ticks 2"),
        format!("bundle {FILES} --hosts whole.toml --from run --out restored"),
    ] {
        site.expect(2, "could flicker for good", &format!("{command} --safe flagged.csv"));
    }
}

#[test]
fn links_that_a_declared_network_cannot_carry_are_refused() {
    let site = sandbox();
    let model = "node main(key: int; heard: int^100) returns (said: int^100; first: int);
      let said = key^100; first = heard[0]; tel";
    site.write("placement.csv", "signal,controller\nkey,west\nsaid,west\nheard,east\nfirst,east\n");
    site.write("links.csv", "output,input\nsaid,heard\n");
    let hosts = [("west", 1), ("east", 2)].map(|(name, at)| host(&site, name, at, name));
    site.write("hosts.toml", &(hosts.join("mbit_s = 5\n") + "mbit_s = 5\n"));
    let plan = format!("plan {FILES} {DECLARED} {AREAS}");
    site.write("model.lus", model);
    site.write("safe.csv", "signal,value\nheard,0\n");
    site.expect(2, "has 5 Mbit/s, but its links need", &plan);
    site.write("model.lus", &model.replace("int", "bool"));
    site.write("safe.csv", "signal,value\nheard,true\n");
    site.ok(&plan);
}

#[test]
fn a_lamps_planned_age_counts_the_last_link_of_its_trunk_whichever_area_has_changed() {
    let site = sandbox();
    let write = |hops: usize| {
        let names = Vec::from_iter((0..=hops).map(|it| format!("w{it}"))).join(", ");
        let wires = String::from_iter((1..=hops).map(|it| format!("w{it} = not w{};", it - 1)));
        let model = format!(
            "node main(track, beyond, far: bool) returns (occupied, route, green: bool); var {names}: bool;
             let occupied = track; w0 = track; {wires} route = w{hops}; green = not beyond; tel"
        );
        site.write("model.lus", &model);
        let line = String::from_iter((0..=hops).map(|it| format!("w{it},d{it}\n")));
        let ends = "track,west\noccupied,west\nroute,west\nbeyond,east\nfar,east\ngreen,east\n";
        site.write("placement.csv", &format!("signal,controller\n{ends}{line}"));
        let west = String::from_iter((0..=hops).map(|it| format!("d{it} "))) + "west";
        site.write(
            "hosts.toml",
            &(host(&site, "west", 1, &west) + &host(&site, "east", 2, "east")),
        );
    };
    site.write("safe.csv", "signal,value\nbeyond,true\nfar,true\ngreen,false\n");
    site.write("links.csv", "output,input\noccupied,beyond\nroute,far\n");
    let files = format!("{FILES} {DECLARED} {AREAS} --no-shadows --max-age-ms 1000");
    let bundle = |options: &str| site.ok(&format!("bundle {files} {options}"));
    let green_ms = |out: &str| {
        let east = deploy::Cluster::read(&site.path(&format!("{out}/client/areas/east"))).unwrap();
        east.settings.ages_ms[0]
    };
    write(0);
    bundle("--out short");
    write(10);
    bundle("--out long");
    // Each hop takes up to a tick.
    assert!(green_ms("long") >= green_ms("short") + 200);
    std::fs::remove_dir_all(site.path("short/areas/west")).unwrap();
    site.expect(2, "Change that area first", &format!("bundle {files} --area west --out short"));
    let renew_east = || {
        std::fs::remove_dir_all(site.path("short/areas/east")).unwrap();
        bundle("--area east --out short");
        assert_eq!(green_ms("short"), green_ms("long"));
    };
    renew_east();
    bundle("--area west --out short");
    renew_east();
}
