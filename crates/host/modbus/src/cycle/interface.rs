//! What the cycle is given, and what it asks for: its plan, its process image, and its actions and events.

use super::Timing;
use crate::layout::Span;
use std::time::Duration;

/// The process image: what the cycle writes, and where its readings go.
pub trait Image {
    /// What a block is to show, by the controllers' latest values.
    fn order(&mut self, block: usize) -> Order;
    /// The device has acknowledged a write of the block's last order. Each head has had its live value, its safe one, or none.
    fn note_shown(&mut self, block: usize, are_live: &[Option<bool>]);
    /// Whether this host has any of the device's inputs.
    fn has_inputs(&self) -> bool;
    /// Gives the reads of a unit's scan, which counts from now.
    fn begin_scan(&mut self, unit: u8) -> Vec<Span>;
    /// The answer to the next of those reads. A scan counts only once it has them all.
    fn take(&mut self, span: Span, words: &[u16]);
    /// `what` tells the trouble from others.
    fn trouble(&mut self, unit: Option<u8>, what: &str, detail: &str);
}

/// What one block is to show.
pub struct Order {
    /// Until when this host is known to lead. It changes each time that the recorders confirm the lead, and is
    /// [`Duration::MAX`] if no other host can have it.
    pub leads_until: Duration,
    /// In the order of their places.
    pub heads: Vec<Head>,
}

/// A bit is a word that is 0 or 1.
pub struct Head {
    pub span: Span,
    pub live: Option<Live>,
    /// None for an output that holds.
    pub safe: Option<Vec<u16>>,
}

pub struct Live {
    pub words: Vec<u16>,
    /// When it is too old.
    pub until: Duration,
}

/// What a map asks of one device.
pub struct Plan {
    pub timing: Timing,
    /// The unit of each *block*, which is the neighbouring heads of one request.
    pub blocks: Vec<u8>,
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
    /// The gateway has been told to end, and the lamps that it leads are safe for good.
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
