//! Replays all logs together from their snapshots, with the controllers' own engines.
//!
//! It confirms what counts cannot: each mirror has had the rows that its producer makes, and each
//! logged output and row is what its stage makes of them. By induction along the links, all that the
//! logs hold then follows from the inputs in them.

use super::graph::Graph;
use super::summary::Summary;
use crate::engine::{Ack, Engine, RowDigest};
use crate::image::Logged;
use crate::ring::Tick;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use machine::program::Source;

/// A controller, as its log leaves it.
pub(super) struct Replayed {
    pub zone: usize,
    pub logged: Logged,
    pub engine: Engine,
    pub summary: Summary,
}

/// One export, with its two controllers by their places.
struct Link {
    from: usize,
    buffer: usize,
    export: usize,
    choice: usize,
    to: usize,
    mirror: usize,
}

/// Returns the zones that feed the first controller whose log is not confirmed.
pub(super) fn differing_zones(mut logs: Vec<Replayed>) -> Vec<usize> {
    let links = links(&logs);
    let Err(at) = confirm(&mut logs, &links) else { return Vec::new() };
    let feeders = links.iter().filter(|link| link.to == at).map(|link| logs[link.from].zone);
    let others = BTreeSet::from_iter(feeders.filter(|&zone| zone != logs[at].zone));
    if others.is_empty() { [logs[at].zone].into() } else { others.into_iter().collect() }
}

fn links(logs: &[Replayed]) -> Vec<Link> {
    let places = BTreeMap::from_iter(logs.iter().map(|log| log.logged.controller).zip(0..));
    let mut links = Vec::new();
    for (from, Replayed { logged, engine, .. }) in logs.iter().enumerate() {
        for (buffer, source) in logged.program.buffers.iter().enumerate() {
            links.extend(source.exports.iter().enumerate().filter_map(|(export, it)| {
                let (to, mirror) = (*places.get(&it.mirror.controller)?, it.mirror.buffer as usize);
                let choice = engine.choices().position(buffer, &it.columns);
                Some(Link { from, buffer, export, choice, to, mirror })
            }));
        }
    }
    links
}

/// Fails with the place of a log that it cannot confirm.
fn confirm(logs: &mut [Replayed], links: &[Link]) -> Result<(), usize> {
    let goals = Graph::of(logs.iter().map(|log| (log.zone, &log.summary))).goals();
    let mut unconfirmed = BTreeMap::new();
    for (at, Replayed { logged, engine, .. }) in logs.iter_mut().enumerate() {
        for (mirror, buffer) in logged.program.buffers.iter().enumerate() {
            if matches!(buffer.source, Source::Mirror(_)) && buffer.width > 0 {
                unconfirmed.insert((at, mirror), engine.had(mirror));
            }
        }
    }
    let mut moved = true;
    while core::mem::take(&mut moved) {
        let mut links = links.iter().peekable();
        for at in 0..logs.len() {
            moved |= logs[at].engine.retrace(&goals[at]).map_err(|_| at)?;
            while let Some(link) = links.next_if(|link| link.from == at) {
                let [from, to] = logs.get_disjoint_mut([at, link.to]).expect("a link has two ends");
                let ring = &from.engine.rings()[link.buffer];
                if let Some(&RowDigest { end, sum }) = unconfirmed.get(&(link.to, link.mirror))
                    && (ring.tail()..=ring.head()).contains(&end)
                {
                    if from.engine.exported_sum(link.choice, end) != sum {
                        return Err(link.to);
                    }
                    unconfirmed.remove(&(link.to, link.mirror));
                }
                moved |= carry(link, &mut from.engine, &mut to.engine);
            }
        }
    }
    let is_short = |log: &Replayed| {
        log.engine.rings().iter().zip(log.summary.made()).any(|(ring, made)| ring.head() < made)
    };
    let short = logs.iter().position(is_short).or(unconfirmed.keys().next().map(|&(at, _)| at));
    short.map_or(Ok(()), Err)
}

/// Fills a mirror as far as it has room. Returns whether that changes anything at either end.
fn carry(link: &Link, from: &mut Engine, to: &mut Engine) -> bool {
    let (ring, first) = (&from.rings()[link.buffer], to.rings()[link.mirror].head());
    let kept = ring.tail()..ring.head();
    for tick in (first..kept.end).take_while(|tick| kept.contains(tick)) {
        let Some(row) = to.room_for(link.mirror, tick) else { break };
        let made = from.rings().row(link.buffer, tick);
        let columns = from.choices().columns(link.choice);
        row.iter_mut().zip(columns).for_each(|(value, &column)| *value = made[column as usize]);
    }
    let got: Tick = to.rings()[link.mirror].head();
    let is_news = got > from.wanted(link.buffer, link.export);
    from.acknowledged(
        link.buffer,
        link.export,
        Ack { got, limit: got, due: got, released: got, ..Ack::default() },
    );
    is_news
}
