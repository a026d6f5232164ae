//! What clients ask a recorder, and what it answers.
//!
//! Every value in an answer is committed, so any sound recorder of the zone would give the same one. One
//! may be faulty, so a client goes by the [`crate::agreement`] of two.
//! Requests and [`Status`] are JSON. A [`Batch`] is postcard, and a follow stream is a sequence of
//! [`frame`]s that each hold one batch.

use quorum::Epoch;
use serde::{Deserialize, Serialize};
use std::time::Duration;
pub use volumes::{Column, Stop};
use volumes::{Name, Sum};

/// `GET`: answers with a [`Status`], in every phase.
pub const STATUS: &str = "/v1/status";
/// `GET`: the same, [`net::Packed`].
pub const PACKED_STATUS: &str = "/v1/status.packed";
/// `GET`: answers with a [`quorum::Standing`], in every phase, and also [`FOR_HOSTS`].
pub const STANDING: &str = "/v1/standing";
/// `POST` a [`Read`]: answers with one [`Batch`], or 503 while the recorder starts.
pub const READ: &str = "/v1/read";
/// `POST` a [`Read`]: answers with frames until every span is done, or 503 while the recorder starts.
/// With `?pause_ms=N`, up to 255, frames that are up to date come at least that far apart.
pub const FOLLOW: &str = "/v1/follow";
/// `GET`: answers with a number, the recorder's clock. A client that notes its own clock and then
/// asks can tell how long ago a [`Batch::clock`] was, at the most.
pub const CLOCK: &str = "/v1/clock";
/// `POST`: answers with a [`volumes::Volume`] that has all that is committed and in no other. It links
/// to the rest of the zone's chain, and is not stored.
pub const REST: &str = "/v1/rest";
/// `POST` some controllers, each with an optional length of its log. Gives each with that length, or else its
/// committed length, and its [ledgers](protocol::RecorderImage::ledgers) there. Both are postcard.
pub const LEDGERS: &str = "/v1/ledgers";
/// `POST` a [`Seal`]: stores such a volume, and answers with its name, in JSON.
pub const SEAL: &str = "/v1/seal";
/// `POST` the [`volumes::Summary`] of another recorder's volume, [`net::Packed`]: answers with a [`Verdict`], in JSON.
pub const JUDGE: &str = "/v1/judge";
/// Before [`PACKED_STATUS`], [`READ`], [`REST`], [`JUDGE`] or [`SEAL`], for the host of another recorder. Both a read and
/// its answer are then [`net::Packed`].
pub const FOR_HOSTS: &str = "/peer";

/// As postcard: what is to go into the volume besides values. Only a host may give anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seal {
    Plain,
    /// A checkpoint of the model, with its tick.
    Checkpoint(u64, Vec<u8>),
    /// The bytes of a [base](volumes::Volume::base), below which history is to be dropped. It is left
    /// out unless the zone is still in the era in which that was worked out. `eras` goes by zone.
    Floor {
        base: Vec<u8>,
        name: Name,
        eras: Vec<Option<Epoch>>,
    },
}

/// Whether a volume has the values that a recorder has itself. The worst comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Agrees,
    /// But the volume before that one is not in its own chain, so it does not vouch for the earlier ticks.
    AgreesOnAnotherChain,
    /// It lacks some of those ticks.
    Unsure,
    Differs,
}

impl Verdict {
    pub fn agrees(self) -> bool {
        self < Self::Unsure
    }
}

/// A follow stream sends a frame at least this often, empty if need be.
pub const HEARTBEAT: Duration = Duration::from_millis(50);
/// The most values in one batch. They are shared evenly among the spans, so ask again for the rest.
pub const MAX_VALUES: usize = 1 << 21;
/// The most spans in one request.
pub const MAX_SPANS: usize = 1 << 16;
/// The largest request body.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;

/// The ticks `from..to` of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub column: Column,
    pub from: u64,
    /// None for no end.
    #[serde(default)]
    pub to: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// Columns of this recorder's zone. One column may be in several spans.
    pub spans: Vec<Span>,
    /// Whether to fill [`Series::times_ms`].
    #[serde(default)]
    pub times: bool,
    /// Whether to fill [`Series::pedigree`].
    #[serde(default)]
    pub pedigrees: bool,
}

/// A read has one series for each span, in their order. A follow frame has only those with news.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub series: Vec<Series>,
    /// When the ages were true, if it has any: milliseconds from a zero that each boot draws.
    pub clock: i64,
}

/// Consecutive committed values of one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    pub column: Column,
    /// The tick of the first value: the one asked for, or a later one if that has been pruned.
    pub first: u64,
    pub values: Vec<u64>,
    /// When each value was stored, in Unix milliseconds: by this recorder, or by a peer if this one was
    /// away. Once it is in a volume, it has the time of the one that sealed that.
    pub times_ms: Vec<u64>,
    /// With the times: the ticks at which an input's safe value stood in for a reading, in order.
    pub substitutes: Vec<u64>,
    /// How many ticks of the column are committed, as in [`Progress::next`].
    pub next: Option<u64>,
    pub stop: Option<Stop>,
    /// Only for the last values. An output's is its age: the most time since its readings were taken.
    /// An input's, in a follow stream with times, is the wall-clock time since it was stored, which bounds no age.
    pub since_ms: Vec<Option<u32>>,
    /// Of an output's ticks before `first`, if it has values. A follow stream has it only with the first.
    pub pedigree: Option<Pedigree>,
}

