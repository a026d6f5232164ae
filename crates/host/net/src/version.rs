//! Every reply names its server's version, since processes of different versions need not understand each other.

use hyper::header::{HeaderMap, HeaderValue};

const HEADER: &str = "lockstep-version";
const OWN: &str = env!("CARGO_PKG_VERSION");

pub(crate) fn announce(headers: &mut HeaderMap) {
    headers.insert(HEADER, HeaderValue::from_static(OWN));
}

/// Says so if a reply is from another version.
pub(crate) fn mismatch(headers: &HeaderMap) -> Option<String> {
    let theirs = match headers.get(HEADER).and_then(|it| it.to_str().ok()) {
        Some(OWN) => return None,
        Some(other) => format!("version {other}"),
        None => "an earlier version".into(),
    };
    Some(format!("it runs {theirs} of lockstep, and this is version {OWN}"))
}
