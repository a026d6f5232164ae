//! Carries outputs to the inputs that they are linked to. docs/internals/links.md explains the rules.
//!
//! ```text
//!   controller --output cell--> linker <--request-- linker --scan cell--> controller
//!                                      --values--->
//! ```
//!
//! Each host has one [`Linker`], which is a driver to its controllers. All times are on that host's clock.

mod cells;
mod history;
mod latch;
mod limit;
#[cfg(test)]
mod model_check;
mod peer;
mod trunk;

pub use cells::{DATES_BYTES, REQUEST_BYTES_PER_SECOND, most_bytes_of_values};
pub(super) use latch::{LastTrains, Latch};
pub use limit::LinkLimit;

use super::Saved;
use crate::age::{Dial, Echo, Stamp};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use cells::{Dates, ENDED, PLEA, REQUEST, VALUES, asking, offers, seal, take_values, unseal};
use core::time::Duration;
use history::{Entry, History};
use peer::Peer;
use port::bytes::Take;
use trunk::{Counter, Trunks};
use xxhash_rust::xxh3::xxh3_64;

/// Between two requests to a host that has offered a link.
const REQUEST_PERIOD: Duration = Duration::from_millis(50);
/// Between two searches, in which every host is told of all links that are wanted or offered.
const SEARCH_PERIOD: Duration = Duration::from_secs(1);
/// After so long with no word from a link's output, the link's other readers are asked too.
const UNANSWERED: Duration = Duration::from_millis(80);
/// A host whose offer is so much older than another's is asked only in searches.
const OUTDATED: Duration = Duration::from_secs(60);

/// Stands for all on which the two ends of a link must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub(super) u64);

impl LinkId {
    pub fn of(description: &[u8]) -> Self {
        Self(xxh3_64(description))
    }
}

/// Stands for the controller of an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Producer(u64);

/// Tells a controller's links apart by their producers. Two that are alike by chance only wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Trunk(pub(super) u16);

impl Trunk {
    /// For a driver's inputs that are a scan of their own, as a trunk's are.
    pub fn of_part(part: u16) -> Self {
        Self(part)
    }
}

impl Producer {
    pub fn trunk(self) -> Trunk {
        Trunk(self.0 as u16)
    }

    pub fn of(description: &[u8]) -> Self {
        Self(xxh3_64(description))
    }
}

/// What a host claims by sending a link's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Telling {
    /// It has the output.
    Own(LinkId),
    /// It is another reader, and has heard them.
    Heard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkedInput {
    /// The caller's, which outlasts a change of plan.
    pub number: usize,
    pub link: LinkId,
    pub safe: u64,
    pub is_real: bool,
}

impl LinkedInput {
    /// A model takes the two zeros of a real for equal.
    fn is_safe(self, bits: u64) -> bool {
        bits == self.safe || self.is_real && (bits | self.safe) << 1 == 0
    }
}

/// What a link gives its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relayed {
    pub bits: u64,
    /// With the value's birth. None if the value must not be latched.
    pub dated: Option<(Duration, SourceTick)>,
}

/// Where a value stands in its output's stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SourceTick {
    pub link: LinkId,
    pub tick: u64,
    /// The output had the value at every tick from here on.
    pub since: u64,
    /// The `trains` have every one that began after this tick.
    pub whole_from: u64,
    pub trains: LastTrains,
    /// As [`Saved::lag_ms`].
    pub lag_ms: u16,
    pub trunk: Trunk,
}

/// Both ends of all links of one host. The caller numbers the hosts, this one included, from 0.
#[derive(Clone, Debug)]
pub struct Linker {
    dial: Dial,
    limit: LinkLimit,
    outputs: BTreeMap<LinkId, History>,
    /// Those that it has had in an earlier plan only.
    ended: BTreeSet<LinkId>,
    heard: BTreeMap<LinkId, History>,
    trunks: Vec<Trunks>,
    peers: Vec<Peer>,
    next_request: Duration,
    next_search: Duration,
}

