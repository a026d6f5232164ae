//! Nothing that happens in another area gives a link another source.

use super::areas::{EAST, WEST, start, start_host};
use super::{
    DECLARED, FILES, LINKS, MODEL, PLACEMENT, SAFE, await_value, heard, host, link_states, sandbox,
};
use crate::support::{Background, Sandbox, eventually};

fn change(area: &str) -> String {
    format!("{} {DECLARED}", super::areas::change(area))
}

/// Adds two links from `west` to `east`: the first is always true, and `wrong_e` shows if its input is not.
fn write_pair(
    site: &Sandbox,
    [up, down]: [&str; 2],
    [reads_up, reads_down]: [&str; 2],
    place_of_down: &str,
) {
    let never = if place_of_down == "west" { "key_w" } else { "false" };
    let model = MODEL
        .replace("count_w: int;", "count_w: int; one, two, three, wrong_e: bool;")
        .replace("heard_e: int;", "heard_e: int; first, second: bool;")
        .replace(
            "let\n",
            &format!("let\n{up} = not key_w; {down} = {never}; wrong_e = not {reads_up};\n"),
        );
    let unused = ["one", "two", "three"].into_iter().find(|it| ![up, down].contains(it)).unwrap();
    site.write("model.lus", &model.replace(&format!("{unused}, "), ""));
    site.write(
        "placement.csv",
        &format!(
            "{PLACEMENT}{up},west\n{down},{place_of_down}\nfirst,east\nsecond,east\nwrong_e,east\n"
        ),
    );
    site.write("links.csv", &format!("{LINKS}{up},{reads_up}\n{down},{reads_down}\n"));
    site.write("safe.csv", &format!("{SAFE}first,true,\nsecond,true,\n"));
}

/// The two added links are `east`'s second and fourth.
fn await_pair(site: &Sandbox, state: &str) {
    let has_both = |it: &_| link_states(it) == ["live", state, "live", state];
    eventually(&format!("both links are {state}"), || site.status_of(EAST).filter(has_both));
    site.await_more(EAST, 25);
    assert!(!site.ok(&format!("export --dir {EAST} wrong_e")).contains("true"));
}

#[test]
fn links_whose_outputs_trade_names_are_down_until_both_areas_have_changed_in_either_order() {
    let site = sandbox();
    write_pair(&site, ["one", "two"], ["first", "second"], "west");
    let _hosts = start(&site, 1_500);
    write_pair(&site, ["two", "one"], ["second", "first"], "west");
    for area in ["west", "east"] {
        site.expect(2, "`one` to `first`", &change(area));
    }
    for (outputs, areas) in [(["two", "one"], ["west", "east"]), (["one", "two"], ["east", "west"])]
    {
        write_pair(&site, outputs, ["first", "second"], "west");
        for (area, state) in areas.into_iter().zip(["fallen", "live"]) {
            site.ok(&change(area));
            await_pair(&site, state);
        }
    }
}

#[test]
fn a_link_does_not_follow_its_outputs_name_to_another_area() {
    let site = sandbox();
    let areas = [("west", 1), ("east", 2), ("north", 3)];
    site.write(
        "hosts.toml",
        &String::from_iter(areas.map(|(name, at)| host(&site, name, at, name))),
    );
    write_pair(&site, ["one", "two"], ["first", "second"], "north");
    site.ok(&format!(
        "bundle {FILES} {DECLARED} --max-age-ms 1500 --hosts hosts.toml --out bundles"
    ));
    let _hosts = areas.map(|(name, at)| start_host(&site, name, at));
    site.ok("begin --bundles bundles");
    await_pair(&site, "live");
    write_pair(&site, ["three", "one"], ["second", "first"], "north");
    ["north", "west"].into_iter().for_each(|area| _ = site.ok(&change(area)));
    await_pair(&site, "fallen");
}

