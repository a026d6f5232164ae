//! Varints and byte runs, for cells and log entries. A short or malformed input gives `None`.
//!
//! A varint is LEB128, with signed numbers in zigzag order, as in postcard. The loops are ours, since
//! `integer-encoding`'s cost controllers and media more CPU.
//!
//! A trigger runs each line of code about once, from a cold cache. So only a number of one byte is handled in place,
//! and all longer ones share one routine, which has no loop to mispredict.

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

/// The mark in each byte of a word.
const MARKS: u64 = u64::from_le_bytes([MORE; 8]);
const WORD: usize = size_of::<u64>();

/// Writes a varint of two bytes or more at the front of `bytes`, and returns its length. It may change the bytes after.
#[inline(never)]
fn put_long(bytes: &mut [u8], wire: u64) -> usize {
    let Some([word @ .., ninth, tenth]) = bytes.first_chunk_mut::<MAX_VARINT>() else {
        return put_exactly(bytes, wire);
    };
    if wire >> 14 == 0 {
        *word = ((wire + (wire & !0x7f)) | u64::from(MORE)).to_le_bytes();
        return 2;
    }
    let spread = |bits: u64, low: u64, by: u32| bits & low | (bits & !low) << by;
    let bits = spread(wire & (u64::MAX >> WORD), 0x0fff_ffff, 4);
    let bits = spread(spread(bits, 0x3fff_0000_3fff, 2), 0x007f_007f_007f_007f, 1);
    // Most reals have bits left over. The highest of those is also the ninth byte's mark.
    if let rest @ 1.. = (wire >> (7 * WORD)) as u8 {
        (*word, *ninth, *tenth) = ((bits | MARKS).to_le_bytes(), rest, 1);
        return WORD + 1 + usize::from(rest >= MORE);
    }
    let last = (bits | 1).ilog2() & !7;
    *word = (bits | MARKS & !(u64::MAX << last)).to_le_bytes();
    last as usize / 8 + 1
}

/// The same near the end of a slice.
#[cold]
#[inline(never)]
fn put_exactly(bytes: &mut [u8], wire: u64) -> usize {
    let mut varint = [0; MAX_VARINT];
    let length = put_long(&mut varint, wire);
    bytes[..length].copy_from_slice(&varint[..length]);
    length
}

/// The varint at the front of `bytes` and its length, which is zero if there is none.
#[inline(never)]
fn take_long(bytes: &[u8]) -> (u64, usize) {
    let word = match bytes.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => bytes.iter().rfold(MARKS, |word, &byte| word << 8 | u64::from(byte)),
    };
    let ends = !word & MARKS;
    let gather = |bits: u64, low: u64, by: u32| bits & low | (bits & !low) >> by;
    let bits = gather(word & (ends ^ ends.wrapping_sub(1)) & !MARKS, 0x00ff_00ff_00ff_00ff, 1);
    let bits = gather(gather(bits, 0xffff_0000_ffff, 2), 0xffff_ffff, 4);
    if ends != 0 {
        return (bits, ends.trailing_zeros() as usize / 8 + 1);
    }
    let (rest, length) = match bytes.get(WORD..) {
        Some(&[ninth @ ..MORE, ..]) => (ninth, WORD + 1),
        Some(&[ninth, tenth @ ..=1, ..]) => (ninth & !MORE | tenth << 7, MAX_VARINT),
        _ => return (0, 0),
    };
    (bits | u64::from(rest) << (7 * WORD), length)
}

/// Appending to a buffer. Callers reserve its room once, so that no call allocates.
pub trait Put {
    fn put_byte(&mut self, byte: u8);
    fn put_array<const N: usize>(&mut self, bytes: [u8; N]);
    fn put(&mut self, number: impl Number);

    /// In postcard's format.
    #[inline(always)]
    fn put_value(&mut self, value: &impl serde::Serialize) {
        postcard::serialize_with_flavor(value, Sink(self)).expect("a sink takes any byte");
    }
}

/// Byte by byte, since a call of `memcpy` for each field is slower.
struct Sink<'a, P: ?Sized>(&'a mut P);

impl<P: Put + ?Sized> postcard::ser_flavors::Flavor for Sink<'_, P> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.put_byte(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

impl Put for Vec<u8> {
    #[inline(always)]
    fn put_byte(&mut self, byte: u8) {
        self.push(byte);
    }

    #[inline(always)]
    fn put_array<const N: usize>(&mut self, bytes: [u8; N]) {
        self.extend_from_slice(&bytes);
    }

    #[inline(always)]
    fn put(&mut self, number: impl Number) {
        push(self, number.to_wire());
    }
}

#[inline(never)]
fn push(bytes: &mut Vec<u8>, wire: u64) {
    if wire < MORE.into() {
        return bytes.push(wire as u8);
    }
    let (start, mut varint) = (bytes.len(), [0; MAX_VARINT]);
    if bytes.capacity() - start < MAX_VARINT {
        let length = put_long(&mut varint, wire);
        return bytes.extend_from_slice(&varint[..length]);
    }
    bytes.extend_from_slice(&varint);
    let length = put_long(&mut bytes[start..], wire);
    bytes.truncate(start + length);
}

