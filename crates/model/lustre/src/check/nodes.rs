//! One node: its variables, its body, and whether its outputs need anything unsupported.

use super::Checker;
use super::body::{Leaves, Value};
use super::equations::{Definition, Draft};
use super::names::Local;
use super::needs;
use super::types::{agree, distinct};
use crate::diagnostic::{Failure, Result};
use crate::exact::Leaf;
use crate::syntax::tree::{self, Group, Name};
use crate::{Assert, Binary, Diagnostic, Node, NodeId, Rules, Span, Type, Var, VarId, limits};
use rustc_hash::FxHashSet;
use std::rc::Rc;
use std::sync::Arc;

/// A node with the value of each input that is `const` and known at the call.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Variant<'a> {
    pub node: &'a str,
    /// Its type arguments.
    pub types: Vec<Type>,
    pub known: Vec<Option<(Type, Rc<[Leaf]>)>>,
}

/// What a caller needs to know of a checked node.
#[derive(Clone)]
pub struct Checked {
    pub node: NodeId,
    /// Those with known values too.
    pub inputs: Arc<[Type]>,
    pub outputs: Arc<[Type]>,
    /// For each output, why it cannot be computed, if it cannot.
    pub failures: Rc<[Option<Failure>]>,
    pub size: u64,
    pub call_depth: u32,
    pub is_stateful: bool,
    pub unnestable: Option<Span>,
}

fn each<'a>(groups: &'a [Group<'a>]) -> impl Iterator<Item = (Name<'a>, &'a Group<'a>)> {
    groups.iter().flat_map(|group| group.names.iter().map(move |name| (*name, group)))
}

impl<'a> Checker<'a> {
    pub(super) fn main(&mut self, name: Name<'a>) -> Result<()> {
        let declaration = self.globals.nodes.get(name).map_err(|failure| match failure {
            Failure::Unsupported(mut cause) => {
                cause.labels.pop();
                Failure::Unsupported(cause)
            }
            other => other,
        })?;
        if !declaration.types.is_empty() {
            let failure = Failure::unsupported(
                name.span,
                &format!("the generic node `{}` as the main one", name.text),
            );
            return Err(failure.help("call it from a node that gives its types"));
        }
        let known = vec![None; each(&declaration.inputs).count()];
        let checked =
            self.variant(name, declaration, Variant { node: name.text, types: Vec::new(), known })?;
        checked.failures.iter().flatten().next().cloned().map_or(Ok(()), Err)?;
        match self.nodes.last() {
            Some(main) if self.rules > Rules::V04 => limit_constructors(main, name.span),
            _ => Ok(()),
        }
    }

    /// Checks a variant of the node that is called at `name`, unless that has been done.
    pub(super) fn variant(
        &mut self,
        name: Name<'a>,
        declaration: &'a tree::Node<'a>,
        variant: Variant<'a>,
    ) -> Result<Checked> {
        if let Some(start) = self.callers.iter().position(|caller| caller.text == name.text) {
            let path: Vec<_> =
                self.callers[start..].iter().chain([&name]).map(|caller| caller.text).collect();
            let error = Diagnostic::at(name.span, format!("node `{}` calls itself", name.text));
            return Err(error.help(format!("the calls are {}", path.join(" -> "))).into());
        }
        let too_deep =
            || Failure::too_large(name.span, "nodes call one another too deeply", limits::LEVELS);
        if self.callers.len() > limits::LEVELS as usize {
            return Err(too_deep());
        }
        let checked = match self.variants.get(&variant) {
            Some(checked) => checked.clone()?,
            None => {
                self.callers.push(name);
                let checked = self.apart(|checker| checker.node(name, declaration, &variant));
                self.callers.pop();
                self.variants.insert(variant, checked.clone());
                checked?
            }
        };
        if checked.call_depth > limits::LEVELS { Err(too_deep()) } else { Ok(checked) }
    }

