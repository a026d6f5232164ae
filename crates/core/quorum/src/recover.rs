//! Rule 10: finding what a stopped run has saved.
//!
//! The best of a zone's three logs holds every committed entry, but it may end with some that are
//! not, and a writer that was starting may have chosen a shorter log. So recovery is a start like
//! any other, with no cells: it opens an era, which audits the logs and commits them.

use crate::SEATS;
use crate::address::Address;
use crate::claim::Claim;
use crate::epoch::Epoch;
use crate::era::audit::{Memo, Motion, Objection, audit};
use crate::era::auditor::Audit;
use crate::era::reason::{Cause, Reason};
use crate::era::report::Testimony;
use crate::message::Answer;
use crate::recorder::{Recorder, RecorderPhase, Tuning};
use crate::store::Store;
use crate::wiring::{Link, PeerLink, RecorderWiring};
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;

/// The time that one exchange of messages is taken to last.
const ROUND: Duration = Duration::from_millis(25);
/// A recovery that copies nothing for so many rounds cannot end.
const IDLE_ROUNDS: u32 = 1_000;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoverError<E> {
    #[error("{} of zone {zone}'s 3 disks are lost, so what it saved cannot be known", SEATS - .whole.len())]
    TooFewDisks { zone: u32, whole: Vec<u8> },
    #[error("the disks contradict each other: more than one of a zone is old or damaged")]
    Contradiction,
    #[error("the disks of zones {zones:?} are older than what was saved")]
    Outdated { zones: Vec<u32> },
    #[error(
        "the disks of zones {zones:?} hold two versions of the last ticks, and either may have been saved"
    )]
    Undecided { zones: Vec<u32> },
    #[error("a change was being decided, which takes the disks of all zones")]
    Ending,
    #[error(transparent)]
    Store(#[from] E),
}

/// A zone whose recorders are all stopped.
pub struct StoppedZone<'a, S> {
    pub number: u32,
    /// By seat. One may be empty or old.
    pub stores: [&'a mut S; SEATS],
    /// For each log, what is known to have been committed.
    pub committed: &'a [Claim],
    pub audit: Audit,
}

/// Recovers one zone by itself, and returns each log's length. See [`recover_linked`].
pub fn recover<S: Store>(
    stores: [&mut S; SEATS],
    committed: &[Claim],
    nonce: u64,
) -> Result<Vec<u64>, RecoverError<S::Error>> {
    let mut zones = [StoppedZone { number: 0, stores, committed, audit: Audit::default() }];
    recover_linked(&mut zones, nonce, 0)?;
    (0..committed.len()).map(|log| Ok(zones[0].stores[0].meta(log)?.length)).collect()
}

