//! The second machine's side of a [cross-check](super::crosscheck). It takes only the user's words from `change`,
//! and reads the logs itself.

use super::closing::Remains;
use super::present::Present;
use super::properties::Judge;
use super::questions::{Digests, Ended, Finding, Order, Question, digest_of_past};
use super::{Change, Course, ask_eras, catch_up, keeps_state, outrun_floor, read};
use crate::ends::Ends;
use crate::sweep::Sweep;
use client::replay::Replay;
use client::timeline::Timeline;
use deploy::Cluster;
use deploy::change::crosscheck::{digest, machine};
use flatten::Begins;
use provision::{Blueprint, Planned};
use quorum::Epoch;

type Failure = Box<dyn std::error::Error + Send + Sync>;

pub struct Crosschecker<'a> {
    cluster: &'a Cluster,
    /// What it has replayed before it had an order.
    replayed: Option<Replayed>,
    work: Option<Work<'a>>,
}

type Replayed = (Vec<Epoch>, Ends, Replay);

struct Work<'a> {
    /// The digest of the order that it has followed.
    order: u128,
    change: Change<'a>,
    planned: Planned,
    blueprint: Blueprint,
    hash: u128,
    ahead: Option<Sweep>,
}

fn silent(_: &str, _: u64, _: u64) {}

/// Planning must not take the processor from a host's controllers. But `change` has just planned on its own
/// machine at the normal priority, so to yield there would spare nothing, and a busy machine would starve it.
fn at_planning_priority<T: Send>(
    asker: &Option<String>,
    work: impl FnOnce() -> Result<T, Failure> + Send,
) -> Result<T, Failure> {
    if asker.is_some() && *asker == machine() {
        return work();
    }
    node::idle::run(|| rayon::ThreadPoolBuilder::new().build()?.install(work))?
}

impl<'a> Crosschecker<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, replayed: None, work: None }
    }

    pub fn answer(&mut self, question: &[u8]) -> Vec<u8> {
        let finding = self.find(question).map_err(|it| it.to_string());
        postcard::to_stdvec(&finding).expect("a vector has room")
    }

    fn find(&mut self, question: &[u8]) -> Result<Finding, Failure> {
        let question = postcard::from_bytes(question)?;
        let cluster = self.cluster;
        match &question {
            Question::Replay(asker) => {
                let replay =
                    |timeline: &mut Timeline| read(timeline, true, &Default::default(), &silent);
                let replay = || Ok(outrun_floor(&mut Timeline::new(cluster), replay)?);
                self.replayed = Some(at_planning_priority(asker, replay)?);
                return Ok(Finding::Ready);
            }
            Question::Prepare { order, run, asker } => {
                let replayed = self.replayed.take();
                let mut work = match self.work.take().filter(|it| it.order == digest(order)) {
                    Some(work) => work,
                    None => at_planning_priority(asker, || Work::new(cluster, order, replayed))?,
                };
                work.change.timeline = Timeline::new(cluster);
                let work = self.work.insert(work);
                let Some(run) = *run else { return Ok(Finding::Ready) };
                work.blueprint.set_run(run);
                work.hash = work.blueprint.hash(&work.planned.model);
            }
            _ => {}
        }
        let Work { change, planned, blueprint, hash, ahead, .. } =
            self.work.as_mut().ok_or("it has been restarted")?;
        let handover = match question {
            Question::Replay(_) | Question::Prepare { .. } | Question::KeepUp(_) => {
                change.keep_up(&silent)?;
                if let Question::KeepUp(groups) = question {
                    change.form_groups(planned, groups.as_ref())?;
                    *ahead = change.run_ahead(&silent)?;
                }
                return Ok(Finding::Plan(*hash));
            }
            Question::End(Some(ticks)) => {
                change.end_evenly(planned, &ticks, |_, _| Ok(Remains::default()))?.1
            }
            Question::End(None) => {
                change.end_unevenly(planned, ahead.take(), Remains::without_ledgers)?.1
            }
        };
        let openings =
            blueprint.shares.iter().map(|it| (it.host, handover.opening.for_share(it).digest()));
        let digests =
            Digests { past: digest_of_past(&handover.past), openings: openings.collect() };
        Ok(Finding::Ended(Ended { eras: change.eras.clone(), tally: change.ends.tally(), digests }))
    }
}

impl<'a> Work<'a> {
    fn new(
        cluster: &'a Cluster,
        order: &Order,
        mut replayed: Option<Replayed>,
    ) -> Result<Self, Failure> {
        let (mut timeline, idle) = (Timeline::new(cluster), order.idle.clone());
        let new = Replay::new(order.recipe.model.load()?, None, 0, None)?;
        let (eras, ends, old, course) = outrun_floor(&mut timeline, |timeline| {
            let (eras, ends, mut old) = match replayed.take().filter(|_| idle.is_empty()) {
                // It must not look at an earlier state than `change` has.
                Some((eras, mut ends, mut old))
                    if ask_eras(timeline)? == eras && timeline.floor() <= old.tick() =>
                {
                    catch_up(timeline, &mut ends, &mut old).map(|()| (eras, ends, old))?
                }
                _ => read(timeline, true, &idle, &silent)?,
            };
            let course = match order.standstill.clone() {
                Some((name, tick)) => Course::Uneven { name, tick },
                None => {
                    let now = Present::read((timeline, &ends), &mut old, &new.model)?;
                    Course::Even(now.carry([&old.model, &new.model], &order.migration)?.into())
                }
            };
            Ok((eras, ends, old, course))
        })?;
        let is_same = keeps_state(cluster, &order.recipe.model, &order.migration)?;
        let judge = if is_same { None } else { Judge::new(&new.model)? };
        let mut change = Change {
            timeline,
            eras,
            old,
            new,
            wrong_value: ends.wrong_value().cloned(),
            ends,
            idle,
            regions: Vec::new(),
            ties: Vec::new(),
            groups: None,
            migration: order.migration.clone(),
            // The properties' memories are part of the state that both machines work out.
            judge: judge.filter(Judge::has_property_state),
            verdicts: Vec::new(),
            course,
            undefined: Vec::new(),
            keeps_state: is_same,
            head_start: None,
        };
        // `change` may have looked before the old model's first tick, when no `->` was known to have started.
        let mut begins = change.begins();
        for (own, given) in begins.iter_mut().zip(&order.begins) {
            if (*own, *given) == (Begins::Running, Begins::Carried) {
                *own = *given;
            }
        }
        let (planned, blueprint) = order.recipe.follow(&begins)?;
        change.keep_up(&silent)?;
        Ok(Self { order: digest(order), hash: 0, change, planned, blueprint, ahead: None })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn planning_is_left_to_idle_threads_only_for_a_change_from_another_machine() {
        let thread = || std::thread::current().id();
        let planner = |asker| at_planning_priority(&asker, || Ok(thread())).unwrap();
        assert_eq!(planner(machine()), thread());
        assert_ne!(planner(Some("another".into())), thread());
    }
}
