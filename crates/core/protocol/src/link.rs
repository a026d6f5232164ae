//! The cells between two controllers.
//!
//! ```text
//!   | clock | ack | ack | first, rows, values.., digest, stamps | first, rows, .. | instalments | pongs, if pinged
//!     for the reader's exports            of the writer's exports
//! ```
//!
//! The runs hold committed rows. Each [instalment](crate::gate) has one more run of each export.
//!
//! `first` also tells whether the writer has forgotten rows that the reader asks for. In one history
//! that happens only with an old acknowledgement, and the reader then has those rows.
//!
//! Every run has a reserved share that holds `RESERVED_ROWS` of the longest values. Most values are
//! short, and the room that they leave goes to catching up.

pub(crate) mod ages;

use crate::age::{Arrival, Code, Peer};
use crate::appender::Appender;
use crate::engine::{Ack, Choices, DATED_ROWS, Engine, RowDigest, Spare};
use crate::entry::LogAges;
use crate::gate;
use crate::lists::Lists;
use crate::ring::{Rings, Tick};
use crate::routes::{Guest, Neighbour, Pongs, Routed};
use crate::rows::{is_partial, is_wide, longest_row, put_row, take_row};
use ages::{LinkAges, STAMPS_BYTES};
use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use machine::Value;
use machine::program::MAX_EXPORT_WIDTH;
use port::bytes::{MAX_VARINT, Pen, Put, Take};
use port::cache::warm;
use port::{MAX_PAYLOAD, Port};
use quorum::Proof;
use serde::{Deserialize, Serialize};

const RESERVED_ROWS: usize = 4;
/// The count of a run's rows is one byte. This count stands for no rows, and the stamps of earlier ones.
const ONLY_STAMPS: u8 = u8::MAX;
const MAX_ROWS: Tick = ONLY_STAMPS as Tick - 1;
const USUAL_ACK_BYTES: usize = 8;
/// Of a digest. Rows of another history fail every later check too, each by other bits.
const CHECK_BYTES: usize = size_of::<u32>();
/// A cell with instalments is carried twice. A controller that shows rows in more cells than this is a hub or sends bulk
/// data, and that would cost its machine more than the trigger that it saves. See journal/gate.md.
const MOST_GATED_CELLS: usize = 32;
/// What the runs leave free in a cell, even if it has no instalments.
const LEAST_ENDING: usize = gate::COUNTS_BYTES + port::annex::room(Arrival::BYTES);
const MEMO_BYTES: usize = 32;
pub const ACK_BYTES: usize = 4 * MAX_VARINT;

#[inline]
pub fn reserved_bytes(width: usize) -> usize {
    MAX_VARINT + 1 + RESERVED_ROWS * longest_row(width) + trailer_bytes(width)
}

/// A row without values has no age, and is the same in every history.
#[inline(always)]
fn trailer_bytes(width: usize) -> usize {
    if width == 0 { 0 } else { CHECK_BYTES + STAMPS_BYTES }
}

/// All of one controller's cells to and from other controllers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    pub outgoing: Vec<Outgoing>,
    pub incoming: Vec<Incoming>,
}

/// One export of a buffer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportAt {
    pub buffer: usize,
    pub export: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    pub cell: usize,
    /// The most that the cell may hold.
    pub bytes: usize,
    /// The mirrors that acknowledge here.
    pub acks: Vec<usize>,
    /// Each with the buffer's columns that it carries.
    pub runs: Vec<(ExportAt, Vec<u32>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    pub cell: usize,
    pub acks: Vec<ExportAt>,
    /// The mirrors that are filled from here.
    pub runs: Vec<usize>,
}

/// The outgoing cells, laid out to be gone through in order.
#[derive(Clone, Debug)]
pub struct Senders {
    /// `(cell, the most that it may hold)`.
    cells: Box<[(u32, u32)]>,
    /// For each cell, positions in `Acks::mirrors`.
    acks: Lists<u32>,
    encoded: Acks,
    runs: Lists<Run>,
    /// For each choice, that of its committed rows and that of an instalment.
    memos: Box<[[Memo; 2]]>,
    has_instalments: bool,
    scratch: Box<[u8]>,
}