#[test]
fn the_old_machines_of_a_restored_area_feed_no_link_even_after_its_reader_has_restarted() {
    let site = sandbox();
    let [mut west, east] = start(&site, 1_500);
    site.ok(&format!("backup --dir {WEST} --out backup"));
    site.ok(&format!("stop --dir {WEST}"));
    west.exit_code();
    await_value(&site, EAST, "aspect_e", "Red");
    std::fs::rename(site.path("bundles/areas/west"), site.path("old")).unwrap();
    site.write("hosts.toml", &(host(&site, "west", 3, "west") + &host(&site, "east", 2, "east")));
    site.ok(&format!("bundle {FILES} --hosts hosts.toml --out bundles --from backup --area west"));
    let restored = start_host(&site, "west", 3);
    site.ok("begin --bundles bundles");
    await_value(&site, EAST, "aspect_e", "Green");
    drop(restored);
    await_value(&site, EAST, "aspect_e", "Red");

    drop(east);
    let _hosts = [start_host(&site, "east", 2), site.spawn("host old/hosts/h1")];
    site.await_more(EAST, 1);
    let before = heard(&site, EAST);
    site.await_more("old/client", 50);
    let has_alarm = |it: &serde_json::Value| it["alarms"].to_string().contains("abandoned_area");
    eventually("the reader raises an alarm", || site.status_of(EAST).filter(has_alarm));
    site.await_more(EAST, 50);
    assert_eq!(heard(&site, EAST), before);
}

#[test]
fn the_railways_secret_of_the_last_release_gains_a_root_and_still_links_its_areas() {
    let site = sandbox();
    let _hosts = start(&site, 1_500);
    let read = || {
        serde_json::from_slice::<serde_json::Value>(
            &std::fs::read(site.path("bundles/root.json")).unwrap(),
        )
        .unwrap()
    };
    let secret = read()["authority"]["link_secret"].clone();
    site.write("bundles/links.json", &secret.to_string());
    std::fs::remove_file(site.path("bundles/root.json")).unwrap();
    site.ok(&change("east"));
    let kept = std::fs::read_to_string(site.path("bundles/links.json")).unwrap();
    assert_eq!(kept, secret.to_string(), "the last release can still read it");
    assert_eq!(read()["authority"]["link_secret"], secret);
    site.await_more(EAST, 100);
    await_value(&site, EAST, "aspect_e", "Green");
}

#[test]
fn a_link_whose_meaning_is_inverted_at_both_ends_is_down_between_the_changes_or_else_refused() {
    let site = sandbox();
    write_pair(&site, ["one", "two"], ["first", "second"], "west");
    let _hosts = start(&site, 1_500);
    let read = |file| std::fs::read_to_string(site.path(file)).unwrap();
    let (model, links) = (read("model.lus"), read("links.csv"));
    // The second shows only after many ticks, and the third has another sense only for some readers.
    for [output, reader] in [
        ["busy_w = not key_w", "if not beyond_e then"],
        ["busy_w = key_w xor (count_w > 1000)", "if beyond_e xor (heard_e > 1000) then"],
        ["busy_w = key_w or beyond_w", "if beyond_e or key_e then"],
    ] {
        let edited = model.replace("busy_w = key_w", output).replace("if beyond_e then", reader);
        site.write("model.lus", &edited);
        for area in ["west", "east"] {
            site.expect(2, "links.csv:2: `busy_w` to `beyond_e`", &change(area));
            site.expect(2, "--same-meaning busy_w", &(change(area) + " --same-meaning count_w"));
        }
    }
    site.ok(&format!("backup --dir {WEST} --out copy"));
    let restore = format!(
        "bundle {FILES} {DECLARED} --hosts hosts.toml --area west --from copy --out bundles"
    );
    let inverted = model.replace("not key_w", "key_w").replace("not first", "first");
    for (version, text, areas) in [(1, &inverted, ["west", "east"]), (2, &model, ["east", "west"])]
    {
        site.write("model.lus", text);
        let links = links.replace("output,input", "output,input,version");
        let raised = |links: String, it| links.replace(it, &format!("{it},{version}"));
        let (stale, links) =
            (read("links.csv"), ["first", "second"].into_iter().fold(links, raised));
        for (area, state) in areas.into_iter().zip(["fallen", "live"]) {
            site.write("links.csv", &links);
            site.ok(&change(area));
            if state == "fallen" {
                site.write("links.csv", &stale);
                site.expect(2, "`one` to `first`", &change(area));
            }
            let has_both = |it: &_| link_states(it) == ["live", state, "live", state];
            eventually(&format!("both links are {state}"), || {
                site.status_of(EAST).filter(has_both)
            });
        }
        if version == 1 {
            site.write("model.lus", &model);
            site.expect(2, "`one` to `first`", &restore);
        }
    }
    assert!(site.ok(&format!("events --dir {EAST}")).contains("in area west, version 2"));
    site.write("links.csv", "output,input,version\nbusy_w,beyond_e,two\n");
    site.expect(2, "links.csv:2: a version is a whole number", &change("east"));
}

