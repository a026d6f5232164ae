//! Random expressions of a given type. Each is an atom or stands in brackets.

use crate::dice::Dice;
use crate::types::{BOOL, INT, REAL, Shape, Ty, Types, constructor, join};

#[derive(Clone)]
pub struct Var {
    pub name: String,
    pub ty: Ty,
}

pub struct Signature {
    pub name: String,
    pub is_function: bool,
    /// Each type, and whether the node reads that input only under a `pre`.
    pub inputs: Vec<(Ty, bool)>,
    pub outputs: Vec<Ty>,
}

/// What an expression may use.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub dice: &'a Dice,
    pub types: &'a Types,
    pub constants: &'a [Var],
    pub callees: &'a [Signature],
    /// The first is a boolean and the second an integer. Only the first `ready` may be read within
    /// the tick, which rules out a cycle.
    pub vars: &'a [Var],
    pub ready: usize,
    pub in_function: bool,
    pub is_v4: bool,
    /// The chance that an operation which can be undefined is left unguarded.
    pub hazard: f64,
    pub depth: u32,
}

impl Scope<'_> {
    pub fn expression(self, ty: Ty) -> String {
        let Some(depth) = self.depth.checked_sub(1) else { return self.atom(ty) };
        let inner = Scope { depth, ..self };
        let temporal = !self.in_function;
        let chosen = match self.dice.within(0..if self.is_v4 { 30 } else { 20 }) {
            20.. => inner.of_v4(ty),
            0..=1 => Some(self.atom(ty)),
            2..=3 => {
                let (then, otherwise) = (inner.expression(ty), inner.expression(ty));
                Some(format!("(if {} then {then} else {otherwise})", inner.expression(BOOL)))
            }
            4 if temporal => Some(format!("(pre {})", undisputed(inner.delayed().expression(ty)))),
            5 if temporal => {
                Some(format!("({} -> {})", inner.expression(ty), inner.expression(ty)))
            }
            6..=7 if temporal => Some(format!(
                "({} -> pre {})",
                self.atom(ty),
                undisputed(inner.delayed().expression(ty))
            )),
            8..=9 => inner.part(ty),
            10..=11 => self
                .dice
                .any(self.callable().filter(|callee| callee.outputs == [ty]))
                .map(|callee| inner.call(callee)),
            12 if temporal && self.dice.chance(0.4) => Some(inner.merge(ty)),
            _ => None,
        };
        chosen.unwrap_or_else(|| inner.operation(ty))
    }

    pub fn callable(&self) -> impl Iterator<Item = &Signature> {
        self.callees.iter().filter(|callee| callee.is_function || !self.in_function)
    }

    pub fn delayed(self) -> Self {
        Scope { ready: self.vars.len(), ..self }
    }

    fn variable(self, ty: Ty) -> Option<String> {
        let fitting = self.vars[..self.ready].iter().filter(|var| var.ty == ty);
        self.dice.any(fitting).map(|var| var.name.clone())
    }

    /// The first two variables make sure that there is one.
    fn plain_variable(self, ty: Ty) -> String {
        self.variable(ty).expect("every node has a boolean and an integer input")
    }

    pub fn atom(self, ty: Ty) -> String {
        let named = if self.dice.chance(0.85) {
            self.variable(ty)
        } else {
            let constants = self.constants.iter().filter(|constant| constant.ty == ty);
            self.dice.any(constants).map(|constant| constant.name.clone())
        };
        named.unwrap_or_else(|| self.construct(ty, &|of| self.atom(of)))
    }

    pub fn literal(self, ty: Ty) -> String {
        self.construct(ty, &|of| self.literal(of))
    }

    /// A scalar literal, or a composite of what `member` gives.
    fn construct(self, ty: Ty, member: &dyn Fn(Ty) -> String) -> String {
        let dice = self.dice;
        match &self.types.0[ty] {
            Shape::Bool => dice.pick(&["true", "false"]).into(),
            Shape::Int => dice.pick(&["0", "1", "2", "3", "7", "100", "(-1)", "(-6)"]).into(),
            Shape::Real => dice.pick(&["0.0", "1.0", "0.1", "2.5", "1.0e3", "(-0.75)"]).into(),
            Shape::Word { .. } => {
                format!("({} {})", self.types.name(ty), dice.pick(&[0, 1, 3, 9, 127]))
            }
            &Shape::Enum { constructors } => constructor(ty, dice.within(0..constructors)),
            &Shape::Array { element, length } if dice.chance(0.3) => {
                format!("({}^{length})", member(element))
            }
            &Shape::Array { element, length } => {
                format!("[{}]", join(0..length, ", ", |_| member(element)))
            }
            Shape::Record(fields) => {
                let field = |(k, &of): (usize, &Ty)| format!("f{k} = {}", member(of));
                format!("(T{ty} {{ {} }})", join(fields.iter().enumerate(), "; ", field))
            }
            &Shape::Maybe(of) if dice.chance(0.3) => format!("Nothing@<{}>", self.types.name(of)),
            &Shape::Maybe(of) => format!("Just({})", member(of)),
            Shape::Tuple(members) if self.is_v4 => {
                format!("'({})", join(members, ", ", |&of| member(of)))
            }
            Shape::Tuple(members) => format!("{{{}}}", join(members, ", ", |&of| member(of))),
        }
    }

    /// An element, a field or a member of some composite.
    fn part(self, ty: Ty) -> Option<String> {
        let holders = self.types.0.iter().enumerate().filter_map(|(holder, shape)| {
            let position = |members: &[Ty]| members.iter().rposition(|&member| member == ty);
            let selector = match shape {
                &Shape::Array { element, length } if element == ty => Err(length),
                Shape::Record(fields) => Ok(format!(".f{}", position(fields)?)),
                Shape::Tuple(members) => Ok(format!(".%{}", position(members)?)),
                &Shape::Maybe(of) if of == ty => Ok(".it".into()),
                _ => return None,
            };
            Some((holder, selector))
        });
        let (holder, selector) = self.dice.any(holders)?;
        let selector = selector.unwrap_or_else(|length| format!("[{}]", self.index(length)));
        Some(format!("({}{selector})", self.expression(holder)))
    }

    fn index(self, length: usize) -> String {
        if self.dice.chance(0.4) {
            return self.dice.within(0..length).to_string();
        }
        // Outside a call, Kind 2 misreads an index that has a `->` or an unguarded `pre`.
        format!(
            "same({}) mod {}",
            self.varying(INT),
            length + usize::from(self.dice.chance(self.hazard))
        )
    }

    /// A number that is no constant, since the provers disagree on dividing negative constants.
    fn varying(self, ty: Ty) -> String {
        match (self.types.0[ty].clone(), self.plain_variable(INT)) {
            (Shape::Int, number) if self.depth == 0 => number,
            (Shape::Int, number) => format!("({number} + {})", self.expression(INT)),
            (_, number) => {
                format!("(({} {number}) + {})", self.types.name(ty), self.expression(ty))
            }
        }
    }

    fn operation(self, ty: Ty) -> String {
        let dice = self.dice;
        match &self.types.0[ty] {
            Shape::Bool => match dice.within(0..8) {
                0 => format!("(not {})", self.expression(BOOL)),
                1..=3 => self.infix(BOOL, &["and", "and", "or", "or", "xor", "=>"]),
                4 => self.infix(self.types.any(dice), &["=", "<>"]),
                _ => self.infix(self.number_type(), &["<", "<=", ">", ">="]),
            },
            Shape::Int | Shape::Real | Shape::Word { .. } => self.arithmetic(ty),
            &Shape::Array { element, length } if dice.chance(0.6) => {
                let (array, value) = (self.expression(ty), self.expression(element));
                format!("({array}[{} := {value}])", self.index(length))
            }
            Shape::Record(fields) if dice.chance(0.6) => {
                let field = dice.within(0..fields.len());
                let (record, value) = (self.expression(ty), self.expression(fields[field]));
                format!("({record}{{f{field} := {value}}})")
            }
            Shape::Enum { .. } => self.atom(ty),
            _ => self.construct(ty, &|of| self.expression(of)),
        }
    }

    fn infix(self, of: Ty, operators: &[&str]) -> String {
        // A line break now and then, so that two causes in one equation have different lines.
        let gap = if self.dice.chance(0.15) { "\n    " } else { " " };
        let mut left = self.expression(of);
        // Two literals in braces are sets to newer versions of Kind 2, so comparing them is refused.
        if left.trim_start_matches('(').starts_with('{') {
            left = format!("([{left}][0])");
        }
        format!("({left}{gap}{} {})", self.dice.pick(operators), self.expression(of))
    }

    fn number_type(self) -> Ty {
        let is_number =
            |&ty: &Ty| matches!(self.types.0[ty], Shape::Int | Shape::Real | Shape::Word { .. });
        self.dice.any((0..self.types.0.len()).filter(is_number)).unwrap_or(INT)
    }

    fn arithmetic(self, ty: Ty) -> String {
        let (dice, name) = (self.dice, self.types.name(ty));
        let risky = dice.chance(self.hazard);
        match (dice.within(0..10), &self.types.0[ty]) {
            (0, _) => format!("(- {})", self.expression(ty)),
            (1..=2, _) => self.division(ty, risky),
            (3, Shape::Int) if !risky => format!("({} mod 101)", self.varying(INT)),
            (3, Shape::Int) => format!("({} * 3037000500)", self.varying(INT)),
            (4, Shape::Int) => match self.number_type() {
                REAL => format!("floor({})", self.expression(REAL)),
                INT => self.expression(INT),
                word => format!("(int {})", self.expression(word)),
            },
            (3, Shape::Real) => format!("(real({}))", self.expression(INT)),
            (3, Shape::Word { .. }) => match self.number_type() {
                REAL | INT => format!("({name} {})", self.varying(INT)),
                word => format!("({name} {})", self.expression(word)),
            },
            (4, Shape::Word { .. }) => format!("(! {})", self.expression(ty)),
            (5, Shape::Word { .. }) => self.infix(ty, &["&&", "||"]),
            (6, Shape::Word { bits, .. }) => {
                let by = format!("(uint{bits} ({} mod {}))", self.varying(INT), bits + 2);
                format!("({} {} {by})", self.expression(ty), dice.pick(&["lsh", "rsh"]))
            }
            (_, Shape::Int | Shape::Real) if !risky => self.infix(ty, &["+", "-"]),
            _ => self.infix(ty, &["+", "-", "*"]),
        }
    }

    /// A guarded division is still undefined whenever the divisor is zero, but in an untaken branch.
    fn division(self, ty: Ty, risky: bool) -> String {
        let operator = if ty == REAL { "/" } else { self.dice.pick(&["div", "mod"]) };
        let divisor = Scope { depth: 0, ..self }.varying(ty);
        let quotient = format!("({} {operator} {divisor})", self.varying(ty));
        let zero = if ty == INT { "0".into() } else { format!("({} 0)", self.types.name(ty)) };
        if risky {
            quotient
        } else {
            format!("(if {divisor} = {zero} then {} else {quotient})", self.atom(ty))
        }
    }

    fn arguments(self, callee: &Signature) -> String {
        join(&callee.inputs, ", ", |&(ty, is_delayed)| {
            if is_delayed { self.delayed() } else { self }.expression(ty)
        })
    }

    /// All the outputs of a call, which may be clocked or restarted.
    pub fn call(self, callee: &Signature) -> String {
        let (mut node, arguments) = (callee.name.clone(), self.arguments(callee));
        if callee.is_function {
            return format!("{node}({arguments})");
        }
        if self.dice.chance(0.25) {
            node = format!("(restart {node} every {})", self.expression(BOOL));
        }
        if self.dice.chance(0.3) {
            // The same as `condact`, which JKind gets wrong inside another one.
            let defaults = join(&callee.outputs, ", ", |&ty| self.atom(ty));
            let clock = self.expression(BOOL);
            node = format!("(activate {node} every {clock} initial default {defaults})");
        }
        format!("({node}({arguments}))")
    }

    fn merge(self, ty: Ty) -> String {
        let enums = self.vars[..self.ready].iter().filter_map(|var| match self.types.0[var.ty] {
            Shape::Enum { constructors } => Some((var, constructors)),
            _ => None,
        });
        if let Some((Var { name, ty: of }, constructors)) = self.dice.any(enums) {
            let case = |k| {
                format!(
                    "({0} -> {1} when {0}({name}))",
                    constructor(*of, k),
                    undisputed(self.expression(ty))
                )
            };
            return format!("(merge {name} {})", join(0..constructors, " ", case));
        }
        let clock = self.plain_variable(BOOL);
        let nodes = self.callees.iter().filter(|node| !node.is_function && node.outputs == [ty]);
        let when_true = match self.dice.any(nodes) {
            Some(node) => {
                format!("(activate {} every {clock})({})", node.name, self.arguments(node))
            }
            None => format!("{} when {clock}", undisputed(self.expression(ty))),
        };
        let when_false = undisputed(self.expression(ty));
        format!("(merge {clock} (true -> {when_true}) (false -> {when_false} when not {clock}))")
    }
}

/// The same value, with no element or call outermost: the provers differ on those under `pre` and
/// `when`.
fn undisputed(expression: String) -> String {
    if expression.contains(['[', '(']) { format!("'({expression}).%0") } else { expression }
}
