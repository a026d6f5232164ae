//! The cycle's process image, on the controllers' cells. Nothing passes unless both channels agree.

use crate::Error;
use crate::cycle::{Head, Image, Order, Plan};
use crate::inputs::{Inputs, Reading};
use crate::layout::{Layout, Point, Span};
use crate::map::{Mapped, Place};
use crate::monitor::{Monitor, Veto};
use crate::outputs::Outputs;
use crate::troubles::Troubles;
use field::{Driver, LEASE, since_boot};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

/// Writes that follow each other within this time are made from one sample of the cells.
const RESAMPLE: Duration = Duration::from_millis(1);
/// One veto may be a passing upset, or that of a scan in the middle of which the plan has changed.
/// The channels are at fault if they keep differing about one place for this long, and this often.
const DISPUTE: (Duration, u32) = (Duration::from_millis(500), 10);

pub struct Cells {
    pub outputs: Outputs,
    units: BTreeMap<u8, Inputs>,
    pub monitor: Monitor,
    pub troubles: Troubles,
    /// What ends the gateway.
    pub error: Option<Error>,
    /// From then on it gives no scan.
    pub is_ending: bool,
    /// The device as the catalogue has it, and whether a later plan has had it otherwise. Nothing more passes then.
    text: String,
    pub is_outdated: bool,
    /// How many starts of the controllers the driver of the outputs, and that of each unit, has been brought up to.
    starts: HashMap<Option<u8>, u64>,
    /// Why the connection's route does not look as direct as it is declared.
    pub detour: Option<String>,
    /// Whether a live value is sent with a deadline, which takes a timer.
    needs_timer: bool,
    sampled: Duration,
    reading: Option<Reading>,
    /// When each unit's last scan began, unless one has failed since.
    scanned: HashMap<u8, Duration>,
    last_began: Option<Duration>,
    disputes: HashMap<Option<Place>, Dispute>,
}

struct Dispute {
    first: Duration,
    last: Duration,
    count: u32,
}

impl Cells {
    /// `texts` has each channel's copy of the device. Each unit's inputs get [another](Driver::another) driver like `first`,
    /// and so a lease of their own.
    pub fn new(texts: [&str; 2], first: &Driver, tell: fn(String)) -> Result<(Self, Plan), Error> {
        let read = |text| {
            let device: Mapped = serde_json::from_str(text).ok()?;
            Some((Layout::new(&device).ok()?, device))
        };
        let [Some((Layout { reads, writes, timing }, device)), Some((second, _))] = texts.map(read)
        else {
            return Err(Error::ChannelsDiffer("the map".into()));
        };
        let another = |requests: &[Vec<Point>]| {
            first.another(requests.iter().flatten().map(|it| it.signal.clone()))
        };
        let plan = Plan {
            timing,
            blocks: writes.iter().map(|it| it[0].place.unit).collect(),
            scans: reads.keys().copied().collect(),
            has_single_writes: device.limits.has_single_writes == Some(true),
        };
        let units = reads.into_iter().map(|(unit, it)| Ok((unit, Inputs::new(another(&it)?, it))));
        let (error, is_ending, is_outdated, starts, detour) = Default::default();
        let (sampled, reading, scanned, last_began, disputes) = Default::default();
        let cells = Self {
            units: units.collect::<Result<_, Error>>()?,
            outputs: Outputs::new(another(&writes)?, writes, &timing),
            monitor: Monitor::new(second),
            troubles: Troubles::new(&device.server, tell),
            error,
            is_ending,
            text: texts[0].into(),
            is_outdated,
            starts,
            detour,
            needs_timer: timing.idle.is_none(),
            sampled,
            reading,
            scanned,
            last_began,
            disputes,
        };
        Ok((cells, plan))
    }

    /// A change of model waits for each driver to join it, and the controllers take a driver that
    /// stops looking for a dead one. So call this also while the device is silent.
    pub fn review(&mut self) {
        for unit in Vec::from_iter(self.units.keys().copied()) {
            let driver = &mut self.units.get_mut(&unit).expect("it is a key").driver;
            match driver.sample() {
                // Other drivers have all the seats. The unit's next scan says so.
                Err(field::Error::Crowded(_)) => {}
                outcome => self.keep(outcome),
            }
            self.follow_plan(Some(unit));
        }
        self.sample();
    }

    fn sample(&mut self) {
        self.sampled = since_boot();
        let outcome = self.outputs.driver.sample();
        self.keep(outcome);
        self.follow_plan(None);
    }

    /// A start of the controllers may alter the map, or bring some of the device's signals to this host.
    fn follow_plan(&mut self, unit: Option<u8>) {
        let mut inputs = unit.and_then(|it| self.units.get_mut(&it));
        let driver = inputs.as_mut().map_or(&mut self.outputs.driver, |it| &mut it.driver);
        // The gateway's own driver tells of all that matters here.
        driver.take_notices();
        if self.starts.insert(unit, driver.starts()) == Some(driver.starts()) {
            return;
        }
        self.is_outdated |= !driver.catalogues()[0].modbus.contains(&self.text);
        if let Some((unit, inputs)) = unit.zip(inputs) {
            inputs.join();
            self.monitor.join_inputs(unit, &inputs.driver);
            self.reading = None;
        } else if !self.is_outdated {
            let outcome = self.outputs.join(&self.troubles.server);
            let outcome =
                outcome.and_then(|()| self.monitor.join_outputs(&mut self.outputs.driver));
            self.keep(outcome);
        }
    }

