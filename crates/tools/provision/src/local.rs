//! The directory of a run on one machine.
//!
//! The manifest is written last, and no node starts before it is durable. So a directory with the
//! `creating` mark and no manifest has never saved anything, and may be made again. Disks are
//! marked whole at that time and at no other.

use crate::blueprint::Blueprint;
use crate::ports::PortClaim;
use crate::{Planned, RunOptions, bundles, feed};
use deploy::host::in_parallel;
use deploy::{At, Error};
use deploy::{Cluster, DirLock, HostBundle, InputMode, names, stored};
use deploy::{Form, Handover, handover, inventory};
use flatten::Graph;
use net::Network;
use planner::{Options, Placement};
use recorder::Error::{Outdated, TooFewDisks};
use recorder::Stopped;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use volumes::Shelf;

/// What the stored plan was made from.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub placement: Placement,
    /// Whether the planner chose the placement.
    pub automatic: bool,
    /// The planner's options, as text, so that a later version can still read this file.
    options: String,
    /// Release 0.4.0 did not store them.
    parts: Option<Parts>,
}

/// The controller of each part of a block that the placement names.
type Parts = BTreeMap<String, u32>;

fn parts(graph: &Graph, placement: &Placement) -> Parts {
    let controller = |block: u32| placement.of_block[block as usize];
    graph.parts.iter().map(|(name, &block)| (name.clone(), controller(block))).collect()
}

impl Origin {
    /// Whether a placement of the run's model puts everything where `manifest` and this have it.
    pub fn has_placement(
        &self,
        manifest: &deploy::Manifest,
        graph: &Graph,
        placement: &Placement,
    ) -> bool {
        let home = |signal: u32| placement.of_block[graph.signals[signal as usize].block as usize];
        let mut inputs = graph.inputs.iter().zip(&manifest.inputs);
        let mut streams = graph.outputs.iter().zip(&manifest.streams);
        *placement == self.placement
            && match &self.parts {
                Some(stored) => *stored == parts(graph, placement),
                None => {
                    inputs.all(|(input, stored)| home(input.signal) == stored.controller)
                        && streams.all(|(output, stored)| home(output.signal) == stored.controller)
                }
            }
    }

    pub fn has_options(&self, options: &Options) -> bool {
        self.options().as_ref() == Some(options)
    }

    pub fn options(&self) -> Option<Options> {
        serde_json::from_str(&self.options).ok()
    }

    fn describe(options: &Options) -> String {
        serde_json::to_string(options).expect("options serialize")
    }
}

/// Holds the directory, and the run's ports, until it is dropped.
pub struct RunDir {
    path: PathBuf,
    _lock: DirLock,
    ports: Option<PortClaim>,
}

impl RunDir {
    pub fn lock(path: &Path) -> Result<Self, Error> {
        Ok(Self { path: path.into(), _lock: DirLock::take(path)?, ports: None })
    }

    /// The run that is already here, if any, and what its plan was made from, if this version can run it.
    pub fn existing(&self) -> Result<Option<(Cluster, Option<Origin>)>, Error> {
        let cluster = match Cluster::read(&self.path) {
            Err(Error::NoRun(_)) => return Ok(None),
            other => other?,
        };
        if !cluster.manifest.local {
            return Err(Error::Refused(format!(
                "{} is a client bundle, not a run's directory",
                self.path.display()
            )));
        }
        let cluster = Cluster { is_held: true, ..cluster }.made_readable()?;
        let origin = (cluster.form == Form::Planned).then(|| cluster.read_file(names::ORIGIN));
        Ok(Some((cluster, origin.transpose()?)))
    }

    pub fn create(
        &mut self,
        planned: &Planned,
        automatic: bool,
        run_options: &RunOptions,
    ) -> Result<HostBundle, Error> {
        self.create_from(planned, automatic, run_options, None)
    }

