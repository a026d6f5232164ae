//! A page of a stream's or an input's past: the ticks at which its value changed, with their times.

use super::site::{Current, Guarded, Site};
use super::{Refusal, refusal};
use axum::Json;
use axum::extract::{Path, Query, State};
use client::Detail;
use client::moment::{self, Moment};
use client::timeline::Timeline;
use deploy::Cluster;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::sync::oneshot;

/// The most ticks that a page covers, which is ten minutes, and the most changes in it.
const TICKS: u64 = 30_000;
const CHANGES: usize = 50;

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The tick after the last one wanted.
    to: Option<u64>,
    /// Or the time, in Unix milliseconds.
    to_ms: Option<i64>,
}

#[derive(Serialize)]
pub struct Page {
    /// The first tick that is kept.
    first: u64,
    /// It covers `from..to`.
    from: u64,
    to: u64,
    /// The latest first.
    changes: Vec<Change>,
    /// The value at `from`, if the tick before had it too.
    #[serde(skip_serializing_if = "Option::is_none")]
    held: Option<String>,
    /// Where it has no value, as when a model lacked it. The first may begin before `from`.
    gaps: Vec<Gap>,
}

#[derive(Serialize)]
struct Gap {
    from: u64,
    to: u64,
}

#[derive(Serialize)]
struct Change {
    tick: u64,
    value: String,
    /// When it was saved, in Unix milliseconds.
    time_ms: Option<u64>,
}

pub async fn changes(
    State(guarded): State<Guarded>,
    Current(site): Current,
    Path(name): Path<String>,
    Query(parameters): Query<Parameters>,
) -> Result<Json<Page>, Refusal> {
    guarded.on_latest_plan(site, |site| page(site, name.clone(), parameters)).await.map(Json)
}

async fn page(site: Arc<Site>, name: String, parameters: Parameters) -> Result<Page, Refusal> {
    let (sender, page) = oneshot::channel();
    site.spawn(
        |it| &it.readers,
        move |cluster| drop(sender.send(read(cluster, &name, parameters))),
    )?;
    page.await.expect("the thread answers").map_err(refusal)
}

fn read(cluster: &Cluster, name: &str, parameters: Parameters) -> Result<Page, client::Error> {
    let signal = client::find_signal(cluster, name)?;
    let to = parameters.to.map(Moment::Tick).or(parameters.to_ms.map(Moment::Time));
    let [_, to] = moment::ticks(cluster, &[name.into()], [None, to])?;
    let to = to.map(|it| it.tick);
    let mut timeline = Timeline::new(cluster);
    let tracks = timeline.tracks_of(&[signal])?;
    let (first, end) = (tracks[0].first(), tracks[0].end());
    let to = to.unwrap_or(end).min(end).max(first);
    let mut from = to.saturating_sub(TICKS).max(first);
    let mut values = Vec::new();
    for piece in &tracks[0].pieces {
        // The tick before tells whether the first value is a change.
        let ticks = from.saturating_sub(1)..to;
        for series in timeline.read(&[tracks[0].only(piece)], ticks, Detail::Times)?.concat() {
            let ticks = (series.first..).zip(&series.values).zip(0..);
            values.extend(ticks.map(|((tick, &bits), at)| {
                (tick, (&piece.kind, bits), series.times_ms.get(at).copied())
            }));
        }
    }
    let changes = changes_from(from, &values);
    if let Some(&(tick, ..)) = changes.iter().nth_back(CHANGES - 1) {
        from = tick;
    }
    let held = values.iter().find(|it| it.0 == from && changes.iter().all(|it| it.0 != from));
    let change = |(tick, (kind, bits), time_ms): (_, (&trace::Kind, _), _)| Change {
        tick,
        value: kind.format(bits),
        time_ms,
    };
    let pieces = tracks[0].pieces.iter().map(|it| &it.ticks);
    let is_bound = |tick| tick == first || tick == end;
    let pieces = Vec::from_iter(pieces.filter(|it| !it.is_empty() || is_bound(it.end)));
    let gaps = pieces.windows(2).map(|it| Gap { from: it[0].end, to: it[1].start });
    Ok(Page {
        gaps: gaps.filter(|it| it.from.max(from) < it.to.min(to)).rev().collect(),
        held: held.map(|&(_, (kind, bits), _)| kind.format(bits)),
        first,
        from,
        to,
        changes: changes.into_iter().rev().take(CHANGES).map(change).collect(),
    })
}

/// A tick, its value and its time.
type Value<'a> = (u64, (&'a trace::Kind, u64), Option<u64>);

/// Those that differ from the value of the tick before, or that follow a tick with no value.
fn changes_from<'a>(from: u64, values: &[Value<'a>]) -> Vec<Value<'a>> {
    let earlier = [None].into_iter().chain(values.iter().map(Some));
    let is_change = |&(&(tick, (kind, bits), _), before): &(&Value, Option<&Value>)| {
        let before = before.filter(|it| it.0 + 1 == tick);
        tick >= from
            && before.and_then(|&(_, (old, bits), _)| old.convert(bits, kind)) != Some(bits)
    };
    values.iter().zip(earlier).filter(is_change).map(|it| *it.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_tick_of_a_page_is_a_change_only_if_the_tick_before_had_another_value() {
        let values = [(4, 0), (5, 0), (6, 1), (7, 1), (9, 1)];
        let values = values.map(|(tick, bits)| (tick, (&trace::Kind::Bool, bits), None));
        let ticks = |from| Vec::from_iter(changes_from(from, &values).iter().map(|it| it.0));
        assert_eq!(
            [ticks(4), ticks(5), ticks(6), ticks(7)],
            [&[4, 6, 9][..], &[6, 9], &[6, 9], &[9]]
        );
    }
}
