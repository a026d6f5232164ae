//! What a recorder does with the answers to its own questions.

use super::Recorder;
use super::membership::Verdict;
use super::start::{self, Start};
use crate::era::reason::Sign;
use crate::message::{Answer, EraStatus, Reply, Route, Stage};
use crate::store::Store;

impl Recorder {
    /// Keeps a reply for the next step.
    pub fn receive(&mut self, reply: Reply) {
        if !self.stopped {
            self.replies.push(reply);
        }
    }

    pub(super) fn take_replies<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        for Reply { route, answer } in core::mem::take(&mut self.replies) {
            if route.from == self.membership.address
                && self.membership.member(route.to).is_some()
                && self.ending().is_none()
                && (route.attempt == self.attempt || without!(FreshNonce))
            {
                self.take(store, route, answer)?;
            }
        }
        if self.ending().is_some() {
            return Ok(());
        }
        self.count_missing(store)?;
        let Self { ledger, membership, tuning, now, .. } = self;
        let Some(start) = &mut self.start else {
            let verdict = membership.advance(self.attempt, ledger, &self.audit, tuning, *now);
            self.obey(verdict);
            self.work_unless_helped();
            return Ok(());
        };
        let is_complete = ledger.is_complete(store)?;
        let is_current = &mut membership.is_current;
        match start.advance(ledger, is_current, &mut self.catch_up, is_complete) {
            start::Progress::Going => {}
            start::Progress::Again => self.start_again(),
            start::Progress::OtherHistory => self.set_aside(store)?,
            start::Progress::Doubt => self.doubt_at(Sign::Peer),
            start::Progress::Rejoined => {
                membership.reason = None;
                self.open()
            }
            start::Progress::Closed => {
                self.start = None;
                membership.close(tuning, *now);
            }
        }
        Ok(())
    }

    fn take<S: Store>(
        &mut self,
        store: &mut S,
        route: Route,
        answer: Answer,
    ) -> Result<(), S::Error> {
        let peer = self.ledger.peer(route.to);
        if !self.membership.believes(route.to, &answer, &self.ledger) {
            return Ok(());
        }
        // A peer whose disk takes nothing can still say which starts it knows, or that it is starting.
        match &answer {
            Answer::Starts(..) => {}
            Answer::EraStatus(status) if status.stage == Stage::Starting => {}
            _ => self.note_life(route.to),
        }
        if let Answer::Starts(standing, _)
        | Answer::Survey(standing, ..)
        | Answer::EraStatus(EraStatus { standing, .. }) = &answer
            && peer.is_some()
        {
            self.ledger.disk.note_return(route.to.seat.into(), standing.served);
        }
        match (answer, peer) {
            (Answer::Fetch { era, has_opened, suffixes }, Some(peer)) => {
                // Ranks compare only within one history, and a closed recorder's logs stand still.
                let is_copying = self.start.as_ref().is_none_or(Start::is_copying)
                    && self.membership.stage != Stage::Closed;
                let is_ours =
                    is_copying && (era == self.ledger.lineage().last() || without!(FetchEra));
                if is_ours && has_opened {
                    self.ledger.note_opened();
                }
                let suffixes = if is_ours { &suffixes[..] } else { &[] };
                match self.catch_up.take(peer, route.sent, suffixes, &mut self.ledger) {
                    Some(logs) => logs.into_iter().for_each(|log| self.cells.revisit(log)),
                    None if !matches!(self.membership.stage, Stage::Marking { .. }) => {
                        self.doubt_at(Sign::Peer)
                    }
                    None if self.is_covered => self.catch_up.forget(peer),
                    // The audit has chosen the peer's history.
                    None => self.set_aside(store)?,
                }
                if !is_ours {
                    self.catch_up.forget(peer);
                }
            }
            (answer @ (Answer::Starts(..) | Answer::Survey(..)), Some(peer)) => {
                self.start.iter_mut().for_each(|start| start.hear(peer, &answer, &self.ledger));
            }
            (Answer::Pledge(pledge), Some(peer)) => self.adopt(peer, pledge),
            (answer, peer) => {
                let Self { membership, ledger, tuning, now, .. } = self;
                let verdict = membership.hear(route, &answer, ledger, tuning, *now);
                self.obey(verdict);
                if let (Some(peer), Answer::EraStatus(status)) = (peer, &answer) {
                    self.heard.note_stage(peer, [self.membership.stage, status.stage], self.now);
                    self.fetch_bases(peer);
                    self.write_off_with(peer, status);
                }
            }
        }
        Ok(())
    }

    fn obey(&mut self, verdict: Verdict) {
        match verdict {
            Verdict::Stay => {}
            Verdict::StartAgain => self.ask_to_rejoin(),
            Verdict::Doubt => {
                (self.ledger.disk.doubts, self.is_intact) = (true, false);
                self.start_again();
                self.membership.note_sign(Sign::Clock);
            }
            Verdict::End(ending) => self.end(ending),
        }
    }
}
