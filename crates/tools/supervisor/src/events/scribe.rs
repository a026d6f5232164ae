//! Writes a host's own lines to its logbook, on a thread of its own. Until they are on disk, readers get them from
//! memory, so none waits for the disk.

use super::copies::Copies;
use deploy::events::{Excerpts, Logbook, Page};
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// Between two attempts to write, and how much may wait for one that succeeds.
const RETRY: Duration = Duration::from_secs(1);
const UNWRITTEN_BYTES: usize = 16 << 20;

/// Asks for an attempt. Any sender in it is dropped once that is over.
pub type Call = Option<Sender<()>>;

pub struct Scribe {
    unwritten: Mutex<Excerpts>,
    calls: Sender<Call>,
}

impl Scribe {
    pub fn new(calls: Sender<Call>) -> Self {
        Self { unwritten: Mutex::default(), calls }
    }

    pub fn write(&self, page: Page, line: Vec<u8>) {
        let mut unwritten = net::lock(&self.unwritten);
        let waiting: usize = unwritten.iter().map(|it| it.1.len()).sum();
        match unwritten.last_mut() {
            // The missing sequence numbers show as a gap.
            _ if waiting >= UNWRITTEN_BYTES => {}
            Some(last) if last.0 == page => last.1.extend(line),
            _ => unwritten.push((page, line)),
        }
        let _ = self.calls.send(None);
    }

    /// Each line is either here, or in the logbook afterwards.
    pub fn unwritten(&self) -> Excerpts {
        net::lock(&self.unwritten).clone()
    }

    /// Waits for an attempt to write all.
    pub fn flush(&self) {
        let (asker, done) = mpsc::channel();
        let _ = self.calls.send(Some(asker));
        let _ = done.recv();
    }

    /// A full disk must not end the host.
    pub fn work(&self, calls: &Receiver<Call>, logbook: &Logbook, copies: &Copies) {
        let (mut marked, mut is_failing) = (None, false);
        loop {
            let first = if is_failing { calls.recv_timeout(RETRY).ok() } else { calls.recv().ok() };
            let (_askers, all) =
                (Vec::from_iter(first.into_iter().chain(calls.try_iter())), self.unwritten());
            let write = |(page, lines): &(Page, Vec<u8>)| {
                if marked != Some(*page) {
                    logbook.mark_as_own(*page)?;
                }
                marked = Some(*page);
                logbook.append(*page, lines)?;
                let mut unwritten = net::lock(&self.unwritten);
                unwritten[0].1.drain(..lines.len());
                unwritten.retain(|it| !it.1.is_empty());
                Ok::<_, deploy::Error>(())
            };
            let failure = all.iter().try_for_each(write).err();
            if let Some(error) = failure.as_ref().filter(|_| !is_failing) {
                copies.hurry();
                tracing::warn!("cannot record events: {error}")
            }
            is_failing = failure.is_some();
            if !all.is_empty() {
                copies.prompt();
            }
        }
    }
}
