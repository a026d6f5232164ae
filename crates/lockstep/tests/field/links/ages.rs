//! No order of changes leaves a link later than its reader's area has planned.

use super::areas::{change, start_host};
use super::{DECLARED, FILES, host};
use crate::support::{Background, Sandbox};

const AREAS: [&str; 3] = ["a", "b", "c"];
const OPTIONS: &str = "--no-shadows --max-age-ms 3000";
const LINKS: [&str; 3] = ["out_a,in_b", "out_b,in_c", "back_b,in_a"];
const HOPS: usize = 6;

/// `a` and `b` read each other, and `c` reads `a` through `b`. The outputs of a `far` area come over a line of hops.
fn write(site: &Sandbox, far: &[&str], links: &[&str]) {
    write_with_hops(site, far, HOPS, links)
}

fn write_with_hops(site: &Sandbox, far: &[&str], hops: usize, links: &[&str]) {
    let mut equations = "out_a = w_a6; out_b = in_b; back_b = w_b6;".to_owned();
    let mut rows = "signal,controller\nout_a,a\nout_b,b\nback_b,b2\n".to_owned();
    let (mut wires, mut hosts) = (Vec::new(), String::new());
    for (area, number) in AREAS.into_iter().zip(1..) {
        equations += &format!("go_{area} = not in_{area}; w_{area}0 = key_{area};");
        rows += &String::from_iter(["key", "in", "go"].map(|it| format!("{it}_{area},{area}\n")));
        let mut controllers = format!("{area} {}", if area == "b" { "b2" } else { "" });
        for hop in 0..=HOPS {
            let is_apart = (1..=hops).contains(&hop) && far.contains(&area);
            let controller = if is_apart { format!("{area}_{hop}") } else { area.into() };
            rows += &format!("w_{area}{hop},{controller}\n");
            controllers.extend(is_apart.then(|| format!(" {controller}")));
            equations
                .extend((hop > 0).then(|| format!("w_{area}{hop} = not w_{area}{};", hop - 1)));
            wires.push(format!("w_{area}{hop}"));
        }
        hosts += &host(site, area, number, &controllers);
    }
    let model = format!(
        "node main(key_a, key_b, key_c, in_a, in_b, in_c: bool) returns (out_a, out_b, back_b, go_a, go_b, go_c: bool);
         var {}: bool; let {equations} tel",
        wires.join(", ")
    );
    site.write("model.lus", &model);
    site.write("placement.csv", &rows);
    site.write("hosts.toml", &hosts);
    site.write("links.csv", &format!("output,input\n{}\n", links.join("\n")));
    site.write("safe.csv", "signal,value\nin_*,true\ngo_*,false\n");
}

fn bundle(site: &Sandbox, more: &str) {
    site.ok(&format!("bundle {FILES} {DECLARED} {OPTIONS} --hosts hosts.toml {more}"));
}

fn start(site: &Sandbox) -> Vec<Background> {
    let hosts = AREAS.into_iter().zip(1..).map(|(area, number)| start_host(site, area, number));
    let hosts = hosts.collect();
    site.ok("begin --bundles bundles");
    AREAS.iter().for_each(|it| site.await_more(&format!("bundles/client/areas/{it}"), 5));
    hosts
}

fn command(area: &str) -> String {
    format!("{} {DECLARED} {OPTIONS} --same-meaning out_*", change(area))
}

/// Each of these areas has planned its link as a new railway with the present files does.
#[track_caller]
fn assert_planned(site: &Sandbox, areas: &[&str]) {
    let _ = std::fs::remove_dir_all(site.path("new"));
    bundle(site, "--out new");
    for area in areas {
        let [planned_ms, new_ms] = ["bundles", "new"].map(|it| {
            let cluster = deploy::Cluster::read(&site.path(&format!("{it}/client/areas/{area}")));
            cluster.unwrap().settings.field.links.by_input[&format!("in_{area}")].latched_age_ms()
        });
        assert!(planned_ms.abs_diff(new_ms) <= 20, "{area}: {planned_ms} ms, not {new_ms}");
    }
}

