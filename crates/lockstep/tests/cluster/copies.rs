//! Reading copies of a deployment's disks, which the hosts themselves may yet lose.

use crate::fixture::{copy, sandbox};
use crate::support::{Background, Sandbox, eventually, is_alive, signal};
use recorder::api::Span;
use rustix::process::Signal;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;
use volumes::Column;

const HOSTS: [&str; 3] = ["east", "north", "west"];

#[test]
fn copies_show_no_tick_that_only_one_disk_has() {
    outlast_the_loss_of_the_longest_disk(&HOSTS);
}

#[test]
fn copies_of_only_two_hosts_show_no_tick_that_only_one_disk_has() {
    outlast_the_loss_of_the_longest_disk(&HOSTS[1..]);
}

#[test]
fn after_an_orderly_stop_copies_leave_out_ticks_of_one_disk_unless_a_copy_is_from_the_stop_before()
{
    let site = stopped_with_lone_ends();
    let shown = site.ok("export --dir gathered --inputs");
    site.ok("backup --dir gathered --out copy");
    assert_eq!(site.ok("export --dir copy --inputs"), shown);
    if has_more_than(&site, &shown) {
        site.expect(0, "left out as not saved", "export --dir gathered --inputs");
        gather(&site, &site.path("earlier"));
        site.expect(1, IN_DOUBT, "export --dir gathered --inputs");
    }
}

#[test]
fn ticks_that_only_one_disk_has_are_in_doubt_on_disks_that_the_last_release_has_left() {
    let site = stopped_with_lone_ends();
    let shown = site.ok("export --dir gathered --inputs");
    for north in [data(&site, "bundles", "north"), site.path("earlier")] {
        gather(&site, &north);
        for name in HOSTS {
            let mut disks = fs::read_dir(data(&site, "gathered", name).join("recorders")).unwrap();
            disks.try_for_each(|disk| fs::remove_file(disk?.path().join("store/left"))).unwrap()
        }
        assert!(shown.starts_with(&certain(&site, "--inputs")));
        site.ok("backup --dir gathered --out certain --salvage");
        let backed_up = site.ok("export --dir certain --inputs");
        assert!(
            shown.starts_with(&backed_up) && backed_up.starts_with(&certain(&site, "--inputs"))
        );
        fs::remove_dir_all(site.path("certain")).unwrap();
        if has_more_than(&site, &shown) {
            site.expect(1, IN_DOUBT, "export --dir gathered --inputs");
        }
    }
}

/// Its data has been gathered, and `earlier` has north's from the stop before.
fn stopped_with_lone_ends() -> Sandbox {
    let site = bundled();
    let machines = start(&site);
    site.ok("begin --bundles bundles");
    site.await_more("bundles/client", 20);
    stop(machines);
    copy(&data(&site, "bundles", "north"), &site.path("earlier"));

    let machines = start(&site);
    site.await_more("bundles/client", 20);
    leave_the_third_alone(&site);
    stop(machines);
    gather(&site, &data(&site, "bundles", "north"));
    site
}

fn gather(site: &Sandbox, north: &Path) {
    for name in HOSTS {
        let (from, to) = (data(site, "bundles", name), data(site, "gathered", name));
        let _ = fs::remove_dir_all(&to);
        copy(if name == "north" { north } else { &from }, &to);
    }
}

/// A controller that was starved may have latched nothing more.
fn has_more_than(site: &Sandbox, shown: &str) -> bool {
    whole(site, "gathered")[0].len() + 1 > shown.lines().count()
}

fn bundled() -> Sandbox {
    let site = sandbox();
    site.write("echo.lus", "node Echo(x: int) returns (y: int); let y = x; tel");
    let host = |(name, number)| {
        format!("[[host]]\nname = '{name}'\naddress = '{}.{number}'\n", site.subnet())
    };
    site.write("hosts.toml", &HOSTS.iter().zip(1..).map(host).collect::<String>());
    site.ok("bundle echo.lus --controllers 1 --hosts hosts.toml --out bundles --random-inputs");
    copy(&site.path("bundles"), &site.path("gathered"));
    site
}

fn data(site: &Sandbox, root: &str, name: &str) -> PathBuf {
    site.path(&format!("{root}/hosts/{name}/data"))
}

fn start(site: &Sandbox) -> [Background; 3] {
    HOSTS.map(|name| site.spawn(&format!("host bundles/hosts/{name}")))
}

fn stop(mut machines: [Background; 3]) {
    machines.iter().for_each(|it| signal(it.pid(), Signal::TERM));
    machines.iter_mut().for_each(|it| assert_eq!(it.exit_code(), Some(0)));
}

