//! Messages about a model, shown with the lines that they concern.

use crate::{Sources, Span};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diagnostic {
    pub is_error: bool,
    pub message: String,
    /// Places to show, each with a remark that may be empty. The first is the main one.
    pub labels: Vec<(Span, String)>,
    pub help: Option<String>,
}

impl Diagnostic {
    pub fn error(message: impl Into<String>) -> Self {
        Diagnostic { is_error: true, message: message.into(), labels: Vec::new(), help: None }
    }

    pub fn label(mut self, span: Span, remark: impl Into<String>) -> Self {
        self.labels.push((span, remark.into()));
        self
    }

    pub fn help(mut self, help: impl Into<String>) -> Self {
        self.help = Some(help.into());
        self
    }

    /// The text to show, starting with `error:` or `warning:`.
    pub fn render(&self, sources: &Sources) -> String {
        let mut text =
            format!("{}: {}", if self.is_error { "error" } else { "warning" }, self.message);
        for (span, remark) in &self.labels {
            let (file, line) = sources.locate(*span);
            text += &format!("\n --> {file}:{line} {remark}");
        }
        text
    }
}

/// Why a model was refused: one or more rendered diagnostics.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(pub String);
