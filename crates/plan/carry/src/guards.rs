//! What each `->` chooses between.

use crate::graph::Graph;
use crate::numbered::Numbered;
use lustre::{Binary, Unary};
use reference::rule::{Leaf, Rule};

/// A leaf that ignores `right` while an arrow's flag is true. It is `a -> b`, or with
/// `first = true -> false` it is `if first then a else b`, `first or b` or `not first and b`.
#[derive(Clone, Copy)]
pub struct Guard {
    pub arrow: u32,
    pub left: Option<Leaf>,
    pub right: Leaf,
}

pub struct Guards {
    pub at: Numbered<Option<Guard>>,
}

impl Guards {
    pub fn of(graph: &Graph) -> Self {
        let mut at = Numbered::new(graph.rules.len(), None);
        // For each leaf that is an arrow's flag or its negation: the arrow, and the leaf's first value.
        let mut flags = Numbered::new(graph.rules.len(), None);
        for (arrow, memory) in graph.memories.numbered().filter(|it| graph.is_arrow(it.0)) {
            flags[memory.value] = Some((arrow, true));
        }
        for &leaf in &graph.order {
            match graph.rules[leaf] {
                Rule::Copy(source) => flags[leaf] = flags[source],
                Rule::Unary(Unary::Not, a) => {
                    flags[leaf] = flags[a].map(|(arrow, is)| (arrow, !is))
                }
                Rule::If([condition, then, otherwise]) if flags[leaf].is_none() => {
                    let Some((arrow, is)) = flags[condition] else { continue };
                    let (left, right) = if is { (then, otherwise) } else { (otherwise, then) };
                    at[leaf] = Some(Guard { arrow, left: Some(left), right });
                    flags[leaf] = match (&graph.rules[left], &graph.rules[right]) {
                        (Rule::Const(1), Rule::Const(0)) => Some((arrow, true)),
                        (Rule::Const(0), Rule::Const(1)) => Some((arrow, false)),
                        _ => None,
                    };
                }
                Rule::Binary(op @ (Binary::And | Binary::Or), [a, b]) => {
                    at[leaf] = [(a, b), (b, a)].into_iter().find_map(|(flag, right)| {
                        let (arrow, is) = flags[flag]?;
                        (is == (op == Binary::Or)).then_some(Guard { arrow, left: None, right })
                    });
                }
                _ => {}
            }
        }
        Self { at }
    }

    pub fn all(&self) -> impl Iterator<Item = (Leaf, Guard)> {
        self.at.numbered().filter_map(|(leaf, guard)| Some((leaf, (*guard)?)))
    }
}
