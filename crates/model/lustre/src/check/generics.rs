//! The type arguments of a generic node, record or constructor. Each list of them makes a plain node or type.

use super::Checker;
use super::body::Value;
use super::expressions::count;
use crate::Type;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{self, Group, Id, Name, Record};
use rustc_hash::FxHashMap;

/// What each parameter has been found to stand for.
type Found<'a> = Vec<(&'a str, Option<Type>)>;

fn unknowns<'a>(parameters: &[Name<'a>]) -> Found<'a> {
    parameters.iter().map(|it| (it.text, None)).collect()
}

pub fn field_types<'a>(
    groups: &'a [Group<'a>],
) -> impl Iterator<Item = (&'a str, &'a tree::Type<'a>)> {
    groups.iter().flat_map(|group| group.names.iter().map(|name| (name.text, &group.ty)))
}

impl<'a> Checker<'a> {
    /// Those that are `written`, or else those that make each declared type in `examples` the type beside it.
    pub(super) fn type_arguments<'t>(
        &mut self,
        of: Name,
        parameters: &[Name<'a>],
        written: &'a [tree::Type<'a>],
        examples: impl Iterator<Item = (&'a tree::Type<'a>, &'t Type)>,
    ) -> Result<Vec<Type>> {
        if parameters.is_empty() || !written.is_empty() {
            count(parameters.len(), written.len(), "type argument", of.span)?;
            return written.iter().map(|it| self.member_type(it, of.span)).collect();
        }
        let mut found = unknowns(parameters);
        for (declared, ty) in examples {
            self.infer(declared, ty, &mut found, of)?;
        }
        let known = |(name, ty): (&str, Option<Type>)| {
            ty.map(|it| it.widened()).ok_or_else(|| {
                Failure::invalid(
                    of.span,
                    format!("nothing here gives the type `{name}` of `{}`", of.text),
                )
                .help("write the types after the name, as in `@<int>`")
            })
        };
        found.into_iter().map(known).collect()
    }

    /// Notes the parameters that `declared` has where `ty` has a type. A mismatch is left for the caller to meet.
    fn infer(
        &mut self,
        declared: &'a tree::Type<'a>,
        mut ty: &Type,
        found: &mut Found<'a>,
        of: Name,
    ) -> Result<()> {
        self.spend(1, of.span)?;
        let mut pairs = Vec::new();
        match declared {
            tree::Type::Named(name, arguments) if arguments.is_empty() => {
                let parameter = found.iter_mut().find(|it| it.0 == name.text);
                parameter.into_iter().for_each(|it| _ = it.1.get_or_insert_with(|| ty.clone()));
            }
            tree::Type::Named(name, arguments) => {
                // It is checked first, with any arguments, since it may be recursive.
                self.named_type(*name, vec![Type::Bool; arguments.len()])?;
                let (parameters, definition) = self.globals.types.get(*name)?.opened();
                let mut inner = unknowns(parameters);
                self.deeper(of.span, |checker| checker.infer(definition, ty, &mut inner, of))?;
                let mut known = arguments
                    .iter()
                    .zip(&inner)
                    .filter_map(|(argument, it)| Some((argument, it.1.as_ref()?)));
                return known.try_for_each(|(argument, ty)| self.infer(argument, ty, found, of));
            }
            tree::Type::Array(element, lengths) => {
                for _ in lengths {
                    let Type::Array { element, .. } = ty else { return Ok(()) };
                    ty = element;
                }
                pairs.push((&**element, ty));
            }
            tree::Type::Refined(base, ..) => pairs.push((&**base, ty)),
            tree::Type::Tuple(members, _) => pairs.extend(members.iter().zip(ty.members())),
            tree::Type::Record(_, groups) => {
                pairs.extend(field_types(groups).map(|it| it.1).zip(ty.members()))
            }
            tree::Type::Data(_, all) => {
                for ((_, groups), case) in all.iter().zip(ty.members().skip(1)) {
                    pairs.extend(field_types(groups).map(|it| it.1).zip(case.members()));
                }
            }
            _ => {}
        }
        pairs.into_iter().try_for_each(|(declared, ty)| self.infer(declared, ty, found, of))
    }

    /// The type of `R { ... }`, and the values of its fields if they had to be built to find that.
    pub(super) fn type_of_record(
        &mut self,
        record: &'a Record<'a>,
    ) -> Result<(Type, FxHashMap<Id, Value>)> {
        let Record { name, types, fields } = record;
        if !self.globals.types.contains(name.text) {
            return Ok((self.named_type(*name, Vec::new())?, FxHashMap::default()));
        }
        let (parameters, definition) = self.globals.types.get(*name)?.opened();
        let (mut built, mut examples) = (FxHashMap::default(), Vec::new());
        if let (tree::Type::Record(_, groups), [_, ..], []) = (definition, parameters, &types[..]) {
            let declared = FxHashMap::from_iter(field_types(groups));
            for (field, id) in fields {
                built.insert(*id, self.value(*id)?);
                examples.extend(declared.get(field.text).map(|&ty| (ty, id)));
            }
        }
        let examples = examples.into_iter().map(|(declared, id)| (declared, &built[id].ty));
        let types = self.type_arguments(*name, parameters, types, examples)?;
        Ok((self.named_type(*name, types)?, built))
    }
}
