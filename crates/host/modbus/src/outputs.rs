//! One device's outputs: their streams, and the words that stand for each stream's value.

use crate::cycle::{Head, Live, Order, Timing};
use crate::layout::{Point, Span, heads};
use crate::map::Duty;
use crate::troubles::Troubles;
use field::{Driver, Output, Stream, since_boot};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

/// A stream that is live for this long, and never shown, is reported.
const UNSHOWN: Duration = Duration::from_secs(1);

pub struct Outputs {
    pub driver: Driver,
    pub blocks: Vec<Vec<Point>>,
    /// For each block, the lamp of each head. A spare address has none.
    lamp_of: Vec<Vec<Option<usize>>>,
    lamps: Vec<Lamp>,
    /// How long before the age limit a lamp may fall.
    margin: Duration,
}

/// An output, or a record whose fields show one tick together.
#[derive(Default)]
struct Lamp {
    name: String,
    /// Each is None until this host has had it.
    streams: BTreeMap<String, Option<Stream>>,
    /// The values of its last order, if all its streams had one.
    ordered: Vec<Output>,
    /// For each block that has acknowledged it under this lead, whether that was its live value.
    shown: BTreeMap<usize, bool>,
    /// When it was last shown as its streams have it.
    kept_up: Duration,
}

impl Outputs {
    pub fn new(driver: Driver, blocks: Vec<Vec<Point>>, timing: &Timing) -> Self {
        let (mut numbers, mut lamps) = (HashMap::new(), Vec::new());
        let mut number = |head: &[Point]| {
            let name = head[0].duty.has_stream().then(|| head[0].lamp().to_owned())?;
            let number = *numbers.entry(name.clone()).or_insert_with(|| {
                lamps.push(Lamp { name, ..Lamp::default() });
                lamps.len() - 1
            });
            lamps[number].streams.extend(head.iter().map(|it| (it.signal.clone(), None)));
            Some(number)
        };
        let lamp_of = blocks.iter().map(|it| heads(it).map(&mut number).collect()).collect();
        Self { driver, blocks, lamp_of, lamps, margin: timing.delivery() + timing.next_chance() }
    }

    /// Begins to follow the streams that have come to this host.
    pub fn join(&mut self, server: &str) -> Result<(), field::Error> {
        let driver = &mut self.driver;
        for Lamp { streams, .. } in &mut self.lamps {
            if streams.iter().all(|(name, it)| it.is_none() && driver.has_stream(name)) {
                for (name, stream) in &mut *streams {
                    let new = *stream.insert(driver.listen(name)?);
                    driver.wire(new, server)?;
                }
                if streams.len() > 1 {
                    // The plan has checked that they keep step.
                    driver.tie(&Vec::from_iter(streams.values().flatten().copied()), |_| true)?;
                }
            }
        }
        Ok(())
    }

    /// Until when this host is known to lead any of a block's streams.
    pub fn leads_until(&self, block: usize) -> Duration {
        let lamps = self.lamp_of[block].iter().flatten().map(|&it| &self.lamps[it]);
        let firsts = lamps.filter_map(|lamp| *lamp.streams.values().next()?);
        firsts.map(|it| self.driver.tenure(it).leads_until).max().unwrap_or_default()
    }

    pub fn order(&mut self, block: usize, is_ending: bool, troubles: &mut Troubles) -> Order {
        let mut all = Vec::new();
        for (points, &lamp) in heads(&self.blocks[block]).zip(&self.lamp_of[block]) {
            let safe = encode(points, |point| point.duty.safe()).ok();
            let live = match lamp.map(|it| &mut self.lamps[it]) {
                None => safe.clone().map(|words| Live { words, until: Duration::MAX }),
                Some(lamp) => {
                    lamp.follow(&mut self.driver, points[0].duty, self.margin);
                    if !is_ending {
                        lamp.review(&self.driver, points[0].duty, troubles);
                    }
                    lamp.live(points, troubles)
                }
            };
            all.push(Head { span: Span::of(points), live, safe });
        }
        Order { leads_until: self.leads_until(block), heads: all }
    }

