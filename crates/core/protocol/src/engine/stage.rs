//! One firing of one stage.

use super::DATED_ROWS;
use super::cadence::Cadence;
use super::level::PRE_MS;
use crate::age::{Stamp, Stamps};
use crate::ring::{Label, Rings, Rows, Tick};
use alloc::boxed::Box;
use alloc::vec::Vec;
use machine::program::{self, Program};
use machine::{Routine, Span, Tape, Value};
use port::cache::warm;

/// The processor fetches the rest of a long table by itself, while it uses the beginning.
const WARMED_BYTES: usize = 4_096;

/// The lists of all stages, one stage after another.
#[derive(Clone, Debug)]
pub struct Stages {
    pub tape: Tape,
    reads: Box<[Read]>,
    /// The columns that the reads load.
    columns: Box<[u32]>,
    compares: Box<[Compare]>,
    /// What the reads load before their delays have passed: `delay` rows for each.
    initial: Box<[Value]>,
}

#[derive(Clone, Debug)]
pub struct Stage {
    pub routine: Routine,
    /// Its first tick. No buffer that it reads has a row below.
    pub first: Tick,
    reads: Span,
    columns: Span,
    /// Only a shadow has any.
    compares: Span,
    initial: Span,
    /// The home's buffer, once a shadow has been found to differ from it.
    differs_from: Option<u32>,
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
    is_mirror: bool,
}

#[derive(Clone, Copy, Debug)]
struct Compare {
    buffer: u32,
    delay: u32,
    column: u32,
    own_column: u32,
}

impl Read {
    /// The first tick for which its row is not there.
    #[inline(always)]
    fn end(&self, rings: &Rings) -> Tick {
        rings[self.buffer as usize].head().wrapping_add(self.delay.into())
    }
}

impl Stages {
    /// With the program's stages, in the order of their buffers.
    pub fn new(program: &Program) -> (Self, Vec<Stage>) {
        let all = program.buffers.iter().filter_map(|it| match &it.source {
            program::Source::Stage(stage) => Some(stage),
            _ => None,
        });
        let (tape, routines) = Tape::new(all.clone(), program.tables.clone());
        let (mut reads, mut columns, mut compares, mut initial) = Default::default();
        let read = |it: &program::Read| Read {
            buffer: it.buffer,
            delay: it.delay,
            loads: it.loads.len() as u32,
            is_mirror: matches!(
                program.buffers[it.buffer as usize].source,
                program::Source::Mirror(_)
            ),
        };
        let stage = |(stage, routine): (&program::Stage, _)| {
            let own = || stage.reads.iter();
            let tethers =
                own().flat_map(|&program::Read { buffer, delay, ref compares, .. }| {
                    compares.iter().map(move |&(column, own_column)| Compare {
                        buffer,
                        delay,
                        column,
                        own_column,
                    })
                });
            Stage {
                routine,
                first: 0,
                reads: Span::push(&mut reads, own().map(read)),
                columns: Span::push(&mut columns, own().flat_map(|it| &it.loads).map(|it| it.0)),
                compares: Span::push(&mut compares, tethers),
                initial: Span::push(&mut initial, own().flat_map(|it| &it.initial).copied()),
                differs_from: None,
                late_stamps: None,
                needs: 0,
                cadence: None,
                previous: (!stage.updates.is_empty()).then_some(Stamp::UNKNOWN),
            }
        };
        let stages = all.zip(routines).map(stage).collect();
        let (reads, columns, compares, initial) =
            (reads.into(), columns.into(), compares.into(), initial.into());
        (Self { tape, reads, columns, compares, initial }, stages)
    }

    #[inline]
    pub fn warm(&self) {
        fn warm_front<T>(table: &[T]) {
            warm(&table[..table.len().min(WARMED_BYTES / size_of::<T>())]);
        }
        let (words, steps, lists) = self.tape.memory();
        warm_front(&self.reads);
        warm_front(&self.columns);
        warm_front(&self.compares);
        words.into_iter().for_each(warm_front);
        warm_front(steps);
        lists.into_iter().for_each(warm_front);
    }
}

impl Stage {
    /// The first buffer and row that the firing of `tick` needs and lacks.
    #[inline(always)]
    pub fn missing(&self, tick: Tick, all: &Stages, rings: &Rings) -> Option<(usize, Tick)> {
        let read = self.reads.of(&all.reads).iter().find(|it| tick >= it.end(rings))?;
        Some((read.buffer as usize, tick.wrapping_sub(read.delay.into())))
    }

    /// The first tick for which it lacks a row, with that row's buffer and tick.
    #[inline(always)]
    pub fn supply(&self, all: &Stages, rings: &Rings) -> (Tick, (usize, Tick)) {
        let (mut end, mut lacked) = (Tick::MAX, 0);
        for read in self.reads.of(&all.reads) {
            if read.end(rings) < end {
                (end, lacked) = (read.end(rings), read.buffer as usize);
            }
        }
        (end, (lacked, rings[lacked].head()))
    }

