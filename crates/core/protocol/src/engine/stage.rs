//! One firing of one stage.

use super::DATED_ROWS;
use super::cadence::Cadence;
use super::level::PRE_MS;
use crate::age::{Stamp, Stamps};
use crate::ring::{Label, Rings, Tick};
use alloc::boxed::Box;
use machine::program;
use machine::{Registers, Routine, Value};
use port::cache::warm;

const FIRST_STEPS: usize = 512;

#[derive(Clone, Debug)]
pub struct Stage {
    pub routine: Routine,
    /// Its first tick. No buffer that it reads has a row below.
    pub first: Tick,
    reads: Box<[Read]>,
    /// The columns that the reads load, one read after another.
    columns: Box<[u32]>,
    /// What the reads load before their delays have passed: `delay` rows for each.
    initial: Box<[Value]>,
    /// Only a shadow has any.
    compares: Box<[Compare]>,
    /// The home's buffer, once a shadow has been found to differ from it.
    differs_from: Option<usize>,
    /// How many entries of the log its last row needs.
    needs: u64,
    /// The count of late stamps when it last dated its rows again.
    late_stamps: Option<u64>,
    /// The `same_tick` stamp of its last row, if it has state that carries that row's readings on.
    pub(super) previous: Option<Stamp>,
    pub(super) cadence: Option<Cadence>,
}

#[derive(Clone, Copy, Debug)]
struct Read {
    buffer: u32,
    delay: u32,
    loads: u32,
}

#[derive(Clone, Copy, Debug)]
struct Compare {
    buffer: u32,
    delay: u32,
    column: u32,
    own_column: u32,
}

impl Stage {
    pub fn new(program: &program::Stage) -> Self {
        let reads = || program.reads.iter();
        let read = |it: &program::Read| Read {
            buffer: it.buffer,
            delay: it.delay,
            loads: it.loads.len() as u32,
        };
        let compares =
            reads().flat_map(|&program::Read { buffer, delay, ref compares, .. }| {
                let compare =
                    move |&(column, own_column)| Compare { buffer, delay, column, own_column };
                compares.iter().map(compare)
            });
        Self {
            reads: reads().map(read).collect(),
            columns: reads().flat_map(|it| &it.loads).map(|&(column, _)| column).collect(),
            compares: compares.collect(),
            routine: Routine::new(program),
            first: 0,
            initial: reads().flat_map(|it| &it.initial).copied().collect(),
            differs_from: None,
            late_stamps: None,
            needs: 0,
            cadence: None,
            previous: (!program.updates.is_empty()).then_some(Stamp::UNKNOWN),
        }
    }

    #[inline]
    pub fn warm(&self) {
        let (kept, steps, lists) = self.routine.memory();
        warm(&self.reads);
        warm(&self.columns);
        warm(&self.compares);
        warm(kept);
        // The processor fetches the rest by itself, while it runs these.
        warm(&steps[..steps.len().min(FIRST_STEPS)]);
        lists.into_iter().for_each(|it| warm(&it[..it.len().min(FIRST_STEPS)]));
    }

    /// Each buffer and row that the firing of `tick` needs and lacks.
    #[inline]
    pub fn missing(&self, tick: Tick, rings: &Rings) -> impl Iterator<Item = (usize, Tick)> {
        let needs =
            self.reads.iter().map(move |it| (it.buffer as usize, tick - Tick::from(it.delay)));
        needs.filter(move |&(buffer, row)| row >= rings[buffer].head())
    }

    /// Whether a shadow's next firing would compare a row of its own that may never be committed. The home's row could then
    /// be made from what another instance of this controller has latched, and rightly differ.
    #[inline]
    pub fn compares_uncommitted(&self, own: usize, rings: &Rings, committed: u64) -> bool {
        self.needs > committed
            && self.compares.iter().any(|it| {
                let row = rings[own].head() - Tick::from(it.delay);
                row >= self.first && rings.label(own, row).needs > committed
            })
    }

    pub fn differs_from(&self) -> Option<usize> {
        self.differs_from
    }

