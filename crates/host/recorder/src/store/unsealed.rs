//! The settled entries that are in no volume yet, on their way into one.

use super::Reader;
use super::sealed::{Sealed, cut};
use super::state::{Log, Stored, unsound_log};
use super::tally::{Tally, value_of};
use crate::error::{Error, Result};
use protocol::entry::{Record, SetId};
use rustc_hash::FxHashMap;
use std::sync::Arc;
use volumes::{Column, Command, Marks, Run, Volume};

pub struct Unsealed {
    pub sealed: Arc<Sealed>,
    /// Each with the entries from its cut on, and where those end.
    logs: Vec<(Log, u64)>,
    owners: Arc<FxHashMap<Column, u32>>,
}

impl Reader {
    /// None while a log has a gap.
    pub(super) fn unsealed(&self) -> Option<Unsealed> {
        let mirror = self.mirror();
        let logs = mirror.state.logs.iter().zip(&mirror.views).zip(&mirror.sealed.cuts);
        let logs = logs.map(|((log, view), cut)| {
            (!view.has_gap).then(|| (log.part(cut.length..view.counted), view.counted))
        });
        Some(Unsealed {
            logs: logs.collect::<Option<_>>()?,
            sealed: mirror.sealed.clone(),
            owners: self.layout.owners.clone(),
        })
    }
}

impl Unsealed {
    pub fn is_empty(&self) -> bool {
        self.logs.iter().all(|(log, end)| log.first.length == *end)
    }

    /// The next volume of the chain. It has the entries' values, and nothing that only a restart needs.
    pub fn bind(&self, marks: Marks) -> Result<Volume> {
        let columns = self.logs.iter().zip(&self.sealed.tallies).flat_map(|((log, end), tally)| {
            let mut tally = tally.clone();
            let runs = runs(&mut tally, log.entries(log.first.length..*end));
            tally.extents.into_iter().zip(runs)
        });
        let cuts = self.logs.iter().map(|(log, end)| cut(log.prefix(*end).expect("it ends there")));
        let (last, owner) = (self.sealed.head.as_ref(), |it| self.owners.get(&it).copied());
        let volume = Volume::owned_after(last, columns, cuts.collect(), marks, owner);
        match self.logs.iter().position(|(log, _)| !log.matches_digests()) {
            Some(log) => Err(Error::Faulty(unsound_log(log))),
            None => self.sealed.check().map(|()| volume),
        }
    }
}

/// Counts entries up to the first that is unsound, and gives their values by slot.
pub fn runs<'a>(tally: &mut Tally, mut entries: impl Iterator<Item = Stored<'a>>) -> Vec<Run> {
    let mut runs = vec![Run::default(); tally.extents.len()];
    let _ = entries.try_for_each(|stored| {
        tally.add(stored, |record, slot| {
            let Some((slot, (_, tick, bits))) = slot.zip(value_of(record)) else { return };
            let run = &mut runs[slot];
            run.values.push(bits);
            run.times_ms.push(stored.time_ms);
            let is_substitute = matches!(record, Record::Input { is_substitute: true, .. });
            run.substitutes.extend(is_substitute.then_some(tick));
            if let Record::Input { set: Some(SetId { number, id }), .. } = record {
                run.commands.push(Command { number, id, tick });
            }
        })
    });
    runs
}
