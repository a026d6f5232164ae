//! The driver that carries a host's links. [`protocol::field::Linker`] has its rules.

use crate::catalogue::LinkNetwork;
use crate::driver::each;
use crate::opened::Scope;
use crate::{Driver, Error};
use port::SEAL_BYTES;
use std::collections::BTreeMap;
use std::path::Path;

/// A cell, with the caller's number for the host at its other end.
pub type LinkCell = (usize, Vec<u8>);

/// What the caller has made sure of.
#[derive(Clone, Debug, Default)]
pub struct LinkHosts {
    /// Each host's area, by the host's number.
    pub areas: Vec<String>,
    /// The latest of each area.
    pub incarnations: BTreeMap<String, u64>,
}

impl Driver {
    /// The host starts this driver itself.
    pub fn open_linker(dir: &Path) -> Result<Self, Error> {
        let mut scopes = [(); 2].map(|()| Scope::new(dir, None));
        scopes.iter_mut().for_each(|scope| scope.is_linker = true);
        Self::new(scopes)
    }

    /// None while the plan gives this host no link.
    pub fn link_network(&self) -> Option<&LinkNetwork> {
        self.a.link_network()
    }

    /// Gives the controllers what has arrived, and returns what is to be sent to the `hosts`. Each cell has
    /// channel A's payload and channel B's seal.
    pub fn exchange_links(
        &mut self,
        arrived: &[LinkCell],
        hosts: &LinkHosts,
    ) -> Result<Vec<LinkCell>, Error> {
        self.soundness()?;
        let [a, b] = each!(self.exchange_links(arrived, hosts));
        self.note_agreement(a.as_ref().ok() == b.as_ref().ok());
        let mut cells = self.soundness().and(a)?;
        for ((_, cell), (_, of_b)) in cells.iter_mut().zip(b?) {
            cell[..SEAL_BYTES].copy_from_slice(&of_b[..SEAL_BYTES]);
        }
        Ok(cells)
    }
}
