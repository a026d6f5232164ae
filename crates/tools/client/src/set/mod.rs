//! Giving a [command](protocol::command): setting an input, or pulsing it.

mod call;
mod doubt;
mod log;

pub use doubt::Doubt;
pub use log::{CommandLog, Latched};

use crate::{Error, find_input};
use call::{Call, Failure};
use deploy::{Cluster, InputMode};
use protocol::command::Setting;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const RETRY: Duration = Duration::from_millis(20);
/// A feeder that has not answered in this time is asked again, on a new connection.
const ANSWER: Duration = Duration::from_secs(10);

/// Sets inputs one after another, on connections that it keeps.
pub struct Setter<'a> {
    cluster: &'a Cluster,
    runtime: tokio::runtime::Runtime,
    client: net::Client,
    /// Once the plan has been changed.
    later: Mutex<Option<Arc<(Cluster, net::Client)>>>,
    is_recorded: bool,
    asked_at: Option<Instant>,
    is_given_up: &'a (dyn Fn() -> bool + Sync),
}

impl<'a> Setter<'a> {
    pub fn new(cluster: &'a Cluster) -> Result<Self, Error> {
        Ok(Self {
            cluster,
            runtime: net::runtime()?,
            client: cluster.client()?,
            later: None.into(),
            is_recorded: false,
            asked_at: None,
            is_given_up: &|| false,
        })
    }

    /// For an operator: each value that it sets is listed by `events`.
    pub fn recorded(self) -> Self {
        Self { is_recorded: true, ..self }
    }

    /// For a console, whose caller's name and rights are to count.
    pub fn acting_for(self, operator: &net::Operator) -> Result<Self, Error> {
        let mut network = self.cluster.network.clone();
        network.credentials.act_for(operator);
        Ok(Self { client: net::Client::new(&network).map_err(deploy::Error::from)?, ..self })
    }

    /// For one command that has already waited. Its limit counts from `time`, and not from the call.
    pub fn asked_at(self, time: Instant) -> Self {
        Self { asked_at: Some(time), ..self }
    }

    /// For a caller that may go away. It may then set another value, which this one must not follow.
    pub fn unless(self, is_given_up: &'a (dyn Fn() -> bool + Sync)) -> Self {
        Self { is_given_up, ..self }
    }

    /// Returns the tick at which the value was latched, once that is committed. After
    /// [`Error::InDoubt`] the value may or may not have been latched; after any other error it never is.
    pub fn set(&self, name: &str, value: &str, limit: Duration) -> Result<u64, Error> {
        self.command((name, value, false), limit)
    }

    /// The same for a value that holds for that one tick.
    pub fn pulse(&self, name: &str, value: &str, limit: Duration) -> Result<u64, Error> {
        self.command((name, value, true), limit)
    }

    /// Fails if this input takes its values from elsewhere.
    pub fn can_set(cluster: &Cluster, name: &str) -> Result<(), Error> {
        if cluster.settings.field.is_linked(name) {
            return Err(Error::Linked(name.into()));
        } else if cluster.settings.field.is_field(name) {
            return Err(Error::Field(name.into()));
        } else if let Some(input) = cluster.settings.field.flagged_by(name) {
            return Err(Error::Flag { flag: name.into(), input: input.clone() });
        }
        match cluster.settings.inputs {
            InputMode::File { .. } => Err(Error::NotManual("a file")),
            InputMode::Random => Err(Error::NotManual("random sensors")),
            InputMode::Manual if cluster.settings.field.lacks_source(name) => {
                Err(Error::Sourceless(name.into()))
            }
            InputMode::Manual => Ok(()),
        }
    }

    fn command(&self, wanted: (&str, &str, bool), limit: Duration) -> Result<u64, Error> {
        let deadline = self.asked_at.unwrap_or_else(Instant::now) + limit;
        loop {
            let later = net::lock(&self.later).clone();
            let (cluster, client) =
                later.as_ref().map_or((self.cluster, &self.client), |it| (&it.0, &it.1));
            if let Some(tick) = self.command_in((cluster, client), wanted, deadline)? {
                return Ok(tick);
            }
            let mut cluster = Cluster::open(&cluster.dir)?;
            cluster.network.credentials.acts_for = client.network().credentials.acts_for.clone();
            let client = cluster.client()?;
            *net::lock(&self.later) = Some((cluster, client).into());
        }
    }

    /// None if another plan has taken over before the value was latched.
    fn command_in(
        &self,
        (cluster, client): (&Cluster, &net::Client),
        (name, value, is_pulse): (&str, &str, bool),
        deadline: Instant,
    ) -> Result<Option<u64>, Error> {
        if cluster.has_changed() {
            return Ok(None);
        }
        let manifest = &cluster.manifest;
        let input = find_input(manifest, name)?;
        let placed = &manifest.inputs[input as usize];
        let bits = placed
            .column
            .kind
            .parse(value)
            .map_err(|cause| Error::Value { input: name.into(), cause })?;
        Self::can_set(cluster, name)?;
        let Self { is_recorded, is_given_up, .. } = *self;
        let setting = Setting { input, bits, is_pulse };
        let call = Call { cluster, client, setting, deadline, is_recorded, is_given_up };
        let input = name.into();
        match self.runtime.block_on(call.run()) {
            Ok(tick) => Ok(Some(tick)),
            Err(Failure::Changed) => Ok(None),
            Err(Failure::AlreadyHolds) => {
                Err(Error::AlreadyHolds { input, value: placed.column.kind.format(bits) })
            }
            Err(Failure::Denied(cause)) => Err(Error::Denied(cause)),
            Err(Failure::NotSet(cause)) => Err(Error::NotSet { input, cause }),
            Err(Failure::InDoubt { attempt, is_followed }) => {
                let later = cluster.has_changed().then(|| Cluster::open(&cluster.dir).ok());
                let outcome = later.flatten().and_then(|it| CommandLog::new(&it).outcome(&attempt));
                outcome.ok_or(Error::InDoubt { input, is_followed })
            }
        }
    }
}
