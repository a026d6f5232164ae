use crate::arguments::duration;
use crate::declarations::planned_ms;
use crate::launch::plan_as_stored;
use crate::links::timing;
use crate::takeover::{blame, tell};
use anyhow::{Result, bail, ensure};
use deploy::{Cluster, InputMode};
use monitor::Surveyor;
use provision::repair::{Repair, Warden};
use provision::{Arrangement, NextPlan, RunOptions, bundles};
use service::{Change, Course};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Between two roll calls.
const PERIOD: Duration = Duration::from_millis(500);
/// For the spares' nodes to start, after which they raise an alarm.
const STARTING: Duration = Duration::from_secs(10);

/// Watch a deployment, and move a dead host's recorders and unwired standbys onto spare hosts.
///
/// It runs until it is ended, and prints each alarm and each repair. A repair is a `change` to the plan that is
/// running, with nothing else moved and no host retired. Mark the spares with `spare = true` in the deployment file.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep repair --bundles bundles --after 10m")]
pub struct Args {
    /// The directory that `bundle` wrote. Each of its areas is watched by itself.
    #[arg(long, value_name = "DIR")]
    bundles: PathBuf,
    /// How long a host must be silent to count as dead.
    #[arg(long, value_name = "DURATION", value_parser = duration, default_value = "10m")]
    after: Duration,
}

pub fn run(Args { bundles, after }: Args) -> Result<()> {
    let areas = deploy::areas::list(&bundles)?.into_iter();
    let mut all = Vec::from_iter(areas.map(|(name, dir)| (format!("area {name}: "), dir)));
    all.extend(all.is_empty().then_some((String::new(), bundles)));
    for (_, root) in &all {
        bundles::authority(root, &bundles::cluster_as_stored(root)?)?;
    }
    std::thread::scope(|scope| {
        for (label, root) in &all {
            let (warden, began, alarms) = (Warden::new(after), Instant::now(), BTreeSet::new());
            scope.spawn(move || {
                Service { label, root, warden, began, alarms, unproven: None }.run()
            });
        }
    });
    Ok(())
}

/// For one deployment.
struct Service<'a> {
    /// What its lines begin with.
    label: &'a str,
    root: &'a Path,
    warden: Warden,
    began: Instant,
    /// Those that it has printed, and that still hold.
    alarms: BTreeSet<String>,
    unproven: Option<Made>,
}

/// A repair whose spares have not yet been seen to serve.
struct Made {
    tick: u64,
    spares: BTreeSet<u32>,
    at: Instant,
    alarm: Option<String>,
}

