//! Searches the return of a site: every order in which a heal can reach the others, beside openers that stand still.
//!
//! The site has seat 2 of every zone. The other two seats serve throughout, so they must stay in their era.

use super::script_shows;
use super::scripts::{Outcome, asks};
use super::world::{Harm, REPLAYS, ROUND, World, ZONES, recorders};
use crate::message::{Answer, Question};
use crate::tests::rules::Rule::*;
use crate::tests::rules::removing;
use crate::tests::wires::End;
use crate::tests::zone::Message;
use crate::{Address, Cause, Epoch, Reason, Sign};
use rayon::prelude::*;

const SITE: usize = 2;
/// The rounds at which a link may heal: at once, after an opener's patience, and after a start's wait for a peer.
const HEALS: [usize; 3] = [0, 40, 120];
/// So many rounds outlast an opener's patience and its turn.
const STALL: usize = 90;

/// The round from which each kind of traffic passes between the site and the rest.
#[derive(Clone, Copy, Debug)]
struct Heal {
    /// Messages with its peers, by their seat.
    peers: [usize; 2],
    /// Messages with other zones' recorders.
    others: usize,
    cells: usize,
}

const NEVER: Heal = Heal { peers: [usize::MAX; 2], others: usize::MAX, cells: usize::MAX };

impl Heal {
    fn all() -> Vec<Self> {
        let at = |number: usize, place: u32| HEALS[number / HEALS.len().pow(place) % HEALS.len()];
        let heal = |it| Self { peers: [at(it, 0), at(it, 1)], others: at(it, 2), cells: at(it, 3) };
        (0..HEALS.len().pow(4)).map(heal).collect()
    }

    fn passes(&self, message: &Message, round: usize) -> bool {
        let ([from, to], [one, other]) = (message.zones(), message.seats());
        match (one == SITE, other == SITE) {
            (true, true) | (false, false) => true,
            _ if from != to => round >= self.others,
            _ => round >= self.peers[one.min(other)],
        }
    }
}

impl World {
    /// A round in which the recorders that are `stalled` take no step, and their messages wait.
    fn round_of(
        &mut self,
        heal: &Heal,
        round: usize,
        stalled: impl Fn(usize, usize) -> bool,
    ) -> Outcome {
        self.now += ROUND;
        for message in std::mem::take(&mut self.messages) {
            if stalled(message.zones()[1] as usize, message.seats()[1]) {
                self.messages.push(message);
            } else if heal.passes(&message, round) {
                self.deliver(message);
            }
        }
        let arrives = |from, to| round >= heal.cells || ![from, to].contains(&End::Recorder(SITE));
        self.zones.iter_mut().for_each(|zone| zone.refresh(arrives));
        recorders().filter(|it| !stalled(it.0, it.1)).try_for_each(|it| self.step(it.0, it.1))?;
        self.zones.iter_mut().for_each(|zone| zone.refresh(arrives));
        (self.samples, self.rows) = Default::default();
        self.trigger(0, &[], round.is_multiple_of(8))
    }

    /// The site has been written off. It `misses_an_era` if the two others of zone 1 have restarted meanwhile.
    fn without_the_site(misses_an_era: bool) -> Result<Self, Harm> {
        let mut world = Self::with_quick_copies()?;
        (0..260).try_for_each(|round| world.round_of(&NEVER, round, |_, _| false))?;
        if misses_an_era {
            (0..SITE).for_each(|seat| world.boot_recorder(1, seat));
            (0..140).try_for_each(|round| world.round_of(&NEVER, round, |_, _| false))?;
        }
        assert_eq!(world.zones[0].era(0) > world.zones[0].era(SITE), misses_an_era);
        world.may_doubt = false;
        Ok(world)
    }

