//! What a revoked bundle, or another area's, can still do on real sockets.

use axum::{Json, Router, routing::get};
use net::revocations::{self, Listing};
use net::{Authority, Badge, Client, Credentials, Endpoint, Error, Grant, Network, Rights};
use net::{Server, Wardens};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

const LIMIT: Duration = Duration::from_secs(20);

/// Host 0 serves, and has host 1 for its keeper if that has a port.
struct Area {
    authority: Authority,
    network: Network,
    keeper: Network,
    dir: tempfile::TempDir,
}

fn badge(name: &str) -> Badge {
    Badge { name: name.into(), generation: 0 }
}

fn spawn(server: Server) -> Endpoint {
    let port = server.port();
    server.spawn(Router::new().fallback(async |body: net::Bytes| body)).unwrap();
    Endpoint { host: 0, port }
}

fn bind(network: &Network) -> Server {
    Server::bind(network, ([127, 0, 0, 1], 0).into()).unwrap()
}

impl Area {
    fn new() -> Self {
        let (authority, dir) = (Authority::new().unwrap(), tempfile::tempdir().unwrap());
        let mut directory = Network::loopback().directory;
        directory.hosts.insert(1, directory.hosts[&0].clone());
        let admit = |host| authority.admit(host, directory.hosts.get_mut(&host).unwrap()).unwrap();
        let [mut network, keeper] = [0, 1]
            .map(admit)
            .map(|credentials| Network { credentials, directory: directory.clone() });
        network.directory.moves = Some(dir.path().join("moves.json"));
        Self { authority, network, keeper, dir }
    }

    fn keep_at(&mut self, port: u16) {
        self.network.directory.keepers = vec![1];
        self.network.directory.hosts.get_mut(&1).unwrap().base_port = port;
    }

    /// Its keeper takes connections, and never answers.
    fn cut_off(&mut self) -> TcpListener {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        self.keep_at(silent.local_addr().unwrap().port());
        silent
    }

    /// Its keeper knows of this revocation, and it does not.
    fn miss_revocation(&mut self, name: &str) {
        let (server, all) = (bind(&self.keeper), vec![self.authority.revoke(badge(name)).unwrap()]);
        self.keep_at(server.port());
        let list = async || Json(Listing { revocations: all, has_caught_up: true });
        server.spawn(Router::new().route(revocations::ROUTE, get(list))).unwrap();
    }

    async fn revoke(&self, name: &str) {
        let revocation = self.authority.revoke(badge(name)).unwrap();
        revocations::store(&self.network, vec![revocation]).await.unwrap();
    }

    async fn stop(&self, to: Endpoint, credentials: Credentials) -> u16 {
        let client = Client::new(&Network { credentials, ..self.keeper.clone() }).unwrap();
        match client.post(to, "/v1/stop", "", LIMIT).await {
            Ok(_) => 200,
            Err(Error::Refused { status, .. }) => status,
            Err(other) => panic!("{other}"),
        }
    }
}

/// It may stop and serve.
fn token(name: &str, areas: &[&Area]) -> String {
    let (commands, addresses) = (["stop".into()].into(), ["localhost".into()].into());
    let rights = Some(Rights { commands, addresses, ..Rights::default() });
    let authorities = Vec::from_iter(areas.iter().map(|it| &it.authority));
    Grant { badge: badge(name), rights }.token(&authorities).unwrap()
}

