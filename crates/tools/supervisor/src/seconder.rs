//! Runs a [`service::Seconder`] in a [process of its own](crate::worker), at idle priority, once a checker asks for one.

use super::Host;
use crate::spawn::Kind;
use crate::worker::{Questions, Worker};
use anyhow::Result;
use axum::body::Body;
use axum::{Router, http::StatusCode, routing::post};
use deploy::api;
use std::path::Path;
use std::sync::Arc;
use tokio::sync::Mutex;

pub(crate) fn routes(host: Arc<Host>) -> Router {
    let idle = Arc::new(Mutex::new(None));
    let handle = move |body: Body| async move {
        let answer = pass_on(&host, &idle, body).await;
        answer.map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
    };
    Router::new().route(api::SECOND, post(handle))
}

/// The process is not `idle` while it works, so it ends if the checker hangs up meanwhile.
async fn pass_on(host: &Host, idle: &Mutex<Option<Worker>>, body: Body) -> Result<Vec<u8>> {
    // Only the plan's own hosts get here, and a motion is as large as the model's state.
    let motion = axum::body::to_bytes(body, u32::MAX as usize).await?;
    let running = idle.lock().await.take();
    let (worker, answer) = Worker::ask(running, (host, Kind::Seconder), &motion).await?;
    *idle.lock().await = Some(worker);
    Ok(answer)
}

/// The process's whole life. `dir` has the running plan's files for a client.
pub fn run(dir: &Path) -> Result<()> {
    let (motions, cluster) = Questions::open(dir)?;
    node::idle::enter();
    let mut seconder = service::Seconder::new(&cluster);
    motions.answer(|motion| seconder.answer(motion))
}
