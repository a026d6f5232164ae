//! The controller's end of the sensor cells: whole scans, their leases, and what each input may latch.
//!
//! Values come from this instance's own drivers, or else are [borrowed](super::loans). For an input with a safe value, the leader's
//! [rules](super::Sources) then decide whether that value takes the reading's place.
//!
//! Waits are counted in the instance's own triggers. Time in which it did not run does not count, since the
//! driver may have been held up with it.
//!
//! An input is *at rest* once it has been judged with no effect, and no wait is running. It is then not judged again
//! until something that the verdict depends on has changed.
//!
//! A [link's](super::Linker) input has [rules of its own](Latch), an age limit in place of a lease, and never waits. Its lack of a value is the
//! other end's doing as a rule, so that is no reason for a takeover.

use super::cells::{INPUTS_PER_CELL, Point, READ_ATTEMPTS, Shape, THAW, put_time};
use super::findings::{Finding, Findings};
use super::linker::Latch;
use super::loans::Loan;
use super::reports::{Own, Reports};
use super::{
    FieldImage, LEASE, LENT_SEAT, Ledger, Life, LinkLimit, NO_SEAT, PROBATION, Patience, Relayed,
    Report, Sources, Trunk,
};
use crate::appender::Appender;
use crate::engine::{Engine, Scanned};
use crate::image::ControllerImage;
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::{Kept, MAX_PAYLOAD, Port};
use quorum::Writer;

/// So many times as long as for a reading, a leader waits for a standby that vouches to be elected. That
/// covers the slowest disks.
const ELECTION: u32 = 10;
/// The same for one that vouches, and does not yet count as the better. That covers its driver's probation.
const RECOVERY: u32 = 3;
/// After a takeover, the least part of the usual wait, as a divisor.
const AFTER_TAKEOVER: u32 = 4;
/// The other instance mostly reports a change within this time, unasked.
const UNASKED: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct Inputs {
    shape: Shape,
    scans_end: usize,
    lines: Vec<Line>,
    /// One for each line.
    leads: Vec<Lead>,
    /// A scan while it is being read.
    staged: Vec<Option<Point>>,
    /// This instance's number among the sources.
    own: usize,
    /// The triggers after which an input stops waiting, and takes its safe value.
    patience: u32,
    /// Only with a standby, and inputs that have safe values.
    reports: Option<Reports>,
    lacks: u16,
    /// Whether an input has gained or lost its good reading since that was last asked.
    has_turned: bool,
    /// The seat of the last scan and its bytes after the times, if it has one cell, and all of it were readings that were taken.
    last_scan: (u8, Kept<94>),
    /// The commit index, and the triggers for which that has kept entries waiting.
    commits: (u64, u32),
    findings: Findings,
    /// When it found that its clock had stood still, until the drivers have been shown that.
    thawed: Option<Duration>,
    /// The last such time, however short the freeze. Links' values from before it have no true age.
    last_thaw: Duration,
    scratch: Vec<u8>,
}

/// One field input.
#[derive(Clone, Debug, Default)]
struct Line {
    buffer: usize,
    safe: Option<u64>,
    link_limit: Option<LinkLimit>,
    seat: u8,
    trunk: Option<Trunk>,
    /// The latest from this machine's drivers.
    point: Option<Point>,
    /// The triggers in a row that have had no good reading, and the end of the probation for them.
    blind: u32,
    trusted_from: Duration,
}

/// What only a leader knows of an input.
#[derive(Clone, Copy, Debug, Default)]
struct Lead {
    sources: Sources,
    /// None unless the other instance's last report had a good reading.
    other_live_until: Option<Duration>,
    /// Of each source, at the last trigger.
    is_silent: [bool; super::SOURCES],
    loan: Loan,
    /// The triggers in a row at which it could latch nothing but a substitute.
    waited: u32,
    /// Whether the sensors disagreed when all was last quiet.
    differs: bool,
    /// While it is at rest: the other source's life, and what ticks have made of its ledger.
    rest: Option<(Life, [u8; 4])>,
    link: Latch,
}

