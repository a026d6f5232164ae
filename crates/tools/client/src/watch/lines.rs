//! Events as lines of text or JSON.

use super::{Ages, Event, Legend};
use serde_json::json;
use std::io::{self, Write};
use std::time::Duration;

/// Lines that have waited this long to be written have their ages worked out again.
const STALE: Duration = Duration::from_millis(2);
/// So many events are written at once, and so many values of each are worth that care.
const EVENTS_AT_ONCE: usize = 256;
const LIVE_VALUES: usize = 16;

/// Prints and flushes. An age is that of the moment when its line is written, also if the process is
/// paused on the way.
pub fn print_all(
    out: &mut impl Write,
    legend: Legend,
    events: &[Event],
    as_json: bool,
) -> io::Result<()> {
    let is_history =
        |it: &Event| matches!(it, Event::Values { values, .. } if values.len() > LIVE_VALUES);
    let mut lines = Vec::new();
    for events in events.chunks(EVENTS_AT_ONCE) {
        if !as_json || events.iter().any(is_history) {
            events.iter().try_for_each(|event| print(out, legend, event, as_json))?;
        } else {
            for _ in 0..2 {
                let began = node::clock::since_boot();
                lines.clear();
                events.iter().try_for_each(|event| print(&mut lines, legend, event, true))?;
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
pub fn print(out: &mut impl Write, legend: Legend, event: &Event, as_json: bool) -> io::Result<()> {
    let (Event::Values { stream, first: tick, .. }
    | Event::Stalled { stream, tick }
    | Event::Resumed { stream, tick, .. }
    | Event::Uncompared { stream, tick, .. }
    | Event::Stopped { stream, stop: recorder::api::Stop { tick, .. } }) = *event;
    let name = &legend.column(stream).name;
    let (mut fields, phrase) = match event {
        Event::Values { values, kind, ages, .. } => {
            return print_values(out, (name, kind), tick, values, ages, as_json);
        }
        Event::Stalled { .. } => (json!({"event": "stalled"}), "stalled".into()),
        Event::Resumed { after, .. } => {
            let ms = after.as_millis() as u64;
            (json!({"event": "resumed", "after_ms": ms}), format!("resumed after {ms} ms"))
        }
        Event::Uncompared { to, .. } => (
            json!({"event": "uncompared", "to": to}),
            format!("uncompared up to tick {to}: earlier ticks that the cursor covers are gone"),
        ),
        Event::Stopped { stop, .. } => {
            let cause = crate::describe_stop(legend.manifest, *stop);
            (json!({"event": "stopped", "cause": cause}), format!("stopped: {cause}"))
        }
    };
    if as_json {
        (fields["stream"], fields["tick"]) = (json!(name), json!(tick));
        writeln!(out, "{fields}")
    } else {
        writeln!(out, "# {name} {tick} {phrase}")
    }
}

/// A long history is millions of these lines, so they are joined from pieces rather than formatted.
/// Names need no escaping, and a trace writes booleans and numbers as JSON does.
fn print_values(
    out: &mut impl Write,
    (name, kind): (&str, &trace::Kind),
    first: u64,
    values: &[u64],
    ages: &Ages,
    as_json: bool,
) -> io::Result<()> {
    let (head, middle, tail): (&[&str], _, _) = match (as_json, kind) {
        (false, _) => (&[name, " "], " ", "\n"),
        (true, trace::Kind::Enum(_)) => {
            (&[r#"{"stream": ""#, name, r#"", "tick": "#], r#", "value": ""#, r#"", "age_ms": "#)
        }
        (true, _) => {
            (&[r#"{"stream": ""#, name, r#"", "tick": "#], r#", "value": "#, r#", "age_ms": "#)
        }
    };
    let mut line = head.concat();
    let head_bytes = line.len();
    for (tick, &bits) in (first..).zip(values) {
        line.truncate(head_bytes);
        line.extend([itoa::Buffer::new().format(tick), middle]);
        kind.format_into(bits, &mut line);
        line.push_str(tail);
        if as_json {
            let mut digits = itoa::Buffer::new();
            let age = ages.of(tick).map_or("null", |age| digits.format(age.as_millis() as u64));
            line.extend([age, "}\n"]);
        }
        out.write_all(line.as_bytes())?;
    }
    Ok(())
}
