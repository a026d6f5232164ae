//! The cells between a recorder and the writers of one log: entries in, and promises and receipts out.

use super::agenda::Alarm;
use super::election::Election;
use super::hosts::Hosts;
use super::ledger::Ledger;
use super::replica::{Offer, Replica};
use crate::chain::Prefix;
use crate::claim::Claim;
use crate::entry::Break;
use crate::entry_cells::ring;
use crate::epoch::{Epoch, Rank, Starts};
use crate::frames::{
    Call, Control, Demand, FrameEncoder, Holding, Promise, Rest, Run, RunCells, Status, decode,
};
use crate::proof::{Receipt, Tip};
use crate::store::{Store, look_up};
use crate::tail::Tail;
use crate::wiring::{Link, RUN_BYTES};
use core::ops::ControlFlow;
use core::time::Duration;
use port::Port;
use port::bytes::Pen;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct LogCells {
    /// Of the instance whose epoch is promised.
    pub link: Link,
    pub election: Option<Election>,
    /// The part of the ring of entry cells that the writer was last seen to use: a place and a count.
    watched: (usize, usize),
    /// Sample the writer's cells even if they have not changed.
    pub revisit: bool,
    /// The starting writer's demand, until it is met: where to read back from.
    read_from: Option<Option<u64>>,
    read_back: RunCells,
    /// The clock in the demand of a starting writer, with its epoch.
    asked_at: Option<(Epoch, u32)>,
    dates: Option<Dates>,
    /// What it held when it was last shown.
    echoed: Holding,
    /// Each peer's latest word on the log.
    pub heard: [(Starts, Holding); 2],
}

/// Readings of the recorder's clock, in milliseconds. They move only when the status does anyway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Dates {
    /// The rank, promise and call that were first shown at `shown_at`.
    shown: (Rank, Epoch, Call),
    shown_at: i64,
    /// When that rank was first shown. Its last entry had been sampled by then.
    ranked_at: i64,
}

impl Dates {
    /// Readings that are further apart than this may be of two dials.
    const ONE_DIAL_MS: i64 = 60_000;

    fn next(last: Option<Self>, shown: (Rank, Epoch, Call), clock: Option<i64>) -> Option<Self> {
        last.filter(|it| it.shown == shown).or_else(|| {
            let ranked_at = last.filter(|it| it.shown.0 == shown.0).map(|it| it.ranked_at);
            clock.map(|shown_at| Self { shown, shown_at, ranked_at: ranked_at.unwrap_or(shown_at) })
        })
    }

    /// Both readings are rounded down, so their difference may be nearly 1 too high.
    fn silent_ms(self) -> u8 {
        match self.shown_at - self.ranked_at {
            ms @ 1..Self::ONE_DIAL_MS => u8::try_from(ms - 1).unwrap_or(u8::MAX),
            _ => 0,
        }
    }
}

/// Why a writer and a replica cannot simply go on.
pub(super) enum Lack {
    /// The entries that the replica needs have left the writer's tail.
    Dropped,
    /// It starts, and claims these entries, which the replica should have settled (rule 15).
    Unsure(Prefix),
    /// It has met a sign of two histories, or its log lacks what the replica has settled (rule 17).
    OtherHistory,
}

impl LogCells {
    pub fn new(link: &Link) -> Self {
        let (election, watched, revisit, read_from, read_back, asked_at, dates, heard) =
            Default::default();
        let link = link.clone();
        let echoed = Holding::default();
        Self {
            link,
            election,
            watched,
            revisit,
            read_from,
            read_back,
            asked_at,
            dates,
            echoed,
            heard,
        }
    }

    /// For a recorder that opens.
    pub fn begin(&mut self) {
        (self.revisit, self.heard, self.dates) = (true, Default::default(), None);
    }

    /// Whether the writer's cells are to be sampled.
    #[inline]
    pub fn take_news(&mut self, port: &impl Port) -> bool {
        let (entries, (place, count)) = (&self.link.entries, self.watched);
        core::mem::take(&mut self.revisit)
            || port.changed(self.link.control)
            || port.changed(entries.start)
            || ring(entries.len(), place, count).any(|at| port.changed(entries.start + at))
    }

