//! A block: consecutive entries of one log, as columns.

use protocol::entry::{Record, StopCause};
use serde::Deserialize;
use volumes::Column;

#[derive(Deserialize)]
struct Block {
    /// The distinct lists of records.
    shapes: Vec<Vec<Item>>,
    /// These three have one number for each entry. The last two are differences.
    shape_of: Vec<usize>,
    _replay_from: Vec<i64>,
    times_ms: Vec<i64>,
    _sets: Vec<(u64, u64)>,
    /// Each column with the first tick and the length of its runs, and the differences of its values.
    tracks: Vec<(Column, Vec<(u64, u64)>, Vec<i64>)>,
}

/// A record without its numbers. Values name their track.
#[derive(Clone, Copy, Deserialize)]
enum Item {
    Value(usize),
    Set(usize),
    Stop { output: u32, tick: u64, cause: StopCause },
    Pruned,
    Substitute(usize),
}

fn sums(steps: &[i64]) -> impl Iterator<Item = u64> {
    steps.iter().scan(0, |sum: &mut u64, &step| {
        *sum = sum.wrapping_add_signed(step);
        Some(*sum)
    })
}

fn unpack(bytes: &[u8]) -> Option<Block> {
    let (_length, packed): (u64, _) = postcard::take_from_bytes(bytes).ok()?;
    postcard::from_bytes(&zstd::decode_all(packed).ok()?).ok()
}

/// When each entry was stored. None if the bytes are no block.
pub fn times_ms(bytes: &[u8]) -> Option<Vec<u64>> {
    Some(sums(&unpack(bytes)?.times_ms).collect())
}

/// Visits each value and stop, with its entry's index and time. `end` is the index after the last entry.
pub fn visit(bytes: &[u8], end: u64, mut visit: impl FnMut(Record, u64, u64)) -> Option<()> {
    let block = unpack(bytes)?;
    let entries = end.checked_sub(block.shape_of.len() as u64)?..;
    let mut tracks = Vec::from_iter(block.tracks.iter().map(|(column, runs, steps)| {
        let ticks = runs.iter().flat_map(|&(first, length)| first..first + length);
        (*column, ticks.zip(sums(steps)))
    }));
    for ((&shape, time_ms), entry) in block.shape_of.iter().zip(sums(&block.times_ms)).zip(entries)
    {
        for &item in block.shapes.get(shape)? {
            let record = match item {
                Item::Pruned => continue,
                Item::Stop { output, tick, cause } => Record::Stop { output, tick, cause },
                Item::Value(track) | Item::Set(track) | Item::Substitute(track) => {
                    let (column, values) = tracks.get_mut(track)?;
                    let (tick, bits) = values.next()?;
                    let is_substitute = matches!(item, Item::Substitute(_));
                    match *column {
                        Column::Input(input) => {
                            Record::Input { input, tick, bits, set: None, is_substitute }
                        }
                        Column::Output(output) => Record::Output { output, tick, bits },
                    }
                }
            };
            visit(record, entry, time_ms);
        }
    }
    Some(())
}
