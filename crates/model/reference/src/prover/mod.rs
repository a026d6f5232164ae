//! Writes a model as Lustre in which it starts from a given state, so that a prover can check it from there.
//!
//! Each instance of a node has a state of its own, so the text is one node with every call inlined and every
//! array and record taken apart. Each memory is `its value -> pre ...`. All provers read that alike.

mod history;
mod sorts;

use crate::assumptions::upstream;
use crate::ranges::ranged;
use crate::rule::{Leaf, Rule};
use crate::unfold::{Assert, Unfolded};
use crate::{Checkpoint, Interpreter, Value};
use history::LookBack;
use lustre::{Binary, Model, Num, Unary};
use rustc_hash::FxHashSet;
use sorts::{Sort, Spelling};
use trace::{Column, Kind};

/// A longer expression gets a variable of its own.
const LONGEST_EXPRESSION: usize = 160;

/// `model`, with its properties and assertions, whose first tick is the one that follows `state`.
pub fn lustre_from(model: &Model, state: &Checkpoint) -> Result<String, lustre::Error> {
    let (running, model) = (model, &model.with_properties());
    let mut interpreter = Interpreter::new(model)?;
    interpreter.restore(&state.convert(running, model));
    let (state, mut all) = (interpreter.state(), Unfolded::new(model));
    drop(interpreter);
    let mut order = all.order(model)?;
    let variables = Vec::from_iter(all.variables(model).zip(model.variables()));
    let sorts = sorts::infer(&all, &variables);
    drop_first_ticks(&mut all, &order, &state);
    let roots =
        all.asserts.iter().flat_map(|it| [it.active, it.holds]).chain(all.outputs.iter().copied());
    let ranged = Vec::from_iter(ranged(model, &all).iter().map(|it| &variables[it.variable]));
    let needed = upstream(&all, roots.chain(ranged.iter().map(|it| it.0)).collect());
    order.retain(|leaf| needed.contains(leaf));

    let has_sized_words = model.sources.files.iter().any(|it| {
        it.text.contains("int@<") || it.text.contains("uint<") || it.text.contains("sint<")
    });
    let mut writer = Writer {
        all: &all,
        sources: &model.sources,
        state: &state,
        sorts,
        spelling: Spelling { has_sized_words },
        texts: vec![String::new(); all.rules.len()],
        node: Node::default(),
    };
    writer.declare_variables(&variables, &needed);
    writer.equations(&order);
    let is_lacking = all
        .memories
        .iter()
        .zip(&state)
        .map(|(it, value)| value.is_err() && all.serves_properties(model, it.place));
    writer.assertions(model, &history::look_backs(&all, &order, &Vec::from_iter(is_lacking)));
    for (leaf, column) in ranged {
        let condition = writer.range(*leaf, &column.kind).expect("it has a subrange");
        writer.property(&format!("range of {}", column.name), &condition);
    }

    let Node { inputs, outputs, locals, body, .. } = writer.node;
    let skipped = String::from_iter(crate::skipped(model).iter().map(|it| format!("-- {it}\n")));
    let name = &model.main().name;
    let locals = if locals.is_empty() {
        String::new()
    } else {
        format!("var\n  {};\n", locals.join(";\n  "))
    };
    Ok(format!(
        "-- Node `{name}` of {}, from a state that it was given in mid-run. Step 0 is its first tick in that state.\n\
         -- Calls are inlined, arrays and records are taken apart, and an enum is its constructor's position, from 0.\n\
         -- An input whose name begins with `any` stands for a value that is undefined or not known.\n\
         {skipped}node {name}(\n  {}\n) returns (\n  {}\n);\n{locals}let\n{body}tel\n",
        model.sources.files[0].name.escape_debug(),
        inputs.join(";\n  "),
        outputs.join(";\n  "),
    ))
}

/// Turns `a -> b` into `b` where the first tick has passed for good.
fn drop_first_ticks(all: &mut Unfolded, order: &[Leaf], state: &[Value]) {
    for &leaf in order {
        let constant = |leaf: Leaf| match all.rules[leaf as usize] {
            Rule::Const(bits) => Some(bits),
            _ => None,
        };
        let simpler = match all.rules[leaf as usize] {
            Rule::Memory(memory) => constant(all.memories[memory as usize].next)
                .filter(|&bits| state[memory as usize] == Ok(bits))
                .map(Rule::Const),
            Rule::If([condition, then, otherwise]) => {
                constant(condition).map(|bits| Rule::Copy(if bits == 1 { then } else { otherwise }))
            }
            _ => None,
        };
        if let Some(rule) = simpler {
            all.rules[leaf as usize] = rule;
        }
    }
}

#[derive(Default)]
struct Node {
    inputs: Vec<String>,
    outputs: Vec<String>,
    locals: Vec<String>,
    body: String,
    names: FxHashSet<String>,
}

