//! Converts the history that releases up to 0.3.0 stored into [`volumes`]: their recorders' stores of formats 2 to 4,
//! and the pages of their earlier plans. It changes none of their files.
//!
//! The types here give those releases' bytes, for good. `deploy` finds the files, and has them converted once.
#![allow(clippy::type_complexity, reason = "tuples stand for types of which little is used")]

mod blocks;
pub mod chapters;
pub mod pages;
pub mod store;
pub mod zone;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is damaged: {cause}", path.display())]
    Damaged { path: std::path::PathBuf, cause: String },
    #[error(transparent)]
    Volume(#[from] volumes::Error),
    #[error(transparent)]
    Recorder(#[from] recorder::Error),
}
