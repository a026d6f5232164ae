//! The parts of a plan that exchange no row, and so may be any number of ticks apart.

use machine::program::{BufferRef, Program, Source};
use petgraph::unionfind::UnionFind;

/// For each buffer of each controller, a number that it shares with all that it is linked to.
pub fn of(programs: &[Program]) -> Vec<Vec<usize>> {
    let mut firsts = vec![0];
    programs.iter().for_each(|it| firsts.push(firsts[firsts.len() - 1] + it.buffers.len()));
    let number = |it: BufferRef| firsts[it.controller as usize] + it.buffer as usize;
    let mut regions = UnionFind::new(firsts[programs.len()]);
    for (program, controller) in programs.iter().zip(0..) {
        for (it, buffer) in program.buffers.iter().zip(0..) {
            let reads = if let Source::Stage(stage) = &it.source { &stage.reads[..] } else { &[] };
            let read = reads.iter().map(|read| BufferRef { controller, buffer: read.buffer });
            for other in read.chain(it.exports.iter().map(|export| export.mirror)) {
                regions.union(number(BufferRef { controller, buffer }), number(other));
            }
        }
    }
    let regions = regions.into_labeling();
    firsts.windows(2).map(|ends| regions[ends[0]..ends[1]].to_vec()).collect()
}
