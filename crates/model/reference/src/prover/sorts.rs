//! The type of each leaf, which its rule does not say, and how Lustre writes types and constants.

use crate::rule::{Leaf, Rule};
use crate::unfold::Unfolded;
use lustre::{Binary, Num, Unary, Word};
use petgraph::unionfind::UnionFind;
use trace::{Column, Kind};

/// An enum is an `int`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sort {
    Bool,
    Number(Num),
}

/// Leaves that may have each other's values have one sort, which a variable or an operation gives them.
pub fn infer(all: &Unfolded, variables: &[(Leaf, Column)]) -> Vec<Sort> {
    use Binary::*;
    let (mut classes, mut known) = (UnionFind::new(all.rules.len()), Vec::new());
    for (leaf, rule) in (0..).zip(&all.rules) {
        let mut same =
            |a: Leaf, others: &[Leaf]| others.iter().for_each(|&b| _ = classes.union(a, b));
        let mut are =
            |sort: Sort, leaves: &[Leaf]| known.extend(leaves.iter().map(|&it| (it, sort)));
        let word = |word| Sort::Number(Num::Word(word));
        match *rule {
            Rule::Const(_) | Rule::Input(_) | Rule::Undefined(_) | Rule::Lookup { .. } => {}
            Rule::Memory(_) | Rule::Copy(_) => same(leaf, all.reads(leaf)),
            Rule::Index(_) | Rule::Update { .. } => same(leaf, &rule.operands()[1..]),
            Rule::If([condition, then, otherwise]) => {
                are(Sort::Bool, &[condition]);
                same(leaf, &[then, otherwise]);
            }
            Rule::Unary(Unary::Not, a) => are(Sort::Bool, &[leaf, a]),
            Rule::Unary(Unary::Neg(num), a) => are(Sort::Number(num), &[leaf, a]),
            Rule::Unary(Unary::BitNot(it), a) => are(word(it), &[leaf, a]),
            Rule::Unary(Unary::Cast { from, to }, a) => {
                are(Sort::Number(from), &[a]);
                are(Sort::Number(to), &[leaf]);
            }
            Rule::Binary(And | Or, [a, b]) => are(Sort::Bool, &[leaf, a, b]),
            Rule::Binary(Eq(num) | Ne(num) | Lt(num) | Le(num) | Gt(num) | Ge(num), [a, b]) => {
                are(Sort::Bool, &[leaf]);
                same(a, &[b]);
                // Booleans compare as `Int` too.
                if num != Num::Int {
                    are(Sort::Number(num), &[a]);
                }
            }
            Rule::Binary(Add(num) | Sub(num) | Mul(num) | Div(num) | Mod(num), [a, b]) => {
                are(Sort::Number(num), &[leaf, a, b])
            }
            Rule::Binary(BitAnd(it) | BitOr(it), [a, b]) => are(word(it), &[leaf, a, b]),
            Rule::Binary(Shl(it) | Shr(it), [a, by]) => {
                are(word(it), &[leaf, a]);
                are(word(Word { signed: false, ..it }), &[by]);
            }
        }
    }
    known.extend(
        all.asserts.iter().flat_map(|it| [(it.active, Sort::Bool), (it.holds, Sort::Bool)]),
    );
    known.extend(variables.iter().filter_map(|(leaf, column)| match column.kind {
        Kind::Bool => Some((*leaf, Sort::Bool)),
        Kind::Real => Some((*leaf, Sort::Number(Num::Real))),
        Kind::Int { .. } | Kind::Enum(_) => None,
    }));
    let (classes, mut sorts) =
        (classes.into_labeling(), vec![Sort::Number(Num::Int); all.rules.len()]);
    known.into_iter().for_each(|(leaf, sort)| sorts[classes[leaf as usize] as usize] = sort);
    classes.iter().map(|&class| sorts[class as usize]).collect()
}

/// Versions of Kind 2 differ in how they write a machine integer's type.
#[derive(Clone, Copy)]
pub struct Spelling {
    /// `uint<8>`, as opposed to `uint8`.
    pub has_sized_words: bool,
}

impl Spelling {
    pub fn ty(self, sort: Sort) -> String {
        self.cast(sort).replace('@', "")
    }

    pub fn cast(self, to: Sort) -> String {
        match to {
            Sort::Bool => "bool".into(),
            Sort::Number(Num::Int) => "int".into(),
            Sort::Number(Num::Real) => "real".into(),
            Sort::Number(Num::Word(Word { signed, bits })) => {
                match (self.has_sized_words || !matches!(bits, 8 | 16 | 32 | 64), signed) {
                    (true, true) => format!("sint@<{bits}>"),
                    (true, false) => format!("uint@<{bits}>"),
                    (false, true) => format!("int{bits}"),
                    (false, false) => format!("uint{bits}"),
                }
            }
        }
    }

    pub fn constant(self, sort: Sort, bits: u64) -> String {
        let signed =
            |digits: String| if digits.starts_with('-') { format!("({digits})") } else { digits };
        match sort {
            Sort::Bool => (bits == 1).to_string(),
            Sort::Number(Num::Int) => signed((bits as i64).to_string()),
            Sort::Number(Num::Real) => {
                let digits = f64::from_bits(bits).to_string();
                signed(if digits.contains('.') { digits } else { digits + ".0" })
            }
            Sort::Number(Num::Word(Word { signed: true, .. })) => {
                format!("({}({}))", self.cast(sort), bits as i64)
            }
            Sort::Number(Num::Word(_)) => format!("({}({bits}))", self.cast(sort)),
        }
    }
}
