//! The observations that a host has most lately made or been given, which it keeps in memory for surveys.

use deploy::events::{Fact, Notice, Observation, Recent};
use deploy::share::Share;
use std::collections::VecDeque;

/// A host keeps so many of its own, and more for each node.
const ROOM: usize = 64;
const ROOM_FOR_NODE: usize = 12;
/// It keeps as many copies, and more if it has a recorder.
const ROOM_FOR_COPIES: usize = 1024;
/// Placements explain later observations, so those do not push them out.
const ROOM_FOR_PLACEMENTS: usize = 64;
/// Speeds are taken over five whole seconds, and streams take a moment to catch up.
const AFTERMATH_MS: u64 = 7_000;

pub struct Latest {
    own: Queue,
    /// However many there are, they push out no fault.
    commands: Queue,
    copies: Queue,
    placements: Queue,
    /// They begin at random, so that another process's cursor covers nothing.
    cursors: std::ops::Range<u64>,
    /// The greatest cursor of any that has been pushed out.
    dropped: u64,
    takeovers: u64,
}

struct Queue {
    /// In the order of arrival, each with the cursor that first covers it.
    observations: VecDeque<(u64, Observation)>,
    room: usize,
}

impl Latest {
    pub fn new() -> Self {
        let queue = |room| Queue { observations: VecDeque::new(), room };
        let [own, commands, copies, placements] =
            [ROOM, ROOM, ROOM, ROOM_FOR_PLACEMENTS].map(queue);
        let first = rand::random::<u64>() >> 1;
        Self { own, commands, copies, placements, cursors: first..first, dropped: 0, takeovers: 0 }
    }

    pub fn fit(&mut self, share: &Share) {
        self.own.room = ROOM + ROOM_FOR_NODE * share.members.len();
        self.commands.room = self.own.room;
        self.copies.room = self.own.room + ROOM_FOR_COPIES * usize::from(share.has_recorders());
    }

    /// For copies.
    pub fn room(&self) -> usize {
        self.copies.room
    }

    /// For a logbook that has more than was read from it.
    pub fn lack_earlier(&mut self) {
        self.cursors.end += 1;
        self.dropped = self.cursors.end;
    }

    pub fn add_own(&mut self, observation: Observation) {
        self.takeovers += u64::from(matches!(observation.fact, Fact::Takeover { .. }));
        self.add(observation, true)
    }

    /// For one of another host or of an earlier boot.
    pub fn add_copy(&mut self, observation: Observation) {
        self.add(observation, false)
    }

    fn add(&mut self, observation: Observation, is_own: bool) {
        let Queue { observations, room } = match observation.fact {
            Fact::Placed { .. } => &mut self.placements,
            // It names a sender for the saved history, which no survey reads.
            Fact::Relayed(_) => return,
            Fact::Command(_)
            | Fact::Denied(_)
            | Fact::Notice(Notice::InDoubt(_) | Notice::Settled { .. })
                if is_own =>
            {
                &mut self.commands
            }
            _ if is_own => &mut self.own,
            _ => &mut self.copies,
        };
        self.cursors.end += 1;
        observations.push_back((self.cursors.end, observation));
        let dropped = observations.drain(..observations.len().saturating_sub(*room));
        self.dropped = dropped.map(|it| it.0).fold(self.dropped, u64::max);
    }

    /// An asker with no cursor of this boot gets at `most` so many from each queue.
    pub fn since(&self, cursor: u64, most: usize, steady_ms: u64) -> Recent {
        let Self { own, commands, copies, placements, cursors, dropped, takeovers } = self;
        let is_known = (cursors.start..=cursors.end).contains(&cursor);
        let (known, most) = if is_known { (cursor, usize::MAX) } else { (0, most) };
        let queues = [copies, commands, own, placements].map(|it| &it.observations);
        let all = queues.iter().flat_map(|it| it.range(it.len().saturating_sub(most)..));
        let observations = all.filter(|it| it.0 > known).map(|it| it.1.clone()).collect();
        let recovered = own.observations.iter().filter_map(|(_, it)| {
            let Fact::Recovered { node, .. } = &it.fact else { return None };
            (it.stamp?.steady_ms + AFTERMATH_MS > steady_ms).then(|| node.clone())
        });
        let (cursor, recovered) = (cursors.end, recovered.collect());
        Recent {
            observations,
            is_partial: *dropped > known || queues.iter().any(|it| it.len() > most),
            cursor,
            takeovers: *takeovers,
            recovered,
            ..Recent::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use deploy::events::{Attempt, Command};

    #[test]
    fn commands_push_out_no_fault_and_a_list_that_lacks_any_says_so() {
        let mut latest = Latest::new();
        let mut add = |fact: Fact, count| {
            (0..count).for_each(|_| latest.add_own(Observation::lone("h".into(), fact.clone())));
            let Recent { observations, is_partial, cursor, .. } = latest.since(0, ROOM, 0);
            assert!(!latest.since(cursor, 0, 0).is_partial && latest.since(0, 0, 0).is_partial);
            (observations.iter().any(|it| it.fact == Fact::Stopped), is_partial)
        };
        let what = "set x to 1".into();
        let attempt =
            Attempt { what, plan: 0, zone: 0, input: 0, number: 1, id: 9, operator: None };
        add(Fact::Stopped, 1);
        assert_eq!(add(Fact::Relayed(attempt), 1_000), (true, false));
        assert_eq!(add(Fact::Command(Command::plain("clear")), 1_000), (true, true));
    }
}