impl Linker {
    /// `nonce` is random.
    pub fn new(nonce: u64) -> Self {
        Self {
            dial: Dial::new(nonce),
            limit: LinkLimit::default(),
            outputs: BTreeMap::new(),
            ended: BTreeSet::new(),
            heard: BTreeMap::new(),
            trunks: Vec::new(),
            peers: Vec::new(),
            next_request: Duration::ZERO,
            next_search: Duration::ZERO,
        }
    }

    /// Takes a plan's links and their age limit. The inputs come by their controllers. What it knows of a link
    /// that stays is kept.
    pub fn configure(
        &mut self,
        outputs: impl Iterator<Item = LinkId>,
        inputs: impl Iterator<Item = Vec<LinkedInput>>,
        limit: LinkLimit,
    ) {
        let known = self.trunks.drain(..).flat_map(|it| it.0).map(|it| (it.input.number, it));
        let known = BTreeMap::from_iter(known);
        let counter = |input: LinkedInput| {
            let kept = known.get(&input.number).filter(|it| it.input == input);
            kept.copied().unwrap_or(Counter::new(input))
        };
        self.trunks.extend(inputs.map(|inputs| Trunks(inputs.into_iter().map(counter).collect())));
        self.trunks.iter_mut().for_each(Trunks::sort);
        keep_only(&mut self.heard, self.trunks.iter().flat_map(|it| &it.0).map(|it| it.input.link));
        self.ended.extend(self.outputs.keys());
        keep_only(&mut self.outputs, outputs);
        self.ended.retain(|it| !self.outputs.contains_key(it));
        (self.limit, self.next_search) = (limit, Duration::ZERO);
    }

    /// Takes a value from an output cell of this host. `now` is a time after it was sampled.
    pub fn send(&mut self, link: LinkId, producer: Producer, saved: Saved, now: Duration) {
        if let Some(history) = self.outputs.get_mut(&link) {
            history.take(Entry { saved, since: saved.tick, producer }, now);
        }
    }

    /// Takes a cell from a host. `now` is a time after it arrived. Only values that the host `may` tell count.
    pub fn hear(
        &mut self,
        host: usize,
        may: impl Fn(Telling) -> bool,
        cell: &[u8],
        now: Duration,
    ) -> Option<()> {
        let (mut bytes, dial) = (unseal(cell)?, self.dial);
        self.meet(host + 1);
        let peer = &mut self.peers[host];
        let kind = bytes.number::<u8>()?;
        if matches!(kind, REQUEST | PLEA | ENDED) {
            let echo = Echo { reader: bytes.number()?, writer: dial.at(now) };
            let links = Vec::from_iter(core::iter::from_fn(|| bytes.number().map(LinkId)));
            if kind == ENDED {
                links.into_iter().for_each(|link| self.withdraw(host, link));
                return Some(());
            }
            let (boot, read) =
                (peer.hear_clock(echo, now), links.iter().filter(|it| self.heard.contains_key(it)));
            if kind == PLEA {
                read.for_each(|&link| boot.plead(link, now));
            } else {
                links
                    .iter()
                    .filter(|it| self.outputs.contains_key(it))
                    .for_each(|&link| boot.want(link, now));
                peer.untold.extend(links.iter().filter(|it| self.ended.contains(it)));
                peer.shared.extend(read.map(|&link| (link, now)));
            }
        }
        let may_tell = |link| may(if kind == VALUES { Telling::Own(link) } else { Telling::Heard });
        let mut dates = Dates::default();
        while !bytes.is_empty() {
            // A time from the future shows that this clock has stood still.
            let time_of =
                |code| dial.stamp(code, Stamp::at(now)).time().filter(|_| code <= dial.at(now));
            let link = take_values((&mut bytes, &mut dates), time_of, |link, entry| {
                let Some(history) = self.heard.get_mut(&link).filter(|_| may_tell(link)) else {
                    return;
                };
                history.hear(entry, now);
                let last = history.entries.back().map(|it| it.saved.tick);
                if kind == VALUES && last == Some(entry.saved.tick) && last != history.confirmed.0 {
                    history.confirmed = (last, now);
                }
            })?;
            if kind == VALUES
                && self.heard.contains_key(&link)
                && may_tell(link)
                && peer.offers.insert(link, now).is_none()
            {
                self.next_request = now;
            }
        }
        Some(())
    }

