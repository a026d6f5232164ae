//! Properties and contracts. They are parsed after all else, and no failure here refuses the model.
//!
//! A contract becomes a node with no outputs. Its inputs are the inputs and outputs that it speaks of,
//! its equations are its ghost variables, and its owner calls it.

use super::tree::{
    Call, Claim, Declared, Equation, Group, Id, Infix, Item, Kind, Name, Node, Target, Type,
};
use super::{Parser, T, Token};
use crate::diagnostic::{Failure, Result};
use crate::{Property, PropertyKind, Span};
use rustc_hash::{FxHashMap, FxHashSet};

/// A property with no name goes by so many characters of its text.
const NAME_LENGTH: usize = 80;

/// What properties and contracts can name.
#[derive(Default)]
pub struct ContractScope<'a> {
    /// For each declared contract, the name of its node, which no real node can have.
    declared: FxHashMap<&'a str, Name<'a>>,
    /// The variables of all nodes.
    variables: FxHashSet<&'a str>,
    /// The modes of the contract that is being parsed.
    modes: Vec<Name<'a>>,
}

impl<'a> Parser<'a> {
    pub(super) fn properties(&mut self, annotations: Vec<Vec<Token>>) {
        let tokens = &self.tokens;
        let positions = |kind| (0..tokens.len()).filter(move |&at| tokens[at].kind == kind);
        let declared = tokens.windows(2).filter(|it| matches!(it[1].kind, T::Colon | T::Comma));
        self.contract.variables = declared.map(|it| self.sources.text(it[0].span)).collect();
        let declarations = Vec::from_iter(positions(T::Contract));
        let mut starts = Vec::from_iter(positions(T::Check).chain(positions(T::Con)));
        for phrase in annotations {
            let end = phrase.last().map_or(0, |last| last.span.end);
            starts.push(self.tokens.len());
            self.tokens.extend(phrase);
            self.tokens.push(Token { kind: T::End, span: Span { start: end, end } });
        }
        starts.sort_by_key(|&at| self.tokens[at].span);

        for &at in &declarations {
            let name = self.sources.text(self.tokens[at + 1].span);
            self.contract.declared.insert(name, self.joined_name(at));
        }
        for at in declarations {
            self.at = at + 1;
            let (name, definition) = (self.joined_name(at), self.declared_contract());
            self.program.contracts.push(Declared { name, definition });
        }

        let nodes = self.program.nodes.iter().enumerate();
        let mut nodes = Vec::from_iter(nodes.map(|(number, node)| (node.name.span, number)));
        nodes.sort_unstable();
        for at in starts {
            self.at = at;
            let span = self.span();
            let before = nodes[..nodes.partition_point(|node| node.0 < span)].last();
            match before.map(|&(_, number)| (number, &self.program.nodes[number].definition)) {
                // A node that cannot be run has no instance.
                Some((_, Err(_))) => {}
                Some((number, Ok(node))) if span.start < node.end => self.claim_of(number),
                _ => {
                    let stray = self.claim(PropertyKind::Invariant, |_| {
                        Err(Failure::invalid(span, "it is outside any node"))
                    });
                    self.program.stray_claims.push(stray);
                }
            }
        }
        while let Some(&at) = self.refinements.get(self.program.refinements.len()) {
            self.at = at;
            let predicate = self.expr();
            self.program.refinements.push(predicate);
        }
    }

    fn kind_at(&self, at: usize) -> T {
        self.tokens[at].kind
    }

