//! Ends the old plan once the controllers are held, and works out where the new plan begins.
//!
//! The streams stand still for most of this. So nothing here grows with the number of earlier plans, and what does
//! not depend on other work is done beside it.

use super::endings::Carried;
use super::properties::Judge;
use super::{Change, Course, NOTICE_TICKS, PATIENCE, STANDSTILL, ask_eras};
use crate::draft::Draft;
use crate::ends::{Ends, next_checkpoint};
use crate::last_commands::LastCommands;
use crate::sweep::Sweep;
use crate::{Error, Resumption, Tell};
use client::replay::Replay;
use client::timeline::{Timeline, Track};
use deploy::past::{Edition, FirstState, Past};
use deploy::{At, Cluster, Handover};
use protocol::field::Ledger;
use provision::Planned;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use volumes::{Shelf, Volume};

/// Longer than a commit takes. If it was not, the recorders refuse the ending, and it is tried again.
const SETTLING: Duration = Duration::from_millis(100);
/// Fewer ticks are replayed in a moment.
const LONG_LEAD: u64 = 250;
/// Between two looks at the eras, while the streams come to their last tick.
const ERA_POLL: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_millis(2);
/// A replay of fewer would only delay the next look at the streams, which may be the last.
const LAST_TICKS: u64 = 3;

/// What the old plan's recorders have besides the values.
#[derive(Default)]
pub(super) struct Remains {
    /// By zone, the volume that ends its chain.
    pub rests: Vec<Volume>,
    /// By the input's position.
    pub ledgers: BTreeMap<usize, Ledger>,
}

impl Remains {
    pub fn without_ledgers(timeline: &mut Timeline, ends: &Ends) -> Result<Self, client::Error> {
        Ok(Self { rests: timeline.archive.rests(|it| ends.are_in(it))?, ..Self::default() })
    }

    /// With the ledgers of these inputs, which it reads through a timeline `beside` the first.
    pub fn read(
        (timeline, beside): (&mut Timeline, &mut Timeline),
        ends: &Ends,
        inputs: &[usize],
    ) -> Result<Self, client::Error> {
        let ticks = inputs.iter().map(|&input| (input, ends.inputs[input].end())).collect();
        let (ledgers, remains) = side_by_side(
            || beside.archive.ledgers(&ticks),
            || Self::without_ledgers(timeline, ends),
        );
        Ok(Self { ledgers: ledgers?, ..remains? })
    }
}

/// A timeline that has its connections, and knows which recorders answer.
pub(super) fn connect(cluster: &Cluster) -> Result<Timeline<'_>, Error> {
    let mut timeline = Timeline::new(cluster);
    ask_eras(&mut timeline).map(|_| timeline)
}

/// Both mostly wait for recorders, so they get a thread each even on one core.
fn side_by_side<A: Send, B>(a: impl FnOnce() -> A + Send, b: impl FnOnce() -> B) -> (A, B) {
    std::thread::scope(|scope| {
        let (a, b) = (scope.spawn(a), b());
        (a.join().expect("a read does not panic"), b)
    })
}