#[derive(Clone, Copy)]
enum Role {
    Input,
    Output,
    Local,
}

struct Writer<'a> {
    all: &'a Unfolded,
    sources: &'a lustre::Sources,
    state: &'a [Value],
    sorts: Vec<Sort>,
    spelling: Spelling,
    /// Each leaf's variable or expression. It is empty until the leaf has one.
    texts: Vec<String>,
    node: Node,
}

impl Writer<'_> {
    /// A new variable, whose name is as near to `wanted` as Lustre allows.
    fn declare(&mut self, role: Role, wanted: &str, sort: Sort) -> String {
        let words = wanted.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        let mut name = Vec::from_iter(words.filter(|word| !word.is_empty())).join("_");
        while !self.node.names.insert(name.clone()) {
            name += &format!("_{}", self.node.names.len());
        }
        let list = match role {
            Role::Input => &mut self.node.inputs,
            Role::Output => &mut self.node.outputs,
            Role::Local => &mut self.node.locals,
        };
        list.push(format!("{name}: {}", self.spelling.ty(sort)));
        name
    }

    /// Gives a leaf a variable, unless it has one.
    fn name(&mut self, leaf: Leaf, role: Role, wanted: &str) {
        if self.texts[leaf as usize].is_empty() {
            self.texts[leaf as usize] = self.declare(role, wanted, self.sorts[leaf as usize]);
        }
    }

    fn line(&mut self, text: String) {
        self.node.body.extend(["  ", &text, "\n"]);
    }

    fn declare_variables(&mut self, variables: &[(Leaf, Column)], needed: &FxHashSet<Leaf>) {
        let (inputs, rest) = variables.split_at(self.all.input_count);
        let (outputs, locals) = rest.split_at(self.all.outputs.len());
        inputs.iter().for_each(|(leaf, it)| self.name(*leaf, Role::Input, &it.name));
        outputs.iter().for_each(|(leaf, it)| self.name(*leaf, Role::Output, &it.name));
        for (leaf, column) in locals.iter().filter(|it| needed.contains(&it.0)) {
            self.name(*leaf, Role::Local, &column.name);
        }
        for (leaf, column) in inputs {
            if let Some(condition) = self.range(*leaf, &column.kind) {
                self.line(format!("assert {condition};"));
            }
        }
    }

    /// What a type says of a leaf that is written as an `int`.
    fn range(&self, leaf: Leaf, kind: &Kind) -> Option<String> {
        let (min, max) = match *kind {
            _ if self.sorts[leaf as usize] != Sort::Number(Num::Int) => return None,
            Kind::Enum(ref constructors) => (0, constructors.len() as i128 - 1),
            Kind::Int { min, max } => (min, max),
            _ => return None,
        };
        // A prover's `int` has no ends, so `*` is no bound.
        let bounds = [(">=", min, i64::MIN), ("<=", max, i64::MAX)].into_iter();
        let bounds = bounds.filter(|it| it.1 != it.2.into());
        let name = &self.texts[leaf as usize];
        bounds.map(|(op, bound, _)| format!("{name} {op} {bound}")).reduce(|a, b| a + " and " + &b)
    }

    fn property(&mut self, name: &str, condition: &str) {
        let name = self.declare(Role::Local, name, Sort::Bool);
        self.line(format!("{name} = {condition};"));
        self.line(format!("--%PROPERTY {name};"));
    }

    fn equations(&mut self, order: &[Leaf]) {
        let (all, mut is_read) = (self.all, vec![false; self.texts.len()]);
        for &leaf in order {
            for &read in all.reads(leaf) {
                let is_atom = matches!(all.rules[read as usize], Rule::Const(_) | Rule::Copy(_));
                let is_shared = std::mem::replace(&mut is_read[read as usize], true) && !is_atom;
                if is_shared || matches!(all.rules[leaf as usize], Rule::Memory(_)) {
                    self.name(read, Role::Local, &format!("value_{read}"));
                }
            }
        }
        for &leaf in order.iter().filter(|&&leaf| leaf as usize >= all.input_count) {
            let expression = self.expression(leaf);
            if expression.len() > LONGEST_EXPRESSION {
                self.name(leaf, Role::Local, &format!("value_{leaf}"));
            }
            match self.texts[leaf as usize].as_str() {
                "" => self.texts[leaf as usize] = expression,
                name => self.line(format!("{name} = {expression};")),
            }
        }
    }

    /// It is a name, a constant, or in brackets.
    fn expression(&mut self, leaf: Leaf) -> String {
        let (rule, sort) = (&self.all.rules[leaf as usize], self.sorts[leaf as usize]);
        let is_partial = match *rule {
            Rule::Memory(memory) => self.state[memory as usize].is_err(),
            _ => matches!(rule, Rule::Undefined(_) | Rule::Index(_) | Rule::Lookup { .. }),
        };
        let any = if is_partial {
            self.declare(Role::Input, &format!("any_{leaf}"), sort)
        } else {
            String::new()
        };
        let (at, constant) =
            (|leaf: Leaf| &self.texts[leaf as usize], |bits| self.spelling.constant(sort, bits));
        let select = |index: Leaf, elements: &mut dyn Iterator<Item = String>| {
            let arm =
                |(position, element)| format!("if {} = {position} then {element} else ", at(index));
            format!("({}{any})", String::from_iter(elements.enumerate().map(arm)))
        };
        match *rule {
            Rule::Const(bits) => constant(bits),
            Rule::Input(_) => at(leaf).clone(),
            Rule::Copy(of) => at(of).clone(),
            Rule::Undefined(_) => any,
            Rule::Memory(memory) => {
                let first = self.state[memory as usize].map_or(any, constant);
                format!("({first} -> pre {})", at(self.all.memories[memory as usize].next))
            }
            Rule::Unary(Unary::Not, a) => format!("(not {})", at(a)),
            Rule::Unary(Unary::Neg(_), a) => format!("(- {})", at(a)),
            Rule::Unary(Unary::BitNot(_), a) => format!("(! {})", at(a)),
            // JKind knows only `floor`, and Kind 2 only `int`.
            Rule::Unary(Unary::Cast { .. }, a) if self.is_floor(leaf) => {
                format!("(floor({}))", at(a))
            }
            Rule::Unary(Unary::Cast { .. }, a) => {
                format!("({}({}))", self.spelling.cast(sort), at(a))
            }
            Rule::Binary(op, [a, b]) => format!("({} {} {})", at(a), operator(op), at(b)),
            Rule::If([condition, then, otherwise]) => {
                format!("(if {} then {} else {})", at(condition), at(then), at(otherwise))
            }
            Rule::Index(ref operands) => {
                select(operands[0], &mut operands[1..].iter().map(|&it| at(it).clone()))
            }
            Rule::Lookup { ref table, index, position, width } => {
                let elements = table.0.chunks_exact(width as usize);
                select(index, &mut elements.map(|it| constant(it[position as usize])))
            }
            Rule::Update { operands: [index, new, old], position, .. } => {
                format!("(if {} = {position} then {} else {})", at(index), at(new), at(old))
            }
        }
    }

    fn is_floor(&self, leaf: Leaf) -> bool {
        self.sources.text(self.all.spans[leaf as usize]).starts_with("floor")
    }

    fn assertions(&mut self, model: &Model, look_backs: &[LookBack]) {
        // Element n is true for the first n ticks.
        let mut early = vec!["false".to_owned()];
        let (all, paths) = (self.all, model.instances());
        for &Assert { holds, active, span, instance, is_assumed } in &all.asserts {
            let (file, line) = model.sources.locate(span);
            let subject =
                format!("{} {}", model.describe_assertion(span), paths[instance as usize]);
            self.line(format!("-- {}:{line}: {}", file.escape_debug(), subject.trim_end()));
            let mut condition = self.texts[holds as usize].clone();
            if all.rules[active as usize] != Rule::Const(1) {
                condition = format!("({} => {condition})", self.texts[active as usize]);
            }
            if is_assumed {
                self.line(format!("assert {condition};"));
                continue;
            }
            let LookBack { ticks, is_unbounded } = look_backs[holds as usize];
            while early.len() <= ticks {
                let name =
                    self.declare(Role::Local, &format!("before_step_{}", early.len()), Sort::Bool);
                self.line(format!("{name} = true -> pre {};", early[early.len() - 1]));
                early.push(name);
            }
            if ticks > 0 {
                self.line(format!(
                    "-- It has a `pre` or `->` of its own, so it is checked from step {ticks}."
                ));
                condition = format!("{} or {condition}", early[ticks]);
            }
            if is_unbounded {
                self.line("-- Its own state may begin with any value, so a counterexample may be spurious.".into());
            }
            self.property(&format!("{subject} line {line}"), &condition);
        }
    }
}

fn operator(op: Binary) -> &'static str {
    match op {
        Binary::And => "and",
        Binary::Or => "or",
        Binary::Eq(_) => "=",
        Binary::Ne(_) => "<>",
        Binary::Lt(_) => "<",
        Binary::Le(_) => "<=",
        Binary::Gt(_) => ">",
        Binary::Ge(_) => ">=",
        Binary::Add(_) => "+",
        Binary::Sub(_) => "-",
        Binary::Mul(_) => "*",
        Binary::Div(Num::Real) => "/",
        Binary::Div(_) => "div",
        Binary::Mod(_) => "mod",
        Binary::BitAnd(_) => "&&",
        Binary::BitOr(_) => "||",
        Binary::Shl(_) => "lsh",
        Binary::Shr(_) => "rsh",
    }
}
