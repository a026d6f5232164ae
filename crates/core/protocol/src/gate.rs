//! Lets a reader use a value as soon as the inputs behind it are committed, and not only after its writer's next trigger.
//!
//! A cell also holds the values that are not committed yet, and its sealed payload names the tips of the writer's log that
//! they wait for. When two receipts for one of them reach the writer's machine, the
//! medium's [`Gate`] hands them on as a [`Proof`]. The reader checks the proof against the names, and so trusts no medium.
//!
//! A link cell marks each such row with its [level](Named::level), and has the tips' positions as its annex. An output cell ends
//! with an *instalment* for each tip:
//!
//! ```text
//!   | committed values | counts | names of tips | instalment | instalment | ..
//! ```
//!
//! All this only saves time. The writer shows each value again once it has seen the commit itself.

use crate::age::Arrival;
use alloc::vec::Vec;
use port::annex;
use port::bytes::{MAX_VARINT, Pen, Put, Take};
use quorum::{Position, Proof, Receipt, SEATS, Tip, TipName, Writer};

/// The most tips that a cell names. The values of a commit that takes more triggers wait for the writer to see it.
const NAMED_TIPS: usize = 4;
/// More than a log has under way at the full rate.
const KEPT_TIPS: usize = 32;
/// What a cell keeps free for a proof in its annex.
pub(crate) const PROOF_BYTES: usize = Proof::USUAL_BYTES;
const ANNEX_BYTES: usize = annex::room(Arrival::BYTES + PROOF_BYTES);
/// What a cell without instalments has in their place.
pub(crate) const COUNTS_BYTES: usize = 1;
/// What comes before the first instalment, at the most.
pub(crate) const HEAD_BYTES: usize = COUNTS_BYTES + NAMED_TIPS * size_of::<TipName>();
/// The longest sample that [`Gate::announce`] or [`Gate::show_drivers`] makes.
pub const ANNOUNCEMENT_BYTES: usize = port::SEAL_BYTES + annex::room(ANNOUNCED_BYTES);
const ANNOUNCED_BYTES: usize = Position::BYTES + Proof::BYTES;
const _: () = assert!(2 * Arrival::BYTES <= Position::BYTES);
/// The first byte of the annex that a controller gives a link cell.
const LINK: u8 = 0xa5;

/// The writer's side: where its log ended after each trigger, as far as that is not committed. Recorders store
/// whole triggers as a rule, so these are the tips that they sign.
#[derive(Clone, Debug)]
pub(crate) struct Tips(Vec<Tip>);

impl Tips {
    pub fn new() -> Self {
        Self(Vec::with_capacity(KEPT_TIPS))
    }

    #[inline]
    pub fn warm(&self) {
        port::cache::warm_at(&self.0, 0);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Call it after a trigger's last entry.
    #[inline]
    pub fn note(&mut self, log: &Writer) {
        self.0.retain(|tip| tip.position.length > log.committed());
        let last = self.0.last().map_or(log.committed(), |tip| tip.position.length);
        if last < log.len() && self.0.len() < KEPT_TIPS {
            self.0.push(log.tip());
        }
    }

    /// Those that a link cell may name.
    #[inline(always)]
    pub fn named(&self) -> Named {
        let mut named = Named { count: self.0.len().min(NAMED_TIPS), ..Named::default() };
        for (at, tip) in self.0[..named.count].iter().enumerate() {
            (named.positions[at], named.names[at]) = (tip.position, tip.name);
        }
        named
    }

    /// Ends an output cell with as many instalments as leave it within `room` bytes.
    /// The first value that is not committed `needs` a log of that length. `put` adds the values that need more than one length
    /// and no more than another, and says whether any are left. `out` has room for one instalment too many.
    #[inline(always)]
    pub fn put_instalments(
        &self,
        (out, room): (&mut Pen, usize),
        needs: Option<u64>,
        mut put: impl FnMut(&mut Pen, [u64; 2]) -> bool,
    ) {
        let counts_at = out.at;
        out.put_byte(0);
        let Some(mut covered) = needs.map(|it| it - 1) else { return };
        let Some(first) = self.0.iter().position(|tip| tip.position.length > covered) else {
            return;
        };
        let tips = &self.0[first..self.0.len().min(first + NAMED_TIPS)];
        let (mut end, mut count) = (out.at, 0);
        tips.iter().for_each(|tip| out.put_array(tip.name));
        for length in tips.iter().map(|tip| tip.position.length) {
            let has_more = put(out, [core::mem::replace(&mut covered, length), length]);
            if out.at + ANNEX_BYTES > room {
                break;
            }
            (end, count) = (out.at, count + 1);
            out.bytes[counts_at] = (tips.len() as u8) << 4 | count;
            if !has_more {
                break;
            }
        }
        out.at = end;
    }
}

/// The oldest tips that are not committed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Named {
    count: usize,
    positions: [Position; NAMED_TIPS],
    names: [TipName; NAMED_TIPS],
}

