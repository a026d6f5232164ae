//! Datatypes, and the patterns that take them and enums apart.
//!
//! A datatype is a record: an enum of its constructors, and then a record of each constructor's fields. The
//! fields of the other constructors are *idle*. The model makes them zero, but an input or a carried state may
//! not, so nothing here lets them show.

use super::Checker;
use super::body::Value;
use super::expressions::count;
use super::names::{Bound, Constructor, Role, unknown};
use super::types::{agree, bounded, enumeration};
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{self, Group, Id, Name, Pattern};
use crate::{Binary, Num, Span, Type};

/// The names of an enum's or a datatype's constructors.
fn constructors(ty: &Type) -> &[String] {
    match ty.cases().map_or(ty, |(tag, _)| tag) {
        Type::Enum { constructors, .. } => constructors,
        _ => &[],
    }
}

/// The types of the fields of the constructor at `position`.
fn fields(ty: &Type, position: usize) -> impl Iterator<Item = &Type> {
    ty.cases().into_iter().flat_map(move |(_, cases)| cases[position].1.members())
}

fn position_of(name: Name, ty: &Type) -> Result<usize> {
    let all = constructors(ty);
    all.iter().position(|it| it == name.text).ok_or_else(|| {
        unknown(&format!("`{ty}`'s constructor"), name, all.iter().map(String::as_str))
    })
}

/// The patterns that an arm still has to match, the next one last. `None` fits anything.
type Row<'a> = Vec<Option<&'a Pattern<'a>>>;

impl<'a> Checker<'a> {
    pub(super) fn datatype(
        &mut self,
        name: Name<'a>,
        all: &'a [(Name<'a>, Vec<Group<'a>>)],
    ) -> Result<Type> {
        let tag = enumeration(name, &Vec::from_iter(all.iter().map(|it| it.0)))?;
        let mut cases = vec![(Type::TAG.to_owned(), tag)];
        for (constructor, fields) in all {
            cases.push((constructor.text.to_owned(), self.record_type(*constructor, fields)?));
        }
        bounded(Type::record(name.text.into(), cases.into()), name.span)
    }

