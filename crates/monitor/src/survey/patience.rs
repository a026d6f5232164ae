//! How long a survey waits for those that have not answered.
//!
//! While answers keep coming, the asker or its link is the slow one, and silence proves nothing.

use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// What every server gets.
const AT_LEAST: Duration = Duration::from_millis(400);
/// What the rest get after any answer.
const LULL: Duration = Duration::from_millis(200);
/// An asker that wakes this late has not been running, and the rest get another lull.
const OVERSLEPT: Duration = Duration::from_millis(100);
/// For one request, however many others are answered.
pub const AT_MOST: Duration = Duration::from_secs(10);

pub struct Patience(Mutex<Instant>);

impl Patience {
    pub fn begin() -> Self {
        Self(Mutex::new(Instant::now() + AT_LEAST))
    }

    pub async fn wait<T>(
        &self,
        request: impl Future<Output = Result<T, net::Error>>,
    ) -> Result<T, net::Error> {
        let deadline = || self.0.lock().expect("nothing panics while it holds the deadline");
        let extend = || {
            let mut deadline = deadline();
            *deadline = deadline.max(Instant::now() + LULL);
        };
        let mut request = pin!(request);
        loop {
            let until = *deadline();
            match timeout_at(until, &mut request).await {
                Ok(answer) => {
                    extend();
                    return answer;
                }
                Err(_) if until.elapsed() > OVERSLEPT => extend(),
                Err(_) if *deadline() == until => return Err(net::Error::TimedOut),
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;

    /// Which of some servers are heard, and when the survey ends, all in milliseconds.
    async fn survey(delays: &[u64]) -> (Vec<bool>, u128) {
        let (patience, began) = (Patience::begin(), Instant::now());
        let ask = async |&delay: &u64| {
            let answer = async {
                tokio::time::sleep(Duration::from_millis(delay)).await;
                Ok(())
            };
            patience.wait(answer).await.is_ok()
        };
        (join_all(delays.iter().map(ask)).await, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_server_is_given_up_on_only_once_the_others_have_stopped_answering() {
        assert_eq!(survey(&[10, 5000]).await, (vec![true, false], 400));
        let (heard, ended) = survey(&[350, 500, 650, 5000]).await;
        assert_eq!((heard, ended), (vec![true, true, true, false], 850));
    }
}
