//! What the parts of a recorder share: the state that goes to disk, and the group commit.

use super::guarded::Guarded;
use super::replica::Replica;
use crate::address::Address;
use crate::chain::Prefix;
use crate::claim::{Claim, Claims};
use crate::epoch::{Epoch, Vote};
use crate::lineage::{Fate, Lineage};
use crate::standing::{Machine, Standing};
use crate::store::{Batch, DiskMeta, LogMeta, Store};
use crate::wiring::RecorderWiring;
use alloc::vec;
use alloc::vec::Vec;
use fixedbitset::FixedBitSet;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Ledger {
    zone: u32,
    pub seat: usize,
    /// The peers' seats. Elsewhere a peer is its position here.
    pub peers: [usize; 2],
    /// Whether other zones take part in its eras.
    pub is_linked: bool,
    pub machine: Option<Machine>,
    /// As in its [`Standing`].
    pub served: u64,
    pub disk: DiskMeta,
    stored_disk: DiskMeta,
    lineage: Lineage,
    is_lineage_stored: bool,
    pub replicas: Guarded<Replica>,
    /// By log, the last receipt that it gave before it closed. Two tell an audit what was committed.
    pub receipts: Guarded<Option<Vote>>,
    /// The logs that may have changed since their cells were last shown.
    pub touched: FixedBitSet,
    /// For statuses to show. It is not stored.
    pub clock: Option<i64>,
}

/// What a recorder has learnt from its host and its cells while it was not open. It is not stored.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct HeardClaims {
    /// By log.
    pub claims: Guarded<Claims>,
    /// No claim is of a later epoch, so none is of an era above this.
    pub highest: Epoch,
}

impl HeardClaims {
    pub fn new(logs: usize) -> Self {
        Self { claims: vec![Claims::default(); logs].into(), highest: Epoch::default() }
    }

    pub fn note(&mut self, log: usize, committed: Claim, seen_in: Epoch) {
        self.claims[log].add(committed);
        self.highest = self.highest.max(seen_in);
    }
}

impl Ledger {
    pub fn read<S: Store>(wiring: &RecorderWiring, store: &mut S) -> Result<Self, S::Error> {
        let disk = store.disk()?;
        let mut ledger = Self {
            zone: wiring.zone,
            seat: wiring.seat.into(),
            peers: wiring.peers.each_ref().map(|peer| peer.seat.into()),
            is_linked: wiring.linked.len() > 1,
            disk,
            stored_disk: DiskMeta::default(),
            lineage: Lineage::default(),
            is_lineage_stored: true,
            replicas: Vec::new().into(),
            receipts: vec![None; wiring.logs.len()].into(),
            touched: FixedBitSet::with_capacity(wiring.logs.len()),
            clock: None,
            machine: None,
            served: if disk.has_served && !disk.was_recovered {
                disk.starts[usize::from(wiring.seat)]
            } else {
                0
            },
        };
        ledger.load(store)?;
        Ok(ledger)
    }