impl Inputs {
    pub fn new(image: &ControllerImage, field: &FieldImage) -> Self {
        let line = |it: &super::FieldInput| Line {
            buffer: it.buffer as usize,
            safe: it.declared.safe,
            link_limit: it.declared.link_limit,
            seat: NO_SEAT,
            trunk: it.declared.trunk,
            ..Line::default()
        };
        let reports = || Reports::new(&image.layout, image.other_node()?, field);
        Self {
            shape: field.shape(),
            scans_end: field.shape().pulse_cells(0).start,
            lines: field.inputs.iter().map(line).collect(),
            leads: vec![Lead::default(); field.inputs.len()],
            staged: vec![None; field.inputs.len()],
            own: image.instance().unwrap_or_default() as usize,
            patience: super::patience(field.lease_triggers, image.instance().is_some()),
            reports: field.counts_trains().then(reports).flatten(),
            lacks: 0,
            has_turned: false,
            last_scan: Default::default(),
            commits: (0, 0),
            findings: Findings::new(field),
            thawed: None,
            last_thaw: Duration::ZERO,
            scratch: Vec::with_capacity(MAX_PAYLOAD),
        }
    }

    #[inline]
    pub fn warm(&self) {
        port::cache::warm(&self.lines);
    }

    #[inline]
    pub fn warm_leads(&self) {
        port::cache::warm(&self.leads);
    }

    /// Takes the other instance's challenge, and then each driver's new scan, if all of it is there.
    #[inline]
    pub fn sample(
        &mut self,
        port: &mut impl Port,
        field: &mut impl Port,
        clock: impl Fn() -> Duration,
    ) {
        if let Some(length) = self.reports.as_mut().and_then(|it| it.listen(port, &clock)) {
            self.thaw(length, clock());
        }
        let (cells, parts) =
            (self.shape.scan_cells(0).start..self.scans_end, self.shape.scan_cells(0).len());
        let mut next = cells.start;
        while let Some(cell) = field.first_changed(next..cells.end) {
            let seat = if parts == 1 { cell - cells.start } else { (cell - cells.start) / parts };
            next = cells.start + (seat + 1) * parts;
            // A driver writes this cell last, so a scan that is not whole yet will change it again.
            if field.changed(next - 1)
                && (parts > 1 || self.repeat_scan(seat, cell, field).is_none())
            {
                self.take_scan(seat, field);
            }
        }
    }

    /// As a rule, a scan differs from the last only in its times. None if it does not.
    #[inline]
    fn repeat_scan(&mut self, seat: usize, cell: usize, field: &mut impl Port) -> Option<()> {
        (usize::from(self.last_scan.0) == seat).then_some(())?;
        let mut bytes = field.sample(cell)?;
        let [taken, written] =
            Point::take_times(&mut bytes).filter(|_| self.last_scan.1.is(bytes))?;
        let lines = self.lines.iter_mut().filter(|line| usize::from(line.seat) == seat);
        for point in lines.filter_map(|line| line.point.as_mut()).filter(|it| written >= it.written)
        {
            (point.taken, point.written) = (taken, written);
        }
        Some(())
    }

    #[inline(never)]
    fn take_scan(&mut self, seat: usize, field: &mut impl Port) {
        let Some(kept) = (0..READ_ATTEMPTS).find_map(|_| self.stage(seat, field)) else { return };
        let (seat, mut is_plain) = (seat as u8, self.lines.len() <= INPUTS_PER_CELL);
        for (at, (line, staged)) in self.lines.iter_mut().zip(&self.staged).enumerate() {
            is_plain &= match staged {
                Some(point) => {
                    point.bits.is_some() && point.source.is_none() && point.replaces(line.point)
                }
                None => line.seat != seat,
            };
            if staged.is_some_and(|point| line.hear(seat, point)) {
                self.reports.iter_mut().for_each(|it| it.note_change(at));
            }
        }
        self.last_scan = (if is_plain { seat } else { NO_SEAT }, kept);
    }

    /// None unless all cells are of one scan. Gives the first cell's bytes after the times.
    fn stage<const N: usize>(&mut self, seat: usize, port: &mut impl Port) -> Option<Kept<N>> {
        let (mut scan, mut kept) = (None, Kept::default());
        for (cell, points) in
            self.shape.scan_cells(seat).zip(self.staged.chunks_mut(INPUTS_PER_CELL)).rev()
        {
            let mut bytes = port.sample(cell)?;
            let taken = Point::take_all(bytes, points)?;
            (*scan.get_or_insert(taken) == taken).then_some(())?;
            kept = Point::take_times(&mut bytes).map(|_| Kept::new(bytes))?;
        }
        Some(kept)
    }

