//! The constructs that the provers read differently. Each follows the prover that the user named, or
//! is refused with a spelling that all of them read alike.
//!
//! Where a prover plainly misreads a construct, or its reading turns on details of its constant folder,
//! naming it does not help. Each rule errs towards refusing.

mod arrays;
mod blocks;
mod calls;
mod memories;
mod names;
mod numbers;

use super::Checker;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{Id, Kind, Prefix, Selector};
use crate::{Diagnostic, Prover, Reading, Rules, Span};

const AGREED: Reading = Reading::Agreed;
const KIND2_V2: Reading = Reading::Of(Prover::Kind2V2);
const KIND2_V3: Reading = Reading::Of(Prover::Kind2V3);
const JKIND: Reading = Reading::Of(Prover::JKind);
/// The versions that misread constants and arrays alike. A rule that also holds of v4 names it.
const KIND2: &[Reading] = &[KIND2_V2, KIND2_V3];

fn disputed(span: Span, message: &str, rewrite: String) -> Failure {
    let help =
        format!("{rewrite}\nor name the prover that verified the model with --verified-with");
    Failure::Unsupported(Box::new(Diagnostic::at(span, message).help(help)))
}

fn erratic(span: Span, message: &str, rewrite: String) -> Failure {
    Failure::Unsupported(Box::new(Diagnostic::at(span, message).help(rewrite)))
}

/// How far Kind 2's constant folder gets. It does not look into every kind of expression.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    #[default]
    Both,
    OnlyV3,
    Neither,
}

/// What Kind 2's reading of an expression takes from the expressions around it.
#[derive(Clone, Copy, Default)]
pub struct Context {
    reach: Reach,
    /// On the right of a `->`, and so never read at the first tick.
    pub is_guarded: bool,
    pub is_restarted: bool,
}

impl Context {
    /// That of the right side of an equation in a block. Kind 2 sets one with several targets aside
    /// before it folds constants.
    pub fn in_block(self, targets: usize) -> Context {
        Context {
            reach: if targets > 1 { Reach::Neither } else { Reach::Both },
            is_guarded: false,
            ..self
        }
    }

    /// That of the operands of an expression that is spelt `text`.
    pub fn inside<'t>(self, kind: &Kind, text: impl Fn() -> &'t str) -> Context {
        let reach = match kind {
            Kind::Call(call) if call.clock.or(call.restart).is_some() => Reach::Neither,
            Kind::Prefix(Prefix::Cast(_), _) | Kind::Merge { .. } => Reach::Neither,
            Kind::Select(_, Selector::Field(_)) => Reach::OnlyV3,
            // `t.%0`.
            Kind::Select(..) if !text().ends_with(']') => Reach::OnlyV3,
            // `(a with [i] = v)` is the only update that v2 can parse.
            Kind::Update { .. } if text().ends_with(')') => Reach::OnlyV3,
            _ => Reach::Both,
        };
        let ends_guard = matches!(
            kind,
            Kind::Prefix(Prefix::Pre, _) | Kind::Call(_) | Kind::Ascribed(_) | Kind::Array(_)
        );
        Context { reach: self.reach.max(reach), is_guarded: self.is_guarded && !ends_guard, ..self }
    }
}

impl<'a> Checker<'a> {
    /// Whether the proof may be by one of these provers.
    fn may_be(&self, provers: &[Reading]) -> bool {
        self.reading == AGREED || provers.contains(&self.reading)
    }

    /// A model that ran before its misreading was known must still be read, as it is written.
    fn may_be_misread(&self, by: &[Reading]) -> bool {
        self.rules > Rules::V03 && self.may_be(by)
    }

    /// Refuses what these provers get wrong, and the others read as it is written or cannot parse.
    fn misread(&self, by: &[Reading], span: Span, message: &str, rewrite: String) -> Result<()> {
        let refusal = if self.reading == AGREED { disputed } else { erratic };
        // Only JKind parses `t[n]`, and only Kind 2 `t^n`. A file with both says nothing.
        let is_ruled_out = match (self.program.has_square_lengths, self.program.has_carets) {
            (true, false) => !by.contains(&JKIND),
            (false, true) => by == [JKIND],
            _ => false,
        };
        if self.may_be_misread(by) && !(self.reading == AGREED && is_ruled_out) {
            Err(refusal(span, message, rewrite))
        } else {
            Ok(())
        }
    }

    /// The same for both of those versions, in a construct that JKind does not have.
    fn misread_by_kind2(&self, span: Span, message: &str, rewrite: String) -> Result<()> {
        if self.may_be_misread(KIND2) { Err(erratic(span, message, rewrite)) } else { Ok(()) }
    }

    fn name_it(&self, expression: Span, then: &str) -> String {
        format!("give a variable the value `{}`, and {then}", self.quote(expression))
    }

    /// An expression's text, on one line.
    fn quote(&self, span: Span) -> String {
        let words = self.sources.text(span).split_whitespace().take(100);
        format!("{:.200}", words.collect::<Vec<_>>().join(" "))
    }

    /// `a[i][j]` as `a` and its selections, each with its index and its span.
    fn selections(&self, mut id: Id) -> (Id, Vec<(Id, Span)>) {
        let mut selections = Vec::new();
        loop {
            id = self.unbracketed(id);
            let span = self.tree(id).span;
            match self.tree(id).kind {
                // Not `t.%0`.
                Kind::Select(of, Selector::Index(index))
                    if self.sources.text(span).ends_with(']') =>
                {
                    selections.push((index, span));
                    id = of;
                }
                _ => break,
            }
        }
        selections.reverse();
        (id, selections)
    }
}
