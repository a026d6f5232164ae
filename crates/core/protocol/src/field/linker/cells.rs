//! The cells that two hosts' linkers send each other. Both ends are here.
//!
//! | Cell | From | Holds |
//! |---|---|---|
//! | request | the input's host | its clock, and the links that it wants |
//! | values | the output's host | for each link, its controller, and its last ticks, dated on that clock. With no tick, it only offers the link. |
//! | plea | an input's host that gets no new tick | as a request, to the other hosts that want those links |
//! | passed values | such a host | as values, from those that it has heard |
//! | ended | the output's host | the requested links that a change has taken from it |
//!
//! A cell names no plan, run or controller. So either end may change its plan without the other.

use super::history::Entry;
use super::{LinkId, Producer, REQUEST_PERIOD};
use crate::age::Code;
use crate::field::Saved;
use crate::field::cells::LINK_TICKS;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::{Put, Take};
use port::{MAX_PAYLOAD, SEAL_BYTES};
use xxhash_rust::xxh3::xxh3_64;

/// Raise it with any change to these cells. Areas that differ in it hear nothing of each other.
const FORMAT: u64 = 4;
pub(super) const REQUEST: u8 = 0;
pub(super) const VALUES: u8 = 1;
pub(super) const PLEA: u8 = 2;
pub(super) const PASSED: u8 = 3;
pub(super) const ENDED: u8 = 4;
/// In place of a link's dates, if the link before it in its cell has the same.
const SAME_DATES: u8 = 0;

/// What plans allow for a cell's head and one set of dates.
pub const DATES_BYTES: usize = 32 + 3 * LINK_TICKS;
/// For each link and each host that is asked for it.
pub const REQUEST_BYTES_PER_SECOND: usize = 10 * (1_000 / REQUEST_PERIOD.as_millis() as usize);

/// What plans allow for one link at each tick. A number may change at every tick, and any other value twice a second.
pub const fn most_bytes_of_values(is_number: bool) -> usize {
    14 + if is_number { 11 * LINK_TICKS } else { 4 }
}

fn last_with_room(cells: &mut [Vec<u8>], bytes: usize) -> Option<&mut Vec<u8>> {
    cells.last_mut().filter(|it| it.len() + bytes <= SEAL_BYTES + MAX_PAYLOAD)
}

/// Adds `item` to the last cell, or to a new cell that begins with `head`.
pub(super) fn pack(cells: &mut Vec<Vec<u8>>, head: &[u8], item: &[u8]) {
    match last_with_room(cells, item.len()) {
        Some(cell) => cell.extend_from_slice(item),
        None => cells.push([&[0; SEAL_BYTES], head, item].concat()),
    }
}

/// A request, a plea, or word of ended links.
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
        put_dates([].iter(), |_| None, &mut item);
        put_values(link, [].iter(), &mut item);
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

/// What links with the same producer, ticks and times have in common. For entries whose ticks rise by one. `date`
/// gives a time on the reader's clock.
pub(super) fn put_dates<'a>(
    entries: impl ExactSizeIterator<Item = &'a Entry> + DoubleEndedIterator + Clone,
    date: impl Fn(Duration) -> Option<Code>,
    out: &mut Vec<u8>,
) {
    out.put(entries.len() + 1);
    entries.clone().next_back().inspect(|it| out.put(it.producer.0));
    entries.clone().next().inspect(|it| out.put(it.saved.tick));
    let mut last = 0;
    for Entry { saved, .. } in entries {
        let born = saved.born.and_then(&date).unwrap_or(0);
        out.put(born.wrapping_sub(core::mem::replace(&mut last, born)));
        out.put(u32::from(saved.lag_ms));
    }
}

/// A link's own part, for the same entries: each run of one value.
pub(super) fn put_values<'a>(
    link: LinkId,
    entries: impl Iterator<Item = &'a Entry>,
    out: &mut Vec<u8>,
) {
    out.put_array(link.0.to_le_bytes());
    let mut entries = entries.peekable();
    entries.peek().inspect(|it| out.put(it.saved.tick - it.since));
    while let Some(&Entry { saved: Saved { bits, .. }, .. }) = entries.next() {
        out.put(core::iter::from_fn(|| entries.next_if(|it| it.saved.bits == bits)).count());
        out.put(bits as i64);
    }
}

/// Packs links' own parts that have the same `dates`. Each cell has those once.
pub(super) fn pack_values(
    cells: &mut Vec<Vec<u8>>,
    (kind, dates): (u8, &[u8]),
    parts: impl Iterator<Item = Vec<u8>>,
) {
    for (at, part) in parts.enumerate() {
        let has_room = at > 0 && last_with_room(cells, 1 + part.len()).is_some();
        pack(cells, &[kind], &[if has_room { &[SAME_DATES] } else { dates }, &part].concat());
    }
}

