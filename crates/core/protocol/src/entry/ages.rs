//! Ages between a controller and its recorders.
//!
//! In an entry, outputs follow a [`Record::Born`] on the writer's clock. Each receipt shows its
//! recorder's clock, and now and then a [`Record::Echo`] hands that back.

use super::{Encoder, MAX_RECORD, Record};
use crate::age::{
    Allowance, Arrival, Code, Dial, Echo, Interval, Leads, Peer, Recent, RollCall, Slips, Stamp,
};
use core::time::Duration;
use quorum::{MAX_ENTRY, SEATS};

/// About three days. One restart in 2,000 gives a recorder a clock that seems to have leapt by more, so such a leap needs
/// a second witness.
const CREDIBLE_LEAP: Duration = Duration::from_millis(1 << 28);

/// A recorder's clock is suddenly further ahead. After either kind, no age is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Leap {
    /// A pause, the end of a delay or the recorder's restart would explain it too.
    Doubtful,
    /// The writer's own clock has stood still, for at most so long.
    Freeze(Duration),
}

/// The writer's side.
#[derive(Clone, Debug)]
pub(crate) struct LogAges {
    dial: Dial,
    pub recorders: [Peer; SEATS],
    pub calls: RollCall,
    /// The echoes that are not in the log yet.
    untold: [bool; SEATS],
    last_trigger: Stamp,
    recent: Recent,
    /// The length of the last leap that any recorder has shown.
    last_leap: Duration,
    /// For each recorder, the entry whose receipt ends its next round trip, and a time before that was made.
    trips: [Option<(u64, Stamp)>; SEATS],
}

impl LogAges {
    pub fn new(dial: Dial) -> Self {
        Self {
            dial,
            recorders: Default::default(),
            calls: RollCall::default(),
            untold: [false; SEATS],
            last_trigger: Stamp::UNKNOWN,
            recent: Recent::NONE,
            last_leap: Duration::ZERO,
            trips: [None; SEATS],
        }
    }

    /// From now on it notices a freeze, by the recorders that `have_called` and so have just shown their clocks.
    /// The others' clocks need a roll call.
    pub fn begin_watch(&mut self, have_called: [bool; SEATS]) {
        for (recorder, has_called) in self.recorders.iter_mut().zip(have_called) {
            if has_called { recorder.lead.settle() } else { *recorder = Peer::default() }
        }
    }

    /// Entries that were not committed may be gone.
    pub fn resume(&mut self) {
        (self.untold, self.calls) = ([true; SEATS], RollCall::default());
        self.trips = [None; SEATS];
    }

    /// Each recorder has read the clock in its answer to a start after it was `asked`.
    pub fn note_round_trips(&mut self, asked: [Option<Stamp>; SEATS]) {
        for (recorder, asked) in self.recorders.iter_mut().zip(asked) {
            asked.into_iter().for_each(|it| recorder.lead.note_round_trip(it));
        }
    }

    /// For the log's writer, once it has [heard](Self::hear) the receipts of these `lengths`, and before it makes entry `next`.
    #[inline]
    pub fn time_receipts(&mut self, lengths: [u64; SEATS], next: u64) {
        for ((recorder, trip), length) in
            self.recorders.iter_mut().zip(&mut self.trips).zip(lengths)
        {
            if let Some((_, made)) = trip.take_if(|it| it.0 < length) {
                recorder.lead.note_round_trip(made);
            }
            if trip.is_none_or(|it| it.0 == next) {
                *trip = Some((next, self.last_trigger));
            }
        }
    }

    /// Counts the answers to a start as those to a roll call. The watch must have begun before any other clock was heard.
    pub fn note_start(&mut self, asked: [Option<Stamp>; SEATS]) {
        let answers =
            self.recorders.iter().zip(asked).filter_map(|(it, asked)| Some((asked?, &it.lead)));
        if let Some((made, witness)) = answers.filter(|it| it.1.is_settled()).max_by_key(|it| it.0)
        {
            self.calls.note_answer(made, Some(witness));
        }
    }

    /// Takes each recorder's clock and its sample's annex, at a trigger that began at `now`. Returns the longest leap.
    #[inline]
    pub fn hear(
        &mut self,
        clocks: [Option<(Code, Option<[u8; Arrival::BYTES]>)>; SEATS],
        now: Duration,
        clock: impl Fn() -> Duration,
    ) -> Option<Leap> {
        let last = core::mem::replace(&mut self.last_trigger, Stamp::at(now));
        let (interval, mut leap) = (Interval::new(last, now), None);
        self.recent = Recent::NONE;
        for (seat, sample) in clocks.iter().enumerate() {
            let Some((code, annex)) = sample else { continue };
            let arrived = annex.and_then(|it| interval.stamp(Arrival::take(&mut &it[..])?));
            if self.recorders[seat].hear(*code, self.dial, (arrived, self.last_trigger), &clock) {
                leap = leap.max(Some(self.judge_leap(seat)));
            }
        }
        leap
    }

