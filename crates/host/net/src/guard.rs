//! Who has made a request, and which routes are open to hosts. The table is in the crate's comment.

use crate::credentials::digest;
use crate::identity::{Holder, Tenure};
use crate::warden::Warden;
use crate::{Badge, Network, Operator, Rights, Wardens, revocations};
use axum::http::{Method, Request, StatusCode, header, uri::Authority};
use base64::{Engine, engine::general_purpose::STANDARD};
use std::net::IpAddr;
use std::sync::Arc;

/// The host that made a request under `/peer/`. A route takes it as an `Extension`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender(pub u32);

/// What a connection shows of its other end.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    /// Whether it is on loopback, and the server lets such callers read.
    pub is_trusted: bool,
    pub holder: Option<Holder>,
}

/// The header with the caller's [`crate::Directory::plan`].
pub(crate) const PLAN: &str = "lockstep-plan";
/// What a caller of another plan may still ask: to learn of this one, to end it, or to hear of its end. It may
/// also report a command, since a change can come between that command and its report, and read the logbook, which is of
/// all plans.
const OF_ANY_PLAN: [&str; 7] = [
    "/v1/plan/",
    FOR_ANY_HOST,
    "/v1/stop",
    "/v1/ending",
    "/v1/command",
    "/v1/doubt",
    "/v1/logbook.packed",
];
/// For all hosts of the deployment, since one that has missed a change has other neighbours.
const FOR_ANY_HOST: &str = "/peer/plan/";
/// The headers with the pass of the caller's certificate, and with that of the operator for whom a console acts.
pub(crate) const PASS: &str = "lockstep-pass";
pub(crate) const ACTS_FOR: &str = "lockstep-acts-for";
/// The header with the authority's [warrant](crate::Authority::warrant) for the called machine.
pub(crate) const WARRANT: &str = "lockstep-warrant";
/// The status for a caller whose plan is not the server's.
pub const OTHER_PLAN: u16 = StatusCode::MISDIRECTED_REQUEST.as_u16();

/// The refusal of a machine whose host `repair` has moved to another machine.
pub const RELIEVED: &str = "the calling host has been replaced by a spare";

