//! The types of one random model. Each composite has a name, and is made of earlier types.

use crate::dice::Dice;

/// A position in [`Types`].
pub type Ty = usize;

pub const BOOL: Ty = 0;
pub const INT: Ty = 1;
pub const REAL: Ty = 2;

#[derive(Clone, Debug, PartialEq)]
pub enum Shape {
    Bool,
    Int,
    Real,
    Word {
        signed: bool,
        bits: u32,
    },
    Enum {
        constructors: usize,
    },
    Array {
        element: Ty,
        length: usize,
    },
    Record(Vec<Ty>),
    Tuple(Vec<Ty>),
    /// The generic datatype `Maybe`, of this type.
    Maybe(Ty),
}

pub struct Types(pub Vec<Shape>);

impl Types {
    pub fn random(dice: &Dice, is_v4: bool) -> Self {
        let mut shapes = vec![Shape::Bool, Shape::Int, Shape::Real];
        for _ in 0..dice.within(0..=5) {
            let earlier = || dice.within(0..shapes.len());
            let members = |least| (0..dice.within(least..=3)).map(|_| earlier()).collect();
            shapes.push(match dice.within(0..if is_v4 { 11 } else { 9 }) {
                0..=2 => {
                    Shape::Word { signed: dice.chance(0.5), bits: dice.pick(&[8, 16, 32, 64]) }
                }
                3 => Shape::Enum { constructors: dice.within(2..=4) },
                4..=6 => Shape::Array { element: earlier(), length: dice.within(1..=4) },
                7 => Shape::Record(members(1)),
                8 => Shape::Tuple(members(2)),
                _ => Shape::Maybe(earlier()),
            });
        }
        Self(shapes)
    }

    pub fn any(&self, dice: &Dice) -> Ty {
        if dice.chance(0.4) { dice.pick(&[BOOL, INT]) } else { dice.within(0..self.0.len()) }
    }

    pub fn name(&self, ty: Ty) -> String {
        match self.0[ty] {
            Shape::Bool => "bool".into(),
            Shape::Int => "int".into(),
            Shape::Real => "real".into(),
            Shape::Word { signed, bits } => format!("{}int{bits}", if signed { "" } else { "u" }),
            _ => format!("T{ty}"),
        }
    }

    /// Declares the types that need it, in Kind 2's spelling or JKind's.
    pub fn declarations(&self, dice: &Dice) -> String {
        let declare = |(ty, shape): (Ty, &Shape)| {
            let definition = match shape {
                Shape::Bool | Shape::Int | Shape::Real | Shape::Word { .. } => return None,
                &Shape::Enum { constructors } => {
                    format!("enum {{ {} }}", join(0..constructors, ", ", |k| constructor(ty, k)))
                }
                Shape::Array { element, length } if dice.chance(0.5) => {
                    format!("{}^{length}", self.name(*element))
                }
                Shape::Array { element, length } => format!("{}[{length}]", self.name(*element)),
                Shape::Record(fields) => {
                    let field = |(k, &of): (usize, &Ty)| format!("f{k}: {}", self.name(of));
                    format!("struct {{ {} }}", join(fields.iter().enumerate(), "; ", field))
                }
                Shape::Tuple(members) => format!("[{}]", join(members, ", ", |&of| self.name(of))),
                &Shape::Maybe(of) => format!("Maybe<{}>", self.name(of)),
            };
            Some(format!("type T{ty} = {definition};\n"))
        };
        self.0.iter().enumerate().filter_map(declare).collect()
    }
}

pub fn constructor(ty: Ty, position: usize) -> String {
    format!("E{ty}_{position}")
}

pub fn join<T>(
    items: impl IntoIterator<Item = T>,
    separator: &str,
    show: impl FnMut(T) -> String,
) -> String {
    items.into_iter().map(show).collect::<Vec<_>>().join(separator)
}