#[test]
fn an_edit_that_the_outputs_area_has_taken_long_ago_does_not_hold_up_its_reader() {
    let site = sandbox();
    let _hosts = start(&site, 1_500);
    let model = MODEL.replace("busy_w = key_w", "busy_w = key_w or beyond_w");
    site.write("model.lus", &model);
    site.ok(&(change("west") + " --same-meaning busy_*"));
    site.write("model.lus", &model.replace("if beyond_e then", "if key_e then"));
    site.ok(&change("east"));
}

#[test]
fn an_inverted_link_is_refused_behind_a_relaying_area_and_behind_many_delays() {
    let site = sandbox();
    let model = |not: &str, read: &str| {
        format!(
            "node main(track, passing, beyond: bool) returns (occupied, passed, green: bool);
             let occupied = {not} track; passed = passing; green = {}; tel",
            read.replace("CLEAR", &format!("(not ({not} beyond))"))
        )
    };
    let places = "track,west\noccupied,west\npassing,mid\npassed,mid\nbeyond,east\ngreen,east\n";
    site.write("placement.csv", &format!("signal,controller\n{places}"));
    site.write("safe.csv", "signal,value\npassing,true\nbeyond,true\n");
    let links = "output,input\noccupied,passing\npassed,beyond\n";
    site.write("links.csv", links);
    let areas = [("west", 1), ("mid", 2), ("east", 3)];
    site.write("hosts.toml", &areas.map(|(name, at)| host(&site, name, at, name)).concat());
    let delayed = "false -> pre (false -> pre (false -> pre (false -> pre CLEAR)))";
    for read in ["CLEAR", delayed] {
        let _ = std::fs::remove_dir_all(site.path("bundles"));
        site.write("model.lus", &model("", read));
        site.ok(&format!(
            "bundle {FILES} {DECLARED} --max-age-ms 2000 --hosts hosts.toml --out bundles"
        ));
        let _hosts = areas.map(|(name, at)| start_host(&site, name, at));
        site.ok("begin --bundles bundles");
        site.write("model.lus", &model("not", read));
        ["west", "east"]
            .into_iter()
            .for_each(|area| site.expect(2, "`occupied` to `passing`", &change(area)));
        // The area in between passes the new meaning on, although its equation stays.
        site.write("links.csv", "output,input,version\noccupied,passing,1\npassed,beyond,\n");
        ["mid", "east"]
            .into_iter()
            .for_each(|area| site.expect(2, "`passed` to `beyond`", &change(area)));
        site.write("links.csv", links);
    }
}

#[test]
fn links_that_trade_names_are_refused_although_their_reader_is_renamed_too() {
    let site = sandbox();
    write_pair(&site, ["one", "two"], ["first", "second"], "west");
    let _hosts = start(&site, 1_500);
    write_pair(&site, ["two", "one"], ["second", "first"], "west");
    for file in ["model.lus", "placement.csv"] {
        site.write(
            file,
            &std::fs::read_to_string(site.path(file)).unwrap().replace("wrong_e", "amiss_e"),
        );
    }
    site.stderr(2, &change("west"));
}

