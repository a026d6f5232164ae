//! Which ticks a column has, and where they are kept.

use crate::Error;
use recorder::api::{Column, Stop};
use std::ops::Range;
use trace::Kind;

#[derive(Clone, Debug)]
pub struct Track {
    pub column: trace::Column,
    /// In order of their ticks. A stream that has stopped, or that a model lacked, has gaps.
    pub pieces: Vec<Piece>,
    /// Whether the ticks before the first piece were deleted.
    pub is_pruned: bool,
}

#[derive(Clone, Debug)]
pub struct Piece {
    pub ticks: Range<u64>,
    pub stop: Option<Stop>,
    pub edition: usize,
    /// Of its values, as they were saved.
    pub kind: Kind,
    pub(super) source: Source,
}

#[derive(Clone, Debug)]
pub(super) enum Source {
    /// `first` is where it would begin without a floor.
    Recorders {
        column: Column,
        first: u64,
    },
    Chapter {
        chapter: usize,
        zone: u32,
        column: Column,
    },
}

impl Piece {
    /// None for the present plan's.
    pub fn chapter(&self) -> Option<usize> {
        let Source::Chapter { chapter, .. } = self.source else { return None };
        Some(chapter)
    }

    /// The zone that had it under its plan. None for the present plan's.
    pub fn zone(&self) -> Option<u32> {
        let Source::Chapter { zone, .. } = self.source else { return None };
        Some(zone)
    }
}

impl Track {
    /// The zone and the ticks of each piece that a prune may have taken from an earlier plan.
    pub(super) fn past_outputs(&self) -> impl Iterator<Item = (u32, Range<u64>)> {
        self.pieces.iter().filter_map(|piece| match piece.source {
            Source::Chapter { zone, column: Column::Output(_), .. } => {
                Some((zone, piece.ticks.clone()))
            }
            _ => None,
        })
    }

    /// `pruned` gives the tick below which a zone of an earlier plan has no outputs.
    pub(crate) fn leave_out_pruned(&mut self, pruned: impl Fn(u32) -> u64) {
        let cut = |(zone, ticks): (u32, Range<u64>)| {
            (pruned(zone) > ticks.start).then(|| pruned(zone).min(ticks.end))
        };
        self.drop_below(self.past_outputs().filter_map(cut).max().unwrap_or(0));
    }

    /// The first tick that it has, or would have.
    pub fn first(&self) -> u64 {
        self.pieces.first().map_or(0, |piece| piece.ticks.start)
    }

    /// The tick after its last value.
    pub fn end(&self) -> u64 {
        self.pieces.last().map_or(0, |piece| piece.ticks.end)
    }

    /// How it has ended, if it has not been taken up again.
    pub fn stop(&self) -> Option<Stop> {
        self.pieces.last()?.stop
    }

    /// Whether the present plan may still add to it.
    pub fn goes_on(&self) -> bool {
        self.pieces.last().is_some_and(|it| it.chapter().is_none() && it.stop.is_none())
    }

    /// What the present plan's recorders call it.
    pub(crate) fn logged_column(&self) -> Option<Column> {
        let Source::Recorders { column, .. } = self.pieces.last()?.source else { return None };
        Some(column)
    }

    /// One of its pieces, in that one's own type.
    pub fn only(&self, piece: &Piece) -> Self {
        let column = trace::Column { name: self.column.name.clone(), kind: piece.kind.clone() };
        Self { column, pieces: vec![piece.clone()], is_pruned: self.is_pruned }
    }

    /// A copy for reading from `tick` on, whose cost does not grow with the plans before that.
    pub fn since(&self, tick: u64) -> Self {
        let first =
            self.pieces.iter().rposition(|it| it.ticks.start <= tick && !it.ticks.is_empty());
        let pieces = self.pieces[first.unwrap_or(0)..].into();
        Self { column: self.column.clone(), pieces, is_pruned: self.is_pruned }
    }

    /// Empties the pieces that its type does not hold, for one who shows those in another column.
    pub(crate) fn leave_other_types(&mut self) {
        for piece in self.pieces.iter_mut().filter(|it| !it.kind.fits(&self.column.kind)) {
            piece.ticks.end = piece.ticks.start;
        }
    }

    /// The ticks that the present plan's logs have of it, or had before the floor passed them.
    pub fn logged(&self) -> Range<u64> {
        match self.pieces.last().map(|piece| &piece.source) {
            Some(&Source::Recorders { first, .. }) => first..self.end(),
            _ => self.end()..self.end(),
        }
    }

    /// Where the next plan takes it up, if that plan's model holds from tick `from`.
    pub fn origin(&self, from: u64) -> u64 {
        self.end().max(from)
    }

    /// Its last piece that begins by the floor stays, to say how it has ended.
    pub(crate) fn drop_below(&mut self, floor: u64) {
        self.cut(floor, |_, next| next.ticks.start <= floor);
    }

    /// So does the one before a gap that ends at the floor, for a reader who has come as far as that gap.
    pub(crate) fn drop_values_below(&mut self, floor: u64) {
        self.cut(floor, |it, next| {
            next.ticks.start < floor || [it.ticks.end, next.ticks.start] == [floor; 2]
        });
    }

    /// A piece goes if it `is_outdone` by the next.
    fn cut(&mut self, floor: u64, is_outdone: impl Fn(&Piece, &Piece) -> bool) {
        self.is_pruned |= !self.pieces.is_empty() && self.first() < floor;
        let pairs = self.pieces.iter().zip(self.pieces.iter().skip(1));
        let gone =
            pairs.take_while(|(it, next)| it.ticks.start < floor && is_outdone(it, next)).count();
        // An empty piece has lost no tick, so the one before it says where the last was.
        let gone = self.pieces.iter().take(gone + 1).rposition(|it| !it.ticks.is_empty());
        self.pieces.drain(..gone.unwrap_or(0));
        for Piece { ticks, .. } in &mut self.pieces {
            ticks.start = floor.clamp(ticks.start, ticks.end);
        }
    }

    /// Fails if it has had `tick`, and has it no longer.
    pub fn require(&self, tick: u64) -> Result<(), Error> {
        if self.is_pruned && tick < self.first() {
            return Err(Error::Pruned {
                name: self.column.name.clone(),
                wanted: tick,
                first: self.first(),
            });
        }
        Ok(())
    }

    pub(super) fn add(&mut self, piece: Piece, edition_from: u64) {
        if piece.ticks.start > self.origin(edition_from) {
            (self.is_pruned, self.pieces) = (true, Vec::new());
        }
        // The next plan of the same model begins with the stream's end, and tells of it.
        if let Some(last) = self.pieces.last_mut().filter(|it| it.edition == piece.edition) {
            last.stop = None;
        }
        self.pieces.push(piece);
    }
}