/// Every mirror's acknowledgement, encoded once a trigger and in the order of the engine's tables.
#[derive(Clone, Debug)]
struct Acks {
    mirrors: Box<[u32]>,
    got: Box<[Tick]>,
    /// Where each starts in `bytes`, and where the last ends.
    bounds: Box<[u32]>,
    bytes: Box<[u8]>,
}

impl Acks {
    fn new(mirrors: Box<[u32]>) -> Self {
        let bytes = vec![0; mirrors.len() * ACK_BYTES].into();
        let got = vec![0; mirrors.len()].into();
        Self { got, bounds: vec![0; mirrors.len() + 1].into(), bytes, mirrors }
    }

    #[inline]
    fn warm(&self) {
        warm(&self.mirrors);
        warm(&self.got);
        warm(&self.bounds);
        warm(&self.bytes[..self.mirrors.len() * USUAL_ACK_BYTES]);
    }

    #[inline]
    fn encode(&mut self, engine: &mut Engine) {
        let mut out = Pen { bytes: &mut self.bytes, at: 0 };
        let places = self.bounds[1..].iter_mut().zip(&mut self.got);
        for (&mirror, (end, shown)) in self.mirrors.iter().zip(places) {
            let Ack { got, limit, due, released, spare } = engine.ack(mirror as usize);
            out.put(got);
            out.put(limit - got);
            out.put((limit - due) << Spare::BITS | spare.bits());
            out.put(got - released);
            (*end, *shown) = (out.at as u32, got);
        }
    }

    #[inline(always)]
    fn copy(&self, position: usize, out: &mut Pen) {
        let (start, end) = (self.bounds[position] as usize, self.bounds[position + 1] as usize);
        let (to, length) = (&mut out.bytes[out.at..], end - start);
        // A copy of a fixed length is two instructions, and the next field overwrites its excess.
        if length <= USUAL_ACK_BYTES {
            to[..USUAL_ACK_BYTES].copy_from_slice(&self.bytes[start..][..USUAL_ACK_BYTES]);
        } else {
            to[..length].copy_from_slice(&self.bytes[start..end]);
        }
        out.at += length;
    }
}

/// A run as it was last encoded. The mirrors of a buffer mostly lack the same rows.
#[derive(Clone, Debug, Default)]
struct Memo {
    /// A row never changes, so the same rows give the same bytes.
    rows: Range<Tick>,
    has_forgotten: bool,
    /// Whether its first row is a wide one that builds on the row before.
    follows: bool,
    /// The check is included.
    length: usize,
    bytes: [u8; MEMO_BYTES],
    /// Room for a longer run, if the rows are wide and have several mirrors.
    long: Box<[u8]>,
}

impl Memo {
    fn new(width: usize, mirrors: usize) -> Self {
        let room = if is_wide(width) && mirrors > 1 {
            (RESERVED_ROWS - 1) * longest_row(width)
        } else {
            0
        };
        Self { long: vec![0; room].into(), ..Self::default() }
    }

    #[inline(always)]
    fn put(&self, out: &mut Pen) {
        match self.length {
            ..=MEMO_BYTES => out.bytes[out.at..][..MEMO_BYTES].copy_from_slice(&self.bytes),
            length => out.bytes[out.at..][..length].copy_from_slice(&self.long[..length]),
        }
        out.at += self.length;
    }

    /// Returns whether it had room for the first `length` of these bytes.
    #[inline(always)]
    fn keep(&mut self, bytes: &[u8], length: usize) -> bool {
        match length {
            ..=MEMO_BYTES => self.bytes.copy_from_slice(&bytes[..MEMO_BYTES]),
            _ if length <= self.long.len() => self.long[..length].copy_from_slice(&bytes[..length]),
            _ => return false,
        }
        self.length = length;
        true
    }
}

#[derive(Clone, Copy, Debug)]
struct Run {
    buffer: u32,
    export: u32,
    /// A position among the engine's choices, and in `Senders::memos`.
    choice: u32,
    /// The reserved bytes of this run and of those after it in the cell.
    reserved: u32,
}

