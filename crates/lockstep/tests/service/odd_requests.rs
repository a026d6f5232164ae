//! Well-formed requests with empty, huge and inconsistent fields, which `lockstep` itself would never send.

use crate::hosts::Deployment;
use crate::operators::{await_recorders, deployment, issue, post};
use crate::support::{PATIENCE, eventually};
use deploy::{Cluster, api};
use futures_util::StreamExt;
use rand::{Rng, SeedableRng, rngs::StdRng};
use recorder::api as history;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::collections::BTreeMap;

fn cluster(it: &Deployment, bundle: &str) -> Cluster {
    Cluster::read(&it.path(bundle)).unwrap()
}

/// Of a command that no controller would latch, since its checksums are wrong.
fn doubt(it: &Deployment, feeders: Value) -> Value {
    let manifest = cluster(it, "client").manifest;
    let input = client::find_input(&manifest, "on").unwrap();
    let epoch = json!({"counter": 1, "nonce": [1, 1, 1, 1, 1, 1, 1, 1]});
    let leader = json!({"epoch": epoch, "series": 0, "check": 0});
    json!({
        "attempt": {"what": "set on to true", "plan": manifest.run, "zone": 0, "input": input, "number": 1, "id": 1},
        "feeders": feeders,
        "command": {
            "setting": {"input": input, "bits": 1, "is_pulse": false},
            "id": 1,
            "ticket": {"leader": leader, "challenge": 0, "number": 1},
            "round_trip_ms": 0,
            "check": 0,
            "is_inquiry": true,
        },
    })
}

#[test]
fn a_doubt_with_no_feeder_is_refused_and_a_stored_one_stops_no_start() {
    let mut it = deployment(3);
    issue(&it, "desk", "--set on");
    let doubt = doubt(&it, json!([]));
    assert_eq!(post(&it, "desk", 1, api::DOUBT, &doubt), 400);
    it.kill(1);
    std::fs::create_dir_all(it.path("data-h1/doubts")).unwrap();
    it.write("data-h1/doubts/0000000000000001.json", &doubt.to_string());
    it.start(1);
    await_recorders(&it);
    assert!(!it.path("data-h1/doubts/0000000000000001.json").exists());
}

#[test]
fn a_host_that_cannot_keep_a_doubt_does_not_promise_its_outcome() {
    let it = deployment(3);
    let feeders = cluster(&it, "client").manifest.feeders;
    let doubt = doubt(&it, json!([feeders[0].endpoint]));
    it.write("data-h1/doubts", "no directory");
    assert_eq!(
        [1, 1, 2].map(|host| post(&it, "client", host, api::DOUBT, &doubt)),
        [503, 503, 200]
    );
}

/// Gives some of the fields an extreme value of their own type.
fn distort(value: &mut Value, random: &mut StdRng) {
    let choice = random.random_range(0..12);
    match value {
        Value::Object(fields) => fields.values_mut().for_each(|it| distort(it, random)),
        Value::Array(items) if choice < 3 => items.clear(),
        Value::Array(items) if choice < 6 => {
            *items = items.iter().cycle().take(5_000).cloned().collect()
        }
        Value::Array(items) => items.iter_mut().for_each(|it| distort(it, random)),
        Value::String(text) if choice < 2 => text.clear(),
        Value::String(text) if choice < 6 => *text += &"7".repeat(100_000),
        Value::String(text) if choice < 7 => *text += "\nforged",
        Value::Number(_) if choice < 2 => {
            *value =
                [0, 2, 255, 65_535, u32::MAX.into(), u64::MAX][random.random_range(0..6)].into()
        }
        Value::Bool(it) if choice < 3 => *it = !*it,
        _ => {}
    }
}

/// Each kind, with the one that may do anything last.
const BUNDLES: [&str; 5] = ["desk", "works", "console", "bundles/reader", "client"];

fn deployment_with_bundles() -> Deployment {
    let it = deployment(3);
    issue(&it, "desk", "--set on");
    issue(&it, "works", "--may resume,switch,clear,change,upgrade");
    issue(&it, "console", "--serve 127.0.0.1");
    it
}

fn pids(it: &Deployment) -> Vec<Option<u32>> {
    let (runtime, client) = (net::runtime().unwrap(), cluster(it, "client").client().unwrap());
    Vec::from_iter((0..3).flat_map(|host| {
        let asked = client.get_json(api::supervisor(host), api::NODES, PATIENCE);
        let status: api::HostStatus = runtime.block_on(asked).unwrap();
        status.nodes.into_iter().map(|it| it.pid)
    }))
}

