//! The directories of a railway in several areas. Each area is a whole deployment.
//!
//! | In the bundles | Is |
//! |---|---|
//! | `areas/NAME` | that area's bundles |
//! | `client/areas/NAME`, `reader/areas/NAME` | a symbolic link to that area's bundle for clients, or for readers |
//! | `root.json` | the secret that all areas' linkers share, and the key that signs each area's incarnation |

use crate::links::Links;
use crate::{At, Cluster, Error, names};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// Why nothing is known of an [`absent`] area.
pub const ABSENT: &str =
    "a link leads there, but this bundle lacks it; copy or issue the bundle again";

/// Where an area is in a railway's bundles, or in its bundle for clients or readers.
pub fn dir(railway: &Path, area: &str) -> PathBuf {
    railway.join(names::AREAS).join(area)
}

/// Each area's name and directory, in the order of the names. There are none if `railway` is one area's.
pub fn list(railway: &Path) -> Result<Vec<(String, PathBuf)>, Error> {
    let all = railway.join(names::AREAS);
    if !all.is_dir() || [names::MANIFEST, names::HOSTS].iter().any(|it| railway.join(it).exists()) {
        return Ok(Vec::new());
    }
    let entries =
        std::fs::read_dir(&all).and_then(Iterator::collect::<Result<Vec<_>, _>>).at(&all)?;
    let mut areas = Vec::from_iter(
        entries.iter().map(|it| (it.file_name().to_string_lossy().into_owned(), it.path())),
    );
    areas.retain(|(name, _)| !name.starts_with('.'));
    areas.sort();
    Ok(areas)
}

/// The areas at the ends of some links, but for the `known`. They have been added since a bundle was copied.
pub fn absent<'a>(
    links: impl Iterator<Item = &'a Links>,
    known: impl Iterator<Item = &'a str>,
) -> BTreeSet<&'a str> {
    let linked = BTreeSet::from_iter(links.flat_map(Links::areas).filter_map(Option::as_deref));
    &linked - &known.collect()
}

/// For a command that has worked on each of a railway's areas, and so has brought their plans up to date. It gives
/// the complaint if it has missed any.
pub fn missed(railway: &Path) -> Result<Option<String>, Error> {
    let areas = list(railway)?;
    let links = areas.iter().map(|(_, dir)| Ok(Cluster::read(dir)?.settings.field.links));
    let links = links.collect::<Result<Vec<_>, Error>>()?;
    let absent = absent(links.iter(), areas.iter().map(|it| &*it.0));
    Ok(absent.first().map(|name| format!("area `{name}` has been left out: {ABSENT}")))
}

/// For a command that works on one area.
pub fn refuse_several(railway: &Path) -> Result<(), Error> {
    let areas = list(railway)?;
    let Some((_, first)) = areas.first() else { return Ok(()) };
    Err(Error::Refused(format!(
        "{} has {}, and this command works on one; give its directory, such as {}",
        railway.display(),
        trace::counted(areas.len(), "area"),
        first.display()
    )))
}
