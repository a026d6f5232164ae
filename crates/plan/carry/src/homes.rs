//! Which variables an expression helps to define.
//!
//! An expression's *home* is the part of its equation's left side that it serves. In
//! `lock[i] = ok and Latch(set[i])`, the third call's home is `lock[2]`. An assertion has no home.

use crate::graph::{Graph, Variable};
use crate::numbered::Numbered;
use lustre::{Form, Node};
use reference::unfold::Place;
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

    /// Whether a variable is no more than an output of this call.
    pub fn is_whole_value(&self, call: u32) -> bool {
        let first = self.home_of_call(call).and_then(|home| self.targets(home).next());
        let output = first.and_then(|variable| self.variable(self.defining_output(variable)?));
        output.is_some_and(|output| output.instance == call)
    }

    /// A home, that of the call which it is in, and so on up to the main node.
    pub fn outwards(&self, home: Home) -> impl Iterator<Item = Home> {
        std::iter::successors(Some(home), |home| self.home_of_call(home.instance))
    }

    pub fn targets(&self, Home { instance, start, end }: Home) -> impl Iterator<Item = &Variable> {
        let (targets, variables) =
            (&self.homes[self.instances[instance].node].targets, self.variables_in(instance));
        targets[start as usize..end as usize].iter().map(move |&at| &variables[at as usize])
    }

    /// The targets that are of a home's first variable, which stands for the rest as in `replay`.
    pub fn first_targets(&self, home: Home) -> impl Iterator<Item = &Variable> {
        let first = self.targets(home).next().map(|it| trace::variable_of(it.split_path().1));
        self.targets(home)
            .take_while(move |it| Some(trace::variable_of(it.split_path().1)) == first)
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

    /// The name under which a user says what a memory becomes.
    pub fn name_of_memory(&self, memory: u32) -> String {
        let remembered = self.remembered(memory).map(|variable| variable.path.clone());
        remembered.unwrap_or_else(|| self.name_of(self.home_of_memory(memory)))
    }

    /// The name under which a row can always give a `pre` its value.
    pub fn name_for_value(&self, memory: u32) -> String {
        let variable = self.remembered(memory).or_else(|| self.variable(self.held_output(memory)?));
        variable.map_or_else(|| self.own_name(memory), |it| it.path.clone())
    }

    /// A `pre`'s home and whole text, with no spaces or commas, such as `lock:pre(lock_and_not_rel)`.
    pub fn own_name(&self, memory: u32) -> String {
        let it = self.memories[memory];
        let text = self.text(it.place).replace("pre (", "pre(").replace([' ', ',', '"'], "_");
        let part = (self.expr(it.place).width > 1).then(|| format!("#{}", it.position));
        format!("{}:{text}{}", self.name_of(self.home_of_memory(memory)), part.unwrap_or_default())
    }

    /// A memory's home and text, such as `north/count:pre count`.
    pub fn label(&self, memory: u32) -> String {
        let place = self.memories[memory].place;
        let text = match (self.is_arrow(memory), self.remembered(memory)) {
            (true, _) => "->".to_owned(),
            (_, Some(variable)) => format!("pre {}", variable.split_path().1),
            _ => trace::excerpt(&self.text(place)),
        };
        format!("{}:{text}", self.name_of(self.home_of_memory(memory)))
    }
}
