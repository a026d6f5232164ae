//! Holds an operator's request against its rights and against the revocations, and has each denial written down.

use crate::operator::Ground;
use crate::revocations::{self, Heard, LIMIT, TRUSTED_FOR};
use crate::{Badge, Client, Denial, Endpoint, Key, Network, Operator, lock};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

/// On a supervisor. `POST` a [`Denial`] by one of its host's servers, or by a console with the pass of the caller
/// that it has denied: it writes that down.
pub const DENIAL: &str = "/v1/plan/denial";

/// The `POST`s that any bundle may make. They change nothing, and have a body for their question.
const QUERIES: [&str; 5] = ["/v1/read", "/v1/follow", "/v1/rest", "/v1/judge", "/v1/plan/volume"];
/// A host's routes for commands, each with the right that it needs and its words in a denial. Where the right depends
/// on the body, the route itself asks for it. Any other `POST` to a host needs a bundle that may do anything.
const COMMANDS: [(&str, Option<&str>, &str); 8] = [
    ("/v1/stop", Some("stop"), "stop"),
    ("/v1/clear", Some("clear"), "clear"),
    ("/v1/upgrade", Some("upgrade"), "upgrade"),
    ("/v1/unserved", Some("upgrade"), "upgrade"),
    ("/v1/intent", Some("change"), "change"),
    ("/v1/order", None, "give an order to a node"),
    ("/turn", None, "set an input"),
    (SECOND_STEP, None, "set an input"),
];
/// It follows a `/turn`, whose ticket would not outlast a question to the keepers.
const SECOND_STEP: &str = "/set";
/// These write a command down, and ask for its right themselves. They are needed most while keepers are down.
const REPORTS: [&str; 2] = ["/v1/command", "/v1/doubt"];
/// What changes anything under this has the authority's signature, or the host's own token.
const OF_THE_PLAN: &str = "/v1/plan/";
/// After this, the next command asks the keepers again.
const RENEWAL: Duration = Duration::from_secs(1);
/// The same after a round that too few have answered. A keeper does not listen between two plans.
const RETRY: Duration = Duration::from_millis(100);
/// A console's read asks again after this, and waits no longer than this.
const MOMENT: Duration = Duration::from_millis(100);
pub(crate) const UNSURE: &str = "this host cannot tell whether the bundle has been revoked, since it does not reach two of its zone's hosts with recorders that have caught up; `client` still works from its place in the bundles, beside authority.json";

/// Of one deployment. The console of a railway has one for each area.
pub(crate) struct Warden {
    /// As it was at the start. It says who is who, and where the revocations are kept.
    pub network: Network,
    /// Of its keys, by which it can tell that bad memory has changed them.
    checksum: Key,
    /// For the keepers of the present plan.
    client: Mutex<Option<Client>>,
    last: Mutex<Option<Consultation>>,
    asking: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy)]
struct Consultation {
    began: Instant,
    ended: Instant,
    heard: Heard,
}

/// What a request asks for, by its head.
#[derive(Clone, Copy)]
pub(crate) struct Wish<'a> {
    reads: bool,
    path: &'a str,
}

impl<'a> Wish<'a> {
    pub fn new(is_get: bool, path: &'a str) -> Self {
        Self { reads: is_get || QUERIES.contains(&path), path }
    }

    fn command(self) -> Option<(&'static str, Option<&'static str>, &'static str)> {
        COMMANDS.into_iter().find(|it| !self.reads && it.0 == self.path)
    }

    /// Whether a host grants it only with its keepers' word.
    pub fn has_effect(self) -> bool {
        !(self.reads || REPORTS.contains(&self.path) || self.path.starts_with(OF_THE_PLAN))
    }

    /// For a denial.
    pub fn words(self) -> String {
        match self.command() {
            Some(command) => command.2.into(),
            None if self.reads => Denial::READ.into(),
            None if self.path == DENIAL => "report a denial".into(),
            // Some paths end in a token.
            None if self.path.starts_with(OF_THE_PLAN) => "change the plan or its keys".into(),
            None => format!("POST {}", self.path),
        }
    }
}

impl Warden {
    pub fn new(network: Network) -> Arc<Self> {
        let (client, last, asking) = Default::default();
        Arc::new(Self { checksum: checksum(&network), network, client, last, asking })
    }

    pub fn is_intact(&self) -> bool {
        checksum(&self.network) == self.checksum
    }

    /// From now on it asks the keepers of this later plan.
    pub fn follow(&self, network: &Network) {
        let mut client = lock(&self.client);
        let is_same = |it: &Network| {
            (it.directory.plan, &it.directory.hosts, &it.credentials.token)
                == (network.directory.plan, &network.directory.hosts, &network.credentials.token)
        };
        if !client.as_ref().is_some_and(|it| is_same(it.network())) {
            *client = Client::new(network).ok();
        }
    }

    fn client(&self) -> Option<Client> {
        let mut client = lock(&self.client);
        *client = client.take().or_else(|| Client::new(&self.network).ok());
        client.clone()
    }

    fn is_console(&self) -> bool {
        self.network.credentials.member.is_none()
    }

