//! The map as a file. Whatever it leaves open, or says in a way that has two readings, is refused.

use super::{
    Duty, Fault, Limits, MAX_BITS, MAX_REGISTERS, Map, Mapped, Place, Row, Spelling, Table,
};
use crate::Error;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::path::Path;
use trace::{Hint, Kind, excerpt};

const HEADER: [&str; 22] = [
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
    "route",
    "idle_ms",
    "scan_ms",
];
/// Those from here on are a device's limits.
const LIMITS: usize = 10;
const REQUIRED: usize = 4;
/// Columns that are not read, besides those whose names begin with `#`.
const NOTES: [&str; 4] = ["note", "comment", "remark", "description"];
const PORT: u16 = 502;

impl Map {
    /// A file with no rows takes the map out of a plan.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let sheet = trace::open_sheet(path, HEADER, REQUIRED)?;
        let mut map = Self { file: path.display().to_string(), devices: Vec::new() };
        if let Some((line, column)) = sheet.unread.iter().find(|(_, column)| !is_note(column)) {
            return Err(map.refuse((*line, unknown_column(column))));
        } else if let Some(row) = sheet.title.into_iter().find(|row| parse(row.clone()).is_ok()) {
            return Err(map.refuse((row.line, trace::Problem::AboveHeader.to_string())));
        }
        map.devices = devices(sheet.rows).map_err(|fault| map.refuse(fault))?;
        Ok(map)
    }
}

