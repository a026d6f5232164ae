//! The ages of rows from before a takeover. Without them, no lamp could use a new leader's values until every
//! buffer on the way had been emptied.

use super::{Engine, Source};
use crate::age::Bridge;
use crate::entry::Record;
use crate::ring::Tick;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;

/// How many of a buffer's last rows are dated a second time. It covers a window with its reserve, and a lead.
pub const DATED_ROWS: Tick = 28;

impl Engine {
    /// Dates the inputs that are to be replayed. It takes the records that follow the restored snapshot.
    pub fn recall_dates(&mut self, entries: &[Vec<Record>], mut bridge: Bridge) {
        let mut sensors = BTreeMap::new();
        for source in &mut self.sources {
            if let Source::Sensor(sensor) = source {
                sensors.insert(sensor.input, &mut sensor.dates);
            }
        }
        for entry in entries {
            let mut undated = Vec::new();
            for &record in entry {
                match record {
                    Record::Echo { seat, echo } => bridge.note_echo(seat, echo),
                    Record::Input { input, tick, .. } => undated.push((input, tick as Tick)),
                    Record::Read(time) => {
                        let stamp = bridge.stamp(time);
                        for (input, tick) in undated.drain(..) {
                            sensors.entry(input).and_modify(|it| it.push_back((tick, stamp)));
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    /// Passes the ages that have come late on to the rows that were made without them.
    #[cold]
    pub fn pass_on_late_stamps(&mut self) {
        while core::mem::replace(&mut self.late_stamps, self.rings.late_stamps)
            < self.rings.late_stamps
        {
            for &buffer in &self.makers {
                if let Source::Stage(stage) = &mut self.sources[buffer] {
                    stage.stamp_late(buffer, &self.stages, &mut self.rings, self.stamp);
                }
            }
        }
    }
}
