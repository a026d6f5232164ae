//! When a buffer may grow, and when it may forget: pace, windows, ride-through and capacity.
//!
//! ```text
//!   released ....... got ..... head ..... limit ........ due + lead
//!   may forget   consumer has            window ends     ride-through ends
//! ```

use super::bucket::Bucket;
use super::ride::Ride;
use super::surplus::{Consumer, Spare};
use super::{Engine, Source};
use crate::health::Wait;
use crate::lists::Lists;
use crate::ring::Tick;
use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use machine::program::{self, BufferRef, Pacing, Program};
use port::cache::warm;
use smallvec::SmallVec;

const FEW_NEIGHBOURS: usize = 16;
/// A buffer that is to fall back skips a tick's time after so many rows. That leaves it over four fifths of its rate.
const ROWS_A_SKIP: Tick = 6;

/// A controller that reads many others is often late for one of them, so its sensors always take their spare rows.
pub fn reads_few_neighbours(program: &Program) -> bool {
    let neighbours = program.buffers.iter().filter_map(|it| match it.source {
        program::Source::Mirror(of) => Some(of.controller),
        _ => None,
    });
    BTreeSet::from_iter(neighbours).len() <= FEW_NEIGHBOURS
}

/// What a mirror shows the buffer that it copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// The first row that it lacks. It moves back after a restart.
    pub got: Tick,
    /// The first row outside one of its readers' windows. It moves back too.
    pub limit: Tick,
    /// What `limit` would be if nothing downstream rode through a stall.
    pub due: Tick,
    /// A committed snapshot covers every row below. It never moves back.
    pub released: Tick,
    /// How early its rows come.
    pub spare: Spare,
}

#[derive(Clone, Debug, Default)]
pub struct Flow {
    exports: Box<[Export]>,
    /// Positions in `Engine::streams`.
    pub streams: SmallVec<[usize; 2]>,
    /// Rows that a shadow keeps, to compare with its home's.
    tether: Tick,
    bucket: Bucket,
    /// Whether it has made a row at this trigger.
    pub has_fired: bool,
    /// Whether it is a sensor that [keeps level](super::level).
    pub keeps_level: bool,
    /// Rows below were made by this very buffer before a restart, and are made again unpaced.
    replay_to: Tick,
    /// Rows below were made before the last entry that this boot found in its log.
    logged_to: Tick,
    /// What its first trigger is to earn, if that log has rows of it.
    inherited: Option<u32>,
    /// The least `due` of its consumers. It is never a guess, and never moves back.
    due: Tick,
    ride: Ride,
    /// Whether it fires whenever it can. It saves nothing, and a tether or its sources hold it to their pace.
    is_unpaced: bool,
    /// For a passage, what its own consumers had at the last trigger.
    spare: Spare,
    /// The first row for which it waits for another output of its [trunk](super::trunks), and that one's buffer.
    pub tie: Option<(Tick, usize)>,
}

/// A local stage that reads the buffer.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    stage: u32,
    delay: u32,
    window: u32,
    kind: Consumer,
}

impl Reader {
    pub fn of_each_buffer(program: &Program, kinds: &[Consumer]) -> Lists<Self> {
        let mut readers = vec![Vec::new(); program.buffers.len()];
        for (stage, buffer) in (0..).zip(&program.buffers) {
            let program::Source::Stage(code) = &buffer.source else { continue };
            for &program::Read { buffer, delay, window, .. } in &code.reads {
                readers[buffer as usize].push(Self {
                    stage,
                    delay,
                    window,
                    kind: kinds[stage as usize],
                });
            }
        }
        readers.into_iter().collect()
    }
}

#[derive(Clone, Debug)]
struct Export {
    mirror: BufferRef,
    ack: Ack,
    is_raced: bool,
}