impl Senders {
    pub fn new(links: &[Outgoing], choices: &Choices) -> Self {
        let run = |link: &Outgoing, index: usize| {
            let (at, columns) = &link.runs[index];
            let reserved = link.runs[index..].iter().map(|run| reserved_bytes(run.1.len()));
            Run {
                buffer: at.buffer as u32,
                export: at.export as u32,
                choice: choices.position(at.buffer, columns) as u32,
                reserved: reserved.sum::<usize>() as u32,
            }
        };
        let mirrors = links.iter().flat_map(|link| &link.acks).map(|&mirror| mirror as u32);
        let mirrors = Box::from_iter(BTreeSet::from_iter(mirrors));
        let position = |&mirror: &usize| mirrors.partition_point(|&it| it < mirror as u32) as u32;
        let mut readers = vec![0; choices.len()];
        for (at, columns) in links.iter().flat_map(|link| &link.runs) {
            readers[choices.position(at.buffer, columns)] += 1;
        }
        let memos =
            |(choice, count)| [(); 2].map(|()| Memo::new(choices.columns(choice).len(), count));
        Self {
            cells: links.iter().map(|link| (link.cell as u32, link.bytes as u32)).collect(),
            acks: links.iter().map(|link| link.acks.iter().map(position)).collect(),
            encoded: Acks::new(mirrors),
            runs: links.iter().map(|link| (0..link.runs.len()).map(|it| run(link, it))).collect(),
            memos: readers.into_iter().enumerate().map(memos).collect(),
            has_instalments: links.iter().filter(|it| !it.runs.is_empty()).count()
                <= MOST_GATED_CELLS,
            scratch: vec![0; 2 * MAX_PAYLOAD + gate::HEAD_BYTES + MEMO_BYTES].into(),
        }
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.cells);
        self.acks.warm();
        self.encoded.warm();
        self.runs.warm();
        warm(&self.memos);
        warm(&self.scratch[..2 * MEMO_BYTES]);
    }

    /// Works out the acknowledgements for the next [`Self::show`]. The mirrors forget what their readers are past.
    #[inline]
    pub fn acknowledge(&mut self, engine: &mut Engine) {
        self.encoded.encode(engine);
    }

    /// Call it after the trigger's last log entry.
    pub fn show(
        &mut self,
        engine: &mut Engine,
        log: &Appender,
        ages: &mut LinkAges,
        port: &mut Routed<impl Port>,
    ) {
        for link in 0..self.cells.len() {
            let cell = self.cells[link].0 as usize;
            self.show_link((link, port.pongs(cell)), engine, log, ages, (port, cell));
        }
    }

    /// The same for a guest's cells, while [it stands in](Receivers::stand_in).
    #[cold]
    pub fn show_guest(
        &mut self,
        guest: Guest,
        engine: &mut Engine,
        log: &Appender,
        ages: &mut LinkAges,
        port: &mut impl Port,
    ) {
        for pair in &guest.cells.outgoing {
            let link = self.cells.iter().position(|it| it.0 as usize == pair[0]);
            let link = link.expect("it is a link's");
            ages.renew_clock(link);
            self.show_link((link, None), engine, log, ages, (port, pair[guest.instance as usize]));
        }
    }

    #[inline(always)]
    fn show_link(
        &mut self,
        (link, pongs): (usize, Option<Pongs>),
        engine: &mut Engine,
        log: &Appender,
        ages: &mut LinkAges,
        (port, cell): (&mut impl Port, usize),
    ) {
        let (committed, bytes) = (log.committed(), self.cells[link].1 as usize);
        let mut out = Pen { bytes: &mut self.scratch, at: 0 };
        if let acks @ [_, ..] = &self.acks[link] {
            let got = acks.iter().map(|&ack| self.encoded.got[ack as usize]);
            ages.put_clock(link, got.fold(0, Tick::wrapping_add), &mut out);
        }
        self.acks[link].iter().for_each(|&ack| self.encoded.copy(ack as usize, &mut out));
        let mut runs = Runs {
            runs: &self.runs[link],
            memos: &mut self.memos,
            engine,
            ages,
            link,
            last_stamp: 0,
        };
        let room = bytes - pongs.map_or(0, |it| size_of_val(&it));
        let needs = runs.put(&mut out, room - LEAST_ENDING, None, committed);
        let needs = needs.filter(|_| self.has_instalments);
        let awaited = log.tips.put_instalments((&mut out, room), needs, |out, [from, to]| {
            runs.put(out, out.at + bytes, Some(from), to).is_some()
        });
        pongs.into_iter().flatten().for_each(|pong| out.put_array(pong));
        gate::show(port, cell, out.written(), awaited);
    }
}

