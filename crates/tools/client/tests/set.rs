//! What `set` makes of a feeder that refuses, falls silent or lies.

use axum::{Json, Router, http::StatusCode, routing::post};
use client::{Error, Setter};
use deploy::{Cluster, Input, InputMode, Manifest, Service, Settings};
use net::{Endpoint, Network, Server};
use node::feeder::api::{SET_PATH, TURN_PATH, Turn};
use protocol::command::Ticket;
use std::time::Duration;
use trace::{Column, Kind};

/// The feeder gives a ticket with the status `turn`, and `answer` to the command.
fn error_after(turn: StatusCode, answer: (StatusCode, &'static str)) -> Error {
    let network = Network::loopback();
    let server = Server::bind(&network, ([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = Endpoint { host: 0, port: server.port() };
    let routes = Router::new().route(SET_PATH, post(move || async move { answer }));
    let ticket = Turn { ticket: Ok(Ticket::new(Default::default(), 2, 1)), waited: Duration::ZERO };
    server
        .spawn(routes.route(TURN_PATH, post(move || async move { (turn, Json(ticket)) })))
        .unwrap();
    let column = Column { name: "track".into(), kind: Kind::Bool };
    let manifest = Manifest {
        run: 1,
        local: false,
        inputs: vec![Input { column, controller: 0, zone: 0, feeder: 0 }],
        streams: Vec::new(),
        sites: Vec::new(),
        nodes: Vec::new(),
        zones: Vec::new(),
        feeders: vec![Service { name: "feed-0".into(), endpoint }],
        hosts: 1,
        blocks: 1,
        standbys: Vec::new(),
        placement: None,
        gaps: Default::default(),
        bound_hz: 50.0,
    };
    let settings = Settings {
        superseded: Vec::new(),
        keep_seconds: None,
        inputs: InputMode::Manual,
        tick_limit: None,
        seed: 1,
        drift_ppm: 0.0,
        jitter_ms: 0.0,
        medium_ms: 2.0,
        field: Default::default(),
        ages_ms: Vec::new(),
    };
    let cluster = Cluster {
        revocation: Default::default(),
        refresh: Default::default(),
        dir: Default::default(),
        manifest,
        settings,
        network,
        past: Default::default(),
        form: deploy::Form::Planned,
        scratch: Vec::new(),
        bundles: None,
        is_held: false,
        salvage: None,
    };
    Setter::new(&cluster).unwrap().set("track", "true", Duration::from_secs(3)).unwrap_err()
}

#[test]
fn a_value_that_may_be_latched_is_never_reported_as_not_set() {
    let false_verdicts = [r#"{"code": 3, "check": 1}"#, r#"{"code": 99, "check": 1}"#];
    let answers = false_verdicts.into_iter().chain(["null"]).map(|it| (StatusCode::OK, it));
    std::thread::scope(|scope| {
        for answer in answers.chain([(StatusCode::CONFLICT, ""), (StatusCode::BAD_REQUEST, "")]) {
            scope.spawn(move || {
                let error = error_after(StatusCode::OK, answer);
                assert!(matches!(error, Error::InDoubt { .. }), "{answer:?}: {error}");
            });
        }
    });
}

#[test]
fn a_value_that_finds_the_queue_full_is_reported_as_not_set() {
    let error = error_after(StatusCode::TOO_MANY_REQUESTS, (StatusCode::OK, "null"));
    assert!(matches!(error, Error::NotSet { .. }), "{error}");
}
