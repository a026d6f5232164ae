//! Replaces a shelf's pruned copies with whole ones, where a source still has those.
//!
//! A shelf may hold leftovers of a chain that another zone has kept since, and a prune by version 0.4.0 has cut
//! those too. They must be made whole before that zone's copies are given up.

use crate::file::{MARK, read_prune_mark};
use crate::{Error, Library, Name, Shelf, Sources, Volume};
use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

const INDEX_CACHE_BYTES: usize = 16 << 20;

impl Shelf {
    /// For the chains of these heads, which are here. It looks at the last bytes of every file, and reads whole only
    /// the pruned volumes that are later than the sources' own prune.
    pub fn mend_pruned(
        &self,
        heads: &[Name],
        sources: &Sources,
        stored: &mut impl FnMut(&Volume),
    ) -> Result<(), Error> {
        let wanted = self.names().filter(|&name| !sources.has_given_up(name));
        let pruned = BTreeSet::from_iter(wanted.filter(|&name| self.prune_tick_of(name).is_some()));
        let library = Library::new(Sources::new([self.clone()]), INDEX_CACHE_BYTES);
        for &head in heads.iter().filter(|&&head| !pruned.is_empty() && library.head(head).is_ok())
        {
            let numbered = |number| library.numbered(head, number).ok().flatten();
            // No source has the outputs below this tick.
            let mut gone = 0;
            let oldest = numbered(1).map_or(0, |name| name.reach);
            for &name in pruned.iter().rev().filter(|it| (oldest..=head.reach).contains(&it.reach))
            {
                if name.reach <= gone {
                    break;
                }
                let is_in_chain =
                    library.head(name).is_ok_and(|it| numbered(it.contents.number) == Some(name));
                if is_in_chain && self.read(name).is_some() {
                    let best = self.secure(name, sources, stored)?;
                    gone = best.pruned_outputs().map(|extent| extent.next).fold(gone, u64::max);
                }
            }
        }
        Ok(())
    }

    /// None unless the volume's file ends in the mark of a prune.
    fn prune_tick_of(&self, name: Name) -> Option<u64> {
        let (file, mut mark) = (File::open(self.path(name)).ok()?, [0; MARK]);
        file.read_exact_at(&mut mark, file.metadata().ok()?.len().checked_sub(MARK as u64)?)
            .ok()?;
        read_prune_mark(&mark)
    }
}
