//! A new model or plan that takes over at one tick in each region, with the state that is carried.
//!
//! If a stream stands still, no one tick can be reached. A new plan of the same model then takes over
//! wherever each column has ended.

mod attempt;
mod closing;
mod crosscheck;
mod crosschecker;
mod endings;
mod groups;
mod head_start;
mod hosts;
mod ledgers;
mod pacing;
pub(crate) mod partition;
pub(crate) mod present;
mod properties;
mod questions;
mod standstill;
mod used_ticks;

pub use crosschecker::Crosschecker;
pub use head_start::HeadStart;
pub use pacing::Outlook;

use crate::ends::{Ends, next_checkpoint};
use crate::{Error, Tell, WrongValue, ties};
use carry::{Carry, Migration};
use client::replay::Replay;
use client::timeline::Timeline;
use deploy::{Cluster, FieldSettings, ModelText, names};
use flatten::Begins;
use present::Present;
use properties::Judge;
use provision::{NextPlan, Planned, Recipe};
use questions::Order;
use quorum::Epoch;
use reference::Verdict;
use standstill::{await_movement, find_idle};
use std::collections::BTreeMap;
use std::time::Duration;

/// How far beyond what is saved the controllers are told to end. They run on meanwhile.
pub(crate) const NOTICE_TICKS: u64 = 75;
/// How long a column may stand still before the change is given up.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same for a change that can go on without it.
const STANDSTILL: Duration = Duration::from_secs(2);

pub struct Change<'a> {
    timeline: Timeline<'a>,
    /// By zone. All that it reads is of one history as long as these last.
    eras: Vec<Epoch>,
    /// The old model, run as far as every column is committed.
    old: Replay,
    new: Replay,
    ends: Ends,
    /// The inputs without which the old plan ends, each with its own end.
    idle: BTreeMap<usize, u64>,
    /// The region of each stream. It is for the pace, which only `change` itself sets.
    regions: Vec<u32>,
    /// The sets of columns that only the new plan makes share a tick. These too are known only to `change` itself.
    ties: Vec<Vec<String>>,
    /// If regions are to change at different ticks.
    groups: Option<groups::Groups>,
    migration: Migration,
    /// For the properties of a new model, or of a state that rows alter.
    judge: Option<Judge>,
    /// The properties that were not evaluated on the present state, and the assumptions that are broken now.
    pub verdicts: Vec<Verdict>,
    pub course: Course,
    /// The new model's streams that would soon have no value if it took over now, and for which that is no refusal.
    pub undefined: Vec<String>,
    /// Whether the model and its state stay as they are, so that the course may be uneven.
    pub keeps_state: bool,
    /// The first since the last checkpoint. The new plan goes on from the reference's state.
    pub wrong_value: Option<WrongValue>,
    pub head_start: Option<HeadStart>,
}

pub enum Course {
    /// The streams of each region come to one tick, at which this is carried over.
    Even(Box<Carry>),
    /// This column stands still at this tick.
    Uneven { name: String, tick: u64 },
}

fn keeps_state(cluster: &Cluster, text: &ModelText, migration: &Migration) -> Result<bool, Error> {
    Ok(migration.is_empty() && text.is_same(&cluster.model()?))
}

fn is_gone(error: &Error) -> bool {
    matches!(error, Error::Client(client::Error::Pruned { .. } | client::Error::Dropped { .. }))
}

/// Does `work`, which begins at the last checkpoint, again whenever the floor has overtaken it.
fn outrun_floor<T>(
    timeline: &mut Timeline,
    mut work: impl FnMut(&mut Timeline) -> Result<T, Error>,
) -> Result<T, Error> {
    loop {
        let floor = timeline.ask_floor()?;
        match work(timeline) {
            Err(error) if is_gone(&error) && timeline.ask_floor()? > floor => {}
            outcome => return outcome,
        }
    }
}

fn ask_eras(timeline: &mut Timeline) -> Result<Vec<Epoch>, Error> {
    by_zone(timeline.archive.standings()?.into_iter().map(|it| it.era))
}

fn by_zone(eras: impl Iterator<Item = Option<Epoch>>) -> Result<Vec<Epoch>, Error> {
    eras.enumerate().map(|(zone, era)| era.ok_or(Error::Reopened(zone))).collect()
}

/// Replays the present model from its last checkpoint, as far as every column is committed.
fn read(
    timeline: &mut Timeline,
    may_differ: bool,
    idle: &BTreeMap<usize, u64>,
    tell: Tell,
) -> Result<(Vec<Epoch>, Ends, Replay), Error> {
    timeline.release_base();
    let (cluster, eras) = (timeline.cluster, ask_eras(timeline)?);
    let ends = Ends::ask(timeline)?.passing_wrong_values(may_differ).without(idle.clone());
    let mut old = Replay::at(timeline, &cluster.editions()?, cluster.edition().0, ends.least())?;
    while old.tick() < ends.least() {
        tell("replaying", old.tick(), ends.least());
        let to = ends.least().min(next_checkpoint(old.tick()));
        ends.follow(timeline, &mut old, to)?;
    }
    Ok((eras, ends, old))
}

