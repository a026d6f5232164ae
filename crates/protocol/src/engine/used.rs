//! How many rows of each buffer anything has been made from, for a roll call.

use super::{Engine, Source};
use crate::ring::Tick;

impl Engine {
    /// Raises each buffer's count to what this controller has made from it, and to what the counts
    /// of its readers imply. Returns whether a mirror's rose.
    pub fn count_used(&self, used: &mut [Tick]) -> bool {
        let mut has_risen = false;
        let mut raise = |used: &mut [Tick], buffer: usize, rows: Tick| {
            let rises = rows > used[buffer];
            has_risen |= rises && matches!(self.sources[buffer], Source::Mirror(_));
            used[buffer] = used[buffer].max(rows);
            rises
        };
        for (buffer, ring) in self.rings.iter().enumerate() {
            raise(used, buffer, ring.head());
        }
        for stream in &self.streams {
            raise(used, stream.program.buffer as usize, stream.logged());
        }
        let mut again = true;
        while std::mem::take(&mut again) {
            for &buffer in self.makers.iter().rev() {
                let Source::Stage(stage) = &self.sources[buffer] else { continue };
                for (from, rows) in stage.rows_read_by(used[buffer]) {
                    again |= raise(used, from, rows);
                }
            }
        }
        has_risen
    }

    /// Whether the log holds every sensor's used rows.
    pub fn has_logged(&self, used: &[Tick]) -> bool {
        self.makers.iter().all(|&buffer| match &self.sources[buffer] {
            Source::Sensor(sensor) => used[buffer] <= sensor.logged(&self.rings[buffer]),
            _ => true,
        })
    }
}
