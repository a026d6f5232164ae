//! Which ticks a rehearsal tries. Each region has its own last ticks.
//!
//! Where a model joins parts that are far apart, the change would bring them to one tick. So the part that is behind
//! is run on to the other's first tick with its inputs held, and then has its own last inputs.

use crate::change::NOTICE_TICKS;
use crate::change::partition::Partition;
use crate::change::present::Ticks;
use crate::ends::{Ends, least_of_streams};
use carry::Scope;
use client::timeline::Track;
use deploy::Cluster;
use lustre::Model;
use reference::regions::Regions;
use std::collections::BTreeMap;
use std::ops::Range;

pub(super) struct Stretches {
    partition: Partition,
    /// By region, the ticks that it runs.
    regions: Vec<Range<u64>>,
    /// By old input, the ticks at which it had the values for those.
    pub inputs: Vec<Range<u64>>,
    /// The inputs that their streams have left behind, or that have had no reading, each with its end.
    pub idle: BTreeMap<usize, u64>,
}

/// The columns that the old model's equations join, as far as they move.
#[derive(Default)]
struct Part<'a> {
    inputs: Vec<&'a Track>,
    streams: Vec<&'a Track>,
    /// The first tick that may be tried, and the end of its saved ticks.
    ticks: Range<u64>,
}

impl Stretches {
    /// At most `count` ticks of each region, and none below `floor`.
    pub fn new(
        (cluster, ends): (&Cluster, &Ends),
        (old, partition): (&Model, Partition),
        count: u64,
        floor: u64,
    ) -> Self {
        // State is worked out from the old model's last tick, so a change follows at least one of those.
        let after = |first: u64| floor.max(first + u64::from(first > 0));
        let first_of = |track: &Track| cluster.past.first_tick_of(&track.column.name);
        let regions = partition.old.columns.iter().map(|it| it.1 as usize);
        let keys = Vec::from_iter(regions.zip(Regions::of_equations(old).columns));
        let mut parts = BTreeMap::<_, Part>::new();
        for (at, track) in ends.all().enumerate().filter(|it| it.1.stop().is_none()) {
            let part = parts.entry(keys[at]).or_default();
            part.ticks.start = part.ticks.start.max(after(first_of(track)));
            if at < ends.inputs.len() { &mut part.inputs } else { &mut part.streams }.push(track);
        }
        parts.retain(|_, it| {
            it.ticks.end = least_of_streams(&it.inputs, &it.streams).unwrap_or(0);
            !it.streams.is_empty() || it.inputs.iter().any(|it| it.end() > first_of(it))
        });

        let parts = Vec::from_iter(parts.into_iter().map(|(key, it)| (key, it.ticks)));
        let (mut read, mut regions) = (BTreeMap::new(), vec![None; partition.bound]);
        for parts in parts.chunk_by(|one, other| one.0.0 == other.0.0) {
            let last = parts.iter().map(|it| it.1.end).fold(u64::MAX, u64::min);
            let end = |it: &Range<u64>| if it.end - last > NOTICE_TICKS { it.end } else { last };
            let lengths = parts.iter().map(|it| end(&it.1).saturating_sub(it.1.start));
            let length = lengths.fold(count, u64::min);
            let mut first = 0;
            for (key, ticks) in parts {
                let start = (end(ticks) - length).max(ticks.start);
                first = start.max(first);
                read.insert(*key, start..start + length);
            }
            regions[parts[0].0.0] = Some(first..first + length);
        }
        let longest = regions.iter().flatten().min_by_key(|it| (!(it.end - it.start), it.start));
        let longest = longest.cloned().unwrap_or_else(|| {
            let (end, from) = (ends.most(), cluster.edition().1);
            let start = end.saturating_sub(count).max(after(from));
            start..end.max(start)
        });
        let regions = regions.into_iter().map(|it| it.unwrap_or(longest.clone()));
        let mut regions = Vec::from_iter(regions);
        for (region, tick) in
            partition.old.reached(cluster, ends, |region, end| end >= regions[region as usize].end)
        {
            let ticks = &mut regions[region as usize];
            let ahead = (tick + 1).saturating_sub(ticks.start);
            *ticks = ticks.start + ahead..ticks.end + ahead;
        }

        let own = |key: &(usize, u32)| read.get(key).unwrap_or(&regions[key.0]).clone();
        let inputs = Vec::from_iter(keys[..ends.inputs.len()].iter().map(own));
        let idle = ends.inputs.iter().zip(&inputs).enumerate();
        let idle = idle.filter(|(_, (track, it))| !it.is_empty() && track.end() < it.end);
        let idle = idle.map(|(input, (track, _))| (input, track.end())).collect();
        let mut all = Self { partition, regions, inputs, idle };
        // Only a whole model can begin in its initial state.
        if !all.are_from_tick_0() {
            let late = all.inputs.iter().zip(&keys).filter(|it| it.0.start == 0).map(|it| it.1.0);
            let early = all.regions.iter().enumerate().filter(|it| it.1.start == 0).map(|it| it.0);
            let mut is_cut = vec![false; all.regions.len()];
            late.chain(early).for_each(|it| is_cut[it] = true);
            let inputs = all.inputs.iter_mut().zip(keys.iter().map(|it| it.0));
            for (ticks, _) in
                all.regions.iter_mut().zip(0..).chain(inputs).filter(|it| is_cut[it.1])
            {
                *ticks = ticks.start + 1..ticks.end.max(ticks.start + 1);
            }
        }
        all
    }

    pub fn are_from_tick_0(&self) -> bool {
        self.regions.iter().chain(&self.inputs).all(|it| it.start == 0)
    }

    /// How many ticks the longest has.
    pub fn length(&self) -> u64 {
        self.regions.iter().map(|it| it.end - it.start).fold(0, u64::max)
    }

    /// Those before which the old model's parts are taken, for a change at one `edge` of each stretch.
    pub fn ticks(&self, edge: fn(&Range<u64>) -> u64) -> Ticks {
        let regions = Vec::from_iter(self.regions.iter().map(edge));
        Ticks::of_regions(&self.partition.old, &regions, self.inputs.iter().map(edge).collect())
    }

    /// The old inputs that have the values of other ticks than their regions run.
    pub fn shifted(&self) -> impl Iterator<Item = &str> {
        let all = self.partition.old.columns.iter().zip(&self.inputs);
        all.filter(|(it, own)| self.regions[it.1 as usize] != **own).map(|it| &*it.0.0)
    }

    /// Each column of the new model, with its ticks.
    pub fn columns(&self) -> impl DoubleEndedIterator<Item = (String, Range<u64>)> {
        let columns = self.partition.new.columns.iter();
        columns.map(|(name, region)| (name.clone(), self.regions[*region as usize].clone()))
    }

    pub fn scope(&self, new: &Model) -> Scope {
        let (side, ticks) = (&self.partition.new, |it: u32| self.regions[it as usize].clone());
        Scope {
            streams: self.columns().skip(new.inputs().len()).map(|it| it.1).collect(),
            memories: side.with_properties.1.iter().copied().map(ticks).collect(),
            asserts: side.asserts.iter().map(|&(it, region)| (it, ticks(region))).collect(),
        }
    }
}
