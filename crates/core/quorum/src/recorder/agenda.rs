//! Which logs a step must attend to. Any other costs a look at three cells' versions and at one deadline.

use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use fixedbitset::FixedBitSet;
use port::Port;

/// What ends a log's rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Alarm {
    /// A change to any of these. A step samples the first two.
    pub cells: [u32; 3],
    /// On the clock of [`super::hosts::Hosts`].
    pub at: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Agenda {
    alarms: Vec<Alarm>,
    /// The logs of the present step.
    due: FixedBitSet,
}

impl Agenda {
    /// With every log due.
    pub fn new(logs: usize) -> Self {
        Self { alarms: vec![Alarm::default(); logs], due: FixedBitSet::with_capacity(logs) }
    }

    /// Makes a log due at the next step.
    #[inline]
    pub fn wake(&mut self, log: usize) {
        self.alarms[log].at = Duration::ZERO;
    }

    pub fn wake_all(&mut self) {
        self.alarms.fill(Alarm::default());
    }

    /// Finds the logs of this step. Those that have been `touched` since the last are among them.
    #[inline]
    pub fn draw_up(&mut self, port: &impl Port, now: Duration, touched: &FixedBitSet) {
        self.due.clone_from(touched);
        for (log, Alarm { cells, at }) in self.alarms.iter().enumerate() {
            if *at <= now || cells.iter().any(|&cell| port.changed(cell as usize)) {
                self.due.insert(log);
            }
        }
        let cells = self.due.ones().flat_map(|log| &self.alarms[log].cells[..2]);
        cells.for_each(|&cell| port.warm_sample(cell as usize));
    }

    /// Ends the step.
    #[inline]
    pub fn set_alarms(&mut self, alarm: impl Fn(usize) -> Alarm) {
        self.due.ones().for_each(|log| self.alarms[log] = alarm(log));
    }

    #[inline]
    pub fn due(&self) -> impl Iterator<Item = usize> {
        self.due.ones()
    }
}
