//! The types of variables, and how each is laid out as leaves.

use crate::Word;
use std::sync::Arc;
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
    },
    Tuple(Arc<[Type]>),
}

impl Type {
    /// How many leaves a value has.
    pub fn width(&self) -> u32 {
        match self {
            Type::Array { element, length } => element.width().saturating_mul(*length),
            Type::Record { fields, .. } => {
                fields.iter().map(|(_, ty)| ty.width()).fold(0, u32::saturating_add)
            }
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
                .flat_map(|(i, ty)| ty.columns(&format!("{name}.{i}")))
                .collect(),
        }
    }
}