#[test]
fn a_restore_from_a_copy_of_bundles_that_lacks_the_root_names_the_remedy() {
    let site = sandbox();
    let _hosts = start(&site, 1_500);
    site.ok(&format!("backup --dir {WEST} --out copy"));
    let root = std::fs::read(site.path("bundles/root.json")).unwrap();
    let root: serde_json::Value = serde_json::from_slice(&root).unwrap();
    std::fs::create_dir(site.path("old")).unwrap();
    site.write("old/links.json", &root["authority"]["link_secret"].to_string());
    let restore =
        format!("bundle {FILES} {DECLARED} --hosts hosts.toml --area west --from copy --out old");
    site.expect(0, "its neighbours will not believe it", &restore);
}

#[test]
#[ignore = "expected to fail: journal/bugs/p-old-copy-mints-a-second-root.md"]
fn the_links_of_an_area_that_is_restored_from_such_a_copy_return() {
    let site = sandbox();
    let [west, _east] = start(&site, 1_500);
    site.ok(&format!("backup --dir {WEST} --out copy"));
    drop(west);
    await_value(&site, EAST, "aspect_e", "Red");
    let root = std::fs::read(site.path("bundles/root.json")).unwrap();
    let root: serde_json::Value = serde_json::from_slice(&root).unwrap();
    std::fs::create_dir(site.path("old")).unwrap();
    site.write("old/links.json", &root["authority"]["link_secret"].to_string());
    site.write("hosts.toml", &(host(&site, "west", 3, "west") + &host(&site, "east", 2, "east")));
    site.ok(&format!(
        "bundle {FILES} {DECLARED} --hosts hosts.toml --area west --from copy --out old"
    ));
    let _restored = site.spawn("host old/areas/west/hosts/h3");
    site.ok("begin --bundles old");
    site.await_more("old/areas/west/client", 10);
    await_value(&site, EAST, "aspect_e", "Green");
}

#[test]
#[ignore = "expected to fail: journal/bugs/s-undone-change-leaves-links-down.md"]
fn the_links_of_a_retired_host_return_once_its_area_is_put_back() {
    let site = sandbox();
    let east = host(&site, "east", 2, "east");
    let outpost = host(&site, "west", 1, "west") + "recorders = false\n";
    site.write("hosts.toml", &(outpost + &east + &host(&site, "west", 3, "")));
    site.ok(&format!(
        "bundle {FILES} {DECLARED} --max-age-ms 1500 --hosts hosts.toml --out bundles"
    ));
    let start_west = || [1, 3].map(|it| start_host(&site, "west", it));
    let stop_west = |mut hosts: [Background; 2]| {
        site.ok(&format!("stop --dir {WEST}"));
        hosts.iter_mut().for_each(|it| _ = it.exit_code());
        await_value(&site, EAST, "aspect_e", "Red");
    };
    let shell = |script| {
        let mut shell = std::process::Command::new("sh");
        assert!(shell.current_dir(site.path(".")).args(["-c", script]).status().unwrap().success());
    };
    let (west, _east) = (start_west(), start_host(&site, "east", 2));
    site.ok("begin --bundles bundles");
    await_value(&site, EAST, "aspect_e", "Green");
    stop_west(west);
    shell("cp -a bundles saved");

    let west = start_west();
    site.await_more(WEST, 10);
    site.write("hosts.toml", &(east + &host(&site, "west", 3, "west")));
    site.ok(&change("west"));
    let saved = site.count(WEST);
    eventually("the link carries on", || {
        (heard(&site, EAST).concat().last() > Some(&saved)).then_some(())
    });
    stop_west(west);

    shell(
        "for it in areas/west client/areas/west; do rm -r bundles/$it; cp -a saved/$it bundles/$it; done",
    );
    let _west = start_west();
    site.await_more(WEST, 10);
    await_value(&site, EAST, "aspect_e", "Green");
}
