//! The few bytes at the end of a sample that its seal does not cover, so that a medium may read and replace them.
//!
//! ```text
//!   | seal | payload |                       the seal's lowest bit is clear
//!   | seal | payload | annex | its length |  that bit is set
//! ```
//!
//! Nothing vouches for an annex. A reader believes only what it can check for itself.

use crate::SEAL_BYTES;

/// The bit of a seal that says whether its sample has an annex.
pub(crate) const FLAG: u8 = 1;

/// What an annex of so many bytes adds to a sample.
pub const fn room(bytes: usize) -> usize {
    bytes + 1
}

/// The seal and the payload of a sample, and its annex, which is empty if there is none.
#[inline(always)]
pub fn split(sample: &[u8]) -> (&[u8], &[u8]) {
    match sample {
        [first, .., length] if first & FLAG != 0 => {
            let rest = &sample[..sample.len() - 1];
            rest.split_at(rest.len().saturating_sub(usize::from(*length)))
        }
        _ => (sample, &[]),
    }
}

/// Gives another annex to the sample in the first `length` bytes of `buffer`, and returns its new length. An annex that
/// is empty, or for which the buffer has no room, is left out.
#[inline]
pub fn replace(buffer: &mut [u8], length: usize, annex: &[u8]) -> usize {
    let start = split(&buffer[..length]).0.len();
    if start < SEAL_BYTES {
        return length;
    }
    append(buffer, start, annex)
}

/// The same for a sample that has none, and ends at `start`.
#[inline]
pub(crate) fn append(buffer: &mut [u8], start: usize, annex: &[u8]) -> usize {
    match (buffer.get_mut(start..start + room(annex.len())), u8::try_from(annex.len())) {
        (Some([bytes @ .., last]), Ok(count @ 1..)) => {
            bytes.copy_from_slice(annex);
            *last = count;
            buffer[0] |= FLAG;
            start + room(annex.len())
        }
        _ => {
            buffer[0] &= !FLAG;
            start
        }
    }
}
