//! For how many ticks a property's value depends on memories of its own, which a carried state does not have.

use crate::rule::{Leaf, Rule};
use crate::unfold::Unfolded;

/// A longer chain of `pre`s counts as unbounded.
const LONGEST: usize = 32;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LookBack {
    /// Through chains of such memories that end.
    pub ticks: usize,
    /// It also reads such a memory that feeds itself.
    pub is_unbounded: bool,
}

/// That of each leaf in `order`. `is_lacking` goes by memory.
pub fn look_backs(all: &Unfolded, order: &[Leaf], is_lacking: &[bool]) -> Vec<LookBack> {
    let unsettled = |&is_unbounded: &bool| LookBack { ticks: 0, is_unbounded };
    let mut memories = Vec::from_iter(is_lacking.iter().map(unsettled));
    let mut leaves = vec![LookBack::default(); all.rules.len()];
    for _ in 0..=LONGEST {
        for &leaf in order {
            leaves[leaf as usize] = match &all.rules[leaf as usize] {
                &Rule::Memory(memory) => memories[memory as usize],
                rule => rule.operands().iter().map(|&it| leaves[it as usize]).fold(
                    LookBack::default(),
                    |a, b| LookBack {
                        ticks: a.ticks.max(b.ticks),
                        is_unbounded: a.is_unbounded || b.is_unbounded,
                    },
                ),
            };
        }
        let before = memories.clone();
        for (look_back, memory) in memories.iter_mut().zip(&all.memories) {
            let next = leaves[memory.next as usize];
            if look_back.is_unbounded && !next.is_unbounded {
                *look_back = LookBack { ticks: next.ticks + 1, ..next };
            }
        }
        if memories == before {
            break;
        }
    }
    leaves
}
