//! Opens TCP connections without waiting out a lost packet.
//!
//! The kernel repeats a lost first packet only after a second. So while no attempt has ended, more
//! are made beside it, ever less often, and the first to end decides.

use futures_util::future::{BoxFuture, TryFutureExt};
use futures_util::stream::{FuturesUnordered, StreamExt};
use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::{Instant, timeout};
use tower_service::Service;

const FIRST_WAIT: Duration = Duration::from_millis(80);
const LIMIT: Duration = Duration::from_secs(3);
/// Between two probes of a silent connection. A machine that has lost power closes none, and once it is
/// back it refuses the next probe. Until then a client would hear nothing of what it says, such as its ending.
const PROBE: Duration = Duration::from_secs(1);
/// So many may go unanswered.
const PROBES: u32 = 18;

/// By address: the shortest time that a connection has taken.
#[derive(Clone, Default)]
pub struct RoundTrips(Arc<Mutex<HashMap<String, Duration>>>);

impl RoundTrips {
    pub fn note(&self, address: &str, time: Duration) {
        let mut all = crate::lock(&self.0);
        all.entry(address.into()).and_modify(|it| *it = time.min(*it)).or_insert(time);
    }

    /// The round trip to the farthest machine that has been reached.
    pub fn longest(&self) -> Duration {
        crate::lock(&self.0).values().copied().max().unwrap_or_default()
    }
}

#[derive(Clone)]
pub(crate) struct Dialler(HttpConnector, RoundTrips);

impl Dialler {
    pub fn new(round_trips: RoundTrips) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(LIMIT));
        tcp.set_keepalive(Some(PROBE));
        tcp.set_keepalive_interval(Some(PROBE));
        tcp.set_keepalive_retries(Some(PROBES));
        Self(tcp, round_trips)
    }

    pub fn without_probes(mut self) -> Self {
        self.0.set_keepalive(None);
        self.0.set_keepalive_interval(None);
        self.0.set_keepalive_retries(None);
        self
    }
}

impl Service<Uri> for Dialler {
    type Response = <HttpConnector as Service<Uri>>::Response;
    type Error = <HttpConnector as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, to: Uri) -> Self::Future {
        let Self(mut tcp, round_trips) = self.clone();
        Box::pin(first_to_end(move || {
            let (began, to, round_trips) = (Instant::now(), to.clone(), round_trips.clone());
            tcp.call(to.clone()).inspect_ok(move |_| {
                round_trips.note(to.host().unwrap_or_default(), began.elapsed())
            })
        }))
    }
}

async fn first_to_end<F: Future>(mut attempt: impl FnMut() -> F) -> F::Output {
    let (mut open, mut wait) = (FuturesUnordered::new(), FIRST_WAIT);
    loop {
        open.push(attempt());
        if let Ok(Some(outcome)) = timeout(wait, open.next()).await {
            return outcome;
        }
        wait = wait.saturating_mul(2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    /// Which attempt wins, and when, if they take so many milliseconds.
    async fn race(takes: &[u64]) -> (usize, u128) {
        let (began, mut attempts) = (Instant::now(), takes.iter().enumerate());
        let winner = first_to_end(|| {
            let (number, &ms) = attempts.next().expect("no more attempts are made");
            async move { (sleep(Duration::from_millis(ms)).await, number).1 }
        });
        (winner.await, began.elapsed().as_millis())
    }

    #[tokio::test]
    async fn a_silent_connection_is_probed_each_second_and_outlasts_an_outage_of_eighteen() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("http://{}", listener.local_addr().unwrap());
        let stream =
            Dialler::new(RoundTrips::default()).call(address.parse().unwrap()).await.unwrap();
        let socket = socket2::SockRef::from(stream.inner());
        let waits = [socket.tcp_keepalive_time(), socket.tcp_keepalive_interval()];
        assert_eq!(waits.map(|it| it.unwrap().as_secs()), [1, 1]);
        assert!(socket.keepalive().unwrap() && socket.tcp_keepalive_retries().unwrap() >= 18);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_attempt_is_overtaken_and_a_slow_one_is_not_given_up() {
        assert_eq!(race(&[4]).await, (0, 4));
        assert_eq!(race(&[1004, 4]).await, (1, 84));
        assert_eq!(race(&[300, 300, 300]).await, (0, 300));
    }
}
