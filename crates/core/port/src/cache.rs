//! Hints to the processor's cache. They change no result.
//!
//! A node wakes with cold caches, and work that follows one pointer after another waits for each
//! miss in turn. Asking for everything first lets the misses overlap.

use prefetch_index::prefetch_index;

const LINE_BYTES: usize = 64;

/// Starts to fetch the beginning of `items[index]`, which need not exist.
#[inline(always)]
pub fn warm_at<T>(items: &[T], index: usize) {
    prefetch_index(items, index);
}

/// Starts to fetch all of `items`.
#[inline(always)]
pub fn warm<T>(items: &[T]) {
    if !items.is_empty() {
        warm_bytes(items.as_ptr().addr(), size_of_val(items));
    }
}

/// A copy of this loop for each table would be cold code, and hold the hints up.
#[inline(never)]
fn warm_bytes(start: usize, length: usize) {
    // A hint reads nothing, so any address may be named as an offset from any slice of bytes.
    let origin: &[u8] = &[];
    let (mut line, end) = (start - start % LINE_BYTES, start.wrapping_add(length));
    while line < end {
        prefetch_index(origin, line.wrapping_sub(origin.as_ptr().addr()));
        line = line.wrapping_add(LINE_BYTES);
    }
}
