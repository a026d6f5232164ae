//! A host's side of [`deploy::change::sources`].

use super::Host;
use anyhow::Result;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::{Json, Router, http::StatusCode, routing::post};
use deploy::change::MAX_STEP_BYTES;
use deploy::change::sources::{ROUTE, Request};
use field::catalogue::{PROSPECT, Prospect};
use std::sync::Arc;

pub fn routes(host: Arc<Host>) -> Router {
    let answer = async |State(host): State<Arc<Host>>, Path(token): Path<String>, Json(request)| {
        super::change::authorize(&host, &token)?;
        let Request { staged, inputs } = request;
        let look = move || field::moves::look(&host.bundle.data, staged, inputs);
        let found = tokio::task::spawn_blocking(look).await.expect("a panic ends the process");
        found.map(Json).map_err(|error| (StatusCode::CONFLICT, error.to_string()))
    };
    let answer = post(answer).layer(DefaultBodyLimit::max(MAX_STEP_BYTES));
    Router::new().route(&format!("{ROUTE}/{{token}}"), answer).with_state(host)
}

impl Host {
    /// Lets the drivers begin on the inputs that a staged plan's catalogue adds, unless that plan would
    /// break a gateway's deadlines.
    pub(super) fn watch_ahead(&self, catalogue: &[u8]) -> Result<()> {
        let data = &self.bundle.data;
        modbus::check_change(data, &serde_json::from_slice(catalogue)?)?;
        let Some(prospect) = Prospect::new(data, catalogue)? else {
            return Ok(Prospect::withdraw(data)?);
        };
        let text = field::catalogue::text(data, &serde_json::to_vec(&prospect)?)?;
        Ok(net::files::write_private(&data.join(PROSPECT), &text)?)
    }
}
