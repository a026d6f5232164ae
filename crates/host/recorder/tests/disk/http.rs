use crate::traffic::*;
use net::{Client, Endpoint, Network, Server};
use recorder::api::{self, Batch, Column, History, Read, Span, Status};
use recorder::store::Store;
use std::collections::BTreeMap;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(60);

fn serve(store: &Store) -> (Client, Endpoint) {
    let network = Network::loopback();
    let server = Server::bind(&network, ([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = Endpoint { host: 0, port: server.port() };
    server.spawn(recorder::routes(store.reader().clone(), Default::default())).unwrap();
    (Client::new(&network).unwrap(), endpoint)
}

fn json(request: &Read) -> Vec<u8> {
    serde_json::to_vec(request).unwrap()
}

/// None at the stream's end.
async fn next_frame(reply: &mut net::Reply, received: &mut Vec<u8>) -> Option<Batch> {
    loop {
        if let Some(batch) = api::take_frame(received).unwrap() {
            return Some(batch);
        }
        received.extend(reply.chunk().await.unwrap()?);
    }
}

#[test]
fn a_follower_gets_each_tick_once_and_then_heartbeats_while_another_never_reads() {
    let root = tempfile::tempdir().unwrap();
    let (mut store, mut traffic) = (created(&settings(root.path(), 0)), Traffic::new(9));
    traffic.feed(&mut [&mut store], 10);
    store.checkpoint().unwrap();
    let (client, endpoint) = serve(&store);
    net::runtime().unwrap().block_on(async {
        let follow = || client.post_stream(endpoint, api::FOLLOW, json(&everything()), PATIENCE);
        let (_silent, mut reply) = (follow().await.unwrap(), follow().await.unwrap());
        let (mut received, mut seen) = (Vec::new(), BTreeMap::<Column, Vec<u64>>::new());
        for _ in 0..5 {
            let committed = traffic.committed();
            while committed
                .iter()
                .any(|(column, expected)| seen.get(column) != Some(&expected.values))
            {
                for series in next_frame(&mut reply, &mut received).await.unwrap().series {
                    let values = seen.entry(series.column).or_default();
                    assert_eq!(series.first, values.len() as u64);
                    values.extend(series.values);
                    assert!(committed[&series.column].values.starts_with(values));
                }
            }
            while next_frame(&mut reply, &mut received).await != Some(Batch::default()) {}
            traffic.feed(&mut [&mut store], 3);
            store.checkpoint().unwrap();
        }
    });
}

#[test]
fn a_follow_stream_ends_with_its_spans_and_reads_and_status_match_the_store() {
    let root = tempfile::tempdir().unwrap();
    let mut store = created(&settings(root.path(), 0));
    Traffic::new(10).feed(&mut [&mut store], 10);
    let (client, endpoint) = serve(&store);
    net::runtime().unwrap().block_on(async {
        let request = Read {
            pedigrees: false,
            spans: vec![Span { column: Column::Output(10), from: 3, to: Some(9) }],
            times: true,
        };
        let expected = store.reader().read(&request).unwrap();
        let body = client.post(endpoint, api::READ, json(&request), PATIENCE).await.unwrap();
        assert_eq!(postcard::from_bytes::<Batch>(&body).unwrap(), expected);

        let mut reply =
            client.post_stream(endpoint, api::FOLLOW, json(&request), PATIENCE).await.unwrap();
        let mut received = Vec::new();
        assert_eq!(next_frame(&mut reply, &mut received).await, Some(expected));
        assert_eq!(next_frame(&mut reply, &mut received).await, None);

        let status: Status = client.get_json(endpoint, api::STATUS, PATIENCE).await.unwrap();
        assert_eq!(status.columns, store.reader().status().unwrap().columns);
        assert!(status.disk.used_bytes > 0 && status.disk.free_bytes > 0);
    });
}

#[test]
fn a_follower_can_ask_for_a_pause_between_frames() {
    let root = tempfile::tempdir().unwrap();
    let store = created(&settings(root.path(), 0));
    let (client, endpoint) = serve(&store);
    net::runtime().unwrap().block_on(async {
        let (path, began) = (format!("{}?pause_ms=200", api::FOLLOW), std::time::Instant::now());
        let mut reply =
            client.post_stream(endpoint, &path, json(&everything()), PATIENCE).await.unwrap();
        let mut received = Vec::new();
        for _ in 0..3 {
            next_frame(&mut reply, &mut received).await.unwrap();
        }
        assert!(began.elapsed().as_millis() >= 400);
    });
}

#[test]
fn bad_requests_and_a_starting_recorder_are_refused_with_the_cause() {
    let root = tempfile::tempdir().unwrap();
    let (ready, starting) =
        (created(&settings(root.path(), 0)), Store::open(&settings(root.path(), 1)).unwrap());
    let many = |column, count| {
        json(&Read {
            spans: vec![Span { column, from: 0, to: None }; count],
            times: false,
            pedigrees: false,
        })
    };
    let cases = [
        (&ready, b"{\"spans\": 3}".to_vec(), 400, "malformed request"),
        (&ready, many(Column::Output(99), 1), 400, "Output(99) is not in zone 0"),
        (&ready, many(Column::Output(10), api::MAX_SPANS + 1), 400, "at most 65536 spans"),
        (&ready, vec![b' '; api::MAX_REQUEST_BYTES + 1], 413, "limit"),
        (&starting, json(&everything()), 503, "opening its store"),
    ];
    for (store, body, expected, cause) in cases {
        for path in [api::READ, api::FOLLOW] {
            let (client, endpoint) = serve(store);
            let outcome = net::runtime().unwrap().block_on(client.post(
                endpoint,
                path,
                body.clone(),
                PATIENCE,
            ));
            let Err(net::Error::Refused { status, message }) = outcome else {
                panic!("{cause}: {outcome:?}")
            };
            assert!(status == expected && message.contains(cause), "{status} {message}");
        }
    }
}
