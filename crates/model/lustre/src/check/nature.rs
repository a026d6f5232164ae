//! What an expression is made of once Kind 2's constant folder has put each constant's definition in place.

use super::Checker;
use crate::limits;
use crate::syntax::tree::{Id, Infix, Kind, Prefix, Selector};

/// How constant an expression is.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Nature {
    /// Integers and declared constants under `+`, `-`, `*` and `div`: Kind 2 folds it.
    #[default]
    Plain,
    /// Any other expression of literals and declared constants: Kind 2 may fold it.
    Constant,
    /// It also reads `const` parameters or an element's index. It is not folded, but never changes.
    Fixed,
    Moving,
}

#[derive(Clone, Copy, Default)]
pub struct Outline {
    pub nature: Nature,
    /// `[a, b]`.
    pub has_literal: bool,
    /// `e^n`.
    pub has_repeat: bool,
    /// `a[k := v]`, of an element and not a field.
    pub has_update: bool,
}

impl From<Nature> for Outline {
    fn from(nature: Nature) -> Self {
        Outline { nature, ..Outline::default() }
    }
}

impl<'a> Checker<'a> {
    /// The expression and everything in it.
    pub(super) fn within(&self, id: Id) -> impl Iterator<Item = Id> + use<'a> {
        let (program, mut pending) = (self.program, vec![id]);
        std::iter::from_fn(move || {
            let id = pending.pop()?;
            program.exprs[id as usize].kind.push_operands(&mut pending);
            Some(id)
        })
    }

    pub(super) fn mentions(&self, id: Id, name: &str) -> bool {
        self.within(id).any(|id| matches!(self.tree(id).kind, Kind::Name(text) if text == name))
    }

    /// Whether Kind 2 takes this for a call of a node.
    pub(super) fn is_call(&self, kind: &Kind) -> bool {
        match kind {
            Kind::Call(call) => self.globals.nodes.contains(call.node.text),
            _ => matches!(kind, Kind::Ascribed(_)),
        }
    }

    /// Kind 2 takes only a constant for the position in an update, so any other name is a field's.
    fn is_position(&self, selector: Selector) -> bool {
        let Selector::Index(index) = selector else { return false };
        !matches!(self.tree(index).kind, Kind::Name(name) if !self.is_declared_constant(name))
    }

    pub(super) fn nature(&mut self, id: Id) -> Nature {
        self.outline(id).nature
    }

    pub(super) fn outline(&mut self, id: Id) -> Outline {
        if let Some(&outline) = self.outlines.get(&id) {
            return outline;
        }
        // A constant may be defined in terms of itself, which is refused elsewhere.
        self.outlines.insert(id, Nature::Moving.into());
        let kind = &self.tree(id).kind;
        let mut whole = match kind {
            Kind::Name(name) => self.outline_of_name(name),
            Kind::Int(_)
            | Kind::List(_)
            | Kind::Prefix(Prefix::Neg, _)
            | Kind::Infix(Infix::Add | Infix::Sub | Infix::Mul | Infix::Div, ..) => {
                Nature::Plain.into()
            }
            Kind::Infix(Infix::Arrow, ..) | Kind::Merge { .. } | Kind::Last(_) => {
                Nature::Moving.into()
            }
            // Its arguments become variables, so what is in them does not count.
            _ if self.is_call(kind) => return Nature::Moving.into(),
            _ => Outline {
                nature: Nature::Constant,
                has_literal: matches!(kind, Kind::Array(_)),
                has_repeat: matches!(kind, Kind::Repeat { .. }),
                has_update: matches!(kind, Kind::Update { path, .. } if self.is_position(path[0])),
            },
        };
        let mut operands = Vec::new();
        kind.push_operands(&mut operands);
        for operand in operands {
            let part = limits::with_stack(|| self.outline(operand));
            whole.nature = whole.nature.max(part.nature);
            whole.has_literal |= part.has_literal;
            whole.has_repeat |= part.has_repeat;
            whole.has_update |= part.has_update;
        }
        self.outlines.insert(id, whole);
        whole
    }
}
