//! Reading copies of a deployment's disks, which the hosts themselves may yet lose.

use crate::fixture::{copy, sandbox};
use crate::support::{eventually, is_alive, signal};
use rustix::process::Signal;
use std::fs;

const HOSTS: [&str; 3] = ["east", "north", "west"];

#[test]
fn copies_show_no_tick_that_only_one_disk_has() {
    outlast_the_loss_of_the_longest_disk(&HOSTS);
}

#[test]
#[ignore = "expected to fail: journal/bugs/h13-copies-show-unsaved-ticks.md"]
fn nor_do_those_of_only_two_hosts() {
    outlast_the_loss_of_the_longest_disk(&HOSTS[1..]);
}

fn outlast_the_loss_of_the_longest_disk(gathered: &[&str]) {
    let site = sandbox();
    site.write("echo.lus", "node Echo(x: int) returns (y: int); let y = x; tel");
    let host = |(name, number)| {
        format!("[[host]]\nname = '{name}'\naddress = '{}.{number}'\n", site.subnet())
    };
    site.write("hosts.toml", &HOSTS.iter().zip(1..).map(host).collect::<String>());
    site.ok("bundle echo.lus --controllers 1 --hosts hosts.toml --out bundles --random-inputs");
    copy(&site.path("bundles"), &site.path("gathered"));
    let machines = HOSTS.map(|name| site.spawn(&format!("host bundles/hosts/{name}")));
    site.ok("begin --bundles bundles");
    site.await_more("bundles/client", 20);
    let seen = site.ok("export --dir bundles/client --inputs");

    // The third recorder alone stores what the controller latches from here on.
    for name in ["rec-0a", "rec-0b"] {
        signal(site.pid("bundles/client", name).unwrap(), Signal::STOP);
    }
    let third = site.path("bundles/hosts/west/data/recorders/rec-0c/store/journal-0");
    for _ in 0..3 {
        let before = fs::read(&third).unwrap();
        eventually("it stores more", || (fs::read(&third).unwrap() != before).then_some(()));
    }
    let nodes = Vec::from_iter(machines.iter().flat_map(|it| it.children()));
    drop(machines);
    eventually("all are dead", || (!nodes.iter().any(|&pid| is_alive(pid))).then_some(()));

    let data = |root: &str, name: &str| site.path(&format!("{root}/hosts/{name}/data"));
    gathered.iter().for_each(|name| copy(&data("bundles", name), &data("gathered", name)));
    fs::remove_dir_all(data("bundles", "west")).unwrap();
    let left = site.ok("export --dir bundles --inputs");
    for _ in 0..2 {
        let shown = site.ok("export --dir gathered --inputs");
        assert!(shown.starts_with(&seen) && left.starts_with(&shown));
    }
}
