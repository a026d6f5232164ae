//! Each area is a deployment of its own.

use super::{
    DECLARED, FILES, LINKS, MODEL, PLACEMENT, SAFE, await_value, heard, host, link_states, sandbox,
};
use crate::get;
use crate::support::{Background, Sandbox, eventually};
use serde_json::Value;

pub(super) const EAST: &str = "bundles/client/areas/east";
pub(super) const WEST: &str = "bundles/client/areas/west";

pub(super) fn start_host(site: &Sandbox, area: &str, number: u8) -> Background {
    site.spawn(&format!("host bundles/areas/{area}/hosts/h{number}"))
}

/// Gives `west`'s host and `east`'s.
pub(super) fn start(site: &Sandbox, max_age_ms: u64) -> [Background; 2] {
    site.ok(&format!(
        "bundle {FILES} {DECLARED} --max-age-ms {max_age_ms} --hosts hosts.toml --out bundles"
    ));
    let hosts = [start_host(site, "west", 1), start_host(site, "east", 2)];
    site.ok("begin --bundles bundles");
    await_value(site, EAST, "aspect_e", "Green");
    await_value(site, WEST, "aspect_w", "Green");
    hosts
}

pub(super) fn change(area: &str) -> String {
    format!("change --bundles bundles --hosts hosts.toml {FILES} --area {area} --yes")
}

/// Waits until `east` has latched a tick that `west` has yet to save.
fn await_news(site: &Sandbox) -> Vec<Vec<u64>> {
    let saved = site.count(WEST);
    eventually("the link carries on", || {
        Some(heard(site, EAST)).filter(|it| it.concat().last() > Some(&saved))
    })
}

