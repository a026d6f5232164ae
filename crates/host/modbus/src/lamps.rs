//! One device's lamps: what each point is due to show, and by when it must be safe again.

use crate::coding::Coding;
use crate::cuts;
use crate::doubts::{Delivery, Write};
use crate::heads::{At, Head, Setting};
use crate::layout::{Fault, Layout};
use crate::link::ANSWER;
use crate::map::{Limits, Row};
use crate::requests::{self, Point, Span};
use crate::troubles::Troubles;
use field::{Driver, Output, Stream, since_boot};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem::replace;
use std::ops::Range;
use std::time::Duration;
use trace::record_of;

/// A lamp that is at its safe value needs this much more time in hand to leave it, since ages rise
/// and fall by a tick or two.
pub const HYSTERESIS: Duration = Duration::from_millis(40);
/// A stream that is live for this long, and never has the time in hand, is reported.
const UNSHOWN: Duration = Duration::from_secs(1);
/// A margin that no value has.
const FOR_EVER: Duration = Duration::from_secs(1 << 40);

pub struct Lamps {
    pub driver: Driver,
    lamps: Vec<Lamp>,
    /// The lamps that show one tick together, or else their safe values: a record's fields, or one alone.
    groups: Vec<Range<usize>>,
    pub heads: Vec<Head>,
    pub requests: Vec<Vec<Point<Setting>>>,
    /// The first time that is still to come at which some head is too old.
    pub deadline: Option<Duration>,
    /// The same, of the heads whose writes have not failed.
    pub sound_deadline: Option<Duration>,
    pub is_ending: bool,
}

/// A stream, with its heads on this device.
struct Lamp {
    stream: Stream,
    heads: Range<usize>,
    /// The last safe value that the map could express.
    safe: u64,
    due: Option<Output>,
    /// The last in which its instance has led.
    epoch: u64,
    /// It is not while a change has dropped its stream, or moved it to another host.
    is_sole: bool,
    /// When it was last shown as its stream has it.
    kept_up: Duration,
}

