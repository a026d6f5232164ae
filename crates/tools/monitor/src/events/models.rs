//! The models that a run has had, and its changes.

use super::event::Event;
use super::groups::Grouping;
use super::timeline::{Life, Seen, Timeline};
use deploy::Cluster;
use deploy::events::Fact;
use deploy::past::Edition;
use deploy::safety::Alteration;
use std::collections::{BTreeMap, HashMap, HashSet};

/// The first host follows a change within this time, unless the clock that dated the change was wrong.
const FOLLOWED_MS: u64 = 5_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Models {
    /// Each edition's time, first tick and hash. The first has the time 0.
    editions: Vec<(u64, u64, String)>,
    /// By turn, each plan's hash and edition.
    pub(super) plans: Vec<(u64, usize)>,
    /// By turn, the first tick of each plan that kept the edition, as after a change round a dead pair.
    replans: BTreeMap<usize, u64>,
    /// By turn, for each plan that has ended: the first tick that each input lacks under it.
    pub(super) ends: Vec<HashMap<String, u64>>,
    /// By turn, for each plan whose inputs `--keep` has forgotten: the least and the greatest that those ends may be.
    pub(super) forgotten: HashMap<usize, [u64; 2]>,
    /// By turn, the settings that a plan or one of its starts has altered.
    altered: BTreeMap<usize, Vec<Altered>>,
}

#[derive(Clone, Debug)]
struct Altered {
    tick: u64,
    /// None for the plan's first settings.
    resumed_ms: Option<u64>,
    alteration: Alteration,
}

impl Altered {
    /// `occasion` gives its time and its operator.
    fn events(&self, occasion: &Event, grouping: Grouping) -> Vec<Event> {
        let Self { tick, alteration, .. } = self;
        let event = |subjects: &[String]| {
            let part = Alteration { subjects: subjects.into(), ..alteration.clone() };
            let event = Event::new("setting", occasion.time_ms, format!("{part} at tick {tick}"));
            let (signals, tick, order) = (subjects.into(), Some(*tick), occasion.order);
            Event { signals, tick, order, alteration: Some(part), ..event }.by(&occasion.operator)
        };
        match &alteration.subjects[..] {
            all @ [_, _, ..] if grouping == Grouping::Apart => all.chunks(1).map(event).collect(),
            all => vec![event(all)],
        }
    }
}

/// Tells what hosts saw of ticks that came after a backup, in a run that has gone on from that backup.
pub(super) struct Restores<'a> {
    models: &'a Models,
    /// The plans that a running host went on to, which a change has made.
    followed: HashSet<u64>,
    /// When each plan was first seen to run.
    began: HashMap<u64, u64>,
}

impl Restores<'_> {
    /// For a tick of an input that a host under this plan has heard of. None if nothing tells any more.
    pub fn undo(&self, plan: u64, seen: &Seen, input: &str, tick: u64) -> Option<bool> {
        let Models { plans, ends, forgotten, .. } = self.models;
        let is_restored_later = |it: &(u64, usize)| {
            !self.followed.contains(&it.0) && self.began.get(&it.0).is_some_and(|&at| at > seen.at)
        };
        match plans.iter().position(|it| it.0 == plan) {
            Some(turn) if plans.get(turn + 1).is_some_and(is_restored_later) => {
                let known = ends.get(turn).and_then(|it| it.get(input)).map(|&it| [it; 2]);
                let [least, most] =
                    known.or(forgotten.get(&turn).copied()).unwrap_or([u64::MAX; 2]);
                (!(least..most).contains(&tick)).then_some(tick >= most)
            }
            Some(_) => Some(false),
            // The original had a change while the backup was taken.
            None => Some(plans.iter().any(is_restored_later)),
        }
    }
}

pub(super) fn short(hash: &str) -> String {
    format!("model {}", &hash[..12])
}

impl Models {
    pub fn of(cluster: &Cluster) -> Result<Self, deploy::Error> {
        let edition = |Edition { from, model, time_ms, .. }| (time_ms, from, model.hash());
        let chapters = &cluster.past.chapters;
        let present = (cluster.manifest.run, cluster.edition().0);
        let plans =
            Vec::from_iter(chapters.iter().map(|it| (it.plan, it.edition)).chain([present]));
        let replans = (1..).zip(chapters).filter_map(|(turn, chapter): (usize, _)| {
            Some((turn, chapter.least().filter(|_| plans[turn].1 == chapter.edition)?))
        });
        let replans = BTreeMap::from_iter(replans);
        let editions = Vec::from_iter(cluster.editions()?.into_iter().map(edition));
        let dropped = chapters.iter().enumerate().filter(|it| it.1.is_below(cluster.past.floor()));
        let forgotten = HashMap::from_iter(dropped.map(|(turn, chapter)| {
            let next = editions.get(plans[turn + 1].1).map_or(0, |it| it.1);
            let least = replans.get(&(turn + 1)).copied().unwrap_or(next);
            (turn, [least, chapter.heads.iter().map(|it| it.reach).fold(least, u64::max)])
        }));
        let ends = chapters.iter().map(|chapter| {
            chapter.inputs.iter().map(|it| (it.column.name.clone(), it.ticks.end)).collect()
        });
        let (periods, mut altered) = (cluster.periods(), BTreeMap::<_, Vec<_>>::new());
        for (before, it) in periods.iter().zip(&periods[1..]) {
            let dated =
                |alteration| Altered { tick: it.from, resumed_ms: it.resumed_ms, alteration };
            altered
                .entry(it.turn)
                .or_default()
                .extend(it.alterations_since(before).into_iter().map(dated));
        }
        Ok(Self { editions, replans, plans, ends: ends.collect(), forgotten, altered })
    }