fn send_head(to: Endpoint, request: &str, token: &str, more: &str) -> TcpStream {
    let mut stream = TcpStream::connect(("127.0.0.1", to.port)).unwrap();
    stream.set_read_timeout(Some(LIMIT)).unwrap();
    let head =
        format!("{request} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {token}\r\n{more}\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    stream
}

/// Returns once the server waits for the body's one byte.
fn await_body(to: Endpoint, request: &str, token: &str) -> Option<TcpStream> {
    let mut stream = send_head(to, request, token, "Content-Length: 1\r\nExpect: 100-continue\r\n");
    let mut line = [0; 25];
    stream.read_exact(&mut line).unwrap();
    (&line == b"HTTP/1.1 100 Continue\r\n\r\n").then_some(stream)
}

fn status_of(mut stream: TcpStream) -> u16 {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

fn ask(to: Endpoint, request: &str, token: &str) -> u16 {
    status_of(send_head(to, request, token, ""))
}

#[tokio::test]
async fn a_command_whose_body_comes_after_its_revocation_is_denied() {
    let area = Area::new();
    let (to, desk) = (spawn(bind(&area.network)), token("desk", &[&area]));
    let mut late = await_body(to, "POST /v1/stop", &desk).unwrap();
    area.revoke("desk").await;
    late.write_all(b"0").unwrap();
    assert_eq!(status_of(late), 403);
}

#[tokio::test]
async fn a_host_that_missed_a_consoles_revocation_takes_nothing_that_it_passes_on() {
    let mut area = Area::new();
    area.miss_revocation("console");
    let acts_for = Some(token("desk", &[&area]).rsplit_once('.').unwrap().0.to_owned());
    for (console, expected) in [("console", 403), ("other", 200)] {
        let own = area.authority.operator(&token(console, &[&area])).unwrap();
        let credentials = Credentials { acts_for: acts_for.clone(), ..own };
        assert_eq!(area.stop(spawn(bind(&area.network)), credentials).await, expected);
    }
}

#[tokio::test]
async fn a_cut_off_host_obeys_client_only_with_the_authoritys_warrant() {
    let mut area = Area::new();
    let _silent = area.cut_off();
    let (to, copy) = (spawn(bind(&area.network)), area.authority.client().unwrap());
    let beside = |it: Authority| Credentials { issuer: Some(it.into()), ..copy.clone() };
    let answers = tokio::join!(
        area.stop(to, copy.clone()),
        area.stop(to, beside(Authority::new().unwrap())),
        area.stop(to, beside(area.authority.clone())),
        area.stop(to, area.network.credentials.clone()),
    );
    assert_eq!(answers, (503, 503, 200, 200));
}

#[test]
fn a_read_asks_no_keeper() {
    let mut area = Area::new();
    let silent = area.cut_off();
    assert_eq!(ask(spawn(bind(&area.network)), "GET /v1/nodes", &token("desk", &[&area])), 200);
    silent.set_nonblocking(true).unwrap();
    assert!(silent.accept().is_err());
}

#[test]
fn a_host_that_cannot_read_its_revocations_goes_by_its_keepers_or_refuses() {
    let mut area = Area::new();
    std::os::unix::fs::symlink("revoked", area.dir.path().join("revoked")).unwrap();
    let read = |area: &Area, name| ask(spawn(bind(&area.network)), "GET /", &token(name, &[area]));
    let _silent = area.cut_off();
    assert_eq!(read(&area, "desk"), 503);
    area.miss_revocation("desk");
    assert_eq!([read(&area, "desk"), read(&area, "yard")], [403, 200]);
}

#[tokio::test]
async fn a_revocation_outlasts_its_file_and_mends_it() {
    let area = Area::new();
    area.revoke("desk").await;
    let file = area.dir.path().join("revoked/desk.0");
    let sound = std::fs::read(&file).unwrap();
    std::fs::write(&file, "damaged").unwrap();
    revocations::store(&area.network, revocations::all(&area.network)).await.unwrap();
    assert_eq!(std::fs::read(&file).unwrap(), sound);
    std::fs::remove_file(&file).unwrap();
    assert!(revocations::has(&area.network, &badge("desk")));
}

#[test]
fn the_readers_token_does_not_follow_from_a_hosts_bundle() {
    let area = Area::new();
    let (to, keys) = (spawn(bind(&area.network)), serde_json::json!(area.keeper.credentials));
    let digest = hex::decode(keys["member"]["clients"].as_str().unwrap()).unwrap();
    let derived = hex::encode(blake3::derive_key("lockstep readers' token", &digest));
    assert_eq!(ask(to, "GET /", &derived), 401);
    assert_eq!(ask(to, "GET /", &area.authority.reader().unwrap().token), 200);
}

#[tokio::test]
async fn a_railways_console_goes_by_the_areas_that_are_asked() {
    let (a, b) = (Area::new(), Area::new());
    let areas = [("a", &a), ("b", &b)].map(|(name, it)| {
        (name.into(), Network { credentials: it.authority.client().unwrap(), ..it.network.clone() })
    });
    let wardens = Wardens::of_railway(&Network::loopback(), &areas);
    let to = spawn(Server::for_console(wardens, None, ([127, 0, 0, 1], 0).into()).unwrap());
    let answers = |token: &str| {
        let paths = ["/areas/a/v1/map", "/areas/b/v1/map", "/areas/b?/", "/metrics", "/areas/c/"];
        paths.map(|it| ask(to, &format!("GET {it}"), token))
    };
    let both = token("desk", &[&a, &b]);
    assert_eq!(answers(&both), [200, 200, 200, 200, 404]);
    assert_eq!(answers(&token("yard", &[&a])), [200, 403, 403, 403, 404]);
    b.revoke("desk").await;
    assert_eq!(answers(&both), [200, 403, 403, 403, 404]);
}

#[test]
fn one_bundles_unfinished_requests_keep_no_other_bundle_out() {
    let area = Area::new();
    let (to, slow) = (spawn(bind(&area.network).at_most(64)), token("slow", &[&area]));
    let held = Vec::from_iter((0..64).map_while(|_| await_body(to, "POST /v1/command", &slow)));
    assert!(held.len() < 64);
    assert_eq!(ask(to, "POST /v1/stop", &token("desk", &[&area])), 200);
}
