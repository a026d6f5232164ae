//! Simulates a railway at three sites, and prints what each of some faults does to its lamps and leads.
//! Every value and age is checked.

use anyhow::Result;
use clap::{Parser, ValueEnum};
use planner::Options;
use railway::{Kind, Railway};
use sim::{MILLISECOND, SECOND, check};
use small_machines::{Field, Figures, Hardware, Queue, Site, Stalls, Timeline, Trial};

#[derive(Parser)]
struct Args {
    kind: Kind,
    faults: Vec<Fault>,
    /// Each has one core and ten controllers.
    #[arg(long, default_value_t = 12)]
    hosts: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Between two sites.
    #[arg(long, default_value_t = 10.0)]
    round_trip_ms: f64,
    #[arg(long, default_value_t = 0.1)]
    loss_percent: f64,
    #[arg(long, default_value_t = 400)]
    stall_ms: u64,
    /// Replays the stalls in `FOLDER/h0/FILE`, `FOLDER/h1/FILE` and so on.
    #[arg(long, num_args = 2, value_names = ["FOLDER", "FILE"])]
    stalls: Option<Vec<String>>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Fault {
    /// Twenty seconds with none.
    Calm,
    Death,
    /// A host stands still.
    Freeze,
    /// What it should receive waits.
    Deaf,
    /// What it sends waits.
    Mute,
    /// A host gives up its leads.
    Switch,
    /// A whole site is cut off.
    Site,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (railway, folder) =
        (Railway::new(args.kind, 10 * args.hosts, args.seed)?, tempfile::tempdir()?);
    railway.write(folder.path(), 1_500)?;
    let trial = Trial {
        model: &railway.model(),
        placement: &railway.placement(),
        hosts: &three_sites(args.hosts, args.round_trip_ms / 2.0),
        options: Options::default(),
        hardware: Hardware { loss: args.loss_percent / 100.0, ..Hardware::QUIET },
        seed: args.seed,
    };
    let mut site = Site::new(&trial, trial.plan()?)?;
    if let Some([folder, file]) = args.stalls.as_deref() {
        site.replay(&Stalls::read(folder.as_ref(), file)?, args.seed);
    }
    let mut field = Field::new(&mut site, folder.path())?;
    field.light(&mut site, 30 * SECOND)?;
    field.run(&mut site, 3 * SECOND)?;
    for (turn, &fault) in (args.seed as usize..).zip(&args.faults) {
        let (host, name) = (turn * 5 % args.hosts, format!("{fault:?}"));
        field.run(&mut site, turn as u64 * 14 % 20 * MILLISECOND)?;
        let mut hold_up =
            |queues: &[Queue]| site.hold_up(host, queues, args.stall_ms * MILLISECOND);
        match fault {
            Fault::Calm => {
                measure(&name, (&mut site, &mut field), 20)?;
                continue;
            }
            Fault::Freeze => hold_up(&[Queue::Process, Queue::Incoming, Queue::Disk]),
            Fault::Deaf => hold_up(&[Queue::Incoming]),
            Fault::Mute => hold_up(&[Queue::Outgoing]),
            Fault::Switch => site.nodes[host].iter().for_each(|&it| site.cluster.resign(it)),
            Fault::Death => site.power_off(host),
            Fault::Site => site.cut_off(Some(turn as u32 % 3)),
        }
        measure(&name, (&mut site, &mut field), 2)?;
        match fault {
            Fault::Death => site.power_on(host)?,
            Fault::Site => site.cut_off(None),
            _ => site.stall(host, Stalls::none()),
        }
        measure("  Back", (&mut site, &mut field), 2)?;
        site.switch_home();
        measure("  Home", (&mut site, &mut field), 2)?;
    }
    check::equals_reference(&site.cluster, &site.model)?;
    Ok(check::ages_are_never_understated(&site.cluster, &site.planned.graph)?)
}

fn three_sites(hosts: usize, network_ms: f64) -> String {
    let within = (0..3).map(|it| {
        format!("[[delay]]\nbetween = ['s{it}', 's{it}']\nms = {}\n", network_ms.min(1.0))
    });
    let host =
        |it| format!("[[host]]\nname = 'h{it}'\ncores = 1\ndomain = 's{}'\n", 3 * it / hosts);
    let tables = String::from_iter(within.chain((0..hosts).map(host)));
    format!("standby = true\nnetwork_ms = {network_ms:?}\n{tables}")
}

fn measure(title: &str, (site, field): (&mut Site, &mut Field), seconds: u64) -> Result<()> {
    let (timeline, span) = Timeline::record(site, field, seconds * SECOND)?;
    let gaps = site.cluster.saved().outputs.iter().map(|it| it.longest_gap_ns(span.start));
    let departures = site.departures.iter().filter(|it| span.contains(&it.at_ns));
    println!(
        "{title}: {}; saved gap {} ms; {} deposed, {} handed over; {timeline}",
        Figures::new(field, &span),
        gaps.max().unwrap_or(0) / MILLISECOND,
        site.depositions_ns.iter().filter(|it| span.contains(it)).count(),
        departures.map(|it| it.leads).sum::<usize>(),
    );
    Ok(())
}
