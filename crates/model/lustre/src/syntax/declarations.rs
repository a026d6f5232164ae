//! Types, constants and nodes. A declaration that cannot be read is kept under its name with the reason.

use super::token::is_jkind_comment;
use super::tree::{Constant, Declared, Group, Name, Node, Type};
use super::{Parser, T};
use crate::Diagnostic;
use crate::diagnostic::{Failure, Result};

impl<'a> Parser<'a> {
    pub(super) fn declaration(&mut self) -> Result<()> {
        match self.peek() {
            T::Type => self.type_declaration(),
            T::Datatype => self.datatype(),
            T::Const | T::Param => {
                self.constants().map(|constants| self.program.constants.extend(constants))
            }
            T::Node | T::Function => self.node_declaration(),
            T::Name if self.sources.text(self.span()) == "lemma" => self.node_declaration(),
            T::Contract => self.skip_past(T::Tel, "tel"),
            T::Opaque | T::Transparent | T::Semicolon | T::Dot => {
                self.take();
                Ok(())
            }
            T::Main => Err(Failure::invalid(self.span(), "this mark is outside any node")
                .help("put it between the main node's `let` and `tel`")),
            _ => Err(self
                .expected("`node`, `function`, `const` or `type`")
                .into_diagnostic()
                .suggest(
                    self.sources.text(self.span()),
                    ["node", "function", "const", "type", "include"],
                )
                .into()),
        }
    }

    /// Parses a definition up to its `;`. If that fails, skips it and gives the failure as its value.
    fn definition<V>(&mut self, parse: impl FnOnce(&mut Self) -> Result<V>) -> Result<Result<V>> {
        let start = self.at;
        let definition =
            parse(self).and_then(|value| self.expect(T::Semicolon, ";").map(|()| value));
        if let Err(failure) = &definition {
            self.at = start;
            let swallowed = self.skip_phrase().is_err()
                || self.tokens[start..self.at]
                    .iter()
                    .any(|token| matches!(token.kind, T::Const | T::Type | T::Function));
            if matches!(failure, Failure::TooLarge(_)) || swallowed || !self.eat(T::Semicolon) {
                return Err(failure.clone());
            }
        }
        Ok(definition)
    }

    fn type_declaration(&mut self) -> Result<()> {
        self.take();
        loop {
            let names = self.commas(Self::name)?;
            let name = names[0];
            let definition = self.definition(|parser| match parser.peek() {
                T::Semicolon => Err(Failure::unsupported(
                    name.span,
                    &format!("the abstract type `{}`", name.text),
                )),
                _ => parser.generic(name, Self::type_definition),
            })?;
            self.program.types.push(Declared { name, definition });
            let aliases = names[1..].iter().map(|&alias| Declared {
                name: alias,
                definition: Ok(Type::Named(name, Vec::new())),
            });
            self.program.types.extend(aliases);
            if !(self.is(T::Name) && self.ahead(1) == T::Eq) {
                return Ok(());
            }
        }
    }

    /// `= definition`, perhaps after type parameters.
    fn generic(
        &mut self,
        name: Name<'a>,
        definition: fn(&mut Self, Name<'a>) -> Result<Type<'a>>,
    ) -> Result<Type<'a>> {
        let parameters = self.type_parameters(&format!("the generic type `{}`", name.text))?;
        self.expect(T::Eq, "=")?;
        let ty = definition(self, name)?;
        Ok(if parameters.is_empty() { ty } else { Type::Generic(parameters, Box::new(ty)) })
    }

    fn datatype(&mut self) -> Result<()> {
        let admitted = self.admit_v4(&format!("the algebraic datatype `{}`", self.word_ahead(1)));
        self.take();
        let (name, start) = (self.name()?, self.at);
        let definition = match admitted {
            Ok(()) => self.definition(|parser| parser.generic(name, Self::constructors))?,
            Err(failure) => Err(failure),
        };
        // Its constructors fail in the same way.
        if let Err(failure) = &definition {
            self.at = start;
            while !matches!(self.peek(), T::Semicolon | T::End) {
                if matches!(self.take().kind, T::Eq | T::Bar) && self.is(T::Name) {
                    let name = self.name()?;
                    self.program
                        .constants
                        .push(Declared { name, definition: Err(failure.clone()) });
                    self.program.nodes.push(Declared { name, definition: Err(failure.clone()) });
                }
            }
        }
        self.program.types.push(Declared { name, definition });
        Ok(())
    }

    pub(super) fn constants(&mut self) -> Result<Vec<Declared<'a, Constant<'a>>>> {
        self.take();
        let mut constants = Vec::new();
        loop {
            let names = self.commas(Self::name)?;
            let free = |name: Name| {
                Failure::unsupported(name.span, &format!("the free constant `{}`", name.text))
                    .help("it has no value to run with")
            };
            let definition = self.definition(|parser| {
                let ty = if parser.eat(T::Colon) { Some(parser.ty()?) } else { None };
                if ty.is_some() && parser.is(T::Semicolon) {
                    return Err(free(names[0]));
                }
                parser.expect(T::Eq, "=")?;
                Ok(Constant { ty, value: parser.expr()? })
            })?;
            constants.push(Declared { name: names[0], definition });
            constants.extend(
                names[1..].iter().map(|&name| Declared { name, definition: Err(free(name)) }),
            );
            if !(self.is(T::Name) && matches!(self.ahead(1), T::Eq | T::Colon | T::Comma)) {
                return Ok(constants);
            }
        }
    }

