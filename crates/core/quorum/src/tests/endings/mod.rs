//! A search of how a plan ends, on the real state machines.
//!
//! It tries every run with up to so many [upsets](Upset), each in any round in which an era is being
//! opened. Runs with more are drawn at random.

mod world;

use super::rules::{Rule, Rule::*, removing};
use rand::prelude::*;
use world::{Harm, LONG, Outcome, Upset, World};

/// How many zones there are, and whether they are linked.
type Zones = (usize, bool);

const ONE: Zones = (1, true);
const LINKED: Zones = (2, true);
const APART: Zones = (2, false);

fn changing((count, are_linked): Zones) -> World {
    let mut world = World::held(count, are_linked);
    world.propose((0, 1));
    world
}

/// How many runs went on, and how many ended.
type Tally = [usize; 2];
type Failure = (Harm, Vec<(u32, Upset)>);

fn search(mut world: World, upsets: usize, tally: &mut Tally) -> Result<(), Failure> {
    let plain = |outcome: Outcome| outcome.map_err(|harm| (harm, Vec::new()));
    let horizon = world.round + 2 * LONG;
    while upsets > 0 && world.round < horizon && !world.is_at_rest() {
        for upset in world.upsets().into_iter().filter(|_| world.is_busy()) {
            let mut other = world.clone();
            let outcome = plain(other.upset(upset)).and_then(|()| search(other, upsets - 1, tally));
            outcome
                .map_err(|(harm, later)| (harm, [vec![(world.round, upset)], later].concat()))?;
        }
        plain(world.step())?;
    }
    plain(rest(&mut world))?;
    tally[usize::from(world.ending.is_some())] += 1;
    Ok(())
}

/// A hold outlasts a short upset.
fn rest(world: &mut World) -> Outcome {
    for _ in 0..LONG / 2 {
        if !world.is_at_rest() {
            world.step()?;
        }
    }
    world.finish()
}

fn draw(world: &World, runs: u64, tally: &mut Tally) -> Result<(), Failure> {
    (0..runs).try_for_each(|seed| {
        let (mut world, mut rng, mut upsets) =
            (world.clone(), SmallRng::seed_from_u64(seed), Vec::new());
        let rate = *[0.1, 0.3, 0.6].choose(&mut rng).unwrap();
        let run = (0..4 * LONG).try_for_each(|_| {
            while upsets.len() < 8 && rng.random_bool(if world.is_busy() { rate } else { 0.02 }) {
                upsets.push((world.round, *world.upsets().choose(&mut rng).unwrap()));
                world.upset(upsets[upsets.len() - 1].1)?;
            }
            world.step()
        });
        run.and_then(|()| rest(&mut world)).map_err(|harm| (harm, upsets))?;
        tally[usize::from(world.ending.is_some())] += 1;
        Ok(())
    })
}

/// The proposer stands still from any round on, the hold lapses, and the messages of that round are late by any time.
fn stall(world: &World) -> Result<(), Failure> {
    let runs = (0..LONG).flat_map(|rounds| (1..LONG).map(move |delay| (rounds, delay)));
    runs.into_iter().try_for_each(|(rounds, delay)| {
        let mut world = world.clone();
        world.run(rounds).map_err(|harm| (harm, Vec::new()))?;
        let late = world.upsets().into_iter().filter_map(|it| match it {
            Upset::Delay(message, LONG) => Some(Upset::Delay(message, delay)),
            _ => None,
        });
        let upsets = late.chain([Upset::Pause((0, 1)), Upset::Lapse(0)]);
        let upsets = Vec::from_iter(upsets.map(|it| (world.round, it)));
        let run = upsets.iter().try_for_each(|it| world.upset(it.1));
        run.and_then(|()| rest(&mut world)).map_err(|harm| (harm, upsets))
    })
}

#[track_caller]
fn holds(world: World, upsets: usize, runs: u64) -> Tally {
    let mut tally = Tally::default();
    stall(&world).unwrap();
    draw(&world, runs, &mut tally).and_then(|()| search(world, upsets, &mut tally)).unwrap();
    println!("{} runs went on, and {} ended", tally[0], tally[1]);
    tally
}

#[track_caller]
fn shows(harm: Harm, rule: Rule, zones: Zones) {
    let (world, tally) = (changing(zones), &mut Tally::default());
    let found = removing(Some(rule), || {
        stall(&world)
            .and_then(|()| draw(&world, 25_000, tally))
            .and_then(|()| search(world, 2, tally))
    });
    let (found, upsets) = found.expect_err("the rule is not needed here");
    println!("without {rule:?}: {upsets:?}");
    assert_eq!(found, harm);
}

#[test]
fn a_plan_ends_in_every_zone_at_its_tick_or_goes_on_in_all() {
    for zones in [ONE, LINKED, APART] {
        assert!(holds(changing(zones), 1, 1_000).iter().all(|&runs| runs > 100));
    }
}

#[test]
#[ignore = "takes minutes"]
fn a_plan_ends_in_every_zone_or_in_none_after_any_two_upsets() {
    std::thread::scope(|scope| {
        for zones in [ONE, LINKED, APART] {
            scope.spawn(move || holds(changing(zones), 2, 100_000));
        }
    });
}

#[test]
fn a_plan_ends_with_one_recorder_of_each_zone_down() {
    let mut world = World::held(2, true);
    (0..2).for_each(|zone| world.upset(Upset::Down((zone, 2 * zone), u32::MAX / 2)).unwrap());
    world.propose((0, 1));
    world.run(10).unwrap();
    assert!(world.ending.is_some());
}

#[test]
fn a_zone_that_is_put_back_from_before_the_end_does_not_go_on() {
    let mut world = changing(LINKED);
    world.run(LONG).and_then(|()| world.restore(1)).and_then(|()| world.finish()).unwrap();
}

#[test]
fn rule_18_no_log_has_the_tick() {
    shows(Harm::Overrun, EndingTick, ONE);
}

#[test]
fn rule_18_every_zone_is_in_the_era_in_which_it_was_read() {
    let ends = || {
        let mut world = World::held(2, false);
        world.restore(1).unwrap();
        world.propose((0, 1));
        world.run(LONG).unwrap();
        world.ending.is_some()
    };
    assert_eq!((ends(), removing(Some(EndingEra), ends)), (false, true));
}

#[test]
fn rule_18_the_last_era_spans_zones_that_are_not_linked() {
    shows(Harm::Overrun, EndingSpansAll, APART);
}

#[test]
fn rule_18_only_a_recorder_that_stands_by_its_report_accepts() {
    shows(Harm::Overrun, AcceptPromised, ONE);
}

#[test]
fn rule_18_two_recorders_of_every_zone_accept() {
    shows(Harm::Overrun, AllAccepted, APART);
}

#[test]
fn rule_18_a_later_opener_sees_an_accepted_ending_through() {
    shows(Harm::Overrun, AdoptEnding, ONE);
}

#[test]
fn rule_18_an_accepted_ending_is_void_once_a_later_era_has_been_marked() {
    shows(Harm::Overrun, VoidEnding, ONE);
}
