//! Writes down the rule of every leaf of every instance, straight from the meaning of each form.

use crate::rule::{Leaf, Rule};
use lustre::{Binary, Cause, Expr, ExprId, Form, Model, Node, NodeId, PropertyKind, Span, Var};

#[derive(Clone, Default)]
pub struct Unfolded {
    pub rules: Vec<Rule>,
    pub spans: Vec<Span>,
    pub memories: Vec<Memory>,
    pub asserts: Vec<Assert>,
    /// The main node's, and then each call's in turn, as in `Model::variables`.
    pub instances: Vec<Instance>,
    pub outputs: Vec<Leaf>,
    /// The main node's inputs are the first leaves.
    pub input_count: usize,
    copies_arguments: bool,
}

/// The main node, or one call of a node.
#[derive(Clone)]
pub struct Instance {
    pub node: NodeId,
    pub call: Option<Place>,
    /// The first leaf of each variable.
    pub vars: Vec<Leaf>,
    pub clocks: Clocks,
    pub first_memory: usize,
    /// Itself, or if it serves only properties, the instance that has them.
    pub owner: u32,
    /// Whether it is under a lazy operator.
    is_lazy: bool,
    /// Whether it is the main node's contract, or one that this imports.
    is_main_contract: bool,
}

/// One expression of one instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub instance: u32,
    pub expr: ExprId,
}

#[derive(Clone, Copy)]
pub struct Memory {
    pub initial: u64,
    /// What it holds at the next tick.
    pub next: Leaf,
    /// The `pre` or `->`, and which of its leaves this is.
    pub place: Place,
    pub position: u32,
    /// That leaf, and the leaf of its operand.
    pub value: Leaf,
    pub of: Leaf,
}

#[derive(Clone, Copy)]
pub struct Assert {
    pub holds: Leaf,
    pub active: Leaf,
    pub span: Span,
    /// The [`Instance::owner`] of the instance that it is in.
    pub instance: u32,
    /// Whether the user's prover took it for granted.
    pub is_assumed: bool,
}

/// An instance's `active` and `reset`, where `None` is always active, and never reset.
#[derive(Clone, Copy, Default)]
pub struct Clocks {
    pub active: Option<Leaf>,
    pub reset: Option<Leaf>,
}

impl Unfolded {
    pub fn new(model: &Model) -> Self {
        Self::default().main(model)
    }

    /// The same, but a call has copies of its arguments and its clocks. So no two variables share a leaf.
    pub fn with_distinct_variables(model: &Model) -> Self {
        Self { copies_arguments: true, ..Self::default() }.main(model)
    }

    /// The leaf of each of `Model::variables`.
    pub fn variables<'a>(&'a self, model: &'a Model) -> impl Iterator<Item = Leaf> + 'a {
        let vars = |it: &'a Instance| it.vars.iter().zip(&model.nodes[it.node as usize].vars);
        self.instances.iter().flat_map(vars).flat_map(|(&first, var)| first..first + var.ty.width())
    }

    /// The leaves that a leaf reads, in this tick or from the last.
    pub fn reads(&self, leaf: Leaf) -> &[Leaf] {
        self.rules[leaf as usize].reads(&self.memories)
    }

    /// Whether an expression is absent from the model that runs.
    pub fn serves_properties(&self, model: &Model, Place { instance, expr }: Place) -> bool {
        let Instance { node, owner, .. } = self.instances[instance as usize];
        owner != instance || expr >= model.nodes[node as usize].first_property_expr
    }

    fn main(mut self, model: &Model) -> Self {
        let main = model.main();
        self.input_count = width_of(main.inputs()) as usize;
        for column in 0..self.input_count {
            self.add(Rule::Input(column as u32), Span::default());
        }
        let id = model.nodes.len() as NodeId - 1;
        let outputs = self.instance(model, (id, None), 0, Clocks::default());
        self.outputs = (outputs..outputs + width_of(main.outputs())).collect();
        self
    }

    fn add(&mut self, rule: Rule, span: Span) -> Leaf {
        self.rules.push(rule);
        self.spans.push(span);
        self.rules.len() as Leaf - 1
    }

