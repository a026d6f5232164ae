//! `lockstep-opcua`, with asyncua as its client. An HTTP client shares its deployment.

mod panel;

use crate::hosts::{CHANGE, Deployment};
use crate::operators::issue;
use crate::support::{Background, Sandbox, eventually, signal, skip, timed};
use panel::Panel;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const MODEL: &str = "
type Aspect = enum { Red, Green };
node Line(track: bool; speed: subrange [0, 200] of int; route: Aspect) returns (signal: Aspect; limit: int; half: real);
let signal = if track then Red else route; limit = speed; half = 0.5; tel";
/// It drops `half`, retypes `limit`, and adds `occupied`.
const NEW_MODEL: &str = "
type Aspect = enum { Red, Green };
node Line(track: bool; speed: subrange [0, 200] of int; route: Aspect) returns (signal: Aspect; limit, occupied: bool);
let signal = if track then Red else route; limit = speed > 0; occupied = track; tel";
const PLACEMENT: &str =
    "signal,controller\ntrack,west\nspeed,west\nroute,west\nsignal,east\nlimit,east\n";
const RUN: &str = "model.lus --placement placement.csv";
const NEVER: &str = "BadResourceUnavailable";

fn program() -> PathBuf {
    Path::new(env!("CARGO_BIN_EXE_lockstep")).with_file_name("lockstep-opcua")
}

/// None if the test cannot run here.
fn site() -> Option<Sandbox> {
    let check = Command::new("python3").args(["-c", "import asyncua.client.ua_session"]).output();
    if !check.is_ok_and(|it| it.status.success()) || !program().exists() {
        skip("this needs asyncua 3.0, and `lockstep-opcua`, which `cargo test --workspace` builds");
        return None;
    }
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    site.write("new.lus", NEW_MODEL);
    site.write("placement.csv", &format!("{PLACEMENT}half,east"));
    site.write("new.csv", &format!("{PLACEMENT}occupied,east"));
    Some(site)
}

fn deployment() -> Option<Deployment> {
    let site = site()?;
    let host = |n| format!("{{name = 'h{n}', address = '{}.{n}'}},", site.subnet());
    site.write(
        "hosts.toml",
        &format!("standby = true\nhost = [{}]", String::from_iter((1..=3).map(host))),
    );
    Some(Deployment::launch(site, 3, RUN))
}

struct Server {
    process: Background,
    url: String,
}

fn serve(site: &Sandbox, arguments: &str) -> Server {
    let mut command = Command::new(program());
    command.current_dir(site.path(".")).args(arguments.split(' '));
    let process = Background::spawn(command);
    Server { url: process.line().expect("it prints its address"), process }
}

impl Server {
    /// The address on which its library listens.
    fn inner_url(&self) -> String {
        let process = format!("/proc/{}", self.process.pid());
        let files = std::fs::read_dir(format!("{process}/fd")).unwrap().flatten();
        let files = Vec::from_iter(files.filter_map(|it| std::fs::read_link(it.path()).ok()));
        let table = std::fs::read_to_string(format!("{process}/net/tcp")).unwrap();
        let mut rows = table.lines().map(|it| Vec::from_iter(it.split_whitespace()));
        let port = rows.find_map(|row| {
            let is_own = row[3] == "0A" && files.contains(&format!("socket:[{}]", row[9]).into());
            u16::from_str_radix(row[1].strip_prefix("0100007F:").filter(|_| is_own)?, 16).ok()
        });
        format!("opc.tcp://127.0.0.1:{}/", port.unwrap())
    }
}

struct Desk(Background);

impl Desk {
    /// Also gives the answer to its login.
    fn try_new(site: &Sandbox, server: &Server, files: &[&str]) -> (Self, Value) {
        let mut command = Command::new("python3");
        command.args(["-c", include_str!("client.py"), &server.url]).args(files);
        command.current_dir(site.path(".")).stdin(Stdio::piped());
        let desk = Self(Background::spawn(command));
        let login = desk.answer();
        (desk, login)
    }

    fn new(site: &Sandbox, server: &Server, files: &[&str]) -> Self {
        let (desk, login) = Self::try_new(site, server, files);
        assert_eq!(login, "Good");
        desk
    }

