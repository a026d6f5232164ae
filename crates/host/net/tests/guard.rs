//! Who is let in, on real sockets.

use axum::{Extension, Router, body::Body, routing::get};
use net::{Authority, Client, Credentials, Endpoint, Error, Host, Network, Sender, Server};
use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

const LIMIT: Duration = Duration::from_secs(20);

fn serve(network: &Network) -> Endpoint {
    serve_at_most(network, usize::MAX)
}

fn serve_at_most(network: &Network, connections: usize) -> Endpoint {
    let server = Server::bind(network, ([127, 0, 0, 1], 0).into()).unwrap().at_most(connections);
    let endpoint = Endpoint { host: 0, port: server.port() };
    let echo = get(async || "hello").post(async |body: net::Bytes| body);
    let endless =
        async || Body::from_stream(futures_util::stream::pending::<Result<String, Error>>());
    let routes = Router::new()
        .route("/open", echo.clone())
        .route("/endless", get(endless).post(endless))
        .route("/peer/log", echo)
        .route("/peer/who", get(async |Extension(Sender(host))| host.to_string()));
    server.spawn(routes).unwrap();
    endpoint
}

/// Host 0's network, which knows of a host 1.
fn deployment() -> Network {
    deployment_of(&Authority::new().unwrap()).0
}

/// The same with host 1's credentials.
fn deployment_of(authority: &Authority) -> (Network, Credentials) {
    let mut directory = Network::loopback().directory;
    directory.hosts.insert(1, directory.hosts[&0].clone());
    let [credentials, other] =
        [0, 1].map(|host| authority.admit(host, directory.hosts.get_mut(&host).unwrap()).unwrap());
    (Network { credentials, directory }, other)
}

fn client(network: &Network, credentials: Credentials) -> Client {
    Client::new(&Network { credentials, ..network.clone() }).unwrap()
}

fn status<T>(outcome: Result<T, Error>) -> u16 {
    match outcome {
        Ok(_) => 200,
        Err(Error::Refused { status, .. }) => status,
        Err(other) => panic!("{other}"),
    }
}

