//! One seed: a random model and placement, a fault phase, and a healed phase in which every stream
//! must move again. Then any disks are put back from backups, under more faults.

mod changes;
mod images;
mod losses;
mod shapes;
mod subject;

pub use changes::run_with_changes;
pub use images::run_with_images;
pub use shapes::{SHAPES, Shape};
pub use subject::{Family, Subject};

use crate::{Cluster, Disk, Inputs, MILLISECOND, Noise, SECOND, Setup, Violation, check};
use flatten::Begins;
use port::NodeId;
use quorum::{DiskFault, SEATS};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;

/// The longest that a healed cluster may stand still.
pub const PATIENCE_NS: u64 = 30 * SECOND;
/// More than any buffer holds, so that no stream gets there on what was already made.
const HEALED_TICKS: u64 = 300;
const RESTORES: usize = 4;

/// What a seed that passed went through.
#[derive(Clone, Copy, Debug, Default)]
pub struct Passed {
    pub faults: u64,
    pub saved_values: u64,
    /// How often disks were put back, and how often the run had been refused by then.
    pub restores: u64,
    pub refused: u64,
    pub changes: u64,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Restart,
    RestartSome,
    PowerLoss,
    RebootSome,
    Pause,
    OldBoot,
    CutOff,
    CutAtRandom,
    Noise,
    FailedCommit,
    CopyDisk,
    OldDisk,
    EmptyDisk,
    StartAll,
    Wake,
    Mend,
    Resign,
    KillCoordinator,
}

/// One run. All else follows from these.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub family: Family,
    /// Whether controllers have standbys. Leaders then also resign.
    pub standby: bool,
}

/// With `trace`, prints each fault, and each controller's health if a check fails.
pub fn run(scenario: Scenario, trace: bool) -> Result<Passed, Violation> {
    with_storm((scenario, Begins::Afresh), trace, |storm, model, graph| {
        let faults = storm.blow(model)?;
        let cluster = &storm.cluster;
        check::equals_reference(cluster, model)?;
        check::inputs_are_as_given(cluster, model)?;
        check::keeps_pace(cluster)?;
        check::ages_are_never_understated(cluster, graph)?;
        storm.restore(model, Vec::new(), Passed { faults, ..storm.saved() })
    })
}

fn with_storm(
    (Scenario { seed, family, standby }, begins): (Scenario, Begins),
    trace: bool,
    blow: impl FnOnce(&mut Storm, &lustre::Model, &flatten::Graph) -> Result<Passed, Violation>,
) -> Result<Passed, Violation> {
    let Subject { case, model, graph, options, plan, mut random } =
        Subject::beginning(family, seed, begins);
    let controllers = plan.programs.len() as u32;
    let inputs = [Inputs::File, Inputs::Live, Inputs::Sets].choose(&mut random).expect("not empty");
    let inputs = inputs(case.inputs(&model.inputs(), 1_500));
    let setup = Setup {
        seed,
        conditions: options.conditions,
        tick_limit: matches!(inputs, Inputs::File(_)).then_some(1_500),
        inputs,
        controllers_per_zone: pick(&mut random, &[2, 4, 100, 100]).max(controllers as usize / 3),
    };
    if trace {
        eprintln!("{}\n{options:?}", case.text);
    }
    // In every third network, every other controller has no standby.
    let is_mixed = family == Family::Network && seed % 3 == 0;
    let has_standby = |controller: u32| standby && !(is_mixed && controller % 2 == 1);
    let mut cluster = Cluster::with_some_standbys(plan.programs, setup, has_standby);
    cluster.unsettle_clients();
    let loses_instances = standby && family == Family::Network;
    let mut storm = Storm {
        cluster,
        random,
        copies: BTreeMap::new(),
        lost: BTreeMap::new(),
        loses_instances,
        trace,
    };
    let outcome = blow(&mut storm, &model, &graph);
    if trace && outcome.is_err() {
        for node in storm.cluster.nodes() {
            match node {
                NodeId::Recorder { .. } => eprintln!("{node:?}: {:?}", storm.cluster.phase(node)),
                NodeId::Feeder(_) => {}
                _ => eprintln!("{node:?}: {:?}", storm.cluster.health_of(node)),
            }
        }
    }
    outcome
}

