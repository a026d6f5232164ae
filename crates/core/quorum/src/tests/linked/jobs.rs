//! Audits and replays that another thread does, and that take any time.

use super::scripts::{Outcome, asks};
use super::storm::{Faults::*, Storm};
use super::world::{REPLAYS, World, ZONES, recorders};
use crate::message::{Answer, Question};
use crate::tests::zone::Message;
use rayon::prelude::*;
use std::collections::BTreeSet;

fn with_jobs_of(rounds: &'static [u32]) -> World {
    let mut world = World::new();
    world.job_rounds = rounds;
    world
}

fn storms(seeds: std::ops::Range<u64>) {
    for faults in [Sound, Strangers, OutagesAndStrangers, Sleepers, Wild, WriterImagesAndDisks] {
        seeds.clone().into_par_iter().for_each(|seed| {
            let outcome = Storm::run_in(with_jobs_of(&[1, 1, 2, 5, 35]), seed, faults);
            outcome.unwrap_or_else(|harm| panic!("{faults:?} seed {seed}: {harm:?}"));
        });
    }
}

#[test]
fn linked_zones_keep_their_promises_however_long_a_job_takes() {
    storms(0..50);
}

#[test]
#[ignore = "deep"]
fn linked_zones_keep_their_promises_however_long_a_job_takes_in_2_000_storms_of_each_kind() {
    storms(50..2_050);
}

impl World {
    fn in_doubt(job_rounds: &'static [u32]) -> Self {
        let mut world = with_jobs_of(job_rounds);
        world.heal().unwrap();
        world.zones[1].recorders[1].as_mut().unwrap().doubt();
        world
    }

    /// Shows `look` each message until all recorders that live serve.
    fn reopen(&mut self, mut look: impl FnMut(&Message)) -> Outcome {
        for _ in 0..2_000 {
            self.run(1)?;
            self.messages.iter().for_each(&mut look);
            let zones = &self.zones;
            if recorders().all(|(zone, seat)| {
                zones[zone].dead == Some(seat) || zones[zone].era(seat).is_some()
            }) {
                return Ok(());
            }
        }
        panic!("no era opens");
    }
}

#[test]
fn nobody_takes_the_place_of_an_opener_whose_every_job_takes_five_seconds() -> Outcome {
    let (mut world, mut eras) = (World::in_doubt(&[200]), BTreeSet::new());
    world.reopen(|message| {
        if let Message::Request(request) = message
            && let Question::Promise { era, .. } = request.question
        {
            eras.insert(era);
        }
    })?;
    assert_eq!(Vec::from_iter(eras.into_iter().map(Some)), [world.zones[0].era(0)]);
    Ok(())
}

/// The first opener dies once every zone has run its logs.
#[test]
fn a_rival_goes_on_with_the_replays_that_another_opener_has_begun() -> Outcome {
    let (mut world, replays) = (World::in_doubt(&[1]), REPLAYS.get());
    let brings_parcels = |it: &Question| matches!(it, Question::Examine { inquiry, .. } if inquiry.replay.as_ref().is_some_and(|it| !it.parcels.is_empty()));
    while !world.messages.iter().any(|it| asks(it, brings_parcels)) {
        world.run(1)?;
    }
    world.kill_host(1, 1);
    world.run(4)?;
    world.messages.clear();
    let mut findings = Vec::new();
    world.reopen(|message| {
        if let Message::Reply(reply) = message
            && let Answer::Evidence { evidence, .. } = &reply.answer
        {
            findings.extend(evidence.replays.values().map(|it| it.finding.clone()));
        }
    })?;
    assert_eq!(REPLAYS.get(), replays + 2);
    assert_eq!(findings, vec![Some(crate::Finding::Confirmed); ZONES]);
    Ok(())
}

#[test]
fn a_report_that_comes_late_restarts_no_replay() -> Outcome {
    let (mut world, mut names) = (World::in_doubt(&[1]), BTreeSet::new());
    let mut note = |message: &Message| {
        if let Message::Request(request) = message
            && let Question::Examine { inquiry, .. } = &request.question
        {
            names.extend(inquiry.replay.as_ref().map(|it| it.name));
        }
        names.len()
    };
    let is_late = |it: &Message| matches!(it, Message::Reply(it) if matches!(it.answer, Answer::Report(_)) && (it.route.to.zone, it.route.to.seat) == (0, 2));
    let has_begun = (0..200).any(|_| {
        world.run(1).unwrap();
        world.messages.retain(|it| !is_late(it));
        world.messages.iter().any(|it| note(it) > 0)
    });
    world.reopen(|it| _ = note(it))?;
    assert!(has_begun && names.len() == 1, "{names:?}");
    Ok(())
}
