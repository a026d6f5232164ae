//! What `change` asks of the [second machine](super::crosscheck), and what that answers.

use super::groups::Division;
use carry::Migration;
use deploy::change::Takeover;
use deploy::change::crosscheck::digest;
use deploy::past::Past;
use flatten::Begins;
use provision::Recipe;
use quorum::Epoch;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use volumes::Volume;

/// What the user has ordered, and which columns `change` has decided not to wait for.
#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    pub recipe: Recipe,
    pub migration: Migration,
    pub begins: Vec<Begins>,
    pub idle: BTreeMap<usize, u64>,
    pub standstill: Option<(String, u64)>,
}

/// The answer is a `Result<Finding, String>`.
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    /// Replay to the present, ahead of any order. It names the machine of `change`.
    Replay(Option<String>),
    /// Make the plan unless that has been done, and replay to the present. A head start does not know the plan's identity.
    Prepare { order: Box<Order>, run: Option<u64>, asker: Option<String> },
    /// Replay to the present again, and as far as any regions have run on, just before the hold.
    KeepUp(Option<Division>),
    /// Work out the state at each group's tick, or else wherever the columns come to rest.
    End(Option<Vec<u64>>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Finding {
    Ready,
    Plan(u128),
    Ended(Ended),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Ended {
    pub eras: Vec<Epoch>,
    pub tally: u64,
    pub digests: Digests,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Digests {
    pub past: u128,
    /// By host.
    pub openings: BTreeMap<u32, u128>,
}

/// Of the stored states, from which every later replay starts.
pub(super) fn digest_of_past(past: &Past) -> u128 {
    let edition = past.editions.last().map(|it| (it.from, &it.model, &it.state));
    digest(&(edition, past.chapters.last().map(|it| &it.closing)))
}

impl Digests {
    /// It goes by the very volume that the decision will name.
    pub fn of(volume: &Volume) -> Option<Self> {
        let Takeover { openings, past, .. } = Takeover::of(volume)?;
        let openings = openings.iter().map(|(&host, it)| (host, it.digest())).collect();
        Some(Self { past: digest_of_past(&Past::decode(&past)?), openings })
    }
}

pub(super) fn encode(question: &Question) -> Vec<u8> {
    postcard::to_stdvec(question).expect("a vector has room")
}

/// The hosts that have the files for reading the logs.
pub(super) fn candidates(cluster: &deploy::Cluster) -> Vec<u32> {
    let mut hosts = Vec::from(cluster.keepers(0));
    hosts.dedup();
    hosts
}