    /// Counts this trigger against each input that has no good reading, whether or not it leads. Returns whether
    /// [`Self::lacks`] has changed.
    #[inline(never)]
    pub fn judge_drivers(&mut self, stands_by: bool, now: Duration) -> bool {
        let lacked = core::mem::take(&mut self.lacks);
        for (at, line) in self.lines.iter_mut().enumerate() {
            let is_good = line.point.as_ref().is_some_and(|it| match line.link_limit {
                Some(limit) => {
                    it.taken >= self.last_thaw
                        && it
                            .source
                            .is_some_and(|source| now < limit.expiry(it.taken, source.lag_ms))
                }
                None => it.bits.is_some() && now < it.taken + LEASE,
            });
            if is_good != (line.blind == 0) {
                self.has_turned = true;
                self.reports.iter_mut().for_each(|it| it.note_change(at));
            }
            if is_good {
                line.blind = 0;
            } else {
                (line.blind, line.trusted_from) = (line.blind.saturating_add(1), now + PROBATION);
            }
            let is_lacking = !is_good || stands_by && now < line.trusted_from;
            self.lacks += u16::from(is_lacking && line.link_limit.is_none());
        }
        self.lacks != lacked
    }

    /// Whether [`Self::lacked`] may have changed since the last call.
    #[inline]
    pub fn take_turn(&mut self) -> bool {
        core::mem::take(&mut self.has_turned)
    }

    /// How many inputs it cannot read.
    pub fn lacks(&self) -> u16 {
        self.lacks
    }

    /// The places of the inputs that have no good reading.
    pub fn lacked(&self) -> impl Iterator<Item = usize> {
        (0..self.lines.len())
            .filter(|&at| self.lines[at].blind > 0 && self.lines[at].link_limit.is_none())
    }

    /// Its machine has stood still with its clock, which the drivers cannot tell.
    pub fn thaw(&mut self, length: Duration, now: Duration) {
        self.last_thaw = now;
        if length > super::LONGEST_SILENCE {
            self.thawed = Some(now);
        }
    }

    /// Its port has entered a new era.
    pub fn reseal(&mut self) {
        self.reports.iter_mut().for_each(Reports::reseal);
    }

    pub fn has_reports(&self) -> bool {
        self.reports.is_some()
    }

    /// For an engine that has just taken over the log. No other leader has had its `term`.
    pub fn connect(&mut self, engine: &mut Engine, image: &FieldImage, log: &Writer, term: u64) {
        self.reports.iter_mut().for_each(|it| it.lead(term));
        // The streams have already waited for the election, which the other instance has lost.
        let spent =
            u32::from(log.has_taken_over()) * (self.patience - self.patience / AFTER_TAKEOVER);
        for (line, lead) in self.lines.iter().zip(&mut self.leads) {
            *lead = Lead { waited: line.blind.min(spent), ..Lead::default() };
            engine.sensor(line.buffer).0.keep_ledger(line.safe.is_some());
        }
        let scanned = image.inputs.iter().flat_map(|input| {
            let (buffer, continues) = (input.buffer as usize, input.declared.continues);
            let flag =
                |flag| Scanned { buffer: flag as usize, continues: true, flag_of: Some(buffer) };
            [Some(Scanned { buffer, continues, flag_of: None }), input.flag.map(flag)]
        });
        engine.connect_field(scanned.flatten().collect());
        engine.connect_trunks(&image.trunks);
    }

    /// For the leader: hears the sources, logs what that changes, and tells each sensor what it may latch.
    #[inline]
    pub fn offer(
        &mut self,
        port: &mut impl Port,
        engine: &mut Engine,
        log: &mut Appender,
        now: Duration,
    ) {
        let other = 1 - self.own;
        if let Some(reports) = &mut self.reports {
            reports.sample(port, now, |at, told| {
                let Some((Line { buffer, .. }, lead)) =
                    self.lines.get(at).zip(self.leads.get_mut(at))
                else {
                    return true;
                };
                let heard = told.as_ref().zip(engine.sensor(*buffer).0.ledger());
                let is_taken =
                    heard.is_none_or(|it| lead.sources.hear(other, it.0.report, it.1, now));
                lead.rest = None;
                lead.loan.lent = told.as_ref().and_then(|it| it.lent).filter(|_| is_taken);
                lead.other_live_until = told.and_then(|it| it.live_until).filter(|_| is_taken);
                is_taken
            });
        }
        let is_waiting = log.committed() == self.commits.0 && log.committed() < log.next_index();
        self.commits = (log.committed(), u32::from(is_waiting) * self.commits.1.saturating_add(1));
        let mut is_whole = None;
        for at in 0..self.lines.len() {
            let (line, lead) = (&self.lines[at], &mut self.leads[at]);
            let sensor = engine.sensor(line.buffer).0;
            if let Some((other_life, latched)) = lead.rest
                && let Some(Point { bits: Some(bits), watch, taken, .. }) = line.point
                && line.blind == 0
                && sensor.ledger().map(Ledger::latched) == Some(latched)
                && lead.other_life(self.reports.as_ref(), at, now) == other_life
                && lead.sources.hear_at_rest(self.own, watch, taken)
            {
                sensor.offer_reading(line.seat, Some((bits, taken)));
                sensor.trunk = line.trunk.filter(|_| line.seat != NO_SEAT);
            } else {
                self.judge((at, &mut is_whole), engine, log, now);
            }
        }
        self.reports.iter_mut().for_each(|it| it.challenge(port, now));
    }

