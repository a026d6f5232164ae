//! A host's part in a change that moves an input.
//!
//! The host that gains the input opens a port for it ahead, so that both hosts' drivers watch it for a
//! while. `change` then [compares](protocol::field::Move) what they have counted.

use crate::catalogue::{self, Catalogue, Port, Prospect};
use crate::opened::{Opened, Scope};
use crate::{Error, Instance, since_boot};
use cells::DriverSide;
use protocol::field::{Sighting, latest_points};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// One source of one input.
#[derive(Serialize, Deserialize)]
pub struct Found {
    pub input: String,
    pub instance: Instance,
    /// Whether it is of the staged plan only.
    pub is_ahead: bool,
    pub sighting: Sighting,
    /// Whether later scans may be waiting for its driver, as in the pipe of one that is paused.
    pub has_queue: bool,
}

/// What the drivers in `dir` have counted of these inputs, and of any that share their ports.
pub fn look(dir: &Path, staged: u64, inputs: Vec<String>) -> Result<Vec<Found>, Error> {
    let (mut scope, mut found) = (Scope::new(dir, None), Vec::new());
    scope.names = Some(inputs.into());
    let host = match Opened::read(scope) {
        Err(Error::NotStarted(_)) => return Ok(found),
        opened => opened?,
    };
    let (catalogue, has_queue) = (host.catalogue(), crate::owners::queues(dir));
    for (number, port) in host.ports().enumerate() {
        let is_ahead = host.is_ahead(number);
        if !port.path.exists() || is_ahead && catalogue.staged != Some(staged) {
            continue;
        }
        let mut cells = DriverSide::open(&port.path, &port.shape().layout(), catalogue.run)?;
        // A driver gives its queue up only after it has shown all that was in it.
        let queues = port.inputs.iter().map(|&at| has_queue(port.instance, catalogue.numbers[at]));
        let queues = queues.collect::<Result<Vec<_>, _>>()?;
        let (points, now) = (latest_points(port.shape(), &mut cells), since_boot());
        let inputs = port.inputs.iter().zip(points).zip(queues);
        found.extend(inputs.filter_map(|((&at, point), has_queue)| {
            let sighting =
                point.map(|it| Sighting { watch: it.watch, age: now.saturating_sub(it.taken) })?;
            let input = catalogue.inputs[at].column.name.clone();
            Some(Found { input, instance: port.instance, is_ahead, sighting, has_queue })
        }));
    }
    Ok(found)
}

fn read_catalogue(dir: &Path) -> io::Result<(Catalogue, u64)> {
    let file = File::open(dir.join(catalogue::FILE))?;
    Ok((catalogue::parse(dir, io::read_to_string(&file)?.as_bytes())?.0, file.metadata()?.ino()))
}

impl Prospect {
    /// The catalogue in `dir`, with the inputs that the `next` one adds to it. None if it adds none.
    pub fn new(dir: &Path, next: &[u8]) -> io::Result<Option<Self>> {
        let next: Catalogue = serde_json::from_slice(next)?;
        let (mut catalogue, extends) = read_catalogue(dir)?;
        let known = HashSet::<_>::from_iter(catalogue.inputs.iter().map(|it| &it.column.name));
        let is_new = Vec::from_iter(next.inputs.iter().map(|it| !known.contains(&it.column.name)));
        let (first_input, first_port) = (catalogue.inputs.len(), catalogue.ports.len());
        if let Some(mut links) = next.links {
            links.sources.retain(|input, _| !known.contains(input));
            links.network.notices.clear();
            let present = catalogue.links.get_or_insert_with(|| links.clone());
            present.sources.extend(links.sources);
            present.outputs.extend(links.outputs);
            present.network.trust.extend(links.network.trust);
            present.network.peers.extend(links.network.peers);
            present.limit.oldest_ms = present.limit.oldest_ms.max(links.limit.oldest_ms);
            present.limit.same_tick_ms = present.limit.same_tick_ms.max(links.limit.same_tick_ms);
        }
        catalogue.staged = Some(next.run);
        // A signal that no port carries is ignored.
        catalogue.inputs.extend(next.inputs);
        catalogue.numbers.extend(next.numbers);
        for port in next.ports {
            let inputs = port.inputs.iter().filter(|&&at| is_new[at]).map(|at| first_input + at);
            let (inputs, path) = (Vec::from_iter(inputs), port.path.with_extension("ahead"));
            let (streams, steps, linked) = Default::default();
            let port = Port { inputs, path, streams, steps, linked, is_paired: false, ..port };
            if !port.inputs.is_empty() {
                cells::Observer::open(&port.path, &port.shape().layout())
                    .map_err(io::Error::other)?;
                catalogue.ports.push(port);
            }
        }
        Ok((catalogue.ports.len() > first_port).then_some(Self { extends, first_port, catalogue }))
    }

    /// Takes back the one in `dir`, if there is one.
    pub fn withdraw(dir: &Path) -> io::Result<()> {
        match fs::remove_file(dir.join(catalogue::PROSPECT)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}
