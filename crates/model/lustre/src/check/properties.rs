//! A node's properties and contracts, as assertions. A property that cannot be checked is listed, and leaves
//! nothing behind that a later equation could meet.

use super::Checker;
use super::body::Value;
use super::equations::Draft;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::Claim;
use crate::{Assert, PropertyKind, Span, Type};

impl<'a> Checker<'a> {
    pub(super) fn claims(&mut self, claims: &'a [Claim], draft: &mut Draft<'a>) -> Result<()> {
        claims.iter().try_for_each(|Claim { property, value, span }| {
            self.properties.written.insert(*span, property.clone());
            self.claim(*span, draft, |checker| match property.kind {
                PropertyKind::Contract => checker.values(value.clone()?).map(|_| None),
                _ => checker.value_of(value.clone()?, &Type::Bool).map(Some),
            })
        })
    }

    /// Adds the assertion that `build` gives, if it gives one.
    pub(super) fn claim(
        &mut self,
        span: Span,
        draft: &mut Draft<'a>,
        build: impl FnOnce(&mut Self) -> Result<Option<Value>>,
    ) -> Result<()> {
        let (start, errors, nodes) = (self.body.next_id(), self.errors.len(), self.nodes.len());
        let mut outcome = build(self);
        // A node that it calls may have failed only because it calls this node in turn.
        if let Some(error) = self.errors.drain(errors..).next() {
            outcome = Err(error.into());
        }
        match outcome {
            Ok(holds) => draft
                .asserts
                .extend(holds.map(|it| Assert { holds: self.body.id(&it, span), span })),
            Err(failure @ Failure::TooLarge(_)) => return Err(failure),
            Err(failure) => {
                self.body.truncate(start);
                self.nodes.truncate(nodes);
                self.notes.truncate(nodes);
                self.variants.retain(|_, it| it.as_ref().is_ok_and(|it| it.node < nodes as u32));
                self.properties.skip(span, &failure.into_diagnostic(), self.sources);
            }
        }
        Ok(())
    }
}