    /// Until this rings, a step would find nothing to do for the log.
    #[inline]
    pub fn alarm(&self, promised: Epoch) -> Alarm {
        let Self { link, election, .. } = self;
        let other = election.as_ref().map_or(link, |it| it.other());
        let at = match election {
            _ if self.watched.1 > 0 => Duration::ZERO,
            Some(election) => election.calm_until(promised),
            None => Duration::MAX,
        };
        Alarm { cells: [link.control, link.entries.start, other.control].map(|it| it as u32), at }
    }

    #[inline]
    pub fn holding(&self, replica: &Replica) -> Holding {
        let leader = replica.meta().promised.instance();
        let is_receipt = replica.meta().is_receipt();
        let suspects = self.election.as_ref().is_some_and(|it| it.suspects());
        let (rank, digest) = (replica.meta().rank(), replica.ranked().digest.short());
        Holding { rank, digest, is_receipt, leader, suspects }
    }

    /// Whether a start or an election may wait for the peers to hear of the log. The echo must then be shown.
    #[inline]
    pub fn has_urgent_echo(&mut self, replica: &Replica) -> bool {
        let now = self.holding(replica);
        let before = core::mem::replace(&mut self.echoed, now);
        now.suspects || (now.vote(), now.is_receipt) != (before.vote(), before.is_receipt)
    }

    pub fn sample_writer(
        &mut self,
        port: &mut impl Port,
        replica: &mut Replica,
        open_era: Epoch,
        hosts: &mut Hosts,
    ) -> Option<Lack> {
        let control = port.sample(self.link.control).and_then(decode::<Control>);
        // Rule 2.
        let control = control
            .filter(|control| control.epoch >= replica.meta().promised || without!(KeepPromise));
        let control = control
            .filter(|it| self.election.as_mut().is_none_or(|election| election.hear_control(it)));
        let mut offer = None;
        self.read_from = None;
        if let Some(Control { epoch, demand, .. }) = control {
            replica.promise(epoch);
            match demand {
                Demand::Audit { .. } => return Some(Lack::OtherHistory),
                Demand::Read { from, committed, clock } => {
                    self.asked_at = clock.map(|clock| (epoch, clock));
                    self.election.iter_mut().for_each(|election| election.hear_read(from, hosts));
                    (self.read_from, self.watched) = (Some(from), (0, 0));
                    return settled_part(committed, replica).map(Lack::Unsure);
                }
                // What it adopted may be of another history. It starts again once two show it another era.
                Demand::Write { era, .. } if era != open_era.tag() && !without!(WriterEra) => {}
                Demand::Write { adopted, digest, settled, .. } => {
                    let adoption = *offer.insert(Offer { epoch, covers: adopted.length, settled });
                    let adopted = Prefix { length: adopted.length, digest };
                    let _ = replica.accept(adoption, adopted, core::iter::empty());
                }
            }
        }
        self.watched = (0, 0);
        let cells = &self.link.entries;
        let (run, entries) = port.sample(cells.start).and_then(Run::decode)?;
        self.election.iter_mut().for_each(|election| _ = election.hear_run(&run, hosts));
        let offer = offer.filter(|offer| offer.epoch == run.epoch)?;
        if run.rest == Rest::WithPeers {
            return (replica.gathered().length <= run.before.length).then_some(Lack::Dropped);
        }
        let joined = replica.accept(Offer { settled: run.settled, ..offer }, run.before, entries);
        // Within one epoch, the writer sees a fork in the receipts and takes a new one.
        if joined == Err(Break::Fork) && replica.meta().epoch < offer.epoch {
            return Some(Lack::OtherHistory);
        }
        let Rest::Ring(place) = run.rest else { return None };
        for at in ring(cells.len(), place as usize, cells.len() - 1) {
            self.watched = (place as usize, self.watched.1 + 1);
            let sample = port.sample(cells.start + at).and_then(Run::decode);
            let (run, entries) = sample.filter(|it| it.0.epoch == offer.epoch)?;
            let _ = replica.accept(Offer { settled: run.settled, ..offer }, run.before, entries);
            if run.rest == Rest::NotShown {
                break;
            }
        }
        None
    }