impl Flow {
    pub fn for_each_buffer(program: &Program) -> Vec<Self> {
        let mut flows = vec![Flow::default(); program.buffers.len()];
        for (index, buffer) in program.buffers.iter().enumerate() {
            flows[index].ride = Ride::new(buffer.ride);
            let export = |to: &program::Export| Export {
                mirror: to.mirror,
                ack: Ack::default(),
                is_raced: to.is_raced,
            };
            flows[index].exports = buffer.exports.iter().map(export).collect();
            flows[index].keeps_level = !buffer.source.follows().is_empty();
            let program::Source::Stage(stage) = &buffer.source else { continue };
            let tethers = stage.reads.iter().filter(|read| !read.compares.is_empty());
            flows[index].tether = tethers.map(|read| read.delay).max().unwrap_or(0).into();
            let is_saved = || program.streams.iter().any(|it| it.buffer as usize == index);
            flows[index].is_unpaced = stage.is_shadow() || stage.is_repeater() && !is_saved();
        }
        for (index, stream) in program.streams.iter().enumerate() {
            flows[stream.buffer as usize].streams.push(index);
        }
        flows
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.exports);
    }

    /// Returns the triggers that count for it.
    pub fn earn(&mut self, triggers: u32, pacing: &Pacing) -> u32 {
        self.has_fired = false;
        self.ride.wait(triggers, pacing);
        let triggers = self.inherited.take().unwrap_or(triggers);
        self.bucket.earn(triggers, pacing);
        triggers
    }

    pub fn may_fire(&self, tick: Tick, pacing: &Pacing) -> bool {
        self.was_made(tick) || self.is_unpaced || self.bucket.has_a_tick(pacing)
    }

    pub fn spend(&mut self, tick: Tick, pacing: &Pacing) {
        assert!(self.may_fire(tick, pacing), "a new row costs a tick's tokens");
        self.has_fired = true;
        if !self.was_made(tick) {
            self.bucket.spend(pacing);
        } else if tick >= self.logged_to {
            self.bucket.forfeit();
        }
    }

    pub fn skip_a_tick(&mut self, pacing: &Pacing) {
        self.skip(1, pacing);
    }

    pub fn skip(&mut self, ticks: u32, pacing: &Pacing) {
        self.bucket.skip(ticks, pacing);
    }

    /// For a buffer that is to fall back, and has just made these rows. Returns whether it skips a tick's time now.
    pub fn fall_back(&mut self, rows: Range<Tick>, pacing: &Pacing) -> bool {
        let is_due = rows.start / ROWS_A_SKIP < rows.end / ROWS_A_SKIP;
        is_due.then(|| self.skip_a_tick(pacing)).is_some()
    }

    pub fn is_paced(&self) -> bool {
        !self.is_unpaced
    }

    /// At a plan's first tick, no buffer has any lead.
    pub fn begin_at(&mut self, first: Tick) {
        (self.due, self.logged_to) = (first, first);
    }

    /// Starts from what `head` proves: no buffer has ever been more than a lead past its `due`.
    /// From 0, a `due` would feed on itself round a cycle, and rise by only a few ticks a lap.
    pub fn resume_at(&mut self, head: Tick, pacing: &Pacing) {
        self.due = self.due.max(head - Tick::from(pacing.lead));
    }

    #[inline]
    fn rides_to(&self, row: Tick, pacing: &Pacing) -> bool {
        self.ride.is_ready(pacing) && row - Tick::from(self.ride.lead) < self.due
    }

    #[inline]
    pub fn was_made(&self, tick: Tick) -> bool {
        tick < self.replay_to
    }

    /// The first row that is not known to have been made once already.
    pub fn made_before(&self) -> Tick {
        self.replay_to
    }

    /// Notes that the rows below `tick` have been made once already.
    pub fn replay_up_to(&mut self, tick: Tick) {
        self.replay_to = self.replay_to.max(tick);
    }
}

impl Engine {
    /// Lets its buffers make up the ticks for which the log had stood still before this boot. Call it once the log has been
    /// replayed, and before any neighbour is heard.
    pub fn inherit(&mut self, silence: Duration) {
        while self.pass_replays_upstream() {}
        let earned = Bucket::earned_in(silence, &self.pacing);
        for &buffer in &self.makers {
            let (made, flow) = (self.made(buffer), &mut self.flows[buffer]);
            // The silence says nothing of when an earlier plan made its last row.
            flow.inherited =
                (made > core::mem::replace(&mut flow.logged_to, made)).then_some(earned);
        }
    }

