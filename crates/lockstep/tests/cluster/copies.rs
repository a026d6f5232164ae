//! Reading copies of a deployment's disks, which the hosts themselves may yet lose.

use crate::fixture::{copy, sandbox};
use crate::support::{Sandbox, eventually, is_alive, signal};
use recorder::api::Span;
use rustix::process::Signal;
use std::fs;
use std::process::Output;
use volumes::Column;

const HOSTS: [&str; 3] = ["east", "north", "west"];

#[test]
fn copies_show_no_tick_that_only_one_disk_has() {
    outlast_the_loss_of_the_longest_disk(&HOSTS);
}

#[test]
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
    let ([inputs, outputs], has_all) = (whole(&site, "bundles"), gathered.len() == HOSTS.len());
    let rows = inputs.iter().enumerate().map(|(tick, &x)| format!("{tick},{}\n", x as i64));
    let left = format!("tick,x\n{}", String::from_iter(rows));
    let is_left = |shown: &str| shown.starts_with(&seen) && left.starts_with(shown);
    (0..2).for_each(|_| assert!(is_left(&certain(&site, "gathered"))));
    site.ok("verify --dir gathered");
    if has_all {
        site.ok("backup --dir gathered --out copy");
        assert!(is_left(&site.ok("export --dir copy --inputs")));
    }
    // A controller that was starved may have latched nothing more.
    if whole(&site, "gathered")[1].len() > outputs.len() {
        let (code, said) = if has_all { (0, "left out as not saved") } else { (1, IN_DOUBT) };
        for command in ["export", "replay", "watch", "backup --out other"] {
            site.expect(code, said, &format!("{command} --dir gathered"));
        }
    }
}

const IN_DOUBT: &str = "may or may not have been saved";

/// The inputs and outputs that the hosts would go on with, on these disks.
fn whole(site: &Sandbox, dir: &str) -> [Vec<u64>; 2] {
    let cluster = deploy::Cluster::open(&site.path(dir)).unwrap();
    let mut archive = client::Archive::new(&cluster);
    archive.counts_lone_ends = true;
    [Column::Input(0), Column::Output(0)].map(|column| {
        let to = archive.progress(&[column]).unwrap()[0].next;
        archive.read(&[Span { column, from: 0, to }], false).unwrap().remove(0).values
    })
}

/// All inputs, or those that a refusal names as certain.
fn certain(site: &Sandbox, dir: &str) -> String {
    let export = format!("export --dir {dir} --inputs");
    let Output { status, stdout, stderr } = site.output(&export);
    if status.success() {
        return String::from_utf8(stdout).unwrap();
    }
    let said = String::from_utf8(stderr).unwrap();
    assert!(said.contains(IN_DOUBT) && stdout.is_empty(), "{said}");
    let to = said.split_once("--to ").unwrap().1.split_once('.').unwrap().0;
    site.ok(&format!("{export} --to {to}"))
}
