//! A serving recorder's cells: those of each log, and the *echoes*, in which recorders tell each other what they hold.

use super::agenda::Agenda;
use super::alarmist::LaterStarts;
use super::catch_up::CatchUp;
use super::detector::Detector;
use super::election::Election;
use super::hosts::Hosts;
use super::ledger::{HeardClaims, Ledger};
use super::log_cells::{Lack, LogCells};
use crate::SEATS;
use crate::epoch::{Epoch, EraTag, Instance, Rank, Starts, Vote, mark};
use crate::frames::{Control, Demand, FrameEncoder, Holding, Run, decode};
use crate::store::Store;
use crate::wiring::{LOGS_PER_CELL, PeerLink, RecorderWiring, StandbyLink, receipt_cells};
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use fixedbitset::FixedBitSet;
use port::Port;
use port::cache::warm;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Cells {
    logs: Vec<LogCells>,
    agenda: Agenda,
    /// The logs that the last step may have changed.
    pub changed: FixedBitSet,
    peers: [PeerLink; 2],
    /// The start numbers that every status carries. None until all cells have been shown once.
    shown_starts: Option<Starts>,
    sample_all_peers: bool,
    /// The rows of logs whose echo is out of date, and when that may next be mended with no urgent news.
    stale_rows: FixedBitSet,
    echo_at: Duration,
    pub hosts: Hosts,
    encoder: FrameEncoder,
}

impl Cells {
    /// `host_of` gives any number for the host of a log's instance.
    pub fn new(
        wiring: &RecorderWiring,
        beat_gap: Duration,
        host_of: impl Fn(usize, Instance) -> u32,
    ) -> Self {
        let mut logs = Vec::from_iter(wiring.logs.iter().map(LogCells::new));
        let mut hosts = BTreeMap::new();
        for StandbyLink { log, link, route_wait } in &wiring.standbys {
            let places = [Instance::Home, Instance::Standby].map(|instance| {
                let next = hosts.len();
                *hosts.entry(host_of(*log, instance)).or_insert(next)
            });
            let detector = Detector::new(places, beat_gap, *route_wait);
            logs[*log].election = Some(Election::new(link.clone(), detector));
        }
        Self {
            agenda: Agenda::new(logs.len()),
            changed: FixedBitSet::with_capacity(logs.len()),
            stale_rows: FixedBitSet::with_capacity(receipt_cells(logs.len())),
            echo_at: Duration::ZERO,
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
        self.agenda.wake(log);
    }

    pub fn revisit_all(&mut self) {
        self.logs.iter_mut().for_each(LogCells::begin);
        self.agenda.wake_all();
        (self.shown_starts, self.sample_all_peers) = (None, true);
    }

    /// In place of a step that hears the writers.
    pub fn skip_writers(&mut self) {
        self.agenda.wake_all();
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
        for log in self.agenda.due() {
            let cells = &mut self.logs[log];
            if cells.take_news(port) {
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
        self.agenda.set_alarms(|log| self.logs[log].alarm(ledger.replicas[log].meta().promised));
        if self.shown_starts != Some(ledger.disk.starts) {
            (self.shown_starts, self.echo_at) = (Some(ledger.disk.starts), Duration::ZERO);
            ledger.touched.insert_range(..);
        }
        Ok(doubted)
    }

    /// Begins a step. Lets a standby take over each log whose leader two recorders find silent.
    pub fn elect(
        &mut self,
        port: &mut impl Port,
        ledger: &mut Ledger,
        catch_up: &mut CatchUp,
        now: Duration,
    ) {
        let (era, hosts) = (ledger.lineage().opened, &mut self.hosts);
        hosts.look(now);
        self.agenda.draw_up(port, hosts.now(), &ledger.touched);
        for log in self.agenda.due() {
            warm(&self.logs[log..=log]);
            ledger.replicas.warm(log);
        }
        // All that has arrived from a host is read before any of its leaders is judged.
        for log in self.agenda.due() {
            let cells = &mut self.logs[log];
            let Some(election) = &mut cells.election else { continue };
            let promised = ledger.replicas[log].meta().promised;
            cells.revisit |= election.follow(promised, era, &mut cells.link, hosts);
            cells.revisit |= election.listen(port, &cells.link, hosts);
        }
        for log in self.agenda.due() {
            let cells = &mut self.logs[log];
            let Some(election) = &mut cells.election else { continue };
            let suspected = election.suspects();
            // A recorder that was cut off has suspected everybody, and its last echo stands until it has started again.
            let peers = [0, 1].map(|peer| {
                let ((starts, holding), seat) = (cells.heard[peer], ledger.peers[peer]);
                let is_present = starts[seat] >= ledger.disk.starts[seat];
                Holding { suspects: holding.suspects && is_present, ..holding }
            });
            let meta = ledger.replicas[log].meta();
            cells.revisit |= election.count(peers, meta.settled == meta.length, hosts);
            if election.suspects() && !suspected {
                catch_up.hurry(log);
            }
            if let Some(winner) = election.winner() {
                ledger.touch(log).promise(winner);
                cells.revisit |= election.follow(winner, era, &mut cells.link, hosts);
            }
        }
    }

    /// Shows the touched logs, which must be on disk. Echoes in which logs have only grown are a `period` apart.
    pub fn show<S: Store>(
        &mut self,
        port: &mut impl Port,
        store: &mut S,
        ledger: &Ledger,
        (now, period): (Duration, Duration),
    ) -> Result<(), S::Error> {
        let mut is_due = now >= self.echo_at || period.is_zero();
        for log in ledger.touched.ones() {
            self.logs[log].show(port, store, &mut self.encoder, log, ledger)?;
            is_due |= self.logs[log].has_urgent_echo(&ledger.replicas[log]);
            self.stale_rows.insert(log / LOGS_PER_CELL);
        }
        if !is_due || self.stale_rows.is_clear() {
            return Ok(());
        }
        self.echo_at = now + period;
        for row in self.stale_rows.ones() {
            self.encoder.put(&(ledger.lineage().opened.tag(), ledger.disk.starts));
            let logs = logs_in(row, self.logs.len());
            self.encoder.put_row(logs.map(|log| self.logs[log].holding(&ledger.replicas[log])));
            if ledger.is_damaged() {
                break;
            }
            self.encoder
                .show_in_each(port, &self.peers.each_ref().map(|to| to.outgoing.start + row));
        }
        self.stale_rows.clear();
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
        core::mem::swap(&mut self.changed, &mut ledger.touched);
        ledger.touched.clear();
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
                        if heard.1.vote() != holding.vote() {
                            self.agenda.wake(log);
                        }
                        *heard = (starts, holding);
                        note_life(peer);
                        catch_up.note(peer, log, holding.rank);
                        self.changed.insert(log);
                        if starts[ledger.seat] == ledger.disk.starts[ledger.seat] {
                            ledger.replicas[log].compare(holding.rank);
                        }
                    }
                }
            }
        }
        for log in self.changed.ones() {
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
