//! `upgrade --stop` of a railway of areas.

use super::{DECLARED, FILES, await_value, sandbox};
use crate::support::{Background, Sandbox};

fn start(options: &str) -> (Sandbox, [Background; 2]) {
    let site = sandbox();
    site.ok(&format!("bundle {FILES} {DECLARED} {options} --hosts hosts.toml --out b"));
    let hosts = [("west", 1), ("east", 2)]
        .map(|(area, number)| site.spawn(&format!("host b/areas/{area}/hosts/h{number}")));
    site.ok("begin --bundles b");
    (site, hosts)
}

#[test]
fn a_lamp_that_may_never_have_had_a_driver_fails_a_stop_only_after_the_last_area() {
    let (site, _hosts) = start("");
    let stop = "upgrade --dir b/client --stop --timeout";
    await_value(&site, "b/client/areas/east", "aspect_e", "Green");
    await_value(&site, "b/client/areas/west", "aspect_w", "Green");
    crate::support::until_met("nothing else is in trouble", || {
        let output = site.output(&format!("{stop} 2"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1));
        assert!(!said.contains("halted, since host h2 has no driver"), "{said}");
        said.contains(
            "every area has restarted, but in area `east`: host h2 has no driver for aspect_e",
        )
    });
    site.spawn(&format!("{stop} 300 --unwired aspect_w --unwired aspect_e"))
        .expect(0, "area west:");
}

#[test]
fn a_link_that_is_down_after_the_last_area_fails_a_stop_until_it_is_named() {
    // With no reading of its key, `west` gives its links no values.
    let (site, _hosts) = start("--field key_w");
    let stop =
        "upgrade --dir b/client --stop --unwired aspect_* --unwired key_w --unwired beyond_w";
    crate::support::until_met("nothing else is in trouble", || {
        let said = site.stderr(1, &format!("{stop} --timeout 2"));
        said.contains("every area has restarted, but in area `east`: no link is live to beyond_e, ")
    });
    site.ok(&format!("{stop} --timeout 300 --unwired beyond_e --unwired heard_e"));
    let alone = stop.replace("b/client", "b/client/areas/east");
    site.expect(0, "no link is live to beyond_e, heard_e", &format!("{alone} --timeout 300"));
}
