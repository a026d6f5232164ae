//! Bytes a controller-tick for other layouts of the blocks in the file `$BLOCKS`.

use super::*;
use crate::store::checked::encode;

#[test]
#[ignore = "a study that needs a recorder's blocks"]
fn compare_layouts() {
    let data = std::fs::read(std::env::var("BLOCKS").unwrap()).unwrap();
    let mut rest = &data[..];
    let mut totals = BTreeMap::<&str, usize>::new();
    let zstd = |bytes: &[u8], level| zstd::bulk::compress(bytes, level).unwrap().len();
    let (mut ticks, mut blocks) = (0, 0);
    while !rest.is_empty() {
        let (start, mut frame) = (&rest[8..], &rest[8..]);
        let _: usize = frame.number().unwrap();
        rest = &frame[zstd::zstd_safe::find_frame_compressed_size(frame).unwrap()..];
        let block = Block::decode(&start[..start.len() - rest.len()]).unwrap();
        blocks += 1;
        ticks += block.tracks.iter().map(|track| track.values.steps.len()).max().unwrap_or(0);
        let mut add = |name, bytes| *totals.entry(name).or_default() += bytes;
        let plain = encode(&block);
        add("columns, level 1", zstd(&plain, 1));
        add("columns, level 3", zstd(&plain, 3));
        add("columns, level 9", zstd(&plain, 9));
        let (mut rows, mut last) = (Vec::new(), (0, 0));
        block.visit(|Stored { entry, time_ms }| {
            rows.put(time_ms - last.0);
            rows.put(entry.replay_from - last.1);
            last = (time_ms, entry.replay_from);
            rows.put(entry.payload.len());
            rows.extend(entry.payload);
            ControlFlow::Continue(())
        });
        add("rows, plain", rows.len());
        add("rows, level 3", zstd(&rows, 3));
        add("part: shapes", zstd(&encode(&(&block.shapes, &block.shape_of)), 3));
        add("part: times", zstd(&encode(&block.times_ms), 3));
        add("part: replay_from", zstd(&encode(&block.replay_from), 3));
        add("part: values", zstd(&encode(&block.tracks), 3));
        let head = encode(&(&block.shapes, &block.shape_of, &block.replay_from, &block.times_ms));
        let (mut quiet, mut noise) = (Vec::new(), Vec::<u8>::new());
        for track in &block.tracks {
            let least = track.values.iter().map(|bits| bits as i64).min().unwrap();
            let above: Vec<_> =
                track.values.iter().map(|bits| bits.wrapping_sub(least as u64)).collect();
            let width = (64 - above.iter().max().unwrap().leading_zeros()).div_ceil(8) as usize;
            let steps = encode(&track.values);
            quiet.extend(encode(&(track.column, &track.runs)));
            if width > 1 && width * above.len() < steps.len() {
                above.iter().for_each(|bits| noise.extend(&bits.to_le_bytes()[..width]));
            } else {
                quiet.extend(steps);
            }
        }
        let together = [head.clone(), quiet.clone()].concat();
        add("part: noise", noise.len());
        add(
            "noise at fixed width, in the frame",
            zstd(&[together.clone(), noise.clone()].concat(), 3),
        );
        add("noise apart, level 3", zstd(&together, 3) + noise.len());
        add("noise apart, level 9", zstd(&together, 9) + noise.len());
        add("noise apart, two frames", zstd(&head, 3) + zstd(&quiet, 3) + noise.len());
    }
    println!("{blocks} blocks, {ticks} controller-ticks");
    totals
        .iter()
        .for_each(|(name, &bytes)| println!("{name:36} {:.2}", bytes as f64 / ticks as f64));
}
