//! Getting a peer's chain ready to be [adopted](super::sealer).
//!
//! Adopting it gives up the store's own copy of those ticks. So every volume from where the two chains
//! part is first read from the store's own shelf. That a file is there proves nothing.

use super::Reader;
use super::sealed::Sealed;
use crate::error::Result;
use std::collections::BTreeSet;
use std::sync::Arc;
use volumes::{Error, Name, Sources};

/// A peer's chain that is on the shelf.
#[derive(Clone)]
pub struct Offer {
    pub chain: Arc<Sealed>,
    /// But for these volumes, which no source has. Such a chain is only better than a gap.
    pub lost: BTreeSet<Name>,
}

impl Reader {
    /// Whether the chain that ends in `head` is seen to have this volume, under this number.
    pub(super) fn is_in_chain(&self, head: Name, name: Name, number: u64) -> bool {
        self.library.numbered(head, number).is_ok_and(|it| it == Some(name))
    }

    /// Fetches and reads the chain that ends in `name`, as far as it is neither the store's own nor the
    /// one that ends in `read`. None if it is of no use, or not all within reach.
    pub(super) fn examine(
        &self,
        name: Name,
        read: Option<Name>,
        sources: &Sources,
    ) -> Result<Option<Offer>> {
        let head = self.library.head(name).ok().or_else(|| sources.volume(name).ok()?.head());
        let Some(head) = head.filter(|head| self.layout.fits(head)) else { return Ok(None) };
        self.repair.note_peers_floor(head.floor());
        let chain = Arc::new(Sealed::new(&self.layout, Some(head)));

        let (is_needed, own_floor) = (self.needs_chain(&chain), self.floor.tick());
        let floor = self.floor.with(chain.floor()).max(if is_needed { 0 } else { own_floor });
        let known = [self.head().filter(|_| floor >= own_floor), read];
        let sources = sources.above(floor).pruned_below(self.pruned());
        let (mut lost, mut failure, mut passed) = (BTreeSet::new(), None, self.repair.lost());
        let mut visit = |name: Name, number: Option<u64>| {
            let has = |&head: &Name| {
                head == name || number.is_some_and(|it| self.is_in_chain(head, name, it))
            };
            if failure.is_some() || name.is_below(floor) || known.iter().flatten().any(has) {
                return None;
            }
            // A chain with a hole stays off the shelf while the store can do without it.
            match self.secure(name, &sources, &mut passed, is_needed) {
                Ok(Ok(volume)) => return Some(volume),
                Ok(Err(Error::Lost(name))) if is_needed => _ = lost.insert(name),
                outcome => failure = Some(outcome.map(|_| None)),
            }
            None
        };
        chain.base().into_iter().chain([name]).for_each(|root| volumes::walk(root, &mut visit));
        failure.unwrap_or(Ok(Some(Offer { chain, lost })))
    }

    /// Whether it has a gap, or lacks entries that the chain has.
    fn needs_chain(&self, chain: &Sealed) -> bool {
        let mirror = self.mirror();
        mirror.views.iter().zip(&mirror.state.logs).enumerate().any(|(number, (view, log))| {
            let is_ahead = chain.cuts[number].length > view.counted;
            view.has_gap || (is_ahead && !chain.leads_into(number, log))
        })
    }
}
