//! Lets the rows of many stages on one controller cross the network as one wide row.
//!
//! Each export has its own tick, digest, ages and acknowledgement, which take five times the bytes of a
//! section's telegram. A *concentrator* is a repeater of several stages. They are of one SCC, so it
//! makes no reader depend on a further controller (journal/concentrators.md).

use super::layout::Layout;
use crate::stages::{Channel, Role, StageGraph, StageId};
use std::collections::{BTreeMap, BTreeSet};

/// A reader waits for all of a concentrator's stages, and takes the oldest of their ages. So it uses one
/// only if it reads this many of them, which are then seldom much sooner or younger.
const MANY_ROWS: usize = 16;
/// The same for a hub's home, which reads every core and for which no cycle waits.
const MANY_ROWS_FOR_A_HUB: usize = 5;
/// A core with more followers on other hosts cannot afford several exports to each.
const MANY_FOLLOWERS: usize = 100;

/// A row of this many values is sent as its changes, which take about half its bytes.
const WIDE_ROW: u32 = 8;

/// A controller and an SCC, and whether the readers only follow.
type Source = (u32, usize, bool);

/// What one controller reads of one SCC's stages on another.
#[derive(Default)]
struct Reads {
    members: BTreeSet<StageId>,
    readers: BTreeSet<StageId>,
    is_undelayed: bool,
    is_raced: bool,
}

pub fn add(stages: &mut StageGraph, layout: &Layout) {
    for ((controller, _, is_followed), mut all) in reads(stages, layout) {
        let is_remote = |it: &&(u32, Reads)| !stages.hosts.are_together(controller, it.0);
        let is_crowded = all.iter().filter(is_remote).count() > MANY_FOLLOWERS;
        let fewest = |reader: u32| match is_followed {
            true if is_crowded => 1,
            true if layout.ranks[reader as usize] > 0 => MANY_ROWS_FOR_A_HUB,
            _ => MANY_ROWS,
        };
        all.retain(|(reader, reads)| reads.members.len() >= fewest(*reader));
        let members = BTreeSet::from_iter(all.iter().flat_map(|it| &it.1.members).copied());
        if members.len() > 1 {
            let first = stages.stage(*members.first().expect("it has members")).home;
            let concentrator = stages.add_concentrator(first, controller, &members);
            all.iter().for_each(|(_, it)| rewire(stages, &it.members, &it.readers, concentrator));
        }
    }
}

/// Each reading controller that could use a concentrator with no new cycle of no delay.
fn reads(stages: &StageGraph, layout: &Layout) -> BTreeMap<Source, Vec<(u32, Reads)>> {
    let mut by_pair = BTreeMap::<_, Reads>::new();
    for to in stages.ids() {
        let races = stages.races(to);
        for race in races.filter(|it| it[0].role == Role::Data && stages.is_hop(it[0].from, to)) {
            let from = stages.stage(race[0].from);
            if from.is_concentrator {
                continue;
            }
            let key =
                (from.controller, layout.scc_of[from.home as usize], stages.stage(to).controller);
            let reads = by_pair.entry(key).or_default();
            reads.members.insert(race[0].from);
            reads.readers.insert(to);
            reads.is_undelayed |= race[0].delay == 0;
            reads.is_raced |= race.len() > 1;
        }
    }
    let (feeds_a_hop, mut by_source) = (stages.feeds_a_hop(), BTreeMap::<Source, Vec<_>>::new());
    for ((controller, scc, reader), reads) in by_pair {
        let follows = !reads.readers.iter().any(|&it| feeds_a_hop[it as usize]);
        if !reads.is_raced && (follows || !reads.is_undelayed) {
            by_source.entry((controller, scc, follows)).or_default().push((reader, reads));
        }
    }
    by_source
}

/// The values and the bytes of a row with all of `members`.
pub fn size(stages: &StageGraph, members: &BTreeSet<StageId>) -> (u32, u32) {
    let shown = members.iter().map(|&it| stages.body(it).copy.shown);
    let (values, bytes) = shown.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    (values, if values >= WIDE_ROW { bytes / 2 } else { bytes })
}

/// Each reader gets one channel in place of those from the members, at the least of their delays.
pub fn rewire(
    stages: &mut StageGraph,
    members: &BTreeSet<StageId>,
    readers: &BTreeSet<StageId>,
    concentrator: StageId,
) {
    let (values, bytes) = size(stages, members);
    for &reader in readers {
        let inputs = &mut stages.stages[reader as usize].inputs;
        let is_replaced = |it: &mut Channel| it.role == Role::Data && members.contains(&it.from);
        let replaced = Vec::from_iter(inputs.extract_if(.., is_replaced));
        let delay = replaced.iter().map(|it| it.delay).min().expect("it reads a member");
        inputs
            .insert(0, Channel { values, bytes, ..Channel::new(concentrator, Role::Data, delay) });
        let bodies =
            Vec::from_iter(replaced.iter().map(|it| (concentrator, stages.stage(it.from).home)));
        stages.stages[reader as usize].concentrated.extend(bodies);
    }
}
