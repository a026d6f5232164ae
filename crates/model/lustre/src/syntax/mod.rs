//! Files to declarations, by recursive descent over the union of Kind 2's and JKind's grammars.

mod blocks;
mod declarations;
mod expressions;
pub mod files;
mod operands;
mod properties;
mod skipped;
mod statements;
mod token;
pub mod tree;
mod types;

use crate::diagnostic::{Failure, Result};
use crate::properties::Extent;
use crate::{Dialect, Reading, Rules, Sources, Span, limits};
use token::{T, Token};
use tree::{Expr, Id, Kind, Name, Program};

pub fn parse(
    files::Tokens { tokens, annotations }: files::Tokens,
    sources: &Sources,
    dialect: Dialect,
    extent: Extent,
) -> Result<Program<'_>> {
    let Dialect { reading, rules } = dialect;
    let has_carets = tokens.iter().any(|token| token.kind == T::Caret);
    let mut parser = Parser {
        callees: skipped::callees(&tokens, sources),
        tokens,
        at: 0,
        sources,
        reading,
        rules,
        program: Program { has_carets, ..Program::default() },
        nesting: 0,
        levels: 0,
        awaits_end: false,
        refinements: Vec::new(),
        checks_in_blocks: Default::default(),
        contract: Default::default(),
    };
    while !parser.is(T::End) {
        parser.declaration()?;
    }
    match extent {
        Extent::WithProperties => {
            let is_for_v4 = parser.program.is_for_v4;
            parser.properties(annotations);
            parser.program.is_for_v4 = is_for_v4;
        }
        Extent::Running => {
            parser.program.has_unread_properties = !annotations.is_empty()
                || !parser.refinements.is_empty()
                || parser.tokens.iter().any(|token| matches!(token.kind, T::Check | T::Con));
        }
    }
    Ok(parser.program)
}

struct Parser<'a> {
    tokens: Vec<Token>,
    at: usize,
    sources: &'a Sources,
    reading: Reading,
    rules: Rules,
    callees: skipped::Callees<'a>,
    program: Program<'a>,
    /// Expressions that are open.
    nesting: u32,
    /// Types and `if` blocks that are open.
    levels: u32,
    /// Whether a block that closes with `end` is open. Elsewhere that word is a name.
    awaits_end: bool,
    /// The position of each refinement's predicate, which is parsed with the properties.
    refinements: Vec<usize>,
    /// The position of each `check` that is inside such a block.
    checks_in_blocks: rustc_hash::FxHashSet<usize>,
    contract: properties::ContractScope<'a>,
}

impl<'a> Parser<'a> {
    fn ahead(&self, distance: usize) -> T {
        self.tokens.get(self.at + distance).map_or(T::End, |token| token.kind)
    }

    fn peek(&self) -> T {
        self.ahead(0)
    }

    fn is(&self, kind: T) -> bool {
        self.peek() == kind
    }

    fn span(&self) -> Span {
        self.tokens[self.at].span
    }

    fn span_of(&self, id: Id) -> Span {
        self.program.exprs[id as usize].span
    }

    /// From `start` to the last token taken.
    fn since(&self, start: Span) -> Span {
        start.to(self.tokens[self.at.saturating_sub(1)].span)
    }

    /// Takes the next token, and stays on the last.
    fn take(&mut self) -> Token {
        let token = self.tokens[self.at];
        self.at += usize::from(token.kind != T::End);
        token
    }

    fn eat(&mut self, kind: T) -> bool {
        let found = self.is(kind);
        self.at += usize::from(found);
        found
    }

    fn expect(&mut self, kind: T, shown: &str) -> Result<()> {
        if self.eat(kind) { Ok(()) } else { Err(self.expected(&format!("`{shown}`"))) }
    }

    fn expected(&self, wanted: &str) -> Failure {
        let found = match self.peek() {
            T::End => "the end of the file".to_owned(),
            _ => format!("`{:.40}`", self.sources.text(self.span())),
        };
        // A missing `;` belongs on the line that it should end.
        let end = self.tokens[self.at.saturating_sub(1)].span.end;
        let span = if wanted == "`;`" { Span { start: end, end } } else { self.span() };
        Failure::invalid(span, format!("expected {wanted}, found {found}"))
    }

    fn unsupported<V>(&self, construct: &str) -> Result<V> {
        Err(Failure::unsupported(self.span(), construct))
    }

