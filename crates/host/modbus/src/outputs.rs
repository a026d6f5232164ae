//! One device's outputs: their streams, and the words that stand for each stream's value.

use crate::coding::Coding;
use crate::cycle::{Duty, Live, Order, Sharing};
use crate::layout::{Fault, Layout, check_unnamed};
use crate::map::{Row, Table};
use crate::needs::{Fit, Placed, Whereabouts, ms};
use crate::requests::{self, Point, Span};
use crate::troubles::Troubles;
use crate::vouching::Vouching;
use crate::{deadlines, feeders};
use field::{Driver, Output, Stream, Tenure, since_boot};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;
use trace::record_of;

/// A stream that is live for this long, and never shown, is reported.
const UNSHOWN: Duration = Duration::from_secs(1);

pub struct Outputs {
    pub driver: Driver,
    requests: Vec<Vec<Point<Source>>>,
    /// In the order of their places.
    pub heads: Vec<Head>,
    lamps: Vec<Lamp>,
    /// What the present plan makes of the heads. Those that are unguarded are never lit.
    lives: HashMap<usize, Duration>,
    watchdog: Duration,
    unattended: Duration,
    pub unguarded: HashSet<usize>,
    /// These are left safe, and then alone.
    pub barred: HashSet<usize>,
    split_units: BTreeSet<u8>,
    vouching: Vouching,
}

/// What one point shows.
pub struct Source {
    pub stream: Stream,
    /// The last safe value that the map could express. None if the output holds its last value.
    pub safe: Option<u64>,
}

pub struct Head {
    pub span: Span,
    pub request: usize,
    points: Range<usize>,
    lamp: usize,
    /// The epoch of its last order, and the values for which that was made.
    epoch: u64,
    ordered: Vec<Output>,
    /// Whether what the device last acknowledged in that epoch was live.
    shown: Option<bool>,
}

/// An output, or a record whose fields show one tick together.
struct Lamp {
    name: String,
    streams: Vec<Stream>,
    heads: Vec<usize>,
    /// When it was last shown as its streams have it.
    kept_up: Duration,
}

pub fn lamp_name<T>(point: &Point<T>) -> &str {
    record_of(&point.name).unwrap_or(&point.name)
}

impl Outputs {
    pub fn new(driver: Driver) -> Self {
        let (requests, heads, lamps, lives, unguarded) = Default::default();
        let (barred, split_units, vouching, watchdog, unattended) = Default::default();
        Self {
            driver,
            requests,
            heads,
            lamps,
            lives,
            watchdog,
            unattended,
            unguarded,
            barred,
            split_units,
            vouching,
        }
    }

    /// Rows come in the order of their places.
    pub fn add(&mut self, row: &Row, stream: Stream, most: usize) -> Result<Span, String> {
        let point = self.point(row, stream)?;
        let span = point.span();
        requests::add(&mut self.requests, point, most);
        Ok(span)
    }

    pub fn point(&self, row: &Row, stream: Stream) -> Result<Point<Source>, String> {
        let (signal, name) = (self.driver.stream_signal(stream), &row.signal);
        let holds = row.holds == Some(true);
        if !row.place.table.is_writable() {
            return Err(format!("`{name}` is an output, so it needs a coil or a holding register"));
        } else if !holds && signal.safe.is_none() {
            return Err(format!(
                "`{name}` has no safe value to write during a stall: give it one with --safe, or \
                 write hold under `fallback` if it is to keep its last value"
            ));
        }
        let (coding, safe) =
            (Coding::new(row, &signal.column.kind, false)?, signal.safe.filter(|_| !holds));
        if safe.is_some_and(|safe| coding.encode(safe, &signal.column.kind).is_none()) {
            return Err(format!("the safe value of `{name}` does not fit its register"));
        }
        Ok(Point::new(row, coding, Source { stream, safe }))
    }

