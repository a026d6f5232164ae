//! A node's equations and assertions.
//!
//! An equation that fails leaves its targets undefined, and checking goes on. A mistake refuses
//! the model in the end; something unsupported does so only if an output depends on the equation.

use super::Checker;
use super::blocks::Blockwise;
use super::body::{Leaves, Value};
use super::expressions::count;
use super::names::{Local, unknown};
use super::types::agree;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{self, Id, Item, Kind, Name};
use crate::{Assert, Diagnostic, Equation, ExprId, Span, Type, Var, VarId};
use rustc_hash::FxHashMap;

/// What becomes one equation of the model.
pub enum Definition<'a> {
    Equation(&'a tree::Equation<'a>),
    Block(Blockwise<'a>),
}

impl<'a> Definition<'a> {
    pub fn targets(&self) -> Vec<Name<'a>> {
        match self {
            Definition::Equation(equation) => {
                equation.targets.iter().map(|target| target.name).collect()
            }
            Definition::Block(block) => vec![block.name],
        }
    }

    /// The expressions that it is made of.
    fn values(&self) -> Vec<Id> {
        match self {
            Definition::Equation(equation) => vec![equation.value],
            Definition::Block(block) => block.values(),
        }
    }
}

/// A node's parts so far.
#[derive(Default)]
pub struct Draft<'a> {
    pub vars: Vec<Var>,
    pub equations: Vec<Equation>,
    pub asserts: Vec<Assert>,
    written_asserts: Vec<(Id, Span)>,
    pub input_count: usize,
    /// Where each variable is a target.
    claimed: FxHashMap<VarId, Name<'a>>,
    /// The expression of each variable, once it has an equation.
    pub definitions: Vec<Option<ExprId>>,
}

pub fn defined_twice(name: Name, first: Name) -> Diagnostic {
    Diagnostic::at(name.span, format!("`{}` is defined twice", name.text))
        .label(first.span, "also defined here")
}

impl<'a> Checker<'a> {
    /// Lets checking go on after a failure, if it can, and gives what later uses should fail with.
    pub(super) fn survive(&mut self, failure: Failure) -> Result<Failure> {
        match failure {
            Failure::TooLarge(_) => Err(failure),
            Failure::Unsupported(_) => Ok(failure),
            Failure::Invalid(error) => {
                self.report(Diagnostic::clone(&error)).map(|()| Failure::Unsupported(error))
            }
        }
    }