impl Service<'_> {
    fn run(&mut self) -> Infallible {
        let mut watched = String::new();
        loop {
            if let Err(error) = self.watch(&mut watched) {
                self.show([format!("nothing is repaired: {error:#}")].into());
            }
            std::thread::sleep(PERIOD);
        }
    }

    /// Calls the roll until the deployment must be opened again, since its plan or its addresses may have changed.
    /// `watched` is the last line that it has printed about the hosts.
    fn watch(&mut self, watched: &mut String) -> Result<()> {
        let cluster = bundles::cluster(self.root)?;
        let (running, wired) = (Arrangement::of(&cluster)?, Arrangement::wired(&cluster));
        let (mut surveyor, runtime) =
            (Surveyor::new(&cluster)?, net::runtime_for(running.numbers.len())?);
        while !cluster.has_changed() {
            if let Some(Made { tick, spares, at, alarm }) = &mut self.unproven {
                match runtime.block_on(surveyor.look()).why_unready(spares) {
                    Some(_) if at.elapsed() < STARTING => {
                        std::thread::sleep(PERIOD);
                        continue;
                    }
                    Some(cause) => {
                        alarm.get_or_insert(format!(
                            "the repair at tick {tick} has not taken effect: {cause}"
                        ));
                    }
                    None => {
                        let line = format!("repaired at tick {tick}");
                        self.unproven = None;
                        self.say(&line);
                    }
                }
            }
            let presences = runtime.block_on(surveyor.call_roll());
            let roll = Vec::from_iter(running.numbers.iter().map(|it| presences[it]));
            let decision = self.warden.step((&running, &wired), &roll, self.began.elapsed());
            if let Some(spares) = &decision.spares {
                let spares = if spares.is_empty() { "none".into() } else { spares.join(", ") };
                let hosts = trace::counted(roll.len(), "host");
                let line = format!("watching {hosts}; spares that are ready: {spares}");
                if std::mem::replace(watched, line) != *watched {
                    self.say(watched);
                }
            }
            let unproven = self.unproven.as_ref().and_then(|it| it.alarm.clone());
            self.show(decision.alarms.into_iter().chain(unproven).collect());
            if let Some(repair) = &decision.repair {
                self.repair(&cluster, repair);
            }
            if decision.spares.is_none() || decision.repair.is_some() {
                break;
            }
            std::thread::sleep(PERIOD);
        }
        // A name look-up that hangs must not hold up the next roll call.
        runtime.shutdown_background();
        Ok(())
    }

    fn repair(&mut self, cluster: &Cluster, repair: &Repair) {
        repair.moves.iter().for_each(|it| self.say(&format!("moving {it}")));
        let outcome = change(self.root, cluster, repair);
        let rest = self.warden.note_outcome(outcome.is_ok(), self.began.elapsed()).as_secs();
        match outcome {
            Ok(tick) => {
                let (spares, at) = (repair.spares.clone(), Instant::now());
                self.unproven = Some(Made { tick, spares, at, alarm: None });
            }
            Err(error) => {
                let (hosts, name) = (cluster.network.directory.all(), culprit(&error));
                let culprits = hosts.iter().filter(|it| Some(&it.1.name) == name);
                culprits.for_each(|it| self.warden.blame(*it.0));
                self.say(&format!("ALARM the repair has failed, and waits {rest} s: {error:#}"));
            }
        }
    }

    fn show(&mut self, alarms: BTreeSet<String>) {
        self.alarms.difference(&alarms).for_each(|it| self.say(&format!("over: {it}")));
        alarms.difference(&self.alarms).for_each(|it| self.say(&format!("ALARM {it}")));
        self.alarms = alarms;
    }

    /// A log that nobody reads is no reason to stop repairing.
    fn say(&self, line: &str) {
        let time = jiff::Timestamp::now();
        let _ = writeln!(io::stdout(), "{time:.0} {}{line}", self.label);
    }
}

/// The host that has made a change fail.
fn culprit(error: &anyhow::Error) -> Option<&String> {
    let service::Error::Abandoned(cause) = error.downcast_ref()? else { return None };
    match &**cause {
        service::Error::Host { name, .. } | service::Error::NoPort { name, .. } => Some(name),
        _ => None,
    }
}

/// Changes to the running model, placement and settings in another arrangement. Returns the new plan's first tick.
fn change(
    root: &Path,
    cluster: &Cluster,
    Repair { arrangement, spares, .. }: &Repair,
) -> Result<u64> {
    let (text, settings) = (cluster.model()?, &cluster.settings);
    ensure!(
        !matches!(settings.inputs, InputMode::File { .. }),
        "the inputs come from a file, which only `change` can be given"
    );
    let model = text.load()?;
    let mut change =
        Change::new(cluster, (&text, model.clone()), &Default::default(), &tell).map_err(blame)?;
    // In these cases a change does more than move nodes.
    if let Course::Uneven { name, .. } = &change.course {
        bail!("{name} stands still");
    } else if let Some(wrong) = &change.wrong_value {
        bail!("{wrong}, and a change would replace the state");
    } else if let Some(stream) = change.stopped().next() {
        bail!("{} has ended, and a change might let it go on", stream.name);
    }

    let (planned, rows) = plan_as_stored(cluster, (text, &model, &change.begins()), arrangement)?;
    let mut run_options = RunOptions::of(settings, planned.options.conditions);
    if !settings.ages_ms.is_empty() {
        let (graph, conditions) = (&planned.graph, &planned.options.conditions);
        let (field, plan) = (&mut run_options.field, &planned.plan);
        // It refuses nothing, since the railway runs with these links and limits already.
        timing::work_out(&mut [timing::Part { field, graph, plan, conditions }]);
        run_options.ages_ms = planned_ms(field, graph, plan, conditions);
    }
    let mut next = NextPlan::rearranged((root, cluster), (&planned, arrangement), &run_options)?;
    next.required.clone_from(spares);
    crate::operator::OperatorArgs::default().announce_change(cluster, next.manifest.run)?;
    match change.make((&planned, &rows), next, &tell) {
        // The service goes on looking whether it takes effect.
        Err(service::Error::NotTakenUp { tick, .. }) => Ok(tick),
        outcome => outcome.map_err(blame),
    }
}
