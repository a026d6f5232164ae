//! One device's cycle: it writes the outputs, reads each unit's inputs, and gives a silent unit a turn.
//!
//! A lamp must be safe again by the time that its value is too old, and the device serves one
//! request at a time. So a value is written only if it will outlast the longest answer and two rounds
//! of writes, and no other request is begun, or waited for, into the time that those writes need.

use crate::Error;
use crate::coding::Coding;
use crate::inputs::Inputs;
use crate::lamps::Lamps;
use crate::layout::Layout;
use crate::link::{Failed, Link};
use crate::map::{Mapped, Row, fault};
use crate::margins::{self, Verdict};
use crate::outputs::Outputs;
use crate::requests::{self, Point, Span};
use field::{Driver, LEASE, MAX_DRIVERS, since_boot};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

/// The wait after a connection that brought no answer.
const RETRY: Duration = Duration::from_millis(100);
/// The least time for which a gateway that ends goes on trying to leave its outputs safe.
const FAREWELL: Duration = Duration::from_secs(3);

pub struct Device {
    link: Link,
    outputs: Outputs,
    units: Vec<Inputs>,
    period: Duration,
}

/// What all of a map's devices are made with.
pub struct Setup<'a> {
    pub map: &'a Path,
    pub first: &'a Driver,
    pub period: Duration,
    pub tell: fn(String),
    /// All that the map names.
    pub signals: HashSet<String>,
    /// The line of each input that any device has so far.
    pub input_lines: HashMap<String, u64>,
    /// How many units have inputs of each controller.
    pub units: HashMap<String, usize>,
    pub layout: Layout,
}

