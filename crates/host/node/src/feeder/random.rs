//! Sensors that take a random value of their type now and then.

use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;
use trace::{Column, Kind};

/// A sensor keeps a value for a random time up to this.
const LONGEST_HOLD: Duration = Duration::from_secs(4);
/// Numbers stay within this of the one nearest zero, so that a model's arithmetic seldom overflows.
const SPREAD: i128 = 1_000;

pub struct Sensors<R> {
    sensors: BTreeMap<u32, Sensor>,
    trigger: u64,
    longest_hold: u64,
    rng: R,
}

struct Sensor {
    kind: Kind,
    bits: u64,
    changes_at: u64,
}

impl<R: Rng> Sensors<R> {
    /// `period` is the time between calls of [`Self::advance`].
    pub fn new(columns: BTreeMap<u32, Column>, period: Duration, rng: R) -> Self {
        let sensor =
            |(input, Column { kind, .. })| (input, Sensor { kind, bits: 0, changes_at: 0 });
        let longest_hold = (LONGEST_HOLD.div_duration_f64(period) as u64).max(1);
        Self { sensors: columns.into_iter().map(sensor).collect(), trigger: 0, longest_hold, rng }
    }

    pub fn advance(&mut self) {
        self.trigger += 1;
    }

    pub fn read(&mut self, input: u32) -> u64 {
        let sensor = self.sensors.get_mut(&input).expect("every input has a column");
        if self.trigger >= sensor.changes_at {
            sensor.bits = draw(&sensor.kind, &mut self.rng);
            sensor.changes_at = self.trigger + self.rng.random_range(1..=self.longest_hold);
        }
        sensor.bits
    }
}

/// Whether [`Sensors`] could give these bits.
pub fn may_draw(kind: &Kind, bits: u64) -> bool {
    kind.contains(bits)
        && match *kind {
            Kind::Bool | Kind::Enum(_) => true,
            Kind::Real => f64::from_bits(bits).abs() <= SPREAD as f64,
            Kind::Int { min, max } => {
                let distance = bits.wrapping_sub(0.clamp(min, max) as u64) as i64;
                i128::from(distance).abs() <= SPREAD
            }
        }
}

/// Any value of a type, or one near zero of a number.
fn draw(kind: &Kind, rng: &mut impl Rng) -> u64 {
    match *kind {
        Kind::Bool => rng.random_range(0..=1),
        Kind::Enum(ref names) => rng.random_range(0..names.len() as u64),
        Kind::Real => rng.random_range(-SPREAD as f64..SPREAD as f64).to_bits(),
        Kind::Int { min, max } => {
            let centre = 0.clamp(min, max);
            rng.random_range(min.max(centre - SPREAD)..=max.min(centre + SPREAD)) as u64
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::StdRng};

    #[test]
    fn sensors_stay_within_their_types_and_change_now_and_then() {
        let kinds = [
            Kind::Bool,
            Kind::Real,
            Kind::INT,
            Kind::Int { min: -9_000, max: -5_000 },
            Kind::Int { min: i128::from(u64::MAX) - 3, max: u64::MAX.into() },
            Kind::Enum(["Red".into(), "Yellow".into(), "Green".into()].into()),
        ];
        for kind in kinds {
            let columns = [(7, Column { name: "x".into(), kind: kind.clone() })].into();
            let period = Duration::from_millis(20);
            let mut sensors = Sensors::new(columns, period, StdRng::seed_from_u64(1));
            let mut read = || {
                sensors.advance();
                sensors.read(7)
            };
            let mut values: Vec<u64> = (0..10_000).map(|_| read()).collect();
            assert!(values.iter().all(|&bits| kind.contains(bits)), "{kind:?}");
            values.dedup();
            assert!((30..130).contains(&values.len()), "{kind:?}: {} changes", values.len());
        }
    }
}
