//! The thread that moves a store's chain on, by sealing a volume or by adopting a peer's, and that
//! writes the checkpoints. It also keeps the mirror's queue short while no client reads.
//!
//! Memory grows until a volume is made, judged and adopted, so none of that waits for an idle processor.

use super::checkpoint::{Checkpoint, CheckpointFile};
use super::offers::Offer;
use super::sealed::{Sealed, cut};
use super::self_check::Rotation;
use super::{Reader, Report};
use crate::api::{Seal, Verdict};
use crate::error::{Error, Result};
use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use volumes::{Marks, Name, Volume};

const REFRESH: Duration = Duration::from_millis(100);
/// The longest that the first seat leaves a value out of the volumes, and how much longer each later seat does. A salvage
/// from volumes alone must lack no more than 15 s.
const PERIOD: Duration = Duration::from_secs(10);
const TURN: Duration = Duration::from_secs(2);
/// The same in values. Each takes far more memory on its way into a volume than it does in the journal.
const VALUES: usize = 600_000;
const VALUES_A_TURN: usize = 300_000;

pub enum Job {
    /// The journal is long.
    Shorten,
    /// The mirror has better times than the journal.
    KeepTimes,
    /// With whom to tell the head.
    Seal(Seal, Sender<Option<Name>>),
    /// The same for a peer that has a gap, and so cannot judge the volume.
    SealForGap(Sender<Option<Name>>),
    /// With the seat of the peer whose chain it is.
    Offer(usize, Offer),
    /// Says when all before it is done.
    Flush(Sender<()>),
    End,
}

/// Dropping it waits for the job in hand.
pub struct Sealer(Sender<Job>, Option<JoinHandle<()>>);

struct Work {
    reader: Arc<Reader>,
    file: Arc<CheckpointFile>,
    reports: flume::Sender<Result<Report>>,
    /// By seat.
    offers: [Option<Offer>; quorum::SEATS],
    /// When it last tried to move the chain on, or had no need to.
    since: Instant,
    /// Whether that try has given no volume. The next then waits for its usual time.
    has_failed: bool,
}

impl Sealer {
    pub fn spawn(
        reader: Arc<Reader>,
        file: Arc<CheckpointFile>,
        jobs: Receiver<Job>,
        reports: flume::Sender<Result<Report>>,
    ) -> Result<Self> {
        let sender = reader.jobs.clone();
        let (offers, since, has_failed) = (Default::default(), Instant::now(), false);
        let mut work = Work { reader, file, reports, offers, since, has_failed };
        let run = move || {
            if let Err(error) = work.run(&jobs) {
                let _ = work.reports.send(Err(error));
            }
        };
        let thread = std::thread::Builder::new().name(crate::loan::SEALER.into()).spawn(run);
        Ok(Self(sender, Some(thread.map_err(Error::Thread)?)))
    }

    pub fn stop(&mut self) {
        let _ = self.0.send(Job::End);
        let _ = self.1.take().map(JoinHandle::join);
    }
}

impl Drop for Sealer {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Work {
    fn run(&mut self, jobs: &Receiver<Job>) -> Result<()> {
        let mut rotation = Rotation::new();
        loop {
            let job = jobs.recv_timeout(REFRESH);
            rotation.step(self.reader.layout.origins.len(), |log| self.reader.check_memory(log))?;
            if let Ok(Job::Offer(seat, offer)) = &job {
                self.report(Report::Offered(offer.chain.cuts.iter().map(|it| it.length).collect()));
                self.offers[*seat] = Some(offer.clone());
            }
            let has_adopted = self.adopt()?;
            match job {
                Ok(Job::Shorten) if !has_adopted => drop(self.seal(&Seal::Plain, false)?),
                Ok(Job::KeepTimes) if !has_adopted => {
                    let sealed = self.reader.mirror().sealed.clone();
                    self.write(sealed)?
                }
                Ok(Job::SealForGap(asker)) => drop(asker.send(self.seal(&Seal::Plain, true)?)),
                Ok(Job::Seal(seal, asker)) => drop(asker.send(self.seal(&seal, false)?)),
                Ok(Job::Flush(asker)) => drop(asker.send(())),
                Ok(Job::End) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
                _ => {}
            }
            if self.is_due() {
                self.seal(&Seal::Plain, false)?;
                self.since = Instant::now();
            }
        }
    }

