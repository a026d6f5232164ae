//! Everything that any recorder has ever shown a client, checked as it is shown.

use crate::ages::{Latches, Stated};
use crate::boot::RecorderBoot;
use crate::{Disk, MILLISECOND, Violation};
use protocol::RecorderImage;
use protocol::age::Code;
use protocol::entry::{Record, StopCause, decode};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub struct Saved {
    /// Each input's committed values.
    pub inputs: Vec<Column>,
    /// Each stream's saved values.
    pub outputs: Vec<Column>,
    /// By plan and controller.
    logs: BTreeMap<(usize, u32), Vec<Box<[u8]>>>,
    pub(crate) latches: Latches,
}

#[derive(Clone, Debug, Default)]
pub struct Column {
    pub values: Vec<u64>,
    /// When each value was first shown.
    pub times_ns: Vec<u64>,
    /// When each value of an input was latched.
    pub latched_ns: Vec<u64>,
    /// For each value of a stream.
    pub ages: Vec<Stated>,
    /// The id of each `set` that an input latched, by tick.
    pub sets: BTreeMap<u64, u64>,
    /// The ticks at which a safe value stood in for a reading.
    pub substitutes: Vec<u64>,
    /// Why a stream has ended.
    pub stop: Option<StopCause>,
}

impl Saved {
    pub fn new(inputs: usize, outputs: usize) -> Self {
        Self {
            inputs: vec![Column::default(); inputs],
            outputs: vec![Column::default(); outputs],
            logs: BTreeMap::new(),
            latches: Latches::default(),
        }
    }

    /// How many entries of a controller's log have been shown.
    pub fn entries(&self, controller: u32) -> u64 {
        self.entries_in(0, controller)
    }

    /// When some boot first made each tick of an output.
    pub fn made_ns(&self, output: u32) -> &[u64] {
        self.latches.made_ns.get(&output).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn entries_in(&self, plan: usize, controller: u32) -> u64 {
        self.logs.get(&(plan, controller)).map_or(0, Vec::len) as u64
    }

    /// Reads all that a recorder newly serves. A recorder that vouches for a log must have everything
    /// that was saved before it started.
    pub(crate) fn read(
        &mut self,
        boot: &mut RecorderBoot,
        (plan, image): (usize, &RecorderImage),
        clock: Code,
        now_ns: u64,
    ) -> Result<(), Violation> {
        for (log, shown) in boot.shown.iter_mut().enumerate() {
            let Some(servable) = boot.recorder.servable(log) else { return Ok(()) };
            let controller = image.logs[log].controller;
            if servable < *shown || boot.recorder.vouches(log) && servable < boot.saved_before[log]
            {
                return Err(Violation::Lost { controller, index: servable });
            }
            for index in std::mem::replace(shown, servable)..servable {
                let entry = &boot.store.entries(log)[index as usize].payload;
                self.see((plan, controller), index, entry, now_ns)?;
                self.state_ages(entry, &mut boot.births[log], clock, now_ns);
            }
        }
        Ok(())
    }

    /// Reads all of a recovered disk.
    pub(crate) fn read_disk(
        &mut self,
        disk: &Disk,
        image: &RecorderImage,
        now_ns: u64,
    ) -> Result<(), Violation> {
        for (log, columns) in image.logs.iter().enumerate() {
            for (index, entry) in (0..).zip(disk.entries(log)) {
                self.see((0, columns.controller), index, &entry.payload, now_ns)?;
            }
        }
        Ok(())
    }

    /// A saved entry never changes, and no column has a gap or a repeat.
    fn see(
        &mut self,
        (plan, controller): (usize, u32),
        index: u64,
        entry: &[u8],
        now_ns: u64,
    ) -> Result<(), Violation> {
        let log = self.logs.entry((plan, controller)).or_default();
        if let Some(known) = log.get(index as usize) {
            return (**known == *entry)
                .then_some(())
                .ok_or(Violation::Changed { controller, index });
        }
        log.push(entry.into());
        let out_of_order = Violation::OutOfOrder { controller, index };
        for record in decode(entry) {
            let (column, tick, outcome) = match record.map_err(|_| out_of_order.clone())? {
                Record::Input { input, tick, bits, set, is_substitute } => {
                    let column = &mut self.inputs[input as usize];
                    column.substitutes.extend(is_substitute.then_some(tick));
                    column.latched_ns.push(self.latches.take(input, tick, bits));
                    column.sets.extend(set.map(|set| (tick, set.id)));
                    (column, tick, Ok(bits))
                }
                Record::Output { output, tick, bits } => {
                    self.outputs[output as usize].ages.push(Stated::default());
                    (&mut self.outputs[output as usize], tick, Ok(bits))
                }
                Record::Stop { output, tick, cause: StopCause::Differs } => {
                    return Err(Violation::WrongValue { output, tick });
                }
                Record::Stop { output, tick, cause } => {
                    (&mut self.outputs[output as usize], tick, Err(cause))
                }
                _ => continue,
            };
            if tick != column.values.len() as u64 || column.stop.is_some() {
                return Err(out_of_order);
            }
            match outcome {
                Ok(bits) => {
                    column.values.push(bits);
                    column.times_ns.push(now_ns);
                }
                Err(cause) => column.stop = Some(cause),
            }
        }
        Ok(())
    }
}

impl Column {
    /// Values a second, from the first one shown at or after `from_ns` to the last.
    pub fn rate_hz(&self, from_ns: u64) -> f64 {
        match self.since(from_ns) {
            times @ [first, .., last] if last > first => {
                (times.len() - 1) as f64 * 1e9 / (last - first) as f64
            }
            _ => 0.0,
        }
    }

    /// The longest wait for a value that was shown at or after `from_ns`.
    pub fn longest_gap_ns(&self, from_ns: u64) -> u64 {
        let gaps = self.times_ns.windows(2).filter(|pair| pair[1] >= from_ns);
        gaps.map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
    }

    /// When the value after the longest of those waits was shown.
    pub fn resumed_ns(&self, from_ns: u64) -> u64 {
        let gaps = self.times_ns.windows(2).filter(|pair| pair[1] >= from_ns);
        gaps.max_by_key(|pair| pair[1] - pair[0]).map_or(from_ns, |pair| pair[1])
    }

    /// The fewest values in any `span_ns` between `from_ns` and the last value.
    pub fn fewest_in(&self, span_ns: u64, from_ns: u64) -> Option<usize> {
        let times = self.since(from_ns);
        let starts = times.iter().take_while(|&&start| Some(&(start + span_ns)) <= times.last());
        let count = |(index, start): (usize, &u64)| {
            times[index + 1..].partition_point(|&time| time <= start + span_ns)
        };
        starts.enumerate().map(count).min()
    }

    /// The greatest age that a lamp has gone by since `from_ns`: that of the last value with a known
    /// age, each time that another is shown.
    pub fn oldest_ms(&self, from_ns: u64) -> Option<u64> {
        let (mut born_ns, mut oldest) = (None, None);
        for (&time_ns, stated) in self.times_ns.iter().zip(&self.ages) {
            if time_ns >= from_ns {
                oldest = oldest.max(Some((time_ns - born_ns?) / MILLISECOND));
            }
            let age_ns = stated.age_ms.map(|ms| u64::from(ms) * MILLISECOND);
            born_ns = age_ns.map(|age_ns| time_ns.saturating_sub(age_ns)).or(born_ns);
        }
        oldest
    }

    fn since(&self, from_ns: u64) -> &[u64] {
        &self.times_ns[self.times_ns.partition_point(|&time| time < from_ns)..]
    }
}
