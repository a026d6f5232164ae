//! Carries the replication core's messages between the recorders of a zone.
//!
//! The core repeats whatever goes unanswered, so any failure here just drops the message.

use crate::error::{Error, Result};
use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use quorum::{Reply, Request, SEATS};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

const PATH: &str = "/peer/log";
const PATIENCE: Duration = Duration::from_secs(2);
/// The most requests that are open to one peer. A paused peer would otherwise collect hundreds.
const OPEN_REQUESTS: usize = 8;
const INBOX: usize = 32;

pub enum Message {
    Request(Request, oneshot::Sender<Reply>),
    Reply(Reply),
}

pub struct Peers {
    client: net::Client,
    runtime: Handle,
    seats: [(net::Endpoint, Arc<Semaphore>); SEATS],
    post: SyncSender<Message>,
    pub inbox: Receiver<Message>,
}

impl Peers {
    pub fn new(
        network: &net::Network,
        endpoints: [net::Endpoint; SEATS],
        runtime: Handle,
    ) -> Result<Self, Error> {
        let (post, inbox) = mpsc::sync_channel(INBOX);
        let seats = endpoints.map(|endpoint| (endpoint, Arc::new(Semaphore::new(OPEN_REQUESTS))));
        Ok(Self { client: net::Client::new(network)?, runtime, seats, post, inbox })
    }

    pub fn routes(&self) -> Router {
        Router::new().route(PATH, post(answer)).with_state(self.post.clone())
    }

    /// Returns at once. The reply, if one comes, goes to the inbox.
    pub fn send(&self, request: Request) {
        let (endpoint, places) = self.seats[usize::from(request.to())].clone();
        let Ok(place) = places.try_acquire_owned() else { return };
        let (client, post) = (self.client.clone(), self.post.clone());
        self.runtime.spawn(async move {
            let body = postcard::to_stdvec(&request).ok()?;
            let reply = client.post(endpoint, PATH, body, PATIENCE).await.ok()?;
            drop(place);
            post.try_send(Message::Reply(postcard::from_bytes(&reply).ok()?)).ok()
        });
    }
}

async fn answer(
    State(post): State<SyncSender<Message>>,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let request = postcard::from_bytes(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
    let (sender, reply) = oneshot::channel();
    post.try_send(Message::Request(request, sender)).map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
    let reply = reply.await.map_err(|_| StatusCode::MISDIRECTED_REQUEST)?;
    postcard::to_stdvec(&reply).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}
