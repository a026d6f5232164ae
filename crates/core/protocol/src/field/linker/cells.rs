//! The cells that two hosts' linkers send each other. Both ends are here.
//!
//! | Cell | From | Holds |
//! |---|---|---|
//! | request | the input's host | its clock, and the links that it wants |
//! | values | the output's host | for each link, its controller, and its last ticks, dated on that clock. With no tick, it only offers the link. |
//! | plea | an input's host that gets no new tick | as a request, to the other hosts that want those links |
//! | passed values | such a host | as values, from those that it has heard |
//!
//! A cell names no plan, run or controller. So either end may change its plan without the other.

use super::history::Entry;
use super::{LinkId, Producer};
use crate::age::Code;
use crate::field::Saved;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::{Put, Take};
use port::{MAX_PAYLOAD, SEAL_BYTES};
use xxhash_rust::xxh3::xxh3_64;

/// Raise it with any change to these cells. Areas that differ in it hear nothing of each other.
const FORMAT: u64 = 3;
pub(super) const REQUEST: u8 = 0;
pub(super) const VALUES: u8 = 1;
pub(super) const PLEA: u8 = 2;
pub(super) const PASSED: u8 = 3;

/// Adds `item` to the last cell, or to a new cell that begins with `head`.
pub(super) fn pack(cells: &mut Vec<Vec<u8>>, head: &[u8], item: &[u8]) {
    match cells.last_mut().filter(|it| it.len() + item.len() <= SEAL_BYTES + MAX_PAYLOAD) {
        Some(cell) => cell.extend_from_slice(item),
        None => cells.push([&[0; SEAL_BYTES], head, item].concat()),
    }
}

/// A request or a plea.
pub(super) fn asking<'a>(
    kind: u8,
    clock: Code,
    links: impl Iterator<Item = &'a LinkId>,
) -> Vec<Vec<u8>> {
    let (mut cells, mut head, mut item) = (Vec::new(), Vec::new(), Vec::new());
    for link in links {
        if head.is_empty() {
            head.push(kind);
            head.put(clock);
        }
        item.clear();
        item.put(link.0);
        pack(&mut cells, &head, &item);
    }
    cells
}

pub(super) fn offers<'a>(links: impl Iterator<Item = &'a LinkId>) -> Vec<Vec<u8>> {
    let (mut cells, mut item) = (Vec::new(), Vec::new());
    for &link in links {
        item.clear();
        put_values(link, [].iter(), |_| None, &mut item);
        pack(&mut cells, &[VALUES], &item);
    }
    cells
}

fn seal_of(payload: &[u8]) -> [u8; SEAL_BYTES] {
    (xxh3_64(payload) ^ FORMAT).to_le_bytes()
}

pub(super) fn seal(mut cell: Vec<u8>) -> Vec<u8> {
    let seal = seal_of(&cell[SEAL_BYTES..]);
    cell[..SEAL_BYTES].copy_from_slice(&seal);
    cell
}

pub(super) fn unseal(cell: &[u8]) -> Option<&[u8]> {
    let (seal, payload) = cell.split_first_chunk()?;
    (*seal == seal_of(payload)).then_some(payload)
}

/// For entries whose ticks rise by one. `date` gives a time on the reader's clock.
pub(super) fn put_values<'a>(
    link: LinkId,
    entries: impl ExactSizeIterator<Item = &'a Entry> + DoubleEndedIterator + Clone,
    date: impl Fn(Duration) -> Option<Code>,
    out: &mut Vec<u8>,
) {
    out.put(link.0);
    out.put(entries.len());
    entries.clone().next_back().inspect(|it| out.put(it.producer.0));
    let mut last = 0;
    for (at, &Entry { saved, since, .. }) in entries.enumerate() {
        if at == 0 {
            out.put(saved.tick);
            out.put(saved.tick - since);
        }
        let born = saved.born.and_then(&date).unwrap_or(0);
        out.put(born.wrapping_sub(core::mem::replace(&mut last, born)));
        out.put(saved.bits as i64);
        out.put(u32::from(saved.lag_ms));
    }
}

/// Takes one link's part of a cell.
pub(super) fn take_values(
    bytes: &mut &[u8],
    time_of: impl Fn(Code) -> Option<Duration>,
    mut visit: impl FnMut(LinkId, Entry),
) -> Option<LinkId> {
    let (link, count) = (LinkId(bytes.number()?), bytes.number::<u64>()?);
    if count == 0 {
        return Some(link);
    }
    let producer = Producer(bytes.number()?);
    let (first, mut born) = (bytes.number::<u64>()?, 0i64);
    let mut since = Some(first.checked_sub(bytes.number()?)?);
    for tick in first..first.checked_add(count)? {
        born = born.wrapping_add(bytes.number()?);
        let (bits, lag_ms) =
            (bytes.number::<i64>()? as u64, bytes.number::<u32>()?.try_into().ok()?);
        let saved = Saved { tick, bits, born: time_of(born), lag_ms };
        visit(link, Entry { saved, since: since.take().unwrap_or(tick), producer });
    }
    Some(link)
}
