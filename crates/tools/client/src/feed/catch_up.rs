//! A subscription's own watch, for the ticks that its slots do not have.

use super::{Feed, Model};
use crate::watch::{Bookmark, Event, Options, Watch};
use crate::{Error, Signal};
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{Sender, error::TrySendError};
use tokio::sync::{Notify, Semaphore};
use trace::Kind;

/// So many run at once. The others wait their turn.
pub const SEATS: usize = 32;
/// One whose client takes nothing for this long gives up its seat, if all are taken.
const PATIENCE: Duration = Duration::from_secs(10);
/// The least and the most time between two tries to send.
const PAUSES: (Duration, Duration) = (Duration::from_micros(200), Duration::from_millis(50));
const PIECE: usize = 4_096;

/// Each signal that the watch reads holds one. It ends once none does.
#[derive(Default)]
pub struct Lease {
    /// Set once all its findings have been sent.
    pub outcome: OnceLock<Result<(), String>>,
}

/// Each with the subscription's number for its signal.
pub type Findings = (Weak<Lease>, Vec<(u32, Finding)>);

pub enum Finding {
    Event(Event),
    Stopped {
        tick: u64,
        cause: String,
    },
    /// What a bookmark has become by being compared, and the last value that it covers.
    Compared(Option<Bookmark>, Option<(Kind, u64)>),
}

pub struct CatchUp {
    pub model: Arc<Model>,
    pub numbers: Vec<u32>,
    pub signals: Vec<(Signal, u64)>,
    pub bookmarks: BTreeMap<String, Bookmark>,
    pub options: Options,
    pub findings: Sender<Findings>,
    pub wake: Arc<Notify>,
}

impl CatchUp {
    pub fn start(self, feed: &Feed) -> Arc<Lease> {
        let (lease, seats) = (Arc::<Lease>::default(), feed.0.seats.clone());
        let weak = Arc::downgrade(&lease);
        tokio::spawn(async move {
            let seat = tokio::select! {
                seat = seats.clone().acquire_owned() => seat,
                () = self.findings.closed() => return,
            };
            let (lease, wake) = (weak.clone(), self.wake.clone());
            let finish = move |outcome: Result<(), Error>| {
                let outcome = outcome.map_err(|error| error.to_string());
                let _ = lease.upgrade().map(|it| it.outcome.set(outcome));
                wake.notify_one();
            };
            let fail = finish.clone();
            let work = move || (finish(self.read(&weak, &seats)), drop(seat)).0;
            if let Err(error) = thread::Builder::new().name("catch-up".into()).spawn(work) {
                fail(Err(error.into()));
            }
        });
        lease
    }

    fn read(&self, lease: &Weak<Lease>, seats: &Semaphore) -> Result<(), Error> {
        if lease.strong_count() == 0 {
            return Ok(());
        }
        let cluster = &self.model.cluster;
        let (mut watch, streams) =
            Watch::of_signals(cluster, &self.signals, &self.options, &self.bookmarks)?;
        let numbers: HashMap<_, _> = streams.into_iter().zip(&self.numbers).collect();
        while lease.strong_count() > 0
            && let Some(events) = watch.poll()?
        {
            let (mut found, mut count) = (Vec::new(), 0);
            for event in events.into_iter().flat_map(|it| it.split(PIECE)) {
                let (stream, &number) = (event.stream(), numbers[&event.stream()]);
                if matches!(event, Event::Values { .. } | Event::Stopped { .. }) {
                    let (place, last) = (watch.take_bookmark(stream), watch.take_last_seen(stream));
                    if place.is_some() || last.is_some() {
                        found.push((number, Finding::Compared(place, last)));
                    }
                }
                count += if let Event::Values { values, .. } = &event { values.len() } else { 1 };
                found.push(match event {
                    Event::Stopped { stop, .. } => {
                        let cause = crate::describe_stop(&cluster.manifest, stop);
                        (number, Finding::Stopped { tick: stop.tick, cause })
                    }
                    event => (number, Finding::Event(event)),
                });
                if count >= PIECE {
                    self.send((lease.clone(), std::mem::take(&mut found)), seats)?;
                    count = 0;
                }
            }
            if !found.is_empty() {
                self.send((lease.clone(), found), seats)?;
            }
        }
        Ok(())
    }

    fn send(&self, mut findings: Findings, seats: &Semaphore) -> Result<(), Error> {
        let began = Instant::now();
        while findings.0.strong_count() > 0 {
            match self.findings.try_send(findings) {
                Err(TrySendError::Full(again)) => findings = again,
                _ => break,
            }
            if began.elapsed() > PATIENCE && seats.available_permits() == 0 {
                return Err(Error::Slow);
            }
            thread::sleep((began.elapsed() / 8).clamp(PAUSES.0, PAUSES.1));
        }
        self.wake.notify_one();
        Ok(())
    }
}