fn devices(rows: impl IntoIterator<Item = trace::Row<22>>) -> Result<Vec<Mapped>, Fault> {
    let (mut devices, mut with_units) = (BTreeMap::<String, Mapped>::new(), HashSet::new());
    for row in rows {
        let line = row.line;
        with_units.extend((!row.cells[REQUIRED].is_empty()).then_some(line));
        let (server, limits, row) = parse(row).map_err(|cause| (line, cause))?;
        let device =
            devices.entry(server.clone()).or_insert(Mapped { server, line, ..Mapped::default() });
        device.limits.add(limits).map_err(|cause| (line, cause))?;
        device.rows.extend(row);
    }
    for device in devices.values_mut() {
        if device.rows.is_empty() {
            let cause = format!("no signal is on {}, whose limits these are", device.server);
            return Err((device.line, cause));
        }
        check_units(&device.rows, |row| with_units.contains(&row.line))?;
        device.rows.sort_by_key(|row| row.place);
    }
    let devices = Vec::from_iter(devices.into_values());
    check_names(&devices).map(|()| devices)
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
fn parse(row: trace::Row<22>) -> Result<(String, Limits, Option<Row>), String> {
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
    let holds = either("fallback", &fallback, ["safe", "hold"])?.map(|is_safe| !is_safe);
    let duty = match signal.starts_with(|it: char| it.is_ascii_digit()) {
        false => Duty::Input,
        true if spelling != Spelling::default() || holds.is_some() || !table.is_writable() => {
            return Err(
                "a number under `signal` is for a coil or holding register that always has \
                        that value, and takes no `type`, `order`, `on`, `codes` or `fallback`"
                    .into(),
            );
        }
        true => {
            let most = if table.has_bits() { 1 } else { u16::MAX };
            Duty::Spare(number("signal", &signal, 0..=most.into())? as u64)
        }
    };
    let kind = Kind::Int { min: 0, max: u16::MAX.into() };
    let row = Row { line: row.line, signal, place, spelling, holds, kind, duty };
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
    let prefix = match table {
        Table::Coil => '0',
        Table::Discrete => '1',
        Table::Input => '3',
        Table::Holding => '4',
    };
    let counted = digits.strip_prefix(prefix).filter(|rest| matches!(rest.len(), 4 | 5));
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
pub fn server(device: &str) -> Result<String, String> {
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

/// Refuses two names of one device, whose rows could overlap unseen. Look-ups end at the first that
/// fails, since each may then take seconds.
fn check_names(devices: &[Mapped]) -> Result<(), Fault> {
    let mut names = HashMap::new();
    let resolved = devices.iter().map_while(|it| Some((it, it.server.to_socket_addrs().ok()?)));
    for (device, address) in resolved.flat_map(|(it, all)| all.map(move |address| (it, address))) {
        if let Some(other) = names.insert(address, device).filter(|it| it.server != device.server) {
            let (one, two) = (&other.server, &device.server);
            let cause = format!("{one} and {two} are one device: give it one name");
            return Err((device.line.max(other.line), cause));
        }
    }
    Ok(())
}

/// For a column with two words, of which the first stands for true.
fn either(column: &str, text: &str, words: [&str; 2]) -> Result<Option<bool>, String> {
    match words.iter().position(|word| text.eq_ignore_ascii_case(word)) {
        None if !text.is_empty() => Err(format!("column `{column}`: write {}", words.join(" or "))),
        found => Ok(found.map(|at| at == 0)),
    }
}

const WRITES: [&str; 2] = ["single", "multiple"];
const LATE_ANSWERS: [&str; 2] = ["possible", "never"];
const ROUTES: [&str; 2] = ["direct", "any"];

impl fmt::Display for Limits {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let word = |it: Option<bool>, words: [&str; 2]| it.map(|it| words[usize::from(!it)].into());
        let count = |it: Option<usize>| it.map(|it| it.to_string());
        let cells: [Option<String>; HEADER.len() - LIMITS] = [
            word(self.has_single_writes, WRITES),
            count(self.registers),
            count(self.bits),
            count(self.requests),
            count(self.connect_wait_ms),
            count(self.answer_ms),
            count(self.timeout_ms),
            count(self.watchdog_ms),
            word(self.has_late_answers, LATE_ANSWERS),
            word(self.is_direct, ROUTES),
            count(self.idle_ms),
            count(self.scan_ms),
        ];
        let given = HEADER[LIMITS..].iter().zip(cells);
        let given = given.filter_map(|(column, cell)| Some(format!("{column} {}", cell?)));
        out.write_str(&Vec::from_iter(given).join(", "))
    }
}

impl Limits {
    fn parse(cells: [String; HEADER.len() - LIMITS]) -> Result<Self, String> {
        let [writes, registers, bits, requests, wait, answer, timeout, watchdog, rest @ ..] = cells;
        let [late, route, idle, scan] = rest;
        Ok(Self {
            has_single_writes: either("writes", &writes, WRITES)?,
            registers: optional("max_registers", &registers, 1..=MAX_REGISTERS as i128)?,
            bits: optional("max_bits", &bits, 1..=MAX_BITS as i128)?,
            requests: optional("max_requests", &requests, 1..=1_000_000)?,
            connect_wait_ms: optional("connect_wait_ms", &wait, 0..=10_000)?,
            answer_ms: optional("answer_ms", &answer, 1..=10_000)?,
            timeout_ms: optional("timeout_ms", &timeout, 1..=10_000)?,
            watchdog_ms: optional("watchdog_ms", &watchdog, 1..=60_000)?,
            has_late_answers: either("late_answers", &late, LATE_ANSWERS)?,
            is_direct: either("route", &route, ROUTES)?,
            idle_ms: optional("idle_ms", &idle, 1..=60_000)?,
            scan_ms: optional("scan_ms", &scan, 1..=50)?,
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
        add("route", &mut self.is_direct, row.is_direct)?;
        add("idle_ms", &mut self.idle_ms, row.idle_ms)?;
        add("scan_ms", &mut self.scan_ms, row.scan_ms)?;
        add("watchdog_ms", &mut self.watchdog_ms, row.watchdog_ms)
    }
}

/// A spreadsheet's empty cell often means "as above". Behind a gateway, unit 0 is every unit.
fn check_units(rows: &[Row], has_unit: impl Fn(&Row) -> bool) -> Result<(), Fault> {
    let Some(row) = rows.iter().find(|row| !has_unit(row) || row.place.unit == 0) else {
        return Ok(());
    };
    let other = rows.iter().find(|other| other.place.unit != row.place.unit);
    let Some(Row { line, place: Place { unit, .. }, .. }) = other else { return Ok(()) };
    let what = if has_unit(row) { "0 would reach every unit" } else { "it is empty" };
    Err((
        row.line,
        format!("column `unit`: {what}, and line {line} has unit {unit} of this device"),
    ))
}