/// Fills a slice from its front, and panics at its end. The bytes after its place may change too.
/// Unlike a vector's length, that place can stay in a register.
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
        self.at = self.at.wrapping_add(N);
    }

    #[inline(always)]
    fn put(&mut self, number: impl Number) {
        match number.to_wire() {
            wire if wire < MORE.into() => self.put_byte(wire as u8),
            wire => self.at = self.at.wrapping_add(put_long(&mut self.bytes[self.at..], wire)),
        }
    }
}

impl Pen<'_> {
    #[inline(always)]
    pub fn written(&self) -> &[u8] {
        &self.bytes[..self.at]
    }
}

/// Room for a cell or an entry. It checks its place only when it is read, and panics then if it has overflowed. As with a
/// [`Pen`], the bytes after that place may change too.
#[derive(Clone, Debug)]
#[repr(C)]
pub struct Sheet {
    pub at: usize,
    bytes: [u8; Self::ROOM + Self::LONGEST_FIELD],
}

impl Default for Sheet {
    fn default() -> Self {
        Self { at: 0, bytes: [0; _] }
    }
}

impl Sheet {
    const ROOM: usize = crate::MAX_PAYLOAD.next_power_of_two();
    const LONGEST_FIELD: usize = 32;

    #[inline(always)]
    pub fn written(&self) -> &[u8] {
        &self.bytes[..Self::ROOM][..self.at]
    }

    /// Asks the cache for as much as is usually written.
    #[inline(always)]
    pub fn warm(&self) {
        (0..3).for_each(|line| crate::cache::warm_at(&self.bytes, 64 * line));
    }

    /// A field at an earlier place.
    #[inline(always)]
    pub fn field<const N: usize>(&mut self, at: usize) -> &mut [u8; N] {
        const { assert!(N <= Self::LONGEST_FIELD) };
        self.bytes[at % Self::ROOM..].first_chunk_mut().expect("there is room after any place")
    }

    /// Puts the first `length` of these bytes. That is quickest if more follow them.
    #[inline(always)]
    pub fn put_front(&mut self, bytes: &[u8], length: usize) {
        match bytes.first_chunk::<{ Self::LONGEST_FIELD }>().filter(|it| length <= it.len()) {
            Some(&all) => *self.field(self.at) = all,
            None => self.bytes[self.at..][..length].copy_from_slice(&bytes[..length]),
        }
        self.at = self.at.wrapping_add(length);
    }
}

impl Put for Sheet {
    #[inline(always)]
    fn put_byte(&mut self, byte: u8) {
        self.put_array([byte]);
    }

    #[inline(always)]
    fn put_array<const N: usize>(&mut self, bytes: [u8; N]) {
        *self.field(self.at) = bytes;
        self.at = self.at.wrapping_add(N);
    }

    #[inline(always)]
    fn put(&mut self, number: impl Number) {
        match number.to_wire() {
            wire if wire < MORE.into() => self.put_byte(wire as u8),
            wire => {
                let length = put_long(self.field::<MAX_VARINT>(self.at), wire);
                self.at = self.at.wrapping_add(length);
            }
        }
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
        if let &[byte @ ..MORE, ref rest @ ..] = *self {
            *self = rest;
            return N::from_wire(byte.into());
        }
        let (wire, length) = take_long(self);
        *self = self.get(length..).filter(|_| length > 0)?;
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
            let expected = postcard::to_stdvec(&(bits, bits as i64)).unwrap();
            for spare in 0..2 * MAX_VARINT {
                let mut bytes = Vec::with_capacity(expected.len() + spare);
                let mut pen = Pen { bytes: &mut vec![0xff; expected.len() + spare], at: 0 };
                bytes.put(bits);
                bytes.put(bits as i64);
                pen.put(bits);
                pen.put(bits as i64);
                assert_eq!((&bytes[..], pen.written()), (&expected[..], &expected[..]));
                let mut sheet = Sheet::default();
                sheet.put(bits);
                sheet.put(bits as i64);
                sheet.put_front(&[7; 40][spare..], 2 * spare % (41 - spare));
                assert_eq!(
                    sheet.written(),
                    [&expected, &[7; 40][..2 * spare % (41 - spare)]].concat()
                );
                assert_eq!(bytes.capacity(), expected.len() + spare);
                let mut rest = &*pen.bytes;
                assert_eq!((rest.number(), rest.number()), (Some(bits), Some(bits as i64)));
                assert_eq!(rest.len(), spare);
            }
        }
    }

    #[test]
    #[should_panic = "out of range"]
    fn a_sheet_that_has_overflowed_cannot_be_read() {
        let mut sheet = Sheet::default();
        (0..=Sheet::ROOM).for_each(|_| sheet.put_byte(1));
        sheet.written();
    }

    #[test]
    fn a_number_that_is_cut_short_or_too_large_is_refused() {
        let overlong = [[0xff; 9].as_slice(), &[2]].concat();
        for mut bytes in
            [&[][..], &[0x80], &[0xff; 7], &[0xff; 8], &[0xff; 9], &[0xff; 11], &overlong]
        {
            assert_eq!(bytes.number::<u64>(), None);
        }
        assert_eq!([0x80, 2].as_slice().number::<u8>(), None);
    }
}