    /// Sorts a body into definitions and assertions.
    pub(super) fn definitions(
        &mut self,
        body: &'a [Item<'a>],
        draft: &mut Draft<'a>,
    ) -> Result<Vec<Definition<'a>>> {
        let mut definitions = Vec::new();
        for item in body {
            match item {
                Item::Equation(equation) => definitions.push(Definition::Equation(equation)),
                Item::Assert(holds, span) => draft.written_asserts.push((*holds, *span)),
                Item::Block { .. } | Item::Frame { .. } => {
                    definitions.extend(self.split(item)?.into_iter().map(Definition::Block))
                }
            }
        }
        Ok(definitions)
    }

    pub(super) fn define(
        &mut self,
        definition: &Definition<'a>,
        draft: &mut Draft<'a>,
    ) -> Result<()> {
        let names = definition.targets();
        let mut targets = Vec::new();
        let mut is_kept = Vec::new();
        for name in &names {
            let var =
                self.target(*name, draft).or_else(|failure| self.survive(failure).map(|_| None))?;
            is_kept.push(var.is_some());
            targets.extend(var);
        }
        let start = self.body.next_id();
        let (values, span) = match definition {
            Definition::Equation(equation) => {
                let indices =
                    Vec::from_iter(equation.targets.iter().flat_map(|it| it.indices.clone()));
                let read = self.read_indices(&indices, equation.value);
                (read.and_then(|()| self.equation(equation)), equation.span)
            }
            Definition::Block(block) => {
                (self.blockwise(block).map(|value| vec![value]), block.name.span)
            }
        };
        self.scope.bound.clear();
        self.scope.hidden.clear();
        self.scope.unrolled.clear();
        let values: Vec<_> = match values {
            Ok(values) => values
                .into_iter()
                .zip(is_kept)
                .filter_map(|(value, is_kept)| is_kept.then_some(value))
                .collect(),
            Err(failure) => {
                let failure = self.survive(failure)?;
                self.body.truncate(start);
                self.omit_calls(definition.values(), &failure.clone().into_diagnostic());
                let types = targets.iter().map(|&var| draft.vars[var as usize].ty.clone());
                types.map(|ty| self.body.stand_in(failure.clone(), ty, span)).collect()
            }
        };
        // With no targets it is no block, but the assertions of its calls still count.
        if !targets.is_empty() {
            self.add_equation(targets, values, start, span, draft);
        }
        self.afford(0, span)
    }

    /// Adds an equation whose expressions began at `start`.
    pub(super) fn add_equation(
        &mut self,
        targets: Vec<VarId>,
        mut values: Vec<Value>,
        start: ExprId,
        span: Span,
        draft: &mut Draft<'a>,
    ) {
        for (&var, value) in targets.iter().zip(&mut values) {
            let id = self.body.id(value, span);
            draft.definitions[var as usize] = Some(id);
            value.leaves = Leaves::Expr(id);
        }
        let value = self.body.id_of_all(&values, span);
        draft.equations.push(Equation { targets, value, exprs: start..self.body.next_id(), span });
    }

    /// Claims a variable for the next equation. There is none for `_`, or for one that cannot be used.
    fn target(&mut self, name: Name<'a>, draft: &mut Draft<'a>) -> Result<Option<VarId>> {
        match self.scope.locals.get(name.text) {
            Some(&Local::Var(var, _)) if var as usize >= draft.input_count => {
                match draft.claimed.insert(var, name) {
                    Some(first) => Err(defined_twice(name, first).into()),
                    None => Ok(Some(var)),
                }
            }
            Some(Local::Unusable(_)) => Ok(None),
            Some(_) => Err(Failure::invalid(
                name.span,
                format!("`{}` is an input or a constant, so it cannot have an equation", name.text),
            )),
            None if name.text == "_" => Ok(None),
            None => Err(unknown("variable", name, self.scope.locals.keys().copied())),
        }
    }

    /// The value of each target.
    pub(super) fn equation(&mut self, equation: &'a tree::Equation<'a>) -> Result<Vec<Value>> {
        let types =
            equation.targets.iter().map(|target| match self.scope.locals.get(target.name.text) {
                Some(Local::Var(_, ty)) => Ok(Some(ty.clone())),
                Some(Local::Unusable(failure)) => Err(failure.clone()),
                _ => Ok(None),
            });
        let types = types.collect::<Result<Vec<_>>>()?;
        for (target, ty) in equation.targets.iter().zip(&types) {
            ty.iter().try_for_each(|ty| self.refuse_nested_elements(target, ty, equation.value))?;
        }
        let is_subrange = |leaf: &Type| leaf.is_int() && *leaf != Type::INT;
        self.scope.defines_subrange = types.iter().flatten().any(|ty| ty.has_leaf(&is_subrange));
        let values = self.elements(equation, &types, 0);
        self.scope.indices.clear();
        self.scope.invariant = FxHashMap::default();
        values
    }

    /// The value of each target's part at the indices fixed so far, which has the type in `types`.
    fn elements(
        &mut self,
        equation: &'a tree::Equation<'a>,
        types: &[Option<Type>],
        dimension: usize,
    ) -> Result<Vec<Value>> {
        let tree::Equation { targets, value, span } = equation;
        if targets.iter().all(|target| target.indices.len() == dimension) {
            let (values, is_statement) =
                (self.values(*value)?, span.start == self.tree(*value).span.start);
            // A call that stands alone may have outputs.
            if is_statement && targets.is_empty() {
                return Ok(Vec::new());
            }
            let span = self.tree(*value).span;
            count(targets.len(), values.len(), "value", span)?;
            // Kind 2 v2.3.0 gives every target the same output, so its proof is of another model.
            let is_one_each = matches!(&self.tree(*value).kind, Kind::List(members) if members.len() == targets.len());
            if dimension > 0 && targets.len() > 1 && !is_one_each {
                let failure = Failure::unsupported(
                    span,
                    "several arrays defined element-wise by one call or expression",
                );
                return Err(failure
                    .help("Kind 2 mixes up the results; give each array an equation of its own"));
            }
            let typed = values.into_iter().zip(types).map(|(value, ty)| match ty {
                Some(ty) => agree(ty, &value.ty, span).map(|_| Value { ty: ty.clone(), ..value }),
                None => Ok(value),
            });
            return typed.collect();
        }
        let uneven = || {
            Failure::unsupported(*span, "an element-wise equation whose targets differ in shape")
        };
        let (mut inner, mut common) = (Vec::new(), None);
        for (target, ty) in targets.iter().zip(types) {
            match (target.indices.get(dimension), ty) {
                (Some(_), Some(Type::Array { element, length }))
                    if common.replace(*length).is_none_or(|other| other == *length) =>
                {
                    inner.push(Some(Type::clone(element)));
                }
                (None, _) | (_, None | Some(Type::Array { .. })) => return Err(uneven()),
                (Some(index), Some(ty)) => {
                    return Err(Failure::invalid(index.span, format!("`{ty}` is not an array")));
                }
            }
        }
        let mut columns = vec![Vec::new(); targets.len()];
        let outer = self.scope.indices.len();
        let length = common.unwrap_or_default();
        for position in 0..length {
            let before = self.used();
            self.scope
                .indices
                .extend(targets.iter().map(|target| (target.indices[dimension].text, position)));
            let row =
                self.deeper(*span, |checker| checker.elements(equation, &inner, dimension + 1))?;
            columns.iter_mut().zip(row).for_each(|(column, value)| column.push(value));
            self.scope.indices.truncate(outer);
            // The rest cost what the second did, so too much is refused before it is built.
            if position == 1 {
                self.afford((self.used() - before) * u64::from(length - 2), *span)?;
            }
        }
        columns
            .iter()
            .zip(types.iter().flatten())
            .map(|(column, ty)| self.compose(column, ty.clone(), *span))
            .collect()
    }

    pub(super) fn assertions(&mut self, draft: &mut Draft<'a>) -> Result<()> {
        for (holds, span) in std::mem::take(&mut draft.written_asserts) {
            let start = self.body.next_id();
            match self.value_of(holds, &Type::Bool) {
                Ok(holds) => draft.asserts.push(Assert { holds: self.body.id(&holds, span), span }),
                Err(failure) => {
                    self.body.truncate(start);
                    let cause = self.survive(failure)?.into_diagnostic();
                    self.properties.skip(span, &cause, self.sources);
                    self.omit_calls(vec![holds], &cause);
                    let (file, line) = self.sources.locate(span);
                    self.warn(cause.into_warning(format!(
                        "the assertion at {file}:{line} will not be checked"
                    )));
                }
            }
        }
        Ok(())
    }
}
