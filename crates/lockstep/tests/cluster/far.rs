//! A client that learns of a change over slow links.

use crate::hosts::Deployment;
use crate::support::eventually;
use deploy::Cluster;
use deploy::moves::{Whom, follow};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;
use std::{io, thread};

/// Passes on connections to a host's supervisor, each after this long. Gives its own address.
fn slow_way(host: &net::Host, (subnet, number): (&str, u32), delay: Duration) -> String {
    let (own, target) =
        (format!("{subnet}.{}", 100 + number), (host.address.clone(), host.base_port));
    let listener = TcpListener::bind((&*own, host.base_port)).unwrap();
    let pass = move |near: TcpStream| {
        thread::sleep(delay);
        let far = TcpStream::connect(&target)?;
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &far, &mut &near));
            io::copy(&mut &near, &mut &far).and(far.shutdown(std::net::Shutdown::Both))
        })
    };
    thread::spawn(move || {
        thread::scope(|scope| {
            listener.incoming().flatten().for_each(|near| drop(scope.spawn(|| pass(near))))
        })
    });
    own
}

#[test]
fn a_client_that_no_host_answers_in_a_quarter_of_a_second_still_gets_the_next_plan() {
    let deployment = Deployment::new("");
    let (site, _hosts) = (&deployment.site, deployment.begin());
    site.await_more("client", 5);
    let mut cluster = Cluster::read(&site.path("client")).unwrap();
    for (&number, host) in &mut cluster.network.directory.hosts {
        host.address = slow_way(host, (site.subnet(), number), Duration::from_millis(300));
    }
    follow(&mut cluster, Whom::Most).unwrap();
    site.ok(
        "change --bundles bundles model.lus --placement placement.csv --hosts hosts.toml --yes",
    );
    eventually("its bundle has the new plan", || cluster.has_changed().then_some(()));
}