/// A server may hang up on a body that is too long.
fn is_answered<T>(answer: &Result<T, net::Error>) -> bool {
    matches!(answer, Ok(_) | Err(net::Error::Refused { .. } | net::Error::Broken(_)))
}

#[test]
fn no_odd_request_of_any_bundle_ends_a_node_or_swells_or_forges_an_event() {
    let it = deployment_with_bundles();
    let manifest = cluster(&it, "client").manifest;
    let (feeder, node) = (manifest.feeders[0].endpoint, &manifest.nodes[0]);
    let (doubt, host) = (doubt(&it, json!([feeder])), api::supervisor(node.host));
    let machine = cluster(&it, "client").network.directory.hosts[&node.host].clone();
    let (badge, trip) = (json!({"name": "desk", "generation": 0}), json!({"secs": 0, "nanos": 0}));
    let relayed =
        json!({"is_limited": false, "operator": "desk", "command": doubt["command"], "tick": 1});
    let requests = [
        (host, api::DOUBT, doubt.clone()),
        (host, api::COMMAND, json!({"verb": "set on to true at tick 1", "nodes": []})),
        (host, api::COMMAND, json!({"verb": "switch", "nodes": [node.name]})),
        (host, api::COMMAND, json!({"verb": "clear", "nodes": [], "alias": "a"})),
        (host, api::ORDER, json!({"action": "resume", "nodes": [node.name], "alias": node.name})),
        (host, api::ORDER, json!({"action": "resume", "nodes": [node.name]})),
        (host, api::INTENT, json!(1)),
        (host, node::feeder::api::RELAYED_PATH, relayed),
        (host, api::OUTVOTED, json!("rec")),
        (host, api::BEGIN, json!({"disk": 1})),
        (host, api::MOVES, json!({"0": machine})),
        (host, net::DENIAL, json!({"operator": "nobody", "what": "stop", "ground": "no_right"})),
        (host, net::revocations::ROUTE, json!([{"badge": badge, "signature": "00"}])),
        (host, "/v1/upgrade", json!({"build": {"version": "0", "protocol": 1}, "is_stop": false})),
        (feeder, "/turn", json!({"caller": 1, "input": 0, "round_trip": trip})),
        (feeder, "/set", json!({"caller": 1, "command": doubt["command"]})),
    ];
    let (runtime, mut random) = (net::runtime().unwrap(), StdRng::seed_from_u64(1));
    await_recorders(&it);
    let before = pids(&it);
    for bundle in BUNDLES {
        let client = cluster(&it, bundle).client().unwrap();
        for (to, path, body) in &requests {
            let mut bodies = vec![body.clone(); 12];
            bodies[1..].iter_mut().for_each(|it| distort(it, &mut random));
            let sent = bodies.iter().map(|it| client.post_json::<Value>(*to, path, it, PATIENCE));
            for answer in runtime.block_on(futures_util::future::join_all(sent)) {
                assert!(is_answered(&answer), "{bundle}, {path}: {answer:?}");
            }
        }
    }
    it.await_more(10);
    assert_eq!(pids(&it), before);
    assert!(!it.ok("export --dir client --inputs on").contains("true"), "nothing was set");
    for event in it.ok("events --dir client --json").lines() {
        assert!(event.len() < 2_000, "{}", &event[..2_000]);
        assert!(!event.contains("at tick 1, by desk"), "{event}");
    }
}

/// The bytes of `sound`, and of others of its type that have one or two extreme numbers.
fn variants<T: Serialize + DeserializeOwned>(
    sound: &T,
    encode: impl Fn(&T) -> Vec<u8>,
    random: &mut StdRng,
) -> Vec<Vec<u8>> {
    let variant = || {
        let mut bytes = postcard::to_stdvec(sound).unwrap();
        for _ in 0..random.random_range(1..3) {
            let at = random.random_range(0..bytes.len());
            let extremes = [0, 1, u64::from(bytes[at]) + 1, u32::MAX.into(), 1 << 62, u64::MAX];
            let number = postcard::to_stdvec(&extremes[random.random_range(0..6)]).unwrap();
            bytes.splice(at..=at, number);
        }
        postcard::from_bytes::<T>(&bytes).ok()
    };
    let others = std::iter::repeat_with(variant).flatten().take(100);
    [encode(sound)].into_iter().chain(others.map(|it| encode(&it))).collect()
}

fn plain<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

