//! Catching a `change` in its last steps.

use super::{Background, eventually, is_alive};
use std::fs;

/// Waits until a supervisor has told its controllers their last tick, or `change` has ended.
pub fn await_hold(host: &Background, change: &Background) {
    await_last_tick(host, change);
}

/// The same, and gives the first tick that they are not to fire.
pub fn await_last_tick(host: &Background, change: &Background) -> Option<u64> {
    await_limit(host, change, |last| last < u64::MAX)
}

/// The same for any hold whose last tick is `wanted`. A hold that only slows them has the highest.
pub fn await_limit(host: &Background, change: &Background, wanted: fn(u64) -> bool) -> Option<u64> {
    let hold = eventually("a controller runs", || {
        let hold = host.children().into_iter().find_map(|pid| {
            let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
            let is_old = line.contains("\0controller\0") && !line.contains("--wait");
            Some(node::hold::Hold::beside(line.split('\0').nth(3).filter(|_| is_old)?.as_ref()))
        });
        (hold.is_some() || !is_alive(change.pid())).then_some(hold)
    })?;
    let is_wanted = |it: &node::hold::Lease| it.restraint().is_some() && wanted(it.limit.last.to);
    eventually("it holds", || {
        let last = hold.read().filter(is_wanted).map(|it| it.limit.last.to);
        (last.is_some() || !is_alive(change.pid())).then_some(last)
    })
}
