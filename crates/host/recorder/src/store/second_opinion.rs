//! Compares the values in a volume with a recorder's own logs and chain.
//!
//! Once a volume is in a chain, the entries with their controllers' digests are forgotten. So no volume gets
//! there, or to a client, on the word of the recorder that made it.

use super::Reader;
use super::sealed::{Sealed, cut};
use super::state::Log;
use super::unsealed::runs;
use crate::api::{Column, Verdict};
use crate::error::{Error, Result};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use volumes::{Excerpt, Sum, Summary, Volume};

/// How long a recorder gets to settle the entries that a volume has, and the pause between two looks.
const SETTLING: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(2);
/// The most values that are read from its own chain at once.
const PAGE_VALUES: u64 = 1 << 19;

/// Whose verdicts are wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Poll {
    UntilOneAgrees,
    Both,
}

type Ask = Box<dyn Fn(&Summary, Poll) -> Vec<Verdict> + Send + Sync>;

#[derive(Default)]
pub struct Jury {
    ask: OnceLock<Ask>,
    /// A recorder is asked about most volumes just before it adopts them.
    last_agreed: Mutex<Option<Summary>>,
}

/// What a recorder has of one log, for a volume's cut.
enum Evidence {
    /// The entries from its own chain's cut to that one.
    Entries(Log),
    /// Its own chain is further.
    Chain,
    None,
}

impl Reader {
    /// `ask` puts a summary to the peers, and gives the verdicts that come.
    pub fn poll_peers_with(
        &self,
        ask: impl Fn(&Summary, Poll) -> Vec<Verdict> + Send + Sync + 'static,
    ) {
        let _ = self.jury.ask.set(Box::new(ask));
    }

    pub(super) fn has_jury(&self) -> bool {
        self.jury.ask.get().is_some()
    }

    fn poll_peers(&self, summary: &Summary, poll: Poll) -> Vec<Verdict> {
        self.jury.ask.get().map_or(Vec::new(), |ask| ask(summary, poll))
    }

    /// Of the ticks that it would serve with this floor.
    fn summarize(&self, volume: &Volume, floor: u64) -> Option<Summary> {
        let pruned = self.pruned();
        let least = |column: Column| if column.is_input() { floor } else { floor.max(pruned) };
        volume.summary(least)
    }

    /// Whether a volume that it has made may go into its chain. A volume that `is_needed` to give the zone a second
    /// recorder again cannot wait for one, and neither can a stopped store.
    pub(super) fn may_seal(&self, volume: &Volume, is_needed: bool) -> Result<bool> {
        let wrong =
            |who| Error::Faulty(format!("it has made a volume with other values than {who}"));
        let summary =
            self.summarize(volume, self.floor.tick()).ok_or_else(|| wrong("its logs have"))?;
        match &self.poll_peers(&summary, Poll::UntilOneAgrees)[..] {
            verdicts if verdicts.iter().any(|it| it.agrees()) => Ok(true),
            [Verdict::Differs, Verdict::Differs] if self.is_serving() => {
                Err(wrong("both peers have"))
            }
            verdicts if verdicts.contains(&Verdict::Differs) => Ok(false),
            _ if !is_needed && self.has_jury() => Ok(false),
            _ => Ok(!self.judge_logs(&summary).contains(&Verdict::Differs)),
        }
    }

