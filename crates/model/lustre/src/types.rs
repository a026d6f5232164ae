//! The types of variables, and how each is laid out as leaves.

use crate::{Num, Word, members};
use std::{collections::BTreeMap, fmt, ops::Range, sync::Arc};
use trace::{Column, Kind};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Type {
    Bool,
    /// `int`, or a subrange of it.
    Int {
        min: i64,
        max: i64,
    },
    Word(Word),
    Real,
    Enum {
        name: Arc<str>,
        constructors: Arc<[String]>,
    },
    Array {
        element: Arc<Type>,
        length: u32,
    },
    Record {
        name: Arc<str>,
        fields: Arc<[(String, Type)]>,
        layout: Arc<Layout>,
    },
    Tuple(Arc<[Type]>),
}

/// Where a record's fields are, so that finding one does not take a walk past the others.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Layout {
    width: u32,
    /// Each field's first leaf.
    starts: Vec<u32>,
    /// Each field's position, and its first leaf.
    pub(crate) places: BTreeMap<String, (usize, u32)>,
}

impl Type {
    pub(crate) const INT: Type = Type::Int { min: i64::MIN, max: i64::MAX };

    pub(crate) fn record(name: Arc<str>, fields: Arc<[(String, Type)]>) -> Type {
        let mut layout = Layout { width: 0, starts: Vec::new(), places: BTreeMap::new() };
        for (position, (field, ty)) in fields.iter().enumerate() {
            layout.places.insert(field.clone(), (position, layout.width));
            layout.starts.push(layout.width);
            layout.width = layout.width.saturating_add(ty.width());
        }
        Type::Record { name, fields, layout: layout.into() }
    }

    /// The name of a datatype's first field, an enum of its constructors. No model can write that name.
    pub(crate) const TAG: &str = "type";

    /// That enum, and then a record of each constructor's fields, if this is a datatype.
    pub(crate) fn cases(&self) -> Option<(&Type, &[(String, Type)])> {
        let Type::Record { fields, .. } = self else { return None };
        let ((name, tag), cases) = fields.split_first()?;
        (name == Type::TAG).then_some((tag, cases))
    }

    pub(crate) fn has_cases(&self) -> bool {
        match self {
            Type::Array { element, .. } => element.has_cases(),
            _ => self.cases().is_some() || self.members().any(Type::has_cases),
        }
    }

    /// The same with `int` for each subrange, except in a declared record.
    pub(crate) fn widened(&self) -> Type {
        match self {
            Type::Int { .. } => Type::INT,
            Type::Array { element, length } => {
                Type::Array { element: element.widened().into(), length: *length }
            }
            Type::Tuple(members) => Type::Tuple(members.iter().map(Type::widened).collect()),
            _ => self.clone(),
        }
    }

    /// The element, field or member that has the leaf at `position`: its selector, first leaf and type.
    pub(crate) fn part_at(&self, position: u32) -> Option<(String, u32, &Type)> {
        if let Type::Array { element, .. } = self {
            let index = position.checked_div(element.width())?;
            return Some((format!("[{index}]"), index * element.width(), element));
        }
        let mut end = 0;
        let (index, ty) = self.members().enumerate().find(|(_, ty)| {
            end += ty.width();
            end > position
        })?;
        let selector = match self {
            Type::Record { fields, .. } => format!(".{}", fields[index].0),
            _ => format!("[{index}]"),
        };
        Some((selector, end - ty.width(), ty))
    }

    /// How many leaves a value has.
    pub fn width(&self) -> u32 {
        match self {
            Type::Array { element, length } => element.width().saturating_mul(*length),
            Type::Record { layout, .. } => layout.width,
            Type::Tuple(members) => members.iter().map(Type::width).fold(0, u32::saturating_add),
            _ => 1,
        }
    }