    /// Finds the heads, once all rows have been added. `mapped` has the signals of all devices.
    pub fn arrange(&mut self, layout: &mut Layout, mapped: &HashSet<String>) -> Result<(), Fault> {
        let (mut numbers, mut coils) = (HashMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (request, all) in self.requests.iter().enumerate() {
            let mut first = 0;
            for points in all.chunk_by(|a, b| lamp_name(a) == lamp_name(b)) {
                layout.add_head(points);
                let name = lamp_name(&points[0]);
                let lamp = *numbers.entry(name).or_insert_with(|| {
                    let (name, (streams, heads)) = (name.into(), Default::default());
                    self.lamps.push(Lamp { name, streams, heads, kept_up: since_boot() });
                    self.lamps.len() - 1
                });
                self.lamps[lamp].heads.push(self.heads.len());
                self.lamps[lamp].streams.extend(points.iter().map(|it| it.state.stream));
                let (span, points) = (Span::of(points), first..first + points.len());
                first = points.end;
                let (epoch, ordered, shown) = Default::default();
                self.heads.push(Head { span, request, points, lamp, epoch, ordered, shown });
            }
            for coil in all.iter().filter(|it| it.place.table == Table::Coil) {
                coils.entry(coil.state.stream).or_default().push(coil);
            }
        }
        for (stream, coils) in coils {
            check_unnamed(self.driver.stream_signal(stream), &coils)?;
        }
        for lamp in 0..self.lamps.len() {
            let line = self.points(self.lamps[lamp].heads[0])[0].line;
            let streams = &mut self.lamps[lamp].streams;
            streams.sort_unstable();
            streams.dedup();
            if streams.len() > 1 {
                let remedy = "compute them on one controller from a signal that they share, or from \
                              an input record that this map reads, or make them variables of their own";
                let refuse = |cause| (line, format!("{cause}: {remedy}"));
                self.driver.tie(streams, |input| mapped.contains(input)).map_err(refuse)?;
            }
        }
        Ok(())
    }

    pub fn points(&self, head: usize) -> &[Point<Source>] {
        let Head { request, points, .. } = &self.heads[head];
        &self.requests[*request][points.clone()]
    }

    pub fn holds(&self, head: usize) -> bool {
        self.points(head)[0].state.safe.is_none()
    }

    /// Which value a head has while it has no live one.
    fn kept(&self, head: usize) -> &'static str {
        if self.holds(head) { "last" } else { "safe" }
    }

    /// Where the plan that the driver has joined has each row's stream.
    pub fn whereabouts(&self) -> impl Iterator<Item = Whereabouts> {
        self.requests.iter().flatten().map(|point| {
            let (driver, stream) = (&self.driver, point.state.stream);
            let (is_sole, age) = (driver.is_sole(stream), driver.planned_age(stream));
            let placed = driver.stream_controller(stream).map(|it| Placed {
                controller: it.into(),
                is_sole,
                age,
                signal: driver.stream_signal(stream).clone(),
            });
            Whereabouts::new(placed, || driver.may_be_elsewhere(stream))
        })
    }

    pub fn adopt(&mut self, fit: &Fit) {
        (self.lives, self.unguarded) = (fit.lives(), deadlines::unguarded(fit));
        self.watchdog = ms(fit.needs.watchdog_ms.unwrap_or(0));
        self.unattended = fit.timing.unattended(self.watchdog);
        (self.barred, self.split_units) = (feeders::barred(fit), fit.split_units.clone());
        let paired = fit.outputs.iter().filter(|it| !it.1.is_sole).map(|it| &it.1.controller);
        // A device with inputs takes a connection from each host.
        let may_be_contended = fit.timing.scans == 0 && HashSet::<_>::from_iter(paired).len() > 1;
        let points = self.requests.iter().flatten();
        let points = points.filter(|_| may_be_contended || !self.lives.is_empty());
        self.vouching.regroup(&mut self.driver, points.map(|it| (it.place.unit, it.state.stream)));
    }

    pub fn review_reach(&mut self, is_unreachable: bool, troubles: &mut Troubles) {
        if self.vouching.review(&mut self.driver, is_unreachable, since_boot()) {
            let detail = "this host's controllers give their leads up";
            troubles.note(None, "only the other host's gateway reaches it", detail);
        }
    }

    pub fn sample(&mut self) -> Result<(), field::Error> {
        self.driver.sample().map(|()| self.vouching.listen(&self.driver))
    }

    /// Takes in the other gateway's heartbeat, and nothing else.
    pub fn hear_other(&mut self) {
        self.driver.hear_other();
        self.vouching.listen(&self.driver);
    }

    pub fn vouch(&mut self, now: Duration, doubted: &BTreeSet<u8>) {
        self.vouching.vouch(&mut self.driver, now, doubted);
    }

