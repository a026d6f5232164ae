//! What every process on a host asks of the standard library.

use std::sync::{Mutex, MutexGuard};
use std::time::SystemTime;

/// Takes a mutex under which nothing panics. If something has, so does this, since the value may be half written.
#[track_caller]
pub fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("nothing panics while it holds a lock")
}

/// Gives each item a thread, for work that mostly waits for hosts or disks. The results are in order.
pub fn at_once<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|it| it.join().expect("the work does not panic")).collect()
    })
}

/// The wall clock, which may be set back.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
