//! Sensors and lamps on real processes, through `lockstep field` and `lockstep modbus`.

#[path = "../support/mod.rs"]
mod support;

mod assertions;
mod bad_bits;
mod blocked;
mod change;
mod counts;
mod declarations;
mod events;
mod lacks;
mod lines;
mod links;
mod modbus;
mod moves;
mod owners;
mod rejoining;
mod sensors;
mod settings;
mod slow_moves;
mod standby;
mod switches;
mod tracks;
mod trains;
mod upgrades;
mod watches;

use serde_json::Value;
use std::io::{Read, Write};
use std::process::Stdio;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;
use support::{Background, Sandbox, eventually};

/// The signal on `post` is red in the very tick in which the track on `hut` is occupied.
const MODEL: &str = "type Aspect = enum { Red, Green };
type Train = struct { speed: subrange [0, 200] of int; place: int };
node main(track: bool; train: Train; key: bool) returns (place: int; aspect: Aspect);
let
  place = train.place + train.speed;
  aspect = if track or key then Red else Green;
tel
";
const RUN: &str = "run model.lus --placement placement.csv --dir run";
const DECLARED: &str = "--field track --field train --safe safe.csv";
const CLEAR: &str = r#"{"track": false, "train.speed": 10, "train.place": 5}"#;

/// With the signal's safe value, and those of `more`.
fn sandbox(more: &str) -> Sandbox {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    let placement = "signal,controller\ntrack,hut\ntrain,hut\nplace,hut\nkey,post\naspect,post\n";
    site.write("placement.csv", placement);
    site.write("safe.csv", &format!("signal,value\naspect,Red\n{more}"));
    site
}

/// A driver waits only a second for a run to take its directory, and a busy disk can take longer.
fn await_catalogue(site: &Sandbox, dir: &str) {
    eventually("the run starts", || site.path(dir).join("field.json").exists().then_some(()));
}

/// `lockstep field`, under a program that writes an empty scan whenever it has had nothing else for 10 ms.
struct Field {
    process: Background,
    scans: Sender<String>,
}

impl Field {
    fn start(site: &Sandbox, streams: &str) -> Self {
        Self::start_in(site, "run", streams)
    }

    fn start_in(site: &Sandbox, dir: &str, streams: &str) -> Self {
        await_catalogue(site, dir);
        let mut command = site.command(&format!("field --dir {dir} {streams}"));
        command.stdin(Stdio::piped());
        let (mut process, (scans, queue)) = (Background::spawn(command), channel::<String>());
        let mut stdin = process.child.stdin.take().unwrap();
        std::thread::spawn(move || {
            loop {
                let line = match queue.recv_timeout(Duration::from_millis(10)) {
                    Err(RecvTimeoutError::Disconnected) => return,
                    line => line.unwrap_or_else(|_| "{}".into()),
                };
                if stdin.write_all(support::timed(&line).as_bytes()).is_err() {
                    return;
                }
            }
        });
        Self { process, scans }
    }

    fn scan(&self, line: &str) {
        self.scans.send(line.into()).unwrap();
    }

    /// The lines up to the first that is wanted, which is the last.
    fn until(&self, wanted: impl Fn(&Value) -> bool) -> Vec<Value> {
        let (mut lines, began) = (Vec::new(), std::time::Instant::now());
        while !lines.last().is_some_and(&wanted) {
            assert!(began.elapsed() < support::PATIENCE, "gave up after {:?}", lines.last());
            let line = self.process.line().expect("the driver has ended");
            lines.push(serde_json::from_str(&line).unwrap());
        }
        lines
    }

    /// Waits until it has said this on stderr.
    fn await_refusal(&self, cause: &str) {
        eventually(cause, || self.process.stderr().contains(cause).then_some(()));
    }
}

/// The body of a console's answer.
fn get(console: &str, path: &str) -> String {
    let address = console.trim_start_matches("http://").trim_end_matches('/');
    let (mut stream, mut reply) = (std::net::TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    stream.read_to_string(&mut reply).unwrap();
    reply.split_once("\r\n\r\n").unwrap().1.into()
}

fn is_live(value: impl Into<Value>) -> impl Fn(&Value) -> bool {
    let value = value.into();
    move |line| line["value"] == value && line["tick"].is_u64()
}

fn is_safe(line: &Value) -> bool {
    line["safe"] == true
}