    /// `is_whole` says whether the loans are one fresh scan, once the trigger has found that out.
    #[inline(never)]
    fn judge(
        &mut self,
        (at, is_whole): (usize, &mut Option<bool>),
        engine: &mut Engine,
        log: &mut Appender,
        now: Duration,
    ) {
        let patience = self.patience;
        let is_in_need = |line: &Line| line.blind >= patience && line.link_limit.is_none();
        let loans =
            self.lines.iter().zip(&self.leads).filter(|it| is_in_need(it.0)).map(|it| &it.1.loan);
        let is_whole =
            *is_whole.get_or_insert_with(|| self.lacks > 0 && Loan::are_one_fresh_scan(loans, now));
        let (line, lead) = (&self.lines[at], &mut self.leads[at]);
        let good = line.point.filter(|_| line.blind == 0);
        let reading = good.and_then(|it| Some((it.bits?, it.taken)));
        let borrowed = lead.loan.take(is_in_need(line), is_whole, (patience, now));
        let seat = borrowed.map_or(line.seat, |it| LENT_SEAT + it.seat);
        let borrowed = borrowed.map(|it| (it.bits, it.scanned));
        let sensor = engine.sensor(line.buffer).0;
        sensor.offer_reading(seat, reading.or(borrowed));
        sensor.trunk = line.trunk.filter(|_| line.link_limit.is_some() || seat != NO_SEAT);
        match (line.safe, line.link_limit) {
            (Some(safe), None) => self.judge_trains((at, safe), engine, log, now),
            (Some(safe), Some(_)) => self.judge_link((at, safe), engine, log, now),
            (None, _) => {}
        }
    }

    #[inline(never)]
    fn judge_link(
        &mut self,
        (at, safe): (usize, u64),
        engine: &mut Engine,
        log: &mut Appender,
        now: Duration,
    ) {
        let (Line { buffer, point, blind, .. }, lead) = (&self.lines[at], &mut self.leads[at]);
        let good = point.filter(|_| *blind == 0);
        let young = good
            .and_then(|it| Some(Relayed { bits: it.bits?, dated: Some((it.taken, it.source?)) }));
        let mut ledger = engine.ledger(*buffer, safe);
        let verdict = lead.link.judge(&mut ledger, young, now);
        engine.post_ledger(*buffer, ledger, verdict, log);
        let source = good.and_then(|it| it.source).filter(|_| !verdict.has_failed);
        engine.sensor(*buffer).0.settle_link(source.map(|it| it.lag_ms));
        if verdict.has_overflowed {
            self.findings.add(at, Finding::Overflow, now);
        }
    }

