//! A driver's scans of one controller's inputs. This is where trains and lapses are counted.

use super::cells::{INPUTS_PER_CELL, Point, READ_ATTEMPTS, Shape, THAW, take_time};
use super::{LEASE, Relayed, SKEW, TICK, Watch, patience};
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::Port;

/// Any longer silence between two scans is a lapse, even if the whole machine stood still.
pub const LONGEST_SILENCE: Duration = Duration::from_millis(500);

/// When a driver writes a scan.
#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub at: Duration,
    /// On a clock that stands still while the driver's process does.
    pub running: Duration,
}

/// Makes one driver's scans. It must be the only one in its seat.
#[derive(Clone, Debug)]
pub struct Scanner {
    shape: Shape,
    seat: usize,
    /// For the watches that it begins.
    boot: u64,
    /// After so long with no scan, a running instance has stopped waiting for one.
    longest_wait: Duration,
    /// When the last scan was taken.
    taken: Duration,
    lines: Vec<Line>,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Line {
    safe: Option<u64>,
    /// As of the last scan. Another driver's is passed on, since this one's scans may replace its cells.
    point: Option<Point>,
    /// What the next scan reads, if it names the input.
    next: Option<u64>,
    /// Of the readings that were passed over before that: whether the first was the safe value, and a watch from it on.
    passed: Option<(bool, Watch)>,
    /// The watch that this driver has kept in other cells, until its first scan in these.
    resumed: Option<Watch>,
    /// Whether this driver has begun the watch, and has had only old scans since.
    is_catching_up: bool,
    /// For a link, whose linker has done the counting.
    relayed: Option<Relayed>,
}

impl Line {
    fn is_own(&self) -> bool {
        self.point.is_some_and(|it| it.bits.is_some())
    }
}

impl Scanner {
    /// `safe` has each field input's safe value, in the order of the cells. `boot` is random.
    pub fn new(
        shape: Shape,
        (seat, boot): (usize, u64),
        is_paired: bool,
        safe: impl Iterator<Item = Option<u64>>,
    ) -> Self {
        let lines = Vec::from_iter(safe.map(|safe| Line { safe, ..Line::default() }));
        assert!(seat < shape.seats() && lines.len() == shape.inputs);
        let wait = patience((LEASE.as_millis() / TICK.as_millis()) as u32, is_paired);
        let longest_wait = LEASE + TICK * (wait + 1);
        Self { shape, seat, boot, longest_wait, taken: Duration::ZERO, lines, scratch: Vec::new() }
    }

    /// None unless the input is this driver's.
    pub fn watch(&self, input: usize) -> Option<Watch> {
        let line = &self.lines[input];
        line.point.filter(|_| line.is_own()).map(|it| it.watch)
    }

    /// Goes on with the watch that this driver has kept in other cells.
    pub fn resume(&mut self, input: usize, watch: Watch) {
        self.lines[input].resumed = Some(watch);
    }

    /// Gives the next scan a reading.
    pub fn read(&mut self, input: usize, bits: u64) {
        self.lines[input].next = Some(bits);
    }

    /// Counts any train in the reading that the next scan has, since a later scan's is about to replace it unshown.
    pub fn pass_over(&mut self, input: usize) {
        let Line { safe, next: next @ Some(_), passed, .. } = &mut self.lines[input] else {
            return;
        };
        let reads_safe = safe == next;
        passed.get_or_insert((reads_safe, Watch::begin(0, reads_safe))).1.scan(reads_safe);
    }

    /// Gives the next scan a link's reading.
    pub fn relay(&mut self, input: usize, relayed: Relayed) {
        (self.lines[input].next, self.lines[input].relayed) = (Some(relayed.bits), Some(relayed));
    }