/// The dates of the link that was last taken from a cell.
#[derive(Default)]
pub(super) struct Dates(Vec<Entry>);

/// Takes one link's part of a cell.
pub(super) fn take_values(
    (bytes, Dates(dates)): (&mut &[u8], &mut Dates),
    time_of: impl Fn(Code) -> Option<Duration>,
    mut visit: impl FnMut(LinkId, Entry),
) -> Option<LinkId> {
    if let Some(count) = bytes.number::<u64>()?.checked_sub(1) {
        dates.clear();
        let (producer, first) =
            if count > 0 { (bytes.number()?, bytes.number()?) } else { (0, 0u64) };
        let mut born = 0i64;
        for tick in first..first.checked_add(count)? {
            born = born.wrapping_add(bytes.number()?);
            let lag_ms = bytes.number::<u32>()?.try_into().ok()?;
            let saved = Saved { tick, bits: 0, born: time_of(born), lag_ms };
            dates.push(Entry { saved, since: tick, producer: Producer(producer) });
        }
    }
    let link = LinkId(u64::from_le_bytes(bytes.array()?));
    let Some(first) = dates.first() else { return Some(link) };
    let (mut since, mut rest) = (Some(first.since.checked_sub(bytes.number()?)?), &dates[..]);
    while !rest.is_empty() {
        let (run, later) = rest.split_at_checked(bytes.number::<usize>()?.checked_add(1)?)?;
        let bits = bytes.number::<i64>()? as u64;
        for &Entry { saved, producer, .. } in run {
            let since = since.take().unwrap_or(saved.tick);
            visit(link, Entry { saved: Saved { bits, ..saved }, since, producer });
        }
        rest = later;
    }
    Some(link)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn entries(first: u64, values: &[u64]) -> Vec<Entry> {
        let entry = |(tick, &bits): (u64, &u64)| {
            let born = Some(Duration::from_millis(1_000_000 + 20 * tick));
            let since = if tick == first { first / 2 } else { tick };
            Entry {
                saved: Saved { tick, bits, born, lag_ms: 40 },
                since,
                producer: Producer(u64::MAX),
            }
        };
        (first..).zip(values).map(entry).collect()
    }

    fn packed(links: &[Vec<Entry>]) -> Vec<Vec<u8>> {
        let (mut cells, mut dates) = (Vec::new(), Vec::new());
        put_dates(links[0].iter(), |it| Some(it.as_millis() as Code), &mut dates);
        let part = |(entries, link): (&Vec<Entry>, u64)| {
            let mut part = Vec::new();
            put_values(LinkId(link), entries.iter(), &mut part);
            part
        };
        pack_values(&mut cells, (VALUES, &dates), links.iter().zip(0..).map(part));
        cells
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn each_cell_gives_its_links_back_by_itself(
            all in prop::collection::vec(prop::collection::vec(prop_oneof![0..2u64, any::<u64>()], LINK_TICKS), 1..40),
            (first, count) in (0..1u64 << 40, 1..=LINK_TICKS),
        ) {
            let links = Vec::from_iter(all.iter().map(|it| entries(first, &it[..count])));
            let mut taken = alloc::vec![Vec::new(); links.len()];
            for cell in packed(&links) {
                prop_assert!(cell.len() <= SEAL_BYTES + MAX_PAYLOAD);
                let (mut bytes, mut dates) = (&cell[SEAL_BYTES + 1..], Dates::default());
                while !bytes.is_empty() {
                    let time_of = |it| Some(Duration::from_millis(it as u64));
                    let visit = |link: LinkId, entry| taken[link.0 as usize].push(entry);
                    take_values((&mut bytes, &mut dates), time_of, visit).unwrap();
                }
            }
            prop_assert_eq!(taken, links);
        }
    }

    #[test]
    fn the_sizes_that_plans_count_on_hold() {
        let train = Vec::from_iter((0..LINK_TICKS as u64).map(|it| u64::from(it > 9)));
        let numbers = Vec::from_iter((0..LINK_TICKS as u64).map(|it| it << 58));
        for (values, is_number) in [(train, false), (numbers, true)] {
            let cells = packed(&alloc::vec![entries(1 << 30, &values); 300]);
            let own: usize = cells.iter().map(|it| it.len().saturating_sub(DATES_BYTES)).sum();
            assert!(own <= 300 * most_bytes_of_values(is_number), "{own}");
        }
    }
}
