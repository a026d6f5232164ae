//! A reader's end of its link cells: one pass over those that have changed.

use super::ages::{Greeting, LinkAges, StampBytes};
use super::format::{AckBytes, Ending, Head, Mark};
use super::{ExportAt, Incoming};
use crate::age::{Arrival, Peer};
use crate::engine::{Ack, Engine, RowDigest};
use crate::entry::LogAges;
use crate::gate;
use crate::ring::Tick;
use crate::routes::{Guest, Neighbour};
use crate::rows::{is_partial, is_wide, take_row};
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use machine::program::MAX_EXPORT_WIDTH;
use machine::{Row, Span, Value};
use port::Port;
use port::bytes::Take;
use port::cache::warm;

#[derive(Clone, Debug)]
pub struct Receivers {
    links: Box<[Link]>,
    /// Each acknowledgement's buffer, and its position among the engine's exports.
    acks: Box<[(u32, u32)]>,
    mirrors: Box<[u32]>,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    cell: u32,
    acks: Span,
    mirrors: Span,
    /// Whether to sample it even if it has not changed.
    is_unread: bool,
}

impl Receivers {
    pub fn new(links: &[Incoming], engine: &Engine) -> Self {
        let ack =
            |at: &ExportAt| (at.buffer as u32, engine.export_place(at.buffer, at.export) as u32);
        let (mut acks, mut mirrors) = (Vec::new(), Vec::new());
        let link = |link: &Incoming| Link {
            cell: link.cell as u32,
            acks: Span::push(&mut acks, link.acks.iter().map(ack)),
            mirrors: Span::push(&mut mirrors, link.runs.iter().map(|&it| it as u32)),
            is_unread: true,
        };
        Self { links: links.iter().map(link).collect(), acks: acks.into(), mirrors: mirrors.into() }
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.links);
        warm(&self.acks);
        warm(&self.mirrors);
    }

    fn link_of(&self, cell: usize) -> usize {
        self.links.iter().position(|it| it.cell as usize == cell).expect("it is a link's")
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
        links.find(|&link| !self.links[link].acks.is_empty())
    }

    /// Calls `show` as if the guest had started in its leader's place. The next sample brings the leader's acknowledgements back.
    #[cold]
    pub fn stand_in(
        &mut self,
        guest: Guest,
        (engine, ages): (&mut Engine, &mut LinkAges),
        show: impl FnOnce(&Engine, &mut LinkAges),
    ) {
        let (exports, rings) = engine.exports_mut();
        for pair in &guest.cells.incoming {
            let link = &mut self.links[self.link_of(pair[0])];
            link.is_unread = true;
            for &(buffer, export) in link.acks.of(&self.acks) {
                exports[export as usize].rewind(&rings[buffer as usize]);
            }
        }
        let link = self.acknowledging(guest.cells);
        link.into_iter().for_each(|link| ages.swap_guest(link));
        show(engine, ages);
        link.into_iter().for_each(|link| ages.swap_guest(link));
    }

    /// Returns whether a cell holds rows that there was no room for yet.
    #[inline(never)]
    pub fn sample(
        &mut self,
        engine: &mut Engine,
        ages: &mut LinkAges,
        port: &mut impl Port,
        clock: impl Fn() -> Duration,
    ) -> bool {
        let mut rows_left = false;
        for (link, Link { cell, acks, mirrors, is_unread }) in self.links.iter_mut().enumerate() {
            if (*is_unread || port.changed(*cell as usize))
                && let (Some(mut payload), mut annex) = port.sample_with_annex(*cell as usize)
            {
                let arrival = Arrival::take(&mut annex);
                if !acks.is_empty() {
                    let theirs = Greeting::from_bytes(payload.array().expect("a sealed cell is whole"));
                    if ages.is_news(link, theirs.clock) {
                        ages.hear_clock(link, theirs, arrival, &clock);
                    }
                }
                let lists = (acks.of(&self.acks), mirrors.of(&self.mirrors));
                *is_unread =
                    apply(lists, engine, (ages, link), (payload, annex)).expect("a sealed cell is whole");
                rows_left |= *is_unread;
            }
        }
        engine.gather_acks();
        rows_left
    }
}

/// Returns whether the cell holds rows that there was no room for yet.
#[inline(never)]
fn apply(
    (mut acks, mirrors): (&[(u32, u32)], &[u32]),
    engine: &mut Engine,
    ages: (&LinkAges, usize),
    (mut bytes, proof): (&[u8], &[u8]),
) -> Option<bool> {
    let exports = engine.exports_mut().0;
    while !acks.is_empty() {
        let ack: AckBytes = bytes.array()?;
        for &(_, export) in acks.split_off(..=usize::from(ack[0]))? {
            exports[export as usize].acknowledged(Ack::from_bytes(ack));
        }
    }
    let (ending, mut rows_left) = (Ending::of(bytes)?, false);
    let level = if ending.names.is_empty() { 0 } else { gate::commits(proof, ending.names) };
    for &mirror in mirrors {
        rows_left |= take_run(mirror as usize, engine, (ages, &ending, level), &mut bytes)?;
    }
    Some(rows_left)
}

