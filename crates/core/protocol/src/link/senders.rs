//! A producer's end of its link cells: one pass over them at each trigger.

use super::ages::{Dating, LinkAges, StampBytes};
use super::format::{AckBytes, Ending, Head, Mark, code_bytes};
use super::{Outgoing, reserved_bytes};
use crate::age::Arrival;
use crate::appender::Appender;
use crate::engine::{Choice, DATED_ROWS, Engine};
use crate::gate::{self, Named};
use crate::ring::Tick;
use crate::routes::{Guest, Pongs, Routed};
use crate::rows::{is_wide, put_row};
use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use machine::Span;
use port::Port;
use port::bytes::{Put, Sheet};
use port::cache::warm;

/// What the runs leave free in a cell.
const LEAST_ENDING: usize = Ending::BYTES + port::annex::room(Arrival::BYTES);
/// What the rows of a run leave free for its stamps.
const LEAST_STAMPS: usize = 5 * size_of::<StampBytes>();

#[derive(Clone, Debug)]
pub struct Senders {
    links: Box<[Link]>,
    /// Positions in `mirrors`.
    acks: Box<[u32]>,
    runs: Box<[Run]>,
    mirrors: Box<[Mirror]>,
    is_gated: bool,
    cell: Box<Sheet>,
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
    /// Its share of the room that it and all later runs of the cell have, in 65,536ths.
    share: u32,
}

/// With its acknowledgement, which is encoded once a trigger.
#[derive(Clone, Copy, Debug, Default)]
struct Mirror {
    buffer: usize,
    got: Tick,
    ack: AckBytes,
}

impl Senders {
    pub fn new(links: &[Outgoing], engine: &Engine) -> Self {
        let run = |link: &Outgoing, index: usize| {
            let (at, columns) = &link.runs[index];
            let reserved = link.runs[index..].iter().map(|run| reserved_bytes(run.1.len()));
            Run {
                choice: engine.choices().find(at.buffer, columns),
                export: engine.export_place(at.buffer, at.export) as u32,
                share: ((reserved_bytes(columns.len()) << 16) / reserved.sum::<usize>()) as u32,
            }
        };
        let mirrors = BTreeSet::from_iter(links.iter().flat_map(|link| &link.acks));
        let mirrors = mirrors.into_iter().map(|&buffer| Mirror { buffer, ..Mirror::default() });
        let mirrors = Box::from_iter(mirrors);
        let position = |&mirror: &usize| mirrors.partition_point(|it| it.buffer < mirror) as u32;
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
            mirrors,
            is_gated: links.iter().filter(|it| !it.runs.is_empty()).count() <= (crate::knobs::MOST_GATED_CELLS.get() as usize),
            cell: Box::default(),
        }
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.links);
        warm(&self.acks);
        warm(&self.runs);
        warm(&self.mirrors);
        self.cell.warm();
    }

    /// Works out the acknowledgements for the next [`Self::show`]. The mirrors forget what their readers are past.
    #[inline(never)]
    pub fn acknowledge(&mut self, engine: &mut Engine) {
        for mirror in &mut self.mirrors {
            let ack = engine.ack(mirror.buffer);
            (mirror.got, mirror.ack) = (ack.got, ack.to_bytes());
        }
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
        let tips = self.tips(log);
        for link in 0..self.links.len() {
            let cell = self.links[link].cell as usize;
            let (payload, awaited) =
                self.fill((link, port.pongs(cell)), engine, (log.committed(), &tips), ages);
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
            let (payload, awaited) =
                self.fill((link, None), engine, (log.committed(), &self.tips(log)), ages);
            gate::show(port, pair[guest.instance as usize], payload, awaited);
        }
    }

    /// A link's payload, and the tips that its rows wait for.
    #[inline(never)]
    fn fill(
        &mut self,
        (link, pongs): (usize, Option<Pongs>),
        engine: &Engine,
        (committed, tips): (u64, &Named),
        ages: &mut LinkAges,
    ) -> (&[u8], Option<gate::Awaited>) {
        let (Link { bytes, acks, runs, .. }, out) = (self.links[link], &mut *self.cell);
        let (mut ending, mut awaited) = (Ending { pongs, ..Ending::default() }, None);
        out.at = 0;
        if !acks.is_empty() {
            let (mut got, mut last): (Tick, _) = (0, None);
            out.put_array(code_bytes(0));
            for mirror in acks.of(&self.acks).iter().map(|&it| &self.mirrors[it as usize]) {
                if last.replace(&mirror.ack) == Some(&mirror.ack) {
                    out.field::<1>(out.at.wrapping_sub(size_of::<AckBytes>()))[0] += 1;
                } else {
                    out.put_array(mirror.ack);
                }
                got = got.wrapping_add(mirror.got);
            }
            *out.field(0) = code_bytes(ages.clock(link, got));
        }
        if !runs.is_empty() {
            let end = (bytes as usize)
                .saturating_sub(LEAST_ENDING + pongs.map_or(0, |it| size_of_val(&it)));
            let (dating, owes_stamps) = (ages.dating(link), ages.owes_stamps(link));
            let mut cell = Cell {
                engine,
                committed,
                tips,
                dating,
                owes_stamps,
                level: usize::MAX,
                is_dated: false,
            };
            for run in runs.of(&self.runs) {
                let share = end.saturating_sub(out.at).wrapping_mul(run.share as usize) >> 16;
                cell.put_run(run, out.at.wrapping_add(share), out);
            }
            if cell.is_dated {
                ending.echo = cell.dating.map(|it| it.echo);
                ending.redates = owes_stamps || ages.has_late_stamps();
            }
            if cell.level < usize::MAX
                && out.at + size_of_val(tips.names()) + gate::PROOF_BYTES <= end
            {
                (ending.names, awaited) = (tips.names(), Some(tips.awaited(cell.level)));
            }
        }
        ending.put(out);
        (out.written(), awaited)
    }

    #[inline(always)]
    fn tips(&self, log: &Appender) -> Named {
        if self.is_gated { log.tips.named() } else { Named::default() }
    }
}

