//! Sets of messages, by number. Set 0 is empty.

use super::Numbered;
use crate::SEATS;
use rustc_hash::FxHashMap;

pub type Inboxes = [u32; SEATS + 1];

/// Each message sets one bit, so most sets are seen to lack another's messages without being read.
type Bits = u64;

pub struct Outline(Inboxes, [Bits; SEATS + 1]);

pub struct Sets {
    /// Each is sorted.
    all: Numbered<Vec<u32>>,
    bits: Vec<Bits>,
    unions: FxHashMap<(u32, u32), u32>,
}

impl Sets {
    pub fn new() -> Self {
        Self { all: Numbered::from_iter([Vec::new()]), bits: vec![0], unions: Default::default() }
    }

    pub fn of(&mut self, mut messages: Vec<u32>) -> u32 {
        messages.sort();
        messages.dedup();
        messages.shrink_to_fit();
        let (set, is_new) = self.all.insert_full(messages);
        if is_new {
            self.bits.push(self.all[set].iter().fold(0, |bits, it| bits | 1 << (it % Bits::BITS)));
        }
        set as u32
    }

    pub fn get(&self, set: u32) -> &[u32] {
        &self.all[set as usize]
    }

    pub fn filter(&mut self, set: u32, keeps: impl Fn(u32) -> bool) -> u32 {
        self.of(self.get(set).iter().copied().filter(|&it| keeps(it)).collect())
    }

    pub fn join(&mut self, a: Inboxes, b: Inboxes) -> Inboxes {
        std::array::from_fn(|inbox| self.union(a[inbox], b[inbox]))
    }

    pub fn union(&mut self, a: u32, b: u32) -> u32 {
        if b == 0 {
            return a;
        }
        self.unions.get(&(a, b)).copied().unwrap_or_else(|| {
            let union = self.of([self.get(a), self.get(b)].concat());
            self.unions.insert((a, b), union);
            union
        })
    }

    pub fn outline(&self, inboxes: Inboxes) -> Outline {
        Outline(inboxes, inboxes.map(|set| self.bits[set as usize]))
    }

    pub fn includes(&self, larger: &Outline, smaller: &Outline) -> bool {
        larger.1.iter().zip(smaller.1).all(|(larger, smaller)| smaller & !larger == 0)
            && larger.0.into_iter().zip(smaller.0).filter(|it| it.0 != it.1).all(
                |(larger, smaller)| {
                    let mut rest = self.get(larger).iter();
                    self.get(smaller).iter().all(|x| rest.find(|y| *y >= x) == Some(x))
                },
            )
    }
}
