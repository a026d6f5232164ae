//! A host's side of [`deploy::change::watches`].

use super::Host;
use anyhow::Result;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::{Json, Router, http::StatusCode, routing::post};
use deploy::change::MAX_STEP_BYTES;
use deploy::change::watches::{Mark, ROUTE, Report, Request};
use field::catalogue::{PROSPECT, Prospect};
use field::moves::{self, Move};
use serde_json::{Value, json};
use std::sync::{Arc, Mutex, MutexGuard};

/// What the staged plan makes of this host's inputs.
#[derive(Default)]
pub struct Watches(Mutex<Moves>);

#[derive(Default)]
struct Moves {
    staged: Option<Move>,
    given_up: Option<Move>,
}

impl Watches {
    fn lock(&self) -> MutexGuard<'_, Moves> {
        self.0.lock().expect("a panic ends the process")
    }
}

pub fn routes(host: Arc<Host>) -> Router {
    let answer = async |State(host): State<Arc<Host>>, Path(token): Path<String>, Json(request)| {
        super::change::authorize(&host, &token)?;
        let answered = tokio::task::spawn_blocking(move || host.answer(request)).await;
        let answer = answered.map_err(Into::into).flatten();
        answer.map(Json).map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
    };
    let answer = post(answer).layer(DefaultBodyLimit::max(MAX_STEP_BYTES));
    Router::new().route(&format!("{ROUTE}/{{token}}"), answer).with_state(host)
}

impl Host {
    /// Lets the drivers begin on the inputs that a staged plan's catalogue adds.
    pub(super) fn watch_ahead(&self, catalogue: &[u8]) -> Result<()> {
        self.stop_watching_ahead()?;
        let (data, mut moves) = (&self.bundle.data, self.watches.lock());
        let staged = Move::new(data, catalogue, moves.given_up.as_ref())?;
        if let Some(prospect) = &staged.prospect {
            let text = field::catalogue::text(data, &serde_json::to_vec(prospect)?)?;
            net::files::write_private(&data.join(PROSPECT), &text)?;
        }
        moves.staged = Some(staged);
        Ok(())
    }

    pub(super) fn stop_watching_ahead(&self) -> std::io::Result<()> {
        let mut moves = self.watches.lock();
        let Some(staged) = moves.staged.take() else { return Ok(()) };
        moves.given_up.insert(staged).give_up();
        Prospect::withdraw(&self.bundle.data)
    }

    fn answer(&self, request: Request) -> Result<Value> {
        match (request, &self.watches.lock().staged) {
            (Request::Mark { staged }, own) => {
                // A host that retires has staged nothing, and loses all.
                let moved =
                    moves::moved(&self.bundle.data, own.as_ref().filter(|it| it.is_of(staged)))?;
                return Ok(json!(Mark { time: field::since_boot(), moved }));
            }
            (Request::Settle { staged, mark, verdicts, was_heard }, Some(own))
                if own.is_of(staged) =>
            {
                own.settle(mark, &verdicts, was_heard)?;
            }
            (Request::Survey { plan, inputs }, _) if plan == self.bundle.plan() => {
                let (instances, mut reports) = (self.instruments().health(), Vec::new());
                moves::survey(&self.bundle.data, &inputs, |input, port, found| {
                    let health = instances.get(port).and_then(|it| it.health.as_ref());
                    let leads = health.filter(|it| it.summary.running).map(|it| it.summary.latest);
                    let (is_held, now) = (found.is_held(), field::since_boot());
                    let [train, logged] =
                        [found.train(), found.logged()].map(|it| Some(now.saturating_sub(it?)));
                    reports.push(Report { input: input.into(), leads, is_held, train, logged });
                })?;
                return Ok(json!(reports));
            }
            _ => {}
        }
        Ok(Value::Null)
    }
}
