//! Varints and byte runs, for cells and log entries. A short or malformed input gives `None`.
//!
//! A varint is LEB128, with signed numbers in zigzag order, as in postcard. The loops are ours, since
//! `integer-encoding`'s cost controllers and media more CPU.

use alloc::vec::Vec;

/// The longest varint.
pub const MAX_VARINT: usize = 10;

const MORE: u8 = 0x80;

/// An integer as the unsigned number that stands for it.
pub trait Number: Sized {
    fn to_wire(self) -> u64;
    fn from_wire(wire: u64) -> Option<Self>;
}

macro_rules! unsigned {
    ($($type:ty),*) => {$(
        impl Number for $type {
            #[inline(always)]
            fn to_wire(self) -> u64 {
                self as u64
            }

            #[inline(always)]
            fn from_wire(wire: u64) -> Option<Self> {
                wire.try_into().ok()
            }
        }
    )*};
}
unsigned!(u8, u32, u64, usize);

impl Number for i64 {
    #[inline(always)]
    fn to_wire(self) -> u64 {
        (self << 1 ^ self >> 63) as u64
    }

    #[inline(always)]
    fn from_wire(wire: u64) -> Option<Self> {
        Some((wire >> 1) as i64 ^ -((wire & 1) as i64))
    }
}

/// Appending to a buffer. Callers reserve its room once, so that no call allocates.
pub trait Put {
    fn put_byte(&mut self, byte: u8);

    #[inline(always)]
    fn put_array<const N: usize>(&mut self, bytes: [u8; N]) {
        bytes.into_iter().for_each(|byte| self.put_byte(byte));
    }

    #[inline(always)]
    fn put(&mut self, number: impl Number) {
        let mut wire = number.to_wire();
        while wire >= MORE.into() {
            self.put_byte(wire as u8 | MORE);
            wire >>= 7;
        }
        self.put_byte(wire as u8);
    }
}

impl Put for Vec<u8> {
    #[inline(always)]
    fn put_byte(&mut self, byte: u8) {
        self.push(byte);
    }
}

/// Fills a slice from its front, and panics at its end. Unlike a vector's length, its place can
/// stay in a register.
pub struct Pen<'a> {
    pub bytes: &'a mut [u8],
    pub at: usize,
}

impl Put for Pen<'_> {
    #[inline(always)]
    fn put_byte(&mut self, byte: u8) {
        self.bytes[self.at] = byte;
        self.at += 1;
    }

    #[inline(always)]
    fn put_array<const N: usize>(&mut self, bytes: [u8; N]) {
        self.bytes[self.at..][..N].copy_from_slice(&bytes);
        self.at += N;
    }
}

impl Pen<'_> {
    #[inline(always)]
    pub fn written(&self) -> &[u8] {
        &self.bytes[..self.at]
    }
}

/// Taking from the front of a slice.
pub trait Take<'a> {
    fn number<N: Number>(&mut self) -> Option<N>;
    fn run(&mut self, length: usize) -> Option<&'a [u8]>;

    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.run(N)?.first_chunk().copied()
    }
}

impl<'a> Take<'a> for &'a [u8] {
    #[inline(always)]
    fn number<N: Number>(&mut self) -> Option<N> {
        let mut byte = *self.split_off_first()?;
        let (mut wire, mut shift) = (u64::from(byte & !MORE), 0u32);
        while byte >= MORE {
            (byte, shift) = (*self.split_off_first()?, shift.wrapping_add(7));
            if shift == u64::BITS - 1 && byte > 1 {
                return None;
            }
            wire |= u64::from(byte & !MORE).wrapping_shl(shift);
        }
        N::from_wire(wire)
    }

    #[inline]
    fn run(&mut self, length: usize) -> Option<&'a [u8]> {
        self.split_off(..length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_are_written_as_postcard_writes_them_and_come_back() {
        for bits in (0..64).flat_map(|shift| [1u64 << shift, (1 << shift) - 1, u64::MAX << shift]) {
            let mut bytes = Vec::new();
            bytes.put(bits);
            bytes.put(bits as i64);
            assert_eq!(bytes, postcard::to_stdvec(&(bits, bits as i64)).unwrap());
            let mut rest = &bytes[..];
            assert_eq!((rest.number(), rest.number()), (Some(bits), Some(bits as i64)));
            assert!(rest.is_empty());
        }
    }

    #[test]
    fn a_number_that_is_cut_short_or_too_large_is_refused() {
        let overlong = [[0xff; 9].as_slice(), &[2]].concat();
        for mut bytes in [&[][..], &[0x80], &[0xff; 11], &overlong] {
            assert_eq!(bytes.number::<u64>(), None);
        }
        assert_eq!([0x80, 2].as_slice().number::<u8>(), None);
    }
}
