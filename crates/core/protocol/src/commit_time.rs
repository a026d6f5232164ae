//! How much longer than planned the log's commits take, in triggers.
//!
//! One entry at a time is timed: the first entry after the last timed entry's receipt, which has just missed a
//! group commit. Each period gives its slowest commit, and the median of three periods counts. So a slow
//! disk shows within two periods, and a single slow commit never does.

use machine::program::Pacing;

#[derive(Clone, Copy, Debug, Default)]
pub struct CommitTime {
    /// The index of the entry that is timed.
    timed: u64,
    /// Triggers since that was appended.
    waited: u32,
    /// Triggers of this period so far.
    elapsed: u32,
    /// The least and the greatest excess of this period.
    range: Option<(u32, u32)>,
    /// Of the last three periods.
    excesses: [u32; 3],
}

impl CommitTime {
    #[inline]
    pub fn observe(&mut self, committed: u64, length: u64, pacing: &Pacing) {
        self.waited = if length > self.timed { self.waited.saturating_add(1) } else { 0 };
        if committed > self.timed {
            let excess = self.waited.saturating_sub(pacing.commit);
            let (least, most) = self.range.unwrap_or((excess, excess));
            self.range = Some((least.min(excess), most.max(excess)));
            (self.timed, self.waited) = (length, 0);
        }
        self.elapsed = self.elapsed.saturating_add(1);
        if self.elapsed >= 2 * pacing.slowest_commit
            && let Some((least, most)) = self.range.take()
        {
            // A window's spare row is there for a commit that now and then misses a trigger.
            let excess = if least == 0 && most <= pacing.triggers_per_tick { 0 } else { most };
            (self.excesses, self.elapsed) = ([excess, self.excesses[0], self.excesses[1]], 0);
        }
    }

    /// By how much commits are late time and again.
    #[inline]
    pub fn excess(&self) -> u32 {
        let [a, b, c] = self.excesses;
        a.min(b).max(a.max(b).min(c))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One entry a trigger, each of which takes `time` to commit. Gives the excess at each trigger.
    fn excesses(time: impl Fn(u64) -> u64) -> Vec<u32> {
        let pacing =
            Pacing { triggers_per_tick: 1, commit: 1, slowest_commit: 10, ..Pacing::default() };
        let (mut commits, mut committed) = (CommitTime::default(), 0);
        let excess = |now: u64| {
            while committed < now && committed + time(committed) <= now {
                committed += 1;
            }
            commits.observe(committed, now, &pacing);
            commits.excess()
        };
        (0..400).map(excess).collect()
    }

    #[test]
    fn a_slow_disk_shows_while_it_lasts() {
        for slow in [2, 7] {
            let excesses = excesses(|entry| if (100..250).contains(&entry) { slow } else { 1 });
            let excess = slow as u32 - 1;
            assert_eq!([90, 170, 250, 330].map(|at| excesses[at]), [0, excess, excess, 0]);
        }
    }

    #[test]
    fn neither_one_slow_commit_nor_many_that_just_miss_a_trigger_show_as_a_slow_disk() {
        for (slow, time) in (100..120).flat_map(|slow| [(slow, 6), (slow, 100)]) {
            let excesses = excesses(|entry| if entry == slow { time } else { 1 });
            assert_eq!(excesses.iter().max(), Some(&0));
        }
        assert_eq!(excesses(|entry| 1 + u64::from(entry % 5 == 0)).iter().max(), Some(&0));
    }
}
