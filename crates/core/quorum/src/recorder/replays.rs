//! A recorder's part in [a replay](crate::era::replay): it gathers its zone's logs, and runs them again in [jobs](super::jobs).

use super::Recorder;
use crate::chain::Prefix;
use crate::entry::Entry;
use crate::era::auditor::{Audit, Replay, Step};
use crate::era::replay::{Piece, Progress, Setup, Task};
use crate::store::{Store, look_up};
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::fmt;
use core::hash::{Hash, Hasher};
use core::ops::ControlFlow;

/// By their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Replays(BTreeMap<u64, Session>);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Session {
    /// Until the first job takes them.
    logs: Vec<Gathered>,
    brief: Vec<u8>,
    /// The parcels that no job has had.
    inbox: Vec<Vec<u8>>,
    engines: Engines,
    has_job: bool,
    progress: Progress,
}

/// The entries of a log's replay that are below `next`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Gathered {
    end: Prefix,
    next: u64,
    entries: Vec<Entry>,
}

/// None before the first job, and while a job has them. What they hold follows from the rest of the session.
#[derive(Default)]
pub(super) struct Engines(Option<Box<dyn Replay>>);

impl Gathered {
    /// Returns whether it was the next piece of that very log.
    fn take(&mut self, from: u64, Piece { first, entries }: &Piece) -> bool {
        let kept = if *first == from { &self.entries[..] } else { &[] };
        let next = first.saturating_add(entries.len() as u64);
        let mut pairs = kept
            .last()
            .into_iter()
            .chain(entries)
            .zip(&entries[usize::from(kept.is_empty()).min(entries.len())..]);
        let fits =
            (from == self.next && from <= *first && (from + 1..=self.end.length).contains(&next))
                && pairs.all(|(before, entry)| entry.borrowed().follows(before.digest))
                && entries
                    .last()
                    .is_none_or(|it| next < self.end.length || it.digest == self.end.digest);
        if fits {
            self.entries.truncate(kept.len());
            self.entries.extend_from_slice(entries);
            self.next = next;
        }
        fits
    }

    fn into_replay(mut self) -> Vec<Entry> {
        let needed = self.entries.last().map_or(0, |it| self.next.saturating_sub(it.replay_from));
        self.entries.split_off(self.entries.len().saturating_sub(needed as usize))
    }
}

impl Session {
    fn lacks(&self) -> impl Iterator<Item = (usize, u64)> {
        let logs = self.logs.iter().enumerate();
        logs.filter(|(_, it)| it.next < it.end.length).map(|(log, it)| (log, it.next))
    }

    fn has_work(&self) -> bool {
        self.lacks().next().is_none() && (self.progress.finding.is_none() || !self.inbox.is_empty())
    }
}

impl Replays {
    pub fn is_busy(&self) -> bool {
        self.0.values().any(|it| it.has_job || it.has_work())
    }

    /// The name of a replay that can go on, and the work.
    pub fn next_job(
        &mut self,
        by: &Audit,
    ) -> Option<(u64, impl FnOnce() -> (Engines, Step) + Send + use<>)> {
        let (&name, session) = self.0.iter_mut().find(|(_, it)| !it.has_job && it.has_work())?;
        let auditor = by.0.clone()?;
        session.has_job = true;
        let (logs, brief) =
            (core::mem::take(&mut session.logs), core::mem::take(&mut session.brief));
        let (inbox, engines) = (core::mem::take(&mut session.inbox), session.engines.0.take());
        Some((name, move || {
            let begin = || {
                auditor.replay(&brief, &Vec::from_iter(logs.into_iter().map(Gathered::into_replay)))
            };
            let mut engines = engines.unwrap_or_else(begin);
            let step = engines.go_on(&inbox);
            (Engines(Some(engines)), step)
        }))
    }

