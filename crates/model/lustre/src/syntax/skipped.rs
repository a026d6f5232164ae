//! Text that is skipped up to its `;` must not take the next statement with it, if it lacks that `;`.

use super::token::{T, Token};
use crate::diagnostic::{Failure, Result};
use crate::{Sources, Span};

/// Words that may follow an operand in a property, a choice or a type, and are names elsewhere.
pub const JOINING: [&str; 7] = ["provided", "from", "within", "at", "assuming", "of", "foreach"];
/// Those that may begin a property.
const OPENING: [&str; 2] = ["invariant", "reachable"];

/// The names that may be called: those of nodes, functions and the constructors of datatypes.
pub fn callees<'a>(tokens: &[Token], sources: &'a Sources) -> Callees<'a> {
    let mut is_datatype = false;
    let declared = tokens.windows(2).filter(|pair| {
        is_datatype = pair[0].kind == T::Datatype || (is_datatype && pair[0].kind != T::Semicolon);
        is_datatype
            || matches!(pair[0].kind, T::Node | T::Function | T::Imported)
            || ([pair[0].kind, pair[1].kind] == [T::Name; 2] && sources.text(pair[0].span) == "rec")
    });
    declared.map(|pair| sources.text(pair[1].span)).collect()
}

pub type Callees<'a> = rustc_hash::FxHashSet<&'a str>;

/// Fails if a statement or a declaration begins within a phrase, after its first token.
pub fn refuse_run_on(phrase: &[Token], sources: &Sources, callees: &Callees) -> Result<()> {
    let (mut open, mut choices, mut is_binding) = (0, 0, false);
    let (mut ends_operand, mut matches) = (false, 0);
    for (at, &token) in phrase.iter().enumerate() {
        let (before, rest) = (phrase[at.saturating_sub(1)], &phrase[at + 1..]);
        let word = sources.text(token.span);
        let gap = Span { start: before.span.end.min(token.span.start), end: token.span.start };
        let ends_match = matches > 0 && word == "end";
        matches += i32::from(token.kind == T::Match) - i32::from(ends_match);
        let is_after_last = sources.text(before.span) == "last" && sources.text(gap) == " ";
        let begins = match token.kind {
            _ if at == 0 || ends_match => false,
            T::Name if is_after_last => false,
            T::Assert | T::Frame | T::Check | T::Fi | T::Elsif | T::Main | T::Annotation => true,
            T::Var | T::Type | T::Function => true,
            T::Const => open == 0,
            _ if open > 0 || !ends_operand => false,
            T::Else => choices == 0,
            T::If => true,
            T::Name => {
                !JOINING.contains(&word)
                    || rest
                        .first()
                        .is_some_and(|next| matches!(next.kind, T::Eq | T::Comma | T::OpenSquare))
            }
            T::Open => {
                let is_call = callees.contains(sources.text(before.span));
                lists_targets(rest) && (!is_call || sources.text(gap).contains(['\n', '\r']))
            }
            _ => false,
        };
        if begins {
            let end = Span { start: gap.start, end: gap.start };
            let found = format!("expected `;`, found `{word:.40}`");
            return Err(Failure::invalid(end, found));
        }
        match token.kind {
            _ if open > 0 => {}
            T::Then if before.kind != T::And => choices += 1,
            T::Else if before.kind != T::Or => choices -= 1,
            T::Forall | T::Exists => is_binding = true,
            _ => {}
        }
        open += token.kind.nesting();
        ends_operand = match token.kind {
            // `forall (x: int)` has its operand to come.
            T::Close => open > 0 || !std::mem::take(&mut is_binding),
            T::CloseSquare | T::CloseCurly | T::True | T::False => true,
            T::Integer | T::Decimal | T::HexDecimal => true,
            T::Dot => before.kind == T::Integer && gap.start == gap.end,
            T::Name if at == 1 && OPENING.contains(&word) => false,
            T::Name => !ends_operand || ends_match || is_after_last,
            _ => false,
        };
    }
    Ok(())
}

/// Whether what follows a `(` is `a, b[i]) =`.
fn lists_targets(tokens: &[Token]) -> bool {
    let is_target = |kind: &T| matches!(kind, T::Name | T::Comma | T::OpenSquare | T::CloseSquare);
    let after = tokens.iter().map(|token| token.kind).skip_while(is_target);
    after.take(2).eq([T::Close, T::Eq])
}
