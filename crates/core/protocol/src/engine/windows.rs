//! When a buffer may grow, and when it may forget: pace, windows, ride-through and capacity.
//!
//! ```text
//!   released ....... got ..... head ..... limit ........ due + lead
//!   may forget   consumer has            window ends     ride-through ends
//! ```

use super::bucket::Bucket;
use super::firing::Obstacle;
use super::flow::{Demands, Flow};
use super::surplus::{Consumer, Spare};
use super::{Engine, Source};
use crate::health::Wait;
use crate::ring::Tick;
use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use machine::Span;
use machine::program::{self, BufferRef, Program};

const FEW_NEIGHBOURS: usize = 16;

/// A controller that reads many others is often late for one of them, so its sensors always take their spare rows.
pub fn reads_few_neighbours(program: &Program) -> bool {
    let neighbours = program.buffers.iter().filter_map(|it| match it.source {
        program::Source::Mirror(of) => Some(of.controller),
        _ => None,
    });
    BTreeSet::from_iter(neighbours).len() <= FEW_NEIGHBOURS
}

/// A local stage that reads the buffer.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    stage: u32,
    delay: u32,
    /// Its window, less its delay.
    room: u32,
    kind: Consumer,
}

impl Reader {
    pub fn of_each_buffer(program: &Program, kinds: &[Consumer]) -> Vec<Vec<Self>> {
        let mut readers = vec![Vec::new(); program.buffers.len()];
        for (stage, buffer) in (0..).zip(&program.buffers) {
            let program::Source::Stage(code) = &buffer.source else { continue };
            for &program::Read { buffer, delay, window, .. } in &code.reads {
                let (room, kind) = (window - delay, kinds[stage as usize]);
                readers[buffer as usize].push(Self { stage, delay, room, kind });
            }
        }
        readers
    }
}

impl Engine {
    /// Lets its buffers make up the ticks for which the log had stood still before this boot. Call it once the log has been
    /// replayed, and before any neighbour is heard.
    pub fn inherit(&mut self, silence: Duration) {
        self.pass_replays_upstream();
        let earned = Bucket::earned_in(silence, &self.pacing);
        for &buffer in &self.makers {
            let (made, flow) = (self.made(buffer), &mut self.flows[buffer]);
            // The silence says nothing of when an earlier plan made its last row.
            flow.inherited =
                (made > core::mem::replace(&mut flow.logged_to, made)).then_some(earned);
        }
    }

    /// What the local readers of a buffer with this `head` ask of it.
    #[inline(always)]
    pub(super) fn demands(&self, readers: Span, head: Tick) -> Demands {
        let mut least = Demands::default();
        for reader in readers.of(&self.readers) {
            least.needed = least.needed.min(self.next_row(reader));
            least.limit = least.limit.min(self.limit_of(reader));
            least.due = least.due.min(self.due_of(reader));
            least.spare = least.spare.min(self.spare_of(reader, head));
        }
        least
    }

    /// Passes the extent of a replay from readers to what they read.
    #[cold]
    pub(super) fn pass_replays_upstream(&mut self) {
        while core::mem::take(&mut self.has_replay_grown) {
            for &buffer in self.makers.iter().rev() {
                let needed = |reader: &Reader| {
                    self.flows[reader.stage as usize].replay_to - Tick::from(reader.delay)
                };
                let replay_to = self.readers(buffer).iter().map(needed).fold(0, Tick::max);
                self.has_replay_grown |= replay_to > self.made(buffer);
                self.flows[buffer].replay_up_to(replay_to);
            }
        }
    }

    /// Once a trigger, the last buffer first.
    #[inline(always)]
    pub(super) fn take_due_from_readers(&mut self, buffer: usize) {
        let flow = &self.flows[buffer];
        let local = flow.readers.of(&self.readers).iter().map(|reader| self.due_of(reader));
        let due = local.fold(flow.remote.due, Tick::min).saturating_add(self.stretch(buffer));
        self.flows[buffer].due = flow.due.max(due);
    }

