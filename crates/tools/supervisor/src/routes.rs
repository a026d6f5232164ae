//! The routes of [`deploy::api`].

use super::{Host, checker};
use crate::claims::{self, Refusal};
use axum::extract::{Path, RawQuery, State};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router, body::Body, http::StatusCode};
use deploy::api::{
    self, Action, ControllerHealth, HostStatus, MediumReport, Moves, NodeStatus, Order,
};
use deploy::events::{Command, Fact, Mishap, Recent};
use futures_util::stream;
use net::{Operator, Packed, lock};
use node::medium::Cut;
use rustix::process::Signal;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

type Shared = State<Arc<Host>>;

pub fn routes(host: Arc<Host>) -> Router {
    Router::new()
        .route(api::NODES, get(nodes))
        .route(api::HEALTH, get(async |host: Shared| Json(host.instruments().health())))
        .route(api::MEDIA, get(async |host: Shared| Json(host.instruments().media())))
        .route(api::INSTRUMENTS, get(instruments))
        .route(&format!("{}/{{cursor}}", api::SURVEY), get(survey))
        .route(api::CHECKING, get(async |host: Shared| Json(checker::checking(&host))))
        .route(api::MOVES, get(moves))
        .route(api::BEGINNINGS, get(beginnings))
        .route(api::ORDER, post(order))
        .route(api::STOP, post(stop))
        .route(api::ENDING, get(ending))
        .with_state(host)
}

fn statuses(host: &Host, indices: impl IntoIterator<Item = usize>) -> Vec<NodeStatus> {
    let (processes, instruments) = (host.processes(), host.instruments());
    let with_cut =
        |status: NodeStatus| NodeStatus { cut: instruments.is_cut(&status.name), ..status };
    indices.into_iter().map(|index| with_cut(processes.status(index))).collect()
}

async fn nodes(host: Shared) -> Json<HostStatus> {
    let count = host.processes().len();
    let nodes = statuses(&host, 0..count);
    let faults = host.faults.record().clone();
    let (pid, build) = (std::process::id(), deploy::upgrade::Build::running().clone());
    let abandoned = crate::linker::abandoned();
    let devices = lock(&host.device_faults).clone();
    Json(HostStatus {
        host: host.bundle.host().clone(),
        pid,
        build,
        nodes,
        faults,
        abandoned,
        devices,
    })
}

async fn instruments(host: Shared) -> Packed<(Vec<ControllerHealth>, Vec<MediumReport>)> {
    let mut instruments = host.instruments();
    Packed((instruments.health(), instruments.media()))
}

async fn survey(
    host: Shared,
    Path(cursor): Path<u64>,
    RawQuery(most): RawQuery,
) -> impl IntoResponse {
    let status = serde_json::to_string(&nodes(host.clone()).await.0).expect("it serializes");
    let (health, media) = (host.observe(), host.instruments().media());
    let (checking, unreached) = (checker::checking(&host), host.unreached.texts());
    let recent = Recent { checking, unreached, ..host.events.recent(cursor, most) };
    Packed((status, (health, media), recent))
}

async fn stop(host: Shared, operator: Extension<Operator>) -> Json<api::Farewell> {
    host.events.note(Command::plain(Command::STOP).by(&operator));
    host.stop.notify_one();
    let (directory, mut hosts) = (&host.bundle.network.directory, host.machine().staged_hosts());
    deploy::moves::merge(&mut hosts, directory.all());
    let mut retired = directory.retired.clone();
    if let Some(succession) = host.machine().succession().cloned() {
        // No host has one with nothing to run in its directory.
        deploy::moves::merge(&mut hosts, succession.hosts(host.bundle.shelves()));
        retired = succession.retired;
    }
    Json(api::Farewell { hosts, retired })
}

async fn moves(host: Shared) -> Json<Moves> {
    Json(host.bundle.network.directory.replacements())
}

async fn beginnings(host: Shared) -> Json<Vec<(u32, (u64, u64))>> {
    let read = move || {
        let recorders = host.bundle.recorders().map(|it| it.1);
        recorders.filter_map(|it| Some((it.image.zone, it.beginning()?))).collect()
    };
    Json(tokio::task::spawn_blocking(read).await.unwrap_or_default())
}

/// The body keeps its receiver, and so the recorders, until the client closes the connection.
async fn ending(host: Shared) -> Body {
    Body::from_stream(stream::unfold((host.ended.subscribe(), 0), async |(mut due, told)| {
        due.wait_for(|&due| due > told).await.ok()?;
        Some((Ok::<_, Infallible>(api::ENDING_LINES[told]), (due, told + 1)))
    }))
}

