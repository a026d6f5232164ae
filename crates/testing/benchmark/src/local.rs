//! Every step on one machine, which can also kill hosts and bring them back.

use crate::conductor::{Conductor, Load};
use crate::deployment::{Addresses, Host};
use crate::trial::{Recipe, Trial};
use crate::{Place, audit, host, machine, report};
use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

/// How long a host stays dead, and how long the deployment rests once the host is back.
const PAUSE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    recipe: Recipe,
    #[command(flatten)]
    load: Load,
    /// After the calm time, kill this many hosts in turn, and bring each back.
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with = "no_standby")]
    deaths: usize,
    /// Do the same to this host, or to this whole domain.
    #[arg(long, value_name = "NAME", conflicts_with = "no_standby")]
    kill: Vec<String>,
    /// At the end, kill one more host, have `repair` move it to a spare, and bring its machine back.
    #[arg(long, requires = "spares", conflicts_with = "no_standby")]
    repair: bool,
    /// Keep each host on as many cores as its `cores` says, or on one, and clients on the rest.
    #[arg(long)]
    pin: bool,
    /// Run the clients on this host's cores, each in a session of its own.
    #[arg(long, value_name = "HOST", requires = "pin")]
    clients_on: Option<String>,
    /// Keep all files in this directory [default: a temporary one under TMPDIR]. It must be on a
    /// real disk, or fsync is free.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let mut scratch = tempfile::Builder::new().prefix("lockstep-bench-").tempdir()?;
    let root = args.out.clone().unwrap_or(scratch.path().into());
    let [dir, data, records] = ["trial", "data", "records"].map(|it| root.join(it));
    args.recipe.prepare(&dir, Addresses::Loopback)?;
    let trial = Trial::open(Place { dir, data, records })?;
    for name in args.kill.iter().chain(&args.clients_on) {
        ensure!(!named(&trial.setup.hosts, name).is_empty(), "there is no host or domain `{name}`");
    }
    let outcome = machine::probe_during(&trial, "local", None, || deploy(args, &trial))
        .and_then(|()| report::print(&[trial.records], None));
    scratch.disable_cleanup(outcome.is_err() && args.out.is_none());
    outcome
        .with_context(|| format!("the trial has failed, and its files are in {}", root.display()))
}

fn deploy(args: &Args, trial: &Trial) -> Result<()> {
    let hosts = &trial.setup.hosts;
    let names = Vec::from_iter(hosts.iter().map(|it| it.name.as_str()));
    let (wirings, (cores, spare)) = (&host::wire(trial, &names)?, &share_cores(hosts, args.pin)?);
    let mut dice = StdRng::seed_from_u64(trial.setup.seed);
    let mut victims = names[..names.len() - args.recipe.spares].to_vec();
    victims.shuffle(&mut dice);
    let (lost, unwired) = (args.repair.then_some(victims[0]), &host::Wiring::default());
    let victims = victims.into_iter().cycle().take(args.deaths);
    std::thread::scope(|scope| {
        let start_with = |place: usize, wiring| {
            scope.spawn(move || {
                sched_setaffinity(None, &cores[place])?;
                host::run(trial, &hosts[place].name, wiring)
                    .inspect_err(|error| eprintln!("{error:#}"))
            })
        };
        let start = |place: usize| start_with(place, &wirings[place]);
        let mut threads = Vec::from_iter((0..hosts.len()).map(start));
        let faults = |conductor: &Conductor| {
            for victim in victims.chain(args.kill.iter().map(String::as_str)) {
                conductor.begin_phase(format!("{victim} dies"), true)?;
                sleep(Duration::from_millis(dice.random_range(100..300)));
                named(hosts, victim).into_iter().try_for_each(|it| kill(trial, names[it]))?;
                sleep(PAUSE);
                conductor.begin_phase(format!("{victim} returns"), false)?;
                threads.extend(named(hosts, victim).into_iter().map(start));
                conductor.restore()?;
                sleep(PAUSE);
            }
            if let Some(victim) = lost {
                conductor.begin_phase(format!("{victim} dies"), true)?;
                kill(trial, victim)?;
                sleep(2 * PAUSE);
                conductor.repair(|| threads.push(start_with(named(hosts, victim)[0], unwired)))?;
            }
            Ok(())
        };
        let outcome = Conductor::begin(trial).and_then(|mut conductor| {
            let (all, beside) = (sched_getaffinity(None)?, args.clients_on.as_ref());
            sched_setaffinity(None, beside.map_or(spare, |it| &cores[named(hosts, it)[0]]))?;
            conductor.logs_in = beside.is_some();
            conductor.measure(&args.load, faults)?;
            sched_setaffinity(None, &all)?;
            audit::finish(trial)
        });
        while outcome.is_err() && !threads.iter().all(|it| it.is_finished()) {
            // A host that has ended, or has yet to start, has nothing to kill.
            names.iter().for_each(|name| drop(kill(trial, name)));
            sleep(Duration::from_millis(200));
        }
        outcome.and(threads.into_iter().try_for_each(|it| it.join().expect("a thread panicked")))
    })
}

/// The places of the hosts that have this name or domain.
fn named(hosts: &[Host], name: &str) -> Vec<usize> {
    let has_name = |it: &Host| it.name == name || it.domain.as_deref() == Some(name);
    (0..hosts.len()).filter(|&it| has_name(&hosts[it])).collect()
}

/// Kills a host's supervisor and driver. The kernel then kills its nodes.
fn kill(trial: &Trial, name: &str) -> Result<()> {
    for pid in std::fs::read_to_string(host::pid_file(trial, name))?.lines() {
        kill_process(Pid::from_raw(pid.parse()?).context("a process has no id")?, Signal::KILL)?;
    }
    Ok(())
}

/// The cores of each host, and those for clients. Hosts share cores if there are too few.
fn share_cores(hosts: &[Host], pin: bool) -> Result<(Vec<CpuSet>, CpuSet)> {
    let all = sched_getaffinity(None)?;
    if !pin {
        return Ok((vec![all; hosts.len()], all));
    }
    let (mut turns, mut spare) = ((0..CpuSet::MAX_CPU).filter(|&it| all.is_set(it)).cycle(), all);
    let shares = Vec::from_iter(hosts.iter().map(|host| {
        let mut share = CpuSet::new();
        for core in turns.by_ref().take(host.cores.unwrap_or(1.0).ceil() as usize) {
            share.set(core);
            spare.unset(core);
        }
        share
    }));
    Ok((shares, if spare.count() == 0 { all } else { spare }))
}
