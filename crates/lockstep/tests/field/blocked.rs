//! Drivers whose stdout or stderr takes nothing more.

use crate::modbus::await_start;
use crate::support::{Background, PATIENCE, Sandbox, eventually, signal};
use crate::{CLEAR, DECLARED, Field, RUN, sandbox};
use remote_io::{Device, Limits, Table};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::process::Signal;
use std::collections::HashSet;
use std::io::{BufRead, BufReader, PipeWriter, Read, Write};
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
                stdin.write_all(crate::support::timed(line).as_bytes())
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

fn fill(mut pipe: &PipeWriter) {
    fcntl_setfl(pipe, OFlags::NONBLOCK).unwrap();
    while pipe.write(&[b'\n'; 4_096]).is_ok() {}
    fcntl_setfl(pipe, OFlags::empty()).unwrap();
}

#[test]
fn a_full_stderr_holds_up_neither_scans_nor_a_drivers_end() {
    let (site, (_unread, stderr)) = (sandbox(""), std::io::pipe().unwrap());
    fill(&stderr);
    let device =
        Device::new(Limits { addresses: 1, units: vec![1, 2], ..Limits::default() }).unwrap();
    let address = device.listen(0).unwrap();
    let header = "signal,device,table,address,unit,on,codes,answer_ms,timeout_ms,watchdog_ms,route";
    let rows = format!(
        "aspect,{address},coil,0,1,Green\naspect,{address},holding,9,2,,Red=1 Green=2,5,100,280,direct"
    );
    site.write("map.csv", &format!("{header}\n{rows}\n"));
    let _run = site.spawn(&format!("{RUN} {DECLARED} --modbus map.csv"));
    await_start(&site);
    let mut field = site.command("field --dir run");
    let field = Process::scanning(field.stderr(stderr.try_clone().unwrap()), "{", CLEAR);
    // The inputs have no safe values, so ticks show that scans are taken.
    site.await_saved(20);

    let mut gateway = site.command("modbus --dir run");
    let gateway = Process(gateway.stderr(stderr).spawn().unwrap());
    eventually("it is green", || (device.get(Table::Coil.at(0), 1) == [1]).then_some(()));
    let gateway = std::thread::spawn(|| gateway.terminate());
    assert_eq!(field.terminate(), Some(2));
    assert!(gateway.join().unwrap().is_some());
    assert_eq!(device.get(Table::Coil.at(0), 1), [0]);
}

#[test]
fn a_terminal_that_nobody_reads_holds_up_neither_scans_nor_a_drivers_end() {
    let site = Sandbox::new();
    site.write("model.lus", "node main(a: int) returns (x: int^200); let x = a^200; tel");
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\n");
    let _run = site.spawn(&format!("{RUN} --field a"));
    await_start(&site);
    let terminal = nix::pty::openpty(None, None).unwrap();
    let scan = r#"{"a": 1}"#;
    let mut field = site.command("field --dir run x");
    let field = Process::scanning(field.stdout(terminal.slave), scan, scan);
    site.await_saved(100);
    assert_eq!(field.terminate(), Some(1));
}

/// A run with so many lamps, which are lit while the field input `a` is true.
fn lamps(count: usize, options: &str) -> (Sandbox, Background) {
    let site = Sandbox::new();
    let model = format!("node main(a: bool) returns (x: bool^{count}); let x = a^{count}; tel");
    site.write("model.lus", &model);
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\n");
    site.write("safe.csv", "signal,value\nx,false\n");
    let run = site.spawn(&format!("{RUN} --field a --safe safe.csv {options}"));
    await_start(&site);
    (site, run)
}

/// Gives a thousand a second, and makes up for a stall.
fn slowly<T>(items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let began = Instant::now();
    (0..).zip(items).map(move |(count, item)| {
        std::thread::sleep(Duration::from_millis(count).saturating_sub(began.elapsed()));
        item
    })
}

fn printed(site: &Sandbox, stdin: Stdio) -> (Process, impl Iterator<Item = String>) {
    let mut field = site.command("field --dir run x");
    let mut field = field.stdin(stdin).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(field.stdout.take().unwrap()).lines().map(Result::unwrap);
    (Process(field), lines)
}

