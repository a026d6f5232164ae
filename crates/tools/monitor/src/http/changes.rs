//! The requests that change something, and so need a token. The hosts check the caller's rights.

use super::{Refusal, refusal, site::Current};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::{Extension, Json};
use deploy::api::{Action, NodeStatus};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::sync::oneshot;

const SET_LIMIT: Duration = Duration::from_secs(30);

/// An [`Action`] as one word of a path.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verb {
    Restart,
    Kill,
    Hold,
    Pause,
    Resume,
    Cut,
    Heal,
}

pub async fn order(
    Current(site): Current,
    Path((node, verb)): Path<(String, Verb)>,
    operator: Extension<net::Operator>,
) -> Result<Json<NodeStatus>, Refusal> {
    let action = match verb {
        Verb::Restart => Action::Restart,
        Verb::Kill => Action::Kill,
        Verb::Hold => Action::Hold,
        Verb::Pause => Action::Pause,
        Verb::Resume => Action::Resume,
        Verb::Cut => Action::Cut { outgoing: true, incoming: true },
        Verb::Heal => Action::Heal,
    };
    let mut cluster = site.cluster.clone();
    cluster.network.credentials.act_for(&operator);
    cluster.order(action, &node).await.map(Json).map_err(|error| match error {
        deploy::Error::Refused(message) => (StatusCode::NOT_FOUND, message),
        deploy::Error::Net(net::Error::Refused { status: 403, message }) => {
            (StatusCode::FORBIDDEN, message)
        }
        error => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
    })
}

/// A misspelt `pulse` must not leave the value set.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetOptions {
    #[serde(default)]
    pulse: bool,
    /// In seconds.
    timeout: Option<f64>,
}

/// The body is the value, as a trace holds it.
pub async fn set(
    Current(site): Current,
    Path(input): Path<String>,
    Query(SetOptions { pulse, timeout }): Query<SetOptions>,
    Extension(line): Extension<net::Line>,
    Extension(net::Arrived(arrived)): Extension<net::Arrived>,
    operator: Extension<net::Operator>,
    value: String,
) -> Result<Json<Value>, Refusal> {
    let limit = timeout.map_or(Some(SET_LIMIT), |it| Duration::try_from_secs_f64(it).ok());
    let limit = limit.filter(|it| !it.is_zero() && *it <= SET_LIMIT).ok_or_else(|| {
        let most = SET_LIMIT.as_secs();
        (StatusCode::BAD_REQUEST, format!("`timeout` must be over 0 and at most {most} seconds"))
    })?;
    line.probe().map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
    let (sender, outcome) = oneshot::channel();
    site.spawn(
        |it| &it.sets,
        move |cluster| {
            let is_given_up = || line.may_have_hung_up();
            let outcome = client::Setter::new(cluster).and_then(|setter| {
                let give = if pulse { client::Setter::pulse } else { client::Setter::set };
                let setter = setter.acting_for(&operator)?.recorded().unless(&is_given_up);
                give(&setter.asked_at(arrived), &input, value.trim(), limit)
            });
            let _ = sender.send(outcome);
        },
    )?;
    let tick = outcome.await.expect("the thread answers").map_err(refusal)?;
    Ok(Json(json!({ "tick": tick })))
}