/// Names the history of a stream up to some tick, whether or not that is still kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pedigree {
    /// A plan begins in one history only, so this stands for all earlier plans' ticks.
    pub plan: u64,
    pub sum: Sum,
}

impl Pedigree {
    /// Whether a later one, of the same ticks below `next`, is of another history.
    pub fn contradicts(self, later: Self, next: u64) -> bool {
        match self.plan == later.plan {
            true => self.sum.since == later.sum.since && self.sum != later.sum,
            // Unless that plan has only just begun, it has saved the last tick anew.
            false => later.sum.since < next,
        }
    }

    /// With the values that follow it, from tick `first` on.
    pub fn with(self, first: u64, values: &[u64]) -> Self {
        Self { sum: self.sum.with(first, values), ..self }
    }
}

impl Series {
    pub fn empty(column: Column, first: u64) -> Self {
        let (values, times_ms, substitutes, next, stop, since_ms, pedigree) = Default::default();
        Self { column, first, values, times_ms, substitutes, next, stop, since_ms, pedigree }
    }

    /// Adds a later answer's values, unless it has some and they leave a gap.
    pub fn extend(&mut self, more: Self) {
        if self.values.is_empty() {
            *self = more;
        } else if more.first == self.end() {
            if !self.since_ms.is_empty() {
                let ageless = more.values.len().saturating_sub(more.since_ms.len());
                self.since_ms.extend(std::iter::repeat_n(None, ageless));
            }
            self.since_ms.extend(more.since_ms);
            self.values.extend(more.values);
            self.times_ms.extend(more.times_ms);
            self.substitutes.extend(more.substitutes);
            (self.next, self.stop) = (more.next, more.stop);
        }
    }

    /// The tick after its last value.
    pub fn end(&self) -> u64 {
        self.first + self.values.len() as u64
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub zone: u32,
    pub seat: u8,
    pub phase: Phase,
    /// In which it serves. What it has said of one era stays true for all of that.
    pub era: Option<Epoch>,
    /// Why that was opened, as a clause for the operator, if the reason arose in this zone.
    #[serde(default)]
    pub why: Option<String>,
    /// The last volume of its chain.
    pub head: Option<Name>,
    /// The base of that chain's floor.
    pub base: Option<Name>,
    /// The tick below which it has no outputs, of this plan or of the earlier ones that it keeps.
    pub pruned: u64,
    /// Every input and output of the zone.
    pub columns: Vec<Progress>,
    /// For each controller of the zone, in their order: the epoch that last wrote its log, which tells who leads.
    pub epochs: Vec<Epoch>,
    pub disk: Disk,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It gives no receipt and no value yet. `why` is a sentence for the operator.
    Starting {
        why: String,
    },
    Serving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub column: Column,
    /// The first tick that has not been pruned or dropped.
    pub first: u64,
    /// How many ticks are committed (for an output: saved). None while the recorder cannot vouch.
    pub next: Option<u64>,
    /// How many it has on disk, of which a peer may know more to be committed. None while it copies the log.
    pub stored: Option<u64>,
    /// When this recorder stored tick `next - 1`, in Unix milliseconds.
    pub last_ms: Option<u64>,
    pub stop: Option<Stop>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// How fast history grows. None in the first minutes after a start.
    pub bytes_per_day: Option<u64>,
    /// Whether it is time to free space.
    pub low: bool,
    /// How long a commit has lately taken, its fsync included.
    #[serde(default)]
    pub commit_ms: u32,
    /// The longest of the last 8 to 16 s.
    #[serde(default)]
    pub longest_commit_ms: u32,
    /// What it has yet to get from its peers, as a sentence.
    pub lacks: Option<String>,
}

/// A zone's history: a running recorder over HTTP, or a stopped zone's disks.
pub trait History {
    type Error: std::error::Error + Send + Sync + 'static;

    fn status(&self) -> Result<Status, Self::Error>;
    fn read(&self, request: &Read) -> Result<Batch, Self::Error>;
}

/// One frame of a follow stream: the batch's length in four little-endian bytes, then the batch.
pub fn frame(batch: &Batch) -> Vec<u8> {
    let mut bytes = postcard::to_extend(batch, vec![0; 4]).expect("a vector has room");
    let length = u32::try_from(bytes.len() - 4).expect("batches are limited");
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// Takes the first frame from `received`, if all of it is there.
pub fn take_frame(received: &mut Vec<u8>) -> Result<Option<Batch>, postcard::Error> {
    let Some((length, rest)) = received.split_first_chunk() else { return Ok(None) };
    let Some(body) = rest.get(..u32::from_le_bytes(*length) as usize) else { return Ok(None) };
    let (batch, used) = (postcard::from_bytes(body)?, 4 + body.len());
    received.drain(..used);
    Ok(Some(batch))
}
