//! How long each kind of cell may wait for company.
//!
//! A network costs by the datagram, and a frame takes all of its link's cells along. So a cell that nobody can use yet, or
//! that nobody waits for, starts no frame until its deadline. journal/deadlines-for-cells.md has the gains.

use super::MILLISECOND_NS;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub enum Patience {
    /// A cycle or a commit waits for it, so it does not even wait for its hop's period.
    Prompt,
    Usual,
    /// Its newest rows are of no use without their proof, which takes them along.
    Unproved,
    /// It has not changed, and is only carried again.
    Swept,
}

impl Patience {
    #[inline]
    pub fn wait_ns(self) -> u64 {
        match self {
            Self::Prompt | Self::Usual => 0,
            // It has left by its writer's next trigger.
            Self::Unproved => (trace::TICK_MS as u64 - 1) * MILLISECOND_NS,
            Self::Swept => 1_000 * MILLISECOND_NS,
        }
    }
}
