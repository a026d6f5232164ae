//! When a controller's triggers come, and when what it writes at each gets through.

use super::network::Setting;
use crate::Conditions;
use std::ops::RangeInclusive;
use xxhash_rust::xxh3::xxh3_64;

/// From a trigger, or a medium's refresh, until what it writes can be read.
const HANDLING_MS: f64 = 0.15;
/// A recorder's wait for its own clock and its fsync: mostly the least, now and then the most.
const RECORDER_MS: RangeInclusive<f64> = 2.0..=10.0;
/// Small hosts stand still together, this often.
const STALL_EVERY_MS: f64 = 1_500.0;

/// One trigger, with times in milliseconds.
#[derive(Clone, Copy)]
pub struct Trigger {
    pub number: f64,
    pub time: f64,
    /// When its medium sends what it wrote.
    pub seen: f64,
}

/// A controller's crystal, and that of its medium.
pub struct Clock<'a> {
    conditions: &'a Conditions,
    seed: u64,
    /// What its own work and its host's queues add to `HANDLING_MS`.
    busy_ms: f64,
    /// One way to its recorders.
    log_ms: f64,
    stall_ms: f64,
    period: f64,
    phase: f64,
    medium_period: f64,
    medium_phase: f64,
}

impl<'a> Clock<'a> {
    /// A controller that asks too much of some resource gets a slower clock.
    pub fn new(conditions: &'a Conditions, setting: &Setting, seed: u64) -> Self {
        let &Setting { demand, log_ms, stall_ms } = setting;
        let seed = xxh3_64(&seed.to_le_bytes());
        let [drift, phase, medium_drift, medium_phase] = draws(seed, u64::MAX);
        let drifted =
            |ms: f64, draw: f64| ms / (1.0 + conditions.drift_ppm * 1e-6 * (2.0 * draw - 1.0));
        let period = drifted(conditions.trigger_ms() * demand.stretch, drift);
        let medium_period = drifted(conditions.medium_ms, medium_drift);
        let (phase, medium_phase) = (phase * period, medium_phase * medium_period);
        Self {
            conditions,
            seed,
            busy_ms: demand.busy_ms,
            log_ms,
            stall_ms,
            period,
            phase,
            medium_period,
            medium_phase,
        }
    }

    /// The first trigger from number `least` on that is not before `time`.
    pub fn first_after(&self, least: f64, time: f64) -> Trigger {
        let jitter_ms = self.conditions.jitter_ms;
        let first_possible = (time - self.phase - jitter_ms) / self.period + 1.0;
        let mut number = later(least, f64::from(first_possible as i32));
        let time = loop {
            let [jitter, ..] = draws(self.seed, number as i64 as u64);
            let comes = self.phase + number * self.period + jitter_ms * (2.0 * jitter - 1.0);
            let stalled = f64::from((comes / STALL_EVERY_MS) as i32) * STALL_EVERY_MS;
            let comes = later(comes, stalled + self.stall_ms);
            if comes >= time {
                break comes;
            }
            number += 1.0;
        };
        let written = time + HANDLING_MS + self.busy_ms;
        let refreshes = ((written - self.medium_phase) / self.medium_period + 1.0) as i64;
        let seen = self.medium_phase + refreshes as f64 * self.medium_period + HANDLING_MS;
        Trigger { number, time, seen }
    }

    /// When what a trigger logged is on two disks.
    pub fn saved(&self, trigger: &Trigger) -> f64 {
        let [_, disk, ..] = draws(self.seed, trigger.number as i64 as u64);
        let recorder =
            RECORDER_MS.start() + (RECORDER_MS.end() - RECORDER_MS.start()) * disk.powi(8);
        trigger.seen + self.log_ms + recorder
    }

    /// When the receipts for that are back.
    pub fn committed(&self, trigger: &Trigger) -> f64 {
        let [_, _, way_back, _] = draws(self.seed, trigger.number as i64 as u64);
        self.saved(trigger) + way_back * self.conditions.medium_ms + self.log_ms
    }
}

/// Four numbers from 0 to 1, always the same for a seed and an index.
pub fn draws(seed: u64, index: u64) -> [f64; 4] {
    let bits = xxh3_64(&seed.wrapping_add(index).to_le_bytes());
    [0, 16, 32, 48].map(|shift| f64::from((bits >> shift) as u16) / 65_536.0)
}

/// `f64::max` without its care for NaN.
pub fn later(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}

/// The same for `f64::min`.
pub fn earlier(a: f64, b: f64) -> f64 {
    if a < b { a } else { b }
}
