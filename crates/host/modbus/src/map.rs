//! The map file: which bit or register of which device each signal is. Whatever it leaves open, or
//! says in a way that has two readings, is refused.

use crate::Error;
use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::path::Path;
use trace::{Hint, Kind, excerpt};

const HEADER: [&str; 19] = [
    "signal",
    "device",
    "table",
    "address",
    "unit",
    "type",
    "order",
    "on",
    "codes",
    "fallback",
    "writes",
    "max_registers",
    "max_bits",
    "max_requests",
    "connect_wait_ms",
    "answer_ms",
    "timeout_ms",
    "watchdog_ms",
    "late_answers",
];
const REQUIRED: usize = 4;
/// Columns that are not read, besides those whose names begin with `#`.
const NOTES: [&str; 4] = ["note", "comment", "remark", "description"];
const PORT: u16 = 502;
/// The most that the specification lets one request read.
const MAX_BITS: i128 = 2_000;
const MAX_REGISTERS: i128 = 125;

/// All that the map says of one `host:port`.
#[derive(Clone, Debug, Default)]
pub struct Mapped {
    pub server: String,
    /// The first that names it.
    pub line: u64,
    pub limits: Limits,
    pub rows: Vec<Row>,
}

/// Each is None if no row gives it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    Coil,
    Discrete,
    Holding,
    Input,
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

    /// The digit with which a manual's five- and six-digit numbers for this table begin.
    fn prefix(self) -> char {
        match self {
            Self::Coil => '0',
            Self::Discrete => '1',
            Self::Input => '3',
            Self::Holding => '4',
        }
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(Self::ALL[*self as usize].1)
    }
}

/// One bit or register of a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub unit: u8,
    pub table: Table,
    pub address: u16,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub line: u64,
    pub signal: String,
    pub place: Place,
    has_unit: bool,
    pub spelling: Spelling,
    /// Whether `fallback` says that the output holds its last value, if it says anything.
    pub holds: Option<bool>,
}

/// The cells that say how a value is coded. Their meaning depends on the signal's type.
#[derive(Clone, Debug, Default)]
pub struct Spelling {
    pub format: String,
    pub order: String,
    pub on: String,
    pub codes: String,
}

pub fn fault(map: &Path, line: u64, cause: impl fmt::Display) -> Error {
    Error::Map(format!("{}:{line}: {cause}", map.display()))
}

/// Each device's rows are in the order of their places.
pub fn read(map: &Path) -> Result<Vec<Mapped>, Error> {
    let sheet = trace::open_sheet(map, HEADER, REQUIRED)?;
    if let Some((line, column)) = sheet.unread.iter().find(|(_, column)| !is_note(column)) {
        return Err(fault(map, *line, unknown_column(column)));
    }
    if let Some(row) = sheet.title.into_iter().find(|row| parse(row.clone()).is_ok()) {
        return Err(fault(map, row.line, trace::Problem::AboveHeader));
    }
    let mut devices = BTreeMap::<String, Mapped>::new();
    for row in sheet.rows {
        let line = row.line;
        let (server, limits, row) = parse(row).map_err(|cause| fault(map, line, cause))?;
        let device =
            devices.entry(server.clone()).or_insert(Mapped { server, line, ..Mapped::default() });
        device.limits.add(limits).map_err(|cause| fault(map, line, cause))?;
        device.rows.extend(row);
    }
    for device in devices.values_mut() {
        device.check_units().map_err(|(line, cause)| fault(map, line, cause))?;
        device.rows.sort_by_key(|row| row.place);
    }
    if let Some(idle) = devices.values().find(|device| device.rows.is_empty()) {
        let cause = format!("no signal is on {}, whose limits these are", idle.server);
        return Err(fault(map, idle.line, cause));
    } else if devices.is_empty() {
        return Err(Error::Map(format!("{} maps no signal", map.display())));
    }
    Ok(devices.into_values().collect())
}

fn is_note(column: &str) -> bool {
    let singular = column.strip_suffix(['s', 'S']).unwrap_or(column);
    column.starts_with('#') || NOTES.iter().any(|note| singular.eq_ignore_ascii_case(note))
}

