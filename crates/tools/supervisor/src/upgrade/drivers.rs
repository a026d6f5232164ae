//! Which sensors and lamps had a driver before this process started, and which of those lack one now.
//!
//! The host keeps this, since `upgrade` may be interrupted, and cannot ask a host of another protocol.

use deploy::upgrade::Unserved;
use field::served::signals;
use std::collections::BTreeMap;
use std::path::Path;

/// What the environment has room for.
const MOST_SIGNALS: usize = 100_000;

#[derive(Default)]
pub enum Wired {
    #[default]
    Unknown,
    /// As the last process has [noted](note) it.
    Noted(String),
    /// Whether a driver owned each sensor. Lamps are unknown.
    Owned(BTreeMap<String, bool>),
}

/// A digit for each signal of the host that runs on this directory, which is 1 if it has a driver.
pub fn note(data: &Path) -> Option<String> {
    let signals = signals(data).ok().filter(|it| it.len() <= MOST_SIGNALS)?;
    Some(signals.iter().map(|it| if it.has_driver { '1' } else { '0' }).collect())
}

impl Wired {
    /// For a process that has yet to give its drivers a catalogue. Those that have outlived the last process still own
    /// their sensors. If none has, all may have ended with it.
    pub fn left_in(data: &Path) -> Self {
        let owned = field::owners::owned(data).ok();
        owned.filter(|it| it.values().any(|&it| it)).map_or(Self::Unknown, Self::Owned)
    }

    pub fn unserved(&self, data: &Path) -> Result<Vec<Unserved>, field::Error> {
        let all = signals(data)?;
        let count = all.len();
        let bare = all.into_iter().enumerate().filter(|it| !it.1.has_driver);
        let unserved = bare.filter_map(|(at, it)| {
            let had_driver = match self {
                Self::Noted(digits) if digits.len() == count => Some(digits.as_bytes()[at] == b'1'),
                Self::Owned(owned) => owned.get(&it.name).copied(),
                _ => None,
            };
            let unserved =
                Unserved { signal: it.name, node: it.node, is_lost: had_driver.is_some() };
            had_driver.unwrap_or(it.is_declared).then_some(unserved)
        });
        Ok(unserved.collect())
    }
}
