//! A storm's new machines, all in zone 0.

use super::super::scripts::Outcome;
use super::{Harm, Storm, ZONES};
use crate::{Machine, MemoryStore, RecorderPhase, SEATS};
use rand::prelude::*;

impl Storm {
    /// A third recorder is away, for long enough or not, and `seat` is replaced as that comes back.
    pub(super) fn replace(&mut self, seat: usize) -> Outcome {
        let third = (seat + self.rng.random_range(1..SEATS)) % SEATS;
        let partner = SEATS - seat - third;
        self.world.boot_the_stopped();
        self.run_up_to(40)?;
        let mut sleeper = self.world.zones[0].recorders[third].take();
        self.run_up_to(40)?;
        self.backups.push(self.disks());
        self.world.zones[0].recorders[third] = sleeper.take_if(|_| self.rng.random());
        if self.rng.random() {
            self.world.boot_recorder(0, partner);
        }
        self.world.boot_the_stopped();
        self.run_up_to(12)?;
        if self.lost[0].is_some() {
            return Ok(());
        }

        let image = self.recent(self.backups.len(), 1);
        let zone = &mut self.world.zones[0];
        let old = (zone.machines[seat], zone.disks[seat].clone());
        zone.machines[seat] = Machine { id: old.0.id + 1, is_sole: false };
        if self.rng.random() {
            zone.disks[seat] = MemoryStore::default();
        }
        self.lost[0] = Some(seat);
        self.world.boot_recorder(0, seat);
        self.run_up_to(80)?;

        let mut revived = self.world.clone();
        (0..ZONES).for_each(|zone| revived.cut_power(zone));
        revived.kill_host(0, third);
        let zone = &mut revived.zones[0];
        (zone.machines[seat], zone.disks[seat]) = old;
        zone.disks[partner] = self.backups[image][0][partner].clone();
        revived.messages.clear();
        revived.run_all(60)?;

        if self.world.zones[0].phase(seat) == Some(RecorderPhase::Barred) {
            self.declare_sole(seat);
        }
        Ok(())
    }

    fn run_up_to(&mut self, rounds: usize) -> Outcome {
        (0..self.rng.random_range(0..rounds))
            .try_for_each(|_| self.round(self.loss / 3.0, |_| false).map(drop))
    }

    fn declare_sole(&mut self, seat: usize) {
        self.world.zones[0].machines[seat].is_sole = true;
        self.world.boot_recorder(0, seat);
    }

    /// Only a machine that has yet to serve may need that. Returns how much the zone has then saved.
    pub(super) fn wipe_old_machines(&mut self) -> Result<usize, Harm> {
        self.lost[0].into_iter().for_each(|seat| self.declare_sole(seat));
        self.world.boot_the_stopped();
        let mut tries = std::iter::repeat_with(|| self.world.goes_on()).take(10);
        tries.find(|it| *it != Err(Harm::Stuck)).unwrap_or(Err(Harm::Stuck))?;
        Ok(self.world.committed[0])
    }
}
