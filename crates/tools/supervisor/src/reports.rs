//! Writes down the commands that clients report, and any `set` that its client has not reported.
//!
//! It takes a limited bundle's report of a `set` only if one of its own feeders bears that out.

use super::{Host, events};
use crate::claims::{self, Refusal};
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json, Router, routing::post};
use client::Doubt;
use deploy::api;
use deploy::events::{Attempt, Command, Fact, Notice};
use deploy::share::Job;
use net::{Endpoint, Operator};
use node::feeder::api::{RELAYED_PATH, Relayed};
use protocol::command::Outcome;
use protocol::entry::SetId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// For a client's report, and then for the controller's answer.
const PATIENCE: Duration = Duration::from_secs(2);
const INQUIRY: Duration = Duration::from_secs(30);
/// How long a command is remembered for its client's report.
const MEMORY: Duration = Duration::from_secs(10);

struct Reports {
    host: Arc<Host>,
}

/// Those that the feeders have lately relayed.
pub type Attempts = watch::Sender<BTreeMap<Attempt, Progress>>;

#[derive(Default)]
pub struct Progress {
    /// As its controller has said.
    tick: Option<u64>,
    is_noted: bool,
    is_sender_noted: bool,
}

pub fn routes(host: Arc<Host>) -> Router {
    let relayed = async |State(reports): State<Arc<Reports>>,
                         by: Extension<Operator>,
                         Json(relayed)| {
        claims::require(by.name().is_none(), "only this host's feeders name a command's sender")?;
        reports.follow(relayed).map(tokio::spawn);
        Ok::<_, Refusal>(Json(()))
    };
    let intent =
        async |State(reports): State<Arc<Reports>>, by: Extension<Operator>, Json(plan)| {
            claims::ration(&by, "")?;
            let (turn, operator) = (reports.host.bundle.turn() + 1, by.name());
            reports.host.events.note(Fact::Intent { turn, plan, operator });
            Ok::<_, Refusal>(Json(()))
        };
    Router::new()
        .route(api::INTENT, post(intent))
        .route(api::COMMAND, post(report))
        .route(RELAYED_PATH, post(relayed))
        .with_state(Arc::new(Reports { host }))
}

/// A client reports a `switch`, or a phrase such as "set track_2 to true at tick 7".
async fn report(
    State(reports): State<Arc<Reports>>,
    Extension(operator): Extension<Operator>,
    Json(command): Json<Command>,
) -> axum::response::Result<Json<()>> {
    let Command { verb, nodes, alias, .. } = &command;
    claims::require(alias.is_none(), "a report has no alias")?;
    if verb == Command::SWITCH {
        operator.may_give(verb, verb)?;
        claims::check_distinct(nodes)?;
        let is_here = nodes.iter().all(|it| reports.has_instance_of(it));
        claims::require(is_here, "this host has no instance of such a controller")?;
        claims::ration(&operator, "")?;
        reports.host.is_given_leads.store(true, std::sync::atomic::Ordering::Relaxed);
    } else {
        let (_, input, _) = claims::parts_of(verb)?;
        operator.may_set(input, trace::matches)?;
        claims::require(nodes.is_empty(), "a `set` has no nodes")?;
        if !operator.is_limited() {
            reports.take_word(&operator, verb);
        } else if !reports.claim(&reports.find(&operator, input, verb).await?) {
            return Ok(Json(events::vouch(&reports.host).await?));
        }
    }
    reports.host.events.take(command.by(&operator))?;
    Ok(Json(events::vouch(&reports.host).await?))
}

/// For a supervisor that ends, and so can wait for no more reports.
pub fn note_the_rest(host: &Host) {
    host.attempts.send_modify(|all| all.iter_mut().for_each(|it| it.1.note(it.0, host)));
}

/// For a reader, who may find a command in the log while its report is still awaited.
pub fn note_senders(host: &Host) {
    host.attempts.send_modify(|all| all.iter_mut().for_each(|it| it.1.note_sender(it.0, host)));
}

impl Progress {
    fn note(&mut self, attempt: &Attempt, host: &Host) {
        if self.tick.is_none() {
            self.note_sender(attempt, host)
        } else if !std::mem::replace(&mut self.is_noted, true) {
            let settled = Notice::Settled { attempt: attempt.clone(), tick: self.tick };
            host.events.note(Fact::Notice(settled))
        }
    }

    fn note_sender(&mut self, attempt: &Attempt, host: &Host) {
        if !self.is_noted && !std::mem::replace(&mut self.is_sender_noted, true) {
            host.events.note(Fact::Relayed(attempt.clone()))
        }
    }
}

