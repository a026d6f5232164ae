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
#[inline]
pub fn warm<T>(items: &[T]) {
    // A hint reads nothing, so any address may be named as an offset from any slice of bytes.
    let origin: &[u8] = &[];
    let start = items.as_ptr().addr();
    let end = start.wrapping_add(size_of_val(items));
    let mut line = start - start % LINE_BYTES;
    while !items.is_empty() && line < end {
        prefetch_index(origin, line.wrapping_sub(origin.as_ptr().addr()));
        line = line.wrapping_add(LINE_BYTES);
    }
}
