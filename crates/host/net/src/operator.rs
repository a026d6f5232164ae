//! Who gives a command, and what it may do.
//!
//! A named bundle's token is its *pass*, a dot and a secret. The pass is a [`Grant`] with the signature of each area's
//! authority, so a host needs no list of operators. It is worth nothing without the secret or the bundle's certificate.

use crate::credentials::{digest, fresh_token};
use crate::{Authority, Credentials, Error, Network, revocations};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Begins every pass, and numbers its format.
const FORMAT: &str = "ls1.";
const MAX_WHAT: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    /// Patterns of the inputs that it may set.
    pub inputs: BTreeSet<String>,
    /// Some of [`Rights::COMMANDS`].
    pub commands: BTreeSet<String>,
    /// The DNS names and IP addresses under which it may serve a console. If it has any, it may act for that console's callers.
    pub addresses: BTreeSet<String>,
}

impl Rights {
    pub const COMMANDS: [&str; 13] = [
        "restart", "switch", "clear", "upgrade", "stop", "change", "prune", "kill", "hold",
        "pause", "resume", "cut", "heal",
    ];
}

/// One bundle, with all its copies. A name that is issued again has the next generation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Badge {
    pub name: String,
    pub generation: u32,
}

impl Badge {
    /// The first generations of these two have no pass.
    pub const CLIENT: &str = "client";
    pub const READER: &str = "reader";