impl Reports {
    fn has_instance_of(&self, controller: &str) -> bool {
        let nodes = self.host.bundle.share.members.iter().map(|it| &it.node);
        let mut names = nodes.filter(|it| it.role.fires()).map(|it| &it.name);
        names.any(|it| claims::controller_of(it) == controller)
    }

    /// The latched command for which the host itself would choose these very words.
    async fn find(&self, by: &Operator, input: &str, phrase: &str) -> Result<Attempt, Refusal> {
        let unknown = || (StatusCode::CONFLICT, "this host knows of no such command".to_owned());
        self.host.bundle.share.inputs().find(|it| it.1.name == input).ok_or_else(unknown)?;
        let (what, tick) = Attempt::split(phrase).ok_or_else(unknown)?;
        let (mut attempts, operator, mut found) = (self.host.attempts.subscribe(), by.name(), None);
        let known = attempts.wait_for(|all| {
            let mut latched = all.iter().filter(|it| it.1.tick == Some(tick)).map(|it| it.0);
            found = latched.find(|it| it.what == what && it.operator == operator).cloned();
            found.is_some()
        });
        drop(timeout(PATIENCE / 2, known).await);
        found.ok_or_else(unknown)
    }

    /// A report may overtake the feeder's word of the tick.
    fn take_word(&self, by: &Operator, phrase: &str) {
        let Some((what, tick)) = Attempt::split(phrase) else { return };
        self.host.attempts.send_modify(|all| {
            let own = all.iter_mut().filter(|it| it.0.what == what && it.0.operator == by.name());
            own.for_each(|(_, it)| it.is_noted |= it.tick.is_none_or(|it| it == tick));
        });
    }

    /// Says whether the caller is the first, and so the one to write this command down.
    fn claim(&self, attempt: &Attempt) -> bool {
        self.host.attempts.send_if_modified(|all| {
            all.get_mut(attempt).is_some_and(|it| !std::mem::replace(&mut it.is_noted, true))
        })
    }

    /// Gives the rest of the work, unless the command is known already.
    fn follow(self: Arc<Self>, relayed: Relayed) -> Option<impl Future<Output = ()>> {
        let (Relayed { tick, is_limited, .. }, doubt) = (relayed.clone(), self.describe(relayed)?);
        let is_new = !self.host.attempts.borrow().contains_key(&doubt.attempt);
        self.learn(&doubt.attempt, tick);
        is_new.then_some(async move {
            let (attempt, client) = (&doubt.attempt, &self.host.driver.client);
            let tick = || self.host.attempts.borrow().get(attempt)?.tick;
            sleep(PATIENCE).await;
            if tick().is_none() && is_limited {
                match timeout(INQUIRY, doubt.inquire(client)).await {
                    Ok(Outcome::Latched(tick)) => self.learn(attempt, Some(tick)),
                    Ok(Outcome::Never(_) | Outcome::Forgotten) => _ = self.claim(attempt),
                    Err(_) => {}
                }
            }
            self.host.attempts.send_modify(|all| {
                all.get_mut(attempt).into_iter().for_each(|it| it.note(attempt, &self.host))
            });
            sleep(MEMORY).await;
            self.host.attempts.send_modify(|all| _ = all.remove(attempt));
        })
    }

    fn learn(&self, attempt: &Attempt, tick: Option<u64>) {
        self.host.attempts.send_modify(|all| {
            let known = all.entry(attempt.clone()).or_default();
            known.tick = known.tick.or(tick);
        });
    }

    fn describe(&self, Relayed { operator, command, .. }: Relayed) -> Option<Doubt> {
        let (share, setting) = (&self.host.bundle.share, command.setting());
        let found = Vec::from_iter(share.members.iter().filter_map(|member| {
            let Job::Feeder { port, columns, .. } = &member.job else { return None };
            let column = &columns
                .iter()
                .find(|it| it.0 == setting.input && it.1.kind.contains(setting.bits))?
                .1;
            Some((Endpoint { host: share.host, port: *port }, column, member.node.zone))
        }));
        let (&(_, column, zone), SetId { number, id }) = (found.first()?, command.set_id());
        let (what, zone) = (Attempt::phrase(column, setting), zone.unwrap_or_default());
        let attempt =
            Attempt { what, plan: share.run, zone, input: setting.input, number, id, operator };
        Some(Doubt { attempt, feeders: found.iter().map(|it| it.0).collect(), command })
    }
}
