//! Connects to a host at whichever of its addresses it proves itself, as in Happy Eyeballs (RFC 8305).

use crate::dialler::Dialler;
use crate::names::{self, AddressBook};
use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{FuturesUnordered, StreamExt};
use hyper::Uri;
use hyper_rustls::HttpsConnector;
use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll};
use std::time::Duration;
use tower_service::Service;

/// What each address gets before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(100);
/// What a look-up gets once the proven address has failed. Callers must soon learn that a server is down.
const GRACE: Duration = Duration::from_millis(250);
pub(crate) const NO_ROUTE: &str = "this machine has no route to that";

type Stream = <HttpsConnector<Dialler> as Service<Uri>>::Response;

#[derive(Clone)]
pub(crate) struct Connector {
    pub tls: HttpsConnector<Dialler>,
    pub book: AddressBook,
}

impl Connector {
    /// Tries `known` first, and then the addresses that the URL's name has now.
    pub async fn find(&self, url: &Uri, known: Option<IpAddr>) -> Result<Stream, String> {
        let name = host_of(url);
        let attempt = |address| self.attempt(url, address);
        let (address, stream) = race(known, names::look_up(name), attempt).await?;
        self.book.prove(name, address).await;
        Ok(stream)
    }

    async fn attempt(&self, url: &Uri, address: IpAddr) -> Result<Stream, String> {
        let socket = SocketAddr::new(address, url.port_u16().unwrap_or_default());
        let user = url.authority().and_then(|it| it.as_str().split_once('@'));
        let url = match user {
            Some((user, _)) => format!("https://{user}@{socket}"),
            None => format!("http://{socket}"),
        };
        let url = url.parse::<Uri>().map_err(|error| error.to_string())?;
        self.tls.clone().call(url).await.map_err(|error| explain(&*error, address))
    }
}

impl Service<Uri> for Connector {
    type Response = Stream;
    type Error = String;
    type Future = BoxFuture<'static, Result<Stream, String>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), String>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, url: Uri) -> Self::Future {
        let own = self.clone();
        Box::pin(async move {
            match host_of(&url).parse() {
                Ok(address) => own.attempt(&url, address).await,
                Err(_) => own.find(&url, own.book.proven(host_of(&url))).await,
            }
        })
    }
}

fn host_of(url: &Uri) -> &str {
    url.host().unwrap_or_default().trim_matches(['[', ']'])
}

fn explain(error: &(dyn std::error::Error + 'static), address: IpAddr) -> String {
    use rustix::io::Errno;
    if let Some(source) = error.source() {
        return explain(source, address);
    }
    let (cause, family) = (error.to_string(), if address.is_ipv4() { "IPv4" } else { "IPv6" });
    match error.downcast_ref().and_then(Errno::from_io_error) {
        Some(Errno::NETUNREACH | Errno::AFNOSUPPORT | Errno::ADDRNOTAVAIL) => {
            format!("{NO_ROUTE} {family} address ({cause})")
        }
        _ if cause.starts_with("invalid peer certificate") => {
            format!("it may belong to another deployment ({cause})")
        }
        _ => cause.trim_start_matches("unexpected error: ").into(),
    }
}

/// The first attempt to succeed, or why each has failed. Nothing is looked up while `known` has its head start.
async fn race<T, F: Future<Output = Result<T, String>>>(
    known: Option<IpAddr>,
    look_up: impl Future<Output = Result<Vec<IpAddr>, String>>,
    attempt: impl Fn(IpAddr) -> F,
) -> Result<(IpAddr, T), String> {
    let (mut untried, mut open) = (VecDeque::from_iter(known), FuturesUnordered::new());
    let (mut look_up, mut is_looked_up) = (std::pin::pin!(look_up), false);
    let mut causes = Vec::new();
    loop {
        let next = untried.pop_front();
        open.extend(next.map(|address| attempt(address).map(move |outcome| (address, outcome))));
        let is_idle = open.is_empty();
        tokio::select! {
            Some((address, outcome)) = open.next() => match outcome {
                Ok(stream) => return Ok((address, stream)),
                Err(cause) => causes.push(format!("at {address}, {cause}")),
            },
            () = tokio::time::sleep(HEAD_START), if next.is_some() => {}
            answer = &mut look_up, if next.is_none() && !is_looked_up => {
                is_looked_up = true;
                match answer {
                    Ok(found) => untried.extend(found.into_iter().filter(|&it| Some(it) != known)),
                    Err(cause) => causes.push(cause),
                }
            }
            () = tokio::time::sleep(GRACE), if known.is_some() && is_idle && !is_looked_up => {
                is_looked_up = true;
                causes.push("its name is still being looked up".into());
            }
            else => return Err(causes.join("; ")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::{pending, ready};
    use std::net::Ipv4Addr;

    const DEAD: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
    const STRANGER: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2));
    const LIVE: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 3));

    /// The milliseconds that it takes to find the live address.
    async fn time(
        known: Option<IpAddr>,
        look_up: impl Future<Output = Result<Vec<IpAddr>, String>>,
    ) -> Result<u128, String> {
        let attempt = async |address| match address {
            DEAD => pending().await,
            STRANGER => Err("it is a stranger".into()),
            _ => Ok(()),
        };
        let began = tokio::time::Instant::now();
        race(known, look_up, attempt).await.map(|_| began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_dead_address_costs_its_head_start_and_a_stranger_costs_nothing() {
        assert_eq!(time(None, ready(Ok(vec![DEAD, STRANGER, LIVE]))).await, Ok(100));
        assert_eq!(time(Some(DEAD), ready(Ok(vec![DEAD, LIVE]))).await, Ok(100));
    }

    #[tokio::test(start_paused = true)]
    async fn a_proven_address_needs_no_name_service() {
        assert_eq!(time(Some(LIVE), pending()).await, Ok(0));
        assert_eq!(time(Some(LIVE), ready(Ok(vec![STRANGER]))).await, Ok(0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hanging_look_up_does_not_hold_back_a_failure_at_the_proven_address() {
        let failure = tokio::time::timeout(2 * GRACE, time(Some(STRANGER), pending())).await;
        assert!(failure.unwrap().unwrap_err().ends_with("still being looked up"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_names_every_cause() {
        let failure = time(Some(STRANGER), ready(Err("no such name".into()))).await;
        assert_eq!(failure.unwrap_err(), "at 192.0.2.2, it is a stranger; no such name");
    }
}
