//! The plan is changed again and again under every other fault. No column may show it. Every third seed
//! has drivers. Then any disks are put back, as far as to the moment of the last change.

use super::{Fault, Passed, Scenario, Storm, pick, with_storm};
use crate::{Cluster, Inputs, MILLISECOND, Violation, check};
use protocol::field::Declared;
use quorum::SEATS;
use rand::Rng;

const CHANGES: usize = 5;

pub fn run_with_changes(scenario: Scenario, trace: bool) -> Result<Passed, Violation> {
    with_storm((scenario, flatten::Begins::Carried), trace, |storm, model, _| {
        let readings = scenario.seed.is_multiple_of(3).then(|| declare_field(storm, model));
        storm.cluster.allow_changes(model);
        readings.iter().for_each(|it| storm.cluster.drive(it.clone()));
        let (mut kinds, mut faults) = (storm.draw_kinds(), 0);
        kinds.push(Fault::KillCoordinator);
        for _ in 0..CHANGES {
            storm.mend()?;
            let before = pick(&mut storm.random, &[0, 0, 2]);
            faults += storm.strike(&kinds, before, 50 * MILLISECOND)?;
            if storm.trace {
                eprintln!("{:6} ms: a change begins", storm.cluster.now_ns() / MILLISECOND);
            }
            storm.cluster.begin_change(pick(&mut storm.random, &[1, 4, 4, 10]));
            storm.cluster.run_for(storm.random.random_range(0..300) * MILLISECOND)?;
            let (count, gap_ms) =
                (pick(&mut storm.random, &[1, 3, 8]), pick(&mut storm.random, &[10, 40, 300]));
            faults += storm.strike(&kinds, count, gap_ms * MILLISECOND)?;
        }
        storm.cluster.kill_coordinator();
        while storm.cluster.is_held() {
            storm.cluster.run_for(100 * MILLISECOND)?;
        }
        storm.heal()?;
        let cluster = &storm.cluster;
        check::equals_reference(cluster, model)?;
        match &readings {
            Some(readings) => inputs_are_as_read(cluster, readings)?,
            None => check::inputs_are_as_given(cluster, model)?,
        }
        check::keeps_pace(cluster)?;
        let founded = |zone| {
            [(); SEATS]
                .map(|()| cluster.founded_disk(zone, cluster.plans.latest, &Default::default()))
        };
        let first = Vec::from_iter((0..cluster.zones()).map(founded));
        let backups = Vec::from_iter((cluster.plans.latest > 0).then_some(first));
        let passed = Passed { faults, changes: cluster.changes_made(), ..storm.saved() };
        storm.restore(model, backups, passed)
    })
}

/// Each input's safe value is its zero. Returns what the drivers are to read.
fn declare_field(storm: &mut Storm, model: &lustre::Model) -> Vec<u64> {
    let zeros = Vec::from_iter(model.inputs().iter().map(|it| it.kind.zero()));
    let (Inputs::File(rows) | Inputs::Live(rows) | Inputs::Sets(rows)) =
        &storm.cluster.track.inputs;
    let reading = |(input, &zero): (usize, &u64)| {
        rows.iter().map(|row| row[input]).find(|&it| it != zero).unwrap_or(zero)
    };
    let readings = zeros.iter().enumerate().map(reading).collect();
    let safe = |input: u32| Some(zeros[input as usize]);
    storm.cluster.declare(|input| Declared {
        is_field: true,
        safe: safe(input),
        ..Declared::default()
    });
    readings
}

/// No driver has failed, so no safe value may have stood in for a reading.
fn inputs_are_as_read(cluster: &Cluster, readings: &[u64]) -> Result<(), Violation> {
    for ((input, column), reading) in (0..).zip(&cluster.saved().inputs).zip(readings) {
        if let Some(tick) = column.values.iter().position(|it| it != reading) {
            return Err(Violation::WrongInput { input, tick: tick as u64 });
        }
    }
    Ok(())
}
