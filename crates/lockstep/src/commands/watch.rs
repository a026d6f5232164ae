use crate::arguments::DirArgs;
use crate::cursor_file::CursorFile;
use crate::exit::{blame, refuse};
use crate::window::WindowArgs;
use client::moment::Moment;
use client::watch::{Endings, Event, Form, Options, Start, Watch, all_resume, print_all};
use deploy::Cluster;
use std::io::{self, BufWriter};
use std::path::PathBuf;
use std::time::Duration;

/// Print each saved value as it comes, with no gap or repeat, until the run ends.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep watch --dir run aspect_17 --latest
  lockstep watch --dir run 'track_*' --latest --times
  lockstep watch --dir run 'aspect_*' --from 1200 --json --stall-ms 300")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Streams or inputs by name, or by a prefix and `*` [default: all streams].
    #[arg(value_name = "STREAM")]
    streams: Vec<String>,
    /// Take in the inputs as well. Without this, a name or prefix stands for inputs only if no stream has it.
    #[arg(long)]
    inputs: bool,
    /// Give each value the time at which it was stored, in Unix milliseconds.
    #[arg(long)]
    times: bool,
    #[command(flatten)]
    window: WindowArgs,
    /// Start at each stream's last saved tick.
    #[arg(long, conflicts_with = "from")]
    latest: bool,
    /// Keep each stream's place in this file, and go on from there if it exists. The watch fails if
    /// ticks that it has printed have been lost since.
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Print one JSON object a line.
    #[arg(long)]
    json: bool,
    /// Report a stream as stalled after this long without a new value.
    #[arg(long, value_name = "MS", default_value_t = Options::STALL_AFTER_MS, value_parser = clap::value_parser!(u64).range(1..))]
    stall_ms: u64,
}

impl Args {
    fn options(&self, from: Start, to: Option<u64>) -> Options {
        let Self { inputs, times, .. } = *self;
        let stall_after = Duration::from_millis(self.stall_ms);
        Options { streams: self.streams.clone(), inputs, times, from, to, stall_after }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.window.check()?;
    let mut cursor = args.cursor.clone().map(CursorFile::open).transpose()?;
    let is_time = |it| matches!(it, Some(Moment::Time(_)));
    let must_ask = args.latest || is_time(args.window.from) || is_time(args.window.to);
    let (mut is_told, mut endings) = (false, None::<(u64, Endings)>);
    loop {
        // Once it has begun, a watch follows each change by itself.
        let begun = crate::reading::on_latest_plan(&args.run.dir, |cluster| {
            // Hosts say only once that they stop, which may be while it asks.
            let plan = cluster.manifest.run;
            if must_ask && !cluster.is_stopped() && endings.as_ref().is_none_or(|it| it.0 != plan) {
                endings = Some((
                    plan,
                    Endings::of_streams(cluster, &args.options(Start::Latest, None))
                        .map_err(blame)?,
                ));
            }
            let is_over = || {
                cluster.is_stopped() || endings.as_ref().is_some_and(|it| it.1.run_is_over(cluster))
            };
            match begin(&args, cluster, cursor.as_ref()) {
                Ok(watch) => {
                    endings = None;
                    Ok(Ok(follow(
                        watch,
                        cursor.as_mut(),
                        Form { json: args.json, times: args.times },
                    )))
                }
                Err(error) if is_outage(&error) && !is_over() => Ok(Err(error)),
                Err(error) => Err(error),
            }
        })?;
        match begun {
            Ok(outcome) => return outcome,
            // Even a `stalled` event needs a tick.
            Err(outage) if !is_told => eprintln!("note: waiting to learn where to begin: {outage}"),
            Err(_) => {}
        }
        is_told = true;
    }
}

/// It comes only after seconds of asking.
fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(client::Error::Unavailable { .. }))
}

fn begin<'a>(
    args: &Args,
    cluster: &'a Cluster,
    cursor: Option<&CursorFile>,
) -> anyhow::Result<Watch<'a>> {
    let bookmarks = cursor.map(|it| it.bookmarks.clone()).unwrap_or_default();
    let mut window = args.window.clone();
    // The ticks of that time may be gone by now.
    window.from.take_if(|it| {
        matches!(it, Moment::Time(_))
            && all_resume(cluster, &args.options(Start::Latest, None), &bookmarks)
    });
    let found = window.find(cluster, &args.streams)?;
    if !cluster.is_stopped() && found.iter().flatten().any(|it| it.is_ahead) {
        refuse!("nothing is saved yet at that time; give a tick or an earlier time");
    }
    let [from, to] = found.map(|found| Some(found?.tick));
    let from = if args.latest { Start::Latest } else { from.map_or(Start::Oldest, Start::Tick) };
    let options = args.options(from, to);
    Watch::resuming(cluster, &options, &bookmarks).map_err(blame)
}

fn follow(mut watch: Watch, mut cursor: Option<&mut CursorFile>, form: Form) -> anyhow::Result<()> {
    let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    let mut print =
        |watch: &Watch, events: &[Event]| Ok(print_all(&mut out, watch.legend(), events, form)?);
    while let Some(events) = watch.poll().map_err(blame)? {
        match &mut cursor {
            Some(cursor) => cursor.follow(&mut watch, events, &mut print)?,
            None => print(&watch, &events)?,
        }
    }
    cursor.map_or(Ok(()), CursorFile::write)
}
