//! The properties and assertions of calls that are not made, because their equation cannot be run.

use super::Checker;
use crate::Diagnostic;
use crate::syntax::tree::{Id, Item, Kind};

impl Checker<'_> {
    /// Lists those of every node that these expressions call, directly or not, as not evaluated.
    pub(super) fn omit_calls(&mut self, mut waiting: Vec<Id>, cause: &Diagnostic) {
        // After a mistake the model is refused, or else the property that has led here is listed.
        if !self.errors.is_empty() {
            return;
        }
        let mut cause = cause.clone();
        cause.message = format!("a call of its node cannot be run: {}", cause.message);
        while let Some(id) = waiting.pop() {
            let kind = &self.program.exprs[id as usize].kind;
            kind.push_operands(&mut waiting);
            let Kind::Call(call) = kind else { continue };
            if !self.globals.nodes.contains(call.node.text) || !self.omitted.insert(call.node.text)
            {
                continue;
            }
            let Ok(node) = self.globals.nodes.get(call.node) else { continue };
            for claim in &node.claims {
                waiting.extend(claim.value.iter());
                if claim.property.kind != crate::PropertyKind::Contract || claim.value.is_err() {
                    self.properties.written.insert(claim.span, claim.property.clone());
                    self.properties.skip(claim.span, &cause, self.sources);
                }
            }
            let mut items = Vec::from_iter(&node.body);
            while let Some(item) = items.pop() {
                match item {
                    Item::Equation(equation) => waiting.push(equation.value),
                    Item::Assert(holds, span) => {
                        waiting.push(*holds);
                        self.properties.skip(*span, &cause, self.sources);
                    }
                    Item::Block { kind, arms, .. } => {
                        waiting.extend(
                            arms.iter().filter_map(|it| it.0.condition()).chain(kind.operand()),
                        );
                        items.extend(arms.iter().flat_map(|it| &it.1));
                    }
                    Item::Frame { initial, body, .. } => items.extend(initial.iter().chain(body)),
                }
            }
        }
    }
}