    fn node(
        &mut self,
        name: Name<'a>,
        node: &'a tree::Node<'a>,
        variant: &Variant<'a>,
    ) -> Result<Checked> {
        let declared = [&node.inputs, &node.outputs, &node.locals]
            .into_iter()
            .flatten()
            .flat_map(|group| &group.names);
        distinct(declared.chain(node.constants.iter().map(|constant| &constant.name)))?;
        self.scope.types = node.types.iter().map(|it| it.text).zip(variant.types.clone()).collect();
        for constant in &node.constants {
            let local = constant
                .definition
                .as_ref()
                .map_or_else(|failure| Local::Unusable(failure.clone()), Local::Constant);
            self.scope.locals.insert(constant.name.text, local);
        }
        let mut draft = Draft::default();
        let inputs = self.inputs(node, variant, &mut draft.vars)?;
        let input_count = draft.vars.len();
        draft.input_count = input_count;

        let definitions = self.definitions(&node.body, &mut draft)?;
        let defined: FxHashSet<_> =
            definitions.iter().flat_map(Definition::targets).map(|name| name.text).collect();
        let undefined = |name: Name| {
            let error = Diagnostic::at(name.span, format!("`{}` has no equation", name.text));
            Failure::Unsupported(Box::new(error))
        };
        for (name, group) in each(&node.outputs) {
            let ty = self.ty(&group.ty)?;
            self.declare(name, ty.clone(), ty.extent().0, &mut draft.vars)?;
        }
        let outputs: Arc<[Type]> =
            draft.vars[input_count..].iter().map(|var| var.ty.clone()).collect();
        for (name, group) in each(&node.locals) {
            match self.ty(&group.ty).and_then(|ty| {
                if defined.contains(name.text) { Ok(ty) } else { Err(undefined(name)) }
            }) {
                Ok(ty) => self.declare(name, ty.clone(), ty.extent().0, &mut draft.vars)?,
                Err(failure) => {
                    let failure = self.survive(failure)?;
                    self.scope.locals.insert(name.text, Local::Unusable(failure));
                }
            }
        }
        draft.definitions = vec![None; draft.vars.len()];
        for definition in &definitions {
            self.define(definition, &mut draft)?;
        }
        self.assertions(&mut draft)?;
        if self.callers.len() == 1 {
            self.assume_constant_inputs(node, &mut draft)?;
        }
        let output_ids = input_count..input_count + outputs.len();
        for (var, (name, _)) in output_ids
            .clone()
            .zip(each(&node.outputs))
            .filter(|(_, (name, _))| !defined.contains(name.text))
        {
            let start = self.body.next_id();
            let value = self.body.stand_in(undefined(name), draft.vars[var].ty.clone(), name.span);
            self.add_equation(vec![var as VarId], vec![value], start, name.span, &mut draft);
        }

        // Callers must see the node as it runs.
        let (first_property_expr, assertions) = (self.body.next_id(), draft.asserts.len());
        let (is_stateful, unnestable) = (self.body.stateful > 0, self.body.unnestable);
        self.claims(&node.claims, &mut draft)?;
        if self.callers.len() == 1 && !self.program.refinements.is_empty() {
            each(&node.inputs).try_for_each(|(name, group)| {
                self.assume_refinements(name, &group.ty, &mut draft)
            })?;
        }

        let reached = needs::unsupported(&self.body, &draft.definitions);
        let failures = draft.definitions[output_ids]
            .iter()
            .map(|id| reached[(*id)? as usize].cloned())
            .collect();
        for assert in &draft.asserts {
            if let Some(failure) = reached[assert.holds as usize] {
                self.properties.skip(assert.span, &failure.clone().into_diagnostic(), self.sources);
            }
        }
        if let Some(failure) = draft.asserts[..assertions]
            .iter()
            .find_map(|assert| reached[assert.holds as usize].cloned())
        {
            self.warn(
                failure
                    .into_diagnostic()
                    .into_warning("assertions that depend on it will not be checked"),
            );
        }
        self.notes.push(std::mem::take(&mut self.body.notes));
        let parameters = each(&node.inputs).zip(&variant.known).filter_map(|((name, _), known)| {
            let (ty, leaves) = known.as_ref()?;
            let var = Var { name: name.text.to_owned(), ty: ty.clone(), span: name.span };
            Some((var, leaves.iter().map(|leaf| leaf.bits).collect()))
        });
        self.nodes.push(Node {
            parameters: parameters.collect(),
            name: name.text.to_owned(),
            vars: draft.vars,
            input_count: input_count as u32,
            output_count: outputs.len() as u32,
            exprs: std::mem::take(&mut self.body.exprs),
            equations: draft.equations,
            asserts: draft.asserts,
            first_property_expr,
            is_contract: node.is_contract,
            unguarded: std::mem::take(&mut self.body.unguarded),
        });
        Ok(Checked {
            node: self.nodes.len() as NodeId - 1,
            inputs,
            outputs,
            failures,
            size: self.body.size + 1,
            call_depth: self.body.call_depth,
            is_stateful,
            unnestable,
        })
    }

