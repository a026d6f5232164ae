//! Reads whose answers could be mixed up by another gateway's time-out.
//!
//! A serial line has no transaction numbers, and an answer to a read has no address. So a late answer to the other
//! host's gateway may be passed off as the answer to any read of the same unit, table and length: its *twin*. This
//! gateway cannot know that the other has timed out. It therefore asks again whenever a twin's answer has changed.

use crate::map::Place;
use crate::requests::Span;
use std::collections::BTreeMap;

/// Those of one scan's reads that have a twin.
pub fn twins(reads: &[Span]) -> impl Iterator<Item = Span> {
    reads.iter().copied().filter(|&it| reads.iter().any(|&other| are_twins(it, other)))
}

fn are_twins(one: Span, other: Span) -> bool {
    let shape = |it: Span| (it.first.unit, it.first.table, it.bytes());
    one != other && shape(one) == shape(other)
}

#[derive(Default)]
pub struct Twins {
    /// With the last reading of each.
    reads: BTreeMap<Place, (Span, Option<Vec<u16>>)>,
    /// The first answer to the read that is being made again.
    doubted: Option<Vec<u16>>,
}

pub enum Verdict {
    Take(Vec<u16>),
    AskAgain,
}

impl Twins {
    /// `shared` has the reads of the unit's scan, if another gateway makes them too.
    pub fn begin_scan(&mut self, unit: u8, shared: &[Span]) {
        let twins = Vec::from_iter(twins(shared));
        self.reads.retain(|first, (span, _)| first.unit != unit || twins.contains(span));
        for span in twins {
            self.reads.entry(span.first).or_insert((span, None));
        }
        self.doubted = None;
    }

    pub fn settle(&mut self, span: Span, words: Vec<u16>) -> Verdict {
        let Some((_, last)) = self.reads.get(&span.first) else { return Verdict::Take(words) };
        let chosen = match (self.doubted.take(), last) {
            (_, Some(last)) if *last == words => words,
            // If neither is a stray, either will do. A stray is as a rule what a twin last read, or else far off.
            (Some(first), Some(last)) => std::cmp::min_by_key(words, first, |words| {
                let mut twins = self.reads.values().filter(|it| are_twins(it.0, span));
                let steps = words.iter().zip(last).map(|(a, b)| u32::from(a.abs_diff(*b)));
                (twins.any(|it| it.1.as_ref() == Some(words)), steps.sum::<u32>())
            }),
            (None, Some(_)) => {
                self.doubted = Some(words);
                return Verdict::AskAgain;
            }
            (_, None) => {
                self.reads.insert(span.first, (span, Some(words)));
                return Verdict::AskAgain;
            }
        };
        self.reads.insert(span.first, (span, Some(chosen.clone())));
        Verdict::Take(chosen)
    }
}