    /// Tells the driver what the device shows, so that it can report a fall.
    pub fn note_shown(
        &mut self,
        block: usize,
        are_live: &[Option<bool>],
    ) -> Result<(), field::Error> {
        for (lamp, is_live) in self.lamp_of[block].iter().zip(are_live) {
            let (&Some(lamp), &Some(is_live)) = (lamp, is_live) else { continue };
            let Lamp { streams, ordered, shown, kept_up, .. } = &mut self.lamps[lamp];
            shown.insert(block, is_live);
            let is_live = shown.values().all(|&it| it);
            if is_live {
                *kept_up = since_boot();
            }
            for (at, &stream) in streams.values().flatten().enumerate() {
                let safe =
                    self.driver.stream_signal(stream).safe.map_or(Output::Stale, Output::Safe);
                let output = ordered.get(at).filter(|_| is_live).map_or(safe, |&it| it);
                self.driver.acknowledge(stream, output)?;
            }
        }
        Ok(())
    }
}

impl Lamp {
    fn follow(&mut self, driver: &mut Driver, duty: Duty, margin: Duration) {
        self.ordered.clear();
        for &stream in self.streams.values().flatten() {
            let (due, tenure) = (driver.due(stream, margin), driver.tenure(stream));
            self.ordered.extend(live(driver, stream));
            if since_boot() >= tenure.leads_until {
                self.shown.clear();
                // No other host is known to have written it, so the watchdog has put it out.
                if let Some(safe @ Output::Safe(_)) = due.filter(|_| duty != Duty::Hold) {
                    let _ = driver.acknowledge(stream, safe);
                }
            }
        }
        if self.ordered.len() < self.streams.len() {
            self.ordered.clear();
        }
    }

    /// Reports a lamp that has values, and is not shown them.
    fn review(&mut self, driver: &Driver, duty: Duty, troubles: &mut Troubles) {
        let is_tied = self.streams.values().flatten().any(|&it| driver.is_held_by_tie(it));
        let now = since_boot();
        if self.ordered.is_empty() && !is_tied || self.kept_up.is_zero() {
            self.kept_up = now;
        } else if now > self.kept_up + UNSHOWN && troubles.are_writes_sound() {
            let cause = match duty {
                _ if is_tied => "its fields have no young tick in common",
                Duty::Hold => {
                    "its values come too old, or an output that holds and has none lies between it and the lamps"
                }
                _ => {
                    "its values come too old for the watchdog, so raise --max-age-ms or shorten that"
                }
            };
            troubles.note_held(&self.name, duty, cause);
        }
    }

    fn live(&self, head: &[Point], troubles: &mut Troubles) -> Option<Live> {
        let until = self.ordered.iter().filter_map(|&it| until(it)).min()?;
        let bits = |point: &Point| {
            self.ordered[self.streams.keys().position(|it| *it == point.signal)?].bits()
        };
        let tell = |point: &Point| {
            let value = bits(point).map(|it| point.kind.format(it)).unwrap_or_default();
            troubles.note_held(
                &point.signal,
                point.duty,
                &format!("the map has no way to write {value}"),
            );
        };
        Some(Live { words: encode(head, bits).map_err(tell).ok()?, until })
    }
}

/// A stream's value, if it has come under the present lead. After a doubt, another host may have written later ticks.
pub fn live(driver: &Driver, stream: Stream) -> Option<Output> {
    Some(driver.output(stream)).filter(|&it| until(it).is_some() && driver.tenure(stream).repeats)
}

pub fn until(output: Output) -> Option<Duration> {
    if let Output::Live { until, .. } = output { Some(until) } else { None }
}

/// The error is a point that has no value, or no words for it.
fn encode(head: &[Point], bits: impl Fn(&Point) -> Option<u64>) -> Result<Vec<u16>, &Point> {
    let mut words = Vec::new();
    for point in head {
        words.extend(bits(point).and_then(|bits| point.encode(bits)).ok_or(point)?);
    }
    Ok(words)
}
