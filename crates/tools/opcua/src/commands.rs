//! A write is a `set`. The hosts check the operator's rights, and write the command or its denial down.

use crate::door::Door;
use crate::{logins::Logins, space, values};
use client::feed::Feed;
use client::{Error, Setter};
use opcua::server::node_manager::{ParsedWriteValue, RequestContext};
use opcua::types::{AttributeId, StatusCode};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// At once, and so in one request.
pub const MAX_COMMANDS: usize = 64;
const LIMIT: Duration = Duration::from_secs(30);

/// The answer that a value was not set, and never will be, although nothing was wrong with it.
const NEVER: StatusCode = StatusCode::BadResourceUnavailable;
/// The library gives the same when the client's own time is up.
const IN_DOUBT: StatusCode = StatusCode::BadTimeout;

pub struct Commands {
    feed: Feed,
    logins: Logins,
    pub door: Arc<Door>,
    places: Arc<Semaphore>,
}

impl Commands {
    pub fn new(feed: Feed, logins: Logins, door: Arc<Door>) -> Self {
        Self { feed, logins, door, places: Semaphore::new(MAX_COMMANDS).into() }
    }

    /// Dropping it gives the command up, which the library does at the request's time-out.
    pub async fn give(
        &self,
        context: &RequestContext,
        write: &ParsedWriteValue,
    ) -> Result<(), StatusCode> {
        let (asked, session) = (Instant::now(), context.session.clone());
        let operator =
            self.logins.operator(&context.token).ok_or(StatusCode::BadUserAccessDenied)?;
        let (name, is_pulse) = space::written(&write.node_id).ok_or(StatusCode::BadNotWritable)?;
        if write.attribute_id != AttributeId::Value {
            return Err(StatusCode::BadNotWritable);
        } else if write.index_range.has_range() || !write.value.status().is_good() {
            return Err(StatusCode::BadWriteNotSupported);
        }
        let line = self.door.line(session.read().secure_channel_id());
        let line = line.filter(|_| !self.door.is_behind()).ok_or(NEVER)?;
        let place = self.places.clone().try_acquire_owned().map_err(|_| NEVER)?;
        let model = self.feed.model().await.map_err(|_| NEVER)?;
        let manifest = &model.cluster.manifest;
        let input = client::find_input(manifest, &name).map_err(|_| StatusCode::BadNotWritable)?;
        let input = &manifest.inputs[input as usize];
        let text = values::text(&input.column.kind, write.value.value.as_ref());
        let text = text.ok_or(StatusCode::BadTypeMismatch)?;

        let turns = net::lock(&line.turns).entry(input.controller).or_default().clone();
        let (turn, end, door) =
            (turns.lock_owned().await, line.end.child_token(), self.door.clone());
        let _wanted = end.clone().drop_guard();
        let command = move || {
            let _held = (place, turn);
            let is_given_up =
                || end.is_cancelled() || door.is_behind() || !session.read().is_activated();
            let setter = Setter::new(&model.cluster)?.acting_for(&operator)?.recorded();
            let give = if is_pulse { Setter::pulse } else { Setter::set };
            give(&setter.unless(&is_given_up).asked_at(asked), &name, &text, LIMIT)
        };
        let outcome = tokio::task::spawn_blocking(command).await.map_err(|_| IN_DOUBT)?;
        outcome.map(drop).map_err(|error| {
            tracing::info!("{error}");
            answer(&error)
        })
    }
}

fn answer(error: &Error) -> StatusCode {
    match error {
        Error::InDoubt { .. } => IN_DOUBT,
        Error::Denied(_) => StatusCode::BadUserAccessDenied,
        Error::Value { .. } => StatusCode::BadOutOfRange,
        Error::AlreadyHolds { .. } => StatusCode::BadInvalidState,
        error if error.is_bad_input() => StatusCode::BadNotWritable,
        _ => NEVER,
    }
}
