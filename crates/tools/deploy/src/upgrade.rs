//! Which build a host runs, and what `lockstep upgrade` and the hosts say to each other.

use crate::Settings;
use crate::api::Away;
use quorum::{Lacks, SEATS};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;
use std::{fmt, fs, io};

/// `GET`: a host's [`Builds`]. `POST` a [`Restart`]: the host answers, and starts again on its installed binary.
/// Both are the same in every protocol.
pub const ROUTE: &str = "/v1/upgrade";

/// `GET`: the same [`Builds`], for a caller of any plan, and only of the host's own protocol.
pub const IN_ANY_PLAN: &str = "/v1/plan/builds";

/// `GET`: each [`Unserved`] signal of a host. `POST`: a stop has succeeded.
pub const UNSERVED: &str = "/v1/unserved";

/// A sensor with no reading or a lamp with no driver, which is not known to have been so before the stop or its host's start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unserved {
    pub signal: String,
    /// The name of the instance that has it.
    pub node: String,
    /// Whether it is known to have had a driver then.
    pub is_lost: bool,
}

/// One `lockstep` binary.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// The release, a `+` and a checksum of the file, such as `0.5.0+1f0c9a3e`.
    pub version: String,
    pub protocol: u32,
}

impl Build {
    /// That of this process, also after its file has been replaced.
    pub fn running() -> &'static Self {
        static OWN: OnceLock<Build> = OnceLock::new();
        OWN.get_or_init(|| {
            let own = "/proc/self/exe";
            let build = checksum(own).or_else(|_| stamp(own));
            let version = env!("CARGO_PKG_VERSION").to_owned() + &build.unwrap_or_default();
            Self { version, protocol: port::PROTOCOL }
        })
    }
}

fn checksum(path: &str) -> io::Result<String> {
    let mut hasher = xxhash_rust::xxh3::Xxh3::new();
    io::copy(&mut io::BufReader::with_capacity(1 << 16, fs::File::open(path)?), &mut hasher)?;
    Ok(format!("+{:08x}", hasher.digest() as u32))
}

/// For a binary that is installed with the right to run it, and no right to read it. This tells it from any other
/// file on its machine.
fn stamp(path: &str) -> io::Result<String> {
    let file = fs::metadata(path)?;
    let text = format!("{:?}", (file.dev(), file.ino(), file.len(), file.modified()?));
    Ok(format!("+unread.{:08x}", xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32))
}

/// The seat of a recorder whose disk is so slow that lamps would fall if its zone had to wait for it. That is so
/// only while the two others are quicker.
pub fn laggard(commit_ms: [Option<u32>; SEATS], settings: &Settings) -> Option<usize> {
    /// A reading waits for several commits on its way to a lamp.
    const COMMITS: u64 = 5;
    /// Any plan allows for the first. With the second, streams stall whatever the lamps bear.
    const BEARABLE_MS: [u64; 2] = [100, 1_000];
    let limit = (settings.field.max_age_ms / COMMITS).clamp(BEARABLE_MS[0], BEARABLE_MS[1]);
    (0..SEATS).find(|&seat| {
        let Some(own) = commit_ms[seat].filter(|&it| u64::from(it) > limit) else { return false };
        (0..SEATS).all(|it| it == seat || commit_ms[it].is_some_and(|other| other < own / 2))
    })
}

impl fmt::Display for Build {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "lockstep {}, protocol {}", self.version, self.protocol)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Builds {
    pub running: Build,
    /// The binary that is now at the path by which the host was started.
    pub installed: Build,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restart {
    /// The host refuses if another build is installed, and does not restart if it runs this one.
    pub build: Build,
    /// Whether all hosts restart at once. Otherwise a host refuses while the railway cannot do without it.
    pub is_stop: bool,
}

/// A survey, as an upgrade needs it.
#[derive(Clone, Debug, Default)]
pub struct Look {
    /// Those that have answered, by number.
    pub hosts: BTreeMap<u32, Vitals>,
    /// The controllers that their standbys lead.
    pub away: BTreeSet<u32>,
    /// The controllers whose homes are kept away.
    pub marks: BTreeMap<u32, Away>,
    /// While the deployment is fully redundant, all of these are [of the field](Loss::is_of_field).
    pub troubles: Vec<Trouble>,
    /// The inputs whose links are not known to be live.
    pub unlinked: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vitals {
    pub build: Build,
    /// Each start of the host has another.
    pub boot: u64,
    /// How often its nodes have been started again, in this boot.
    pub restarts: u64,
    /// How often the lamps of its drivers have fallen, in this boot.
    pub falls: u64,
    /// What each of its instances has no driver for, by controller.
    pub lacks: BTreeMap<u32, Lacks>,
}

#[derive(Clone, Debug)]
pub struct Trouble {
    /// Losing one of these hosts would take nothing more away: that of a failed node, or either end of a link.
    pub hosts: BTreeSet<u32>,
    /// Their names, which tell it from the same hosts' other troubles. An instance has its controller's.
    pub nodes: BTreeSet<String>,
    pub loss: Loss,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// A stream waits, or its values are in doubt.
    Service,
    /// A node or a link is missing.
    Part,
    /// All parts run, and could not bear the loss of another: as with an unwired standby, or a slow disk.
    Margin,
    /// A leader has no reading of some sensor, for whatever cause. It takes no redundancy away.
    Sensors,
    /// A signal is [`Unserved`]. Nor does that.
    Drivers,
}

impl Loss {
    pub fn is_of_field(self) -> bool {
        matches!(self, Self::Sensors | Self::Drivers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_installed_anew_has_another_stamp_even_if_it_is_as_long() {
        let dir = tempfile::tempdir().unwrap();
        let [installed, draft] = ["lockstep", "draft"].map(|it| dir.path().join(it));
        let stamp = || stamp(installed.to_str().unwrap()).unwrap();
        fs::write(&installed, "old").unwrap();
        let old = stamp();
        assert_eq!(stamp(), old);
        fs::write(&draft, "new").and_then(|()| fs::rename(&draft, &installed)).unwrap();
        assert_ne!(stamp(), old);
    }
}
