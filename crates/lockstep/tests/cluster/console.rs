//! The public HTTP API, on a real run. The page has its own test, in a browser.

use crate::fixture::{assert_watched_all, sandbox};
use crate::support::{Background, Sandbox, eventually};
use serde_json::Value;
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;

pub struct Console {
    authority: String,
    pub token: String,
}

impl Console {
    /// From an address with a token.
    pub fn at(address: &str) -> Self {
        let (authority, token) = address["http://".len()..].split_once("/#token=").unwrap();
        Self { authority: authority.into(), token: token.into() }
    }

    pub fn of(site: &Sandbox, run: &Background) -> Self {
        let authority = eventually("run prints the address", || {
            Some(run.stderr().split_once("live page: http://")?.1.split_once('/')?.0.to_owned())
        });
        Self {
            authority,
            token: deploy::Cluster::open(&site.path("run")).unwrap().network.credentials.token,
        }
    }

    pub fn open(&self, request: &str, headers: &str, body: &str) -> TcpStream {
        let (host, length) = (&self.authority, body.len());
        let mut stream = TcpStream::connect(host).unwrap();
        stream.set_read_timeout(Some(crate::support::PATIENCE)).unwrap();
        let head = format!("{request} HTTP/1.0\r\nhost: {host}\r\ncontent-length: {length}\r\n");
        stream.write_all(format!("{head}{headers}\r\n{body}").as_bytes()).unwrap();
        stream
    }

    /// The status, and the body's lines. HTTP/1.0 has no chunks, and ends a body by closing.
    pub fn send(
        &self,
        request: &str,
        headers: &str,
        body: &str,
    ) -> (u16, impl Iterator<Item = String> + use<>) {
        let stream = self.open(request, headers, body);
        let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
        let status = lines.next().unwrap().split(' ').nth(1).unwrap().parse().unwrap();
        (status, lines.skip_while(|line| !line.is_empty()).skip(1))
    }

    pub fn get(&self, path: &str) -> (u16, String) {
        let (status, lines) = self.send(&format!("GET {path}"), "", "");
        (status, lines.map(|line| line + "\n").collect())
    }

    pub fn post(&self, path: &str, body: &str) -> (u16, String) {
        let token = format!("authorization: Bearer {}\r\n", self.token);
        let (status, lines) = self.send(&format!("POST {path}"), &token, body);
        (status, lines.collect())
    }

    fn events(&self, path: &str, headers: &str) -> impl Iterator<Item = Value> + use<> {
        let (status, lines) = self.send(&format!("GET {path}"), headers, "");
        assert_eq!(status, 200);
        lines.filter_map(|line| serde_json::from_str(line.strip_prefix("data: ")?).ok())
    }
}

fn start() -> (Sandbox, Console, Background) {
    let site = sandbox();
    let run = site.start("model.lus --placement placement.csv");
    let console = Console::of(&site, &run);
    (site, console, run)
}

#[test]
fn values_come_with_no_gap_across_a_crash_and_resume_after_the_last_event_id() {
    let (site, console, _run) = start();
    let values = console.events("/v1/values?from=0&to=100", "");
    assert_eq!(console.post("/v1/nodes/c1/kill", "").0, 200);
    let values: String = values.map(|value| format!("{value}\n")).collect();
    assert_watched_all(&values, &site.ok("export --dir run --to 100"));

    let mut resumed = console.events("/v1/values?streams=b&from=0", "last-event-id: 41\r\n");
    assert_eq!(resumed.next().unwrap()["tick"], 42);

    let (_, lines) = console.send("GET /v1/values?streams=b&from=7&to=50", "", "");
    let id = lines.filter_map(|line| Some(line.strip_prefix("id: ")?.to_owned())).last().unwrap();
    let mut resumed = console.events("/v1/values?streams=b", &format!("last-event-id: {id}\r\n"));
    assert_eq!(resumed.next().unwrap()["tick"], 50);
    // To another stream it is the id of a history that has been lost.
    let (_, mut lines) =
        console.send("GET /v1/values?streams=c", &format!("last-event-id: {id}\r\n"), "");
    assert!(lines.any(|line| line.contains("c now has other values between ticks 7 and 49")));
}

#[test]
fn a_change_needs_the_token_and_bad_requests_name_their_cause() {
    let (site, console, _run) = start();
    let pid = site.pid("run", "c1");
    for path in ["/v1/nodes/c1/hold", "/v1/inputs/step"] {
        assert_eq!(console.send(&format!("POST {path}"), "", "1").0, 401);
    }
    assert_eq!(site.pid("run", "c1"), pid);
    for ((status, text), expected, cause) in [
        (console.post("/v1/nodes/c9/hold", ""), 404, "there is no node `c9`"),
        (console.post("/v1/nodes/c1/explode", ""), 400, "explode"),
        (console.post("/v1/inputs/step", "10"), 400, "outside the range"),
        (console.get("/v1/why/aa"), 404, "no output stream `aa`"),
        (console.get("/v1/values?streams=aa"), 404, "no input or output stream `aa`"),
        (console.get("/v1/values?stream=a"), 400, "unknown field"),
    ] {
        assert!(status == expected && text.contains(cause), "{status} {text}");
    }
    let latched: Value = serde_json::from_str(&console.post("/v1/inputs/step", "7").1).unwrap();
    let row = format!("\n{},7\n", latched["tick"]);
    assert!(site.ok("export --dir run --inputs").contains(&row));
}

