//! What a feeder answers while its controller is down.

use machine::program::{Buffer, Pacing, Program, Source};
use net::{Client, Endpoint, Network};
use node::clock::Clock;
use node::feeder::api::{SET_PATH, TURN_PATH, Turn, TurnRequest};
use node::feeder::{self, Config};
use protocol::command::{Hindrance, Verdict};
use protocol::{MAX_QUEUED_SETS, wiring::wire};
use serde_json::json;
use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;
use trace::{Column, Kind};

const PATIENCE: Duration = Duration::from_secs(60);

/// Serves input 0, a speed from 0 to 200.
fn start_feeder(network: &Network, dir: &Path) -> Endpoint {
    let source = Source::Sensor { input: 0, zero: 0, follows: Vec::new() };
    let buffer = Buffer { source, width: 1, capacity: 64, ride: 0, exports: Vec::new() };
    let pacing = Pacing {
        triggers_per_tick: 1,
        burst: 1,
        snapshot_interval: 16,
        commit: 2,
        slowest_commit: 2,
        longest_pause: 4,
        ..Pacing::default()
    };
    let program =
        Program { buffers: vec![buffer], streams: Vec::new(), pacing, tables: Default::default() };
    let listen = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let period = Duration::from_millis(20);
    let config = Config {
        image: wire(vec![program], &[0], &[0], &Default::default()).feeders.remove(0),
        run: 1,
        port: dir.join("port"),
        clock: Clock { period, drift_ppm: 0.0, jitter: Duration::ZERO, seed: 1 },
        columns: [(0, Column { name: "speed".into(), kind: Kind::Int { min: 0, max: 200 } })]
            .into(),
        source: feeder::Source::Set { network: network.clone().into(), listen },
    };
    std::thread::spawn(|| feeder::run(config).unwrap());
    Endpoint { host: 0, port: listen.port() }
}

/// What a caller hears when it asks for its turn, once the feeder is listening, or the refusal's status.
async fn turn(client: &Client, feeder: Endpoint, input: u32, caller: u64) -> Result<Turn, u16> {
    let request = TurnRequest { caller, input, round_trip: PATIENCE };
    for _ in 0..6_000 {
        match client.post_json(feeder, TURN_PATH, &request, PATIENCE).await {
            Err(net::Error::Unreachable { .. }) => {
                tokio::time::sleep(Duration::from_millis(10)).await
            }
            Err(net::Error::Refused { status, .. }) => return Err(status),
            other => return Ok(other.unwrap()),
        }
    }
    panic!("the feeder never listened");
}

#[test]
fn bad_values_and_a_full_queue_are_refused_and_nothing_uncommitted_is_accepted() {
    let (network, dir) = (Network::loopback(), tempfile::tempdir().unwrap());
    let (feeder, client) = (start_feeder(&network, dir.path()), Client::new(&network).unwrap());
    let set = async |bits: u64| {
        let epoch = json!({ "counter": 1, "nonce": vec![0; 8] });
        let leader = json!({ "epoch": epoch, "series": 0, "check": 0 });
        let command = json!({
            "setting": { "input": 0, "bits": bits, "is_pulse": false },
            "ticket": { "leader": leader, "challenge": 2, "number": 1 },
            "id": 1, "round_trip_ms": 0, "check": 0, "is_inquiry": false,
        });
        let request = json!({ "caller": 0, "command": command });
        client.post_json::<Option<Verdict>>(feeder, SET_PATH, &request, PATIENCE).await
    };
    net::runtime().unwrap().block_on(async {
        assert_eq!(turn(&client, feeder, 1, 0).await.unwrap_err(), 400);
        assert!(matches!(set(201).await, Err(net::Error::Refused { status: 400, .. })));
        assert_eq!(set(200).await.unwrap(), None);
        // On a starved machine, the first callers may have lost their places before the queue is full.
        for caller in 0..10_000 {
            if let Err(status) = turn(&client, feeder, 0, caller).await {
                return assert!(status == 429 && caller >= MAX_QUEUED_SETS as u64);
            }
        }
        panic!("the queue has no limit");
    });
}

#[test]
fn a_feeder_that_has_never_heard_its_instance_does_not_say_that_it_leads() {
    let (network, dir) = (Network::loopback(), tempfile::tempdir().unwrap());
    let (feeder, client) = (start_feeder(&network, dir.path()), Client::new(&network).unwrap());
    let turn = net::runtime().unwrap().block_on(turn(&client, feeder, 0, 0));
    assert_eq!(turn.unwrap().ticket, Err(Hindrance::NotLeading));
}