/// A cell while its runs are being written.
struct Cell<'a> {
    engine: &'a Engine,
    committed: u64,
    tips: &'a Named,
    dating: Option<Dating<'a>>,
    owes_stamps: bool,
    /// The least [level](Named::level) of any row that waits.
    level: usize,
    is_dated: bool,
}

impl Cell<'_> {
    /// Puts as many rows as fit before `end`.
    #[inline(always)]
    fn put_run(&mut self, Run { choice, export, .. }: &Run, end: usize, out: &mut Sheet) {
        const MARK: usize = size_of::<Mark>();
        let (choices, rows) =
            (self.engine.choices(), self.engine.rings().rows(choice.buffer as usize));
        let export = &self.engine.exports()[*export as usize];
        let (first, has_values) = (export.wanted(&rows), choice.width() > 0);
        let (committed, head_at) = (rows.committed_end(self.committed), out.at);
        out.put_array([0; Head::BYTES]);

        // A row without values has no age, and is the same in every history.
        let mut kept = if has_values { LEAST_STAMPS + MARK } else { 0 };
        let (mut tick, waiting) = (first, committed.max(first));
        let last =
            committed.max(rows.head()).min(waiting.wrapping_add(Head::MOST_MARKS as Tick - 1));
        while tick < last.min(first.wrapping_add(Head::MOST_ROWS as Tick)) {
            let (start, waits) = (out.at, tick >= waiting);
            if waits {
                if self.tips.level(rows.needs(tick)).is_none() {
                    break;
                }
                kept = kept.wrapping_add(MARK);
            }
            if tick == first && is_wide(choice.width()) && !export.shares_last_row(&rows) {
                put_whole_row(self.engine, choice, tick, out);
            } else if has_values {
                let row = choices.encoded(choice, tick);
                out.put_front(row, 1 + usize::from(row[0]));
            }
            if kept > 0 && out.at.wrapping_add(kept) > end {
                out.at = start;
                break;
            }
            tick = tick.wrapping_add(1);
        }

        let marked = first.max(waiting.min(tick).wrapping_sub(has_values.into()))..tick;
        for row in marked.clone() {
            let mut level = 0;
            if row >= waiting {
                level = self.tips.level(rows.needs(row)).unwrap_or(u8::MAX.into());
                self.level = self.level.min(level);
            }
            out.put_byte(level as u8);
            out.put_array(
                (self.engine.exported_sum(choice, row.wrapping_add(1)) as u32).to_le_bytes(),
            );
        }

        let mut dated = 0;
        if let Some(dating) = self.dating.as_ref().filter(|_| has_values) {
            // A reader that is further on has its rows from another replica or boot.
            let from = match self.owes_stamps && first <= committed {
                true => first.min(committed.min(tick).wrapping_sub(DATED_ROWS)),
                false => first,
            };
            let room = end.saturating_sub(out.at) / size_of::<StampBytes>();
            dated = (tick.wrapping_sub(from) as usize).min(room).min(Head::MOST_DATED);
            for row in tick.wrapping_sub(dated as Tick)..tick {
                out.put_array(dating.bytes(rows.any_label(row)));
            }
            self.is_dated |= dated > 0;
        }
        let [count, marks] = [first, marked.start].map(|it| tick.wrapping_sub(it) as usize);
        let has_forgotten = export.has_forgotten(&rows);
        *out.field(head_at) = Head { first, rows: count, marks, dated, has_forgotten }.to_bytes();
    }
}

/// For a mirror that may lack the row before.
#[cold]
#[inline(never)]
fn put_whole_row(engine: &Engine, choice: &Choice, tick: Tick, out: &mut Sheet) {
    let (start, columns) = (out.at, engine.choices().columns(choice));
    out.put_byte(0);
    let row = engine.rings().row(choice.buffer as usize, tick);
    put_row(out, (columns.len(), |at| columns[at] as usize), row, || None);
    *out.field(start) = [(out.at - start - 1) as u8];
}
