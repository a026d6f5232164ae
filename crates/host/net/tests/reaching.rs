//! Hosts that are listed by name, and hosts of another version.

use axum::{Router, routing::get};
use net::{Client, Endpoint, Network, Server};
use std::io::{BufRead, BufReader, Write};
use std::time::Duration;

const LIMIT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn a_host_is_reached_at_its_proven_address_and_by_its_name_once_that_is_dead() {
    let (dir, mut network) = (tempfile::tempdir().unwrap(), Network::loopback());
    network.directory.hosts.get_mut(&0).unwrap().address = "localhost".into();
    network.directory.moves = Some(dir.path().join("moves.json"));
    let proven = dir.path().join("address-of-localhost");
    std::fs::write(&proven, "127.0.0.9").unwrap();
    for address in ["127.0.0.9", "127.0.0.1"] {
        let server = Server::bind(&network, format!("{address}:0").parse().unwrap()).unwrap();
        let to = Endpoint { host: 0, port: server.port() };
        server.spawn(Router::new().route("/", get(address))).unwrap();
        assert_eq!(Client::new(&network).unwrap().get(to, "/", LIMIT).await.unwrap(), address);
        let is_stored = async {
            while std::fs::read_to_string(&proven).unwrap() != address {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(LIMIT, is_stored).await.unwrap();
    }
}

#[tokio::test]
async fn a_reply_that_cannot_be_read_names_the_servers_version() {
    for (header, named) in
        [("", "an earlier version"), ("lockstep-version: 9.1.0\r\n", "version 9.1.0")]
    {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let to = Endpoint { host: 0, port: listener.local_addr().unwrap().port() };
        std::thread::spawn(move || {
            for (status, mut stream) in
                [200, 200, 404].into_iter().zip(listener.incoming().flatten())
            {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let head = format!("HTTP/1.1 {status} \r\n{header}connection: close\r\n");
                write!(stream, "{head}content-length: 1\r\n\r\n?").unwrap();
            }
        });
        let client = Client::new(&Network::loopback()).unwrap();
        let errors = [
            client.get_packed::<bool>(to, "/", LIMIT).await.unwrap_err(),
            client.get_json::<bool>(to, "/", LIMIT).await.unwrap_err(),
            client.get(to, "/", LIMIT).await.unwrap_err(),
        ];
        for error in errors.map(|it| it.to_string()) {
            assert!(error.contains(&format!("it runs {named} of lockstep")), "{error}");
        }
    }
}
