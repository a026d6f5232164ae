//! A server on a machine of one core. The test has a process to itself, which counts its cores once.

use axum::{Router, routing::post};
use net::{Client, Endpoint, Network, Server};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::time::{Duration, Instant};

#[test]
fn a_long_reply_to_a_client_is_spread_out() {
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();
    let network = Network::loopback();
    let server = Server::bind(&network, ([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = Endpoint { host: 0, port: server.port() };
    server.spawn(Router::new().route("/", post(async || vec![7u8; 4_000_000]))).unwrap();
    let (client, began) = (Client::new(&network).unwrap(), Instant::now());
    let reply = client.post(endpoint, "/", "", Duration::from_secs(120));
    assert_eq!(net::runtime().unwrap().block_on(reply).unwrap().len(), 4_000_000);
    assert!(began.elapsed() > Duration::from_secs(1), "it took {:?}", began.elapsed());
}