    /// Takes the latest sample of a mirror's acknowledgement.
    #[inline]
    pub fn acknowledged(&mut self, buffer: usize, export: usize, ack: Ack) {
        let flow = &mut self.flows[buffer];
        let Export { ack: known, is_raced, .. } = &mut flow.exports[export];
        *known = Ack { released: known.released.max(ack.released), ..ack };
        // Another replica's rows prove nothing here: a shadow may read fewer sensors than its home.
        if !*is_raced {
            flow.replay_up_to(ack.got);
        }
    }

    /// Takes a mirror to lack all that its last snapshot needs, until its next acknowledgement.
    pub fn rewind(&mut self, buffer: usize, export: usize) {
        let ack = &mut self.flows[buffer].exports[export].ack;
        ack.got = ack.released.max(self.rings[buffer].tail());
    }

    /// The first row to show a mirror.
    #[inline]
    pub fn wanted(&self, buffer: usize, export: usize) -> Tick {
        self.flows[buffer].exports[export].ack.got.max(self.rings[buffer].tail())
    }

    /// Whether a mirror asks for a row that is gone.
    #[inline]
    pub fn has_forgotten(&self, buffer: usize, export: usize) -> bool {
        self.flows[buffer].exports[export].ack.got < self.rings[buffer].tail()
    }

    /// Whether a mirror has had the row before [`wanted`](Self::wanted) in its present boot, which
    /// began at `released`, and this buffer has it still.
    #[inline]
    pub fn shares_last_row(&self, buffer: usize, export: usize) -> bool {
        let Ack { got, released, .. } = self.flows[buffer].exports[export].ack;
        got > released.max(self.rings[buffer].tail())
    }

    /// What a mirror has to tell its producer. It also forgets the rows that its readers are past.
    #[inline(always)]
    pub fn ack(&mut self, buffer: usize) -> Ack {
        let Source::Mirror(mirror) = &self.sources[buffer] else {
            panic!("buffer {buffer} is not a mirror");
        };
        let got = self.rings[buffer].head();
        let (mut needed, mut limit, mut due) = (got, Tick::MAX, Tick::MAX);
        for reader in &self.readers[buffer] {
            needed = needed.min(self.next_row(reader));
            limit = limit.min(self.limit_of(reader));
            due = due.min(self.due_of(reader));
        }
        self.rings[buffer].forget_below(needed);
        self.consumed = self.consumed.max(self.rings[buffer].tail() - mirror.in_snapshot);
        assert!(mirror.released <= mirror.in_snapshot, "a snapshot never needs a released row");
        assert!(mirror.released <= got, "a mirror releases only rows that it has had");
        Ack { got, limit, due, released: mirror.released, spare: self.local_spare(buffer) }
    }

    /// Passes the extent of a replay from readers to what they read. Returns whether a replay grew,
    /// which calls for another pass.
    #[inline]
    pub(super) fn pass_replays_upstream(&mut self) -> bool {
        let mut replay_grew = false;
        for &buffer in self.makers.iter().rev() {
            let needed = |reader: &Reader| {
                self.flows[reader.stage as usize].replay_to - Tick::from(reader.delay)
            };
            let replay_to = self.readers[buffer].iter().map(needed).fold(0, Tick::max);
            replay_grew |= replay_to > self.made(buffer);
            self.flows[buffer].replay_up_to(replay_to);
        }
        replay_grew
    }

    /// Passes `due` from readers to what they read, once a trigger.
    #[inline]
    pub(super) fn pass_due_upstream(&mut self) {
        for &buffer in self.makers.iter().rev() {
            let due = self.due(buffer).unwrap_or(Tick::MAX);
            self.flows[buffer].due = self.flows[buffer].due.max(due);
        }
    }