    /// Makes room for `width` leaves, whose rules follow later, and gives the first.
    fn reserve(&mut self, width: u32, span: Span) -> Leaf {
        let first = self.rules.len();
        self.rules.resize(first + width as usize, Rule::Const(0));
        self.spans.resize(first + width as usize, span);
        first as Leaf
    }

    fn fill(&mut self, first: Leaf, width: u32, rule: impl Fn(u32) -> Rule) {
        (0..width).for_each(|k| self.rules[(first + k) as usize] = rule(k));
    }

    fn copy(&mut self, to: Leaf, width: u32, from: Leaf) {
        self.fill(to, width, |k| Rule::Copy(from + k));
    }

    /// Unfolds an instance whose inputs' leaves start at `args`, and gives the first of its outputs'.
    fn instance(
        &mut self,
        model: &Model,
        (id, call): (NodeId, Option<Place>),
        args: Leaf,
        clocks: Clocks,
    ) -> Leaf {
        let node = &model.nodes[id as usize];
        let (inputs, defined) = node.vars.split_at(node.input_count as usize);
        let mut vars = Vec::with_capacity(node.vars.len());
        let mut arg = args;
        for input in inputs {
            vars.push(arg);
            arg += input.ty.width();
        }
        let outputs = self.rules.len() as Leaf;
        vars.extend(defined.iter().map(|var| self.reserve(var.ty.width(), var.span)));
        // An input, a variable's name and a part of a value are leaves that exist already.
        let mut exprs: Vec<Leaf> = Vec::with_capacity(node.exprs.len());
        for expr in &node.exprs {
            exprs.push(match expr.form {
                Form::Var(var) => vars[var as usize],
                Form::Part { of, offset } => exprs[of as usize] + offset,
                _ => self.reserve(expr.width, expr.span),
            });
        }

        for equation in &node.equations {
            let mut from = exprs[equation.value as usize];
            for &target in &equation.targets {
                let width = node.vars[target as usize].ty.width();
                self.copy(vars[target as usize], width, from);
                from += width;
            }
        }
        let instance = self.instances.len() as u32;
        let (mut owner, mut is_lazy, mut is_main_contract) = (instance, false, false);
        if let Some(call) = call {
            let caller = &self.instances[call.instance as usize];
            let span = model.nodes[caller.node as usize].exprs[call.expr as usize].span;
            is_lazy = caller.is_lazy || model.properties.lazy_calls.contains(&span);
            is_main_contract = node.is_contract && (call.instance == 0 || caller.is_main_contract);
            owner = if self.serves_properties(model, call) { caller.owner } else { owner };
        }
        self.instances.push(Instance {
            first_memory: self.memories.len(),
            node: id,
            call,
            vars,
            clocks,
            owner,
            is_lazy,
            is_main_contract,
        });
        for expr in 0..node.exprs.len() as ExprId {
            self.expr(model, node, &exprs, Place { instance, expr });
        }
        for assert in &node.asserts {
            let active = clocks.active.unwrap_or_else(|| self.add(Rule::Const(1), assert.span));
            let (mut holds, span) = (exprs[assert.holds as usize], assert.span);
            // It need not hold while the operator does not take its operand.
            if is_lazy {
                let doubt = self.add(Rule::Undefined(Cause::Unsupported), span);
                holds = self.add(Rule::Binary(Binary::Or, [holds, doubt]), span);
            }
            let is_assumed = match model.properties.written.get(&span) {
                // A called node's assumption is for its caller to prove.
                Some(it) => {
                    it.kind == PropertyKind::Assumption && (is_main_contract || instance == 0)
                }
                // JKind ignores the `assert`s of a called node.
                None => instance == 0 || model.is_for_kind2(),
            };
            self.asserts.push(Assert { holds, active, span, instance: owner, is_assumed });
        }
        outputs
    }

