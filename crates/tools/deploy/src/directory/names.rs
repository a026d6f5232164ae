//! The files in a directory. A local run's is at once a client bundle and a host bundle.
//!
//! | File | Run | Client bundle | Host bundle |
//! |---|---|---|---|
//! | manifest, model, plan info | yes | yes | |
//! | network, settings, moves | yes | yes | yes |
//! | share, feed, recorders, witness, events, faults | yes | | yes |
//! | origin | yes | | |
//! | past | yes | yes | |
//! | opening | yes | | yes |

use std::path::{Path, PathBuf};

pub const MANIFEST: &str = "manifest.bin";
pub const MODEL: &str = "model.bin";
pub const PLAN_INFO: &str = "atlas.bin";
/// Credentials and addresses.
pub const NETWORK: &str = "network.json";
pub const SETTINGS: &str = "settings.json";
/// The hosts that have been replaced.
pub const MOVES: &str = "moves.json";
/// In a bundle: where to ask if the hosts that it knows do not answer.
pub const HINTS: &str = "hints.json";
/// In a replacement's bundle: its tenure, if the host's earlier machines have no data left.
pub const SOLE: &str = "sole.json";
pub const SHARE: &str = "share.bin";
/// Holds the input file in the form that feeders read.
pub const FEED: &str = "feed";
pub const RECORDERS: &str = "recorders";
/// How much the host has seen committed.
pub const WITNESS: &str = "witness";
/// What the host and others of its zone have seen happen.
pub const EVENTS: &str = "events";
/// The commands in doubt whose outcomes the host has yet to write down.
pub const DOUBTS: &str = "doubts";
/// There once a node of the host has found that it computes wrongly.
pub const FAULTS: &str = "faults.json";
pub const ORIGIN: &str = "origin.bin";
/// There from a run's first file until its last.
pub const CREATING: &str = "creating";
/// In a run's or a host's data directory: what it knows of its own disk and its neighbours'.
pub const DISK: &str = "disk.json";
/// What a run of an earlier release has in its place.
pub const STARTS: &str = "starts.json";
/// In a host bundle that has had its first start.
pub const STARTED: &str = "started";
/// Beside the bundles: the key that signs for hosts and clients.
pub const AUTHORITY: &str = "authority.json";
/// Beside the bundles: the named bundles that have been issued from there.
pub const OPERATORS: &str = "operators.json";
/// Beside the bundles: those whose revocation every host with a recorder has stored.
pub const SURELY_REVOKED: &str = "revoked.json";
/// These two are in a named bundle, for other programs.
pub const TOKEN: &str = "token";
pub const TRUST_ANCHOR: &str = "ca.pem";
/// Beside the bundles: how far `begin` has come.
pub const ROLL: &str = "roll.json";
/// A host's data, in its bundle, unless it is given another place.
pub const DATA: &str = "data";
/// These two are there once a plan has taken over from another.
pub const PAST: &str = "past.bin";
pub const OPENING: &str = "opening.bin";
/// Most of the past, if a change has left only an [outline](crate::outline) in its own file.
pub const EARLIER: &str = "earlier.bin";
/// The binary files that a client's bundle can have.
pub const OF_CLIENT: [&str; 5] = [MANIFEST, MODEL, PLAN_INFO, PAST, EARLIER];
/// A plan that is to take over, one that is taking over, and what it has put aside.
pub const NEXT: &str = "next";
pub const TAKEN: &str = "taken";
pub const RETIRED: &str = "retired";
/// In a host's data: the [bundle](crate::post) that `repair` has given it, and one that it is taking up.
pub const POST: &str = "post";
pub const NEXT_POST: &str = "post-next";
/// There once `repair` has moved the host to another machine.
pub const RELIEVED: &str = "relieved.json";
/// In a bundle that `repair` has written: the domain and the disk of the machine that it is for.
pub const MACHINE: &str = "machine.json";
/// In a backup, which has a past and no share.
pub const BACKUP: &str = "backup";
/// A client bundle, or on a host with a recorder of the first zone, a client's files without its keys.
pub const CLIENT: &str = "client";
/// Among the files of a change: the hosts, which go into the network's file.
pub const DIRECTORY: &str = "hosts.json";
/// Holds a bundle for each host.
/// On a host with a recorder of the first zone: the hosts that the last change has retired, or left with no neighbour.
pub const OUTLIERS: &str = "outliers.json";
pub const HOSTS: &str = "hosts";
/// These three are of a railway in [several areas](crate::areas).
pub const AREAS: &str = "areas";
pub const ROOT: &str = "root.json";
/// Release 0.5.0 has this in place of the root.
pub const LINK_SECRET: &str = "links.json";

pub fn client_dir(bundles: &Path) -> PathBuf {
    bundles.join(CLIENT)
}

/// A client bundle that can only read.
pub fn reader_dir(bundles: &Path) -> PathBuf {
    bundles.join("reader")
}

/// The input file whose text has this checksum, in the form that feeders read.
pub fn spool(dir: &Path, checksum: u64) -> PathBuf {
    dir.join(FEED).join(format!("{checksum:016x}.bin"))
}