#[test]
fn frames_status_why_and_metrics_agree_on_a_fault() {
    let (_site, console, _run) = start();
    let age = || {
        let (_, metrics) = console.get("/metrics");
        let line = metrics.split_once("lockstep_age_seconds{stream=\"a\"} ")?.1.lines().next();
        line?.parse::<f64>().ok()
    };
    eventually("ages are known", age);
    assert_eq!(console.post("/v1/nodes/c1/hold", "").0, 200);
    let summary = "c1 is down; 3 streams wait on it";
    let frame = console.events("/v1/events", "").take(200).find(|it| it["summary"] == summary);
    assert_eq!(frame.unwrap()["nodes"][1]["fault"], "down");
    assert!(console.get("/v1/status").1.contains(summary));
    assert!(console.get("/v1/why/a").1.contains("because c1 is down"));
    let metrics = console.get("/metrics").1;
    for line in [
        "lockstep_state{state=\"stalled\"} 1\n",
        "lockstep_node_up{node=\"c1\"} 0\n",
        "lockstep_fault_streams{cause=\"c1 is down\"} 3\n",
        "lockstep_saved_ticks_total{stream=\"a\"} ",
        "lockstep_disk_free_bytes{node=\"rec-0a\"} ",
        "lockstep_commit_seconds{node=\"rec-0a\"} ",
        "lockstep_substituted{input=\"step\"} 0\n",
    ] {
        assert!(metrics.contains(line), "{line} in {metrics}");
    }
    eventually("a stalled stream's last value grows old", || {
        age().filter(|it| (1.0..600.0).contains(it))
    });
}

#[test]
fn each_alarm_of_the_manual_has_a_count_before_it_is_ever_raised() {
    let (_site, console, _run) = start();
    let manual = include_str!("../../../../docs/reference/status.md");
    let table = manual.split_once("## Alarms").unwrap().1.split("\n## ").next().unwrap();
    let kinds = table.lines().filter_map(|row| row.strip_prefix("| `")?.split('`').next());
    let kinds = BTreeSet::from_iter(kinds.skip(1));
    let metrics = console.get("/metrics").1;
    let counted = metrics.lines().filter_map(|it| it.strip_prefix("lockstep_alarms{kind=\""));
    assert_eq!(BTreeSet::from_iter(counted.filter_map(|it| it.split('"').next())), kinds);
    assert!(metrics.contains("lockstep_alarms{kind=\"wrong_value\"} 0\n"), "{metrics}");
}

