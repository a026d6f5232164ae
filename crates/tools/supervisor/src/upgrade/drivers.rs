//! Which sensors and lamps had a driver before a stop began or this process started, and which of those lack one now.
//!
//! The host keeps this, since `upgrade` may be interrupted, and cannot ask a host of another protocol.

use deploy::upgrade::Unserved;
use field::served::{Signal, signals};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

/// What the environment has room for.
const MOST_SIGNALS: usize = 100_000;

#[derive(Default)]
pub struct Wired {
    before: Mutex<Before>,
    /// Whether a stop has restarted the host, has begun without a restart, or has asked what is missing, and has yet to succeed.
    is_unsettled: AtomicBool,
    /// Whether a stop is about to restart it.
    is_stopping: AtomicBool,
}

#[derive(Default)]
enum Before {
    #[default]
    Unknown,
    /// As this process or the last has [noted](Wired::note) it.
    Noted(String),
    /// Whether a driver owned each sensor. Lamps are unknown.
    Owned(BTreeMap<String, bool>),
}

impl Wired {
    /// For a process that has yet to give its drivers a catalogue. With no `note`, those that have outlived the last
    /// process still own their sensors. If none has, all may have ended with it.
    pub fn new(note: Option<String>, is_unsettled: bool, data: &Path) -> Self {
        let owned = || field::owners::owned(data).ok().filter(|it| it.values().any(|&it| it));
        let before = note.map(Before::Noted).or_else(|| owned().map(Before::Owned));
        Self {
            before: before.unwrap_or_default().into(),
            is_unsettled: is_unsettled.into(),
            ..Self::default()
        }
    }

    pub fn begin_stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// A stop begins that will not restart the host. As at a restart, it answers for the drivers that are here now,
    /// unless an earlier stop has yet to succeed. What the host has never known stays unknown.
    pub fn begin_stop_in_place(&self, data: &Path) {
        if matches!(*self.before(), Before::Noted(_)) {
            self.renew(data);
            self.is_unsettled.store(true, Relaxed);
        }
    }

    /// A stop has succeeded, so a driver that is missing at the next upgrade was not lost by this one.
    pub fn settle(&self, data: &Path) {
        self.is_unsettled.store(false, Relaxed);
        self.renew(data);
    }

    fn renew(&self, data: &Path) {
        if !self.is_unsettled.load(Relaxed)
            && let Some(note) = self.note(data)
        {
            *self.before() = Before::Noted(note);
        }
    }

    fn before(&self) -> MutexGuard<'_, Before> {
        net::lock(&self.before)
    }

    /// For the next process.
    pub fn leaves_unsettled(&self) -> bool {
        self.is_unsettled.load(Relaxed) || self.is_stopping.load(Relaxed)
    }

    /// Each signal of the host that runs on this directory, with whether it had a driver, if that is known.
    fn compare(&self, data: &Path) -> Result<Vec<(Signal, Option<bool>)>, field::Error> {
        let all = signals(data)?;
        let (count, before) = (all.len(), self.before());
        let with_past = |(at, it): (usize, Signal)| {
            let had_driver = match &*before {
                Before::Noted(marks) if marks.len() == count => {
                    Some(marks.as_bytes()[at]).filter(|&it| it != b'?').map(|it| it == b'1')
                }
                Before::Owned(owned) => owned.get(&it.name).copied(),
                _ => None,
            };
            (it, had_driver)
        };
        Ok(all.into_iter().enumerate().map(with_past).collect())
    }

    /// For the next process: `1` for each signal that has a driver. Until a stop has succeeded, also `1` for each that has
    /// lost one, and `?` for each that may have. So no further restart makes a stop pass over what it has missed.
    pub fn note(&self, data: &Path) -> Option<String> {
        let all = self.compare(data).ok().filter(|it| it.len() <= MOST_SIGNALS)?;
        let is_unsettled = self.is_unsettled.load(Relaxed);
        let mark = |(it, had_driver): (Signal, _)| match had_driver {
            _ if it.has_driver => '1',
            Some(true) if is_unsettled => '1',
            None if is_unsettled => '?',
            _ => '0',
        };
        Some(all.into_iter().map(mark).collect())
    }

    pub fn unserved(&self, data: &Path) -> Result<Vec<Unserved>, field::Error> {
        self.is_unsettled.store(true, Relaxed);
        let bare = self.compare(data)?.into_iter().filter(|it| !it.0.has_driver);
        let unserved = bare.filter_map(|(it, had_driver)| {
            let unserved =
                Unserved { signal: it.name, node: it.node, is_lost: had_driver.is_some() };
            had_driver.unwrap_or(it.is_declared).then_some(unserved)
        });
        Ok(unserved.collect())
    }
}