    #[cold]
    #[inline(never)]
    fn judge_leap(&mut self, seat: usize) -> Leap {
        // An instance that has only stood by makes no round trips, and has nothing better to go by.
        let is_blind = !self.recorders.iter().any(|it| it.lead.has_had_round_trip());
        let lead = &self.recorders[seat].lead;
        let leap = lead.gain();
        let is_repeated = core::mem::replace(&mut self.last_leap, leap).abs_diff(leap) < leap / 100;
        let is_credible = leap <= CREDIBLE_LEAP || is_repeated;
        let is_freeze = lead.is_sure() || is_blind && lead.is_seasoned();
        if is_credible && is_freeze { Leap::Freeze(leap) } else { Leap::Doubtful }
    }

    /// In place of that, at a trigger at which no recorder's cell has changed.
    #[inline]
    pub fn hear_nothing(&mut self, now: Duration) {
        self.last_trigger = Stamp::at(now);
    }

    /// Takes up the echoes that no longer wait. Returns whether a freeze may have gone unseen.
    #[inline]
    pub fn note_receipts(&mut self, lengths: [u64; SEATS]) -> bool {
        self.recent = Recent::NONE;
        let is_unsure = self.calls.close(lengths, &self.recorders);
        for (recorder, untold) in self.recorders.iter_mut().zip(&mut self.untold) {
            *untold |= recorder.believe(&mut self.calls);
        }
        is_unsure
    }

    /// For the rest of a trigger, once the recorders have been heard.
    #[inline]
    pub fn slips(&mut self, now: Stamp) -> Allowance<SEATS> {
        self.recent = Recent::new(now, |it| self.slipped_since(it));
        let [a, b, c] = &self.recorders;
        Allowance::new(self.recent, [a.lead.slips, b.lead.slips, c.lead.slips])
    }

    #[inline(always)]
    fn slipped_since(&self, stamp: Stamp) -> i64 {
        Slips::most_since(self.recorders.iter().map(|it| &it.lead.slips), stamp)
    }

    #[inline]
    pub fn leads(&self) -> Leads {
        Leads::new(self.recorders.each_ref().map(|it| &it.lead))
    }

    /// A time as the log has it, which allows for any short freeze since.
    #[inline]
    pub fn code(&self, stamp: Stamp) -> Option<Code> {
        self.dial.code(stamp.earlier_by(self.recent.or(stamp, |it| self.slipped_since(it))))
    }

    /// For a reader that begins here.
    pub fn repeat_echoes(&mut self, entry: &mut Encoder) {
        self.untold = [true; SEATS];
        self.tell(entry);
    }

    /// Dates the outputs that come next in `entry`. Echoes go only with outputs, or each one's
    /// receipt could call for another.
    #[inline(always)]
    pub fn date(&mut self, born: Stamp, entry: &mut Encoder) {
        if self.untold != [false; SEATS] {
            self.tell(entry);
        }
        let born = self.dial.code(born);
        if entry.born() != born {
            entry.push(Record::Born(born));
        }
    }

    #[inline(never)]
    fn tell(&mut self, entry: &mut Encoder) {
        for (seat, (recorder, untold)) in (0..).zip(self.recorders.iter().zip(&mut self.untold)) {
            if entry.length() + 2 * MAX_RECORD <= MAX_ENTRY
                && core::mem::take(untold)
                && let Some(echo) = recorder.echo
            {
                entry.push(Record::Echo { seat, echo });
            }
        }
    }
}

/// A recorder's side of one log.
#[derive(Clone, Copy, Debug)]
pub struct Births {
    seat: u8,
    echo: Option<Echo>,
    born: Option<Code>,
}

impl Births {
    pub fn new(seat: u8) -> Self {
        Self { seat, echo: None, born: None }
    }

    pub fn begin_entry(&mut self) {
        self.born = None;
    }

    /// Takes each record of the entry in turn.
    #[inline]
    pub fn note(&mut self, record: Record) {
        match record {
            Record::Born(born) => {
                self.born = born.zip(self.echo).map(|(it, echo)| echo.translate(it))
            }
            Record::Echo { seat, echo } if seat == self.seat => self.echo = Some(echo),
            _ => {}
        }
    }

    /// For an output that was just noted, a time on the recorder's dial that is no later than its
    /// readings. If either end has restarted since the echo, [`crate::age::elapsed_ms`] refuses it.
    #[inline]
    pub fn born(&self) -> Option<Code> {
        self.born
    }
}
