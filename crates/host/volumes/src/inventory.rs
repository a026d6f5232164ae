//! Noticing that files have gone from a shelf, for a look at each of its directories.

use crate::shelf::entries;
use crate::{Name, Shelf};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

/// Two changes to a directory that are this close may leave it with the same time.
const GRAIN: Duration = Duration::from_secs(3);

/// By directory: when it was last changed, if that is long enough ago to tell, and its volumes then.
#[derive(Default)]
pub struct Inventory(BTreeMap<PathBuf, (Option<SystemTime>, BTreeSet<Name>)>);

impl Inventory {
    /// The volumes that the shelf had at the last call, and has no longer.
    pub fn vanished(&mut self, shelf: &Shelf) -> Vec<Name> {
        let (mut earlier, mut vanished) = (std::mem::take(&mut self.0), Vec::new());
        for dir in entries(shelf.dir()) {
            let changed = dir.metadata().and_then(|it| it.modified()).ok();
            let changed = changed.filter(|it| it.elapsed().is_ok_and(|age| age > GRAIN));
            let (known, mut names) = earlier.remove(&dir).unwrap_or_default();
            if changed.is_none() || changed != known {
                let present = entries(&dir).filter_map(|path| Shelf::name_at(&path)).collect();
                vanished.extend(names.difference(&present));
                names = present;
            }
            self.0.insert(dir, (changed, names));
        }
        vanished.extend(earlier.into_values().flat_map(|it| it.1));
        vanished
    }
}