#[test]
fn a_slow_reader_is_left_with_no_lamp_lit() {
    let (site, _run) = lamps(200, "");
    let sensors = Field::start(&site, "");
    sensors.scan(r#"{"a": true}"#);
    let ((_field, mut lines), mut lit) = (printed(&site, Stdio::null()), HashSet::new());
    let began = Instant::now();
    let mut hear = |line: String| {
        assert!(began.elapsed() < PATIENCE, "{} are lit", lit.len());
        let name = line.split('"').nth(3).unwrap().to_string();
        _ = if line.contains(r#""value": true"#) { lit.insert(name) } else { lit.remove(&name) };
        lit.len()
    };
    lines.by_ref().map(&mut hear).find(|&count| count == 200).unwrap();
    slowly(lines.by_ref()).take(2_000).for_each(|line| _ = hear(line));
    sensors.scan(r#"{"a": false}"#);
    slowly(lines).map(hear).find(|&count| count == 0).unwrap();
}

#[test]
fn a_slow_reader_gets_all_of_a_drivers_last_lines() {
    let (site, _run) = lamps(3_000, "");
    let (mut field, lines) = printed(&site, Stdio::piped());
    drop(field.0.stdin.take());
    assert_eq!(HashSet::<_>::from_iter(slowly(lines)).len(), 3_000);
}

#[test]
fn a_slow_reader_gets_the_safe_values_that_still_waited_when_the_drivers_instance_lost_the_lead() {
    let (site, _run) = lamps(1, "--standby --max-age-ms 3000");
    let (sensors, (mut reader, writer)) = (Field::start(&site, ""), std::io::pipe().unwrap());
    sensors.scan(r#"{"a": true}"#);
    let mut field = site.command("field --dir run x --instance home --lamps west");
    let field = field.stdin(Stdio::null()).stdout(writer.try_clone().unwrap());
    let (mut field, mut text) = (Process(field.spawn().unwrap()), Vec::new());
    fcntl_setfl(&reader, OFlags::NONBLOCK).unwrap();
    let mut is_lit = || {
        reader.read_to_end(&mut text).expect_err("the pipe stays open");
        String::from_utf8_lossy(&text)
            .rsplit_once(r#""value": "#)
            .is_some_and(|it| it.1.starts_with("true"))
    };
    eventually("it is lit", || is_lit().then_some(()));
    crate::modbus::pause(&site, ["hut", "hut+standby"]);
    std::thread::sleep(Duration::from_millis(300));
    is_lit();
    fill(&writer);
    std::thread::sleep(Duration::from_millis(3_000));
    signal(field.0.id(), Signal::TERM);
    std::thread::sleep(Duration::from_millis(100));
    let status = eventually("it ends", || (is_lit(), field.0.try_wait().unwrap()).1);
    assert!(!is_lit() || status.code() == Some(1));
}

#[test]
fn a_driver_fails_when_the_reader_of_its_output_dies() {
    let (site, _run) = lamps(1, "");
    let sensors = Field::start(&site, "");
    sensors.scan(r#"{"a": true}"#);
    let (mut field, mut lines) = printed(&site, Stdio::null());
    lines.find(|line| line.contains(r#""value": true"#)).unwrap();
    drop(lines);
    assert_eq!(eventually("it ends", || field.0.try_wait().unwrap()).code(), Some(1));
}

#[test]
fn a_pipe_that_a_driver_shares_stays_blocking_for_its_other_writers() {
    let (site, _run) = lamps(200, "");
    let (sensors, (mut reader, writer)) = (Field::start(&site, ""), std::io::pipe().unwrap());
    sensors.scan(r#"{"a": true}"#);
    let mut field = site.command("field --dir run x");
    let _field =
        Process(field.stdin(Stdio::null()).stdout(writer.try_clone().unwrap()).spawn().unwrap());
    let reading = std::thread::spawn(move || reader.read_exact(&mut vec![0; 500_000]));
    let began = Instant::now();
    while !reading.is_finished() {
        assert!(!fcntl_getfl(&writer).unwrap().contains(OFlags::NONBLOCK));
        assert!(began.elapsed() < PATIENCE);
        std::thread::yield_now();
    }
}

#[test]
fn a_driver_beside_a_standby_fails_when_its_reader_dies_and_counts_as_absent_while_that_hangs() {
    let (site, _run) = lamps(1, "--standby");
    let sensors = Field::start(&site, "");
    sensors.scan(r#"{"a": true}"#);
    let start = |instance: &str| {
        let mut field =
            site.command(&format!("field --dir run x --instance {instance} --lamps west"));
        let (reader, writer) = std::io::pipe().unwrap();
        // It takes minutes to fill.
        rustix::pipe::fcntl_setpipe_size(&writer, 1 << 20).unwrap();
        let field = Process(field.stdin(Stdio::null()).stdout(writer).spawn().unwrap());
        (field, BufReader::new(reader).lines().map(Result::unwrap))
    };
    let (mut home, mut lines) = start("home");
    lines.find(|line| line.contains(r#""value": true"#)).unwrap();
    let standby = Field::start(&site, "x --instance standby --lamps west");
    standby.until(crate::is_live(true));
    // By then it has written its last line.
    std::thread::sleep(Duration::from_secs(1));
    drop(lines);
    assert_eq!(eventually("it ends", || home.0.try_wait().unwrap()).code(), Some(1));
}

#[test]
fn a_listener_whose_pipe_is_full_keeps_no_change_waiting() {
    let (site, _run) = lamps(1, "--standby");
    let sensors = Field::start(&site, "");
    sensors.scan(r#"{"a": true}"#);
    let (mut reader, writer) = std::io::pipe().unwrap();
    rustix::pipe::fcntl_setpipe_size(&writer, 4_096).unwrap();
    let mut field = site.command("field --dir run x");
    let _field = Process(field.stdin(Stdio::null()).stdout(writer).spawn().unwrap());
    reader.read_exact(&mut [0]).unwrap();
    site.await_more("run", 100);

    // The host waits for the locks on its last catalogue.
    let catalogue = std::fs::File::open(site.path("run").join(field::catalogue::FILE)).unwrap();
    site.ok("change --dir run model.lus --placement placement.csv --yes");
    eventually("it has joined", || (!cells::lock::has_locks(&catalogue).unwrap()).then_some(()));
}
