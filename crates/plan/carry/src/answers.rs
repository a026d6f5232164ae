//! The carry file, in which the user says what a variable becomes.

use crate::Refusal;
use crate::graph::{Graph, Renames, Variable};
use crate::numbered::{Both, Numbered};
use lustre::{Model, Type};
use reference::rule::Leaf;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use trace::{FileError, Hint, Kind, Row, excerpt};

const AFRESH: &str = "afresh";

/// The rows of a file with the header `signal,from`.
#[derive(Clone, Debug, Default)]
pub struct Answers {
    file: PathBuf,
    rows: Vec<Row<2>>,
}

/// What a row says of one leaf of a new variable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    /// It has no past.
    Afresh,
    /// It had these bits at the last tick.
    Value(u64),
    /// It is this leaf of the old model.
    From(Leaf),
    /// It lies in a call below a prefix that stays as it is: whatever it is paired with is right.
    AsPaired,
}

#[derive(Clone, Copy, Debug)]
pub struct Told {
    pub answer: Answer,
    /// The row has no `*`.
    pub is_exact: bool,
    pub line: u64,
    /// The row is about an argument of the call that the variable is in.
    pub is_passed: bool,
    /// Of two rows, the one with the higher rank counts.
    rank: usize,
}

impl Told {
    /// Whether it keeps an old variable, and is not merely a wider row than the other.
    pub fn keeps_against(&self, other: &Self) -> bool {
        matches!(self.answer, Answer::From(_)) && (self.is_exact || self.rank > other.rank)
    }
}

/// All that the rows say of the new model.
pub struct Resolved {
    pub of_leaves: FxHashMap<Leaf, Told>,
    /// The values of the `pre`s that rows give by [their own names](Graph::own_name).
    pub of_memories: FxHashMap<u32, u64>,
    /// For each new instance, the old one that a row such as `north/*,south/*` gives it.
    pub instances: Numbered<Option<u32>>,
}

impl Answers {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn open(path: &Path) -> Result<Self, FileError> {
        let sheet = trace::open_sheet(path, ["signal", "from"], 2)?;
        // No name or value has a space, and any word may be one.
        let is_word = |cell: &String| cell.split_whitespace().count() == 1;
        match sheet.title.iter().find(|row| row.cells.iter().all(is_word)) {
            Some(row) => Err(row.above_header(path)),
            None => Ok(Self { file: path.into(), rows: sheet.rows }),
        }
    }

    pub(crate) fn refuse(&self, line: u64, cause: impl Display) -> Refusal {
        Refusal::File(format!("{}:{line}: {cause}", self.file.display()))
    }

    /// The new name of each constructor that a row gives another.
    pub fn renamed_constructors(
        &self,
        old: &Model,
        new: &Model,
    ) -> Result<BTreeMap<String, String>, Refusal> {
        Ok(self.renames(Both { old, new })?.into_iter().filter(|(was, now)| was != now).collect())
    }

    /// The rows that name a constructor of each model.
    pub(crate) fn renames(&self, models: Both<&Model>) -> Result<Renames, Refusal> {
        let (mut renames, constructors) = (Renames::default(), models.map(constructors));
        let is_variable = |name: &str| models.new.main().vars.iter().any(|var| var.name == name);
        for Row { line, cells: [signal, from], .. } in &self.rows {
            if !constructors.new.contains(&**signal) || is_variable(signal) {
                continue;
            } else if !constructors.old.contains(&**from) {
                let hint = Hint::new(from, constructors.old.iter().copied());
                let cause = format!("the old model has no constructor `{}`{hint}", excerpt(from));
                return Err(self.refuse(*line, cause));
            } else if renames.insert(from.clone(), signal.clone()).is_some_and(|it| it != *signal) {
                return Err(self.refuse(*line, format!("`{from}` is given two new names")));
            }
        }
        Ok(renames)
    }

    fn values_of_pres(
        &self,
        graph: &Graph,
        rows: &[&Row<2>],
    ) -> Result<FxHashMap<u32, u64>, Refusal> {
        let mut by_name = FxHashMap::<_, Vec<_>>::default();
        for memory in
            (0..graph.memories.len() as u32).filter(|&it| !rows.is_empty() && !graph.is_arrow(it))
        {
            by_name.entry(graph.name_for_value(memory)).or_default().push(memory);
        }
        let mut values = FxHashMap::default();
        for row @ Row { line, cells: [signal, _], .. } in rows {
            let refuse =
                |cause| self.refuse(*line, format!("no value for `{}`: {cause}", excerpt(signal)));
            let named = by_name
                .get(signal)
                .ok_or_else(|| refuse("the new model has no such `pre`".into()))?;
            for &memory in named {
                values.insert(memory, value_in(row, &graph.memory_kinds[memory]).map_err(refuse)?);
            }
        }
        Ok(values)
    }

