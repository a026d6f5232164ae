//! Sensor inputs: trains that run through the sections in order and then start again.
//!
//! The trains do not obey the signals, since the trace is written before the model runs.

use rand::{Rng, rngs::StdRng};
use std::io::{self, Write};
use trace::{Column, Kind, TraceWriter};

const SECTIONS_PER_TRAIN: usize = 8;
const SECTION_METRES: f64 = 200.0;
const METRES_A_TICK_AT_ONE_KMH: f64 = trace::TICK_MS / 1000.0 / 3.6;
/// About 1.4 m/s^2, as a chance of gaining or losing 1 km/h in a tick.
const ACCELERATION: f64 = 0.1;
const METRES_PER_AXLE: f64 = 6.0;
/// The chances in a tick that a piece of equipment fails, and that it is well again.
const FAILURE: f64 = 2e-6;
const REPAIR: f64 = 0.01;
/// The chance in a tick that a signaller asks for a route at a station.
const REQUEST: f64 = 0.002;
/// The chance in a tick that a cabinet measures its supply again.
const MEASUREMENT: f64 = 0.02;

/// What an input measures. A number is a section's, unless it says otherwise.
#[derive(Clone, Copy)]
pub enum Sensor {
    Track(usize),
    Speed(usize),
    /// Centimetres from the section's start to the train's head.
    Position(usize),
    /// Axles in the section.
    Axles(usize),
    /// The gap at a point's blade, which shakes under a train.
    Gap(usize),
    /// A contact that has this value unless its equipment has failed.
    Contact(bool),
    Volts,
    /// One of so many routes for a tick, and otherwise 0.
    Request(usize),
    Tick,
}

/// The inputs of sections that have a track circuit, a speed, and so many counters.
pub fn plain_sensors(sections: usize, counters: usize) -> Vec<(String, Sensor)> {
    let sensors = |n| {
        let counters = (0..counters).map(move |it| (format!("train_{n}[{it}]"), Sensor::Tick));
        [(format!("track_{n}"), Sensor::Track(n)), (format!("speed_{n}"), Sensor::Speed(n))]
            .into_iter()
            .chain(counters)
    };
    (0..sections).flat_map(sensors).collect()
}

/// A train, as one section sees it.
#[derive(Clone, Copy)]
struct Passage {
    speed_kmh: u8,
    head_metres: f64,
    length_metres: f64,
}

impl Sensor {
    fn kind(self) -> Kind {
        if let Sensor::Track(_) | Sensor::Contact(_) = self { Kind::Bool } else { Kind::INT }
    }

    fn read(self, last: Option<u64>, passages: &[Option<Passage>], rng: &mut StdRng) -> u64 {
        match self {
            Sensor::Track(n) => passages[n].is_some().into(),
            Sensor::Speed(n) => passages[n].map_or(0, |it| it.speed_kmh.into()),
            Sensor::Position(n) => passages[n].map_or(0, |it| (it.head_metres * 100.0) as u64),
            Sensor::Axles(n) => passages[n].map_or(0, |it| {
                let tail_metres = (it.head_metres - it.length_metres).max(0.0);
                ((it.head_metres.min(SECTION_METRES) - tail_metres) / METRES_PER_AXLE).ceil() as u64
            }),
            Sensor::Gap(n) => passages[n].map_or(5, |_| rng.random_range(0..30)),
            Sensor::Contact(usual) => {
                let has_failed = last.is_some_and(|it| it != u64::from(usual));
                let changes = rng.random_bool(if has_failed { REPAIR } else { FAILURE });
                (usual ^ has_failed ^ changes).into()
            }
            Sensor::Volts => last
                .filter(|_| !rng.random_bool(MEASUREMENT))
                .unwrap_or_else(|| rng.random_range(224..=236)),
            Sensor::Request(routes) if rng.random_bool(REQUEST) => {
                rng.random_range(0..=routes as u64)
            }
            Sensor::Request(_) => 0,
            Sensor::Tick => last.map_or(0, |it| it + 1),
        }
    }
}

struct Train {
    tail_metres: f64,
    length_metres: f64,
    speed_kmh: u8,
    target_kmh: u8,
}

fn line_speed(rng: &mut StdRng) -> u8 {
    rng.random_range(40..=200)
}

impl Train {
    fn advance(&mut self, rng: &mut StdRng) {
        self.tail_metres += f64::from(self.speed_kmh) * METRES_A_TICK_AT_ONE_KMH;
        if self.speed_kmh == self.target_kmh {
            self.target_kmh = line_speed(rng);
        } else if rng.random_bool(ACCELERATION) {
            self.speed_kmh = self.target_kmh.clamp(self.speed_kmh - 1, self.speed_kmh + 1);
        }
    }
}

pub fn write_trace(
    sections: usize,
    sensors: &[(String, Sensor)],
    ticks: u64,
    rng: &mut StdRng,
    out: &mut impl Write,
) -> io::Result<()> {
    let mut trains: Vec<_> = (0..sections.div_ceil(SECTIONS_PER_TRAIN))
        .map(|_| Train {
            tail_metres: rng.random_range(0.0..sections as f64 * SECTION_METRES),
            length_metres: rng.random_range(40.0..180.0),
            speed_kmh: line_speed(rng),
            target_kmh: line_speed(rng),
        })
        .collect();

    let column =
        |(name, sensor): &(String, Sensor)| Column { name: name.clone(), kind: sensor.kind() };
    let mut trace = TraceWriter::new(out, &Vec::from_iter(sensors.iter().map(column)))?;

    let (mut passages, mut row) = (vec![None; sections], vec![None; sensors.len()]);
    for _ in 0..ticks {
        passages.fill(None);
        for train in &mut trains {
            train.advance(rng);
            let &mut Train { tail_metres, length_metres, speed_kmh, .. } = train;
            for end in [tail_metres, tail_metres + length_metres] {
                let passed = (end / SECTION_METRES) as usize;
                let head_metres = tail_metres + length_metres - passed as f64 * SECTION_METRES;
                passages[passed % sections] =
                    Some(Passage { speed_kmh, head_metres, length_metres });
            }
        }
        for (value, (_, sensor)) in row.iter_mut().zip(sensors) {
            *value = Some(sensor.read(*value, &passages, rng));
        }
        trace.write_row(row.iter().copied())?;
    }
    trace.finish()
}
