//! The statements that hold other statements, and the patterns of `match`.

use super::tree::{Block, Guard, Id, Item, Kind, Pattern};
use super::{Parser, T};
use crate::Span;
use crate::diagnostic::{Failure, Result};

type Arms<'a> = Vec<(Guard<'a>, Vec<Item<'a>>)>;

impl<'a> Parser<'a> {
    pub(super) fn if_block(&mut self) -> Result<Item<'a>> {
        let span = self.take().span;
        let mut arms = Vec::new();
        while arms.is_empty() || self.eat(T::Elsif) {
            arms.push(self.guarded(T::Then, "then")?);
        }
        let otherwise = if self.eat(T::Else) { self.items()? } else { Vec::new() };
        self.expect(T::Fi, "fi")?;
        Ok(block(Block::If, arms, otherwise, span))
    }

    pub(super) fn frame(&mut self) -> Result<Item<'a>> {
        let span = self.take().span;
        self.expect(T::Open, "(")?;
        let variables = self.commas(Self::name)?;
        self.expect(T::Close, ")")?;
        let initial = self.items()?;
        self.expect(T::Let, "let")?;
        let body = self.items()?;
        self.expect(T::Tel, "tel")?;
        Ok(Item::Frame { variables, initial, body, span })
    }

    /// A condition, this token, and the items under it.
    fn guarded(&mut self, between: T, shown: &str) -> Result<(Guard<'a>, Vec<Item<'a>>)> {
        let condition = self.head(between)?;
        self.expect(between, shown)?;
        Ok((Guard::Condition(condition), self.items()?))
    }

    /// A block's expression, up to this token or an `end`. If it is unsupported, only that block's variables are.
    fn head(&mut self, until: T) -> Result<Id> {
        let (at, start) = (self.at, self.span());
        let failure = match self.expr() {
            Err(failure @ Failure::Unsupported(_)) if self.is_current() => failure,
            other => return other,
        };
        self.at = at;
        // Brackets, choices and matches.
        let mut open = 0;
        loop {
            let is_operator = matches!(self.tokens[self.at - 1].kind, T::And | T::Or);
            match self.peek() {
                T::End | T::Tel => return Err(failure),
                kind if open == 0 && !is_operator && (kind == until || self.is_word("end")) => {
                    return Ok(self.add(start, Kind::Unsupported(failure)));
                }
                T::If | T::When | T::Match => open += 1,
                T::Else => open -= i32::from(!is_operator),
                kind => open += kind.nesting() - i32::from(self.is_word("end")),
            }
            self.take();
        }
    }

    pub(super) fn closed_by_end<V>(&mut self, block: fn(&mut Self) -> Result<V>) -> Result<V> {
        if matches!(self.peek(), T::When | T::Cond) {
            self.admit("`when` and `cond` blocks")?;
            self.program.has_lazy_blocks = true;
        } else {
            self.admit_v4(&format!("`{}` blocks", self.word_ahead(0)))?;
        }
        let outer = std::mem::replace(&mut self.awaits_end, true);
        let block = self.level(block);
        self.awaits_end = outer;
        block.and_then(|block| self.expect_word("end").map(|()| block))
    }

    /// Whether the next name is a keyword that ends some items, and no variable.
    pub(super) fn ends_arm(&self) -> bool {
        self.awaits_end
            && matches!(self.word_ahead(0), "end" | "otherwise")
            && !matches!(self.ahead(1), T::Eq | T::Comma | T::OpenSquare)
    }

    /// `when c then ... else ...` or `cond | c: ... otherwise: ...`.
    pub(super) fn lazy_block(&mut self) -> Result<Item<'a>> {
        let (keyword, mut arms) = (self.take(), Vec::new());
        let has_otherwise = if keyword.kind == T::When {
            arms.push(self.guarded(T::Then, "then")?);
            self.eat(T::Else)
        } else {
            while arms.is_empty() || self.is(T::Bar) {
                self.expect(T::Bar, "|")?;
                arms.push(self.guarded(T::Colon, ":")?);
            }
            self.eat_word("otherwise") && self.expect(T::Colon, ":").map(|()| true)?
        };
        let otherwise = if has_otherwise { self.items()? } else { Vec::new() };
        Ok(block(Block::Lazy, arms, otherwise, keyword.span))
    }

    pub(super) fn match_block(&mut self) -> Result<Item<'a>> {
        let span = self.span();
        let (of, arms) = self.matching(Self::items)?;
        Ok(block(Block::Match(of), arms, Vec::new(), span))
    }

    /// `match e with | pattern: arm ...`, short of its `end`.
    pub(super) fn matching<V>(
        &mut self,
        arm: fn(&mut Self) -> Result<V>,
    ) -> Result<(Id, Vec<(Guard<'a>, V)>)> {
        self.take();
        let (of, mut arms) = (self.head(T::With)?, Vec::new());
        self.expect(T::With, "with")?;
        while arms.is_empty() || self.is(T::Bar) {
            self.expect(T::Bar, "|")?;
            let pattern = self.pattern()?;
            self.expect(T::Colon, ":")?;
            arms.push((Guard::Pattern(pattern), arm(self)?));
        }
        Ok((of, arms))
    }

    fn pattern(&mut self) -> Result<Pattern<'a>> {
        let mut pattern = Pattern { name: self.name()?, fields: Vec::new() };
        if self.eat(T::Open) {
            pattern.fields = self.level(|parser| parser.commas(Self::pattern))?;
            self.expect(T::Close, ")")?;
        }
        Ok(pattern)
    }

    /// The items of `restart ... every r`, each with a restart of its own.
    pub(super) fn restart_block(&mut self) -> Result<Vec<Item<'a>>> {
        let span = self.take().span;
        let items = self.items()?;
        self.expect(T::Every, "every")?;
        let every = self.head(T::End)?;
        let mut restart = |value: Id| {
            let (restarted, span) =
                (self.add(span, Kind::Restart { value, every }), self.span_of(value));
            self.program.exprs[restarted as usize].span = span;
            restarted
        };
        let restarted = items.into_iter().map(|item| match item {
            Item::Equation(mut equation) => {
                equation.value = restart(equation.value);
                Item::Equation(equation)
            }
            Item::Assert(holds, span) => Item::Assert(restart(holds), span),
            inner => block(Block::Restart(every), Vec::new(), vec![inner], span),
        });
        Ok(restarted.collect())
    }
}

fn block<'a>(kind: Block, mut arms: Arms<'a>, otherwise: Vec<Item<'a>>, span: Span) -> Item<'a> {
    arms.push((Guard::Always, otherwise));
    Item::Block { kind, arms, span }
}
