//! Dates a host's observations, and tells how far its wall clock is from *zone time*: the median of the wall clocks
//! of the hosts with its zone's recorders. No clock is set. Readers use the difference to order different hosts' events.

use super::Host;
use deploy::api;
use deploy::events::{Fact, unix_ms};
use futures_util::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeSet;
use std::time::Duration;

/// Two clocks cannot be read at one instant, so they may seem to have moved so far against each other.
const NOISE_MS: u64 = 4;
/// A smaller step is followed in silence.
const STEP_MS: u64 = 500;
/// Clocks that differ by less agree, and an answer that takes longer says nothing.
const AGREEMENT_MS: u64 = 250;
const LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Reading {
    pub steady_ms: u64,
    /// The wall clock less the steady clock.
    offset: i64,
}

impl Reading {
    pub fn now() -> Self {
        // Unlike the controllers' clock, it is slewed with the wall clock, so only steps part the two.
        let steady = || {
            let time = clock_gettime(ClockId::Boottime);
            time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
        };
        loop {
            let (before, date, steady_ms) = (steady(), unix_ms(), steady());
            if steady_ms - before <= 1 {
                return Self { steady_ms, offset: date as i64 - steady_ms as i64 };
            }
        }
    }
}

/// The offsets from the steady clock to the wall clock, and to zone time.
pub struct Clock {
    wall: i64,
    zone: i64,
}

impl Clock {
    pub fn new(Reading { offset, .. }: Reading) -> Self {
        Self { wall: offset, zone: offset }
    }

    /// Gives the step that the wall clock has made, if that is worth telling.
    pub fn follow(&mut self, reading: Reading) -> Option<i64> {
        let step = Some(reading.offset - self.wall).filter(|it| it.unsigned_abs() > NOISE_MS)?;
        self.wall += step;
        if step.unsigned_abs() >= STEP_MS {
            return Some(step);
        }
        self.zone += step;
        None
    }

    pub fn date_of(&self, steady_ms: u64) -> u64 {
        steady_ms.saturating_add_signed(self.wall)
    }

    pub fn ahead_ms(&self) -> i64 {
        self.wall - self.zone
    }
}

/// The median, if it is about the same whatever the missing offsets are.
fn median(offsets: &[Option<i64>]) -> Option<i64> {
    let mut known = Vec::from_iter(offsets.iter().flatten().copied());
    known.sort_unstable();
    let (all, missing) = (offsets.len(), offsets.len() - known.len());
    let (least, most) =
        (known.get((all.checked_sub(1)? / 2).checked_sub(missing)?)?, known.get(all / 2)?);
    (least.abs_diff(*most) < AGREEMENT_MS).then_some(*least)
}

/// Finds zone time, if the host has observed anything since it last did.
pub async fn compare(host: &Host, keepers: &BTreeSet<u32>) -> Option<()> {
    let log = host.events;
    let is_due = {
        let author = net::lock(&log.author);
        author.compared < author.sequence
    };
    let client = is_due.then_some(&host.driver.client)?;
    let read = async |keeper| {
        let asked = Reading::now().steady_ms;
        let date: i64 = client.get_json(api::supervisor(keeper), api::CLOCK, LIMIT).await.ok()?;
        let took = Reading::now().steady_ms - asked;
        Some((took < AGREEMENT_MS).then(|| date - (asked + took / 2) as i64))
    };
    // The first question also pays for the connection.
    let offset = async |keeper| match read(keeper).await? {
        None => read(keeper).await?,
        known => known,
    };
    let mut offsets = join_all(keepers.iter().copied().map(offset)).await;
    offsets.extend(host.bundle.share.has_recorders().then(|| Some(Reading::now().offset)));
    let (zone, author) = (median(&offsets)?, &mut *net::lock(&log.author));
    let now = log.read_clock(author);
    if zone.abs_diff(author.clock.zone) >= AGREEMENT_MS {
        let Clock { wall, .. } = author.clock;
        author.clock.zone = if zone.abs_diff(wall) < AGREEMENT_MS / 2 { wall } else { zone };
        log.write(author, now, 0, Fact::ClockCompared { since: author.compared });
    }
    author.compared = author.sequence;
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_does_not_move_zone_time_even_while_another_host_is_silent() {
        assert_eq!(median(&[Some(9_000_000), Some(7), Some(20)]), Some(20));
        assert_eq!(median(&[None, Some(7), Some(20)]), Some(7));
        assert_eq!(median(&[Some(9_000_000), None, Some(20)]), None);
        assert_eq!(median(&[Some(9_000_000), None, None]), None);
        assert_eq!((median(&[Some(7)]), median(&[])), (Some(7), None));
    }

    #[test]
    fn a_step_of_the_wall_clock_is_told_once_and_leaves_zone_time_alone() {
        let at = |offset| Reading { steady_ms: 0, offset };
        let mut clock = Clock::new(at(1_000));
        assert_eq!(
            [1_001, 61_000, 61_000].map(|it| clock.follow(at(it))),
            [None, Some(60_000), None]
        );
        assert_eq!((clock.date_of(5), clock.ahead_ms()), (61_005, 60_000));
    }
}
