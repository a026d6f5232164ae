//! Loads a console with clients of `/v1/values`, checks that each gets every tick once, and times the values.
//!
//! `value_clients 127.0.0.1:7480 CLIENTS SECONDS NAMES...` gives each client the next of the names, which may be patterns.
//! The first third of the time does not count. It must run on the recorders' machine, whose clock it compares with its own.

use rustc_hash::FxHashMap;
use std::time::{Duration, Instant};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::{net::TcpStream, task::JoinSet, time::timeout_at};

#[derive(Default)]
struct Tally {
    /// By signal: its last tick, and how many have counted.
    signals: FxHashMap<String, (u64, u64)>,
    /// How many values took each number of milliseconds, from their saving.
    delays: FxHashMap<u64, u64>,
    stalls: u64,
}

fn field<'a>(line: &'a str, key: &str) -> Option<&'a str> {
    line.split_once(key)?.1.split([',', '}']).next()
}

async fn follow(
    address: &str,
    names: &str,
    from: Instant,
    tally: &mut Tally,
) -> std::io::Result<()> {
    let mut stream = BufReader::with_capacity(1 << 16, TcpStream::connect(address).await?);
    let path = format!("/v1/values?inputs=true&times=true&streams={names}");
    stream.write_all(format!("GET {path} HTTP/1.1\r\nhost: {address}\r\n\r\n").as_bytes()).await?;
    let mut line = String::new();
    loop {
        line.clear();
        assert!(
            stream.read_line(&mut line).await? > 0 && !line.starts_with("event: failed"),
            "{names} broke off"
        );
        assert!(!line.starts_with("HTTP/") || line.contains(" 200 "), "{line}");
        let counts = Instant::now() >= from;
        tally.stalls += u64::from(counts && line.starts_with("data: {\"event\":\"stalled"));
        let Some((name, rest)) =
            line.strip_prefix("data: {\"stream\": ").and_then(|it| it.split_once(','))
        else {
            continue;
        };
        let number = |key| field(rest, key).and_then(|it| it.parse::<u64>().ok()).expect(key);
        let (tick, saved_ms) = (number("\"tick\": "), number("\"time_ms\": "));
        match tally.signals.get_mut(name) {
            Some((last, count)) => {
                assert_eq!(tick, *last + 1, "{name} has a gap or a repeat");
                (*last, *count) = (tick, *count + u64::from(counts));
            }
            None => drop(tally.signals.insert(name.into(), (tick, 0))),
        }
        let delay = deploy::events::unix_ms().saturating_sub(saved_ms);
        *tally.delays.entry(delay).or_default() += u64::from(counts);
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [address, clients, seconds, names @ ..] = &arguments[..] else {
        return Err("usage: value_clients ADDRESS CLIENTS SECONDS NAMES...".into());
    };
    let (clients, time) = (clients.parse()?, Duration::from_secs(seconds.parse()?));
    let (from, end) = (Instant::now() + time / 3, Instant::now() + time);
    let all = net::runtime_for(clients)?.block_on(async {
        let client = |names: &String| {
            let (address, names, mut tally) = (address.clone(), names.clone(), Tally::default());
            async move {
                let outcome =
                    timeout_at(end.into(), follow(&address, &names, from, &mut tally)).await;
                outcome.unwrap_or(Ok(())).map(|()| tally)
            }
        };
        JoinSet::from_iter(names.iter().cycle().take(clients).map(client)).join_all().await
    });
    let all = all.into_iter().collect::<Result<Vec<_>, _>>()?;
    let slowest = |it: &Tally| it.signals.values().map(|it| it.1).min().unwrap_or(0);
    let hertz = all.iter().map(slowest).min().unwrap_or(0) as f64 / (end - from).as_secs_f64();
    let mut delays = Vec::from_iter(all.iter().flat_map(|it| &it.delays).filter(|it| *it.1 > 0));
    delays.sort();
    let total: u64 = delays.iter().map(|it| it.1).sum();
    let quantile = |share: f64| {
        let mut seen = 0;
        delays
            .iter()
            .find(|it| (seen += it.1, seen).1 as f64 >= share * total as f64)
            .map_or(0, |it| *it.0)
    };
    let (signals, stalls) = (
        all.iter().map(|it| it.signals.len()).sum::<usize>(),
        all.iter().map(|it| it.stalls).sum::<u64>(),
    );
    let [p50, p99, most] = [0.5, 0.99, 1.0].map(quantile);
    println!(
        "{clients} clients, {signals} signals, {total} values, {stalls} stalls, slowest {hertz:.1} Hz, delay p50 {p50} ms, p99 {p99} ms, most {most} ms"
    );
    Ok(())
}
