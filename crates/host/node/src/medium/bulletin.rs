//! What media tell each other of their [strain](super::strain), in the headers of their frames.
//!
//! A medium cannot tell a bad link from a dead peer. So it *asks* about each link that has a fault. It asks its *partners*,
//! which have the other instances of its controllers, since those would take its leads. About a partner, it asks the
//! hosts of the recorders. Whoever is asked probes its own link to that peer, and answers once the peer has.

use super::{MILLISECOND_NS, Strain};
use serde::{Deserialize, Serialize};

/// So many questions and answers fit a frame beside the longest cell.
pub const MOST_QUESTIONS: usize = 8;
/// How long a question or an answer stands, unless it is repeated.
const STANDS_NS: u64 = 300 * MILLISECOND_NS;
/// The same for a peer's strain. An idle link brings it once a second.
const STRAIN_STANDS_NS: u64 = 2_500 * MILLISECOND_NS;
/// The least time between two bulletins on a link, while one has questions or answers, and otherwise.
const URGENT_NS: u64 = 10 * MILLISECOND_NS;
const CALM_NS: u64 = 100 * MILLISECOND_NS;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    pub strain: Strain,
    /// How long the sender sleeps on purpose.
    pub rest_ms: u8,
    /// Segments to which the sender's link has a fault.
    pub questions: Vec<u32>,
    /// Segments that the receiver has asked about, and by how many milliseconds the sender's cells are late there.
    pub answers: Vec<(u32, u8)>,
}

/// What a peer's host is to this medium's controllers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Relation {
    #[default]
    Other,
    Witness,
    Partner,
}

/// The bulletins of one link.
#[derive(Default)]
pub struct Exchange {
    /// The next to be sent, and when the last was.
    own: Bulletin,
    sent_ns: u64,
    /// The last to arrive, and when.
    peers: Option<(Bulletin, u64)>,
    /// Since when the peer has asked each of its questions.
    asked: Vec<(u32, u64)>,
}

impl Exchange {
    pub fn post(&mut self, bulletin: Bulletin) {
        self.own = bulletin;
    }

    pub fn is_asking(&self) -> bool {
        !self.own.questions.is_empty()
    }

    /// For a frame that leaves now.
    #[inline]
    pub fn next(&mut self, now_ns: u64) -> Option<Bulletin> {
        let is_urgent = self.is_asking() || !self.own.answers.is_empty();
        (now_ns >= self.sent_ns + if is_urgent { URGENT_NS } else { CALM_NS }).then(|| {
            self.sent_ns = now_ns;
            self.own.clone()
        })
    }

    /// Returns whether it has a new question.
    pub fn hear(&mut self, now_ns: u64, mut bulletin: Bulletin) -> bool {
        bulletin.questions.truncate(MOST_QUESTIONS);
        bulletin.answers.truncate(MOST_QUESTIONS);
        let since = |segment| self.questions(now_ns).iter().find(|it| it.0 == segment).copied();
        let asked = bulletin.questions.iter().map(|&it| since(it).unwrap_or((it, now_ns)));
        (self.asked, self.peers) = (asked.collect(), Some((bulletin, now_ns)));
        self.asked.iter().any(|it| it.1 == now_ns)
    }

    fn heard_within(&self, now_ns: u64, span_ns: u64) -> Option<&Bulletin> {
        self.peers.as_ref().filter(|it| now_ns < it.1 + span_ns).map(|it| &it.0)
    }

    /// The peer's, each with the time at which it was first asked.
    pub fn questions(&self, now_ns: u64) -> &[(u32, u64)] {
        self.heard_within(now_ns, STANDS_NS).map_or(&[], |_| &self.asked)
    }

    pub fn answers(&self, now_ns: u64) -> &[(u32, u8)] {
        self.heard_within(now_ns, STANDS_NS).map_or(&[], |it| &it.answers)
    }

    pub fn strain(&self, now_ns: u64) -> Option<Strain> {
        self.heard_within(now_ns, STRAIN_STANDS_NS).map(|it| it.strain)
    }

    pub fn rest_ns(&self) -> u64 {
        self.peers.as_ref().map_or(0, |it| u64::from(it.0.rest_ms) * MILLISECOND_NS)
    }
}
