//! Clients behind slow links.

use crate::hosts::Deployment;
use crate::support::{PATIENCE, Sandbox, eventually, slow_way};
use client::Setter;
use deploy::Cluster;
use deploy::moves::{Whom, follow};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

const DELAY: Duration = Duration::from_millis(300);

/// The client's bundle, with each supervisor behind a way that takes `delay` to connect.
fn far_client(site: &Sandbox, delay: Duration) -> Cluster {
    let mut cluster = Cluster::read(&site.path("client")).unwrap();
    for (&number, host) in &mut cluster.network.directory.hosts {
        let target = host.authority(0);
        host.address = format!("{}.{}", site.subnet(), 100 + number);
        slow_way(TcpListener::bind(host.authority(0)).unwrap(), target, [delay, Duration::ZERO]);
    }
    cluster
}

#[test]
fn a_status_that_is_told_the_round_trip_hears_hosts_that_take_a_second_to_answer() {
    let deployment = Deployment::new("");
    let (site, _hosts) = (&deployment.site, deployment.begin());
    site.await_more("client", 5);
    let mut cluster = far_client(site, Duration::from_secs(1));
    let survey = monitor::Surveyor::once(&mut cluster, Duration::from_millis(2500)).unwrap();
    let status = monitor::Status::of(&monitor::Diagnosis::of(&survey)).to_string();
    assert!(!status.contains("no host answers"), "{status}");
}

#[test]
fn a_client_that_no_host_answers_in_a_quarter_of_a_second_still_gets_the_next_plan() {
    let deployment = Deployment::new("");
    let (site, _hosts) = (&deployment.site, deployment.begin());
    site.await_more("client", 5);
    let mut cluster = far_client(site, DELAY);
    follow(&mut cluster, Whom::Most).unwrap();
    site.ok(
        "change --bundles bundles model.lus --placement placement.csv --hosts hosts.toml --yes",
    );
    eventually("its bundle has the new plan", || cluster.has_changed().then_some(()));
}

#[test]
fn a_status_whose_first_question_for_a_later_plan_went_unanswered_still_surveys_that_plan() {
    let deployment = Deployment::new("");
    let (site, _hosts) = (&deployment.site, deployment.begin());
    site.await_more("client", 5);
    site.ok(
        "change --bundles bundles model.lus --placement placement.csv --hosts hosts.toml --yes",
    );
    let mut cluster = Cluster::read(&site.path("client")).unwrap();
    let old = cluster.manifest.run;
    eventually("the hosts answer", || {
        let survey = monitor::Surveyor::once(&mut cluster, Duration::ZERO).unwrap();
        monitor::Status::of(&monitor::Diagnosis::of(&survey))
            .to_string()
            .starts_with("healthy")
            .then_some(())
    });
    assert_ne!(cluster.manifest.run, old);
}

#[test]
fn a_far_set_gets_in_while_a_near_client_keeps_setting_the_same_input() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (y: int); let y = x; tel");
    let _run = site.start("m.lus --controllers 1");
    let near = Cluster::open(&site.path("run")).unwrap();
    let (mut far, port) = (near.clone(), near.manifest.feeders[0].endpoint.port);
    let host = far.network.directory.hosts.get_mut(&0).unwrap();
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), host.authority(port));
    host.base_port = listener.local_addr().unwrap().port() - port;
    slow_way(listener, target, [Duration::ZERO, DELAY]);

    let near = Setter::new(&near).unwrap();
    let far = thread::spawn(move || Setter::new(&far)?.set("x", "7", PATIENCE));
    while !far.is_finished() {
        near.set("x", "1", PATIENCE).unwrap();
    }
    let tick = far.join().unwrap().unwrap();
    site.await_saved(tick + 1);
    let saved = site.ok("export --dir run");
    assert!(saved.contains(&format!(",1\n{tick},7\n")), "{saved}");
}