    /// Replaces the plan of the run, which has `ended`, in one durable step.
    pub fn take_over(
        &mut self,
        planned: &Planned,
        automatic: bool,
        run_options: &RunOptions,
        (handover, ended): (&Handover, &Cluster),
    ) -> Result<HostBundle, Error> {
        let mut next = Self::lock(&handover::begin(&self.path)?)?;
        next.create_from(planned, automatic, run_options, Some((handover, ended)))?;
        self.ports = next.ports.take();
        drop(next);
        handover::switch(&self.path)?;
        HostBundle::open(&self.path, &self.path)
    }

    /// Returns whether the plan that a change has brought fits the ports that the run has. If it does
    /// not, it gets others.
    pub fn make_room(&mut self, bundle: &mut HostBundle) -> Result<bool, Error> {
        let fits = self.ports.as_ref().is_some_and(|it| it.has_room_for(bundle.share.ports));
        if !fits {
            self.ports = None;
            self.announce(bundle, None)?;
        }
        Ok(fits)
    }

    fn create_from(
        &mut self,
        planned: &Planned,
        automatic: bool,
        run_options: &RunOptions,
        handover: Option<(&Handover, &Cluster)>,
    ) -> Result<HostBundle, Error> {
        self.clear()?;
        let (manifest, share, settings) = write_plan(&self.path, planned, automatic, run_options)?;
        let mut bundle =
            HostBundle::new(&self.path, &self.path, share, settings, Network::loopback())?;
        if let Some((handover, ended)) = handover {
            if let (Some(file), InputMode::File { checksum, .. }) =
                (&run_options.file, bundle.settings.inputs)
            {
                feed::compare(file, &[(names::spool(&self.path, checksum), &bundle.share)], ended)?;
            }
            bundles::inherit(ended, &manifest, |seat| Shelf::within(&bundle.disk_of(&seat.name)))?;
            handover.opening_for(manifest.zones.len()).write(&self.path)?;
            handover.past.write(&self.path)?;
        }
        bundle.create_disks()?;
        self.take_ports(&mut bundle, None)?;
        inventory::draft(&self.path, &bundle.settings, &bundle.network)?;
        stored::write(&self.path.join(names::MANIFEST), &manifest)?;
        inventory::tie(&self.path)?;
        self.finish_creating()?;
        Ok(bundle)
    }

    /// Takes up the stored plan under new settings. `tick` gives the first that some stream lacks.
    pub fn resume(
        &mut self,
        cluster: &Cluster,
        run_options: &RunOptions,
        tick: impl FnOnce() -> u64,
    ) -> Result<HostBundle, Error> {
        self.finish_creating()?;
        handover::abandon(&self.path)?;
        let mut bundle = HostBundle::open(&self.path, &self.path)?;
        let file = self.check_history(cluster, &bundle, run_options.file.as_deref());
        let file = file.inspect_err(|_| feed::tidy(&self.path, cluster.settings.inputs))?;
        bundle.set_settings(run_options.settle(file).after(&cluster.settings, tick));
        let last_port = bundle.host().base_port;
        self.announce(&mut bundle, Some(last_port))?;
        Ok(bundle)
    }

    /// Refuses a zone that has lost two disks or saved ticks, and an input file that differs from what
    /// is committed.
    ///
    /// The file that the last start read has been compared with all that was committed before, and
    /// is the source of all that was committed since. So resuming with it reads no history.
    fn check_history(
        &self,
        cluster: &Cluster,
        bundle: &HostBundle,
        file: Option<&Path>,
    ) -> Result<Option<InputMode>, Error> {
        let (manifest, last) = (&cluster.manifest, cluster.settings.inputs);
        let (mut inputs, mut new_file) = (None, None);
        if let Some(file) = file {
            let checksum = feed::checksum(file)?;
            let spool = names::spool(&self.path, checksum);
            let unchanged =
                matches!(last, InputMode::File { checksum: last, .. } if last == checksum);
            // The copy that is there may be damaged, or be another plan's.
            inputs = Some(feed::spool(file, checksum, manifest, &[(&self.path, &bundle.share)])?);
            new_file = (!unchanged).then_some((file, spool));
        }
        let zones = Vec::from_iter((0..manifest.zones.len() as u32).map(|zone| bundle.zone(zone)));
        match (cluster.open_patiently(|| Stopped::open_all(&zones)), &new_file) {
            (Err(cause @ (TooFewDisks { .. } | Outdated { .. })), _) | (Err(cause), Some(_)) => {
                return Err(cause.into());
            }
            (Ok(zones), _) => in_parallel(zones.into_iter(), |_closed| Ok(()))?,
            // Any other trouble is one recorder's, which will say so itself.
            (Err(_), None) => {}
        }
        if let Some((file, spool)) = new_file {
            feed::compare(file, &[(spool, &bundle.share)], cluster)?;
        }
        Ok(inputs)
    }

