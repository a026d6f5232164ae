//! A producer's end of its link cells: one pass over them at each trigger.

use super::ages::LinkAges;
use super::encoding::{Memo, put_rows};
use super::{ACK_BYTES, ONLY_STAMPS, Outgoing, reserved_bytes, trailer_bytes};
use crate::age::{Arrival, Code};
use crate::appender::Appender;
use crate::engine::{Ack, Choice, DATED_ROWS, Engine, Spare};
use crate::gate;
use crate::ring::Tick;
use crate::routes::{Guest, Pongs, Routed};
use crate::rows::is_wide;
use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;
use machine::Span;
use port::bytes::{Pen, Put};
use port::cache::warm;
use port::{MAX_PAYLOAD, Port};

const USUAL_ACK_BYTES: usize = 8;
const USUAL_CELL_BYTES: usize = 128;
/// A cell with instalments is carried twice. A controller that shows rows in more cells than this is a hub or sends bulk
/// data, and that would cost its machine more than the trigger that it saves. See journal/gate.md.
const MOST_GATED_CELLS: usize = 32;
/// What the runs leave free in a cell, even if it has no instalments.
const LEAST_ENDING: usize = gate::COUNTS_BYTES + port::annex::room(Arrival::BYTES);

#[derive(Clone, Debug)]
pub struct Senders {
    links: Box<[Link]>,
    /// Positions in `Acks::mirrors`.
    acks: Box<[u32]>,
    runs: Box<[Run]>,
    encoded: Acks,
    /// For committed rows, and for instalments.
    memos: Box<[[Memo; 2]]>,
    has_instalments: bool,
    scratch: Box<[u8]>,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    cell: u32,
    /// The most that it may hold.
    bytes: u32,
    acks: Span,
    runs: Span,
}

#[derive(Clone, Copy, Debug)]
struct Run {
    choice: Choice,
    /// A position among the engine's exports.
    export: u32,
    /// Its reserved bytes, and those with the bytes of all later runs of the cell.
    reserved: [u32; 2],
    /// A position in `memos`, if its rows are wide and other runs have the same.
    memo: Option<u32>,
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

impl Senders {
    pub fn new(links: &[Outgoing], engine: &Engine) -> Self {
        let mut mirrors = BTreeMap::<_, usize>::new();
        for (at, columns) in links.iter().flat_map(|it| &it.runs).filter(|it| is_wide(it.1.len())) {
            *mirrors.entry((at.buffer, columns)).or_default() += 1;
        }
        let shared = Vec::from_iter(mirrors.into_iter().filter(|it| it.1 > 1).map(|it| it.0));
        let run = |link: &Outgoing, index: usize| {
            let (at, columns) = &link.runs[index];
            let reserved = link.runs[index..].iter().map(|run| reserved_bytes(run.1.len()));
            Run {
                choice: engine.choices().find(at.buffer, columns),
                export: engine.export_place(at.buffer, at.export) as u32,
                reserved: [reserved_bytes(columns.len()), reserved.sum()].map(|it| it as u32),
                memo: shared.binary_search(&(at.buffer, columns)).ok().map(|it| it as u32),
            }
        };
        let mirrors = links.iter().flat_map(|link| &link.acks).map(|&mirror| mirror as u32);
        let mirrors = Box::from_iter(BTreeSet::from_iter(mirrors));
        let position = |&mirror: &usize| mirrors.partition_point(|&it| it < mirror as u32) as u32;
        let (mut acks, mut runs) = (Vec::new(), Vec::new());
        let link = |link: &Outgoing| Link {
            cell: link.cell as u32,
            bytes: link.bytes as u32,
            acks: Span::push(&mut acks, link.acks.iter().map(position)),
            runs: Span::push(&mut runs, (0..link.runs.len()).map(|it| run(link, it))),
        };
        Self {
            links: links.iter().map(link).collect(),
            acks: acks.into(),
            runs: runs.into(),
            encoded: Acks::new(mirrors),
            memos: shared.iter().map(|it| [(); 2].map(|()| Memo::new(it.1.len()))).collect(),
            has_instalments: links.iter().filter(|it| !it.runs.is_empty()).count()
                <= MOST_GATED_CELLS,
            scratch: vec![0; 2 * MAX_PAYLOAD + gate::HEAD_BYTES].into(),
        }
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.links);
        warm(&self.acks);
        warm(&self.runs);
        self.encoded.warm();
        warm(&self.scratch[..USUAL_CELL_BYTES]);
    }

    /// Works out the acknowledgements for the next [`Self::show`]. The mirrors forget what their readers are past.
    #[inline(never)]
    pub fn acknowledge(&mut self, engine: &mut Engine) {
        self.encoded.encode(engine);
    }

    /// Call it after the trigger's last log entry.
    #[inline(never)]
    pub fn show(
        &mut self,
        engine: &Engine,
        log: &Appender,
        ages: &mut LinkAges,
        port: &mut Routed<impl Port>,
    ) {
        for link in 0..self.links.len() {
            let cell = self.links[link].cell as usize;
            let (payload, awaited) = self.fill((link, port.pongs(cell)), engine, log, ages);
            gate::show(port, cell, payload, awaited);
        }
    }