#[test]
fn while_one_area_is_dead_another_runs_and_changes_and_the_view_shows_both() {
    let site = sandbox();
    let [west, _east] = start(&site, 1_500);
    site.expect(2, "such as bundles/client/areas/east", "verify --dir bundles/client");
    drop(west);
    await_value(&site, EAST, "aspect_e", "Red");

    let shows_both = |it: &Value| {
        link_states(&it["areas"][0]) == ["fallen"; 2] && it["areas"][1]["running"] == false
    };
    let status =
        eventually("the status shows both", || site.status_of("bundles/client").filter(shows_both));
    assert_eq!(
        (&status["boundaries"][1]["from"], &status["boundaries"][1]["fallen"]),
        (&"west".into(), &2.into())
    );
    assert_eq!(site.await_event("bundles/client", "link", &["beyond_e"])["area"], "east");
    site.expect(1, "area west: no host answers", "events --dir bundles/client");
    let console = site.spawn("console --dir bundles/reader --port 0");
    let address = console.line().unwrap();
    eventually("the console shows both", || {
        serde_json::from_str(&get(&address, "/v1/status")).ok().filter(shows_both)
    });
    let fallen = r#"lockstep_link_live{area="east",input="beyond_e"} 0"#;
    let metrics = eventually("the metrics show the link", || {
        Some(get(&address, "/metrics")).filter(|it| it.contains(fallen))
    });
    assert!(metrics.contains(r#"lockstep_state{area="west",state="healthy"} 0"#));
    assert_eq!(
        [metrics.matches("# TYPE lockstep_state ").count(), metrics.matches("# EOF").count()],
        [1, 1]
    );
    assert!(get(&address, "/areas/east/v1/map").contains("aspect_e"));

    site.write("model.lus", &MODEL.replace("busy_e = key_e", "busy_e = not key_e"));
    site.expect(2, "as in --area east", &change("east").replace("--area east", ""));
    site.ok(&(change("east") + " --same-meaning busy_e"));
    let _west = start_host(&site, "west", 1);
    await_value(&site, EAST, "aspect_e", "Green");
    site.ok(&format!("set --dir {EAST} key_e true"));
    await_value(&site, WEST, "aspect_w", "Green");
    assert!(heard(&site, EAST).concat().is_sorted());
    [EAST, WEST].iter().for_each(|dir| _ = site.ok(&format!("verify --dir {dir}")));
    site.ok("stop --dir bundles/client");
}

#[test]
fn a_bundle_that_lacks_a_linked_area_says_so() {
    let site = sandbox();
    let _hosts = start(&site, 1_500);
    std::fs::remove_file(site.path(WEST)).unwrap();
    let status = site.status_of("bundles/client").unwrap();
    assert_ne!(status["state"], "healthy");
    assert_eq!(["name", "state"].map(|it| &status["areas"][1][it]), ["west", "unknown"]);
    for command in ["events", "stop"] {
        site.expect(1, "area `west` has been left out", &format!("{command} --dir bundles/client"));
    }
}

#[test]
fn a_railways_console_counts_no_fewer_ticks_than_a_client_has_been_shown() {
    let site = sandbox();
    let _hosts = start(&site, 1_500);
    let console = site.spawn("console --dir bundles/reader --port 0");
    let address = console.line().unwrap();
    for _ in 0..20 {
        let (shown, counted) = eventually("the console has a count", || {
            let shown = site.ok(&format!("export --dir {EAST} busy_e")).lines().count() as u64 - 1;
            let status: Value = serde_json::from_str(&get(&address, "/v1/status")).unwrap();
            Some((shown, status["areas"][0]["streams"][0]["saved"].as_u64()?))
        });
        assert!(counted >= shown, "it counts {counted} of {shown}");
    }
}

#[test]
fn a_link_keeps_its_order_through_a_change_on_either_side_that_moves_its_end_to_a_new_host() {
    moves_both_ends_with_no_fall();
}

#[test]
#[ignore = "needs an idle machine, since a linker that misses half a second of ticks must break its watch"]
fn a_link_stays_valid_through_a_change_on_either_side_that_moves_its_end_to_a_new_host() {
    assert!(moves_both_ends_with_no_fall());
}

/// Checks the order of the link's values, and returns whether it has stayed valid too.
fn moves_both_ends_with_no_fall() -> bool {
    let site = sandbox();
    let _hosts = start(&site, 30_000);
    let runs = await_news(&site).len();
    let (mut hosts, mut added) =
        ([host(&site, "west", 1, "west"), host(&site, "east", 2, "east")], Vec::new());
    for (at, area) in [(0, "west"), (1, "east")] {
        hosts[at as usize] = host(&site, area, at + 1, "")
            + &host(&site, area, at + 3, area)
            + "recorders = false\n";
        site.write("hosts.toml", &hosts.concat());
        let change = site.spawn(&change(area));
        let bundle = site.path(&format!("bundles/areas/{area}/hosts/h{}", at + 3));
        eventually("the new host has a bundle", || bundle.exists().then_some(()));
        added.push(start_host(&site, area, at + 3));
        change.expect(0, "");
        assert!(await_news(&site).concat().is_sorted());
    }
    heard(&site, EAST).len() == runs
}

#[test]
fn a_link_follows_an_area_that_is_restored_to_an_earlier_tick() {
    let site = sandbox();
    let [mut west, _east] = start(&site, 1_500);
    site.ok(&format!("backup --dir {WEST} --out backup"));
    site.await_more(WEST, 100);
    site.ok(&format!("stop --dir {WEST}"));
    west.exit_code();
    await_value(&site, EAST, "aspect_e", "Red");

    std::fs::rename(site.path("bundles/areas/west"), site.path("old")).unwrap();
    let restore = format!("bundle {FILES} --hosts hosts.toml --out bundles --from backup");
    site.expect(2, "--from needs --area", &restore);
    site.expect(2, "is of area `west`", &format!("{restore} --area east"));
    site.ok(&format!("{restore} --area west"));
    let _west = start_host(&site, "west", 1);
    site.ok("begin --bundles bundles");
    await_value(&site, EAST, "aspect_e", "Green");
    await_value(&site, WEST, "aspect_w", "Green");
}

#[test]
fn the_reader_may_be_the_first_to_rename_a_link_whose_trunk_has_a_constant() {
    let site = sandbox();
    let write = |name: &str| {
        let model = MODEL
            .replace("busy_w: bool;", &format!("busy_w, {name}: bool;"))
            .replace("key_e, beyond_e:", "key_e, beyond_e, up_e:")
            .replace("let\n", &format!("let\n{name} = true;\n"));
        site.write("model.lus", &model);
        site.write("placement.csv", &format!("{PLACEMENT}{name},west\nup_e,east\n"));
        site.write("links.csv", &format!("{LINKS}{name},up_e\n"));
    };
    write("up_w");
    site.write("safe.csv", &format!("{SAFE}up_e,false,\n"));
    let _hosts = start(&site, 1_500);
    write("alive_w");
    for (area, states) in [("east", ["live", "live", "fallen"]), ("west", ["live"; 3])] {
        site.ok(&format!("{} --links links.csv", change(area)));
        eventually(area, || site.status_of(EAST).filter(|it| link_states(it) == states));
    }
}

#[test]
fn the_planned_ages_on_a_cycle_of_links_do_not_grow_with_each_change() {
    let site = sandbox();
    let model = MODEL
        .replace("busy_w = key_w", "busy_w = key_w or (false -> pre (beyond_w and key_w))")
        .replace("busy_e = key_e", "busy_e = key_e or (false -> pre (beyond_e and key_e))");
    site.write("model.lus", &model);
    let _hosts = start(&site, 1_500);
    let planned = || deploy::Cluster::read(&site.path(EAST)).unwrap().settings.ages_ms;
    let first = planned();
    for area in ["west", "east", "west", "east"] {
        site.ok(&change(area));
    }
    assert!(first.iter().zip(planned()).all(|(first, last)| last <= first + 20), "{first:?}");
}

#[test]
fn a_link_whose_ends_differ_in_type_falls_alone() {
    let site = sandbox();
    let _hosts = start(&site, 1_500);
    site.write(
        "model.lus",
        &MODEL
            .replace(": int", ": real")
            .replace("0 -> pre count_w + (if key_w then 2 else 1)", "if key_w then 2.0 else 1.0"),
    );
    site.migrate(&(change("west") + " --same-meaning count_w"));
    let has_one = |it: &Value| link_states(it) == ["live", "fallen"];
    eventually("one link has fallen", || site.status_of(EAST).filter(has_one));
    await_value(&site, EAST, "aspect_e", "Green");
    assert!(heard(&site, EAST).concat().iter().all(|&it| it < 1 << 20));
}

#[test]
fn a_change_may_give_the_name_of_a_linked_output_or_of_its_constructor_to_no_other() {
    let site = sandbox();
    let write_model = |[linked, other]: [&str; 2], [stop, go]: [&str; 2]| {
        let equations = format!(
            "{linked} = if key_w then {stop} else {go}; {other} = if key_w then {go} else {stop};"
        );
        let model = MODEL
            .replace("count_w: int;", &format!("count_w: int; {linked}, {other}: Way;"))
            .replace("heard_e: int;", "heard_e: int; way_e: Way;")
            .replace("let\n", &format!("let\n{equations}\n"));
        site.write("model.lus", &format!("type Way = enum {{ Up, Down }};\n{model}"));
    };
    write_model(["way_w", "back_w"], ["Up", "Down"]);
    site.write("placement.csv", &format!("{PLACEMENT}way_w,west\nback_w,west\nway_e,east\n"));
    site.write("links.csv", &format!("{LINKS}way_w,way_e\n"));
    site.write("safe.csv", &format!("{SAFE}way_e,Up,\n"));
    let _hosts = start(&site, 1_500);
    let change = change("west") + " --carry carry.csv --same-meaning way_w";

    write_model(["back_w", "way_w"], ["Up", "Down"]);
    site.write("carry.csv", "signal,from\nback_w,way_w\nway_w,back_w\n");
    site.expect(2, "which a link knows as another output", &change);
    write_model(["way_w", "back_w"], ["Down", "Up"]);
    site.write("carry.csv", "signal,from\nDown,Up\nUp,Down\n");
    site.expect(2, "would mean another constructor of `way_w`", &change);
}

#[test]
fn one_token_holds_in_every_area_of_a_railways_console_until_it_is_revoked() {
    if std::process::Command::new("curl").arg("--version").output().is_err() {
        return crate::support::skip("the test needs curl");
    }
    let site = sandbox();
    let (_hosts, address) = (start(&site, 1_500), format!("{}.9", site.subnet()));
    site.ok(&format!("issue console --bundles bundles --out console --serve {address}"));
    site.ok("issue desk --bundles bundles --out desk --may heal");
    site.ok("issue eastern --bundles bundles/areas/east --out eastern --may heal");
    let console = site.spawn(&format!("console --dir console --listen {address} --port 0"));
    let url = console.line().unwrap();
    let order = |bundle: &str, area: &str, action: &str| {
        let token = std::fs::read_to_string(site.path(bundle).join("token")).unwrap();
        let mut curl = std::process::Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", "-X", "POST"]);
        curl.args(["--oauth2-bearer", &token, "--cacert"]).arg(site.path("desk/ca.pem"));
        curl.arg(format!("{url}areas/{area}/v1/nodes/rec-0a/{action}"));
        let mut status = || String::from_utf8(curl.output().unwrap().stdout).unwrap();
        eventually("the host answers", || Some(status()).filter(|it| it != "503"))
    };
    for area in ["east", "west"] {
        assert_eq!([order("desk", area, "heal"), order("desk", area, "cut")], ["200", "403"]);
    }
    assert_eq!(["east", "west"].map(|it| order("eastern", it, "heal")), ["200", "403"]);
    site.await_event("desk", "command", &["heal rec-0a, by eastern"]);
    site.await_event("desk", "denied", &["eastern"]);
    site.ok("issue eastern --bundles bundles/areas/west --out other --may stop");
    let listing = site.ok("operators --bundles bundles");
    let both = "eastern  may read; heal (in east)\neastern  may read; stop (in west)\n";
    assert!(listing.contains(both) && listing.contains("desk     may read; heal\n"), "{listing}");
    site.ok("revoke desk --bundles bundles");
    assert_eq!(["east", "west"].map(|it| order("desk", it, "heal")), ["403"; 2]);
}

#[test]
fn an_edit_in_one_area_does_not_keep_another_from_going_round_a_dead_controller() {
    let site = sandbox();
    site.write("placement.csv", &PLACEMENT.replace("aspect_w,west", "aspect_w,lamp"));
    let hosts = |west: &str| host(&site, "west", 1, west) + &host(&site, "east", 2, "east");
    let doomed = host(&site, "west", 3, "lamp") + "recorders = false\n";
    site.write("hosts.toml", &(hosts("west") + &doomed));
    site.ok(&format!("bundle {FILES} {DECLARED} --hosts hosts.toml --out bundles"));
    let [_west, _east, doomed] =
        [("west", 1), ("east", 2), ("west", 3)].map(|(area, at)| start_host(&site, area, at));
    site.ok("begin --bundles bundles");
    [WEST, EAST].into_iter().for_each(|area| site.await_more(area, 5));
    site.write("model.lus", &MODEL.replace("if beyond_e then", "if beyond_e or key_e then"));
    site.ok(&change("east"));
    drop(doomed);
    site.write("hosts.toml", &hosts("west lamp"));
    site.ok(&change("west"));
    site.await_more(WEST, 25);
}
