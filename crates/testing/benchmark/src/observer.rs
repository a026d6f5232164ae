//! Turns what one host's driver prints into ages, gaps, reaction times and the values to check.

use crate::record::{Entry, Path, Seen};
use crate::sensors::{SCAN_MS, Timetable};
use crate::trial::TRACE_TICKS;
use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::value::RawValue;
use std::collections::{HashMap, VecDeque};
use std::mem::take;

/// How many of a stream's latest arrivals are kept, to be matched with another stream's ticks.
const ARRIVALS: usize = 64;
/// A train that shows this long before this host's sensor reads it came from the other host's sensor.
const SKEW_SCANS: u64 = 10;

/// Whether a stream repeats a sensor, and so shows a reaction time.
pub fn is_echo(stream: &str) -> bool {
    Echo::of(stream, 0).is_some()
}

#[derive(Clone, Copy)]
enum Echo {
    /// The stream equals its section's track circuit.
    Track(Path, Timetable),
    /// The stream equals a neighbour's counter, which holds the row of the trace.
    Counter,
}

impl Echo {
    fn of(stream: &str, seed: u64) -> Option<Self> {
        let (stem, section) = stream.split_once('_')?;
        let trains = Timetable::of(&format!("track_{section}"), seed);
        match stem {
            "occupied" => Some(Self::Track(Path::Local, trains)),
            "confirmed" => Some(Self::Track(Path::Centre, trains)),
            "relay" => Some(Self::Counter),
            _ => None,
        }
    }
}

#[derive(Deserialize)]
struct Line<'a> {
    stream: &'a str,
    tick: Option<u64>,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
    until_ms: Option<u64>,
    #[serde(default)]
    standby: bool,
}

#[derive(Default)]
struct Stream {
    name: String,
    is_lamp: bool,
    echo: Option<Echo>,
    /// For `occupied_N`, the place of `aspect_N`.
    signal: Option<usize>,
    /// When the live value came, and when it will be too old.
    live: Option<(u64, u64)>,
    has_fallen: bool,
    greatest_age: Option<u64>,
    value: String,
    /// The first and last of the ticks in a row that had this value, and are not yet recorded.
    run: Option<(u64, u64)>,
    /// Ticks, and when they came.
    arrivals: VecDeque<(u64, u64)>,
    /// The tick that latched a train, and when the sensor read that train.
    awaited: Option<(u64, u64)>,
}

impl Stream {
    fn end_run(&mut self) -> Option<Entry> {
        let (first, last) = self.run.take()?;
        Some(Entry::Shown { stream: self.name.clone(), first, last, value: self.value.clone() })
    }

    /// The reaction time, once the awaited tick has come.
    fn reaction(&mut self) -> Option<u64> {
        let (tick, sensed) = self.awaited?;
        let &(_, came) = self.arrivals.iter().find(|it| it.0 >= tick)?;
        self.awaited = None;
        Some(came.saturating_sub(sensed))
    }
}

pub struct Observer {
    host: String,
    max_age_ms: u64,
    places: HashMap<String, usize>,
    streams: Vec<Stream>,
    /// The latest scans, and when each was written.
    scans: VecDeque<(u64, u64)>,
    seen: Seen,
    entries: Vec<Entry>,
}

impl Observer {
    /// Each stream comes with whether it is a lamp.
    pub fn new(host: &str, streams: &[(String, bool)], max_age_ms: u64, seed: u64) -> Self {
        let places: HashMap<_, _> = streams.iter().map(|it| it.0.clone()).zip(0..).collect();
        let signal = |section| places.get(&format!("aspect_{section}")).copied();
        let stream = |(name, is_lamp): &(String, bool)| Stream {
            name: name.clone(),
            is_lamp: *is_lamp,
            echo: Echo::of(name, seed),
            signal: name.strip_prefix("occupied_").map(String::from).and_then(signal),
            ..Stream::default()
        };
        let streams = streams.iter().map(stream).collect();
        let (scans, seen, entries) = Default::default();
        Self { host: host.into(), max_age_ms, places, streams, scans, seen, entries }
    }

