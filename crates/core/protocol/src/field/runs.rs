//! A stream's latest values, kept as an output cell has them, so that each is encoded once.

use super::Saved;
use super::cells::VALUES_SHOWN;
use port::bytes::{MAX_VARINT, Pen, Put};

const VALUE_BYTES: usize = 2 * MAX_VARINT + 1;

/// Their ticks rise by one.
#[derive(Clone, Debug)]
#[repr(C)]
pub(super) struct Run {
    /// None until it has a value.
    pub last: Option<Saved>,
    count: usize,
    /// The birth of the value before the first, and of the last, as [`Saved::put`] gives them.
    before: i64,
    born: i64,
    /// Of each value, in a byte of its own. The last's is the lowest.
    lengths: u64,
    used: usize,
    bytes: [u8; VALUES_SHOWN * VALUE_BYTES],
}

const _: () = assert!(VALUES_SHOWN <= size_of::<u64>());

impl Run {
    pub const EMPTY: Self =
        Self { last: None, count: 0, before: 0, born: 0, lengths: 0, used: 0, bytes: [0; _] };

    #[inline]
    pub fn warm(&self) {
        (0..3)
            .for_each(|line| port::cache::warm_at(&self.bytes, (line * 56usize).wrapping_sub(64)));
    }

    #[inline]
    pub fn push(&mut self, saved: Saved) {
        if self.last.replace(saved).is_none_or(|last| last.tick + 1 != saved.tick) {
            (self.count, self.used, self.before, self.born) = (0, 0, 0, 0);
        } else if self.count == VALUES_SHOWN {
            let length = usize::from((self.lengths >> (8 * (VALUES_SHOWN - 1))) as u8);
            (self.before, self.count) = (self.first().0, self.count - 1);
            self.bytes.copy_within(length..self.used, 0);
            self.used -= length;
        }
        let mut out = Pen { bytes: &mut self.bytes, at: self.used };
        self.born = saved.put(self.born, &mut out);
        self.lengths = self.lengths << 8 | (out.at - self.used) as u64;
        (self.used, self.count) = (out.at, self.count + 1);
    }

    /// The birth of the first value, and the bytes after that.
    #[inline]
    fn first(&self) -> (i64, &[u8]) {
        let mut rest = &self.bytes[..self.used];
        let step: i64 = port::bytes::Take::number(&mut rest).expect("it has a value");
        (self.before + step, rest)
    }

    /// As [`Saved::put_run`].
    #[inline]
    pub fn put(&self, out: &mut Pen) {
        let Some(last) = &self.last else { return out.put_array([0, 0]) };
        let (born, rest) = self.first();
        out.put(self.count);
        out.put(last.tick + 1 - self.count as u64);
        out.put(born);
        out.bytes[out.at..][..rest.len()].copy_from_slice(rest);
        out.at += rest.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use core::time::Duration;

    #[test]
    fn a_run_has_the_bytes_of_its_last_values_since_a_gap() {
        let (mut run, mut values) = (Run::EMPTY, Vec::new());
        for tick in (0..30u64).chain(40..43).chain(200..230) {
            let (mut kept, mut anew) = (Pen { bytes: &mut [0; 256], at: 0 }, Vec::new());
            run.put(&mut kept);
            Saved::put_run(&values[values.len().saturating_sub(VALUES_SHOWN)..], &mut anew);
            assert_eq!(kept.written(), anew);
            let born = (tick % 5 > 0).then(|| Duration::from_micros(tick << (tick % 50)));
            let bits = if tick < 200 { tick } else { u64::MAX / 2 };
            let saved = Saved { tick, bits, born, lag_ms: 9 * tick as u16 };
            values.retain(|_| ![40, 200].contains(&tick));
            values.push(saved);
            run.push(saved);
        }
    }
}
