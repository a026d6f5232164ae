//! Checks what a client says before its host stores any of it. docs/reference/limits.md has these limits.

use crate::quota::Quota;
use axum::http::StatusCode;
use net::Operator;
use std::collections::BTreeSet;
use std::time::Instant;

pub type Refusal = (StatusCode, String);

/// Room for an input's longest name and a constructor's.
const MAX_TEXT: usize = 8_400;
/// Each started part of this size counts as one claim.
const BYTES_PER_CLAIM: usize = 200;
static CLAIMS: Quota = Quota::per_minute(300);

pub fn require(holds: bool, otherwise: &str) -> Result<(), Refusal> {
    holds.then_some(()).ok_or_else(|| (StatusCode::BAD_REQUEST, otherwise.into()))
}

/// A line break would let it pass for two events.
pub fn check_text(text: &str) -> Result<(), Refusal> {
    let fits = text.len() <= MAX_TEXT && !text.contains(char::is_control);
    require(fits, &format!("a text needs at most {MAX_TEXT} bytes, and no control character"))
}

pub fn check_distinct(nodes: &[String]) -> Result<(), Refusal> {
    let is_each_once = BTreeSet::from_iter(nodes).len() == nodes.len();
    require(is_each_once, "the request names a node twice")
}

pub fn controller_of(instance: &str) -> &str {
    instance.strip_suffix(deploy::STANDBY_SUFFIX).unwrap_or(instance)
}

/// For what the host writes down on a limited bundle's word alone.
pub fn ration(operator: &Operator, text: &str) -> Result<(), Refusal> {
    let admit = |_| CLAIMS.admit(&operator.name().unwrap_or_default(), Instant::now());
    match !operator.is_limited() || (0..=text.len() / BYTES_PER_CLAIM).all(admit) {
        true => Ok(()),
        false => Err((
            StatusCode::TOO_MANY_REQUESTS,
            "this bundle has had too much written down in the last minute".into(),
        )),
    }
}

/// The verb, the input and the rest of a phrase such as "set track_2 to true".
pub fn parts_of(phrase: &str) -> Result<(&str, &str, &str), Refusal> {
    check_text(phrase)?;
    match Vec::from_iter(phrase.splitn(4, ' '))[..] {
        [verb @ ("set" | "pulse"), input, "to", rest] => Ok((verb, input, rest)),
        _ => Err((StatusCode::BAD_REQUEST, "the text does not describe a `set`".into())),
    }
}