    /// By log, its verdict on the volumes of a peer's chain that are not in its own. Also returns whether both
    /// peers have outvoted it, in which case the verdicts are theirs.
    pub(super) fn judge_chain(&self, own: &Sealed, theirs: &Sealed) -> (Vec<Verdict>, bool) {
        let (mut verdicts, mut is_outvoted) = (vec![Verdict::Agrees; own.cuts.len()], false);
        let gaps = Vec::from_iter(self.mirror().views.iter().map(|view| view.has_gap));
        let floor = self.floor.with(own.floor().max(theirs.floor()));
        let mut next = theirs.head.as_ref().map(|head| (head.name, head.contents.number));
        while let Some((name, number)) = next.take().filter(|it| !it.0.is_below(floor)) {
            if own
                .head
                .as_ref()
                .is_some_and(|own| own.name == name || self.is_in_chain(own.name, name, number))
            {
                break;
            }
            let Some(volume) = self.shelf.read(name) else {
                verdicts.iter_mut().for_each(|it| *it = Verdict::Unsure.max(*it));
                break;
            };
            let Some(summary) = self.summarize(&volume, floor) else {
                return (vec![Verdict::Differs; verdicts.len()], false);
            };
            let found = self.judge_logs(&summary);
            if found.contains(&Verdict::Differs)
                && self.is_serving()
                && self.poll_peers(&summary, Poll::Both).iter().filter(|it| it.agrees()).count()
                    == 2
            {
                is_outvoted = true;
            } else {
                verdicts
                    .iter_mut()
                    .zip(found)
                    .for_each(|(known, found)| *known = found.max(*known));
            }
            // It has nothing to compare with in a log with a gap.
            let has_more = summary.cuts.iter().zip(&gaps).any(|(cut, gap)| cut.entries > 0 && !gap);
            if has_more && !verdicts.contains(&Verdict::Differs) {
                next = volume.links().last().map(|&link| (link, number - 1));
            }
        }
        (verdicts, is_outvoted)
    }

    /// The readers of a stopped zone, but for one whose chain both of the others contradict.
    pub(crate) fn without_outvoted(zone: [&Arc<Self>; quorum::SEATS]) -> Vec<Arc<Self>> {
        let chains = zone.map(|reader| reader.mirror().sealed.clone());
        let contradicts = |judge: usize, seat: usize| {
            zone[judge].judge_chain(&chains[judge], &chains[seat]).0.contains(&Verdict::Differs)
        };
        let seats = || 0..quorum::SEATS;
        let outvoted =
            seats().find(|&seat| seats().all(|judge| judge == seat || contradicts(judge, seat)));
        seats().filter(|&seat| Some(seat) != outvoted).map(|seat| zone[seat].clone()).collect()
    }

    /// Its verdict for a client or a peer. It agrees only with what it has settled.
    pub fn judge(&self, summary: &Summary) -> Verdict {
        let began = Instant::now();
        let is_behind = || {
            let mirror = self.mirror();
            mirror.views.iter().zip(&summary.cuts).any(|(view, cut)| view.counted < cut.entries)
        };
        while is_behind() {
            if began.elapsed() >= SETTLING {
                return Verdict::Unsure;
            }
            std::thread::sleep(PAUSE);
        }
        match self.judge_logs(summary).into_iter().max() {
            // Its disk may be of another history.
            Some(Verdict::Differs) if !self.is_serving() => Verdict::Unsure,
            Some(Verdict::Agrees) | None if !self.has_previous(summary) => {
                Verdict::AgreesOnAnotherChain
            }
            verdict => verdict.unwrap_or(Verdict::Agrees),
        }
    }

    fn has_previous(&self, summary: &Summary) -> bool {
        let previous = summary.previous.filter(|(_, name)| !name.is_below(self.floor.tick()));
        previous.is_none_or(|(number, name)| {
            self.head().is_some_and(|head| head == name || self.is_in_chain(head, name, number))
        })
    }

    fn judge_logs(&self, summary: &Summary) -> Vec<Verdict> {
        let (logs, homes) = (self.layout.origins.len(), &self.layout.homes);
        let last_agreed = || net::lock(&self.jury.last_agreed);
        if (summary.cuts.len(), summary.columns.len()) != (logs, homes.len())
            || summary.columns.iter().any(|it| !homes.contains_key(&it.extent.column))
        {
            return vec![Verdict::Differs; logs];
        } else if last_agreed().as_ref() == Some(summary) {
            return vec![Verdict::Agrees; logs];
        }
        let (sealed, evidence) = self.evidence(summary);
        let verdicts = self.compare(summary, &sealed, &evidence);
        if verdicts.iter().all(|&it| it == Verdict::Agrees) {
            *last_agreed() = Some(summary.clone());
        }
        verdicts
    }