    pub fn finish(&mut self, name: u64, (engines, Step { parcels, finding }): (Engines, Step)) {
        let Some(session) = self.0.get_mut(&name) else { return };
        (session.engines, session.has_job, session.progress.finding) =
            (engines, false, Some(finding));
        session.progress.parcels.extend(parcels);
    }

    /// With the parcels from the one numbered `read` on, until about `budget` bytes are spent. None while it has work to do.
    pub fn progress(&self, &Task { name, read, .. }: &Task, mut budget: usize) -> Option<Progress> {
        let session = self.0.get(&name).filter(|it| !it.has_job && !it.has_work())?;
        let Progress { steps, taken, parcels, finding, .. } = &session.progress;
        let unread = parcels.iter().skip(read).take_while(|(_, parcel)| {
            let rest = budget.saturating_sub(parcel.len());
            core::mem::replace(&mut budget, rest) > 0
        });
        Some(Progress {
            steps: *steps,
            lacks: session.lacks().collect(),
            taken: taken.clone(),
            made: parcels.len(),
            first: read,
            parcels: unread.cloned().collect(),
            finding: finding.clone(),
        })
    }
}

impl Recorder {
    pub(super) fn take_task<S: Store>(
        &mut self,
        store: &mut S,
        task: &Task,
    ) -> Result<(), S::Error> {
        let is_new = |it: &&Setup| {
            !self.replays.0.contains_key(&task.name) && it.logs.len() == self.ledger.replicas.len()
        };
        if let Some(Setup { logs, brief }) = task.setup.as_ref().filter(is_new) {
            let gather = |(log, &(end, held)): (usize, &(Prefix, u64))| {
                let next = held.min(self.ledger.replicas[log].meta().length);
                let entries = Self::replay_to(store, log, next)?;
                // No piece will follow a log that is whole, and show whether it is the right one.
                let is_other =
                    next >= end.length && entries.last().is_some_and(|it| it.digest != end.digest);
                Ok(if is_other {
                    Gathered { end, next: 0, entries: Vec::new() }
                } else {
                    Gathered { end, next, entries }
                })
            };
            let logs = logs.iter().enumerate().map(gather).collect::<Result<_, _>>()?;
            let (inbox, engines, has_job) = Default::default();
            let progress = Progress { steps: 1, ..Progress::default() };
            let session = Session { logs, brief: brief.clone(), inbox, engines, has_job, progress };
            self.replays.0.insert(task.name, session);
        }
        let Some(Session { logs, inbox, progress, .. }) = self.replays.0.get_mut(&task.name) else {
            return Ok(());
        };
        for (log, from, piece) in &task.pieces {
            progress.steps +=
                usize::from(logs.get_mut(*log).is_some_and(|it| it.take(*from, piece)));
        }
        for (zone, number, parcel) in &task.parcels {
            let taken = progress.taken.entry(*zone).or_default();
            if number == taken {
                (*taken, progress.steps) = (*taken + 1, progress.steps + 1);
                inbox.push(parcel.clone());
            }
        }
        Ok(())
    }

    /// What a replay of `log` reads from the index `from` on, until about `budget` bytes are spent.
    pub(super) fn piece<S: Store>(
        &self,
        store: &mut S,
        log: usize,
        from: u64,
        budget: &mut usize,
    ) -> Result<Piece, S::Error> {
        let end = self.ledger.replicas[log].meta().rank().length;
        let first = look_up(store, log, end)?.map_or(end, |(first, _)| first).max(from);
        let mut entries = Vec::new();
        if first < end {
            store.read(log, first..end, |entry| {
                *budget = budget.saturating_sub(entry.cost());
                entries.push(entry.owned());
                if *budget == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
        }
        Ok(Piece { first, entries })
    }
}

impl Clone for Engines {
    fn clone(&self) -> Self {
        Self(self.0.as_ref().map(|it| it.copy()))
    }
}

impl PartialEq for Engines {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Engines {}

impl Hash for Engines {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl fmt::Debug for Engines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Engines")
    }
}
