//! Writes what the [areas](deploy::areas) of a railway have in common.

use crate::Deployment;
use deploy::{At, Error, areas, names, stored};
use std::path::{Path, PathBuf};

/// Gives a new railway's directory its secret.
pub fn found(railway: &Path) -> Result<(), Error> {
    stored::write_json(&railway.join(names::LINK_SECRET), &net::Key::random())
}

/// Lets an area link to the others of a railway, and says where its bundles belong.
pub fn join(railway: &Path, area: &str, deployment: &mut Deployment) -> Result<PathBuf, Error> {
    let secret = railway.join(names::LINK_SECRET);
    if !secret.exists() {
        return Err(Error::Refused(format!(
            "{} is missing; with --area, --out must be the directory that `bundle` wrote for all areas",
            secret.display()
        )));
    }
    deployment.link_secret = Some(stored::read_json(&secret)?);
    Ok(areas::dir(railway, area))
}

/// Adds an area to the railway's bundles for clients and for readers.
pub fn list_for_clients(railway: &Path, area: &str) -> Result<(), Error> {
    let target = areas::dir(Path::new("../.."), area);
    for bundle in [names::client_dir, names::reader_dir] {
        let (link, all) = (areas::dir(&bundle(railway), area), bundle(railway).join(names::AREAS));
        net::files::create_private_dir(&bundle(railway)).at(railway)?;
        net::files::create_private_dir(&all).at(&all)?;
        if !link.is_symlink() {
            std::os::unix::fs::symlink(bundle(&target), &link).at(&link)?;
        }
        net::files::sync(&all).at(&all)?;
    }
    Ok(())
}