    /// The longest `signal` that names a leaf counts.
    pub(crate) fn resolve(
        &self,
        graphs: Both<&Graph>,
        renames: &Renames,
    ) -> Result<Resolved, Refusal> {
        let instances = Numbered::new(graphs.new.instances.len(), None);
        let mut resolved = Resolved {
            of_leaves: FxHashMap::default(),
            of_memories: FxHashMap::default(),
            instances,
        };
        let is_rename = |row: &&Row<2>| renames.get(&row.cells[1]) == Some(&row.cells[0]);
        let mut rows = Vec::from_iter(self.rows.iter().filter(|row| !is_rename(row)));
        if rows.is_empty() {
            return Ok(resolved);
        }
        rows.sort_by_key(|&Row { cells: [signal, _], .. }| {
            (signal.trim_end_matches('*').len(), !signal.ends_with('*'), signal)
        });
        for pair in rows.windows(2) {
            let [[signal, first], [same, second]] = [&pair[0].cells, &pair[1].cells];
            if signal == same && first != second {
                let cause = format!("`{}` is also on line {}", excerpt(signal), pair[0].line);
                return Err(self.refuse(pair[1].line, cause));
            }
        }
        let paths = graphs.map(Paths::of);
        let names_pre =
            |signal: &str| signal.contains(':') && paths.new.matching(signal).next().is_none();
        let (of_pres, rows): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|it| names_pre(&it.cells[0]));
        resolved.of_memories = self.values_of_pres(graphs.new, &of_pres)?;
        for (rank, row) in rows.into_iter().enumerate() {
            resolved
                .add((rank, row), paths.each_ref())
                .map_err(|cause| self.refuse(row.line, cause))?;
        }
        // What is said of `x` in `x = Latch(a)` is said of the output that the call remembers.
        // A `condact` holds its call's last output, so that had the same value.
        let held = graphs.new.held_variables();
        for variable in graphs.new.variables.iter() {
            if let Some(&told) = resolved.of_leaves.get(&variable.leaf)
                && let Some(output) = graphs.new.defining_output(variable).or_else(|| {
                    held.get(&variable.leaf)
                        .copied()
                        .filter(|_| matches!(told.answer, Answer::Value(_)))
                })
            {
                let own = resolved.of_leaves.entry(output).or_insert(told);
                *own = if own.rank < told.rank { told } else { *own };
            }
        }
        // A `condact` goes on holding a value that is given to that output, or to what that copies.
        let graph = graphs.new;
        let outputs = (0..graph.memories.len() as u32).filter_map(|it| graph.held_output(it));
        let outputs = FxHashSet::from_iter(outputs.chain(held.values().copied()));
        // Inner calls come first.
        for &Variable { leaf, .. } in graph.variables.iter().rev() {
            let Some(output) = held.get(&leaf).or(outputs.get(&leaf)).copied() else { continue };
            let is_own = |it: &Leaf| graph.variable(*it).is_none_or(|it| !it.is_input);
            let sources = std::iter::once(output).chain(graph.copied(output).take_while(is_own));
            let mut rows = sources.filter_map(|it| resolved.of_leaves.get(&it).copied());
            if let Some(told) = rows.find(|it| matches!(it.answer, Answer::Value(_))) {
                resolved.of_leaves.insert(leaf, told);
            }
        }
        resolved.share_values(graph);
        Ok(resolved)
    }
}

impl Resolved {
    pub fn answer(&self, leaf: Leaf) -> Option<Answer> {
        self.of_leaves.get(&leaf).map(|told| told.answer)
    }

    /// The `afresh` that most other rows overrule.
    pub fn widest_afresh(&self) -> Option<&Told> {
        self.of_leaves.values().filter(|it| it.answer == Answer::Afresh).min_by_key(|it| it.rank)
    }

    /// A variable's value is that of its plain copies and of the parameters that it is passed to, unless they have a
    /// more exact row. It never goes the other way, or a row for a new copy of a lock would free the lock.
    fn share_values(&mut self, graph: &Graph) {
        // A clocked call remembers its last active tick, which may be long ago.
        let is_current = |it: &&Variable| !(it.is_input && graph.is_clocked(it.instance));
        let inherited = |copy: &Variable| {
            let copied = graph.copied(copy.leaf).filter_map(|leaf| graph.variable(leaf));
            let is_given = |it: &&Variable| matches!(self.answer(it.leaf), Some(Answer::Value(_)));
            let given = copied.take_while(is_current).find(is_given)?;
            let told = Told {
                is_passed: copy.is_input || given.instance < copy.instance,
                ..self.of_leaves[&given.leaf]
            };
            let own = self.of_leaves.get(&copy.leaf);
            own.is_none_or(|own| !own.is_exact && own.rank < told.rank).then_some((copy.leaf, told))
        };
        let copies =
            Vec::from_iter(graph.variables.iter().filter(is_current).filter_map(inherited));
        self.of_leaves.extend(copies);
    }

