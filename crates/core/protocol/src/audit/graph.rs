//! The buffers of all logs as one graph, and how far each could have come.

use super::summary::{Buffer, Origin, Summary};
use crate::ring::Tick;
use alloc::collections::{BTreeMap, BTreeSet, BinaryHeap};
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;
use core::ops::Range;

/// The buffers are numbered in a row.
pub(super) struct Graph<'a> {
    /// Each with the place of its zone.
    buffers: Vec<(usize, &'a Buffer)>,
    /// By log.
    spans: Vec<Range<usize>>,
    /// For each, the stages that read it, and the mirrors that it fills.
    takers: Edges,
    /// The other way round. Those of a mirror are the copies of a stage that race to fill it.
    givers: Edges,
}

/// For each buffer, some others with their delays.
struct Edges {
    ends: Vec<usize>,
    all: Vec<(u32, u32)>,
}

impl Edges {
    /// A country has hundreds of thousands of buffers, so they are sorted by counting.
    fn new(buffers: usize, edges: impl Iterator<Item = (usize, usize, u32)> + Clone) -> Self {
        let (mut ends, mut total) = (vec![0; buffers + 1], 0);
        edges.clone().for_each(|(from, ..)| ends[from + 1] += 1);
        ends.iter_mut().for_each(|it| (*it, total) = (total, total + *it));
        let mut all = vec![(0, 0); total];
        for (from, to, delay) in edges {
            all[ends[from + 1]] = (to as u32, delay);
            ends[from + 1] += 1;
        }
        Self { ends, all }
    }

    fn of(&self, buffer: usize) -> impl Iterator<Item = (usize, Tick)> {
        let edges = self.all[self.ends[buffer]..self.ends[buffer + 1]].iter();
        edges.map(|&(to, delay)| (to as usize, delay.into()))
    }
}