    /// Whether it lacks a neighbour's row for `tick`.
    #[inline(never)]
    pub fn lacks_mirror_row(&self, tick: Tick, all: &Stages, rings: &Rings) -> bool {
        self.reads.of(&all.reads).iter().any(|it| it.is_mirror && tick >= it.end(rings))
    }

    /// Whether a shadow's next firing would compare a row of its own that may never be committed. The home's row could then
    /// be made from what another instance of this controller has latched, and rightly differ.
    #[inline(always)]
    pub fn compares_uncommitted(&self, own: Rows, all: &Stages, committed: u64) -> bool {
        self.needs > committed
            && self.compares.of(&all.compares).iter().any(|it| {
                let row = own.head() - Tick::from(it.delay);
                row >= self.first && own.label(row).needs > committed
            })
    }

    #[inline(always)]
    pub fn differs_from(&self) -> Option<usize> {
        self.differs_from.map(|it| it as usize)
    }

    /// Appends a row to `rings[own]`, unless the tether shows a difference. The caller has seen
    /// that every read is there and that there is room.
    #[inline(never)]
    pub fn fire(&mut self, own: usize, all: &mut Stages, rings: &mut Rings, now: Stamp) -> bool {
        let tick = rings[own].head();
        for &Compare { buffer, delay, column, own_column } in self.compares.of(&all.compares) {
            let row = tick - Tick::from(delay);
            if row >= self.first
                && rings.row(buffer as usize, row).get(column as usize)
                    != rings.row(own, row).get(own_column as usize)
            {
                self.differs_from = Some(buffer);
                return false;
            }
        }
        let (mut register, mut stamps) = (all.tape.begin(&self.routine), Stamps::of(now));
        let (mut youngest, mut youngest_before) = (Stamp::UNKNOWN, Stamp::UNKNOWN);
        let (mut columns, mut needs) = (self.columns.of(&all.columns), self.needs);
        let reads = self.reads.of(&all.reads);
        for (index, read) in reads.iter().enumerate() {
            let columns =
                columns.split_off(..read.loads as usize).expect("each read has its columns");
            let row = tick.wrapping_sub(read.delay.into());
            if row < self.first {
                self.load_initial((&mut all.tape, register), &all.initial, &reads[..=index], tick);
                // An earlier plan made that row, from readings of any age.
                if read.delay == 1 && row >= 0 && !columns.is_empty() {
                    stamps.include_previous(Stamp::UNKNOWN);
                }
            } else {
                // Even a row that is only waited for counts: a restart takes it to have been made.
                let (label, values) = rings.rows(read.buffer as usize).labelled(row);
                needs = needs.max(label.needs);
                match read.delay {
                    _ if columns.is_empty() => {}
                    0 => {
                        stamps.include(label.stamps);
                        youngest = youngest.max(label.youngest);
                    }
                    1 => {
                        stamps.include_previous(label.stamps.same_tick);
                        youngest_before = youngest_before.max(label.youngest);
                    }
                    _ => {}
                }
                all.tape.load_columns(register, values, columns);
            }
            register = register.wrapping_add(columns.len());
        }
        (self.needs, youngest) = (needs, youngest.max(youngest_before.later_by(PRE_MS - 19 + crate::knobs::PRE.get())));
        if let Some(previous) = &mut self.previous {
            let previous = core::mem::replace(previous, stamps.same_tick);
            stamps.include_previous(if tick > 0 { previous } else { now });
        }
        all.tape.finish(
            &self.routine,
            rings.push_labelled(own, Label { stamps, youngest, needs: self.needs }),
        );
        true
    }

    /// Dates its last rows again, if more is now known of the rows behind them.
    #[cold]
    pub fn stamp_late(&mut self, own: usize, all: &Stages, rings: &mut Rings, now: Stamp) {
        let known = self.late_stamps.replace(rings.late_stamps);
        let reads = self.reads.of(&all.reads);
        let mut behind = reads.iter().map(|it| it.buffer as usize).chain([own]);
        if behind.all(|buffer| Some(rings.late_stamps_of(buffer)) <= known) {
            return;
        }
        let head = rings[own].head();
        let reads = |delay| reads.iter().filter(move |it| it.delay == delay && it.loads > 0);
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

    /// Loads what the last of these reads has at `tick`, before its delay has passed.
    #[cold]
    #[inline(never)]
    fn load_initial(
        &self,
        (tape, first): (&mut Tape, usize),
        all: &[Value],
        reads: &[Read],
        tick: Tick,
    ) {
        let (read, before) = reads.split_last().expect("there is a read");
        let before = before.iter().map(|it| it.delay as usize * it.loads as usize).sum::<usize>();
        let loads = read.loads as usize;
        let values =
            &self.initial.of(all)[before + (tick - self.first) as usize * loads..][..loads];
        (first..).zip(values).for_each(|(register, &value)| tape.load(register, value));
    }
}
