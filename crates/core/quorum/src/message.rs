//! What recorders ask each other. The process carries these unread, and need not retry: a message
//! may be lost, late or repeated.

use crate::address::Address;
use crate::chain::{Digest, Prefix};
use crate::entry::Entry;
use crate::epoch::{Epoch, Starts};
use crate::era::audit::Opening;
use crate::era::reason::Reason;
use crate::era::report::{Evidence, Inquiry, Report};
use crate::lineage::{Ending, Lineage};
use crate::standing::Standing;
use crate::store::LogMeta;
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;
use serde::{Deserialize, Serialize};

/// No request is longer in postcard form, with up to 1,000 logs in a zone. Nor is a reply, with the
/// default tuning, but for what an audit asks for and the first entries after an archive.
pub const MAX_MESSAGE: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    pub(crate) route: Route,
    pub(crate) question: Question,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    /// The request's, unchanged.
    pub(crate) route: Route,
    pub(crate) answer: Answer,
}

impl Request {
    pub fn from(&self) -> Address {
        self.route.from
    }

    /// A number for the asker's boot, and what that one's clock read.
    pub fn sent(&self) -> (u64, Duration) {
        (self.route.attempt.nonce, self.route.sent)
    }

    /// Whether its reply may be long.
    pub fn is_bulky(&self) -> bool {
        matches!(self.question, Question::Fetch(_) | Question::Examine { .. })
    }

    /// Whether it may be as long as its reply, and both may take long.
    pub fn is_examination(&self) -> bool {
        matches!(self.question, Question::Examine { .. })
    }

    /// Who must answer: a peer, or a recorder of another zone.
    pub fn to(&self) -> Address {
        self.route.to
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Route {
    pub from: Address,
    pub to: Address,
    /// The asker's boot and its attempt at starting: together, the fresh nonce of rule 8.
    pub attempt: Epoch,
    /// On the asker's clock. It tells a request from its repeats.
    pub sent: Duration,
}

/// The first four are between peers. The others are answered with an [`EraStatus`], unless they
/// bring a report or evidence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Question {
    /// Which start numbers do you know?
    Starts,
    /// Store my new start number, and then tell me what you hold. By log, this is what I have
    /// settled.
    Survey {
        start: u64,
        /// As in its [`Standing`].
        served: u64,
        settled: Vec<Prefix>,
    },
    Fetch(Vec<Want>),
    /// If you are open in this era, promise this epoch for a log whose writer is gone.
    Pledge {
        log: usize,
        era: Epoch,
        epoch: Epoch,
    },
    Poll,
    /// A poll by one that is opening an era.
    Canvass {
        hindrance: Hindrance,
        /// How long ago it last offered others its turn, for want of answers.
        rested: Option<Duration>,
    },
    /// Serve no earlier era, and report.
    Promise {
        era: Epoch,
        reason: Reason,
        /// Not if you serve with the third recorder of our zone, in this era or a later one.
        unless_served: Option<Epoch>,
    },
    /// For the start that reported: what the audit needs besides.
    Examine {
        attempt: Epoch,
        era: Epoch,
        inquiry: Inquiry,
    },
    /// For the same: hold the bases, in the era's epoch.
    Mark {
        attempt: Epoch,
        opening: Opening,
    },
    /// For the same: two recorders of every zone hold them.
    Go {
        attempt: Epoch,
        era: Epoch,
    },
    /// For the same, in place of a mark: the era is to end the plan.
    Accept {
        attempt: Epoch,
        era: Epoch,
        ending: Ending,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// With whether it serves with the third recorder.
    Starts(Standing, bool),
    Survey(Standing, Vec<LogMeta>, Option<OpenPeer>),
    /// For as many of the wanted logs as fit.
    Fetch {
        /// The last of the peer's lineage, and whether it has seen that open.
        era: Epoch,
        has_opened: bool,
        suffixes: Vec<Suffix>,
    },
    Pledge(Pledge),
    EraStatus(EraStatus),
    Report(Box<Report>),
    Evidence {
        attempt: Epoch,
        era: Epoch,
        evidence: Evidence,
    },
    /// To any question, once the plan has ended.
    Ended(Ending),
}

/// A peer's word on a log, once it has promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Pledge {
    pub log: usize,
    pub era: Epoch,
    pub starts: Starts,
    pub meta: LogMeta,
    pub end: Prefix,
}

/// What a peer that is open adds to a survey.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct OpenPeer {
    pub lineage: Lineage,
    /// By log, whether it is seen to lack what the asker has settled.
    pub lacks: Vec<bool>,
    /// By log, what it has settled itself.
    pub settled: Vec<Prefix>,
    /// By log, the digest of what its rank counts.
    pub ends: Vec<Digest>,
    /// Whether it serves with the third recorder.
    pub is_served: bool,
}

