//! Follows up the commands that clients have left in doubt, and writes down what became of each.
//!
//! A doubt is kept in a file until then, since the stall behind it may end with a restart of every host. Where no
//! controller can answer any more, `events` finds the outcome in the log.

use super::Host;
use axum::http::StatusCode;
use axum::{Extension, Json, Router, routing::post};
use client::Doubt;
use deploy::events::{Fact, Notice};
use deploy::{api, names};
use protocol::command::Outcome;
use std::fs;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// The route that takes doubts, and the task that resolves them.
pub fn service(host: Arc<Host>) -> (Router, impl Future<Output = anyhow::Result<()>>) {
    let (sender, mut taken) = mpsc::unbounded_channel();
    let kept = fs::read_dir(host.bundle.data.join(names::DOUBTS)).into_iter().flatten().flatten();
    for doubt in kept.filter_map(|it| serde_json::from_slice(&fs::read(it.path()).ok()?).ok()) {
        let _ = sender.send(doubt);
    }
    let taker = host.clone();
    let take = async move |Extension(operator), Json(mut doubt): Json<Doubt>| {
        crate::reports::may_report(&operator, &doubt.attempt.what)?;
        doubt.attempt.operator = operator.name();
        // A line break would let it pass for two events.
        doubt.attempt.what.retain(|it| !it.is_control());
        // A client that hangs up now cannot stop this halfway.
        let take = move || {
            taker.events.note(Fact::Notice(Notice::InDoubt(doubt.attempt.clone())));
            if let Err(cause) = doubt.keep(&taker.bundle.data) {
                tracing::warn!("a command in doubt will not be followed past a restart: {cause}");
            }
            sender.send(doubt).ok()
        };
        let taken = tokio::task::spawn_blocking(take).await.ok().flatten();
        axum::response::Result::<_>::Ok(Json(taken.ok_or(StatusCode::SERVICE_UNAVAILABLE)?))
    };
    let resolve_all = async move {
        let mut tasks = JoinSet::new();
        while let Some(doubt) = taken.recv().await {
            while tasks.try_join_next().is_some() {}
            tasks.spawn(resolve(host.clone(), net::Client::new(&host.bundle.network)?, doubt));
        }
        std::future::pending().await
    };
    (Router::new().route(api::DOUBT, post(take)), resolve_all)
}

async fn resolve(host: Arc<Host>, client: net::Client, doubt: Doubt) {
    let is_of_plan = doubt.attempt.plan == host.bundle.share.run;
    let outcome = if is_of_plan { doubt.inquire(&client).await } else { Outcome::Forgotten };
    let settle = |tick| {
        host.events.note(Fact::Notice(Notice::Settled { attempt: doubt.attempt.clone(), tick }))
    };
    match outcome {
        Outcome::Latched(tick) => settle(Some(tick)),
        Outcome::Never(_) => settle(None),
        Outcome::Forgotten => {}
    }
    let _ = fs::remove_file(doubt.path(&host.bundle.data));
}