    pub fn show<S: Store>(
        &mut self,
        port: &mut impl Port,
        store: &mut S,
        encoder: &mut FrameEncoder,
        log: usize,
        ledger: &Ledger,
    ) -> Result<(), S::Error> {
        let replica = &ledger.replicas[log];
        if ledger.is_damaged() {
            return Ok(());
        }
        let (meta, rank) = (replica.meta(), replica.meta().rank());
        let mut promise = None;
        if meta.partial || meta.promised != meta.epoch {
            let replay_from = look_up(store, log, rank.length)?.map_or(0, |(from, _)| from);
            let gathered = replica.gathered();
            let gathered = if gathered.epoch == meta.promised { gathered.length } else { 0 };
            let (epoch, settled) = (meta.promised, meta.settled);
            promise = Some(Promise {
                epoch,
                era: ledger.lineage().opened.tag(),
                replay_from,
                settled,
                gathered,
                silent_ms: 0,
            });
        }
        let cells = &self.link.read_back;
        match (promise, self.read_from.take()) {
            (Some(promise), Some(from)) => {
                let first = from.unwrap_or(promise.read_from()).min(rank.length);
                if let Some(tail) = read_tail(store, log, rank, first, cells.len() * RUN_BYTES)? {
                    self.read_back.show(port, cells, encoder, &tail, first);
                }
            }
            (Some(_), None) => {}
            (None, _) => self.read_back.keep(port, cells, 0),
        }
        let (starts, echo) = (ledger.disk.starts, self.election.as_ref().map_or(0, |it| it.echo()));
        let call = match (promise, self.asked_at) {
            (Some(Promise { epoch, gathered: 0, .. }), Some((asker, clock))) if asker == epoch => {
                Call::Answer(clock)
            }
            (None, _) if self.election.as_ref().is_some_and(|it| it.relieves) => Call::Relief,
            _ => Call::None,
        };
        self.dates = Dates::next(self.dates, (rank, meta.promised, call), ledger.clock);
        let (clock, silent_ms) = self.dates.map(|it| (it.shown_at, it.silent_ms())).unzip();
        let promise = promise.map(|it| Promise { silent_ms: silent_ms.unwrap_or(0), ..it });
        let note = self.election.as_ref().map(|it| it.others_note()).unwrap_or_default();
        let digest = replica.ranked().digest;
        let status = Status { call, starts, rank, digest, promise, clock, echo, note };
        // A receipt's annex takes the room of the promise that it lacks.
        let mut annex = Pen { bytes: &mut [0; Receipt::BYTES], at: 0 };
        if promise.is_none() {
            let tip = Tip::new(ledger.lineage().opened.tag(), rank.epoch, status.tip());
            Receipt::new(tip, ledger.seat, starts, clock.unwrap_or(0)).put(&mut annex);
        }
        encoder.put(&status).show_with_annex(port, self.link.status, annex.written());
        if let Some((other, alert, note)) =
            self.election.as_mut().and_then(|it| it.tell(meta.promised, starts))
        {
            let era = ledger.lineage().opened.tag();
            let call = alert.map_or(Call::Rest(era), |nonce| Call::Alert(nonce, era));
            encoder
                .put(&Status { clock: ledger.clock, ..status.calling(call, note) })
                .show(port, other);
        }
        Ok(())
    }
}

/// What a claim names among a replica's settled entries. Its writer checks any others itself.
fn settled_part(claim: Claim, replica: &Replica) -> Option<Prefix> {
    claim.prefix().filter(|it| it.length <= replica.meta().settled && !without!(LateClaim))
}

/// At least `bytes` of the log from index `first`, if it has as many. None if that is archived.
fn read_tail<S: Store>(
    store: &mut S,
    log: usize,
    rank: Rank,
    first: u64,
    bytes: usize,
) -> Result<Option<Tail>, S::Error> {
    let Some((_, digest)) = look_up(store, log, first)? else { return Ok(None) };
    let mut tail = Tail::default();
    tail.reset(rank.epoch, Prefix { length: first, digest }, 0);
    if first < rank.length {
        store.read(log, first..rank.length, |entry| {
            tail.push(entry);
            let full = tail.bytes_from(first) >= bytes;
            if full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
    }
    Ok(Some(tail))
}
