//! The directories of a railway in several areas. Each area is a whole deployment.
//!
//! | In the bundles | Is |
//! |---|---|
//! | `areas/NAME` | that area's bundles |
//! | `client/areas/NAME`, `reader/areas/NAME` | a symbolic link to that area's bundle for clients, or for readers |
//! | `links.json` | the secret that all areas' linkers share, and the key that signs each area's incarnation |

use crate::{At, Error, names};
use std::path::{Path, PathBuf};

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
