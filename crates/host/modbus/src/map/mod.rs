//! The map: which bit or register of which device each signal is. It is part of the plan.

mod file;

pub use file::{number, server};

use crate::cycle::Timing;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;
use trace::Kind;

/// A line of the map, and what is wrong.
pub type Fault = (u64, String);

/// The most that the specification lets one request read.
const MAX_BITS: usize = 2_000;
const MAX_REGISTERS: usize = 125;
/// The least time from one cycle's start to the next, unless the map gives another.
const SCAN_MS: usize = 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// The file from which it was read, which refusals name.
    pub(crate) file: String,
    pub(crate) devices: Vec<Mapped>,
}

/// All that the map says of one `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mapped {
    pub server: String,
    /// The first that names it.
    pub line: u64,
    pub limits: Limits,
    /// In the order of their places.
    pub rows: Vec<Row>,
}

/// Each is None if no row gives it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Whether it has only functions 5 and 6 for writing.
    pub has_single_writes: Option<bool>,
    pub registers: Option<usize>,
    pub bits: Option<usize>,
    pub requests: Option<usize>,
    pub connect_wait_ms: Option<usize>,
    pub answer_ms: Option<usize>,
    pub timeout_ms: Option<usize>,
    pub watchdog_ms: Option<usize>,
    /// Whether it may pass a late answer off as that to another request.
    pub has_late_answers: Option<bool>,
    /// Whether no router, tunnel or proxy lies between it and any of its gateways.
    pub is_direct: Option<bool>,
    /// After how long with no request it drops a connection.
    pub idle_ms: Option<usize>,
    pub scan_ms: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Table {
    Coil,
    Discrete,
    Holding,
    Input,
}

/// One bit or register of a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub unit: u8,
    pub table: Table,
    pub address: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub line: u64,
    pub signal: String,
    pub place: Place,
    pub spelling: Spelling,
    /// Whether `fallback` says that the output holds its last value, if it says anything.
    pub holds: Option<bool>,
    /// These two are what the model makes of the signal, once the map has been [bound](Map::bind) to one.
    pub kind: Kind,
    pub duty: Duty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    Input,
    /// An output that falls to this safe value.
    Lamp(u64),
    /// An output that keeps its last value.
    Hold,
    /// No signal: an address among lamps, which is always written this value.
    Spare(u64),
}

/// The cells that say how a value is coded. Their meaning depends on the signal's type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spelling {
    pub format: String,
    pub order: String,
    pub on: String,
    pub codes: String,
}

impl Map {
    pub fn is_empty(&self) -> bool {
        self.devices.is_empty()
    }

    /// For a host's catalogue: each device with a signal that `is_here`, as text that changes only with its meaning.
    pub fn for_gateways(&self, is_here: impl Fn(&str) -> bool) -> Vec<String> {
        let own = self.devices.iter().filter(|it| it.rows.iter().any(|row| is_here(&row.signal)));
        let text = |device: &Mapped| {
            let rows = device.rows.iter().map(|row| Row { line: 0, ..row.clone() }).collect();
            let device = Mapped { server: device.server.clone(), line: 0, rows, ..*device };
            serde_json::to_string(&device).expect("it has only names and numbers")
        };
        own.map(text).collect()
    }

    /// What it says of each address and each device, as text to show and to compare.
    pub fn settings(&self) -> BTreeMap<String, String> {
        let mut all = BTreeMap::new();
        for Mapped { server, limits, rows, .. } in &self.devices {
            all.insert(server.clone(), limits.to_string());
            for Row { signal, place, spelling, holds, .. } in rows {
                let Spelling { format, order, on, codes } = spelling;
                let fallback = if *holds == Some(true) { "hold" } else { "" };
                let cells = [("type", &**format), ("order", order), ("on", on), ("codes", codes)];
                let cells = cells.into_iter().chain([("fallback", fallback)]);
                let given = cells.filter(|it| !it.1.is_empty()).map(|(a, b)| format!(", {a} {b}"));
                all.insert(format!("{server} {place}"), signal.clone() + &String::from_iter(given));
            }
        }
        all
    }

    pub(crate) fn refuse(&self, (line, cause): Fault) -> crate::Error {
        crate::Error::Map(format!("{}:{line}: {cause}", self.file))
    }
}

impl Mapped {
    /// For so many requests in a cycle.
    pub fn timing(&self, [writes, reads]: [usize; 2]) -> Timing {
        let ms = |count: Option<usize>| Duration::from_millis(count.unwrap_or(0) as u64);
        let (limits, is_idle) = (&self.limits, self.limits.idle_ms.is_some());
        Timing {
            answer: ms(limits.answer_ms),
            timeout: ms(limits.timeout_ms),
            watchdog: ms(limits.watchdog_ms),
            idle: is_idle.then(|| ms(limits.idle_ms)),
            connect_wait: ms(limits.connect_wait_ms),
            max_requests: limits.requests.map(|it| it as u32),
            period: ms(limits.scan_ms.or(Some(SCAN_MS))),
            units: self.units().count() as u32,
            writes: writes as u32,
            reads: reads as u32,
        }
    }

    /// The rows of each.
    pub fn units(&self) -> impl Iterator<Item = &[Row]> {
        self.rows.chunk_by(|a, b| a.place.unit == b.place.unit)
    }
}

impl Limits {
    pub fn most_read(self, table: Table) -> usize {
        match table.has_bits() {
            true => self.bits.unwrap_or(MAX_BITS),
            false => self.registers.unwrap_or(MAX_REGISTERS),
        }
    }

    /// A write has a longer header than the answer to a read.
    pub fn most_written(self, table: Table) -> usize {
        self.most_read(table).min(match self.has_single_writes {
            Some(true) => 1,
            _ if table.has_bits() => 1_968,
            _ => 123,
        })
    }
}

impl Duty {
    /// The value that it is written when it has no other.
    pub fn safe(self) -> Option<u64> {
        if let Self::Lamp(bits) | Self::Spare(bits) = self { Some(bits) } else { None }
    }

    pub fn has_stream(self) -> bool {
        matches!(self, Self::Lamp(_) | Self::Hold)
    }
}

impl Table {
    const ALL: [(Self, &str); 4] = [
        (Self::Coil, "coil"),
        (Self::Discrete, "discrete"),
        (Self::Holding, "holding"),
        (Self::Input, "input"),
    ];

    pub fn has_bits(self) -> bool {
        matches!(self, Self::Coil | Self::Discrete)
    }

    pub fn is_writable(self) -> bool {
        matches!(self, Self::Coil | Self::Holding)
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(Self::ALL[*self as usize].1)
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} {} of unit {}", self.table, self.address, self.unit)
    }
}
