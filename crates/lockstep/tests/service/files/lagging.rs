//! Bundles that have missed a change or a replacement, and a copy of a run.

use super::{PLAN, change, copy, cut_power, deployment, site};
use crate::change::await_step;
use crate::hosts::{CHANGE, Deployment};
use crate::support::{eventually, signal, until_met};
use rustix::process::Signal;
use std::fs;

#[test]
fn a_host_is_replaced_from_bundles_that_the_last_change_has_not_reached() {
    let mut it = deployment();
    copy(&it, "bundles/hosts", "before");
    change(&it);
    copy(&it, "before", "bundles/hosts");
    cut_power(&mut it, [2]);
    it.ok(&format!("replace h2 --bundles bundles --address {}.9", it.subnet()));
    let bundle = it.path("bundles/hosts/h2@1");
    assert_eq!(deploy::HostBundle::open(&bundle, &bundle).unwrap().turn(), 1);
    let _new = it.spawn("host bundles/hosts/h2@1");
    it.await_health();
}

#[test]
fn a_change_and_a_replacement_wait_for_whoever_writes_the_hosts_bundles() {
    let it = deployment();
    let turn = |host: &str| {
        let bundle = it.path("bundles/hosts").join(host);
        deploy::HostBundle::open(&bundle, &bundle).ok().map(|it| it.turn())
    };
    let writer = deploy::DirLock::take(&it.path("bundles/hosts")).unwrap();
    let change = it.spawn(&format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes"));
    await_step(&it, &change, "data-h2/opening.bin");
    let replace = it.spawn("replace h2 --bundles bundles");
    // A slow machine can only hide a fault here.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(["h2", "h2@1"].map(turn), [Some(0), None]);
    drop(writer);
    change.expect(0, "");
    replace.expect(0, "");
    assert!(turn("h2@1").is_some());
    assert_eq!(turn("h2"), Some(1));
}

#[test]
fn a_replacement_follows_a_change_whose_files_name_the_machine_before_it() {
    let mut it = deployment();
    copy(&it, "bundles", "unchanged");
    change(&it);
    super::gathered::stop(&mut it);
    it.ok("replace h4 --bundles unchanged");
    (1..=3).for_each(|host| it.start(host));
    let _new = it.spawn("host unchanged/hosts/h4@1");
    it.await_more(10);
}

#[test]
fn a_host_that_is_put_back_follows_a_change_whose_new_host_has_since_been_replaced() {
    let mut it = Deployment::new(3, true);
    cut_power(&mut it, [1]);
    copy(&it, "data-h1", "backup");
    it.start(1);
    it.await_more(50);
    let hosts = fs::read_to_string(it.path("hosts.toml")).unwrap().replace("'h3'", "'h4'");
    it.write("hosts.toml", &hosts.replace(".3'", ".4'"));
    let change = it.spawn(CHANGE);
    eventually("it waits", || change.stderr().contains("waiting for host h4").then_some(()));
    it.install(4);
    change.expect(0, "");
    it.await_health();
    cut_power(&mut it, [4]);
    it.ok(&format!("replace h4 --bundles bundles --address {}.40", it.subnet()));
    let _new = it.spawn("host bundles/hosts/h4@1");
    it.await_health();
    cut_power(&mut it, [1]);
    copy(&it, "backup", "data-h1");
    it.start(1);
    it.await_health();
    assert!(it.path("data-h1/opening.bin").exists());
    it.await_more(10);
}

#[test]
fn a_change_fails_if_the_only_host_of_a_controller_lives_and_cannot_take_the_new_plan() {
    until_met("the obstacle is in time", || {
        let it = deployment();
        let mut change =
            it.spawn(&format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes"));
        await_step(&it, &change, "data-h4/next/share.bin");
        let obstacle = it.path("data-h4/next/opening.bin");
        let is_made = fs::create_dir(&obstacle).is_ok();
        // A further attempt makes `next` anew.
        if change.exit_code() == Some(0) && !(is_made && obstacle.is_dir()) {
            return false;
        }
        assert!(change.stderr().contains("warning: host h4 has yet to take the new plan: "));
        change.expect(1, "until these hosts take the new plan: h4.");
        fs::remove_dir(obstacle).unwrap();
        crate::await_more(&it, "bundles/client", "sum", 10);
        true
    });
}

#[test]
fn the_bundles_find_new_machines_although_the_change_to_them_was_killed() {
    let mut it = deployment();
    let hosts = fs::read_to_string(it.path("hosts.toml")).unwrap();
    let subnet = format!("{}.", it.subnet());
    it.write("other.toml", &hosts.replace("'h", "'new").replace(&subnet, &format!("{subnet}1")));
    ["client", "reader"]
        .iter()
        .for_each(|dir| copy(&it, &format!("bundles/{dir}"), &format!("old-{dir}")));
    let change = it.spawn(&format!("change --bundles bundles {PLAN} --hosts other.toml --yes"));
    await_step(&it, &change, "bundles/hosts/new4");
    let _new = [1, 2, 3, 4].map(|host| {
        copy(&it, &format!("bundles/hosts/new{host}"), &format!("new{host}"));
        it.spawn(&format!("host new{host}"))
    });
    change.expect(0, "");
    it.hosts.iter_mut().filter_map(Option::take).for_each(|host| drop(host.expect(2, "retired")));
    for dir in ["client", "reader"] {
        // This undoes the change's last step, and leaves what it had written before the decision.
        fs::remove_file(it.path(&format!("bundles/{dir}/past.bin"))).unwrap();
        for file in fs::read_dir(it.path(&format!("old-{dir}"))).unwrap().flatten() {
            fs::copy(file.path(), it.path("bundles").join(dir).join(file.file_name())).unwrap();
        }
        crate::await_more(&it, &format!("bundles/{dir}"), "sum", 5);
    }
}

#[test]
fn the_readers_bundle_finds_hosts_that_have_all_moved_while_it_was_not_used() {
    let (mut it, mut new) = (deployment(), Vec::new());
    for host in 1..=4 {
        cut_power(&mut it, [host]);
        it.ok(&format!("replace h{host} --bundles bundles --address {}.1{host}", it.subnet()));
        new.push(it.spawn(&format!("host bundles/hosts/h{host}@1")));
        it.await_health();
    }
    crate::await_more(&it, "bundles/reader", "sum", 5);
}

#[test]
fn an_order_to_a_stopped_copy_does_not_reach_the_run_that_it_was_copied_from() {
    let site = site();
    let _run = site.start(PLAN);
    fs::create_dir(site.path("copy")).unwrap();
    for file in fs::read_dir(site.path("run")).unwrap().flatten() {
        if file.path().extension().is_some_and(|it| it == "bin" || it == "json") {
            fs::copy(file.path(), site.path("copy").join(file.file_name())).unwrap();
        }
    }
    site.expect(1, "the run has stopped", "restart --dir copy c000");
}

#[test]
fn a_young_node_that_aborts_stays_down_alone_without_restarts() {
    let site = site();
    let run = site.start(&format!("{PLAN} --no-restart"));
    signal(eventually("it is up", || site.pid("run", "c000")), Signal::ABORT);
    eventually("it is noticed", || run.stderr().contains("stays down").then_some(()));
    site.ok("restart --dir run c000");
    site.await_more("run", 5);
}

#[test]
fn a_damaged_copy_of_the_input_file_is_made_again_or_refused() {
    let site = site();
    let rows = (0..60).map(|tick| format!("{tick},{}\n", tick % 3 == 0));
    site.write("inputs.csv", &format!("tick,track\n{}", String::from_iter(rows)));
    let damage = |dir: &str| {
        let spool = fs::read_dir(site.path(dir).join("feed")).unwrap().next().unwrap().unwrap();
        let mut bytes = fs::read(spool.path()).unwrap();
        let place = bytes.len() - 230;
        bytes[place] ^= 1;
        fs::write(spool.path(), bytes).unwrap();
        spool.file_name().into_string().unwrap()
    };
    site.ok(&format!("run {PLAN} --inputs inputs.csv --ticks 1 --dir run"));
    damage("run");
    site.ok(&format!("run {PLAN} --inputs inputs.csv --dir run"));
    site.assert_equals_reference("run");

    super::write_hosts(&site);
    site.ok(&format!("bundle {PLAN} --inputs inputs.csv --hosts hosts.toml --out bundles"));
    site.expect(2, &damage("bundles/hosts/h4"), "host bundles/hosts/h4");
}

#[test]
fn a_spare_host_that_a_change_has_added_finds_the_plan_after_a_wipe() {
    let mut it = Deployment::new(3, false);
    // The hosts that it asks have had a change that it was no part of.
    it.make_change();
    let hosts = fs::read_to_string(it.path("more.toml")).unwrap();
    it.write("hosts.toml", &(hosts + "controllers = []\nrecorders = false\n"));
    let change = it.spawn(CHANGE);
    eventually("it waits", || change.stderr().contains("waiting for host h4").then_some(()));
    it.install(4);
    change.expect(0, "");
    it.await_health();
    it.wipe(4);
    it.start(4);
    it.await_more(50);
    it.await_health();
}

/// h1 to h3 have a planned replacement each, at another address, and still run.
fn with_three_replacements_written() -> Deployment {
    let it = deployment();
    for host in 1..=3 {
        let replace =
            format!("replace h{host} --bundles bundles --address {}.1{host}", it.subnet());
        it.expect(0, "still answers", &replace);
    }
    it
}

#[test]
fn a_replacement_that_starts_ends_no_machine_whose_own_has_not() {
    let it = with_three_replacements_written();
    let new = it.spawn("host bundles/hosts/h3@1");
    let is_alive =
        |host: usize| crate::support::is_alive(it.hosts[host - 1].as_ref().unwrap().pid());
    eventually("the old one ends", || (!is_alive(3)).then_some(()));
    eventually("the new one serves, or another has ended", || {
        let serves =
            |it: serde_json::Value| it.get("disk").is_some() && it.get("starting").is_none();
        let is_new = it.pid("client", "rec-0c").is_some_and(|it| new.children().contains(&it));
        (is_new && it.node("client", "rec-0c").is_some_and(serves) || !is_alive(1)).then_some(())
    });
    assert!(is_alive(1) && is_alive(2));
    it.await_health();
}

#[test]
fn replacements_that_were_written_together_find_each_other() {
    let mut it = with_three_replacements_written();
    cut_power(&mut it, 1..=4);
    let start = |host| it.spawn(&format!("host bundles/hosts/h{host}@1 --data data-h{host}"));
    let new = [1, 2, 3].map(start);
    for (host, other) in [(0, 2), (0, 3), (1, 3)] {
        let words = format!("host h{other} has been replaced");
        eventually(&words, || new[host].stderr().contains(&words).then_some(()));
    }
    it.start(4);
    crate::await_more(&it, "bundles/client", "sum", 5);
}