    /// Returns whether any of its [readings](Self::readings) has changed.
    pub fn advance(&mut self, now: Duration) -> bool {
        let is_young = |born, lag_ms| now < self.limit.expiry(born, lag_ms);
        self.trunks.iter_mut().fold(false, |any, trunk| any | trunk.advance(&self.heard, is_young))
    }

    /// By the inputs' numbers.
    pub fn readings(&self) -> impl Iterator<Item = (usize, Relayed)> {
        self.trunks.iter().flat_map(Trunks::readings)
    }

    /// Gives each cell that is due, with its place among so many `hosts`.
    pub fn show(&mut self, hosts: usize, now: Duration, mut give: impl FnMut(usize, Vec<u8>)) {
        self.meet(hosts);
        let searches = now >= self.next_search;
        let requests = searches || now >= self.next_request;
        if searches {
            self.next_search = now + SEARCH_PERIOD;
            self.forget(now);
        }
        if requests {
            self.next_request = now + REQUEST_PERIOD;
        }
        let clock = self.dial.at(now);
        let is_starved = |link: &&LinkId| now >= self.heard[link].confirmed.1 + UNANSWERED;
        for (host, peer) in self.peers.iter_mut().enumerate() {
            let mut cells = peer.values([&self.outputs, &self.heard], self.dial, now);
            cells.append(&mut asking(ENDED, clock, core::mem::take(&mut peer.untold).iter()));
            if searches {
                cells.append(&mut offers(self.outputs.keys()));
                cells.append(&mut asking(REQUEST, clock, self.heard.keys()));
            } else if requests {
                cells.append(&mut asking(REQUEST, clock, peer.offers.keys()));
            }
            if requests {
                cells.append(&mut asking(PLEA, clock, peer.shared.keys().filter(is_starved)));
            }
            cells.into_iter().for_each(|cell| give(host, seal(cell)));
        }
    }

    /// An output that only moves has been offered by its next host already.
    fn withdraw(&mut self, host: usize, link: LinkId) {
        let was_offered = self.peers[host].offers.remove(&link).is_some();
        if was_offered && self.peers.iter().all(|it| !it.offers.contains_key(&link)) {
            self.heard.entry(link).and_modify(|it| it.has_ended = true);
        }
    }

    fn meet(&mut self, hosts: usize) {
        if hosts > self.peers.len() {
            self.peers.resize_with(hosts, Peer::default);
            self.next_search = Duration::ZERO;
        }
    }

    /// The last hosts that had a link are asked for it however long they are silent, so it returns with them.
    fn forget(&mut self, now: Duration) {
        let mut latest = BTreeMap::new();
        for (&link, &time) in self.peers.iter().flat_map(|it| &it.offers) {
            latest.entry(link).and_modify(|it| *it = time.max(*it)).or_insert(time);
        }
        for peer in &mut self.peers {
            peer.offers.retain(|link, time| {
                self.heard.contains_key(link) && latest[link] < *time + OUTDATED
            });
            peer.shared
                .retain(|link, time| self.heard.contains_key(link) && now < *time + OUTDATED);
        }
    }
}

fn keep_only(histories: &mut BTreeMap<LinkId, History>, links: impl Iterator<Item = LinkId>) {
    let mut known = core::mem::take(histories);
    for link in links {
        histories.entry(link).or_insert_with(|| known.remove(&link).unwrap_or_default());
    }
}
