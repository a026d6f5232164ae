//! The engine's part of a health report.

use super::{Engine, Source};
use crate::appender::Appender;
use crate::health::{BufferHealth, HEALTH_INTERVAL, Item, StreamHealth, Wait};

/// A boot that has been superseded finds rows gone too, and has heard so within this many triggers.
const SUPERSEDED_TRIGGERS: u32 = 25;

impl Engine {
    /// The most triggers for which a buffer has not moved, as of the last report.
    pub(crate) fn longest_idle(&self) -> u32 {
        self.idle.iter().map(|&(_, triggers)| triggers).max().unwrap_or(0)
    }

    /// Call it once every `HEALTH_INTERVAL` triggers.
    pub(crate) fn health(&mut self, log: &Appender) -> impl Iterator<Item = Item> {
        for (idle, ring) in self.idle.iter_mut().zip(self.rings.iter()) {
            let triggers = idle.1.saturating_add(HEALTH_INTERVAL as u32);
            *idle = (ring.head(), if idle.0 == ring.head() { triggers } else { 0 });
        }
        for (buffer, &(tick, idle)) in self.idle.iter().enumerate() {
            let is_gone = || match &self.sources[buffer] {
                Source::Mirror(mirror) => mirror.has_gap,
                _ => self.obstacle(buffer, log) == Some(Wait::Forgotten),
            };
            if idle >= SUPERSEDED_TRIGGERS && is_gone() {
                self.fork = Some((buffer, tick));
            }
        }
        let buffers = (0..self.rings.len()).map(|buffer| {
            let wait = match self.sources[buffer] {
                Source::Mirror(mirror) if mirror.has_forked => Some(Wait::Forked(mirror.of)),
                Source::Mirror(_) => self.local_limit(buffer).map(|(_, reader)| Wait::Room(reader)),
                _ => self.obstacle(buffer, log).or_else(|| self.wait_for_scan(buffer)),
            };
            Item::Buffer(BufferHealth {
                buffer: buffer as u32,
                tick: self.rings[buffer].head() as u64,
                idle: self.idle[buffer].1,
                wait: wait.unwrap_or(Wait::Pace),
                substituted: match &self.sources[buffer] {
                    Source::Sensor(it) if it.offer.is_none() => it.substitute.map(|_| it.input),
                    _ => None,
                },
            })
        });
        buffers.chain(self.streams.iter().map(|stream| {
            let (output, buffer) = (stream.program.output, stream.program.buffer);
            Item::Stream(StreamHealth { output, buffer, stopped: stream.stopped })
        }))
    }
}
