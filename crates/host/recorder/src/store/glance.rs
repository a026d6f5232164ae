//! What a store's files say of where its history begins, for a host whose recorder does not answer.

use super::Settings;
use super::checkpoint::{Checkpoint, CheckpointFile};
use super::reader::own_prune;
use volumes::{Head, Shelf};

/// The tick below which it gives no outputs, and its floor. It takes no lock, and writes nothing.
pub fn beginning(settings: &Settings) -> Option<(u64, u64)> {
    let file =
        CheckpointFile::new(&settings.dir.join(super::directory::STORE), settings.identity.seed());
    let Checkpoint { state, head } = file.and_then(|it| it.read()).ok()?;
    // The journal may have the era in which it was pruned, so a mark that is not known here may still be its own.
    let pruned = own_prune(&Shelf::within(&settings.dir), settings, &state)?;
    Some((pruned, head.as_ref().map_or(0, Head::floor).max(settings.floor)))
}
