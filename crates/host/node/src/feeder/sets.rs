//! Takes `set` requests, and answers each once its value is latched and committed.

use super::api::{LEAD_PATH, Precedence, SET_PATH, SetReply, SetRequest};
use crate::clock::since_boot;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::{Json, Router, routing::post};
use cells::NodeSide;
use port::Sealed;
use protocol::{Feeder, Refused, SetOutcome, Supply, Term};
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::watch;
use trace::Column;

/// The longest that a ticket holds up later ones, and how often those look whether it still does.
const LONGEST_HOLD: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(2);

type Refusal = (StatusCode, String);

/// Shared by the timer's thread and the server's. Neither blocks while it holds the lock.
#[derive(Clone)]
pub struct SetService(Arc<Mutex<Queues>>);

struct Queues {
    feeder: Feeder,
    port: Sealed<NodeSide>,
    columns: BTreeMap<u32, Column>,
    /// By request id. A request stays queued if its client goes away.
    waiting: HashMap<u64, Waiting>,
    /// By input.
    tickets: HashMap<u32, Tickets>,
}

/// Those that hold, and the term for which they do.
struct Tickets {
    open: Range<u64>,
    term: Option<Term>,
    /// Until when the last one has precedence, unless it is used.
    held: Instant,
}

impl Tickets {
    fn take(&mut self, hold: Duration) -> Option<u64> {
        let now = Instant::now();
        (self.open.is_empty() || now >= self.held).then(|| {
            (self.open.end, self.held) = (self.open.end + 1, now + hold.min(LONGEST_HOLD));
            self.open.end - 1
        })
    }
}

struct Waiting {
    request: SetRequest,
    outcome: watch::Sender<Option<SetOutcome>>,
}

impl SetService {
    pub fn new(feeder: Feeder, port: Sealed<NodeSide>, columns: BTreeMap<u32, Column>) -> Self {
        let (waiting, tickets) = Default::default();
        Self(Arc::new(Mutex::new(Queues { feeder, port, columns, waiting, tickets })))
    }

    pub fn routes(&self) -> Router {
        Router::new()
            .route(SET_PATH, post(set))
            .route(LEAD_PATH, post(lead))
            .with_state(self.clone())
    }

    pub fn trigger(&self) {
        self.queues().trigger();
    }

    pub fn has_callers(&self) -> bool {
        !self.queues().waiting.is_empty()
    }

    fn queues(&self) -> MutexGuard<'_, Queues> {
        self.0.lock().expect("a panic ends the feeder")
    }
}

impl Queues {
    fn trigger(&mut self) {
        self.port.check_next();
        let mut committed = |id, outcome| {
            if let Some(waiting) = self.waiting.remove(&id) {
                waiting.outcome.send_replace(Some(outcome));
            }
        };
        self.feeder.trigger(&mut self.port, Supply::Sets(&mut committed), since_boot());
    }

    /// The tickets that hold now. They begin at random, so that no other boot's or term's are among them.
    fn tickets(&mut self, input: u32) -> &mut Tickets {
        let (first, term) = (rand::random::<u64>() >> 1, self.feeder.term(input));
        let fresh = || Tickets { open: first..first, term, held: Instant::now() };
        let tickets = self.tickets.entry(input).or_insert_with(fresh);
        if tickets.term != term {
            *tickets = fresh();
        }
        tickets
    }

    fn submit(
        &mut self,
        request: SetRequest,
    ) -> Result<watch::Receiver<Option<SetOutcome>>, Refusal> {
        let bad = |message: String| (StatusCode::BAD_REQUEST, message);
        let SetRequest { input, bits, id, ticket } = request;
        let column = self.columns.get(&input).ok_or_else(|| refusal(Refused::UnknownInput))?;
        if !column.kind.contains(bits) {
            return Err(bad(format!("the value is outside the type of `{}`", column.name)));
        }
        let id = id.unwrap_or_else(rand::random).get();
        if self.waiting.get(&id).is_some_and(|waiting| waiting.request != request) {
            return Err(bad(format!("another request with the id {id} is waiting")));
        }
        if ticket.is_some_and(|ticket| !self.tickets(input).open.contains(&ticket)) {
            return Err((StatusCode::PRECONDITION_FAILED, "a later request has come first".into()));
        }
        self.feeder.submit(input, id, bits).map_err(refusal)?;
        ticket.inspect(|ticket| self.tickets(input).open.start = ticket + 1);
        let new = || Waiting { request, outcome: watch::Sender::new(None) };
        let outcome = self.waiting.entry(id).or_insert_with(new).outcome.subscribe();
        // The sensor changes now, not at the feeder's next trigger.
        self.trigger();
        Ok(outcome)
    }
}

async fn set(
    State(service): State<SetService>,
    Json(request): Json<SetRequest>,
) -> Result<Json<SetReply>, Refusal> {
    let mut outcome = service.queues().submit(request)?;
    let unknown = "the controller changed hands or another boot of this feeder took requests too, so the value may or may not have been latched";
    match outcome.wait_for(Option::is_some).await.ok().and_then(|outcome| *outcome) {
        Some(SetOutcome::Latched(tick)) => Ok(Json(SetReply { tick })),
        Some(SetOutcome::NotLeading) => Err(refusal(Refused::NotLeading)),
        Some(SetOutcome::Unknown) | None => Err((StatusCode::CONFLICT, unknown.into())),
    }
}

async fn lead(
    State(service): State<SetService>,
    Query(Precedence { hold_ms }): Query<Precedence>,
    Json(input): Json<u32>,
) -> Result<Json<u64>, Refusal> {
    let take = || {
        let mut queues = service.queues();
        queues.feeder.vouch_for_lead(input)?;
        Ok(queues.tickets(input).take(Duration::from_millis(hold_ms)))
    };
    loop {
        match take().map_err(refusal)? {
            Some(ticket) => return Ok(Json(ticket)),
            None => tokio::time::sleep(POLL).await,
        }
    }
}

fn refusal(refused: Refused) -> Refusal {
    let status = match refused {
        Refused::UnknownInput => StatusCode::BAD_REQUEST,
        Refused::QueueFull => StatusCode::TOO_MANY_REQUESTS,
        Refused::NotLeading => StatusCode::MISDIRECTED_REQUEST,
    };
    (status, refused.to_string())
}