    /// Writes the rules of an expression of `node`. `exprs` has the first leaf of each.
    fn expr(&mut self, model: &Model, node: &Node, exprs: &[Leaf], place: Place) {
        let leaf = |id: ExprId| exprs[id as usize];
        let (first, clocks) = (leaf(place.expr), self.instances[place.instance as usize].clocks);
        let Expr { ref form, width, span } = node.exprs[place.expr as usize];
        match *form {
            Form::Const(bits) => self.fill(first, width, |_| Rule::Const(bits)),
            Form::Undefined(cause) => self.fill(first, width, |_| Rule::Undefined(cause)),
            Form::Var(_) | Form::Part { .. } => {}
            Form::Unary(op, a) => self.fill(first, width, |_| Rule::Unary(op, leaf(a))),
            Form::Binary(op, a, b) => {
                self.fill(first, width, |_| Rule::Binary(op, [leaf(a), leaf(b)]))
            }
            Form::If { condition, then, otherwise } => {
                self.fill(first, width, |k| {
                    Rule::If([leaf(condition), leaf(then) + k, leaf(otherwise) + k])
                });
            }
            Form::Pre { of, ref initial, .. } => {
                (0..width).for_each(|k| {
                    self.pre((place, k), first + k, leaf(of) + k, initial[k as usize])
                });
            }
            Form::First => {
                let later = self.add(Rule::Const(0), span);
                self.pre((place, 0), first, later, 1);
            }
            Form::Concat(ref members) => {
                let mut to = first;
                for &member in members {
                    let width = node.exprs[member as usize].width;
                    self.copy(to, width, leaf(member));
                    to += width;
                }
            }

            Form::Index { array, length, index } => self.fill(first, width, |k| {
                let elements = (0..length).map(|position| leaf(array) + position * width + k);
                Rule::Index(std::iter::once(leaf(index)).chain(elements).collect())
            }),
            Form::Lookup { ref table, index, .. } => self.fill(first, width, |position| {
                Rule::Lookup { table: table.clone(), index: leaf(index), position, width }
            }),
            Form::Update { array, length, index, value } => self.fill(first, width, |k| {
                let stride = width / length;
                let operands = [leaf(index), leaf(value) + k % stride, leaf(array) + k];
                Rule::Update { operands, position: k / stride, length }
            }),
            Form::Call { node: callee, args, clock, restart } => {
                let active = self.combine(Binary::And, clocks.active, clock.map(leaf), span);
                let restart = restart.and_then(|restart| {
                    self.combine(Binary::And, active, Some(leaf(restart)), span)
                });
                let reset = self.combine(Binary::Or, clocks.reset, restart, span);
                let mut clocks = Clocks { active, reset };
                let (mut inputs, count) = (leaf(args), node.exprs[args as usize].width);
                if self.copies_arguments {
                    inputs = self.reserve(count, span);
                    self.copy(inputs, count, leaf(args));
                    let mut own = |it: Leaf| self.add(Rule::Copy(it), span);
                    clocks.active = if clock.is_some() { active.map(&mut own) } else { active };
                    clocks.reset = if restart.is_some() { reset.map(&mut own) } else { reset };
                }
                let call = (callee, Some(place));
                let outputs = self.instance(model, call, inputs, clocks);
                self.copy(first, width, outputs);
            }
        }
    }

    /// `a op b`, where `None` is the operation's neutral value.
    fn combine(
        &mut self,
        op: Binary,
        a: Option<Leaf>,
        b: Option<Leaf>,
        span: Span,
    ) -> Option<Leaf> {
        match (a, b) {
            (Some(a), Some(b)) => Some(self.add(Rule::Binary(op, [a, b]), span)),
            _ => a.or(b),
        }
    }

    /// Makes `value` the leaf `of`, one active tick later.
    fn pre(&mut self, (place, position): (Place, u32), value: Leaf, of: Leaf, initial: u64) {
        let (clocks, span) =
            (self.instances[place.instance as usize].clocks, self.spans[value as usize]);
        let memory = Rule::Memory(self.memories.len() as u32);
        self.rules[value as usize] = match clocks.reset {
            Some(reset) => {
                Rule::If([reset, self.add(Rule::Const(initial), span), self.add(memory, span)])
            }
            None => memory,
        };
        let next = clocks.active.map_or(of, |active| self.add(Rule::If([active, of, value]), span));
        self.memories.push(Memory { initial, next, place, position, value, of });
    }
}

/// How many leaves these have.
pub fn width_of(vars: &[Var]) -> u32 {
    vars.iter().map(|var| var.ty.width()).sum()
}