/// The runs of one cell, while it is being filled.
struct Runs<'a> {
    runs: &'a [Run],
    memos: &'a mut [[Memo; 2]],
    engine: &'a mut Engine,
    ages: &'a LinkAges,
    link: usize,
    last_stamp: Code,
}

impl Runs<'_> {
    /// Puts a run of each export, before `end`. Their rows need more entries of the log than `from`, and no more than `to`.
    /// Returns the least that a later row needs.
    fn put(&mut self, out: &mut Pen, end: usize, from: Option<u64>, to: u64) -> Option<u64> {
        let (engine, mut next_needs) = (&mut *self.engine, u64::MAX);
        for run in self.runs {
            let [buffer, export, choice] =
                [run.buffer, run.export, run.choice].map(|it| it as usize);
            let (rings, wanted) = (engine.rings(), engine.wanted(buffer, export));
            let first = from.map_or(wanted, |from| rings.committed_end(buffer, from).max(wanted));
            let committed = rings.committed_end(buffer, to);
            let rows = first..committed.max(first);
            if rows.end < rings[buffer].head() {
                next_needs = next_needs.min(rings.label(buffer, rows.end).needs);
            }
            let has_forgotten = from.is_none() && engine.has_forgotten(buffer, export);
            let (memo, start) = (&mut self.memos[choice][usize::from(from.is_some())], out.at);
            let columns = engine.choices().columns(choice);
            let (width, mut shown) = (columns.len(), rows.clone());
            let (own, trailer) = (reserved_bytes(width), trailer_bytes(width));
            let share = (end - start) * own / run.reserved as usize;
            let follows =
                is_wide(width) && (first > wanted || engine.shares_last_row(buffer, export));
            if (&memo.rows, memo.has_forgotten, memo.follows) == (&rows, has_forgotten, follows)
                && memo.length > 0
            {
                memo.put(out);
            } else {
                out.put(first << 1 | Tick::from(has_forgotten));
                shown.end = put_run(
                    out,
                    start + share - trailer,
                    rings,
                    (buffer, columns),
                    rows.clone(),
                    follows,
                );
                // Within its reserved share, a run suits every cell.
                let is_reserved = out.at - start < own - trailer;
                if width > 0 && !shown.is_empty() {
                    out.put_array((engine.exported_sum(choice, shown.end) as u32).to_le_bytes());
                }
                if shown == rows && is_reserved && memo.keep(&out.bytes[start..], out.at - start) {
                    (memo.rows, memo.has_forgotten, memo.follows) = (rows, has_forgotten, follows);
                }
            }
            // A reader that is further on has its rows from another replica or boot.
            if width > 0
                && from.is_none()
                && self.ages.owes_stamps(self.link)
                && shown.end <= committed
            {
                if shown.is_empty() {
                    out.bytes[out.at - 1] = ONLY_STAMPS;
                }
                shown.start = shown.start.min(shown.end - DATED_ROWS);
            }
            if width > 0 && !shown.is_empty() {
                self.ages.put_stamps(
                    self.link,
                    (engine.rings(), buffer, shown),
                    &mut self.last_stamp,
                    (out, start + share),
                );
            }
        }
        (next_needs < u64::MAX).then_some(next_needs)
    }
}

/// Puts as many of `rows` as fit before `end`, and returns the first that did not. The first
/// `follows` a row that the reader has, or else is whole.
#[inline(always)]
fn put_run(
    out: &mut Pen,
    end: usize,
    rings: &Rings,
    (buffer, columns): (usize, &[u32]),
    rows: Range<Tick>,
    follows: bool,
) -> Tick {
    let (count_at, mut count) = (out.at, 0u8);
    out.at += 1;
    for tick in rows.start..rows.end.min(rows.start + MAX_ROWS) {
        if out.at + longest_row(columns.len()) > end {
            break;
        }
        let before = || (tick > rows.start || follows).then(|| rings.row(buffer, tick - 1));
        put_row(out, (columns.len(), |at| columns[at] as usize), rings.row(buffer, tick), before);
        count += 1;
    }
    out.bytes[count_at] = count;
    rows.start + Tick::from(count)
}