impl Named {
    #[inline(always)]
    pub fn names(&self) -> &[TipName] {
        &self.names[..self.count]
    }

    /// How many of them must be committed for a log of this length. None if all are too few.
    #[inline(always)]
    pub fn level(&self, needs: u64) -> Option<usize> {
        let level = self.positions[..self.count].iter().position(|it| it.length >= needs)?;
        Some(level + 1)
    }

    /// For a cell whose rows have this [level](Self::level) or more.
    #[inline(always)]
    pub fn awaited(&self, level: usize) -> Awaited {
        Awaited { first: self.positions[level - 1], last: self.positions[self.count - 1].length }
    }
}

/// Shows a link cell's payload, whose rows wait for `awaited`.
#[inline(always)]
pub(crate) fn show(
    port: &mut impl port::Port,
    cell: usize,
    payload: &[u8],
    awaited: Option<Awaited>,
) {
    let mut annex = Pen { bytes: &mut [0; 1 + Position::BYTES + MAX_VARINT], at: 0 };
    annex.put_byte(LINK);
    if let Some(Awaited { first, last }) = awaited {
        first.put(&mut annex);
        annex.put(last - first.length);
    }
    port.show_with_annex(cell, payload, annex.written());
}

/// A driver's side. Passes the names of the tips, and returns how many of the instalments that follow are committed.
#[inline(always)]
pub(crate) fn take_head(
    bytes: &mut &[u8],
    commits: impl FnOnce(&[TipName]) -> usize,
) -> Option<usize> {
    let counts = usize::from(bytes.run(COUNTS_BYTES)?[0]);
    let names = bytes.run((counts >> 4) * size_of::<TipName>())?.as_chunks().0;
    Some(if names.is_empty() { 0 } else { commits(names).min(counts & 0xf) })
}

/// How many of these tips the proof in an annex commits, if that has one.
#[inline(never)]
pub(crate) fn commits(mut proof: &[u8], names: &[TipName]) -> usize {
    Proof::take(&mut proof).map_or(0, |it| it.commits(names))
}

/// The tips that a sample names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Awaited {
    first: Position,
    /// The length of the last.
    last: u64,
}

impl Awaited {
    /// From a sample as its writer has left it. None if that is no link cell's, and the inner None if it names no tips.
    #[inline]
    pub fn by(sample: &[u8]) -> Option<Option<Self>> {
        let mut bytes = annex::split(sample).1.strip_prefix(&[LINK])?;
        if bytes.is_empty() {
            return Some(None);
        }
        let first = Position::take(&mut bytes)?;
        let last = first.length.checked_add(bytes.number()?)?;
        bytes.is_empty().then_some(Some(Self { first, last }))
    }
}

/// A medium's knowledge of one instance's commits. Whatever is wrong with it can only delay a value.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gate {
    receipts: [Option<Receipt>; SEATS],
    arrivals: [Arrival; SEATS],
    open: Option<(Position, Proof)>,
}

impl Gate {
    /// On the instance's own segment, takes a sample that a recorder has sent it. Returns whether the gate has moved.
    #[inline]
    pub fn hear_recorder(&mut self, sample: &[u8], arrival: Arrival) -> bool {
        self.hear_receipt(annex::split(sample).1, arrival)
    }