    /// Lets the sensors skip a tick's time if their rows have long been [early](super::surplus).
    #[inline]
    pub(super) fn drain_surplus(&mut self) {
        for &passage in &self.surplus.passages {
            let passage = passage as usize;
            self.flows[passage].spare = self.remote_spare(passage).min(self.local_spare(passage));
        }
        for group in 0..self.surplus.groups.len() {
            let (mut remote, mut local) = (Spare::MOST, Spare::MOST);
            for sensor in self.surplus.groups[group].sensors.iter().map(|&it| it as usize) {
                remote = remote.min(self.remote_spare(sensor));
                for reader in &self.readers[sensor] {
                    // What other controllers wait for must not wait for a commit here, so that takes one row.
                    let is_awaited = reader.kind == Consumer::Passage || self.surplus.has_shadows;
                    let least = if is_awaited { &mut remote } else { &mut local };
                    let spare = self.spare_of(sensor, reader, is_awaited.into());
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

    #[inline]
    fn remote_spare(&self, buffer: usize) -> Spare {
        self.flows[buffer].exports.iter().map(|it| it.ack.spare).fold(Spare::MOST, Spare::min)
    }

    #[inline]
    fn local_spare(&self, buffer: usize) -> Spare {
        self.readers[buffer]
            .iter()
            .map(|it| self.spare_of(buffer, it, 0))
            .fold(Spare::MOST, Spare::min)
    }

    /// The rows that wait for a reader, but for some that it `needs`.
    #[inline(always)]
    fn spare_of(&self, buffer: usize, reader: &Reader, needs: Tick) -> Spare {
        let rows = self.rings[buffer].head() - self.next_row(reader) - needs;
        reader.kind.spare(rows, || self.flows[reader.stage as usize].spare)
    }

    /// Pays for a row that has been made.
    #[inline]
    pub(super) fn spend(&mut self, buffer: usize, row: Tick) {
        let is_riding = self.flows[buffer].ride.lead > 0 && self.is_closed(buffer, row);
        self.flows[buffer].ride.make_row(is_riding, &self.pacing);
        self.flows[buffer].spend(row, &self.pacing);
    }

    /// The consumer whose window a new row is outside.
    #[inline(always)]
    fn closed_by(&self, buffer: usize, row: Tick) -> Option<BufferRef> {
        if self.is_closed(buffer, row) { Some(self.limit(buffer)?.1) } else { None }
    }

    #[inline(always)]
    fn is_closed(&self, buffer: usize, row: Tick) -> bool {
        let (flow, unstretched) = (&self.flows[buffer], row - self.stretch(buffer));
        row >= flow.replay_to
            && (self.readers[buffer].iter().any(|it| unstretched >= self.limit_of(it))
                || flow.exports.iter().any(|it| unstretched >= it.ack.limit))
    }

    /// The first row that no boot has made, as far as this one knows.
    #[inline]
    pub(super) fn made(&self, buffer: usize) -> Tick {
        self.rings[buffer].head().max(self.flows[buffer].replay_to)
    }

    #[inline]
    fn due(&self, buffer: usize) -> Option<Tick> {
        let local = self.readers[buffer].iter().map(|reader| self.due_of(reader));
        let remote = self.flows[buffer].exports.iter().map(|export| export.ack.due);
        Some(local.chain(remote).min()? + self.stretch(buffer))
    }

    #[inline(always)]
    fn due_of(&self, reader: &Reader) -> Tick {
        let stage = reader.stage as usize;
        let due = self.rings[stage].head().min(self.flows[stage].due);
        due - Tick::from(reader.delay) + Tick::from(reader.window)
    }

    /// The first row outside some consumer's window, and that consumer.
    #[inline(always)]
    pub(super) fn limit(&self, buffer: usize) -> Option<(Tick, BufferRef)> {
        let mut least = self.local_limit(buffer);
        for export in &self.flows[buffer].exports {
            if least.is_none_or(|(least, _)| export.ack.limit < least) {
                least = Some((export.ack.limit, export.mirror));
            }
        }
        least.map(|(limit, consumer)| (limit + self.stretch(buffer), consumer))
    }

    /// The same for the consumers on this controller.
    #[inline(always)]
    pub(super) fn local_limit(&self, buffer: usize) -> Option<(Tick, BufferRef)> {
        let mut least: Option<(Tick, BufferRef)> = None;
        for reader in &self.readers[buffer] {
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
        self.made(reader.stage as usize) + Tick::from(reader.window - reader.delay)
    }

    /// A row that moves on whenever the buffer's slowest consumer does.
    #[inline]
    pub(super) fn slowest_window(&self, buffer: usize) -> Option<Tick> {
        Some(self.limit(buffer)?.0 - self.stretch(buffer))
    }

    #[inline(always)]
    fn next_row(&self, reader: &Reader) -> Tick {
        self.rings[reader.stage as usize].head() - Tick::from(reader.delay)
    }

    /// The first row that something may still need, and the wait for that to change.
    #[inline(always)]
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
            _ => flow.tether,
        };
        let mut oldest = (self.rings[buffer].head() - kept, Wait::Log);
        let mut need = |row, wait| {
            if row < oldest.0 {
                oldest = (row, wait);
            }
        };
        for reader in self.readers[buffer].iter().filter(|it| goes_on(it.stage as usize)) {
            need(self.next_row(reader), Wait::Room(self.local(reader.stage as usize)));
        }
        for export in &flow.exports {
            need(export.ack.released, Wait::Release(export.mirror));
        }
        for row in flow.streams.iter().filter_map(|&stream| self.streams[stream].next_row()) {
            need(row, Wait::Log);
        }
        oldest
    }

    pub(super) fn forget_unneeded(&mut self, buffer: usize) {
        self.forget_below(buffer, self.oldest_needed(buffer).0);
    }

    pub(super) fn forget_below(&mut self, buffer: usize, oldest: Tick) {
        if !self.flows[buffer].exports.is_empty() {
            self.choices.pass(&self.rings, buffer, oldest.min(self.rings[buffer].head()));
        }
        self.rings[buffer].forget_below(oldest);
    }

    /// Whether a sensor had better leave its next row until a later trigger. The last row of a window
    /// is there so that a reader can make up a lost tick, or outlast a slow commit. Otherwise it only
    /// grows old.
    #[inline]
    pub(super) fn is_too_early(&self, buffer: usize) -> bool {
        let (row, flow) = (self.rings[buffer].head(), &self.flows[buffer]);
        let is_on_time = |reader: &Reader| {
            let stage = reader.stage as usize;
            reader.window > reader.delay + 1
                && row + 1 == self.next_row(reader) + Tick::from(reader.window)
                && self.flows[stage].has_fired
                && (self.rests(stage) || self.lacks_mirror_row(stage, self.rings[stage].head()))
        };
        matches!(&self.sources[buffer], Source::Sensor(it) if it.commits_are_prompt())
            && self.reads_few_neighbours
            && row >= flow.replay_to
            && !flow.rides_to(row, &self.pacing)
            && self.readers[buffer].iter().any(is_on_time)
    }

    /// A sensor's rows wait for the disk before any reader gets them, and that takes no window.
    #[inline(always)]
    fn stretch(&self, buffer: usize) -> Tick {
        if matches!(self.sources[buffer], Source::Sensor(_)) { self.stretch } else { 0 }
    }

    /// What keeps a buffer from taking one more row.
    #[inline]
    pub(super) fn lack_of_room(&self, buffer: usize) -> Option<Wait> {
        let (ring, flow) = (&self.rings[buffer], &self.flows[buffer]);
        let row = ring.head();
        if let Some(consumer) = self.closed_by(buffer, row)
            && !flow.rides_to(row, &self.pacing)
        {
            return Some(Wait::Room(consumer));
        }
        if let Some((_, other)) = flow.tie.filter(|it| row >= it.0 && !flow.was_made(row)) {
            return Some(Wait::Room(self.local(other)));
        }
        let (oldest, wait) = ring.is_full().then(|| self.oldest_needed(buffer))?;
        (oldest <= ring.tail()).then_some(wait)
    }
}