/// The incoming cells, laid out to be gone through in order.
#[derive(Clone, Debug)]
pub struct Receivers {
    /// `(cell, whether to sample it even if it has not changed)`.
    cells: Box<[(u32, bool)]>,
    /// `(buffer, export)`.
    acks: Lists<(u32, u32)>,
    mirrors: Lists<u32>,
}

impl Receivers {
    pub fn new(links: &[Incoming]) -> Self {
        let export = |at: &ExportAt| (at.buffer as u32, at.export as u32);
        Self {
            cells: links.iter().map(|link| (link.cell as u32, true)).collect(),
            acks: links.iter().map(|link| link.acks.iter().map(export)).collect(),
            mirrors: links.iter().map(|link| link.runs.iter().map(|&it| it as u32)).collect(),
        }
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.cells);
        self.acks.warm();
        self.mirrors.warm();
    }

    fn link_of(&self, cell: usize) -> usize {
        self.cells.iter().position(|it| it.0 as usize == cell).expect("it is a link's")
    }

    /// Takes a guest's clock, before the trigger's roll call.
    #[cold]
    pub fn hear_guest(
        &self,
        guest: Guest,
        (ages, log): (&mut LinkAges, &mut LogAges),
        clock: impl Fn() -> Duration,
    ) {
        if let Some(link) = self.acknowledging(guest.cells) {
            ages.hear_guest(link, guest.clock, log, clock);
        }
    }

    /// Takes over the clock of a guest that was heard before the start.
    pub fn keep_guest(
        &self,
        (neighbour, guest): (&Neighbour, &Peer),
        ages: &mut LinkAges,
        log: &mut LogAges,
    ) {
        if let Some(link) = self.acknowledging(neighbour) {
            ages.keep_guest(link, *guest, log);
        }
    }

    /// One of the neighbour's cells with acknowledgements, if it reads anything.
    fn acknowledging(&self, neighbour: &Neighbour) -> Option<usize> {
        let mut links = neighbour.incoming.iter().map(|pair| self.link_of(pair[0]));
        links.find(|&link| !self.acks[link].is_empty())
    }

    /// Calls `show` as if the guest had started in its leader's place. The next sample brings the leader's acknowledgements back.
    #[cold]
    pub fn stand_in(
        &mut self,
        guest: Guest,
        (engine, ages): (&mut Engine, &mut LinkAges),
        show: impl FnOnce(&mut Engine, &mut LinkAges),
    ) {
        for pair in &guest.cells.incoming {
            let link = self.link_of(pair[0]);
            self.cells[link].1 = true;
            for &(buffer, export) in &self.acks[link] {
                engine.rewind(buffer as usize, export as usize);
            }
        }
        let link = self.acknowledging(guest.cells);
        link.into_iter().for_each(|link| ages.swap_guest(link));
        show(engine, ages);
        link.into_iter().for_each(|link| ages.swap_guest(link));
    }

    /// Returns whether a cell holds rows that there was no room for yet.
    pub fn sample(
        &mut self,
        engine: &mut Engine,
        ages: &mut LinkAges,
        port: &mut impl Port,
        clock: impl Fn() -> Duration,
    ) -> bool {
        let mut rows_left = false;
        for (link, (cell, unread)) in self.cells.iter_mut().enumerate() {
            if (*unread || port.changed(*cell as usize))
                && let (Some(mut payload), mut annex) = port.sample_with_annex(*cell as usize)
            {
                let (acks, mirrors) = (&self.acks[link], &self.mirrors[link]);
                let (arrival, proof) = (Arrival::take(&mut annex), Proof::take(&mut annex));
                if !acks.is_empty() {
                    let theirs = payload.number().expect("a sealed cell is whole");
                    if ages.is_news(link, theirs) {
                        ages.hear_clock(link, theirs, arrival, &clock);
                    }
                }
                *unread = apply(acks, mirrors, engine, ages, (payload, proof.as_ref()))
                    .expect("a sealed cell is whole");
                rows_left |= *unread;
            }
        }
        rows_left
    }
}

