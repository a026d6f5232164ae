//! Blocks of statements, as one equation for each variable that they define.

use super::Checker;
use super::body::Value;
use super::equations::defined_twice;
use super::names::{Bound, Role};
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{Block, Equation, Guard, Id, Item, Kind, Name};
use crate::{Diagnostic, Span, Type};
use rustc_hash::FxHashMap;
use std::rc::Rc;

/// How a block defines one variable.
pub struct Blockwise<'a> {
    pub name: Name<'a>,
    body: Option<Branch<'a>>,
    frame: Option<Rc<Frame<'a>>>,
}

struct Frame<'a> {
    /// The initialisation of each variable that has one.
    initial: FxHashMap<&'a str, (Name<'a>, Branch<'a>)>,
    span: Span,
}

/// How some items of a block define one variable.
pub enum Branch<'a> {
    /// As the target at this position.
    Equation(&'a Equation<'a>, usize),
    /// By the arms of a block, which may leave it out. The last has no guard.
    Block { kind: Block, arms: Vec<(&'a Guard<'a>, Option<Branch<'a>>)>, span: Span },
}

impl<'a> Blockwise<'a> {
    fn initial(&self) -> Option<&Branch<'a>> {
        Some(&self.frame.as_ref()?.initial.get(self.name.text)?.1)
    }

    /// Its conditions and right sides.
    pub fn values(&self) -> Vec<Id> {
        let mut all = Vec::new();
        self.body.iter().chain(self.initial()).for_each(|it| it.gather(&mut Vec::new(), &mut all));
        all
    }
}

impl<'a> Branch<'a> {
    /// Appends the indices of the variable, and the conditions and right sides.
    pub fn gather(&self, indices: &mut Vec<Name<'a>>, exprs: &mut Vec<Id>) {
        match self {
            Branch::Equation(equation, position) => {
                indices.extend(&equation.targets[*position].indices);
                exprs.push(equation.value);
            }
            Branch::Block { kind, arms, .. } => {
                exprs.extend(kind.operand());
                for (guard, branch) in arms {
                    exprs.extend(guard.condition());
                    branch.iter().for_each(|branch| branch.gather(indices, exprs));
                }
            }
        }
    }
}

