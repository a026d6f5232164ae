//! Names and times as events put them.

use deploy::STANDBY_SUFFIX;

pub(crate) fn controller_of(instance: &str) -> &str {
    instance.strip_suffix(STANDBY_SUFFIX).unwrap_or(instance)
}

/// An instance in a text, under the name by which an operator has just known it.
pub(super) fn label(instance: &str, alias: Option<&str>) -> String {
    alias.map_or(instance.into(), |alias| format!("{alias} (instance {instance})"))
}

/// The name of a controller's other instance.
pub(super) fn other_than(instance: &str) -> String {
    match instance.strip_suffix(STANDBY_SUFFIX) {
        Some(home) => home.into(),
        None => format!("{instance}{STANDBY_SUFFIX}"),
    }
}

pub(super) fn sorted(names: impl IntoIterator<Item = impl Into<String> + Ord>) -> Vec<String> {
    let mut names = Vec::from_iter(names);
    names.sort_unstable();
    names.dedup();
    names.into_iter().map(Into::into).collect()
}

/// To the nearest second, or in tenths if it is shorter.
pub(super) fn seconds(ms: u64) -> String {
    match ms {
        0..950 => format!("0.{} s", ms.div_ceil(100).clamp(1, 9)),
        _ => format!("{} s", (ms + 500) / 1000),
    }
}

/// A node's host, or its segment if there is only one host.
pub(crate) fn place(node: &deploy::Node, hosts: usize, host_name: &str) -> String {
    match hosts {
        1 => format!("segment {}", node.segment),
        _ => format!("host {host_name}"),
    }
}

/// "c017", or "c017 and 39 more".
pub(crate) fn first_and_more(names: &[impl AsRef<str>]) -> String {
    match names {
        [] => String::new(),
        [only] => only.as_ref().into(),
        [first, more @ ..] => format!("{} and {} more", first.as_ref(), more.len()),
    }
}
