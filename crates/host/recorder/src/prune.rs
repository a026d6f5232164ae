//! Deleting old outputs from the disks of recorders that do not run.

use crate::Config;
use crate::api::{History, Status};
use crate::error::{Error, Result};
use crate::store::{CHECKPOINT_BYTES, Store};

/// Deletes the outputs of ticks below `before`, for those of a zone's recorders that are on this machine.
/// Inputs stay, so every remaining output can still be verified. Their peers may be running. Returns the
/// status of each before and after, or None if its disk is empty.
pub fn prune(configs: &[&Config], before: u64) -> Result<Vec<Option<[Status; 2]>>> {
    let open = |config: &&Config| {
        config.data_dir.exists().then(|| Store::open_unless_damaged(&config.settings())).transpose()
    };
    let mut stores = configs.iter().map(open).collect::<Result<Vec<_>>>()?;
    // A seal makes a store's times final, so it takes a peer that can say whether they are late.
    let is_on_time = |store: &Store| {
        let readers = stores.iter().flatten().map(Store::reader);
        let peers = readers.filter(|it| it.seat() != store.reader().seat());
        store.reader().compare_times(|questions| peers.map(|it| it.times(questions)).collect())
    };
    let may_seal = Vec::from_iter(stores.iter().map(|it| it.as_ref().is_some_and(is_on_time)));
    let mut statuses = Vec::new();
    // All make room before any takes some.
    for store in &mut stores {
        let measure = |store: &Store| (store.reader().measure(), store.reader().status()).1;
        statuses.push(store.as_ref().map(measure).transpose()?);
        match store.iter_mut().try_for_each(|store| store.prune(before)) {
            Err(Error::Full(_)) => {}
            pruned => pruned?,
        }
    }
    let finish = |((store, may_seal), whole): ((Option<Store>, bool), Option<Status>)| {
        let Some((mut store, whole)) = store.zip(whole) else { return Ok(None) };
        store.prune(before)?;
        // On a full disk, a new volume would take the room that has just been made.
        let has_room = store.reader().status()?.disk.free_bytes >= CHECKPOINT_BYTES;
        match (may_seal && has_room).then(|| store.checkpoint().and_then(|()| store.prune(before)))
        {
            None | Some(Ok(()) | Err(Error::Full(_))) => {
                Ok(Some([whole, store.reader().status()?]))
            }
            Some(Err(error)) => Err(error),
        }
    };
    stores.into_iter().zip(may_seal).zip(statuses).map(finish).collect()
}
