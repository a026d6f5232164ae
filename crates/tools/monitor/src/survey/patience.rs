//! How long a survey waits for those that have not answered.
//!
//! While answers keep coming, the asker or its link is the slow one, and silence proves nothing.
//! Once they stop, the rest are asked again: TCP takes 200 ms or more to repeat a lost packet.

use futures_util::stream::{FuturesUnordered, StreamExt};
use net::lock;
use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// What every server gets.
const AT_LEAST: Duration = Duration::from_millis(400);
/// What the rest get after any answer.
const LULL: Duration = Duration::from_millis(200);
/// From this age of a survey on, they get half of that. An asker that is itself slow has answers more often.
const LATE: Duration = Duration::from_millis(700);
/// A server that is only slow must not be sent ever more handshakes.
const MOST_REQUESTS: usize = 4;
/// The quiet after which a request is made again, beside those that are open.
const ASK_AGAIN: Duration = Duration::from_millis(60);
/// An asker that wakes this late has not been running, and the rest get another lull.
const OVERSLEPT: Duration = Duration::from_millis(100);
/// Those that have answered and are asked again get only a lull once a survey is this old, so that waits do not add up.
const SURVEY: Duration = Duration::from_millis(600);
/// For one request, however many others are answered.
pub const AT_MOST: Duration = Duration::from_secs(10);

pub struct Patience {
    began: Instant,
    /// How many times as long as usual it waits.
    factor: u32,
    least: Duration,
    round_trips: net::RoundTrips,
    /// When anyone last answered, or the asker overslept.
    heard: Mutex<Option<Instant>>,
    /// The hosts that a neighbour has long not heard. They get only a quarter of a lull.
    silent: Mutex<HashSet<u32>>,
}

impl Patience {
    pub fn begin(round_trips: &net::RoundTrips) -> Self {
        Self {
            began: Instant::now(),
            factor: 1,
            least: AT_LEAST,
            round_trips: round_trips.clone(),
            heard: Mutex::default(),
            silent: Mutex::default(),
        }
    }

    pub fn times(self, factor: u32) -> Self {
        Self { factor, ..self }
    }

    /// What is left of the survey's time.
    pub fn rest(&self) -> Duration {
        (SURVEY * self.factor).saturating_sub(self.began.elapsed())
    }

    /// For a later round of the same survey.
    pub fn again(&self) -> Self {
        Self { least: AT_LEAST.min(self.rest()), ..Self::begin(&self.round_trips) }
    }

    /// No answer that has come is younger.
    pub fn last_heard(&self) -> Instant {
        lock(&self.heard).unwrap_or(self.began)
    }

    pub fn give_little_to(&self, hosts: impl Iterator<Item = u32>) {
        lock(&self.silent).extend(hosts)
    }

    /// `ask` may be called several times, so it must change nothing.
    pub async fn wait<T, F: Future<Output = Result<T, net::Error>>>(
        &self,
        host: u32,
        mut ask: impl FnMut() -> F,
    ) -> Result<T, net::Error> {
        let heard = || lock(&self.heard);
        let (mut open, mut asked) = (FuturesUnordered::from_iter([ask()]), Instant::now());
        let ask_again = ASK_AGAIN * self.factor;
        loop {
            let (now, last) = (Instant::now(), *heard());
            // A new connection takes a round trip for TCP, one for TLS and one for the request.
            let least = (self.least * self.factor).max(3 * self.round_trips.longest() + LULL);
            let latest = last.unwrap_or(self.began);
            let lull = match latest > self.began + LATE * self.factor {
                _ if lock(&self.silent).contains(&host) => LULL / 4,
                true => LULL / 2,
                false => LULL,
            };
            let end = (self.began + least).max(latest + lull);
            if now >= end {
                return Err(net::Error::TimedOut);
            }
            if last.is_some_and(|last| now >= last.max(asked) + ask_again) {
                open.extend((open.len() < MOST_REQUESTS).then(&mut ask));
                asked = now;
            }
            let until = end.min(last.unwrap_or(now).max(asked) + ask_again);
            let answer = timeout_at(until, open.select_next_some()).await;
            if answer.is_ok() || until.elapsed() > OVERSLEPT {
                *heard() = Some(Instant::now());
            }
            if let Ok(answer) = answer {
                return answer;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::{FutureExt, join_all};
    use std::cell::Cell;

    /// Which of some servers are heard, when the survey ends, and how many requests it makes. A
    /// server's requests take these milliseconds in turn, and further ones as long as the last.
    async fn survey(servers: &[&[u64]]) -> (Vec<bool>, u128, usize) {
        let (patience, began, requests) =
            (Patience::begin(&Default::default()), Instant::now(), Cell::new(0));
        let ask = async |delays: &&[u64]| {
            let mut delays = delays.iter().chain(delays.last().into_iter().cycle());
            let request = || {
                requests.set(requests.get() + 1);
                tokio::time::sleep(Duration::from_millis(*delays.next().unwrap())).map(Ok)
            };
            patience.wait(0, request).await.is_ok()
        };
        (join_all(servers.iter().map(ask)).await, began.elapsed().as_millis(), requests.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_server_is_given_up_on_only_once_the_others_have_stopped_answering() {
        let (heard, ended, _) = survey(&[&[10], &[5000]]).await;
        assert_eq!((heard, ended), (vec![true, false], 400));
        let (heard, ended, _) = survey(&[&[350], &[500], &[650], &[5000]]).await;
        assert_eq!((heard, ended), (vec![true, true, true, false], 850));
    }

    #[tokio::test(start_paused = true)]
    async fn the_waits_for_servers_that_fall_silent_in_turn_do_not_add_up() {
        let (first, began) = (Patience::begin(&Default::default()), Instant::now());
        let silence = std::future::pending::<Result<(), net::Error>>;
        assert!(
            first.wait(0, silence).await.is_err() && first.again().wait(0, silence).await.is_err()
        );
        assert_eq!((began.elapsed(), first.rest()), (SURVEY, Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn servers_that_return_in_turn_do_not_stretch_a_survey_beyond_a_second() {
        let (_, ended, _) = survey(&[&[350], &[520], &[690], &[860], &[1030], &[5000]]).await;
        assert!(ended <= 1_000, "it took {ended} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_whose_requests_lose_packets_is_still_heard() {
        assert_eq!(survey(&[&[10], &[620, 620, 10]]).await, (vec![true, true], 140, 4));
    }

    #[tokio::test(start_paused = true)]
    async fn a_distant_server_gets_the_three_round_trips_of_a_new_connection() {
        let (round_trips, trip) = (net::RoundTrips::default(), Duration::from_millis(350));
        let request = || async {
            tokio::time::sleep(trip).await;
            round_trips.note("far", trip);
            tokio::time::sleep(2 * trip).map(Ok).await
        };
        assert!(Patience::begin(&round_trips).wait(0, request).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_is_asked_twice_while_answers_keep_coming() {
        assert_eq!(survey(&[&[300], &[350], &[400], &[450]]).await, (vec![true; 4], 450, 4));
    }
}