fn status_without_token(to: Endpoint, request: &str, host: &str) -> u16 {
    let mut stream = TcpStream::connect(("127.0.0.1", to.port)).unwrap();
    write!(stream, "{request} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).unwrap();
    reply[9..12].parse().unwrap()
}

#[test]
fn without_a_token_only_reads_that_name_loopback_pass() {
    for network in [Network::loopback(), deployment()] {
        let to = serve(&network);
        for host in ["127.0.0.1:80", "localhost", "[::1]:7"] {
            assert_eq!(status_without_token(to, "GET /open", host), 200);
        }
        assert_eq!(status_without_token(to, "GET /open", "127.0.0.1.example.org"), 401);
        assert_eq!(status_without_token(to, "POST /open", "localhost"), 401);
        assert_eq!(status_without_token(to, "GET /peer/log", "localhost"), 401);
    }
}

#[tokio::test]
async fn clients_change_state_but_only_hosts_use_peer_routes() {
    let (local, authority) = (Network::loopback(), Authority::new().unwrap());
    let users = [local.credentials.of_client(), authority.client().unwrap()];
    for (network, user) in [local, deployment_of(&authority).0].into_iter().zip(users) {
        let to = serve(&network);
        let user = client(&network, user);
        assert_eq!(user.post(to, "/open", "ping", LIMIT).await.unwrap(), "ping");
        assert_eq!(status(user.get(to, "/peer/log", LIMIT).await), 403);
        let host = Client::new(&network).unwrap();
        assert_eq!(host.get(to, "/peer/log", LIMIT).await.unwrap(), "hello");
    }
}

#[tokio::test]
async fn another_runs_credentials_read_nothing() {
    let local = Network::loopback();
    let stranger = client(&local, Credentials::for_loopback());
    assert_eq!(status(stranger.get(serve(&local), "/open", LIMIT).await), 401);

    let stranger = Client::new(&deployment()).unwrap();
    let outcome = stranger.get(serve(&deployment()), "/open", LIMIT).await;
    let Err(Error::Unreachable { cause, .. }) = &outcome else { panic!("{outcome:?}") };
    assert!(cause.contains("another deployment"), "{cause}");
}

#[tokio::test]
async fn a_host_speaks_only_as_itself_and_only_to_peer_routes() {
    let authority = Authority::new().unwrap();
    let (network, other) = deployment_of(&authority);
    let (to, neighbour) = (serve(&network), client(&network, other.clone()));
    assert_eq!(neighbour.get(to, "/peer/who", LIMIT).await.unwrap(), "1");
    assert_eq!(status(neighbour.post(to, "/open", "stop", LIMIT).await), 403);
    let stranger = client(&network, authority.admit(2, &mut Host::default()).unwrap());
    assert_eq!(status(stranger.get(to, "/peer/who", LIMIT).await), 403);

    let by_token =
        |it: &Credentials| client(&network, Credentials { certificate: None, ..it.clone() });
    for tokens in [&other, &other.of_client()] {
        assert_eq!(status(by_token(tokens).post(to, "/open", "stop", LIMIT).await), 401);
    }
    let user = by_token(&authority.client().unwrap());
    assert_eq!(status(user.post(to, "/open", "stop", LIMIT).await), 200);

    let outcome = neighbour.get(Endpoint { host: 1, ..to }, "/peer/who", LIMIT).await;
    assert!(outcome.unwrap_err().to_string().ends_with(": its address runs another host's bundle"));
}

#[tokio::test]
async fn all_but_the_last_of_a_hosts_machines_are_refused_even_within_one_generation() {
    let (dir, authority) = (tempfile::tempdir().unwrap(), Authority::new().unwrap());
    let (mut network, original) = deployment_of(&authority);
    network.directory.moves = Some(dir.path().join("moves.json"));
    let to = serve(&network);
    let mut twins = [(); 2].map(|()| {
        let mut host = Host { generation: 1, ..network.directory.hosts[&1].clone() };
        (authority.admit(1, &mut host).unwrap(), host)
    });
    twins.sort_by_key(|(_, host)| host.tenure());
    let [(lesser, first), (greater, second)] = twins;
    let machines = [original.clone(), lesser, greater].map(|it| client(&network, it));
    let statuses = async || {
        let ask = async |it: &Client| status(it.get(to, "/peer/log", LIMIT).await);
        futures_util::future::join_all(machines.iter().map(ask)).await
    };
    let old = Endpoint { host: 1, ..serve(&Network { credentials: original, ..network.clone() }) };
    let caller = Client::new(&network).unwrap();
    assert_eq!(status(caller.get(old, "/peer/log", LIMIT).await), 200);

    let moved = Host { address: "127.0.0.2".into(), ..first.clone() };
    let learns =
        |number, host: &Host| network.learn(&[(number, host.clone())].into()).unwrap() == [number];
    assert!(!learns(1, &moved) && !learns(0, &first));
    assert_eq!(statuses().await, [200, 200, 200]);
    assert!(learns(1, &first));
    assert_eq!(statuses().await, [410, 200, 200]);
    assert!(learns(1, &second) && !learns(1, &first));
    assert_eq!(statuses().await, [410, 410, 200]);
    let outcome = caller.get(old, "/peer/log", LIMIT).await;
    assert!(outcome.unwrap_err().to_string().contains("has been replaced"));
}

#[tokio::test]
async fn an_oversized_body_is_refused() {
    let network = Network::loopback();
    let (to, client) = (serve(&network), Client::new(&network).unwrap());
    assert_eq!(status(client.post(to, "/open", vec![0; 1 << 20], LIMIT).await), 200);
    assert_eq!(status(client.post(to, "/open", vec![0; (1 << 20) + 1], LIMIT).await), 413);
}

#[test]
fn plain_http_is_never_served_beyond_loopback() {
    let outcome = Server::bind(&Network::loopback(), ([0, 0, 0, 0], 0).into());
    assert!(matches!(outcome, Err(Error::Credentials(_))));
}

fn sent(to: Endpoint, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(("127.0.0.1", to.port)).unwrap();
    stream.set_read_timeout(Some(3 * LIMIT)).unwrap();
    stream.write_all(text.as_bytes()).unwrap();
    stream
}

fn head(request: &str, token: &str, length: usize) -> String {
    let fields = format!("Authorization: Bearer {token}\r\nContent-Length: {length}");
    format!("{request} HTTP/1.1\r\nHost: localhost\r\n{fields}\r\n\r\n")
}

fn is_accepted(stream: &mut TcpStream) -> bool {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    line.ends_with(b"200")
}

#[tokio::test]
async fn no_crowd_keeps_out_a_peer_an_operator_or_a_short_read() {
    let network = Network::loopback();
    let (to, token) = (serve_at_most(&network, 64), &network.credentials.token);
    let mut crowd = Vec::new();
    for (text, is_answered) in [
        (head("GET /endless", token, 0), true),
        (head("POST /endless", token, 0), true),
        (head("GET /open", token, 0), true),
        (head("GET /open", "wrong", 0), true),
        ("GET /op".into(), false),
        (String::new(), false),
    ] {
        for _ in 0..70 {
            let mut stream = sent(to, &text);
            is_answered.then(|| is_accepted(&mut stream));
            crowd.push(stream);
        }
        // Sooner than the server's patience would make room.
        let (limit, peer) = (Duration::from_secs(8), Client::new(&network).unwrap());
        let user = client(&network, network.credentials.of_client());
        assert_eq!(status(peer.get(to, "/peer/log", limit).await), 200, "{text}");
        assert_eq!(status(user.post(to, "/open", "stop", limit).await), 200, "{text}");
        assert_eq!(status(user.get(to, "/open", limit).await), 200, "{text}");
        assert_eq!(status(user.stream(to, "/endless", limit).await), 429, "{text}");
    }
}

#[test]
fn two_thousand_streams_are_served_at_once() {
    if net::open_files() < 6_000 {
        return writeln!(std::io::stderr(), "skipped: the limit on open files is too low").unwrap();
    }
    let network = Network::loopback();
    let (to, text) = (serve(&network), head("GET /endless", &network.credentials.token, 0));
    let mut streams = Vec::from_iter((0..2_000).map(|_| sent(to, &text)));
    assert!(streams.iter_mut().all(is_accepted));
}

#[test]
fn a_refused_connection_and_one_whose_body_never_ends_are_closed() {
    let network = Network::loopback();
    let to = serve(&network);
    for (token, expected) in
        [("wrong", "connection: close"), (&network.credentials.token, "too slowly")]
    {
        let mut reply = String::new();
        sent(to, &head("POST /open", token, 9)).read_to_string(&mut reply).unwrap();
        assert!(reply.contains(expected), "{reply}");
    }
}

#[tokio::test]
async fn a_reader_changes_nothing_by_its_certificate_or_by_its_token() {
    let authority = Authority::new().unwrap();
    let (network, reader) = (deployment_of(&authority).0, authority.reader().unwrap());
    let to = serve(&network);
    let by_token = Credentials { certificate: None, identity: None, ..reader.clone() };
    for reader in [reader, by_token].map(|it| client(&network, it)) {
        assert_eq!(reader.get(to, "/open", LIMIT).await.unwrap(), "hello");
        assert_eq!(status(reader.post(to, "/open", "ping", LIMIT).await), 403);
        assert_eq!(status(reader.post(to, "/v1/read/../../open", "ping", LIMIT).await), 403);
        assert_eq!(status(reader.get(to, "/peer/log", LIMIT).await), 403);
    }
}

#[tokio::test]
async fn a_pass_counts_only_with_its_own_secret_or_certificate_and_its_authoritys_signature() {
    let (authority, other) = (Authority::new().unwrap(), Authority::new().unwrap());
    let network = deployment_of(&authority).0;
    let to = serve(&network);
    let token = |authority, rights| {
        let badge = net::Badge { name: "desk".into(), generation: 0 };
        net::Grant { badge, rights }.token(&[authority]).unwrap()
    };
    let (strong, weak) = (token(&authority, None), token(&authority, Some(Default::default())));
    let (pass, secret) = (strong.rsplit_once('.').unwrap().0, weak.rsplit_once('.').unwrap().1);
    let desk = authority.operator(&weak).unwrap();
    let bearer = |token| Credentials { token, certificate: None, ..desk.clone() };
    for (credentials, expected) in [
        (authority.operator(&strong).unwrap(), 200),
        (bearer(strong.clone()), 200),
        (desk.clone(), 403),
        (bearer(weak.clone()), 403),
        (Credentials { acts_for: Some(pass.into()), ..desk.clone() }, 403),
        (Credentials { token: strong.clone(), ..desk.clone() }, 401),
        (bearer(format!("{pass}.{secret}")), 401),
        (bearer(token(&other, None)), 401),
    ] {
        assert_eq!(
            status(client(&network, credentials).post(to, "/open", "", LIMIT).await),
            expected
        );
    }
}
