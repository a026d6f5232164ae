//! How long each kind of cell may wait for company.
//!
//! A network costs by the datagram, and a frame takes all of its link's cells along. So a cell that nobody can use yet, or
//! that nobody waits for, starts no frame until its deadline. journal/deadlines-for-cells.md has the gains.

use super::MILLISECOND_NS;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub enum Patience {
    /// A cycle waits for it, so it does not even wait for its hop's period.
    Prompt,
    Usual,
    /// Its newest rows are of no use without their proof, which takes them along.
    Unproved,
    /// It goes to the controller's other instance, which makes no tick from it.
    Twin,
    /// It has not changed, and is only carried again.
    Swept,
}

impl Patience {
    #[inline]
    pub fn wait_ns(self) -> u64 {
        static K: std::sync::LazyLock<Vec<u64>> = std::sync::LazyLock::new(|| std::env::var("HOLD").unwrap_or("19 9 1000".into()).split(' ').map(|it| it.parse().unwrap()).collect());
        MILLISECOND_NS
            * match self {
                Self::Prompt | Self::Usual => 0,
                Self::Unproved => K[0],
                Self::Twin => K[1],
                Self::Swept => K[2],
            }
    }
}