    /// Fails on a construct that a stored model's release did not run.
    fn admit(&self, construct: &str) -> Result<()> {
        if self.is_current() { Ok(()) } else { self.unsupported(construct) }
    }

    /// The same for one that only Kind 2 v4 parses, which so must be the prover.
    fn admit_v4(&mut self, construct: &str) -> Result<()> {
        self.reading.admit_v4(self.rules, self.span(), construct)?;
        self.program.is_for_v4 = true;
        Ok(())
    }

    fn is_current(&self) -> bool {
        self.rules == Rules::Current
    }

    fn word_ahead(&self, distance: usize) -> &'a str {
        self.tokens.get(self.at + distance).map_or("", |token| self.sources.text(token.span))
    }

    fn is_word(&self, word: &str) -> bool {
        self.word_ahead(0) == word
    }

    fn eat_word(&mut self, word: &str) -> bool {
        self.is_word(word) && self.eat(self.peek())
    }

    fn expect_word(&mut self, word: &str) -> Result<()> {
        if self.eat_word(word) { Ok(()) } else { Err(self.expected(&format!("`{word}`"))) }
    }

    fn name(&mut self) -> Result<Name<'a>> {
        if !self.is(T::Name) {
            return Err(self.expected("a name"));
        }
        let span = self.take().span;
        Ok(Name { text: self.sources.text(span), span })
    }

    /// One or more, with commas between.
    fn commas<V>(&mut self, mut item: impl FnMut(&mut Self) -> Result<V>) -> Result<Vec<V>> {
        let mut items = vec![item(self)?];
        while self.eat(T::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Any number up to and including `close`, with `;` between them and perhaps after the last.
    fn semicolons<V>(
        &mut self,
        close: T,
        shown: &str,
        mut item: impl FnMut(&mut Self) -> Result<V>,
    ) -> Result<Vec<V>> {
        let mut items = Vec::new();
        while !self.eat(close) {
            items.push(item(self)?);
            if !self.eat(T::Semicolon) && !self.is(close) {
                return Err(self.expected(&format!("`;` or `{shown}`")));
            }
        }
        Ok(items)
    }

    /// Skips to the next `;` or closing bracket that is outside any bracket opened on the way.
    fn skip_phrase(&mut self) -> Result<()> {
        let (start, mut open) = (self.at, 0);
        while !matches!(self.peek(), T::End | T::Tel | T::Let | T::Node) {
            open += self.peek().nesting();
            if open < 0 || (open == 0 && self.is(T::Semicolon)) {
                break;
            }
            self.take();
        }
        if self.rules <= Rules::V04 {
            return Ok(());
        }
        skipped::refuse_run_on(&self.tokens[start..self.at], self.sources, &self.callees)
    }

    /// Skips past the next token of this kind.
    fn skip_past(&mut self, kind: T, shown: &str) -> Result<()> {
        while !matches!(self.peek(), T::End | T::Node) && !self.is(kind) {
            self.take();
        }
        self.expect(kind, shown)
    }

    /// Parses a phrase. If it holds an unsupported construct, skips it and gives `otherwise` of that.
    fn tolerate<V>(
        &mut self,
        phrase: impl FnOnce(&mut Self) -> Result<V>,
        otherwise: impl FnOnce(&mut Self, Failure) -> V,
    ) -> Result<V> {
        let start = self.at;
        match phrase(self) {
            Err(failure @ Failure::Unsupported(_)) => {
                self.at = start;
                self.skip_phrase()?;
                Ok(otherwise(self, failure))
            }
            other => other,
        }
    }

    /// Parses a type or an `if` block, one level further in.
    fn level<V>(&mut self, inner: impl FnOnce(&mut Self) -> Result<V>) -> Result<V> {
        if self.levels == limits::LEVELS {
            return Err(Failure::too_large(
                self.span(),
                "types or `if` blocks are nested too deeply",
                limits::LEVELS,
            ));
        }
        self.levels += 1;
        let result = limits::with_stack(|| inner(self));
        self.levels -= 1;
        result
    }

    /// Adds an expression that runs from `start` to the last token taken.
    fn add(&mut self, start: Span, kind: Kind<'a>) -> Id {
        self.program.exprs.push(Expr { kind, span: self.since(start) });
        self.program.exprs.len() as Id - 1
    }
}
