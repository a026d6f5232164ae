//! When every buffer first had each row, and from that the critical path behind a lamp's greatest age.

use machine::program::{BufferRef, Source};
use protocol::{Controller, ControllerImage};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

const TICK_US: i64 = 20_000;
/// A controller with so many shadows holds a core.
const CORE_SHADOWS: usize = 8;

#[derive(Clone, Copy)]
struct Row {
    made_us: i32,
    /// The true time at which its stated age was zero.
    born_us: Option<i32>,
}

/// By controller, buffer and tick.
#[derive(Default)]
pub struct Traced(Vec<Vec<Vec<Row>>>);

impl Traced {
    pub(crate) fn note(&mut self, controller: &Controller, clock: Duration, now_ns: u64) {
        let Some(buffers) = controller.buffers() else { return };
        let number = controller.number() as usize;
        if self.0.len() <= number {
            self.0.resize(number + 1, Vec::new());
        }
        let all = &mut self.0[number];
        all.resize(buffers, Vec::new());
        let made_us = (now_ns / 1_000) as i32;
        for (buffer, rows) in all.iter_mut().enumerate() {
            for tick in rows.len() as i64..controller.head(buffer) {
                let born = controller.stamps(buffer, tick).oldest.time();
                let born_us = born.map(|it| made_us - clock.saturating_sub(it).as_micros() as i32);
                rows.push(Row { made_us, born_us });
            }
        }
    }
}

/// A value that a lamp held, and the one that replaced it.
pub struct Held {
    pub output: u32,
    pub tick: i64,
    pub born_us: i64,
    pub next_tick: i64,
    pub next_at_us: i64,
}

/// For each part of an age, its microseconds and how often it occurred.
pub type Parts = BTreeMap<String, (i64, i64)>;

pub struct Paths<'a> {
    traced: &'a Traced,
    images: &'a [ControllerImage],
    is_core: Vec<bool>,
    sensors: HashMap<u32, BufferRef>,
    streams: HashMap<u32, BufferRef>,
    known: HashMap<(BufferRef, i64, bool), i64>,
}

fn add(parts: &mut Parts, name: &str, us: i64) {
    let part = parts.entry(name.to_string()).or_default();
    *part = (part.0 + us, part.1 + 1);
}

impl<'a> Paths<'a> {
    pub(crate) fn new(traced: &'a Traced, images: &'a [ControllerImage]) -> Self {
        let (mut sensors, mut streams, mut is_core) = (HashMap::new(), HashMap::new(), Vec::new());
        for (controller, image) in (0u32..).zip(images) {
            let mut shadows = 0;
            for (buffer, it) in (0u32..).zip(&image.program.buffers) {
                match &it.source {
                    Source::Sensor { input, .. } => {
                        sensors.insert(*input, BufferRef { controller, buffer });
                    }
                    Source::Stage(stage) => shadows += usize::from(stage.is_shadow()),
                    Source::Mirror(_) => {}
                }
            }
            is_core.push(shadows >= CORE_SHADOWS);
            for stream in &image.program.streams {
                streams.insert(stream.output, BufferRef { controller, buffer: stream.buffer });
            }
        }
        Self { traced, images, is_core, sensors, streams, known: HashMap::new() }
    }