impl<'a> Checker<'a> {
    /// The variables of a block, in the order of first mention.
    pub(super) fn split(&mut self, block: &'a Item<'a>) -> Result<Vec<Blockwise<'a>>> {
        let Item::Frame { variables, initial, body, span } = block else {
            let branches = self.branches(std::slice::from_ref(block))?.into_iter();
            let whole = |(name, body)| Blockwise { name, body: Some(body), frame: None };
            return Ok(branches.map(whole).collect());
        };
        let positions = FxHashMap::from_iter(variables.iter().map(|name| name.text).zip(0..));
        let position = |name: Name| -> Result<usize> {
            let message = || format!("`{}` is not one of this frame block's variables", name.text);
            positions.get(name.text).copied().ok_or_else(|| Failure::invalid(name.span, message()))
        };
        let initial = self.branches(initial)?.into_iter();
        let initial =
            initial.map(|it| position(it.0).map(|_| (it.0.text, it))).collect::<Result<_>>()?;
        let frame = Some(Rc::new(Frame { initial, span: *span }));
        let listed = |&name| Blockwise { name, body: None, frame: frame.clone() };
        let mut split = Vec::from_iter(variables.iter().map(listed));
        for (name, branch) in self.branches(body)? {
            split[position(name)?].body = Some(branch);
        }
        Ok(split)
    }

    fn branches(&mut self, items: &'a [Item<'a>]) -> Result<Vec<(Name<'a>, Branch<'a>)>> {
        let mut found = Vec::new();
        for item in items {
            match item {
                Item::Assert(_, span) => {
                    return Err(Failure::unsupported(*span, "`assert` in a block"));
                }
                Item::Frame { span, .. } => {
                    return Err(Failure::unsupported(*span, "a frame block in another block"));
                }
                Item::Equation(Equation { targets, value, span }) if targets.is_empty() => {
                    let cause =
                        Failure::unsupported(*span, "a call that defines nothing, in a block");
                    self.omit_calls(vec![*value], &cause.into_diagnostic());
                }
                Item::Equation(equation) => {
                    let targets = equation.targets.iter().map(|target| target.name).zip(0..);
                    let named = targets.filter(|(name, _)| name.text != "_");
                    found.extend(named.map(|(name, at)| (name, Branch::Equation(equation, at))));
                }
                Item::Block { kind, arms, span } => {
                    found.extend(self.deeper(*span, |checker| checker.arms(*kind, arms, *span))?);
                }
            }
        }
        let mut seen = FxHashMap::default();
        for (name, _) in &found {
            if let Some(first) = seen.insert(name.text, *name) {
                return Err(defined_twice(*name, first).into());
            }
        }
        Ok(found)
    }

    fn arms(
        &mut self,
        kind: Block,
        arms: &'a [(Guard<'a>, Vec<Item<'a>>)],
        span: Span,
    ) -> Result<Vec<(Name<'a>, Branch<'a>)>> {
        let mut positions = FxHashMap::default();
        let mut variables: Vec<(Name<'a>, Vec<_>)> = Vec::new();
        for (arm, (_, items)) in arms.iter().enumerate() {
            for (name, branch) in self.branches(items)? {
                let position = *positions.entry(name.text).or_insert(variables.len());
                if position == variables.len() {
                    self.spend(arms.len() as u64, span)?;
                    variables.push((name, arms.iter().map(|arm| (&arm.0, None)).collect()));
                }
                variables[position].1[arm].1 = Some(branch);
            }
        }
        Ok(variables
            .into_iter()
            .map(|(name, arms)| (name, Branch::Block { kind, arms, span }))
            .collect())
    }

    pub(super) fn blockwise(&mut self, block: &Blockwise<'a>) -> Result<Value> {
        let (name, body, initial) = (&block.name, block.body.as_ref(), block.initial());
        let (mut indices, mut exprs) = (Vec::new(), Vec::new());
        body.into_iter().chain(initial).for_each(|branch| branch.gather(&mut indices, &mut exprs));
        indices.sort_by_key(|index| index.text);
        indices.dedup_by_key(|index| index.text);
        indices.iter().try_for_each(|&index| self.refuse_hiding_in_block(index))?;
        exprs.iter().try_for_each(|&expr| self.read_indices(&indices, expr))?;
        if let Some(body) = body {
            self.refuse_merged_branches(*name, body)?;
        }

        let Some(frame) = &block.frame else { return self.branching(*name, body, None, name.span) };
        let span = frame.span;
        if initial.is_some() && body.is_some() && self.initialisation_overrides(*name, span)? {
            let (previous, start) = self.before(*name, frame)?;
            let (is_first, initial) = start.expect("it has an initialisation");
            let later = self.branching(*name, body, Some(&previous), span)?;
            return Ok(self.body.choose(&is_first, &initial, &later, previous.ty, span));
        }
        let kept = self.bind_last(*name, frame)?;
        body.iter().try_for_each(|body| self.bind_each_last(body, frame))?;
        self.branching(*name, body, Some(&kept), span)
    }

    /// `pre name`. If the frame initialises it, also whether this is the first tick, and its value then.
    fn before(
        &mut self,
        name: Name<'a>,
        frame: &Frame<'a>,
    ) -> Result<(Value, Option<(Value, Value)>)> {
        let (now, initial) = (self.named_value(name)?, frame.initial.get(name.text));
        let previous = self.body.pre(&now, initial.is_some(), frame.span);
        let Some((_, initial)) = initial else { return Ok((previous, None)) };
        self.deeper(name.span, |checker| checker.bind_each_last(initial, frame))?;
        let is_first = self.body.first(frame.span);
        Ok((previous, Some((is_first, self.branching(name, Some(initial), None, frame.span)?))))
    }

    /// Builds `last name`. That comes before any branch, so that it is on the node's own clock.
    fn bind_last(&mut self, name: Name<'a>, frame: &Frame<'a>) -> Result<Value> {
        let value = match self.before(name, frame)? {
            (previous, None) => previous,
            (previous, Some((is_first, initial))) => {
                self.body.choose(&is_first, &initial, &previous, previous.ty.clone(), frame.span)
            }
        };
        self.scope.bound.push(Bound { name: name.text, role: Role::Last, value: value.clone() });
        Ok(value)
    }

    fn bind_each_last(&mut self, branch: &Branch<'a>, frame: &Frame<'a>) -> Result<()> {
        let mut exprs = Vec::new();
        branch.gather(&mut Vec::new(), &mut exprs);
        for id in Vec::from_iter(exprs.into_iter().flat_map(|id| self.within(id))) {
            if let Kind::Last(name) = self.tree(id).kind
                && self.scope.binding(name.text, true).is_none()
            {
                self.bind_last(name, frame)?;
            }
        }
        Ok(())
    }

    pub(super) fn last(&mut self, name: Name<'a>, span: Span) -> Result<Value> {
        match self.scope.binding(name.text, true) {
            _ if self.scope.context.is_restarted => {
                Err(Failure::invalid(span, "`last` cannot be under `restart`"))
            }
            Some(bound) => Ok(bound.value.clone()),
            None => Err(Failure::invalid(span, "`last` has a meaning only in a frame block")),
        }
    }

    /// A choice with its own copy of each condition, which is `kept` where a branch is missing.
    fn branching(
        &mut self,
        name: Name<'a>,
        branch: Option<&Branch<'a>>,
        kept: Option<&Value>,
        span: Span,
    ) -> Result<Value> {
        match branch {
            None => kept.cloned().ok_or_else(|| {
                let message = format!(
                    "not every branch of this `{}` block defines `{}`",
                    self.sources.text(span),
                    name.text
                );
                let error = Diagnostic::at(span, message).label(name.span, "defined here");
                Failure::Unsupported(Box::new(error))
            }),
            Some(Branch::Equation(equation, position)) => {
                let outer = self.scope.context;
                self.scope.context = outer.in_block(equation.targets.len());
                let values = self.equation(equation);
                self.scope.context = outer;
                Ok(values?.swap_remove(*position))
            }
            Some(&Branch::Block { kind, ref arms, span }) => {
                let mut arm = |checker: &mut Self, arm: usize| {
                    let branch = arms[arm].1.as_ref();
                    Ok(vec![
                        checker
                            .deeper(span, |checker| checker.branching(name, branch, kept, span))?,
                    ])
                };
                let guards = Vec::from_iter(arms.iter().map(|arm| arm.0));
                let mut values = match kind {
                    Block::Restart(every) => {
                        self.restarted(every, span, |checker| arm(checker, 0))?
                    }
                    Block::Lazy | Block::Match(_) => {
                        self.first_that_fits(kind.operand(), &guards, span, &mut arm)?
                    }
                    Block::If => {
                        let mut later = Vec::new();
                        for (number, guard) in guards.iter().enumerate().rev() {
                            let value = arm(self, number)?;
                            later = match guard.condition() {
                                Some(condition) => {
                                    let condition = self.value_of(condition, &Type::Bool)?;
                                    self.choose_each(&condition, &value, &later, span, span)?
                                }
                                None => value,
                            };
                        }
                        later
                    }
                };
                Ok(values.swap_remove(0))
            }
        }
    }
}
