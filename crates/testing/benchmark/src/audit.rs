//! Compares every saved value with the reference, and notes when each was saved.

use crate::observer::is_echo;
use crate::program::{Process, output};
use crate::record::{self, Entry, MILESTONE_TICKS, Record, select};
use crate::sensors::{Readings, SCAN_MS, Sensors};
use crate::trial::{SafeSignals, Trial};
use anyhow::{Context, Result, ensure};
use csv::{ByteRecord, Reader};
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{Read, Write};
use std::ops::Range;
use std::process::Stdio;

/// How long after it has left a train may still be saved.
const LATE_TRAIN_SCANS: u64 = 25;

pub fn finish(trial: &Trial) -> Result<()> {
    let entries = record::read_all(std::slice::from_ref(&trial.records))?;
    let window = select!(entries, Entry::Window { from, to, .. } => *from..*to).next();
    let window = window.context("the step `begin` has not ended with these records")?;
    let record = Record::create(trial, "audit")?;

    let (export, saved) = Process::piped(trial.client("export").arg("--times"))?;
    let mut saved = Reader::from_reader(saved);
    // The outputs are now fixed, so the inputs that are exported next cover them all.
    saved.headers()?;
    let (inputs, marked) =
        Process::piped(trial.client("export").args(["--inputs", "--times", "--substitutes"]))?;
    let mut command = trial.command("reference");
    command.arg(trial.dir.join("model.lus")).arg("--inputs=/dev/stdin").stdin(Stdio::piped());
    command.stderr(File::create(trial.records.join("+reference.log"))?);
    let (mut reference, mut expected) = Process::piped(&mut command)?;
    let plain = reference.child.stdin.take().expect("it was piped");
    let sensors = HashMap::from_iter(Sensors::all(trial)?.0);
    let passer =
        std::thread::spawn(move || pass_inputs(Reader::from_reader(marked), plain, &sensors));
    let safe = SafeSignals::read(&trial.dir)?;
    let is_followed = |name: &str| safe.has(name) || is_echo(name);
    let mut findings = compare(saved, Reader::from_reader(&mut expected), window, is_followed)?;
    std::io::copy(&mut expected, &mut std::io::sink())?;
    [export, inputs, reference].into_iter().try_for_each(Process::succeed)?;
    findings.extend(passer.join().expect("the inputs' thread panicked")?);

    // After a host's death, `events` may exit 1 to say that its list may be incomplete.
    let events = trial.client("events").arg("--json").stderr(Stdio::inherit()).output()?.stdout;
    let events = serde_json::Deserializer::from_slice(&events).into_iter();
    let events = events.map(|it| it.map(Entry::Event)).collect::<Result<Vec<_>, _>>()?;
    ensure!(!events.is_empty(), "`events` has listed nothing");
    record.write(events.into_iter().chain(findings))?;
    output(&mut trial.client("stop")).context("the records are whole, but a host may still run")?;
    Ok(())
}

/// Passes the inputs on without their times and marks, and counts the substitutes. A real train that the leader's own driver
/// had not shown is marked too, but is not needless. Any input has trains if it sometimes reads its safe value.
fn pass_inputs(
    mut marked: Reader<impl Read>,
    plain: impl Write,
    sensors: &HashMap<String, Readings>,
) -> Result<Vec<Entry>> {
    let (mut plain, names) = (csv::Writer::from_writer(plain), marked.headers()?.clone());
    let (mut row, mut counts) = (names.as_byte_record().clone(), BTreeMap::<_, (u64, u64)>::new());
    loop {
        plain.write_record(row.iter().take(1).chain(row.iter().skip(1).step_by(3)))?;
        if !marked.read_byte_record(&mut row)? {
            break;
        }
        for value in (1..row.len()).step_by(3).filter(|&it| &row[it + 2] == b"true") {
            let time = str::from_utf8(&row[value + 1])?.parse::<u64>()?;
            let has_read_it = |it| sensors[&names[value]].at(it).as_bytes() == &row[value];
            let is_train = (time / SCAN_MS - LATE_TRAIN_SCANS..=time / SCAN_MS).any(has_read_it);
            let (needless, marked) = counts.entry(time / 1_000).or_default();
            *needless += u64::from(!is_train);
            *marked += 1;
        }
    }
    plain.flush()?;
    let entry = |(second, (needless, marked))| Entry::Substitutes { second, needless, marked };
    Ok(counts.into_iter().map(entry).collect())
}

struct Stream {
    name: String,
    /// Only of a stream that drivers follow.
    changes: Option<Vec<(u64, String)>>,
    ticks: u64,
    last_saved: u64,
    ticks_by_second: Vec<u16>,
    milestones: Vec<u64>,
}

