//! A host's part in a change that gives it an input.
//!
//! It opens a port for that input ahead, so that its driver has a reading, and its linker has the link, when the plan begins.

use crate::catalogue::{self, Catalogue, Port, Prospect};
use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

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
            // The next plan's links must not carry this plan's values.
            links.outputs.retain(|it| catalogue.streams.iter().all(|own| own.column != it.column));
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

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    fn column(name: &str) -> Value {
        json!({"name": name, "kind": "Bool"})
    }

    /// That of a host whose `outputs` are all linked, under this `version`.
    fn catalogue(dir: &Path, inputs: &[&str], outputs: &[&str], version: u32) -> Vec<u8> {
        let signal = |name: &&str| json!({"column": column(name)});
        let link = |name: &&str| json!({"column": column(name), "input": "x", "version": version});
        let places = Vec::from_iter(0..inputs.len());
        let port = json!({
            "controller": "hut", "instance": "Home", "path": dir.join("hut"), "is_paired": false,
            "inputs": places, "input_steps": places, "streams": [], "steps": [], "linked": [],
        });
        let network = json!({
            "trust": [], "notices": [], "listen": "127.0.0.1:0", "own": ["west", 1], "peers": [],
        });
        let links = json!({
            "area": "west", "sources": {}, "outputs": Vec::from_iter(outputs.iter().map(link)),
            "limit": {"oldest_ms": 500, "same_tick_ms": 500}, "network": network,
        });
        let whole = json!({
            "format": catalogue::FORMAT, "run": version, "clock_offsets": "", "max_age_ms": 500,
            "inputs": Vec::from_iter(inputs.iter().map(signal)), "numbers": places, "fed": [],
            "streams": Vec::from_iter(outputs.iter().map(signal)), "modbus": [],
            "ports": [port], "links": links,
        });
        serde_json::to_vec(&whole).unwrap()
    }

    #[test]
    fn an_output_that_is_here_already_is_offered_only_under_the_present_plans_links() {
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path();
        let present = catalogue::text(dir, &catalogue(dir, &[], &["busy"], 0)).unwrap();
        fs::write(dir.join(catalogue::FILE), present).unwrap();
        let next = catalogue(dir, &["track"], &["busy", "moved"], 1);
        let links = Prospect::new(dir, &next).unwrap().unwrap().catalogue.links.unwrap();
        let offered = links.outputs.iter().map(|it| (&*it.column.name, it.version));
        assert_eq!(Vec::from_iter(offered), [("busy", 0), ("moved", 1)]);
    }
}
