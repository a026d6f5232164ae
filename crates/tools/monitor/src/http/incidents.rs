//! A page of all the events that the hosts have kept.

use super::Refusal;
use super::site::Current;
use crate::{Event, Events, Grouping};
use axum::Json;
use axum::extract::Query;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

const PAGE: usize = 50;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Words that an event must have, or must lack if they begin with a minus.
    #[serde(default)]
    filter: String,
    to: Option<usize>,
    /// Or a time before which they began, in Unix milliseconds.
    to_ms: Option<u64>,
}

#[derive(Serialize)]
pub struct Page {
    /// It has `from..to` of the events that match, counted from the oldest.
    from: usize,
    to: usize,
    total: usize,
    /// The latest first.
    incidents: Vec<Event>,
    silent_hosts: usize,
    may_lack_commands: bool,
}

pub async fn page(
    Current(site): Current,
    Query(Parameters { filter, to, to_ms }): Query<Parameters>,
) -> Result<Json<Page>, Refusal> {
    let cut = move |(Events(mut all), lacks): (_, crate::Lacks)| {
        all.retain(|event| matches(event, &filter));
        let earlier = |ms| all.iter().rposition(|it| it.time_ms < ms).map_or(0, |at| at + 1);
        let to = to.or(to_ms.map(earlier));
        let (total, to) = (all.len(), to.unwrap_or(usize::MAX).min(all.len()));
        let from = to.saturating_sub(PAGE);
        Page {
            from,
            to,
            total,
            incidents: all.drain(from..to).rev().collect(),
            silent_hosts: lacks.hosts.len(),
            may_lack_commands: lacks.commands.is_some(),
        }
    };
    let (sender, page) = oneshot::channel();
    let read = move |cluster: &_| {
        drop(sender.send(Events::read(cluster, 0..u64::MAX, Grouping::Together).map(cut)))
    };
    site.spawn(|it| &it.readers, read)?;
    let page = page.await.expect("the thread answers");
    page.map(Json).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
}

/// It also looks at the names that the text leaves out.
fn matches(event: &Event, filter: &str) -> bool {
    let names =
        [&event.controllers, &event.nodes, &event.hosts, &event.signals].map(|it| it.join(" "));
    let all = format!("{} {} {}", event.kind, event.text, names.join(" ")).to_lowercase();
    filter.to_lowercase().split_whitespace().all(|word| match word.strip_prefix('-') {
        Some(unwanted) if !unwanted.is_empty() => !all.contains(unwanted),
        _ => all.contains(word),
    })
}
