//! The value of a leaf that is constant, and of any leaf before the first tick.
//!
//! To Kind 2, the first value of `pre e` is any value of its type. JKind moves the `pre` down to the
//! variables, so `pre (not c)` is `not pre c`. It also puts a constant or a name in place of each
//! variable that only copies it. The value of `e` *at rest* suits both: each variable is then its
//! constant, or else the value nearest to zero that its type and the type of what it copies allow.

use super::Pass;
use super::instances::At;
use crate::exact::Leaf;
use crate::{ExprId, Form, Rules, Type, limits};

/// What a variable stands for while an expression is folded.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Variables {
    Defined,
    /// The same, but no `pre` is constant.
    Timeless,
    /// Its type's zero. No real is exact then.
    Zero,
}

impl Pass<'_> {
    pub(super) fn constant(&mut self, at: At) -> Option<Leaf> {
        self.folded(at, Variables::Defined)
    }

    /// Whether a leaf is constant whatever the memories hold.
    pub(super) fn is_timeless(&mut self, at: At) -> bool {
        self.folded(at, Variables::Timeless).is_some()
    }

    /// A leaf of a `pre` of this expression and type, at the first tick.
    pub(super) fn first_value(&mut self, at: At, of: ExprId, ty: &Type) -> u64 {
        if self.rules > Rules::V03 {
            return self.at_rest(at);
        }
        let known = self.folded(at.leaf(of, at.position), Variables::Zero);
        known.map_or_else(|| ty.nearest(at.position, 0), |leaf| leaf.bits)
    }

    fn folded(&mut self, at: At, variables: Variables) -> Option<Leaf> {
        let at = self.instances.source(at);
        if let Some(known) = self.constants.get(&(at, variables)) {
            return known.clone();
        }
        // What depends on itself learns nothing from that.
        self.constants.insert((at, variables), None);
        let known = limits::with_stack(|| self.fold(at, variables));
        let known = known.map(|it| if variables == Variables::Zero { it.bits.into() } else { it });
        self.constants.insert((at, variables), known.clone());
        known
    }

    fn fold(&mut self, at: At, variables: Variables) -> Option<Leaf> {
        let (expr, is_current) = (self.instances.expr(at), self.rules > Rules::V04);
        let mut scalar = |id| self.folded(at.scalar(id), variables);
        let mut element = |index, length: u32| {
            let index = scalar(index).filter(|index| index.bits < length.into())?;
            Some(index.bits as u32 * expr.width + at.position)
        };
        let next = match expr.form {
            Form::Const(bits) => {
                return Some(
                    self.note(at).reals.get(&at.expr).map_or(bits.into(), |it| it[0].clone()),
                );
            }
            Form::Unary(op, a) => return scalar(a)?.unary(op)?.ok(),
            Form::Binary(op, a, b) => {
                let (a, b) = (scalar(a)?, scalar(b)?);
                return self.operate(at, &a, op, &b)?.ok();
            }
            Form::Lookup { length, index, .. } => {
                let position = element(index, length)?;
                return Some(self.note(at).reals[&at.expr][position as usize].clone());
            }
            Form::Index { array, length, index } => at.leaf(array, element(index, length)?),
            Form::If { condition, then, otherwise } => {
                at.leaf(if scalar(condition)?.bits == 1 { then } else { otherwise }, at.position)
            }
            Form::Update { array, length, index, value }
                if is_current || variables == Variables::Zero =>
            {
                let index = scalar(index).filter(|index| index.bits < length.into())?;
                updated(at, (array, value), expr.width / length, index.bits)
            }
            // Its first value is that constant too, unless the type lacks it.
            Form::Pre { of, ref ty, .. } if is_current && variables == Variables::Defined => {
                let known = self.constant(at.leaf(of, at.position));
                return known.filter(|leaf| ty.nearest(at.position, leaf.bits) == leaf.bits);
            }
            _ => match (self.instances.variable(at)?, variables) {
                (variable, Variables::Defined | Variables::Timeless) => variable.definition?,
                (variable, Variables::Zero) => {
                    return Some(variable.ty.nearest(variable.position, 0).into());
                }
            },
        };
        self.folded(next, variables)
    }

    fn at_rest(&mut self, at: At) -> u64 {
        let at = self.instances.source(at);
        if let Some(&bits) = self.rests.get(&at) {
            return bits;
        }
        self.rests.insert(at, 0);
        let bits = limits::with_stack(|| self.settle(at));
        self.rests.insert(at, bits);
        bits
    }

    /// As in JKind, nothing is undefined here: a bad index reads the last element and updates none.
    fn settle(&mut self, at: At) -> u64 {
        if let Some(variable) = self.instances.variable(at) {
            let bits = variable.definition.map_or(0, |definition| self.copied(definition));
            return variable.ty.nearest(variable.position, bits);
        }
        if self.rules > Rules::V04
            && let Some(exact) = self.constant(at)
        {
            return exact.bits;
        }
        let expr = self.instances.expr(at);
        let mut scalar = |id| self.at_rest(at.scalar(id));
        let element = |index: u64, length: u32| {
            index.min((length - 1).into()) as u32 * expr.width + at.position
        };
        let next = match expr.form {
            Form::Const(bits) => return bits,
            Form::First => return 1,
            Form::Unary(op, a) => return op.apply(scalar(a)).unwrap_or(0),
            Form::Binary(op, a, b) => return op.apply(scalar(a), scalar(b)).unwrap_or(0),
            Form::Pre { of, ref ty, .. } => {
                return ty.nearest(at.position, self.at_rest(at.leaf(of, at.position)));
            }
            Form::Lookup { ref table, length, index } => {
                return table.0[element(scalar(index), length) as usize];
            }
            Form::Index { array, length, index } => at.leaf(array, element(scalar(index), length)),
            Form::If { condition, then, otherwise } => {
                at.leaf(if scalar(condition) == 1 { then } else { otherwise }, at.position)
            }
            Form::Update { array, length, index, value } => {
                updated(at, (array, value), expr.width / length, scalar(index))
            }
            _ => return 0,
        };
        self.at_rest(next)
    }

    /// What a variable with this definition is at rest, before its own type has a say.
    fn copied(&mut self, definition: At) -> u64 {
        let source = self.instances.source(definition);
        match self.instances.variable(source) {
            Some(_) => self.at_rest(source),
            None => self.constant(source).map_or(0, |leaf| leaf.bits),
        }
    }
}

/// Where a leaf of an update comes from, if `value` replaces the element `index`, of `width` leaves.
fn updated(at: At, (array, value): (ExprId, ExprId), width: u32, index: u64) -> At {
    match index == u64::from(at.position / width) {
        true => at.leaf(value, at.position % width),
        false => at.leaf(array, at.position),
    }
}