    #[inline(never)]
    fn judge_trains(
        &mut self,
        (at, safe): (usize, u64),
        engine: &mut Engine,
        log: &mut Appender,
        now: Duration,
    ) {
        let is_outdone = log.writer.other_note().is_none_or(|it| it.lacks.inputs < self.lacks);
        let (Line { buffer, point, blind, .. }, lead, own) =
            (&self.lines[at], &mut self.leads[at], self.own);
        let (other, mut ledger) = (1 - own, engine.ledger(*buffer, safe));
        let before = (ledger, lead.sources.stirred, lead.waited);
        if let Some(Point { watch, taken, .. }) = *point {
            lead.sources.hear(own, Report { watch, echo: now, scanned: taken }, &ledger, now);
        }
        let mut lives = [if *blind == 0 { Life::Live } else { Life::Silent }; 2];
        lives[other] = lead.other_life(self.reports.as_ref(), at, now);
        // Recorders that commit nothing can elect nobody, so the wait for a takeover has yet to begin.
        if self.commits.1 > self.patience && lead.waited != u32::MAX {
            lead.waited = lead.waited.min(self.patience);
        }
        let is_silent = lives.map(|it| it == Life::Silent);
        let was_silent = core::mem::replace(&mut lead.is_silent, is_silent);
        let sources = &mut lead.sources;
        if was_silent.into_iter().zip(is_silent).any(|(was, is)| was && !is) {
            sources.await_later_scans(now);
        }
        let waits = if is_outdone { ELECTION } else { RECOVERY };
        let hands_over = *blind > 0 && lead.waited < waits * self.patience;
        let patience = match lead.waited < self.patience {
            true => Patience::Lasts,
            false if hands_over => Patience::AwaitsTakeover,
            false => Patience::Spent,
        };
        let reader = if lead.loan.is_taken { other } else { own };
        let mut verdict = sources.judge(&mut ledger, lives, reader, patience);
        if sources.count_shown_train(&mut ledger, lives, now) {
            let differs = verdict.differs;
            verdict = sources.judge(&mut ledger, lives, reader, patience);
            verdict.differs |= differs;
        }
        verdict.differs |= sources.catch_up(&mut ledger);
        lead.waited = if verdict.has_failed {
            u32::MAX
        } else {
            u32::from(verdict.is_stuck) * lead.waited.saturating_add(1)
        };
        engine.post_ledger(*buffer, ledger, verdict, log);

        let mut is_at_rest = *blind == 0
            && (ledger, sources.stirred, lead.waited) == before
            && !(verdict.is_stuck || verdict.differs || verdict.has_overflowed)
            && engine.sensor(*buffer).0.ledger() == Some(&ledger)
            && point.is_some_and(|it| sources.hear_at_rest(own, it.watch, it.taken));

        if let Some(reports) = self.reports.as_mut().filter(|_| lives[other] != Life::Silent) {
            let agree = sources.agree(&ledger);
            lead.differs &= !agree;
            let is_wanted = verdict.is_stuck
                || lead.loan.is_wanted()
                || verdict.shows_train() && !ledger.is_safe && ledger.owed == 0;
            if is_wanted || !agree && now >= sources.stirred + UNASKED {
                reports.want(at);
            }
            is_at_rest &= agree && !is_wanted;
        }
        lead.rest = is_at_rest.then_some((lives[other], ledger.latched()));
        if verdict.differs && !core::mem::replace(&mut lead.differs, true) {
            self.findings.add(at, Finding::Disagreement, now);
        }
        if verdict.has_overflowed {
            self.findings.add(at, Finding::Overflow, now);
        }
    }

    /// Shows the other instance its reports, and the field what it has found.
    #[inline]
    pub fn show(
        &mut self,
        port: &mut impl Port,
        field: &mut impl Port,
        leads: bool,
        now: Duration,
    ) {
        let are_due = self.reports.as_ref().is_some_and(|it| it.are_due(leads, now));
        if are_due || self.thawed.is_some() || self.findings.has_news {
            self.show_news(port, field, leads, now);
        }
    }

    #[cold]
    #[inline(never)]
    fn show_news(
        &mut self,
        port: &mut impl Port,
        field: &mut impl Port,
        leads: bool,
        now: Duration,
    ) {
        if let Some(reports) = self.reports.as_mut().filter(|it| it.are_due(leads, now)) {
            reports.show(port, now, &self.lines, |line| {
                let point = line.safe.and(line.point).filter(|_| line.link_limit.is_none())?;
                let Point { watch, taken, .. } = point;
                let bits = point.bits.filter(|_| taken >= self.last_thaw);
                Some(Own {
                    watch,
                    taken: (line.blind == 0).then_some(taken),
                    bits,
                    seat: line.seat,
                })
            });
        }
        if let Some(time) = self.thawed.take() {
            self.scratch.clear();
            put_time(&mut self.scratch, time);
            field.show(THAW, &self.scratch);
        }
        self.findings.show(self.shape, field, &mut self.scratch);
    }
}

impl Lead {
    #[inline]
    fn other_life(&self, reports: Option<&Reports>, at: usize, now: Duration) -> Life {
        match self.other_live_until.zip(reports) {
            Some((until, _)) if now < until => Life::Live,
            Some((_, reports)) if !reports.is_overdue(at, now) => Life::Presumed,
            _ => Life::Silent,
        }
    }
}

impl Line {
    /// Returns whether its watch has changed. The seat of a driver that has ended still holds its last scan.
    #[inline]
    fn hear(&mut self, seat: u8, point: Point) -> bool {
        if point.bits.is_none() && self.seat == seat {
            self.seat = NO_SEAT;
        }
        if !point.replaces(self.point) {
            return false;
        }
        if point.bits.is_some() {
            self.seat = seat;
        }
        self.trunk = self.trunk.map(|known| point.source.map_or(known, |it| it.trunk));
        self.point.replace(point).is_none_or(|last| last.watch != point.watch)
    }
}
