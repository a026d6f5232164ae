//! The medium's own loop, on real sockets and clocks.

use crate::world::{World, key};
use net::Host;
use node::Error;
use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, Instant};

#[test]
fn media_carry_cells_over_udp_until_the_directory_replaces_their_hosts() {
    let mut world = World::stopped(2, 2, 1);
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = sockets.map(|socket| socket.local_addr().unwrap());
    let host = |generation| Host {
        name: "here".into(),
        address: "localhost".into(),
        generation,
        key: key(0).public(),
        ..Host::default()
    };
    let mut media = Vec::new();
    for (index, site) in world.sites.iter_mut().enumerate() {
        let config = &mut site.config;
        config.directory.hosts = [(0, host(0)), (1, host(0))].into();
        config.directory.moves = Some(config.panel.with_file_name("moves.json"));
        config.key = key(0);
        config.listen = addresses[index];
        config.endpoint.port = addresses[index].port();
        config.peers[0].endpoint.port = addresses[1 - index].port();
        let config = config.clone();
        media.push(thread::spawn(|| node::medium::run(config)));
    }
    let deadline = Instant::now() + Duration::from_secs(60);
    for value in 1..=5 {
        world.write_all(value, 1_128);
        while !world.all_see(value) {
            assert!(Instant::now() < deadline, "{value} never arrived");
            thread::sleep(Duration::from_millis(1));
        }
    }
    for number in 0..2 {
        let news = world.sites[0].config.directory.learn(&[(number, host(1))].into());
        assert_eq!(news.unwrap(), [number]);
    }
    for medium in media {
        assert!(
            matches!(medium.join().unwrap(), Err(Error::Replaced(by)) if by.tenure.generation == 1)
        );
    }
}