impl<'a> Graph<'a> {
    pub fn of(logs: impl Iterator<Item = (usize, &'a Summary)>) -> Self {
        let (mut places, mut spans, mut buffers) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (zone, summary) in logs {
            places.insert(summary.controller, spans.len());
            spans.push(buffers.len()..buffers.len() + summary.buffers.len());
            buffers.extend(summary.buffers.iter().map(|buffer| (zone, buffer)));
        }
        let number = |log: usize, buffer: u32| spans[log].clone().nth(buffer as usize);
        let mut edges = Vec::new();
        for (log, at) in (0..).zip(&spans).flat_map(|(log, it)| it.clone().map(move |at| (log, at)))
        {
            let Buffer { origin, exports, .. } = buffers[at].1;
            if let Origin::Stage(reads) = origin {
                for &(read, delay) in reads {
                    edges.extend(number(log, read).map(|from| (from, at, delay)));
                }
            }
            for mirror in
                exports.iter().filter_map(|to| number(*places.get(&to.controller)?, to.buffer))
            {
                edges.push((at, mirror, 0));
            }
        }
        let takers = Edges::new(buffers.len(), edges.iter().copied());
        let givers =
            Edges::new(buffers.len(), edges.iter().map(|&(from, to, delay)| (to, from, delay)));
        Self { buffers, spans, takers, givers }
    }

    /// The buffers that fill this one, if it is a mirror.
    fn fillers(&self, at: usize) -> impl Iterator<Item = usize> {
        let is_mirror = matches!(self.buffers[at].1.origin, Origin::Mirror);
        self.givers.of(at).take_while(move |_| is_mirror).map(|(filler, _)| filler)
    }

    /// The zones that lack an input which some log rests on, or a snapshot that is recent enough.
    pub fn old_zones(&self) -> Vec<usize> {
        let mut old = self.zones_short_of(|_| true, |logged, _| logged);
        // A producer forgets a row only once its consumer has committed a snapshot that is past it.
        for (at, (zone, mirror)) in self.buffers.iter().enumerate() {
            let kept = self.fillers(at).map(|filler| self.buffers[filler].1.first).min();
            old.extend(kept.filter(|&kept| kept > mirror.first).map(|_| *zone));
        }
        old.into_iter().collect()
    }

    /// The zones that have an input which has left its controller, and is not proven. Its own log
    /// cannot rest on another value.
    pub fn doubted_zones(&self) -> Vec<usize> {
        let is_mirror = |buffer: &Buffer| matches!(buffer.origin, Origin::Mirror);
        let proven = |logged, unproven: &[u64]| logged - unproven.len() as Tick;
        self.zones_short_of(is_mirror, proven).into_iter().collect()
    }

    /// Dijkstra's search from every sensor's `count`. A stage goes as far as its first read allows,
    /// and a mirror as far as its last filler does. It names the sensor that falls furthest short.
    fn zones_short_of(
        &self,
        matters: impl Fn(&Buffer) -> bool,
        count: impl Fn(Tick, &[u64]) -> Tick,
    ) -> BTreeSet<usize> {
        let mut short = BTreeSet::new();
        let mut awaited =
            Vec::from_iter((0..self.buffers.len()).map(|at| self.fillers(at).count().max(1)));
        let sensors = self.buffers.iter().enumerate().filter_map(|(at, (zone, buffer))| {
            let Origin::Sensor { logged, unproven } = &buffer.origin else { return None };
            Some(Reverse((count(*logged, unproven), at, *zone)))
        });
        let mut queue = BinaryHeap::from_iter(sensors);
        while let Some(Reverse((reach, at, sensors_zone))) = queue.pop() {
            if awaited[at] != 1 {
                awaited[at] = awaited[at].saturating_sub(1);
                continue;
            }
            awaited[at] = 0;
            let buffer = self.buffers[at].1;
            short.extend((buffer.made > reach && matters(buffer)).then_some(sensors_zone));
            let takers = self.takers.of(at).filter(|(taker, _)| awaited[*taker] > 0);
            queue.extend(
                takers.map(|(to, delay)| Reverse((reach.saturating_add(delay), to, sensors_zone))),
            );
        }
        short
    }

    /// By log and buffer, how far a replay must go to make all that any log rests on.
    pub fn goals(&self) -> Vec<Vec<Tick>> {
        let mut goals = Vec::from_iter(self.buffers.iter().map(|(_, it)| it.made));
        let mut queue = BinaryHeap::new();
        let pass_on = |at: usize, goals: &mut [Tick], queue: &mut BinaryHeap<_>| {
            for (giver, delay) in self.givers.of(at) {
                if goals[at] - delay > goals[giver] {
                    goals[giver] = goals[at] - delay;
                    queue.push((goals[giver], giver));
                }
            }
        };
        (0..goals.len()).for_each(|at| pass_on(at, &mut goals, &mut queue));
        while let Some((goal, at)) = queue.pop() {
            if goal == goals[at] {
                pass_on(at, &mut goals, &mut queue);
            }
        }
        let of_log = |span: &Range<usize>| goals[span.clone()].to_vec();
        self.spans.iter().map(of_log).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use machine::program::BufferRef;

    fn buffer(origin: Origin, to: &[u32], made: Tick) -> Buffer {
        let exports = to.iter().map(|&controller| BufferRef { controller, buffer: 0 }).collect();
        Buffer { origin, exports, made, first: 0 }
    }

    fn sensor(count: Tick, to: &[u32]) -> Vec<Buffer> {
        vec![buffer(Origin::Sensor { logged: count, unproven: Vec::new() }, to, count)]
    }

    /// A mirror, and a stage that reads it.
    fn stage(delay: u32, to: &[u32], made: Tick) -> Vec<Buffer> {
        vec![buffer(Origin::Mirror, &[], 0), buffer(Origin::Stage(vec![(0, delay)]), to, made)]
    }

    /// Each controller is a zone.
    fn judge(controllers: Vec<Vec<Buffer>>, by: fn(&Graph) -> Vec<usize>) -> Vec<usize> {
        let summary = |(controller, buffers)| Summary { controller, buffers, tally: 0 };
        let mut logs = Vec::from_iter((0..).zip(controllers).map(summary));
        logs.iter_mut().for_each(Summary::pass_to_reads);
        by(&Graph::of(logs.iter().enumerate()))
    }

    fn old(controllers: Vec<Vec<Buffer>>) -> Vec<usize> {
        judge(controllers, |graph| graph.old_zones())
    }

    #[test]
    fn an_unproven_input_is_doubted_only_if_another_log_rests_on_it() {
        let doubted = |made| {
            let sensor = Origin::Sensor { logged: 10, unproven: vec![0, 1] };
            let own = vec![buffer(sensor, &[1], 10), buffer(Origin::Stage(vec![(0, 0)]), &[], 10)];
            judge(vec![own, stage(1, &[], made)], |graph| graph.doubted_zones())
        };
        assert_eq!((doubted(9), doubted(10)), (vec![], vec![0]));
    }

    #[test]
    fn a_buffer_may_be_ahead_of_an_input_by_the_delays_between_them_and_no_more() {
        // The relay in between has logged nothing.
        let line = |made| old(vec![sensor(10, &[1]), stage(1, &[2], 0), stage(2, &[], made)]);
        assert_eq!((line(13), line(14)), (vec![], vec![0]));
    }

    #[test]
    fn a_stage_needs_all_that_it_reads_and_the_shortest_input_is_named() {
        let join = |made| {
            let reads = Origin::Stage(vec![(0, 0), (1, 0)]);
            let own = vec![
                buffer(Origin::Mirror, &[], 0),
                sensor(30, &[]).remove(0),
                buffer(reads, &[], made),
            ];
            old(vec![sensor(20, &[1]), own])
        };
        assert_eq!((join(20), join(21)), (vec![], vec![0]));
    }

    #[test]
    fn a_mirror_needs_only_one_of_the_copies_that_race_to_fill_it() {
        let race = |made| {
            old(vec![
                sensor(10, &[1, 2]),
                stage(0, &[3], 0),
                stage(5, &[3], 0),
                stage(0, &[], made),
            ])
        };
        assert_eq!((race(15), race(16)), (vec![], vec![0]));
    }

    #[test]
    fn a_cycle_that_reads_no_input_may_be_anywhere() {
        assert_eq!(old(vec![stage(1, &[1], 1_000), stage(0, &[0], 999), sensor(0, &[])]), []);
    }

    #[test]
    fn a_consumer_that_needs_rows_which_its_producer_has_forgotten_is_old() {
        let pair = |needed| {
            let (mut producer, mut consumer) = (sensor(100, &[1]), stage(0, &[], 50));
            (producer[0].first, consumer[0].first) = (50, needed);
            old(vec![producer, consumer])
        };
        assert_eq!((pair(50), pair(49)), (vec![], vec![1]));
    }
}
