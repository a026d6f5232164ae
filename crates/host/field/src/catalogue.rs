//! What a host tells its drivers: the signals on this machine, and the ports that carry them.
//!
//! The host replaces the file at each start. Drivers lock its bytes, to take seats.

use crate::Instance;
use protocol::field::{LinkLimit, Shape};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use trace::{Column, checked};

/// In a run's directory or a host's data directory.
pub const FILE: &str = "field.json";
/// Beside it, while a staged plan has more inputs for this host: a [`Prospect`].
pub const PROSPECT: &str = "field-next.json";
/// A driver of any other protocol could read none of the field's cells.
pub const FORMAT: u32 = port::PROTOCOL;
/// From here on, the catalogue's file has a byte for each of its streams, which each driver of that lamp locks.
pub(crate) const LAMP_BYTES: u32 = 1 << 31;
/// How long a host waits for a driver that is paused or stuck.
const JOINING: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalogue {
    pub format: u32,
    pub run: u64,
    /// The plan from which that one has taken over.
    pub follows: Option<u64>,
    /// In a [`Prospect`], the plan that is staged.
    pub staged: Option<u64>,
    /// The controllers' [`clock_offsets`].
    pub clock_offsets: String,
    pub max_age_ms: u64,
    /// The field inputs.
    pub inputs: Vec<Signal>,
    /// The [number](crate::owners::enrol) of each.
    pub numbers: Vec<u32>,
    /// The names of the other inputs.
    pub fed: Vec<String>,
    pub streams: Vec<Signal>,
    /// Each Modbus device that has a signal on this host, as JSON for its gateway.
    pub modbus: Vec<String>,
    /// One for each instance of a controller.
    pub ports: Vec<Port>,
    /// None if no link has an end on this host.
    pub links: Option<Links>,
}

