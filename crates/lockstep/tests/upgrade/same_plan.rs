//! What 0.4.0 and later releases wrote needs no new plan, and so also goes on under the plan that it has.

use super::support::{Sandbox, eventually};
use super::unpack;
use super::{HOSTS, RUN, SECOND, assert_adds_seven, assert_goes_on, assert_whole, bundle_from};
use std::fs;
use std::net::UdpSocket;

const VERSION_0_4: &str = "09e9a1b";
/// Their archives have a run with a driver too.
const LATER: [&str; 3] = ["18f93c1", "4187dde", "f04df5c"];

fn for_each_release(test: impl Fn(Sandbox) + Sync) {
    client::at_once([VERSION_0_4].into_iter().chain(LATER), |release| test(unpack(release)));
}

#[test]
fn a_run_resumes_on_its_input_file_and_one_with_shadows_on_the_value_that_was_set() {
    for_each_release(|site| {
        assert_whole(&site, "run-plain", "run-plain");
        fs::remove_dir_all(site.path("run-plain/recorders/rec-0b")).unwrap();
        site.ok(&format!("{RUN} --no-shadows --inputs inputs.csv --ticks 220 --dir run-plain"));
        let reference = site.ok("reference model.lus --inputs inputs.csv");
        assert!(site.ok("export --dir run-plain").lines().eq(reference.lines().take(221)));

        assert_whole(&site, "run-shadows", "run-shadows");
        let _run = site.spawn(&format!("{RUN} --dir run-shadows"));
        assert_goes_on(&site, "run-shadows");
        assert_whole(&site, "run-shadows", "run-shadows");
        let inputs = site.ok("export --dir run-shadows --inputs");
        assert!(inputs.lines().skip(100).all(|row| row.split(',').nth(1) != Some("false")));
    });
}

#[test]
fn a_run_or_backup_with_a_past_goes_on_through_a_change_and_so_does_its_cursor() {
    for name in ["run-changed", "backup-changed"] {
        for_each_release(|site| {
            assert_whole(&site, name, name);
            let _run = site.spawn(&format!("run {SECOND} --dir {name}"));
            site.await_more(name, 10);
            site.ok(&format!("change --dir {name} {SECOND} --yes"));
            site.await_more(name, 10);
            assert_whole(&site, name, name);
            assert_adds_seven(&site, name);
            let rest = site.ok(&format!("watch --dir {name} --cursor {name}.cursor --to 140 sum"));
            assert_eq!(rest, site.ok(&format!("watch --dir {name} --from 131 --to 140 sum")));
            assert_eq!(rest.lines().count(), 9);
        });
    }
}

#[test]
fn a_new_cursor_goes_on_from_ticks_that_have_no_sums_and_is_compared_whole_after_them() {
    let site = unpack(VERSION_0_4);
    let prune = |before| site.ok(&format!("prune --dir run-plain --before {before}"));
    let watch =
        |to| site.ok(&format!("watch --dir run-plain occupied_4 --cursor new --json --to {to}"));
    prune(0);
    watch(50);
    prune(40);
    site.ok(&format!("{RUN} --no-shadows --inputs inputs.csv --ticks 220 --dir run-plain"));
    assert!(watch(215).contains("uncompared"));
    prune(212);
    let rest = watch(220);
    assert!(rest.lines().count() == 5 && !rest.contains("uncompared"), "{rest}");
}

#[test]
fn a_backup_is_brought_up_to_date() {
    for_each_release(|site| {
        let format = |backup| fs::read(site.path(backup).join("past.bin")).unwrap()[0];
        let released = format("backup-changed");
        site.ok("backup --dir run-changed --out backup-changed");
        site.ok("backup --dir run-changed --out fresh");
        let now = format("backup-changed");
        assert_eq!(now, format("fresh"));
        assert!(now > released, "the release would misread what has been added");
        assert_whole(&site, "run-changed", "backup-changed");
    });
}