/// Returns whether the cell holds rows that there was no room for yet.
#[inline(always)]
fn apply(
    acks: &[(u32, u32)],
    mirrors: &[u32],
    engine: &mut Engine,
    ages: &LinkAges,
    (mut payload, proof): (&[u8], Option<&Proof>),
) -> Option<bool> {
    let bytes = &mut payload;
    for &(buffer, export) in acks {
        let got: Tick = bytes.number()?;
        let limit = got + bytes.number::<Tick>()?;
        let both: Tick = bytes.number()?;
        let (due, spare) = (limit - (both >> Spare::BITS), Spare::from_bits(both));
        let released = got - bytes.number::<Tick>()?;
        engine.acknowledged(
            buffer as usize,
            export as usize,
            Ack { got, limit, due, released, spare },
        );
    }
    let mut last_stamp = 0;
    let mut rows_left = take_runs(mirrors, engine, (ages, &mut last_stamp), bytes)?;
    for _ in 0..gate::take_head(bytes, proof)? {
        rows_left |= take_runs(mirrors, engine, (ages, &mut last_stamp), bytes)?;
    }
    Some(rows_left)
}

/// Takes a run for each mirror. Returns whether there were rows that it had no room for yet.
fn take_runs(
    mirrors: &[u32],
    engine: &mut Engine,
    (ages, last_stamp): (&LinkAges, &mut Code),
    bytes: &mut &[u8],
) -> Option<bool> {
    let mut rows_left = false;
    for mirror in mirrors.iter().map(|&mirror| mirror as usize) {
        let (first, has_forgotten) = bytes.number().map(|it: Tick| (it >> 1, it & 1 == 1))?;
        let count = bytes.run(1)?[0];
        let end = first + if count == ONLY_STAMPS { 0 } else { Tick::from(count) };
        let (width, has_last) = (engine.rings()[mirror].width(), engine.rings()[mirror].has_last());
        let head = engine.rings()[mirror].head();
        if has_forgotten && first > head {
            engine.note_gap(mirror);
        }
        // A run from before a restart may build on a row that this boot never had.
        let (mut is_usable, mut had, mut untaken) = (true, engine.had(mirror), *bytes);
        for tick in first..end {
            is_usable &= has_last || tick != head || !is_partial(bytes, width);
            match is_usable.then(|| engine.room_for(mirror, tick)).flatten() {
                Some(row) => {
                    take_row(bytes, width, |column, value| row[column] = value)?;
                    had.add(tick, row);
                    untaken = *bytes;
                }
                None => take_row(bytes, width, |_, _| {})?,
            }
        }
        if trailer_bytes(width) > 0 && first < end {
            let (check, got) = (bytes.run(CHECK_BYTES)?, engine.rings()[mirror].head());
            if got > head {
                let mut whole = had;
                if got < end {
                    add_untaken(&mut whole, engine.rings().last_row(mirror), got..end, untaken)?;
                }
                // After a restart, the rows that it has had before are judged with the first new one.
                is_usable &= whole.end != end || check == (whole.sum as u32).to_le_bytes();
                match is_usable {
                    true => engine.take_rows(mirror, had),
                    false => engine.refuse_rows(mirror, head),
                }
            }
        }
        if trailer_bytes(width) > 0 && count > 0 {
            ages.take_stamps((engine.rings_mut(), mirror), (head, end), last_stamp, bytes)?;
        }
        rows_left |= is_usable && (first..end).contains(&engine.rings()[mirror].head());
    }
    Some(rows_left)
}

/// Takes into a digest the rows that there was no room for, which follow `last`.
#[cold]
fn add_untaken(
    had: &mut RowDigest,
    last: &[Value],
    ticks: Range<Tick>,
    mut bytes: &[u8],
) -> Option<()> {
    let row = &mut [Value::default(); MAX_EXPORT_WIDTH][..last.len()];
    row.copy_from_slice(last);
    for tick in ticks {
        take_row(&mut bytes, row.len(), |column, value| row[column] = value)?;
        had.add(tick, row);
    }
    Some(())
}
