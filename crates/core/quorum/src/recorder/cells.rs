//! A serving recorder's cells: writers' entries in, promises and receipts out, and marks from the
//! peers' receipts. An idle log costs a look at whether two cells have changed.

use super::alarmist::LaterStarts;
use super::catch_up::CatchUp;
use super::detector::Detector;
use super::election::Election;
use super::hosts::Hosts;
use super::ledger::{HeardClaims, Ledger};
use super::replica::{Offer, Replica};
use crate::SEATS;
use crate::chain::Prefix;
use crate::claim::Claim;
use crate::entry::Break;
use crate::entry_cells::ring;
use crate::epoch::{Epoch, EraTag, Instance, Rank, Starts, Vote, mark};
use crate::frames::{
    Call, Control, Demand, FrameEncoder, Holding, Promise, Rest, Run, RunCells, Status, decode,
};
use crate::proof::{Receipt, Tip};
use crate::store::{Store, look_up};
use crate::tail::Tail;
use crate::wiring::{LOGS_PER_CELL, Link, PeerLink, RUN_BYTES, RecorderWiring, StandbyLink};
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::{ControlFlow, Range};
use core::time::Duration;
use fixedbitset::FixedBitSet;
use port::Port;
use port::bytes::Pen;
use port::cache::warm;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Cells {
    logs: Vec<LogCells>,
    peers: [PeerLink; 2],
    /// The start numbers that every status carries. None until all cells have been shown once.
    shown_starts: Option<Starts>,
    sample_all_peers: bool,
    pub hosts: Hosts,
    encoder: FrameEncoder,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct LogCells {
    /// Of the instance whose epoch is promised.
    link: Link,
    election: Option<Box<Election>>,
    /// The part of the ring of entry cells that the writer was last seen to use: a place and a count.
    watched: (usize, usize),
    /// Sample the writer's cells even if they have not changed.
    revisit: bool,
    /// The starting writer's demand, until it is met: where to read back from.
    read_from: Option<Option<u64>>,
    read_back: RunCells,
    /// The clock in the demand of a starting writer, with its epoch.
    asked_at: Option<(Epoch, u32)>,
    dates: Option<Dates>,
    /// Each peer's latest word on the log.
    heard: [(Starts, Holding); 2],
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

impl Cells {
    /// `host_of` gives any number for the host of a log's instance.
    pub fn new(
        wiring: &RecorderWiring,
        beat_gap: Duration,
        host_of: impl Fn(usize, Instance) -> u32,
    ) -> Self {
        let log = |link: &Link| LogCells {
            link: link.clone(),
            election: None,
            watched: (0, 0),
            revisit: false,
            read_from: None,
            read_back: RunCells::default(),
            asked_at: None,
            dates: None,
            heard: Default::default(),
        };
        let mut logs: Vec<_> = wiring.logs.iter().map(log).collect();
        let mut hosts = BTreeMap::new();
        for StandbyLink { log, link, route_wait } in &wiring.standbys {
            let places = [Instance::Home, Instance::Standby].map(|instance| {
                let next = hosts.len();
                *hosts.entry(host_of(*log, instance)).or_insert(next)
            });
            let detector = Detector::new(places, beat_gap, *route_wait);
            logs[*log].election = Some(Box::new(Election::new(link.clone(), detector)));
        }
        Self {
            logs,
            hosts: Hosts::new(hosts.len()),
            peers: wiring.peers.clone(),
            shown_starts: None,
            sample_all_peers: false,
            encoder: FrameEncoder::new(),
        }
    }

    /// The log has changed, so what its writer shows may now fit.
    pub fn revisit(&mut self, log: usize) {
        self.logs[log].revisit = true;
    }

    pub fn revisit_all(&mut self) {
        for cells in &mut self.logs {
            (cells.revisit, cells.heard, cells.dates) = (true, Default::default(), None);
        }
        (self.shown_starts, self.sample_all_peers) = (None, true);
    }

    /// For a recorder that is not open: notes what the writers show to be committed, and what the
    /// peers' receipts commit, which may be left from disks that are gone (rule 15).
    pub fn sample_claims(&self, port: &mut impl Port, heard_claims: &mut HeardClaims) {
        for (log, cells) in self.logs.iter().enumerate() {
            for link in
                [&cells.link].into_iter().chain(cells.election.as_ref().map(|it| it.other()))
            {
                let control = port.sample(link.control).and_then(decode::<Control>);
                control
                    .iter()
                    .for_each(|it| heard_claims.note(log, it.demand.committed(), it.epoch));
                if let Some((run, _)) = port.sample(link.entries.start).and_then(Run::decode)
                    && !without!(EntriesClaim)
                {
                    // Beyond what the epoch adopted as settled, the count is that of its own commits.
                    let is_own = control.is_some_and(|Control { epoch, demand, .. }| {
                        epoch == run.epoch
                            && matches!(demand, Demand::Write { settled, .. } if run.settled > settled)
                    });
                    let epoch = if is_own { run.epoch } else { Epoch::default() };
                    heard_claims.note(log, Rank { epoch, length: run.settled }.into(), run.epoch);
                }
            }
        }
        let mut receipts = vec![[None; SEATS]; self.logs.len()];
        for link in &self.peers {
            for (row, cell) in link.incoming.clone().enumerate() {
                let sample = port.sample(cell);
                let era = sample.and_then(decode::<EraTag>);
                for (log, word) in words(sample, logs_in(row, self.logs.len()), era) {
                    // An era's own epoch adds no entry, so a disk from before it may stand in.
                    receipts[log][usize::from(link.seat)] =
                        receipt(word).filter(|it| Some(it.rank.epoch.tag()) != era);
                }
            }
        }
        for (log, receipts) in receipts.into_iter().enumerate() {
            let mark = mark(receipts).filter(|_| !without!(ReceiptsClaim));
            mark.into_iter().for_each(|mark| heard_claims.note(log, mark.into(), mark.epoch));
        }
    }

    /// Returns a log in which it has met a sign of two histories.
    pub fn sample_writers<S: Store>(
        &mut self,
        port: &mut impl Port,
        store: &mut S,
        ledger: &mut Ledger,
        catch_up: &mut CatchUp,
    ) -> Result<Option<usize>, S::Error> {
        let (mut doubted, era) = (None, ledger.lineage().opened);
        warm(&self.logs);
        warm(&ledger.replicas);
        for (log, cells) in self.logs.iter_mut().enumerate() {
            let (entries, (place, count)) = (&cells.link.entries, cells.watched);
            if core::mem::take(&mut cells.revisit)
                || port.changed(cells.link.control)
                || port.changed(entries.start)
                || ring(entries.len(), place, count).any(|at| port.changed(entries.start + at))
            {
                let replica = ledger.touch(log);
                let before = replica.gathered();
                match cells.sample_writer(port, replica, era, &mut self.hosts) {
                    Some(Lack::Dropped) => catch_up.left_behind(log),
                    Some(Lack::Unsure(claimed)) if !replica.lacks(store, log, claimed)? => {}
                    Some(Lack::Unsure(_) | Lack::OtherHistory) => doubted = Some(log),
                    None if replica.gathered() != before => catch_up.supplied(log),
                    None => {}
                }
            }
        }
        if self.shown_starts != Some(ledger.disk.starts) {
            self.shown_starts = Some(ledger.disk.starts);
            ledger.touched.insert_range(..);
        }
        Ok(doubted)
    }

    /// Lets a standby take over each log whose leader two recorders find silent.
    pub fn elect(
        &mut self,
        port: &mut impl Port,
        ledger: &mut Ledger,
        catch_up: &mut CatchUp,
        now: Duration,
    ) {
        let (era, hosts) = (ledger.lineage().opened, &mut self.hosts);
        hosts.look(now);
        // All that has arrived from a host is read before any of its leaders is judged.
        for (log, cells) in self.logs.iter_mut().enumerate() {
            let Some(election) = &mut cells.election else { continue };
            let promised = ledger.replicas[log].meta().promised;
            cells.revisit |= election.follow(promised, era, &mut cells.link, hosts);
            cells.revisit |= election.listen(port, &cells.link, hosts);
        }
        for (log, cells) in self.logs.iter_mut().enumerate() {
            let Some(election) = &mut cells.election else { continue };
            let suspected = election.suspects();
            cells.revisit |= election.count(cells.heard.map(|(_, holding)| holding), hosts);
            if election.suspects() && !suspected {
                catch_up.hurry(log);
            }
            if let Some(winner) = election.winner() {
                ledger.touch(log).promise(winner);
                cells.revisit |= election.follow(winner, era, &mut cells.link, hosts);
            }
        }
    }

    /// Shows the touched logs, which must be on disk.
    pub fn show<S: Store>(
        &mut self,
        port: &mut impl Port,
        store: &mut S,
        ledger: &Ledger,
    ) -> Result<(), S::Error> {
        let mut shown_row = None;
        for log in ledger.touched.ones() {
            self.logs[log].show(port, store, &mut self.encoder, log, ledger)?;
            let row = log / LOGS_PER_CELL;
            if shown_row.replace(row) == Some(row) {
                continue;
            }
            self.encoder.put(&(ledger.lineage().opened.tag(), ledger.disk.starts));
            let logs = logs_in(row, self.logs.len());
            self.encoder.put_row(logs.map(|log| self.logs[log].holding(&ledger.replicas[log])));
            self.encoder
                .show_in_each(port, self.peers.each_ref().map(|to| to.outgoing.start + row));
        }
        Ok(())
    }

    /// Applies rule 6. Returns whether each peer knows of a later start of this recorder, as it may
    /// after a late request from a boot whose disk was lost.
    pub fn sample_peers(
        &mut self,
        port: &mut impl Port,
        ledger: &mut Ledger,
        catch_up: &mut CatchUp,
        mut note_life: impl FnMut(usize),
    ) -> [Option<LaterStarts>; 2] {
        let none = FixedBitSet::with_capacity(self.logs.len());
        let mut changed = core::mem::replace(&mut ledger.touched, none);
        let all = core::mem::take(&mut self.sample_all_peers);
        let era = Some(ledger.lineage().opened.tag()).filter(|_| !without!(ReceiptsEra));
        let mut later_starts = [None; 2];
        for (peer, link) in self.peers.iter().enumerate() {
            for (row, cell) in link.incoming.clone().enumerate() {
                let sample = if all { port.sample(cell) } else { port.news(cell) };
                for (log, (starts, holding)) in words(sample, logs_in(row, self.logs.len()), era) {
                    let known = LaterStarts::known_to(peer, starts, ledger);
                    later_starts[peer] = later_starts[peer].max(known);
                    let heard = &mut self.logs[log].heard[peer];
                    if heard.1 != holding || !heard.0.iter().eq(&starts) {
                        *heard = (starts, holding);
                        note_life(peer);
                        catch_up.note(peer, log, holding.rank);
                        changed.insert(log);
                        if starts[ledger.seat] == ledger.disk.starts[ledger.seat] {
                            ledger.replicas[log].compare(holding.rank);
                        }
                    }
                }
            }
        }
        for log in changed.ones() {
            let replica = &mut ledger.replicas[log];
            let mut words = [(ledger.disk.starts, self.logs[log].holding(replica)); SEATS];
            for (seat, (starts, mut holding)) in ledger.peers.into_iter().zip(self.logs[log].heard)
            {
                // A receipt for more than this log has counts once the log has caught up.
                let digest = replica.digest(holding.rank.length).map(|it| it.short());
                holding.is_receipt &= digest == Some(holding.digest) || without!(MarkDigest);
                words[seat] = (starts, holding);
            }
            if let Some(mark) = mark(words.map(receipt)) {
                replica.settle(mark);
            }
            if replica.is_unsaved() {
                ledger.touched.insert(log);
            }
        }
        later_starts
    }
}

/// The logs that share the cell `row` between recorders.
fn logs_in(row: usize, logs: usize) -> Range<usize> {
    row * LOGS_PER_CELL..logs.min((row + 1) * LOGS_PER_CELL)
}

/// What a peer's cell says of each of its logs, unless it is of another era than `era`.
#[inline]
fn words(
    sample: Option<&[u8]>,
    logs: Range<usize>,
    era: Option<EraTag>,
) -> impl Iterator<Item = (usize, (Starts, Holding))> {
    let row = sample.and_then(|it| postcard::take_from_bytes::<(EraTag, Starts)>(it).ok());
    let mut row = row.filter(|((of, _), _)| era.is_none_or(|era| era == *of));
    logs.map_while(move |log| {
        let ((_, starts), rest) = row.as_mut()?;
        Some((log, (*starts, Holding::take(rest)?)))
    })
}

#[inline]
fn receipt((starts, Holding { rank, is_receipt, .. }): (Starts, Holding)) -> Option<Vote> {
    is_receipt.then_some(Vote { starts, rank })
}

/// Why a writer and a replica cannot simply go on.
enum Lack {
    /// The entries that the replica needs have left the writer's tail.
    Dropped,
    /// It starts, and claims these entries, which the replica should have settled (rule 15).
    Unsure(Prefix),
    /// It has met a sign of two histories, or its log lacks what the replica has settled (rule 17).
    OtherHistory,
}

impl LogCells {
    #[inline]
    fn holding(&self, replica: &Replica) -> Holding {
        let leader = replica.meta().promised.instance();
        let is_receipt = replica.meta().is_receipt();
        let suspects = self.election.as_ref().is_some_and(|it| it.suspects());
        let (rank, digest) = (replica.meta().rank(), replica.ranked().digest.short());
        Holding { rank, digest, is_receipt, leader, suspects }
    }

    fn sample_writer(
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

    fn show<S: Store>(
        &mut self,
        port: &mut impl Port,
        store: &mut S,
        encoder: &mut FrameEncoder,
        log: usize,
        ledger: &Ledger,
    ) -> Result<(), S::Error> {
        let replica = &ledger.replicas[log];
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