fn pick<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(random).expect("there are choices")
}

struct Storm {
    cluster: Cluster,
    random: SmallRng,
    /// Old disks, each with its plan.
    copies: BTreeMap<NodeId, (usize, Disk)>,
    /// For each zone, the recorder whose disk is lost or old and has not merged yet.
    lost: BTreeMap<u32, NodeId>,
    loses_instances: bool,
    trace: bool,
}

impl Storm {
    fn saved(&self) -> Passed {
        let counts = self.cluster.saved().outputs.iter().map(|it| it.values.len() as u64);
        Passed { saved_values: counts.sum(), ..Passed::default() }
    }

    fn draw_kinds(&mut self) -> Vec<Fault> {
        use Fault::*;
        let mut kinds = vec![
            Kill,
            Restart,
            Restart,
            Restart,
            RestartSome,
            PowerLoss,
            Pause,
            OldBoot,
            CutOff,
            CutAtRandom,
            Noise,
            FailedCommit,
            CopyDisk,
            OldDisk,
            EmptyDisk,
        ];
        // Each seed leaves some kinds out, so that the others meet more often.
        kinds.retain(|_| self.random.random_bool(0.6));
        kinds.extend([StartAll, StartAll, StartAll, Wake, Wake, Mend, Mend]);
        kinds.extend(self.cluster.wiring.standbys.first().map(|_| Resign));
        kinds
    }

    /// Returns the number of faults.
    fn blow(&mut self, model: &lustre::Model) -> Result<u64, Violation> {
        let kinds = self.draw_kinds();
        let longest_gap_ns = pick(&mut self.random, &[30, 150, 400, 1_000]) * MILLISECOND;
        let count = self.random.random_range(10..60);
        let faults = self.strike(&kinds, count, longest_gap_ns)?;
        self.cluster.passes_a_replay(model)?.then_some(()).ok_or(Violation::Refused)?;
        self.heal()?;
        Ok(faults)
    }

    fn strike(
        &mut self,
        kinds: &[Fault],
        count: i32,
        longest_gap_ns: u64,
    ) -> Result<u64, Violation> {
        use Fault::*;
        let mut faults = 0;
        for _ in 0..count {
            self.cluster.run_for(self.random.random_range(0..longest_gap_ns))?;
            let fault = pick(&mut self.random, kinds);
            faults += u64::from(!matches!(fault, CopyDisk | StartAll | Wake | Mend));
            self.inject(fault);
        }
        Ok(faults)
    }

    /// Puts any disks back to any earlier or abandoned state, under more faults, and so also while
    /// other nodes are off and while an era opens. `backups` has any earlier ones, by zone.
    fn restore(
        &mut self,
        model: &lustre::Model,
        mut backups: Vec<Vec<[Disk; SEATS]>>,
        mut passed: Passed,
    ) -> Result<Passed, Violation> {
        use Fault::*;
        let mut kinds = vec![Kill, Restart, RestartSome, RebootSome, PowerLoss, Pause, OldBoot];
        kinds.extend([CutOff, Noise, StartAll, StartAll, StartAll, Wake, Mend, Mend]);
        let zones = self.cluster.zones();
        let back_up =
            |cluster: &mut Cluster| Vec::from_iter((0..zones).map(|it| cluster.back_up(it)));
        backups.push(back_up(&mut self.cluster));
        for _ in 0..RESTORES {
            self.inject(StartAll);
            for _ in 0..2 {
                self.cluster.run_for(pick(&mut self.random, &[0, 40, 300, 900]) * MILLISECOND)?;
                let longest_gap_ns = pick(&mut self.random, &[10, 30, 150, 400]) * MILLISECOND;
                let count = pick(&mut self.random, &[1, 1, 4]);
                passed.faults += self.strike(&kinds, count, longest_gap_ns)?;
                backups.push(back_up(&mut self.cluster));
            }
            let is_refused = self.cluster.one_history(model)?.is_none();
            (passed.restores, passed.refused) =
                (passed.restores + 1, passed.refused + u64::from(is_refused));
            // A run that is refused mostly goes back as a whole, which abandons a history.
            let is_whole = self.random.random_bool(if is_refused { 0.7 } else { 0.1 });
            let any = |random: &mut SmallRng| {
                let reach = pick(random, &[2, 3, backups.len()]);
                &backups[backups.len() - 1 - random.random_range(0..reach)]
            };
            let (one, backup) = (self.random.random_range(0..zones), any(&mut self.random));
            for zone in 0..zones {
                let mut disks = backup[zone as usize].clone();
                if !is_whole && zone != one && self.random.random_bool(0.7) {
                    continue;
                }
                for seat in (0..SEATS).filter(|_| !is_whole) {
                    match self.random.random_range(0..8) {
                        0 => disks[seat] = any(&mut self.random)[zone as usize][seat].clone(),
                        1 => disks[seat] = self.cluster.back_up(zone)[seat].clone(),
                        _ => {}
                    }
                }
                if self.trace {
                    eprintln!("zone {zone} is restored");
                }
                if is_whole || self.random.random_bool(0.8) {
                    self.cluster.restore(zone, disks);
                } else {
                    let seats = (0..).zip(disks).filter(|_| self.random.random_bool(0.7));
                    seats.for_each(|(seat, disk)| {
                        self.cluster.put_back(NodeId::Recorder { zone, seat }, disk)
                    });
                }
            }
            self.cluster.one_history(model)?;
        }
        self.mend()?;
        self.goes_on_or_names_a_zone(model).map(|()| passed)
    }