fn unknown_column(column: &str) -> String {
    let lower = column.to_lowercase();
    let within = HEADER.into_iter().find(|&known| lower.split(['_', ' ']).any(|it| it == known));
    let hint = Hint(Hint::new(column, HEADER).0.or(within.map(String::from)));
    let column = match column {
        "" => "a column with no name".into(),
        name => format!("the column `{}`", excerpt(name)),
    };
    format!(
        "{column} would be ignored: head it `note`, or begin its name with `#`, if that is right{hint}"
    )
}

/// A row with only a device and its limits has no signal.
fn parse(row: trace::Row<19>) -> Result<(String, Limits, Option<Row>), String> {
    let [signal, device, table, address, unit, format, order, on, codes, fallback, limits @ ..] =
        row.cells;
    let (server, limits) = (server(&device)?, Limits::parse(limits)?);
    let cells = [&signal, &table, &address, &unit, &format, &order, &on, &codes, &fallback];
    if cells.iter().all(|cell| cell.is_empty()) && limits != Limits::default() {
        return Ok((server, limits, None));
    } else if signal.is_empty() {
        return Err("column `signal` is empty".into());
    }
    let named = Table::ALL.iter().find(|(_, name)| table.eq_ignore_ascii_case(name));
    let &(table, _) = named.ok_or_else(|| {
        format!("`{}` is no table: write coil, discrete, holding or input", excerpt(&table))
    })?;
    let (address, unit) = (parse_address(table, &address)?, optional("unit", &unit, 0..=255)?);
    let place = Place { unit: unit.unwrap_or(1) as u8, table, address };
    let spelling = Spelling { format, order, on, codes };
    let holds = match fallback.to_ascii_lowercase().as_str() {
        "" => None,
        "safe" => Some(false),
        "hold" => Some(true),
        _ => return Err("column `fallback`: write safe or hold".into()),
    };
    let row = Row { line: row.line, signal, place, has_unit: unit.is_some(), spelling, holds };
    Ok((server, limits, Some(row)))
}

/// In decimal, or in hexadecimal after `0x`.
pub fn number(column: &str, text: &str, range: RangeInclusive<i128>) -> Result<i128, String> {
    let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"));
    let hex = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
    let (min, max) = range.into_inner();
    let bits = Kind::Int { min, max }.parse(&hex.map_or(text.into(), |it| it.to_string()));
    let bits = bits.map_err(|cause| format!("column `{column}`: {cause}"))?;
    Ok(if min < 0 { (bits as i64).into() } else { bits.into() })
}

fn optional(
    column: &str,
    text: &str,
    range: RangeInclusive<i128>,
) -> Result<Option<usize>, String> {
    (!text.is_empty()).then(|| Ok(number(column, text, range)? as usize)).transpose()
}

/// Manuals call the first holding register 40001 or 400001, and some devices do have an address 40001.
fn parse_address(table: Table, text: &str) -> Result<u16, String> {
    let digits = text.split('.').next().unwrap_or(text);
    let counted = digits.strip_prefix(table.prefix()).filter(|rest| matches!(rest.len(), 4 | 5));
    if let Some(address) = counted.and_then(|rest| rest.parse::<u16>().ok()?.checked_sub(1)) {
        let literal =
            digits.parse::<u16>().map(|it| format!(", or {it:#06x} for that very address"));
        return Err(format!(
            "`{text}` may be a manual's number for {table} {address}: write {address} if it is{}",
            literal.unwrap_or_default()
        ));
    }
    Ok(number("address", text, 0..=u16::MAX.into())? as u16)
}

/// The system's resolver would read `010.0.0.5` as 8.0.0.5, and `10.5` as 10.0.0.5.
fn server(device: &str) -> Result<String, String> {
    if device.is_empty() {
        return Err("column `device` is empty".into());
    } else if let Ok(address) = device.parse::<IpAddr>() {
        return Ok(SocketAddr::new(address, PORT).to_string());
    } else if let Some(address) = device.parse::<SocketAddr>().ok().filter(|it| it.port() != 0) {
        return Ok(address.to_string());
    }
    let (host, port) = match device.split_once(':') {
        Some((host, port)) => (host, port.parse().unwrap_or(0)),
        None => (device, PORT),
    };
    let host = host.to_ascii_lowercase();
    let is_number =
        |label: &str| label.starts_with("0x") || label.bytes().all(|it| it.is_ascii_digit());
    let is_name = host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
    if !is_name || host.split('.').all(is_number) || port == 0 {
        let device = excerpt(device);
        return Err(format!("`{device}` is no device: write HOST or HOST:PORT, like 10.0.0.5:502"));
    }
    Ok(format!("{host}:{port}"))
}

