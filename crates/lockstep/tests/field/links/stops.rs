//! `upgrade --stop` of a railway of areas.

use super::{DECLARED, FILES, sandbox};

#[test]
fn a_lamp_that_may_never_have_had_a_driver_fails_a_stop_only_after_the_last_area() {
    let site = sandbox();
    site.ok(&format!("bundle {FILES} {DECLARED} --hosts hosts.toml --out b"));
    let _hosts = [("west", 1), ("east", 2)]
        .map(|(area, number)| site.spawn(&format!("host b/areas/{area}/hosts/h{number}")));
    site.ok("begin --bundles b");
    let stop = "upgrade --dir b/client --stop --timeout";
    site.spawn(&format!("{stop} 300 --unwired aspect_w --unwired aspect_e"))
        .expect(0, "area west:");
    crate::support::until_met("nothing else is in trouble", || {
        let output = site.output(&format!("{stop} 2"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1));
        assert!(!said.contains("halted, since host h2 has no driver"), "{said}");
        said.contains(
            "every area has restarted, but in area `east`: host h2 has no driver for aspect_e",
        )
    });
}
