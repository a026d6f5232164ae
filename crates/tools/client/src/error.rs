//! Why a client's call failed.

use std::io;
use trace::{Hint, ValueError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the model has no {what} `{name}`{hint}")]
    Unknown { what: &'static str, name: String, hint: Hint },
    #[error("{input}: {cause}")]
    Value { input: String, cause: ValueError },
    #[error(
        "this run takes its inputs from {0}; `set` needs a run without --inputs or --random-inputs"
    )]
    NotManual(&'static str),
    #[error("`{0}` is a field input, which only its driver sets")]
    Field(String),
    #[error("`{0}` takes its value from a link")]
    Linked(String),
    #[error("`{flag}` is the `valid` flag of `{input}`, which only the runtime sets")]
    Flag { flag: String, input: String },
    #[error(
        "`{0}` stays at its safe value, since it may be a sensor that --field has left out; if it follows `set`, run `lockstep change` with --no-field {0}"
    )]
    Sourceless(String),
    #[error("{name} has been pruned below tick {first}, so tick {wanted} is gone")]
    Pruned { name: String, wanted: u64, first: u64 },
    #[error(
        "the ticks of {name} below {first} are gone, and that time may be one of theirs; give a tick or a later time"
    )]
    TimeGone { name: String, first: u64 },
    #[error("{name} had another type at tick {tick}")]
    Retyped { name: String, tick: u64 },
    #[error("history has been dropped below tick {floor}, so tick {wanted} is gone")]
    Dropped { wanted: u64, floor: u64 },
    #[error(
        "the checkpoint at tick {0}, below which history has been dropped, is of another history than the disks now have"
    )]
    ForeignBase(u64),
    #[error("saved ticks have been lost: {name} had {from}, and its zone's disks now have {to}")]
    Lost { name: String, from: u64, to: u64 },
    #[error(
        "saved ticks have been lost: {name} now has other values between ticks {from} and {to}"
    )]
    Rewritten { name: String, from: u64, to: u64 },
    #[error(
        "saved ticks have been lost: {name} has another history up to tick {tick} than this client saw, so it was made anew"
    )]
    Remade { name: String, tick: u64 },
    #[error("the recorders of zone {zone} cannot answer: {cause}")]
    Unavailable { zone: u32, cause: String },
    #[error("the hosts have stopped before all that they saved was read: {0}")]
    LeftBehind(volumes::Error),
    #[error("cannot read the disks of zone {zone}: {cause}")]
    Disks { zone: u32, cause: recorder::Error },
    #[error("{input} was not set: {cause}")]
    NotSet { input: String, cause: String },
    /// By a host, with status 403.
    #[error("{0}")]
    Denied(String),
    #[error(
        "{input} already holds {value}, so a pulse would not show; set it to another value first"
    )]
    AlreadyHolds { input: String, value: String },
    #[error(
        "{input} was sent but not confirmed, so it is in doubt: it may have been latched already, and cannot be from now on; {}",
        if *.is_followed { "`events` will have its outcome" } else { "`export --inputs` shows whether it was" }
    )]
    InDoubt { input: String, is_followed: bool },
    #[error("the run's model cannot be read:\n{0}")]
    Model(#[from] lustre::Error),
    #[error("the state with which the model began at tick {tick} cannot be read: {cause}")]
    FirstState { tick: u64, cause: reference::UnreadableCheckpoint },
    #[error("the state at tick {0} needs inputs that are not saved")]
    UnknownState(u64),
    #[error(
        "the client has read too slowly, and has fallen behind; it can resume from its last id"
    )]
    Slow,
    /// It does not fit the request.
    #[error("{0}")]
    Cursor(String),
    #[error("the id is another run's")]
    OtherRun,
    #[error("saved ticks have been lost: the signals have another history than this client saw")]
    OtherHistory,
    /// That of a watch which a subscription depends on.
    #[error("{0}")]
    Relayed(String),
    #[error(transparent)]
    Volume(#[from] volumes::Error),
    #[error(transparent)]
    Cluster(#[from] deploy::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Whether the caller asked for something that does not exist.
    pub fn is_bad_input(&self) -> bool {
        matches!(
            self,
            Self::Unknown { .. }
                | Self::Value { .. }
                | Self::Cursor(_)
                | Self::NotManual(_)
                | Self::Field(_)
                | Self::Linked(_)
                | Self::Flag { .. }
                | Self::Sourceless(_)
                | Self::AlreadyHolds { .. }
                | Self::Pruned { .. }
                | Self::TimeGone { .. }
                | Self::Dropped { .. }
        )
    }
}
