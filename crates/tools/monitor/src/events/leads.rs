//! When each instance was replaced. One that is cut off takes itself for the leader long after that.

use super::groups::Span;
use super::timeline::Timeline;
use super::words::other_than;
use deploy::events::{Fact, Term};
use std::collections::HashMap;

/// By instance, in order: when the other took over, and in which term.
pub(super) struct Leads(HashMap<String, Vec<(u64, Term)>>);

impl Leads {
    pub fn of(timeline: &Timeline) -> Self {
        let mut all = HashMap::<_, Vec<_>>::new();
        for seen in &timeline.all {
            if let Fact::Takeover { node, term } | Fact::Leading { node, term, .. } = seen.fact {
                all.entry(other_than(node)).or_default().push((seen.at, *term));
            }
        }
        Self(all)
    }

    /// Ends what an instance saw in a term at the time at which it was replaced.
    pub fn cut_short(&self, span: &mut Span, node: &str, term: Term) {
        let later = self.0.get(node).into_iter().flatten();
        let next = later.filter(|it| it.1.plan == term.plan && it.1 > term).min_by_key(|it| it.1);
        if let Some(&(at, _)) = next.filter(|it| it.0 < span.ended) {
            span.close(at);
        }
    }
}
