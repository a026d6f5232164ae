//! Streams that are shown together, and so must be of one tick. Each is saved when it is ready.

use protocol::field::Saved;
use std::collections::VecDeque;

/// The most ticks that are kept of a stream that is ahead.
const KEPT: usize = 256;

/// Each stream's number, and its values that wait for the others', in the order in which they came.
pub(crate) struct Tie(Vec<(usize, VecDeque<Saved>)>);

impl Tie {
    pub fn new(streams: impl Iterator<Item = usize>) -> Self {
        Self(streams.map(|it| (it, VecDeque::new())).collect())
    }

    pub fn clear(&mut self) {
        self.0.iter_mut().for_each(|(_, values)| values.clear());
    }

    /// Takes one stream's value. If that completes its tick, gives them all, as old as the oldest.
    pub fn add(&mut self, stream: usize, saved: Saved) -> Option<Vec<(usize, Saved)>> {
        let (_, values) = self.0.iter_mut().find(|it| it.0 == stream)?;
        values.retain(|it| it.tick != saved.tick);
        values.drain(..values.len().saturating_sub(KEPT));
        values.push_back(saved);
        let of_tick = |(stream, values): &(usize, VecDeque<Saved>)| {
            Some((*stream, *values.iter().find(|it| it.tick == saved.tick)?))
        };
        let mut all = self.0.iter().map(of_tick).collect::<Option<Vec<_>>>()?;
        let born = all.iter().map(|it| it.1.born).min()?;
        all.iter_mut().for_each(|it| it.1.born = born);
        self.0.iter_mut().for_each(|(_, values)| values.retain(|it| it.tick > saved.tick));
        Some(all)
    }
}
