//! Declarations to a typed model, in one pass that starts at the main node.
//!
//! A declaration is checked when it is first used, so order in the file does not matter and what
//! the main node never reaches is not looked at. Constants are folded on the way, because array
//! lengths, and with them types, depend on their values.

mod blocks;
mod body;
mod branches;
mod calls;
mod composites;
mod datatypes;
mod disputes;
mod equations;
mod expressions;
mod generics;
mod names;
mod nature;
mod needs;
mod nodes;
mod omitted;
mod operators;
mod outlying;
mod properties;
mod refinements;
mod types;

use crate::diagnostic::{Failure, Result};
use crate::exact::Leaf;
use crate::propagate::{Notes, propagate};
use crate::syntax::tree::{self, Id, Name, Program};
use crate::{Diagnostic, Dialect, Node, Properties, Reading, Rules, Sources, Span, Table, limits};
use body::Body;
use names::{Globals, Scope};
use nature::Outline;
use nodes::{Checked, Variant};
use rustc_hash::{FxHashMap, FxHashSet};
use std::rc::Rc;

/// The nodes with the main one last, their properties, and the warnings.
type Parts = (Vec<Node>, Properties, Vec<Diagnostic>);

pub fn check<'a>(
    program: &'a Program<'a>,
    sources: &'a Sources,
    main: Option<&str>,
    dialect: Dialect,
) -> Result<Parts, Vec<Diagnostic>> {
    let Dialect { reading, rules } = dialect;
    let mut checker = Checker {
        program,
        sources,
        reading,
        rules,
        outlines: FxHashMap::default(),
        notes: Vec::new(),
        tables: FxHashMap::default(),
        globals: Globals::new(program),
        scope: Scope::default(),
        body: Body::new(rules, limits::INLINED_SIZE + limits::allowance(sources)),
        variants: FxHashMap::default(),
        omitted: FxHashSet::default(),
        callers: Vec::new(),
        nodes: Vec::new(),
        properties: Properties {
            are_left_out: program.has_unread_properties,
            ..Properties::default()
        },
        errors: Vec::new(),
        warnings: Vec::new(),
        nesting: 0,
        work: 0,
    };
    if let Err(failure) =
        main_name(program, sources, main, dialect).and_then(|name| checker.main(name))
    {
        // What is unsupported may only follow from an earlier mistake.
        if checker.errors.is_empty() || !matches!(failure, Failure::Unsupported(_)) {
            checker.errors.push(failure.into_diagnostic());
        }
    }
    if !checker.errors.is_empty() {
        return Err(checker.errors);
    }
    checker.warn_of_unread_declarations();
    let strays = checker.claims(&program.stray_claims, &mut Default::default());
    let nodes = strays.and_then(|()| propagate(checker.nodes, &checker.notes, rules));
    Ok((nodes.map_err(|it| vec![it.into_diagnostic()])?, checker.properties, checker.warnings))
}

fn main_name<'a>(
    program: &Program<'a>,
    sources: &Sources,
    chosen: Option<&str>,
    dialect: Dialect,
) -> Result<Name<'a>> {
    let file = &sources.files[0].name;
    let mut names = program.nodes.iter().map(|node| node.name);
    let found = match (chosen, &program.marked[..]) {
        (Some(chosen), _) => names.clone().find(|name| name.text == chosen).ok_or_else(|| {
            let some: Vec<_> = names.clone().rev().take(8).map(|name| name.text).collect();
            let more = if names.len() > some.len() { ", ..." } else { "" };
            Diagnostic::error(format!("{file} has no node `{chosen}`"))
                .help(format!("its nodes are: {}{more}", some.join(", ")))
                .suggest(chosen, names.map(|name| name.text))
        }),
        (None, [only])
            if program.is_marked_for_kind2
                && dialect.reading == Reading::Agreed
                && dialect.rules > Rules::V04
                && program.last.is_some_and(|last| last.text != only.text) =>
        {
            Err(Diagnostic::at(
                only.span,
                "this node's mark is a comment to JKind, which takes the last node",
            )
            .help("write `--%MAIN;`, give --main, or name the prover with --verified-with"))
        }
        (None, [only]) => Ok(*only),
        (None, []) => program
            .last
            .or(names.next_back())
            .ok_or_else(|| Diagnostic::error(format!("{file} has no node"))),
        (None, several) => {
            let error = Diagnostic::error("more than one node is marked as the main one")
                .help("choose one with --main");
            Err(several
                .iter()
                .take(limits::ERRORS)
                .fold(error, |error, name| error.label(name.span, "")))
        }
    };
    Ok(found?)
}

