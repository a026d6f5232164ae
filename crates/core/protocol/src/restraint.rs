//! The ticks that a change keeps a controller from firing.

/// The most ticks at which the regions of one plan can change.
pub const MAX_GROUPS: usize = 16;

/// Ranges of ticks, each with its first tick and the tick after its last.
pub type Barred = [(u64, u64); MAX_GROUPS - 1];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restraint {
    /// Nothing fires at or past this.
    pub end: u64,
    /// Nor within these, which hold the regions that are further behind.
    pub barred: Barred,
}