/// A later version may show more of the oldest ticks, so rows are matched by their ticks.
fn assert_keeps(site: &Sandbox, name: &str) {
    for (columns, option) in [("outputs", ""), ("inputs", "--inputs")] {
        let then = fs::read_to_string(site.path(&format!("{name}.{columns}.csv"))).unwrap();
        let then = Vec::from_iter(then.lines().skip(1));
        let first = then[0].split(',').next().unwrap();
        let now = site.ok(&format!("export --dir {name} {option} --from {first}"));
        assert!(then.len() > 100 && now.lines().count() > then.len());
        then.iter().zip(now.lines().skip(1)).for_each(|(then, now)| super::assert_has(now, then));
    }
    site.ok(&format!("verify --dir {name}"));
}

#[test]
fn a_run_that_has_dropped_or_pruned_ticks_keeps_the_others_and_its_field() {
    for_each_release(|site| {
        for name in ["run-kept", "run-pruned"] {
            assert_keeps(&site, name);
            let _run = site.spawn(&format!("run {SECOND} --dir {name}"));
            site.await_more(name, 10);
            assert_keeps(&site, name);
        }
        assert!(site.ok("export --dir run-pruned --inputs").ends_with(",9\n"));
        let settings = deploy::Cluster::read(&site.path("run-pruned")).unwrap().settings;
        assert!(settings.field.is_field("step"));
    });
}

/// Its power cut left a last tick on one disk. Each column is asked for as far as a client of the release saw it.
fn assert_whole_below_its_doubt(site: &Sandbox, dir: &str) {
    site.expect(1, "only one has occupied_4 from tick 131 on", &format!("export --dir {dir}"));
    for (columns, option) in [("outputs", ""), ("inputs", "--inputs")] {
        let trace = fs::read_to_string(site.path(&format!("{dir}.{columns}.csv"))).unwrap();
        assert!(trace.lines().count() > 130);
        for (place, name) in trace.lines().next().unwrap().split(',').enumerate().skip(1) {
            let cells = trace.lines().map(|row| row.split(',').nth(place).unwrap());
            let then = Vec::from_iter(cells.filter(|it| !it.is_empty()));
            let now =
                site.ok(&format!("export --dir {dir} {option} {name} --to {}", then.len() - 1));
            assert!(now.lines().map(|row| row.split_once(',').unwrap().1).eq(then), "{name}");
        }
    }
    site.ok(&format!("verify --dir {dir}"));
}

/// One test has them all, since the hosts' addresses are signed.
#[test]
fn deployments_go_on_with_their_bundles_and_through_a_change() {
    let _addresses = eventually("they are free", || UdpSocket::bind("127.255.0.254:7400").ok());
    let earlier = unpack(VERSION_0_4);
    assert_whole_below_its_doubt(&earlier, "bundles-shadows");
    assert_deployments_go_on(earlier);
    for release in LATER {
        let site = unpack(release);
        assert_whole(&site, "bundles-shadows", "bundles-shadows");
        assert_deployments_go_on(site);
        assert_comes_forward(unpack(release));
    }
}

fn assert_deployments_go_on(site: Sandbox) {
    assert_whole(&site, "bundles-changed", "bundles-changed");
    for name in ["bundles-shadows", "bundles-changed"] {
        let _hosts = HOSTS.map(|host| site.spawn(&format!("host {name}/hosts/{host}")));
        let reader = format!("{name}/reader");
        site.await_more(&reader, 10);
        if name == "bundles-changed" {
            // A copy with no host's bundle, and so with none of their tokens.
            fs::create_dir_all(site.path("copy/hosts")).unwrap();
            for part in ["client", deploy::names::AUTHORITY] {
                let [from, to] = [name, "copy"].map(|it| site.path(it).join(part));
                std::os::unix::fs::symlink(from, to).unwrap();
            }
            for bundles in ["copy", name] {
                site.ok(&format!("change --bundles {bundles} {SECOND} --hosts hosts.toml --yes"));
                site.await_more(&reader, 10);
            }
            assert_adds_seven(&site, &reader);
        }
        assert_whole(&site, name, &reader);
        site.ok(&format!("replace h1 --bundles {name}"));
    }
}

/// That test's hosts would answer a client with this network's file.
fn ask_no_host(site: &Sandbox, network: &std::path::Path) {
    let text = fs::read_to_string(network).unwrap();
    fs::write(network, text.replace("127.255.0.", &format!("{}.", site.subnet()))).unwrap();
}

