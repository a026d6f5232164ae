//! Which leaves of two models compute the same thing, whatever they are called.
//!
//! Two leaves are in one *class* if they apply the same operation to operands of the same classes,
//! round any loop of `pre`s too. That is bisimilarity, and partition refinement finds it. Copies are
//! seen through, constants are folded, and the order and grouping of commuting operands is ignored.
//!
//! An *atom* is a variable that is taken to be the same in both models, and is not looked into.

use crate::graph::Graph;
use crate::numbered::{Both, Lists, Numbered};
use lustre::{Binary, Num};
use reference::rule::{Leaf, Rule};
use rustc_hash::FxHashMap;
use std::hash::Hash;
use std::mem::discriminant;
use std::sync::Arc;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

/// For each leaf that is an atom, the old model's leaf that stands for it.
pub type Atoms = Numbered<Option<Leaf>>;
pub type Class = u32;

/// Nested uses of one operator are regrouped up to this many operands, so a long chain stays cheap.
const MAX_REGROUPED: usize = 64;

/// The class of each leaf. Two memories share a class only if they have the same mark.
pub fn classes(
    graphs: Both<&Graph>,
    atoms: Both<&Atoms>,
    marks: Option<Both<&Numbered<u128>>>,
) -> Both<Numbered<Class>> {
    let (mut terms, marks) = (Terms::new(), marks.map(|it| it.map(Some)).unwrap_or_default());
    let sides = graphs.zip(atoms).zip(marks);
    let of_leaves = sides.map(|((graph, atoms), marks)| terms.add_graph(graph, atoms, marks));
    let classes = refine(&terms);
    of_leaves.map(|terms| terms.iter().map(|&term| classes[term]).collect())
}

/// The atoms of both models, from pairs of a new leaf and an old leaf. Two new leaves are never one atom, so
/// only the first pair of each old leaf counts.
pub fn atoms(graphs: Both<&Graph>, pairs: impl Iterator<Item = (Leaf, Leaf)>) -> Both<Atoms> {
    let mut atoms = graphs.map(|it| Numbered::new(it.rules.len(), None));
    for (new, old) in pairs {
        if atoms.old[old].is_none() {
            (atoms.old[old], atoms.new[new]) = (Some(old), Some(old));
        }
    }
    atoms
}

/// What a term does, apart from its operands.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Label {
    Atom(Leaf),
    /// An input that only one model has, by its term.
    Stranger(u32),
    Number(u64),
    Constructor(String),
    /// With its mark.
    Arrow(u128),
    Pre(std::mem::Discriminant<trace::Kind>, u128),
    /// An operation that reads the positions of constructors, such as `<`, with the hash of their order.
    OnPositions(Rule, u128),
    Commuting(Binary),
    /// By the hash of the values that it can give.
    Lookup(u128),
    /// Its operands are all 0.
    Other(Rule),
}

struct Term {
    label: u32,
    operands: std::ops::Range<usize>,
    constant: Option<u64>,
}

/// Both graphs in one, simplified.
struct Terms {
    all: Numbered<Term>,
    operands: Vec<u32>,
    labels: FxHashMap<Label, u32>,
    /// By label: the operator, if the order of its operands does not count.
    commuting: Numbered<Option<Binary>>,
    atoms: FxHashMap<Leaf, u32>,
}

impl Terms {
    fn new() -> Self {
        Self {
            all: Numbered(Vec::new()),
            operands: Vec::new(),
            labels: FxHashMap::default(),
            commuting: Numbered(Vec::new()),
            atoms: FxHashMap::default(),
        }
    }