/// Has `ends` note a wrong value in a region that is far ahead, so that `change` can tell of it before it begins.
fn search_ahead(timeline: &mut Timeline, ends: &Ends, tell: Tell) -> Result<(), Error> {
    let (cluster, least, most) = (timeline.cluster, ends.least(), ends.most());
    if most - least <= NOTICE_TICKS {
        return Ok(());
    }
    let mut replay = Replay::at(timeline, &cluster.editions()?, cluster.edition().0, least)?;
    while replay.tick() < most && ends.wrong_value().is_none() {
        tell("replaying", replay.tick(), most);
        let to = most.min(next_checkpoint(replay.tick()));
        ends.look_ahead(timeline, &mut replay, to)?;
    }
    Ok(())
}

fn catch_up(timeline: &mut Timeline, ends: &mut Ends, old: &mut Replay) -> Result<(), Error> {
    ends.refresh(timeline)?;
    ends.follow(timeline, old, ends.least())
}

impl<'a> Change<'a> {
    /// Works out the present state, and what becomes of it. It changes nothing.
    pub fn new(
        cluster: &'a Cluster,
        (text, model): (&ModelText, lustre::Model),
        migration: &Migration,
        tell: Tell,
    ) -> Result<Self, Error> {
        let mut timeline = Timeline::new(cluster);
        let keeps_state = keeps_state(cluster, text, migration)?;
        let idle =
            if keeps_state { BTreeMap::new() } else { find_idle(&mut timeline, STANDSTILL)? };
        let mut judge = if keeps_state { None } else { Judge::new(&model)? };
        let (eras, ends, old, now) = outrun_floor(&mut timeline, |timeline| {
            let (eras, ends, mut old) = read(timeline, true, &idle, tell)?;
            search_ahead(timeline, &ends, tell)?;
            judge.iter_mut().for_each(Judge::forget);
            judge.iter_mut().try_for_each(|it| it.follow(timeline, old.tick()))?;
            match Present::read((timeline, &ends), &mut old, &model).map_err(Error::from) {
                Err(error) if is_gone(&error) => Err(error),
                now => Ok((eras, ends, old, now)),
            }
        })?;
        // It goes on over wrong values only if it can tell of one beforehand.
        let wrong_value = ends.wrong_value().cloned();
        let mut ends = ends.passing_wrong_values(wrong_value.is_some());
        let movement = keeps_state.then(|| await_movement(&mut timeline, &mut ends, STANDSTILL));
        let (mut new, mut undefined) = (Replay::new(model, None, 0, None)?, Vec::new());
        let mut verdicts = Vec::new();
        let course = match movement.transpose() {
            Err(Error::Stalled { name, tick }) => Course::Uneven { name, tick },
            outcome => {
                let now = outcome.and(now)?;
                // The new model may need state that an idle input has left unknown.
                let is_known = old.interpreter.is_known()
                    && !now.state.memories.contains(&Err(reference::Undefined::Unknown));
                let blamed = idle.first_key_value().filter(|_| !is_known);
                let carry = match (now.carry([&old.model, &new.model], migration), blamed) {
                    (Err(carry::Refusal::Obstacles(_)), Some((&input, &tick))) => {
                        let name = cluster.manifest.inputs[input].column.name.clone();
                        return Err(Error::Stalled { name, tick });
                    }
                    (carry, _) => carry?,
                };
                let state = carry.apply_in_groups(&now.state, &now.groups())?;
                if let Some(judge) = &mut judge {
                    if now.is_apart() {
                        judge.compose((&mut timeline, old.tick()), |replay, timeline| {
                            now.with_properties((timeline, &ends), replay)
                        })?;
                    }
                    verdicts =
                        judge.check(&mut timeline, (&carry, &now.state), &state, old.tick())?;
                    judge.check_far_ahead(cluster, (&carry, &now.state), &state)?;
                    now.is_apart().then(|| judge.forget());
                }
                let states = [&now.state, &state];
                let carried = endings::Carried {
                    cluster,
                    ends: &ends,
                    old: &old.model,
                    carry: &carry,
                    states,
                };
                undefined = carried.undefined(&new.model, &mut new.interpreter, keeps_state)?;
                Course::Even(carry.into())
            }
        };
        let regions = cluster.plan_info()?.streams.iter().map(|it| it.region).collect();
        Ok(Self {
            timeline,
            eras,
            old,
            new,
            ends,
            idle,
            regions,
            ties: Vec::new(),
            groups: None,
            migration: migration.clone(),
            judge,
            verdicts,
            course,
            undefined,
            keeps_state,
            wrong_value,
            head_start: None,
        })
    }

