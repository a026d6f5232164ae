//! What a recorder says to other recorders' questions.

use super::{Ledger, Recorder, catch_up};
use crate::chain::Prefix;
use crate::epoch::Epoch;
use crate::lineage::Fate;
use crate::message::{Answer, OpenPeer, Question, Reply, Request, Stage};
use crate::standing::Standing;
use crate::store::Store;
use alloc::boxed::Box;

impl Recorder {
    /// Answers another recorder, in any phase. None if the request is not one for this recorder.
    pub fn answer<S: Store>(
        &mut self,
        store: &mut S,
        Request { route, question }: &Request,
    ) -> Result<Option<Reply>, S::Error> {
        let (route, peer) = (*route, self.ledger.peer(route.from));
        if route.to != self.membership.address || self.membership.member(route.from).is_none() {
            return Ok(None);
        }
        if let Some(ending) = self.ending() {
            return Ok(Some(Reply { route, answer: Answer::Ended(ending.clone()) }));
        }
        // That opener finds no quorum, and so makes way for another.
        if matches!(question, Question::Canvass { .. } | Question::Promise { .. })
            && self.disowned.is_some_and(|(opener, until)| opener == route.from && self.now < until)
        {
            return Ok(None);
        }
        self.unless_stopped(|this| {
            let stage = this.membership.stage;
            let clock = this.membership.note(route, question, &this.ledger, &this.tuning, this.now);
            if *question != Question::Starts || without!(StartsAreNoLife) {
                this.note_life(route.from);
            }
            if let (Some(peer), Question::Starts | Question::Survey { .. }) = (peer, question) {
                this.heard.note_stage(peer, [Stage::Starting; 2], this.now);
            }
            let (standing, is_served) = (this.standing(), this.is_served_without(route.from));
            let is_needless = |since: Option<Epoch>| {
                is_served
                    && since.is_some_and(|it| Some(it) <= stage.era())
                    && !without!(NeedAtPromise)
            };
            let Self { ledger, .. } = this;
            let answer = match *question {
                Question::Starts
                | Question::Survey { .. }
                | Question::Fetch(_)
                | Question::Pledge { .. }
                    if peer.is_none() =>
                {
                    return Ok(None);
                }
                Question::Starts => Some(Answer::Starts(standing, is_served)),
                Question::Survey { start, served, ref settled } => {
                    ledger.disk.note_return(route.from.seat.into(), served);
                    ledger.disk.note_start(route.from.seat, start);
                    let standing = Standing { disk: ledger.disk, ..standing };
                    let open = this
                        .membership
                        .is_open()
                        .then(|| open_peer(ledger, store, settled, is_served));
                    Some(Answer::Survey(standing, ledger.metas(), open.transpose()?))
                }
                Question::Fetch(ref wants) => {
                    let paced = peer.filter(|_| is_served && !without!(CatchUpYields));
                    let entries = paced.map_or(u64::MAX, |peer| {
                        let length = ledger
                            .replicas
                            .iter()
                            .map(|it| it.meta().length)
                            .fold(0, u64::saturating_add);
                        this.paces[peer].allow(wants.len(), length, this.now)
                    });
                    let suffixes =
                        catch_up::supply(ledger, store, wants, this.tuning.reply_bytes, entries)?;
                    let era = ledger.lineage().last();
                    let has_opened = ledger.lineage().opened == era;
                    let answer = Answer::Fetch { era, has_opened, suffixes };
                    return Ok(Some(Reply { route, answer }));
                }
                Question::Pledge { log, era, epoch } => this.pledge(log, era, epoch),
                Question::Poll | Question::Canvass { .. } => {
                    return Ok(Some(Reply {
                        route,
                        answer: Answer::EraStatus(this.era_status(route.from, clock)),
                    }));
                }
                Question::Promise { era, reason, unless_served }
                    if !is_needless(unless_served) && this.promise(era, reason) =>
                {
                    Some(Answer::Report(Box::new(this.report(store)?)))
                }
                Question::Examine { attempt, era, ref inquiry }
                    if this.stands_by_report(attempt, era) =>
                {
                    this.examine(store, inquiry)?.map(|evidence| Answer::Evidence {
                        attempt,
                        era,
                        evidence,
                    })
                }
                Question::Mark { attempt, ref opening } if this.is_meant(attempt) => {
                    this.mark(store, route.from, opening).map(|()| None)?
                }
                Question::Go { attempt, era } if this.is_meant(attempt) => {
                    this.go(era);
                    None
                }
                Question::Accept { attempt, era, ref ending }
                    if this.stands_by_report(attempt, era) || without!(AcceptPromised) =>
                {
                    this.ledger.set_fate(Fate::Accepted { era, ending: ending.clone() });
                    None
                }
                Question::Promise { .. }
                | Question::Accept { .. }
                | Question::Examine { .. }
                | Question::Mark { .. }
                | Question::Go { .. } => None,
            };
            this.ledger.commit(store)?;
            let answer =
                answer.unwrap_or_else(|| Answer::EraStatus(this.era_status(route.from, clock)));
            Ok(Some(Reply { route, answer }))
        })
    }
}

/// For a peer that has settled `theirs`.
fn open_peer<S: Store>(
    ledger: &Ledger,
    store: &mut S,
    theirs: &[Prefix],
    is_served: bool,
) -> Result<OpenPeer, S::Error> {
    let logs = (0..ledger.replicas.len()).zip(theirs);
    let lacks = logs
        .map(|(log, &prefix)| ledger.replicas[log].lacks(store, log, prefix))
        .collect::<Result<_, _>>()?;
    let ends = ledger.replicas.iter().map(|it| it.ranked().digest).collect();
    Ok(OpenPeer {
        lineage: ledger.lineage().clone(),
        lacks,
        settled: ledger.settled(),
        ends,
        is_served,
    })
}