    /// The same for a guest's cells, while [it stands in](super::Receivers::stand_in).
    #[cold]
    pub fn show_guest(
        &mut self,
        guest: Guest,
        engine: &Engine,
        log: &Appender,
        ages: &mut LinkAges,
        port: &mut impl Port,
    ) {
        for pair in &guest.cells.outgoing {
            let link = self.links.iter().position(|it| it.cell as usize == pair[0]);
            let link = link.expect("it is a link's");
            ages.renew_clock(link);
            let (payload, awaited) = self.fill((link, None), engine, log, ages);
            gate::show(port, pair[guest.instance as usize], payload, awaited);
        }
    }

    /// A link's payload, and the tips that its instalments wait for.
    #[inline(never)]
    fn fill(
        &mut self,
        (link, pongs): (usize, Option<Pongs>),
        engine: &Engine,
        log: &Appender,
        ages: &mut LinkAges,
    ) -> (&[u8], Option<gate::Awaited>) {
        let Link { bytes, acks, runs, .. } = self.links[link];
        let (bytes, mut out) = (bytes as usize, Pen { bytes: &mut self.scratch, at: 0 });
        if let acks @ [_, ..] = acks.of(&self.acks) {
            let got = acks.iter().map(|&ack| self.encoded.got[ack as usize]);
            ages.put_clock(link, got.fold(0, Tick::wrapping_add), &mut out);
            acks.iter().for_each(|&ack| self.encoded.copy(ack as usize, &mut out));
        }
        let (runs, memos) = (runs.of(&self.runs), &mut self.memos);
        let mut runs = Runs { runs, memos, engine, ages, link, last_stamp: 0 };
        let room = bytes - pongs.map_or(0, |it| size_of_val(&it));
        let needs = runs.put(&mut out, room - LEAST_ENDING, None, log.committed());
        let needs = needs.filter(|_| self.has_instalments);
        let awaited = log.tips.put_instalments((&mut out, room), needs, |out, [from, to]| {
            runs.put(out, out.at + bytes, Some(from), to).is_some()
        });
        if let Some([home, standby]) = pongs {
            core::hint::cold_path();
            out.put_array(home);
            out.put_array(standby);
        }
        (&out.bytes[..out.at], awaited)
    }
}

/// The runs of one cell, while it is being filled.
struct Runs<'a> {
    runs: &'a [Run],
    memos: &'a mut [[Memo; 2]],
    engine: &'a Engine,
    ages: &'a LinkAges,
    link: usize,
    last_stamp: Code,
}

impl Runs<'_> {
    /// Puts a run of each export, before `end`. Their rows need more entries of the log than `from`, and no more than `to`.
    /// Returns the least that a later row needs.
    #[inline(never)]
    fn put(&mut self, out: &mut Pen, end: usize, from: Option<u64>, to: u64) -> Option<u64> {
        let (mut next_needs, engine) = (u64::MAX, self.engine);
        for Run { choice, export, reserved: [own, all], memo } in self.runs {
            let (rows, export) =
                (engine.rings().rows(choice.buffer as usize), &engine.exports()[*export as usize]);
            let (wanted, committed) = (export.wanted(&rows), rows.committed_end(to));
            let first = from.map_or(wanted, |from| rows.committed_end(from).max(wanted));
            if committed.max(first) < rows.head() {
                next_needs = next_needs.min(rows.label(committed.max(first)).needs);
            }
            let start = out.at;
            out.put(first << 1 | Tick::from(from.is_none() && export.has_forgotten(&rows)));
            let count_at = out.at;
            out.put_byte(0);
            let owes_stamps =
                choice.width() > 0 && from.is_none() && self.ages.owes_stamps(self.link);
            if first >= committed && !owes_stamps {
                continue;
            }
            let (width, end) =
                (choice.width(), start + ((end - start) as u32 * own / all) as usize);
            let follows = first > wanted || export.shares_last_row(&rows);
            let (source, last) =
                ((rows, engine.choices().columns(choice)), end - trailer_bytes(width));
            let mut shown = match memo {
                Some(memo) => {
                    let memo = &mut self.memos[*memo as usize][usize::from(from.is_some())];
                    memo.put_rows(out, last, source, first..committed, follows)
                }
                None => put_rows(out, last, source, first..committed, follows),
            };
            out.bytes[count_at] = shown.end.wrapping_sub(first) as u8;
            if width == 0 {
                continue;
            }
            if !shown.is_empty() {
                out.put_array((choice.sum(rows, shown.end) as u32).to_le_bytes());
            }
            // A reader that is further on has its rows from another replica or boot.
            if owes_stamps && shown.end <= committed {
                core::hint::cold_path();
                if shown.is_empty() {
                    out.bytes[count_at] = ONLY_STAMPS;
                }
                shown.start = shown.start.min(shown.end - DATED_ROWS);
            }
            if !shown.is_empty() {
                self.ages.put_stamps(self.link, (rows, shown), &mut self.last_stamp, (out, end));
            }
        }
        (next_needs < u64::MAX).then_some(next_needs)
    }
}
