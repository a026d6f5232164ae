//! `if` blocks and frame blocks, as one equation for each variable that they define.

use super::Checker;
use super::body::Value;
use super::disputes::Context;
use super::equations::defined_twice;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{Equation, Id, Item, Name};
use crate::{Diagnostic, Span, Type};
use rustc_hash::FxHashMap;

/// How a block defines one variable.
pub struct Blockwise<'a> {
    pub name: Name<'a>,
    body: Option<Branch<'a>>,
    /// A frame block's initialisation of it.
    initial: Option<Branch<'a>>,
    /// Where the block starts, if it is a frame block.
    frame: Option<Span>,
}

/// How some items of a block define one variable.
pub enum Branch<'a> {
    /// As the target at this position.
    Equation(&'a Equation<'a>, usize),
    /// By the arms of an `if` block, which may leave it out. The last is the `else`, with no condition.
    Block { arms: Vec<(Option<Id>, Option<Branch<'a>>)>, span: Span },
}

impl Blockwise<'_> {
    /// Its conditions and right sides.
    pub fn values(&self) -> Vec<Id> {
        let mut all = Vec::new();
        self.body.iter().chain(&self.initial).for_each(|it| it.gather(&mut Vec::new(), &mut all));
        all
    }
}

impl<'a> Branch<'a> {
    /// Appends the indices of the variable, and the conditions and right sides.
    fn gather(&self, indices: &mut Vec<Name<'a>>, exprs: &mut Vec<Id>) {
        match self {
            Branch::Equation(equation, position) => {
                indices.extend(&equation.targets[*position].indices);
                exprs.push(equation.value);
            }
            Branch::Block { arms, .. } => {
                for (condition, branch) in arms {
                    exprs.extend(condition);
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
            let whole =
                |(name, body)| Blockwise { name, body: Some(body), initial: None, frame: None };
            return Ok(branches.map(whole).collect());
        };
        let positions = FxHashMap::from_iter(variables.iter().map(|name| name.text).zip(0..));
        let listed = |&name| Blockwise { name, body: None, initial: None, frame: Some(*span) };
        let mut split = Vec::from_iter(variables.iter().map(listed));
        let position = |name: Name| -> Result<usize> {
            let message = || format!("`{}` is not one of this frame block's variables", name.text);
            positions.get(name.text).copied().ok_or_else(|| Failure::invalid(name.span, message()))
        };
        for (name, branch) in self.branches(initial)? {
            split[position(name)?].initial = Some(branch);
        }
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
                Item::Equation(equation) => {
                    let targets = equation.targets.iter().map(|target| target.name).zip(0..);
                    let named = targets.filter(|(name, _)| name.text != "_");
                    found.extend(named.map(|(name, at)| (name, Branch::Equation(equation, at))));
                }
                Item::If { arms, otherwise, span } => {
                    let arms = arms.iter().map(|(condition, items)| (Some(*condition), &items[..]));
                    let arms = Vec::from_iter(arms.chain([(None, &otherwise[..])]));
                    found.extend(self.deeper(*span, |checker| checker.arms(&arms, *span))?);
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
        arms: &[(Option<Id>, &'a [Item<'a>])],
        span: Span,
    ) -> Result<Vec<(Name<'a>, Branch<'a>)>> {
        let mut positions = FxHashMap::default();
        let mut variables: Vec<(Name<'a>, Vec<_>)> = Vec::new();
        for (arm, (_, items)) in arms.iter().enumerate() {
            for (name, branch) in self.branches(items)? {
                let position = *positions.entry(name.text).or_insert(variables.len());
                if position == variables.len() {
                    self.spend(arms.len() as u64, span)?;
                    variables.push((name, arms.iter().map(|arm| (arm.0, None)).collect()));
                }
                variables[position].1[arm].1 = Some(branch);
            }
        }
        Ok(variables.into_iter().map(|(name, arms)| (name, Branch::Block { arms, span })).collect())
    }

    pub(super) fn blockwise(&mut self, block: &Blockwise<'a>) -> Result<Value> {
        let Blockwise { name, body, initial, frame } = block;
        let (mut indices, mut exprs) = (Vec::new(), Vec::new());
        body.iter().chain(initial).for_each(|branch| branch.gather(&mut indices, &mut exprs));
        indices.sort_by_key(|index| index.text);
        indices.dedup_by_key(|index| index.text);
        indices.iter().try_for_each(|&index| self.refuse_hiding_in_block(index))?;
        exprs.iter().try_for_each(|&expr| self.read_indices(&indices, expr))?;
        if let Some(body) = body {
            self.refuse_merged_branches(*name, body)?;
        }

        let Some(span) = *frame else { return self.branching(*name, body, None, name.span) };
        let now = self.named_value(*name)?;
        let previous = self.body.pre(&now, initial.is_some(), span);
        if initial.is_none() {
            return self.branching(*name, body, Some(&previous), span);
        }
        let (is_first, initial) =
            (self.body.first(span), self.branching(*name, initial, None, span)?);
        if body.is_some() && self.initialisation_overrides(*name, span)? {
            let later = self.branching(*name, body, Some(&previous), span)?;
            return Ok(self.body.choose(&is_first, &initial, &later, now.ty, span));
        }
        let kept = self.body.choose(&is_first, &initial, &previous, now.ty, span);
        self.branching(*name, body, Some(&kept), span)
    }

    /// An `if` expression with its own copy of each condition, which is `kept` where a branch is missing.
    fn branching(
        &mut self,
        name: Name<'a>,
        branch: &Option<Branch<'a>>,
        kept: Option<&Value>,
        span: Span,
    ) -> Result<Value> {
        match branch {
            None => kept.cloned().ok_or_else(|| {
                let message =
                    format!("not every branch of this `if` block defines `{}`", name.text);
                let error = Diagnostic::at(span, message).label(name.span, "defined here");
                Failure::Unsupported(Box::new(error))
            }),
            Some(Branch::Equation(equation, position)) => {
                self.scope.context = Context::in_block(equation.targets.len());
                let values = self.equation(equation);
                self.scope.context = Context::default();
                Ok(values?.swap_remove(*position))
            }
            &Some(Branch::Block { ref arms, span }) => {
                let mut later = Vec::new();
                for (condition, branch) in arms.iter().rev() {
                    let value = vec![
                        self.deeper(span, |checker| checker.branching(name, branch, kept, span))?,
                    ];
                    later = match condition {
                        Some(condition) => {
                            let condition = self.value_of(*condition, &Type::Bool)?;
                            self.choose_each(&condition, &value, &later, span, span)?
                        }
                        None => value,
                    };
                }
                Ok(later.swap_remove(0))
            }
        }
    }
}
