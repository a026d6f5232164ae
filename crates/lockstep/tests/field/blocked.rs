//! Drivers whose stdout or stderr takes nothing more.

use crate::support::{PATIENCE, Sandbox, eventually, signal};
use crate::{CLEAR, DECLARED, Field, RUN, sandbox};
use remote_io::{Device, Limits, Table};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::Signal;
use serde_json::Value;
use std::collections::HashSet;
use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// It is killed if its test fails.
struct Process(Child);

impl Process {
    /// Gives it `first`, and then `scan` every 10 ms.
    fn scanning(command: &mut Command, first: &'static str, scan: &'static str) -> Self {
        let mut child = command.stdin(Stdio::piped()).spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        std::thread::spawn(move || {
            std::iter::once(first).chain(std::iter::repeat(scan)).try_for_each(|line| {
                std::thread::sleep(Duration::from_millis(10));
                stdin.write_all(format!("{line}\n").as_bytes())
            })
        });
        Self(child)
    }

    fn terminate(mut self) -> Option<i32> {
        signal(self.0.id(), Signal::TERM);
        eventually("it ends", || self.0.try_wait().unwrap()).code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(&[b'\n'; 4_096]).is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

#[test]
fn a_full_stderr_holds_up_neither_scans_nor_a_drivers_end() {
    let (site, (_unread, stderr)) = (sandbox(""), full_pipe());
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let mut field = site.command("field --dir run");
    let field = Process::scanning(field.stderr(stderr.try_clone().unwrap()), "{", CLEAR);
    // The inputs have no safe values, so ticks show that scans are taken.
    site.await_saved(20);

    let device = Device::new(Limits { addresses: 1, ..Limits::default() }).unwrap();
    let address = device.listen(0).unwrap();
    let rows = format!("aspect,{address},coil,0,Green\naspect,{address},holding,9,,Red=1 Green=2");
    site.write("map.csv", &format!("signal,device,table,address,on,codes\n{rows}\n"));
    let mut gateway = site.command("modbus --dir run --map map.csv");
    let gateway = Process(gateway.stderr(stderr).spawn().unwrap());
    eventually("it is green", || (device.get(Table::Coil.at(0), 1) == [1]).then_some(()));
    let gateway = std::thread::spawn(|| gateway.terminate());
    assert_eq!(field.terminate(), Some(2));
    assert!(gateway.join().unwrap().is_some());
    assert_eq!(device.get(Table::Coil.at(0), 1), [0]);
}

#[test]
fn nor_does_a_terminal_that_nobody_reads() {
    let site = Sandbox::new();
    site.write("model.lus", "node main(a: int) returns (x: int^200); let x = a^200; tel");
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\n");
    let _run = site.spawn(&format!("{RUN} --field a"));
    let terminal = nix::pty::openpty(None, None).unwrap();
    let scan = r#"{"a": 1}"#;
    let mut field = site.command("field --dir run x");
    let field = Process::scanning(field.stdout(terminal.slave), scan, scan);
    site.await_saved(100);
    assert_eq!(field.terminate(), Some(1));
}

#[test]
fn a_slow_reader_hears_of_every_lamp_and_gets_all_of_their_last_lines() {
    const COUNT: usize = 600;
    let site = Sandbox::new();
    let model = format!("node main(a: bool) returns (x: bool^{COUNT}); let x = a^{COUNT}; tel");
    site.write("model.lus", &model);
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\n");
    site.write("safe.csv", "signal,value\nx,false\n");
    let _run = site.spawn(&format!("{RUN} --field a --safe safe.csv"));
    let sensors = Field::start(&site, "");
    sensors.scan(r#"{"a": true}"#);
    let mut field = site.command("field --dir run x");
    let mut field = Process(field.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(field.0.stdout.take().unwrap()).lines();
    let mut lit = HashSet::new();
    let mut read_until = |count: usize, pause: Duration| {
        let began = Instant::now();
        while lit.len() != count {
            assert!(began.elapsed() < PATIENCE, "{} are lit", lit.len());
            let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            let name = line["stream"].to_string();
            _ = if line["value"] == true { lit.insert(name) } else { lit.remove(&name) };
            std::thread::sleep(pause);
        }
    };
    read_until(COUNT, Duration::ZERO);
    sensors.scan(r#"{"a": false}"#);
    read_until(0, Duration::from_micros(500));
    sensors.scan(r#"{"a": true}"#);
    read_until(COUNT, Duration::ZERO);
    site.await_more("run", 10);
    signal(field.0.id(), Signal::TERM);
    read_until(0, Duration::from_millis(2));
}
