//! Keeps `protocol.txt`, which has the protocol's number and a digest of each of its messages.
//! docs/internals/upgrades.md says when to run it.

mod forms;
#[cfg(test)]
mod tests;

use forms::Forms;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{env, fs, io, process::ExitCode};

/// These paths are under `crates/`.
const RECORD: &str = "testing/messages/protocol.txt";
const NUMBER_FILE: &str = "core/port/src/lib.rs";
const NUMBER_LINE: &str = "pub const PROTOCOL: u32 = ";
/// All that one process writes for another to read, in cells, datagrams, requests or files.
const SOURCES: [&str; 20] = [
    "core",
    "host",
    "model/trace/src/column.rs",
    "model/reference/src/checkpoint.rs",
    "model/lustre/src/reading.rs",
    "model/trace/src/placement.rs",
    "plan/carry/src/migration.rs",
    "plan/flatten/src/lib.rs",
    "plan/planner",
    "tools/provision/src/arrangement.rs",
    "tools/provision/src/begin.rs",
    "tools/provision/src/charter.rs",
    "tools/provision/src/layout.rs",
    "tools/provision/src/operators.rs",
    "tools/provision/src/recipe.rs",
    "tools/client",
    "tools/control",
    "tools/deploy",
    "tools/service",
    "tools/supervisor",
];
/// Each constant of these says where something is in a cell or a datagram, or how much fits there.
const LAYOUTS: [&str; 5] = [
    NUMBER_FILE,
    "core/protocol/src/field/cells.rs",
    "host/cells/src/bank.rs",
    "host/node/src/medium/frame.rs",
    "host/node/src/medium/panel.rs",
];
const UNREAD: [&str; 6] = ["tests", "examples", "model_check", "defects", "b", "modbus"];

/// Each is a digest, and then the crate and the item that it is of.
type Lines = Vec<String>;

fn lines(name: &str, forms: Forms) -> Lines {
    let line = |(item, form): forms::Form| {
        format!("{:08x} {name}: {item}", xxhash_rust::xxh3::xxh3_64(form.as_bytes()) as u32)
    };
    BTreeSet::from_iter(forms.finish()).into_iter().map(line).collect()
}

fn read_sources(crates: &Path) -> io::Result<Lines> {
    let mut by_crate = BTreeMap::<String, Forms>::new();
    LAYOUTS.iter().try_for_each(|it| fs::metadata(crates.join(it)).map(drop))?;
    let mut paths = Vec::from(SOURCES.map(PathBuf::from));
    while let Some(path) = paths.pop() {
        let full = crates.join(&path);
        if UNREAD.iter().any(|&it| path.file_stem() == Some(it.as_ref())) {
        } else if full.is_dir() {
            for entry in fs::read_dir(full)? {
                paths.push(path.join(entry?.file_name()));
            }
        } else if path.extension().is_some_and(|it| it == "rs") {
            let name = path.iter().nth(1).unwrap_or_default().display().to_string();
            let is_layout = LAYOUTS.iter().any(|it| path == Path::new(it));
            by_crate.entry(name).or_default().read(&fs::read_to_string(full)?, is_layout);
        }
    }
    Ok(by_crate.into_iter().flat_map(|(name, forms)| lines(&name, forms)).collect())
}

/// Only digests are compared, so an item may move.
fn changes<'a>(before: &'a [String], now: &'a [String]) -> BTreeSet<&'a str> {
    let [before, now] =
        [before, now].map(|lines| Vec::from_iter(lines.iter().filter_map(|it| it.split_once(' '))));
    let count = |lines: &[(&str, &str)], digest| lines.iter().filter(|it| it.0 == digest).count();
    let is_kept = |digest| count(&before, digest) == count(&now, digest);
    before.iter().chain(&now).filter(|it| !is_kept(it.0)).map(|it| it.1).collect()
}

fn number(crates: &Path) -> io::Result<u32> {
    let source = fs::read_to_string(crates.join(NUMBER_FILE))?;
    let read = |line: &str| line.strip_prefix(NUMBER_LINE)?.strip_suffix(';')?.parse().ok();
    source.lines().find_map(read).ok_or_else(|| io::Error::other("`PROTOCOL` has moved"))
}

fn check(crates: &Path) -> io::Result<()> {
    let (number, record) = (number(crates)?, fs::read_to_string(crates.join(RECORD))?);
    let Some(record) = record.strip_prefix(&format!("protocol {number}\n")) else {
        return Err(io::Error::other(format!(
            "Protocol {number} has no record. Run `scripts/record-protocol --keep-number`."
        )));
    };
    let (before, now) = (Vec::from_iter(record.lines().map(String::from)), read_sources(crates)?);
    match Vec::from_iter(changes(&before, &now)).join(", ") {
        changed if changed.is_empty() => Ok(()),
        changed => Err(io::Error::other(format!(
            "These differ from protocol {number}: {changed}. Run `scripts/record-protocol`, which raises the number. \
             Add `--keep-number` if no byte has changed, or if no build with this number has been deployed."
        ))),
    }
}

fn record(crates: &Path, rise: u32) -> io::Result<()> {
    let old = number(crates)?;
    if rise > 0 {
        let [from, to] = [old, old + rise].map(|it| format!("{NUMBER_LINE}{it};"));
        let file = crates.join(NUMBER_FILE);
        fs::write(&file, fs::read_to_string(&file)?.replace(&from, &to))?;
    }
    let lines = read_sources(crates)?.join("\n");
    fs::write(crates.join(RECORD), format!("protocol {}\n{lines}\n", old + rise))
}

fn main() -> ExitCode {
    let crates = Path::new("crates");
    let outcome = match env::args().nth(1).as_deref() {
        None => check(crates).or_else(|_| record(crates, 1)),
        Some("--keep-number") => record(crates, 0),
        Some("--check") => check(crates),
        Some(_) => Err(io::Error::other("usage: record-protocol [--keep-number | --check]")),
    };
    outcome.map_err(|error| eprintln!("{error}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