#[test]
fn a_deployment_comes_forward_into_new_bundles() {
    let site = unpack(VERSION_0_4);
    ask_no_host(&site, &site.path("bundles-changed/client/network.json"));
    assert_comes_forward(site);
}

fn assert_comes_forward(site: Sandbox) {
    bundle_from(&site, "bundles-changed", SECOND);
    fs::remove_dir_all(site.path("bundles-changed")).unwrap();
    let _hosts = HOSTS.map(|host| site.spawn(&format!("host new/hosts/{host}")));
    site.ok("begin --bundles new");
    site.await_more("new/client", 10);
    assert_whole(&site, "bundles-changed", "new/client");
    assert_adds_seven(&site, "new/client");
}

#[test]
fn a_client_bundle_gets_its_inventory_when_it_is_used_unless_it_is_shared() {
    use std::os::unix::fs::PermissionsExt;
    let site = unpack(VERSION_0_4);
    for (dir, mode) in [("client", 0o600), ("reader", 0o640)] {
        let dir = site.path(&format!("bundles-plain/{dir}"));
        let files = ["settings.json", "network.json"].map(|it| dir.join(it));
        ask_no_host(&site, &files[1]);
        files
            .iter()
            .for_each(|it| fs::set_permissions(it, fs::Permissions::from_mode(mode)).unwrap());
        deploy::Cluster::open(&dir).unwrap();
        assert!(files.iter().all(|it| it.metadata().unwrap().permissions().mode() & 0o777 == mode));
        assert_eq!(deploy::inventory::check(&dir, &[]).unwrap().is_listed, mode == 0o600);
    }
}

/// Its logs and snapshots have trains and sets. No driver runs, so the track reads as occupied from then on.
#[test]
fn a_run_with_logged_trains_and_sets_goes_on_through_a_restart_a_set_and_a_change() {
    LATER.map(unpack).into_iter().for_each(assert_field_run_goes_on);
}

fn assert_field_run_goes_on(site: Sandbox) {
    let (name, model) = ("run-field", "field.lus --controllers 2");
    let last_inputs = || {
        site.await_more(name, 20);
        let inputs = site.ok(&format!("export --dir {name} --inputs"));
        let whole = inputs.lines().rfind(|row| row.split(',').all(|cell| !cell.is_empty()));
        whole.unwrap().split_once(',').unwrap().1.to_owned()
    };
    assert_whole(&site, name, name);
    let _run = site.spawn(&format!("run {model} --dir {name}"));
    assert_eq!(last_inputs(), "true,false,7");
    let status = site.status_of(name).unwrap();
    site.ok(&format!("restart --dir {name} {}", status["nodes"][0]["name"].as_str().unwrap()));
    assert_eq!(last_inputs(), "true,false,7");
    site.ok(&format!("set --dir {name} button true"));
    assert_eq!(last_inputs(), "true,true,7");
    site.ok(&format!("change --dir {name} {model} --yes"));
    assert_eq!(last_inputs(), "true,true,7");
    assert_whole(&site, name, name);
}

#[test]
fn a_resumed_runs_leader_hears_its_standbys_driver() {
    LATER.map(unpack).into_iter().for_each(assert_hears_both_drivers);
}

fn assert_hears_both_drivers(site: Sandbox) {
    let _run = site.spawn("run field.lus --controllers 2 --dir run-field");
    eventually("the run has resumed", || site.status_of("run-field")?["nodes"][0]["pid"].as_u64());
    site.await_more("run-field", 20);
    let open =
        |instance| field::Driver::open_instance(&site.path("run-field"), Some(instance)).unwrap();
    let mut drivers = [field::Instance::Home, field::Instance::Standby].map(open);
    eventually("the two drivers are found to disagree", || {
        for _ in 0..100 {
            for (bits, driver) in (0..).zip(&mut drivers) {
                let mut scan = field::Scan::begin();
                scan.set(driver.input("track").unwrap(), bits);
                driver.write(&scan).unwrap();
            }
            std::thread::sleep(field::LEASE / 10);
        }
        site.ok("events --dir run-field")
            .contains("the two sensors of track disagreed")
            .then_some(())
    });
}