    pub(super) fn restores(&self, timeline: &Timeline) -> Restores<'_> {
        let (mut followed, mut began) = (HashSet::new(), HashMap::new());
        for life in &timeline.lives {
            let mut plans = life.under_plans().filter_map(|it| it.0);
            let first = plans.next();
            followed.extend(plans.filter(|&it| Some(it) != first));
        }
        for seen in &timeline.all {
            if let Fact::Placed { plan, .. } = *seen.fact {
                began.entry(plan).or_insert(seen.at);
            }
        }
        Restores { models: self, followed, began }
    }

    /// The hash of the model with which a host started. An earlier release did not name its plan.
    pub(super) fn at_start(&self, life: &Life) -> Option<&str> {
        let named = life.seen.get(1).and_then(|seen| {
            let Fact::Placed { plan, .. } = seen.fact else { return None };
            self.editions.get(self.plans.iter().find(|it| it.0 == *plan)?.1)
        });
        Some(&named.or(self.editions.iter().rfind(|it| it.0 <= life.seen[0].at))?.2)
    }

    /// A change that kept the edition is dated by the first host that followed it.
    pub(super) fn changes(&self, timeline: &Timeline, grouping: Grouping) -> Vec<Event> {
        let mut followed = BTreeMap::<usize, Seen>::new();
        let mut operators = BTreeMap::new();
        for &seen in &timeline.all {
            match seen.fact {
                Fact::Followed { turn } => _ = followed.entry(*turn).or_insert(seen),
                // Any earlier attempt at the same plan was given up.
                Fact::Intent { turn, plan, operator } => {
                    _ = operators.insert((*turn, *plan), operator)
                }
                _ => {}
            }
        }
        let change = |turn: Option<usize>, time_ms, tick, hash: &str| {
            let operator = turn.and_then(|it| operators.get(&(it, self.plans[it].0)).copied());
            let text = format!("a new plan holds from tick {tick}, with {}", short(hash));
            Event {
                tick: Some(tick),
                model: Some(hash.into()),
                ..Event::new("change", time_ms, text)
            }
            .by(operator.unwrap_or(&None))
        };
        let editions = self.editions.iter().enumerate().filter(|it| it.1.0 > 0);
        let editions = editions.map(|(edition, &(time_ms, tick, ref hash))| {
            let turn = self.plans.iter().position(|it| it.1 == edition);
            let first = turn.and_then(|it| followed.get(&it));
            let (event, distant) = (
                change(turn, time_ms, tick, hash),
                first.filter(|it| it.at.abs_diff(time_ms) > FOLLOWED_MS),
            );
            (turn, Event { order: distant.map_or(event.order, |it| it.order), ..event })
        });
        let replans = self.replans.iter().filter_map(|(turn, &tick)| {
            let (first, hash) = (followed.get(turn)?, &self.editions.get(self.plans[*turn].1)?.2);
            Some((
                Some(*turn),
                first.placed(change(Some(*turn), first.observation.time_ms, tick, hash)),
            ))
        });
        let (turns, mut all): (Vec<_>, Vec<_>) = editions.chain(replans).unzip();
        for (&turn, altered) in &self.altered {
            let change = turns.iter().position(|&it| it == Some(turn)).map(|it| all[it].clone());
            for it in altered {
                let dated = |time_ms| Event {
                    order: timeline.order_of(time_ms),
                    ..Event::new("", time_ms, String::new())
                };
                // A restore is dated by the first host that ran it.
                let restore = || {
                    let runs = |it: &&Seen| matches!(*it.fact, Fact::Placed { plan, .. } if plan == self.plans[turn].0);
                    Some(timeline.all.iter().find(runs)?.event("", String::new()))
                };
                let occasion = it.resumed_ms.map(dated).or(change.clone()).or_else(restore);
                all.extend(occasion.iter().flat_map(|occasion| it.events(occasion, grouping)));
            }
        }
        all
    }
}
