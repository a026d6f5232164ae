//! Writes down the commands that clients report, and a named operator's `set` that its client has not reported.

use super::Host;
use axum::extract::State;
use axum::{Extension, Json, Router, routing::post};
use client::Doubt;
use deploy::api;
use deploy::events::{Attempt, Command, Fact, Notice};
use deploy::share::Job;
use net::{Denial, Endpoint, Operator};
use node::feeder::api::{RELAYED_PATH, Relayed};
use protocol::command::Outcome;
use protocol::entry::SetId;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// For a client's report, and then for the controller's answer.
const PATIENCE: Duration = Duration::from_secs(2);
const INQUIRY: Duration = Duration::from_secs(30);

struct Reports {
    host: Arc<Host>,
    /// Those that the feeders have lately relayed, oldest first, each with whether it has been reported.
    attempts: Mutex<Vec<(Attempt, bool)>>,
}

pub fn routes(host: Arc<Host>) -> Router {
    let relayed = async |State(reports): State<Arc<Reports>>, Json(relayed)| {
        reports.await_report(relayed).map(tokio::spawn);
        Json(())
    };
    let intent =
        async |State(reports): State<Arc<Reports>>, by: Extension<Operator>, Json(plan)| {
            let (turn, operator) = (reports.host.bundle.turn() + 1, by.name());
            reports.host.events.note(Fact::Intent { turn, plan, operator });
            Json(())
        };
    Router::new()
        .route(api::INTENT, post(intent))
        .route(api::COMMAND, post(report))
        .route(RELAYED_PATH, post(relayed))
        .with_state(Arc::new(Reports { host, attempts: Mutex::default() }))
}

/// A client reports a `switch`, or a phrase such as "set track_2 to true". It may report only what it may do.
pub fn may_report(operator: &Operator, phrase: &str) -> Result<(), Denial> {
    match Vec::from_iter(phrase.splitn(3, ' '))[..] {
        ["set" | "pulse", input, _] => operator.may_set(input, trace::matches),
        _ => operator.may_give(phrase, phrase),
    }
}

async fn report(
    State(reports): State<Arc<Reports>>,
    Extension(operator): Extension<Operator>,
    Json(mut command): Json<Command>,
) -> Result<Json<()>, Denial> {
    may_report(&operator, &command.verb)?;
    let what = command.verb.split(" at tick ").next();
    let is_meant = |it: &Attempt| Some(&*it.what) == what && it.operator == operator.name();
    if let Some(attempt) = reports.attempts().iter_mut().rfind(|it| !it.1 && is_meant(&it.0)) {
        attempt.1 = true;
    }
    // A line break would let it pass for two events.
    for text in [&mut command.verb].into_iter().chain(&mut command.nodes).chain(&mut command.alias)
    {
        text.retain(|it| !it.is_control());
    }
    reports.host.events.note(command.by(&operator));
    Ok(Json(()))
}

impl Reports {
    fn attempts(&self) -> MutexGuard<'_, Vec<(Attempt, bool)>> {
        self.attempts.lock().expect("a panic ends the process")
    }

    /// Gives the rest of the work, unless the command is known already.
    fn await_report(self: Arc<Self>, relayed: Relayed) -> Option<impl Future<Output = ()>> {
        let doubt = self.describe(relayed)?;
        self.attempts().iter().all(|it| it.0 != doubt.attempt).then_some(())?;
        self.attempts().push((doubt.attempt.clone(), false));
        Some(async move {
            tokio::time::sleep(PATIENCE).await;
            if self.attempts().extract_if(.., |it| it.0 == doubt.attempt).any(|it| it.1) {
                return;
            }
            let outcome = tokio::time::timeout(INQUIRY, doubt.inquire(&self.host.driver.client));
            if let Ok(Outcome::Latched(tick)) = outcome.await {
                let settled = Notice::Settled { attempt: doubt.attempt, tick: Some(tick) };
                self.host.events.note(Fact::Notice(settled));
            }
        })
    }

    fn describe(&self, Relayed { operator, command }: Relayed) -> Option<Doubt> {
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
