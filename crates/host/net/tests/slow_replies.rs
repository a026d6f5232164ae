//! Replies that take long, on real sockets.

use axum::{Router, body::Body, routing::post};
use futures_util::stream::{self, StreamExt};
use net::{Client, Endpoint, Error, Network, Server};
use std::time::{Duration, Instant};

/// Long enough for a busy machine to pass on one piece.
const SILENCE: Duration = Duration::from_secs(5);

#[test]
fn a_long_reply_may_take_any_time_but_may_not_fall_silent() {
    let (network, runtime) = (Network::loopback(), net::runtime().unwrap());
    let server = Server::bind(&network, ([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = Endpoint { host: 0, port: server.port() };
    let pieces = |count| {
        stream::iter(0..count).then(async |_| {
            tokio::time::sleep(SILENCE / 50).await;
            Ok::<_, Error>("x")
        })
    };
    let routes = Router::new()
        .route("/slow", post(async move || Body::from_stream(pieces(55))))
        .route("/stuck", post(async move || Body::from_stream(pieces(1).chain(stream::pending()))));
    server.spawn(routes).unwrap();
    let (client, began) = (Client::new(&network).unwrap(), Instant::now());
    let ask = async |path| {
        client
            .post_stream(endpoint, path, "", 4 * SILENCE)
            .await?
            .bytes_unless_silent(SILENCE)
            .await
    };
    let (slow, stuck) = runtime.block_on(futures_util::future::join(ask("/slow"), ask("/stuck")));
    assert!(slow.unwrap().len() == 55 && began.elapsed() > SILENCE);
    assert!(matches!(stuck, Err(Error::TimedOut)));
}