/// What the two hosts of a pair know a device by, since each may have a port of its own there.
pub fn host_of(server: &str) -> Option<&str> {
    server.rsplit_once(':').map(|it| it.0)
}

/// Refuses two names of one device, whose rows could overlap unseen. Look-ups end at the first that
/// fails, since each may then take seconds.
pub fn check_names(map: &Path, devices: &[Mapped]) -> Result<(), Error> {
    let mut names = HashMap::new();
    let resolved = devices.iter().map_while(|it| Some((it, it.server.to_socket_addrs().ok()?)));
    for (device, address) in resolved.flat_map(|(it, all)| all.map(move |address| (it, address))) {
        if let Some(other) = names.insert(address, device).filter(|it| it.server != device.server) {
            let (one, two) = (&other.server, &device.server);
            let cause = format!("{one} and {two} are one device: give it one name");
            return Err(fault(map, device.line.max(other.line), cause));
        }
    }
    Ok(())
}

impl Limits {
    fn parse(cells: [String; 9]) -> Result<Self, String> {
        let [writes, registers, bits, requests, wait, answer, timeout, watchdog, late] = cells;
        Ok(Self {
            has_single_writes: match writes.to_ascii_lowercase().as_str() {
                "" => None,
                "single" => Some(true),
                "multiple" => Some(false),
                _ => return Err("column `writes`: write single or multiple".into()),
            },
            registers: optional("max_registers", &registers, 1..=MAX_REGISTERS)?,
            bits: optional("max_bits", &bits, 1..=MAX_BITS)?,
            requests: optional("max_requests", &requests, 1..=1_000_000)?,
            connect_wait_ms: optional("connect_wait_ms", &wait, 0..=10_000)?,
            answer_ms: optional("answer_ms", &answer, 1..=10_000)?,
            timeout_ms: optional("timeout_ms", &timeout, 1..=10_000)?,
            watchdog_ms: optional("watchdog_ms", &watchdog, 1..=60_000)?,
            has_late_answers: match late.to_ascii_lowercase().as_str() {
                "" => None,
                "possible" => Some(true),
                "never" => Some(false),
                _ => return Err("column `late_answers`: write possible or never".into()),
            },
        })
    }

    fn add(&mut self, row: Self) -> Result<(), String> {
        fn add<T: PartialEq>(
            column: &str,
            known: &mut Option<T>,
            new: Option<T>,
        ) -> Result<(), String> {
            if known.is_none() {
                *known = new;
            } else if new.is_some() && new != *known {
                return Err(format!("an earlier row gives this device another `{column}`"));
            }
            Ok(())
        }
        add("writes", &mut self.has_single_writes, row.has_single_writes)?;
        add("max_registers", &mut self.registers, row.registers)?;
        add("max_bits", &mut self.bits, row.bits)?;
        add("max_requests", &mut self.requests, row.requests)?;
        add("connect_wait_ms", &mut self.connect_wait_ms, row.connect_wait_ms)?;
        add("answer_ms", &mut self.answer_ms, row.answer_ms)?;
        add("timeout_ms", &mut self.timeout_ms, row.timeout_ms)?;
        add("late_answers", &mut self.has_late_answers, row.has_late_answers)?;
        add("watchdog_ms", &mut self.watchdog_ms, row.watchdog_ms)
    }

    pub fn most_read(self, table: Table) -> usize {
        match table.has_bits() {
            true => self.bits.unwrap_or(MAX_BITS as usize),
            false => self.registers.unwrap_or(MAX_REGISTERS as usize),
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

impl Mapped {
    /// A spreadsheet's empty cell often means "as above". Behind a gateway, unit 0 is every unit.
    fn check_units(&self) -> Result<(), (u64, String)> {
        let vague = self.rows.iter().find(|row| !row.has_unit || row.place.unit == 0);
        let Some(row) = vague else { return Ok(()) };
        let other = self.rows.iter().find(|other| other.place.unit != row.place.unit);
        let Some(Row { line, place: Place { unit, .. }, .. }) = other else { return Ok(()) };
        let what = if row.has_unit { "0 would reach every unit" } else { "it is empty" };
        Err((
            row.line,
            format!("column `unit`: {what}, and line {line} has unit {unit} of this device"),
        ))
    }
}
