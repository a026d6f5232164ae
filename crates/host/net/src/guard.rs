//! Who may make which request. The table is in the crate's comment.

use crate::Network;
use crate::credentials::{digest, readers_token};
use crate::identity::Holder;
use axum::http::{Method, Request, StatusCode, header, uri::Authority};
use std::net::IpAddr;

/// The host that made a request under `/peer/`. A route takes it as an `Extension`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender(pub u32);

/// What a connection shows of its other end.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub address: IpAddr,
    pub holder: Option<Holder>,
}

/// The header with the caller's [`crate::Directory::plan`].
pub(crate) const PLAN: &str = "lockstep-plan";
/// What a caller of another plan may still ask: to learn of this one, to end it, or to hear of its end. It may
/// also report a command, since a change can come between that command and its report.
const OF_ANY_PLAN: [&str; 6] =
    ["/v1/plan/", FOR_ANY_HOST, "/v1/stop", "/v1/ending", "/v1/command", "/v1/doubt"];
/// For all hosts of the deployment, since one that has missed a change has other neighbours.
const FOR_ANY_HOST: &str = "/peer/plan/";
/// The only `POST`s that a reader may make. They change nothing, and have a body for their question.
const QUERIES: [&str; 5] = ["/v1/read", "/v1/follow", "/v1/rest", "/v1/judge", "/v1/plan/volume"];
/// The status for a caller whose plan is not the server's.
pub const OTHER_PLAN: u16 = StatusCode::MISDIRECTED_REQUEST.as_u16();

pub(crate) type Refusal = (StatusCode, &'static str);

pub(crate) fn reads<B>(request: &Request<B>) -> bool {
    [Method::GET, Method::HEAD].contains(request.method())
}

/// Gives the sender of a request under `/peer/`.
pub(crate) fn admit<B>(
    network: &Network,
    caller: Caller,
    request: &Request<B>,
) -> Result<Option<Sender>, Refusal> {
    let is_of_any = OF_ANY_PLAN.iter().any(|prefix| request.uri().path().starts_with(prefix));
    let plan = request.headers().get(PLAN).filter(|_| !is_of_any);
    let sender = identify(network, caller, request)?;
    match plan.is_some_and(|plan| *plan != network.directory.plan.to_string()) {
        true => Err((StatusCode::MISDIRECTED_REQUEST, "the plan has been changed")),
        false => Ok(sender),
    }
}

fn identify<B>(
    network: &Network,
    caller: Caller,
    request: &Request<B>,
) -> Result<Option<Sender>, Refusal> {
    let text = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    let for_peers = request.uri().path().starts_with("/peer/");
    let holder = match (caller.holder, text(header::AUTHORIZATION)) {
        (Some(holder), _) => holder,
        (None, Some(shown)) => bearer(network, shown.strip_prefix("Bearer ").unwrap_or_default())
            .ok_or((StatusCode::UNAUTHORIZED, "the token is not this run's"))?,
        (None, None) => {
            // A page whose DNS name was rebound to 127.0.0.1 still sends that name.
            let named_loopback = text(header::HOST).is_some_and(is_loopback_authority);
            let open = reads(request) && caller.address.is_loopback() && named_loopback;
            let refusal = (StatusCode::UNAUTHORIZED, "this request needs a token");
            return (open && !for_peers).then_some(None).ok_or(refusal);
        }
    };
    let only_peers = (StatusCode::FORBIDDEN, "only neighbouring hosts may make this request");
    let (host, tenure) = match holder {
        Holder::Host(host, tenure) => (host, tenure),
        _ if for_peers => return Err(only_peers),
        Holder::Reader if !reads(request) && !QUERIES.contains(&request.uri().path()) => {
            return Err((StatusCode::FORBIDDEN, "this bundle can only read"));
        }
        Holder::Client | Holder::Reader => return Ok(None),
    };
    if network.directory.retired.contains(&host) {
        return Err((StatusCode::GONE, "the calling host has been retired"));
    }
    if Some(tenure) < network.directory.tenure(host) {
        return Err((StatusCode::GONE, "the calling host has been replaced"));
    }
    let is_neighbour = network.directory.hosts.contains_key(&host);
    if !is_neighbour && !request.uri().path().starts_with(FOR_ANY_HOST) {
        return Err(only_peers);
    }
    let is_own = network.credentials.member.as_ref().is_some_and(|own| own.host == host);
    match (for_peers, is_own) {
        (true, _) => Ok(Some(Sender(host))),
        (false, true) => Ok(None),
        (false, false) => Err((StatusCode::FORBIDDEN, "only clients may make this request")),
    }
}

fn bearer(Network { credentials, directory }: &Network, token: &str) -> Option<Holder> {
    let (shown, member) = (digest(token), credentials.member.as_ref());
    if let Some(own) = member.filter(|own| digest(&own.token) == shown) {
        return Some(Holder::Host(own.host, directory.hosts.get(&own.host)?.tenure()));
    }
    let is_client =
        digest(&credentials.token) == shown || member.is_some_and(|own| own.clients == shown);
    let is_reader = member.is_some_and(|own| digest(&readers_token(own.clients)) == shown);
    is_client.then_some(Holder::Client).or(is_reader.then_some(Holder::Reader))
}

pub(crate) fn is_loopback_authority(authority: &str) -> bool {
    authority.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reading_from_another_machine_needs_a_token_whatever_host_it_names() {
        let network = Network::loopback();
        let read = || Request::get("/").header(header::HOST, "localhost");
        let admitted = |request: axum::http::request::Builder| {
            let caller = Caller { address: [192, 0, 2, 1].into(), holder: None };
            admit(&network, caller, &request.body(()).unwrap()).is_ok()
        };
        assert!(!admitted(read()));
        assert!(!admitted(read().header(header::AUTHORIZATION, "Bearer ")));
        assert!(admitted(
            read().header(header::AUTHORIZATION, format!("Bearer {}", network.credentials.token))
        ));
    }
}