/// The zones that keep an era from opening.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Hindrance {
    pub old: Vec<u32>,
    pub undecided: Vec<u32>,
    pub silent: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct EraStatus {
    pub attempt: Epoch,
    pub standing: Standing,
    pub stage: Stage,
    /// The highest epoch that it has promised, or seen in a cell.
    pub promised: Epoch,
    /// The era in which it has accepted an ending.
    pub accepted: Option<Epoch>,
    /// The seat of a peer that it would write off.
    pub missed: Option<u8>,
    /// Whether it sees no need for another recorder to open an era.
    pub is_content: bool,
    /// Whether it serves with a peer other than the asker.
    pub is_served: bool,
    /// Whether it is at work on a replay.
    pub is_replaying: bool,
    /// Whose turn it is, of those from which it has lately heard that an era is being opened.
    pub first_opener: Option<Address>,
    /// The latest time that the asker's start had told it before.
    pub your_clock: Duration,
}

impl EraStatus {
    /// Whether it has promised the era that it says it is open in. A zone with no logs has no promises (rule 25).
    pub fn is_coherent(&self) -> bool {
        !matches!(self.stage, Stage::Open { era } if era > self.promised)
            || self.promised == Epoch::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It is surveying its peers, or copying from them to rejoin their era.
    Starting,
    Closed,
    /// It lacks about so many entries of the era's bases.
    Marking {
        era: Epoch,
        missing: u64,
    },
    Open {
        era: Epoch,
    },
}

impl Stage {
    /// The era in which it is open, or for which it is marked.
    pub fn era(self) -> Option<Epoch> {
        match self {
            Self::Marking { era, .. } | Self::Open { era } => Some(era),
            Self::Starting | Self::Closed => None,
        }
    }
}

/// The asker has `gathered` entries of the log of `epoch`, and `settled` of any later epoch's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Want {
    pub log: usize,
    pub epoch: Epoch,
    pub gathered: u64,
    pub settled: u64,
    /// [`crate::Store::archived`].
    pub archived: u64,
    /// For a start: the other peer's log, from which one of that epoch must not have forked.
    pub rival: Option<(Epoch, Prefix)>,
}

/// Entries of the log that `meta` describes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Suffix {
    pub log: usize,
    pub meta: LogMeta,
    pub source: Source,
    pub entries: Vec<Entry>,
}

impl Suffix {
    /// Whether each entry has the digest of its bytes, and its numbers can all be true of one log (rules 24 and 25).
    pub fn is_coherent(&self) -> bool {
        let LogMeta { promised, epoch, length, settled, .. } = self.meta;
        let end = match self.source {
            Source::None | Source::Fork => Some(Prefix::default()),
            Source::After(before) | Source::AfterArchive(before) => {
                self.entries.iter().try_fold(before, |before, entry| {
                    let length = before.length.checked_add(1)?;
                    let follows = entry.borrowed().follows(before.digest);
                    follows.then_some(Prefix { length, digest: entry.digest })
                })
            }
        };
        end.is_some_and(|end| end.length <= length) && settled <= length && epoch <= promised
    }
}

/// What the entries of a [`Suffix`] follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Source {
    /// As many entries as the asker has.
    After(Prefix),
    /// The supplier's archive, which the asker has too.
    AfterArchive(Prefix),
    /// There are none that the asker could take yet.
    None,
    /// It gets none, since the log has forked from its rival.
    Fork,
}