#[test]
fn a_reader_that_is_the_first_to_add_a_link_plans_for_its_age() {
    let site = Sandbox::new();
    write(&site, &["a"], &LINKS[1..]);
    bundle(&site, "--out bundles --field in_b");
    let _hosts = start(&site);
    write(&site, &["a"], &LINKS);
    site.ok(&command("c"));
    site.ok(&format!("{} --no-field in_b", command("b")));
    assert_planned(&site, &AREAS);
    site.ok(&command("a"));
}

#[test]
fn an_output_becomes_later_only_once_all_who_read_it_have_planned_for_that() {
    let site = Sandbox::new();
    write(&site, &[], &LINKS);
    bundle(&site, "--out bundles");
    let _hosts = start(&site);
    write(&site, &["a"], &LINKS);
    for reader in ["b", "c"] {
        site.expect(2, &format!("area `{reader}` has planned for"), &command("a"));
        site.ok(&command(reader));
    }
    site.ok(&command("a"));
    // An edit that has yet to reach `a` does not make its output any sooner.
    write(&site, &[], &LINKS);
    site.ok(&command("c"));
    write(&site, &["a"], &LINKS);
    assert_planned(&site, &AREAS);
}

#[test]
fn two_areas_can_both_become_later_by_the_remedy_that_the_refusal_gives() {
    let site = Sandbox::new();
    write(&site, &[], &LINKS);
    bundle(&site, "--out bundles");
    let _hosts = start(&site);
    write(&site, &["a", "b"], &LINKS);
    site.expect(2, "late links out of --links until both have changed", &command("a"));
    write(&site, &["a", "b"], &LINKS[1..]);
    site.ok(&command("a"));
    write(&site, &["a", "b"], &LINKS);
    ["b", "c", "a"].into_iter().for_each(|area| _ = site.ok(&command(area)));
    assert_planned(&site, &AREAS);
}

#[test]
fn plans_with_no_ages_of_links_bar_no_change_and_get_them_in_any_order() {
    let site = Sandbox::new();
    write(&site, &["a", "b"], &LINKS);
    bundle(&site, "--out bundles");
    let _hosts = start(&site);
    for area in AREAS {
        let dir = site.path(&format!("bundles/client/areas/{area}"));
        let mut settings = deploy::Cluster::read(&dir).unwrap().settings;
        settings.field.links.by_input.values_mut().for_each(|it| it.age_ms = 0);
        deploy::inventory::write(&dir, &settings, None).unwrap();
    }
    site.ok(&command("c"));
    site.expect(0, "change that area too", &command("a"));
    site.ok(&command("b"));
    assert_planned(&site, &AREAS);
}

#[test]
fn an_edit_that_would_make_a_link_too_old_bars_only_the_change_of_its_own_area() {
    let site = Sandbox::new();
    write(&site, &[], &LINKS);
    bundle(&site, "--out bundles");
    let _hosts = start(&site);
    write(&site, &["a"], &LINKS);
    let tight = command("b").replace("--max-age-ms 3000", "--max-age-ms 340");
    site.expect(0, "plans for its links as they are now", &tight);
    site.expect(2, "area `b` has planned for", &command("a"));
    write(&site, &[], &LINKS);
    assert_planned(&site, &["b"]);
}

#[test]
#[ignore = "expected to fail: journal/bugs/s-link-is-later-than-its-reader-has-planned.md"]
fn an_output_does_not_become_even_a_little_later_than_its_reader_has_planned() {
    let site = Sandbox::new();
    write(&site, &[], &LINKS);
    bundle(&site, "--out bundles");
    let _hosts = start(&site);
    write_with_hops(&site, &["a"], 1, &LINKS);
    match site.spawn(&command("a")).exit_code() {
        Some(0) => assert_planned(&site, &["b"]),
        code => assert_eq!(code, Some(2)),
    }
}
