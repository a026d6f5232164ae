//! Lustre text to a checked, typed model.
//!
//! ```text
//! files --syntax--> declarations --check--> Model
//! ```
//!
//! Both passes keep a failure with the declaration or equation that it is in, and it refuses the
//! model only if the main node turns out to need that part.

pub mod area;
mod arithmetic;
mod check;
mod diagnostic;
mod difference;
mod exact;
pub mod limits;
mod members;
mod model;
mod ops;
mod paths;
mod propagate;
mod properties;
mod reading;
mod source;
mod syntax;
mod types;

pub use diagnostic::{Diagnostic, Error};
pub use model::{Assert, Equation, Expr, ExprId, Form, Model, Node, NodeId, Table, Var, VarId};
pub use ops::{Binary, Cause, Num, Unary, Word};
pub use paths::equation_of;
pub use properties::{Properties, Property, PropertyKind};
pub use reading::{Dialect, Prover, Reading, Rules};
pub use source::{File, Sources, Span};
pub use types::{Layout, Type};

use properties::Extent;
use std::path::Path;
use syntax::files::{Disk, Origin, Saved};

/// Reads the model at `path`. The main node is `main`, else the one marked `--%MAIN`, else the last.
pub fn load(path: &Path, main: Option<&str>) -> Result<Model, Error> {
    Reading::Agreed.load(path, main)
}

/// Like [`load`], for a file named `name` that holds `text` and includes no other.
pub fn load_text(name: &str, text: &str, main: Option<&str>) -> Result<Model, Error> {
    load_files(&[(name.to_owned(), text.to_owned())], main)
}

/// Reads a model again from the name and text of each of its [`Sources::files`], in that order.
pub fn load_files(files: &[(String, String)], main: Option<&str>) -> Result<Model, Error> {
    Reading::Agreed.load_files(files, main)
}

impl Reading {
    /// Like [`load`], which refuses what the provers read differently.
    pub fn load(self, path: &Path, main: Option<&str>) -> Result<Model, Error> {
        Dialect::from(self).load(path, main)
    }

    /// Like [`load_files`].
    pub fn load_files(
        self,
        files: &[(String, String)],
        main: Option<&str>,
    ) -> Result<Model, Error> {
        Dialect::from(self).load_files(files, main)
    }
}

impl Dialect {
    /// Like [`load`].
    pub fn load(self, path: &Path, main: Option<&str>) -> Result<Model, Error> {
        self.load_from(path, &mut Disk::default(), main, Extent::Running)
    }

    /// Like [`load_files`].
    pub fn load_files(
        self,
        files: &[(String, String)],
        main: Option<&str>,
    ) -> Result<Model, Error> {
        let path = Path::new(files.first().map_or("", |(name, _)| name));
        self.load_from(path, &mut Saved::new(files), main, Extent::Running)
    }

    fn load_from(
        self,
        path: &Path,
        origin: &mut dyn Origin,
        main: Option<&str>,
        extent: Extent,
    ) -> Result<Model, Error> {
        let mut sources = Sources::default();
        let checked = syntax::files::read(path, origin, &mut sources, self)
            .and_then(|tokens| syntax::parse(tokens, &sources, self, extent))
            .map_err(|failure| vec![failure.into_diagnostic()])
            .and_then(|program| {
                let reading = if program.is_for_v4 { Reading::KIND2_V4 } else { self.reading };
                let parts = check::check(&program, &sources, main, Dialect { reading, ..self })?;
                Ok((parts, reading.is_kind2()))
            });
        match checked {
            Ok(((nodes, properties, warnings), is_for_kind2)) => area::cut(Model {
                nodes,
                sources,
                warnings,
                properties,
                dialect: self,
                is_for_kind2,
            }),
            Err(errors) => Err(Error::new(&errors, &sources)),
        }
    }
}
