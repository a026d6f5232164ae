//! Events as lines of text or JSON.

use super::{Event, Legend, Sample};
use crate::timeline::Side;
use serde_json::json;
use std::io::{self, Write};
use std::time::Duration;
use trace::Kind;

/// Lines that have waited this long to be written have their ages worked out again.
const STALE: Duration = Duration::from_millis(2);
/// So many events are written at once, and so many values of each are worth that care.
const EVENTS_AT_ONCE: usize = 256;
const LIVE_VALUES: usize = 16;

#[derive(Clone, Copy)]
pub struct Form {
    pub json: bool,
    /// Whether each value has the time at which it was stored.
    pub times: bool,
}

/// Prints and flushes. An age is that of the moment when its line is written, also if the process is
/// paused on the way.
pub fn print_all(
    out: &mut impl Write,
    legend: Legend,
    events: &[Event],
    form: Form,
) -> io::Result<()> {
    let is_history =
        |it: &Event| matches!(it, Event::Values { values, .. } if values.len() > LIVE_VALUES);
    let mut lines = Vec::new();
    for events in events.chunks(EVENTS_AT_ONCE) {
        if !form.json || events.iter().any(is_history) {
            events.iter().try_for_each(|event| print(out, legend, event, form))?;
        } else {
            for _ in 0..2 {
                let began = node::clock::since_boot();
                lines.clear();
                events.iter().try_for_each(|event| print(&mut lines, legend, event, form))?;
                if node::clock::since_boot() - began < STALE {
                    break;
                }
            }
            out.write_all(&lines)?;
        }
        out.flush()?;
    }
    Ok(())
}

/// Writes one line for each value, or one for any other event.
fn print(out: &mut impl Write, legend: Legend, event: &Event, form: Form) -> io::Result<()> {
    let ((side, column), mut line) = (legend.sided(event.stream()), String::new());
    let (tick, remark) = match event {
        Event::Values { kind, .. } => {
            return event.samples().try_for_each(|sample| {
                line.clear();
                value(&mut line, (side, &column.name, kind), &sample, form);
                out.write_all(line.as_bytes())
            });
        }
        &Event::Stalled { tick, .. } => (tick, Remark::Stalled),
        &Event::Resumed { tick, after, .. } => (tick, Remark::Resumed(after)),
        &Event::Uncompared { tick, to, .. } => (tick, Remark::Uncompared(to)),
        &Event::Stopped { stop, .. } => {
            (stop.tick, Remark::Stopped(&crate::describe_stop(legend.manifest, stop)))
        }
    };
    remark.write(&mut line, &column.name, tick, form);
    out.write_all(line.as_bytes())
}

/// What is said of a stream besides its values.
pub enum Remark<'a> {
    Stalled,
    Resumed(Duration),
    Uncompared(u64),
    Stopped(&'a str),
    /// Whether it is old.
    Aged(bool),
}

impl Remark<'_> {
    pub fn write(self, line: &mut String, name: &str, tick: u64, form: Form) {
        let (mut fields, phrase) = match self {
            Self::Stalled => (json!({"event": "stalled"}), "stalled".into()),
            Self::Resumed(after) => {
                let ms = after.as_millis() as u64;
                (json!({"event": "resumed", "after_ms": ms}), format!("resumed after {ms} ms"))
            }
            Self::Uncompared(to) => (
                json!({"event": "uncompared", "to": to}),
                format!(
                    "uncompared up to tick {to}: earlier ticks that the cursor covers are gone"
                ),
            ),
            Self::Aged(is_old) => {
                let word = if is_old { "old" } else { "fresh" };
                (json!({"event": word}), word.into())
            }
            Self::Stopped(cause) => {
                (json!({"event": "stopped", "cause": cause}), format!("stopped: {cause}"))
            }
        };
        (fields["stream"], fields["tick"]) = (json!(name), json!(tick));
        *line +=
            &if form.json { format!("{fields}\n") } else { format!("# {name} {tick} {phrase}\n") };
    }
}

/// A long history is millions of these lines, so they are joined from pieces rather than formatted.
/// Names need no escaping, and a trace writes booleans and numbers as JSON does.
pub fn value(
    line: &mut String,
    (side, name, kind): (Side, &str, &Kind),
    sample: &Sample,
    form: Form,
) {
    let mut digits = itoa::Buffer::new();
    let saved_ms = sample.saved_ms.filter(|_| form.times);
    if !form.json {
        line.extend([name, " ", digits.format(sample.tick), " "]);
        kind.format_into(sample.bits, line);
        saved_ms.into_iter().for_each(|ms| line.extend([" ", digits.format(ms)]));
        return line.push_str(if sample.is_substitute { " substitute\n" } else { "\n" });
    }
    let quote = if matches!(kind, Kind::Enum(_)) { "\"" } else { "" };
    line.extend([r#"{"stream": ""#, name, r#"", "tick": "#, digits.format(sample.tick)]);
    line.extend([r#", "value": "#, quote]);
    kind.format_into(sample.bits, line);
    line.push_str(quote);
    let age = sample.age().map_or("null", |age| digits.format(age.as_millis() as u64));
    line.extend([r#", "age_ms": "#, age]);
    if side == Side::Inputs {
        line.extend([r#", "substitute": "#, if sample.is_substitute { "true" } else { "false" }]);
    }
    if form.times {
        line.extend([r#", "time_ms": "#, saved_ms.map_or("null", |ms| digits.format(ms))]);
    }
    line.push_str("}\n");
}