    /// By what is known now. It spares a request that is sure to fail the wait for its body.
    pub fn screen(&self, operator: &Operator, wish: Wish) -> Result<(), Denial> {
        let (what, is_denial) = (wish.words(), !wish.reads && wish.path == DENIAL);
        // A console's report is about its caller, and is not that caller's wish.
        let about = usize::from(is_denial && operator.console.is_some());
        if let Some(badge) = operator.badges().skip(about).find(|it| self.has_revoked(it)) {
            let denial = Denial { operator: badge.name.clone(), what, ground: Ground::Revoked };
            return Err(denial.abridged());
        }
        match wish.command() {
            _ if wish.reads || self.is_console() && operator.pass.is_some() => Ok(()),
            Some((_, right, _)) => right.map_or(Ok(()), |it| operator.may_give(it, &what)),
            None if REPORTS.contains(&wish.path) => Ok(()),
            None => operator.may(&what, |_| about > 0),
        }
    }

    /// The decision, once the request has come whole.
    pub async fn check(self: &Arc<Self>, operator: &Operator, wish: Wish<'_>) -> Option<Response> {
        let is_sure = if operator.badge.is_none() || operator.has_warrant {
            true
        } else if self.is_console() && !self.is_blind(operator) {
            // The hosts decide on its callers' commands.
            let is_worth = |it: Consultation| it.heard > Heard::Few && it.began.elapsed() > MOMENT;
            if wish.reads && self.last().is_some_and(is_worth) {
                let _ = timeout(MOMENT, self.consult()).await;
            }
            true
        } else if wish.has_effect() || self.is_blind(operator) {
            let lately = if wish.path == SECOND_STEP { TRUSTED_FOR } else { RENEWAL };
            // Whoever may do anything must be able to mend a zone whose keepers cannot catch up.
            let needed = if operator.is_limited() { Heard::MostCaughtUp } else { Heard::Most };
            self.has_heard(needed, lately).await
        } else {
            true
        };
        match self.screen(operator, wish) {
            Err(denial) => Some(denial.into_response()),
            Ok(()) => (!is_sure).then(|| (StatusCode::SERVICE_UNAVAILABLE, UNSURE).into_response()),
        }
    }

    fn has_revoked(&self, badge: &Badge) -> bool {
        revocations::has(&self.network, badge)
    }

    pub fn is_revoked(&self, operator: &Operator) -> bool {
        operator.badges().any(|it| self.has_revoked(it))
    }

    /// Whether its disk fails to say, so that only the keepers can.
    fn is_blind(&self, operator: &Operator) -> bool {
        operator.badges().any(|it| revocations::look_up(&self.network, it).is_err())
    }

    fn last(&self) -> Option<Consultation> {
        *lock(&self.last)
    }

    /// Asks the keepers, unless enough of them have answered lately.
    async fn has_heard(self: &Arc<Self>, needed: Heard, lately: Duration) -> bool {
        let asked = Instant::now();
        let will_do = |it: Consultation| {
            it.heard >= needed && asked - it.began < lately && it.began.elapsed() < TRUSTED_FOR
        };
        let mut pause = Duration::ZERO;
        while !self.last().is_some_and(will_do) {
            if asked.elapsed() >= LIMIT {
                return false;
            }
            sleep(std::mem::replace(&mut pause, RETRY)).await;
            self.consult().await;
        }
        true
    }

    /// Waits for the round that is under way, or for a new one. A caller that hangs up does not end it.
    pub async fn consult(self: &Arc<Self>) {
        let (this, asked) = (self.clone(), Instant::now());
        let round = async move {
            let _turn = this.asking.lock().await;
            this.last().is_none_or(|it| it.ended < asked).then_some(())?;
            let (began, client) = (Instant::now(), this.client()?);
            let heard = revocations::consult(&client).await;
            if heard == Heard::Few && this.is_console() {
                // It can still show what the other hosts say, so it must hear what they know.
                tokio::spawn(revocations::ask_around(client));
            }
            lock(&this.last).replace(Consultation { began, ended: Instant::now(), heard })
        };
        let _ = tokio::spawn(round).await;
    }

    /// For a reply that goes on for ever.
    pub async fn await_revocation(self: &Arc<Self>, operator: &Operator) {
        while !self.is_revoked(operator) {
            sleep(RENEWAL).await;
            if self.is_blind(operator) {
                self.consult().await;
            }
        }
    }

    /// Tells the first supervisor that answers.
    pub async fn report(&self, operator: &Operator, denial: &Denial) -> Option<()> {
        let (client, hosts) = match (&self.network.credentials.member, self.client()?) {
            (Some(own), client) => (client, vec![own.host]),
            (None, it) => (it.acting_for(operator), it.network().directory.keepers.clone()),
        };
        for host in hosts {
            match client.post_json::<()>(Endpoint::supervisor(host), DENIAL, denial, LIMIT).await {
                Ok(()) | Err(crate::Error::Refused { status: 403, .. }) => break,
                Err(_) => {}
            }
        }
        Some(())
    }
}

fn checksum(network: &Network) -> Key {
    crate::credentials::digest(&serde_json::to_string(&network.credentials).unwrap_or_default())
}
