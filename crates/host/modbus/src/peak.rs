//! The longest of recent times.

use field::since_boot;
use std::time::Duration;

/// A time is remembered for one or two of these.
const WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Peak {
    windows: [Duration; 2],
    turned: Duration,
}

impl Peak {
    pub fn add(&mut self, time: Duration) {
        let now = since_boot();
        if now > self.turned + WINDOW {
            (self.windows, self.turned) = ([Duration::ZERO, self.windows[0]], now);
        }
        self.windows[0] = self.windows[0].max(time);
    }

    pub fn get(&self) -> Duration {
        self.windows[0].max(self.windows[1])
    }
}
