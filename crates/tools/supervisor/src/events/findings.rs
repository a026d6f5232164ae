//! Turns what a leader has found wrong with its inputs into events.

use deploy::events::{Fact, Notice};
use protocol::field::{Finding, Shape, sample_findings};
use std::collections::BTreeMap;

/// A sensor that flaps must not fill the logbook.
const REPEAT_MS: u64 = 60_000;

/// Of one instance.
pub struct Findings {
    shape: Shape,
    inputs: Vec<String>,
    /// When each was last found, of the times that were noted.
    noted_ms: BTreeMap<(usize, Finding), u64>,
}

impl Findings {
    pub fn new(shape: Shape, inputs: Vec<String>) -> Self {
        Self { shape, inputs, noted_ms: BTreeMap::new() }
    }

    pub fn look(&mut self, port: &mut impl port::Port, note: &mut impl FnMut(u64, Fact)) {
        let mut news = BTreeMap::<Finding, (u64, Vec<String>)>::new();
        sample_findings(self.shape, port, |input, finding, time| {
            let (key, time_ms) = ((input, finding), time.as_millis() as u64);
            if self.noted_ms.get(&key).is_none_or(|last| time_ms >= last + REPEAT_MS) {
                self.noted_ms.insert(key, time_ms);
                news.entry(finding)
                    .or_insert((time_ms, Vec::new()))
                    .1
                    .push(self.inputs[input].clone());
            }
        });
        for (finding, (time_ms, inputs)) in news {
            let notice = match finding {
                Finding::Disagreement => Notice::SensorsDisagreed { inputs },
                Finding::Overflow => Notice::TrainsDropped { inputs },
            };
            note(time_ms, Fact::Notice(notice));
        }
    }
}
