//! Which crate may use which. A crate's layer is its folder under `crates/`.

use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::Command;

/// Each layer, with the others that it may use. The binary stands above them all.
const LAYERS: [(&str, &[&str]); 7] = [
    ("model", &[]),
    ("core", &[]),
    ("plan", &["model", "core"]),
    ("host", &["core"]),
    ("tools", &["model", "core", "plan", "host"]),
    ("testing", &["model", "core", "plan", "host", "tools"]),
    ("lockstep", &["model", "core", "plan", "host", "tools", "testing"]),
];

/// The edges that break those rules. `trace` names and parses columns' values, and knows no Lustre.
const EXCEPTIONS: [(&str, &str); 3] = [("field", "trace"), ("modbus", "trace"), ("node", "trace")];

/// What a crate must not reach, even through others, although its layer may.
const UNKNOWN_TO: [(&str, &[&str]); 6] = [
    ("lockstep", &["lockstep-opcua"]),
    ("trace", &["lustre"]),
    ("machine", &["port", "quorum", "protocol"]),
    ("quorum", &["machine", "protocol"]),
    ("client", &["flatten", "planner"]),
    ("railway", &["lustre", "planner", "protocol"]),
];

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
    workspace_root: PathBuf,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    manifest_path: PathBuf,
    dependencies: Vec<Dependency>,
}

#[derive(Deserialize)]
struct Dependency {
    name: String,
    kind: Option<String>,
    /// Only the workspace's own crates have one.
    path: Option<PathBuf>,
}

struct Crate {
    layer: String,
    /// Without those that only its tests use.
    uses: Vec<String>,
}

fn crates() -> BTreeMap<String, Crate> {
    let output = Command::new(env!("CARGO"))
        .args(["metadata", "--no-deps", "--offline", "--format-version=1"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let Metadata { packages, workspace_root } = serde_json::from_slice(&output.stdout).unwrap();
    let describe = |Package { name, manifest_path, dependencies }| {
        let mut folders = manifest_path.strip_prefix(workspace_root.join("crates")).unwrap().iter();
        let layer = folders.next().unwrap().display().to_string();
        let is_used = |it: &Dependency| it.path.is_some() && it.kind.as_deref() != Some("dev");
        let uses = dependencies.into_iter().filter(is_used).map(|it| it.name).collect();
        (name, Crate { layer, uses })
    };
    packages.into_iter().map(describe).collect()
}

#[test]
fn a_crate_uses_only_its_own_layer_and_those_below() {
    let (crates, layers) = (crates(), BTreeMap::from(LAYERS));
    let mut broken = BTreeSet::new();
    for (name, Crate { layer, uses }) in &crates {
        let below = layers.get(&**layer).unwrap_or_else(|| panic!("`{name}` is in no layer"));
        for used in uses {
            let other = &crates[used].layer;
            if other != layer && !below.contains(&&**other) {
                broken.insert((&**name, &**used));
            }
        }
    }
    assert_eq!(broken, BTreeSet::from(EXCEPTIONS));
}

#[test]
fn no_crate_reaches_what_it_must_not_know() {
    let crates = crates();
    for (name, unknown) in UNKNOWN_TO {
        assert!(unknown.iter().all(|it| crates.contains_key(*it)), "{unknown:?} must exist");
        let mut paths = vec![vec![name]];
        while let Some(path) = paths.pop() {
            let last = path[path.len() - 1];
            assert!(!unknown.contains(&last), "{}", path.join(" uses "));
            paths.extend(crates[last].uses.iter().map(|used| [&path[..], &[&**used]].concat()));
        }
    }
}