    /// The site has not been written off yet. It has missed an era, has heard of that in a heal that did not last,
    /// and canvasses.
    fn with_the_site_closed() -> Result<Self, Harm> {
        let mut world = Self::with_quick_copies()?;
        world.zones[1].recorders[0].as_mut().unwrap().doubt();
        (0..40).try_for_each(|round| world.round_of(&NEVER, round, |_, _| false))?;
        world.may_doubt = false;
        let heal = Heal { peers: [0, usize::MAX], ..NEVER };
        (0..30).try_for_each(|round| world.round_of(&heal, round, |_, _| false))?;
        (0..60).try_for_each(|round| world.round_of(&NEVER, round, |_, _| false))?;
        assert!((0..ZONES).all(|zone| world.zones[zone].era(SITE).is_none()));
        Ok(world)
    }

    /// The era of each recorder outside the site, and the highest epoch that the sensor has needed.
    fn majority(&self) -> (Vec<Option<Epoch>>, Option<Epoch>) {
        let eras = recorders().filter(|it| it.1 != SITE).map(|it| self.zones[it.0].era(it.1));
        (eras.collect(), self.controllers[0].as_ref().map(|it| it.writer.epoch()))
    }

    fn all_serve(&self) -> bool {
        let era = self.zones[0].era(0);
        era.is_some() && recorders().all(|(zone, seat)| self.zones[zone].era(seat) == era)
    }

    /// The site's recorders stand still from the round `stalls_at`.
    fn take_back(mut self, heal: Heal, stalls_at: Option<usize>) -> Outcome {
        let before = self.majority();
        let end = stalls_at.map_or(0, |it| it + STALL).max(HEALS[2]);
        for round in 0..end + 200 {
            let is_stalled = stalls_at.is_some_and(|it| (it..it + STALL).contains(&round));
            self.round_of(&heal, round, |_, seat| is_stalled && seat == SITE)?;
            if self.majority() != before {
                return Err(Harm::Stopped);
            } else if round > end + 40 && self.all_serve() {
                return Ok(());
            }
        }
        Err(Harm::Stuck)
    }

    /// Counts the eras in which zone 0 serves, until all recorders have served for a while. The first recorder that
    /// sends a request of this `kind` stands still from `after` rounds later.
    fn eras_beside_a_slow_opener(
        &mut self,
        kind: fn(&Question) -> bool,
        after: usize,
    ) -> Result<usize, Harm> {
        let (heal, mut calm) = (Heal { peers: [0; 2], others: 0, cells: 0 }, 0);
        let (mut eras, mut slow) = (vec![self.zones[0].era(0)], None);
        for round in 0..1_000 {
            let first = self.messages.iter().find(|it| asks(it, kind));
            slow =
                slow.or(first.map(|it| ((it.zones()[0] as usize, it.seats()[0]), round + after)));
            let stalled = slow.filter(|(_, at)| (*at..at + STALL).contains(&round)).map(|it| it.0);
            self.round_of(&heal, round, |zone, seat| stalled == Some((zone, seat)))?;
            let era = (0..ZONES).flat_map(|it| [0, 1].map(|seat| self.zones[it].era(seat))).max();
            eras.extend(era.filter(|it| Some(it) > eras.last()));
            calm = if self.all_serve() && stalled.is_none() { calm + 1 } else { 0 };
            if calm > STALL {
                return Ok(eras.len() - 1);
            }
        }
        Err(Harm::Stuck)
    }
}

/// The first harm in any heal, with a stall from each of these rounds.
fn search(stalls: &[Option<usize>]) -> Outcome {
    let worlds = [
        World::without_the_site(false)?,
        World::without_the_site(true)?,
        World::with_the_site_closed()?,
    ];
    worlds.into_iter().enumerate().try_for_each(|(start, world)| {
        let runs =
            Heal::all().into_iter().flat_map(|heal| stalls.iter().map(move |&it| (heal, it)));
        let runs = Vec::from_iter(runs.map(|it| (it, world.clone())));
        runs.into_par_iter().try_for_each(|((heal, stalls_at), world)| {
            let outcome = world.take_back(heal, stalls_at);
            outcome.inspect_err(|harm| println!("{harm:?}: {heal:?} {stalls_at:?} in {start}"))
        })
    })
}