#[test]
fn a_run_goes_on_when_its_consoles_port_is_taken() {
    let (site, taken) = (sandbox(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let port = taken.local_addr().unwrap().port();
    let run = format!("{} --inputs inputs.csv --console-port {port}", crate::fixture::RUN);
    site.expect(0, "the run goes on without a live page", &run);
}

#[test]
fn every_command_has_an_example_and_is_completed() {
    let site = Sandbox::new();
    let (help, script) = (site.ok("--help"), site.ok("completions bash"));
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let commands: Vec<_> = lines.map_while(|line| line.split_whitespace().next()).collect();
    assert!(commands.contains(&"why"));
    for command in commands.into_iter().filter(|&command| command != "help") {
        let help = site.ok(&format!("{command} --help"));
        assert!(help.contains("Example"), "{command} has no example");
    }
    site.write("completions", &script);
    let complete = "source \"$0\"; COMP_WORDS=(lockstep wh); COMP_CWORD=1
        _lockstep lockstep wh lockstep; echo \"${COMPREPLY[@]}\"";
    let output = Command::new("bash").args(["-c", complete]).arg(site.path("completions")).output();
    assert_eq!(output.unwrap().stdout, b"why\n");
}

#[test]
fn a_crowd_of_followers_does_not_keep_out_a_set() {
    let (_site, console, _run) = start();
    let follow = |_| console.send("GET /v1/values?streams=c", "", "");
    let _crowd = Vec::from_iter((0..70).map(follow));
    assert_eq!(console.post("/v1/inputs/step", "7").0, 200);
}

#[test]
fn a_set_is_not_tried_again_once_its_client_has_hung_up() {
    let (site, console, _run) = start();
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let feeder = &cluster.manifest.feeders[cluster.manifest.inputs[0].feeder as usize].name;
    site.order("run", deploy::api::Action::Hold, feeder);
    let token = format!("authorization: Bearer {}\r\n", console.token);
    let post = |_| console.open("POST /v1/inputs/step", &token, "3");
    // One more than the console has places for. Its refusal shows that the others are being tried.
    let waiting = Vec::from_iter((0..65).map(post));
    waiting.iter().for_each(|it| it.set_nonblocking(true).unwrap());
    eventually("one is refused", || waiting.iter().find_map(|it| it.peek(&mut [0]).ok()));
    for mut stream in waiting {
        stream.set_nonblocking(false).unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        std::io::copy(&mut stream, &mut std::io::sink()).unwrap();
    }
    site.order("run", deploy::api::Action::Restart, feeder);
    eventually("it is set", || (console.post("/v1/inputs/step", "7").0 == 200).then_some(()));
    site.await_more("run", 25);
    assert!(!site.ok("export --dir run --inputs").contains(",3\n"));
}

#[test]
fn a_set_is_given_up_by_a_close_that_the_server_has_yet_to_read() {
    assert_not_set_after_a_close_behind(1);
}

#[test]
fn a_set_is_given_up_by_a_close_that_waits_behind_megabytes() {
    assert_not_set_after_a_close_behind(1 << 20);
}

#[test]
fn line_breaks_after_a_request_do_not_give_its_set_up() {
    let (_site, console, _run) = start();
    let (mut stream, mut status) = (set_before_line_breaks(&console, 1 << 14), [0; 12]);
    std::io::Read::read_exact(&mut stream, &mut status).unwrap();
    assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 200");
}

fn set_before_line_breaks(console: &Console, line_breaks: usize) -> TcpStream {
    let (host, token) = (&console.authority, &console.token);
    let head = format!("host: {host}\r\ncontent-length: 1\r\nauthorization: Bearer {token}");
    let mut stream = TcpStream::connect(host).unwrap();
    let request = format!("POST /v1/inputs/step HTTP/1.1\r\n{head}\r\n\r\n3");
    // A console that has refused it may reset the connection.
    let sent = stream.write_all((request + &"\r\n".repeat(line_breaks)).as_bytes());
    assert!(sent.is_ok() || line_breaks > 1, "{sent:?}");
    stream
}

fn assert_not_set_after_a_close_behind(line_breaks: usize) {
    let (site, console, _run) = start();
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let feeder = &cluster.manifest.feeders[cluster.manifest.inputs[0].feeder as usize].name;
    site.order("run", deploy::api::Action::Hold, feeder);
    let mut stream = set_before_line_breaks(&console, line_breaks);
    let _ = stream.shutdown(std::net::Shutdown::Write);
    site.order("run", deploy::api::Action::Restart, feeder);
    let _ = std::io::copy(&mut stream, &mut std::io::sink());
    site.await_more("run", 25);
    assert!(!site.ok("export --dir run --inputs").contains(",3\n"));
}

#[test]
fn a_value_that_follows_a_gap_is_a_change_although_it_equals_the_last() {
    let site = Sandbox::new();
    let model = |name| format!("node m(x: int) returns ({name}: int); let {name} = 7; tel");
    site.write("y.lus", &model("y"));
    site.write("z.lus", &model("z"));
    let run = site.start("y.lus --controllers 1");
    let [gone, back] = ["z", "y"].map(|name| {
        let tick = site.ok(&format!("change --dir run {name}.lus --controllers 1 --yes"));
        site.await_more("run", 2);
        tick.trim().parse::<u64>().unwrap()
    });
    let path = format!("/v1/values?streams=y&changes=true&from=0&to={}&stall_ms=600000", back + 2);
    let events = Console::of(&site, &run).events(&path, "");
    assert_eq!(Vec::from_iter(events.map(|it| it["tick"].as_u64().unwrap())), [0, gone, back]);
}

#[test]
fn a_client_that_asks_for_changes_again_is_not_sent_the_value_that_it_has() {
    let site = Sandbox::new();
    site.write("y.lus", "node m(x: int) returns (y: int); let y = x; tel");
    let run = site.start("y.lus --controllers 1");
    let console = Console::of(&site, &run);
    site.await_more("run", 5);
    let (_, lines) = console.send("GET /v1/values?streams=y&changes=true&from=0&to=3", "", "");
    let id = lines.filter_map(|line| Some(line.strip_prefix("id: ")?.to_owned())).last().unwrap();
    let changed: u64 = site.ok("set --dir run x 7").trim().parse().unwrap();
    let path = "/v1/values?streams=y&changes=true&stall_ms=600000";
    let mut resumed = console.events(path, &format!("last-event-id: {id}\r\n"));
    assert_eq!(resumed.next().unwrap()["tick"], changed);
}
