//! Gives the hosts of a deployment file their addresses.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::net::Ipv4Addr;
use toml::{Table, Value};

pub const FIRST_PORT: usize = 7_400;
/// For each of the hosts that share an address.
const PORTS: usize = 64;
/// What the planner assumes of a host whose address is not a loopback one.
const DATAGRAM_US: i64 = 120;

#[derive(Clone, Copy)]
pub enum Addresses<'a> {
    Loopback,
    /// With none listed, the hosts keep those of the file.
    Listed(&'a [String]),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    pub address: Option<String>,
    pub domain: Option<String>,
    pub cores: Option<f64>,
}

/// So many hosts with standbys, each a domain of its own.
pub fn plain(hosts: usize) -> Table {
    let host = |number| Table::from_iter([("name".into(), format!("h{number}").into())]);
    let hosts = Vec::from_iter((0..hosts).map(host));
    Table::from_iter([("standby".into(), true.into()), ("host".into(), hosts.into())])
}

/// They come last, and each is a domain of its own.
pub fn add_spares(file: &mut Table, spares: usize) {
    let spare = |number| {
        Table::from_iter([
            ("name".into(), format!("spare{number}").into()),
            ("spare".into(), true.into()),
        ])
    };
    if let Some(hosts) = file.get_mut("host").and_then(Value::as_array_mut) {
        hosts.extend((0..spares).map(spare).map(Value::Table));
    }
}

/// Reads a file so that loopback addresses leave its plan as it is on separate machines.
pub fn parse(text: &str) -> Result<Table> {
    let mut file: Table = text.parse()?;
    file.entry("datagram_us").or_insert(DATAGRAM_US.into());
    Ok(file)
}

pub fn place(file: &mut Table, addresses: Addresses) -> Result<Vec<Host>> {
    let hosts = file.get_mut("host").and_then(Value::as_array_mut);
    let hosts = hosts.context("the deployment file has no [[host]]")?;
    // Trials that run side by side are unlikely to draw the same block.
    let block = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1).to_bits();
    let count = hosts.len();
    for (number, host) in hosts.iter_mut().enumerate() {
        let host = host.as_table_mut().context("a [[host]] is not a table")?;
        let (address, place) = match addresses {
            Addresses::Listed([]) => continue,
            Addresses::Loopback => (Ipv4Addr::from_bits(block + number as u32).to_string(), 0),
            Addresses::Listed(all) => {
                ensure!(all.len() <= count, "there are {} addresses for {count} hosts", all.len());
                (all[number * all.len() / count].clone(), number % count.div_ceil(all.len()))
            }
        };
        host.insert("address".into(), address.into());
        host.insert("base_port".into(), ((FIRST_PORT + place * PORTS) as i64).into());
    }
    Ok(Value::Array(hosts.clone()).try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn hosts_that_share_a_machine_get_different_ports() {
        let mut file = plain(8);
        place(&mut file, Addresses::Listed(&["a", "b", "c"].map(String::from))).unwrap();
        let socket = |host: &Value| format!("{}:{}", host["address"], host["base_port"]);
        let sockets: HashSet<_> = file["host"].as_array().unwrap().iter().map(socket).collect();
        assert_eq!(sockets.len(), 8);
    }
}
