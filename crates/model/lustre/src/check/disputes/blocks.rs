//! `if` blocks and frame blocks.

use super::{AGREED, KIND2_V2, disputed, erratic};
use crate::Span;
use crate::check::{Checker, blocks::Branch};
use crate::diagnostic::Result;
use crate::syntax::tree::{Block, Id, Kind, Name, Selector};
use std::hash::{DefaultHasher, Hash, Hasher};

/// Hashes of the way that a branch defines a variable.
#[derive(Clone, Copy)]
pub struct Shape {
    /// Of its right sides and how they are nested, which is all that Kind 2 compares.
    values: u64,
    /// Of its conditions too.
    whole: u64,
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Checker<'_> {
    /// Whether a frame block's initialisation gives a variable its first value whatever the body says, as
    /// in Kind 2 v2. In v3 it does so only in the branches that leave the variable out.
    pub fn initialisation_overrides(&self, name: Name, frame: Span) -> Result<bool> {
        if self.reading != AGREED || self.program.has_lazy_blocks {
            return Ok(self.reading == KIND2_V2);
        }
        let name = name.text;
        Err(disputed(
            frame,
            &format!(
                "Kind 2 v2 and v3 disagree on the first value of `{name}` in this frame block"
            ),
            format!(
                "write `{name} = initial -> ...` with no frame block, as v2 reads it, or `initial -> pre {name}` in each branch that leaves it out, as v3 does"
            ),
        ))
    }

    /// Refuses an `if` block whose two sides give a variable the same values under different conditions.
    /// Kind 2 takes them for equal, and keeps only the first. A branch with no shape equals no other.
    pub fn refuse_merged_branches(&mut self, name: Name, branch: &Branch) -> Result<Option<Shape>> {
        let (kind, arms, span) = match branch {
            Branch::Equation(equation, _) => {
                let [target] = &equation.targets[..] else { return Ok(None) };
                let values = self.spelling(equation.value, &target.indices);
                return Ok(Some(Shape { values, whole: values }));
            }
            Branch::Block { kind, arms, span } => (kind, arms, *span),
        };
        let mut later: Option<Shape> = None;
        for (guard, branch) in arms.iter().rev() {
            let shape = match branch {
                Some(it) => {
                    self.deeper(span, |checker| checker.refuse_merged_branches(name, it))?
                }
                None => None,
            };
            if let (Block::Lazy | Block::Match(_), Some(branch), Some(a), Some(b)) =
                (kind, branch, shape, later)
                && a.whole == b.whole
            {
                self.refuse_merged_calls(name, branch, span)?;
            }
            later = match (guard.condition(), shape, later) {
                (None, ..) => shape,
                (Some(condition), Some(a), Some(b)) if a.values != b.values => Some(Shape {
                    values: hash((a.values, b.values)),
                    whole: hash((self.spelling(condition, &[]), a.whole, b.whole)),
                }),
                (Some(condition), Some(a), Some(b)) => {
                    if a.whole != b.whole {
                        let message = format!(
                            "both sides of this condition choose between the same values of `{}`, so Kind 2 drops the second side",
                            name.text
                        );
                        let rewrite = format!("define `{}` by an `if` expression", name.text);
                        self.misread_by_kind2(self.tree(condition).span, &message, rewrite)?;
                    }
                    shape
                }
                _ => None,
            };
        }
        Ok(later)
    }

    /// Refuses a call that two lazy branches write alike. Kind 2 v4 makes it once, on the clock around both.
    fn refuse_merged_calls(&self, name: Name, branch: &Branch, span: Span) -> Result<()> {
        let mut exprs = Vec::new();
        branch.gather(&mut Vec::new(), &mut exprs);
        let is_node = |id: Id| match &self.tree(id).kind {
            Kind::Call(call) => {
                self.globals.nodes.contains(call.node.text)
                    && self.globals.nodes.get(call.node).is_ok_and(|it| !it.is_function)
            }
            _ => false,
        };
        if !exprs.into_iter().flat_map(|id| self.within(id)).any(is_node) {
            return Ok(());
        }
        let message = format!(
            "two branches give `{}` the same call, which Kind 2 may make only once",
            name.text
        );
        Err(erratic(span, &message, format!("define `{}` by a `when` expression", name.text)))
    }

    /// A hash of an expression that ignores brackets, and the names of these indices.
    fn spelling(&self, id: Id, indices: &[Name]) -> u64 {
        let mut hasher = DefaultHasher::new();
        for id in self.within(id) {
            let expr = self.tree(id);
            match &expr.kind {
                Kind::List(_) => continue,
                Kind::Name(name) => {
                    indices.iter().position(|it| it.text == *name).ok_or(name).hash(&mut hasher)
                }
                Kind::Bool(_) | Kind::Int(_) | Kind::Real => {
                    self.sources.text(expr.span).hash(&mut hasher)
                }
                Kind::Prefix(op, _) => op.hash(&mut hasher),
                Kind::Infix(op, ..) => op.hash(&mut hasher),
                Kind::Select(_, Selector::Field(field)) => field.text.hash(&mut hasher),
                Kind::Last(name) => name.text.hash(&mut hasher),
                Kind::Call(call) => call.node.text.hash(&mut hasher),
                _ => {}
            }
            std::mem::discriminant(&expr.kind).hash(&mut hasher);
        }
        hasher.finish()
    }
}