    /// Takes ports, and tells clients of them and of the settings.
    fn announce(
        &mut self,
        bundle: &mut HostBundle,
        preferred_port: Option<u16>,
    ) -> Result<(), Error> {
        self.take_ports(bundle, preferred_port)?;
        inventory::write(&self.path, &bundle.settings, Some(&bundle.network))?;
        feed::tidy(&self.path, bundle.settings.inputs);
        Ok(())
    }

    fn take_ports(&mut self, bundle: &mut HostBundle, preferred: Option<u16>) -> Result<(), Error> {
        let base_port = self.ports.insert(PortClaim::new(bundle.share.ports, preferred)?).base;
        bundle.network.directory.hosts.values_mut().for_each(|host| host.base_port = base_port);
        bundle.network.draw_key();
        Ok(())
    }

    /// Makes room for a new run. It deletes only what an unfinished creation left.
    fn clear(&self) -> Result<(), Error> {
        use names::{FEED, MODEL, NETWORK, ORIGIN, PLAN_INFO, RECORDERS, SETTINGS, SHARE};
        let mark = self.path.join(names::CREATING);
        let ours = [RECORDERS, FEED, SHARE, ORIGIN, MODEL, PLAN_INFO, NETWORK, SETTINGS]
            .map(|name| self.path.join(name));
        for path in ours.iter().filter(|path| path.exists()) {
            if !mark.exists() {
                return Err(Error::Refused(format!(
                    "{} is in the way of a new run, and there is no {} to resume from",
                    path.display(),
                    names::MANIFEST,
                )));
            }
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
                .at(path)?;
        }
        net::files::write_private(&mark, b"").at(&mark)
    }

    fn finish_creating(&self) -> Result<(), Error> {
        let mark = self.path.join(names::CREATING);
        if mark.exists() {
            fs::remove_file(&mark).and_then(|()| net::files::sync(&self.path)).at(&mark)?;
        }
        Ok(())
    }
}

/// Writes the files that follow from a plan, but for the manifest and the settings.
pub(crate) fn write_plan(
    dir: &Path,
    planned: &Planned,
    automatic: bool,
    run_options: &RunOptions,
) -> Result<(deploy::Manifest, deploy::share::Share, deploy::Settings), Error> {
    let (Blueprint { manifest, mut shares }, plan_info) = rayon::join(
        || Blueprint::local(planned, run_options.standby),
        || crate::plan_info::of(planned),
    );
    let share = shares.pop().expect("there is one host");
    let spool = |file: &Path| feed::spool(file, feed::checksum(file)?, &manifest, &[(dir, &share)]);
    let (inputs, written) =
        rayon::join(|| run_options.file.as_deref().map(spool).transpose(), || share.write(dir));
    let settings = run_options.settle(inputs?);
    written?;

    let origin = Origin {
        placement: planned.placement.clone(),
        automatic,
        options: Origin::describe(&planned.options),
        parts: Some(parts(&planned.graph, &planned.placement)),
    };
    stored::write(&dir.join(names::ORIGIN), &origin)?;
    stored::write(&dir.join(names::MODEL), &planned.model)?;
    stored::write(&dir.join(names::PLAN_INFO), &plan_info)?;
    Ok((manifest, share, settings))
}
