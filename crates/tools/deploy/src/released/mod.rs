//! What releases up to 0.3.0 stored: runs, deployments and backups, with stores of formats 2 to 4.
//!
//! Their plans cannot be run. The crate `released` copies all that they saved into [`volumes`], which makes it a past like
//! a backup's, and no file of theirs is changed. The types here give those releases' bytes, for good.
#![allow(clippy::type_complexity, reason = "tuples stand for types of which little is used")]

pub(crate) mod files;

use crate::past::{Chapter, Edition, FirstState, Past};
use crate::{Cluster, Error, Role, names};
use files::OldPast;
use released::{pages, store, zone};
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use volumes::Shelf;

/// Where they kept what earlier plans had saved.
pub(crate) const PAST: &str = pages::DIR;
/// What only they put beside the files of a next plan.
pub(crate) const STAGED: [&str; 2] = [PAST, "vote.bin"];

/// For what only the plan of a released deployment could do.
pub fn refusal(dir: &Path) -> Error {
    Error::Refused(format!(
        "an earlier release made {}; stop it, and bring it forward with `lockstep run`, or a deployment with `lockstep bundle --from`, as docs/guides/installing.md shows",
        dir.display()
    ))
}

impl From<released::Error> for Error {
    fn from(error: released::Error) -> Self {
        match error {
            released::Error::Damaged { path, cause } => Self::Damaged { path, cause },
            released::Error::Volume(error) => error.into(),
            released::Error::Recorder(error) => error.into(),
        }
    }
}

/// Puts all that a stopped cluster has saved on `shelf`, as far as it is not there yet.
pub(crate) fn bring_forward(cluster: &Cluster, shelf: &Shelf) -> Result<Past, Error> {
    let hosts = cluster.hosts_here().into_iter().flat_map(|(dir, data)| [dir, data]);
    let roots = Vec::from_iter(hosts.chain(cluster.bundles.clone()));
    let mut old = OldPast::read(&cluster.dir)?;
    let (editions, sites) = (old.take_editions(), old.take_sites());
    let mut past = Past { editions, sites, stamp: cluster.past.stamp, ..Past::default() };
    if past.editions.is_empty() {
        let model = cluster.model()?;
        past.editions.push(Edition { from: 0, model, state: FirstState::Initial, time_ms: 0 });
    }
    old.plans.dedup();
    for (chapter, plan) in old.chapters.into_iter().zip(old.plans) {
        let heads = vec![pages::convert(&chapter, &roots, shelf)?];
        let [inputs, streams] =
            [chapter.inputs, chapter.streams].map(|it| it.into_iter().map(Into::into).collect());
        let edition = chapter.edition;
        past.chapters.push(Chapter { plan, edition, inputs, streams, heads, closing: None });
    }
    if !crate::client::cluster::is_backup(&cluster.dir, &cluster.manifest) {
        close_logs(cluster, &roots, shelf, &mut past)?;
    }
    past.keep_safety(&cluster.settings);
    Ok(past)
}

fn close_logs(
    cluster: &Cluster,
    roots: &[PathBuf],
    shelf: &Shelf,
    past: &mut Past,
) -> Result<(), Error> {
    let mut manifest = cluster.manifest.clone();
    manifest.sites.extend(past.sites.iter().cloned());
    let mut witnessed = HashMap::<u32, u64>::new();
    for (controller, count) in roots.iter().flat_map(|it| files::witnessed(it, manifest.run)) {
        witnessed.entry(controller).and_modify(|it| *it = count.max(*it)).or_insert(count);
    }
    let (mut heads, mut kept) = (Vec::new(), BTreeMap::new());
    for (number, seats) in (0..).zip(&manifest.zones) {
        let open = |(seat, service): (u8, &crate::Service)| {
            let dirs = roots.iter().map(|it| it.join(names::RECORDERS).join(&service.name));
            let dir = dirs.into_iter().find(|dir| dir.exists());
            let dir = dir.ok_or_else(|| format!("{} is missing", service.name))?;
            store::Disk::open(&dir.join("store"), (manifest.run, number, seat))
                .map_err(|cause| format!("{}: {cause}", dir.display()))
        };
        // A zone has a log for each of its controllers, in their order.
        let nodes = (0..).zip(&manifest.nodes);
        let logs = nodes.filter(|(_, it)| it.role == Role::Controller && it.zone == Some(number));
        let floors = Vec::from_iter(logs.map(|it| witnessed.get(&it.0).copied().unwrap_or(0)));
        let zone = zone::Zone::new(number, (0..).zip(seats).map(open).collect(), &floors)?;
        heads.push(zone.convert(shelf, &mut kept)?);
    }
    past.close((&manifest, &cluster.settings), heads, |column| kept[&column].clone());
    Ok(())
}
