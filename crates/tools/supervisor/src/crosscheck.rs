//! Runs a [`service::Crosschecker`] for each change, in a [process of its own](crate::worker), and passes messages to it.

use super::Host;
use super::change::authorize;
use crate::spawn::Kind;
use crate::worker::{Questions, Worker};
use anyhow::{Result, ensure};
use axum::body::Body;
use axum::extract::Path as Segment;
use axum::{Router, http::StatusCode, routing::post};
use deploy::change::MAX_STEP_BYTES;
use deploy::change::crosscheck::{ROUTE, Request, machine};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use tokio::sync::Mutex;

pub(crate) fn routes(host: Arc<Host>) -> Router {
    let idle = Arc::new(Mutex::new(BTreeMap::new()));
    let handle = move |Segment(token): Segment<String>, body: Body| async move {
        authorize(&host, &token)?;
        pass_on(&host, &idle, body)
            .await
            .map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
    };
    Router::new().route(&format!("{ROUTE}/{{token}}"), post(handle))
}

/// A process is not among the `idle` while it works, so it ends if `change` hangs up meanwhile.
async fn pass_on(host: &Host, idle: &Mutex<BTreeMap<u64, Worker>>, body: Body) -> Result<Vec<u8>> {
    let Request { next, unless_on, question } =
        postcard::from_bytes(&axum::body::to_bytes(body, MAX_STEP_BYTES).await?)?;
    ensure!(
        unless_on.is_none() || unless_on != machine(),
        "it is on the machine that runs `change`"
    );
    let process = idle.lock().await.remove(&next);
    let Some(question) = question else { return Ok(Vec::new()) };
    let (process, answer) = Worker::ask(process, (host, Kind::Crosschecker), &question).await?;
    idle.lock().await.insert(next, process);
    Ok(answer)
}

/// The process's whole life. `dir` has the running plan's files for a client.
pub fn run(dir: &Path) -> Result<()> {
    let (questions, cluster) = Questions::open(dir)?;
    let mut crosschecker = service::Crosschecker::new(&cluster);
    questions.answer(|question| crosschecker.answer(question))
}
