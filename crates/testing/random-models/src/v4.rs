//! The expressions and blocks that Kind 2 v4 added.

use crate::expression::Scope;
use crate::types::{BOOL, INT, Shape, Ty, constructor, join};

pub const DECLARATIONS: &str = "datatype Maybe<T> = Nothing | Just (it: T);
node delay<T>(first, x: T) returns (y: T); let y = first fby x; tel
";

/// Its text, and the type of the `p` that it names.
type Pattern = (String, Option<Ty>);

impl Scope<'_> {
    pub fn of_v4(self, ty: Ty) -> Option<String> {
        let (dice, temporal) = (self.dice, !self.in_function);
        let (value, condition) = (|| self.expression(ty), || self.expression(BOOL));
        let later = || self.delayed().expression(ty);
        Some(match (dice.within(0..9), &self.types.0[ty]) {
            (0..=1, _) => format!("(when {} then {} else {})", condition(), value(), value()),
            (2, _) if temporal => format!("(restart {} every {})", value(), condition()),
            (3, _) if temporal => format!("({} fby {})", value(), later()),
            (4, _) if temporal => format!("delay({}, {})", value(), later()),
            (5, _) => {
                // The arm's `pre` is of a name that the pattern gives.
                let own = if temporal { "p fby p" } else { "p" };
                let arm = |(pattern, of): Pattern| {
                    format!("| {pattern}: {}", if of == Some(ty) { own.into() } else { value() })
                };
                let (matched, patterns) = self.patterns()?;
                format!("(match {matched} with {} end)", join(patterns, " ", arm))
            }
            (_, Shape::Bool) => {
                format!("({} {} {})", value(), dice.pick(&["and then", "or else", "==>"]), value())
            }
            (_, &Shape::Array { element, length }) => {
                let (a, b, limit) =
                    (self.expression(element), self.expression(element), self.expression(INT));
                format!("(when j < {limit} then {a} else {b} foreach j < {length})")
            }
            (_, &Shape::Word { signed: false, bits }) => {
                let cut = dice.within(1..bits);
                format!("({}[{}:0] ++ {}[{}:{cut}])", value(), cut - 1, value(), bits - 1)
            }
            _ => return None,
        })
    }

    /// Something to match, and patterns that cover it.
    fn patterns(self) -> Option<(String, Vec<Pattern>)> {
        let all = self.types.0.iter().enumerate().filter_map(|(ty, shape)| match *shape {
            Shape::Enum { .. } => {
                Some((ty, vec![(constructor(ty, 1), None), ("p".into(), Some(ty))]))
            }
            Shape::Maybe(of) => {
                Some((ty, vec![("Just(p)".into(), Some(of)), ("Nothing".into(), None)]))
            }
            _ => None,
        });
        self.dice.any(all).map(|(ty, patterns)| (self.expression(ty), patterns))
    }

    /// A block that defines `left`, which has the type `single` if it is one variable.
    pub fn block_of_v4(self, left: &str, single: Option<Ty>, value: &dyn Fn() -> String) -> String {
        let (branch, condition) = (|| format!("{left} = {};", value()), || self.expression(BOOL));
        // Kind 2 misreads two branches that are alike.
        let other = || format!("restart {} every {} end", branch(), condition());
        let plain = || format!("when {} then {} else {} end", condition(), branch(), other());
        match (self.dice.within(0..4), single, self.patterns()) {
            (0, Some(ty), _) => format!(
                "frame ({left}) {left} = {}; let cond | {}: {} | {}: when {} then {left} = {} fby last {left}; end end tel",
                self.atom(ty),
                condition(),
                branch(),
                condition(),
                condition(),
                self.atom(ty)
            ),
            (1, _, Some((matched, patterns))) => {
                format!(
                    "match {matched} with | {}: {} | {}: {} end",
                    patterns[0].0,
                    branch(),
                    patterns[1].0,
                    other()
                )
            }
            (2, ..) => format!("restart {} every {} end", plain(), condition()),
            _ => plain(),
        }
    }
}