#[test]
fn no_order_of_a_heal_stops_the_recorders_that_serve() -> Outcome {
    search(&[None, Some(3), Some(43), Some(84)])
}

#[test]
#[ignore = "deep"]
fn no_order_of_a_heal_stops_the_recorders_that_serve_whenever_the_site_stands_still() -> Outcome {
    (0..HEALS[2] + 20)
        .step_by(10)
        .try_for_each(|from| search(&Vec::from_iter((from..from + 10).map(Some))))
}

#[test]
fn rule_13_a_recorder_whose_peers_serve_gives_up_its_canvass() {
    let canvasses = || {
        let mut world = World::with_the_site_closed().unwrap();
        let heal = Heal { peers: [HEALS[2], usize::MAX], others: 0, cells: 0 };
        let mut canvasses = |round| {
            world.round_of(&heal, round, |_, _| false).unwrap();
            world.messages.iter().any(|it| asks(it, |it| matches!(it, Question::Canvass { .. })))
        };
        (0..200).filter(|&round| canvasses(round)).last().unwrap()
    };
    assert!(canvasses() < HEALS[2] + 5 && removing(Some(ServedNeedsNoEra), canvasses) > 190);
}

/// Zone 0's third recorder has had every answer to its canvass while one peer restarted, and only then asks for promises.
fn a_canvass_grows_old() -> Outcome {
    let mut world = World::without_the_site(true)?;
    let heal = Heal { peers: [0, usize::MAX], others: 0, cells: usize::MAX };
    let (partner, mut rounds) = (world.zones[0].recorders[1].take(), 0..);
    let is_promise = |it: &Message| asks(it, |it| matches!(it, Question::Promise { .. }));
    while !world.messages.iter().any(|it| is_promise(it) && it.seats()[0] == SITE) {
        let round = rounds.next().filter(|&it| it < 400).ok_or(Harm::Stuck)?;
        world.round_of(&heal, round, |zone, seat| zone != 0 && seat == SITE)?;
    }
    let late = Vec::from_iter(world.messages.extract_if(.., |it| is_promise(it)));
    world.zones[0].recorders[1] = partner;
    (0..40).try_for_each(|round| world.round_of(&heal, round, |_, seat| seat == SITE))?;
    world.messages.extend(late);
    world.take_back(Heal { peers: [0, HEALS[1]], others: 0, cells: 0 }, None)
}

#[test]
fn rule_13_a_recorder_that_serves_again_by_then_gives_no_promise() {
    script_shows(Harm::Stopped, NeedAtPromise, a_canvass_grows_old);
}

#[test]
fn rule_22_nobody_is_recalled_while_the_partners_serve() {
    let is_written_off = || {
        let mut world = World::without_the_site(false).unwrap();
        let heal = Heal { peers: [0, usize::MAX], others: 0, cells: 0 };
        (0..200).try_for_each(|round| world.round_of(&heal, round, |_, _| false)).unwrap();
        world.zones[0].recorders[0].as_ref().unwrap().written_off().is_some()
    };
    assert!(is_written_off() && !removing(Some(RecallIsNeeded), is_written_off));
}

#[test]
fn an_opener_that_stands_still_at_any_step_rejoins_the_era_that_a_rival_has_opened() {
    let mut world = World::with_quick_copies().unwrap();
    (0..2).for_each(|seat| world.continue_recorder(1, seat));
    for after in 0..14 {
        let is_canvass = |it: &Question| matches!(it, Question::Canvass { .. });
        let eras = world.clone().eras_beside_a_slow_opener(is_canvass, after);
        assert_eq!(eras, Ok(1), "after {after} rounds");
    }
}