    pub fn note_scan(&mut self, scan: u64, now: u64) {
        if self.scans.len() as u64 == TRACE_TICKS {
            self.scans.pop_front();
        }
        self.scans.push_back((scan, now));
    }

    /// `booted` is the time of day at which the clock of `until_ms` was zero.
    pub fn read(&mut self, text: &str, now: u64, booted: u64) -> Result<()> {
        let unknown = || format!("the driver printed {text}");
        let line: Line = serde_json::from_str(text).with_context(unknown)?;
        let place = *self.places.get(line.stream).with_context(unknown)?;
        if let (Some(tick), Some(value), Some(until)) = (line.tick, line.value, line.until_ms) {
            self.show(place, tick, value.get().trim_matches('"'), now, booted + until);
        } else {
            let stream = &mut self.streams[place];
            stream.has_fallen = !line.standby && (stream.has_fallen || stream.live.is_some());
            self.put_out(place, now, line.value.is_some());
        }
        Ok(())
    }

    fn show(&mut self, place: usize, tick: u64, value: &str, now: u64, until: u64) {
        self.note_age(place, now);
        if self.streams[place].live.is_some() && self.streams[place].value != value {
            self.time_echo(place, tick, value, now);
        }
        let stream = &mut self.streams[place];
        stream.has_fallen = false;
        match stream.live.replace((now, until)) {
            _ if !stream.is_lamp => {}
            Some((before, _)) => {
                self.seen.gap_ms = self.seen.gap_ms.max(now.saturating_sub(before))
            }
            None => {
                let (host, lamp) = (self.host.clone(), stream.name.clone());
                self.entries.push(Entry::Lit { host, lamp, time: now });
            }
        }
        match &mut stream.run {
            Some((_, last)) if *last + 1 == tick && stream.value == value => *last = tick,
            _ => {
                self.entries.extend(stream.end_run());
                stream.run = Some((tick, tick));
                value.clone_into(&mut stream.value);
            }
        }
        if stream.arrivals.len() == ARRIVALS {
            stream.arrivals.pop_front();
        }
        stream.arrivals.push_back((tick, now));
        self.time_signal(place);
    }

    fn time_echo(&mut self, place: usize, tick: u64, value: &str, now: u64) -> Option<()> {
        let stream = &self.streams[place];
        match stream.echo? {
            Echo::Track(path, trains) => {
                let (is_train, signal) = (value == "true", stream.signal);
                let sensed = self.sensed(trains, is_train)?;
                if is_train || path == Path::Local {
                    let path = if is_train { path } else { Path::Clearing };
                    self.note_reaction(path, now.saturating_sub(sensed));
                }
                let signal = signal.filter(|_| is_train)?;
                self.streams[signal].awaited = Some((tick, sensed));
                self.time_signal(signal);
            }
            Echo::Counter => {
                // Row 0 is also the counter's safe value, so it tells no time.
                let latest = now / SCAN_MS + SKEW_SCANS;
                let row = |it: &str| it.parse().ok().filter(|it| (1..TRACE_TICKS).contains(it));
                let scan = |row: u64| latest - (latest - row) % TRACE_TICKS;
                // A scan counts as shown by the first value that shows it or a later scan.
                for scan in scan(row(&stream.value)?) + 1..=scan(row(value)?) {
                    self.note_reaction(Path::Hop, now.saturating_sub(scan * SCAN_MS));
                }
            }
        }
        Some(())
    }

    /// When the scan was written in which this track last changed to this reading.
    fn sensed(&self, trains: Timetable, is_occupied: bool) -> Option<u64> {
        let has_it = |scan| trains.is_occupied(scan) == is_occupied;
        let &(latest, _) = self.scans.back()?;
        if !has_it(latest) && has_it(latest + SKEW_SCANS) {
            return None;
        }
        let earlier = self.scans.iter().rev().skip_while(|it| !has_it(it.0));
        earlier.take_while(|it| has_it(it.0)).last().map(|it| it.1)
    }