impl Lamps {
    pub fn new(driver: Driver) -> Self {
        let (lamps, groups, heads, requests, deadline, sound_deadline) = Default::default();
        Self { driver, lamps, groups, heads, requests, deadline, sound_deadline, is_ending: false }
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

    /// Finds the heads, once all rows have been added. `mapped` has the signals of all devices.
    pub fn arrange(&mut self, layout: &mut Layout, mapped: &HashSet<String>) -> Result<(), Fault> {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for (request, points) in self.requests.iter().enumerate() {
            let fields = points.chunk_by(|a, b| record_of(&a.name) == record_of(&b.name));
            fields.for_each(|fields| layout.add_write(fields));
            for (at, point) in points.iter().enumerate() {
                let stream = self.driver.listen(&point.name).expect("it is followed already");
                streams.entry(stream).or_default().push(((request, at), point));
            }
        }
        let mut streams = Vec::from_iter(streams);
        streams.sort_by_key(|(_, points)| record_of(&points[0].1.name));
        let are_fields = |a: &str, b: &str| record_of(a).is_some() && record_of(a) == record_of(b);
        for group in streams.chunk_by(|a, b| are_fields(&a.1[0].1.name, &b.1[0].1.name)) {
            let first = self.groups.last().map_or(0, |it| it.end);
            self.groups.push(first..first + group.len());
            if group.len() > 1 {
                let fields = Vec::from_iter(group.iter().map(|it| it.0));
                let remedy = "compute them on one controller from a signal that they share, or from \
                              an input record that this map reads, or make them variables of their own";
                let refuse = |cause| (group[0].1[0].1.line, format!("{cause}: {remedy}"));
                self.driver.tie(&fields, |input| mapped.contains(input)).map_err(refuse)?;
            }
        }
        for (stream, points) in streams {
            let (signal, first) = (self.driver.stream_signal(stream), self.heads.len());
            let is_sole = self.driver.is_sole(stream);
            self.heads.extend(layout.add_output(signal, &points, &self.requests, is_sole)?);
            let (heads, safe) = (first..self.heads.len(), signal.safe.expect("`add` has seen it"));
            self.lamps.push(Lamp {
                stream,
                heads,
                safe,
                due: None,
                epoch: 0,
                is_sole,
                kept_up: since_boot(),
            });
        }
        for (number, head) in self.heads.iter_mut().enumerate() {
            head.doubts.add(Write::Foreign, since_boot());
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

    /// Whether the device has acknowledged all that is due, and nothing can undo that.
    pub fn is_done(&self) -> bool {
        self.heads.iter().all(Head::is_settled)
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
        let mut has_any = false;
        for &(request, at) in self.heads.iter().filter(|it| it.is_split).flat_map(|it| &it.points) {
            let point = &mut self.requests[request][at];
            has_any |= point.state.shown.take_if(|_| is_meant(point.place.unit)).is_some();
        }
        has_any
    }

    /// Settles what each point is to show. A value must stay young for `margin`. Returns whether
    /// that has kept a lamp at its safe value for long.
    pub fn plan(&mut self, margin: Duration, delivery: Delivery, troubles: &mut Troubles) -> bool {
        self.follow_doubts(margin, delivery);
        let mut is_too_slow = false;
        for group in 0..self.groups.len() {
            is_too_slow |= self.plan_group(self.groups[group].clone(), margin, troubles);
        }
        self.review();
        is_too_slow
    }

    /// A head is written anew when the other host may have written it, and when a doubt is over.
    /// A gateway that ends then writes them all.
    fn follow_doubts(&mut self, margin: Duration, delivery: Delivery) {
        let (now, mut has_any) = (since_boot(), false);
        for lamp in &mut self.lamps {
            let tenure = self.driver.tenure(lamp.stream);
            let may_fight = !tenure.repeats && !self.is_ending;
            let is_sole = self.driver.is_sole(lamp.stream);
            let is_back = !replace(&mut lamp.is_sole, is_sole) && is_sole;
            let is_taken_over = replace(&mut lamp.epoch, tenure.epoch) != tenure.epoch || is_back;
            // The other gateway may still be waiting for its last write, or at a move be putting its lamps out.
            let sent_by = now + if is_back { margin.max(ANSWER) } else { ANSWER };
            for head in &mut self.heads[lamp.heads.clone()] {
                if is_taken_over {
                    head.doubts.add(Write::Foreign, sent_by);
                }
                if head.end_doubts(delivery, now, may_fight) || is_taken_over {
                    (head.is_done, has_any) = (false, true);
                    head.forget(&mut self.requests);
                }
            }
        }
        if has_any && self.is_ending {
            self.forget();
            self.heads.iter_mut().for_each(|head| head.is_done = false);
        }
    }

    fn plan_group(
        &mut self,
        group: Range<usize>,
        margin: Duration,
        troubles: &mut Troubles,
    ) -> bool {
        let heads = self.lamps[group.start].heads.start..self.lamps[group.end - 1].heads.end;
        let heads = &self.heads[heads];
        let is_lit = heads.iter().any(|it| it.lit_until.is_some() && !it.has_failed);
        // Any other value is replaced when it is too old, but the safe one may be the last to be written.
        let is_owed = heads.iter().any(|it| it.aims_at_safety() && !it.is_settled());
        let margin = if is_lit { margin } else { margin + HYSTERESIS };
        let streams = Vec::from_iter(self.lamps[group.clone()].iter().map(|it| it.stream));
        let is_contested = self.is_contested(&self.lamps[group.start]);
        let needed = if is_contested { FOR_EVER } else { margin };
        let due = self.driver.due_together(&streams, needed, is_owed);
        for (field, lamp) in self.lamps[group.clone()].iter_mut().enumerate() {
            lamp.due = due.as_ref().map(|it| it[field]);
        }
        let live = Vec::from_iter(group.clone().map(|lamp| self.live_bits(lamp, troubles)));
        let lamps = &self.lamps[group.clone()];
        let is_unsafe =
            |values: &Vec<u64>| lamps.iter().zip(values).any(|(it, &bits)| it.safe != bits);
        let values = live.into_iter().collect::<Option<Vec<_>>>().filter(is_unsafe);
        let written = self.aim(group.clone(), values, since_boot() + margin);
        let mut is_too_slow = false;
        for lamp in group {
            let Lamp { stream, ref heads, .. } = self.lamps[lamp];
            let kind = &self.driver.stream_signal(stream).column.kind;
            for head in &self.heads[heads.clone()] {
                // A record's fields are written together, also those that the device has already.
                let is_written = head.points.iter().any(|it| written.contains(&it.0));
                let bits = head.aim.filter(|_| is_written);
                for &(request, at) in &head.points {
                    let Point { coding, state, .. } = &mut self.requests[request][at];
                    state.wanted = bits.and_then(|bits| coding.encode(bits, kind));
                    state.shown = state.shown.filter(|_| bits.is_some());
                }
            }
            is_too_slow |= self.tell_if_held(lamp, margin, troubles);
        }
        is_too_slow
    }

    /// Gives each of a group's heads its aim, which must last until `time`. Returns the requests
    /// in which any is to be written.
    fn aim(
        &mut self,
        group: Range<usize>,
        values: Option<Vec<u64>>,
        time: Duration,
    ) -> BTreeSet<usize> {
        let mut written = BTreeSet::new();
        let lamps = &self.lamps[group];
        // A lamp falls ahead of its time, and so perhaps after a takeover that is not known yet.
        let is_early = |lamp: &Lamp| {
            lamp.due.is_some_and(|due| due.bits() != self.driver.output(lamp.stream).bits())
                && since_boot() <= lamp.kept_up + UNSHOWN
        };
        let may_fight =
            values.is_none() && !self.driver.is_sole(lamps[0].stream) && lamps.iter().any(is_early);
        let leads = lamps.iter().all(|it| self.driver.tenure(it.stream).repeats);
        for (field, lamp) in lamps.iter().enumerate() {
            let latest = self.driver.output(lamp.stream);
            for head in &mut self.heads[lamp.heads.clone()] {
                let Some(due) = lamp.due else {
                    (head.aim, head.lit_until) = (None, head.lit_until.and(until(latest)));
                    continue;
                };
                // The next leader's gateway doubts no write that is tried again after its takeover.
                let is_given_up = !leads && (head.has_failed || head.aims_at_safety());
                let lit = values.as_ref().filter(|_| !is_given_up && !head.has_run_out(time));
                let last = head.aim.replace(lit.map_or(lamp.safe, |it| it[field]));
                head.aim_until = lit.and(until(due));
                head.is_done &= last == head.aim;
                let is_guarded = head.has_lost_a_write() || self.is_ending && head.is_in_doubt();
                if !head.is_done || is_guarded || leads && !may_fight && !self.is_ending {
                    written.extend(head.points.iter().map(|it| it.0));
                }
            }
        }
        written
    }

    /// Returns whether it has long been held at its safe value for lack of time.
    fn tell_if_held(&mut self, lamp: usize, margin: Duration, troubles: &mut Troubles) -> bool {
        let is_contested = self.is_contested(&self.lamps[lamp]);
        let (now, lamp) = (since_boot(), &mut self.lamps[lamp]);
        let name = &self.driver.stream_signal(lamp.stream).column.name;
        let (latest, is_tied) =
            (self.driver.output(lamp.stream), self.driver.is_held_by_tie(lamp.stream));
        if lamp.due.is_none_or(|due| due.bits() == latest.bits() && !is_tied) {
            lamp.kept_up = now;
        }
        if now <= lamp.kept_up + UNSHOWN {
            return false;
        }
        let what = format!("`{}` is held at its safe value", record_of(name).unwrap_or(name));
        if is_tied {
            troubles.note(None, &what, "its fields have no young tick in common");
        } else if is_contested {
            troubles.note(
                None,
                &what,
                "its coils take several writes, and another host or connection may write them",
            );
        } else {
            let detail = format!(
                "{what}, since it takes {} ms to be sure of replacing one, which --max-age-ms does not leave",
                margin.as_millis()
            );
            troubles.note(None, "too slow for its outputs", &detail);
        }
        !is_tied && !is_contested
    }

    /// Whether it has a split head that, since a change, another host may write too.
    fn is_contested(&self, lamp: &Lamp) -> bool {
        !self.driver.is_sole(lamp.stream)
            && self.heads[lamp.heads.clone()].iter().any(|it| it.is_split)
    }

    /// What is due on a lamp, if that is a live value that the map can express.
    fn live_bits(&mut self, lamp: usize, troubles: &mut Troubles) -> Option<u64> {
        let lamp = &mut self.lamps[lamp];
        let signal = self.driver.stream_signal(lamp.stream);
        let trace::Column { name, kind } = &signal.column;
        let due = lamp.due?;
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
        self.requests.iter_mut().for_each(|points| cuts::mend(points, &self.heads));
        let now = since_boot();
        let ahead = |head: &Head| head.lit_until.filter(|&until| now < until);
        self.deadline = self.heads.iter().filter_map(ahead).min();
        self.sound_deadline = self.heads.iter().filter(|it| !it.has_failed).filter_map(ahead).min();
    }

    /// Tells the driver of each lamp whose heads have all been written.
    pub fn acknowledge(&mut self) -> Result<(), field::Error> {
        let now = since_boot();
        for lamp in &self.lamps {
            let Some(due) = lamp.due else { continue };
            let heads = &mut self.heads[lamp.heads.clone()];
            heads.iter_mut().for_each(|head| head.note_if_done(now));
            if heads.iter().all(|head| head.is_done) {
                let is_held = until(due).is_some() && heads.iter().any(|it| it.aim != due.bits());
                let shown = if is_held { Output::Safe(lamp.safe) } else { due };
                self.driver.acknowledge(lamp.stream, shown)?;
            }
        }
        Ok(())
    }
}

fn until(output: Output) -> Option<Duration> {
    if let Output::Live { until, .. } = output { Some(until) } else { None }
}
