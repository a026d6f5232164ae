//! The states that a scenario's next fault leads to.

use super::super::moves::{Message, claims_of};
use super::super::restore::Evidence;
use super::super::{Fault, Witness};
use super::{Core, Search, State, Violation, falls_short};
use crate::tests::rules::{
    Rule::{RepairAfterWriteOff, RepairOnceLevel},
    is_removed,
};
use crate::{Claim, MemoryStore, SEATS, Standing, Store, is_written_off, recover};

/// All that outlasts a restore: what is known, the disks, any node that runs on, and the cells.
pub(super) type Restored = (Core, [MemoryStore; SEATS], Option<u32>, Vec<Message>);

impl Search {
    pub(super) fn inject_fault(&mut self, mut state: State, number: u32) -> Result<(), Violation> {
        let Some(&fault) = self.rules.scenario.faults.get(usize::from(state.core.faults)) else {
            return Ok(());
        };
        state.core.faults += 1;
        let nonce = state.core.faults.into();
        let mut stores = self.stores(&state.core);
        if let Fault::Restore(disks, witness) = fault {
            return self.restore(&state, disks, witness, number);
        }
        if fault == Fault::Recover {
            let length = recover(stores.each_mut(), &[Claim::default()], 100 + nonce).unwrap()[0];
            let claims = claims_of(&stores[0].entries(0)[..length as usize]);
            let mut zone = self.rules.cold_start(nonce, stores);
            zone[0].claims = claims;
            return self.make_moves(state, zone.into_iter().enumerate().collect(), number);
        }
        if fault == Fault::Repair {
            let standing = |it: &MemoryStore| {
                let disk = it.clone().disk().unwrap();
                Some(Standing { disk, is_current: false, served: 0, machine: None })
            };
            let is_left = is_written_off(stores.each_ref().map(standing), 2);
            let are_level = claims_of(stores[0].entries(0)) == claims_of(stores[1].entries(0));
            if !(is_left || is_removed(RepairAfterWriteOff))
                || !(are_level || is_removed(RepairOnceLevel))
            {
                return Ok(());
            }
            let boot = self.rules.boot_recorder(2, nonce, MemoryStore::default());
            state.core.lost[2] = true;
            return self.make_moves(state, vec![(2, boot)], number);
        }
        for (seat, store) in stores.iter().enumerate().take(if nonce == 1 { 1 } else { SEATS }) {
            if matches!(fault, Fault::WriteOff | Fault::Continue) {
                let node = |seat: usize| &self.nodes[state.core.nodes[seat] as usize];
                let next = match fault {
                    Fault::WriteOff if seat < 2 => self.rules.write_off(node(seat), node(1 - seat)),
                    Fault::Continue if node(seat).is_current() => {
                        Some(self.rules.continue_recorder(seat, nonce, store.clone()))
                    }
                    _ => None,
                };
                next.map_or(Ok(()), |it| self.make_moves(state, vec![(seat, it)], number))?;
                continue;
            }
            let is_guess = |seat| seat == 2 && self.rules.scenario.faults.contains(&Fault::Repair);
            let others_lost =
                (0..SEATS).any(|it| it != seat && state.core.lost[it] && !is_guess(it));
            let disks = match fault {
                Fault::Restart => vec![store.clone()],
                Fault::Empty | Fault::Old | Fault::Replace if others_lost => continue,
                Fault::Replace if seat != 1 => continue,
                Fault::Old => self.backups(&state, seat),
                _ => vec![MemoryStore::default()],
            };
            let mut next = state;
            next.core.lost[seat] |= fault != Fault::Restart;
            if fault == Fault::Replace {
                next.core.replaced = Some(state.core.nodes[seat]);
            }
            for disk in disks {
                let boot = self.rules.boot_recorder(seat, nonce, disk);
                self.make_moves(next, vec![(seat, boot)], number)?;
            }
        }
        Ok(())
    }

    fn restore(
        &mut self,
        before: &State,
        disks: usize,
        witness: Witness,
        number: u32,
    ) -> Result<(), Violation> {
        let node = |place: usize| &self.nodes[before.core.nodes[place] as usize];
        let last_boot = SEATS + self.rules.scenario.live_boots(1).start;
        let evidence = Evidence::of(witness, &self.rules, [0, 1, 2].map(node), node(last_boot - 1));
        let [first, second, mut third] = [0, 1, 2].map(|seat| self.backups(before, seat));
        let third_node = node(2).clone();
        if disks < SEATS {
            third = vec![third_node.store().clone()];
        }
        let claim = self.known.insert_full(evidence.claim).0 as u8;
        let mut core = Core { faults: 1, claim, ..Core::default() };
        let known = ..evidence.claim.length as usize;
        core.committed[known].copy_from_slice(&before.core.committed[known]);
        core.lost[..disks].fill(true);
        let pairs = first.iter().flat_map(|a| second.iter().map(move |b| (a, b)));
        for stores in pairs.flat_map(|(a, b)| third.iter().map(move |c| [a, b, c])) {
            core.may_refuse = stores.iter().all(|&store| falls_short(store, evidence.claim));
            let may_run_on = disks < SEATS && !evidence.needs_a_start();
            for runs_on in [false, true].into_iter().filter(|&runs_on| may_run_on || !runs_on) {
                let running = runs_on.then_some(before.core.nodes[2]);
                if !self.restored.insert((
                    core,
                    stores.map(Clone::clone),
                    running,
                    evidence.cells.clone(),
                )) {
                    continue;
                }
                let recorder = |seat: usize| match seat {
                    2 if runs_on => self.rules.apply(&third_node, &[]),
                    _ => evidence.boot_recorder(&self.rules, seat, stores[seat].clone()),
                };
                let mut zone = std::array::from_fn(recorder);
                self.rules.open_era(&mut zone);
                let writer = evidence.boot_writer(&self.rules, &zone);
                let mut moves = Vec::from_iter(zone.into_iter().enumerate());
                moves.push((last_boot, writer));
                self.make_moves(State { core, ..State::default() }, moves, number)?;
            }
        }
        Ok(())
    }
}
