//! Who listens to whom. Every cycle of links holds at least one delay.

use crate::Load;
use clap::ValueEnum;
use rand::{Rng, rngs::StdRng, seq::index::sample};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

const RING_HOPS_PER_DELAY: usize = 16;
const BYPASS_HOPS: usize = 32;
const MESH_MEAN_DEGREE: usize = 8;
const LARGEST_CLIQUE: usize = 200;
/// Later groups shrink in a large railway, to keep the model within the front end's size limit.
const CLIQUE_LINKS: usize = 64_000;
const SECTIONS_PER_JUNCTION: usize = 40;
/// Junctions shrink by a fifth from the largest, and start again after this many.
const JUNCTION_SIZES: usize = 16;
const LARGEST_JUNCTION: usize = 170;
const SLIPS_PER_STATION: usize = 3;

/// The shape of a generated railway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// Neighbours hear each other, with one delay a link
    Line,
    /// A line, plus junctions of uneven size; the largest talk to over a hundred sections
    Junctions,
    /// One long cycle with a delay every 16 hops
    Ring,
    /// The same ring, with all its delays next to each other
    BunchedRing,
    /// A line of four-hop cycles, each with one delay
    Routes,
    /// A line of two-hop cycles, each with one delay
    Pairs,
    /// One same-tick chain, with a bypass round every 32 hops
    Reconvergent,
    /// A line, plus random links up to a mean of 8 neighbours
    Mesh,
    /// Separate railways of uneven size, each with junctions
    Regions,
    /// A line of all-to-all groups; the first has up to 200 controllers
    Clique,
    /// A line, in which every controller sends 8 reals a tick to one, which outputs them
    FanIn,
    /// A line, in which one controller sends 4,000 reals a tick to its neighbour
    Wide,
    /// A line, with a table of 12,500 reals that one controller updates and its neighbour indexes
    Table,
    /// A line, in which every section has 14 more inputs, which its neighbour reads in the same tick
    Telemetry,
    /// A line, and one centre that hears every section in the same tick and answers each
    Centre,
    /// A line of station grids, in which every two neighbours form a cycle with one delay
    Stations,
    /// A line of circles, each with a delay every 4 to 16 hops, and with branch lines
    Circles,
    /// A line, along which emergency stops pass in the same tick: one over 300 hops, others over 25
    Emergency,
    /// Districts of all shapes and sizes, joined at random, with shuffled controller numbers
    Irregular,
    /// A main line with very uneven junctions, which hear each other, and some sections in the same tick
    Hubs,
    /// Station grids, in each of which a few slips are interlocked with a sixth of the cells
    Slips,
    /// Thin field controllers under a few central interlockings with control tables, and a deployment file
    Country,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

/// Which tick's telegram a listener reads.
#[derive(Clone, Copy, PartialEq)]
pub enum Timing {
    SameTick,
    Delayed,
}

/// For each section, the sections that it hears.
pub struct Links(pub Vec<BTreeMap<usize, Timing>>);

impl Kind {
    /// What the kind carries beside its telegrams.
    pub fn load(self) -> Load {
        let pair = Load { senders: 1, receivers: 1, ..Load::default() };
        match self {
            Kind::FanIn => Load { senders: usize::MAX, width: 8, is_saved: true, ..pair },
            Kind::Wide => Load { width: 4_000, ..pair },
            Kind::Table => Load { width: 12_500, is_table: true, ..pair },
            Kind::Telemetry => Load { counters: 14, ..Load::default() },
            _ => Load::default(),
        }
    }

    /// The runs of sections that share an emergency stop.
    pub(crate) fn stops(self, sections: usize) -> Vec<Range<usize>> {
        if self == Kind::Emergency { crate::shapes::stop_runs(sections) } else { Vec::new() }
    }

