//! Records `lockstep watch` of every stream, and starts another whenever it ends.

use super::{Clients, STOPPED};
use crate::Result;
use crate::record::{self, Event, Time, WatchLine};
use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::process::Output;
use std::sync::atomic::Ordering::SeqCst;
use std::{thread, time::Duration};

/// A gap of this many periods of the bound is a stall.
const STALL_PERIODS: f64 = 4.0;
const RETRY: Duration = Duration::from_millis(200);

pub fn run(clients: &Clients) -> Result<()> {
    let Clients { record, manifest, .. } = clients;
    let names = manifest.streams.iter().map(|stream| stream.column.name.as_str());
    let streams: HashMap<_, _> = names.zip(0..).collect();
    let stall = (STALL_PERIODS * 1e6 / manifest.bound_hz) as Time;
    let mut arrivals = vec![0; streams.len()];
    let mut out = std::io::BufWriter::with_capacity(1 << 17, record.compressed(record::WATCH)?);

    while let (Some(start), Some(from)) = (clients.await_cluster(), clients.slowest()) {
        let Some(_visit) = clients.visit(&start) else { continue };
        writeln!(out, "+{from}")?;
        let arguments = ["--json", "--from", &from.to_string()];
        let mut child = clients.program.command("watch", &arguments).spawn()?;
        let mut lines =
            BufReader::with_capacity(1 << 16, child.stdout.take().expect("it is piped"));
        *net::lock(&clients.watch) = Some(child);
        let (mut text, mut now) = (String::new(), 0);
        loop {
            text.clear();
            let is_news = !lines.buffer().contains(&b'\n');
            // A killed `watch` may leave half a line.
            if lines.read_line(&mut text)? == 0 || !text.ends_with('\n') {
                break;
            }
            if is_news {
                now = record.now();
                writeln!(out, "@{now}")?;
            }
            out.write_all(text.as_bytes())?;
            let line: WatchLine = serde_json::from_str(&text)?;
            let stream: usize = streams[line.stream];
            let next = &clients.next[stream];
            if line.event == Some("stopped") {
                next.store(STOPPED, SeqCst);
            } else if line.value.is_some() && next.fetch_max(line.tick + 1, SeqCst) <= line.tick {
                if now - arrivals[stream] > stall {
                    clients.last_stall.store(now, SeqCst);
                }
                arrivals[stream] = now;
            }
        }
        let child = net::lock(&clients.watch).take().expect("only this thread takes it");
        let Output { status, stderr, .. } = child.wait_with_output()?;
        // It is read first, since an announcement clears it last.
        let is_excused = clients.may_end.load(SeqCst);
        if clients.goes_on(&start) && clients.slowest().is_some() {
            let message = format!("{status} {}", String::from_utf8_lossy(&stderr).trim());
            record.note(&match is_excused {
                true => Event::Unanswered { at: record.now(), message },
                false => Event::WatchEnded { at: record.now(), message },
            })?;
            thread::sleep(RETRY);
        }
    }
    out.into_inner().map_err(|error| error.into_error())?.finish()?;
    Ok(())
}
