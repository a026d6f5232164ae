//! One device's lamps: what each point is due to show, and by when it must be safe again.

use crate::coding::Coding;
use crate::heads::{At, Head, Setting};
use crate::layout::{Fault, Layout};
use crate::map::{Limits, Row};
use crate::requests::{self, Point, Span, record};
use crate::troubles::Troubles;
use field::{Driver, Output, Stream, since_boot};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A lamp that is at its safe value needs this much more time in hand to leave it, since ages rise
/// and fall by a tick or two.
const HYSTERESIS: Duration = Duration::from_millis(40);
/// A stream that is live for this long, and never has the time in hand, is reported.
const UNSHOWN: Duration = Duration::from_secs(1);

pub struct Lamps {
    pub driver: Driver,
    lamps: Vec<Lamp>,
    pub heads: Vec<Head>,
    pub requests: Vec<Vec<Point<Setting>>>,
    /// The first time that is still to come at which some head is too old.
    pub deadline: Option<Duration>,
    pub is_ending: bool,
}

/// A stream, with its heads on this device.
struct Lamp {
    stream: Stream,
    heads: Range<usize>,
    /// The last safe value that the map could express.
    safe: u64,
    due: Option<Output>,
    /// When it was last shown as its stream has it.
    kept_up: Duration,
}

impl Lamps {
    pub fn new(driver: Driver) -> Self {
        let (lamps, heads, requests) = Default::default();
        Self { driver, lamps, heads, requests, deadline: None, is_ending: false }
    }

    /// Rows come in the order of their places.
    pub fn add(&mut self, row: &Row, stream: Stream, limits: Limits) -> Result<Span, String> {
        let (signal, name) = (self.driver.stream_signal(stream), &row.signal);
        if !row.place.table.is_writable() {
            return Err(format!("`{name}` is an output, so it needs a coil or a holding register"));
        }
        let safe = signal.safe.ok_or_else(|| {
            format!("`{name}` has no safe value to write during a stall: give it one with --safe")
        })?;
        let coding = Coding::new(row, &signal.column.kind, false)?;
        if coding.encode(safe, &signal.column.kind).is_none() {
            return Err(format!("the safe value of `{name}` does not fit its register"));
        }
        let point = Point::new(row, coding, Setting::default());
        let span = point.span();
        requests::add(&mut self.requests, point, limits.most_written(row.place.table));
        Ok(span)
    }

    /// Finds the heads, once all rows have been added.
    pub fn arrange(&mut self, layout: &mut Layout) -> Result<(), Fault> {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for (request, points) in self.requests.iter().enumerate() {
            let fields = points.chunk_by(|a, b| record(&a.name) == record(&b.name));
            fields.for_each(|fields| layout.add_request(fields));
            for (at, point) in points.iter().enumerate() {
                let stream = self.driver.listen(&point.name).expect("it is followed already");
                streams.entry(stream).or_default().push(((request, at), point));
            }
        }
        for (stream, points) in streams {
            let (signal, first) = (self.driver.stream_signal(stream), self.heads.len());
            let heads = layout.add_output(signal, &points)?;
            self.heads.extend(heads.into_iter().map(|points| Head { points, ..Head::default() }));
            let (heads, safe) = (first..self.heads.len(), signal.safe.expect("`add` has seen it"));
            self.lamps.push(Lamp { stream, heads, safe, due: None, kept_up: since_boot() });
        }
        for (number, head) in self.heads.iter().enumerate() {
            head.points.iter().for_each(|&(it, at)| self.requests[it][at].state.head = number);
        }
        Ok(())
    }

    pub fn setting(&self, (request, at): At) -> &Setting {
        &self.requests[request][at].state
    }

    /// Whether it has a lamp to write, now or when that falls.
    pub fn is_driving(&self) -> bool {
        self.lamps.iter().any(|lamp| lamp.due.is_some()) || self.is_lit()
    }

    pub fn is_lit(&self) -> bool {
        self.heads.iter().any(|head| head.lit_until.is_some())
    }

    /// Whether the device has acknowledged all that is due.
    pub fn is_done(&self) -> bool {
        self.heads.iter().all(|head| head.aim.is_none() || head.is_done)
    }

    /// The last time by which one of a unit's heads is owed a write.
    pub fn owed(&self, unit: u8) -> Option<Duration> {
        let points = self.requests.iter().filter(|points| points[0].place.unit == unit).flatten();
        points.filter_map(|point| self.heads[point.state.head].owed()).max()
    }

