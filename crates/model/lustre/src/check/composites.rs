//! Arrays, records and tuples: making them, reading a part, and replacing one.

use super::Checker;
use super::body::Value;
use super::names::{Bound, Role, unknown};
use super::types::{agree, bounded, distinct};
use crate::diagnostic::{Failure, Result};
use crate::exact::Leaf;
use crate::syntax::tree::{Id, Kind, Name, Record, Selector};
use crate::{Cause, Form, Num, Span, Table, Type};
use rustc_hash::FxHashMap;
use std::rc::Rc;

/// A part of a composite value.
pub struct Place {
    ty: Type,
    at: Position,
}

enum Position {
    Offset(u32),
    Computed { index: Value, length: u32 },
    OutOfBounds,
}

impl<'a> Checker<'a> {
    /// A composite value, whose leaves count as work even if they are all constant.
    pub(super) fn compose(&mut self, members: &[Value], ty: Type, span: Span) -> Result<Value> {
        self.spend(ty.width().into(), span)?;
        let ty = bounded(ty, span)?;
        Ok(self.body.concat(members, ty, span))
    }

    pub(super) fn tuple(&mut self, members: &[Id], span: Span) -> Result<Value> {
        let members = self.all_values(members)?;
        self.compose(
            &members,
            Type::Tuple(members.iter().map(|member| member.ty.clone()).collect()),
            span,
        )
    }

    pub(super) fn array(&mut self, ids: &[Id], span: Span) -> Result<Value> {
        let mut elements = Vec::with_capacity(ids.len());
        let mut common: Option<Type> = None;
        for &id in ids {
            for element in self.values(id)? {
                self.refuse_chosen_repeat(id, &element.ty)?;
                common = Some(agree(
                    common.as_ref().unwrap_or(&element.ty),
                    &element.ty,
                    self.tree(id).span,
                )?);
                elements.push(element);
            }
        }
        let element =
            common.ok_or_else(|| Failure::invalid(span, "an array needs at least one element"))?;
        self.compose(
            &elements,
            Type::Array { element: element.into(), length: elements.len() as u32 },
            span,
        )
    }

    pub(super) fn repeat(&mut self, repeated: Id, length: Id, span: Span) -> Result<Value> {
        self.refuse_captured_name(repeated, span)?;
        let element = self.value(repeated)?;
        self.refuse_repeated_update(repeated, &element, span)?;
        let ty = self.array_of(element.ty.clone(), length)?;
        let copies = ty.width().checked_div(element.ty.width()).unwrap_or_default();
        self.compose(&vec![element; copies as usize], ty, span)
    }

    /// `(element foreach index)^length`. What does not read the index is built once.
    pub(super) fn foreach(
        &mut self,
        element: Id,
        index: Name<'a>,
        length: Option<Id>,
        span: Span,
    ) -> Result<Value> {
        let length = length.ok_or_else(|| {
            Failure::invalid(index.span, format!("the index `{}` has no length", index.text))
                .help("write `(e foreach i)^n` or `(e foreach i < n)`")
        })?;
        let outer = std::mem::take(&mut self.scope.bound);
        let row = self.array_of(Type::Bool, length);
        self.scope.bound = outer;
        let (count, start) = (row?.width(), self.body.next_id());
        let (mut elements, mut common) = (Vec::new(), None::<Type>);
        // An empty array needs an element's type too.
        for position in 0..count.max(1) {
            let (before, value) = (self.used(), Value::scalar(Type::INT, position.into()));
            let bound = vec![Bound { name: index.text, role: Role::Index, value }];
            let value = self.with_bound(bound, |checker| checker.value(element))?;
            common = Some(agree(common.as_ref().unwrap_or(&value.ty), &value.ty, span)?);
            elements.push(value);
            // The rest cost what the second did, so too much is refused before it is built.
            if position == 1 {
                self.afford((self.used() - before) * u64::from(count - 2), span)?;
            }
        }
        if count == 0 {
            self.body.truncate(start);
            self.scope.invariant.clear();
        }
        let ty =
            Type::Array { element: common.expect("there is an element").into(), length: count };
        self.compose(&elements[..count as usize], ty, span)
    }

    pub(super) fn record(&mut self, record: &'a Record<'a>, span: Span) -> Result<Value> {
        let (name, given) = (record.name, &record.fields);
        let (ty, mut built) = self.type_of_record(record)?;
        let Type::Record { fields, .. } = &ty else {
            return Err(Failure::invalid(
                name.span,
                format!("`{}` is not a record type", name.text),
            ));
        };
        distinct(given.iter().map(|(field, _)| field))?;
        let mut unused: FxHashMap<_, _> =
            given.iter().map(|(field, value)| (field.text, *value)).collect();
        let ids: Vec<_> = fields.iter().map(|(field, _)| unused.remove(field.as_str())).collect();
        if let Some((stray, _)) = given.iter().find(|(field, _)| unused.contains_key(field.text)) {
            return Err(unknown("field", *stray, fields.iter().map(|(field, _)| field.as_str())));
        }
        let members = fields.iter().zip(ids).map(|((field, ty), id)| {
            let id =
                id.ok_or_else(|| Failure::invalid(span, format!("field `{field}` has no value")))?;
            let value = built.remove(&id).map_or_else(|| self.value(id), Ok)?;
            agree(ty, &value.ty, self.tree(id).span).map(|_| value)
        });
        let members = members.collect::<Result<Vec<_>>>()?;
        self.compose(&members, ty, span)
    }