pub(crate) type Refusal = (StatusCode, &'static str);

pub(crate) fn reads<B>(request: &Request<B>) -> bool {
    [Method::GET, Method::HEAD].contains(request.method())
}

pub(crate) enum Admitted {
    /// To a route for hosts.
    Host(Sender),
    /// With the warden of each deployment that its request is about.
    Operator(Operator, Vec<Arc<Warden>>),
    /// It asks about an area that its bundle is not for. The warden is of one that it is for.
    Trespasser(Operator, Arc<Warden>),
}

pub(crate) fn admit<B>(
    wardens: &Wardens,
    caller: Caller,
    request: &Request<B>,
) -> Result<Admitted, Refusal> {
    let is_of_any = OF_ANY_PLAN.iter().any(|prefix| request.uri().path().starts_with(prefix));
    let plan = request.headers().get(PLAN).filter(|_| !is_of_any);
    // A fault of this machine must not pass for the caller's.
    let admitted =
        identify(wardens, caller, request).or_else(|_| match wardens.own.is_intact() {
            true => identify(wardens, caller, request),
            false => {
                Err((StatusCode::SERVICE_UNAVAILABLE, "bad memory has changed this server's keys"))
            }
        })?;
    // Its warden refuses a revoked bundle, which would otherwise wait for a plan that it may not fetch.
    if let Admitted::Operator(operator, wardens) = &admitted
        && wardens.iter().any(|it| it.is_revoked(operator))
    {
        return Ok(admitted);
    }
    match plan.is_some_and(|plan| *plan != wardens.own.network.directory.plan.to_string()) {
        true => Err((StatusCode::MISDIRECTED_REQUEST, "the plan has been changed")),
        false => Ok(admitted),
    }
}

fn identify<B>(
    wardens: &Wardens,
    caller: Caller,
    request: &Request<B>,
) -> Result<Admitted, Refusal> {
    let text = |name: &str| request.headers().get(name).map(|it| it.to_str().unwrap_or_default());
    let (own, path) = (&wardens.own, request.uri().path());
    let (network, for_peers) = (&own.network, path.starts_with("/peer/"));
    let of_pass = |name| Operator::of_pass(&network.credentials, text(name)?);
    let foreign = (StatusCode::UNAUTHORIZED, "the token is not this run's");
    let mut concerned = vec![own.clone()];
    let mut operator = match (caller.holder, text(header::AUTHORIZATION.as_str())) {
        (Some(Holder::Host(host, tenure)), _) => return admit_host(own, (host, tenure), path),
        (Some(Holder::Client), _) => first_bundle(Badge::CLIENT),
        (Some(Holder::Reader), _) => first_bundle(Badge::READER),
        (Some(Holder::Named(key)), _) => of_pass(PASS).filter(|it| it.1 == key).ok_or(foreign)?.0,
        (None, Some(shown)) => {
            let token = token_in(shown, reads(request)).ok_or(foreign)?;
            let member = network.credentials.member.as_ref();
            if let Some(host) = member.filter(|it| digest(&it.token) == digest(&token)) {
                let tenure = network.directory.hosts.get(&host.host).ok_or(foreign)?.tenure();
                return admit_host(own, (host.host, tenure), path);
            }
            let named = |it: &Arc<Warden>| Operator::of_token(&it.network.credentials, &token);
            match unnamed_bearer(network, &token) {
                Some(operator) => operator,
                None => {
                    let mut all = wardens.all().into_iter();
                    let (operator, home) =
                        all.find_map(|it| Some((named(&it)?, it))).ok_or(foreign)?;
                    concerned = wardens.concerned(path);
                    if concerned.is_empty() {
                        return Err((StatusCode::NOT_FOUND, "this console knows no such area"));
                    } else if concerned
                        .iter()
                        .any(|it| !Arc::ptr_eq(it, &home) && named(it).is_none())
                    {
                        return Ok(Admitted::Trespasser(operator, home));
                    }
                    operator
                }
            }
        }
        (None, None) => {
            // A page whose DNS name was rebound to 127.0.0.1 still sends that name.
            let named_loopback = text(header::HOST.as_str()).is_some_and(is_loopback_authority);
            let is_open = reads(request) && caller.is_trusted && named_loopback && !for_peers;
            let nobody = Operator { rights: Some(Rights::default()), ..Operator::OWNER };
            let refusal = (StatusCode::UNAUTHORIZED, "this request needs a token");
            is_open.then_some(nobody).ok_or(refusal)?
        }
    };
    if for_peers {
        return Err(ONLY_PEERS);
    }
    if text(ACTS_FOR).is_some() {
        let unfit = "the console's bundle was issued without --serve, so it acts for nobody else";
        let is_fit = operator.acts_for_others() || path == crate::DENIAL;
        is_fit.then_some(()).ok_or((StatusCode::FORBIDDEN, unfit))?;
        let (caller, _) =
            of_pass(ACTS_FOR).ok_or((StatusCode::FORBIDDEN, "the bundle is another area's"))?;
        operator = Operator { console: operator.badge, ..caller };
    } else if !operator.is_limited() {
        operator.has_warrant = text(WARRANT).is_some_and(|it| network.credentials.allow_change(it));
    }
    Ok(Admitted::Operator(operator, concerned))
}

const ONLY_PEERS: Refusal =
    (StatusCode::FORBIDDEN, "only neighbouring hosts may make this request");

fn admit_host(
    warden: &Arc<Warden>,
    (host, tenure): (u32, Tenure),
    path: &str,
) -> Result<Admitted, Refusal> {
    let Network { credentials, directory } = &warden.network;
    if directory.retired.contains(&host) {
        return Err((StatusCode::GONE, "the calling host has been retired"));
    }
    if let Some(later) = directory.tenure(host).filter(|&it| tenure < it) {
        let replaced = "the calling host has been replaced";
        return Err((StatusCode::GONE, if later.is_by_repair() { RELIEVED } else { replaced }));
    }
    let is_own = credentials.member.as_ref().is_some_and(|own| own.host == host);
    if path.starts_with(FOR_ANY_HOST) || path == revocations::ROUTE {
        Ok(Admitted::Host(Sender(host)))
    } else if !directory.hosts.contains_key(&host) {
        Err(ONLY_PEERS)
    } else if path.starts_with("/peer/") {
        Ok(Admitted::Host(Sender(host)))
    } else if is_own {
        Ok(Admitted::Operator(Operator::OWNER, vec![warden.clone()]))
    } else {
        Err((StatusCode::FORBIDDEN, "only clients may make this request"))
    }
}

/// One of the two that `bundle` writes.
fn first_bundle(name: &str) -> Operator {
    let rights = (name == Badge::READER).then(Rights::default);
    Operator { badge: Some(Badge::first(name)), rights, ..Operator::OWNER }
}

pub(crate) fn unnamed_bearer(network: &Network, token: &str) -> Option<Operator> {
    let (shown, Network { credentials, .. }) = (digest(token), network);
    if digest(&credentials.token) == shown {
        return Some(Operator::OWNER);
    }
    (credentials.member.as_ref()?.clients == shown).then(|| first_bundle(Badge::CLIENT))
}

/// A browser sends the token as a password. It does so for other sites' pages too, so that only lets it read.
fn token_in(authorization: &str, reads: bool) -> Option<String> {
    let (scheme, rest) = authorization.split_once(' ')?;
    match (&*scheme.to_ascii_lowercase(), rest.trim_start_matches(' ')) {
        ("bearer", token) => Some(token.into()),
        ("basic", both) if reads => {
            Some(String::from_utf8(STANDARD.decode(both).ok()?).ok()?.split_once(':')?.1.into())
        }
        _ => None,
    }
}

pub(crate) fn is_loopback_authority(authority: &str) -> bool {
    authority.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scheme_and_a_host_name_have_no_case() {
        for shown in ["Bearer t", "bearer t", "BEARER  t", "basic OnQ="] {
            assert_eq!(token_in(shown, true).as_deref(), Some("t"), "{shown}");
        }
        assert!(is_loopback_authority("LocalHost:80"));
    }

    #[test]
    fn reading_from_another_machine_needs_a_token_whatever_host_it_names() {
        let network = Network::loopback();
        let read = || Request::get("/").header(header::HOST, "localhost");
        let admitted = |request: axum::http::request::Builder| {
            let caller = Caller { is_trusted: false, holder: None };
            admit(&Wardens::of(&network), caller, &request.body(()).unwrap()).is_ok()
        };
        assert!(!admitted(read()));
        assert!(!admitted(read().header(header::AUTHORIZATION, "Bearer ")));
        assert!(admitted(
            read().header(header::AUTHORIZATION, format!("Bearer {}", network.credentials.token))
        ));
    }
}