    fn keep(&mut self, outcome: Result<(), field::Error>) {
        self.error = self.error.take().or(outcome.err().map(Error::from));
    }

    pub fn note_veto(&mut self, Veto(place): Veto) {
        let (now, calm) = (
            since_boot(),
            self.monitor.timing.unattended().max(DISPUTE.0 / 2) + self.monitor.timing.silence(),
        );
        self.disputes.retain(|_, it| now < it.last + calm);
        let dispute =
            self.disputes.entry(place).or_insert(Dispute { first: now, last: now, count: 0 });
        (dispute.last, dispute.count) = (now, dispute.count + 1);
        if now >= dispute.first + DISPUTE.0 && dispute.count >= DISPUTE.1 {
            self.note_fault(place);
        }
    }

    pub fn note_fault(&mut self, place: Option<Place>) {
        let about = place.map(|it| format!("{it} at "));
        let about = about.unwrap_or_default() + &self.troubles.server;
        self.error.get_or_insert(Error::ChannelsDiffer(about));
    }

    /// What has ended the gateway, once its lamps are out.
    pub fn into_error(self) -> Option<Error> {
        if let Some(Error::ChannelsDiffer(_)) = self.error {
            self.outputs.driver.report_fault();
        }
        self.error
    }

    /// Gives the controllers a scan, all of whose requests have been read.
    fn finish(&mut self, unit: u8, reading: Reading) {
        let driver = &mut self.units.get_mut(&unit).expect("it has a scan").driver;
        let name = |input| driver.input_signal(input).column.name.as_str();
        let values = reading.values.iter().map(|&(input, bits)| (name(input), bits));
        if let Err(veto) = self.monitor.check_scan(unit, values) {
            return self.note_veto(veto);
        }
        match driver.write(&reading.scan) {
            // A change has narrowed the type since the value was decoded, or other drivers have all the seats.
            Err(cause @ (field::Error::OutsideType(_) | field::Error::Crowded(_))) => {
                self.troubles.note(Some(unit), &format!("refused its scan: {cause}"), "");
            }
            outcome => self.keep(outcome),
        }
        self.scanned.insert(unit, reading.began);
        if let Some(age) = self.last_began.map(|it| since_boot() - it).filter(|&it| it > LEASE) {
            let [age, lease] = [age, LEASE].map(|time| time.as_millis());
            let detail = format!(
                "a reading was {age} ms old before the next replaced it, and counts for {lease}"
            );
            self.troubles.note(Some(unit), "too slow for its inputs", &detail);
        }
    }
}

impl Image for Cells {
    fn order(&mut self, block: usize) -> Order {
        if since_boot() >= self.sampled + RESAMPLE {
            self.sample();
        }
        let mut order = self.outputs.order(block, self.is_ending, &mut self.troubles);
        let is_lit =
            |it: &Head| it.live.as_ref().is_some_and(|live| it.safe.as_ref() != Some(&live.words));
        let mut is_barred = self.detour.is_some();
        if self.is_outdated {
            order.leads_until = Duration::ZERO;
        } else if self.needs_timer
            && order.heads.iter().any(is_lit)
            && let Err(cause) = cells::punctual::prepare()
        {
            let what = "cannot make the timer that lamps need, so they stay at their safe values";
            self.troubles.note(None, what, &format!("{cause}; see `ulimit -i`"));
            self.troubles.note_unwritten(order.heads[0].span.first.unit);
            is_barred = true;
        }
        order.heads.iter_mut().filter(|it| is_barred && is_lit(it)).for_each(|it| it.live = None);
        order
    }

    fn note_shown(&mut self, block: usize, are_live: &[Option<bool>]) {
        let outcome = self.outputs.note_shown(block, are_live);
        self.keep(outcome);
    }

    fn has_inputs(&self) -> bool {
        self.units.values().any(Inputs::is_here)
    }

    fn begin_scan(&mut self, unit: u8) -> Vec<Span> {
        let (reading, spans) = self.units[&unit].begin();
        (self.reading, self.last_began) = (Some(reading), self.scanned.remove(&unit));
        self.monitor.begin_scan();
        spans
    }

    fn take(&mut self, span: Span, words: &[u16]) {
        let (unit, is_over) = (span.first.unit, self.is_ending || self.is_outdated);
        let reading = self.reading.take().filter(|_| !is_over);
        match reading.and_then(|it| self.units[&unit].take(it, words, &mut self.troubles)) {
            Some(whole) if self.units[&unit].is_whole(&whole) => self.finish(unit, whole),
            reading => self.reading = reading,
        }
    }

    fn trouble(&mut self, unit: Option<u8>, what: &str, detail: &str) {
        self.troubles.note(unit, what, detail);
    }
}