    /// The part of `of` that a selector names. Only an update may name a field as `r[f := v]`.
    pub(super) fn place(
        &mut self,
        of: &Value,
        selector: Selector<'a>,
        is_update: bool,
        span: Span,
    ) -> Result<Place> {
        let field = match selector {
            Selector::Field(name) => Some(name),
            Selector::Index(id) => match self.tree(id).kind {
                Kind::Name(text) if is_update && matches!(of.ty, Type::Record { .. }) => {
                    Some(Name { text, span: self.tree(id).span })
                }
                _ => None,
            },
        };
        let (offset, ty) = match (&of.ty, field, selector) {
            (Type::Record { fields, layout, .. }, Some(name), _) if of.ty.cases().is_none() => {
                let known = || fields.iter().map(|(field, _)| field.as_str());
                let &(position, offset) =
                    layout.places.get(name.text).ok_or_else(|| unknown("field", name, known()))?;
                (offset, fields[position].1.clone())
            }
            (Type::Tuple(members), None, Selector::Index(index)) => {
                let position = self.known_int(index, "a tuple's index")?;
                let within =
                    usize::try_from(position).ok().filter(|&position| position < members.len());
                let position = within.ok_or_else(|| {
                    Failure::invalid(span, format!("`{}` has no member {position}", of.ty))
                })?;
                (members[..position].iter().map(Type::width).sum(), members[position].clone())
            }
            (Type::Array { element, length }, None, Selector::Index(index)) => {
                self.refuse_first_tick_index(index)?;
                if is_update {
                    self.refuse_table_in_update(index)?;
                }
                let index = self.value(index).and_then(|value| match value.ty {
                    Type::Word(_) => self.cast(&value, Num::Int, span),
                    _ => agree(&Type::INT, &value.ty, self.tree(index).span).map(|_| value),
                })?;
                self.spend(of.known().map_or(0, |_| element.width().into()), span)?;
                let at = match index.bits() {
                    Some(bits) if bits < u64::from(*length) => {
                        Position::Offset(bits as u32 * element.width())
                    }
                    None if *length > 0 => Position::Computed { index, length: *length },
                    _ => Position::OutOfBounds,
                };
                return Ok(Place { ty: Type::clone(element), at });
            }
            (ty, Some(name), _) => {
                return Err(Failure::invalid(
                    name.span,
                    format!("`{ty}` has no field `{}`", name.text),
                ));
            }
            (ty, ..) => return Err(Failure::invalid(span, format!("`{ty}` is not an array"))),
        };
        self.spend(of.known().map_or(0, |_| ty.width().into()), span)?;
        Ok(Place { ty, at: Position::Offset(offset) })
    }

    pub(super) fn select(&mut self, of: &Value, place: &Place, span: Span) -> Value {
        let form = match &place.at {
            Position::Offset(offset) => return self.body.part(of, *offset, place.ty.clone(), span),
            Position::OutOfBounds => Form::Undefined(Cause::BadIndex),
            Position::Computed { index, length } if let Some(leaves) = of.known() => {
                let (table, index) = (self.table(leaves), self.body.id(index, span));
                self.body.notes.reals.insert(self.body.next_id(), leaves.clone());
                Form::Lookup { table, length: *length, index }
            }
            Position::Computed { index, length } => {
                self.body.size += u64::from(of.ty.width());
                Form::Index {
                    array: self.body.id(of, span),
                    length: *length,
                    index: self.body.id(index, span),
                }
            }
        };
        self.body.add(form, place.ty.clone(), span)
    }

    fn table(&mut self, leaves: &Rc<[Leaf]>) -> Table {
        let (_, table) = self.tables.entry(leaves.as_ptr()).or_insert_with(|| {
            self.work += leaves.len() as u64;
            (leaves.clone(), Table(Vec::from_iter(leaves.iter().map(|leaf| leaf.bits)).into()))
        });
        table.clone()
    }

    /// `of`, which is all or part of `old`, with the part at the end of `path` replaced by `new`.
    pub(super) fn update(
        &mut self,
        of: &Value,
        path: &[Selector<'a>],
        (old, new): (Id, Id),
        span: Span,
    ) -> Result<Value> {
        let place = self.place(of, path[0], true, span)?;
        let value = if path.len() == 1 {
            self.value_of(new, &place.ty)?
        } else {
            let part = self.select(of, &place, span);
            self.deeper(span, |checker| checker.update(&part, &path[1..], (old, new), span))?
        };
        self.refuse_lost_update(&of.ty, (old, new), &value, span)?;
        self.spend(of.ty.width().into(), span)?;
        let form = match &place.at {
            Position::Offset(offset) => {
                return Ok(self.body.splice(of, *offset, value, of.ty.clone(), span));
            }
            Position::OutOfBounds => Form::Undefined(Cause::BadIndex),
            Position::Computed { index, length } => {
                let [array, index, value] =
                    [of, index, &value].map(|value| self.body.id(value, span));
                Form::Update { array, length: *length, index, value }
            }
        };
        Ok(self.body.add(form, of.ty.clone(), span))
    }
}
