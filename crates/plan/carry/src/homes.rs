//! Which variables an expression helps to define.
//!
//! An expression's *home* is the part of its equation's left side that it serves. In
//! `lock[i] = ok and Latch(set[i])`, the third call's home is `lock[2]`. An assertion has no home.

use crate::graph::{Graph, Variable};
use crate::numbered::Numbered;
use lustre::{Form, Node};
use reference::unfold::Place;
use rustc_hash::FxHashMap;
use std::ops::Range;

/// A run of one instance's [`Homes::targets`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Home {
    pub instance: u32,
    start: u32,
    end: u32,
}

/// Those of one node.
pub struct Homes {
    /// The left sides' leaves, one equation after another, as positions among the node's leaves.
    targets: Vec<u32>,
    of_exprs: Numbered<Option<Served>>,
}

#[derive(Clone, PartialEq)]
struct Served {
    targets: Range<u32>,
    /// Each of the expression's leaves serves one target, in order.
    is_leafwise: bool,
}

impl Homes {
    pub fn of(node: &Node) -> Self {
        let starts = node.vars.iter().scan(0, |next, var| {
            *next += var.ty.width();
            Some(*next - var.ty.width()..*next)
        });
        let leaves = Numbered::from_iter(starts);
        let mut homes =
            Self { targets: Vec::new(), of_exprs: Numbered::new(node.exprs.len(), None) };
        for equation in &node.equations {
            let start = homes.targets.len() as u32;
            homes.targets.extend(equation.targets.iter().flat_map(|&var| leaves[var].clone()));
            homes.serve(equation.value, start..homes.targets.len() as u32, true);
        }
        for (id, expr) in (0..node.exprs.len() as u32).zip(&node.exprs).rev() {
            let Some(Served { targets, is_leafwise }) = homes.of_exprs[id].clone() else {
                continue;
            };
            let mut start = targets.start;
            // The `pre` that holds a `condact`'s outputs names a later expression, which has its home.
            for operand in expr.form.operands().into_iter().filter(|&operand| operand < id) {
                let width = node.exprs[operand as usize].width;
                match expr.form {
                    Form::Concat(_) if is_leafwise => {
                        start += width;
                        homes.serve(operand, start - width..start, true);
                    }
                    Form::If { .. } | Form::Pre { .. } | Form::Update { .. } => {
                        homes.serve(operand, targets.clone(), is_leafwise && width == expr.width);
                    }
                    _ => homes.serve(operand, targets.clone(), false),
                }
            }
        }
        homes
    }

    fn serve(&mut self, expr: u32, targets: Range<u32>, is_leafwise: bool) {
        let served = Served { targets, is_leafwise };
        self.of_exprs[expr] = Some(match self.of_exprs[expr].take() {
            Some(other) if other != served => {
                let (ours, theirs) = (served.targets, other.targets);
                let targets = ours.start.min(theirs.start)..ours.end.max(theirs.end);
                Served { targets, is_leafwise: false }
            }
            _ => served,
        });
    }
}

impl Graph {
    fn served(&self, Place { instance, expr }: Place) -> Option<&Served> {
        self.homes[self.instances[instance].node].of_exprs[expr].as_ref()
    }

    pub fn home(&self, place: Place) -> Home {
        let Range { start, end } = self.served(place).map_or(0..0, |it| it.targets.clone());
        Home { instance: place.instance, start, end }
    }

    pub fn home_of_memory(&self, memory: u32) -> Home {
        let memory = &self.memories[memory];
        let home = self.home(memory.place);
        match self.served(memory.place) {
            Some(Served { is_leafwise: true, .. }) => {
                let start = home.start + memory.position;
                Home { start, end: start + 1, ..home }
            }
            _ => home,
        }
    }

    /// The home of the call that makes an instance. The main node's has none.
    pub fn home_of_call(&self, instance: u32) -> Option<Home> {
        self.instances[instance].call.map(|call| self.home(call))
    }

    pub fn targets(&self, Home { instance, start, end }: Home) -> impl Iterator<Item = &Variable> {
        let (targets, variables) =
            (&self.homes[self.instances[instance].node].targets, self.variables_in(instance));
        targets[start as usize..end as usize].iter().map(move |&at| &variables[at as usize])
    }

    /// The targets that are of a home's first variable, which stands for the rest as in `replay`.
    fn first_targets(&self, home: Home) -> impl Iterator<Item = &Variable> {
        let first = self.targets(home).next().map(|it| trace::variable_of(it.split_path().1));
        self.targets(home)
            .take_while(move |it| Some(trace::variable_of(it.split_path().1)) == first)
    }

    /// Names a call that serves part of an array or record by that part, as in `lock[2]/q`. `replay` counts such
    /// calls from the last, so its paths would all change when the array grows.
    pub fn name_calls_by_homes(&mut self) {
        let mut counts = FxHashMap::default();
        let mut count = |key| *counts.entry(key).and_modify(|it| *it += 1).or_insert(1);
        let (mut segments, mut names) =
            (Numbered::new(self.instances.len(), None), FxHashMap::default());
        for call in (1..self.instances.len() as u32).rev() {
            let (home, node) =
                (self.home_of_call(call).expect("it is a call"), &*self.node(call).name);
            let path = names.entry(home).or_insert_with(|| self.name_of(home));
            let part = path.rsplit('/').next().unwrap_or_default();
            let number = (count((path.clone(), "")) > 1).then(|| count((path.clone(), node)));
            segments[call] = (trace::variable_of(part) != part).then(|| match number {
                None => format!("{part}/"),
                Some(1) => format!("{part}/{node}()/"),
                Some(number) => format!("{part}/{node}({number})/"),
            });
        }
        // For each instance, the length of its path in `replay`, and its path here.
        let mut paths = Numbered(vec![(0, String::new())]);
        for call in 1..self.instances.len() as u32 {
            let (start, caller) = &paths[self.instances[call].call.expect("it is a call").instance];
            let was = self.variables_in(call).first().map_or("", |it| it.split_path().0);
            let segment = segments[call].as_deref().or(was.get(*start..)).unwrap_or_default();
            let (length, path) = (was.len().max(*start), format!("{caller}{segment}"));
            for variable in self.variables_of[call].clone() {
                self.variables[variable].path.replace_range(..length, &path);
            }
            paths.push((length, path));
        }
    }

    /// The longest path that names all of [`Self::first_targets`].
    pub fn name_of(&self, home: Home) -> String {
        let mut targets = self.first_targets(home);
        let Some(first) = targets.next() else {
            let instance = self.variables_in(home.instance).first();
            return format!("{}assert", instance.map_or("", |it| it.split_path().0));
        };
        let Some(last) = targets.last() else { return first.path.clone() };
        let common = first.path.bytes().zip(last.path.bytes()).take_while(|(a, b)| a == b).count();
        let end = first.path.as_bytes()[..common].iter().rposition(|it| b"[.".contains(it));
        first.path[..end.expect("two leaves of a variable differ in a selector")].to_owned()
    }
}
