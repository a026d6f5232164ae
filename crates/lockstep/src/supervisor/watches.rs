//! A host's side of [`deploy::change::watches`].

use super::Host;
use anyhow::Result;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::{Json, Router, http::StatusCode, routing::post};
use deploy::change::MAX_STEP_BYTES;
use deploy::change::watches::{Mark, ROUTE, Report, Request};
use field::catalogue::{PROSPECT, Prospect};
use serde_json::{Value, json};
use std::sync::{Arc, Mutex, MutexGuard};

/// The inputs that a staged plan brings to this host, with that plan.
#[derive(Default)]
pub struct Watches(Mutex<Option<(u64, Prospect)>>);

impl Watches {
    fn lock(&self) -> MutexGuard<'_, Option<(u64, Prospect)>> {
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
    /// Lets the drivers begin on the inputs that a staged plan's catalogue adds. On one machine none moves.
    pub(super) fn watch_ahead(&self, plan: u64, catalogue: &[u8]) -> Result<()> {
        self.stop_watching_ahead()?;
        let data = &self.bundle.data;
        if !self.bundle.is_local()
            && let Some(prospect) = Prospect::new(data, catalogue)?
        {
            net::files::write_private(&data.join(PROSPECT), &serde_json::to_vec(&prospect)?)?;
            *self.watches.lock() = Some((plan, prospect));
        }
        Ok(())
    }

    pub(super) fn stop_watching_ahead(&self) -> std::io::Result<()> {
        self.watches.lock().take().map_or(Ok(()), |_| Prospect::withdraw(&self.bundle.data))
    }

    fn answer(&self, request: Request) -> Result<Value> {
        match (request, &*self.watches.lock()) {
            (Request::Mark { staged }, Some((plan, prospect))) if staged == *plan => {
                let mark = Mark { time: field::since_boot(), gained: prospect.gained() };
                return Ok(json!(Some(mark).filter(|it| !it.gained.is_empty())));
            }
            (Request::Settle { staged, mark, clear }, Some((plan, prospect)))
                if staged == *plan =>
            {
                prospect.settle(mark, &clear)?;
            }
            (Request::Survey { plan, inputs }, _) if plan == self.bundle.plan() => {
                let (instances, mut reports) = (self.instruments().health(), Vec::new());
                field::moves::survey(&self.bundle.data, &inputs, |input, port, is_held| {
                    let health = instances.get(port).and_then(|it| it.health.as_ref());
                    let leads = health.filter(|it| it.summary.running).map(|it| it.summary.latest);
                    reports.push(Report { input: input.into(), leads, is_held });
                })?;
                return Ok(json!(reports));
            }
            _ => {}
        }
        Ok(Value::Null)
    }
}
