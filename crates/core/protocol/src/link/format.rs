//! The fields of a link cell. All but the rows have a fixed length, so each is written and read with a few instructions.

use super::ages::Greeting;
use crate::age::Code;
use crate::engine::{Ack, Spare};
use crate::ring::Tick;
use crate::routes::Pongs;
use port::bytes::{Put, Sheet};
use quorum::TipName;

/// One word, and one more with its other ticks as distances. The first byte counts the further mirrors for which it stands,
/// as it does for all the parts of a wide row.
pub type AckBytes = [u8; 16];
const DISTANCE_BITS: u32 = 21;
const FURTHEST: Tick = (1 << (DISTANCE_BITS - 1)) - 1;

impl Ack {
    /// A distance that is too long only makes a tick earlier.
    #[inline(always)]
    pub(super) fn to_bytes(self) -> AckBytes {
        let Self { got, limit, due, released, spare } = self;
        let ahead = |tick: Tick| tick.saturating_sub(got).clamp(-FURTHEST, FURTHEST);
        let distances = [limit, due, released].into_iter().rfold(0, |word, tick| {
            word << DISTANCE_BITS | ahead(tick).wrapping_add(FURTHEST) as u64
        });
        (u128::from(distances) << 64
            | u128::from(((got << Spare::BITS | spare.bits()) << u8::BITS) as u64))
        .to_le_bytes()
    }

    #[inline(always)]
    pub(super) fn from_bytes(bytes: AckBytes) -> Self {
        let words = u128::from_le_bytes(bytes);
        let (first, distances) = (words as Tick >> u8::BITS, (words >> 64) as Tick);
        let got = first >> Spare::BITS;
        let tick = |field: u32| match distances >> (field * DISTANCE_BITS) & (2 * FURTHEST + 1) {
            0 => 0,
            distance => got + distance - FURTHEST,
        };
        Self {
            got,
            limit: tick(0),
            due: tick(1),
            released: tick(2),
            spare: Spare::from_bits(first),
        }
    }
}

/// A clock's reading has 48 bits.
const CODE_BYTES: usize = 6;

#[inline(always)]
fn code_bytes(code: Code) -> [u8; CODE_BYTES] {
    let [bytes @ .., _, _] = code.to_le_bytes();
    bytes
}

#[inline(always)]
fn code_of([a, b, c, d, e, f]: [u8; CODE_BYTES]) -> Code {
    Code::from_le_bytes([a, b, c, d, e, f, 0, 0])
}

impl Greeting {
    #[inline(always)]
    pub(super) fn to_bytes(self) -> [u8; 8] {
        (self.clock << u16::BITS | Code::from(self.leg)).to_le_bytes()
    }

    #[inline(always)]
    pub(super) fn from_bytes(bytes: [u8; 8]) -> Self {
        let word = u64::from_le_bytes(bytes);
        Self { clock: (word >> u16::BITS) as Code, leg: word as u16 }
    }
}

/// What a run begins with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub first: Tick,
    pub rows: usize,
    /// So many of the last rows have a [`Mark`].
    pub marks: usize,
    /// So many of the last ticks have stamps. They may reach back before `first`.
    pub dated: usize,
    /// Whether the writer has forgotten rows that the reader asks for. In one history that happens only with an old
    /// acknowledgement, and the reader then has those rows.
    pub has_forgotten: bool,
}

impl Head {
    pub const BYTES: usize = 8;
    pub const MOST_ROWS: usize = 255;
    pub const MOST_MARKS: usize = 15;
    pub const MOST_DATED: usize = 63;

    #[inline(always)]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let Self { first, rows, marks, dated, has_forgotten } = self;
        let counts = usize::from(has_forgotten) << 18 | dated << 12 | marks << 8 | rows;
        (first << 19 | counts as Tick).to_le_bytes()
    }

    #[inline(always)]
    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let word = Tick::from_le_bytes(bytes);
        Self {
            first: word >> 19,
            rows: word as usize & Self::MOST_ROWS,
            marks: word as usize >> 8 & Self::MOST_MARKS,
            dated: word as usize >> 12 & Self::MOST_DATED,
            has_forgotten: word >> 18 & 1 == 1,
        }
    }
}