#[test]
fn no_odd_read_of_any_bundle_ends_a_node_or_changes_the_history() {
    let it = deployment_with_bundles();
    await_recorders(&it);
    let (before, saved) = (pids(&it), it.ok("export --dir client --to 10"));
    let (runtime, mut random) = (net::runtime().unwrap(), StdRng::seed_from_u64(1));
    let recorder = cluster(&it, "client").manifest.zones[0][0].endpoint;
    let host = api::supervisor(recorder.host);
    let owner = cluster(&it, "client").client().unwrap();
    let name = eventually("a volume is sealed", || {
        let sealed = owner.post(recorder, history::SEAL, plain(&history::Seal::Plain), PATIENCE);
        serde_json::from_slice(&runtime.block_on(sealed).ok()?).ok()
    });
    it.await_more(5);
    for bundle in BUNDLES {
        let client = cluster(&it, bundle).client().unwrap();
        let post = |path, body| runtime.block_on(client.post(recorder, path, body, PATIENCE));
        let rest = volumes::Volume::check(post(history::REST, Vec::new()).unwrap().to_vec());
        let summary = rest.unwrap().summary(|_| 0).unwrap();
        let span = |column| history::Span { column, from: 1, to: Some(9) };
        let spans = [volumes::Column::Input(0), volumes::Column::Output(0)].map(span);
        let read = history::Read { spans: spans.into(), times: true, pedigrees: true };
        let mut reads = variants(&read, |it| serde_json::to_vec(it).unwrap(), &mut random);
        for count in [0, history::MAX_SPANS, history::MAX_SPANS + 1] {
            let read = history::Read { spans: vec![spans[1]; count], ..read.clone() };
            reads.push(serde_json::to_vec(&read).unwrap());
        }
        let floor = history::Seal::Floor { base: vec![1], name, eras: vec![None] };
        let ledgers = BTreeMap::from([(0u32, None), (1, Some(5u64))]);
        let piece: (u8, volumes::Name, _, usize) = (0, name, 0..100u64, 0);
        let requests = [
            (recorder, history::READ, reads.clone()),
            (recorder, history::FOLLOW, reads),
            (
                recorder,
                history::JUDGE,
                variants(&summary, |it| net::Packed(it).bytes(), &mut random),
            ),
            (recorder, history::LEDGERS, variants(&ledgers, plain, &mut random)),
            (host, volumes::ROUTE, variants(&piece, plain, &mut random)),
        ];
        for (to, path, bodies) in requests {
            let sent = bodies.into_iter().map(|it| client.post_stream(to, path, it, PATIENCE));
            let sent = futures_util::stream::iter(sent).map(async |it| it.await.map(drop));
            let answers = runtime.block_on(sent.buffered(4).collect::<Vec<_>>());
            let is_open = bundle == "client" || path != history::LEDGERS;
            assert_eq!(
                answers.iter().any(Result::is_ok),
                is_open,
                "{bundle}, {path}: {:?}",
                answers[0]
            );
            assert!(answers.iter().all(is_answered), "{bundle}, {path}: {answers:?}");
        }
        for seal in [floor, history::Seal::Checkpoint(1, vec![1])] {
            let answer = post(history::SEAL, plain(&seal));
            assert!(
                matches!(answer, Err(net::Error::Refused { status: 400 | 403, .. })),
                "{answer:?}"
            );
        }
        for number in [0, 1 << 62, u64::MAX] {
            for path in [api::SURVEY, api::LOGBOOK].map(|it| format!("{it}/{number}")) {
                let answer = runtime.block_on(client.get(host, &path, PATIENCE));
                assert!(is_answered(&answer), "{bundle}, {path}: {answer:?}");
            }
        }
    }
    it.await_more(10);
    assert_eq!((pids(&it), it.ok("export --dir client --to 10")), (before, saved));
    it.ok("verify --dir client");
}

#[test]
fn no_bundle_reaches_the_routes_of_hosts_or_changes_the_plan_without_the_authority() {
    use deploy::change::crosscheck;
    let it = deployment_with_bundles();
    let of_hosts =
        [api::HELLO, api::SECOND, api::COPY_EVENTS, api::DIFFERENCE, volumes::PEER_ROUTE];
    let of_changes = [api::CHANGE, crosscheck::ROUTE];
    for bundle in BUNDLES {
        let token = cluster(&it, bundle).network.credentials.token;
        let of_changes = of_changes.map(|it| format!("{it}/{token}"));
        for path in of_hosts.into_iter().chain(of_changes.iter().map(String::as_str)) {
            let body = json!({"staged": 1, "inputs": []});
            let answer = || Some(post(&it, bundle, 1, path, &body)).filter(|&it| it != 503);
            assert_eq!(eventually("the host is sure", answer), 403, "{bundle}, {path}");
        }
    }
}