    /// The tick of the state that was last carried, and the new model as Lustre that starts in that state. There is
    /// none unless the new model has properties, and another text or state than the old model.
    pub fn prover_text(&self) -> Option<(u64, Result<String, lustre::Error>)> {
        self.judge.as_ref().and_then(Judge::prover_text)
    }

    /// How each memory begins, for the new plan's graph.
    pub fn begins(&self) -> Vec<Begins> {
        match &self.course {
            Course::Even(carry) => carry.begins(),
            Course::Uneven { .. } => self.ends.begins(self.timeline.cluster, &self.old.model),
        }
    }

    /// Ends the [parts](FieldSettings::apart) of scans, so that the change levels them. An uneven course cannot.
    pub fn join_parts(&self, planned: &Planned, field: &mut FieldSettings) {
        let Cluster { manifest, settings, .. } = self.timeline.cluster;
        match self.course {
            Course::Even(_) => field.apart.clear(),
            Course::Uneven { .. } => {
                ties::parts::inherit((manifest, &settings.field), ties::inputs_of(planned), field);
            }
        }
    }

    /// Has the columns change at one tick that will take their ticks together under these settings. An uneven course
    /// cannot, so it is refused if they are far apart.
    pub fn tie(&mut self, planned: &Planned, field: &FieldSettings) -> Result<(), Error> {
        let (old, new) = (self.timeline.cluster, (planned, field));
        match &self.course {
            Course::Even(carry) => self.ties = ties::added(old, new, carry.inputs()),
            Course::Uneven { .. } => ties::check_ends(ties::added(old, new, []), &self.ends)?,
        }
        Ok(())
    }

    /// The streams that have stopped.
    pub fn stopped(&self) -> impl Iterator<Item = &trace::Column> {
        self.ends.streams.iter().filter(|it| it.stop().is_some()).map(|it| &it.column)
    }

    /// How many ticks the furthest column is ahead of the last.
    fn spread(&self) -> u64 {
        self.ends.most() - self.ends.least()
    }

    /// Returns the new plan's first tick. The old plan goes on after an error, unless that says otherwise.
    /// `rows` are those of the placement file, if there is one.
    pub fn make(
        &mut self,
        (planned, rows): (&Planned, &[trace::PlacementRow]),
        mut next: NextPlan,
        tell: Tell,
    ) -> Result<u64, Error> {
        self.tie(planned, &next.field)?;
        let order = self.order(Recipe::new(planned, rows, &next));
        if let Course::Even(_) = self.course {
            let mut earlier = self.timeline.pruned_past()?;
            earlier.take_base(self.timeline.archive.base());
            next.add_client_file(names::EARLIER, &earlier.encode_as_earlier());
        }
        attempt::make(self, (planned, &next), order, tell)
    }

    fn order(&self, recipe: Recipe) -> Order {
        let standstill = match &self.course {
            Course::Even(_) => None,
            Course::Uneven { name, tick } => Some((name.clone(), *tick)),
        };
        let (migration, idle) = (self.migration.clone(), self.idle.clone());
        Order { recipe, migration, begins: self.begins(), idle, standstill }
    }

    /// Replays to the present, and afresh if a new era may have another history, or the floor has overtaken it.
    fn keep_up(&mut self, tell: Tell) -> Result<(), Error> {
        let Self { timeline, eras, ends, idle, old, wrong_value, judge, .. } = self;
        outrun_floor(timeline, |timeline| {
            if ask_eras(timeline)? != *eras || timeline.floor() > old.tick() {
                (*eras, *ends, *old) = read(timeline, wrong_value.is_some(), idle, tell)?;
                judge.iter_mut().for_each(Judge::forget);
            }
            // The first pass may take long, and the second then replays what was saved meanwhile.
            (0..2).try_for_each(|_| {
                catch_up(timeline, ends, old)?;
                judge.iter_mut().try_for_each(|it| it.follow(timeline, old.tick()))
            })
        })
    }

    fn catch_up(&mut self) -> Result<(), Error> {
        catch_up(&mut self.timeline, &mut self.ends, &mut self.old)?;
        self.groups.iter_mut().try_for_each(|it| it.follow(&mut self.timeline, &self.ends))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_with_no_era_does_not_take_the_next_zones_era() {
        let eras = [Some(Epoch::default()), None, Some(Epoch::default())];
        assert!(matches!(by_zone(eras.into_iter()), Err(Error::Reopened(1))));
    }
}
