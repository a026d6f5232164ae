//! Finds bits that have flipped in what a recorder keeps in memory for long.
//!
//! Clients and peers already outvote a wrong value. This makes the recorder end, so that it is named and its next
//! process reads the disk again, before a second recorder fails.

use super::Reader;
use super::unsealed::runs;
use crate::error::{Error, Result};
use std::ops::Range;
use std::time::{Duration, Instant};
use volumes::Extent;

const PAUSE: Duration = Duration::from_millis(100);

/// Gives each log its turn to be checked.
pub struct Rotation {
    turn: usize,
    checked: Instant,
}

impl Rotation {
    pub fn new() -> Self {
        Self { turn: 0, checked: Instant::now() }
    }

    /// The next of so many logs, if one is due.
    pub fn next(&mut self, logs: usize) -> Option<Range<usize>> {
        (self.checked.elapsed() >= PAUSE).then_some(())?;
        (self.turn, self.checked) = ((self.turn + 1).checked_rem(logs)?, Instant::now());
        Some(self.turn..self.turn + 1)
    }
}

impl Reader {
    /// Fails unless what it serves of these logs follows from entries with their controllers' digests.
    pub(super) fn check_memory(&self, logs: Range<usize>) -> Result<()> {
        let mirror = self.mirror();
        if let Some(flaw) = mirror.state.find_flaw(logs.clone()) {
            return Err(Error::Faulty(flaw));
        }
        if self.floor.tick() != self.floor.with(mirror.sealed.floor())
            || self.floor.served() > self.floor.tick()
            || self.prune_mark().get().is_none()
        {
            return Err(Error::Faulty("its first kept tick has changed in memory".into()));
        }
        for log in logs.clone().filter(|&log| !mirror.views[log].has_gap) {
            let (view, mut tally) = (&mirror.views[log], mirror.sealed.tallies[log].clone());
            let entries = mirror.sealed.cuts[log].length..view.counted + u64::from(view.stuck);
            let runs = runs(&mut tally, mirror.state.logs[log].entries(entries));
            let undated = |it: &Extent| Extent { last_ms: None, ..*it };
            if !tally.extents.iter().map(undated).eq(view.tally.extents.iter().map(undated))
                || !view.recent.iter().eq(runs.iter().map(|run| &run.values))
            {
                return Err(Error::Faulty(format!(
                    "the values of log {log} have changed in memory"
                )));
            }
        }
        let sealed = mirror.sealed.clone();
        drop(mirror);
        if logs.contains(&0) { sealed.check() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use crate::api::Column;
    use crate::error::Error;
    use crate::store::mirror::Mirror;
    use crate::store::{Identity, Settings, Store};
    use protocol::entry::{Encoder, Record};
    use quorum::{Batch, Change, Digest, Entry, LogMeta, Store as _};

    #[test]
    fn a_bit_that_flips_in_the_mirror_is_found_and_the_next_start_is_sound() {
        let root = tempfile::tempdir().unwrap();
        let (origins, inherited, floor, earlier_plans, trail) = Default::default();
        let settings = Settings {
            dir: root.path().into(),
            identity: Identity { run: 1, zone: 0, seat: 0 },
            columns: vec![vec![Column::Output(0)]],
            checkpoint_bytes: u64::MAX / 2,
            origins,
            inherited,
            floor,
            earlier_plans,
            trail,
        };
        let mut encoder = Encoder::default();
        encoder.push(Record::Output { output: 0, tick: 0, bits: 4 });
        let entries = vec![Entry::after(Digest(0), 0, encoder.bytes()).owned()].into();
        let meta = LogMeta { length: 1, settled: 1, ..LogMeta::default() };
        let changes = vec![Change { log: 0, keep: 0, skip: None, entries, meta }];
        Store::open(&settings).unwrap().commit(&Batch { changes, ..Batch::default() }).unwrap();

        let flips: [fn(&mut Mirror); 5] = [
            |it| it.views[0].recent[0][0] ^= 1,
            |it| it.views[0].tally.extents[0].next ^= 1 << 20,
            |it| it.state.logs[0].first.digest.0 ^= 1,
            |it| it.state.logs[0].meta.epoch.counter ^= 1 << 20,
            |it| it.state.disk.starts[1] ^= 1,
        ];
        for flip in flips {
            let store = Store::open(&settings).unwrap();
            store.reader.check_memory(0..1).unwrap();
            flip(&mut store.reader.mirror());
            assert!(matches!(store.reader.check_memory(0..1), Err(Error::Faulty(_))));
        }
    }
}