    /// The same for that sample's annex, of which a reader's segment may be sent a copy.
    #[inline]
    pub fn hear_receipt(&mut self, annex: &[u8], arrival: Arrival) -> bool {
        let Some(receipt) = Receipt::take(annex) else { return false };
        if self.receipts[receipt.seat()].replace(receipt) != Some(receipt) {
            self.arrivals[receipt.seat()] = arrival;
        }
        self.move_to(Proof::best(&self.receipts))
    }

    /// The same on a reader's segment, for what the instance's own gate has [announced](Self::announce).
    #[inline]
    pub fn hear_announcement(&mut self, sample: &[u8]) -> bool {
        let mut annex = annex::split(sample).1;
        self.move_to(Position::take(&mut annex).zip(Proof::take(&mut annex)))
    }

    #[inline]
    fn move_to(&mut self, open: Option<(Position, Proof)>) -> bool {
        open.is_some_and(|it| self.open.replace(it).is_none_or(|last| last.0 != it.0))
    }

    /// Whether its proof releases a row of a sample. It clears `awaited` if no later proof could release more.
    #[inline]
    pub fn releases(&self, awaited: &mut Option<Awaited>) -> bool {
        let Some(((position, _), Awaited { first, last })) = self.open.as_ref().zip(*awaited)
        else {
            return false;
        };
        let is_covered = position.covers(first);
        awaited.take_if(|_| if is_covered { position.length >= last } else { *position > first });
        is_covered && position.length <= last
    }

    /// Makes a sample that has only the proof, for the readers' media. Returns its length, which is 0 if there is no proof.
    #[inline]
    pub fn announce(&self, buffer: &mut [u8]) -> usize {
        let Some((position, proof)) = &self.open else { return 0 };
        let mut annex = Pen { bytes: &mut [0; ANNOUNCED_BYTES], at: 0 };
        position.put(&mut annex);
        proof.put(&mut annex);
        annex_alone(buffer, annex.written())
    }

    /// The same for the instance's drivers, who also need to know when each of the two receipts arrived.
    #[inline]
    pub fn show_drivers(&self, buffer: &mut [u8]) -> usize {
        let Some((_, proof)) = &self.open else { return 0 };
        let mut annex = Pen { bytes: &mut [0; ANNOUNCED_BYTES], at: 0 };
        proof.clocks().into_iter().for_each(|(seat, _)| self.arrivals[seat].put(&mut annex));
        proof.put(&mut annex);
        annex_alone(buffer, annex.written())
    }

    /// Gives a sample the annex that its reader takes: its arrival, and the proof if it `is_released`. It has `length` bytes
    /// of `cell`, which is as long as the cell. Returns the new length.
    #[inline]
    pub fn annotate(
        &self,
        (cell, length): (&mut [u8], usize),
        arrival: Arrival,
        is_released: bool,
    ) -> usize {
        let mut annex = Pen { bytes: &mut [0; Arrival::BYTES + Proof::BYTES], at: 0 };
        arrival.put(&mut annex);
        if let Some((_, proof)) = self.open.as_ref().filter(|_| is_released) {
            proof.put(&mut annex);
        }
        annex::replace(cell, length, annex.written())
    }

    /// The same for a sample that has been delivered before, and is released now.
    #[inline]
    pub fn release(&self, cell: &mut [u8], length: usize) -> Option<usize> {
        let arrival = Arrival::take(&mut annex::split(&cell[..length]).1)?;
        Some(self.annotate((cell, length), arrival, true))
    }
}

#[inline]
fn annex_alone(buffer: &mut [u8], annex: &[u8]) -> usize {
    buffer[..port::SEAL_BYTES].fill(0);
    annex::replace(buffer, port::SEAL_BYTES, annex)
}

/// A driver's side of [`Gate::show_drivers`].
pub(crate) fn take_dated_proof(mut annex: &[u8]) -> Option<([Arrival; 2], Proof)> {
    Some(([Arrival::take(&mut annex)?, Arrival::take(&mut annex)?], Proof::take(&mut annex)?))
}