    fn send(&self, line: &str) {
        writeln!(self.0.child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    fn answer(&self) -> Value {
        serde_json::from_str(&self.0.line().expect("the client answers")).unwrap()
    }

    fn ask(&self, line: &str) -> Value {
        self.send(line);
        self.answer()
    }

    /// A server that a busy machine has held up refuses every write for a moment, and none of those is ever set.
    fn write(&self, arguments: &str) -> Value {
        eventually("the server takes commands", || {
            Some(self.ask(&format!("write {arguments}"))).filter(|it| it != NEVER)
        })
    }

    fn seen(&self, name: &str) -> Vec<Value> {
        serde_json::from_value(self.ask(&format!("seen {name}"))).unwrap()
    }

    /// Waits until its subscription and a read both show this.
    fn await_shown(&self, name: &str, value: impl Into<Value>, status: &str) -> Value {
        let value = value.into();
        let is_it = |it: &Value| it["value"] == value && it["status"] == status;
        eventually(&format!("{name} is {value} and {status}"), || {
            self.seen(name)
                .pop()
                .filter(|it| is_it(it) && is_it(&self.ask(&format!("read {name}"))))
        })
    }
}

/// How often `on` follows `off` among the values, whatever their quality.
fn occupations(seen: &[Value], [off, on]: [Value; 2]) -> usize {
    let values = Vec::from_iter(seen.iter().map(|it| &it["value"]).filter(|it| !it.is_null()));
    values.windows(2).filter(|it| *it == [&off, &on]).count()
}

/// The run's own token, in a file.
fn token(site: &Sandbox) -> &'static str {
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    site.write("token", &cluster.network.credentials.token);
    "token"
}

#[test]
fn clients_see_100_occupations_of_one_tick_through_a_death_and_a_change_and_hear_of_a_restart() {
    let Some(mut it) = deployment() else { return };
    let server = serve(&it, "--dir client --port 0");
    let desk = Desk::new(&it, &server, &[]);
    it.ok("set --dir client route Green");
    assert_eq!(desk.ask("watch track signal limit half"), "Good");
    desk.await_shown("track", false, "Good");
    desk.await_shown("signal", "Green", "Good");
    let mut panel = Panel::open(&it);

    let cluster = deploy::Cluster::open(&it.path("client")).unwrap();
    let setter = client::Setter::new(&cluster).unwrap();
    let pulse = |count| {
        (0..count).for_each(|_| _ = setter.pulse("track", "true", Duration::from_secs(60)).unwrap())
    };
    pulse(20);
    let west = cluster.manifest.nodes.iter().find(|it| it.name == "west");
    let home = west.unwrap().host as usize + 1;
    it.kill(home);
    pulse(20);
    it.start(home);
    it.await_health();
    std::thread::scope(|threads| {
        threads.spawn(|| pulse(50));
        it.ok(CHANGE);
    });
    pulse(5);
    panel.console = None;
    pulse(5);
    panel.resume(&it);
    let last = setter.set("track", "false", Duration::from_secs(60)).unwrap() + 1;
    for (name, values) in
        [("track", [json!(false), json!(true)]), ("signal", [json!("Green"), json!("Red")])]
    {
        assert_eq!(occupations(&panel.seen(name, last), values.clone()), 100);
        let count = || occupations(&desk.seen(name), values.clone());
        eventually("it has seen all", || (count() >= 100).then_some(()));
        desk.await_shown(name, values[0].clone(), "Good");
        assert_eq!(count(), 100);
    }

    assert_eq!(desk.ask("browse Outputs"), json!(["limit", "occupied", "signal"]));
    desk.await_shown("limit", false, "Good");
    eventually("it has ended", || {
        desk.seen("half").pop().filter(|it| it["status"] == "BadOutOfService")
    });
    assert_eq!(desk.ask("read half")["status"], "BadNodeIdUnknown");
    assert_eq!(desk.ask("watch occupied"), "Good");
    desk.await_shown("occupied", false, "Good");
    assert!(desk.seen("events").contains(&json!(["The model has been changed.", 1])));

    drop(server);
    eventually("it is told of the break", || desk.seen("breaks").pop());
}

#[test]
fn a_write_has_its_operators_rights_and_a_revocation_ends_its_connection() {
    let Some(it) = deployment() else { return };
    let address = format!("{}.9", it.subnet());
    issue(&it, "desk", "--set route");
    issue(&it, "scada", &format!("--serve {address}"));
    let mut server = serve(&it, &format!("--dir scada --listen {address} --port 0"));
    let (certificate, denied) = ("scada/opcua/certificate.der", "BadUserAccessDenied");
    it.write("wrong", "secret");
    for files in [&["desk/token"][..], &["", certificate], &["wrong", certificate]] {
        assert_ne!(Desk::try_new(&it, &server, files).1, "Good", "{files:?}");
    }

    let inner = server.inner_url();
    let url = std::mem::replace(&mut server.url, inner);
    assert_ne!(Desk::try_new(&it, &server, &["desk/token", certificate]).1, "Good");
    server.url = url;

    let desk = Desk::new(&it, &server, &["desk/token", certificate]);
    assert_eq!(desk.ask("watch signal speed"), "Good");
    desk.await_shown("signal", "Red", "Good");
    assert_eq!(desk.write(r#"route "Green""#), "Good");
    desk.await_shown("signal", "Green", "Good");
    assert_eq!(it.await_event("client", "command", &["set route to Green"])["operator"], "desk");
    assert_eq!(desk.write("speed 80"), denied);
    assert_eq!(desk.write("pulse:speed 80"), denied);
    it.await_event("client", "denied", &["desk may not set speed"]);

    // A server whose bundle may act for nobody lends no rights, and one with all rights does not lend its own.
    for bundle in ["bundles/reader", "client"] {
        let local = serve(&it, &format!("--dir {bundle} --port 0"));
        assert_eq!(Desk::new(&it, &local, &["desk/token"]).write("speed 80"), denied);
        assert_eq!(Desk::new(&it, &local, &[]).write("speed 80"), denied);
    }
    desk.await_shown("speed", 0, "Good");

    it.ok("revoke desk --bundles bundles");
    assert_ne!(desk.ask(r#"write route "Red""#), "Good");
    eventually("its connection ends", || desk.seen("breaks").pop());
    assert_eq!(Desk::try_new(&it, &server, &["desk/token", certificate]).1, denied);
    it.await_event("client", "denied", &["desk may not read"]);
    assert!(it.ok("export --dir client --inputs route").ends_with("Green\n"));
}

#[test]
fn signals_have_their_types_and_times_and_bad_requests_change_nothing() {
    let Some(site) = site() else { return };
    let _run = site.start(RUN);
    let server = serve(&site, "--dir run --port 0");
    let desk = Desk::new(&site, &server, &[token(&site)]);
    assert_eq!(desk.ask("browse Inputs"), json!(["route", "speed", "track"]));
    let aspects = json!({"type": "String", "is_writable": false, "Values": ["Red", "Green"]});
    assert_eq!(desk.ask("describe signal"), aspects);
    assert_eq!(desk.ask("describe speed"), json!({"type": "Int64", "is_writable": true}));
    assert_eq!(desk.ask("watch nothing"), "BadNodeIdUnknown");
    assert_eq!(desk.ask("watch limit half speed"), "Good");
    desk.await_shown("half", 0.5, "Good");
    assert_eq!(desk.write("speed 80"), "Good");
    let time_ms = desk.await_shown("limit", 80, "Good")["time_ms"].as_u64().unwrap();
    assert_eq!(desk.write("pulse:speed 7"), "Good");
    eventually("it sees the pulse", || {
        (occupations(&desk.seen("limit"), [json!(7), json!(80)]) == 1).then_some(())
    });
    let first = desk.seen("limit").into_iter().find(|it| it["value"] == 80).unwrap();
    assert!(first["time_ms"].as_u64().unwrap() <= time_ms);

    for (write, refusal) in [
        ("speed 201", "BadOutOfRange"),
        ("speed 1.5", "BadTypeMismatch"),
        ("speed [1,2]", "BadTypeMismatch"),
        ("speed null", "BadTypeMismatch"),
        ("route 1", "BadTypeMismatch"),
        (r#"route "Blue""#, "BadOutOfRange"),
        ("pulse:speed 80", "BadInvalidState"),
        ("limit 1", "BadNotWritable"),
        ("nothing 1", "BadNodeIdUnknown"),
    ] {
        assert_eq!(desk.write(write), refusal, "{write}");
    }
    let address = server.url.split('/').nth(2).unwrap();
    for bytes in
        [&b"GET / HTTP/1.1\r\n\r\n"[..], b"HELF\xff\xff\xff\x7f", b"HELF\0\0\0\0\0\0", &[0; 99]]
    {
        std::net::TcpStream::connect(address).unwrap().write_all(bytes).unwrap();
    }
    let rounds = std::env::var("OPCUA_GARBLES").unwrap_or("20".into());
    assert!(desk.ask(&format!("garble {rounds}")).as_u64().unwrap() > 0);
    assert_eq!(desk.write("speed 60"), "Good");
    desk.await_shown("limit", 60, "Good");
}

#[test]
fn a_stall_is_bad_and_a_command_that_was_given_up_meanwhile_is_never_latched() {
    let Some(site) = site() else { return };
    let _run = site.start(RUN);
    let (server, token) = (serve(&site, "--dir run --port 0"), token(&site));
    let [desk, leaver] = [(); 2].map(|()| Desk::new(&site, &server, &[token]));
    assert_eq!(desk.ask("watch speed signal"), "Good");
    desk.await_shown("speed", 0, "Good");

    site.signal("west", Signal::STOP);
    leaver.send("write speed 1");
    desk.await_shown("signal", Value::Null, "BadNoCommunication");
    assert_eq!(desk.write("speed 2 0.3"), "BadTimeout");
    drop(leaver);
    desk.await_shown("speed", Value::Null, "BadNoCommunication");
    site.signal("west", Signal::CONT);
    desk.await_shown("speed", 0, "Good");

    // This one waits in the kernel, where the library counts no time.
    signal(server.process.pid(), Signal::STOP);
    desk.send("write speed 3 0.3");
    site.await_more("run", 50);
    signal(server.process.pid(), Signal::CONT);
    assert_eq!(desk.answer(), NEVER);
    assert_eq!(desk.ask("describe signal")["Values"], json!(["Red", "Green"]));
    assert_eq!(desk.write("speed 4"), "Good");
    desk.await_shown("speed", 4, "Good");
    let inputs = site.ok("export --dir run --inputs speed");
    let mut values = crate::column(&inputs, "speed");
    values.dedup();
    assert_eq!(values, ["0", "4"]);
}

#[test]
fn a_substitute_is_uncertain_also_if_it_equals_the_last_reading() {
    let Some(site) = site() else { return };
    site.write("safe.csv", "signal,value\ntrack,true");
    let _run = site.start(&format!("{RUN} --field track --safe safe.csv"));
    let server = serve(&site, "--dir run --port 0 track");
    let desk = Desk::new(&site, &server, &[token(&site)]);
    assert_eq!(desk.ask("browse Outputs"), json!([]));
    assert_eq!(desk.write("track false"), "BadNotWritable");
    assert_eq!(desk.ask("watch track"), "Good");
    desk.await_shown("track", true, "UncertainSubstituteValue");

    let mut command = site.command("field --dir run");
    command.stdin(Stdio::piped());
    let (driver, is_read) = (Background::spawn(command), AtomicBool::new(false));
    let mut scans = driver.child.stdin.as_ref().unwrap();
    std::thread::scope(|threads| {
        threads.spawn(|| {
            for _ in (0..6_000).take_while(|_| !is_read.load(Ordering::Relaxed)) {
                scans.write_all(timed(r#"{"track": true}"#).as_bytes()).unwrap();
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        desk.await_shown("track", true, "Good");
        is_read.store(true, Ordering::Relaxed);
    });
    desk.await_shown("track", true, "UncertainSubstituteValue");
}

#[test]
fn a_declared_alarm_is_listed_and_sends_events_also_after_the_run_has_started_again() {
    let Some(site) = site() else { return };
    site.write("alarms.csv", "signal,severity,text\noccupied,high,A train has come");
    let arguments = "new.lus --placement new.csv --alarms alarms.csv";
    let run = site.start(arguments);
    let server = serve(&site, "--dir run --port 0");
    let desk = Desk::new(&site, &server, &[]);
    assert_eq!(desk.ask("browse Alarms"), json!(["occupied"]));
    assert_eq!(desk.ask("describe occupied")["Severity"], 700);
    assert_eq!(desk.ask("watch occupied"), "Good");
    desk.await_shown("occupied", false, "Good");
    site.ok("stop --dir run");
    run.expect(0, "");
    desk.await_shown("occupied", Value::Null, "BadNoCommunication");

    let _run = site.start(arguments);
    site.ok("set --dir run track true --pulse");
    let events = eventually("it is over", || Some(desk.seen("events")).filter(|it| it.len() > 1));
    assert_eq!(events, [json!(["A train has come", 700]), json!(["Cleared: A train has come", 1])]);
}
