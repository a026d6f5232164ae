//! Keeps the host's [`Witness`] up to date, on a thread of its own, since it waits for the disk.

use super::Host;
use deploy::Witness;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(200);

/// Dropping it takes a last note, unless another plan has taken over.
pub struct WitnessWriter(Option<(Sender<()>, JoinHandle<()>)>);

impl WitnessWriter {
    pub fn start(host: Arc<Host>) -> std::io::Result<Self> {
        let (end, ended) = mpsc::channel();
        let work = move || {
            let (mut witness, mut failing) = (host.bundle.witness.clone(), false);
            loop {
                let is_last = ended.recv_timeout(PERIOD) != Err(RecvTimeoutError::Timeout);
                if is_last && host.is_succeeded.load(std::sync::atomic::Ordering::Relaxed) {
                    return;
                }
                // A full disk must not end the host, and the next note tries again.
                let failure = take_note(&host, &mut witness).err();
                if let Some(error) = failure.as_ref().filter(|_| !failing) {
                    tracing::warn!("cannot note what is saved: {error}");
                }
                failing = failure.is_some();
                if is_last {
                    return;
                }
            }
        };
        Ok(Self(Some((end, std::thread::Builder::new().name("witness".into()).spawn(work)?))))
    }
}

fn take_note(host: &Host, witness: &mut Witness) -> Result<(), deploy::Error> {
    let all = host.instruments().summaries().into_iter();
    witness.note(all.map(|(controller, summary)| (controller, summary.committed)));
    witness.save()
}

impl Drop for WitnessWriter {
    fn drop(&mut self) {
        if let Some((end, thread)) = self.0.take() {
            drop(end);
            let _ = thread.join();
        }
    }
}
