//! What names stand for. Types, values and nodes have separate names, and a local hides a global.

use super::Checker;
use super::body::{Leaves, Value};
use super::disputes::Context;
use super::expressions::count;
use super::nature::{Nature, Outline};
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{self, Constant, Declared, Id, Name, Program};
use crate::{Diagnostic, Form, Span, Type, VarId, limits};
use rustc_hash::{FxHashMap, FxHashSet};

/// Definitions by name. A name declared twice stands for that mistake.
pub struct Table<'a, V> {
    noun: &'static str,
    entries: FxHashMap<&'a str, (Span, Result<V>)>,
}

impl<'a, V: Clone> Table<'a, V> {
    fn new(noun: &'static str) -> Self {
        Table { noun, entries: FxHashMap::default() }
    }

    fn declare(&mut self, name: Name<'a>, definition: Result<V>) {
        self.entries
            .entry(name.text)
            .and_modify(|(first, entry)| *entry = Err(declared_twice(name, *first)))
            .or_insert((name.span, definition));
    }

    pub fn contains(&self, name: &str) -> bool {
        self.entries.contains_key(name)
    }

    pub fn get(&self, name: Name) -> Result<V> {
        match self.entries.get(name.text) {
            Some((_, Err(Failure::Unsupported(cause)))) => {
                Err(Failure::Unsupported(Box::new(cause.clone().label(name.span, "needed here"))))
            }
            Some((_, entry)) => entry.clone(),
            None => Err(unknown(self.noun, name, self.entries.keys().copied())),
        }
    }
}

pub fn declared_twice(name: Name, first: Span) -> Failure {
    Diagnostic::at(name.span, format!("`{}` is declared twice", name.text))
        .label(first, "also declared here")
        .into()
}

pub fn unknown<'a>(noun: &str, name: Name, known: impl IntoIterator<Item = &'a str>) -> Failure {
    Diagnostic::at(name.span, format!("cannot find {noun} `{}`", name.text))
        .suggest(name.text, known)
        .into()
}

fn defined_by_itself(name: Name) -> Failure {
    Failure::invalid(name.span, format!("`{}` is defined in terms of itself", name.text))
}

#[derive(Clone, Copy)]
enum Global<'a> {
    Constant(&'a Constant<'a>),
    Constructor(Constructor<'a>),
}

/// That of an enum or a datatype.
#[derive(Clone, Copy)]
pub struct Constructor<'a> {
    pub of: Name<'a>,
    pub position: usize,
}

pub struct Globals<'a> {
    pub nodes: Table<'a, &'a tree::Node<'a>>,
    pub types: Table<'a, &'a tree::Type<'a>>,
    values: Table<'a, Global<'a>>,
    /// By name, each constant that is a node's own, with that node.
    pub local_constants: FxHashMap<&'a str, Vec<(&'a str, Span)>>,
    /// By name and arguments.
    checked_types: FxHashMap<(&'a str, Vec<Type>), Result<Type>>,
    /// The types that are being checked, and whether each is a datatype.
    open_types: Vec<(&'a str, bool)>,
    /// `None` while the definition is being checked.
    checked_values: FxHashMap<&'a str, Option<Result<Value>>>,
}

impl<'a> Globals<'a> {
    pub fn new(program: &'a Program<'a>) -> Self {
        let (mut nodes, mut types, mut values) =
            (Table::new("node"), Table::new("type"), Table::new("value"));
        let mut local_constants: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for Declared { name, definition } in &program.nodes {
            for constant in definition.iter().flat_map(|node| &node.constants) {
                let owners = local_constants.entry(constant.name.text).or_default();
                owners.push((name.text, constant.name.span));
            }
            nodes.declare(*name, definition.as_ref().map_err(Failure::clone));
        }
        for Declared { name, definition } in &program.contracts {
            nodes.declare(*name, definition.as_ref().map_err(Failure::clone));
        }
        for Declared { name, definition } in &program.constants {
            values
                .declare(*name, definition.as_ref().map(Global::Constant).map_err(Failure::clone));
        }
        for Declared { name, definition } in &program.types {
            types.declare(*name, definition.as_ref().map_err(Failure::clone));
            let constructors = match definition.as_ref().map(|it| it.opened().1) {
                Ok(tree::Type::Enum(_, names)) => names.clone(),
                Ok(tree::Type::Data(_, all)) => all.iter().map(|it| it.0).collect(),
                _ => continue,
            };
            for (position, constructor) in constructors.into_iter().enumerate() {
                values.declare(
                    constructor,
                    Ok(Global::Constructor(Constructor { of: *name, position })),
                );
            }
        }
        Globals {
            nodes,
            types,
            values,
            local_constants,
            checked_types: FxHashMap::default(),
            open_types: Vec::new(),
            checked_values: FxHashMap::default(),
        }
    }

    pub fn constructor(&self, name: &str) -> Option<Constructor<'a>> {
        match self.values.entries.get(name)? {
            (_, Ok(Global::Constructor(constructor))) => Some(*constructor),
            _ => None,
        }
    }
}

