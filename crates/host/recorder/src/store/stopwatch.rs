//! How promptly a store commits, for readers on other threads.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// The mean is over about this many commits.
const MEMORY: u32 = 8;
/// The longest commit is that of the last one or two such spans.
const SPAN: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Stopwatch(Mutex<Times>);

#[derive(Clone, Copy, Default)]
struct Times {
    mean: Duration,
    running_since: Option<Instant>,
    /// In the span that began then, and in the one before.
    longest: [Duration; 2],
    span_began: Option<Instant>,
}

impl Stopwatch {
    pub fn time<T>(&self, commit: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.with(|times| times.running_since = Some(began));
        let outcome = commit();
        let took = began.elapsed();
        self.with(|times| {
            if times.span_began.is_none_or(|it| began >= it + SPAN) {
                (times.longest, times.span_began) = ([took, times.longest[0]], Some(began));
            }
            times.longest[0] = times.longest[0].max(took);
            (times.mean, times.running_since) = ((times.mean * (MEMORY - 1) + took) / MEMORY, None)
        });
        outcome
    }

    /// The recent mean, or what the present commit has taken if that is more.
    pub fn read(&self) -> Duration {
        let Times { mean, running_since, .. } = self.with(|times| *times);
        running_since.map_or(mean, |began| mean.max(began.elapsed()))
    }

    pub fn longest(&self) -> Duration {
        self.with(|times| times.longest[0].max(times.longest[1]))
    }

    fn with<T>(&self, visit: impl FnOnce(&mut Times) -> T) -> T {
        visit(&mut net::lock(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_that_hangs_shows_before_it_ends_and_in_the_mean_after() {
        let (stopwatch, hang) = (Stopwatch::default(), Duration::from_millis(16));
        stopwatch.time(|| {
            std::thread::sleep(hang);
            assert!(stopwatch.read() >= hang);
        });
        assert!(stopwatch.read() >= hang / MEMORY);
        (0..100).for_each(|_| stopwatch.time(|| ()));
        assert!(stopwatch.longest() >= hang);
    }
}