    pub(crate) fn first(name: &str) -> Self {
        Self { name: name.into(), generation: 0 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub badge: Badge,
    /// None if it may do anything.
    pub rights: Option<Rights>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pass {
    pub grant: Grant,
    /// A digest of the secret, which the bundle's certificate names too.
    pub key: u128,
    /// By a digest of each authority's certificate.
    signatures: BTreeMap<u32, Vec<u8>>,
}

fn key_of(text: &str) -> u128 {
    u128::from_le_bytes(*digest(text).0.first_chunk().expect("a digest is longer"))
}

impl Grant {
    /// A new token, which holds wherever one of these is the authority.
    pub fn token(self, authorities: &[&Authority]) -> Result<String, Error> {
        let secret = fresh_token();
        let mut pass = Pass { grant: self, key: key_of(&secret), signatures: BTreeMap::new() };
        for authority in authorities {
            let signature = authority.sign(&pass.statement())?;
            pass.signatures.insert(key_of(&authority.certificate) as u32, signature);
        }
        let bytes = postcard::to_stdvec(&pass).expect("a vector has room");
        Ok(format!("{FORMAT}{}.{secret}", BASE64.encode(bytes)))
    }
}

impl Pass {
    fn statement(&self) -> Vec<u8> {
        postcard::to_stdvec(&("lockstep pass", &self.grant, self.key)).expect("a vector has room")
    }

    /// It checks no signature.
    fn read(text: &str) -> Option<Self> {
        postcard::from_bytes(&BASE64.decode(text.strip_prefix(FORMAT)?).ok()?).ok()
    }

    pub fn of_token(token: &str) -> Option<Self> {
        Self::read(token.rsplit_once('.')?.0)
    }
}

/// Whoever has made a request that is not under `/peer/`. A route takes it as an `Extension`.
#[derive(Clone, Debug)]
pub struct Operator {
    /// None for a caller with the server's own keys, or with none.
    pub(crate) badge: Option<Badge>,
    pub(crate) rights: Option<Rights>,
    pub(crate) pass: Option<String>,
    /// That of the console which has passed the request on.
    pub(crate) console: Option<Badge>,
    /// Whether it has shown that it holds the authority, which no revocation ends.
    pub(crate) has_warrant: bool,
}

impl Operator {
    pub(crate) const OWNER: Self =
        Self { badge: None, rights: None, pass: None, console: None, has_warrant: false };

    /// All that are on its request, its own first.
    pub(crate) fn badges(&self) -> impl Iterator<Item = &Badge> {
        self.badge.iter().chain(&self.console)
    }

    /// Also gives the pass's key.
    pub(crate) fn of_pass(credentials: &Credentials, text: &str) -> Option<(Self, u128)> {
        let pass = Pass::read(text)?;
        let signature = pass.signatures.get(&(key_of(credentials.certificate.as_ref()?) as u32))?;
        credentials.is_signed(&pass.statement(), signature).then_some(())?;
        let Grant { badge, rights } = pass.grant;
        Some((
            Self { badge: Some(badge), rights, pass: Some(text.into()), ..Self::OWNER },
            pass.key,
        ))
    }

    /// None unless it is a named bundle's of the same deployment.
    pub fn of_token(credentials: &Credentials, token: &str) -> Option<Self> {
        let (pass, secret) = token.rsplit_once('.')?;
        let (operator, key) = Self::of_pass(credentials, pass)?;
        (key == key_of(secret)).then_some(operator)
    }

    pub fn name(&self) -> Option<String> {
        self.badge.as_ref().map(|it| it.name.clone())
    }

    pub fn is_limited(&self) -> bool {
        self.rights.is_some()
    }

    pub(crate) fn acts_for_others(&self) -> bool {
        self.rights.as_ref().is_none_or(|it| !it.addresses.is_empty())
    }

    /// Refuses `what`, such as "restart c017", unless it may give this command. An upgrade hands leads over.
    pub fn may_give(&self, command: &str, what: &str) -> Result<(), Denial> {
        let has = |rights: &Rights, command| rights.commands.contains(command);
        self.may(what, |it| has(it, command) || command == "switch" && has(it, "upgrade"))
    }

    /// The same for a command to a stopped host, which goes by the revocations on its disk.
    pub fn may_give_offline(&self, host: &Network, command: &str) -> Result<(), Denial> {
        match self.badge.as_ref().is_some_and(|it| revocations::look_up(host, it).unwrap_or(true)) {
            true => Err(self.deny(command, Ground::Revoked)),
            false => self.may_give(command, command),
        }
    }

    /// `matches` says whether a pattern names an input.
    pub fn may_set(&self, input: &str, matches: fn(&str, &str) -> bool) -> Result<(), Denial> {
        self.may(&format!("set {input}"), |it| it.inputs.iter().any(|it| matches(it, input)))
    }

    pub(crate) fn may(&self, what: &str, allow: impl Fn(&Rights) -> bool) -> Result<(), Denial> {
        match &self.rights {
            Some(it) if allow(it) => Ok(()),
            Some(it) if it.inputs.is_empty() && it.commands.is_empty() => {
                Err(self.deny(what, Ground::ReadOnly))
            }
            Some(_) => Err(self.deny(what, Ground::NoRight)),
            None => Ok(()),
        }
    }

    pub(crate) fn deny(&self, what: &str, ground: Ground) -> Denial {
        Denial { operator: self.name().unwrap_or_default(), what: what.into(), ground }.abridged()
    }
}

impl Credentials {
    /// That of a named bundle.
    pub fn grant(&self) -> Option<Grant> {
        Pass::of_token(&self.token).map(|it| it.grant)
    }

    /// That of a bundle which may do anything.
    pub(crate) fn badge(&self) -> Badge {
        self.grant().map_or_else(|| Badge::first(Badge::CLIENT), |it| it.badge)
    }

    pub(crate) fn pass(&self) -> Option<&str> {
        Some(self.token.rsplit_once('.')?.0)
    }

    /// For a console. Hosts then go by that caller's name and rights, and not by the console's.
    pub fn act_for(&mut self, operator: &Operator) {
        self.acts_for.clone_from(&operator.pass)
    }
}

/// A request beyond a bundle's rights. As a route's answer it is a 403, and the server has it written down.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Denial {
    pub operator: String,
    /// Such as "set track_2".
    pub what: String,
    pub ground: Ground,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ground {
    NoRight,
    ReadOnly,
    Revoked,
}

impl Denial {
    pub const READ: &str = "read";

    /// As it fits one short line.
    pub fn abridged(self) -> Self {
        let cut = |it: &str| it.chars().filter(|it| !it.is_control()).take(MAX_WHAT).collect();
        Self { operator: cut(&self.operator), what: cut(&self.what), ..self }
    }
}

impl std::fmt::Display for Denial {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let ground = match self.ground {
            Ground::NoRight => "lacks that right",
            Ground::ReadOnly => "can only read",
            Ground::Revoked => REVOKED,
        };
        write!(out, "{} may not {}: the bundle {ground}", self.operator, self.what)
    }
}

pub(crate) const REVOKED: &str = "has been revoked";

impl IntoResponse for Denial {
    fn into_response(self) -> Response {
        (StatusCode::FORBIDDEN, axum::Extension(self.clone()), self.to_string()).into_response()
    }
}