async fn order(
    host: Shared,
    operator: Extension<Operator>,
    Json(order): Json<Order>,
) -> axum::response::Result<Json<Vec<NodeStatus>>> {
    let command = verb(order.action).unwrap_or(Command::SWITCH);
    operator.may_give(command, &format!("{command} {}", order.nodes.join(", ")))?;
    claims::check_distinct(&order.nodes)?;
    if let Some(alias) = &order.alias {
        let is_other = |it: &String| claims::controller_of(it) == claims::controller_of(alias);
        let fits = matches!(&order.nodes[..], [node] if is_other(node));
        claims::require(fits, "the alias is not the name of the node's other instance")?;
    }
    Ok(carry_out(host, &operator, order).await?)
}

async fn carry_out(
    host: Shared,
    operator: &Operator,
    order: Order,
) -> Result<Json<Vec<NodeStatus>>, Refusal> {
    let find = |name: &String| {
        let processes = host.processes();
        match processes.find(name) {
            None => Err((StatusCode::NOT_FOUND, format!("this host has no node `{name}`"))),
            Some(index) if processes.obeys(index) => Ok(index),
            Some(_) => Err((
                StatusCode::CONFLICT,
                format!("{name} is not to run now: its host is starting or stopping"),
            )),
        }
    };
    let indices = order.nodes.iter().map(find).collect::<Result<Vec<_>, _>>()?;
    let before = statuses(&host, indices.clone());
    if let Some(verb) = verb(order.action) {
        let (nodes, alias) = (order.nodes.clone(), order.alias.clone());
        host.events.take(Command { nodes, alias, ..Command::plain(verb) }.by(operator))?;
    }
    for (&index, name) in indices.iter().zip(&order.nodes) {
        let cut = |cut| {
            host.instruments()
                .cut(name, cut)
                .map_err(|error| (StatusCode::CONFLICT, error.to_string()))
        };
        match order.action {
            Action::Restart => host.processes().restart(index),
            Action::Hold => host.processes().hold(index),
            Action::Kill => host.processes().signal(index, Signal::KILL),
            Action::Pause => host.processes().signal(index, Signal::STOP),
            Action::Resume => host.processes().signal(index, Signal::CONT),
            Action::Cut { outgoing, incoming } => {
                cut(Cut { inbound: incoming, outbound: outgoing })?;
                host.events.note(Fact::mishap(name.clone(), Mishap::CutOff))
            }
            Action::Heal => {
                cut(Cut::default())?;
                host.events.note(Fact::Recovered { node: name.clone(), from: Mishap::CutOff })
            }
            Action::Resign if host.processes().status(index).role.fires() => {
                host.events.note(Fact::mishap(name.clone(), Mishap::Resigned));
                host.processes().signal(index, node::controller::RESIGN)
            }
            Action::KeepAway(by, is_away) if host.processes().status(index).role.fires() => {
                let marked = host.processes().keep_away(index, by, is_away);
                marked.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
            }
            Action::Resign | Action::KeepAway(..) => {
                return Err((StatusCode::BAD_REQUEST, format!("{name} is no controller")));
            }
        }
    }
    host.due.notify_one();

    let began = Instant::now();
    loop {
        let now = statuses(&host, indices.clone());
        match before.iter().zip(&now).find(|(before, now)| !is_done(order.action, before, now)) {
            None => return Ok(Json(now)),
            Some((_, late)) if began.elapsed() > api::ORDER_LIMIT => {
                return Err((
                    StatusCode::GATEWAY_TIMEOUT,
                    format!("{} has not yet answered its signal", late.name),
                ));
            }
            Some(_) => tokio::time::sleep(Duration::from_millis(1)).await,
        }
    }
}

/// None for what is only a step of a command.
fn verb(action: Action) -> Option<&'static str> {
    Some(match action {
        Action::Restart => "restart",
        Action::Kill => "kill",
        Action::Hold => "hold",
        Action::Pause => "pause",
        Action::Resume => "resume",
        Action::Cut { .. } => "cut",
        Action::Heal => "heal",
        Action::Resign | Action::KeepAway(..) => return None,
    })
}

fn is_done(action: Action, before: &NodeStatus, now: &NodeStatus) -> bool {
    let gone = now.pid.is_none() || now.pid != before.pid;
    match action {
        Action::Restart => now.restarts > before.restarts || (now.pid.is_some() && gone),
        Action::Kill | Action::Hold => gone,
        Action::Pause => gone || now.paused,
        Action::Resume => gone || !now.paused,
        Action::Cut { .. } | Action::Heal | Action::Resign | Action::KeepAway(..) => true,
    }
}
