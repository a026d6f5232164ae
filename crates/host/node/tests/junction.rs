//! One medium with a thousand neighbours, each a host with a key of its own, in virtual time.

use cells::NodeSide;
use net::{Directory, Endpoint, Host, Key};
use node::clock::Clock;
use node::medium::{Attached, Boot, Config, Medium, Peer};
use port::{Cell, Cells, Layout, NodeId};
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

const NEIGHBOURS: u32 = 1_000;
const PERIOD: Duration = Duration::from_millis(2);

/// Site 0 is the junction, and a site's port is its number.
fn open(site: u32, keys: &[Key], dir: &Path) -> (Medium, NodeSide) {
    let others = if site == 0 { 1..=NEIGHBOURS } else { 0..=0 };
    let endpoint = |host| Endpoint { host, port: host as u16 };
    let host = |it: u32| {
        (
            it,
            Host {
                address: "127.0.0.1".into(),
                key: keys[it as usize].public(),
                ..Host::default()
            },
        )
    };
    let cell = |from: u32, to: u32, other| Cell {
        id: from * (NEIGHBOURS + 1) + to,
        peer: Some(NodeId::Controller(other)),
        bytes: 8,
    };
    let layout = Layout {
        outgoing: others.clone().map(|it| cell(site, it, it)).collect(),
        incoming: others.clone().map(|it| cell(it, site, it)).collect(),
    };
    let path = dir.join(site.to_string());
    let node = NodeSide::open(&path, &layout).unwrap();
    let peer = |it| Peer::direct(it, endpoint(it), vec![NodeId::Controller(it)]);
    let config = Config {
        run: 1,
        key: keys[site as usize],
        clock: Clock { period: PERIOD, drift_ppm: 0.0, jitter: Duration::ZERO, seed: 0 },
        segment: site,
        endpoint: endpoint(site),
        listen: ([127, 0, 0, 1], site as u16).into(),
        directory: Directory {
            hosts: others.clone().chain([site]).map(host).collect(),
            ..net::Network::loopback().directory
        },
        panel: path.with_extension("panel"),
        ports: vec![Attached { node: NodeId::Controller(site), path, layout, lamps: None }],
        peers: others.map(peer).collect(),
        copies: Default::default(),
    };
    (Medium::open(&config, Boot { started_ns: 0, nonce: site.into() }).unwrap(), node)
}

#[test]
fn a_junction_exchanges_cells_with_a_thousand_hosts_at_one_refresh() {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let keys = Vec::from_iter((0..=NEIGHBOURS).map(|_| Key::random()));
    let (mut media, mut nodes): (Vec<_>, Vec<_>) =
        (0..=NEIGHBOURS).map(|site| open(site, &keys, dir.path())).unzip();
    let mut times = (0..).step_by(PERIOD.as_nanos() as usize);
    let mut refresh = || {
        let (now_ns, mut sent) = (times.next().unwrap(), Vec::<(SocketAddr, Vec<u8>)>::new());
        for medium in &mut media {
            medium.refresh(now_ns, &mut |to, it: &[u8]| sent.push((to, it.into()))).unwrap();
        }
        while let Some((to, datagram)) = sent.pop() {
            let mut wire = |to, it: &[u8]| sent.push((to, it.into()));
            media[usize::from(to.port())].receive(now_ns, &datagram, &mut wire);
        }
    };
    refresh();
    for neighbour in 0..NEIGHBOURS as usize {
        nodes[0].write(neighbour, &neighbour.to_le_bytes());
        nodes[neighbour + 1].write(0, &(!neighbour).to_le_bytes());
    }
    refresh();
    for neighbour in 0..NEIGHBOURS as usize {
        let mut samples = [[0; 8]; 2];
        nodes[neighbour + 1].read(0, &mut samples[0]);
        nodes[0].read(neighbour, &mut samples[1]);
        assert_eq!(samples.map(usize::from_le_bytes), [neighbour, !neighbour]);
    }
}
