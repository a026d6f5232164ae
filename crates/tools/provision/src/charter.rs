//! What a directory of bundles remembers of whether its deployment has [begun](crate::begin()).

use deploy::{Birth, Error, names, stored};
use net::Authority;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;

#[derive(Serialize, Deserialize)]
pub(crate) enum Roll {
    New,
    /// The disks that may count as first ones, by host.
    Inviting(BTreeMap<u32, u64>),
    Begun,
}

/// The authority's file, which is written once. Release 0.4.0 gave it no birth, and wrote no roll ahead.
#[derive(Serialize, Deserialize)]
struct Charter<T> {
    #[serde(flatten)]
    authority: T,
    birth: Option<Birth>,
}

/// Writes what a new deployment keeps beside its bundles.
pub(crate) fn prepare(out: &Path, authority: &Authority) -> Result<(), Error> {
    let charter = |birth| stored::json(&Charter { authority, birth: Some(birth) });
    Birth::write(&out.join(names::AUTHORITY), charter)?;
    stored::write_json(&out.join(names::ROLL), &Roll::New)
}

/// Refuses a directory that would not know of an earlier beginning.
pub(crate) fn check_original(out: &Path) -> Result<(), Error> {
    let (path, roll) = (out.join(names::AUTHORITY), out.join(names::ROLL));
    let Charter::<Authority> { birth, .. } = stored::read_json(&path)?;
    let doubt = match birth {
        Some(birth) if !birth.is_of(&path) => format!("{} is a copy", out.display()),
        Some(_) if !roll.exists() => format!("{} is missing", roll.display()),
        _ => return Ok(()),
    };
    Err(Error::Refused(format!(
        "{doubt}, so the deployment may have begun before its hosts were wiped; use the directory that `bundle` wrote, or add --moved if the deployment has never begun"
    )))
}
