//! Finds bits that have flipped in what a recorder keeps in memory for long.
//!
//! Clients and peers already outvote a wrong value. This makes the recorder end, so that it is named and its next
//! process reads the disk again, before a second recorder fails.

use super::Reader;
use super::unsealed::runs;
use crate::error::{Error, Result};
use std::time::{Duration, Instant};
use volumes::Extent;

/// The pause after a check lasts so many times as long as the check did, within these bounds.
const PAUSE_FACTOR: u32 = 20;
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

/// Gives each log its turn to be checked.
pub struct Rotation {
    turn: usize,
    due: Instant,
}

impl Rotation {
    pub fn new() -> Self {
        Self { turn: 0, due: Instant::now() + SHORTEST_PAUSE }
    }

    /// Checks the next of so many logs, if that is due.
    pub fn step(&mut self, logs: usize, check: impl FnOnce(usize) -> Result<()>) -> Result<()> {
        let began = Instant::now();
        if began < self.due || logs == 0 {
            return Ok(());
        }
        self.turn = (self.turn + 1) % logs;
        check(self.turn)?;
        let pause = (PAUSE_FACTOR * began.elapsed()).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.due = Instant::now() + pause;
        Ok(())
    }
}

impl Reader {
    /// Fails unless what it serves of this log follows from entries with their controller's digests.
    pub(super) fn check_memory(&self, log: usize) -> Result<()> {
        let mirror = self.mirror();
        if let Some(flaw) = mirror.state.find_flaw(log..log + 1) {
            return Err(Error::Faulty(flaw));
        }
        if self.floor.tick() != self.floor.with(mirror.sealed.floor())
            || self.floor.served() > self.floor.tick()
            || self.prune_mark().get().is_none()
        {
            return Err(Error::Faulty("its first kept tick has changed in memory".into()));
        }
        let (view, sealed) = (&mirror.views[log], mirror.sealed.clone());
        let unsealed = sealed.cuts[log].length..view.counted + u64::from(view.stuck);
        // It works on copies, so that no client waits for the mirror while the entries are decoded.
        let copies = (!view.has_gap).then(|| {
            (mirror.state.logs[log].clone(), view.tally.extents.clone(), view.recent.clone())
        });
        drop(mirror);
        if let Some((stored, extents, recent)) = copies {
            let mut tally = sealed.tallies[log].clone();
            let runs = runs(&mut tally, stored.entries(unsealed));
            let undated = |it: &Extent| Extent { last_ms: None, ..*it };
            if !tally.extents.iter().map(undated).eq(extents.iter().map(undated))
                || !recent.iter().eq(runs.iter().map(|run| &run.values))
            {
                return Err(Error::Faulty(format!(
                    "the values of log {log} have changed in memory"
                )));
            }
        }
        if log == 0 { sealed.check() } else { Ok(()) }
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
    fn a_slow_check_is_not_followed_by_another_at_once() {
        let mut rotation = super::Rotation { turn: 0, due: std::time::Instant::now() };
        let mut ended = None;
        let slow = |_| {
            std::thread::sleep(super::SHORTEST_PAUSE);
            ended = Some(std::time::Instant::now());
            Ok(())
        };
        rotation.step(1, slow).unwrap();
        assert!(rotation.due >= ended.unwrap() + 10 * super::SHORTEST_PAUSE);
    }

    #[test]
    fn a_bit_that_flips_in_the_mirror_is_found_and_the_next_start_is_sound() {
        let root = tempfile::tempdir().unwrap();
        let (origins, inherited, floor, earlier_plans, trail) = Default::default();
        let settings = Settings {
            dir: root.path().into(),
            identity: Identity { run: 1, zone: 0, seat: 0 },
            columns: vec![vec![Column::Output(0)]],
            controllers: vec![0],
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
            store.reader.check_memory(0).unwrap();
            flip(&mut store.reader.mirror());
            assert!(matches!(store.reader.check_memory(0), Err(Error::Faulty(_))));
        }
    }
}