impl Change<'_> {
    /// Waits until nothing more is committed, under a hold that lets nothing fire.
    fn settle(&mut self) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            let before = self.ends.tally();
            std::thread::sleep(SETTLING);
            self.catch_up()?;
            if self.ends.tally() == before {
                return Ok(());
            } else if began.elapsed() > PATIENCE {
                return Err(Error::Overrun(self.ends.least()));
            }
        }
    }

    /// Returns as soon as all is saved below each group's tick, and replays meanwhile. It fails if the last column stands
    /// still, or as soon as the recorders would refuse the ending.
    fn drain(&mut self, ticks: &[u64], beside: &mut Timeline) -> Result<(), Error> {
        let lasts = match &self.groups {
            Some(groups) => Vec::from_iter(groups.of_columns().map(|it| ticks[it])),
            None => vec![ticks[0]; self.ends.all().count()],
        };
        let (mut moved, mut asked) = ((u64::MAX, Instant::now()), Instant::now());
        loop {
            if asked.elapsed() > ERA_POLL {
                let eras = ask_eras(&mut self.timeline)?;
                if let Some(zone) = eras.iter().zip(&self.eras).position(|(now, then)| now != then)
                {
                    return Err(Error::Reopened(zone));
                }
                asked = Instant::now();
            }
            self.ends.refresh(&mut self.timeline)?;
            if let Some((_, &last)) = self.ends.all().zip(&lasts).find(|it| it.0.end() > *it.1) {
                return Err(Error::Overrun(last));
            }
            let Some((track, lacking)) = self.ends.furthest_from(&lasts) else { return Ok(()) };
            if lacking < moved.0 {
                moved = (lacking, Instant::now());
            } else if moved.1.elapsed() < PATIENCE {
                std::thread::sleep(POLL);
            } else {
                return Err(Error::Stalled { name: track.column.name.clone(), tick: track.end() });
            }
            if lacking >= LAST_TICKS {
                self.groups.iter_mut().try_for_each(|it| it.follow(beside, &self.ends))?;
                self.ends.follow(beside, &mut self.old, self.ends.least().min(ticks[0]))?;
                self.judge.iter_mut().try_for_each(|it| it.follow(beside, self.old.tick()))?;
            }
        }
    }

    /// Adds the old plan's chapter, which these volumes end in this state.
    fn close(&self, past: &mut Past, rests: &[Volume], state: Vec<u8>) {
        let kept = |column| (self.ends.of(column).logged(), self.ends.of(column).stop());
        let deploy::Cluster { manifest, settings, .. } = self.timeline.cluster;
        past.close((manifest, settings), rests.iter().map(Volume::name).collect(), kept);
        past.take_floor(rests);
        let chapter = past.chapters.last_mut().expect("it has just been added");
        chapter.closing = Some((self.old.tick(), state));
    }

    /// Waits for every stream to come to the tick at which it is held, from which the new model goes on. The past that
    /// it gives is an [outline](deploy::outline). While it works out the state, it has the `remains` read.
    pub(super) fn end_evenly(
        &mut self,
        planned: &Planned,
        ticks: &[u64],
        remains: impl FnOnce(&mut Timeline, &Ends) -> Result<Remains, client::Error> + Send,
    ) -> Result<(Remains, Handover), Error> {
        // This much is done before the streams stand still.
        let (cluster, tick) = (self.timeline.cluster, ticks[0]);
        let firsts = match &self.groups {
            Some(groups) => groups.firsts(ticks),
            None => planned.plan.programs.iter().map(|it| vec![tick; it.buffers.len()]).collect(),
        };
        let mut draft = Draft::new(planned, firsts);
        let first_ticks = self.groups.as_ref().map(|it| it.first_ticks(ticks));
        let mut past = match cluster.past.editions.is_empty() {
            true => Past { editions: cluster.editions()?, ..Past::clone(&cluster.past) }.outline(),
            false => cluster.past.outline(),
        };
        // This finds recorders that answer, and leaves only the last ticks to be searched for the values that inputs hold.
        let mut beside = connect(cluster)?;
        beside.base()?;
        self.old.partial_checkpoint(&mut beside)?;
        self.judge.iter_mut().try_for_each(|it| it.follow(&mut beside, self.old.tick()))?;
        self.drain(ticks, &mut beside)?;

        let Course::Even(carry) = &self.course else { unreachable!("the caller has looked") };
        let carry = || {
            self.ends.follow(&mut beside, &mut self.old, tick)?;
            let closing = self.old.partial_checkpoint(&mut beside)?;
            let (last, of_memories) = match &mut self.groups {
                Some(groups) => {
                    let last = groups.last_state((&mut beside, &self.ends), ticks, &closing)?;
                    (&{ last }, groups.of_memories())
                }
                None => (&closing, Vec::new()),
            };
            let opening = carry.apply_in_groups(last, &of_memories)?;
            let Replay { model, interpreter, .. } = &mut self.new;
            let (old, model) = (&self.old.model, &*model);
            let carried =
                Carried { cluster, ends: &self.ends, old, carry, states: [last, &opening] };
            let begin = || {
                let endings =
                    (!self.keeps_state).then(|| carried.undefined(model, interpreter, false));
                interpreter.restore(&opening);
                endings.transpose()
            };
            let store = || rayon::join(|| closing.to_bytes(old), || opening.to_bytes(model));
            let check = |judge: &mut Judge| {
                let Some(groups) = &self.groups else {
                    return judge.check(&mut beside, (carry, last), &opening, tick);
                };
                judge.compose((&mut beside, tick), |it, _| {
                    Ok(groups.last_state_with_properties(it))
                })?;
                let verdicts = judge.check(&mut beside, (carry, last), &opening, tick);
                judge.forget();
                verdicts
            };
            let ((states, endings), verdicts) =
                side_by_side(|| rayon::join(store, begin), || self.judge.as_mut().map(check));
            endings.and(verdicts.transpose())?;
            Ok::<_, Error>((opening, states))
        };
        let (remains, carried) = side_by_side(|| remains(&mut self.timeline, &self.ends), carry);
        let ((opening, (closing, state)), remains) = (carried?, remains?);
        let state = self.judge.as_ref().and_then(Judge::state_with_properties).unwrap_or(state);

        self.close(&mut past, &remains.rests, closing);
        let time_ms = net::unix_ms();
        let state = match first_ticks.zip(self.groups.as_ref()) {
            Some((ticks, groups)) => {
                FirstState::ByRegionFrom(state, ticks, groups.last_memories(&self.old))
            }
            None => FirstState::Carried(state),
        };
        let model = planned.model.left_out();
        past.editions.push(Edition { from: tick, model, state, time_ms });

        ticks.iter().try_for_each(|&it| draft.take_state_of((&self.new, it), &mut past))?;
        draft.hold(opening.held.iter().copied());
        // A cross-check reads no rests, and compares no commands.
        if !remains.rests.is_empty() {
            let closed = (past.chapters.last(), &remains.rests[..]);
            let commands = LastCommands::new(cluster, &self.timeline.libraries, closed);
            draft.take_commands(planned, commands);
        }
        Ok((remains, draft.finish(past)))
    }

    /// Has the new plan go on from wherever each column is held, as after a restore.
    pub(super) fn end_unevenly(
        &mut self,
        planned: &Planned,
        ahead: Option<Sweep>,
        remains: impl FnOnce(&mut Timeline, &Ends) -> Result<Remains, client::Error>,
    ) -> Result<(Remains, Handover), Error> {
        self.settle()?;
        let remains = remains(&mut self.timeline, &self.ends)?;
        let closing = self.old.checkpoint(&mut self.timeline)?.to_bytes(&self.old.model);
        let mut past = self.timeline.pruned_past()?;
        self.close(&mut past, &remains.rests, closing);
        let scratch = tempfile::tempdir().at(&std::env::temp_dir())?;
        remains.rests.iter().try_for_each(|rest| Shelf::within(scratch.path()).put(rest))?;
        let cluster = self.timeline.cluster.ended(past, scratch.into());
        let ends = Ends::ask(&mut Timeline::new(&cluster))?;
        let ends = ends.passing_wrong_values(self.wrong_value.is_some());
        Ok((remains, Resumption { cluster, ends }.hand_over_with(planned, ahead)?))
    }

    /// The bytes of `past.bin`, for what [`Self::end_evenly`] or [`Self::end_unevenly`] has given.
    pub(super) fn encode(&mut self, past: &Past) -> Result<Vec<u8>, Error> {
        Ok(match self.course {
            Course::Even(_) => past.encode_as_outline(&self.timeline.prunes()?),
            Course::Uneven { .. } => past.encode(),
        })
    }

    /// Replays the regions that have run on, if there are any, so that they need not wait for that.
    pub(super) fn run_ahead(&mut self, tell: Tell) -> Result<Option<Sweep>, Error> {
        if matches!(self.course, Course::Even(_)) || self.spread() < LONG_LEAD {
            return Ok(None);
        }
        let before = Vec::from_iter(self.ends.all().map(Track::end));
        std::thread::sleep(STANDSTILL);
        let mut sweep = Sweep::at(&mut self.timeline, self.ends.least())?;
        loop {
            self.ends.refresh(&mut self.timeline)?;
            let moving = self.ends.all().zip(&before).filter(|(it, end)| it.end() > **end);
            let Some(to) = moving.filter(|it| it.0.stop().is_none()).map(|it| it.0.end()).min()
            else {
                return Ok(None);
            };
            if to < sweep.replay.tick() + NOTICE_TICKS {
                return Ok(Some(sweep));
            }
            tell("replaying", sweep.replay.tick(), to);
            let to = to.min(next_checkpoint(sweep.replay.tick()));
            sweep.run((&mut self.timeline, &self.ends), to, |_, _, _, _| Ok(()))?;
        }
    }
}