    fn node_declaration(&mut self) -> Result<()> {
        let keyword = self.take().kind;
        let is_lemma = keyword == T::Name;
        let is_imported = self.eat(T::Imported);
        let is_recursive = self.sources.text(self.span()) == "rec"
            && self.ahead(1) == T::Name
            && self.eat(T::Name);
        let name = self.name()?;
        let start = self.at;
        let has_body = !is_imported && self.body_follows();
        let definition = if is_lemma && !has_body {
            while !matches!(self.peek(), T::End | T::Open) {
                self.take();
            }
            self.skip_signals()?;
            Err(Failure::unsupported(name.span, "lemmas and recursive functions"))
        } else if !has_body {
            Err(self.without_body(name, is_imported)?)
        } else if is_lemma || is_recursive {
            Err(Failure::unsupported(name.span, "lemmas and recursive functions"))
        } else {
            self.node(name).map(|node| Node { is_function: keyword == T::Function, ..node })
        };
        match &definition {
            Err(failure @ Failure::TooLarge(_)) => return Err(failure.clone()),
            Err(_) if has_body => {
                self.at = start;
                self.skip_body();
            }
            _ => {}
        }
        let marks = self.tokens[start..self.at].iter().filter(|token| token.kind == T::Main);
        if let Some(is_comment) = marks.map(|it| is_jkind_comment(self.sources.text(it.span))).min()
        {
            self.program.marked.push(name);
            self.program.is_marked_for_kind2 = is_comment;
        }
        if has_body {
            self.program.last = Some(name);
        }
        self.program.nodes.push(Declared { name, definition });
        Ok(())
    }

    /// Whether any part of a body comes before the next declaration that cannot be a local one.
    fn body_follows(&self) -> bool {
        let next = (0..).find(|&it| {
            matches!(self.ahead(it), T::Let | T::Tel | T::Contract) || self.is_node_ahead(it)
        });
        next.is_some_and(|it| matches!(self.ahead(it), T::Let | T::Tel))
    }

    /// Whether a node, a function or a lemma begins there, or the file ends.
    fn is_node_ahead(&self, distance: usize) -> bool {
        match self.ahead(distance) {
            T::Name => {
                self.ahead(distance + 1) == T::Name
                    && self.is_current()
                    && self.word_ahead(distance) == "lemma"
            }
            kind => matches!(kind, T::End | T::Node | T::Function),
        }
    }

    /// Skips the last list of a signature, and a contract after it.
    fn skip_signals(&mut self) -> Result<()> {
        self.expect(T::Open, "(")?;
        self.semicolons(T::Close, ")", Self::skip_phrase)?;
        self.after_signature()
    }

    /// Skips a node that has only a signature, and gives the reason that it cannot be called.
    fn without_body(&mut self, name: Name, is_imported: bool) -> Result<Failure> {
        let is_function = self.tokens[self.at - 2].kind == T::Function;
        if self.eat(T::Eq) {
            self.skip_phrase()?;
            return Ok(Failure::unsupported(
                name.span,
                &format!("`{}`, an instance of a generic node", name.text),
            ));
        }
        if !is_imported && !is_function {
            let message = format!("node `{}` has no `let` ... `tel`", name.text);
            return Err(self
                .node(name)
                .err()
                .unwrap_or_else(|| Diagnostic::at(name.span, message).into()));
        }
        self.skip_past(T::Returns, "returns")?;
        self.skip_signals()?;
        let kind = if is_imported { "imported node" } else { "uninterpreted function" };
        Ok(Failure::unsupported(name.span, &format!("the {kind} `{}`", name.text))
            .help("it has no body to run"))
    }

    fn after_signature(&mut self) -> Result<()> {
        self.eat(T::Semicolon);
        if self.eat(T::Con) { self.skip_past(T::Noc, "noc") } else { Ok(()) }
    }

    fn node(&mut self, name: Name) -> Result<Node<'a>> {
        let types = self.type_parameters(&format!("the generic node `{}`", name.text))?;
        let mut node = Node { types, inputs: self.parameters()?, ..Node::default() };
        self.expect(T::Returns, "returns")?;
        node.outputs = self.parameters()?;
        self.after_signature()?;
        while !self.eat(T::Let) {
            match self.peek() {
                T::Const | T::Param => node.constants.extend(self.constants()?),
                T::Var => {
                    self.take();
                    while matches!(self.peek(), T::Name | T::Open) {
                        node.locals.push(self.group()?);
                        self.expect(T::Semicolon, ";")?;
                    }
                }
                T::Main | T::Semicolon => _ = self.take(),
                _ => return Err(self.expected("`var` or `let`")),
            }
        }
        node.body = self.items()?;
        node.end = self.span().start;
        self.expect(T::Tel, "tel")?;
        Ok(node)
    }

    pub(super) fn parameters(&mut self) -> Result<Vec<Group<'a>>> {
        self.expect(T::Open, "(")?;
        self.semicolons(T::Close, ")", Self::group)
    }

    /// Skips past the `tel` that matches the next `let`, or else to the next declaration.
    fn skip_body(&mut self) {
        let mut open = 0;
        while !self.is_node_ahead(0) {
            match self.take().kind {
                T::Let => open += 1,
                T::Tel if open <= 1 => return,
                T::Tel => open -= 1,
                _ => {}
            }
        }
    }
}