/// Recovers zones that are linked, given in rising order. `nonce` must be fresh. It adds no entries,
/// may be cut short safely, and writes nothing if there is nothing to recover. After
/// [`RecoverError::Ending`], call [`crate::settle_ending`] first.
///
/// All three stores of a zone then hold each log to the same length. It has every entry that was
/// ever committed, and none of it will change when the run resumes.
pub fn recover_linked<S: Store>(
    zones: &mut [StoppedZone<S>],
    nonce: u64,
    unix_ms: u64,
) -> Result<(), RecoverError<S::Error>> {
    let linked = Vec::from_iter(zones.iter().map(|zone| zone.number));
    let mut nodes = Vec::new();
    for StoppedZone { number, stores, committed, audit } in zones {
        for (seat, store) in stores.iter_mut().enumerate() {
            if store.lineage()?.is_ending() {
                return Err(RecoverError::Ending);
            }
            let wiring = without_cells(*number, seat, committed.len(), &linked);
            let tuning = Tuning { reply_bytes: 16 << 20, ..Tuning::default() };
            let nonce = nonce.wrapping_add((nodes.len() as u64) << 32);
            let recorder = Recorder::new(&wiring, tuning, nonce, *store)?;
            nodes.push((
                recorder.auditing(audit.clone(), unix_ms).expecting(committed),
                &mut **store,
            ));
        }
    }
    if is_at_rest(&mut nodes)? {
        return Ok(());
    }
    let (mut now, mut idle) = (Duration::ZERO, 0);
    while nodes.iter().any(|(recorder, _)| recorder.phase() != RecorderPhase::Serving) {
        (now, idle) = (now + ROUND, idle + 1);
        for asker in 0..nodes.len() {
            let (recorder, store) = &mut nodes[asker];
            for request in recorder.step(&mut NoCells, *store, now)? {
                let to = request.to();
                let place = linked.binary_search(&to.zone).expect("it asks only linked zones");
                let (recorder, store) = &mut nodes[SEATS * place + usize::from(to.seat)];
                let reply = recorder.answer(*store, &request)?;
                let reply = reply.expect("a running recorder answers");
                let is_copying = match &reply.answer {
                    Answer::Fetch { suffixes, .. } => {
                        suffixes.iter().any(|it| !it.entries.is_empty())
                    }
                    answer => matches!(answer, Answer::Evidence { .. }),
                };
                idle -= idle.min(is_copying.into());
                nodes[asker].0.receive(reply);
            }
            match nodes[asker].0.phase() {
                RecorderPhase::Refused { whole } => {
                    return Err(RecoverError::TooFewDisks { zone: linked[asker / SEATS], whole });
                }
                RecorderPhase::Outdated { zones } => return Err(RecoverError::Outdated { zones }),
                RecorderPhase::Undecided { zones } => {
                    return Err(RecoverError::Undecided { zones });
                }
                _ if idle > IDLE_ROUNDS => return Err(RecoverError::Contradiction),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Whether each zone's disks are alike, and pass the audit as they are. No later era can then begin
/// with less, even if one of them is lost.
fn is_at_rest<S: Store>(nodes: &mut [(Recorder, &mut S)]) -> Result<bool, S::Error> {
    let mut disks = Vec::new();
    let mut is_doubted = false;
    for (recorder, store) in nodes.iter_mut() {
        disks.push(Testimony::of(recorder.report(*store)?));
        is_doubted |= store.disk()?.doubts;
    }
    let is_alike = |Testimony { report: one, .. }: &Testimony, other: &Testimony| {
        let mut logs = one.logs.iter().zip(&other.report.logs);
        one.standing.disk.whole
            && one.lineage == other.report.lineage
            && logs
                .all(|(a, b)| (a.meta.rank(), a.end) == (b.meta.rank(), b.end) && !a.meta.partial)
    };
    let are_alike = |zone: &[Testimony]| zone.iter().all(|disk| is_alike(disk, &zone[0]));
    if !disks.chunks(SEATS).all(are_alike) {
        return Ok(without!(Recovery));
    }
    let by = nodes[0].0.audit().clone();
    let reason = Reason { by: Address { zone: 0, seat: 0 }, cause: Cause::Stopped };
    let id = Epoch { counter: u64::MAX, nonce: 0 };
    let motion = Motion { id, unix_ms: 0, by: &by, reason, is_doubted };
    let mut memo = Memo::default();
    loop {
        let zones = Vec::from_iter(disks.chunks(SEATS).map(Vec::from_iter));
        let inquiries = match audit(&zones, &motion, &mut memo) {
            Err(Objection::Asks(inquiries)) => inquiries,
            outcome => return Ok(outcome.is_ok()),
        };
        for ((zone, seat), inquiry) in inquiries {
            let member = SEATS * zone + usize::from(seat);
            let (recorder, store) = &mut nodes[member];
            if !recorder.examine(*store, &inquiry)?.is_some_and(|it| disks[member].add(it)) {
                return Ok(false);
            }
        }
    }
}

fn without_cells(zone: u32, seat: usize, logs: usize, linked: &[u32]) -> RecorderWiring {
    let peer =
        |step| PeerLink { seat: ((seat + step) % SEATS) as u8, outgoing: 0..0, incoming: 0..0 };
    RecorderWiring {
        zone,
        seat: seat as u8,
        linked: linked.to_vec(),
        zones: linked[linked.len() - 1] + 1,
        logs: vec![Link { control: 0, entries: 0..0, status: 0, read_back: 0..0 }; logs],
        standbys: Vec::new(),
        peers: [peer(1), peer(2)],
    }
}

struct NoCells;

impl port::Port for NoCells {
    fn changed(&self, _: usize) -> bool {
        false
    }

    fn sample(&mut self, _: usize) -> Option<&[u8]> {
        None
    }

    fn show(&mut self, _: usize, _: &[u8]) {}
}
