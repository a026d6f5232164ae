//! The names under which an engineer knows a model's state.
//!
//! | Name | Stands for |
//! |---|---|
//! | `north/count` | every `pre count` of that call |
//! | `lock:pre(a_or_b)` | a `pre` of an expression, in the equation of `lock` |
//! | `lock:->` | a `->` in that equation |
//!
//! The main node's inputs and outputs have names too, whether or not a `pre` remembers them.

use crate::graph::Graph;
use crate::guards::Guards;
use crate::numbered::Numbered;
use reference::rule::{Leaf, Rule};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::ops::Deref;
use trace::Kind;

/// A position in [`Side::states`].
pub type StateId = u32;

/// What one name stands for.
pub struct State {
    pub name: String,
    pub kind: Kind,
    pub memories: Vec<u32>,
    pub variable: Option<Leaf>,
}

/// One of the two models, with the names of its state.
pub struct Side {
    pub graph: Graph,
    pub guards: Guards,
    pub states: Numbered<State>,
    pub state_of: Numbered<StateId>,
    /// For each `pre`, the innermost `->` on whose right side it is written.
    pub arrow_of: Numbered<Option<u32>>,
    /// Whether a memory is such a `->`.
    pub is_guarding: Numbered<bool>,
    by_name: BTreeMap<String, StateId>,
    variables_by_path: std::sync::OnceLock<FxHashMap<String, Leaf>>,
}

impl Deref for Side {
    type Target = Graph;

    fn deref(&self) -> &Graph {
        &self.graph
    }
}

impl Side {
    /// The inputs are the first states, in their order.
    pub fn new(graph: Graph) -> Self {
        let (mut states, mut by_name) = (Numbered(Vec::<State>::new()), BTreeMap::new());
        let mut add = |name: &str, kind: &Kind, variable, memory: Option<u32>| {
            let id = *by_name.entry(name.to_owned()).or_insert_with(|| {
                let (name, kind) = (name.to_owned(), kind.clone());
                states.push(State { name, kind, memories: Vec::new(), variable });
                states.len() as StateId - 1
            });
            states[id].memories.extend(memory);
            id
        };
        for it in &graph.variables.0[..graph.input_count as usize + graph.outputs.len()] {
            add(&it.path, &it.kind, Some(it.leaf), None);
        }
        let (mut homes, mut counts) = (FxHashMap::default(), FxHashMap::default());
        let state_of = Numbered::from_iter(graph.memories.numbered().map(|(memory, it)| {
            if let Some(variable) = graph.remembered(memory) {
                return add(&variable.path, &variable.kind, Some(variable.leaf), Some(memory));
            }
            let home = graph.home_of_memory(memory);
            let home = homes.entry(home).or_insert_with(|| graph.name_of(home));
            let mut name = format!("{home}:{}", spelling(&graph, memory));
            if graph.expr(it.place).width > 1 {
                name += &format!("#{}", it.position);
            }
            let count = *counts.entry(name.clone()).and_modify(|it| *it += 1).or_insert(1);
            if count > 1 {
                name += &format!("({count})");
            }
            add(&name, &graph.memory_kinds[memory], None, Some(memory))
        }));
        let guards = Guards::of(&graph);
        let (arrow_of, variables_by_path) = (arrows(&graph, &guards), Default::default());
        let mut is_guarding = Numbered::new(arrow_of.len(), false);
        arrow_of.iter().flatten().for_each(|&it| is_guarding[it] = true);
        Self { graph, guards, states, state_of, arrow_of, is_guarding, by_name, variables_by_path }
    }

    pub fn state_named(&self, name: &str) -> Option<StateId> {
        self.by_name.get(name).copied()
    }

    /// The states whose names begin so, each with the rest of its name.
    pub fn states_after<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (StateId, &'a str)> {
        let later = self.by_name.range(prefix.to_owned()..);
        later.map_while(move |(name, &id)| Some((id, name.strip_prefix(prefix)?)))
    }

    pub fn variable_named(&self, path: &str) -> Option<Leaf> {
        let all = || self.variables.iter().map(|it| (it.path.clone(), it.leaf)).collect();
        self.variables_by_path.get_or_init(all).get(path).copied()
    }

    pub fn name(&self, memory: u32) -> &str {
        &self.states[self.state_of[memory]].name
    }

    pub fn is_input(&self, state: StateId) -> bool {
        state < self.input_count
    }

    /// Whether it is a stream that no `pre` remembers.
    pub fn holds_nothing(&self, state: StateId) -> bool {
        self.states[state].memories.is_empty() && !self.is_input(state)
    }

    pub fn is_arrow_state(&self, state: StateId) -> bool {
        self.states[state].memories.first().is_some_and(|&it| self.is_arrow(it))
    }

    pub fn all_memories(&self) -> std::ops::Range<u32> {
        0..self.memories.len() as u32
    }
}

/// A memory's part of its name, with no spaces, commas or quotes.
pub fn spelling(graph: &Graph, memory: u32) -> String {
    match graph.remembered(memory) {
        _ if graph.is_arrow(memory) => "->".into(),
        Some(variable) => variable.split_path().1.into(),
        None => {
            let text = graph.text(graph.memories[memory].place);
            text.replace("pre (", "pre(").replace([' ', ',', ';', '"'], "_")
        }
    }
}

fn arrows(graph: &Graph, guards: &Guards) -> Numbered<Option<u32>> {
    let mut enclosing = Numbered::new(graph.rules.len(), None);
    for &leaf in graph.order.iter().rev().filter(|&&it| graph.variable(it).is_none()) {
        let rule = &graph.rules[leaf];
        if let (Some(guard), Rule::If([flag, ..])) = (guards.at[leaf], rule)
            && *flag == graph.memories[guard.arrow].value
        {
            enclosing[guard.right] = Some(guard.arrow);
        }
        for &operand in rule.operands() {
            enclosing[operand] = enclosing[operand].or(enclosing[leaf]);
        }
    }
    let of_pre =
        |memory| enclosing[graph.memories[memory].value].filter(|_| !graph.is_arrow(memory));
    (0..graph.memories.len() as u32).map(of_pre).collect()
}
