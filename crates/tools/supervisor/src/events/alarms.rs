//! Each host with a recorder follows the declared alarms of that recorder's zone, and writes down their turns.

use super::{Host, PERIOD};
use deploy::events::AlarmTurn;
use deploy::share::Job;
use futures_util::future::join_all;
use net::{Client, Endpoint};
use recorder::api::{self, Batch, Column, Read, Span, Status};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// Between two frames. A change holds the streams for longer, so no turn is left unread in the old plan.
const PAUSE_MS: u8 = 50;
const SILENCE: Duration = Duration::from_secs(3);
/// It begins so many ticks back, and goes on back for up to a day to find a turn that it has missed.
const LEAD_IN: u64 = 500;
const MOST_BACK: u64 = 4_320_000;
/// An alarm that has come on so often within a minute of ticks ends only once it has been off for ten seconds of them.
const CHATTER: (usize, u64) = (10, 3_000);
const CALM: u64 = 500;

pub async fn keep_following_alarms(host: Arc<Host>) -> anyhow::Result<()> {
    let alarms = &host.bundle.settings.field.alarms;
    let recorders = host.bundle.share.members.iter().filter_map(|member| {
        let Job::Recorder { image, zone, seat, zones } = &member.job else { return None };
        let streams = image.logs.iter().flat_map(|it| &it.outputs).copied();
        let streams = Vec::from_iter(streams.filter(|&it| alarms.of_stream(it).is_some()));
        (!streams.is_empty()).then_some((*zone, (zones[zone][usize::from(*seat)], streams)))
    });
    let follow = async |(recorder, streams): (Endpoint, Vec<u32>)| {
        let Ok(client) = Client::new(&host.bundle.network) else { return };
        let mut follower = Follower { host: &host, client, recorder, places: BTreeMap::new() };
        while follower.begin(&streams).await.is_none() {
            sleep(PERIOD / 5).await;
        }
        loop {
            follower.follow().await;
            sleep(PERIOD / 5).await;
        }
    };
    join_all(BTreeMap::from_iter(recorders).into_values().map(follow)).await;
    std::future::pending().await
}

struct Follower<'a> {
    host: &'a Host,
    client: Client,
    recorder: Endpoint,
    /// By stream, with its next tick.
    places: BTreeMap<u32, (u64, Turns)>,
}

impl Follower<'_> {
    /// Places each alarm at a tick at which it was as the host last knew it.
    async fn begin(&mut self, streams: &[u32]) -> Option<()> {
        let (events, alarms) = (self.host.events, &self.host.bundle.settings.field.alarms);
        let standing = spawn_blocking(|| events.standing_alarms()).await.ok()?;
        let standing = HashSet::<_>::from_iter(standing.into_iter().map(|it| it.signal));
        let status: Status =
            self.client.get_packed(self.recorder, api::PACKED_STATUS, SILENCE).await.ok()?;
        let all = BTreeMap::from_iter(status.columns.iter().map(|it| (it.column, it)));
        let (mut open, mut back) = (streams.to_vec(), LEAD_IN);
        while !open.is_empty() && back <= MOST_BACK {
            let mut spans = Vec::new();
            for &stream in &open {
                let progress = all.get(&Column::Output(stream))?;
                let from = progress.next?.saturating_sub(back).max(progress.first);
                self.places.insert(stream, (from, Turns::default()));
                spans.push(Span { column: progress.column, from, to: Some(from + 1) });
            }
            let request = serde_json::to_vec(&Read { spans, ..Read::default() }).ok()?;
            let answer = self.client.post(self.recorder, api::READ, request, SILENCE).await.ok()?;
            let mut found = postcard::from_bytes::<Batch>(&answer).ok()?.series.into_iter();
            open.retain(|&stream| {
                let was_on = alarms.of_stream(stream).is_some_and(|it| standing.contains(it.0));
                let earlier = found.next().filter(|it| it.first > all[&it.column].first);
                earlier.is_some_and(|it| it.values == [u64::from(!was_on)])
            });
            back *= 2;
        }
        Some(())
    }

    /// Until the connection breaks.
    async fn follow(&mut self) -> Option<()> {
        let (events, alarms) = (self.host.events, &self.host.bundle.settings.field.alarms);
        let span = |(&stream, it): (_, &(u64, _))| Span {
            column: Column::Output(stream),
            from: it.0,
            to: None,
        };
        let request =
            Read { spans: self.places.iter().map(span).collect(), times: true, pedigrees: false };
        let (path, request) =
            (format!("{}?pause_ms={PAUSE_MS}", api::FOLLOW), serde_json::to_vec(&request).ok()?);
        let mut reply =
            self.client.post_stream(self.recorder, &path, request, SILENCE).await.ok()?;
        let mut received = Vec::new();
        loop {
            received.extend_from_slice(&timeout(SILENCE, reply.chunk()).await.ok()?.ok()??);
            while let Some(batch) = api::take_frame(&mut received).ok()? {
                for series in batch.series {
                    let Column::Output(stream) = series.column else { continue };
                    let ((signal, alarm), (next, turns)) =
                        (alarms.of_stream(stream)?, self.places.get_mut(&stream)?);
                    *next = series.end();
                    for ((tick, bits), saved_ms) in
                        (series.first..).zip(series.values).zip(series.times_ms)
                    {
                        let Some((tick, saved_ms, is_on)) = turns.take((tick, saved_ms, bits != 0))
                        else {
                            continue;
                        };
                        let (signal, text, severity) =
                            (signal.into(), alarm.text.clone(), alarm.severity.clone());
                        events.alarm(AlarmTurn { signal, text, severity, tick, saved_ms, is_on });
                    }
                }
            }
        }
    }
}

/// A tick, when it was saved, and whether the alarm is on.
type Value = (u64, u64, bool);

/// Finds the turns in one alarm's values. One that chatters counts as on, so that it does not fill the logbook.
#[derive(Default)]
struct Turns {
    is_on: Option<bool>,
    /// The ticks at which it has lately come on.
    onsets: VecDeque<u64>,
    /// The first of the values that are off, while it still counts as on.
    lull: Option<Value>,
}

impl Turns {
    /// The first value is a turn too.
    fn take(&mut self, value @ (tick, _, is_on): Value) -> Option<Value> {
        if self.is_on == Some(is_on) {
            self.lull = None;
            return None;
        } else if is_on {
            self.onsets.retain(|it| it + CHATTER.1 > tick);
            self.onsets.push_back(tick);
        } else if self.onsets.len() >= CHATTER.0 && tick < self.lull.get_or_insert(value).0 + CALM {
            return None;
        }
        self.is_on = Some(is_on);
        self.lull.take().or(Some(value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_single_tick_is_an_alarm_and_a_chatter_is_one_that_ends_at_its_last_tick() {
        let (mut turns, is_on) =
            (Turns::default(), |tick| tick == 5 || (4_000..9_000).contains(&tick) && tick % 2 == 0);
        let all = Vec::from_iter(
            (0..10_000)
                .filter_map(|tick| turns.take((tick, 0, is_on(tick))))
                .map(|it| (it.0, it.2)),
        );
        assert_eq!(all[..4], [(0, false), (5, true), (6, false), (4_000, true)]);
        assert_eq!(all[21..], [(4_018, true), (8_999, false)]);
    }
}
