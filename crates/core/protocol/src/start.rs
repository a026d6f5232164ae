//! Where a controller begins when its plan takes over from an earlier one, with an empty log.

use crate::entry::StopCause;
use crate::field::Ledger;
use alloc::vec::Vec;
use machine::Value;
use machine::program::Program;
use serde::{Deserialize, Serialize};

/// The default is tick 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// Each buffer's first row. Buffers that are linked, on any controllers, have the same.
    pub firsts: Vec<u64>,
    /// For each sensor, in the order of the buffers.
    pub sensors: Vec<Committed>,
    /// For each of the program's streams.
    pub streams: Vec<Committed>,
    /// What the program's [carried](Value::carried) values are, in order.
    pub carried: Vec<Value>,
}

impl Start {
    /// Puts its values into the program that it was made for, and returns the rest.
    pub fn filling(&self, program: &mut Program) -> Self {
        let mut values = self.carried.iter();
        for (_, value) in program.initial_values().filter(|it| it.1.memory().is_some()) {
            *value = *values.next().expect("the start is this program's");
        }
        Self { carried: Vec::new(), ..self.clone() }
    }
}

/// What the earlier plan committed of one column. The log goes on from its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Committed {
    /// From its buffer's first row on.
    pub values: Vec<u64>,
    /// An input's last value, which holds until the next `set`.
    pub held: Option<u64>,
    pub stopped: Option<StopCause>,
    /// Of a field input with a safe value, after the last of its `values`.
    pub ledger: Option<Ledger>,
    /// Of any other input: the tick of the last command to its controller, if it has yet to pass that.
    pub commanded: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Stored(Vec<u64>, Option<u64>, End);

/// The first two have the bytes of an `Option<StopCause>`, which is what files with no ledgers have.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum End {
    Plain,
    Stopped(StopCause),
    Counted(Ledger),
    Commanded(u64),
}

impl From<Committed> for Stored {
    fn from(Committed { values, held, stopped, ledger, commanded }: Committed) -> Self {
        let of_input = ledger.map(End::Counted).or(commanded.map(End::Commanded));
        Self(values, held, stopped.map(End::Stopped).or(of_input).unwrap_or(End::Plain))
    }
}

impl From<Stored> for Committed {
    fn from(Stored(values, held, end): Stored) -> Self {
        let stopped = if let End::Stopped(cause) = end { Some(cause) } else { None };
        let ledger = if let End::Counted(ledger) = end { Some(ledger) } else { None };
        let commanded = if let End::Commanded(tick) = end { Some(tick) } else { None };
        Self { values, held, stopped, ledger, commanded }
    }
}

/// A number that rises with each value that any of some columns gains, and with each stop. It shows
/// that a plan ends where the next one begins. Each column gives its end, and whether it has stopped.
pub fn tally(columns: impl Iterator<Item = (u64, bool)>) -> u64 {
    /// Beyond any tick of 600 years, and small enough for 16 million columns.
    const STOPPED: u64 = 1 << 40;
    columns.map(|(end, has_stopped)| if has_stopped { STOPPED } else { end }).sum()
}
