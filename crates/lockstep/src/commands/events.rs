use crate::arguments::DirArgs;
use crate::exit::refuse;
use crate::window;
use anyhow::{bail, ensure};
use deploy::Cluster;
use monitor::{Event, Events, Grouping, Lacks};
use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::path::Path;

/// How many silent hosts are named.
const LISTED: usize = 3;

/// Print what has happened to a run, oldest first, whether it runs, has stopped or is a backup.
///
/// It lists stalls, silent hosts, takeovers, restarts, changes with the model's hash, operators' commands,
/// inputs that took their safe values, and outputs that fell to theirs.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep events --dir run
  lockstep events --dir bundles/client --from '2027-01-06 14:00' --json | jq 'select(.kind == \"fall\")'")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Only those that began at this time or later, such as "2027-01-06 14:03:20".
    #[arg(long, value_name = "TIME", value_parser = time)]
    from: Option<u64>,
    /// Only those that began before this time.
    #[arg(long, value_name = "TIME", value_parser = time)]
    to: Option<u64>,
    /// Go on printing events as they happen, and print again each that has ended.
    #[arg(long, conflicts_with = "to")]
    follow: bool,
    /// Give each node, host and signal a line of its own, even where events coincide.
    #[arg(long)]
    ungrouped: bool,
    /// List every event of a long incident, which otherwise has one line for each kind.
    #[arg(long)]
    all: bool,
    /// Print each as a line of JSON.
    #[arg(long)]
    json: bool,
}

fn time(text: &str) -> Result<u64, String> {
    Ok(window::time(text, "a time")?.max(0) as u64)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (from, to) = (args.from.unwrap_or(0), args.to.unwrap_or(u64::MAX));
    if from > to {
        refuse!("--from is after --to");
    }
    let grouping = if args.ungrouped { Grouping::Apart } else { Grouping::Together };
    if args.follow {
        return follow(&args, from, grouping);
    }
    let read = |dir: &Path| {
        let cluster = Cluster::open(dir)?;
        let (Events(events), lacks) = Events::read(&cluster, from..to, grouping)?;
        if !cluster.is_stopped() && lacks.hosts.len() == cluster.network.directory.all().len() {
            bail!(
                "no host answers; for a stopped deployment, give its bundles with each host's data in hosts/NAME/data, or a backup"
            );
        }
        Ok((events, lacks))
    };
    let (areas, mut unread) = (crate::areas::map(&args.run.dir, |_, dir| read(dir))?, Vec::new());
    let (events, Lacks { hosts: silent, commands }) =
        if areas.is_empty() { read(&args.run.dir)? } else { merge(areas, &mut unread) };
    let has_gap = events.iter().any(Event::is_gap);
    print(&args, events, &silent)?;
    unread.iter().for_each(|it| eprintln!("warning: {it}"));
    ensure!(unread.is_empty(), "the list lacks the events of those areas");
    crate::areas::ensure_none_is_missed(&args.run.dir)?;
    ensure!(silent.is_empty(), "the list may lack the last events of those hosts");
    ensure!(!has_gap, "the list has a gap, where events may be missing");
    if let Some(cause) = commands {
        bail!("the list may lack commands that only the saved history has: {cause}");
    }
    Ok(())
}

fn follow(args: &Args, from: u64, grouping: Grouping) -> anyhow::Result<()> {
    let follow = |area: Option<&str>, dir: &Path| {
        Events::follow(Cluster::open(dir)?, from, grouping, |Events(mut events), lacks| {
            events.iter_mut().for_each(|it| it.area = area.map(Into::into));
            lacks.commands.inspect(|it| eprintln!("warning: commands may be missing: {it}"));
            print(args, events, &lacks.hosts)
        })
    };
    let tell = |name: &str, dir: &Path| {
        follow(Some(name), dir).inspect_err(|it| eprintln!("warning: area {name}: {it:#}"))
    };
    match crate::areas::map(&args.run.dir, tell)? {
        areas if areas.is_empty() => follow(None, &args.run.dir),
        areas => areas.into_iter().try_for_each(|it| it.1),
    }
}

fn print(args: &Args, events: Vec<Event>, silent: &BTreeMap<String, String>) -> anyhow::Result<()> {
    let is_whole = args.all || args.ungrouped || args.json;
    let Events(events) = if is_whole { Events(events) } else { Events(events).story() };
    let mut stdout = BufWriter::new(io::stdout().lock());
    for event in &events {
        let line = if args.json { serde_json::to_string(&event)? } else { event.to_string() };
        writeln!(stdout, "{line}")?;
    }
    stdout.flush()?;
    for (host, error) in silent.iter().take(LISTED) {
        eprintln!("warning: what host {host} saw last may be missing: {error}");
    }
    if let more @ 1.. = silent.len().saturating_sub(LISTED) {
        eprintln!("warning: the same for {more} more");
    }
    Ok(())
}

type Listing = (Vec<Event>, Lacks);

/// Areas share no clock, so each keeps its own order, and their wall clocks only interleave them.
fn merge(areas: Vec<(String, anyhow::Result<Listing>)>, unread: &mut Vec<String>) -> Listing {
    let (mut all, mut lacks) = (Vec::new(), Lacks::default());
    for (name, listing) in areas {
        let Ok((events, Lacks { hosts, commands })) =
            listing.map_err(|error| unread.push(format!("area {name}: {error:#}")))
        else {
            continue;
        };
        let mut latest = 0;
        for mut event in events {
            (event.area, latest) = (Some(name.clone()), event.time_ms.max(latest));
            all.push((latest, event));
        }
        lacks.hosts.extend(hosts);
        lacks.commands = lacks.commands.or(commands.map(|it| format!("area {name}: {it}")));
    }
    all.sort_by_key(|it| it.0);
    (all.into_iter().map(|it| it.1).collect(), lacks)
}
