//! Holds an operator's request against its rights and against the revocations, and has each denial written down.

use crate::operator::Ground;
use crate::revocations::{self, LIMIT, TRUSTED_FOR};
use crate::{Client, Denial, Endpoint, Network, Operator};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// On a supervisor. `POST` a [`Denial`] by one of its host's servers or by a console: it writes that down.
pub const DENIAL: &str = "/v1/plan/denial";

/// The `POST`s that any bundle may make. They change nothing, and have a body for their question.
const QUERIES: [&str; 5] = ["/v1/read", "/v1/follow", "/v1/rest", "/v1/judge", "/v1/plan/volume"];
/// A host's routes for commands, each with the right that it needs and its words in a denial. Where the right depends
/// on the body, the route itself asks for it. Any other `POST` to a host needs a bundle that may do anything.
const COMMANDS: [(&str, Option<&str>, &str); 7] = [
    ("/v1/stop", Some("stop"), "stop"),
    ("/v1/clear", Some("clear"), "clear"),
    ("/v1/upgrade", Some("upgrade"), "upgrade"),
    ("/v1/intent", Some("change"), "change"),
    ("/v1/order", None, "give an order to a node"),
    ("/turn", None, "set an input"),
    (SECOND_STEP, None, "set an input"),
];
/// It follows a `/turn`, whose ticket would not outlast a question to the keepers.
const SECOND_STEP: &str = "/set";
/// These write a command down, and ask for its right themselves.
const REPORTS: [&str; 2] = ["/v1/command", "/v1/doubt"];
/// After this, the next request asks the keepers again.
const RENEWAL: Duration = Duration::from_secs(1);

/// Of one deployment. The console of a railway has one for each area.
pub(crate) struct Warden {
    pub network: Network,
    client: OnceLock<Option<Client>>,
    last: Mutex<Option<Consultation>>,
}

#[derive(Clone, Copy)]
struct Consultation {
    began: Instant,
    ended: Instant,
    is_answered: bool,
}

impl Warden {
    pub fn new(network: Network) -> Arc<Self> {
        Arc::new(Self { network, client: OnceLock::new(), last: Mutex::default() })
    }

    fn client(&self) -> Option<&Client> {
        self.client.get_or_init(|| Client::new(&self.network).ok()).as_ref()
    }

    fn is_console(&self) -> bool {
        self.network.credentials.member.is_none()
    }

    pub async fn check(&self, operator: &Operator, reads: bool, path: &str) -> Option<Response> {
        let reads = reads || QUERIES.contains(&path);
        let command = COMMANDS.iter().find(|it| !reads && it.0 == path);
        let what = match command {
            Some(command) => command.2.into(),
            None if reads => Denial::READ.into(),
            // Some paths end in a token.
            None if path.starts_with("/v1/plan/") => "change the plan or its keys".into(),
            None => format!("POST {path}"),
        };
        // A bundle that may do anything is the last resort, so it must work while the keepers are down.
        let is_strict = command.is_some() && operator.pass.is_some() && operator.rights.is_some();
        let is_sure = match (is_strict, &operator.pass) {
            (true, _) if path == SECOND_STEP => self.consult(TRUSTED_FOR, true).await,
            (true, _) => self.consult(RENEWAL, true).await,
            (_, Some(_)) if self.is_console() => self.consult(RENEWAL, false).await,
            (_, Some(_)) if operator.rights.is_some() => self.consult(Duration::MAX, false).await,
            _ if command.is_some() && operator.badge.is_some() => {
                self.consult(Duration::MAX, false).await
            }
            _ => true,
        };
        let allowed = match command {
            _ if self.is_revoked(operator) => Err(operator.deny(&what, Ground::Revoked)),
            _ if reads || self.is_console() && operator.pass.is_some() => Ok(()),
            Some((_, right, _)) => right.map_or(Ok(()), |it| operator.may_give(it, &what)),
            None if REPORTS.contains(&path) => Ok(()),
            None => operator.may(&what, |_| path == DENIAL && operator.acts_for_others()),
        };
        let unsure = "this host cannot tell whether the bundle has been revoked, since it does not reach two of its zone's hosts with recorders that have caught up";
        match allowed {
            Err(denial) => Some(denial.into_response()),
            Ok(()) if is_sure || !is_strict => None,
            Ok(()) => Some((StatusCode::SERVICE_UNAVAILABLE, unsure).into_response()),
        }
    }

    pub fn is_revoked(&self, operator: &Operator) -> bool {
        operator.badge.as_ref().is_some_and(|it| revocations::has(&self.network, it))
    }

    /// Asks the keepers, unless it has done so lately. Says whether they have answered.
    async fn consult(&self, lately: Duration, needs_answer: bool) -> bool {
        let (asked, mut last) = (Instant::now(), self.last.lock().await);
        let will_do = |it: &Consultation| match (needs_answer, it.is_answered) {
            (true, true) => it.began.elapsed() < lately,
            (true, false) => it.ended > asked,
            (false, _) => it.ended.elapsed() < lately,
        };
        if let Some(last) = last.filter(will_do) {
            return last.is_answered;
        }
        let (began, Some(client)) = (Instant::now(), self.client()) else { return false };
        let is_answered = revocations::consult(client).await && began.elapsed() < TRUSTED_FOR;
        *last = Some(Consultation { began, ended: Instant::now(), is_answered });
        is_answered
    }

    /// For a reply that goes on for ever.
    pub async fn await_revocation(&self, operator: &Operator) {
        while !self.is_revoked(operator) {
            tokio::time::sleep(RENEWAL).await;
            if self.is_console() {
                self.consult(RENEWAL, false).await;
            }
        }
    }

    /// Tells the first supervisor that answers.
    pub async fn report(&self, denial: &Denial) {
        let own = self.network.credentials.member.as_ref().map(|it| vec![it.host]);
        let Some(client) = self.client() else { return };
        for &host in own.as_ref().unwrap_or(&self.network.directory.keepers) {
            if let Ok(()) =
                client.post_json(Endpoint::supervisor(host), DENIAL, denial, LIMIT).await
            {
                break;
            }
        }
    }
}
