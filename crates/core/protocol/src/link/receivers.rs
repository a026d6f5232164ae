//! A reader's end of its link cells: one pass over those that have changed.

use super::ages::LinkAges;
use super::{CHECK_BYTES, ExportAt, Incoming, ONLY_STAMPS};
use crate::age::{Arrival, Code, Peer};
use crate::engine::{Ack, Engine, RowDigest, Spare};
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
                    let theirs = payload.number().expect("a sealed cell is whole");
                    if ages.is_news(link, theirs) {
                        ages.hear_clock(link, theirs, arrival, &clock);
                    }
                }
                let lists = (acks.of(&self.acks), mirrors.of(&self.mirrors));
                *is_unread =
                    apply(lists, engine, ages, (payload, annex)).expect("a sealed cell is whole");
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
    (acks, mirrors): (&[(u32, u32)], &[u32]),
    engine: &mut Engine,
    ages: &LinkAges,
    (mut bytes, proof): (&[u8], &[u8]),
) -> Option<bool> {
    let exports = engine.exports_mut().0;
    for &(_, export) in acks {
        let got: Tick = bytes.number()?;
        let limit = got + bytes.number::<Tick>()?;
        let both: Tick = bytes.number()?;
        let (due, spare) = (limit - (both >> Spare::BITS), Spare::from_bits(both));
        let released = got - bytes.number::<Tick>()?;
        exports[export as usize].acknowledged(Ack { got, limit, due, released, spare });
    }
    // The committed runs come first. Only after them does the cell say how many instalments follow.
    let (mut rows_left, mut last_stamp, mut instalments) = (false, 0, None);
    while instalments != Some(0) && !mirrors.is_empty() {
        for &mirror in mirrors {
            rows_left |= take_run(mirror as usize, engine, (ages, &mut last_stamp), &mut bytes)?;
        }
        instalments = Some(match instalments {
            None => gate::take_head(&mut bytes, |names| gate::commits(proof, names))?,
            Some(left) => left - 1,
        });
    }
    Some(rows_left)
}

/// Returns whether there were rows that the mirror had no room for yet.
#[inline(always)]
fn take_run(
    mirror: usize,
    engine: &mut Engine,
    (ages, last_stamp): (&LinkAges, &mut Code),
    bytes: &mut &[u8],
) -> Option<bool> {
    let (first, has_forgotten) = bytes.number().map(|it: Tick| (it >> 1, it & 1 == 1))?;
    let (count, ring) = (*bytes.split_off_first()?, &engine.rings()[mirror]);
    let (width, head) = (ring.width(), ring.head());
    if has_forgotten && first > head {
        engine.note_gap(mirror);
    }
    if count == 0 {
        return Some(false);
    }
    let end = first + if count == ONLY_STAMPS { 0 } else { Tick::from(count) };
    let (mut tick, mut rows_left) = (first, false);
    let new = if (first..end).contains(&head) { head } else { end };
    while tick < new {
        take_row(bytes, width, |_, _| {})?;
        tick += 1;
    }
    if new < end {
        (rows_left, *bytes) = take_new_rows(mirror, engine, head..end, bytes)?;
    } else if width > 0 && first < end {
        bytes.run(CHECK_BYTES)?;
    }
    if width > 0 {
        ages.take_stamps((engine.rings_mut(), mirror), (head, end), last_stamp, bytes)?;
    }
    Some(rows_left)
}

/// Takes the rest of a run, from the mirror's head on, and its check. Returns whether there were rows that it had no room
/// for yet, and the bytes that follow.
#[inline(never)]
fn take_new_rows<'a>(
    mirror: usize,
    engine: &mut Engine,
    ticks: Range<Tick>,
    mut bytes: &'a [u8],
) -> Option<(bool, &'a [u8])> {
    let (width, mut had, mut got) =
        (engine.rings()[mirror].width(), engine.had(mirror), ticks.start);
    // A run from before a restart may build on a row that this boot never had.
    let mut is_usable =
        !is_wide(width) || engine.rings().has_last(mirror) || !is_partial(bytes, width);
    while is_usable
        && got < ticks.end
        && let Some(mut row) = engine.room_for(mirror, got)
    {
        take_row(&mut bytes, width, |column, value| row.set(column, value))?;
        had.add(got, row.as_row().values());
        got += 1;
    }
    let mut whole = had;
    if got < ticks.end {
        bytes =
            pass_rows(&mut whole, engine.rings().rows(mirror).last_row(), got..ticks.end, bytes)?;
    }
    if width > 0 {
        let check = u32::from_le_bytes(bytes.array()?);
        if got > ticks.start {
            // After a restart, the rows that it has had before are judged with the first new one.
            is_usable = whole.end != ticks.end || check == whole.sum as u32;
            match is_usable {
                true => engine.take_rows(mirror, had),
                false => engine.refuse_rows(mirror, ticks.start),
            }
        }
    }
    Some((is_usable && got < ticks.end, bytes))
}

/// Takes into a digest the rows that there was no room for, which follow `last`. Returns the bytes after them.
#[cold]
fn pass_rows<'a>(
    had: &mut RowDigest,
    last: Row,
    ticks: Range<Tick>,
    mut bytes: &'a [u8],
) -> Option<&'a [u8]> {
    let row = &mut [Value::default(); MAX_EXPORT_WIDTH][..last.width()];
    row.iter_mut().zip(last.values()).for_each(|(value, last)| *value = last);
    for tick in ticks {
        take_row(&mut bytes, row.len(), |column, value| row[column] = value)?;
        had.add(tick, row.iter().copied());
    }
    Some(bytes)
}