#[derive(Clone)]
pub enum Local<'a> {
    Var(VarId, Type),
    /// A `const` parameter whose value is known.
    Parameter(Value),
    Constant(&'a Constant<'a>),
    CheckedConstant(&'a Constant<'a>, Value),
    /// Declared, but any use fails like this.
    Unusable(Failure),
}

#[derive(Clone)]
pub struct Bound<'a> {
    pub name: &'a str,
    pub role: Role,
    pub value: Value,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// That of a `foreach`.
    Index,
    Pattern,
    /// The value of `last name`. It hides nothing.
    Last,
}

#[derive(Default)]
pub struct Scope<'a> {
    pub locals: FxHashMap<&'a str, Local<'a>>,
    /// The name of each variable, by its number.
    pub declared: Vec<&'a str>,
    /// What the type parameters stand for.
    pub types: Vec<(&'a str, Type)>,
    /// The names that `foreach`, patterns and `last` have given values, the innermost last.
    pub bound: Vec<Bound<'a>>,
    /// The `const` inputs, known or not.
    pub parameters: FxHashSet<&'a str>,
    /// That of the expression that is being built.
    pub context: Context,
    /// The indices that this element-wise equation passes to a call. With any, Kind 2 makes each call in it
    /// once for each element, so that none is a whole branch of `merge` any more.
    pub unrolled: FxHashSet<&'a str>,
    /// Whether the elements of its array have a subrange.
    pub defines_subrange: bool,
    /// The running indices of an element-wise definition.
    pub indices: Vec<(&'a str, u32)>,
    /// Those of its indices that stand for a constant of the same name.
    pub hidden: Vec<&'a str>,
    /// How often an index has been read. An expression that left this alone is the same for every element.
    pub index_reads: u64,
    /// Such expressions, so that they are built once.
    pub invariant: FxHashMap<Id, Vec<Value>>,
}

impl<'a> Scope<'a> {
    pub fn binding(&self, name: &str, is_last: bool) -> Option<&Bound<'a>> {
        self.bound.iter().rev().find(|it| it.name == name && (it.role == Role::Last) == is_last)
    }

    /// Whether an array is being built element by element.
    pub fn has_index(&self) -> bool {
        !self.indices.is_empty() || self.bound.iter().any(|it| it.role == Role::Index)
    }
}

impl<'a> Checker<'a> {
    pub(super) fn named_type(&mut self, name: Name<'a>, arguments: Vec<Type>) -> Result<Type> {
        let key = (name.text, arguments);
        if let Some(checked) = self.globals.checked_types.get(&key) {
            return checked.clone();
        }
        let open = &self.globals.open_types;
        if let Some(first) = open.iter().position(|it| it.0 == name.text) {
            return Err(match open[first..].iter().find(|it| it.1) {
                Some((data, _)) => {
                    Failure::unsupported(name.span, &format!("the recursive datatype `{data}`"))
                        .help("its values have no largest size")
                }
                None => defined_by_itself(name),
            });
        }
        if !self.globals.types.contains(name.text) {
            let known = self.globals.types.entries.keys().copied();
            return Err(unknown("type", name, known.chain(["bool", "int", "real"])));
        }
        let (parameters, definition) = self.globals.types.get(name)?.opened();
        count(parameters.len(), key.1.len(), "type argument", name.span)?;
        self.globals.open_types.push((name.text, matches!(definition, tree::Type::Data(..))));
        let checked = self.apart(|checker| {
            checker.scope.types = parameters.iter().map(|it| it.text).zip(key.1.clone()).collect();
            checker.deeper(name.span, |checker| checker.ty(definition))
        });
        self.globals.open_types.pop();
        self.globals.checked_types.insert(key, checked.clone());
        checked
    }

    pub(super) fn named_value(&mut self, name: Name<'a>) -> Result<Value> {
        if let Some(Bound { value, .. }) = self.scope.binding(name.text, false).cloned() {
            // A pattern may have taken its value from an element.
            self.scope.index_reads += 1;
            return Ok(value);
        }
        if self.is_variable_or_index(name.text) {
            self.refuse_leaked_constant(name)?;
        }
        if let Some(index) = self.index(name.text) {
            self.scope.index_reads += 1;
            return Ok(Value::scalar(Type::INT, index.into()));
        }
        let (constant, is_local) = match self.scope.locals.get(name.text).cloned() {
            Some(Local::Var(var, ty)) => return Ok(self.body.add(Form::Var(var), ty, name.span)),
            Some(Local::Parameter(value)) => return Ok(value),
            Some(Local::Unusable(failure)) => return Err(failure),
            Some(Local::CheckedConstant(_, value)) => (value, true),
            Some(Local::Constant(constant)) => (self.local_constant(name, constant)?, true),
            None => (self.global_value(name)?, false),
        };
        self.refuse_unfolded_table(name, &constant, is_local)?;
        Ok(constant)
    }

