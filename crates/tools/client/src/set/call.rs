//! One value's attempts, in one plan. The next is made only once the controller has said "never" of the
//! last, so a call latches its value at most once.

use super::{ANSWER, Doubt, RETRY};
use deploy::events::{Attempt, Command as Event, Fact, Logbook, Notice, Observation};
use deploy::{Cluster, Input, Service, api};
use futures_util::future::select_all;
use node::feeder::api::{LONGEST_WAIT, TURN_PATH, Turn, TurnRequest};
use protocol::command::{Command, Hindrance, Outcome, Setting, Ticket};
use protocol::entry::SetId;
use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const RECORDING: Duration = Duration::from_secs(3);
/// An attempt that has had no verdict for this long is in doubt.
const OVERDUE: Duration = Duration::from_secs(1);
const SPENT: &str = "its time-out ran out before it could be sent";
const GIVEN_UP: &str = "it was given up, or its client sent more before it had the answer";

pub struct Call<'a> {
    pub cluster: &'a Cluster,
    pub client: &'a net::Client,
    pub setting: Setting,
    pub deadline: Instant,
    pub is_recorded: bool,
    pub is_given_up: &'a (dyn Fn() -> bool + Sync),
}

pub enum Failure {
    /// Another plan has taken over, and the value was not latched in this one.
    Changed,
    AlreadyHolds,
    NotSet(String),
    Denied(String),
    /// `is_followed` if a supervisor has taken it on.
    InDoubt {
        attempt: Attempt,
        is_followed: bool,
    },
}

/// What a call has learnt so far.
struct Progress {
    caller: u64,
    /// The last two round trips to a feeder that gave a ticket. One slow answer lengthens no lease.
    trips: Cell<[Duration; 2]>,
    /// Why the value is not latched yet.
    cause: RefCell<String>,
}

