//! What became of a command, as the saved history has it. That outlasts the controller's memory and its plan.

use crate::{Archive, Error, Libraries, at_once};
use deploy::Cluster;
use deploy::events::Attempt;
use deploy::past::Chapter;
use volumes::{Column, Latch, Name, Volume};

pub struct CommandLog<'a> {
    cluster: &'a Cluster,
    libraries: Libraries,
    /// The last volume of each zone under the present plan, once it has been asked for. Empty if that failed.
    rests: Option<Vec<Volume>>,
}

/// A command that the saved history has.
pub struct Latched {
    pub input: trace::Column,
    pub latch: Latch,
}

impl<'a> CommandLog<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, libraries: Libraries::new(cluster), rests: None }
    }

    /// Gives `take` all that were stored from a time on, in no order. It calls that after each step, even with none.
    /// `rests` has the last volume of each zone under the present plan.
    pub fn since(
        &self,
        rests: &[Volume],
        time_ms: u64,
        take: impl Fn(Vec<Latched>) + Sync,
    ) -> Result<(), Error> {
        let Cluster { manifest, past, .. } = self.cluster;
        let floors = rests.iter().filter_map(Volume::head).map(|it| it.floor());
        let floor = floors.fold(past.floor(), u64::max);
        // Says whether an earlier volume may have more.
        let give = |latches: Vec<Latch>, chapter: Option<&Chapter>| {
            let goes_on = latches.is_empty() || latches.iter().any(|it| it.time_ms >= time_ms);
            let name = |latch: Latch| {
                let Column::Input(place) = latch.input else { return None };
                let (input, end) = match chapter {
                    Some(it) => {
                        it.inputs.get(place as usize).map(|it| (&it.column, it.ticks.end))?
                    }
                    None => (&manifest.inputs.get(place as usize)?.column, u64::MAX),
                };
                let counts = latch.time_ms >= time_ms && (floor..end).contains(&latch.command.tick);
                counts.then(|| Latched { input: input.clone(), latch })
            };
            take(latches.into_iter().filter_map(name).collect());
            goes_on
        };
        let walk = |zone: usize, head: Option<&Name>, chapter| {
            let library = self.libraries.of(zone as u32);
            for latches in head.into_iter().flat_map(|&it| library.latches(it, floor)) {
                if !give(latches?, chapter) {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        let zones = past.chapters.iter().map(|it| it.heads.len()).fold(rests.len(), usize::max);
        let of_zone = |zone: usize| {
            if let Some(rest) = rests.get(zone)
                && give(rest.latches()?, None)
            {
                walk(zone, rest.links().last(), None)?;
            }
            past.chapters.iter().try_for_each(|it| walk(zone, it.heads.get(zone), Some(it)))
        };
        at_once(0..zones, of_zone).into_iter().collect()
    }

    /// The tick at which it was latched, or `Some(None)` if it never will be. None if the log cannot tell yet, or cannot
    /// be read.
    pub fn outcome(&mut self, attempt: &Attempt) -> Option<Option<u64>> {
        let (&Attempt { plan, zone, input, number, id, .. }, cluster) = (attempt, self.cluster);
        let library = self.libraries.of(zone);
        // A backup has the plan of a run that may have gone on.
        let has_ended = plan != cluster.manifest.run;
        let (head, end) = match cluster.past.chapters.iter().find(|it| it.plan == plan) {
            Some(chapter) if chapter.is_below(cluster.past.floor()) => return None,
            Some(chapter) => (
                library.head(*chapter.heads.get(zone as usize)?).ok()?,
                chapter.inputs.get(input as usize)?.ticks.end,
            ),
            // The next start of a stopped run decides which of its last entries count.
            None if has_ended || cluster.is_stopped() => return None,
            None => {
                let ask = || Archive::new(cluster).rests(|_| true).unwrap_or_default();
                (self.rests.get_or_insert_with(ask).get(zone as usize)?.head()?, u64::MAX)
            }
        };
        let command = library.command(&head, Column::Input(input), number).ok()?;
        match command.filter(|it| it.tick < end) {
            Some(command) => Some((command.id == id).then_some(command.tick)),
            None => has_ended.then_some(None),
        }
    }
}