    fn is_due(&mut self) -> bool {
        let is_live = !self.reader.is_offline.load(Relaxed) && self.reader.has_jury();
        let has_news = || {
            let mirror = self.reader.mirror();
            mirror
                .views
                .iter()
                .zip(&mirror.sealed.cuts)
                .any(|(view, cut)| view.counted > cut.length)
        };
        if !(is_live && self.reader.is_serving() && has_news()) {
            self.since = Instant::now();
        }
        let has_waited = |turn: Duration| {
            self.since.elapsed() >= PERIOD + turn * self.reader.identity.seat.into()
        };
        let values = || {
            self.reader
                .mirror()
                .views
                .iter()
                .flat_map(|it| &it.recent)
                .map(|it| it.len())
                .sum::<usize>()
        };
        if !self.has_failed
            && self.since.elapsed() >= TURN / 2
            && values() >= VALUES + VALUES_A_TURN * usize::from(self.reader.identity.seat)
        {
            return true;
        }
        // On a busy machine an earlier seat may still be at work, and a second volume would only hold it up.
        has_waited(TURN)
            && (has_waited(10 * TURN)
                || node::idle::has_time()
                || !self.reader.do_both_peers_answer())
    }

    fn report(&self, report: Report) {
        // The store is being dropped.
        let _ = self.reports.send(Ok(report));
    }

    /// Returns the head, unless a log has a gap, or times that may be late, or no peer agrees with the volume.
    fn seal(&mut self, seal: &Seal, is_needed: bool) -> Result<Option<Name>> {
        (self.since, self.has_failed) = (Instant::now(), true);
        let Ok(Some(rest)) = self.reader.with_true_times(|| self.reader.unsealed()) else {
            let sealed = self.reader.mirror().sealed.clone();
            return self.write(sealed).map(|()| None);
        };
        let mut sealed = rest.sealed.clone();
        if *seal != Seal::Plain || sealed.head.is_none() || !rest.is_empty() {
            let marks = self.marks(seal)?;
            let volume = rest.bind(marks)?;
            // The verdict may take a while.
            drop(rest);
            if !self.reader.may_seal(&volume, is_needed)? {
                return self.write(sealed).map(|()| None);
            }
            sealed = self.shelve(&volume)?;
        }
        let name = sealed.head.as_ref().map(|head| head.name);
        self.write(sealed)?;
        self.has_failed = false;
        self.reader.announce_head();
        Ok(name)
    }

