//! A change while a host's disk is nearly full.

use super::gathered::stop;
use super::{PLAN, deployment};
use crate::support::Background;
use std::fs;

#[test]
fn a_host_that_stages_a_plan_has_the_room_to_switch_to_it() {
    let mut it = deployment();
    let host = r#"cp -a data-h4 small/data; exec "$0" host h4 --data small/data"#;
    let Some(host) = it.with_a_small_disk(host) else { return };
    stop(&mut it);
    (1..=3).for_each(|host| it.start(host));
    let host = Background::spawn(host);
    it.await_more(5);

    let filler = format!("/proc/{}/cwd/small/filler", host.pid());
    let change = format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes");
    let is_made = |pages: &u64| {
        let mut file = fs::File::create(&filler).unwrap();
        std::io::copy(&mut std::io::repeat(0), &mut file).unwrap_err();
        file.set_len(file.metadata().unwrap().len() - pages * 4096).unwrap();
        let output = it.output(&change);
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() || said.contains("the old plan goes on"), "{said}");
        it.await_more(5);
        output.status.success()
    };
    assert!((1..64).find(is_made).is_some_and(|pages| pages > 1));
}