/// So many of the cell's tips are committed as `level` says. Returns whether there were rows that the mirror had no room for yet.
#[inline(always)]
fn take_run(
    mirror: usize,
    engine: &mut Engine,
    ((ages, link), ending, level): ((&LinkAges, usize), &Ending, usize),
    bytes: &mut &[u8],
) -> Option<bool> {
    let Head { first, rows, marks, dated, has_forgotten } = Head::from_bytes(bytes.array()?);
    let (ring, end) = (&engine.rings()[mirror], first + rows as Tick);
    let (width, head, mut new_rows) = (ring.width(), ring.head(), *bytes);
    if has_forgotten && first > head {
        engine.note_gap(mirror);
    }
    for tick in (first..end).take_while(|_| width > 0) {
        if tick == head {
            new_rows = *bytes;
        }
        bytes.run(1 + usize::from(*bytes.first()?))?;
    }
    let marks: &[Mark] = bytes.run(marks * size_of::<Mark>())?.as_chunks().0;
    let stamps: &[StampBytes] = bytes.run(dated * size_of::<StampBytes>())?.as_chunks().0;

    let open = marks.iter().take_while(|it| usize::from(it[0]) <= level).count();
    let (usable, mut rows_left) = (end.wrapping_sub(marks[open..].len() as Tick), false);
    if first <= head && head < usable {
        let check = marks[..open].last().map(|&[_, check @ ..]| u32::from_le_bytes(check));
        rows_left = take_new_rows(mirror, engine, head..usable, (new_rows, check))?;
    }

    let (rings, first_dated) = (engine.rings_mut(), end.wrapping_sub(dated as Tick));
    let from = if ending.redates { first_dated } else { first_dated.max(head) };
    for tick in from..end.min(rings[mirror].head()) {
        let bytes = *stamps.get(tick.wrapping_sub(first_dated) as usize)?;
        let (stamps, youngest) = ages.read(link, ending.echo?, bytes);
        match tick >= head {
            true => rings.restamp(mirror, tick, stamps, youngest),
            false => rings.stamp_late(mirror, tick, stamps),
        }
    }
    Some(rows_left)
}

/// Takes the rows of these ticks, which begin at the mirror's head. Returns whether there were any that it had no room for yet.
#[inline(always)]
fn take_new_rows(
    mirror: usize,
    engine: &mut Engine,
    ticks: Range<Tick>,
    (mut bytes, check): (&[u8], Option<u32>),
) -> Option<bool> {
    let (width, mut had, mut got) =
        (engine.rings()[mirror].width(), engine.had(mirror), ticks.start);
    // A run from before a restart may build on a row that this boot never had.
    if is_wide(width) && !engine.rings().has_last(mirror) && is_partial(bytes.get(1..)?, width) {
        return Some(false);
    }
    while got < ticks.end
        && let Some(mut row) = engine.room_for(mirror, got)
    {
        bytes.run(usize::from(width > 0))?;
        take_row(&mut bytes, width, |column, value| row.set(column, value))?;
        had.add(got, row.as_row().values());
        got += 1;
    }
    if width > 0 && got > ticks.start {
        let mut whole = had;
        if got < ticks.end {
            pass_rows(&mut whole, engine.rings().rows(mirror).last_row(), got..ticks.end, bytes)?;
        }
        // After a restart, the rows that it has had before are judged with the first new one.
        if whole.end == ticks.end && check? != whole.sum as u32 {
            engine.refuse_rows(mirror, ticks.start);
            return Some(false);
        }
        engine.take_rows(mirror, had);
    }
    Some(got < ticks.end)
}

/// Takes into a digest the rows that there was no room for, which follow `last`.
#[cold]
#[inline(never)]
fn pass_rows(had: &mut RowDigest, last: Row, ticks: Range<Tick>, mut bytes: &[u8]) -> Option<()> {
    let row = &mut [Value::default(); MAX_EXPORT_WIDTH][..last.width()];
    row.iter_mut().zip(last.values()).for_each(|(value, last)| *value = last);
    for tick in ticks {
        bytes.run(1)?;
        take_row(&mut bytes, row.len(), |column, value| row[column] = value)?;
        had.add(tick, row.iter().copied());
    }
    Some(())
}
