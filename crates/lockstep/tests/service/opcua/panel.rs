//! An HTTP client of a console, which resumes by its last id as an `EventSource` does.

use crate::support::{Background, PATIENCE, Sandbox};
use serde_json::Value;
use std::io::{BufRead, BufReader, Lines, Write};
use std::net::TcpStream;

pub struct Panel {
    pub console: Option<Background>,
    lines: Lines<BufReader<TcpStream>>,
    id: String,
    values: Vec<Value>,
}

fn connect(site: &Sandbox, id: &str) -> (Option<Background>, Lines<BufReader<TcpStream>>) {
    let console = site.spawn("console --dir client --port 0");
    let address = console.line().unwrap();
    let host = address.split('/').nth(2).unwrap();
    let mut stream = TcpStream::connect(host).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let head = format!("host: {host}\r\nlast-event-id: {id}\r\n");
    write!(stream, "GET /v1/values?streams=track,signal HTTP/1.0\r\n{head}\r\n").unwrap();
    let mut lines = BufReader::new(stream).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "HTTP/1.0 200 OK");
    (Some(console), lines)
}

impl Panel {
    pub fn open(site: &Sandbox) -> Self {
        let (console, lines) = connect(site, "");
        Self { console, lines, id: String::new(), values: Vec::new() }
    }

    /// False once the connection has ended.
    fn read(&mut self) -> bool {
        let Some(Ok(line)) = self.lines.next() else { return false };
        assert_ne!(line, "event: failed");
        line.strip_prefix("id: ").into_iter().for_each(|id| self.id = id.into());
        let data = line.strip_prefix("data: ").and_then(|it| serde_json::from_str(it).ok());
        self.values.extend(data.filter(|it: &Value| it.get("value").is_some()));
        true
    }

    /// Once its console has been killed.
    pub fn resume(&mut self, site: &Sandbox) {
        while self.read() {}
        (self.console, self.lines) = connect(site, &self.id);
    }

    /// The values of a signal up to this tick, which must have come once each and in order.
    pub fn seen(&mut self, name: &str, last: u64) -> Vec<Value> {
        let is_last = |it: &Value| it["stream"] == name && it["tick"] == last;
        while !self.values.iter().any(is_last) {
            assert!(self.read());
        }
        let own = Vec::from_iter(self.values.iter().filter(|it| it["stream"] == name).cloned());
        let ticks = Vec::from_iter(own.iter().map(|it| it["tick"].as_u64().unwrap()));
        assert!(ticks.windows(2).all(|it| it[1] == it[0] + 1), "{name}: {ticks:?}");
        own
    }
}
