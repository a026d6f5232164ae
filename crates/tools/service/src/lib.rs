//! One plan taking over from another, with every saved tick.
//!
//! ```text
//! old logs --seal--> a chapter of the past
//!     `------replay--> the model's state --> the new plan's opening
//! ```
//!
//! Only committed inputs and outputs are read, so nothing here depends on the old plan or its
//! snapshots. A [`Change`] ends a running plan, at one tick if it can. A [`Resumption`] goes on from wherever the
//! logs have ended, for an upgrade or from a backup. The [`Checker`] keeps the replay of both short.

include!("../../../../gap/mark.rs"); // TRACE
mod backup;
mod change;
mod checker;
mod cutting;
mod draft;
mod ends;
mod last_commands;
mod rehearsal;
mod resume;
mod salvage;
mod sweep;
mod ties;

pub use backup::backup;
pub use change::{Change, Course, Crosschecker, HeadStart, Outlook};
pub use checker::{Checker, Seconder};
pub use ends::WrongValue;
pub use rehearsal::{Tried, rehearse};
pub use resume::Resumption;
pub use ties::{check_hosts_scans_of_0_4, check_level, tie_to_restore, tie_to_resume};

/// Hears what is being done, how far that is, and where it will end.
pub type Tell<'a> = &'a (dyn Fn(&str, u64, u64) + Sync);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}, so no plan can go on from this history")]
    Differs(WrongValue),
    #[error(
        "{stream} at tick {tick} is saved without the inputs that it needs, so no plan can go on from this history"
    )]
    Unfounded { stream: String, tick: u64 },
    #[error(
        "{name} stands still at tick {tick}, and `lockstep status` says what for. Until it moves, a change must keep the model and have no --carry"
    )]
    Stalled { name: String, tick: u64 },
    #[error(
        "the carried state breaks a property of the new model:{}\nGive that state other values in the migration file, or make the change at another time. A property that both models have also remembers the ticks before the change, unless you give it a new name",
        String::from_iter(.0.iter().take(20).map(|it| format!("\n  {it}")))
    )]
    BreaksProperties(Vec<reference::Verdict>),
    #[error(
        "the new model would have no value for {} within {} ticks of the change, and a stream ends for good at such a tick:{}\nMend the model, or give its state and its new inputs other values in the migration file. To let a stream end, add the row `stream {},ends` to that file, with `yes` under any column `confirmed`",
        trace::counted(.0.len(), "live stream"),
        reference::LOOK_AHEAD,
        String::from_iter(.0.iter().take(20).map(|it| format!("\n  {}: {}", it.0, it.1))),
        .0[0].0
    )]
    EndsStreams(Vec<(String, String)>),
    #[error("host {name} could not work out the change a second time: {cause}")]
    NoCrosscheck { name: String, cause: String },
    #[error(
        "this machine and host {name} have not worked out the same {what}, so one of the two computes wrongly. Try the change from another machine"
    )]
    Disagreement { what: &'static str, name: String },
    #[error("no second host has worked out the state at tick {tick}, so it is not stored: {cause}")]
    NotSeconded { tick: u64, cause: String },
    #[error(
        "a second host has worked out another state at tick {0}, so one of the two computes wrongly. Both begin again at the last checkpoint"
    )]
    Contested(u64),
    #[error(
        "this machine has worked out two different states for tick {0}, so it computes wrongly. Use another machine"
    )]
    Unsteady(u64),
    #[error("{0} had no reading when the change began, and has one now")]
    Woken(String),
    #[error(
        "the streams went past tick {0}, because a host was restarted or did not hear from `change`"
    )]
    Overrun(u64),
    #[error("the region of {0} would change at two ticks")]
    SplitRegion(String),
    #[error(
        "an earlier model has saved `{name}` up to tick {end}, and the new model would take that name up again at about tick {tick}. Give it another name, or wait {} s",
        (end - tick).div_ceil(trace::TICK_HZ as u64)
    )]
    NameInUse { name: String, end: u64, tick: u64 },
    #[error(
        "the region of `{name}` is at about tick {tick}, and would be joined to a part of the old model that was at tick {end} when it last had a stream. Drop that part by another change first, or wait {} s",
        (end - tick).div_ceil(trace::TICK_HZ as u64)
    )]
    StateAhead { name: String, end: u64, tick: u64 },
    #[error(
        "`{ahead}` is {} s ahead of `{behind}`, and would stand still for that long, since the two must now take their ticks together. Go on with the earlier placement, --field, --safe and links, and then `change` them",
        lead / trace::TICK_HZ as u64
    )]
    TiedApart { ahead: String, behind: String, lead: u64 },
    #[error(
        "an earlier release has let `{ahead}` run far ahead of other field inputs of its controller, and under this plan it could stand still for that long; stop all hosts, and make new bundles with this version's `lockstep bundle --from`, under which it goes on at once"
    )]
    LeftApart { ahead: String },
    #[error("the recorders of zone {0} have started again")]
    Reopened(usize),
    #[error(
        "by --ticks or its input file, the new plan would end at tick {limit}, and the old one comes to {tick}"
    )]
    TooShort { limit: u64, tick: u64 },
    #[error("the run was started again meanwhile, perhaps with other options")]
    Restarted,
    #[error("this change was not made, as another has taken its place")]
    Displaced,
    #[error(
        "the new plan gives host {name} {cause}. Free that port, or leave more room above the host's base port"
    )]
    NoPort { name: String, cause: String },
    #[error("the recorders could not end the plan at tick {tick}: {cause}")]
    NotEnded { tick: u64, cause: String },
    #[error(
        "{what} needs host {name}: {cause}. Start that host, or leave it out of the deployment file"
    )]
    Host { what: String, name: String, cause: String },
    #[error("{0}; nothing was changed, and the old plan goes on")]
    Abandoned(Box<Error>),
    #[error(
        "the recorders have yet to decide whether the new plan takes over at tick {tick} ({cause}); they will do that by themselves, and `status` shows which plan runs"
    )]
    Undecided { tick: u64, cause: String },
    #[error(
        "the change has been made at tick {tick}, but streams stand still there until these hosts take the new plan: {}. Mend what holds them up, or restart them",
        behind.join(", ")
    )]
    NotTakenUp { tick: u64, behind: Vec<String> },
    #[error(transparent)]
    Carry(#[from] carry::Refusal),
    #[error(transparent)]
    Client(#[from] client::Error),
    #[error(transparent)]
    Deploy(#[from] deploy::Error),
}

impl From<volumes::Error> for Error {
    fn from(error: volumes::Error) -> Self {
        Self::Deploy(error.into())
    }
}