    fn goes_on_or_names_a_zone(&mut self, model: &lustre::Model) -> Result<(), Violation> {
        let mut first = None;
        for _ in 0..PATIENCE_NS / SECOND {
            self.cluster.run_for(SECOND)?;
            let saved = self.cluster.one_history(model)?;
            if !self.cluster.old_zones().is_empty() {
                return Ok(());
            }
            let Some(saved) = saved else { continue };
            let counts = Vec::from_iter(saved.outputs.iter().map(|it| it.values.len() as u64));
            let first = first.get_or_insert(counts.clone());
            let has_moved = |at: usize| {
                counts[at] > first[at]
                    || saved.outputs[at].stop.is_some()
                    || Some(counts[at]) == self.cluster.tick_limit
            };
            if (0..counts.len()).all(has_moved) {
                return Ok(());
            }
        }
        Err(Violation::Stuck("a run that was restored".into()))
    }

    fn mend(&mut self) -> Result<(), Violation> {
        self.cluster.fence_old_boots();
        [Fault::Mend, Fault::Wake].into_iter().for_each(|fault| self.inject(fault));
        // A commit that was set to fail may stop its recorder only now, or once another has started.
        let (mut rounds, nodes) = (0, self.cluster.nodes());
        while rounds < 3 || !nodes.iter().all(|&node| self.cluster.is_up(node)) {
            self.inject(Fault::StartAll);
            self.cluster.run_for(500 * MILLISECOND)?;
            rounds += 1;
        }
        Ok(())
    }

    fn heal(&mut self) -> Result<(), Violation> {
        self.mend()?;
        let saved = self.cluster.saved();
        let furthest = saved.inputs.iter().chain(&saved.outputs).map(|it| it.values.len()).max();
        let goal = furthest.unwrap_or(0) as u64 + HEALED_TICKS;
        while let Err(violation) = self.cluster.run_to(goal, PATIENCE_NS) {
            // A commit that was set to fail may come later still.
            let is_healed = self.cluster.nodes().into_iter().all(|it| self.cluster.is_up(it));
            if is_healed || !matches!(violation, Violation::Stuck(_)) {
                return Err(violation);
            }
            self.inject(Fault::StartAll);
        }
        if self.loses_instances {
            self.lose_instances()?;
        }
        // Let the recorders serve all that is committed.
        let (recorders, others): (Vec<_>, Vec<_>) =
            self.cluster.nodes().into_iter().partition(|it| matches!(it, NodeId::Recorder { .. }));
        others.into_iter().for_each(|node| self.cluster.kill(node));
        loop {
            self.start_those_down(&recorders);
            self.cluster.run_for(2 * SECOND)?;
            if recorders.iter().all(|&node| self.cluster.is_up(node)) {
                break;
            }
        }
        match recorders.into_iter().find(|&node| !self.cluster.is_serving(node)) {
            Some(node) => Err(Violation::Stuck(format!("{node:?}"))),
            None => Ok(()),
        }
    }

