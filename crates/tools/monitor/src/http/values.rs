//! Saved values as server-sent events, each of which is one line of `watch --json`, and the list of signals.

use super::site::{Current, Guarded};
use super::{Refusal, refusal};
use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use client::feed::{News, Request, Subscription};
use client::watch::{Form, Options};
use futures_util::stream;
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use std::fmt::Write;
use std::num::NonZeroU64;
use std::time::Duration;
use tokio::sync::watch::Receiver;
use tokio::time::{Interval, MissedTickBehavior};
use trace::Kind;

/// Up to so many signals, each message has an id. With more, only the last of each piece has.
const FEW_SIGNALS: usize = 16;
const PIECE_BYTES: usize = 1 << 20;
/// A quiet connection gets its id this often, which keeps it open and keeps that id recent.
const QUIET: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Names or patterns, with commas between. None means every stream.
    streams: Option<String>,
    #[serde(default)]
    inputs: bool,
    from: Option<u64>,
    to: Option<u64>,
    stall_ms: Option<NonZeroU64>,
    max_age_ms: Option<u64>,
    #[serde(default)]
    changes: bool,
    #[serde(default)]
    times: bool,
}

pub async fn follow(
    State(guarded): State<Guarded>,
    _: Current,
    Query(parameters): Query<Parameters>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Refusal> {
    let Parameters { streams, inputs, from, to, stall_ms, max_age_ms, changes, times } = parameters;
    if to.is_some() && from > to {
        return Err((StatusCode::BAD_REQUEST, "`from` is after `to`".into()));
    }
    let id = headers.get("last-event-id").map(|id| id.to_str().unwrap_or("?"));
    let after = id.filter(|it| !it.is_empty()).map(str::parse).transpose().map_err(refusal)?;
    let names = streams.iter().flat_map(|it| it.split(',')).map(Into::into).collect();
    let stall_after = Duration::from_millis(stall_ms.map_or(Options::STALL_AFTER_MS, Into::into));
    let max_age = max_age_ms.map(Duration::from_millis);
    let request = Request { names, inputs, from, to, after, changes, stall_after, max_age };
    let unsent = guarded.sites.unsent.subscribe();
    let subscription = guarded.sites.feed.subscribe(request).await.map_err(refusal)?;
    let mut quiet = tokio::time::interval_at(tokio::time::Instant::now() + QUIET, QUIET);
    quiet.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let relay =
        Relay { subscription, form: Form { json: true, times }, quiet, has_sent: false, unsent };
    let pieces = stream::unfold(Some(relay), async |relay| {
        let mut relay = relay?;
        let (text, goes_on) = relay.piece().await;
        let piece = Bytes::from_owner(Unsent { text, _hold: relay.unsent.clone() });
        Some((Ok::<_, Infallible>(piece), goes_on.then_some(relay)))
    });
    let headers =
        [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-cache")];
    Ok((headers, Body::from_stream(pieces)))
}

/// The server drops it once the socket has it, which may be well after the body has ended.
struct Unsent {
    text: String,
    _hold: Receiver<()>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        self.text.as_bytes()
    }
}

struct Relay {
    subscription: Subscription,
    form: Form,
    quiet: Interval,
    has_sent: bool,
    unsent: Receiver<()>,
}

impl Relay {
    /// The next messages, and whether more will follow. They become text only as the client takes them, so that
    /// an age has the wait in it.
    async fn piece(&mut self) -> (String, bool) {
        let mut next = loop {
            tokio::select! {
                biased;
                next = self.subscription.next() => break match next {
                    Ok(None) => return ("event: end\ndata: nothing more will come\n\n".into(), false),
                    Ok(news) => news,
                    Err(error) => {
                        let cause = error.to_string().replace(['\r', '\n'], " ");
                        return (format!("event: failed\ndata: {cause}\n\n"), false);
                    }
                },
                _ = self.quiet.tick() => if !std::mem::take(&mut self.has_sent) {
                    return (format!("id: {}\n\n", self.subscription.cursor()), true);
                }
            }
        };
        let mut text = String::with_capacity(512);
        while let Some(news) = next {
            if let News::Model(model) = &news {
                let run = crate::map::run_id(&model.cluster.manifest);
                let _ = writeln!(text, "event: plan\ndata: {run}");
            } else {
                text += "data: ";
                self.subscription.write(&news, &mut text, self.form);
            }
            let is_few = self.subscription.count() <= FEW_SIGNALS;
            let id = |it: &Subscription, text: &mut String| writeln!(text, "id: {}", it.cursor());
            let _ = is_few.then(|| id(&self.subscription, &mut text));
            next = (text.len() < PIECE_BYTES).then(|| self.subscription.try_next()).flatten();
            let _ = (!is_few && next.is_none()).then(|| id(&self.subscription, &mut text));
            text.push('\n');
        }
        self.has_sent = true;
        (text, true)
    }
}

#[derive(Serialize)]
struct Signals<'a> {
    run: String,
    max_age_ms: u64,
    signals: Vec<Signal<'a>>,
}

#[derive(Serialize)]
struct Signal<'a> {
    name: &'a str,
    controller: &'a str,
    #[serde(flatten)]
    direction: Direction<'a>,
    #[serde(flatten)]
    kind: Type<'a>,
}

#[derive(Serialize)]
#[serde(tag = "direction", rename_all = "snake_case")]
enum Direction<'a> {
    Input {
        settable: bool,
    },
    Output {
        #[serde(skip_serializing_if = "Option::is_none")]
        alarm: Option<&'a deploy::alarms::Alarm>,
    },
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Type<'a> {
    Bool,
    Real,
    Int { min: i128, max: i128 },
    Enum { values: &'a [String] },
}

pub async fn signals(Current(site): Current) -> impl IntoResponse {
    let list = move || {
        let (manifest, field) = (&site.cluster.manifest, &site.cluster.settings.field);
        let outputs = manifest.streams.iter().zip(0..).map(|(it, stream)| {
            let alarm = field.alarms.of_stream(stream).map(|it| it.1);
            (&it.column, it.controller, Direction::Output { alarm })
        });
        let inputs = manifest.inputs.iter().map(|it| {
            let settable = client::Setter::can_set(&site.cluster, &it.column.name).is_ok();
            (&it.column, it.controller, Direction::Input { settable })
        });
        let signals = outputs.chain(inputs).map(|(column, controller, direction)| Signal {
            name: &column.name,
            controller: &manifest.nodes[controller as usize].name,
            direction,
            kind: match column.kind {
                Kind::Bool => Type::Bool,
                Kind::Real => Type::Real,
                Kind::Int { min, max } => Type::Int { min, max },
                Kind::Enum(ref values) => Type::Enum { values },
            },
        });
        let (run, max_age_ms) = (crate::map::run_id(manifest), field.max_age_ms);
        super::to_json(&Signals { run, max_age_ms, signals: signals.collect() })
    };
    (super::JSON, tokio::task::spawn_blocking(list).await.expect("a list does not panic"))
}
