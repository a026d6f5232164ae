//! Requests and replies name their [protocol](port::PROTOCOL), and each end refuses any other.

use hyper::header::{HeaderMap, HeaderValue};
use port::PROTOCOL;

const PROTOCOL_HEADER: &str = "lockstep-protocol";
const VERSION_HEADER: &str = "lockstep-version";
const VERSION: &str = env!("CARGO_PKG_VERSION");

/// The routes that no protocol may change, since they lead from one protocol to another.
const OF_ANY_PROTOCOL: [&str; 4] =
    ["/v1/stop", "/v1/ending", "/v1/upgrade", crate::revocations::ROUTE];

pub(crate) fn announce(headers: &mut HeaderMap) {
    headers.insert(VERSION_HEADER, HeaderValue::from_static(VERSION));
    headers.insert(PROTOCOL_HEADER, PROTOCOL.into());
}

/// Names the protocol of a request or a reply, if that is another and the route minds it.
pub(crate) fn other_protocol(path: &str, headers: &HeaderMap) -> Option<String> {
    let text = |name| headers.get(name).and_then(|it| it.to_str().ok());
    let (protocol, path) = (text(PROTOCOL_HEADER), path.split('?').next().unwrap_or(path));
    if protocol.is_some_and(|it| it.parse() == Ok(PROTOCOL)) || OF_ANY_PROTOCOL.contains(&path) {
        return None;
    }
    let protocol = protocol.map_or("an earlier protocol".into(), |it| format!("protocol {it}"));
    Some(match text(VERSION_HEADER) {
        Some(version) => format!("{protocol} (lockstep {version})"),
        None => protocol,
    })
}

pub(crate) fn own_protocol() -> String {
    format!("protocol {PROTOCOL} (lockstep {VERSION})")
}
