//! A country's map: stations and open line, in the districts of its interlockings.

use super::control_table::ControlTable;
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::StdRng};
use std::ops::{Range, RangeInclusive};

/// Sections of the first district, unless that is over `LARGEST_SHARE` of the railway.
const LARGEST_DISTRICT: RangeInclusive<usize> = 520..=760;
const LARGEST_SHARE: f64 = 0.45;
/// The size of every other district, as a share of the first.
const OTHER_DISTRICTS: Range<f64> = 0.12..0.9;
/// Sections of the capital's station, and the least that any station has.
const LARGEST_STATION: usize = 160;
const SMALLEST_STATION: usize = 4;
/// The sizes of stations follow a Pareto law with this exponent.
const STATION_EXPONENT: f64 = 1.3;
const LINE_SECTIONS: RangeInclusive<usize> = 2..=12;
/// The share of lines that branch off an earlier station of their district.
const BRANCHES: f64 = 0.15;
/// The share of districts whose last line runs into an earlier district, and so closes a loop.
const LOOPS: f64 = 0.4;

/// What an interlocking's supplier passes through a `pre`, besides the proofs.
#[derive(Clone, Copy, PartialEq)]
pub enum Buffered {
    Nothing,
    Detections,
    Orders,
}

pub struct District {
    pub places: Range<usize>,
    pub buffered: Buffered,
}

/// A station, or one section of open line.
pub struct Place {
    pub sections: Range<usize>,
    /// A station has one.
    pub table: Option<ControlTable>,
    pub behind: Option<usize>,
    pub ahead: Vec<usize>,
}

#[derive(Default)]
pub struct Network {
    pub districts: Vec<District>,
    pub places: Vec<Place>,
}

impl Network {
    /// Sections and districts come to `controllers`, which is 2 or more.
    pub fn new(controllers: usize, rng: &mut StdRng) -> Self {
        let largest =
            (rng.random_range(LARGEST_DISTRICT) as f64).min(controllers as f64 * LARGEST_SHARE);
        let (mut network, mut left, mut share) = (Self::default(), controllers, 1.0);
        while left > 0 {
            let wanted = (largest * share).ceil() as usize;
            // Another district needs an interlocking and a section.
            let sections = if wanted + 3 > left { left - 1 } else { wanted };
            network.add_district(sections, rng);
            left -= sections + 1;
            share = rng.random_range(OTHER_DISTRICTS);
        }
        network
    }

    pub fn sections(&self) -> usize {
        self.places.last().map_or(0, |it| it.sections.end)
    }

    fn add_district(&mut self, sections: usize, rng: &mut StdRng) {
        let (first, end) = (self.places.len(), self.sections() + sections);
        let mut behind = self.junction(0..first, rng);
        // The main stations of the districts shrink with their rank.
        let mut station =
            (LARGEST_STATION as f64 / ((self.districts.len() + 1) as f64).sqrt()) as usize;
        while self.sections() < end {
            station = station.min(SMALLEST_STATION.max(sections / 3)).min(end - self.sections());
            if station >= SMALLEST_STATION {
                behind = Some(self.add_place(Some(ControlTable::new(station, rng)), behind));
            }
            if rng.random_bool(BRANCHES) {
                behind = self.junction(first..self.places.len(), rng).or(behind);
            }
            for _ in 0..rng.random_range(LINE_SECTIONS).min(end - self.sections()) {
                behind = Some(self.add_place(None, behind));
            }
            let scale = (1.0 - rng.random::<f64>()).powf(-1.0 / STATION_EXPONENT);
            station = ((SMALLEST_STATION as f64 * scale) as usize).min(LARGEST_STATION / 2);
        }
        let places = first..self.places.len();
        if rng.random_bool(LOOPS) {
            let junction = self.junction(0..first, rng);
            self.places[places.end - 1].ahead.extend(junction);
        }
        let buffered =
            [Buffered::Nothing, Buffered::Detections, Buffered::Orders][rng.random_range(0..3)];
        self.districts.push(District { places, buffered });
    }

    /// One of the stations among these places, or else the last place.
    fn junction(&self, mut among: Range<usize>, rng: &mut StdRng) -> Option<usize> {
        let stations = Vec::from_iter(among.clone().filter(|&it| self.places[it].table.is_some()));
        stations.choose(rng).copied().or(among.next_back())
    }

    fn add_place(&mut self, table: Option<ControlTable>, behind: Option<usize>) -> usize {
        let (number, start) = (self.places.len(), self.sections());
        let sections = start..start + table.as_ref().map_or(1, ControlTable::cells);
        self.places.push(Place { sections, table, behind, ahead: Vec::new() });
        if let Some(behind) = behind {
            self.places[behind].ahead.push(number);
        }
        number
    }
}