    /// Lets the sensors skip a tick's time if their rows have long been [early](super::surplus).
    #[inline]
    pub(super) fn drain_surplus(&mut self) {
        for &passage in &self.surplus.passages {
            let passage = passage as usize;
            let Flow { readers, remote, .. } = self.flows[passage];
            let head = self.rings[passage].head();
            let local = readers.of(&self.readers).iter().map(|it| self.spare_of(it, head));
            self.flows[passage].spare = local.fold(remote.spare, Spare::min);
        }
        for group in 0..self.surplus.groups.len() {
            let (mut remote, mut local) = (Spare::MOST, Spare::MOST);
            for sensor in self.surplus.groups[group].sensors.iter().map(|&it| it as usize) {
                let (flow, head) = (&self.flows[sensor], self.rings[sensor].head());
                remote = remote.min(flow.remote.spare);
                for reader in flow.readers.of(&self.readers) {
                    // What other controllers wait for must not wait for a commit here, so that takes one row.
                    let is_awaited = reader.kind == Consumer::Passage || self.surplus.has_shadows;
                    let least = if is_awaited { &mut remote } else { &mut local };
                    let spare = self.spare_of(reader, head - Tick::from(is_awaited));
                    *least = spare.min(*least);
                }
            }
            self.surplus.groups[group].measure(remote, local);
        }
        let of_scans =
            self.surplus.groups.iter().filter(|it| it.is_scanned).map(|it| it.spare).min();
        for group in &mut self.surplus.groups {
            let spare = of_scans.filter(|_| group.is_scanned).unwrap_or(group.spare);
            if group.sensors.iter().any(|&it| self.flows[it as usize].has_fired)
                && group.note(spare)
            {
                for &sensor in &group.sensors {
                    self.flows[sensor as usize].skip_a_tick(&self.pacing);
                }
            }
        }
    }

    /// The rows below `end` that wait for a reader.
    #[inline(always)]
    fn spare_of(&self, reader: &Reader, end: Tick) -> Spare {
        reader.kind.spare(end.wrapping_sub(self.next_row(reader)), || {
            self.flows[reader.stage as usize].spare
        })
    }

    #[inline(always)]
    pub(super) fn readers(&self, buffer: usize) -> &[Reader] {
        match &self.sources[buffer] {
            Source::Mirror(mirror) => mirror.readers.of(&self.readers),
            _ => self.flows[buffer].readers.of(&self.readers),
        }
    }

    /// Whether a buffer's next row is outside some consumer's window.
    #[inline(never)]
    pub(super) fn is_closed(&self, buffer: usize) -> bool {
        self.is_closed_by(buffer, self.least_local_limit(buffer))
    }

    /// The same, noted for the row's making. Local readers never go back, so it asks them only at the end of their last windows.
    #[inline(always)]
    pub(super) fn look_at_windows(&mut self, buffer: usize) -> bool {
        if self.rings[buffer].head() >= self.flows[buffer].local_limit {
            self.flows[buffer].local_limit = self.least_local_limit(buffer);
        }
        let is_closed = self.is_closed_by(buffer, self.flows[buffer].local_limit);
        self.flows[buffer].is_closed = is_closed;
        is_closed
    }

    #[inline(always)]
    fn is_closed_by(&self, buffer: usize, local_limit: Tick) -> bool {
        let (flow, row) = (&self.flows[buffer], self.rings[buffer].head());
        row >= flow.replay_to && row - self.stretch(buffer) >= flow.remote.limit.min(local_limit)
    }

    #[inline(never)]
    fn least_local_limit(&self, buffer: usize) -> Tick {
        let readers = self.flows[buffer].readers.of(&self.readers);
        readers.iter().map(|it| self.limit_of(it)).fold(Tick::MAX, Tick::min)
    }

    /// The first row that no boot has made, as far as this one knows.
    #[inline]
    pub(super) fn made(&self, buffer: usize) -> Tick {
        self.rings[buffer].head().max(self.flows[buffer].replay_to)
    }

    #[inline(always)]
    fn due_of(&self, reader: &Reader) -> Tick {
        let stage = reader.stage as usize;
        let due = self.rings[stage].head().min(self.flows[stage].due);
        due.wrapping_add(reader.room.into())
    }

    /// The first row outside some consumer's window, and that consumer.
    pub(super) fn limit(&self, buffer: usize) -> Option<(Tick, BufferRef)> {
        let mut least = self.local_limit(buffer);
        for export in self.flows[buffer].exports.of(&self.exports) {
            if least.is_none_or(|(least, _)| export.ack.limit < least) {
                least = Some((export.ack.limit, export.mirror));
            }
        }
        least.map(|(limit, consumer)| (limit + self.stretch(buffer), consumer))
    }

    /// The same for the consumers on this controller.
    pub(super) fn local_limit(&self, buffer: usize) -> Option<(Tick, BufferRef)> {
        let mut least: Option<(Tick, BufferRef)> = None;
        for reader in self.readers(buffer) {
            let limit = self.limit_of(reader);
            if least.is_none_or(|(least, _)| limit < least) {
                least = Some((limit, self.local(reader.stage as usize)));
            }
        }
        least
    }

