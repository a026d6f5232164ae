//! Serves [`api::LEDGERS`]. The recorder's own thread only copies entries, and another reads them.

use crate::api;
use axum::body::Bytes;
use axum::http::StatusCode;
use axum::{Router, routing::post};
use flume::Receiver;
use protocol::RecorderImage;
use quorum::Entry;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::oneshot;

/// Some logs, each with any length that is asked for, and who waits for their lengths and their last entries.
pub(crate) type Wish = (Vec<(usize, Option<u64>)>, oneshot::Sender<Vec<(u64, Vec<Entry>)>>);

const OPEN_REQUESTS: usize = 4;

pub(crate) fn routes(
    image: &RecorderImage,
    wake: impl Fn() + Clone + Send + Sync + 'static,
) -> (Router, Receiver<Wish>) {
    let ((wish, wishes), image) = (flume::bounded::<Wish>(OPEN_REQUESTS), Arc::new(image.clone()));
    let answer = async move |body: Bytes| {
        let asked: BTreeMap<u32, Option<u64>> =
            postcard::from_bytes(&body).or(Err(StatusCode::BAD_REQUEST))?;
        let logs = image
            .logs
            .iter()
            .enumerate()
            .filter_map(|(log, it)| Some((log, *asked.get(&it.controller)?)));
        let (logs, (sender, ends)) = (Vec::from_iter(logs), oneshot::channel());
        wish.try_send((logs.clone(), sender)).or(Err(StatusCode::TOO_MANY_REQUESTS))?;
        wake();
        let ends = ends.await.or(Err(StatusCode::SERVICE_UNAVAILABLE))?;
        // A length that is already in the archive has no entries.
        if ends.iter().any(|(length, end)| *length > 0 && end.is_empty()) {
            return Err(StatusCode::GONE);
        }
        let read = move || {
            let each = logs.into_iter().zip(ends).map(|((log, _), (length, end))| {
                Some((image.logs[log].controller, length, image.ledgers(log, &end)?))
            });
            postcard::to_stdvec(&each.collect::<Option<Vec<_>>>()?).ok()
        };
        let bytes = tokio::task::spawn_blocking(read).await.expect("a panic ends the process");
        bytes.ok_or(StatusCode::INTERNAL_SERVER_ERROR)
    };
    (Router::new().route(api::LEDGERS, post(answer)), wishes)
}