/// `saved` is what `export --times` prints, and `expected` what `reference` prints.
fn compare(
    mut saved: Reader<impl Read>,
    mut expected: Reader<impl Read>,
    window: Range<u64>,
    is_followed: impl Fn(&str) -> bool,
) -> Result<Vec<Entry>> {
    let names = expected.headers()?.iter().skip(1);
    ensure!(
        saved.headers()?.iter().skip(1).step_by(2).eq(names.clone()),
        "`export` and `reference` have different streams"
    );
    let seconds = window.clone().count();
    let mut streams = Vec::from_iter(names.map(|name| Stream {
        name: name.into(),
        changes: is_followed(name).then(Vec::new),
        ticks: 0,
        last_saved: window.start * 1_000,
        ticks_by_second: vec![0; seconds],
        milestones: Vec::new(),
    }));
    let (mut gaps, mut wrong, mut first_wrong) = (vec![0; seconds], 0, None);
    let (mut row, mut truth, mut tick) = (ByteRecord::new(), ByteRecord::new(), 0);
    while saved.read_byte_record(&mut row)? {
        expected.read_byte_record(&mut truth)?;
        for (place, stream) in streams.iter_mut().enumerate() {
            let (value, right) = (&row[1 + 2 * place], truth.get(1 + place).unwrap_or_default());
            if value.is_empty() {
                continue;
            }
            ensure!(stream.ticks == tick, "{} lacks tick {}", stream.name, stream.ticks);
            stream.ticks += 1;
            if value != right {
                wrong += 1;
                let [value, right] = [value, right].map(String::from_utf8_lossy);
                first_wrong.get_or_insert_with(|| {
                    format!("tick {tick} of {} was saved as `{value}`, not `{right}`", stream.name)
                });
            }
            if let Some(changes) = &mut stream.changes
                && changes.last().is_none_or(|it| it.1.as_bytes() != right)
            {
                changes.push((tick, str::from_utf8(right)?.into()));
            }
            let time = str::from_utf8(&row[2 + 2 * place])?.parse::<u64>();
            let time =
                time.with_context(|| format!("tick {tick} of {} has no time", stream.name))?;
            if stream.changes.is_some() && tick.is_multiple_of(MILESTONE_TICKS) {
                stream.milestones.push(time);
            }
            if window.contains(&(time / 1_000)) {
                let second = (time / 1_000 - window.start) as usize;
                stream.ticks_by_second[second] += 1;
                gaps[second] = time.saturating_sub(stream.last_saved).max(gaps[second]);
                stream.last_saved = time;
            }
        }
        tick += 1;
    }

    let values = streams.iter().map(|it| it.ticks).sum();
    let mut entries = vec![Entry::Compared { values, wrong, first_wrong }];
    let unended = streams.iter().map(|it| window.end * 1_000 - it.last_saved).max();
    let gaps = window.clone().zip(gaps).chain(unended.map(|ms| (window.end - 1, ms)));
    entries.extend(gaps.map(|(second, ms)| Entry::Gap { second, ms }));
    for Stream { name, changes, ticks, ticks_by_second, milestones, .. } in streams {
        let stream = name.clone();
        entries.extend(changes.map(|changes| Entry::Expected { stream, changes, ticks }));
        entries.push(Entry::Saved { stream: name, ticks: ticks_by_second, milestones });
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn findings(saved: &str, expected: &str) -> Vec<Entry> {
        let [saved, expected] = [saved, expected].map(|it| Reader::from_reader(it.as_bytes()));
        compare(saved, expected, 1..3, |_| true).unwrap()
    }

    #[test]
    fn a_saved_value_is_wrong_if_the_reference_has_another_or_none() {
        let entries = findings("tick,a,a@ms\n0,1,1000\n1,2,1020\n2,3,1040\n", "tick,a\n0,1\n1,7\n");
        assert!(matches!(entries[0], Entry::Compared { values: 3, wrong: 2, .. }));
    }

    #[test]
    fn a_substitute_is_needless_unless_its_sensor_had_read_that_value() {
        let marked = "tick,a,a@ms,a@substitute\n0,1,2000,true\n1,2,2020,true\n2,2,2040,false\n";
        let sensors = HashMap::from([("a".into(), Readings::Trace(vec![(0, "1".into())]))]);
        let mut plain = Vec::new();
        let counts = pass_inputs(Reader::from_reader(marked.as_bytes()), &mut plain, &sensors);
        assert_eq!(plain, b"tick,a\n0,1\n1,2\n2,2\n");
        let counts = counts.unwrap();
        assert!(matches!(counts[..], [Entry::Substitutes { second: 2, needless: 1, marked: 2 }]));
    }

    #[test]
    fn a_stream_that_never_resumes_has_a_gap_until_the_end() {
        let entries = findings("tick,a,a@ms\n0,1,1100\n1,,\n", "tick,a\n0,1\n1,1\n");
        assert_eq!(select!(entries, Entry::Gap { ms, .. } => *ms).max(), Some(1_900));
    }
}
