//! Reads what earlier plans saved, in lanes that do not wait for each other.
//!
//! A zone that is down takes seconds to fail. So each lane's next page is read on a thread of its own, while the
//! watch delivers other streams and times their stalls.

use super::cursors::Cursors;
use super::earlier::{Earlier, IsShown, Page};
use crate::{Detail, Error, Signal};
use deploy::Cluster;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::Duration;

pub struct Lanes {
    cluster: Arc<Cluster>,
    /// The streams whose lanes have not ended.
    reading: BTreeSet<u32>,
    /// Those that may begin anywhere, until their lanes have first asked where. A stall needs a tick.
    unplaced: BTreeSet<u32>,
    sender: Sender<Turn>,
    turns: Receiver<Turn>,
}

/// One attempt at a lane's next page.
pub struct Turn {
    pub lane: Earlier,
    /// The lane's own, which have passed the ticks that no model had.
    pub cursors: Cursors,
    pub page: Result<Option<Page>, Error>,
}

impl Lanes {
    /// None if no plan has come before the present one.
    pub fn start(
        cluster: &Cluster,
        cursors: &Cursors,
        dropped: &[Signal],
        is_shown: IsShown,
        detail: Detail,
    ) -> Result<Option<Self>, Error> {
        let lanes = Earlier::lanes(cluster, cursors, dropped, is_shown, detail);
        if lanes.is_empty() {
            return Ok(None);
        }
        let (sender, turns) = channel();
        let this = Self {
            cluster: Arc::new(cluster.clone()),
            reading: cursors.all().collect(),
            unplaced: cursors.all().filter(|&it| cursors.is_floating(it)).collect(),
            sender,
            turns,
        };
        lanes.into_iter().try_for_each(|lane| this.go_on(lane, cursors, Duration::ZERO))?;
        Ok(Some(this))
    }

    /// Reads a lane's next page, after a pause.
    pub fn go_on(
        &self,
        mut lane: Earlier,
        cursors: &Cursors,
        pause: Duration,
    ) -> Result<(), Error> {
        let (cluster, sender) = (self.cluster.clone(), self.sender.clone());
        let mut cursors = cursors.only(lane.streams());
        thread::Builder::new().name("earlier".into()).spawn(move || {
            thread::sleep(pause);
            let page = lane.read(&cluster, &mut cursors);
            let _ = sender.send(Turn { lane, cursors, page });
        })?;
        Ok(())
    }

    /// The next turn, if one is over within `wait`.
    pub fn receive(&mut self, wait: Duration) -> Option<Turn> {
        let turn = self.turns.recv_timeout(wait).ok()?;
        for stream in turn.lane.streams() {
            self.unplaced.remove(stream);
            matches!(turn.page, Ok(None)).then(|| self.reading.remove(stream));
        }
        Some(turn)
    }

    pub fn is_reading(&self, stream: u32) -> bool {
        self.reading.contains(&stream)
    }

    pub fn are_over(&self) -> bool {
        self.reading.is_empty()
    }

    pub fn unplaced(&self) -> impl Iterator<Item = u32> {
        self.unplaced.iter().copied()
    }
}