    /// The first row outside a reader's window. A replay is no reason to hold a producer back.
    #[inline(always)]
    fn limit_of(&self, reader: &Reader) -> Tick {
        self.made(reader.stage as usize).wrapping_add(reader.room.into())
    }

    /// A row that moves on whenever the buffer's slowest consumer does.
    #[inline]
    pub(super) fn slowest_window(&self, buffer: usize) -> Option<Tick> {
        Some(self.limit(buffer)?.0 - self.stretch(buffer))
    }

    #[inline(always)]
    fn next_row(&self, reader: &Reader) -> Tick {
        self.rings[reader.stage as usize].head().wrapping_sub(reader.delay.into())
    }

    /// The first row that something may still need, and the wait for that to change.
    #[cold]
    #[inline(never)]
    pub(super) fn oldest_needed(&self, buffer: usize) -> (Tick, Wait) {
        self.oldest_needed_by(buffer, |_| true)
    }

    /// The same if only some of the stages here go on.
    #[inline(always)]
    pub(super) fn oldest_needed_by(
        &self,
        buffer: usize,
        goes_on: impl Fn(usize) -> bool,
    ) -> (Tick, Wait) {
        let flow = &self.flows[buffer];
        let kept = match &self.sources[buffer] {
            Source::Sensor(sensor) => sensor.uncommitted(),
            _ => flow.tether.into(),
        };
        let mut oldest = (self.rings[buffer].head() - kept, Wait::Log);
        let mut need = |row, wait| {
            if row < oldest.0 {
                oldest = (row, wait);
            }
        };
        for reader in self.readers(buffer).iter().filter(|it| goes_on(it.stage as usize)) {
            need(self.next_row(reader), Wait::Room(self.local(reader.stage as usize)));
        }
        for export in flow.exports.of(&self.exports) {
            need(export.ack.released, Wait::Release(export.mirror));
        }
        let streams = flow.streams.of(&self.stream_numbers).iter();
        for row in streams.filter_map(|&stream| self.streams[stream as usize].next_row()) {
            need(row, Wait::Log);
        }
        oldest
    }

    #[inline(never)]
    pub(super) fn forget_unneeded(&mut self, buffer: usize) {
        let oldest = self.oldest_needed_by(buffer, |_| true).0;
        self.rings[buffer].forget_below(oldest);
    }

    /// Whether a sensor had better leave its next row until a later trigger. The last row of a window
    /// is there so that a reader can make up a lost tick, or outlast a slow commit. Otherwise it only
    /// grows old.
    #[inline(never)]
    pub(super) fn is_too_early(&self, buffer: usize) -> bool {
        let (row, flow) = (self.rings[buffer].head(), &self.flows[buffer]);
        let is_on_time = |reader: &Reader| {
            let stage = reader.stage as usize;
            reader.room > 1
                && row + 1 == self.rings[stage].head() + Tick::from(reader.room)
                && self.flows[stage].has_fired
                && (self.rests(stage) || self.lacks_mirror_row(stage, self.rings[stage].head()))
        };
        matches!(&self.sources[buffer], Source::Sensor(it) if it.commits_are_prompt())
            && self.reads_few_neighbours
            && row >= flow.replay_to
            && !flow.rides_to(row)
            && flow.readers.of(&self.readers).iter().any(is_on_time)
    }

    /// A sensor's rows wait for the disk before any reader gets them, and that takes no window.
    #[inline(always)]
    fn stretch(&self, buffer: usize) -> Tick {
        if matches!(self.sources[buffer], Source::Sensor(_)) { self.stretch } else { 0 }
    }

    /// What keeps a buffer from taking one more row.
    #[inline(always)]
    pub(super) fn lack_of_room(&self, buffer: usize, is_closed: bool) -> Option<Obstacle> {
        let (ring, flow) = (&self.rings[buffer], &self.flows[buffer]);
        let row = ring.head();
        if is_closed && !flow.rides_to(row) {
            return Some(Obstacle::Window);
        }
        if let Some((_, other)) = flow.tie.filter(|it| row >= it.0 && !flow.was_made(row)) {
            return Some(Obstacle::Tie(other));
        }
        (ring.is_full() && self.oldest_needed(buffer).0 <= ring.tail()).then_some(Obstacle::Full)
    }
}