    /// Appends a row to `rings[own]`, unless the tether shows a difference. The caller has seen
    /// that every read is there and that there is room.
    #[inline]
    pub fn fire(
        &mut self,
        own: usize,
        rings: &mut Rings,
        registers: &mut Registers,
        now: Stamp,
    ) -> bool {
        let tick = rings[own].head();
        for &Compare { buffer, delay, column, own_column } in &self.compares {
            let row = tick - Tick::from(delay);
            if row >= self.first
                && rings.row(buffer as usize, row)[column as usize]
                    != rings.row(own, row)[own_column as usize]
            {
                self.differs_from = Some(buffer as usize);
                return false;
            }
        }
        let first_load = self.routine.begin(registers);
        let (mut loaded, mut stamps, mut youngest) = (0, Stamps::of(now), Stamp::UNKNOWN);
        for (index, read) in self.reads.iter().enumerate() {
            let columns = &self.columns[loaded..][..read.loads as usize];
            let row = tick - Tick::from(read.delay);
            if row < self.first {
                self.load_initial(index, tick - self.first, first_load + loaded, registers);
                // An earlier plan made that row, from readings of any age.
                if read.delay == 1 && row >= 0 && !columns.is_empty() {
                    stamps.include_previous(Stamp::UNKNOWN);
                }
            } else {
                // Even a row that is only waited for counts: a restart takes it to have been made.
                let (label, values) = rings.labelled_row(read.buffer as usize, row);
                self.needs = self.needs.max(label.needs);
                match read.delay {
                    _ if columns.is_empty() => {}
                    0 => {
                        stamps.include(label.stamps);
                        youngest = youngest.max(label.youngest);
                    }
                    1 => {
                        stamps.include_previous(label.stamps.same_tick);
                        youngest = youngest.max(label.youngest.later_by(PRE_MS));
                    }
                    _ => {}
                }
                registers.load(first_load + loaded, columns.iter().map(|&it| values[it as usize]));
            }
            loaded += columns.len();
        }
        if let Some(previous) = &mut self.previous {
            let previous = core::mem::replace(previous, stamps.same_tick);
            stamps.include_previous(if tick > 0 { previous } else { now });
        }
        self.routine.finish(
            registers,
            rings.push_labelled(own, Label { stamps, youngest, needs: self.needs }),
        );
        true
    }

    /// Dates its last rows again, if more is now known of the rows behind them.
    #[cold]
    pub fn stamp_late(&mut self, own: usize, rings: &mut Rings, now: Stamp) {
        let known = self.late_stamps.replace(rings.late_stamps);
        let mut behind = self.reads.iter().map(|it| it.buffer as usize).chain([own]);
        if behind.all(|buffer| Some(rings[buffer].late_stamps) <= known) {
            return;
        }
        let head = rings[own].head();
        let reads = |delay| self.reads.iter().filter(move |it| it.delay == delay && it.loads > 0);
        for tick in (head - DATED_ROWS).max(self.first + 1)..head {
            // A row that reads nothing of its own tick is as old as its firing.
            let fired = reads(0).next().map_or(rings.stamps(own, tick).same_tick, |_| now);
            let mut stamps = Stamps::of(fired);
            reads(0).for_each(|it| stamps.include(rings.stamps(it.buffer as usize, tick)));
            for buffer in reads(1).map(|it| it.buffer as usize).chain(self.previous.map(|_| own)) {
                stamps.include_previous(rings.stamps(buffer, tick - 1).same_tick);
            }
            rings.stamp_late(own, tick, stamps);
        }
        self.previous = self.previous.map(|it| it.max(rings.stamps(own, head - 1).same_tick));
    }

    #[cold]
    fn load_initial(&self, read: usize, tick: Tick, first: usize, registers: &mut Registers) {
        let before = self.reads[..read].iter().map(|it| it.delay as usize * it.loads as usize);
        let loads = self.reads[read].loads as usize;
        let values = &self.initial[before.sum::<usize>() + tick as usize * loads..][..loads];
        registers.load(first, values.iter().copied());
    }
}
