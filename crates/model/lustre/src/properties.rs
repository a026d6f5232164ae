//! What a prover is asked to show of a model: its properties, and the clauses of its contracts.
//!
//! The model that runs has none of them, so none can change a stream, a plan or a stored state. They are in
//! a second reading of the same text, in which each node has them as more assertions, after all else.

use crate::syntax::files::Saved;
use crate::{Diagnostic, Model, Sources, Span};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::path::Path;

/// Whether a reading takes in properties and contracts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extent {
    Running,
    WithProperties,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Property {
    pub kind: PropertyKind,
    /// The name that it was given, or else the start of its text.
    pub name: String,
    /// Whether it was given that name.
    pub is_named: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PropertyKind {
    /// `--%PROPERTY` or `check`.
    Invariant,
    Assumption,
    /// `guarantee`, or a mode's `ensure`.
    Guarantee,
    /// A whole contract, which is listed only if it cannot be evaluated.
    Contract,
}

#[derive(Clone, Debug, Default)]
pub struct Properties {
    /// By [`crate::Assert::span`]. An `assert` has no entry.
    pub written: BTreeMap<Span, Property>,
    /// The properties and assertions that cannot be evaluated, and why not.
    pub skipped: BTreeMap<Span, String>,
    /// The calls under a lazy operator. Such a call has values also at ticks where a prover gives it none.
    pub lazy_calls: FxHashSet<Span>,
    /// Whether the text has some that this reading has left out.
    pub(crate) are_left_out: bool,
}

impl Properties {
    pub(crate) fn skip(&mut self, span: Span, cause: &Diagnostic, sources: &Sources) {
        let place = cause.labels.first().map(|label| sources.locate(label.0));
        let reason = match place.filter(|&place| place != sources.locate(span)) {
            Some((file, line)) => format!("{} ({file}:{line})", cause.message),
            None => cause.message.clone(),
        };
        self.skipped.insert(span, reason);
    }
}

impl Model {
    /// The same model with its properties and contracts among its assertions. It has the same inputs and
    /// streams, and perhaps more memories, so it is for judging a run and never for planning one.
    pub fn with_properties(&self) -> Model {
        if !self.properties.are_left_out {
            return self.clone();
        }
        let reason = match self.read_again(Extent::WithProperties) {
            Ok(model) if self.difference(&model).is_none() => return model,
            Ok(_) => "the properties would change how the model is read".into(),
            Err(error) => error.to_string().lines().next().unwrap_or_default().into(),
        };
        let mut model = self.clone();
        let all = Property { kind: PropertyKind::Invariant, name: "*".into(), is_named: false };
        model.properties.written.insert(Span::default(), all);
        model.properties.skipped.insert(Span::default(), reason);
        model
    }

    /// The model that [`Model::with_properties`] was called on.
    pub fn without_properties(&self) -> Model {
        self.read_again(Extent::Running).expect("the same text was read in this way before")
    }

    fn read_again(&self, extent: Extent) -> Result<Model, crate::Error> {
        let files = self.sources.files.iter().map(|file| (file.name.clone(), file.text.clone()));
        let files = Vec::from_iter(files);
        let (path, main) = (Path::new(&files[0].0), Some(self.main().name.as_str()));
        self.dialect.load_from(path, &mut Saved::new(&files), main, extent)
    }

    /// Whether Kind 2 is known to have verified it.
    pub fn is_for_kind2(&self) -> bool {
        self.is_for_kind2
    }

    /// What to call the assertion or property at `span`: "assert", or such as "guarantee `safe`".
    pub fn describe_assertion(&self, span: Span) -> String {
        let Some(Property { kind, name, .. }) = self.properties.written.get(&span) else {
            return "assert".into();
        };
        match kind {
            PropertyKind::Invariant => format!("property `{name}`"),
            PropertyKind::Assumption => format!("assumption `{name}`"),
            PropertyKind::Guarantee => format!("guarantee `{name}`"),
            PropertyKind::Contract => format!("contract `{name}`"),
        }
    }
}