/// A place at which a reader may stop: how many of the named tips must be committed for a row, and 32 bits of the digest
/// up to it. Rows of another history fail every later check too, each by other bits.
pub type Mark = [u8; 5];

/// What follows the runs. It is read from the back, since the runs need it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ending<'a> {
    /// Of the tips that rows wait for.
    pub names: &'a [TipName],
    /// The reader's clock in the echo from which the stamps count, if there are any.
    pub echo: Option<Code>,
    /// Whether rows that the reader has may have better stamps now.
    pub redates: bool,
    pub pongs: Option<Pongs>,
}

impl<'a> Ending<'a> {
    /// Without names or pongs.
    pub const BYTES: usize = CODE_BYTES + 1;
    const HAS_ECHO: u8 = 0x10;
    const REDATES: u8 = 0x20;
    const HAS_PONGS: u8 = 0x40;

    #[inline(always)]
    pub fn put(self, out: &mut Sheet) {
        let mut flags = self.names.len() as u8 | if self.redates { Self::REDATES } else { 0 };
        self.names.iter().for_each(|&name| out.put_array(name));
        if let Some(echo) = self.echo {
            out.put_array(code_bytes(echo));
            flags |= Self::HAS_ECHO;
        }
        if let Some(pongs) = self.pongs {
            core::hint::cold_path();
            pongs.into_iter().for_each(|pong| out.put_array(pong));
            flags |= Self::HAS_PONGS;
        }
        out.put_byte(flags);
    }

    #[inline(always)]
    pub fn of(mut cell: &'a [u8]) -> Option<Self> {
        let flags = *cell.split_off_last()?;
        let mut ending = Self { redates: flags & Self::REDATES != 0, ..Self::default() };
        if flags & Self::HAS_PONGS != 0 {
            core::hint::cold_path();
            let (rest, &[a, b, c, d, e, f, g, h]) = cell.split_last_chunk()?;
            (cell, ending.pongs) = (rest, Some([[a, b, c, d], [e, f, g, h]]));
        }
        if flags & Self::HAS_ECHO != 0 {
            let (rest, &echo) = cell.split_last_chunk()?;
            (cell, ending.echo) = (rest, Some(code_of(echo)));
        }
        let words = cell.as_rchunks().1;
        ending.names = &words[words.len().checked_sub(usize::from(flags % Self::HAS_ECHO))?..];
        Some(ending)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_acknowledgement_comes_back_and_a_far_tick_never_comes_back_later() {
        let distances = [0, 1, -1, FURTHEST - 1, 1 - FURTHEST, FURTHEST, -FURTHEST, 1 << 30];
        let got = 1 << 43;
        for distance in distances.into_iter().flat_map(|it| [it, -it]) {
            let [limit, due, released] = [got + distance, got - distance, got - distance.abs()];
            let ack = Ack { got, limit, due, released, spare: Spare::MOST };
            let back = Ack::from_bytes(ack.to_bytes());
            assert!(back.limit <= limit && back.due <= due && back.released <= released);
            assert!(back == ack || distance.abs() >= FURTHEST, "{distance}");
            assert_eq!((back.got, back.spare), (got, Spare::MOST));
        }
    }

    #[test]
    fn every_kind_of_head_and_ending_comes_back() {
        for bits in 0..64usize {
            let [a, b, c, d, e, f] = core::array::from_fn(|bit| bits >> bit & 1);
            let head = Head {
                first: (a as Tick) << 43,
                rows: b * Head::MOST_ROWS,
                marks: c * Head::MOST_MARKS,
                dated: d * Head::MOST_DATED,
                has_forgotten: e == 1,
            };
            assert_eq!(Head::from_bytes(head.to_bytes()), head);
            let ending = Ending {
                names: &[[1; 8], [2; 8], [3; 8], [4; 8]][..a + 3 * b],
                echo: (c == 1).then_some(5 << 44),
                redates: d == 1,
                pongs: (e == 1).then_some([[6; 4], [7; 4]]),
            };
            let mut out = Sheet::default();
            (0..3 * f).for_each(|_| out.put_byte(0xff));
            ending.put(&mut out);
            assert_eq!(Ending::of(out.written()), Some(ending));
        }
    }
}
