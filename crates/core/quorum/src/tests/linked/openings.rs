//! Searches the opening of an era: every schedule that departs from the steady one in a few places.
//!
//! All orders of an opening's messages are too many. But most faults of such protocols need only one
//! or two messages to go astray, so those schedules are tried in full (delay-bounded scheduling).

use super::world::{CONTROLLERS, Harm, World, ZONES, recorders};
use crate::MemoryStore;
use crate::message::{Answer, Question};
use crate::tests::zone::Message;

/// A late message waits for so many rounds, which outlasts an opener's patience.
const LATE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    Lost,
    /// It arrives, and once more much later.
    Repeated,
    Late,
    /// Its receiver starts again just after it has arrived.
    Restart,
}

/// A stopped run, and whether it must be refused.
#[derive(Clone, Copy, Debug)]
enum Start {
    /// The last input has been used, and no disk has its mark. One of the two that hold it is lost.
    LostDisk,
    TwoOldDisks,
    RevivedInput,
}

impl Start {
    fn world(self) -> Result<World, Harm> {
        let mut world = World::at_rest()?;
        let [mut disks, ..] = world.disks();
        if let Self::RevivedInput = self {
            disks = world.overwrite_an_input()?;
        } else {
            world.is_sound = true;
            world.trigger(0, &[], true)?;
            world.rest(&[0, 1])?;
            let [[first, _, third], ..] = world.disks();
            disks[0] = first;
            if let Self::LostDisk = self {
                disks[1..].clone_from_slice(&[MemoryStore::default(), third]);
            }
        }
        (0..ZONES).for_each(|zone| world.cut_power(zone));
        (world.zones[0].disks, world.messages, world.samples) = (disks, Vec::new(), Vec::new());
        world.boot_the_stopped();
        Ok(world)
    }

    /// `mishaps` strike the messages with these numbers. Returns how many were sent until the verdict.
    fn open(self, mut world: World, mishaps: &[(usize, Mishap)]) -> Result<usize, Harm> {
        let (mut sent, mut late, is_old) = (0, Vec::new(), matches!(self, Self::RevivedInput));
        let goal = world.committed[0] + 2;
        for round in 0..1_000 {
            for message in std::mem::take(&mut world.messages) {
                let [zone, seat] = [message.zones()[1] as usize, message.seats()[1]];
                let mishap =
                    mishaps.iter().find(|it| it.0 == sent && matters(&message)).map(|it| it.1);
                sent += usize::from(matters(&message));
                if matches!(mishap, Some(Mishap::Late | Mishap::Repeated)) {
                    late.push((round + LATE, message.clone()));
                }
                if !matches!(mishap, Some(Mishap::Late | Mishap::Lost)) {
                    world.deliver(message);
                }
                if mishap == Some(Mishap::Restart) {
                    world.boot_recorder(zone, seat);
                }
            }
            late.extract_if(.., |it| it.0 == round).for_each(|(_, message)| world.deliver(message));
            let replies = std::mem::take(&mut world.messages);
            world.run(1)?;
            world.messages.extend(replies);
            let mut serves = recorders().map(|(zone, seat)| world.zones[zone].era(seat).is_some());
            let is_over = match is_old {
                true if serves.any(|it| it) => return Err(Harm::TwoHistories),
                true => world.names(0).is_ok(),
                false => serves.all(|it| it) && world.committed[CONTROLLERS.len() - 1] > goal,
            };
            if is_over && late.is_empty() {
                return Ok(sent);
            }
        }
        Err(Harm::Stuck)
    }
}

/// Polls, and answers that say only how far a recorder is, come again soon.
fn matters(message: &Message) -> bool {
    match message {
        Message::Request(request) => request.question != Question::Poll,
        Message::Reply(reply) => !matches!(reply.answer, Answer::EraStatus(_)),
    }
}

/// Returns how many schedules it has tried.
fn search(start: Start, world: &World, mishaps: &mut Vec<(usize, Mishap)>, depth: usize) -> usize {
    let sent = start.open(world.clone(), mishaps);
    let sent = sent.unwrap_or_else(|harm| panic!("{start:?} with {mishaps:?}: {harm:?}"));
    let mut tried = 1;
    for message in (mishaps.last().map_or(0, |it| it.0 + 1)..sent).filter(|_| depth > 0) {
        for mishap in [Mishap::Lost, Mishap::Repeated, Mishap::Late, Mishap::Restart] {
            mishaps.push((message, mishap));
            tried += search(start, world, mishaps, depth - 1);
            mishaps.pop();
        }
    }
    tried
}

fn holds_with(mishaps: usize) {
    std::thread::scope(|scope| {
        for start in [Start::LostDisk, Start::TwoOldDisks, Start::RevivedInput] {
            scope.spawn(move || {
                let tried = search(start, &start.world().unwrap(), &mut Vec::new(), mishaps);
                println!("{start:?}: {tried} schedules");
                assert!(tried > 200, "an opening has more messages");
            });
        }
    });
}

#[test]
fn no_mishap_to_any_one_message_changes_how_an_opening_ends() {
    holds_with(1);
}

#[test]
#[ignore = "deep"]
fn no_mishaps_to_any_two_messages_change_how_an_opening_ends() {
    holds_with(2);
}