    pub fn order(&mut self, number: usize, margin: Duration, troubles: &mut Troubles) -> Order {
        let (kept, holds) = (self.kept(number), self.holds(number));
        let head = &mut self.heads[number];
        renew_safe(&mut self.requests[head.request][head.points.clone()], &self.driver);
        let Lamp { name, streams, kept_up, .. } = &mut self.lamps[head.lamp];
        let Tenure { epoch, leads_until, is_undecided, .. } = self.driver.tenure(streams[0]);
        let (unit, is_barred) = (head.span.first.unit, self.barred.contains(&number));
        let duty = match self.driver.due_together(streams, margin, false) {
            Some(_) if !is_barred && streams.iter().all(|&it| self.driver.tenure(it).repeats) => {
                Duty::Lead
            }
            Some(_) => Duty::Answer { is_due: true },
            None if self.driver.due_together(streams, margin, true).is_some() => {
                Duty::Answer { is_due: false }
            }
            None => Duty::Leave,
        };
        // With one controller to a unit, the other host's lamps lie beside this one's only as it takes them over.
        let is_exposed = self.split_units.contains(&unit) || !matches!(duty, Duty::Answer { .. });
        let life = self.lives.get(&number).copied().filter(|_| is_exposed);
        let sharing = (!self.driver.is_sole(streams[0])).then(|| Sharing {
            leads_until,
            is_undecided,
            vouched: self.vouching.heard(unit),
            life,
        });
        if std::mem::replace(&mut head.epoch, epoch) != epoch || duty == Duty::Leave {
            head.shown = None;
        }
        head.ordered.clear();
        head.ordered.extend(streams.iter().map(|&it| self.driver.output(it)));
        let until = head.ordered.iter().map(|&it| until(it)).min().flatten();
        let (now, is_tied) = (since_boot(), self.driver.is_held_by_tie(streams[0]));
        let needed = if holds { margin } else { margin.max(self.unattended) };
        let is_short = until.is_some_and(|until| until <= now + needed + crate::cycle::HYSTERESIS);
        if duty != Duty::Lead || head.shown == Some(true) || !is_tied && !is_short {
            *kept_up = now;
        } else if now > *kept_up + UNSHOWN {
            let cause = match is_tied {
                true => "its fields have no young tick in common".into(),
                false if needed > margin => format!(
                    "its values come too old: one stays lit for {} ms if this gateway dies, so raise \
                     --max-age-ms or shorten the watchdog",
                    needed.as_millis()
                ),
                false => format!(
                    "its values come too old: it can take {} ms to replace one, so raise --max-age-ms",
                    margin.as_millis()
                ),
            };
            troubles.note(None, &format!("`{name}` is held at its {kept} value"), &cause);
        }
        let until = until.filter(|_| !is_barred && !self.unguarded.contains(&number));
        let live =
            until.and_then(|until| Some(Live { words: self.live(number, troubles)?, until }));
        let safe = self.encode(number, |source| source.safe).unwrap_or_default();
        Order { duty, epoch, sharing, live, safe, watchdog: self.watchdog }
    }

    /// The words for the values of a head's last order, if the map can express them.
    fn live(&self, number: usize, troubles: &mut Troubles) -> Option<Vec<u16>> {
        let Head { lamp, ordered, .. } = &self.heads[number];
        let streams = &self.lamps[*lamp].streams;
        let bits = |source: &Source| ordered[streams.binary_search(&source.stream).ok()?].bits();
        let tell = |point: &Point<Source>| {
            let kind = &self.driver.stream_signal(point.state.stream).column.kind;
            let value = bits(&point.state).map(|it| kind.format(it)).unwrap_or_default();
            let kept = self.kept(number);
            let what = format!("`{}` is held at its {kept} value", point.name);
            troubles.note(None, &what, &format!("the map has no way to write {value}"));
        };
        self.encode(number, bits).map_err(tell).ok()
    }

    /// The error is a point that has no value, or no words for it.
    fn encode(
        &self,
        head: usize,
        bits: impl Fn(&Source) -> Option<u64>,
    ) -> Result<Vec<u16>, &Point<Source>> {
        let mut all = Vec::with_capacity(self.heads[head].span.count);
        for point @ Point { coding, state, .. } in self.points(head) {
            let kind = &self.driver.stream_signal(state.stream).column.kind;
            let words = bits(state).and_then(|bits| coding.encode(bits, kind)).ok_or(point)?;
            all.extend(&words[..coding.words()]);
        }
        Ok(all)
    }

    /// Tells the driver of a lamp whose heads have all been written.
    pub fn note_shown(&mut self, number: usize, is_live: bool) -> Result<(), field::Error> {
        self.heads[number].shown = Some(is_live);
        let head = &self.heads[number];
        let Lamp { streams, heads, .. } = &self.lamps[head.lamp];
        let epoch = self.driver.tenure(streams[0]).epoch;
        let shown = heads.iter().map(|&it| &self.heads[it]);
        let Some(Some(is_live)) = shown.map(|it| it.shown.filter(|_| it.epoch == epoch)).min()
        else {
            return Ok(());
        };
        for (&stream, &ordered) in streams.iter().zip(&head.ordered) {
            let safe = self.driver.stream_signal(stream).safe.map_or(Output::Stale, Output::Safe);
            self.driver.acknowledge(stream, if is_live { ordered } else { safe })?;
        }
        Ok(())
    }
}

/// Takes the safe values that a change has given a head's points, if the map can express them all.
pub fn renew_safe(points: &mut [Point<Source>], driver: &Driver) {
    let new = |point: &Point<Source>| {
        let signal = driver.stream_signal(point.state.stream);
        let fits = |&bits: &u64| point.coding.encode(bits, &signal.column.kind).is_some();
        point.state.safe.and_then(|old| signal.safe.filter(|new| *new == old || fits(new)))
    };
    if points.iter().all(|point| new(point).is_some()) {
        points.iter_mut().for_each(|point| point.state.safe = new(point));
    }
}

pub fn until(output: Output) -> Option<Duration> {
    if let Output::Live { until, .. } = output { Some(until) } else { None }
}
