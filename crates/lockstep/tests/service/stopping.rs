//! `stop`, while the set of hosts is in flux.

use crate::hosts::{CHANGE, Deployment};
use crate::interruptions::pause_in_hold;
use crate::support::eventually;

#[test]
fn a_stop_during_a_change_ends_or_names_the_host_that_is_added() {
    let mut it = Deployment::new(3, false);
    let change = it.spawn(&CHANGE.replace("hosts.toml", "more.toml"));
    eventually("it waits", || change.stderr().contains("waiting for host h4").then_some(()));
    it.install(4);
    pause_in_hold(&it, &change, 1);
    let stop = it.output("stop --dir client");
    let said = String::from_utf8_lossy(&stop.stderr);
    if stop.status.success() {
        assert_eq!(it.hosts[3].as_mut().unwrap().exit_code(), Some(0));
    } else {
        assert!(said.contains("host h4: a change is adding it"), "{said}");
    }
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-replace-cuts-client-from-old-machine.md"]
fn a_machine_that_runs_on_after_its_replacement_is_written_can_be_stopped() {
    let it = Deployment::new(3, true);
    it.expect(0, "still answers", "replace h1 --bundles bundles");
    it.ok("stop --dir bundles/client");
}
