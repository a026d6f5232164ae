//! The safety settings that were in force at each tick. Each plan's are stored with its chapter.

use crate::Cluster;
use crate::past::{Chapter, Past};
use crate::safety::{Alteration, Columns, PlanSafety, Safety, Superseded, alterations};
use std::borrow::Cow;

/// From one plan's first tick, or from a start that altered its settings, until the next.
pub struct Period<'a> {
    /// How many plans came before.
    pub turn: usize,
    pub from: u64,
    /// The time of that start.
    pub resumed_ms: Option<u64>,
    /// None if a release up to 0.6.0 ended the plan.
    pub safety: Option<Cow<'a, Safety>>,
    /// None once the plan's ticks have been dropped.
    pub columns: Option<Columns<'a>>,
}

impl Past {
    /// Stores those of the last chapter's plan, unless they are those before.
    pub(crate) fn keep_safety(&mut self, settings: &crate::Settings) {
        let Some(chapter) = self.chapters.len().checked_sub(1) else { return };
        let own =
            PlanSafety { superseded: settings.superseded.clone(), last: Safety::of(settings) };
        let before = self.safety.values().next_back();
        if !own.superseded.is_empty() || before.is_none_or(|it| it.last != own.last) {
            self.safety.insert(chapter, own);
        }
    }
}

impl Chapter {
    fn columns(&self) -> Columns<'_> {
        let [inputs, outputs] =
            [&self.inputs, &self.streams].map(|it| it.iter().map(|it| &it.column).collect());
        Columns { inputs, outputs }
    }
}

impl Cluster {
    /// Oldest first. There is at least one.
    pub fn periods(&self) -> Vec<Period<'_>> {
        let (plans, mut all) = (self.plans(), Vec::new());
        for (turn, plan) in plans.iter().enumerate() {
            let (superseded, last, columns) = if turn + 1 == plans.len() {
                let own = Cow::Owned(Safety::of(&self.settings));
                (&self.settings.superseded[..], Some(own), Some(self.manifest.columns()))
            } else {
                let (stored, chapter) = (&self.past.safety, &self.past.chapters[turn]);
                let superseded = stored.get(&turn).map_or(&[][..], |it| &it.superseded);
                let last = stored.range(..=turn).next_back().map(|it| Cow::Borrowed(&it.1.last));
                (
                    superseded,
                    last,
                    (!chapter.is_below(self.past.floor())).then(|| chapter.columns()),
                )
            };
            let (mut from, mut resumed_ms) = (plan.from, None);
            for Superseded { safety, until, time_ms } in superseded {
                let (safety, columns) = (Some(Cow::Borrowed(safety)), columns.clone());
                all.push(Period { turn, from, resumed_ms, safety, columns });
                (from, resumed_ms) = (from.max(*until), Some(*time_ms));
            }
            all.push(Period { turn, from, resumed_ms, safety: last, columns });
        }
        all
    }
}

impl Period<'_> {
    /// Empty if either's settings are no longer known.
    pub fn alterations_since(&self, before: &Self) -> Vec<Alteration> {
        let (Some(old), Some(new), Some(columns)) = (&before.safety, &self.safety, &self.columns)
        else {
            return Vec::new();
        };
        alterations([(old, before.columns.as_ref().unwrap_or(columns)), (new, columns)])
    }
}
