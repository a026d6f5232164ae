//! Serves [`api::LEDGERS`]. The recorder's own thread only copies entries, and another reads them.

use crate::api;
use axum::body::Bytes;
use axum::http::StatusCode;
use axum::{Router, routing::post};
use protocol::RecorderImage;
use quorum::Entry;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use tokio::sync::oneshot;

/// Some logs, and who waits for the committed end of each.
pub(crate) type Wish = (Vec<usize>, oneshot::Sender<Vec<Vec<Entry>>>);

const OPEN_REQUESTS: usize = 4;

pub(crate) fn routes(image: &RecorderImage) -> (Router, Receiver<Wish>) {
    let ((wish, wishes), image) = (sync_channel::<Wish>(OPEN_REQUESTS), Arc::new(image.clone()));
    let answer = async move |body: Bytes| {
        let controllers: Vec<u32> = postcard::from_bytes(&body).or(Err(StatusCode::BAD_REQUEST))?;
        let is_wanted = |&log: &usize| controllers.contains(&image.logs[log].controller);
        let (logs, (sender, ends)) =
            (Vec::from_iter((0..image.logs.len()).filter(is_wanted)), oneshot::channel());
        wish.try_send((logs.clone(), sender)).or(Err(StatusCode::TOO_MANY_REQUESTS))?;
        let ends = ends.await.or(Err(StatusCode::SERVICE_UNAVAILABLE))?;
        let read = move || {
            let each = logs.into_iter().zip(ends).map(|(log, end)| image.ledgers(log, &end));
            postcard::to_stdvec(&each.collect::<Option<Vec<_>>>()?.concat()).ok()
        };
        let bytes = tokio::task::spawn_blocking(read).await.expect("a panic ends the process");
        bytes.ok_or(StatusCode::INTERNAL_SERVER_ERROR)
    };
    (Router::new().route(api::LEDGERS, post(answer)), wishes)
}