    fn start_those_down(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            if !self.cluster.is_up(node) {
                self.cluster.start(node);
            }
        }
    }

    fn inject(&mut self, fault: Fault) {
        let nodes = self.cluster.nodes();
        let is_recorder = |node: &NodeId| matches!(node, NodeId::Recorder { .. });
        let recorders: Vec<_> = nodes.iter().copied().filter(is_recorder).collect();
        let (node, recorder) = (pick(&mut self.random, &nodes), pick(&mut self.random, &recorders));
        if self.trace {
            let time_ms = self.cluster.now_ns() / MILLISECOND;
            eprintln!("{time_ms:6} ms: {fault:?} (node {node:?}, disk {recorder:?})");
        }
        self.lost.retain(|_, &mut node| !self.cluster.is_serving(node));
        let Self { cluster, random, .. } = self;
        match fault {
            Fault::Kill => cluster.kill(node),
            Fault::Restart => {
                cluster.kill(node);
                cluster.start(node);
            }
            Fault::RestartSome => {
                nodes.iter().filter(|_| random.random()).for_each(|&node| cluster.kill(node));
                self.start_those_down(&nodes);
            }
            Fault::PowerLoss => {
                cluster.fence_old_boots();
                for &node in &nodes {
                    cluster.kill(node);
                    cluster.wipe_port(node);
                }
            }
            Fault::RebootSome => {
                cluster.fence_old_boots();
                for &node in nodes.iter().filter(|_| random.random()) {
                    cluster.kill(node);
                    cluster.wipe_port(node);
                    cluster.start(node);
                }
            }
            Fault::Resign => cluster.resign(node),
            Fault::KillCoordinator => cluster.kill_coordinator(),
            Fault::Pause => cluster.pause(node, true),
            Fault::OldBoot if is_recorder(&node) => {}
            Fault::OldBoot => {
                cluster.pause(node, true);
                cluster.start(node);
            }
            Fault::CutOff => {
                let (outbound, inbound) =
                    pick(random, &[(true, true), (true, false), (false, true)]);
                nodes.iter().filter(|_| outbound).for_each(|&other| cluster.cut(node, other));
                nodes.iter().filter(|_| inbound).for_each(|&other| cluster.cut(other, node));
            }
            Fault::CutAtRandom => (0..nodes.len())
                .for_each(|_| cluster.cut(pick(random, &nodes), pick(random, &nodes))),
            Fault::Noise => cluster.set_noise(Noise {
                lost: pick(random, &[0.0, 0.05, 0.5]),
                damaged: pick(random, &[0.0, 0.05]),
                echoed: pick(random, &[0.0, 0.05, 0.5]),
                echo_ns: pick(random, &[20, 300, 3_000]) * MILLISECOND,
            }),
            Fault::FailedCommit => {
                cluster.fail_next_commit(
                    recorder,
                    pick(random, &[DiskFault::Lost, DiskFault::Stored]),
                );
            }
            Fault::CopyDisk => {
                let copy = (cluster.plans.of(recorder), cluster.disk(recorder).clone());
                self.copies.insert(recorder, copy);
            }
            Fault::OldDisk => {
                let (plan, copy) =
                    self.copies.get(&recorder).cloned().unwrap_or((0, Disk::whole()));
                // A store of an earlier plan is set aside.
                let disk = Some(copy).filter(|_| plan == cluster.plans.of(recorder));
                self.swap_disk(recorder, disk.unwrap_or_default())
            }
            Fault::EmptyDisk => self.swap_disk(recorder, Disk::default()),
            Fault::StartAll => self.start_those_down(&nodes),
            Fault::Wake => cluster.wake_all(),
            Fault::Mend => {
                cluster.mend_cuts();
                cluster.set_noise(Noise::default());
                if random.random() {
                    cluster.fence_old_boots();
                }
            }
        }
    }

    /// At most one disk of a zone is lost or old until its merge ends.
    fn swap_disk(&mut self, recorder: NodeId, disk: Disk) {
        let NodeId::Recorder { zone, .. } = recorder else { return };
        if *self.lost.entry(zone).or_insert(recorder) == recorder {
            self.cluster.kill(recorder);
            *self.cluster.disk(recorder) = disk;
            self.cluster.start(recorder);
        }
    }
}
