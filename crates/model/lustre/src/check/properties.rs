//! A node's properties and contracts, as assertions. A property that cannot be checked is listed, and leaves
//! nothing behind that a later equation could meet.

use super::Checker;
use super::equations::Draft;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::Claim;
use crate::{Assert, PropertyKind, Type};

impl<'a> Checker<'a> {
    pub(super) fn claims(&mut self, claims: &'a [Claim], draft: &mut Draft<'a>) -> Result<()> {
        for claim in claims {
            self.properties.written.insert(claim.span, claim.property.clone());
            let (start, errors, nodes) = (self.body.next_id(), self.errors.len(), self.nodes.len());
            let mut outcome = self.claim(claim);
            // A node that it calls may have failed only because it calls this node in turn.
            if let Some(error) = self.errors.drain(errors..).next() {
                outcome = Err(error.into());
            }
            match outcome {
                Ok(assert) => draft.asserts.extend(assert),
                Err(failure @ Failure::TooLarge(_)) => return Err(failure),
                Err(failure) => {
                    self.body.truncate(start);
                    self.nodes.truncate(nodes);
                    self.notes.truncate(nodes);
                    self.variants
                        .retain(|_, it| it.as_ref().is_ok_and(|it| it.node < nodes as u32));
                    self.properties.skip(claim.span, &failure.into_diagnostic(), self.sources);
                }
            }
        }
        Ok(())
    }

    fn claim(&mut self, Claim { property, value, span }: &Claim) -> Result<Option<Assert>> {
        if property.kind == PropertyKind::Contract {
            return self.values(value.clone()?).map(|_| None);
        }
        let holds = self.value_of(value.clone()?, &Type::Bool)?;
        Ok(Some(Assert { holds: self.body.id(&holds, *span), span: *span }))
    }
}
