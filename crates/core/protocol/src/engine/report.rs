//! The engine's part of a health report.

use super::{Engine, Source};
use crate::appender::Appender;
use crate::health::{BufferHealth, HEALTH_INTERVAL, Item, StreamHealth, Wait};

/// A buffer that lacks rows which are gone is given so many triggers to get them from another source.
const GONE_TRIGGERS: u32 = 25;

impl Engine {
    /// The most triggers for which a buffer has not moved, as of the last report.
    pub(crate) fn longest_idle(&self) -> u32 {
        self.idle.iter().map(|&(_, triggers)| triggers).max().unwrap_or(0)
    }

    /// Call it once every `HEALTH_INTERVAL` triggers.
    pub(crate) fn health(&mut self, log: &mut Appender) -> impl Iterator<Item = Item> {
        for (idle, ring) in self.idle.iter_mut().zip(self.rings.iter()) {
            let triggers = idle.1.saturating_add(HEALTH_INTERVAL as u32);
            *idle = (ring.head(), if idle.0 == ring.head() { triggers } else { 0 });
        }
        let is_gone = |buffer: usize| match &self.sources[buffer] {
            Source::Mirror(mirror) => mirror.has_gap,
            _ => self.wait(buffer, log) == Some(Wait::Forgotten),
        };
        let mut idle = self.idle.iter().enumerate();
        let gone = idle.rfind(|&(buffer, &(_, idle))| idle >= GONE_TRIGGERS && is_gone(buffer));
        // A leader that has been deposed, and has yet to hear so, finds rows gone too (rule 17).
        if let Some(sign) = gone.map(|(buffer, &(tick, _))| (buffer, tick))
            && log.has_led_since(sign)
        {
            self.fork = Some(sign);
        }
        let log = &*log;
        let buffers = (0..self.rings.len()).map(|buffer| {
            let wait = match self.sources[buffer] {
                Source::Mirror(mirror) if mirror.has_forked => Some(Wait::Forked(mirror.of)),
                Source::Mirror(_) => self.local_limit(buffer).map(|(_, reader)| Wait::Room(reader)),
                _ => self.wait(buffer, log).or_else(|| self.wait_for_scan(buffer)),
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