    fn time_signal(&mut self, place: usize) {
        if let Some(ms) = self.streams[place].reaction() {
            self.note_reaction(Path::SharedStage, ms);
        }
    }

    fn note_reaction(&mut self, path: Path, ms: u64) {
        self.seen.reactions.entry(path).or_default().add(ms);
    }

    /// A lamp that has fallen counts as being as old as the limit.
    fn note_age(&mut self, place: usize, now: u64) {
        let stream = &mut self.streams[place];
        let left = stream.live.map(|(_, until)| until.saturating_sub(now));
        let left = left.or(stream.has_fallen.then_some(0)).filter(|_| stream.is_lamp);
        let age = left.map(|left| self.max_age_ms.saturating_sub(left));
        stream.greatest_age = stream.greatest_age.max(age);
    }

    fn put_out(&mut self, place: usize, now: u64, wrote_safe: bool) {
        self.note_age(place, now);
        let stream = &mut self.streams[place];
        stream.awaited = stream.awaited.filter(|_| stream.has_fallen);
        if let Some((last, until)) = stream.live.take().filter(|_| stream.is_lamp) {
            self.entries.push(Entry::Unlit { lamp: stream.name.clone(), last, until, wrote_safe });
        }
    }

    /// The driver has ended.
    pub fn close(&mut self, now: u64) {
        (0..self.streams.len()).for_each(|place| self.put_out(place, now, false));
    }

    /// Gives all that is to be recorded of the second that has just ended.
    pub fn end_second(&mut self, second: u64, now: u64) -> Vec<Entry> {
        for place in 0..self.streams.len() {
            self.note_age(place, now);
            let stream = &mut self.streams[place];
            stream.greatest_age.take().into_iter().for_each(|age| self.seen.ages.add(age));
            self.entries.extend(stream.end_run());
        }
        self.entries.push(Entry::Lamps { second, seen: take(&mut self.seen) });
        take(&mut self.entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::select;

    fn observer() -> Observer {
        Observer::new("h", &[("aspect_1".into(), true), ("occupied_1".into(), false)], 500, 7)
    }

    fn show(observer: &mut Observer, stream: &str, tick: u64, value: &str, now: u64, age: u64) {
        let until = now + 500 - age;
        let line = format!(
            r#"{{"stream": "{stream}", "tick": {tick}, "value": {value}, "until_ms": {until}}}"#
        );
        observer.read(&line, now, 0).unwrap();
    }

    #[test]
    fn a_lamps_age_includes_the_wait_for_its_next_value() {
        let mut observer = observer();
        show(&mut observer, "aspect_1", 1, r#""Red""#, 800, 60);
        show(&mut observer, "aspect_1", 3, r#""Red""#, 990, 40);
        let entries = observer.end_second(0, 1_000);
        let seen = select!(entries, Entry::Lamps { seen, .. } => seen).next().unwrap();
        assert_eq!((seen.ages.percentile(1), seen.gap_ms), (Some(250), 190));
        let runs = select!(entries, Entry::Shown { first, last, .. } => (*first, *last));
        assert_eq!(Vec::from_iter(runs), [(1, 1), (3, 3)]);
    }

    #[test]
    fn a_reaction_runs_from_the_scan_that_first_read_the_train() {
        let (mut observer, trains) = (observer(), Timetable::of("track_1", 7));
        let edge = (9..).find(|&it| trains.is_occupied(it) && !trains.is_occupied(it - 1)).unwrap();
        (edge - 2..edge + 2).for_each(|scan| observer.note_scan(scan, scan * SCAN_MS));
        let sensed = edge * SCAN_MS;
        show(&mut observer, "occupied_1", 8, "false", sensed + 10, 30);
        show(&mut observer, "occupied_1", 9, "true", sensed + 30, 30);
        show(&mut observer, "aspect_1", 8, r#""Green""#, sensed + 35, 30);
        show(&mut observer, "aspect_1", 9, r#""Red""#, sensed + 55, 30);
        let times = [Path::Local, Path::SharedStage];
        assert_eq!(times.map(|it| observer.seen.reactions[&it].percentile(99)), [30, 55].map(Some));
    }
}
