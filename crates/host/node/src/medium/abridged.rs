//! Sends each entry of a log once, although its cell shows it until it is receipted.
//!
//! An *abridged* sample leaves out a stretch with which the last sample of its cell ended:
//!
//! ```text
//!   | where the stretch was | its length | its hash | the bytes before it | the bytes after it |
//! ```
//!
//! A peer that lacks the stretch reports the frame as missing, and so is sent the whole sample. The other two recorders
//! commit meanwhile. journal/entries-sent-once.md has the gains.

use port::bytes::{Put, Take};
use std::ops::Range;

/// A stretch is found by so many of its last bytes.
const KEY_BYTES: usize = 8;
/// A shorter one would save next to nothing.
const LEAST_BYTES: usize = 24;
/// Entries often end alike, so the key may be in several places.
const MOST_PLACES: usize = 16;

fn hash(stretch: &[u8]) -> [u8; 4] {
    (xxhash_rust::xxh3::xxh3_64(stretch) as u32).to_le_bytes()
}

/// Where `sample` has the longest end of `last`.
fn stretch(last: &[u8], sample: &[u8]) -> Option<Range<usize>> {
    let key = last.last_chunk::<KEY_BYTES>()?;
    let places = sample.array_windows().enumerate().filter(|it| it.1 == key);
    let stretches = places.take(MOST_PLACES).map(|(at, _)| {
        let end = at + KEY_BYTES;
        let pairs = sample[..end].iter().rev().zip(last.iter().rev());
        end - pairs.take_while(|(a, b)| a == b).count()..end
    });
    stretches.max_by_key(Range::len).filter(|it| it.len() >= LEAST_BYTES)
}

/// Returns false if `sample` has too little of `last`.
pub fn abridge(last: &[u8], sample: &[u8], into: &mut Vec<u8>) -> bool {
    let Some(stretch) = stretch(last, sample) else { return false };
    into.clear();
    into.put(stretch.start);
    into.put(stretch.len());
    into.extend_from_slice(&hash(&sample[stretch.clone()]));
    into.extend_from_slice(&sample[..stretch.start]);
    into.extend_from_slice(&sample[stretch.end..]);
    true
}

/// Turns the last sample, in the first `length` bytes of `cell`, into the next. Gives that one's length.
pub fn restore(mut abridged: &[u8], cell: &mut [u8], length: usize) -> Option<usize> {
    let (start, kept): (usize, usize) = (abridged.number()?, abridged.number()?);
    let stretch = length.checked_sub(kept)?..length;
    let is_there = abridged.array()? == hash(&cell[stretch.clone()]);
    let (before, after) = abridged.split_at_checked(start)?;
    let length = abridged.len() + kept;
    (is_there && length <= cell.len()).then(|| {
        cell.copy_within(stretch, start);
        cell[..start].copy_from_slice(before);
        cell[start + kept..length].copy_from_slice(after);
        length
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::seeded(256))]

        #[test]
        fn a_sample_comes_back_whole_and_only_from_the_right_one_before(
            parts in vec(vec(0..3u8, 0..100), 3),
            kept in vec(0..3u8, LEAST_BYTES..300),
            flipped in 1..=LEAST_BYTES,
        ) {
            let last = [&parts[0][..], &kept].concat();
            let (sample, mut abridged) = ([&parts[1][..], &kept, &parts[2]].concat(), Vec::new());
            prop_assert!(abridge(&last, &sample, &mut abridged));
            prop_assert!(abridged.len() <= sample.len() - kept.len() + 8);
            let mut cell = [&last[..], &[0; 200]].concat();
            let mut damaged = cell.clone();
            damaged[last.len() - flipped] ^= 1;
            prop_assert_eq!(restore(&abridged, &mut damaged, last.len()), None);
            let length = restore(&abridged, &mut cell, last.len());
            prop_assert_eq!(length.map(|it| &cell[..it]), Some(&sample[..]));
        }

        #[test]
        fn any_bytes_are_restored_within_the_cell_or_refused(bytes in vec(0..40u8, 0..60), length in 0..32usize) {
            prop_assert!(restore(&bytes, &mut [0; 32], length).is_none_or(|it| it <= 32));
        }
    }
}