    /// The leaves of a variable of this type.
    pub fn columns(&self, name: &str) -> Vec<Column> {
        let leaf = |kind| vec![Column { name: name.to_owned(), kind }];
        match self {
            Type::Bool => leaf(Kind::Bool),
            Type::Int { min, max } => leaf(Kind::Int { min: (*min).into(), max: (*max).into() }),
            Type::Word(Word { signed: true, bits }) => {
                leaf(Kind::Int { min: -(1 << (bits - 1)), max: (1 << (bits - 1)) - 1 })
            }
            Type::Word(Word { signed: false, bits }) => {
                leaf(Kind::Int { min: 0, max: (1 << bits) - 1 })
            }
            Type::Real => leaf(Kind::Real),
            Type::Enum { constructors, .. } => leaf(Kind::Enum(constructors.clone())),
            Type::Array { element, length } => {
                (0..*length).flat_map(|i| element.columns(&format!("{name}[{i}]"))).collect()
            }
            Type::Record { fields, .. } => fields
                .iter()
                .flat_map(|(field, ty)| ty.columns(&format!("{name}.{field}")))
                .collect(),
            Type::Tuple(members) => members
                .iter()
                .enumerate()
                .flat_map(|(i, ty)| ty.columns(&format!("{name}[{i}]")))
                .collect(),
        }
    }

    /// Which leaves some selectors name, as [`Type::columns`] spells them: `[1].f`.
    pub fn leaves_at(&self, mut selectors: &str) -> Option<Range<u32>> {
        let (mut ty, mut start) = (self, 0);
        while !selectors.is_empty() {
            let later = selectors.get(1..)?.find(['[', '.']).map_or(selectors.len(), |at| at + 1);
            let (selector, rest) = selectors.split_at(later);
            let index = || selector.strip_prefix('[')?.strip_suffix(']')?.parse::<u32>().ok();
            let (offset, inner) = match ty {
                Type::Array { element, length } => {
                    (index().filter(|index| index < length)? * element.width(), &**element)
                }
                Type::Record { fields, layout, .. } => {
                    let &(position, offset) = layout.places.get(selector.strip_prefix('.')?)?;
                    (offset, &fields[position].1)
                }
                Type::Tuple(members) => {
                    let (before, from) = members.split_at_checked(index()? as usize)?;
                    (before.iter().map(Type::width).sum(), from.first()?)
                }
                _ => return None,
            };
            (ty, start, selectors) = (inner, start + offset, rest);
        }
        Some(start..start + ty.width())
    }

    /// The types of a record's fields or a tuple's members.
    pub(crate) fn members(&self) -> impl Iterator<Item = &Type> {
        let (fields, members): (&[(String, Type)], &[Type]) = match self {
            Type::Record { fields, .. } => (fields, &[]),
            Type::Tuple(members) => (&[], members),
            _ => (&[], &[]),
        };
        fields.iter().map(|(_, ty)| ty).chain(members)
    }

    /// The width if nothing were empty, and the levels of nesting: what it costs to walk the type.
    pub(crate) fn extent(&self) -> (u64, u32) {
        let (leaves, levels) = match self {
            Type::Array { element, length } => {
                let (leaves, levels) = element.extent();
                (leaves.saturating_mul((*length).into()).max(leaves), levels)
            }
            _ => self
                .members()
                .map(Type::extent)
                .fold((0, 0), |sum, next| (sum.0 + next.0, sum.1.max(next.1))),
        };
        (leaves.max(1), levels + 1)
    }

    /// About how much the longest name of a leaf adds to its variable's name.
    pub(crate) fn longest_suffix(&self) -> usize {
        let longest = match self {
            Type::Array { element, .. } => Some(element.longest_suffix()),
            Type::Record { fields, .. } => {
                fields.iter().map(|(field, ty)| field.len() + ty.longest_suffix()).max()
            }
            _ => self.members().map(Type::longest_suffix).max(),
        };
        longest.map_or(0, |longest| longest + 4)
    }

    pub(crate) fn is_composite(&self) -> bool {
        matches!(self, Type::Array { .. } | Type::Record { .. } | Type::Tuple(_))
    }

    pub(crate) fn is_int(&self) -> bool {
        matches!(self, Type::Int { .. })
    }

    /// Whether this holds of the scalar type of some leaf.
    pub(crate) fn has_leaf(&self, holds: &impl Fn(&Type) -> bool) -> bool {
        match self {
            Type::Array { element, .. } => element.has_leaf(holds),
            Type::Record { .. } | Type::Tuple(_) => self.members().any(|it| it.has_leaf(holds)),
            scalar => holds(scalar),
        }
    }

    pub(crate) fn has_array(&self) -> bool {
        matches!(self, Type::Array { .. }) || self.members().any(Type::has_array)
    }

    /// How arithmetic reads a value of this type, if it is a number.
    pub(crate) fn num(&self) -> Option<Num> {
        match self {
            Type::Int { .. } => Some(Num::Int),
            Type::Real => Some(Num::Real),
            Type::Word(word) => Some(Num::Word(*word)),
            _ => None,
        }
    }

