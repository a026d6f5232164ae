//! Varints and byte runs, for cells and log entries. A short or malformed input gives `None`.

use integer_encoding::VarInt;

/// The longest varint.
pub const MAX_VARINT: usize = 10;

/// Appending to a buffer. Callers reserve its room once, so that no call allocates.
pub trait Put {
    fn put(&mut self, number: impl VarInt);
}

impl Put for Vec<u8> {
    #[inline(always)]
    fn put(&mut self, number: impl VarInt) {
        let mut bytes = [0; MAX_VARINT];
        let length = number.encode_var(&mut bytes);
        // Most are one byte, for which a call of `memcpy` is slow.
        bytes[..length].iter().for_each(|&byte| self.push(byte));
    }
}

/// Taking from the front of a slice.
pub trait Take<'a> {
    fn number<N: VarInt>(&mut self) -> Option<N>;
    fn run(&mut self, length: usize) -> Option<&'a [u8]>;
}

impl<'a> Take<'a> for &'a [u8] {
    #[inline(always)]
    fn number<N: VarInt>(&mut self) -> Option<N> {
        let (number, length) = N::decode_var(self)?;
        *self = &self[length..];
        Some(number)
    }

    #[inline]
    fn run(&mut self, length: usize) -> Option<&'a [u8]> {
        self.split_off(..length)
    }
}