    /// Declares the inputs and gives their types. Known ones go first, since any type may use them.
    fn inputs(
        &mut self,
        node: &'a tree::Node<'a>,
        variant: &Variant<'a>,
        vars: &mut Vec<Var>,
    ) -> Result<Arc<[Type]>> {
        for ((name, group), known) in each(&node.inputs).zip(&variant.known) {
            let local = match known {
                Some((given, leaves)) => {
                    let ty = self.ty(&group.ty)?;
                    agree(&ty, given, self.callers.last().map_or(name.span, |call| call.span))?;
                    Local::Parameter(Value { ty, leaves: Leaves::Known(leaves.clone()) })
                }
                None => {
                    let construct = format!("a type that depends on the input `{}`", name.text);
                    Local::Unusable(Failure::unsupported(name.span, &construct))
                }
            };
            self.scope.locals.insert(name.text, local);
            if group.is_const {
                self.scope.parameters.insert(name.text);
            }
        }
        let types = each(&node.inputs).zip(&variant.known).map(|((name, group), known)| {
            let ty = match self.ty(&group.ty) {
                // No call gives the main node's inputs, so the model runs without one that it cannot hold.
                Err(failure @ Failure::Unsupported(_)) if self.callers.len() == 1 => {
                    self.warn(
                        failure
                            .clone()
                            .into_diagnostic()
                            .into_warning(format!("the input `{}` is left out", name.text)),
                    );
                    self.scope.locals.insert(name.text, Local::Unusable(failure));
                    return Ok(Type::Tuple([].into()));
                }
                other => other?,
            };
            if known.is_none() {
                // A callee's inputs are its caller's leaves.
                let leaves = if self.callers.len() == 1 { ty.extent().0 } else { 1 };
                self.declare(name, ty.clone(), leaves, vars)?;
            }
            Ok(ty)
        });
        types.collect()
    }

    /// Adds a variable that makes this many new leaves.
    fn declare(
        &mut self,
        name: Name<'a>,
        ty: Type,
        leaves: u64,
        vars: &mut Vec<Var>,
    ) -> Result<()> {
        // Each leaf may become a column with a name of its own, so long names count too.
        self.body.size += leaves * (1 + (name.text.len() + ty.longest_suffix()) as u64 / 128);
        self.spend(1, name.span)?;
        self.scope.locals.insert(name.text, Local::Var(vars.len() as VarId, ty.clone()));
        self.scope.declared.push(name.text);
        vars.push(Var { name: name.text.to_owned(), ty, span: name.span });
        Ok(())
    }

    /// A proof takes a `const` input of the main node never to change, so that is an assertion.
    fn assume_constant_inputs(
        &mut self,
        node: &'a tree::Node<'a>,
        draft: &mut Draft<'a>,
    ) -> Result<()> {
        for (name, _) in each(&node.inputs).filter(|(_, group)| group.is_const) {
            let span = name.span;
            if matches!(self.scope.locals[name.text], Local::Unusable(_)) {
                continue;
            }
            let now = self.named_value(name)?;
            let before = self.body.pre(&now, true, span);
            let is_same = self.compare(true, &[now], &[before], span, span)?;
            let is_first = self.body.first(span);
            let holds = self.body.binary(Binary::Or, &is_first, &is_same, Type::Bool, span);
            draft.asserts.push(Assert { holds: self.body.id(&holds, span), span });
        }
        Ok(())
    }
}

fn limit_constructors(main: &Node, span: Span) -> Result<()> {
    let mut room = limits::CONSTRUCTOR_BYTES as usize;
    let signals = &main.vars[..(main.input_count + main.output_count) as usize];
    for column in signals.iter().flat_map(|it| it.ty.columns(&it.name)) {
        let trace::Kind::Enum(names) = column.kind else { continue };
        room = room.checked_sub(names.iter().map(|it| it.len() + 1).sum()).ok_or_else(|| {
            let what = format!(
                "the inputs and outputs up to `{}` have too many bytes of constructors, each counting its whole enum",
                column.name
            );
            Failure::too_large(span, &what, limits::CONSTRUCTOR_BYTES)
        })?;
    }
    Ok(())
}