    /// Visits the scalar type of each leaf.
    pub(crate) fn each_leaf(&self, visit: &mut impl FnMut(&Type)) {
        match self {
            Type::Array { element, length } => (0..*length).for_each(|_| element.each_leaf(visit)),
            Type::Record { .. } | Type::Tuple(_) => {
                self.members().for_each(|member| member.each_leaf(visit))
            }
            scalar => visit(scalar),
        }
    }

    /// False, 0, the first constructor, or a subrange's bound that is nearest to 0, in each leaf.
    pub(crate) fn zero(&self) -> Vec<u64> {
        let mut leaves = Vec::new();
        self.each_leaf(&mut |leaf| leaves.push(leaf.nearest(0, 0)));
        leaves
    }

    /// The value nearest to `bits` that the leaf at `position` can have.
    pub(crate) fn nearest(&self, mut position: u32, bits: u64) -> u64 {
        match self {
            Type::Int { min, max } => (bits as i64).clamp(*min, *max) as u64,
            Type::Array { element, .. } => element.nearest(position % element.width(), bits),
            Type::Record { fields, layout, .. } => {
                let (field, position) = members::locate(&layout.starts, position);
                fields[field].1.nearest(position, bits)
            }
            _ => {
                for member in self.members() {
                    match position.checked_sub(member.width()) {
                        Some(later) => position = later,
                        None => return member.nearest(position, bits),
                    }
                }
                bits
            }
        }
    }

    /// The narrowest type that has the values of both, if they differ only in their subranges.
    pub(crate) fn join(&self, other: &Type) -> Option<Type> {
        match (self, other) {
            // Two uses of one declaration agree without a look at its parts.
            (Type::Enum { constructors: a, .. }, Type::Enum { constructors: b, .. })
                if Arc::ptr_eq(a, b) =>
            {
                Some(self.clone())
            }
            (Type::Record { fields: a, .. }, Type::Record { fields: b, .. })
                if Arc::ptr_eq(a, b) =>
            {
                Some(self.clone())
            }
            _ if self == other => Some(self.clone()),
            (Type::Int { min, max }, Type::Int { min: low, max: high }) => {
                Some(Type::Int { min: *min.min(low), max: *max.max(high) })
            }
            (Type::Array { element, length }, Type::Array { element: other, length: same })
                if length == same =>
            {
                Some(Type::Array { element: Arc::new(element.join(other)?), length: *length })
            }
            (Type::Record { name, fields, .. }, Type::Record { fields: others, .. })
                if fields.len() == others.len() =>
            {
                let joined = fields.iter().zip(others.iter()).map(|((field, a), (same, b))| {
                    a.join(b).filter(|_| field == same).map(|ty| (field.clone(), ty))
                });
                Some(Type::record(name.clone(), joined.collect::<Option<_>>()?))
            }
            (Type::Tuple(members), Type::Tuple(others)) if members.len() == others.len() => members
                .iter()
                .zip(others.iter())
                .map(|(a, b)| a.join(b))
                .collect::<Option<_>>()
                .map(Type::Tuple),
            _ => None,
        }
    }
}

impl From<Num> for Type {
    fn from(num: Num) -> Type {
        match num {
            Num::Int => Type::INT,
            Num::Real => Type::Real,
            Num::Word(word) => Type::Word(word),
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Type::Bool => f.write_str("bool"),
            Type::Int { min: i64::MIN, max: i64::MAX } => f.write_str("int"),
            Type::Int { min: i64::MIN, max } => write!(f, "subrange [*, {max}] of int"),
            Type::Int { min, max: i64::MAX } => write!(f, "subrange [{min}, *] of int"),
            Type::Int { min, max } => write!(f, "subrange [{min}, {max}] of int"),
            Type::Word(Word { signed, bits }) => {
                write!(f, "{}int<{bits}>", if *signed { 's' } else { 'u' })
            }
            Type::Real => f.write_str("real"),
            Type::Enum { name, .. } | Type::Record { name, .. } => f.write_str(name),
            Type::Array { element, length } => write!(f, "{element}^{length}"),
            Type::Tuple(members) => write!(
                f,
                "[{}]",
                members.iter().map(Type::to_string).collect::<Vec<_>>().join(", ")
            ),
        }
    }
}