    fn add(&mut self, (rank, row): (usize, &Row<2>), paths: Both<&Paths>) -> Result<(), String> {
        let [signal, from] = &row.cells;
        if signal.is_empty() || from.is_empty() {
            return Err(format!("a row needs a `signal`, and a path, a value or `{AFRESH}`"));
        }
        let named = Vec::from_iter(paths.new.matching(signal));
        if named.is_empty() {
            return Err(paths.new.unknown("new", signal));
        }
        let is_afresh = from.eq_ignore_ascii_case(AFRESH);
        let value = |kind: &Kind| value_in(row, kind);
        let is_path = paths.old.matching(from).next().is_some();
        // A constructor's case may differ, so it yields to a variable unless it is spelt alike.
        let is_spelt =
            |it: &&Variable| value(&it.kind).is_ok_and(|bits| it.kind.format(bits) == *from);
        if is_path && (is_afresh || named.iter().any(is_spelt)) {
            return Err(format!(
                "`{from}` is also a variable of the old model; write `{from}*` for that"
            ));
        }

        let (is_exact, mut is_used) = (!signal.ends_with('*'), false);
        for variable in named {
            let rest = &variable.path[signal.trim_end_matches('*').len()..];
            let answer = if is_afresh {
                Answer::Afresh
            } else if !is_path {
                Answer::Value(value(&variable.kind).map_err(|cause| {
                    let unknown = paths.old.unknown("old", from);
                    format!("no value for `{}`: {cause}; and {unknown}", variable.path)
                })?)
            } else if let Some(old) = paths.old.source(from, (!is_exact, rest)) {
                if std::mem::discriminant(&old.kind) != std::mem::discriminant(&variable.kind) {
                    return Err(format!("`{}` and `{}` differ in type", variable.path, old.path));
                } else if signal.ends_with("/*") && from.ends_with("/*") {
                    self.instances[variable.instance] = Some(old.instance);
                }
                Answer::From(old.leaf)
            } else if signal == from {
                Answer::AsPaired
            } else {
                // It is paired by itself, whatever a shorter row says.
                self.of_leaves.remove(&variable.leaf);
                continue;
            };
            self.of_leaves.insert(
                variable.leaf,
                Told { answer, is_exact, line: row.line, is_passed: false, rank },
            );
            is_used = true;
        }
        let unlike =
            || format!("`{}` and `{}` have no part in common", excerpt(signal), excerpt(from));
        is_used.then_some(()).ok_or_else(unlike)
    }
}

fn value_in(row: &Row<2>, kind: &Kind) -> Result<u64, String> {
    let text = row.value(1, "from").map_err(|cause| cause.to_string())?;
    kind.parse(&text).map_err(|cause| cause.to_string())
}

/// A model's variables, sorted by their paths.
struct Paths<'a>(Vec<&'a Variable>);

impl<'a> Paths<'a> {
    fn of(graph: &'a Graph) -> Self {
        let mut sorted = Vec::from_iter(graph.variables.iter());
        sorted.sort_unstable_by_key(|variable| &variable.path);
        Self(sorted)
    }

    fn matching(&self, pattern: &str) -> impl Iterator<Item = &'a Variable> {
        let prefix = pattern.trim_end_matches('*');
        let later = &self.0[self.0.partition_point(|it| *it.path < *prefix)..];
        let begin_so = later.iter().take_while(move |it| it.path.starts_with(prefix));
        begin_so.filter(move |it| trace::matches(pattern, &it.path)).copied()
    }

    /// The old variable for a new one whose path goes on with `rest` after a row's `signal`. Paths
    /// count nested calls by position, so a prefix never pairs what lies in a call below it.
    fn source(&self, from: &str, (is_prefix, rest): (bool, &str)) -> Option<&'a Variable> {
        let is_one_for_all = is_prefix && !from.ends_with('*');
        let path = from.trim_end_matches('*').to_owned() + if is_one_for_all { "" } else { rest };
        let at = self.0.binary_search_by(|it| it.path.cmp(&path)).ok()?;
        (!rest.contains('/')).then_some(self.0[at])
    }

    fn unknown(&self, which: &str, path: &str) -> String {
        let hint = Hint::new(path, self.0.iter().map(|it| &*it.path));
        format!("the {which} model has no variable `{}`{hint}", excerpt(path))
    }
}

fn constructors(model: &Model) -> FxHashSet<&str> {
    let vars = model.nodes.iter().flat_map(|node| &node.vars);
    let (mut waiting, mut names) = (Vec::from_iter(vars.map(|var| &var.ty)), FxHashSet::default());
    while let Some(ty) = waiting.pop() {
        match ty {
            Type::Enum { constructors, .. } => {
                names.extend(constructors.iter().map(String::as_str))
            }
            Type::Array { element, .. } => waiting.push(element),
            Type::Record { fields, .. } => waiting.extend(fields.iter().map(|(_, ty)| ty)),
            Type::Tuple(members) => waiting.extend(members.iter()),
            _ => {}
        }
    }
    names
}
