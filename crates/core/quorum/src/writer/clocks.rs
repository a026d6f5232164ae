//! The clock readings that travel with requests and statuses. They serve ages and pacing, and the log does not depend on them.

use super::Writer;
use crate::SEATS;
use crate::frames::{Call, Status};
use core::time::Duration;

impl Writer {
    /// Each recorder's clock, as its latest status has it, and what the medium has noted of that status's arrival.
    #[inline]
    pub fn clocks(&self) -> [Option<(i64, Option<[u8; 8]>)>; SEATS] {
        core::array::from_fn(|seat| {
            Some((self.statuses[seat].as_ref()?.clock?, self.annexes[seat]))
        })
    }

    /// At least so long had passed since the last entry of the log that it has adopted, when it was promised its epoch.
    /// It is the shorter of the two promisers' times, so one wrong clock cannot make it too long.
    pub fn silence(&self) -> Duration {
        Duration::from_millis(self.adopted.silent_ms.into())
    }

    /// Before each [`sample`](Self::sample), with the low bits of any clock of its own.
    pub fn set_clock(&mut self, clock: u32) {
        self.clock = Some(clock);
    }

    /// For each of those [clocks](Self::clocks), a reading of its own that came earlier.
    pub fn earlier_readings(&self) -> [Option<u32>; SEATS] {
        self.statuses.map(|status| match status.filter(|it| it.promised() == self.epoch)? {
            Status { promise: None, .. } => self.asked_at,
            Status { call: Call::Answer(clock), .. } => Some(clock),
            _ => None,
        })
    }
}
