//! Follows up the commands that clients have left in doubt, and writes down what became of each.
//!
//! A doubt is kept in a file until then, since the stall behind it may end with a restart of every host. Where no
//! controller can answer any more, `events` finds the outcome in the log.

use super::Host;
use crate::claims::{self, Refusal, require};
use axum::http::StatusCode;
use axum::{Extension, Json, Router, routing::post};
use client::Doubt;
use deploy::events::{Attempt, Fact, Notice};
use deploy::{api, names};
use protocol::command::Outcome;
use protocol::entry::SetId;
use std::collections::BTreeMap;
use std::fs;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// Of one limited bundle, a host follows so many at once.
const MAX_OPEN: usize = 1_000;

/// The doubts that are being followed, by their ids, which name their files.
#[derive(Default)]
struct Open(Mutex<BTreeMap<u64, Attempt>>);

/// The route that takes doubts, and the task that resolves them.
pub fn service(host: Arc<Host>) -> (Router, impl Future<Output = anyhow::Result<()>>) {
    let ((sender, mut taken), open) = (mpsc::unbounded_channel(), Arc::new(Open::default()));
    let kept = fs::read_dir(host.bundle.data.join(names::DOUBTS)).into_iter().flatten().flatten();
    for (bytes, path) in kept.filter_map(|it| Some((fs::read(it.path()).ok()?, it.path()))) {
        let doubt = serde_json::from_slice::<Doubt>(&bytes).ok();
        match doubt.filter(|it| check(&host, it).is_ok()) {
            Some(doubt) => {
                open.all().insert(doubt.attempt.id, doubt.attempt.clone());
                let _ = sender.send(doubt);
            }
            None => {
                tracing::warn!("{} is no command in doubt, and is dropped", path.display());
                let _ = fs::remove_file(path);
            }
        }
    }
    let (taker, admitted) = (host.clone(), open.clone());
    let take = async move |by: Extension<net::Operator>, Json(mut doubt): Json<Doubt>| {
        by.may_set(claims::parts_of(&doubt.attempt.what)?.1, trace::matches)?;
        check(&taker, &doubt)?;
        claims::ration(&by, &doubt.attempt.what)?;
        doubt.attempt.operator = by.name();
        let is_new = admitted.admit(&doubt.attempt, by.is_limited())?;
        // A client that hangs up now cannot stop this halfway.
        let host = taker.clone();
        let take = move || {
            let note = || taker.events.take(Fact::Notice(Notice::InDoubt(doubt.attempt.clone())));
            if let Some(Err(refusal)) = is_new.then(note) {
                admitted.all().remove(&doubt.attempt.id);
                return Err(refusal);
            }
            let kept = doubt.keep(&taker.bundle.data);
            // If this fails, the next supervisor finds its file.
            is_new.then(|| sender.send(doubt).is_ok());
            // It is followed all the same, but not past a restart. So the client must tell another host.
            kept.map_err(|cause| {
                (StatusCode::SERVICE_UNAVAILABLE, format!("this host cannot keep a doubt: {cause}"))
            })
        };
        tokio::task::spawn_blocking(take).await.or(Err(StatusCode::SERVICE_UNAVAILABLE))??;
        axum::response::Result::<_>::Ok(Json(crate::events::vouch(&host).await?))
    };
    let resolve_all = async move {
        let mut tasks = JoinSet::new();
        while let Some(doubt) = taken.recv().await {
            while tasks.try_join_next().is_some() {}
            let client = net::Client::new(&host.bundle.network)?;
            tasks.spawn(resolve(host.clone(), open.clone(), client, doubt));
        }
        std::future::pending().await
    };
    (Router::new().route(api::DOUBT, post(take)), resolve_all)
}

/// Holds a doubt against itself, and against as much of its plan as this host has.
fn check(host: &Host, Doubt { attempt, feeders, command }: &Doubt) -> Result<(), Refusal> {
    let ((verb, name, _), setting) = (claims::parts_of(&attempt.what)?, command.setting());
    let is_its_own = command.set_id() == SetId { number: attempt.number, id: attempt.id }
        && setting.input == attempt.input
        && setting.is_pulse == (verb == "pulse");
    require(is_its_own, "the attempt is not that of its command")?;
    require((1..=2).contains(&feeders.len()), "a command has one or two feeders")?;
    let (share, hosts) = (&host.bundle.share, &host.bundle.network.directory.hosts);
    if attempt.plan != share.run {
        return Ok(());
    }
    let is_near = feeders.iter().any(|it| hosts.contains_key(&it.host));
    require(is_near, "this host knows none of the command's feeders")?;
    let mut meant = share.inputs().filter(|it| it.0 == setting.input || it.1.name == name);
    let is_true = meant.all(|(input, column)| {
        *input == setting.input
            && column.kind.contains(setting.bits)
            && attempt.what == Attempt::phrase(column, setting)
    });
    require(is_true, "the text does not describe the command")
}

impl Open {
    fn all(&self) -> MutexGuard<'_, BTreeMap<u64, Attempt>> {
        net::lock(&self.0)
    }

    /// Says whether it is new.
    fn admit(&self, attempt: &Attempt, is_limited: bool) -> Result<bool, Refusal> {
        let mut all = self.all();
        if let Some(known) = all.get(&attempt.id) {
            return require(known == attempt, "another command has this id").map(|()| false);
        }
        let own = all.values().filter(|it| it.operator == attempt.operator);
        if is_limited && own.count() >= MAX_OPEN {
            let cause = format!("this bundle has {MAX_OPEN} commands in doubt already");
            return Err((StatusCode::TOO_MANY_REQUESTS, cause));
        }
        Ok(all.insert(attempt.id, attempt.clone()).is_none())
    }
}

async fn resolve(host: Arc<Host>, open: Arc<Open>, client: net::Client, doubt: Doubt) {
    let is_of_plan = doubt.attempt.plan == host.bundle.share.run;
    let outcome = if is_of_plan { doubt.inquire(&client).await } else { Outcome::Forgotten };
    let settle = |tick| {
        let settled = Notice::Settled { attempt: doubt.attempt.clone(), tick };
        host.events.take(Fact::Notice(settled)).is_ok()
    };
    let is_done = match outcome {
        Outcome::Latched(tick) => settle(Some(tick)),
        Outcome::Never(_) => settle(None),
        Outcome::Forgotten => true,
    };
    if is_done {
        let _ = fs::remove_file(doubt.path(&host.bundle.data));
    }
    open.all().remove(&doubt.attempt.id);
}
