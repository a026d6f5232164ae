//! A host's part in handing the watch over an input to another host, when a change moves it.
//!
//! The host that gains the input opens a port for it ahead, so that both hosts' drivers watch it for a
//! while. Its driver raises a gap there, as at any first reading. If the old host holds no alarm once
//! the old plan has ended, that gap gets a receipt. So whatever goes wrong leaves the safe value to be
//! latched once.

use crate::catalogue::{self, Catalogue, Port, Prospect};
use crate::{LEASE, since_boot};
use cells::{DriverSide, NodeSide};
use port::Sealed;
use protocol::field::{Survey, show_verdicts};
use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

/// How long a host waits for a driver's next scan.
const NEXT_SCAN: Duration = LEASE.saturating_mul(5);

fn read_catalogue(dir: &Path) -> io::Result<(Catalogue, u64)> {
    let file = File::open(dir.join(catalogue::FILE))?;
    Ok((serde_json::from_reader(io::BufReader::new(&file))?, file.metadata()?.ino()))
}

impl Prospect {
    /// The catalogue in `dir`, with the inputs that the `next` one adds to it. None if it adds none.
    pub fn new(dir: &Path, next: &[u8]) -> io::Result<Option<Self>> {
        let next: Catalogue = serde_json::from_slice(next)?;
        let (mut catalogue, extends) = read_catalogue(dir)?;
        let known = HashSet::<_>::from_iter(catalogue.inputs.iter().map(|it| &it.column.name));
        let is_new = Vec::from_iter(next.inputs.iter().map(|it| !known.contains(&it.column.name)));
        let (first_input, first_port) = (catalogue.inputs.len(), catalogue.ports.len());
        // A signal that no port carries is ignored.
        catalogue.inputs.extend(next.inputs);
        catalogue.numbers.extend(next.numbers);
        for port in next.ports {
            let inputs = port.inputs.iter().filter(|&&at| is_new[at]).map(|at| first_input + at);
            let (inputs, path) = (Vec::from_iter(inputs), port.path.with_extension("ahead"));
            let port = Port { inputs, path, streams: Vec::new(), is_paired: false, ..port };
            if !port.inputs.is_empty() {
                cells::Observer::open(&port.path, &port.shape().layout())
                    .map_err(io::Error::other)?;
                catalogue.ports.push(port);
            }
        }
        Ok((catalogue.ports.len() > first_port).then_some(Self { extends, first_port, catalogue }))
    }

    /// The inputs that the host gains, of those that have a safe value.
    pub fn gained(&self) -> BTreeSet<String> {
        let inputs = self.catalogue.ports[self.first_port..].iter().flat_map(|port| &port.inputs);
        let signals = inputs.map(|&at| &self.catalogue.inputs[at]).filter(|it| it.safe.is_some());
        signals.map(|it| it.column.name.clone()).collect()
    }

    /// Tells the drivers that all is logged of the `clear` inputs up to a time, and not of the others.
    pub fn settle(&self, until: Duration, clear: &BTreeSet<String>) -> Result<(), cells::Error> {
        let Catalogue { ports, inputs, run, .. } = &self.catalogue;
        for port in &ports[self.first_port..] {
            let layout = port.shape().layout();
            let mut cells = Sealed::new(NodeSide::open(&port.path, &layout)?, &layout, *run);
            let is_clear = |place: usize| clear.contains(&inputs[port.inputs[place]].column.name);
            show_verdicts(port.shape(), &mut cells, until, is_clear);
        }
        Ok(())
    }

    /// Takes back the one in `dir`, if there is one.
    pub fn withdraw(dir: &Path) -> io::Result<()> {
        match fs::remove_file(dir.join(catalogue::PROSPECT)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}

/// Tells `hear` of each wanted input in the catalogue in `dir`, with its port's position and whether
/// the safe value is still to be latched. One that holds no alarm is left out unless it gets a new scan.
pub fn survey(
    dir: &Path,
    wanted: &BTreeSet<String>,
    mut hear: impl FnMut(&str, usize, bool),
) -> io::Result<()> {
    let (asked, (catalogue, _)) = (since_boot(), read_catalogue(dir)?);
    let name = |at: usize| &catalogue.inputs[at].column.name;
    for (position, port) in catalogue.ports.iter().enumerate() {
        if !port.inputs.iter().any(|&at| wanted.contains(name(at))) {
            continue;
        }
        let mut cells = DriverSide::open(&port.path, &port.shape().layout(), catalogue.run)
            .map_err(io::Error::other)?;
        let found = loop {
            let (now, all) = (since_boot(), Survey::take(port.shape(), &mut cells));
            let all = port.inputs.iter().map(|&at| name(at)).zip(all);
            let found = Vec::from_iter(all.filter(|(name, _)| wanted.contains(*name)));
            let is_due = |it: &Survey| it.read.is_some_and(|it| it < asked && now < it + NEXT_SCAN);
            if !found.iter().any(|(_, it)| is_due(it)) {
                break found;
            }
            std::thread::sleep(Duration::from_millis(1));
        };
        let found = found.into_iter().filter(|(_, it)| it.is_held() || it.read >= Some(asked));
        found.for_each(|(name, it)| hear(name, position, it.is_held()));
    }
    Ok(())
}
