//! Lets a supervisor tell that the plan in its memory is still the plan that its files gave it.

use crate::change::crosscheck::digest;
use crate::share::Share;
use crate::{HostBundle, Opening, Settings};

/// Where the parts come from files, take these from a second read, so that no damage can be in both.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Fingerprints {
    share: u128,
    settings: u128,
    pub opening: u128,
}

impl Fingerprints {
    pub fn of(share: &Share, settings: &Settings, opening: &Opening) -> Self {
        Self { share: digest(share), settings: digest(settings), opening: digest(opening) }
    }
}

impl HostBundle {
    /// Whether its share, its settings and its opening are undamaged in memory.
    pub fn is_intact(&self) -> bool {
        Fingerprints::of(&self.share, &self.settings, &self.opening) == self.fingerprints
    }

    /// Whether its files have the same share, settings and opening as another's.
    pub fn has_plan_of(&self, other: &Self) -> bool {
        self.fingerprints == other.fingerprints
    }

    /// As [`Self::is_intact`] for the opening alone, which is quick enough for the gap at a change.
    pub fn is_opening_intact(&self) -> bool {
        digest(&self.opening) == self.fingerprints.opening
    }

    pub fn set_settings(&mut self, settings: Settings) {
        self.fingerprints.settings = digest(&settings);
        self.settings = settings;
    }
}