    /// A base is put on the shelf before any volume names it.
    fn marks<'a>(&self, seal: &'a Seal) -> Result<Marks<'a>> {
        Ok(match seal {
            Seal::Plain => Marks::default(),
            Seal::Checkpoint(tick, state) => Marks { checkpoint: Some((*tick, state)), base: None },
            Seal::Floor { base, name, eras } => {
                let era = self.reader.mirror().readiness.era;
                let is_current = eras.get(self.reader.identity.zone as usize) == Some(&era);
                let base =
                    Volume::check(base.clone()).filter(|it| is_current && it.name() == *name);
                base.as_ref().map(|base| self.shelve(base)).transpose()?;
                Marks { checkpoint: None, base: base.map(|base| base.name()) }
            }
        })
    }

    fn shelve(&self, volume: &Volume) -> Result<Arc<Sealed>> {
        self.reader.shelf.put(volume)?;
        self.reader.usage.add(volume);
        // The checkpoint will give up the entries, so it goes by the bytes that were stored.
        let stored = Volume::check(volume.bytes().into()).filter(|it| it.name() == volume.name());
        let stored =
            stored.ok_or_else(|| Error::Faulty("a volume has changed in memory".into()))?;
        Ok(Sealed::new(&self.reader.layout, stored.head()).into())
    }

    /// Takes a peer's chain that is better than its own, or that closes its gaps. The digests show that
    /// it is of the same history as the logs, and the values that its maker got it right. Returns whether it did.
    fn adopt(&mut self) -> Result<bool> {
        let mirror = self.reader.mirror();
        let (own, logs) = (mirror.sealed.clone(), &mirror.state.logs);
        let gaps = Vec::from_iter(mirror.views.iter().map(|view| view.has_gap));
        let has_gap = gaps.contains(&true);
        let is_further = |offer: &Sealed, log: usize| {
            !gaps[log] && own.cuts[log].length > offer.cuts[log].length
        };
        let is_of_use = |Offer { chain, lost }: &&Offer| {
            // Across a gap, nothing shows that its own chain is of the history of its logs.
            let least = |log: usize| match gaps[log] {
                true => &self.reader.layout.origins[log],
                false => &own.tallies[log],
            };
            let goes_on = |log| chain.leads_into(log, &logs[log]) && chain.reaches(log, least(log));
            (has_gap || (chain.outranks(&own) && lost.is_empty()))
                && (0..logs.len()).all(|log| is_further(chain, log) || goes_on(log))
        };
        let offers = self.offers.iter().enumerate().filter_map(|it| Some((it.0, it.1.as_ref()?)));
        let offers = offers.filter(|it| is_of_use(&it.1));
        let offers = offers.min_by_key(|it| it.1.lost.len());
        let Some((seat, Offer { mut chain, lost })) = offers.map(|it| (it.0, it.1.clone())) else {
            return Ok(false);
        };
        drop(mirror);
        let longer = |log| if is_further(&chain, log) { &*own } else { &*chain };
        let base = own.base().filter(|_| !has_gap && own.floor() > chain.floor());
        let further = Vec::from_iter((0..gaps.len()).filter(|&log| is_further(&chain, log)));
        chain.check()?;
        let (verdicts, is_outvoted) = self.reader.judge_chain(&own, &chain);
        // Where its own chain is further, it has no digest at the peer's cut. If its own volumes cannot be read,
        // a later offer will have those ticks.
        let is_unproven = |&log: &usize| is_outvoted || verdicts[log] != Verdict::Agrees;
        if verdicts.contains(&Verdict::Differs) || further.iter().any(is_unproven) {
            self.offers[seat] = None;
            return self.adopt();
        }
        if base.is_some() || !further.is_empty() {
            let Ok(joined) = self.join(&own, &chain, longer, base) else { return Ok(false) };
            own.check()?;
            if !self.reader.may_seal(&joined, true)? {
                return Ok(false);
            }
            chain = self.shelve(&joined)?;
        }
        let has_left = own.head.as_ref().zip(chain.head.as_ref()).is_some_and(|(own, new)| {
            !self.reader.is_in_chain(new.name, own.name, own.contents.number)
        });
        self.write(chain)?;
        (self.since, self.has_failed) = (Instant::now(), false);
        self.reader.repair.note_adoption(lost, has_left);
        if is_outvoted {
            return Err(Error::Faulty(
                "it had other values than both peers, and has taken theirs".into(),
            ));
        }
        Ok(true)
    }

    /// The volume after a peer's that has what only this store's chain has: later ticks, or a later floor.
    fn join<'a>(
        &self,
        own: &Sealed,
        theirs: &Sealed,
        longer: impl Fn(usize) -> &'a Sealed,
        base: Option<Name>,
    ) -> Result<Volume> {
        let (mut extents, mut spans, mut cuts) = (Vec::new(), Vec::new(), Vec::new());
        for (log, tally) in theirs.tallies.iter().enumerate() {
            for (from, to) in tally.extents.iter().zip(&longer(log).tallies[log].extents) {
                extents.push(*to);
                spans.push((to.column, from.next..to.next));
            }
            cuts.push(cut(longer(log).cuts[log]));
        }
        let head = own.head.as_ref().expect("it has something that the other lacks");
        let runs = self.reader.library.read(head.name, &spans, true)?;
        let marks = Marks { checkpoint: None, base };
        Ok(Volume::after(theirs.head.as_ref(), extents.into_iter().zip(runs), cuts, marks))
    }

    fn write(&mut self, sealed: Arc<Sealed>) -> Result<()> {
        let state = self.reader.mirror().rest(&sealed);
        if let Some(flaw) = state.find_flaw(0..state.logs.len()) {
            return Err(Error::Faulty(flaw));
        }
        sealed.check()?;
        let firsts = Vec::from_iter(state.logs.iter().map(|log| log.first.length));
        let record = state.record;
        self.file.write(&Checkpoint { state, head: sealed.head.clone() })?;
        let mut mirror = self.reader.mirror();
        let moved = self.reader.floor.follow(&mirror.sealed, &sealed);
        mirror.follow(sealed.clone(), &firsts);
        drop(mirror);
        match moved {
            Ordering::Less => self.reader.repair.ask_scrub(),
            Ordering::Equal => {}
            Ordering::Greater => self.reader.repair.wake(),
        }
        self.report(Report::Checkpoint { record, firsts, sealed });
        Ok(())
    }
}
