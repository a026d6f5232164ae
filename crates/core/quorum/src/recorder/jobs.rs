//! The long work of an audit, which another thread may do. A recorder that did it in its step would fall silent,
//! and the others would take it for dead and begin again.

use super::Recorder;
use super::opener::Audited;
use super::replays::Engines;
use crate::era::auditor::Step;
use alloc::boxed::Box;

/// It touches neither the recorder nor its disk.
pub struct Job(Box<dyn FnOnce() -> Outcome + Send>);

/// For [`Recorder::finish`].
pub struct Done(Outcome);

enum Outcome {
    Audit(Box<Audited>),
    Replay(u64, (Engines, Step)),
}

impl Job {
    pub fn run(self) -> Done {
        Done(self.0())
    }
}

impl Recorder {
    /// Has it leave its jobs to the caller, who must [finish](Self::finish) [each](Self::next_job).
    pub fn with_helper(self) -> Self {
        Self { has_helper: true, ..self }
    }

    pub fn next_job(&mut self) -> Option<Job> {
        if let Some((name, work)) = self.replays.next_job(&self.audit) {
            return Some(Job(Box::new(move || Outcome::Replay(name, work()))));
        }
        let work =
            self.membership.next_job(&self.audit, self.unix_ms + self.now.as_millis() as u64)?;
        Some(Job(Box::new(move || Outcome::Audit(Box::new(work())))))
    }

    pub fn finish(&mut self, Done(outcome): Done) {
        match outcome {
            Outcome::Audit(audited) => self.membership.finish(*audited, &self.tuning, self.now),
            Outcome::Replay(name, step) => self.replays.finish(name, step),
        }
    }

    pub(super) fn work_unless_helped(&mut self) {
        while !self.has_helper
            && let Some(job) = self.next_job()
        {
            self.finish(job.run());
        }
    }
}