struct Checker<'a> {
    program: &'a Program<'a>,
    sources: &'a Sources,
    reading: Reading,
    rules: Rules,
    globals: Globals<'a>,
    outlines: FxHashMap<Id, Outline>,
    /// The names of the node that is being checked.
    scope: Scope<'a>,
    /// Its expressions so far.
    body: Body,
    variants: FxHashMap<Variant<'a>, Result<Checked>>,
    /// The nodes of which some call is not made.
    omitted: FxHashSet<&'a str>,
    /// The nodes that are being checked, the main one first.
    callers: Vec<Name<'a>>,
    nodes: Vec<Node>,
    /// For each of `nodes`.
    notes: Vec<Notes>,
    /// By the address of a constant's leaves, which are kept so that it stays theirs.
    tables: FxHashMap<*const Leaf, (Rc<[Leaf]>, Table)>,
    properties: Properties,
    errors: Vec<Diagnostic>,
    warnings: Vec<Diagnostic>,
    nesting: u32,
    /// Leaves handled so far. It bounds the time that folding and unrolling can take.
    work: u64,
}

impl<'a> Checker<'a> {
    fn tree(&self, id: Id) -> &'a tree::Expr<'a> {
        &self.program.exprs[id as usize]
    }

    /// Runs one more level of any recursion that a model can drive.
    fn deeper<V>(&mut self, span: Span, level: impl FnOnce(&mut Self) -> Result<V>) -> Result<V> {
        if self.nesting == limits::NESTING {
            return Err(Failure::too_large(
                span,
                "expressions or definitions are nested too deeply",
                limits::NESTING,
            ));
        }
        self.nesting += 1;
        let result = limits::with_stack(|| level(self));
        self.nesting -= 1;
        result
    }

    /// Counts work on `leaves` leaves, and stops once the model is known to be too large.
    fn spend(&mut self, leaves: u64, span: Span) -> Result<()> {
        self.work += leaves;
        self.afford(0, span)
    }

    fn used(&self) -> u64 {
        self.work.max(self.body.size)
    }

    /// Fails unless there is room for this many more leaves.
    fn afford(&self, leaves: u64, span: Span) -> Result<()> {
        if self.used() + leaves > self.body.limit {
            let what = "the model has too many values once calls are inlined and arrays unrolled";
            return Err(Failure::too_large(span, what, self.body.limit));
        }
        Ok(())
    }

    /// Runs `inner` with no local names and a body of its own.
    fn apart<V>(&mut self, inner: impl FnOnce(&mut Self) -> V) -> V {
        let empty = Body::new(self.rules, self.body.limit);
        let body = std::mem::replace(&mut self.body, empty);
        let outer = (std::mem::take(&mut self.scope), body);
        let result = inner(self);
        (self.scope, self.body) = outer;
        result
    }

    /// Notes a mistake so that checking can go on, unless there have been too many.
    fn report(&mut self, error: Diagnostic) -> Result<()> {
        if self.errors.len() == limits::ERRORS {
            let stop = Diagnostic::error(format!("stopped after {} errors", limits::ERRORS));
            return Err(Failure::TooLarge(Box::new(stop)));
        }
        if !self.errors.contains(&error) {
            self.errors.push(error);
        }
        Ok(())
    }

    fn warn(&mut self, warning: Diagnostic) {
        if self.warnings.len() < limits::ERRORS && !self.warnings.contains(&warning) {
            self.warnings.push(warning);
        }
    }

    fn warn_of_unread_declarations(&mut self) {
        let program = self.program;
        let types = program.types.iter().map(|ty| (ty.name, ty.definition.as_ref().err()));
        let constants = program
            .constants
            .iter()
            .map(|constant| (constant.name, constant.definition.as_ref().err()));
        let nodes = program.nodes.iter().map(|node| (node.name, node.definition.as_ref().err()));
        for (name, failure) in types.chain(constants).chain(nodes) {
            if let Some(Failure::Invalid(error)) = failure {
                self.warn(
                    error
                        .clone()
                        .into_warning(format!("the main node does not use `{}`", name.text)),
                );
            }
        }
    }
}
