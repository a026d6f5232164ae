//! When a home that is kept away gives up a lead that it has got with no election.
//!
//! Each era begins with its homes as leaders, since the recorders do not know of the operator's wish. A home that was
//! elected keeps its lead, since its standby has failed or has been told to resign.

use quorum::EraTag;

/// The triggers for which it leads first. By then its standby has heard of the era, and has said what it lacks.
const SETTLING: u8 = 25;

#[derive(Clone, Copy, Debug, Default)]
pub struct Absence {
    /// The last era in which it stood by while it was kept away.
    stood_by_in: Option<EraTag>,
    led: u8,
}

impl Absence {
    /// At each trigger, with the era in which it stands by or leads. Returns whether to resign now, which it says once.
    #[inline]
    pub fn is_due(&mut self, stands_by_in: Option<EraTag>, leads_in: Option<EraTag>) -> bool {
        self.stood_by_in = stands_by_in.or(self.stood_by_in).filter(|&it| Some(it) != leads_in);
        self.led = if leads_in.and(self.stood_by_in).is_some() { self.led + 1 } else { 0 };
        self.stood_by_in.take_if(|_| self.led == SETTLING).is_some()
    }
}
