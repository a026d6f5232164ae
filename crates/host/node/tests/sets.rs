//! What a feeder answers while its controller is down.

use machine::program::{Buffer, Pacing, Program, Source};
use net::{Client, Endpoint, Network};
use node::clock::Clock;
use node::feeder::api::{LEAD_PATH, NOT_LEADING, SET_PATH, SetReply, SetRequest};
use node::feeder::{self, Config};
use protocol::{MAX_QUEUED_SETS, wiring::wire};
use std::net::TcpListener;
use std::num::NonZeroU64;
use std::path::Path;
use std::time::Duration;
use tokio::task::JoinSet;
use trace::{Column, Kind};

/// Serves input 0, a speed from 0 to 200.
fn start_feeder(network: &Network, dir: &Path) -> Endpoint {
    let source = Source::Sensor { input: 0, zero: 0 };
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
        image: wire(vec![program], &[0], &[0]).feeders.remove(0),
        run: 1,
        port: dir.join("port"),
        clock: Clock { period, drift_ppm: 0.0, jitter: Duration::ZERO, seed: 1 },
        columns: [(0, Column { name: "speed".into(), kind: Kind::Int { min: 0, max: 200 } })]
            .into(),
        source: feeder::Source::Set { network: network.clone(), listen },
    };
    std::thread::spawn(|| feeder::run(config).unwrap());
    Endpoint { host: 0, port: listen.port() }
}

/// The status of the refusal, once the feeder is listening.
async fn refusal(client: Client, feeder: Endpoint, input: u32, bits: u64, id: u64) -> u16 {
    let request = SetRequest { input, bits, id: NonZeroU64::new(id), ticket: None };
    for _ in 0..6_000 {
        match client
            .post_json::<SetReply>(feeder, SET_PATH, &request, Duration::from_secs(60))
            .await
        {
            Err(net::Error::Unreachable { .. }) => {
                tokio::time::sleep(Duration::from_millis(10)).await
            }
            Err(net::Error::Refused { status, .. }) => return status,
            other => panic!("nothing can be committed, yet the answer was {other:?}"),
        }
    }
    panic!("the feeder never listened");
}

#[test]
fn bad_values_and_a_full_queue_are_refused_and_nothing_uncommitted_is_accepted() {
    let (network, dir) = (Network::loopback(), tempfile::tempdir().unwrap());
    let (feeder, client) = (start_feeder(&network, dir.path()), Client::new(&network).unwrap());
    let set = |input, bits, id| refusal(client.clone(), feeder, input, bits, id);
    net::runtime().unwrap().block_on(async {
        assert_eq!((set(0, 201, 0).await, set(1, 5, 0).await), (400, 400));
        let ids = 1..=MAX_QUEUED_SETS as u64 + 1;
        let mut sets: JoinSet<_> = ids.map(|id| set(0, 5, id)).collect();
        assert_eq!(sets.join_next().await.unwrap().unwrap(), 429);
        // At most one of these two ids was the one refused.
        assert!([set(0, 6, 1).await, set(0, 6, 2).await].contains(&400));
        assert!(sets.try_join_next().is_none());
    });
}

#[test]
fn a_feeder_that_has_never_heard_its_instance_does_not_say_that_it_leads() {
    let (network, dir) = (Network::loopback(), tempfile::tempdir().unwrap());
    let (feeder, client) = (start_feeder(&network, dir.path()), Client::new(&network).unwrap());
    net::runtime().unwrap().block_on(async {
        // It listens once it refuses that.
        refusal(client.clone(), feeder, 1, 5, 0).await;
        let ticket = client.post_json::<u64>(feeder, LEAD_PATH, &0, Duration::from_secs(60)).await;
        assert!(
            matches!(ticket, Err(net::Error::Refused { status: NOT_LEADING, .. })),
            "{ticket:?}"
        );
    });
}
