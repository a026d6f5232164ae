//! Which controllers are linked, and how they are split into groups with few links between them.

use super::SEGMENT_SIZE;
use machine::program::Program;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A hub has this many times the links of its median neighbour.
const HUB_RATIO: usize = 3;
/// The links of hubs that a segment takes while others have room: about a tenth of a core's worth.
pub(super) const HUB_LINKS: usize = 1_250;
/// A host with fewer controllers is a small one, and takes the links whose rows fill a third of its datagrams.
const FEWEST_BESIDE_HUBS: usize = 20;
const SMALL_HUB_LINKS: usize = 300;

/// For each controller, those that it sends values to or gets values from, once each.
pub struct Adjacency(Vec<Vec<u32>>);

impl Adjacency {
    pub fn of(programs: &[Program]) -> Self {
        let links = programs.iter().zip(0..).flat_map(|(program, from)| {
            let exports = program.buffers.iter().flat_map(|buffer| &buffer.exports);
            exports.map(move |export| (from, export.mirror.controller))
        });
        Self::from_links(programs.len(), links)
    }

    pub fn from_links(controllers: usize, links: impl Iterator<Item = (u32, u32)>) -> Self {
        let mut lists = vec![Vec::new(); controllers];
        for (from, to) in links {
            lists[from as usize].push(to);
            lists[to as usize].push(from);
        }
        for list in &mut lists {
            list.sort_unstable();
            list.dedup();
        }
        Self(lists)
    }

    pub(crate) fn of_controller(&self, controller: u32) -> &[u32] {
        &self.0[controller as usize]
    }

    pub(crate) fn links(&self, controller: u32) -> usize {
        self.0[controller as usize].len()
    }

    /// A member of a dense group is no hub, since its neighbours have as many links.
    pub(crate) fn is_hub(&self, controller: u32) -> bool {
        let mut theirs =
            Vec::from_iter(self.0[controller as usize].iter().map(|&it| self.links(it)));
        let own = theirs.len();
        own > 0 && own > HUB_RATIO * *theirs.select_nth_unstable(own / 2).1
    }

    /// No group can keep a hub's links inside, so a group with a hub exchanges datagrams with all
    /// others. Hubs therefore go to as few groups, the last ones, as have the media to carry them.
    fn gather_hubs(&self, members: &[u32], sizes: &[usize]) -> Vec<Vec<u32>> {
        let mut hubs = Vec::from_iter(members.iter().copied().filter(|&it| self.is_hub(it)));
        hubs.sort_by_key(|&hub| Reverse(self.links(hub)));
        // With fewer members than groups, the last groups stay empty.
        let filled = sizes.len().min(members.len());
        let size = sizes[..filled].last().copied().unwrap_or(1);
        let all_links: usize = hubs.iter().map(|&hub| self.links(hub)).sum();
        let needed = match size < FEWEST_BESIDE_HUBS {
            true => all_links.div_ceil(SMALL_HUB_LINKS),
            false => all_links.div_ceil(HUB_LINKS * size.div_ceil(SEGMENT_SIZE)),
        };
        let first = filled.saturating_sub(needed.max(hubs.len().div_ceil(size)));
        let (mut groups, mut links) = (vec![Vec::new(); sizes.len()], vec![0; sizes.len()]);
        for hub in hubs {
            let open = (first..sizes.len()).filter(|&it| groups[it].len() < sizes[it]);
            let group = open.min_by_key(|&it| links[it]).expect("these groups have room for all");
            links[group] += self.links(hub);
            groups[group].push(hub);
        }
        groups
    }

    /// Splits `members`, which are in order, into groups of even size. After the hubs, each grows
    /// from the lowest free member by taking the one with the largest share of its links inside.
    pub fn split(&self, members: &[u32], groups: usize) -> Vec<Vec<u32>> {
        let mut free = vec![false; self.0.len()];
        members.iter().for_each(|&member| free[member as usize] = true);
        let sizes =
            Vec::from_iter((0..groups).map(|it| (members.len() + groups - 1 - it) / groups));
        let hubs = self.gather_hubs(members, &sizes);
        hubs.iter().flatten().for_each(|&hub| free[hub as usize] = false);
        let mut seeds = members.iter().copied();
        let grow = |(mut taken, size): (Vec<u32>, usize)| {
            let mut inside = std::collections::HashMap::<u32, usize>::new();
            let mut frontier = BinaryHeap::new();
            while taken.len() < size {
                let next = frontier.pop().map(|(_, Reverse(next))| next).or_else(|| seeds.next());
                let next: u32 = next.expect("the sizes add up to the members");
                if !std::mem::take(&mut free[next as usize]) {
                    continue;
                }
                taken.push(next);
                for &neighbour in self.0[next as usize].iter().filter(|&&it| free[it as usize]) {
                    let links = inside.entry(neighbour).or_default();
                    *links += 1;
                    let share = (*links << 16) / self.links(neighbour);
                    frontier.push((share, Reverse(neighbour)));
                }
            }
            taken.sort_unstable();
            taken
        };
        hubs.into_iter().zip(sizes).map(grow).collect()
    }
}
