//! Where a client has got to in a stream, with digests of what it has seen.
//!
//! If every copy of some ticks is gone, the run makes them again and no node can tell. A watch that
//! resumes from a bookmark reads the ticks that it covers once more, and compares. The oldest may have
//! been pruned or dropped by then, so there is a digest for each of many *tails*, of doubling lengths.
//! They are of each value's text: no later change of a type alters that, and the same bits may have another
//! meaning in another history. For the ticks that no whole tail covers, it has the stream's [`Pedigree`],
//! which the recorders keep after the values are gone.

use recorder::api::Pedigree;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use trace::Kind;
use volumes::Sum;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The shortest tail begins at a multiple of this. Each other is one to two *steps* long, and the steps
/// double from this one to an hour.
const STEP: u64 = 11;
const TAILS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    /// It has seen all that the stream has of `since..next`.
    since: u64,
    next: u64,
    digests: Digests,
    /// Up to `next`. Release 0.4.0 did not note that.
    pedigree: Option<Pedigree>,
}

/// Where a stream is no longer as a client saw it.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Difference {
    Within(Range<u64>),
    /// At this tick or before.
    By(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Digests {
    /// For each tail, the sum of a hash of each of its ticks.
    Tails([u32; TAILS]),
    /// Of release 0.4.0: each value hashed onto the last, in the type that its watch began with. The
    /// second number is of no more use.
    Chain(u64, u64),
}

impl Bookmark {
    /// Of a client that has seen nothing yet.
    pub fn before(tick: u64) -> Self {
        Self { since: tick, next: tick, digests: Digests::Tails([0; TAILS]), pedigree: None }
    }

    /// The first tick that it has not seen.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// The first tick that it covers.
    pub(super) fn first(&self) -> u64 {
        match self.digests {
            Digests::Tails(_) => self.start(TAILS - 1),
            Digests::Chain(..) => self.since,
        }
    }

    fn start(&self, tail: usize) -> u64 {
        let step = STEP << tail.saturating_sub(1);
        let back = if tail == 0 { 0 } else { step };
        (self.next - self.next % step).saturating_sub(back).max(self.since)
    }

    /// Makes ready for an event's values. Ticks at which the stream had none add nothing to a digest.
    pub fn turn_to(&mut self, first: u64, pedigree: Option<Pedigree>) {
        if self.is_chain() || self.since == self.next || first < self.next {
            *self = Self::before(first);
        }
        self.move_to(first);
        self.pedigree = pedigree;
    }

    /// Takes in the values from tick `first` on.
    pub fn push(&mut self, first: u64, values: &[u64], kind: &Kind) {
        self.turn_to(first, self.pedigree.filter(|_| first == self.next));
        self.pedigree = self.pedigree.map(|it| it.with(first, values));
        let mut text = String::new();
        for (tick, &bits) in (first..).zip(values) {
            text.clear();
            kind.format_into(bits, &mut text);
            let hash = xxh3_64_with_seed(text.as_bytes(), tick) as u32;
            if let Digests::Tails(sums) = &mut self.digests {
                sums.iter_mut().for_each(|sum| *sum = sum.wrapping_add(hash));
            }
            self.move_to(tick + 1);
        }
    }

    /// Each tail then begins where one did before, or after all that it has seen.
    fn move_to(&mut self, next: u64) {
        if next / STEP != self.next / STEP
            && let Digests::Tails(sums) = self.digests
        {
            let starts = |it: Self| std::array::from_fn::<_, TAILS, _>(|tail| it.start(tail));
            let before = starts(*self);
            let sum = |start| before.iter().position(|&it| it == start).map_or(0, |at| sums[at]);
            self.digests = Digests::Tails(starts(Self { next, ..*self }).map(sum));
        }
        self.next = next;
    }

    /// Compares it with one that was made `again` of the ticks from `kept` on, and with the `chains` of
    /// those ticks in each type. Those before `plan_from` are of earlier plans than the last. Gives the first
    /// tick that it could compare.
    pub(super) fn compare(
        &self,
        (kept, plan_from): (u64, u64),
        again: &Self,
        chains: &[u64],
    ) -> Result<u64, Difference> {
        let (from, is_same) = match (self.digests, again.digests) {
            (Digests::Tails(ours), Digests::Tails(theirs)) => {
                let tails = (0..TAILS).take_while(|&tail| self.start(tail) >= kept).count();
                let from = tails.checked_sub(1).map_or(self.next, |tail| self.start(tail));
                (from, ours[..tails] == theirs[..tails])
            }
            (Digests::Chain(ours, _), _) if kept <= self.since => {
                (self.since, chains.contains(&ours))
            }
            _ => (self.next, true),
        };
        if !is_same || again.next != self.next {
            return Err(Difference::Within(from.min(self.next - 1)..self.next));
        }
        // If it has compared all that it covers, what came before is no concern of its client's.
        let is_short = self.first() < from;
        let Some((ours, theirs)) = self.pedigree.zip(again.pedigree).filter(|_| is_short) else {
            return Ok(from);
        };
        if ours.contradicts(theirs, self.next) {
            return Err(Difference::By(self.next - 1));
        }
        let named = if plan_from < ours.sum.since { ours.sum.since } else { kept };
        Ok(if ours == theirs { from.min(named) } else { from })
    }

    pub(crate) fn has_seen(&self) -> bool {
        self.since < self.next
    }

    pub(crate) fn pedigree(&self) -> Option<Pedigree> {
        self.pedigree
    }

    pub(super) fn is_chain(&self) -> bool {
        matches!(self.digests, Digests::Chain(..))
    }
}

/// Adds a value to a [`Digests::Chain`].
pub(super) fn chain(digest: u64, bits: u64) -> u64 {
    xxh3_64_with_seed(&bits.to_le_bytes(), digest)
}

impl fmt::Display for Bookmark {
    /// It ends with the last tick that was seen, if any.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.", self.since)?;
        match self.digests {
            _ if self.since == self.next => return f.write_str("unseen"),
            Digests::Tails(sums) => sums.iter().try_for_each(|sum| write!(f, "{sum:08x}"))?,
            Digests::Chain(all, recent) => write!(f, "{all:016x}.{recent:016x}")?,
        }
        if let Some(Pedigree { plan, sum: Sum { since, total } }) = self.pedigree {
            write!(f, ".{plan:x}.{since}.{total:x}")?;
        }
        write!(f, "-{}", self.next - 1)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not a cursor")]
pub struct Malformed;

impl FromStr for Bookmark {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parse = || {
            let (since, digests, pedigree, last) = match Vec::from_iter(text.split(['.', '-']))[..]
            {
                [since, "unseen"] => return since.parse().ok().map(Self::before),
                [since, sums, ref pedigree @ .., last] if sums.len() == 8 * TAILS => {
                    let sum = |at| u32::from_str_radix(sums.get(8 * at..8 * at + 8)?, 16).ok();
                    let sums = (0..TAILS).map(sum).collect::<Option<Vec<_>>>()?;
                    let pedigree = match pedigree {
                        [] => None,
                        [plan, since, total] => {
                            let (since, total) =
                                (since.parse().ok()?, u32::from_str_radix(total, 16).ok()?);
                            Some(Pedigree {
                                plan: u64::from_str_radix(plan, 16).ok()?,
                                sum: Sum { since, total },
                            })
                        }
                        _ => return None,
                    };
                    (since, Digests::Tails(sums.try_into().ok()?), pedigree, last)
                }
                [since, all, recent, last] => {
                    let [all, recent] = [all, recent].map(|it| u64::from_str_radix(it, 16).ok());
                    (since, Digests::Chain(all?, recent?), None, last)
                }
                _ => return None,
            };
            let (since, next) = (since.parse().ok()?, last.parse::<u64>().ok()?.checked_add(1)?);
            (since < next).then_some(Self { since, next, digests, pedigree })
        };
        parse().ok_or(Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_text_is_no_bookmark() {
        let wide = format!("1.{}.0-2", "€".repeat(42) + "00");
        for text in [
            "",
            "41",
            "9.0.0-8",
            "1.x.0-2",
            "1.0.0-18446744073709551615",
            "1.0.0.0-2",
            "1.0-2",
            &wide,
        ] {
            assert_eq!(text.parse::<Bookmark>(), Err(Malformed));
        }
    }
}
