//! What stands between `let` and `tel`.

use super::tree::{Equation, Id, Item, Kind, Target};
use super::{Parser, T};
use crate::Rules;
use crate::diagnostic::Result;

impl<'a> Parser<'a> {
    /// Items, up to the first token that starts none.
    pub(super) fn items(&mut self) -> Result<Vec<Item<'a>>> {
        let mut items = Vec::new();
        loop {
            let start = self.span();
            match self.peek() {
                T::Main | T::Semicolon => _ = self.take(),
                T::Check => {
                    self.checks_in_blocks.extend((self.levels > 0).then_some(self.at));
                    self.skip_phrase()?;
                    if self.rules > Rules::V04 {
                        self.expect(T::Semicolon, ";")?;
                    }
                }
                T::Assert => {
                    self.take();
                    let holds = self.right_side()?;
                    items.push(Item::Assert(holds, self.since(start)));
                }
                T::If => items.push(self.level(Self::if_block)?),
                T::Frame => items.push(self.level(Self::frame)?),
                T::When | T::Cond => items.push(self.closed_by_end(Self::lazy_block)?),
                T::Match if self.is_current() => items.push(self.closed_by_end(Self::match_block)?),
                T::Restart if self.is_current() => {
                    items.extend(self.closed_by_end(Self::restart_block)?)
                }
                T::Name if self.ends_arm() => return Ok(items),
                // A step of a proof, which defines nothing.
                T::Name
                    if self.ahead(1) == T::Semicolon
                        && self.is_current()
                        && self.is_word("auto") =>
                {
                    _ = self.take()
                }
                T::Name if self.ahead(1) == T::Name && self.sources.text(start) == "automaton" => {
                    return self.unsupported("automata");
                }
                T::Name | T::Open => items.push(Item::Equation(self.equation()?)),
                _ => return Ok(items),
            }
        }
    }

    /// An expression and its `;`.
    pub(super) fn right_side(&mut self) -> Result<Id> {
        let start = self.span();
        let value = self.tolerate(Self::expr, |parser, failure| {
            parser.add(start, Kind::Unsupported(failure))
        })?;
        self.expect(T::Semicolon, ";")?;
        Ok(value)
    }

    fn equation(&mut self) -> Result<Equation<'a>> {
        let start = self.span();
        let mut targets = Vec::new();
        // A call with no outputs may stand alone.
        if !(self.is(T::Name) && matches!(self.ahead(1), T::Open | T::At)) {
            let is_bracketed = self.eat(T::Open);
            if !self.is(T::Close) {
                targets = self.commas(Self::target)?;
            }
            if is_bracketed {
                self.expect(T::Close, ")")?;
            }
            self.expect(T::Eq, "=")?;
        }
        let value = self.right_side()?;
        Ok(Equation { targets, value, span: self.since(start) })
    }

    fn target(&mut self) -> Result<Target<'a>> {
        let mut target = Target { name: self.name()?, indices: Vec::new() };
        while self.is(T::OpenSquare) && self.ahead(1) == T::Name {
            self.take();
            target.indices.push(self.name()?);
            self.expect(T::CloseSquare, "]")?;
        }
        if matches!(self.peek(), T::OpenSquare | T::Dot) {
            return self.unsupported("an equation for one element or field");
        }
        Ok(target)
    }
}