    /// Two words as one name, such as `mode idle`, which nothing in a model can be called.
    fn joined_name(&self, at: usize) -> Name<'a> {
        let span = self.tokens[at].span.to(self.tokens[at + 1].span);
        Name { text: self.sources.text(span), span }
    }

    /// Adds the next property or contract to a node.
    fn claim_of(&mut self, node: usize) {
        let claim = match self.peek() {
            T::Con | T::BlockAnnotation => self.own_contract(node),
            _ if self.checks_in_blocks.contains(&self.at) => {
                self.claim(PropertyKind::Invariant, |it| it.unsupported("`check` in a block"))
            }
            _ => self.claim(PropertyKind::Invariant, Self::invariant),
        };
        if let Ok(node) = &mut self.program.nodes[node].definition {
            node.claims.push(claim);
        }
    }

    /// A keyword, perhaps a name in quotes, what `condition` parses, and a `;`.
    fn claim(
        &mut self,
        kind: PropertyKind,
        condition: impl FnOnce(&mut Self) -> Result<Id>,
    ) -> Claim {
        let start = self.take().span;
        self.eat(T::Colon);
        // Either word may also be a variable's name.
        let is_qualified = !self.contract.variables.contains(self.sources.text(self.span()));
        let is_reachability = is_qualified && self.eat_word("reachable");
        _ = is_qualified && self.eat_word("invariant");
        let quoted = self.is(T::String).then(|| self.sources.text(self.take().span));
        self.eat(T::Colon);
        let (at, first) = (self.at, self.span());
        let value = match is_reachability {
            true => Err(Failure::invalid(start, "no run can break a `reachable` property")),
            false => condition(self).and_then(|id| match self.is(T::Semicolon) {
                true => Ok(id),
                false => Err(self.expected("`;`")),
            }),
        };
        if value.is_err() {
            self.at = at;
            _ = self.skip_phrase();
        }
        let text = quoted.map_or(self.sources.text(self.since(first)), |it| &it[1..it.len() - 1]);
        let mut name = Vec::from_iter(text.split_whitespace()).join(" ");
        if let (None, Some((cut, _))) = (quoted, name.char_indices().nth(NAME_LENGTH)) {
            name.replace_range(cut.., "...");
        }
        self.eat(T::Semicolon);
        Claim {
            property: Property { kind, name, is_named: quoted.is_some() },
            value,
            span: self.since(start),
        }
    }

    /// `e`, or `e provided c`.
    fn invariant(&mut self) -> Result<Id> {
        let holds = self.expr()?;
        if !self.eat_word("provided") {
            return Ok(holds);
        }
        let condition = self.expr()?;
        Ok(self.join(condition, Infix::Implies, holds))
    }

    fn join(&mut self, left: Id, op: Infix, right: Id) -> Id {
        let span = self.program.exprs[right as usize].span;
        self.add(span, Kind::Infix(op, span, left, right))
    }

    /// The contract between a node's signature and its body.
    fn own_contract(&mut self, node: usize) -> Claim {
        let (start, owner) = (self.take().span, &self.program.nodes[node]);
        let signals = owner.definition.iter().flat_map(|it| it.inputs.iter().chain(&it.outputs));
        let types = owner.definition.as_ref().map_or(Vec::new(), |it| it.types.clone());
        let (signals, owner) = (Vec::from_iter(signals.cloned()), owner.name);
        let names = Vec::from_iter(signals.iter().flat_map(|group| group.names.clone()));
        let args = names.into_iter().map(|name| self.add(start, Kind::Name(name.text))).collect();
        let name = Name { text: self.sources.text(owner.span.to(start)), span: start };
        let arguments = types.iter().map(|&it| Type::Named(it, Vec::new())).collect();
        let definition = self.clauses(types, signals);
        self.program.contracts.push(Declared { name, definition });
        self.contract_call(owner.text, start, Ok(Call::plain(name, arguments, args)))
    }

    fn contract_call(&mut self, name: &str, start: Span, call: Result<Call<'a>>) -> Claim {
        let value = call.map(|call| self.add(start, Kind::Call(Box::new(call))));
        let property = Property { kind: PropertyKind::Contract, name: name.into(), is_named: true };
        Claim { property, value, span: start }
    }

    /// What follows the word `contract`.
    fn declared_contract(&mut self) -> Result<Node<'a>> {
        self.name()?;
        let types = self.type_parameters("generic contracts")?;
        let mut signals = self.parameters()?;
        self.expect(T::Returns, "returns")?;
        signals.extend(self.parameters()?);
        self.eat(T::Semicolon);
        self.expect(T::Let, "let")?;
        self.clauses(types, signals)
    }

    fn clauses(&mut self, types: Vec<Name<'a>>, signals: Vec<Group<'a>>) -> Result<Node<'a>> {
        let mut node = Node { types, inputs: signals, is_contract: true, ..Node::default() };
        let is_end = |kind| matches!(kind, T::Tel | T::Noc | T::BlockEnd | T::End);
        let modes = (self.at..).take_while(|&at| !is_end(self.kind_at(at))).filter(|&at| {
            self.sources.text(self.tokens[at].span) == "mode" && self.kind_at(at + 1) == T::Name
        });
        self.contract.modes = modes.map(|at| self.joined_name(at)).collect();
        while !is_end(self.peek()) {
            self.eat_word("weakly");
            match self.sources.text(self.span()) {
                "assume" => node.claims.push(self.claim(PropertyKind::Assumption, Self::expr)),
                "guarantee" => node.claims.push(self.claim(PropertyKind::Guarantee, Self::expr)),
                "mode" => self.mode(&mut node)?,
                "import" => node.claims.push(self.import()?),
                "var" => self.ghost_variables(&mut node)?,
                "const" => node.constants.extend(self.constants()?),
                "assumption_vars" | "decreases" => self.skip_past(T::Semicolon, ";")?,
                _ => return Err(self.expected("a clause of a contract")),
            }
        }
        self.contract.modes.clear();
        Ok(node)
    }

    /// `var a, b: int, c: bool = e;`
    fn ghost_variables(&mut self, node: &mut Node<'a>) -> Result<()> {
        let start = self.take().span;
        let groups = self.commas(Self::group)?;
        // Its value has been skipped with it.
        if let Some(Group { ty: Type::Unsupported(failure), .. }) = groups.last() {
            return Err(failure.clone());
        }
        self.expect(T::Eq, "=")?;
        let value = self.right_side()?;
        define(node, groups, value, self.since(start));
        Ok(())
    }

    /// A mode is a ghost variable that is true when all that it requires is.
    fn mode(&mut self, node: &mut Node<'a>) -> Result<()> {
        let name = self.joined_name(self.at);
        self.take();
        self.name()?;
        self.expect(T::Open, "(")?;
        let mut is_active = self.add(name.span, Kind::Bool(true));
        while !self.eat(T::Close) {
            if self.eat_word("require") {
                self.eat(T::String);
                let required = self.right_side()?;
                is_active = self.join(is_active, Infix::And, required);
            } else if self.is_word("ensure") {
                node.claims.push(self.claim(PropertyKind::Guarantee, |parser| {
                    let mode = parser.add(parser.span(), Kind::Name(name.text));
                    let ensured = parser.expr()?;
                    Ok(parser.join(mode, Infix::Implies, ensured))
                }));
            } else {
                return Err(self.expected("`require`, `ensure` or `)`"));
            }
        }
        self.eat(T::Semicolon);
        let group = Group { names: vec![name], ty: Type::Bool, is_const: false };
        define(node, vec![group], is_active, self.since(name.span));
        Ok(())
    }

    /// `::m`, for a mode of the same contract.
    pub(super) fn mode_reference(&mut self) -> Result<Kind<'a>> {
        let wanted = self.sources.text(self.tokens[self.at + 1].span);
        let is_wanted = |mode: &&Name| mode.text.split_whitespace().next_back() == Some(wanted);
        match self.contract.modes.iter().find(is_wanted) {
            Some(&Name { text, .. }) if self.ahead(2) != T::Colons => {
                self.at += 2;
                Ok(Kind::Name(text))
            }
            _ => self.unsupported("references to a contract's modes"),
        }
    }

    /// `import spec(a, b) returns (c);`
    fn import(&mut self) -> Result<Claim> {
        let start = self.take().span;
        let name = self.name()?;
        let types = if self.is_current() { self.call_types()? } else { Vec::new() };
        let mut args = self.arguments()?;
        self.expect(T::Returns, "returns")?;
        args.extend(self.arguments()?);
        self.expect(T::Semicolon, ";")?;
        let unknown = || Failure::invalid(name.span, "there is no such contract");
        let node = self.contract.declared.get(name.text).ok_or_else(unknown);
        let call = node.map(|node| Call::plain(Name { span: name.span, ..*node }, types, args));
        Ok(self.contract_call(name.text, start, call))
    }
}

fn define<'a>(node: &mut Node<'a>, groups: Vec<Group<'a>>, value: Id, span: Span) {
    let names = groups.iter().flat_map(|group| &group.names);
    let targets = names.map(|&name| Target { name, indices: Vec::new() }).collect();
    node.body.push(Item::Equation(Equation { targets, value, span }));
    node.locals.extend(groups);
}
