//! Serves the routes of [`super::api`] from the feeder's state machine.

use super::api::{INQUIRY_PATH, LONGEST_WAIT, SET_PATH, SetRequest, TURN_PATH, Turn, TurnRequest};
use super::api::{RELAYED_PATH, Relayed};
use crate::clock::since_boot;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Result;
use axum::{Extension, Json, Router, routing::post};
use cells::NodeSide;
use net::Operator;
use port::Sealed;
use protocol::command::{Hindrance, Outcome, Setting, Verdict};
use protocol::{Feeder, Refused, Supply};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use trace::Column;

const SUPERVISOR_LIMIT: Duration = Duration::from_secs(5);

type Refusal = (StatusCode, String);
type Shared = State<Arc<SetService>>;

/// Shared by the timer's thread and the server's. Neither blocks while it holds the lock.
pub struct SetService {
    machine: Mutex<(Feeder, Sealed<NodeSide>)>,
    columns: BTreeMap<u32, Column>,
    /// A second copy, by which bad memory shows.
    same_columns: BTreeMap<u32, Column>,
    triggered: Notify,
    client: net::Client,
}

impl SetService {
    pub fn new(
        feeder: Feeder,
        port: Sealed<NodeSide>,
        columns: BTreeMap<u32, Column>,
        client: net::Client,
    ) -> Arc<Self> {
        Arc::new(Self {
            machine: Mutex::new((feeder, port)),
            same_columns: columns.clone(),
            columns,
            client,
            triggered: Notify::new(),
        })
    }

    pub fn routes(self: &Arc<Self>) -> Router {
        Router::new()
            .route(TURN_PATH, post(turn))
            .route(SET_PATH, post(set))
            .route(INQUIRY_PATH, post(inquire))
            .with_state(self.clone())
    }

    /// For the timer. Returns whether any caller waits.
    pub fn trigger(&self) -> bool {
        let has_callers = self.exchange().0.has_callers();
        self.triggered.notify_waiters();
        has_callers
    }

    /// Samples and writes the cells now.
    fn exchange(&self) -> MutexGuard<'_, (Feeder, Sealed<NodeSide>)> {
        let mut machine = self.machine();
        let (feeder, port) = &mut *machine;
        port.check_next();
        feeder.trigger(port, Supply::Commands, since_boot());
        machine
    }

    pub fn machine(&self) -> MutexGuard<'_, (Feeder, Sealed<NodeSide>)> {
        self.machine.lock().expect("a panic ends the feeder")
    }

    pub fn has_its_columns(&self) -> bool {
        self.columns == self.same_columns
    }

    #[allow(clippy::result_large_err, reason = "it is a route's answer")]
    fn permit(&self, operator: &Operator, input: u32) -> Result<()> {
        let by = |columns: &BTreeMap<u32, Column>| {
            // The feeder itself refuses an input that it lacks.
            columns.get(&input).map_or(Ok(()), |it| operator.may_set(&it.name, trace::matches))
        };
        match [&self.columns, &self.same_columns].map(by) {
            [one, other] if one == other => Ok(one?),
            _ => {
                Err((StatusCode::SERVICE_UNAVAILABLE, "bad memory has changed an input's name")
                    .into())
            }
        }
    }

    /// The command does not wait for this.
    async fn tell_supervisor(self: Arc<Self>, relayed: Relayed) -> Option<()> {
        let own =
            net::Endpoint::supervisor(self.client.network().credentials.member.as_ref()?.host);
        self.client.post_json(own, RELAYED_PATH, &relayed, SUPERVISOR_LIMIT).await.ok()
    }

    /// Asks the feeder after each trigger, until its answer is final or the request's time is up.
    async fn ask<T>(
        &self,
        question: impl Fn(&mut Feeder) -> Result<T, Refused>,
        is_final: impl Fn(&T) -> bool,
    ) -> Result<T, Refusal> {
        let began = Instant::now();
        let mut answer = question(&mut self.exchange().0).map_err(refusal)?;
        // A command reaches its cell now, and not at the feeder's next trigger.
        drop(self.exchange());
        while !is_final(&answer) && began.elapsed() < LONGEST_WAIT {
            self.triggered.notified().await;
            answer = question(&mut self.machine().0).map_err(refusal)?;
        }
        Ok(answer)
    }
}

async fn turn(
    service: Shared,
    operator: Extension<Operator>,
    Json(request): Json<TurnRequest>,
) -> Result<Json<Turn>> {
    service.permit(&operator, request.input)?;
    let (TurnRequest { caller, input, round_trip }, began) = (request, Instant::now());
    let ticket = service.ask(
        |feeder| feeder.ticket(caller, input, round_trip),
        |ticket| matches!(ticket, Ok(_) | Err(Hindrance::NotLeading)),
    );
    Ok(Json(Turn { ticket: ticket.await?, waited: began.elapsed() }))
}

async fn set(
    service: Shared,
    operator: Extension<Operator>,
    Json(request): Json<SetRequest>,
) -> Result<Json<Option<Verdict>>> {
    service.permit(&operator, request.command.setting().input)?;
    let command = request.command;
    let tell = |tick| {
        let (operator, is_limited) = (operator.name(), operator.is_limited());
        let relayed = Relayed { operator, is_limited, command, tick };
        tokio::spawn(service.0.clone().tell_supervisor(relayed));
    };
    tell(None);
    let verdict = relay(service.clone(), request).await?;
    if let Some(Outcome::Latched(tick)) = verdict.and_then(|it| it.on(&command)) {
        tell(Some(tick));
    }
    Ok(verdict)
}

async fn relay(
    service: Shared,
    SetRequest { caller, command }: SetRequest,
) -> Result<Json<Option<Verdict>>, Refusal> {
    let Setting { input, bits, .. } = command.setting();
    if let Some(column) = service.columns.get(&input).filter(|it| !it.kind.contains(bits)) {
        let message = format!("the value is outside the type of `{}`", column.name);
        return Err((StatusCode::BAD_REQUEST, message));
    }
    service.ask(|feeder| feeder.relay(caller, &command), Option::is_some).await.map(Json)
}

async fn inquire(
    service: Shared,
    Json(request): Json<SetRequest>,
) -> Result<Json<Option<Verdict>>, Refusal> {
    relay(service, SetRequest { command: request.command.as_inquiry(), ..request }).await
}

fn refusal(refused: Refused) -> Refusal {
    let status = match refused {
        Refused::UnknownInput => StatusCode::BAD_REQUEST,
        Refused::QueueFull => StatusCode::TOO_MANY_REQUESTS,
    };
    (status, refused.to_string())
}
