//! A proof assumes the refinement types of the main node's inputs, so each input that has some gets an assumption.

use super::Checker;
use super::body::Value;
use super::equations::Draft;
use super::generics::field_types;
use super::names::{Bound, Role};
use crate::diagnostic::Result;
use crate::syntax::tree::{self, Name};
use crate::{Property, PropertyKind, Span, Type};

/// The use of a declared type, inside whose definition some type is written.
struct Use<'u, 'a> {
    parameters: &'a [Name<'a>],
    arguments: &'a [tree::Type<'a>],
    outer: Option<&'u Use<'u, 'a>>,
}

impl<'a> Checker<'a> {
    pub(super) fn assume_refinements(
        &mut self,
        input: Name<'a>,
        ty: &'a tree::Type<'a>,
        draft: &mut Draft<'a>,
    ) -> Result<()> {
        // The name itself is the place of the assertion that a `const` input never changes.
        let span = Span { end: input.span.start, ..input.span };
        let (start, asserts) = (self.body.next_id(), draft.asserts.len());
        self.claim(span, draft, |checker| {
            let value = checker.named_value(input)?;
            Ok(Some(checker.is_within(ty, None, &value, span)?).filter(|it| it.bits() != Some(1)))
        })?;
        if draft.asserts.len() == asserts && !self.properties.skipped.contains_key(&span) {
            self.body.truncate(start);
            return Ok(());
        }
        let name = format!("the type of {}", input.text);
        self.properties
            .written
            .insert(span, Property { kind: PropertyKind::Assumption, name, is_named: true });
        Ok(())
    }

    /// Whether a value meets each predicate in its written type.
    fn is_within(
        &mut self,
        ty: &'a tree::Type<'a>,
        within: Option<&Use<'_, 'a>>,
        value: &Value,
        span: Span,
    ) -> Result<Value> {
        self.deeper(span, |checker| {
            let mut holds = Value::truth(true);
            for part in checker.conditions(ty, within, value, span)? {
                holds = checker.body.both(&holds, &part, span);
            }
            Ok(holds)
        })
    }

    fn conditions(
        &mut self,
        ty: &'a tree::Type<'a>,
        within: Option<&Use<'_, 'a>>,
        value: &Value,
        span: Span,
    ) -> Result<Vec<Value>> {
        let each = |checker: &mut Self, types: Vec<&'a tree::Type<'a>>, values: Vec<Value>| {
            let pairs = types.into_iter().cycle().zip(values);
            pairs
                .map(|(ty, value)| checker.is_within(ty, within, &value, span))
                .collect::<Result<Vec<_>>>()
        };
        let fields = |groups| Vec::from_iter(field_types(groups).map(|it| it.1));
        let members = |checker: &mut Self| checker.body.parts(value, value.ty.members(), span);
        match ty {
            tree::Type::Refined(base, name, number) => {
                let predicate = self.program.refinements[*number].clone()?;
                // A declared type does not see the node's names.
                let node = within.map(|_| std::mem::take(&mut self.scope));
                let names =
                    vec![Bound { name: name.text, role: Role::Pattern, value: value.clone() }];
                let holds =
                    self.with_bound(names, |checker| checker.value_of(predicate, &Type::Bool));
                node.into_iter().for_each(|scope| self.scope = scope);
                Ok(vec![self.is_within(base, within, value, span)?, holds?])
            }
            tree::Type::Named(name, arguments) => {
                if let Some(Use { parameters, arguments, outer }) = within
                    && let Some(position) = parameters.iter().position(|it| it.text == name.text)
                {
                    return self.conditions(&arguments[position], *outer, value, span);
                }
                let (parameters, definition) = self.globals.types.get(*name)?.opened();
                let inner = Use { parameters, arguments, outer: within };
                Ok(vec![self.is_within(definition, Some(&inner), value, span)?])
            }
            tree::Type::Array(element, lengths) => {
                let (mut ty, mut count) = (&value.ty, 1);
                for _ in lengths {
                    let Type::Array { element, length } = ty else {
                        unreachable!("it is written as an array")
                    };
                    (ty, count) = (element, count * *length as usize);
                }
                let elements = self.body.parts(value, std::iter::repeat_n(ty, count), span);
                each(self, vec![element], elements)
            }
            tree::Type::Tuple(types, _) => {
                let members = members(self);
                each(self, types.iter().collect(), members)
            }
            tree::Type::Record(_, groups) => {
                let members = members(self);
                each(self, fields(groups), members)
            }
            tree::Type::Data(_, cases) => {
                let mut all = Vec::new();
                for (position, (_, groups)) in cases.iter().enumerate() {
                    let values = self.fields_of(value, position, span);
                    for holds in
                        each(self, fields(groups), values)?.iter().filter(|it| it.bits() != Some(1))
                    {
                        let is_used = self.has_constructor(value, position, span);
                        all.push(self.body.choose(
                            &is_used,
                            holds,
                            &Value::truth(true),
                            Type::Bool,
                            span,
                        ));
                    }
                }
                Ok(all)
            }
            _ => Ok(Vec::new()),
        }
    }
}