    /// Ends a scan whose readings were all true at `taken` or later, and shows it. Those left out are kept.
    /// The `last` scan may have gone to other cells. With no `port`, it only counts.
    pub fn write(
        &mut self,
        mut port: Option<&mut impl Port>,
        taken: Duration,
        [last, next]: [Written; 2],
    ) {
        let mut has_lapsed = next.running.saturating_sub(last.running) > self.longest_wait
            || next.at > last.at + LONGEST_SILENCE;
        if let Some(port) = &mut port {
            let thawed = port.news(THAW).and_then(|mut bytes| take_time(&mut bytes));
            has_lapsed |= thawed.is_some_and(|time| time + LONGEST_SILENCE > last.at);
            if self.lines.iter().any(|line| line.next.is_some() && !line.is_own()) {
                let found = self.lines.iter_mut().zip(latest_points(self.shape, *port));
                for (line, point) in found.filter(|it| !it.0.is_own()) {
                    line.point = point.map(|it| Point { bits: None, source: None, ..it });
                }
            }
        }
        // The time also tells the cells of one scan from those of the next.
        self.taken = taken.max(self.taken + Duration::from_nanos(1));
        for line in &mut self.lines {
            let resumed = line.resumed.take();
            let Some(bits) = line.next.take().or(line.point.and_then(|it| it.bits)) else {
                continue;
            };
            if let Some(Relayed { watch, dated, .. }) = line.relayed {
                let (born, source) = dated.unzip();
                let taken = born.unwrap_or_default();
                line.point =
                    Some(Point { bits: Some(bits), watch, taken, written: next.at, source });
                continue;
            }
            let reads_safe = line.safe == Some(bits);
            let (first, mut since) =
                line.passed.take().unwrap_or((reads_safe, Watch::begin(0, reads_safe)));
            since.scan(reads_safe);
            let (mut watch, has_lapsed) = match (resumed, line.point) {
                (Some(watch), _) => (watch, has_lapsed),
                (_, Some(own)) if line.is_own() => (own.watch, has_lapsed),
                (_, Some(inherited)) => (inherited.watch, next.at >= inherited.taken + LEASE),
                (None, None) => {
                    line.is_catching_up = true;
                    (Watch::begin(self.boot, first), false)
                }
            };
            watch.lapses += u64::from(has_lapsed && line.safe.is_some());
            watch.scan(first);
            (watch.count, watch.reads_safe) = (watch.count + since.count, reads_safe);
            // A scan that is only shown again, in other cells, says nothing of those that wait.
            line.is_catching_up &= last.at == next.at || taken + SKEW / 2 < next.at;
            if line.is_catching_up && watch.count > 0 {
                watch.backdate();
            }
            line.point = Some(Point {
                bits: Some(bits),
                watch,
                taken: self.taken,
                written: next.at,
                source: None,
            });
        }
        let Some(port) = port else { return };
        for (cell, lines) in
            self.shape.scan_cells(self.seat).zip(self.lines.chunks(INPUTS_PER_CELL))
        {
            self.scratch.clear();
            Point::put_all(
                [self.taken, next.at],
                lines.iter().map(|it| it.point),
                &mut self.scratch,
            );
            port.show(cell, &self.scratch);
        }
    }
}

/// For each input, the latest that any driver has written of it. `port` is a driver's side.
pub fn latest_points(shape: Shape, port: &mut impl Port) -> Vec<Option<Point>> {
    let mut all = vec![None; shape.inputs];
    for seat in 0..shape.seats() {
        for (cell, known) in shape.scan_cells(seat).zip(all.chunks_mut(INPUTS_PER_CELL)) {
            let found = &mut [None; INPUTS_PER_CELL][..known.len()];
            (0..READ_ATTEMPTS).find_map(|_| Point::take_all(port.recall(cell)?, found));
            for (known, found) in known.iter_mut().zip(found) {
                *known = found.filter(|it| it.replaces(*known)).or(*known);
            }
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    struct NoPort;

    impl Port for NoPort {
        fn changed(&self, _: usize) -> bool {
            false
        }

        fn sample(&mut self, _: usize) -> Option<&[u8]> {
            None
        }

        fn show(&mut self, _: usize, _: &[u8]) {}
    }

    fn scanner() -> Scanner {
        Scanner::new(
            Shape { inputs: 1, streams: 0, links: 0 },
            (0, 7),
            false,
            [Some(1)].into_iter(),
        )
    }

    /// The times are in seconds.
    fn scan(scanner: &mut Scanner, bits: u64, taken: u64, written: [u64; 2]) -> Watch {
        let written = written.map(Duration::from_secs).map(|at| Written { at, running: at });
        scanner.read(0, bits);
        scanner.write(None::<&mut NoPort>, Duration::from_secs(taken), written);
        scanner.watch(0).unwrap()
    }

    #[test]
    fn a_watch_that_begins_with_the_scan_from_before_a_pause_is_backdated_by_its_backlog() {
        for (taken, since_boot) in [(1, 0), (3, 1)] {
            let mut scanner = scanner();
            scan(&mut scanner, 0, 1, [1, 1]);
            let watch = scan(&mut scanner, 1, taken, [1, 3]);
            assert_eq!((watch.count, watch.count_since_boot()), (1, since_boot));
        }
    }

    #[test]
    #[ignore = "expected to fail: journal/bugs/s-successor-repeats-its-backlog.md"]
    fn a_driver_repeats_no_train_of_its_backlog_that_its_predecessor_has_counted() {
        let mut scanner = scanner();
        [0, 1, 0]
            .into_iter()
            .zip(1..)
            .for_each(|(bits, at)| _ = scan(&mut scanner, bits, at, [at - 1, at]));
        scanner.lines[0].point.as_mut().unwrap().bits = None;
        assert_eq!(scan(&mut scanner, 1, 1, [0, 4]).count, 1);
    }
}
