//! Saved values as server-sent events: each message is one line of `watch --json`.
//!
//! A client that reads slowly holds up its own follower and nothing else.

use super::site::{Current, Guarded, Site};
use super::{Refusal, refusal};
use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{self, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use client::watch::{self, Bookmark, Event, Legend, Options, Start, Watch};
use deploy::Cluster;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use std::collections::HashMap;
use std::convert::Infallible;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot, watch::Receiver};

/// Messages that wait for a client.
const BACKLOG: usize = 4096;

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Names or patterns, with commas between. None means every stream.
    streams: Option<String>,
    from: Option<u64>,
    to: Option<u64>,
    stall_ms: Option<NonZeroU64>,
    /// Leave out a value that equals the one before.
    #[serde(default)]
    changes: bool,
}

pub async fn follow(
    State(guarded): State<Guarded>,
    Current(site): Current,
    Query(parameters): Query<Parameters>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Refusal> {
    let id = headers.get("last-event-id").map_or("", |id| id.to_str().unwrap_or("?"));
    let response = guarded.on_latest_plan(site, |site| begin(site, parameters.clone(), id)).await?;
    let unsent = guarded.sites.unsent.subscribe();
    let hold = move |bytes| Bytes::from_owner(Unsent { bytes, _hold: unsent.clone() });
    Ok(response.map(|body| Body::from_stream(body.into_data_stream().map_ok(hold))))
}

async fn begin(site: Arc<Site>, parameters: Parameters, id: &str) -> Result<Response, Refusal> {
    let Parameters { streams, from, to, stall_ms, changes } = parameters;
    let streams: Vec<String> =
        streams.iter().flat_map(|it| it.split(',')).map(Into::into).collect();
    let bookmark = place_after(&site.cluster, id)?;
    if bookmark.is_some() && !matches!(&streams[..], [name] if watch::has_had(&site.cluster, name))
    {
        let why = "`Last-Event-ID` needs the name of one stream; resume several with `from`";
        return Err((StatusCode::BAD_REQUEST, why.into()));
    }
    if to.is_some() && from > to {
        return Err((StatusCode::BAD_REQUEST, "`from` is after `to`".into()));
    }
    let stall_after = Duration::from_millis(stall_ms.map_or(Options::STALL_AFTER_MS, Into::into));
    let from = from.map_or(Start::Latest, Start::Tick);
    let options = Options { streams, from, to, stall_after };

    let ((accept, accepted), (sender, mut messages)) = (oneshot::channel(), mpsc::channel(BACKLOG));
    site.clone().spawn(
        |it| &it.followers,
        move |cluster| {
            let watch = match bookmark {
                Some(it) => Watch::resuming_one(cluster, &options, &options.streams[0], it),
                None => Watch::new(cluster, &options),
            };
            let watch = match watch {
                Ok(watch) => watch,
                Err(error) => return drop(accept.send(Err(error))),
            };
            let _ = accept.send(Ok(watch.legend().former.to_vec()));
            // One id can say where to resume only if there is one stream.
            let has_ids = options.streams.len() == 1 && watch.names() == options.streams;
            let bookmark = has_ids.then(|| bookmark.unwrap_or(Bookmark::before(0)));
            Relay { sender, bookmark, last: changes.then(HashMap::new) }.run(watch);
        },
    )?;
    let former = accepted.await.expect("the thread answers").map_err(refusal)?;
    let messages = stream::poll_fn(move |context| messages.poll_recv(context));
    let write = move |it: Message| Ok::<_, Infallible>(it.write(&site.cluster, &former));
    Ok(Sse::new(messages.map(write)).keep_alive(KeepAlive::default()).into_response())
}

/// The server drops it once the socket has it, which may be well after the body has ended.
struct Unsent {
    bytes: Bytes,
    _hold: Receiver<()>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// It becomes text only as the client takes it, so that its age has the wait in it.
enum Message {
    Line { event: Event, id: Option<Box<Bookmark>> },
    Last { name: &'static str, text: String },
}

impl Message {
    fn write(self, cluster: &Cluster, former: &[trace::Column]) -> sse::Event {
        let (event, id) = match self {
            Self::Line { event, id } => (event, id),
            Self::Last { name, text } => return sse::Event::default().event(name).data(text),
        };
        let mut line = Vec::new();
        watch::print(&mut line, Legend { manifest: &cluster.manifest, former }, &event, true)
            .expect("a vector takes any bytes");
        let message = sse::Event::default().data(String::from_utf8_lossy(&line).trim_end());
        let (run, plan) = (crate::map::run_id(&cluster.manifest), cluster.past.chapters.len());
        id.into_iter().fold(message, |message, place| message.id(format!("{run}-{plan}-{place}")))
    }
}

/// The bookmark in an event's id. A bare tick is taken to be of this run.
fn place_after(cluster: &Cluster, id: &str) -> Result<Option<Bookmark>, Refusal> {
    let is_ours = |plan| plan == cluster.manifest.run || cluster.past.plans().contains(&plan);
    let place = match Vec::from_iter(id.splitn(3, '-'))[..] {
        [""] => return Ok(None),
        [plan, _, place] if u64::from_str_radix(plan, 16).is_ok_and(is_ours) => place,
        [_, _, _] => return Err((StatusCode::CONFLICT, format!("event {id} is another run's"))),
        _ => id,
    };
    let bare = || place.parse::<u64>().ok()?.checked_add(1).map(Bookmark::before);
    let bookmark = place.parse().ok().or_else(bare);
    bookmark.map(Some).ok_or_else(|| (StatusCode::BAD_REQUEST, format!("`{id}` is no event's id")))
}

struct Relay {
    sender: mpsc::Sender<Message>,
    /// If there is one stream.
    bookmark: Option<Bookmark>,
    /// Each stream's last value, if only changes are wanted.
    last: Option<HashMap<u32, (trace::Kind, u64)>>,
}

impl Relay {
    fn run(mut self, mut watch: Watch) {
        let (name, text) = loop {
            match watch.poll() {
                _ if self.sender.is_closed() => return,
                Ok(Some(events)) => {
                    events.into_iter().for_each(|event| self.relay(&mut watch, event))
                }
                Ok(None) => break ("end", "nothing more will come".into()),
                Err(error) => break ("failed", error.to_string()),
            }
        };
        let _ = self.sender.blocking_send(Message::Last { name, text });
    }

    fn relay(&mut self, watch: &mut Watch, event: Event) {
        match (&event, &mut self.last) {
            (&Event::Stopped { stream, .. }, Some(last)) => {
                (_, _) = (last.remove(&stream), watch.take_last_seen(stream));
            }
            (&Event::Values { stream, .. }, Some(last)) => {
                last.extend(watch.take_last_seen(stream).map(|it| (stream, it)));
            }
            _ => {}
        }
        let Event::Values { stream, first, values, kind, behind, ages, pedigree } = event else {
            return self.send(event, None);
        };
        self.bookmark = watch.take_bookmark(stream).or(self.bookmark);
        self.bookmark.iter_mut().for_each(|it| it.turn_to(first, pedigree));
        for (tick, bits) in (first..).zip(values) {
            self.bookmark.iter_mut().for_each(|it| it.push(tick, &[bits], &kind));
            let last =
                self.last.as_mut().and_then(|last| last.insert(stream, (kind.clone(), bits)));
            if last.and_then(|(then, last)| then.convert(last, &kind)) != Some(bits) {
                let (values, kind, ages) = (vec![bits], kind.clone(), ages.only(tick));
                let value = Event::Values {
                    stream,
                    first: tick,
                    values,
                    kind,
                    behind,
                    ages,
                    pedigree: None,
                };
                self.send(value, self.bookmark);
            }
        }
    }

    fn send(&self, event: Event, id: Option<Bookmark>) {
        let _ = self.sender.blocking_send(Message::Line { event, id: id.map(Box::new) });
    }
}
