use crate::arguments::duration;
use anyhow::Result;
use monitor::Surveyor;
use provision::bundles;
use provision::repair::{Outcome, Repair, Staff, Warden, exchange, hand_out};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Between two roll calls.
const PERIOD: Duration = Duration::from_millis(500);
/// For a spare's nodes to start, after which that is an alarm, and the next repair does not wait for them.
const STARTING: Duration = Duration::from_secs(10);

/// Watch a deployment, and have a spare host take the place of each host that stays dead.
///
/// It runs until it is ended, and prints each alarm and each repair. A repair is a `replace` onto a spare's machine, and
/// pauses nothing. Mark the spares with `spare = true` in the deployment file.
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
                Service { label, root, warden, began, alarms, unproven: BTreeMap::new() }.run()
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
    /// By their numbers, the hosts that have been moved and not yet seen to serve, and since when.
    unproven: BTreeMap<u32, Instant>,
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
        let surveyed = (cluster.manifest.run, cluster.network.directory.all());
        let (staff, mut surveyor) = (Staff::of(self.root, &cluster)?, Surveyor::new(&cluster)?);
        let (numbers, runtime) = (&staff.plan.numbers, net::runtime_for(surveyed.1.len())?);
        while !cluster.has_changed() && cluster.network.directory.all() == surveyed.1 {
            let survey = runtime.block_on(surveyor.look());
            let presences = survey.presences();
            let roll = Vec::from_iter(numbers.iter().map(|it| presences[it]));
            let mut decision = self.warden.step(&staff, &roll, self.began.elapsed());
            let alarms = &mut decision.alarms;
            if let Some(spares) = &decision.spares {
                let spares = if spares.is_empty() { "none".into() } else { spares.join(", ") };
                let hosts = trace::counted(roll.len(), "host");
                let line = format!("watching {hosts}; spares that are ready: {spares}");
                if std::mem::replace(watched, line) != *watched {
                    self.say(watched);
                }
            }
            self.prove(&staff, &survey, alarms);

            let silent = presences.iter().filter(|it| !it.1.answers()).map(|it| *it.0);
            for (host, outcome) in hand_out(self.root, &cluster, silent, &runtime) {
                let (name, place) = (&host.name, host.authority(0));
                match outcome {
                    Ok(()) => self.say(&format!("the machine at {place} is now host {name}")),
                    Err(cause) => _ = alarms.insert(format!(
                        "the machine at {place} does not take the bundle of host {name}: {cause}"
                    )),
                }
            }
            // One at a time, so that no two hosts copy their histories at once for long.
            let is_busy = self.unproven.values().any(|it| it.elapsed() < STARTING);
            for &repair in decision.repairs.iter().filter(|_| !is_busy) {
                match exchange(self.root, (&staff, &surveyed), repair, &runtime) {
                    Ok(Outcome::NotYet(cause)) => {
                        alarms.insert(format!(
                            "host {} is not repaired, since {cause}",
                            staff.name(repair.dead)
                        ));
                        continue;
                    }
                    Ok(Outcome::Made) => self.note_repair(&staff, repair),
                    Ok(Outcome::Unfit(cause)) => {
                        self.warden.blame(numbers[repair.spare]);
                        self.note_failure(&format!(
                            "spare {} is unfit: {cause}",
                            staff.name(repair.spare)
                        ));
                    }
                    Err(cause) => self.note_failure(&cause.to_string()),
                }
                break;
            }
            self.show(decision.alarms);
            if decision.spares.is_none() {
                break;
            }
            std::thread::sleep(PERIOD);
        }
        // A name look-up that hangs must not hold up the next roll call.
        runtime.shutdown_background();
        Ok(())
    }

    /// Tells of each moved host that has come to serve, and raises an alarm for each that is late.
    fn prove(&mut self, staff: &Staff, survey: &monitor::Survey, alarms: &mut BTreeSet<String>) {
        for (number, since) in std::mem::take(&mut self.unproven) {
            let Some(host) = staff.plan.numbers.iter().position(|&it| it == number) else {
                continue;
            };
            let name = staff.name(host);
            match (survey.why_unready(&[number].into()), staff.wired_on(host)) {
                (Some(cause), _) => {
                    let alarm = format!("host {name} does not serve on its new machine yet: {cause}");
                    alarms.extend((since.elapsed() >= STARTING).then_some(alarm));
                    self.unproven.insert(number, since);
                }
                (None, None) => self.say(&format!("repaired host {name}")),
                (None, Some(wired)) => self.say(&format!(
                    "repaired host {name}; controllers such as {wired} need their drivers on its new machine"
                )),
            }
        }
    }

    fn note_repair(&mut self, staff: &Staff, Repair { dead, spare }: Repair) {
        self.say(&format!(
            "moving host {} to the machine of spare {}",
            staff.name(dead),
            staff.name(spare)
        ));
        self.warden.note_repair(staff.plan.numbers[dead]);
        self.unproven.insert(staff.plan.numbers[dead], Instant::now());
    }

    fn note_failure(&mut self, cause: &str) {
        let rest = self.warden.note_failure(self.began.elapsed()).as_secs();
        self.say(&format!("ALARM the repair has failed, and waits {rest} s: {cause}"));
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