    fn source(&self, at: BufferRef) -> &'a Source {
        let images: &'a [ControllerImage] = self.images;
        &images[at.controller as usize].program.buffers[at.buffer as usize].source
    }

    fn row(&self, at: BufferRef, tick: i64) -> Option<Row> {
        let rows = self.traced.0.get(at.controller as usize)?.get(at.buffer as usize)?;
        rows.get(usize::try_from(tick).ok()?).copied()
    }

    fn made(&self, at: BufferRef, tick: i64) -> Option<i64> {
        self.row(at, tick).map(|it| i64::from(it.made_us))
    }

    fn born(&self, at: BufferRef, tick: i64) -> Option<i64> {
        self.row(at, tick)?.born_us.map(i64::from)
    }

    fn kind(&self, at: BufferRef) -> &'static str {
        let is_core = self.is_core[at.controller as usize];
        match self.source(at) {
            Source::Sensor { .. } => "sensor",
            Source::Stage(it) if is_core && (it.is_shadow() || it.is_repeater()) => "core",
            Source::Stage(it) if it.is_shadow() => "shadow",
            Source::Stage(it) if it.is_repeater() => "gatherer",
            _ => "home",
        }
    }

    /// The time that a row would have if links lost nothing in dating it.
    fn oldest(&mut self, at: BufferRef, tick: i64, is_same_tick: bool) -> i64 {
        if let Some(&known) = self.known.get(&(at, tick, is_same_tick)) {
            return known;
        }
        let Some(made) = self.made(at, tick) else { return i64::MAX };
        let time = match self.source(at) {
            Source::Sensor { .. } => self.born(at, tick).unwrap_or(made),
            Source::Mirror(of) => self.oldest(*of, tick, is_same_tick),
            Source::Stage(stage) => {
                let mut time = made;
                for read in stage.reads.iter().filter(|it| !it.loads.is_empty()) {
                    let from = BufferRef { buffer: read.buffer, ..at };
                    if read.delay == 0 {
                        time = time.min(self.oldest(from, tick, is_same_tick));
                    } else if read.delay == 1 && !is_same_tick {
                        time = time.min(self.oldest(from, tick - 1, true));
                    }
                }
                if !is_same_tick && !stage.updates.is_empty() {
                    time = time.min(self.oldest(at, tick - 1, true));
                }
                time
            }
        };
        self.known.insert((at, tick, is_same_tick), time);
        time
    }

    /// Follows the last row that each stage needed, back to a latch. Returns that one's time, counted back to tick 0.
    fn walk(&self, mut at: BufferRef, mut tick: i64, parts: &mut Parts) -> Option<i64> {
        loop {
            let made = self.made(at, tick)?;
            let Source::Stage(stage) = self.source(at) else { return Some(made - tick * TICK_US) };
            let mut last: Option<(i64, i64, i64, BufferRef, bool)> = None;
            for read in &stage.reads {
                let here = BufferRef { buffer: read.buffer, ..at };
                let from = if let Source::Mirror(of) = self.source(here) { *of } else { here };
                let row = tick - i64::from(read.delay);
                if let (Some(taken), Some(sent)) = (self.made(here, row), self.made(from, row)) {
                    last = last.max(Some((taken, sent, row, from, !read.compares.is_empty())));
                }
            }
            let Some((taken, sent, row, from, is_tether)) = last else {
                return Some(made - tick * TICK_US);
            };
            if made != taken {
                add(parts, &format!("7 held at a {}", self.kind(at)), made - taken);
            }
            if from.controller != at.controller {
                if self.kind(from) == "sensor" {
                    add(parts, &format!("pair {} {}", from.controller, at.controller), taken - sent);
                }
                let kind = if is_tether { "tether" } else { self.kind(from) };
                add(parts, &format!("6 hop, {kind} to {}", self.kind(at)), taken - sent);
            }
            if row != tick {
                add(parts, "8 delays on the path", (row - tick) * TICK_US);
            }
            (at, tick) = (from, row);
        }
    }

    /// The parts add up to the age at which the value was replaced. `readings` are those of its output.
    pub fn parts(&mut self, held: &Held, readings: &[(usize, usize)]) -> Option<Parts> {
        let (lamp, mut parts) = (*self.streams.get(&held.output)?, Parts::new());
        let (mut first, mut read_us) = ((i64::MAX, 0), i64::MAX);
        for &(input, delay) in readings {
            let (sensor, row) = (*self.sensors.get(&(input as u32))?, held.tick - delay as i64);
            let latched = self.made(sensor, row)?;
            first = first.min((latched, row));
            read_us = read_us.min(self.born(sensor, row).unwrap_or(latched));
        }
        if readings.is_empty() {
            return None;
        }
        let (shared_us, stated_us) =
            (self.oldest(lamp, held.tick, false), self.born(lamp, held.tick)?);
        let latest = self.walk(lamp, held.next_tick, &mut parts)?;
        add(&mut parts, "0 dating at the lamp", stated_us - held.born_us);
        add(&mut parts, "1 dating on links", shared_us - stated_us);
        add(&mut parts, "2 shared with other readings", read_us - shared_us);
        add(&mut parts, "3 scan", first.0 - read_us);
        add(&mut parts, "4 its own pre and hold", (held.next_tick - first.1) * TICK_US);
        add(&mut parts, "5 lead over the awaited sensor", latest - (first.0 - first.1 * TICK_US));
        add(&mut parts, "9 saving", held.next_at_us - self.made(lamp, held.next_tick)?);
        Some(parts)
    }
}