impl Device {
    pub fn new(mapped: Mapped, setup: &mut Setup) -> Result<Self, Error> {
        let Setup { map, first, period, tell, ref mut input_lines, ref mut layout, .. } = *setup;
        let another = |is_wanted: &dyn Fn(&Row) -> bool| {
            first.another(
                mapped.rows.iter().filter(|row| is_wanted(row)).map(|row| row.signal.clone()),
            )
        };
        let is_output = |row: &Row| first.has_stream(&row.signal);
        let (mut lamps, mut units) = (Lamps::new(another(&is_output)?), BTreeMap::new());
        let mut link = Link::new(&mapped, tell);
        let mut ages = Vec::new();
        let mut last: Option<(Span, u64)> = None;
        for row in &mapped.rows {
            let refuse = |cause| fault(map, row.line, cause);
            let (name, table) = (&row.signal, row.place.table);
            let (span, most) = if is_output(row) {
                let stream = lamps.driver.listen(name)?;
                // Each host may have a port of its own at the device. It must doubt the other's writes for as long.
                let host = mapped.server.rsplit_once(':').map(|it| it.0);
                lamps.driver.wire(stream, (host, row.place, link.delivery().takes))?;
                ages.push((lamps.driver.planned_age(stream), row));
                let span = lamps.add(row, stream, mapped.limits).map_err(refuse)?;
                (span, mapped.limits.most_written(table))
            } else if let Err(no_input) = first.input(name).map_err(|cause| unknown(first, cause)) {
                return Err(refuse(no_input.to_string()));
            } else if let Some(line) = input_lines.insert(name.clone(), row.line) {
                return Err(refuse(format!("`{name}` is on line {line} too")));
            } else {
                let inputs = match units.entry(row.place.unit) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => {
                        let is_its =
                            |other: &Row| other.place.unit == row.place.unit && !is_output(other);
                        new.insert(Inputs::new(another(&is_its)?))
                    }
                };
                let most = mapped.limits.most_read(table);
                (add_input(inputs, row, most).map_err(refuse)?, most)
            };
            if span.end() > 1 << u16::BITS {
                return Err(refuse(format!("`{name}` runs past the last address")));
            } else if span.count > most {
                let cause = "which is more than the device takes at once, so it could be torn";
                return Err(refuse(format!("`{name}` has {} registers, {cause}", span.count)));
            } else if let Some((other, line)) = last.replace((span, row.line))
                && other.gap_to(row.place).is_some_and(|gap| gap < 0)
            {
                return Err(refuse(format!(
                    "`{name}` shares its address with line {line}, at {other}"
                )));
            }
        }
        lamps.arrange(layout, &setup.signals).map_err(|(line, cause)| fault(map, line, cause))?;
        let units = Vec::from_iter(units.into_values());
        units.iter().flat_map(|it| &it.requests).for_each(|points| layout.add_request(points));
        for (controller, line) in units.iter().flat_map(Inputs::controllers) {
            let count = setup.units.entry(controller.into()).or_default();
            *count += 1;
            if *count > MAX_DRIVERS {
                let cause = format!(
                    "controller `{controller}` takes inputs from at most {MAX_DRIVERS} units: place \
                     some of them on another controller"
                );
                return Err(fault(map, line, cause));
            }
        }
        link.note_heads(&lamps.heads);
        let outputs = Outputs::new(lamps, period);
        if let Some((age, row)) = ages.into_iter().rev().max_by_key(|it| it.0) {
            let (max_age, margin, answer) =
                (first.max_age(), outputs.margin(&link), link.longest());
            let times = margins::Times { age, max_age, margin, answer };
            match times.judge(&row.signal, mapped.limits.answer_ms.is_some()) {
                Verdict::Enough => {}
                Verdict::Short(cause) => tell(fault(map, row.line, cause).to_string()),
                Verdict::Refused(cause) => return Err(fault(map, row.line, cause)),
            }
        }
        Ok(Self { link, outputs, units, period })
    }

    pub async fn serve(mut self, stop: Arc<AtomicBool>) -> Result<(), Error> {
        let served = self.cycle_until(|_| stop.load(Ordering::Relaxed)).await;
        stop.store(true, Ordering::Relaxed);
        let left = self.leave_safe().await;
        served.map_err(Error::from).and(left)
    }

    async fn leave_safe(&mut self) -> Result<(), Error> {
        self.units.clear();
        self.outputs.lamps.driver.put_out();
        self.outputs.lamps.is_ending = true;
        self.outputs.plan(&mut self.link)?;
        let end = since_boot() + FAREWELL.max(2 * self.link.delivery().takes);
        let outcome =
            self.cycle_until(|it| it.outputs.lamps.is_done() || since_boot() >= end).await;
        if !self.outputs.lamps.is_done() {
            self.link.troubles.say(None, "its outputs were not left safe");
            return Err(Error::NotLeftSafe);
        }
        Ok(outcome?)
    }

    async fn cycle_until(&mut self, is_over: impl Fn(&Self) -> bool) -> Result<(), field::Error> {
        let mut cycles = interval(self.period);
        cycles.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while !is_over(self) {
            cycles.tick().await;
            let had_answered = self.link.has_answered();
            self.cycle().await?;
            self.link.expire(self.period);
            let is_unreachable = !had_answered && !self.link.is_open() && self.is_needed();
            if is_unreachable && self.outputs.lamps.deadline.is_none() {
                cycles.reset_after(RETRY);
            }
            self.link.troubles.tell_ended();
        }
        Ok(())
    }

    /// A device may take only one connection, which the other host's gateway then needs.
    fn is_needed(&self) -> bool {
        !self.units.is_empty() || self.outputs.lamps.is_driving()
    }

    async fn cycle(&mut self) -> Result<(), field::Error> {
        self.review()?;
        self.link.listen();
        self.link.expire(Duration::ZERO);
        if !self.link.is_open() {
            self.outputs.lamps.forget();
            self.outputs.plan(&mut self.link)?;
            if !self.is_needed() || !self.connect().await? {
                return Ok(());
            }
        }
        self.link.begin_cycle();
        self.visit(None).await?;
        // After a blip, many may be back at once.
        let end = since_boot() + LEASE / 4;
        while let Some(silent) = self.give_turn().await? {
            self.outputs.lamps.doubt(|unit| unit == silent);
            self.visit(Some(silent)).await?;
            if self.link.is_silent(silent) || since_boot() >= end {
                break;
            }
        }
        if !self.is_needed() {
            self.link.close();
        }
        Ok(())
    }

    async fn give_turn(&mut self) -> Result<Option<u8>, field::Error> {
        // A new plan makes room, or a suspect behind slow reads might never have any.
        if self.link.has_suspect() && self.outputs.room(&self.link) < self.link.longest() {
            self.outputs.write(&mut self.link, false).await?;
        }
        let room = self.outputs.room(&self.link);
        Ok(self.link.give_turn(room, |unit| self.outputs.lamps.owed(unit)))
    }

    /// The controllers take a driver that stops looking for a dead one, so it looks while it waits.
    async fn connect(&mut self) -> Result<bool, field::Error> {
        let mut connecting = pin!(self.link.connect(self.outputs.lamps.is_lit()));
        loop {
            if let Ok(outcome) = timeout(self.period, &mut connecting).await {
                self.link.open(outcome);
                return Ok(self.link.is_open());
            }
            self.review()?;
        }
    }

    /// A change of model waits for each driver to join it, also one whose device is silent.
    fn review(&mut self) -> Result<(), field::Error> {
        let (inputs, lamps) =
            (self.units.iter_mut().map(|it| &mut it.driver), &mut self.outputs.lamps);
        for driver in inputs.chain((!lamps.is_ending).then_some(&mut lamps.driver)) {
            match driver.sample() {
                // A change has put too many units on one controller. The unit's next scan says so.
                Err(field::Error::Crowded(_)) => {}
                outcome => outcome?,
            }
            let notices = driver.take_notices();
            notices.iter().for_each(|notice| self.link.troubles.say(None, &notice.to_string()));
        }
        Ok(())
    }

    /// Writes to the units that may be asked, and scans them, or `only` one.
    async fn visit(&mut self, only: Option<u8>) -> Result<(), field::Error> {
        self.outputs.write(&mut self.link, true).await?;
        'units: for inputs in &mut self.units {
            if only.is_some_and(|unit| unit != inputs.unit()) {
                continue;
            }
            let mut reading = Inputs::begin();
            let (mut request, mut is_doubted) = (0, false);
            while request < inputs.requests.len() {
                if self.outputs.is_pressed(&self.link) {
                    self.outputs.write(&mut self.link, false).await?;
                }
                if std::mem::take(&mut is_doubted) {
                    // So that the true answer, if one follows, finds no request.
                    sleep(self.link.slowest().min(LEASE / 2)).await;
                    continue;
                }
                let limit = self.outputs.limit(&self.link);
                match inputs.read(request, &mut reading, &mut self.link, limit).await {
                    Ok(()) => request += 1,
                    Err(Failed::Doubted) => is_doubted = true,
                    Err(Failed::Noted | Failed::Refused | Failed::Late) => continue 'units,
                }
            }
            inputs.finish(reading, &mut self.link)?;
        }
        Ok(())
    }
}

fn add_input(inputs: &mut Inputs, row: &Row, most: usize) -> Result<Span, String> {
    let input = inputs.driver.input(&row.signal).map_err(|cause| cause.to_string())?;
    let coding = Coding::new(row, &inputs.driver.input_signal(input).column.kind, true)?;
    let point = Point::new(row, coding, input);
    let span = point.span();
    requests::add(&mut inputs.requests, point, most);
    Ok(span)
}

/// For a name that is no stream either.
fn unknown(driver: &Driver, no_input: field::Error) -> field::Error {
    let field::Error::Unknown { name, hint, .. } = no_input else { return no_input };
    let hint = trace::Hint(hint.0.or_else(|| driver.nearest_stream(&name).0));
    field::Error::Unknown { what: "field input or stream", name, hint }
}