    /// For a new connection, before which the device may have restarted.
    pub fn forget(&mut self) {
        self.requests.iter_mut().flatten().for_each(|point| point.state.shown = None);
    }

    /// Settles what each point is to show. A value must stay young for `margin`. Returns whether
    /// that has kept a lamp at its safe value for long.
    pub fn plan(&mut self, margin: Duration, troubles: &mut Troubles) -> bool {
        let (now, mut is_too_slow) = (since_boot(), false);
        for lamp in &mut self.lamps {
            let heads = &mut self.heads[lamp.heads.clone()];
            let is_lit = heads.iter().any(|head| head.lit_until.is_some() && !head.has_failed);
            let margin = if is_lit { margin } else { margin + HYSTERESIS };
            lamp.due = self.driver.due(lamp.stream, margin);
            let (signal, latest) =
                (self.driver.stream_signal(lamp.stream), self.driver.output(lamp.stream));
            let trace::Column { name, kind } = &signal.column;
            let mut set = |head: &Head, bits: Option<u64>, forgets: bool| {
                for &(request, at) in &head.points {
                    let Point { coding, state, .. } = &mut self.requests[request][at];
                    state.wanted = bits.and_then(|bits| coding.encode(bits, kind));
                    state.shown = state.shown.filter(|_| !forgets);
                }
                head.points.iter().all(|&(it, at)| self.requests[it][at].state.wanted.is_some())
            };
            let Some(due) = lamp.due else {
                for head in heads {
                    set(head, None, true);
                    (head.aim, head.lit_until) = (None, head.lit_until.and(until(latest)));
                }
                lamp.kept_up = now;
                continue;
            };
            let mut fits = |bits: &u64| heads.iter().all(|head| set(head, Some(*bits), false));
            lamp.safe = signal.safe.filter(|it| *it == lamp.safe || fits(it)).unwrap_or(lamp.safe);
            let bits = due.bits().filter(fits).unwrap_or_else(|| {
                let value =
                    due.bits().map_or("its lack of a safe value".into(), |it| kind.format(it));
                let what = format!("`{name}` is held at its safe value");
                troubles.note(None, &what, &format!("the map has no way to write {value}"));
                lamp.safe
            });
            let tenure = self.driver.tenure(lamp.stream);
            for head in heads {
                let bits = if head.has_run_out(now + margin) { lamp.safe } else { bits };
                let last = head.aim.replace((bits, tenure.epoch));
                head.aim_until = until(due).filter(|_| bits != lamp.safe);
                head.is_done &= last == head.aim;
                // The other host may be writing it now, or may have done so between two epochs.
                let is_left = head.is_done && (!tenure.repeats || self.is_ending);
                let is_new = last.is_none_or(|(_, epoch)| epoch != tenure.epoch);
                set(head, Some(bits).filter(|_| !is_left), is_left || is_new);
            }
            if due.bits() == latest.bits() {
                lamp.kept_up = now;
            } else if now > lamp.kept_up + UNSHOWN {
                let detail = format!(
                    "`{name}` is held at its safe value, since it takes {} ms to be sure of \
                     replacing one, which --max-age-ms does not leave",
                    margin.as_millis()
                );
                troubles.note(None, "too slow for its outputs", &detail);
                is_too_slow = true;
            }
        }
        self.review();
        is_too_slow
    }

    /// Works out what each head may be showing, after a plan or some writes.
    pub fn review(&mut self) {
        for head in &mut self.heads {
            let has_changed = |&(it, at): &At| self.requests[it][at].state.has_changed();
            head.is_behind = head.points.iter().any(has_changed);
            head.has_failed &= head.is_behind;
            if head.aim.is_some() && !head.is_behind {
                head.lit_until = head.aim_until;
            }
        }
        let (now, lit) = (since_boot(), self.heads.iter().filter_map(|head| head.lit_until));
        self.deadline = lit.filter(|&until| now < until).min();
    }

    /// Tells the driver of each lamp whose heads have all been written.
    pub fn acknowledge(&mut self) -> Result<(), field::Error> {
        for lamp in &self.lamps {
            let Some(due) = lamp.due else { continue };
            let heads = &mut self.heads[lamp.heads.clone()];
            heads.iter_mut().for_each(|head| head.is_done |= !head.is_behind);
            if heads.iter().all(|head| head.is_done) {
                self.driver.acknowledge(lamp.stream, due)?;
            }
        }
        Ok(())
    }
}

fn until(output: Output) -> Option<Duration> {
    if let Output::Live { until, .. } = output { Some(until) } else { None }
}