    fn load<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        (self.stored_disk, self.lineage) = (store.disk()?, store.lineage()?);
        self.is_lineage_stored = true;
        let logs = 0..self.receipts.len();
        let replicas: Result<Vec<_>, _> = logs.map(|log| Replica::read(store, log)).collect();
        self.replicas = replicas?.into();
        self.receipts.fill(None);
        self.remember_receipts();
        Ok(())
    }

    /// Whether it has used a log's state that had changed by itself. Nothing may then be stored or shown.
    #[inline]
    pub fn is_damaged(&self) -> bool {
        self.replicas.is_damaged() || self.receipts.is_damaged()
    }

    /// Lets the logs' states rest, and returns a checksum of all else.
    pub fn seal(&mut self) -> u64 {
        #[rustfmt::skip]
        let Self {
            zone, seat, peers, is_linked, machine, served, disk, stored_disk, lineage, is_lineage_stored, replicas, receipts,
            touched, clock,
        } = self;
        replicas.seal();
        receipts.seal();
        let own = (zone, seat, peers, is_linked, machine, served, replicas.len(), receipts.len());
        crate::checksum(&(own, disk, stored_disk, lineage, is_lineage_stored, touched, clock))
    }

    /// Before a promise or a new start number hides them. A disk that was stored while its start had
    /// yet to serve shows none, since that start may not have known of every promise.
    pub fn remember_receipts(&mut self) {
        if !self.disk.has_served && !without!(ReceiptsServed) {
            return;
        }
        for (receipt, replica) in self.receipts.iter_mut().zip(self.replicas.iter()) {
            // It keeps the start numbers that it first had, since its peers' later starts would void it.
            let rank = replica.meta().rank();
            let is_new = receipt.is_none_or(|it| it.rank != rank);
            if is_new && (replica.meta().is_receipt() || without!(ReceiptsOnly)) {
                *receipt = Some(Vote { starts: self.disk.starts, rank });
            }
        }
    }

    /// Gives up a disk of another history. What takes its place is like a copy from the run's start.
    pub fn set_aside<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        if self.is_damaged() {
            return Ok(());
        }
        store.set_aside()?;
        self.disk.written_off = None;
        self.load(store)?;
        self.commit(store)
    }

    /// A recorder's position among the peers.
    pub fn peer(&self, Address { zone, seat }: Address) -> Option<usize> {
        self.peers.iter().position(|&peer| zone == self.zone && peer == usize::from(seat))
    }

    pub fn address_of(&self, peer: usize) -> Address {
        Address { zone: self.zone, seat: self.peers[peer] as u8 }
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub fn set_lineage(&mut self, lineage: Lineage) {
        self.is_lineage_stored &= self.lineage == lineage;
        self.lineage = lineage;
    }

    pub fn set_fate(&mut self, fate: Fate) {
        self.is_lineage_stored &= self.lineage.fate == fate;
        self.lineage.fate = fate;
    }

    /// Takes note that its last era has opened.
    pub fn note_opened(&mut self) {
        let last = self.lineage.last();
        self.is_lineage_stored &= core::mem::replace(&mut self.lineage.opened, last) == last;
    }

    /// Whether the store's archive leads into its logs, as they will be after the next commit.
    pub fn is_complete<S: Store>(&self, store: &mut S) -> Result<bool, S::Error> {
        Ok(store.is_complete()? && !self.replicas.iter().any(Replica::is_about_to_skip))
    }

    pub fn standing(&self, is_current: bool) -> Standing {
        Standing { disk: self.disk, is_current, served: self.served, machine: self.machine }
    }

    /// From here on its machine is never barred (rule 23).
    pub fn take_seat(&mut self) {
        self.machine.into_iter().for_each(|it| self.disk.machines[self.seat] = it.id);
    }

    pub fn note_serving(&mut self) {
        self.take_seat();
        let disk = &mut self.disk;
        (disk.has_served, disk.was_put_back, disk.is_recalled) = (true, false, false);
        disk.was_recovered = self.machine.is_none();
        if !disk.was_recovered {
            self.served = disk.starts[self.seat];
        }
    }

    pub fn metas(&self) -> Vec<LogMeta> {
        self.replicas.iter().map(|replica| *replica.meta()).collect()
    }

    pub fn settled(&self) -> Vec<Prefix> {
        self.replicas.iter().map(Replica::settled).collect()
    }

    pub fn promised(&self) -> Epoch {
        self.replicas.iter().map(|replica| replica.meta().promised).max().unwrap_or_default()
    }

    pub fn touch(&mut self, log: usize) -> &mut Replica {
        self.touched.insert(log);
        &mut self.replicas[log]
    }

    pub fn commit<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        self.take_batch().map_or(Ok(()), |batch| store.commit(&batch))
    }

    /// All that has yet to be stored. The recorder must stop unless it is.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let mut changes = Vec::with_capacity(self.touched.count_ones(..));
        changes.extend(self.touched.ones().filter_map(|log| self.replicas[log].take_change(log)));
        let disk = (self.disk != self.stored_disk).then_some(self.disk);
        let lineage = (!self.is_lineage_stored).then(|| self.lineage.clone());
        (self.stored_disk, self.is_lineage_stored) = (self.disk, true);
        Some(Batch { disk, lineage, changes })
            .filter(|it| *it != Batch::default() && !self.is_damaged())
    }
}