impl Call<'_> {
    pub async fn run(&self) -> Result<u64, Failure> {
        let cause = RefCell::new(match Instant::now() < self.deadline {
            true => Hindrance::NotLeading.to_string(),
            false => SPENT.into(),
        });
        let progress = Progress { caller: rand::random(), trips: Cell::default(), cause };
        loop {
            let turns = self.feeders().map(|it| Box::pin(self.turn(it, &progress)));
            let (feeder, ticket) = tokio::select! {
                biased;
                failure = self.end(&progress) => return Err(failure),
                (turn, ..) = select_all(turns) => turn?,
            };
            // Only now that it has its ticket: whatever its client sets after this look ends that ticket.
            if let Some(failure) = self.ended(&progress) {
                return Err(failure);
            }
            let [last, before] = progress.trips.get();
            let Some(command) =
                Command::new(self.setting, rand::random(), ticket, last.min(before))
            else {
                progress.cause.replace(format!("{} gives damaged tickets", feeder.name));
                sleep(RETRY).await;
                continue;
            };
            match self.attempt(feeder, command, &progress).await? {
                Ok(tick) => return Ok(tick),
                Err(Hindrance::AlreadyHolds) => return Err(Failure::AlreadyHolds),
                Err(hindrance) => drop(progress.cause.replace(hindrance.to_string())),
            }
        }
    }

    fn input(&self) -> &Input {
        &self.cluster.manifest.inputs[self.setting.input as usize]
    }

    fn feeders(&self) -> impl Iterator<Item = &Service> {
        let (manifest, input) = (&self.cluster.manifest, self.input());
        let standby = manifest.standbys.iter().find(|it| it.controller == input.controller);
        let numbers = [input.feeder].into_iter().chain(standby.map(|it| it.feeder));
        numbers.map(|number| &manifest.feeders[number as usize])
    }

    /// Why no further attempt is to be made.
    fn ended(&self, progress: &Progress) -> Option<Failure> {
        if self.cluster.has_changed() {
            Some(Failure::Changed)
        } else if self.cluster.is_stopped() {
            Some(Failure::NotSet("the run is stopped".into()))
        } else if (self.is_given_up)() {
            Some(Failure::NotSet(GIVEN_UP.into()))
        } else {
            (Instant::now() >= self.deadline).then(|| Failure::NotSet(progress.cause.take()))
        }
    }

    async fn end(&self, progress: &Progress) -> Failure {
        loop {
            match self.ended(progress) {
                Some(failure) => return failure,
                None => sleep(RETRY).await,
            }
        }
    }

    /// Asks a feeder until it gives a ticket.
    async fn turn<'f>(
        &self,
        feeder: &'f Service,
        Progress { caller, trips, cause }: &Progress,
    ) -> Result<(&'f Service, Ticket), Failure> {
        // The feeder of an instance that stands by says the same each time, which hides no other's news.
        let mut last = Hindrance::NotLeading.to_string();
        loop {
            let (caller, input, round_trip) = (*caller, self.setting.input, trips.get()[0]);
            let (request, asked) = (TurnRequest { caller, input, round_trip }, Instant::now());
            let news =
                match self.client.post_json(feeder.endpoint, TURN_PATH, &request, ANSWER).await {
                    Ok(Turn { ticket: Ok(ticket), waited }) => {
                        trips.set([asked.elapsed().saturating_sub(waited), round_trip]);
                        return Ok((feeder, ticket));
                    }
                    Ok(Turn { ticket: Err(hindrance), .. }) => hindrance.to_string(),
                    Err(net::Error::Refused { status: 403, message }) => {
                        return Err(Failure::Denied(message));
                    }
                    Err(net::Error::Refused { status: 400 | 401 | 429, message }) => {
                        return Err(Failure::NotSet(message));
                    }
                    Err(error) => format!("{}: {error}", feeder.name),
                };
            if news != last {
                cause.replace(news.clone());
                last = news;
            }
            if asked.elapsed() < LONGEST_WAIT {
                sleep(RETRY).await;
            }
        }
    }

    async fn attempt(
        &self,
        feeder: &Service,
        command: Command,
        progress: &Progress,
    ) -> Result<Result<u64, Hindrance>, Failure> {
        let (input, what) =
            (self.setting.input, Attempt::phrase(&self.input().column, self.setting));
        let mut feeders = Vec::from_iter(self.feeders().map(|it| it.endpoint));
        feeders.sort_by_key(|&it| it != feeder.endpoint);
        let (SetId { number, id }, plan) = (command.set_id(), self.cluster.manifest.run);
        let attempt =
            Attempt { what, plan, zone: self.input().zone, input, number, id, operator: None };
        let doubt = Doubt { attempt: attempt.clone(), feeders, command };

        let mut verdict = pin!(self.verdict(&doubt, progress.caller));
        let overdue = OVERDUE + 2 * progress.trips.get()[0];
        let (outcome, is_followed) = match timeout(overdue, &mut verdict).await {
            Ok(outcome) => (outcome, false),
            Err(_) => {
                let rest = async {
                    tokio::select! { biased; it = verdict => it, _ = self.end(progress) => None }
                };
                tokio::join!(rest, self.leave(&doubt))
            }
        };
        match outcome {
            Some(Outcome::Latched(tick)) => {
                let own = feeder.endpoint.host;
                let hosts = [own].into_iter().chain(self.recorders().filter(|&it| it != own));
                let event = Event::plain(format!("{} at tick {tick}", attempt.what));
                // No host takes a limited bundle's word for a tick, but any can find it out.
                if !is_followed && !self.tell(hosts, api::COMMAND, &event).await {
                    self.tell(self.recorders(), api::DOUBT, &doubt).await;
                }
                Ok(Ok(tick))
            }
            Some(Outcome::Never(hindrance)) => Ok(Err(hindrance)),
            Some(Outcome::Forgotten) | None => {
                let is_followed = is_followed || self.leave(&doubt).await;
                Err(Failure::InDoubt { attempt, is_followed })
            }
        }
    }

    /// None once the run has stopped. A copy of the run may then take its ports, and would answer from another history.
    async fn verdict(&self, doubt: &Doubt, caller: u64) -> Option<Outcome> {
        let start = self.cluster.start_stamp();
        let outcome = doubt.send(self.client, caller).await;
        (!self.cluster.is_stopped() && self.cluster.start_stamp() == start).then_some(outcome)
    }

    /// Leaves a doubt with a supervisor, or else for the next start of a stopped run. Returns whether it could.
    async fn leave(&self, doubt: &Doubt) -> bool {
        let Cluster { manifest, dir, .. } = self.cluster;
        if !self.cluster.is_stopped() {
            return self.tell(self.recorders(), api::DOUBT, doubt).await;
        }
        let fact = Fact::Notice(Notice::InDoubt(doubt.attempt.clone()));
        self.is_recorded
            && manifest.local
            && Logbook::within(dir).add_page(&[Observation::lone(String::new(), fact)]).is_ok()
            && doubt.keep(dir).is_ok()
    }

    /// The hosts of the input's recorders, which are neighbours of both its feeders.
    fn recorders(&self) -> impl Iterator<Item = u32> {
        let zone = self.cluster.manifest.zones.get(self.input().zone as usize);
        zone.into_iter().flatten().map(|it| it.endpoint.host)
    }

    /// Tells the first of some supervisors that answers, if it is recorded. Returns whether one did.
    async fn tell(
        &self,
        hosts: impl Iterator<Item = u32>,
        path: &str,
        news: &impl serde::Serialize,
    ) -> bool {
        for host in hosts.filter(|_| self.is_recorded) {
            if self
                .client
                .post_json::<()>(api::supervisor(host), path, news, RECORDING)
                .await
                .is_ok()
            {
                return true;
            }
        }
        false
    }
}
