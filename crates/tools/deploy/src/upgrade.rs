//! Which build a host runs, and what `lockstep upgrade` and the hosts say to each other.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::{fmt, fs, io};

/// `GET`: a host's [`Builds`]. `POST` a [`Restart`]: the host answers, and starts again on its installed binary.
/// Both are the same in every protocol.
pub const ROUTE: &str = "/v1/upgrade";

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
            let mut hasher = xxhash_rust::xxh3::Xxh3::new();
            let read = fs::File::open("/proc/self/exe").and_then(|it| {
                io::copy(&mut io::BufReader::with_capacity(1 << 16, it), &mut hasher)
            });
            // A binary may be installed with the right to run it, and no right to read it.
            let build = read.map(|_| format!("+{:08x}", hasher.digest() as u32));
            let version = env!("CARGO_PKG_VERSION").to_owned() + &build.unwrap_or_default();
            Self { version, protocol: port::PROTOCOL }
        })
    }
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
    /// The host refuses if another build is installed, and does nothing if it runs this one.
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
    /// There are none while the deployment is fully redundant.
    pub troubles: Vec<Trouble>,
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
}

#[derive(Clone, Debug)]
pub struct Trouble {
    /// Losing one of these hosts would take nothing more away: that of a failed node, or either end of a link.
    pub hosts: BTreeSet<u32>,
    pub text: String,
}
