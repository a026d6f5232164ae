//! How every start begins, because a recorder cannot tell that its disk is old.
//!
//! The recorder asks both peers for its last start number, stores the next, and has both store that and say
//! what they hold. If both are open in one era, it copies until each of its logs is as good as
//! theirs. Otherwise it copies nothing, and is closed (rules 7, 8, 9 and 11).
//!
//! If one peer stays silent, the other peer is enough where the two recorders must have every committed entry (rules 19, 20 and 22).

use super::catch_up::CatchUp;
use super::ledger::Ledger;
use super::phase::RecorderPhase;
use super::tuning::Tuning;
use crate::SEATS;
use crate::chain::Prefix;
use crate::epoch::{Epoch, Rank};
use crate::lineage::Lineage;
use crate::message::{Answer, OpenPeer, Question};
use crate::standing::Standing;
use crate::store::{DiskMeta, LogMeta};
use alloc::vec::Vec;
use core::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Start {
    round: Round,
    /// Each peer's answer in this round. Copying goes by the survey's.
    heard: [Option<(Standing, Vec<LogMeta>)>; 2],
    ask_at: Duration,
    /// When it first asked, and whether it has since waited long enough for both to answer.
    began: Option<Duration>,
    has_waited: bool,
    /// The peer that it does without.
    skipped: Option<usize>,
    /// Whether it was sure of its disk when both peers answered. It may need that if one then falls silent.
    was_current: bool,
    /// The seats with whole disks, if they were too few when last counted.
    too_few: Option<Vec<u8>>,
    /// Whether it has heard that the machine before its own may hold a write-off.
    is_barred: bool,
    /// The peers that the survey found open.
    open: [Option<OpenPeer>; 2],
    /// Whether each peer has last said that it serves with the other.
    is_served: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Round {
    #[default]
    Starts,
    Survey,
    Copy,
}

pub(super) enum Progress {
    Going,
    /// What the start has learnt no longer holds.
    Again,
    /// Its disk is not of the history that its peers are in.
    OtherHistory,
    /// Its peers are of two histories.
    Doubt,
    Rejoined,
    Closed,
}

impl Start {
    pub fn phase(&self, ledger: &Ledger) -> RecorderPhase {
        if let Some(whole) = &self.too_few {
            return RecorderPhase::Refused { whole: whole.clone() };
        }
        if self.round != Round::Copy {
            let seats = Vec::from_iter(self.unheard().map(|peer| ledger.peers[peer] as u8));
            return match seats[..] {
                _ if self.is_barred => RecorderPhase::Barred,
                [seat] if self.skipped.is_none() && self.is_written_off(ledger) => {
                    RecorderPhase::WrittenOff { seat }
                }
                _ => RecorderPhase::Waiting { seats },
            };
        }
        let missing =
            ledger.replicas.iter().enumerate().map(|(log, replica)| {
                self.best(log).length.saturating_sub(replica.gathered().length)
            });
        RecorderPhase::Merging { entries: missing.fold(0, u64::saturating_add) }
    }

    pub fn is_copying(&self) -> bool {
        self.round == Round::Copy
    }

    pub fn hear(&mut self, peer: usize, answer: &Answer, ledger: &Ledger) {
        self.heard[peer] = match (self.round, answer) {
            (Round::Starts, &Answer::Starts(standing, is_served)) => {
                self.is_served[peer] = is_served;
                Some((standing, Vec::new()))
            }
            (Round::Survey, Answer::Survey(standing, logs, open))
                if logs.len() == ledger.replicas.len() && self.skipped != Some(peer) =>
            {
                self.open[peer] = open.clone().filter(|it| {
                    [it.lacks.len(), it.settled.len(), it.ends.len()] == [logs.len(); 3]
                });
                self.is_served[peer] = open.as_ref().is_some_and(|it| it.is_served);
                Some((*standing, logs.clone()))
            }
            _ => return,
        };
    }

    pub fn advance(
        &mut self,
        ledger: &mut Ledger,
        is_current: &mut bool,
        catch_up: &mut CatchUp,
        is_complete: bool,
    ) -> Progress {
        if without!(Merge) && self.round == Round::Survey && ledger.disk.whole {
            self.heard.iter_mut().flatten().for_each(|(_, logs)| logs.fill(LogMeta::default()));
        }
        let own = ledger.standing(*is_current || self.was_current);
        if self.round != Round::Copy {
            self.forget_the_barred(ledger, own);
        }
        if self.has_waited && self.skipped.is_none() {
            let suffices = |silent: &usize| self.suffices(1 - silent, ledger, own);
            self.skipped = (0..2).filter(|&it| self.heard[it].is_none()).find(suffices);
            *is_current |= self.was_current && self.skipped.is_some();
        }
        if self.unheard().next().is_some() {
            return Progress::Going;
        }
        let seat = ledger.seat;
        let peers = ledger.peers.into_iter().zip(&self.heard);
        let peers = peers.filter_map(|(seat, it)| Some((seat, it.as_ref()?.0.disk)));
        let known_start = peers.clone().map(|(_, disk)| disk.starts[seat]).max().unwrap_or(0);
        let disks = [(seat, ledger.disk)].into_iter().chain(peers);
        let whole = disks.filter(|(_, disk)| disk.whole).map(|(seat, _)| seat as u8);
        let too_few = whole.clone().count() < 2 && !without!(TwoWholeDisks);
        self.too_few = too_few.then(|| whole.collect());
        match self.round {
            Round::Starts if too_few => self.heard = Default::default(),
            Round::Starts => {
                let known_start = if without!(AskForStartNumber) { 0 } else { known_start };
                let was_current = *is_current && known_start == ledger.disk.starts[seat];
                *is_current &=
                    self.was_only_written_off(ledger) || self.skipped.is_some() && was_current;
                ledger.disk.is_recalled = self.is_written_off(ledger) && !without!(Recalled);
                ledger.remember_receipts();
                ledger.disk.was_put_back |= known_start > ledger.disk.starts[seat] && !*is_current;
                // Its disk has all that it has ever said, so to its peers it has only paused.
                let has_paused = was_current && self.skipped.is_some() && !ledger.disk.is_recalled;
                if !has_paused || without!(SureStartKeepsNumber) {
                    let own = &mut ledger.disk.starts[seat];
                    (*own, ledger.disk.has_served) =
                        (known_start.max(*own).saturating_add(1), false);
                }
                *self = Self {
                    round: Round::Survey,
                    skipped: self.skipped,
                    was_current,
                    ..Self::default()
                };
            }
            Round::Survey if too_few => return Progress::Again,
            Round::Survey if known_start > ledger.disk.starts[seat] => return Progress::Again,
            Round::Survey if self.skipped.is_some_and(|it| !self.suffices(1 - it, ledger, own)) => {
                return Progress::Again;
            }
            Round::Survey if self.is_outdated(ledger) => {
                (self.heard, self.open) = Default::default()
            }
            Round::Survey => {
                ledger.take_seat();
                self.take_promises(ledger, own);
                ledger.disk.is_recalled &= self.skipped.is_some();
                let may_rejoin = !ledger.disk.doubts && !self.needs_witness(ledger, own);
                let Some(lineage) = self.peers_era(ledger).filter(|_| may_rejoin) else {
                    // A peer that cannot reach the third may need it to be sure.
                    *is_current |= self.was_current && !without!(ClosedStaysSure);
                    return Progress::Closed;
                };
                if let Some(objection) = self.objection(ledger, &lineage) {
                    return objection;
                }
                // It is only behind. To wait for the better peer's log would be to depend on that peer.
                if *is_current && is_complete && lineage == *ledger.lineage() {
                    return Progress::Rejoined;
                }
                (*is_current, ledger.disk.has_served) = (false, false);
                ledger.set_lineage(lineage);
                self.begin_copy(ledger, catch_up);
            }
            Round::Copy if !catch_up.can_reach_goals(ledger) => return Progress::Again,
            Round::Copy => {}
        }
        let mut replicas = ledger.replicas.iter().enumerate();
        if self.round != Round::Copy
            || !is_complete
            || replicas.any(|(log, replica)| replica.meta().rank() < self.best(log))
        {
            return Progress::Going;
        }
        if self.has_forked(ledger) {
            return Progress::Doubt;
        }
        for ((_, logs), peer) in self.heard.iter().flatten().zip(self.open.iter().flatten()) {
            for ((replica, meta), settled) in
                ledger.replicas.iter_mut().zip(logs).zip(&peer.settled)
            {
                if replica.digest(settled.length) == Some(settled.digest) {
                    replica.settle(Rank { epoch: meta.epoch, length: settled.length });
                }
            }
        }
        ledger.touched.extend(0..ledger.replicas.len());
        ledger.disk.whole = true;
        Progress::Rejoined
    }

    /// A machine that is barred hears nobody, and is heard by nobody (rule 23).
    fn forget_the_barred(&mut self, ledger: &Ledger, own: Standing) {
        let mut zone = [Some(own); SEATS];
        for (seat, heard) in ledger.peers.into_iter().zip(&self.heard) {
            zone[seat] = heard.as_ref().map(|it| it.0);
        }
        let is_barred = |seat: usize| zone[seat].is_some_and(|it| it.is_barred(seat, zone));
        self.is_barred |= is_barred(ledger.seat);
        for (peer, seat) in ledger.peers.into_iter().enumerate() {
            if is_barred(ledger.seat) || is_barred(seat) && !without!(BarredIsUnheard) {
                (self.heard[peer], self.open[peer]) = (None, None);
            }
        }
    }

    /// Whether a peer may hold a write-off of it.
    fn is_written_off(&self, ledger: &Ledger) -> bool {
        let mut disks = self.heard.iter().flatten().map(|(it, _)| it.disk);
        ledger.disk.is_recalled || disks.any(|it| it.written_off == Some(ledger.seat as u8))
    }

    /// Whether it goes on beside one peer only through an era, so that other zones note its recall, or
    /// can tell of one that its disk has forgotten (rule 22).
    fn needs_witness(&self, ledger: &Ledger, own: Standing) -> bool {
        let is_sure = own.is_current && self.heard.iter().flatten().all(|it| it.0.is_current);
        let may_have_forgotten = !is_sure && ledger.is_linked && !without!(PairAsksOthers);
        self.skipped.is_some() && (ledger.disk.is_recalled || may_have_forgotten)
    }

    /// Whether a peer has written it off, and neither knows of any start since its own.
    fn was_only_written_off(&self, ledger: &Ledger) -> bool {
        let (seat, own) = (ledger.seat, ledger.disk.starts[ledger.seat]);
        let disks = || self.heard.iter().flatten().map(|(it, _)| it.disk);
        let has_written_off = |it: &DiskMeta| it.has_written_off(seat as u8, own);
        disks().any(|it| has_written_off(&it))
            && disks().all(|it| has_written_off(&it) || it.starts[seat] == own)
            && !without!(OnlyBehind)
    }

    /// Whether this peer's answer is all that it needs.
    fn suffices(&self, peer: usize, ledger: &Ledger, own: Standing) -> bool {
        let Some((theirs, _)) = &self.heard[peer] else { return false };
        let seat = ledger.seat;
        let start = own.disk.starts[seat];
        let is_known = theirs.disk.starts[seat] == start
            || self.round == Round::Starts && theirs.disk.has_written_off(seat as u8, start);
        let are_in_step = is_known && own.disk.written_off != Some(ledger.peers[peer] as u8);
        // While the partners serve, the silent one lives, and a recall would only stop them.
        let is_needed = !self.is_served[peer] || without!(RecallIsNeeded);
        let may_be_recalled = ledger.is_linked && is_needed && !without!(Recall);
        own.is_paired_with(theirs)
            || own.suffices_with(theirs)
                && are_in_step
                && (may_be_recalled || !self.is_written_off(ledger))
    }

    /// Whether a peer has started again since it answered. It may have lost that answer, and need not have
    /// asked this recorder.
    fn is_outdated(&self, ledger: &Ledger) -> bool {
        let [Some((one, _)), Some((other, _))] = &self.heard else { return false };
        let has_restarted = |(seat, [its, others]): (usize, [&Standing; 2])| {
            others.disk.starts[seat] > its.disk.starts[seat]
                && others.disk.written_off != Some(seat as u8)
        };
        ledger.peers.into_iter().zip([[one, other], [other, one]]).any(has_restarted)
            && !without!(AnswersCountTogether)
    }

    /// The lineage of the era in which both peers are open. Beside one peer, only its own disk can
    /// show that it has not begun a later era with the other.
    fn peers_era(&self, ledger: &Ledger) -> Option<Lineage> {
        match &self.open {
            [one, other] if self.skipped.is_some() => {
                one.as_ref().or(other.as_ref()).filter(|it| it.lineage == *ledger.lineage())
            }
            [Some(one), Some(other)] if one.lineage.opened == other.lineage.opened => Some(one),
            [one, other] if without!(BothPeersOpen) => one.as_ref().or(other.as_ref()),
            _ => None,
        }
        .map(|peer| peer.lineage.clone())
    }

    /// None if the better of the peers' logs has all that the disk has settled, and no log of another
    /// era would outrank theirs (rule 12).
    fn objection(&self, ledger: &Ledger, lineage: &Lineage) -> Option<Progress> {
        let peers = || {
            self.heard
                .iter()
                .zip(&self.open)
                .filter_map(|(it, open)| Some((&it.as_ref()?.1, open.as_ref()?)))
        };
        let is_lacking = |&log: &usize| {
            peers().max_by_key(|(logs, _)| logs[log].rank()).is_some_and(|(_, it)| it.lacks[log])
        };
        let logs = (0..ledger.replicas.len()).filter(|_| !without!(OwnDiskIsJudged));
        let lacking = Vec::from_iter(logs.filter(is_lacking));
        let is_alone =
            |&log: &usize| peers().all(|(_, it)| it.lacks[log]) || without!(OnePeerJudgesNobody);
        let is_admitted =
            lineage.admits(ledger.lineage(), ledger.metas().iter().map(|it| it.epoch));
        match (is_admitted && lacking.is_empty(), self.skipped) {
            (true, _) => None,
            // It may have committed with the silent peer what the other has yet to copy.
            (false, Some(_)) => Some(Progress::Closed),
            _ if !is_admitted || lacking.iter().any(is_alone) => Some(Progress::OtherHistory),
            _ => Some(Progress::Doubt),
        }
    }

    /// A peer's log as surveyed. This recorder may have committed it, and lost that. So it must not
    /// make a majority of another branch, however long (rule 16).
    pub fn end(&self, peer: usize, log: usize) -> Option<(Epoch, Prefix)> {
        let Rank { epoch, length } = self.heard[peer].as_ref()?.1.get(log)?.rank();
        let digest = self.open[peer].as_ref().filter(|_| !without!(CopiesNoFork))?.ends[log];
        Some((epoch, Prefix { length, digest }))
    }

    /// Whether a peer has settled other entries than it now has, or holds others under the same epoch.
    fn has_forked(&self, ledger: &Ledger) -> bool {
        let differs = |log: usize, theirs: Prefix| {
            ledger.replicas[log].digest(theirs.length).is_some_and(|it| it != theirs.digest)
        };
        let mut settled = self.open.iter().flatten().flat_map(|it| it.settled.iter().enumerate());
        let mut ends = ledger.replicas.iter().enumerate().flat_map(|(log, own)| {
            let ends = (0..2).filter_map(move |peer| self.end(peer, log));
            ends.filter(|it| it.0 == own.meta().epoch).map(move |it| (log, it.1))
        });
        settled.any(|(log, &it)| differs(log, it)) && !without!(CopiesNoFork)
            || ends.any(|(log, it)| differs(log, it))
    }

    fn take_promises(&self, ledger: &mut Ledger, own: Standing) {
        for (peer, heard) in self.heard.iter().enumerate() {
            let Some((theirs, logs)) = heard else { continue };
            // A disk that it has lost may have shared that one.
            let third = ledger.peers[1 - peer] as u8;
            if theirs.disk.written_off == Some(third) && !without!(StartNotesHolder) {
                ledger.note_holder(third, ledger.peers[peer], theirs);
            }
            // On an old disk, the write-off may be one that has ended.
            if !(self.skipped.is_some() && own.is_paired_with(theirs) || without!(OldWriteOff)) {
                ledger.disk.written_off = None;
            }
            for (own, known) in ledger.disk.starts.iter_mut().zip(theirs.disk.starts) {
                *own = known.max(*own);
            }
            for (log, meta) in logs.iter().enumerate().filter(|_| !without!(MergePromises)) {
                ledger.touch(log).promise(meta.promised);
            }
        }
    }

    fn begin_copy(&mut self, ledger: &mut Ledger, catch_up: &mut CatchUp) {
        self.round = Round::Copy;
        for (peer, heard) in self.heard.iter().enumerate() {
            let Some((_, logs)) = heard else { continue };
            for (log, meta) in logs.iter().enumerate() {
                ledger.touch(log).begin_merge(self.best(log));
                catch_up.note(peer, log, meta.rank());
                catch_up.require(log, self.best(log));
            }
        }
    }

    /// The better of the peers' copies of `log`, as surveyed.
    fn best(&self, log: usize) -> Rank {
        self.heard.iter().flatten().map(|(_, logs)| logs[log].rank()).max().unwrap_or_default()
    }

    fn unheard(&self) -> impl Iterator<Item = usize> {
        (0..2).filter(|&peer| self.heard[peer].is_none() && self.skipped != Some(peer))
    }

    pub fn questions(
        &mut self,
        ledger: &Ledger,
        may_skip: bool,
        tuning: &Tuning,
        now: Duration,
    ) -> Vec<(usize, Question)> {
        let is_asking =
            self.round == Round::Starts || self.round == Round::Survey && !without!(SurveyTimesOut);
        if is_asking && (may_skip || self.was_current) {
            self.has_waited = now >= *self.began.get_or_insert(now) + tuning.third_peer;
        }
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + tuning.start_retry;
        let question = match self.round {
            Round::Starts => Question::Starts,
            _ => Question::Survey {
                start: ledger.disk.starts[ledger.seat],
                served: ledger.served,
                settled: ledger.settled(),
            },
        };
        // A peer that was not enough may have become so.
        let asked = Vec::from_iter(self.unheard());
        let asked = if self.has_waited && self.round != Round::Copy { &[0, 1] } else { &asked[..] };
        asked.iter().map(|&peer| (peer, question.clone())).collect()
    }
}