/// The recorder that doubts has asked for promises, and dies.
#[test]
fn rule_17_a_doubt_travels_with_the_promise_and_is_the_reason_for_a_rivals_era() {
    let outcome = || {
        let (mut world, replays) = (World::with_quick_copies().unwrap(), REPLAYS.get());
        world.controllers.fill(None);
        world.run(10).unwrap();
        world.zones[2].recorders[2].as_mut().unwrap().doubt();
        while world.zones[0].era(0).is_some() {
            world.run(1).unwrap();
        }
        world.kill_host(2, 2);
        world.heal().unwrap();
        (REPLAYS.get() - replays, world.zones[0].recorders[1].as_ref().unwrap().reason())
    };
    let reason = Some(Reason { by: Address { zone: 2, seat: 2 }, cause: Cause::Doubt(Sign::Peer) });
    assert_eq!([outcome(), removing(Some(DoubtTravels), outcome)], [(1, reason), (0, reason)]);
}

#[test]
fn every_recorder_says_which_zone_had_stopped() {
    let mut world = World::with_quick_copies().unwrap();
    world.cut_power(1);
    world.heal().unwrap();
    for (zone, seat) in recorders() {
        let Reason { by, cause } =
            world.zones[zone].recorders[seat].as_ref().unwrap().reason().unwrap();
        assert_eq!((by.zone, cause), (1, Cause::Stopped));
    }
}

/// None has promised its own era when the others' requests arrive.
#[test]
fn of_three_peers_that_ask_for_promises_at_once_the_highest_goes_on() -> Outcome {
    let mut world = World::with_quick_copies()?;
    world.cut_power(0);
    world.boot_the_stopped();
    let (is_promise, mut held) =
        (|it: &Question| matches!(it, Question::Promise { .. }), Vec::new());
    let mut askers = std::collections::BTreeSet::new();
    while askers.len() < 3 {
        held.extend(world.messages.extract_if(.., |it| asks(it, is_promise)));
        askers.extend(held.iter().map(|it| it.seats()[0]));
        // Each takes the turn to be its own.
        world.messages.iter_mut().for_each(|message| match message {
            Message::Request(it) if matches!(it.question, Question::Canvass { .. }) => {
                it.question = Question::Poll
            }
            _ => {}
        });
        world.run(1)?;
        assert!(world.now.as_secs() < 5, "only {askers:?} ask");
    }
    world.messages = held;
    world.run(20)?;
    if world.all_serve() { Ok(()) } else { Err(Harm::Stuck) }
}

/// The site lacks 1,000 entries of the sensor's log. Returns the most entries in one reply, and the rounds until it has
/// as many. The sensor `goes_on` meanwhile, or not.
fn catch_up(goes_on: bool) -> (usize, usize) {
    let mut world = World::with_quick_copies().unwrap();
    let (sleeper, _) = world.sleeper();
    world.zones[0].recorders[SITE] = None;
    world.sense(1_000, |_| true).unwrap();
    world.zones[0].recorders[SITE] = sleeper;
    world.controllers[0].take_if(|_| !goes_on);
    let (goal, mut most, mut rounds) = (world.committed[0], 0, 0);
    while world.zones[0].disks[SITE].entries(0).len() < goal {
        world.sense(1, |_| true).unwrap();
        for message in &world.messages {
            if let Message::Reply(crate::Reply { answer: Answer::Fetch { suffixes, .. }, .. }) =
                message
            {
                most = most.max(suffixes.iter().map(|it| it.entries.len()).sum());
            }
        }
        rounds += 1;
        assert!(rounds < 200, "it does not catch up");
    }
    (most, rounds)
}

#[test]
fn a_recorder_catches_up_in_small_steps_unless_its_zone_stands_still() {
    let [(running, slowly), (still, soon)] = [true, false].map(catch_up);
    let (unpaced, _) = removing(Some(CatchUpYields), || catch_up(true));
    assert!(
        running < 50 && still > 500 && unpaced > 500,
        "{running}, {still} and {unpaced} entries"
    );
    assert!(soon < slowly / 2, "{soon} and {slowly} rounds");
}
