//! Exit codes: 0 on success, 1 for a wrong value or a failed run, 2 for bad input or usage.
//!
//! A command returns `anyhow::Result<()>`. An error exits 1, unless it was marked with
//! [`BadInput::bad_input`] or made by [`refuse!`].

use std::io;
use std::time::Duration;
use std::{fmt, process::ExitCode};

/// An error that the user's input or usage caused.
#[derive(Debug)]
pub struct Refusal(pub anyhow::Error);

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:#}", self.0)
    }
}

impl std::error::Error for Refusal {}

pub trait BadInput<T> {
    /// Blames the error on the user's input, so that it exits 2.
    fn bad_input(self) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> BadInput<T> for Result<T, E> {
    fn bad_input(self) -> anyhow::Result<T> {
        self.map_err(|error| Refusal(error.into()).into())
    }
}

/// Sorts a client's error by its cause.
pub fn blame(error: client::Error) -> anyhow::Error {
    match error {
        client::Error::Io(error) => error.into(),
        error if error.is_bad_input() => Refusal(error.into()).into(),
        error => error.into(),
    }
}

/// Like `anyhow::bail!`, for bad input.
macro_rules! refuse {
    ($($message:tt)*) => {
        return Err($crate::exit::Refusal(anyhow::anyhow!($($message)*)).into())
    };
}
pub(crate) use refuse;

/// Reports a command's outcome. A reader that closed our stdout, such as `head`, is no failure.
/// The message waits for stderr no longer than `patience`.
pub fn code(outcome: anyhow::Result<()>, patience: Duration) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
    if kind == Some(io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    node::stderr::say(format!("error: {error:#}"), patience);
    let refused =
        error.is::<Refusal>() || error.downcast_ref().is_some_and(deploy::Error::is_bad_input);
    ExitCode::from(if refused { 2 } else { 1 })
}
