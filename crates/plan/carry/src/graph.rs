//! One model as a graph of scalar leaves, with the names and kinds that a user knows them by.

use crate::homes::Homes;
use crate::numbered::{Lists, Numbered};
use lustre::{Expr, Form, Model, Node};
use petgraph::{algo::kosaraju_scc, graph::DiGraph, unionfind::UnionFind};
use reference::Value;
use reference::rule::{Leaf, Rule};
use reference::unfold::{Assert, Instance, Memory, Place, Unfolded, width_of};
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use trace::{Column, Kind};

/// An expression is quoted up to this length.
const MAX_WORDS: usize = 24;

/// The new name of each constructor that the user says is renamed.
pub type Renames = FxHashMap<String, String>;

pub struct Graph {
    pub model: Model,
    pub rules: Numbered<Rule>,
    spans: Numbered<lustre::Span>,
    /// Every leaf, after those that it reads within a tick.
    pub order: Vec<Leaf>,
    pub memories: Numbered<Memory>,
    pub memory_kinds: Numbered<Kind>,
    pub instances: Numbered<Instance>,
    pub asserts: Vec<Assert>,
    /// The main node's inputs are the first of the leaves, and of `variables`.
    pub input_count: u32,
    pub outputs: Vec<Leaf>,
    /// In the order of `Model::variables`.
    pub variables: Numbered<Variable>,
    /// Which of `variables` each instance has.
    pub variables_of: Numbered<Range<u32>>,
    variable_at: Numbered<Option<u32>>,
    /// The `const` parameters of each node.
    pub parameters: Numbered<Vec<(Column, u64)>>,
    /// The constructors of each leaf that is of an enum.
    pub constructors: FxHashMap<Leaf, Arc<[String]>>,
    pub homes: Numbered<Homes>,
    readers: OnceLock<Lists<Leaf>>,
    from_inputs: OnceLock<Numbered<bool>>,
}

/// One leaf of a variable of one instance.
pub struct Variable {
    /// As `replay` takes it, but for [calls in arrays](Graph::name_calls_by_homes).
    pub path: String,
    pub kind: Kind,
    pub leaf: Leaf,
    pub instance: u32,
    pub is_input: bool,
}

impl Variable {
    /// The path of its instance, and its name there.
    pub fn split_path(&self) -> (&str, &str) {
        self.path.split_at(self.path.rfind('/').map_or(0, |at| at + 1))
    }
}

impl Graph {
    /// Refuses a same-tick cycle.
    pub fn new(model: &Model, renames: &Renames) -> Result<Self, lustre::Error> {
        let mut all = Unfolded::with_distinct_variables(model);
        let order = all.order(model)?;
        let renamed = |Column { name, kind }| Column { name, kind: rename(kind, renames) };

        let mut columns = model.variables().into_iter().map(renamed).zip(all.variables(model));
        let (mut variables, mut variables_of) = (Numbered(Vec::new()), Numbered(Vec::new()));
        let mut variable_at = Numbered::new(all.rules.len(), None);
        for (instance, it) in (0..).zip(&all.instances) {
            let (node, first) = (&model.nodes[it.node as usize], variables.len() as u32);
            let (inputs, end) = (first + width_of(node.inputs()), first + width_of(&node.vars));
            for (number, (Column { name, kind }, leaf)) in (first..end).zip(&mut columns) {
                variable_at[leaf] = Some(number);
                let is_input = number < inputs;
                variables.push(Variable { path: name, kind, leaf, instance, is_input });
            }
            variables_of.push(first..end);
        }
        drop(columns);

        let parameters = model.nodes.iter().map(|node| {
            let leaves = node.parameters.iter().flat_map(|(var, leaves)| {
                var.columns().into_iter().map(renamed).zip(leaves.iter().copied())
            });
            leaves.collect()
        });
        let mut graph = Self {
            model: model.clone(),
            rules: Numbered(all.rules),
            spans: Numbered(all.spans),
            order,
            memories: Numbered(all.memories),
            memory_kinds: Numbered(Vec::new()),
            instances: Numbered(all.instances),
            asserts: all.asserts,
            input_count: all.input_count as u32,
            outputs: all.outputs,
            variables,
            variables_of,
            variable_at,
            parameters: parameters.collect(),
            constructors: FxHashMap::default(),
            homes: model.nodes.iter().map(Homes::of).collect(),
            readers: OnceLock::new(),
            from_inputs: OnceLock::new(),
        };
        graph.memory_kinds = graph.memory_columns().map(|it| renamed(it).kind).collect();
        graph.name_calls_by_homes();
        graph.name_held_outputs();
        graph.constructors = graph.infer_constructors();
        Ok(graph)
    }

    /// Each memory's kind, and the part of its `pre` that it is, such as `[2].f`.
    pub fn memory_columns(&self) -> impl Iterator<Item = Column> {
        let firsts = self.memories.iter().filter(|memory| memory.position == 0);
        firsts.flat_map(|memory| match &self.expr(memory.place).form {
            Form::Pre { ty, .. } => ty.columns(""),
            _ => vec![Column { name: String::new(), kind: Kind::Bool }],
        })
    }