    /// There are none in a country, whose sections do not hear each other.
    pub(crate) fn links(self, sections: usize, rng: &mut StdRng) -> Option<Links> {
        let mut links = Links(vec![BTreeMap::new(); sections]);
        let all = 0..sections;
        match self {
            Kind::Line
            | Kind::FanIn
            | Kind::Wide
            | Kind::Table
            | Kind::Telemetry
            | Kind::Emergency => links.line(all),
            Kind::Country => return None,
            Kind::Centre => links.centre(),
            Kind::Stations => links.stations(0, rng),
            Kind::Circles => links.circles(rng),
            Kind::Hubs => links.hubs(rng),
            Kind::Slips => links.stations(SLIPS_PER_STATION, rng),
            Kind::Irregular => links.irregular(rng),
            Kind::Junctions => links.junctions(all, rng),
            Kind::Ring => links.cycle(all, |hop| hop % RING_HOPS_PER_DELAY == 0),
            Kind::BunchedRing => {
                links.cycle(all, |hop| hop < sections.div_ceil(RING_HOPS_PER_DELAY))
            }
            Kind::Routes => links.short_cycles(4),
            Kind::Pairs => links.short_cycles(2),
            Kind::Reconvergent => links.bypassed_chain(),
            Kind::Mesh => links.mesh(rng),
            Kind::Regions => {
                let size = |_| rng.random_range(sections.div_ceil(16)..=sections.div_ceil(3));
                for region in groups(sections, size) {
                    links.junctions(region, rng);
                }
            }
            Kind::Clique => {
                links.line(all);
                let later = (CLIQUE_LINKS / sections).min(64);
                let size = |start| {
                    if start == 0 {
                        LARGEST_CLIQUE
                    } else {
                        rng.random_range(later.div_ceil(8)..=later)
                    }
                };
                for group in groups(sections, size) {
                    links.clique(group);
                }
            }
        }
        Some(links)
    }
}

/// Cuts the sections into runs, asking for the size of the run at each start.
pub(crate) fn groups(sections: usize, mut size: impl FnMut(usize) -> usize) -> Vec<Range<usize>> {
    let mut groups = Vec::new();
    let mut start = 0;
    while start < sections {
        let end = sections.min(start + size(start));
        groups.push(start..end);
        start = end;
    }
    groups
}

impl Links {
    /// Adds a link, unless it is a loop or is there already. Returns whether it is new.
    pub(crate) fn hear(&mut self, listener: usize, speaker: usize, timing: Timing) -> bool {
        let new = listener != speaker && !self.0[listener].contains_key(&speaker);
        if new {
            self.0[listener].insert(speaker, timing);
        }
        new
    }

    pub(crate) fn both_ways(&mut self, a: usize, b: usize) -> bool {
        self.hear(a, b, Timing::Delayed) | self.hear(b, a, Timing::Delayed)
    }

    pub(crate) fn line(&mut self, run: Range<usize>) {
        for section in run.start + 1..run.end {
            self.both_ways(section - 1, section);
        }
    }

    pub(crate) fn junctions(&mut self, run: Range<usize>, rng: &mut StdRng) {
        self.line(run.clone());
        let sections = run.len();
        let largest = LARGEST_JUNCTION.min(sections.div_ceil(3)) as f64;
        for (rank, hub) in
            sample(rng, sections, sections.div_ceil(SECTIONS_PER_JUNCTION)).into_iter().enumerate()
        {
            let size = (largest * 0.8f64.powi((rank % JUNCTION_SIZES) as i32)).ceil() as usize;
            for spoke in sample(rng, sections, size) {
                self.both_ways(run.start + hub, run.start + spoke);
            }
        }
    }

    /// Each section of the run hears the one ahead, and the last hears the first.
    pub(crate) fn cycle(&mut self, run: Range<usize>, delayed: impl Fn(usize) -> bool) {
        for hop in 0..run.len() {
            let timing = if delayed(hop) { Timing::Delayed } else { Timing::SameTick };
            self.hear(run.start + hop, run.start + (hop + 1) % run.len(), timing);
        }
    }

    fn short_cycles(&mut self, hops: usize) {
        for run in groups(self.0.len(), |_| hops) {
            self.cycle(run.clone(), |hop| hop + 1 == run.len());
            self.both_ways(run.start.saturating_sub(1), run.start);
        }
    }

    fn bypassed_chain(&mut self) {
        let last = self.0.len() - 1;
        for section in 0..last {
            self.hear(section, section + 1, Timing::SameTick);
            if section % BYPASS_HOPS == 0 {
                self.hear(section, last.min(section + BYPASS_HOPS), Timing::SameTick);
            }
        }
    }

    fn mesh(&mut self, rng: &mut StdRng) {
        let sections = self.0.len();
        self.line(0..sections);
        let mut missing = sections * MESH_MEAN_DEGREE.min(sections - 1) / 2 - (sections - 1);
        while missing > 0 {
            missing -= usize::from(
                self.both_ways(rng.random_range(0..sections), rng.random_range(0..sections)),
            );
        }
    }

    fn clique(&mut self, group: Range<usize>) {
        for a in group.clone() {
            for b in group.start..a {
                self.both_ways(a, b);
            }
        }
    }
}
