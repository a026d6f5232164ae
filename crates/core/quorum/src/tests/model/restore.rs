//! Two or three disks put back together (rule 15).
//!
//! Each gets any state that it has ever had. Every cell and message is gone, and so is every boot of
//! the writer so far. What remains is one witness. The entries that it knows of must stay, and the
//! others may be lost.

use super::moves::{Message, Move, Node, Rules};
use crate::epoch::{Vote, mark};
use crate::{Claim, MemoryStore, SEATS, Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    /// The writer's next boot has the last one's count, and is heard once an era has opened. Until
    /// then the recorders serve what they have.
    Controller,
    /// The same, but its first demand is in their cells when they start.
    Demand,
    /// The recorders have that count, from their hosts.
    Note,
    /// The last boot's entries are still in the recorders' cells.
    Entries,
    /// The last receipts of the first two recorders are still in the third one's cells.
    Receipts,
}

/// What outlives a restore.
pub struct Evidence {
    witness: Witness,
    /// What it shows to have been committed.
    pub claim: Claim,
    pub cells: Vec<Message>,
}

impl Evidence {
    pub fn of(witness: Witness, rules: &Rules, recorders: [&Node; SEATS], writer: &Node) -> Self {
        let (claim, cells) = if witness == Witness::Receipts {
            let receipt = |seat: usize| {
                let mut store = recorders[seat].store().clone();
                let (meta, starts) = (store.meta(0).unwrap(), store.disk().unwrap().starts);
                (seat < 2 && meta.is_receipt()).then_some(Vote { starts, rank: meta.rank() })
            };
            let shown = recorders[..2].iter().flat_map(|node| rules.apply(node, &[]).sent);
            let cells = shown.filter(|message| rules.is_between_peers(message, 2)).collect();
            (mark(std::array::from_fn(receipt)).unwrap_or_default().into(), cells)
        } else {
            let Node::Writer { writer, .. } = writer else { unreachable!("it is a writer") };
            match witness {
                // A boot that is still committing shows what it adopted as settled.
                Witness::Entries => {
                    (writer.claim().raised(writer.shown_claim()), rules.every_run(writer))
                }
                Witness::Demand => {
                    let boot = rules.scenario.boots.len() - 1;
                    (writer.claim(), rules.boot_writer(boot, writer.claim(), &[]).sent)
                }
                _ => (writer.claim(), Vec::new()),
            }
        };
        Self { witness, claim, cells }
    }

    /// Whether the third recorder must start again to learn of it.
    pub fn needs_a_start(&self) -> bool {
        self.witness == Witness::Receipts
    }

    pub fn boot_recorder(&self, rules: &Rules, seat: usize, disk: MemoryStore) -> Move {
        let note = if self.witness == Witness::Note { self.claim } else { Claim::default() };
        rules.boot_recorder_with(seat, 1, disk, note, &Vec::from_iter(&self.cells))
    }

    pub fn boot_writer(&self, rules: &Rules, zone: &[Move; SEATS]) -> Move {
        let is_told = matches!(self.witness, Witness::Controller | Witness::Demand);
        let claim = if is_told { self.claim } else { Claim::default() };
        rules.boot_writer(rules.scenario.boots.len() - 1, claim, zone)
    }
}
