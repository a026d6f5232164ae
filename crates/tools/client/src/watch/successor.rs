//! A watch's streams under a later plan than the one that it began with.
//!
//! Its events keep to the first plan's numbers, and its client expects the first plan's types. So a
//! stream goes on if the new model has one of its name, with the same type or a wider range. Once it has
//! saved ticks in any other type, it has ended for good, since to take it up again would pass over those.

use super::cursors::Cursors;
use super::{Event, Legend};
use crate::Error;
use crate::columns::DROPPED;
use deploy::Cluster;
use deploy::past::Kept;
use protocol::entry::StopCause;
use std::collections::HashMap;
use trace::{Column, Kind};

pub struct Successor {
    pub cluster: Cluster,
    /// The watched streams that do not go on. With them, the new manifest is a [`Legend`].
    pub dropped: Vec<Column>,
    /// The first plan's number for each of the new ones.
    numbers: HashMap<u32, u32>,
    /// By the first plan's number: the first chapter that has a stream's ticks in a type that does not go on.
    retyped: HashMap<u32, usize>,
}

fn goes_on(first: &Kind, now: &Kind) -> bool {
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
        cursors: &mut Cursors,
    ) -> Result<(Self, Cursors), Error> {
        let cluster = Cluster::open(&old.dir)?;
        let is_known = |plan| plan == old.manifest.run || old.past.plans().contains(&plan);
        let shared = cluster.past.chapters.iter().take_while(|it| is_known(it.plan));
        let ends: HashMap<_, _> =
            shared.flat_map(|it| &it.streams).map(|it| (&it.column.name, it.ticks.end)).collect();
        let streams = &cluster.manifest.streams;
        let named: HashMap<_, _> = streams.iter().map(|it| &it.column.name).zip(0..).collect();
        let mut later = HashMap::<_, Vec<_>>::new();
        for (number, chapter) in cluster.past.chapters.iter().enumerate().skip(first_chapter + 1) {
            for Kept { column, .. } in chapter.streams.iter().filter(|it| !it.ticks.is_empty()) {
                later.entry(&column.name).or_default().push((number, &column.kind));
            }
        }
        let mut retyped = HashMap::new();
        let (mut dropped, mut numbers, mut moves) = (Vec::new(), HashMap::new(), HashMap::new());
        for stream in cursors.all() {
            let number = last.map_or(stream, |last| last.first_number(stream));
            let column = first.column(number);
            let (from, to) = (cursors.delivered(stream), *ends.get(&column.name).unwrap_or(&0));
            if to < from && cluster.manifest.run != old.manifest.run {
                return Err(Error::Lost { name: column.name.clone(), from, to });
            }
            let mut kinds = later.get(&column.name).into_iter().flatten();
            let other = kinds.find(|it| !goes_on(&column.kind, it.1));
            retyped.extend(other.map(|it| (number, it.0)));
            let found = named.get(&column.name).copied().filter(|_| other.is_none());
            let found =
                found.filter(|&it: &u32| goes_on(&column.kind, &streams[it as usize].column.kind));
            let new = found.unwrap_or_else(|| {
                dropped.push(column.clone());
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