    /// Gives the term of each leaf.
    fn add_graph(
        &mut self,
        graph: &Graph,
        atoms: &Atoms,
        marks: Option<&Numbered<u128>>,
    ) -> Numbered<u32> {
        let mut terms = Numbered::new(graph.rules.len(), 0);
        let (mut tables, mut delays, mut operands) = (FxHashMap::default(), Vec::new(), Vec::new());
        for &leaf in &graph.order {
            let rule = &graph.rules[leaf];
            operands.clear();
            operands.extend(rule.operands().iter().map(|&operand| terms[operand]));
            let constructors = || graph.constructors.get(&leaf);
            terms[leaf] = match (atoms[leaf], rule) {
                (Some(atom), _) => self.atom(atom),
                (_, Rule::Copy(_)) => operands[0],
                (_, Rule::Input(_)) => self.add(Label::Stranger(self.all.len() as u32), &[]),
                (_, &Rule::Memory(memory)) => {
                    delays.push((self.operands.len(), graph.memories[memory].next));
                    let kind = discriminant(&graph.memory_kinds[memory]);
                    let mark = marks.map_or(0, |it| it[memory]);
                    self.add(
                        if graph.is_arrow(memory) {
                            Label::Arrow(mark)
                        } else {
                            Label::Pre(kind, mark)
                        },
                        &[0],
                    )
                }
                // Such as `true -> false`, which has the bits of the arrow's own flag.
                (_, &Rule::If([flag, yes, no]))
                    if constructors().is_none()
                        && [yes, no].map(|it| self.all[terms[it]].constant)
                            == [Some(1), Some(0)] =>
                {
                    terms[flag]
                }
                // A restart gives a `pre` its enum's first constructor, which a reordering changes.
                _ if constructors().is_some() && hides_restart(graph, leaf) => operands[2],
                _ if let Some(chosen) = self.chosen(rule, &operands) => chosen,
                _ if let Some(bits) = self.folded(rule, &terms) => {
                    self.constant(bits, constructors())
                }
                _ if let Some(order) = order_read(graph, rule) => {
                    self.add(Label::OnPositions(rule.without_operands(), order), &operands)
                }
                (_, &Rule::Lookup { ref table, position, width, .. }) => {
                    let key = (Arc::as_ptr(&table.0), position, width, constructors());
                    let hash = *tables.entry(key).or_insert_with(|| {
                        let values = table.0[position as usize..].iter().step_by(width as usize);
                        digest(values.map(|&it| meaning(it, constructors())))
                    });
                    self.add(Label::Lookup(hash), &operands)
                }
                (_, &Rule::Binary(op, _)) => self.binary(op, [operands[0], operands[1]]),
                _ => self.add(Label::Other(rule.without_operands()), &operands),
            };
        }
        delays.into_iter().for_each(|(operand, next)| self.operands[operand] = terms[next]);
        terms
    }

    /// The operand that a constant condition or index picks.
    fn chosen(&self, rule: &Rule, operands: &[u32]) -> Option<u32> {
        let selector = self.all[*operands.first()?].constant?;
        match rule {
            Rule::If(_) => Some(operands[if selector == 1 { 1 } else { 2 }]),
            Rule::Index(_) => operands[1..].get(usize::try_from(selector).ok()?).copied(),
            _ => None,
        }
    }

    /// The value of a rule whose operands are all constants.
    fn folded(&self, rule: &Rule, terms: &Numbered<u32>) -> Option<u64> {
        let constant = |leaf: Leaf| self.all[terms[leaf]].constant;
        rule.operands().iter().try_for_each(|&operand| constant(operand).map(drop))?;
        let unknown = reference::Undefined::Unknown;
        rule.evaluate(&lustre::Span::default(), |operand| constant(operand).ok_or(unknown)).ok()
    }

    fn constant(&mut self, bits: u64, constructors: Option<&Arc<[String]>>) -> u32 {
        let term = self.add(meaning(bits, constructors), &[]);
        self.all[term].constant = Some(bits);
        term
    }

    fn atom(&mut self, atom: Leaf) -> u32 {
        if let Some(&term) = self.atoms.get(&atom) {
            return term;
        }
        let term = self.add(Label::Atom(atom), &[]);
        self.atoms.insert(atom, term);
        term
    }

    fn binary(&mut self, op: Binary, [a, b]: [u32; 2]) -> u32 {
        use Binary::{Add, And, BitAnd, BitOr, Eq, Ge, Gt, Le, Lt, Mul, Ne, Or};
        let ordered = |op| Label::Other(Rule::Binary(op, [0, 0]));
        match op {
            Gt(num) => self.add(ordered(Lt(num)), &[b, a]),
            Ge(num) => self.add(ordered(Le(num)), &[b, a]),
            Eq(_) | Ne(_) | Add(Num::Real) | Mul(Num::Real) => {
                self.add(Label::Commuting(op), &[a, b])
            }
            And | Or | Add(_) | Mul(_) | BitAnd(_) | BitOr(_) => {
                let members = |operand: &u32| match &self.all[*operand] {
                    term if self.commuting[term.label] == Some(op) => {
                        self.operands[term.operands.clone()].to_vec()
                    }
                    _ => vec![*operand],
                };
                let all = Vec::from_iter([a, b].iter().flat_map(members));
                let operands = if all.len() <= MAX_REGROUPED { &all[..] } else { &[a, b] };
                self.add(Label::Commuting(op), operands)
            }
            _ => self.add(ordered(op), &[a, b]),
        }
    }

    fn add(&mut self, label: Label, operands: &[u32]) -> u32 {
        let label = *self.labels.entry(label).or_insert_with_key(|label| {
            self.commuting.push(if let Label::Commuting(op) = *label { Some(op) } else { None });
            self.commuting.len() as u32 - 1
        });
        let start = self.operands.len();
        self.operands.extend(operands);
        self.all.push(Term { label, operands: start..self.operands.len(), constant: None });
        self.all.len() as u32 - 1
    }
}

