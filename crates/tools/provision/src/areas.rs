//! Writes what the [areas](deploy::areas) of a railway have in common.

use crate::Deployment;
use deploy::links::Links;
use deploy::{At, Cluster, Error, areas, names, stored};
use net::linking::Railway;
use net::{Authority, Key};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::path::Path;

/// The railway's own keys. Its authority signs nothing but incarnations.
#[derive(Serialize, Deserialize)]
struct Root {
    authority: Authority,
    last_incarnation: u64,
}

impl Root {
    fn create(path: &Path, link_secret: Key) -> Result<Self, Error> {
        let mut root = Self { authority: Authority::new()?, last_incarnation: 0 };
        root.authority.link_secret = link_secret;
        stored::write_json(path, &root).map(|()| root)
    }

    /// No other command uses it until the file is dropped.
    fn open(railway: &Path) -> Result<Option<(Self, File)>, Error> {
        let [path, secret] = [names::ROOT, names::LINK_SECRET].map(|it| railway.join(it));
        let lock = File::open(railway).at(railway)?;
        lock.lock().at(railway)?;
        let root = if path.try_exists().at(&path)? {
            stored::read_json(&path)?
        } else if secret.try_exists().at(&secret)? {
            // That file stays, for an area that still runs its release or goes back to that.
            Self::create(&path, stored::read_json(&secret)?)?
        } else {
            return Ok(None);
        };
        Ok(Some((root, lock)))
    }
}

/// Gives a new railway's directory its keys.
pub fn found(railway: &Path) -> Result<(), Error> {
    Root::create(&railway.join(names::ROOT), Key::random()).map(drop)
}

/// Makes `deployment` the latest incarnation of an area, and returns what shows that.
pub fn join(railway: &Path, area: &str, deployment: &mut Deployment) -> Result<Railway, Error> {
    let path = railway.join(names::ROOT);
    let opened = railway.is_dir().then(|| Root::open(railway)).transpose()?.flatten();
    let Some((mut root, _lock)) = opened else {
        return Err(Error::Refused(format!(
            "{} is missing; with --area, --out must be the directory that `bundle` wrote for all areas",
            path.display()
        )));
    };
    root.last_incarnation = net::linking::number_after(root.last_incarnation);
    stored::write_json(&path, &root)?;
    let authority = deployment.authority.insert(Authority::new()?);
    authority.link_secret = root.authority.link_secret;
    Ok(Railway::of(&root.authority).with(
        area,
        root.last_incarnation,
        [authority, &root.authority],
    )?)
}

/// Tells an area's links the incarnations that the railway's directory has of the areas at their other ends. Its
/// linkers hear of any other from that area's hosts.
pub fn introduce(railway: &Path, links: &mut Links) -> Result<(), Error> {
    let mut known = Root::open(railway)?.map(|it| Railway::of(&it.0.authority)).unwrap_or_default();
    for area in links.areas().into_iter().flatten() {
        let client = names::client_dir(&areas::dir(railway, area));
        // A damaged or absent neighbour must not hold up this area.
        if let Ok(Cluster { network, settings, .. }) = Cluster::read(&client) {
            known.add(&settings.field.links.railway.only(area, &network.credentials));
        }
    }
    known.add(&links.railway);
    links.railway = known;
    Ok(())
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