    /// The value of a running index.
    fn index(&self, name: &str) -> Option<u32> {
        let found = self.scope.indices.iter().rev().find(|(index, _)| *index == name);
        found.filter(|_| !self.scope.hidden.contains(&name)).map(|&(_, value)| value)
    }

    /// Whether a name is a constant or a constructor, where no index hides it.
    pub(super) fn is_declared_constant(&self, name: &str) -> bool {
        match self.scope.locals.get(name) {
            Some(local) => matches!(local, Local::Constant(_) | Local::CheckedConstant(..)),
            None => self.globals.values.contains(name),
        }
    }

    pub(super) fn is_variable_or_index(&self, name: &str) -> bool {
        self.index(name).is_some()
            || matches!(self.scope.locals.get(name), Some(Local::Var(..) | Local::Parameter(_)))
    }

    /// The expression of the constant that a name stands for, if it stands for one.
    pub(super) fn definition_of(&self, name: &str) -> Option<Id> {
        match (self.scope.locals.get(name), self.globals.values.entries.get(name)) {
            _ if self.index(name).is_some() || self.scope.binding(name, false).is_some() => None,
            (Some(Local::Constant(constant) | Local::CheckedConstant(constant, _)), _)
            | (None, Some((_, Ok(Global::Constant(constant))))) => Some(constant.value),
            _ => None,
        }
    }

    pub(super) fn outline_of_name(&mut self, name: &str) -> Outline {
        if let Some(Bound { role, .. }) = self.scope.binding(name, false) {
            return if *role == Role::Index { Nature::Fixed } else { Nature::Moving }.into();
        }
        if self.index(name).is_some() || self.scope.parameters.contains(name) {
            return Nature::Fixed.into();
        }
        match (self.definition_of(name), self.scope.locals.contains_key(name)) {
            (Some(definition), true) => {
                let indices = std::mem::take(&mut self.scope.indices);
                let outline = limits::with_stack(|| self.outline(definition));
                self.scope.indices = indices;
                outline
            }
            (Some(definition), false) => {
                limits::with_stack(|| self.apart(|checker| checker.outline(definition)))
            }
            (None, true) => Nature::Moving.into(),
            (None, false) => Nature::Constant.into(),
        }
    }

    /// A constant that depends on a `const` input with no known value is built again at each use.
    fn local_constant(&mut self, name: Name<'a>, constant: &'a Constant<'a>) -> Result<Value> {
        self.scope.locals.insert(name.text, Local::Unusable(defined_by_itself(name)));
        let indices = std::mem::take(&mut self.scope.indices);
        let context = std::mem::take(&mut self.scope.context);
        let bound = std::mem::take(&mut self.scope.bound);
        let checked = self.constant(constant);
        self.scope.bound = bound;
        self.scope.context = context;
        self.scope.indices = indices;
        let local = match &checked {
            Ok(value @ Value { leaves: Leaves::Known(_), .. }) => {
                Local::CheckedConstant(constant, value.clone())
            }
            _ => Local::Constant(constant),
        };
        self.scope.locals.insert(name.text, local);
        checked
    }

    fn global_value(&mut self, name: Name<'a>) -> Result<Value> {
        if let Some(checked) = self.globals.checked_values.get(name.text) {
            return checked.clone().unwrap_or_else(|| Err(defined_by_itself(name)));
        }
        if !self.globals.values.contains(name.text) {
            let known = self.scope.locals.keys().chain(self.globals.values.entries.keys()).copied();
            return Err(unknown("variable or constant", name, known.chain(["true", "false"])));
        }
        let definition = self.globals.values.get(name)?;
        self.globals.checked_values.insert(name.text, None);
        let checked = self.apart(|checker| match definition {
            Global::Constructor(constructor) => checker.construct(constructor, &[], &[], name.span),
            Global::Constant(constant) => {
                let value = checker.constant(constant)?;
                checker.require_known(&value, checker.tree(constant.value).span, "a constant")?;
                Ok(value)
            }
        });
        self.globals.checked_values.insert(name.text, Some(checked.clone()));
        checked
    }

    fn constant(&mut self, constant: &'a Constant<'a>) -> Result<Value> {
        let Some(ty) = &constant.ty else { return self.value(constant.value) };
        let ty = self.ty(ty)?;
        Ok(Value { leaves: self.value_of(constant.value, &ty)?.leaves, ty })
    }

    /// Fails unless `value`, which serves as `role`, is known before the model runs.
    pub(super) fn require_known(&self, value: &Value, span: Span, role: &str) -> Result<()> {
        let Leaves::Expr(id) = value.leaves else { return Ok(()) };
        Err(match self.body.exprs[id as usize].form {
            Form::Undefined(cause) => {
                Failure::unsupported(span, &format!("{role} that is undefined ({cause})"))
            }
            _ => Failure::unsupported(
                span,
                &format!("{role} whose value is not known before the model runs"),
            ),
        })
    }
}
