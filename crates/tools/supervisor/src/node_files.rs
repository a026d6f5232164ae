//! A plan's files and ports in shared memory, which can be made before it begins.
//!
//! Both channels of a controller or a driver believe these files. So each file that decides a value is worked out
//! twice, and the plan that it comes from is then checked for damage.

use super::instruments::Instruments;
use super::memory::{self, Memory};
use anyhow::{Context, Result};
use deploy::faults::Fault;
use deploy::{Config, HostBundle, stored};
use rayon::prelude::*;
use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub struct NodeFiles {
    pub memory: Memory,
    pub instruments: Instruments,
    /// For the drivers, once the plan begins.
    pub catalogue: Catalogue,
    /// Whether the nodes have been told where they begin.
    pub is_open: bool,
    /// Whether the drivers have been given the catalogue.
    pub has_drivers: bool,
}

/// The text of the drivers' catalogue, in two copies that were made apart.
#[derive(Default)]
pub struct Catalogue([Vec<u8>; 2]);

impl Catalogue {
    pub fn text(&self) -> Result<&[u8]> {
        let [text, copy] = &self.0;
        ensure_sound(text == copy).map(|()| &text[..])
    }
}

fn ensure_sound(is_sound: bool) -> Result<()> {
    Fault::Program.unless(is_sound).context("the supervisor has failed a check on itself")
}

/// Where the node with this file finds its part of the plan's [`deploy::Opening`].
pub fn opening_file(node_file: &Path) -> PathBuf {
    node_file.with_extension("opening")
}

fn write(file: &Path, bytes: &[u8]) -> Result<()> {
    fs::write(file, bytes).with_context(|| file.display().to_string())
}

fn proofread(file: &Path, bytes: &[u8]) -> Result<()> {
    ensure_sound(fs::read(file).with_context(|| file.display().to_string())? == bytes)
}

impl NodeFiles {
    /// Gives every node its file and its port, in a new directory.
    pub fn new(bundle: &HostBundle) -> Result<Self> {
        crate::linker::ensure(bundle)?;
        let mut memory = Memory::create(bundle.port_bytes(), &bundle.data)
            .context("cannot make a directory for the ports")?;
        let written = bundle.nodes(memory.path()).map(|(node, id, config)| {
            write(&memory.node_file(&node.name), &config.bytes()).map(|()| (node, id, config))
        });
        let mut instruments = Instruments::default();
        for (node, id, config) in written.collect::<Result<Vec<_>>>()? {
            if let Config::Medium(config) = &config {
                // So that every port is in the first inventory.
                for port in &config.ports {
                    File::options().create(true).append(true).mode(0o600).open(&port.path)?;
                }
            }
            instruments.add(node, id, &config)?;
            crate::discard(config);
        }
        let catalogue =
            Catalogue([bundle.make_field(memory.path())?, bundle.make_field(memory.path())?]);
        // A medium cannot make a seal, and a recorder is outvoted.
        bundle
            .nodes(memory.path())
            .filter(|(.., config)| matches!(config, Config::Controller(_) | Config::Feeder(_)))
            .try_for_each(|(node, _, config)| {
                proofread(&memory.node_file(&node.name), &config.bytes())
            })?;
        ensure_sound(bundle.is_intact())?;
        memory.take_inventory()?;
        Ok(Self { catalogue, memory, instruments, is_open: false, has_drivers: false })
    }
}

/// Tells the nodes in this directory where they begin.
pub fn open(ports: &Path, bundle: &HostBundle) -> Result<()> {
    bundle.share.members.par_iter().try_for_each(|member| {
        let file = opening_file(&memory::node_file(ports, &member.node.name));
        let opening = || stored::encode(&bundle.opening.for_jobs([&member.job]));
        write(&file, &opening())?;
        proofread(&file, &opening())
    })?;
    ensure_sound(bundle.is_opening_intact())
}
