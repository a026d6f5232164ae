//! Well-formed requests with empty, huge and inconsistent fields, which `lockstep` itself would never send.

use crate::hosts::Deployment;
use crate::operators::{await_recorders, deployment, issue, post};
use crate::support::PATIENCE;
use deploy::{Cluster, api};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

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

#[test]
fn no_odd_request_of_any_bundle_ends_a_node_or_swells_or_forges_an_event() {
    let it = deployment(3);
    issue(&it, "desk", "--set on");
    issue(&it, "works", "--may resume,switch,clear,change,upgrade");
    issue(&it, "console", "--serve 127.0.0.1");
    let manifest = cluster(&it, "client").manifest;
    let (feeder, node) = (manifest.feeders[0].endpoint, &manifest.nodes[0]);
    let (doubt, host) = (doubt(&it, json!([feeder])), api::supervisor(node.host));
    let machine = cluster(&it, "client").network.directory.hosts[&node.host].clone();
    let (badge, trip) = (json!({"name": "desk", "generation": 0}), json!({"secs": 0, "nanos": 0}));
    let requests = [
        (host, api::DOUBT, doubt.clone()),
        (host, api::COMMAND, json!({"verb": "set on to true at tick 1", "nodes": []})),
        (host, api::COMMAND, json!({"verb": "switch", "nodes": [node.name]})),
        (host, api::COMMAND, json!({"verb": "clear", "nodes": [], "alias": "a"})),
        (host, api::ORDER, json!({"action": "resume", "nodes": [node.name], "alias": node.name})),
        (host, api::ORDER, json!({"action": "resume", "nodes": [node.name]})),
        (host, api::INTENT, json!(1)),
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
    let pids = || {
        let client = cluster(&it, "client").client().unwrap();
        Vec::from_iter((0..3).flat_map(|host| {
            let asked = client.get_json(api::supervisor(host), api::NODES, PATIENCE);
            let status: api::HostStatus = runtime.block_on(asked).unwrap();
            status.nodes.into_iter().map(|it| it.pid)
        }))
    };
    await_recorders(&it);
    let before = pids();
    for bundle in ["desk", "works", "console", "bundles/reader", "client"] {
        let client = cluster(&it, bundle).client().unwrap();
        for (to, path, body) in &requests {
            let mut bodies = vec![body.clone(); 12];
            bodies[1..].iter_mut().for_each(|it| distort(it, &mut random));
            let sent = bodies.iter().map(|it| client.post_json::<Value>(*to, path, it, PATIENCE));
            for answer in runtime.block_on(futures_util::future::join_all(sent)) {
                let is_answered = matches!(
                    answer,
                    Ok(_) | Err(net::Error::Refused { .. } | net::Error::Broken(_))
                );
                assert!(is_answered, "{bundle}, {path}: {answer:?}");
            }
        }
    }
    it.await_more(10);
    assert_eq!(pids(), before);
    assert!(!it.ok("export --dir client --inputs on").contains("true"), "nothing was set");
    for event in it.ok("events --dir client --json").lines() {
        assert!(event.len() < 2_000, "{}", &event[..2_000]);
        assert!(!event.contains("at tick 1, by desk"), "{event}");
    }
}
