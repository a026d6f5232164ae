//! Lustre text to a checked, typed model.

mod diagnostic;
mod model;
mod ops;
mod source;
mod types;

pub use diagnostic::{Diagnostic, Error};
pub use model::{Assert, Equation, Expr, ExprId, Form, Model, Node, NodeId, Var, VarId};
pub use ops::{Binary, Cause, Num, Unary, Word};
pub use source::{File, Sources, Span};
pub use types::Type;

use std::path::Path;

/// Reads the model at `path`. The main node is `main`, else the one marked `--%MAIN`, else the last.
pub fn load(path: &Path, _main: Option<&str>) -> Result<Model, Error> {
    Err(Error(format!("error: cannot parse {} yet", path.display())))
}

/// Like [`load`], for a file named `name` that holds `text`.
pub fn load_text(name: &str, _text: &str, main: Option<&str>) -> Result<Model, Error> {
    load(Path::new(name), main)
}
