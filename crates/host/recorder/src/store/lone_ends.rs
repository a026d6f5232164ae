//! The ends of a stopped zone's logs that only one of its three disks has.
//!
//! Recovery commits them, which makes them saved on those disks. If the disks are copies, the hosts may
//! still lose them with that one disk. So a reader of what may be copies leaves them out. Recovery wipes
//! out the difference, so it is noted in each store beforehand.
//!
//! A disk that is missing may have had those ends too, and so may one of which this is an old copy. They
//! are then *in doubt*: neither to be shown, nor to be passed over. A store is known to be no old copy only
//! if its trail leads to it, or its host has marked it at an orderly stop and its peers know of no later start.

use super::state::Log;
use super::{Reader, Store, checked, footprint};
use crate::api::Progress;
use crate::error::{At, Result};
use quorum::{Claim, Prefix, SEATS};
use std::fs;
use std::path::PathBuf;

/// By log, the end of the best of the three, and the sure length; and whether the rest is in doubt.
const NAME: &str = "lone-ends";

pub struct SureLengths {
    /// By log, how many entries outlast the loss of any one disk.
    lengths: Vec<u64>,
    pub is_in_doubt: bool,
}

impl SureLengths {
    /// Before the stores are recovered. None if all is sure.
    pub fn note(stores: &mut [Store; SEATS], committed: &[Claim]) -> Result<Option<Self>> {
        stores.iter_mut().for_each(|store| store.state.catch_up());
        let has_all = stores.iter().all(|it| it.state.disk.whole);
        let mut is_in_doubt = !has_all || !(0..SEATS).all(|seat| is_last(stores, seat));
        let of_log =
            |log: usize| survey(stores.each_ref().map(|store| &store.state.logs[log]), has_all);
        let (ends, mut sure): (Vec<_>, Vec<_>) = (0..committed.len()).map(of_log).unzip();
        let noted = |store: &Store| {
            let (bytes, seed) = (fs::read(store.lone_ends()).ok()?, store.settings.identity.seed());
            let (then, note): (Vec<Prefix>, _) = checked::decode(&bytes, seed, NAME).ok()?;
            (then == ends).then_some(note)
        };
        if let Some(earlier) = stores.iter().find_map(noted) {
            (sure, is_in_doubt) = earlier;
        } else if sure.iter().zip(&ends).any(|(&sure, end)| sure < end.length) {
            for store in &*stores {
                let note = checked::encode(&(&ends, (&sure, is_in_doubt)));
                let (path, seed) = (store.lone_ends(), store.settings.identity.seed());
                net::files::write_private(&path, &checked::wrap(&note, seed)).at(&path)?;
            }
        } else {
            return Ok(None);
        }
        let lengths = sure.iter().zip(committed).map(|(&it, claim)| claim.length.max(it));
        Ok(Some(Self { lengths: lengths.collect(), is_in_doubt }))
    }

    /// Takes what is not sure from the columns of a recovered store's status.
    pub fn limit(&self, reader: &Reader, columns: &mut [Progress]) {
        let mirror = reader.mirror();
        let tallies = Vec::from_iter(self.lengths.iter().enumerate().map(|(log, &sure)| {
            let (mut tally, cut) =
                (mirror.sealed.tallies[log].clone(), mirror.sealed.cuts[log].length);
            for stored in mirror.state.logs[log].entries(cut..sure.min(mirror.views[log].counted)) {
                tally.add(stored, |_, _| {}).expect("the mirror has counted it");
            }
            tally
        }));
        for progress in columns.iter_mut().filter(|it| it.next.is_some()) {
            let (log, slot) = reader.layout.homes[&progress.column];
            let volumes::Extent { column, next, last_ms, stop } = tallies[log].extents[slot];
            *progress = Progress {
                column,
                first: progress.first.min(next),
                next: Some(next),
                stored: Some(next),
                last_ms,
                stop,
            };
        }
    }
}

/// Whether this store has all that its recorder ever stored.
fn is_last(stores: &[Store; SEATS], seat: usize) -> bool {
    let Store { state, directory, trail, .. } = &stores[seat];
    let own = state.disk.starts[seat];
    let knows_no_later = |Store { state, .. }: &Store| {
        state.disk.starts[seat] <= own || state.disk.has_written_off(seat as u8, own)
    };
    let was_left = footprint::was_left(&directory.store(), state.digest);
    trail.is_kept() || (was_left && stores.iter().all(knows_no_later))
}

/// The end of the best copy of a log, and how much of it any two of the disks would go on with.
fn survey(mut logs: [&Log; SEATS], has_all: bool) -> (Prefix, u64) {
    logs.sort_by_key(|log| log.meta.rank());
    let [third, second, best] = logs;
    let shared = |(one, other): (&Log, &Log)| {
        let lengths =
            one.first.length.max(other.first.length)..=one.meta.length.min(other.meta.length);
        lengths.rev().find(|&it| one.prefix(it) == other.prefix(it)).unwrap_or(0)
    };
    // Two of one epoch have committed what they share, even if the best is of another history.
    let pair = (second.meta.epoch == third.meta.epoch).then_some((second, third));
    // A disk that is missing may outrank the second, and have other entries.
    let leaders = (has_all || best.meta.epoch == second.meta.epoch).then_some((best, second));
    let lengths = pair.into_iter().chain(leaders).map(shared);
    let sure = lengths.chain(logs.map(|log| log.meta.settled)).max();
    (best.prefix(best.meta.length).expect("it ends there"), sure.unwrap_or(0))
}

impl Store {
    fn lone_ends(&self) -> PathBuf {
        self.directory.store().join(NAME)
    }

    /// For a recorder that runs on it, which shows that it is no copy.
    pub fn forget_lone_ends(&self) {
        // A note that stays lapses once any log has grown.
        let _ = fs::remove_file(self.lone_ends());
    }
}
