//! What the logs of a run rest on: nothing may be saved without its inputs.
//!
//! Each log says how far each of its buffers had come. One pass over the plan finds how far each
//! could have come on the inputs that the logs hold. A buffer that is further than that was made
//! from inputs that are gone, and a sensor that latched those ticks again would begin a second history.
//!
//! An input that is there may still not be the one that was used, unless it is proven to have been
//! committed. If any log rests on such an input, all are replayed.

mod graph;
mod replay;
mod summary;

use crate::Start;
use crate::engine::Engine;
use crate::field::Ledger;
use crate::image::{Logged, RecorderImage};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use graph::Graph;
use machine::program::Source;
use quorum::{Audit, Auditor, Entry, Findings, LogEnd, Replay};
use replay::{Brief, Zone};
use summary::Summary;

/// The programs that write one zone's logs.
struct Logs(Vec<Logged>);

impl RecorderImage {
    /// For a plan that takes over from an earlier one. `start` gives each controller's.
    pub fn beginning_at<'a>(mut self, start: impl Fn(u32) -> Option<&'a Start>) -> Self {
        for logged in &mut self.programs {
            logged.start = start(logged.controller).cloned().unwrap_or_default();
        }
        self
    }

    /// Each ledger at the end of a log, with its input and how many ticks it covers. `replay` is from the last
    /// entry's `replay_from` on.
    pub fn ledgers(&self, log: usize, replay: &[Entry]) -> Option<Vec<(u32, u64, Ledger)>> {
        let Logged { controller, program, start } = &self.programs[log].without_code();
        let mut engine = Engine::new(*controller, program, None);
        engine.start_at(start);
        crate::snapshots::recover(
            &mut engine,
            replay.iter().map(|entry| &entry.payload[..]),
            Default::default(),
        )?;
        Some(engine.ledgers().collect())
    }

    /// For [`quorum::Recorder::auditing`].
    pub fn audit(&self) -> Audit {
        Audit::by(Logs(self.programs.clone()))
    }
}

/// A log that is not its program's has no summary, and fails its zone, since nobody knows what it rests on.
impl Auditor for Logs {
    fn summarize(&self, log: usize, replay: &[Entry], unsettled: &[Entry]) -> Vec<u8> {
        let logged = self.0[log].without_code();
        Summary::of(&logged, replay, unsettled).map_or(Vec::new(), |(summary, _)| encode(&summary))
    }

    fn tally(&self, summary: &[u8]) -> u64 {
        postcard::from_bytes::<Summary>(summary).map_or(u64::MAX, |it| it.tally)
    }

    fn count(&self, zones: &[Vec<LogEnd>], is_due: bool) -> Findings {
        let mut logs = Vec::new();
        for (zone, log) in with_places(zones) {
            let Ok(summary) = postcard::from_bytes::<Summary>(log.summary) else {
                return Findings { old: [zone].into(), ..Findings::default() };
            };
            logs.push((zone, summary.with_unproven(log.unproven)));
        }
        let graph = Graph::of(logs.iter().map(|(zone, summary)| (*zone, summary)));
        let (old, doubted) = (graph.old_zones(), graph.doubted_zones());
        let replays = old.is_empty() && (is_due || !doubted.is_empty());
        let briefs = replays.then(|| Brief::of_each(zones.len(), &logs, graph.goals()));
        Findings { old, doubted, briefs: briefs.iter().flatten().map(encode).collect() }
    }

    fn replay(&self, brief: &[u8], logs: &[Vec<Entry>]) -> Box<dyn Replay> {
        let logs = self.0.iter().zip(logs).map(|(logged, replay)| (logged.filled(), &replay[..]));
        Box::new(Zone::new(logs, postcard::from_bytes(brief).ok()))
    }
}

/// Every log, with the place of its zone.
fn with_places<T>(zones: &[Vec<T>]) -> impl Iterator<Item = (usize, &T)> {
    zones.iter().enumerate().flat_map(|(zone, logs)| logs.iter().map(move |log| (zone, log)))
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).expect("a vector has room")
}

impl Logged {
    /// With the carried values in its program.
    fn filled(&self) -> Self {
        let mut filled = self.clone();
        if !self.start.carried.is_empty() {
            filled.start = self.start.filling(Arc::make_mut(&mut filled.program));
        }
        filled
    }

    /// All that a log's snapshots depend on, which is a small part of a program and quick to load.
    fn without_code(&self) -> Self {
        let mut filled = self.filled();
        let program = Arc::make_mut(&mut filled.program);
        program.tables = Default::default();
        for buffer in &mut program.buffers {
            if let Source::Stage(stage) = &mut buffer.source {
                stage.code = Vec::new();
                stage.registers.fill(machine::Value::defined(0));
            }
        }
        filled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_cannot_be_read_fails_its_zone_although_no_replay_is_due() {
        let (buffers, streams, pacing, tables) = Default::default();
        let program = Arc::new(machine::program::Program { buffers, streams, pacing, tables });
        let logged =
            |controller| Logged { controller, program: program.clone(), start: Start::default() };
        let logs = Logs([0, 1].map(logged).into());
        let old = |second: &[Entry]| {
            let summaries = [logs.summarize(0, &[], &[]), logs.summarize(1, second, &[])];
            let end = |summary| Vec::from([LogEnd { summary, unproven: 0 }]);
            logs.count(&[end(&summaries[0]), end(&summaries[1])], false).old
        };
        let payload = alloc::vec![0xff; 3].into();
        assert_eq!(old(&[]), [0; 0]);
        assert_eq!(old(&[Entry { replay_from: 0, digest: Default::default(), payload }]), [1]);
    }
}
