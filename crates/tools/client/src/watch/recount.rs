//! Whether a stream has fewer ticks than a resuming client has seen.
//!
//! A zone that is down takes seconds to fail, so the counts are asked for on another thread.

use crate::timeline::Timeline;
use crate::{Error, Signal};
use deploy::Cluster;
use std::collections::HashMap;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// A count of saved ticks that rises may be this far behind what one recorder has shown.
const LAGGING_TICKS: u64 = 2;
const PAUSE: Duration = Duration::from_millis(500);

/// A stream, and how many of its ticks the client has seen.
pub struct Claim {
    pub signal: Signal,
    pub seen: u64,
}

/// By name.
type Counts = HashMap<String, u64>;

pub struct Recount {
    due: Instant,
    counts: Counts,
    asking: Option<JoinHandle<Result<Counts, Error>>>,
}

impl Recount {
    pub fn new() -> Self {
        Self { due: Instant::now(), counts: Counts::new(), asking: None }
    }

    /// Fails if the last count has found a loss.
    pub fn is_due(&mut self) -> Result<bool, Error> {
        if let Some(asked) = self.asking.take_if(|it| it.is_finished()) {
            self.counts = asked.join().expect("a count does not panic")?;
            self.due = Instant::now() + PAUSE;
        }
        Ok(self.asking.is_none() && Instant::now() >= self.due)
    }

    pub fn begin(&mut self, cluster: &Cluster, claims: Vec<Claim>) -> Result<(), Error> {
        if !claims.is_empty() {
            let (cluster, counts) = (cluster.clone(), std::mem::take(&mut self.counts));
            let ask = move || count(&cluster, claims, counts, false);
            self.asking = Some(thread::Builder::new().name("recount".into()).spawn(ask)?);
        }
        Ok(())
    }
}

/// Once the run is over.
pub fn last(cluster: &Cluster, claims: Vec<Claim>) -> Result<(), Error> {
    if claims.is_empty() { Ok(()) } else { count(cluster, claims, Counts::new(), true).map(drop) }
}

/// Until the last count, no answer is no news. Nor is a count that stands, or that lacks a recorder's
/// word: that one may have known of more.
fn count(
    cluster: &Cluster,
    claims: Vec<Claim>,
    mut counts: Counts,
    is_last: bool,
) -> Result<Counts, Error> {
    let (signals, seen): (Vec<_>, Vec<_>) =
        claims.into_iter().map(|it| (it.signal, it.seen)).unzip();
    let mut timeline = Timeline::new(cluster);
    let tracks = match timeline.tracks_of(&signals) {
        Err(_) if !is_last => Vec::new(),
        tracks => tracks?,
    };
    let mut has_asked_all = false;
    for (from, track) in seen.into_iter().zip(tracks) {
        let (name, to) = (track.column.name.clone(), track.end());
        let has_risen = counts.insert(name.clone(), to).is_some_and(|last| last < to);
        let is_short = |count: u64| count + LAGGING_TICKS < from;
        let is_lost = if is_last || !track.goes_on() {
            to < from
        } else if has_risen && is_short(to) && !std::mem::replace(&mut has_asked_all, true) {
            let column = track.logged_column().expect("it goes on");
            timeline.archive.count_by_all(column)?.is_some_and(is_short)
        } else {
            false
        };
        if is_lost {
            return Err(Error::Lost { name, from, to });
        }
    }
    Ok(counts)
}
