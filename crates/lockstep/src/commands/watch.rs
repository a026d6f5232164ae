use crate::arguments::DirArgs;
use crate::exit::{blame, refuse};
use client::watch::{Event, Options, Start, Watch};
use deploy::{Cluster, Manifest};
use serde_json::json;
use std::io::{self, BufWriter, Write};
use std::time::Duration;

/// Print each saved value as it comes, with no gap or repeat, until the run ends.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep watch --dir run aspect_17 --latest
  lockstep watch --dir run 'aspect_*' --from 1200 --json --stall-ms 300")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Streams by name, or by a prefix and `*` [default: all].
    #[arg(value_name = "STREAM")]
    streams: Vec<String>,
    /// The first tick [default: the oldest that is kept].
    #[arg(long, value_name = "K")]
    from: Option<u64>,
    /// Start at each stream's last saved tick.
    #[arg(long, conflicts_with = "from")]
    latest: bool,
    /// End before this tick.
    #[arg(long, value_name = "K")]
    to: Option<u64>,
    /// Print one JSON object a line.
    #[arg(long)]
    json: bool,
    /// Report a stream as stalled after this long without a new value.
    #[arg(long, value_name = "MS", default_value_t = Options::STALL_AFTER_MS, value_parser = clap::value_parser!(u64).range(1..))]
    stall_ms: u64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.to.is_some() && args.from > args.to {
        refuse!("--from is after --to");
    }
    let cluster = Cluster::open(&args.run.dir)?;
    let options = Options {
        streams: args.streams,
        from: if args.latest {
            Start::Latest
        } else {
            args.from.map_or(Start::Oldest, Start::Tick)
        },
        to: args.to,
        stall_after: Duration::from_millis(args.stall_ms),
    };
    let mut watch = Watch::new(&cluster, &options).map_err(blame)?;
    let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    while let Some(events) = watch.poll().map_err(blame)? {
        for event in &events {
            print(&mut out, &cluster.manifest, event, args.json)?;
        }
        out.flush()?;
    }
    Ok(())
}

fn print(
    out: &mut impl Write,
    manifest: &Manifest,
    event: &Event,
    as_json: bool,
) -> io::Result<()> {
    let (Event::Values { stream, first: tick, .. }
    | Event::Stalled { stream, tick }
    | Event::Resumed { stream, tick, .. }
    | Event::Stopped { stream, stop: recorder::api::Stop { tick, .. } }) = *event;
    let column = &manifest.streams[stream as usize].column;
    let name = &column.name;
    let (mut fields, phrase) = match event {
        Event::Values { values, .. } => return print_values(out, column, tick, values, as_json),
        Event::Stalled { .. } => (json!({"event": "stalled"}), "stalled".into()),
        Event::Resumed { after, .. } => {
            let ms = after.as_millis() as u64;
            (json!({"event": "resumed", "after_ms": ms}), format!("resumed after {ms} ms"))
        }
        Event::Stopped { stop, .. } => {
            let cause = client::describe_stop(manifest, *stop);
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
    column: &trace::Column,
    first: u64,
    values: &[u64],
    as_json: bool,
) -> io::Result<()> {
    let trace::Column { name, kind } = column;
    let (head, middle, tail): (&[&str], _, _) = match (as_json, kind) {
        (false, _) => (&[name, " "], " ", "\n"),
        (true, trace::Kind::Enum(_)) => {
            (&[r#"{"stream": ""#, name, r#"", "tick": "#], r#", "value": ""#, "\"}\n")
        }
        (true, _) => (&[r#"{"stream": ""#, name, r#"", "tick": "#], r#", "value": "#, "}\n"),
    };
    let mut line = head.concat();
    let head_bytes = line.len();
    for (tick, &bits) in (first..).zip(values) {
        line.truncate(head_bytes);
        line.extend([itoa::Buffer::new().format(tick), middle]);
        kind.format_into(bits, &mut line);
        line.push_str(tail);
        out.write_all(line.as_bytes())?;
    }
    Ok(())
}