    /// `x = condact(..)` holds its output by a `pre` of its own value, which is to say `pre x`.
    fn name_held_outputs(&mut self) {
        let defined = self.variables.iter().filter(|it| !it.is_input);
        let sources = defined.filter_map(|variable| {
            let unnamed = self.copied(variable.leaf).take_while(|&it| self.variable(it).is_none());
            Some((unnamed.last()?, variable.leaf))
        });
        let names = FxHashMap::from_iter(sources);
        for memory in 0..self.memories.len() as u32 {
            if self.is_hold(memory)
                && let Some(&variable) = names.get(&self.memories[memory].of)
            {
                self.memories[memory].of = variable;
            }
        }
    }

    /// Only the `pre` that holds a `condact`'s outputs names a later expression.
    pub fn is_hold(&self, memory: u32) -> bool {
        let place = self.memories[memory].place;
        matches!(self.expr(place).form, Form::Pre { of, .. } if of > place.expr)
    }

    /// The call's output that a memory holds, for a `condact` that is not a variable's whole value.
    pub fn held_output(&self, memory: u32) -> Option<Leaf> {
        self.clocked_output(self.memories[memory].of).filter(|_| self.is_hold(memory))
    }

    fn clocked_output(&self, condact: Leaf) -> Option<Leaf> {
        match self.rules[condact] {
            Rule::If([_clock, output, _idle]) => {
                self.copied(output).find(|&leaf| self.variable(leaf).is_some())
            }
            _ => None,
        }
    }

    /// A constant is only bits. It is a constructor if it is copied to, or compared with, an enum.
    fn infer_constructors(&self) -> FxHashMap<Leaf, Arc<[String]>> {
        use lustre::Binary::{Eq, Ge, Gt, Le, Lt, Ne};
        let mut alike = UnionFind::new(self.rules.len());
        for (leaf, rule) in self.rules.numbered() {
            let (one, others) = match rule {
                Rule::Copy(_) => (leaf, rule.operands()),
                Rule::If(_) | Rule::Index(_) | Rule::Update { .. } => (leaf, &rule.operands()[1..]),
                Rule::Binary(Eq(_) | Ne(_) | Lt(_) | Le(_) | Gt(_) | Ge(_), both) => {
                    (both[0], &both[1..])
                }
                Rule::Memory(_) => (leaf, self.reads(leaf)),
                _ => continue,
            };
            others.iter().for_each(|&other| _ = alike.union(one, other));
        }
        let alike = Numbered(alike.into_labeling());
        let remembered = self.memories.iter().map(|it| it.value).zip(self.memory_kinds.iter());
        let mut enums = FxHashMap::default();
        for (leaf, kind) in self.variables.iter().map(|it| (it.leaf, &it.kind)).chain(remembered) {
            if let Kind::Enum(constructors) = kind {
                enums.insert(alike[leaf], constructors);
            }
        }
        let named =
            alike.numbered().filter_map(|(leaf, set)| Some((leaf, Arc::clone(enums.get(set)?))));
        named.collect()
    }

    pub fn node(&self, instance: u32) -> &Node {
        &self.model.nodes[self.instances[instance].node as usize]
    }

    pub fn expr(&self, place: Place) -> &Expr {
        &self.node(place.instance).exprs[place.expr as usize]
    }

    /// The first words of an expression, on one line.
    pub fn text(&self, place: Place) -> String {
        let words = self.model.sources.text(self.expr(place).span).split_whitespace();
        Vec::from_iter(words.take(MAX_WORDS)).join(" ")
    }

    pub fn variable(&self, leaf: Leaf) -> Option<&Variable> {
        self.variable_at[leaf].map(|number| &self.variables[number])
    }

    pub fn variables_in(&self, instance: u32) -> &[Variable] {
        let Range { start, end } = self.variables_of[instance];
        &self.variables.0[start as usize..end as usize]
    }

    /// It ends in `/`, but for the main node's, which is empty.
    pub fn path_of(&self, instance: u32) -> &str {
        self.variables_in(instance).first().map_or("", |it| it.split_path().0)
    }

    pub fn caller(&self, instance: u32) -> Option<u32> {
        Some(self.instances[instance].call?.instance)
    }

    /// The leaf that reads a memory as it is, before any restart.
    pub fn leaf_of(&self, memory: u32) -> Leaf {
        let value = self.memories[memory].value;
        match self.rules[value] {
            Rule::If([_restart, _initial, kept]) => kept,
            _ => value,
        }
    }

    /// Whether a memory is the flag of a `->`.
    pub fn is_arrow(&self, memory: u32) -> bool {
        self.expr(self.memories[memory].place).form == Form::First
    }

    /// Whether there are ticks at which an instance is not active.
    pub fn is_clocked(&self, instance: u32) -> bool {
        self.instances[instance].clocks.active.is_some()
    }

