//! How evenly a running cluster's streams were saved, from the times at which recorders stored them.
//!
//! Each stream is judged on one recorder's clock. A recorder that was down stored late, which only
//! lengthens its longest gap, so the one with the shortest is taken.

use crate::Error;
use deploy::Cluster;
use recorder::api::{self, Batch, Column, Read, Span};
use std::time::Duration;
use tokio::task::JoinSet;

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Gaps {
    /// The longest time between two ticks of any stream.
    pub longest: Duration,
    /// That stream, and the tick that ended the gap.
    pub stream: u32,
    pub tick: u64,
    /// The rate of the slowest stream.
    pub slowest_hz: f64,
    /// How many ticks the stream with the fewest has saved.
    pub saved: u64,
}

/// Over the ticks from `from` on, as far as one answer of each recorder holds them: 2,000 or more.
pub fn gaps(cluster: &Cluster, from: u64) -> Result<Gaps, Error> {
    let (manifest, client) = (&cluster.manifest, cluster.client()?);
    let batches = net::runtime()?.block_on(async {
        let mut asked = JoinSet::new();
        for (seats, zone) in manifest.zones.iter().zip(0..) {
            let streams = (0..).zip(&manifest.streams).filter(|(_, it)| it.zone == zone);
            let spans = Vec::from_iter(streams.map(|(at, _)| Span {
                column: Column::Output(at),
                from,
                to: None,
            }));
            for spans in spans.chunks(api::MAX_VALUES / 2_000) {
                let read = Read { spans: spans.to_vec(), times: true, pedigrees: false };
                let body =
                    net::Bytes::from(serde_json::to_vec(&read).expect("a request serializes"));
                for endpoint in seats.iter().map(|seat| seat.endpoint) {
                    let (client, body) = (client.clone(), body.clone());
                    asked.spawn(async move {
                        let answer = client.post(endpoint, api::READ, body, PATIENCE).await.ok()?;
                        postcard::from_bytes::<Batch>(&answer).ok()
                    });
                }
            }
        }
        asked.join_all().await
    });

    let mut seen = vec![Vec::new(); manifest.streams.len()];
    for series in batches.into_iter().flatten().flat_map(|batch| batch.series) {
        let Column::Output(stream) = series.column else { continue };
        seen[stream as usize].extend(of_times(stream, series.first, &series.times_ms));
    }
    let mut all: Option<Gaps> = None;
    for (gaps, stream) in seen.into_iter().map(best).zip(&manifest.streams) {
        let cause = || format!("none has two ticks of {} from {from} on", stream.column.name);
        let gaps = gaps.ok_or_else(|| Error::Unavailable { zone: stream.zone, cause: cause() })?;
        let known = all.unwrap_or(gaps);
        all = Some(Gaps {
            slowest_hz: gaps.slowest_hz.min(known.slowest_hz),
            saved: gaps.saved.min(known.saved),
            ..if gaps.longest > known.longest { gaps } else { known }
        });
    }
    all.ok_or(Error::Unavailable { zone: 0, cause: "the model has no stream".into() })
}

/// Of one stream's recorders. A recorder that is cut off has seen too few ticks to have seen the gap, and
/// one that answers late has seen the most, so the middle one says how many there are.
fn best(mut seen: Vec<Gaps>) -> Option<Gaps> {
    seen.sort_unstable_by_key(|it| it.saved);
    let saved = seen.get(seen.len() / 2)?.saved;
    seen.into_iter().filter(|it| it.saved + 50 > saved).min_by_key(|it| it.longest)
}

fn of_times(stream: u32, first: u64, times_ms: &[u64]) -> Option<Gaps> {
    let gaps = times_ms.windows(2).map(|pair| pair[1].saturating_sub(pair[0]));
    let (longest, tick) = gaps.zip(first + 1..).max()?;
    let span_ms = times_ms.last()?.saturating_sub(times_ms[0]).max(1);
    Some(Gaps {
        longest: Duration::from_millis(longest),
        stream,
        tick,
        slowest_hz: (times_ms.len() - 1) as f64 * 1e3 / span_ms as f64,
        saved: first + times_ms.len() as u64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recorder_that_is_behind_or_answers_late_does_not_decide_the_gap() {
        let gap_ms = |seen: [(u64, u64); 3]| {
            let gaps = |(first, ms)| of_times(0, first, &[0, ms]).unwrap();
            best(seen.map(gaps).into()).unwrap().longest.as_millis()
        };
        assert_eq!(gap_ms([(100, 20), (200, 150), (201, 140)]), 140);
        assert_eq!(gap_ms([(200, 150), (201, 140), (350, 3_000)]), 140);
    }
}
