//! What a node's checks on itself can find.

use serde::{Deserialize, Serialize};

/// A sign that a machine computes wrongly. Its number is the exit code of the node that has found it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    #[error("its two channels differ")]
    ChannelsDiffer = 70,
    #[error("its timer disagrees with the clock")]
    Timer,
    #[error("its program is damaged in memory")]
    Program,
    #[error("its machine code is damaged in memory")]
    Code,
    #[error("a cell of its port is damaged")]
    Cell,
    #[error("its tables are damaged in memory")]
    Tables,
    #[error("it was about to offer a value that its source does not have")]
    Offer,
    #[error("its copy of the log differs from its controllers' digests or its peers' values")]
    Log,
}

impl Fault {
    pub fn exit_code(self) -> i32 {
        self as i32
    }

    pub fn of_exit_code(code: i32) -> Option<Self> {
        use Fault::*;
        let all = [ChannelsDiffer, Timer, Program, Code, Cell, Tables, Offer, Log];
        all.into_iter().find(|it| it.exit_code() == code)
    }

    #[inline]
    pub fn unless(self, is_sound: bool) -> Result<(), Self> {
        if is_sound { Ok(()) } else { Err(self) }
    }
}
