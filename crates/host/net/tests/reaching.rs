//! Hosts that are listed by name, and hosts of another protocol.

use axum::{Router, routing::get};
use net::{Client, Endpoint, Network, Server};
use std::io::{BufRead, BufReader, Read, Write};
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
async fn a_reply_of_another_protocol_is_refused_by_name() {
    for (header, named) in [
        ("", "an earlier protocol,"),
        ("lockstep-version: 0.5.0\r\n", "an earlier protocol (lockstep 0.5.0)"),
        ("lockstep-version: 9.1.0\r\nlockstep-protocol: 99\r\n", "protocol 99 (lockstep 9.1.0)"),
    ] {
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
            assert!(error.contains(&format!("it speaks {named}")), "{error}");
        }
    }
}

#[test]
fn a_request_of_another_protocol_is_refused_by_name_unless_it_leads_to_an_upgrade() {
    let network = Network::loopback();
    let server = Server::bind(&network, "127.0.0.1:0".parse().unwrap()).unwrap();
    let port = server.port();
    server.spawn(Router::new().fallback("served")).unwrap();
    let ask = |path: &str, headers: &str| {
        let mut stream = std::net::TcpStream::connect(("127.0.0.1", port)).unwrap();
        let head = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n");
        write!(stream, "{head}{headers}\r\n").unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).map(|_| reply).unwrap()
    };
    let later = "lockstep-plan: 0\r\nlockstep-protocol: 99\r\n";
    assert!(ask("/v1/nodes", later).ends_with("and the caller protocol 99"));
    assert!(ask("/v1/nodes", "lockstep-plan: 0\r\n").ends_with("an earlier protocol"));
    assert!(ask("/v1/upgrade", later).ends_with("served"));
    assert!(ask("/v1/nodes", "").ends_with("served"));
}