/// What the host's [linker](crate::Driver::open_linker) needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Links {
    /// This host's. It is empty if the railway is not divided.
    pub area: String,
    /// By the name of the input.
    pub sources: BTreeMap<String, LinkSource>,
    /// A [`Prospect`] also has those that are about to move here, so that their readers ask for them in time.
    pub outputs: Vec<LinkOutput>,
    pub limit: LinkLimit,
    pub network: LinkNetwork,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkSource {
    pub output: String,
    pub area: String,
    #[serde(default)]
    pub version: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkOutput {
    pub column: Column,
    /// The name of the input that reads it.
    pub input: String,
    #[serde(default)]
    pub version: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkNetwork {
    /// As JSON: whom the plan trusts, and in a [`Prospect`], whom the next plan trusts.
    pub trust: Vec<String>,
    /// The same for what its plan says of other hosts. A [`Prospect`] adds none, since its plan may never run.
    pub notices: Vec<String>,
    /// The file of the replacements that this host has heard of since.
    pub moves: Option<PathBuf>,
    /// Port 0 stands for any.
    pub listen: SocketAddr,
    /// Each is an IP address or a DNS name, and a port.
    pub own: (String, u16),
    pub peers: BTreeSet<(String, u16)>,
}

/// A catalogue with more ports, in which drivers watch inputs that a change is about to
/// [bring](crate::prospect) here. They keep their seats in the others.
#[derive(Serialize, Deserialize)]
pub struct Prospect {
    /// The inode of the catalogue whose ports come first, and the position of the next.
    pub(crate) extends: u64,
    pub(crate) first_port: usize,
    pub(crate) catalogue: Catalogue,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signal {
    pub column: Column,
    pub safe: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Port {
    pub controller: String,
    pub instance: Instance,
    pub path: PathBuf,
    /// Whether the controller has a standby.
    pub is_paired: bool,
    /// Positions in the catalogue's lists, in the order of the cells.
    pub inputs: Vec<usize>,
    pub streams: Vec<usize>,
    /// For each of those streams, a number that it shares with all that keep step with it. A constant
    /// has none, since it is the same at every tick.
    pub steps: Vec<Option<u32>>,
    /// The same for each of those inputs.
    pub input_steps: Vec<u32>,
    /// The places of the streams that links carry, in order.
    pub linked: Vec<usize>,
}

impl Catalogue {
    pub(crate) fn link_source(&self, input: &str) -> Option<&LinkSource> {
        self.links.as_ref()?.sources.get(input)
    }

    /// Whether its start has ended, or its ports have been deleted.
    pub(crate) fn is_defunct(&self) -> bool {
        self.ports.first().is_some_and(|port| !port.path.exists())
    }
}

/// The file in `dir` for the `json` of a catalogue or a prospect. It names that directory, since a
/// copy would have the same ports but locks of its own. And it has the present time, from which new drivers count trains.
pub fn text(dir: &Path, json: &[u8]) -> io::Result<Vec<u8>> {
    let since = format!("\"since_us\":{},", crate::since_boot().as_micros());
    Ok(checked::object(&[&stamp(dir)?, since.as_bytes(), &json["{".len()..]].concat()))
}

fn stamp(dir: &Path) -> io::Result<Vec<u8>> {
    fs::metadata(dir).map(|it| format!("\"directory\":[{},{}],", it.dev(), it.ino()).into())
}

/// When such a file was made.
pub(crate) fn since(text: &[u8]) -> io::Result<Duration> {
    #[derive(Deserialize)]
    struct Head {
        since_us: u64,
    }
    Ok(Duration::from_micros(serde_json::from_slice::<Head>(text)?.since_us))
}

/// Reads such a file, and says whether it was made for `dir`.
pub(crate) fn parse<T: DeserializeOwned>(dir: &Path, text: &[u8]) -> io::Result<(T, bool)> {
    let rest = checked::rest(text).ok_or_else(|| io::Error::other("it is damaged"))?;
    Ok((serde_json::from_slice(text)?, rest.starts_with(&stamp(dir)?)))
}

/// Whether a running host should put its own `json` in `dir` again. A catalogue whose ports are there is
/// another host's, which has been given the same directory.
pub fn is_lost(dir: &Path, json: &[u8]) -> bool {
    let is_live = |(found, is_here): (Catalogue, _)| {
        is_here && !found.ports.is_empty() && !found.is_defunct()
    };
    let is_own = |rest: &[u8]| {
        rest.ends_with(&json["{".len()..]) && stamp(dir).is_ok_and(|it| rest.starts_with(&it))
    };
    !fs::read(dir.join(FILE)).is_ok_and(|it| {
        checked::rest(&it).is_some_and(is_own) || parse(dir, &it).is_ok_and(is_live)
    })
}

/// What a standby's name has after its controller's.
pub const STANDBY_SUFFIX: &str = "+standby";

/// What [stands for](protocol::field::Producer) a controller of an area, whichever `instance` of it sends.
pub fn describe_producer(area: &str, instance: &str) -> Vec<u8> {
    let controller = instance.strip_suffix(STANDBY_SUFFIX).unwrap_or(instance);
    serde_json::to_vec(&(area, controller)).expect("names serialize")
}

impl Port {
    pub fn shape(&self) -> Shape {
        Shape { inputs: self.inputs.len(), streams: self.streams.len(), links: self.linked.len() }
    }
}

/// Has `replace` put a new catalogue at `path`.
pub fn publish(path: &Path, replace: impl FnOnce() -> io::Result<()>) -> io::Result<Joining> {
    let last = File::open(path).ok();
    replace()?;
    path.parent().map_or(Ok(()), Prospect::withdraw)?;
    Ok(Joining { last, began: Instant::now() })
}

/// The drivers' move from the last catalogue to one that has just been published.
#[must_use]
pub struct Joining {
    last: Option<File>,
    began: Instant,
}

impl Joining {
    /// Returns once the drivers that supply inputs have joined. A controller that ran before them would take them
    /// for failed.
    pub fn wait(&self) -> io::Result<()> {
        while let Some(last) = self.last.as_ref().filter(|_| self.began.elapsed() < JOINING)
            && cells::lock::has_lock_in(last, 0, LAMP_BYTES)?
        {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}

/// How far this process's boot clock is set from the machine's, as in some containers. Empty if not at all.
pub fn clock_offsets() -> String {
    boot_offset(&fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default())
}

/// Each line has a clock, seconds and nanoseconds. Linux 5.6 gives the boot clock as 7.
fn boot_offset(offsets: &str) -> String {
    let lines = offsets.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    String::from_iter(lines.filter_map(|words| match words[..] {
        [_, "0", "0"] => None,
        ["boottime" | "7", seconds, nanoseconds] => Some(format!("{seconds} {nanoseconds}")),
        _ => None,
    }))
}

#[cfg(test)]
mod tests {
    use super::boot_offset;

    #[test]
    fn only_the_boot_clocks_offset_counts() {
        assert_eq!(boot_offset("monotonic 5 0\nboottime 0 0\n"), "");
        assert_eq!(boot_offset("monotonic 0 0\nboottime   5 0\n"), "5 0");
        assert_eq!(boot_offset("1 5 0\n7 0 5\n"), "0 5");
    }
}
