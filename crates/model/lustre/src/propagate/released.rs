//! Which operations release 0.3 knew the operands of.
//!
//! It took each expression of an instance in turn and as a whole, and knew nothing of one that it was
//! still working on. So a constant was lost between two calls that feed each other.

use super::Pass;
use super::instances::At;
use crate::{ExprId, Form, limits};
use rustc_hash::{FxHashMap, FxHashSet};
use std::rc::Rc;

#[derive(Default)]
pub struct Sight {
    /// By the first leaf of an expression: whether each was known. An expression that is missing was not.
    rows: FxHashMap<At, Rc<[bool]>>,
    pub operations: FxHashSet<At>,
}

impl Pass<'_> {
    pub(super) fn survey(&mut self, instance: u32) {
        let count = self.nodes[self.instances.node(instance) as usize].exprs.len() as ExprId;
        (0..count).for_each(|expr| drop(self.row(At { instance, expr, position: 0 })));
    }

    fn knew(&mut self, at: At) -> bool {
        self.row(at.scalar(at.expr)).get(at.position as usize) == Some(&true)
    }

    fn row(&mut self, at: At) -> Rc<[bool]> {
        if let Some(row) = self.sight.rows.get(&at) {
            return row.clone();
        }
        self.sight.rows.insert(at, Rc::default());
        let row = Rc::from(limits::with_stack(|| self.look(at)).unwrap_or_default());
        self.sight.rows.insert(at, Rc::clone(&row));
        row
    }

    fn look(&mut self, at: At) -> Option<Vec<bool>> {
        let expr = self.instances.expr(at);
        let mut value = |id| self.knew(at.scalar(id)).then(|| self.constant(at.scalar(id)))?;
        let (of, offset) = match expr.form {
            Form::Const(_) => return Some(vec![true]),
            Form::Unary(..) | Form::Binary(..) => {
                expr.form.operands().into_iter().try_for_each(|id| value(id).map(drop))?;
                self.sight.operations.insert(at);
                return Some(vec![self.constant(at).is_some()]);
            }
            Form::Lookup { length, index, .. } => {
                return Some(vec![value(index)?.bits < length.into(); expr.width as usize]);
            }
            Form::If { condition, then, otherwise } => {
                (if value(condition)?.bits == 1 { then } else { otherwise }, 0)
            }
            Form::Index { array, length, index } => {
                let index = value(index).filter(|index| index.bits < length.into())?;
                (array, index.bits as u32 * expr.width)
            }
            Form::Part { of, offset } => (of, offset),
            Form::Concat(ref members) => {
                let width = |&id: &ExprId| self.instances.expr(at.scalar(id)).width;
                let leaves =
                    members.iter().flat_map(|id| (0..width(id)).map(|it| at.leaf(*id, it)));
                return Some(Vec::from_iter(leaves).into_iter().map(|it| self.knew(it)).collect());
            }
            Form::Var(_) | Form::Call { .. } => {
                if let Form::Call { node, args, .. } = expr.form {
                    self.row(at.scalar(args));
                    let callee = self.instances.callee(at, node, args);
                    self.survey(callee);
                }
                let leaf = |position| {
                    let variable = self.instances.variable(At { position, ..at });
                    variable.and_then(|it| it.definition).is_some_and(|it| self.knew(it))
                };
                return Some((0..expr.width).map(leaf).collect());
            }
            Form::Undefined(_) | Form::Pre { .. } | Form::First | Form::Update { .. } => {
                return None;
            }
        };
        Some((offset..offset + expr.width).map(|it| self.knew(at.leaf(of, it))).collect())
    }
}