    /// The leaf that a leaf copies, the one which that copies, and so on.
    pub fn copied(&self, leaf: Leaf) -> impl Iterator<Item = Leaf> {
        let source = |&leaf: &Leaf| match self.rules[leaf] {
            Rule::Copy(source) => Some(source),
            _ => None,
        };
        std::iter::successors(source(&leaf), source)
    }

    /// The last of those, or the leaf itself.
    pub fn end_of_copies(&self, leaf: Leaf) -> Leaf {
        self.copied(leaf).last().unwrap_or(leaf)
    }

    /// For each leaf that reads its own past, a number that all leaves on that loop share.
    pub fn loops(&self) -> Numbered<Option<usize>> {
        let reads = |leaf| self.reads(leaf).iter().map(move |&it| (leaf, it));
        let edges = (0..self.rules.len() as Leaf).flat_map(reads);
        let mut loops = Numbered::new(self.rules.len(), None);
        let all = kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges));
        for (number, leaves) in all.iter().filter(|it| it.len() > 1).enumerate() {
            leaves.iter().for_each(|it| loops.0[it.index()] = Some(number));
        }
        loops
    }

    /// The variable that a memory remembers, unless its operand is more than that.
    pub fn remembered(&self, memory: u32) -> Option<&Variable> {
        let Memory { of, place, .. } = self.memories[memory];
        let first = std::iter::once(of).chain(self.copied(of)).find_map(|it| self.variable(it));
        first.filter(|variable| variable.instance == place.instance)
    }

    /// The output of a call, if a variable is no more than that. It is a later one of `variables`.
    fn defining_output(&self, variable: &Variable) -> Option<Leaf> {
        let source = self.copied(variable.leaf).find_map(|leaf| self.variable(leaf))?;
        let caller = self.instances[source.instance].call?.instance;
        (caller == variable.instance).then_some(source.leaf)
    }

    /// The same, or the output that a `condact` holds.
    pub fn output_behind(&self, variable: &Variable) -> Option<Leaf> {
        self.defining_output(variable).or_else(|| {
            let output = self.variable(self.clocked_output(self.end_of_copies(variable.leaf))?)?;
            let call = self.instances[output.instance].call?;
            let has_clock = matches!(self.expr(call).form, Form::Call { clock: Some(_), .. });
            (has_clock && call.instance == variable.instance).then_some(output.leaf)
        })
    }

    pub fn is_output(&self, leaf: Leaf) -> bool {
        self.outputs.binary_search(&leaf).is_ok()
    }

    /// The leaves that a leaf reads, in this tick or from the last.
    pub fn reads(&self, leaf: Leaf) -> &[Leaf] {
        self.rules[leaf].reads(&self.memories)
    }

    /// `roots` and all that they read. What fails `passes` is reached, but not looked into.
    pub fn upstream(
        &self,
        roots: impl IntoIterator<Item = Leaf>,
        passes: impl Fn(Leaf) -> bool,
    ) -> Numbered<bool> {
        self.flood(roots, |leaf| if passes(leaf) { self.reads(leaf) } else { &[] })
    }

    /// Whether a leaf depends on any input, in any tick.
    pub fn reads_input(&self, leaf: Leaf) -> bool {
        self.from_inputs.get_or_init(|| self.flood(0..self.input_count, |it| self.readers(it)))
            [leaf]
    }

    /// The leaves that read a leaf, in its tick or the next.
    pub fn readers(&self, leaf: Leaf) -> &[Leaf] {
        let readers = self.readers.get_or_init(|| {
            let edges = |reader| self.reads(reader).iter().map(move |&read| (read, reader));
            Lists::new(self.rules.len(), (0..self.rules.len() as Leaf).flat_map(edges))
        });
        &readers[leaf]
    }

    fn flood<'a>(
        &self,
        roots: impl IntoIterator<Item = Leaf>,
        next: impl Fn(Leaf) -> &'a [Leaf],
    ) -> Numbered<bool> {
        let mut reached = Numbered::new(self.rules.len(), false);
        let mut waiting = Vec::from_iter(roots);
        while let Some(leaf) = waiting.pop() {
            if !std::mem::replace(&mut reached[leaf], true) {
                waiting.extend(next(leaf));
            }
        }
        reached
    }

    /// The value of every leaf at one tick. `given` must give those of inputs and memories, and may
    /// overrule any other.
    pub fn evaluate(&self, mut given: impl FnMut(Leaf, &Rule) -> Option<Value>) -> Numbered<Value> {
        let mut values = Numbered::new(self.rules.len(), Ok(0));
        for &leaf in &self.order {
            let rule = &self.rules[leaf];
            values[leaf] = given(leaf, rule)
                .unwrap_or_else(|| rule.evaluate(&self.spans[leaf], |operand| values[operand]));
        }
        values
    }
}

fn rename(kind: Kind, renames: &Renames) -> Kind {
    match &kind {
        Kind::Enum(names) if !renames.is_empty() => {
            Kind::Enum(names.iter().map(|name| renames.get(name).unwrap_or(name).clone()).collect())
        }
        _ => kind,
    }
}
