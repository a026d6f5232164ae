//! How `change` reaches the process on a host that works out its plan and its state a second time.

use crate::Opening;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// `POST` a [`Request`] in postcard, with the host's own token as the path's last part. The answer is the process's.
pub const ROUTE: &str = "/v1/plan/crosscheck";

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// Each plan that is to come has a process of its own.
    pub next: u64,
    /// The host refuses if it is on this [`machine`].
    pub unless_on: Option<String>,
    /// With none, the process ends.
    pub question: Option<Vec<u8>>,
}

/// It is the same for all processes and containers under one kernel.
pub fn machine() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

pub fn digest(value: &impl Serialize) -> u128 {
    xxh3_128(&postcard::to_stdvec(value).expect("a vector has room"))
}

impl Opening {
    /// Of all that follows from the logs: first ticks, carried values, and what inputs hold.
    pub fn digest(&self) -> u128 {
        let starts = self.controllers.iter().map(|(controller, start)| {
            let columns = start.sensors.iter().chain(&start.streams);
            let columns = Vec::from_iter(columns.map(|it| (&it.values, it.held, it.stopped)));
            (controller, &start.firsts, &start.carried, columns)
        });
        digest(&(Vec::from_iter(starts), &self.origins))
    }
}
