//! Offsets that meet every constraint with little weighted slack.
//!
//! The earliest schedule is feasible, but latches every sensor at the start, however late its
//! value is needed. So vertices are gathered into rigid groups, smallest first. Each group slides
//! the way that its constraints pull until one of them is tight, and joins the group at its other
//! end. No step adds weighted slack. Groups that join too soon can hold each other back, so the
//! same is tried from the latest schedule, and the better result kept.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

/// Gathering again from single vertices frees what joined too soon.
const MAX_GATHERINGS: usize = 8;
/// A gathering that removes less than one part in so many of the slack is the last.
const LEAST_GAIN: i128 = 200;

/// `offset[to] >= offset[from] + gap`, and each unit more than that costs `weight`.
#[derive(Clone, Copy, Debug)]
pub struct Constraint {
    pub from: u32,
    pub to: u32,
    pub gap: i64,
    pub weight: i64,
}

impl Constraint {
    fn slack(&self, offsets: &[i64]) -> i64 {
        offsets[self.to as usize] - offsets[self.from as usize] - self.gap
    }
}

/// No cycle may have a positive gap. `order` lists all vertices, and is quickest upstream first.
pub fn solve(order: &[u32], constraints: &[Constraint]) -> Vec<i64> {
    let late = || {
        let backwards: Vec<u32> = order.iter().rev().copied().collect();
        let reversed = constraints.iter().map(|&at| Constraint { from: at.to, to: at.from, ..at });
        settle(&backwards, &Vec::from_iter(reversed)).iter().map(|offset| -offset).collect()
    };
    let (early, late) = rayon::join(|| settle(order, constraints), late);
    std::cmp::min_by_key(early, late, |offsets| cost(offsets, constraints))
}

fn cost(offsets: &[i64], constraints: &[Constraint]) -> i128 {
    constraints.iter().map(|at| i128::from(at.weight) * i128::from(at.slack(offsets))).sum()
}

/// Starts from the earliest schedule.
fn settle(order: &[u32], constraints: &[Constraint]) -> Vec<i64> {
    let mut offsets = soonest(order, constraints);
    let (mut before, mut borders) = (cost(&offsets, constraints), vec![Vec::new(); order.len()]);
    for _ in 0..MAX_GATHERINGS {
        gather(&mut offsets, constraints, &mut borders);
        let after = cost(&offsets, constraints);
        if (std::mem::replace(&mut before, after) - after) * LEAST_GAIN <= after {
            break;
        }
    }
    offsets
}

/// The earliest schedule, in which nothing comes before 0, by Bellman-Ford.
pub fn soonest(order: &[u32], constraints: &[Constraint]) -> Vec<i64> {
    let mut sorted = constraints.to_vec();
    sorted.sort_unstable_by_key(|at| at.from);
    let mut leaving: Vec<&[Constraint]> = vec![&[]; order.len()];
    sorted.chunk_by(|a, b| a.from == b.from).for_each(|own| leaving[own[0].from as usize] = own);

    let mut offsets = vec![0; order.len()];
    let mut is_queued = vec![true; order.len()];
    let mut queue = VecDeque::from(order.to_vec());
    while let Some(from) = queue.pop_front() {
        is_queued[from as usize] = false;
        for constraint in leaving[from as usize] {
            let (to, least) = (constraint.to as usize, offsets[from as usize] + constraint.gap);
            if offsets[to] < least {
                offsets[to] = least;
                if !std::mem::replace(&mut is_queued[to], true) {
                    queue.push_back(constraint.to);
                }
            }
        }
    }
    offsets
}

/// The constraints that pull a group one way, towards one other group. Both are rigid, so the same
/// constraint stays the tightest, and stands for all.
#[derive(Clone, Copy)]
struct Tie {
    own: u32,
    other: u32,
    gap: i64,
    /// The tightest constraint's.
    weight: i64,
    /// The sum of all their weights, which is positive if they pull the group later.
    pull: i64,
}

impl Tie {
    fn tightness(&self, offsets: &[i64]) -> (i64, Reverse<i64>) {
        let apart = offsets[self.other as usize] - offsets[self.own as usize];
        (apart * self.pull.signum() - self.gap, Reverse(self.weight))
    }
}

/// `borders` is room for the ties of each group, which is named by one of its vertices.
fn gather(offsets: &mut [i64], constraints: &[Constraint], borders: &mut [Vec<Tie>]) {
    borders.iter_mut().for_each(Vec::clear);
    for &Constraint { from, to, gap, weight } in constraints {
        borders[from as usize].push(Tie { own: from, other: to, gap, weight, pull: weight });
        borders[to as usize].push(Tie { own: to, other: from, gap, weight, pull: -weight });
    }
    let mut group_of = Vec::from_iter(0..offsets.len() as u32);
    // The members of a group form a ring.
    let (mut next_member, mut sizes) = (group_of.clone(), vec![1; offsets.len()]);
    let mut by_size = BTreeMap::from([(1u32, group_of.clone())]);
    // The ties of the group that moves, and for each other group and way, the place of its tie among those.
    let (mut ties, mut places) = (Vec::<(u32, Tie)>::new(), vec![[0u32; 2]; offsets.len()]);
    while let Some((size, mut groups)) = by_size.pop_first() {
        groups.sort_unstable();
        for group in groups {
            if sizes[group as usize] != size {
                continue;
            }
            ties.clear();
            for &tie in &borders[group as usize] {
                let (other, is_later) = (group_of[tie.other as usize], tie.pull > 0);
                let place = &mut places[other as usize][usize::from(is_later)];
                match ties.get_mut(*place as usize) {
                    _ if other == group => {}
                    Some((to, known)) if (*to, known.pull > 0) == (other, is_later) => {
                        let tightest =
                            std::cmp::min_by_key(*known, tie, |it| it.tightness(offsets));
                        *known = Tie { pull: known.pull + tie.pull, ..tightest };
                    }
                    _ => {
                        *place = ties.len() as u32;
                        ties.push((other, tie));
                    }
                }
            }
            let way = ties.iter().map(|(_, tie)| tie.pull).sum::<i64>().signum();
            let stops =
                ties.iter().map(|(other, tie)| (tie.tightness(offsets), tie.pull.signum(), *other));
            let Some(((slack, _), _, other)) = stops.filter(|it| it.1 != -way).min() else {
                continue;
            };
            let mut member = group as usize;
            for _ in 0..size {
                (offsets[member], group_of[member]) = (offsets[member] + way * slack, other);
                member = next_member[member] as usize;
            }
            next_member.swap(group as usize, other as usize);
            borders[other as usize].extend(ties.iter().filter(|it| it.0 != other).map(|it| it.1));
            sizes[other as usize] += std::mem::take(&mut sizes[group as usize]);
            by_size.entry(sizes[other as usize]).or_default().push(other);
        }
    }
}
