//! Work that must never take the processor from a commit, a medium or a controller.

use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

/// The lowest. A thread that has it still gets about a hundredth of a busy core.
const NICENESS: i32 = 19;

/// For the calling thread and all that it starts. There is no way back.
pub fn enter() {
    // On Linux, this is the thread's alone. A refusal only costs the others time.
    let _ = rustix::process::nice(NICENESS);
}

/// Waits for `work`, which gets a thread of its own.
pub fn run<T: Send>(work: impl FnOnce() -> T + Send) -> std::io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("idle".into());
        let thread = thread.spawn_scoped(scope, || (enter(), work()).1)?;
        Ok(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

/// Whether such work would now get a fortieth of a core. Work that has begun with less cannot be hurried afterwards.
pub fn has_time() -> bool {
    const TRIAL: Duration = Duration::from_millis(10);
    static LAST: Mutex<Option<(Instant, bool)>> = Mutex::new(None);
    let trial = || {
        let (sender, done) = mpsc::channel();
        let spin = move || {
            enter();
            let used = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
            while Duration::try_from(used()).is_ok_and(|it| it < TRIAL) {}
            sender.send(())
        };
        drop(std::thread::Builder::new().name("idle".into()).spawn(spin));
        let has_time = done.recv_timeout(40 * TRIAL).is_ok();
        (Instant::now(), has_time)
    };
    let mut last = LAST.lock().expect("nothing panics with it");
    last.take_if(|&mut (tried, had_time)| {
        tried.elapsed().as_secs() >= if had_time { 2 } else { 60 }
    });
    last.get_or_insert_with(trial).1
}