    pub(super) fn construct(
        &mut self,
        Constructor { of, position }: Constructor<'a>,
        types: &'a [tree::Type<'a>],
        args: &[Id],
        span: Span,
    ) -> Result<Value> {
        let (parameters, definition) = self.globals.types.get(of)?.opened();
        let written =
            if let tree::Type::Data(_, all) = definition { &all[position].1[..] } else { &[] };
        let (args, of) = (self.all_values(args)?, Name { span, ..of });
        count(written.len(), args.len(), "field", span)?;
        let examples = written.iter().zip(&args).map(|(field, arg)| (&field.ty, &arg.ty));
        let types = self.type_arguments(of, parameters, types, examples)?;
        let ty = self.named_type(of, types)?;
        let Some((tag, cases)) = ty.cases() else { return Ok(Value::scalar(ty, position as u64)) };
        fields(&ty, position)
            .zip(&args)
            .try_for_each(|(ty, arg)| agree(ty, &arg.ty, span).map(drop))?;
        let idle = |cases: &[(String, Type)]| {
            Value::zero(Type::Tuple(cases.iter().map(|it| it.1.clone()).collect()))
        };
        let before = [Value::scalar(tag.clone(), position as u64), idle(&cases[..position])];
        let members =
            Vec::from_iter(before.into_iter().chain(args).chain([idle(&cases[position + 1..])]));
        self.compose(&members, ty, span)
    }

    /// Whether a value has the constructor at `position`.
    pub(super) fn has_constructor(&mut self, value: &Value, position: usize, span: Span) -> Value {
        let tag = match value.ty.cases() {
            Some((tag, _)) => self.body.part(value, 0, tag.clone(), span),
            None => value.clone(),
        };
        let wanted = Value::scalar(tag.ty.clone(), position as u64);
        self.body.binary(Binary::Eq(Num::Int), &tag, &wanted, Type::Bool, span)
    }

    /// The fields of the constructor at `position`, even if they are idle.
    pub(super) fn fields_of(&mut self, value: &Value, position: usize, span: Span) -> Vec<Value> {
        let Some((_, cases)) = value.ty.cases() else { return Vec::new() };
        let offset = 1 + cases[..position].iter().map(|it| it.1.width()).sum::<u32>();
        let case = self.body.part(value, offset, cases[position].1.clone(), span);
        self.body.parts(&case, case.ty.members(), span)
    }

    /// `C?(of)`.
    pub(super) fn test(&mut self, constructor: Name, of: Id, span: Span) -> Result<Value> {
        let value = self.value(of)?;
        Ok(self.has_constructor(&value, position_of(constructor, &value.ty)?, span))
    }

    /// `value.field`. Under another constructor a prover allows any value that equal operands share, so it is zero.
    pub(super) fn field_of_case(
        &mut self,
        value: &Value,
        field: Name,
        span: Span,
    ) -> Result<Value> {
        let cases = value.ty.cases().into_iter().flat_map(|(_, cases)| cases).enumerate();
        let all = Vec::from_iter(cases.flat_map(|(case, (_, ty))| {
            let own = if let Type::Record { fields, .. } = ty { &fields[..] } else { &[] };
            own.iter().enumerate().map(move |(position, (name, _))| (name.as_str(), case, position))
        }));
        let (case, position) = match Vec::from_iter(all.iter().filter(|it| it.0 == field.text))[..]
        {
            [&(_, case, position)] => (case, position),
            [] => return Err(unknown("field", field, all.iter().map(|it| it.0))),
            _ => {
                return Err(Failure::invalid(
                    field.span,
                    format!("several constructors have a field `{}`", field.text),
                ));
            }
        };
        let field = self.fields_of(value, case, span).swap_remove(position);
        Ok(self.zero_unless(value, case, &field, span))
    }

    fn zero_unless(&mut self, whole: &Value, case: usize, part: &Value, span: Span) -> Value {
        let is_used = self.has_constructor(whole, case, span);
        self.body.choose(&is_used, part, &Value::zero(part.ty.clone()), part.ty.clone(), span)
    }

    /// The same value with zero in each idle field, so that it can be compared leaf by leaf.
    pub(super) fn without_idle_fields(&mut self, value: &Value, span: Span) -> Value {
        if !value.ty.has_cases() {
            return value.clone();
        }
        let mut parts = match &value.ty {
            Type::Array { element, length } => {
                self.body.parts(value, (0..*length).map(|_| &**element), span)
            }
            ty => self.body.parts(value, ty.members(), span),
        };
        for (position, part) in parts.iter_mut().enumerate() {
            *part = self.without_idle_fields(part, span);
            if value.ty.cases().is_some() && position > 0 {
                // Two subranges may differ in their zeros.
                let row = Type::Array { element: Type::INT.into(), length: part.ty.width() };
                *part =
                    self.zero_unless(value, position - 1, &Value { ty: row, ..part.clone() }, span);
            }
        }
        self.body.concat(&parts, value.ty.clone(), span)
    }

    /// The position of a pattern's constructor. A pattern that is just a new name has none.
    fn case_of(&self, pattern: &Pattern, ty: &Type) -> Result<Option<usize>> {
        let Pattern { name, fields: inner } = pattern;
        if inner.is_empty() && self.globals.constructor(name.text).is_none() {
            return Ok(None);
        }
        let position = position_of(*name, ty)?;
        count(fields(ty, position).count(), inner.len(), "field", name.span)
            .map(|()| Some(position))
    }

    /// Whether a value fits a pattern. The pattern's new names are added to `names`.
    pub(super) fn fits(
        &mut self,
        pattern: &Pattern<'a>,
        value: &Value,
        names: &mut Vec<Bound<'a>>,
    ) -> Result<Value> {
        let Name { text, span } = pattern.name;
        let Some(position) = self.case_of(pattern, &value.ty)? else {
            names.push(Bound { name: text, role: Role::Pattern, value: value.clone() });
            return Ok(Value::truth(true));
        };
        let mut fits = self.has_constructor(value, position, span);
        for (pattern, field) in pattern.fields.iter().zip(self.fields_of(value, position, span)) {
            let inner = self.fits(pattern, &field, names)?;
            fits = self.body.both(&fits, &inner, span);
        }
        Ok(fits)
    }

    /// A constructor in some value that fits none of these patterns.
    pub(super) fn case_left_out(
        &mut self,
        ty: &Type,
        patterns: &[&'a Pattern<'a>],
        span: Span,
    ) -> Result<Option<String>> {
        self.gap(vec![ty], patterns.iter().map(|&it| vec![Some(it)]).collect(), "", span)
    }

    /// The same for rows of values of `types`, within the constructor `under`.
    fn gap(
        &mut self,
        mut types: Vec<&Type>,
        mut rows: Vec<Row<'a>>,
        under: &str,
        span: Span,
    ) -> Result<Option<String>> {
        self.spend((rows.len() * types.len()) as u64, span)?;
        let Some(ty) = types.pop().filter(|_| !rows.is_empty()) else {
            return Ok(rows.is_empty().then(|| under.to_owned()));
        };
        let mut heads = Vec::new();
        for row in &mut rows {
            let head = row.pop().flatten();
            heads.push(head.map(|it| self.case_of(it, ty)).transpose()?.flatten().zip(head));
        }
        if heads.iter().all(Option::is_none) {
            return self.deeper(span, |checker| checker.gap(types, rows, under, span));
        }
        for (position, constructor) in constructors(ty).iter().enumerate() {
            let width = fields(ty, position).count();
            let rows = rows.iter().zip(&heads).filter_map(|(row, head)| match head {
                None => Some([&row[..], &vec![None; width]].concat()),
                Some((case, it)) => (*case == position)
                    .then(|| row.iter().copied().chain(it.fields.iter().map(Some)).collect()),
            });
            let (rows, types) =
                (rows.collect(), types.iter().copied().chain(fields(ty, position)).collect());
            if let Some(gap) =
                self.deeper(span, |checker| checker.gap(types, rows, constructor, span))?
            {
                return Ok(Some(gap));
            }
        }
        Ok(None)
    }
}
