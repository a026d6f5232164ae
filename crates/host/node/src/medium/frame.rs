//! What media send each other.
//!
//! ```text
//! datagram = | frame | frame | ... |
//! frame    = | envelope | length | a handshake's message, or encrypted contents |
//! contents = | header | slot, length, bytes | slot, length, bytes | ... |
//! ```
//!
//! A datagram goes to a next hop, and a frame from one end of a link to the other. A relay reads
//! only the envelope, and a frame whose envelope has been changed is refused at its end. A cell's
//! *slot* is its rank, by id, among the cells that go the same way between the same two segments.

use super::bulletin::Bulletin;
use super::window::Receipt;
use port::bytes::{Put, Take};
use serde::{Deserialize, Serialize};

/// Fits an MTU of 1,500 with IPv6 and a tunnel's headers.
pub const MAX_DATAGRAM: usize = 1_350;
/// Between media of one host. Both the kernel and the cipher take far less a byte for long messages.
pub const MAX_LOOPBACK_DATAGRAM: usize = 12 * MAX_DATAGRAM;
/// The cipher's tag, which every message has.
pub const TAG_BYTES: usize = 16;
const MAX_ENVELOPE: usize = 32;
/// What a frame adds to its contents at most: an envelope, a length and a tag.
const WRAPPING: usize = MAX_ENVELOPE + 2 + TAG_BYTES;
/// A slot and a length, as varints.
const MAX_FRAMING: usize = 5 + 2;

/// In the length of a sample that is [abridged](super::abridged).
const ABRIDGED: usize = (port::SEAL_BYTES + port::MAX_PAYLOAD + 1).next_power_of_two();

/// Names a handshake or a session among the few that a link has.
pub type Id = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub from_segment: u32,
    pub to_segment: u32,
    /// The last of two relays.
    pub via_segment: Option<u32>,
    pub is_by_second_route: bool,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// The generation serves only to count a replaced host's attempts apart.
    Initiation {
        generation: u32,
    },
    Response {
        initiation: Id,
    },
    /// `number` rises by one with each, from 1, and is the cipher's nonce.
    Cells {
        session: Id,
        number: u64,
    },
}

/// An envelope's bytes.
pub struct Encoded([u8; MAX_ENVELOPE], usize);

impl Encoded {
    pub fn bytes(&self) -> &[u8] {
        &self.0[..self.1]
    }
}

impl Envelope {
    #[inline]
    pub fn encode(&self) -> Encoded {
        let mut bytes = [0; MAX_ENVELOPE];
        let length = postcard::to_slice(self, &mut bytes).expect("an envelope fits").len();
        Encoded(bytes, length)
    }
}

#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub envelope: Envelope,
    /// The envelope as it came.
    pub encoded: &'a [u8],
    pub message: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes the next frame of a datagram.
    #[inline]
    pub fn take(datagram: &mut &'a [u8]) -> Option<Self> {
        let (envelope, mut rest) = postcard::take_from_bytes(datagram).ok()?;
        let encoded = &datagram[..datagram.len() - rest.len()];
        let length = rest.number().filter(|&length| length >= TAG_BYTES)?;
        let message = rest.run(length)?;
        *datagram = rest;
        Some(Self { envelope, encoded, message })
    }

    /// Whether a datagram is one frame or more, and nothing else.
    pub fn fill(mut datagram: &[u8]) -> bool {
        while Frame::take(&mut datagram).is_some() {
            if datagram.is_empty() {
                return true;
            }
        }
        false
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub receipt: Receipt,
    /// How far the highest frame that came by the first route is below the receipt's highest.
    pub first_route_lag: u64,
    pub wants_receipt: bool,
    /// How long ago the receipt's highest frame arrived, which is no part of the round trip.
    pub held_ms: u16,
    pub bulletin: Option<Bulletin>,
}

#[derive(Clone, Copy, Default)]
pub struct Sample<'a> {
    pub slot: usize,
    pub bytes: &'a [u8],
    pub is_abridged: bool,
}

/// The cells of a frame.
#[derive(Clone)]
pub struct Samples<'a>(&'a [u8]);

impl Samples<'_> {
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl<'a> Iterator for Samples<'a> {
    type Item = Sample<'a>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let slot = self.0.number()?;
        let length: usize = self.0.number()?;
        Some(Sample {
            slot,
            bytes: self.0.run(length & !ABRIDGED)?,
            is_abridged: length & ABRIDGED > 0,
        })
    }
}

/// The contents of the next frame, before they are encrypted.
#[derive(Default)]
pub struct Contents {
    bytes: Vec<u8>,
    has_cells: bool,
    /// The most that the frame may take: the rest of a datagram, or else a whole one.
    rooms: (usize, usize),
}

impl Contents {
    pub fn begin(&mut self, header: &Header, rest: usize, whole: usize) {
        self.bytes.clear();
        postcard::to_io(header, &mut self.bytes).expect("a vector takes any header");
        (self.has_cells, self.rooms) = (false, (rest, whole));
    }

    /// Adds a cell, if there is room. There is for a frame's first, which may need a new datagram.
    #[inline]
    pub fn add(&mut self, slot: u32, sample: &[u8], is_abridged: bool) -> bool {
        let length = WRAPPING + self.bytes.len() + MAX_FRAMING + sample.len();
        if !self.has_cells && length > self.rooms.0 {
            self.rooms.0 = self.rooms.1;
        }
        let fits = length <= self.rooms.0;
        if fits {
            self.bytes.put(slot);
            self.bytes.put(sample.len() + ABRIDGED * usize::from(is_abridged));
            self.bytes.extend_from_slice(sample);
            self.has_cells = true;
        }
        fits
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn parse(bytes: &[u8]) -> Option<(Header, Samples<'_>)> {
        let (header, cells) = postcard::take_from_bytes(bytes).ok()?;
        Some((header, Samples(cells)))
    }
}
