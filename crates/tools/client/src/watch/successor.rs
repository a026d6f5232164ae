//! A watch's streams under a later plan than the one that it began with.
//!
//! Its events keep to the first plan's numbers, and its client expects the first plan's types. So a
//! stream goes on if the new model has one of its name, with the same type or a wider range. Once it has
//! saved ticks in any other type, it has ended for good, since to take it up again would pass over those.

use super::cursors::Cursors;
use super::{Event, Legend};
use crate::Error;
use crate::columns::DROPPED;
use crate::signal::{self, Signal, key};
use deploy::Cluster;
use protocol::entry::StopCause;
use std::collections::HashMap;
use trace::Kind;

pub struct Successor {
    pub cluster: Cluster,
    /// The watched streams that do not go on. With them, the new manifest is a [`Legend`].
    pub dropped: Vec<Signal>,
    /// The first plan's number for each of the new ones.
    numbers: HashMap<u32, u32>,
    /// By the first plan's number: the first chapter that has a stream's ticks in a type that does not go on.
    retyped: HashMap<u32, usize>,
}

pub(crate) fn goes_on(first: &Kind, now: &Kind) -> bool {
    match (first, now) {
        (Kind::Int { .. }, Kind::Int { .. }) => {
            first.fits(now) && now.fits(&Kind::INT) || first == now
        }
        _ => first.fits(now) && now.fits(first),
    }
}

impl Successor {
    /// Opens the plan or the start that has followed `old`, and moves the cursors to it from `last`, or from the
    /// `first`. It fails if that plan does not go on from all that they have delivered, as after a restore.
    /// The first plan has become `first_chapter`.
    pub fn new(
        (old, first): (&Cluster, Legend),
        first_chapter: usize,
        last: Option<&Self>,
        cursors: &Cursors,
    ) -> Result<(Self, Cursors), Error> {
        let cluster = Cluster::open(&old.dir)?;
        let is_known = |plan| plan == old.manifest.run || old.past.plans().contains(&plan);
        let shared = cluster.past.chapters.iter().take_while(|it| is_known(it.plan));
        let ends: HashMap<_, _> = shared
            .flat_map(signal::kept)
            .map(|(side, it)| (key((side, &it.column)), it.ticks.end))
            .collect();
        let streams = Vec::from_iter(signal::present(&cluster.manifest));
        let named: HashMap<_, _> = streams.iter().map(|&it| key(it)).zip(0..).collect();
        let mut later = HashMap::<_, Vec<_>>::new();
        for (number, chapter) in cluster.past.chapters.iter().enumerate().skip(first_chapter + 1) {
            for (side, it) in signal::kept(chapter).filter(|it| !it.1.ticks.is_empty()) {
                later.entry(key((side, &it.column))).or_default().push((number, &it.column.kind));
            }
        }
        let mut retyped = HashMap::new();
        let (mut dropped, mut numbers, mut moves) = (Vec::new(), HashMap::new(), HashMap::new());
        for stream in cursors.all() {
            let number = last.map_or(stream, |last| last.first_number(stream));
            let (column, key) = (first.column(number), key(first.sided(number)));
            let (from, to) = (cursors.delivered(stream), *ends.get(&key).unwrap_or(&0));
            if to < from && cluster.manifest.run != old.manifest.run {
                return Err(Error::Lost { name: column.name.clone(), from, to });
            }
            let mut kinds = later.get(&key).into_iter().flatten();
            let other = kinds.find(|it| !goes_on(&column.kind, it.1));
            retyped.extend(other.map(|it| (number, it.0)));
            let found = named.get(&key).copied().filter(|_| other.is_none());
            let found =
                found.filter(|&it: &u32| goes_on(&column.kind, &streams[it as usize].1.kind));
            let new = found.unwrap_or_else(|| {
                dropped.push(first.signal(number));
                (streams.len() + dropped.len() - 1) as u32
            });
            numbers.insert(new, number);
            moves.insert(stream, new);
        }
        Ok((
            Self { cluster, dropped, numbers, retyped },
            cursors.renumbered(|stream| moves[&stream]),
        ))
    }

    pub fn first_number(&self, stream: u32) -> u32 {
        self.numbers[&stream]
    }

    /// Whether the watch delivers what this chapter has of a stream.
    pub fn shows(&self, stream: u32, chapter: usize) -> bool {
        self.retyped.get(&self.first_number(stream)).is_none_or(|&other| chapter < other)
    }

    /// Puts an event in the terms of the first plan.
    pub fn translate(&self, first: &Cluster, event: &mut Event) {
        let (Event::Values { stream, .. }
        | Event::Stalled { stream, .. }
        | Event::Resumed { stream, .. }
        | Event::Uncompared { stream, .. }
        | Event::Stopped { stream, .. }) = event;
        *stream = self.first_number(*stream);
        if let Event::Stopped { stop, .. } = event
            && stop.cause != DROPPED
            && let StopCause::Undefined(fault) = &mut stop.cause
        {
            let site = &self.cluster.manifest.sites[*fault as usize - 1];
            let known = first.manifest.sites.iter().position(|it| it == site);
            *fault = known.unwrap_or(first.manifest.sites.len()) as u32 + 1;
        }
    }
}