    /// It copies the entries, so that no client waits for the mirror while they are decoded.
    fn evidence(&self, summary: &Summary) -> (Arc<Sealed>, Vec<Evidence>) {
        let mirror = self.mirror();
        let of_log = |(number, &theirs): (usize, &volumes::Cut)| {
            let (log, own) = (&mirror.state.logs[number], mirror.sealed.cuts[number]);
            match log.prefix(theirs.entries).map(cut) {
                _ if mirror.views[number].has_gap => Evidence::None,
                _ if theirs.entries < own.length => Evidence::Chain,
                Some(ours) if ours == theirs => {
                    Evidence::Entries(log.part(own.length..ours.entries))
                }
                _ => Evidence::None,
            }
        };
        (mirror.sealed.clone(), summary.cuts.iter().enumerate().map(of_log).collect())
    }

    fn compare(&self, summary: &Summary, sealed: &Sealed, evidence: &[Evidence]) -> Vec<Verdict> {
        let mut excerpts = vec![Vec::new(); evidence.len()];
        for excerpt in &summary.columns {
            let (log, slot) = self.layout.homes[&excerpt.extent.column];
            excerpts[log].push((slot, excerpt));
        }
        let sums = sealed.head.as_ref().map(|head| head.sums()).unwrap_or_default();
        let of_log = |(log, evidence): (usize, &Evidence)| {
            let mut tally = sealed.tallies[log].clone();
            let recent = match evidence {
                Evidence::None => return Verdict::Unsure,
                Evidence::Chain => None,
                Evidence::Entries(it) => {
                    Some(runs(&mut tally, it.entries(it.first.length..summary.cuts[log].entries)))
                }
            };
            let mut old = Vec::new();
            for &(slot, &Excerpt { extent, from, mut digest, sum }) in &excerpts[log] {
                let (own, first) = (tally.extents[slot], sealed.tallies[log].extents[slot].next);
                let fits = match recent.as_ref().map(|runs| &runs[slot]) {
                    None => extent.next <= own.next && extent.stop.or(own.stop) == own.stop,
                    Some(run) => {
                        digest = digest.wrapping_sub(run.digest(first, from));
                        let before = sums.get(&own.column).map_or(Sum::at(first), |it| it.1);
                        let sum = sum.filter(|sum| sum.since == before.since);
                        let mut commands = summary.commands.of(own.column);
                        (extent.next, extent.stop) == (own.next, own.stop)
                            && commands.all(|it| it.tick < first || run.commands.contains(&it))
                            && sum.is_none_or(|sum| sum == before.with(first, &run.values))
                    }
                };
                if !fits {
                    return Verdict::Differs;
                }
                old.push((extent.column, from..extent.next.min(first), digest));
            }
            match self.chain_has(sealed, old) {
                Some(true) => Verdict::Agrees,
                Some(false) => Verdict::Differs,
                None => Verdict::Unsure,
            }
        };
        evidence.iter().enumerate().map(of_log).collect()
    }

    /// Whether these spans of its own chain have these digests. None if it cannot read them.
    fn chain_has(
        &self,
        sealed: &Sealed,
        mut spans: Vec<(Column, std::ops::Range<u64>, u64)>,
    ) -> Option<bool> {
        let ticks = PAGE_VALUES.div_ceil(spans.len().max(1) as u64);
        while spans.iter().any(|it| !it.1.is_empty()) {
            let page = Vec::from_iter(spans.iter().map(|(column, rest, _)| {
                (*column, rest.start..rest.end.min(rest.start.saturating_add(ticks)))
            }));
            let runs = self.library.read(sealed.head.as_ref()?.name, &page, true).ok()?;
            for ((_, rest, digest), run) in
                spans.iter_mut().zip(runs).filter(|it| !it.0.1.is_empty())
            {
                *digest = digest.wrapping_sub(run.digest(rest.start, 0));
                rest.start = rest.start.saturating_add(ticks);
            }
        }
        Some(spans.iter().all(|it| it.2 == 0))
    }
}
