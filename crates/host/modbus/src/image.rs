//! The cycle's process image, on the controllers' cells. Nothing passes unless both channels agree.

use crate::Error;
use crate::channel::Channel;
use crate::cycle::{Block, Image, Order, Timing};
use crate::deadlines;
use crate::inputs::Reading;
use crate::map::Place;
use crate::monitor::{Monitor, Veto};
use crate::needs::Needs;
use crate::requests::Span;
use crate::troubles::Troubles;
use field::{LEASE, since_boot};
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

/// One veto may be a passing upset, or that of a scan in the middle of which the plan has changed.
/// The channels are at fault if they keep differing about one place for this long, and this often.
const DISPUTE: (Duration, u32) = (Duration::from_millis(500), 10);

pub struct Cells {
    pub channel: Channel,
    pub monitor: Monitor,
    pub troubles: Troubles,
    /// What ends the gateway.
    pub error: Option<Error>,
    /// From then on it takes no value and gives no scan.
    pub is_ending: bool,
    /// Each channel's.
    pub needs: [Needs; 2],
    /// How many starts of the controllers it had joined when the map was last checked.
    starts: Option<u64>,
    /// Why the map would be refused under the present plan.
    misfit: Option<String>,
    may_get_strays: bool,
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
    pub fn new(channel: Channel, monitor: Monitor, needs: [Needs; 2], troubles: Troubles) -> Self {
        let (error, is_ending, reading, scanned, last_began, disputes) = Default::default();
        Self {
            channel,
            monitor,
            troubles,
            error,
            is_ending,
            needs,
            starts: None,
            misfit: None,
            may_get_strays: true,
            reading,
            scanned,
            last_began,
            disputes,
        }
    }

    /// A change of model waits for each driver to join it, and the controllers take a driver that
    /// stops looking for a dead one. So call this also while the device is silent.
    pub fn review(&mut self) {
        let outcome = self.channel.review().map(|notices| {
            notices.iter().for_each(|notice| self.troubles.say(None, &notice.to_string()));
        });
        self.keep(outcome);
    }

    /// Checks the map again once the controllers have started again, perhaps with another plan. Gives the
    /// cycle's timing and blocks under that plan.
    pub fn refit(&mut self) -> Option<(Timing, Vec<Block>)> {
        if let Some(misfit) = &self.misfit {
            self.troubles.note(None, misfit, "");
        }
        let starts = Some(self.channel.starts());
        if starts == self.starts {
            return None;
        }
        let [mut first, second] = self.needs.each_ref().map(|needs| self.channel.fit(needs));
        let outputs = &mut self.channel.outputs;
        outputs.adopt(&first);
        let effect = match outputs.unguarded.union(&outputs.barred).count() {
            0 => String::new(),
            count => format!(", so it keeps {} at the safe value", trace::counted(count, "head")),
        };
        // The gateways that scanned slowly may be gone. If they are not, the cycle finds the lamps late.
        first.slow_scans = Duration::ZERO;
        self.misfit = deadlines::check(&first).err().map(|(line, cause)| {
            format!("the map no longer fits the controllers' plan{effect}: line {line}: {cause}")
        });
        self.may_get_strays = first.may_get_strays || second.may_get_strays;
        (self.starts, self.monitor.timing) = (starts, second.timing);
        Some((first.timing, first.blocks))
    }

    fn keep(&mut self, outcome: Result<(), field::Error>) {
        self.error = self.error.take().or(outcome.err().map(Error::from));
    }

    pub fn note_veto(&mut self, Veto(place): Veto) {
        let (now, calm) = (since_boot(), self.monitor.timing.margin().max(DISPUTE.0 / 2));
        self.disputes.retain(|_, it| now < it.last + calm);
        let dispute =
            self.disputes.entry(place).or_insert(Dispute { first: now, last: now, count: 0 });
        (dispute.last, dispute.count) = (now, dispute.count + 1);
        if now >= dispute.first + DISPUTE.0 && dispute.count >= DISPUTE.1 {
            self.note_fault(place);
        }
    }

    pub fn note_fault(&mut self, place: Option<Place>) {
        let about = place.map(|it| format!("{} {} of unit {} at ", it.table, it.address, it.unit));
        let about = about.unwrap_or_default() + &self.troubles.server;
        self.error.get_or_insert(Error::ChannelsDiffer(about));
    }

    /// What has ended the gateway, once its lamps are out.
    pub fn into_error(self) -> Option<Error> {
        if let Some(Error::ChannelsDiffer(_)) = self.error {
            self.channel.outputs.driver.report_fault();
        }
        self.error
    }

    /// Gives the controllers a scan, all of whose requests have been read.
    fn finish(&mut self, unit: u8, reading: Reading) {
        let driver = &mut self.channel.units.get_mut(&unit).expect("it has a scan").driver;
        let name = |input| driver.input_signal(input).column.name.as_str();
        let values = reading.values.iter().map(|&(input, bits)| (name(input), bits));
        if let Err(veto) = self.monitor.check_scan(unit, driver, values) {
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
    fn sample(&mut self) {
        if self.is_ending {
            return self.channel.outputs.hear_other();
        }
        let outcome = self.channel.outputs.sample();
        self.keep(outcome);
    }

    fn order(&mut self, head: usize, margin: Duration) -> Order {
        let mut order = self.channel.outputs.order(head, margin, &mut self.troubles);
        let until = self.monitor.follow(head, &self.channel.outputs.driver);
        if let Some(live) = order.live.as_mut().filter(|live| live.words != order.safe) {
            // A lamp falls in time if either channel says so.
            live.until = live.until.min(until.unwrap_or(live.until));
            if let Err(cause) = cells::punctual::prepare() {
                let what =
                    "cannot make the timer that lamps need, so they stay at their safe values";
                self.troubles.note(None, what, &format!("{cause}; see `ulimit -i`"));
                order.live = None;
            }
        }
        order
    }

    fn note_shown(&mut self, head: usize, is_live: bool) {
        let outcome = self.channel.outputs.note_shown(head, is_live);
        self.keep(outcome);
    }

    fn vouch(&mut self, now: Duration, doubted: &BTreeSet<u8>) {
        self.channel.outputs.vouch(now, doubted);
    }

    fn begin_scan(&mut self, unit: u8) -> Vec<Span> {
        let (reading, spans) = self.channel.units[&unit].begin(self.may_get_strays);
        (self.reading, self.last_began) = (Some(reading), self.scanned.remove(&unit));
        self.monitor.begin_scan();
        spans
    }

    fn take(&mut self, span: Span, words: &[u16]) {
        let (unit, reading) = (span.first.unit, self.reading.take().filter(|_| !self.is_ending));
        match reading.and_then(|it| self.channel.units[&unit].take(it, words, &mut self.troubles)) {
            Some(whole) if whole.rest.is_empty() => self.finish(unit, whole),
            reading => self.reading = reading,
        }
    }

    fn trouble(&mut self, unit: Option<u8>, what: &str, detail: &str) {
        self.troubles.note(unit, what, detail);
    }
}
