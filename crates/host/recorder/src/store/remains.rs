//! Reads what is sound on one disk, for a zone whose disks cannot be brought to agree.
//!
//! Entries that a store has noted as settled were saved, whatever has become of the other disks. So were the values
//! in any volume. Each is checked by its digest or hash, and none needs a second disk.

use super::checkpoint::{Checkpoint, CheckpointFile};
use super::directory::STORE;
use super::mirror::Mirror;
use super::sealed::{Layout, Sealed};
use super::state::{Log, State};
use super::{Journal, Reader, Readiness, Settings, StandIn};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use volumes::{Head, Library, Sources};

const CACHE_BYTES: usize = 16 << 20;

/// A chain, and any entries that follow it.
pub struct Remains {
    state: State,
    head: Option<Head>,
    /// That of the store, unless there are only volumes.
    pub disk: Option<PathBuf>,
}

impl Remains {
    /// A store's checkpoint, and its journal up to the first damage. It changes no file.
    pub fn of_store(settings: &Settings) -> Option<Self> {
        let (mut copy, seed) = (settings.clone(), settings.identity.seed());
        let file = CheckpointFile::new(&settings.dir.join(STORE), seed).ok()?;
        let (Checkpoint { mut state, head }, mut records) = (file.read().ok()?, Vec::new());
        if let Ok(_stand_in) = StandIn::for_each([&mut copy].into_iter()) {
            let _ = Journal::open(&copy.dir.join(STORE), seed, state.record, |record| {
                records.push(record.to_vec());
                Ok(())
            });
        }
        // A record that is refused may have been half applied.
        let mut trial = state.clone();
        for record in records.iter().take_while(|record| trial.apply(record).is_ok()) {
            state.apply(record).ok()?;
        }
        Some(Self { state, head, disk: Some(settings.dir.clone()) })
    }

    /// The chain of this plan and zone, among these volumes, whose values were stored last.
    pub fn of_volumes(settings: &Settings, heads: impl Iterator<Item = Head>) -> Self {
        let layout = Layout::new(settings);
        let is_of_plan = |head: &Head| {
            let chain = Sealed::new(&layout, Some(head.clone()));
            !settings.inherited.contains(&head.name)
                && layout.origins.iter().enumerate().all(|(log, origin)| chain.reaches(log, origin))
        };
        let heads = heads.filter(|head| layout.fits(head) && is_of_plan(head));
        let head =
            heads.max_by_key(|it| (it.extents().map(|it| it.last_ms).max(), it.contents.number));
        let state =
            State { logs: vec![Log::default(); settings.columns.len()], ..State::default() };
        Self { state, head, disk: None }
    }

    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    /// The last era that it has seen open.
    pub fn era(&self) -> quorum::Epoch {
        self.state.lineage.opened()
    }

    /// A reader of its settled values, which takes each volume from any of these sources.
    pub fn reader(&self, settings: &Settings, sources: &Sources) -> Arc<Reader> {
        let layout = Layout::new(settings);
        let (sealed, mut state) = (Sealed::new(&layout, self.head.clone()), self.state.clone());
        for (number, log) in state.logs.iter_mut().enumerate() {
            if !sealed.leads_into(number, log) {
                *log = Log::default();
                (log.first, log.meta.length) = (sealed.cuts[number], sealed.cuts[number].length);
            }
        }
        let mut mirror =
            Mirror::new(sealed.into(), state, settings.identity.seat, mpsc::channel().1);
        mirror.readiness = Readiness::recovered(settings.columns.len());
        // A reader notes prunes on its own shelf, so it gets one that cannot exist.
        let elsewhere = Settings { dir: "/dev/null".into(), ..settings.clone() };
        let mut reader =
            Reader::new(&elsewhere, std::env::temp_dir(), layout, mirror, mpsc::channel().0);
        reader.library = Library::new(sources.clone(), CACHE_BYTES);
        reader.is_offline.store(true, Relaxed);
        reader.into()
    }
}
