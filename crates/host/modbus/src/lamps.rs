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
    /// The lamps that show one tick together, or else their safe values: a record's fields, or one alone.
    groups: Vec<Range<usize>>,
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
        let (lamps, groups, heads, requests) = Default::default();
        Self { driver, lamps, groups, heads, requests, deadline: None, is_ending: false }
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
        let mut streams = Vec::from_iter(streams);
        streams.sort_by_key(|(_, points)| record(&points[0].1.name));
        let are_fields = |a: &str, b: &str| record(a).is_some() && record(a) == record(b);
        for group in streams.chunk_by(|a, b| are_fields(&a.1[0].1.name, &b.1[0].1.name)) {
            let first = self.groups.last().map_or(0, |it| it.end);
            self.groups.push(first..first + group.len());
            if group.len() > 1 {
                self.driver.tie(&Vec::from_iter(group.iter().map(|it| it.0)));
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

    /// For a time without writes, in which a watchdog may have turned a coil on. That matters only
    /// to heads whose coils take several requests. Returns whether there are any.
    pub fn doubt(&mut self, is_meant: impl Fn(u8) -> bool) -> bool {
        let is_split = |head: &&Head| head.points.iter().any(|it| it.0 != head.points[0].0);
        let mut has_any = false;
        for &(request, at) in self.heads.iter().filter(is_split).flat_map(|it| &it.points) {
            let point = &mut self.requests[request][at];
            has_any |= point.state.shown.take_if(|_| is_meant(point.place.unit)).is_some();
        }
        has_any
    }

    /// Settles what each point is to show. A value must stay young for `margin`. Returns whether
    /// that has kept a lamp at its safe value for long.
    pub fn plan(&mut self, margin: Duration, troubles: &mut Troubles) -> bool {
        let mut is_too_slow = false;
        for group in 0..self.groups.len() {
            is_too_slow |= self.plan_group(self.groups[group].clone(), margin, troubles);
        }
        self.review();
        is_too_slow
    }

    fn plan_group(
        &mut self,
        group: Range<usize>,
        margin: Duration,
        troubles: &mut Troubles,
    ) -> bool {
        let (now, mut is_too_slow) = (since_boot(), false);
        let heads =
            &self.heads[self.lamps[group.start].heads.start..self.lamps[group.end - 1].heads.end];
        let is_lit = heads.iter().any(|head| head.lit_until.is_some() && !head.has_failed);
        let margin = if is_lit { margin } else { margin + HYSTERESIS };
        let live = Vec::from_iter(group.clone().map(|lamp| self.live_bits(lamp, margin, troubles)));
        let lamps = &mut self.lamps[group];
        let values = live.into_iter().collect::<Option<Vec<_>>>();
        let is_unsafe =
            |values: &Vec<u64>| lamps.iter().zip(values).any(|(it, &bits)| it.safe != bits);
        let values = values.filter(is_unsafe);
        for (field, lamp) in lamps.iter_mut().enumerate() {
            let (signal, latest) =
                (self.driver.stream_signal(lamp.stream), self.driver.output(lamp.stream));
            let trace::Column { name, kind } = &signal.column;
            let heads = &mut self.heads[lamp.heads.clone()];
            let Some(due) = lamp.due else {
                for head in heads {
                    set(&mut self.requests, head, None, kind, true);
                    (head.aim, head.lit_until) = (None, head.lit_until.and(until(latest)));
                }
                lamp.kept_up = now;
                continue;
            };
            let tenure = self.driver.tenure(lamp.stream);
            for head in heads {
                let lit = values.as_ref().filter(|_| !head.has_run_out(now + margin));
                let bits = lit.map_or(lamp.safe, |values| values[field]);
                let last = head.aim.replace((bits, tenure.epoch));
                head.aim_until = lit.and(until(due));
                head.is_done &= last == head.aim;
                // The other host may be writing it now, or may have done so between two epochs.
                let is_left = head.is_done && (!tenure.repeats || self.is_ending);
                let is_new = last.is_none_or(|(_, epoch)| epoch != tenure.epoch);
                set(
                    &mut self.requests,
                    head,
                    Some(bits).filter(|_| !is_left),
                    kind,
                    is_left || is_new,
                );
            }
            let is_held = self.driver.is_held_by_tie(lamp.stream);
            if due.bits() == latest.bits() && !is_held {
                lamp.kept_up = now;
            } else if now > lamp.kept_up + UNSHOWN && is_held {
                let what = format!("`{}` is held at its safe value", record(name).unwrap_or(name));
                let detail = "its fields have no young tick in common; one that does not keep step with the \
                              others must be a variable of its own";
                troubles.note(None, &what, detail);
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
        is_too_slow
    }

    /// Asks what is due on a lamp, and gives that if it is a live value that the map can express.
    fn live_bits(&mut self, lamp: usize, margin: Duration, troubles: &mut Troubles) -> Option<u64> {
        let lamp = &mut self.lamps[lamp];
        lamp.due = self.driver.due(lamp.stream, margin);
        let signal = self.driver.stream_signal(lamp.stream);
        let trace::Column { name, kind } = &signal.column;
        let Some(due) = lamp.due else {
            // The device has it already, or it is the other host's.
            let latest = self.driver.output(lamp.stream);
            return until(latest).and(latest.bits());
        };
        let fits = |bits: &u64| {
            let mut points = self.heads[lamp.heads.clone()].iter().flat_map(|it| &it.points);
            points.all(|&(it, at)| self.requests[it][at].coding.encode(*bits, kind).is_some())
        };
        lamp.safe = signal.safe.filter(|it| *it == lamp.safe || fits(it)).unwrap_or(lamp.safe);
        let bits = due.bits().filter(fits);
        if bits.is_none() {
            let value = due.bits().map_or("its lack of a safe value".into(), |it| kind.format(it));
            let what = format!("`{name}` is held at its safe value");
            troubles.note(None, &what, &format!("the map has no way to write {value}"));
        }
        until(due).and(bits)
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

fn set(
    requests: &mut [Vec<Point<Setting>>],
    head: &Head,
    bits: Option<u64>,
    kind: &trace::Kind,
    forgets: bool,
) {
    for &(request, at) in &head.points {
        let Point { coding, state, .. } = &mut requests[request][at];
        state.wanted = bits.and_then(|bits| coding.encode(bits, kind));
        state.shown = state.shown.filter(|_| !forgets);
    }
}

fn until(output: Output) -> Option<Duration> {
    if let Output::Live { until, .. } = output { Some(until) } else { None }
}
