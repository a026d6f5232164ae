//! What the cycle is given, and what it asks for: its plan, its process image, and its actions and events.

use super::{Head, Timing};
use crate::requests::Span;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// The process image: what the cycle writes, and where its readings go.
pub trait Image {
    /// Takes in the controllers' latest values.
    fn sample(&mut self);
    /// A value with less than `margin` left is due to be replaced by the safe one.
    fn order(&mut self, head: usize, margin: Duration) -> Order;
    /// The device has acknowledged the last order's live value, or else its safe one.
    fn note_shown(&mut self, head: usize, is_live: bool);
    /// The gateway will put out in time whatever it has lit, except on the units that are `doubted`.
    fn vouch(&mut self, now: Duration, doubted: &BTreeSet<u8>);
    /// Gives the reads of a unit's scan, which counts from now.
    fn begin_scan(&mut self, unit: u8) -> Vec<Span>;
    /// The answer to the next of those reads. A scan counts only once it has them all.
    fn take(&mut self, span: Span, words: &[u16]);
    /// `what` tells the trouble from others.
    fn trouble(&mut self, unit: Option<u8>, what: &str, detail: &str);
}

/// What one head is to show. A bit is a word that is 0 or 1.
pub struct Order {
    pub duty: Duty,
    /// The last in which the gateway's instance has led.
    pub epoch: u64,
    /// None unless another host's gateway takes turns at the head.
    pub sharing: Option<Sharing>,
    pub live: Option<Live>,
    pub safe: Vec<u16>,
    /// How long the unit's watchdog takes.
    pub watchdog: Duration,
}

/// What a gateway has heard about a head that the other host's gateway writes too.
#[derive(Clone, Copy)]
pub struct Sharing {
    /// It changes each time that the recorders confirm the lead of this host's instance.
    pub leads_until: Duration,
    /// Whether the gateway is new, and has yet to settle who answers for what it found on the head.
    pub is_undecided: bool,
    /// When the other gateway last [vouched](Image::vouch).
    pub vouched: Duration,
    /// How long a value lasts from when it is written, by the plan. None unless this gateway may feed the
    /// unit's watchdog while the lamp is the other's.
    pub life: Option<Duration>,
}

pub struct Live {
    pub words: Vec<u16>,
    /// When it is too old.
    pub until: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// The head is written in every cycle.
    Lead,
    /// The gateway does not lead, but no other is known to have taken the lamp over. It `is_due` a
    /// write even if this gateway has not lit it.
    Answer { is_due: bool },
    /// The head is another gateway's.
    Leave,
}

/// Neighbouring heads that fit one request.
#[derive(Clone, Debug)]
pub struct Block {
    pub heads: Range<usize>,
    /// How many writes the cycle has for them, since a write leaves out the heads that are not due.
    pub slots: u32,
}

/// What a map asks of one device.
pub struct Plan {
    pub timing: Timing,
    pub heads: Vec<Head>,
    pub blocks: Vec<Block>,
    /// The units that have inputs.
    pub scans: Vec<u8>,
    pub has_single_writes: bool,
}

pub enum Action<'a> {
    /// Drop any connection, and begin another. [`Event::Connected`] or [`Event::Closed`] may follow.
    Connect,
    /// Reset the connection, so that nothing in it is delivered later.
    Close,
    /// Unless the time is past `by`. Say at once whether it was sent, late or vetoed.
    Send { frame: &'a [u8], by: Option<Duration> },
    /// Until then, or until an event.
    Wait(Duration),
    /// The gateway has been told to end, all its lamps are safe for good, and it has prolonged no other.
    End,
}

pub enum Event<'a> {
    Connected,
    /// The connection was refused or lost, for this cause.
    Closed(&'a str),
    Sent,
    Late,
    /// The second channel has kept the frame back.
    Vetoed,
    Received(&'a [u8]),
}
