//! Where each new memory gets its first value: from the proof, or from its row.

use crate::answers::{Answer, Answers};
use crate::names::Side;
use crate::names::StateId;
use crate::numbered::{Both, Lists, Numbered};
use crate::pairs::Pairs;
use crate::proof::Proof;
use crate::refusal::Obstacle;
use reference::rule::{Leaf, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// As at tick 0.
    Afresh,
    Value(u64),
    /// This memory of the old model.
    Memory(u32),
    /// This old variable at the last tick.
    Variable(Leaf),
    /// Its own operand at the last tick.
    Computed,
}

pub struct Mapping {
    pub sides: Both<Side>,
    pub pairs: Pairs,
    pub proof: Proof,
    pub answers: Answers,
}

impl Mapping {
    /// For each `->`, the `pre`s on its right side that are not proved. It goes with their rows.
    pub fn leaders(&self) -> Lists<u32> {
        let new = &self.sides.new;
        let unproved = new.all_memories().filter(|&it| self.proof.proved[it].is_none());
        Lists::new(new.memories.len(), unproved.filter_map(|it| Some((new.arrow_of[it]?, it))))
    }

    pub fn sources(&self) -> Numbered<Source> {
        let (Both { old, new }, leaders) = (&self.sides, self.leaders());
        let own = Numbered::from_iter(new.all_memories().map(|it| self.own_source(it)));
        let of_arrow = |arrow: u32| {
            let mut sources = leaders[arrow].iter().map(|&it| own[it].expect("each has a row"));
            // A call with a clock may not have had its first tick.
            let old_arrow = sources.clone().find_map(|source| match source {
                Source::Memory(it) => old.arrow_of[it].or(self.pairs.memories[arrow]),
                _ => None,
            });
            match old_arrow {
                Some(it) => Source::Memory(it),
                None if sources.all(|it| it == Source::Afresh) => Source::Afresh,
                None => Source::Value(0),
            }
        };
        own.numbered().map(|(memory, it)| it.unwrap_or_else(|| of_arrow(memory))).collect()
    }

    pub fn own_source(&self, memory: u32) -> Option<Source> {
        let Both { old, new } = &self.sides;
        if let Some(twin) = self.proof.proved[memory] {
            return Some(Source::Memory(twin));
        }
        Some(match self.answers.answer(new.state_of[memory])? {
            Answer::Afresh => Source::Afresh,
            Answer::Value(bits) => Source::Value(bits),
            Answer::Compute => Source::Computed,
            Answer::Variable(leaf) => Source::Variable(leaf),
            Answer::State(state) => {
                let paired = self.pairs.memories[memory].filter(|&it| old.state_of[it] == state);
                match paired.or(old.states[state].memories.first().copied()) {
                    Some(it) => Source::Memory(it),
                    None => Source::Variable(old.states[state].variable?),
                }
            }
        })
    }

    /// The states that cannot start as at tick 0. Either a `->` that has had its first tick would read such a `pre`,
    /// which holds nothing yet, or the `->` that starts again would free a lock that goes on.
    pub fn false_starts(&self, sources: &Numbered<Source>) -> Vec<(StateId, Obstacle)> {
        let (new, leaders) = (&self.sides.new, self.leaders());
        let is_afresh = |memory: u32| sources[memory] == Source::Afresh;
        let (restarted, started): (Vec<_>, Vec<_>) =
            new.guards.all().partition(|it| is_afresh(it.1.arrow));
        let is_read = new.upstream(started.iter().map(|it| it.1.right), |leaf| {
            new.guards.at[leaf].is_none() && !matches!(new.rules[leaf], Rule::Memory(_))
        });
        let read = new
            .all_memories()
            .filter(|&it| is_afresh(it) && !new.is_arrow(it) && is_read[new.leaf_of(it)]);
        let mut found =
            Vec::from_iter(read.map(|it| (new.state_of[it], Obstacle::ArrowHasStarted)));

        if restarted.is_empty() {
            return found;
        }
        // For each leaf, a `pre` that goes on, and that it reads within a tick on a loop of both.
        let (loops, mut going_on) = (new.loops(), Numbered::new(new.rules.len(), None));
        for &leaf in &new.order {
            let mut on_loop = new.rules[leaf]
                .operands()
                .iter()
                .filter(|&&it| loops[it].is_some() && loops[it] == loops[leaf]);
            going_on[leaf] = match new.rules[leaf] {
                Rule::Memory(it) => (!is_afresh(it) && !new.is_arrow(it)).then_some(it),
                _ => on_loop.find_map(|&it| going_on[it]),
            };
        }
        let on_loops = restarted.iter().filter(|(leaf, it)| loops[*leaf] == loops[it.right]);
        let mut hiding =
            Vec::from_iter(on_loops.filter_map(|(_, it)| Some((it.arrow, going_on[it.right]?))));
        let guarded = new.arrow_of.numbered().filter_map(|(it, arrow)| Some(((*arrow)?, it)));
        hiding.extend(guarded.filter(|&(arrow, it)| is_afresh(arrow) && !is_afresh(it)));
        hiding.sort_unstable();
        hiding.dedup_by_key(|it| it.0);
        for (arrow, hidden) in &hiding {
            let has_row = self.answers.answer(new.state_of[*arrow]).is_some();
            let blamed = if has_row { std::slice::from_ref(arrow) } else { &leaders[*arrow] };
            let obstacle = Obstacle::WouldHide(new.name(*hidden).into());
            found.extend(blamed.iter().map(|&it| (new.state_of[it], obstacle.clone())));
        }
        found
    }
}