/// The third recorder alone stores what the controller latches from here on.
fn leave_the_third_alone(site: &Sandbox) {
    let serves = |name| {
        site.node("bundles/client", name)
            .filter(|it| it["disk"].is_object() && it["starting"].is_null())
    };
    let [first, second, _] =
        ["rec-0a", "rec-0b", "rec-0c"].map(|name| eventually("it serves", || serves(name)));
    let tell_both =
        |how| [&first, &second].map(|it| signal(it["pid"].as_u64().unwrap() as u32, how));
    let third = data(site, "bundles", "west").join("recorders/rec-0c/store/journal-0");
    let stores_more = || {
        let before = fs::read(&third).unwrap();
        (0..100).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(50));
            fs::read(&third).unwrap() != before
        })
    };
    eventually("it is seen to store more", || {
        tell_both(Signal::STOP);
        if (0..3).all(|_| stores_more()) {
            return Some(());
        }
        // The controller has used up its room while this test was starved.
        tell_both(Signal::CONT);
        site.await_more("bundles/client", 20);
        None
    });
}

fn outlast_the_loss_of_the_longest_disk(gathered: &[&str]) {
    let site = bundled();
    let machines = start(&site);
    site.ok("begin --bundles bundles");
    site.await_more("bundles/client", 20);
    let seen = site.ok("export --dir bundles/client --inputs");
    leave_the_third_alone(&site);
    let nodes = Vec::from_iter(machines.iter().flat_map(|it| it.children()));
    drop(machines);
    eventually("all are dead", || (!nodes.iter().any(|&pid| is_alive(pid))).then_some(()));

    let data = |root, name| data(&site, root, name);
    gathered.iter().for_each(|name| copy(&data("bundles", name), &data("gathered", name)));
    fs::remove_dir_all(data("bundles", "west")).unwrap();
    let [inputs, outputs] = whole(&site, "bundles");
    let rows = inputs.iter().enumerate().map(|(tick, &x)| format!("{tick},{}\n", x as i64));
    let left = format!("tick,x\n{}", String::from_iter(rows));
    let is_left = |shown: &str| shown.starts_with(&seen) && left.starts_with(shown);
    (0..2).for_each(|_| assert!(is_left(&certain(&site, "--inputs"))));
    let echoed = certain(&site, "y").replacen('y', "x", 1);
    assert!(left.starts_with(&echoed) && echoed.lines().count() > 20);
    site.ok("verify --dir gathered");
    // A controller that was starved may have latched nothing more.
    if whole(&site, "gathered")[1].len() > outputs.len() {
        // After a power cut, any of three copies may be from before its disk had them too.
        for command in ["export", "replay", "watch", "backup --out other"] {
            site.expect(1, IN_DOUBT, &format!("{command} --dir gathered"));
        }
        site.expect(1, "With --salvage, `backup`", "backup --out other --dir gathered");
    }
    site.expect(0, "may have saved more", "backup --dir gathered --out certain --salvage");
    let backed_up = site.ok("export --dir certain --inputs");
    assert!(is_left(&backed_up) && backed_up.starts_with(&certain(&site, "--inputs")));
    assert_eq!(site.ok("export --dir gathered --inputs --salvage"), backed_up);
    site.ok("verify --dir certain");
}

const IN_DOUBT: &str = "may or may not have been saved";

/// The inputs and outputs that the hosts would go on with, on these disks.
fn whole(site: &Sandbox, dir: &str) -> [Vec<u64>; 2] {
    let cluster = deploy::Cluster::open(&site.path(dir)).unwrap();
    let mut archive = client::Archive::thorough(&cluster);
    [Column::Input(0), Column::Output(0)].map(|column| {
        let to = archive.progress(&[column]).unwrap()[0].next;
        archive
            .read(&[Span { column, from: 0, to }], client::Detail::None)
            .unwrap()
            .remove(0)
            .values
    })
}

/// All that is gathered of these columns, or what a refusal names as certain.
fn certain(site: &Sandbox, columns: &str) -> String {
    let export = format!("export --dir gathered {columns}");
    let Output { status, stdout, stderr } = site.output(&export);
    if status.success() {
        return String::from_utf8(stdout).unwrap();
    }
    let said = String::from_utf8(stderr).unwrap();
    assert!(said.contains(IN_DOUBT) && stdout.is_empty(), "{said}");
    let to = said.split_once("--to ").unwrap().1.split_once('.').unwrap().0;
    site.ok(&format!("{export} --to {to}"))
}