/// A constructor goes by its name, unless a rename has given that name to two constructors.
fn meaning(bits: u64, constructors: Option<&Arc<[String]>>) -> Label {
    let named = constructors.and_then(|all| Some((all, all.get(bits as usize)?)));
    match named {
        Some((all, name)) if all.iter().filter(|it| *it == name).count() == 1 => {
            Label::Constructor(name.clone())
        }
        Some((_, name)) => Label::Constructor(format!("{name} {bits}")),
        None => Label::Number(bits),
    }
}

/// Whether a leaf is a `pre` that can be restarted, and is read only as the right side of a `->` that restarts with it.
fn hides_restart(graph: &Graph, leaf: Leaf) -> bool {
    let restarted = |leaf: Leaf| match graph.rules[leaf] {
        Rule::If([restart, _, kept]) if let Rule::Memory(memory) = graph.rules[kept] => {
            (graph.memories[memory].value == leaf).then(|| (restart, graph.is_arrow(memory)))
        }
        _ => None,
    };
    let Some((restart, false)) = restarted(leaf) else { return false };
    graph.readers(leaf).iter().all(|&reader| {
        matches!(graph.rules[reader], Rule::If([flag, left, _]) if left != leaf && restarted(flag) == Some((restart, true)))
    })
}

/// The hash of an enum's constructors, if a rule's value depends on their order.
fn order_read(graph: &Graph, rule: &Rule) -> Option<u128> {
    let is_equality = matches!(rule, Rule::Binary(Binary::Eq(_) | Binary::Ne(_), _));
    let first = rule.operands().first().filter(|_| !is_equality)?;
    Some(digest(graph.constructors.get(first)?.iter()))
}

/// Begins with a class for each label, and splits classes until all members of each have operands of
/// the same classes. Gives the class of each term.
///
/// A term's *signature* is a sum of one hash for each operand, so it is brought up to date in one step
/// when an operand moves to a new class. Only terms whose signature has changed are looked at again.
fn refine(terms: &Terms) -> Numbered<Class> {
    let edges = (0..terms.all.len() as u32).flat_map(|reader| {
        let term = &terms.all[reader];
        let is_ordered = terms.commuting[term.label].is_none();
        let operands = (0..).zip(&terms.operands[term.operands.clone()]);
        operands.map(move |(at, &operand)| (operand, (reader, if is_ordered { at } else { 0 })))
    });
    let readers: Lists<(u32, u32)> = Lists::new(terms.all.len(), edges.clone());
    let hash = |position: u32, class: Class| {
        xxh3_128(&(u64::from(position) << 32 | u64::from(class)).to_le_bytes())
    };

    let mut classes = Numbered::from_iter(terms.all.iter().map(|term| term.label));
    let mut sizes = Numbered::new(terms.labels.len(), 0);
    classes.iter().for_each(|&class| sizes[class] += 1);
    let mut signatures = Numbered::new(classes.len(), 0_u128);
    for (operand, (reader, position)) in edges {
        signatures[reader] = signatures[reader].wrapping_add(hash(position, classes[operand]));
    }

    let mut changed = Vec::from_iter(0..classes.len() as u32);
    while !changed.is_empty() {
        let open = changed.drain(..).filter(|&term| sizes[classes[term]] > 1);
        let mut open = Vec::from_iter(open.map(|term| (classes[term], signatures[term], term)));
        open.sort_unstable();
        open.dedup();
        for members in open.chunk_by(|a, b| a.0 == b.0) {
            let (class, groups) = (members[0].0, members.chunk_by(|a, b| a.1 == b.1));
            // Those that have not changed keep the class. If there are none, the largest group does.
            let largest = groups.clone().max_by_key(|group| group.len());
            let staying = largest.filter(|_| members.len() == sizes[class]).map(|group| group[0].1);
            for group in groups.filter(|group| Some(group[0].1) != staying) {
                let split = sizes.len() as Class;
                sizes.push(group.len());
                sizes[class] -= group.len();
                for &(_, _, term) in group {
                    classes[term] = split;
                    for &(reader, position) in &readers[term] {
                        let difference = hash(position, split).wrapping_sub(hash(position, class));
                        signatures[reader] = signatures[reader].wrapping_add(difference);
                        changed.push(reader);
                    }
                }
            }
        }
    }
    classes
}

/// A key for a table, made of any number of parts.
pub fn digest(parts: impl IntoIterator<Item = impl Hash>) -> u128 {
    let mut hasher = Xxh3Default::new();
    parts.into_iter().for_each(|part| part.hash(&mut hasher));
    hasher.digest128()
}
