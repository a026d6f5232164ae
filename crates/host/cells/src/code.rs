//! This process's own machine code, and a check that it stays as it was.

use port::cache::{warm, warm_at};
use std::fs;
use std::io;
use xxhash_rust::xxh3::xxh3_64;

const PAGE_BYTES: usize = 4_096;

/// Hashes some code in rotation, and compares each share with its hash from the start.
pub struct Rotation {
    spans: Vec<&'static [u8]>,
    /// One for each turn.
    digests: Vec<u64>,
    turn: usize,
}

impl Rotation {
    /// So many `turns`, which must not be zero, cover all of the `spans`.
    pub fn new(spans: Vec<&'static [u8]>, turns: usize) -> Self {
        let digests = (0..turns).map(|turn| digest(&spans, turn, turns)).collect();
        Self { spans, digests, turn: 0 }
    }

    /// Takes one turn. It allocates nothing.
    #[inline]
    pub fn is_next_intact(&mut self) -> bool {
        self.turn = (self.turn + 1) % self.digests.len();
        digest(&self.spans, self.turn, self.digests.len()) == self.digests[self.turn]
    }

    /// Takes all turns at once.
    pub fn is_intact(&self) -> bool {
        let turns = self.digests.len();
        (0..turns).all(|turn| digest(&self.spans, turn, turns) == self.digests[turn])
    }

    /// Whether the last turn has completed a pass.
    pub fn has_come_round(&self) -> bool {
        self.turn == 0
    }
}

fn digest(spans: &[&[u8]], turn: usize, turns: usize) -> u64 {
    let shares = spans.iter().map(|it| &it[it.len() * turn / turns..it.len() * (turn + 1) / turns]);
    // The compiler takes it that code never changes.
    shares.fold(0, |sum, share| sum.rotate_left(1) ^ checksum(std::hint::black_box(share)))
}

/// The processor would not fetch ahead into the next page by itself.
fn checksum(bytes: &[u8]) -> u64 {
    let mut ahead = bytes.chunks(PAGE_BYTES);
    ahead.next().into_iter().for_each(warm);
    bytes.chunks(PAGE_BYTES).fold(0, |sum, page| {
        ahead.next().into_iter().for_each(warm);
        sum.rotate_left(1) ^ xxh3_64(page)
    })
}

/// All code and constants of the program and its libraries: some tens of megabytes.
#[allow(unsafe_code)]
pub fn whole_program() -> io::Result<Vec<&'static [u8]>> {
    let span = |line: &str| {
        let (start, rest) = line.split_once('-')?;
        let (end, rest) = rest.split_once(' ')?;
        let is_fixed = ["r-xp", "r--p"].iter().any(|mode| rest.starts_with(mode));
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
        let (first, length) = (std::ptr::with_exposed_provenance(start?), end? - start?);
        // SAFETY: the kernel says that these pages are readable and not writable. Only the loader maps files
        // privately in this program, and no library is ever unloaded.
        (is_fixed && rest.contains('/'))
            .then(|| unsafe { std::slice::from_raw_parts(first, length) })
    };
    Ok(String::from_utf8_lossy(&fs::read("/proc/self/maps")?).lines().filter_map(span).collect())
}

/// The bytes between two symbols of `crates/lockstep/channels.ld`. A program that uses them links only with that.
macro_rules! between {
    ($start:ident, $end:ident) => {{
        unsafe extern "C" {
            static $start: u8;
            static $end: u8;
        }
        let (start, end) = ((&raw const $start).addr(), (&raw const $end).addr());
        // SAFETY: the linker script puts these symbols round adjacent sections of one read-only segment.
        unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance(start), end - start) }
    }};
}

/// The code and constants of a controller's two channels, and of the loop round them.
#[inline(always)]
#[allow(unsafe_code)]
pub fn of_channels() -> Vec<&'static [u8]> {
    vec![between!(channels_start, channels_end)]
}

/// Asks the cache for the stack that a trigger uses, and for the pages of the code that it runs. A process wakes
/// with neither in any cache, and would wait for each in turn.
#[inline(always)]
#[allow(unsafe_code)]
pub fn warm_process(is_idle: bool) {
    let (stack_bytes, code): (usize, [&[u8]; 2]) = if is_idle {
        (
            2 << 10,
            [
                between!(comparator_start, channel_b_hot_1),
                between!(channels_start, channel_a_hot_1),
            ],
        )
    } else {
        (
            5 << 10,
            [
                between!(comparator_start, channel_b_hot_2),
                between!(channels_start, channel_a_hot_2),
            ],
        )
    };
    let top = [0u8];
    (0..stack_bytes).step_by(64).for_each(|depth| warm_at(&top, depth.wrapping_neg()));
    for code in code {
        (0..code.len()).step_by(PAGE_BYTES).for_each(|at| warm_at(code, at));
    }
}

/// The library routines that both channels call: a few kilobytes.
#[inline(always)]
#[allow(unsafe_code)]
pub fn shared_by_channels() -> io::Result<Vec<&'static [u8]>> {
    let mut spans = memory_routines()?;
    spans.push(between!(channels_shared_start, channels_shared_end));
    Ok(spans)
}

/// The C library's routines for copying, filling and comparing memory, which the compiler calls from any code.
/// The library does not say where they end, so each span has the length of its longest usual variant.
#[allow(unsafe_code)]
pub fn memory_routines() -> io::Result<Vec<&'static [u8]>> {
    use nix::libc::{c_int, c_void, memcmp, memcpy, memmove, memset};
    unsafe extern "C" {
        fn bcmp(a: *const c_void, b: *const c_void, length: usize) -> c_int;
    }
    let mut routines = vec![
        (memcpy as *const (), 2_048),
        (memmove as *const (), 2_048),
        (memcmp as *const (), 1_024),
        (bcmp as *const (), 1_024),
        (memset as *const (), 512),
    ];
    // The compiler takes it that two names are two routines.
    std::hint::black_box(&mut routines).dedup();
    let program = whole_program()?;
    let span = |(start, length): (*const (), usize)| {
        let mapping = program.iter().find(|it| it.as_ptr_range().contains(&start.cast()))?;
        let rest = &mapping[start.addr() - mapping.as_ptr().addr()..];
        Some(&rest[..length.min(rest.len())])
    };
    let spans: Option<_> = routines.into_iter().map(span).collect();
    spans.ok_or_else(|| io::Error::other("the C library is not among the mapped files"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_same_bit_flipped_in_any_two_lines_changes_the_checksum() {
        let bytes = Vec::from_iter((0..9_000u32).map(|at| (at * at / 7) as u8));
        let sound = super::checksum(&bytes);
        for (byte, mask) in [(0, 1), (7, 0x40), (7, 0x80)] {
            for other in (64 + byte..bytes.len()).step_by(64) {
                let mut damaged = bytes.clone();
                [byte, other].into_iter().for_each(|at| damaged[at] ^= mask);
                assert_ne!(super::checksum(&damaged), sound);
            }
        }
    }
}
