//! One checker for each promise that is judged at the end of a run. `Saved` judges the others as
//! the run goes: no gap, no repeat, nothing saved is changed or lost.

pub use crate::ages::ages_are_never_understated;
use crate::track::Inputs;
use crate::{Cluster, Saved, Violation};
use trace::TICK_HZ;

/// Every stream is a prefix of the reference's on the committed inputs, and stops exactly where
/// the reference's is undefined. An input that is not committed is unknown to the reference, so a
/// guess shows as a difference too.
pub fn equals_reference(cluster: &Cluster, model: &lustre::Model) -> Result<(), Violation> {
    streams_follow_from(cluster.saved(), model)
}

pub(crate) fn streams_follow_from(saved: &Saved, model: &lustre::Model) -> Result<(), Violation> {
    let mut reference = reference::Interpreter::new(model).expect("a planned model can be run");
    let ticks = saved.outputs.iter().map(|it| it.values.len() + usize::from(it.stop.is_some()));
    for tick in 0..ticks.max().unwrap_or(0) {
        let inputs: Vec<_> = saved.inputs.iter().map(|it| it.values.get(tick).copied()).collect();
        let expected = reference.step(&inputs).outputs;
        for (output, (column, expected)) in (0..).zip(saved.outputs.iter().zip(expected)) {
            let agrees = match column.values.get(tick) {
                Some(bits) => expected.as_ref().ok() == Some(bits),
                None if tick == column.values.len() && column.stop.is_some() => expected.is_err(),
                None => true,
            };
            if !agrees {
                return Err(Violation::WrongValue { output, tick: tick as u64 });
            }
        }
    }
    Ok(())
}

/// A file's inputs are latched at their ticks. A `set` holds until the next, and a pulse for one tick.
pub fn inputs_are_as_given(cluster: &Cluster, model: &lustre::Model) -> Result<(), Violation> {
    let (track, columns) = (&cluster.track, model.inputs());
    for (input, column) in (0..).zip(&cluster.saved().inputs) {
        let mut held = columns[input as usize].kind.zero();
        for (tick, &bits) in (0..).zip(&column.values) {
            let given = match (&track.inputs, column.sets.get(&tick)) {
                (Inputs::File(rows), _) => rows[tick as usize][input as usize] == bits,
                (Inputs::Live(_), _) => true,
                (Inputs::Sets(_), None) => held == bits,
                (Inputs::Sets(_), Some(&id)) => track.requests.get(id as usize).is_some_and(|it| {
                    let shows = bits != held && column.values.get(tick as usize + 1) == Some(&held);
                    held = if it.setting.is_pulse { held } else { bits };
                    (it.setting.input, it.setting.bits) == (input, bits)
                        && (shows || !it.setting.is_pulse)
                }),
            };
            if !given {
                return Err(Violation::WrongInput { input, tick });
            }
        }
    }
    commands_are_now_or_never(cluster)
}

/// A command is latched at most once, as it was answered, within a lease of its client's end, and at a later
/// tick than each command to its controller that had ended before it was sent.
fn commands_are_now_or_never(cluster: &Cluster) -> Result<(), Violation> {
    let (requests, inputs) = (&cluster.track.requests, &cluster.saved().inputs);
    let require = |holds: bool, request, promise| {
        holds.then_some(()).ok_or(Violation::Command { request, promise })
    };
    let mut ticks = vec![None; requests.len()];
    for image in &cluster.wiring.controllers {
        let lease = cluster.field_image(image.node(), |_| Default::default()).feeder_lease;
        let lease_ns = lease.div_f64(1.0 - cluster.conditions.drift_ppm / 1e6).as_nanos() as u64;
        let mut latched = Vec::new();
        for buffer in &image.program.buffers {
            let machine::program::Source::Sensor { input, .. } = buffer.source else { continue };
            for (&tick, &id) in &inputs[input as usize].sets {
                let (id, at_ns) = (id as usize, inputs[input as usize].latched_ns[tick as usize]);
                let lease_ns = lease_ns + requests[id].distance.as_nanos() as u64;
                require(ticks[id].replace(tick).is_none(), id, "at most once")?;
                require(
                    at_ns <= requests[id].ended_ns + lease_ns + cluster.track.frozen_ns,
                    id,
                    "within a lease",
                )?;
                latched.push((tick, id));
            }
        }
        // Of two at one tick, the one that was asked later comes first, and so is found out.
        latched.sort_by_key(|&(tick, id)| (tick, std::cmp::Reverse(id)));
        let mut last_asked_ns = 0;
        for (_, id) in latched {
            require(last_asked_ns <= requests[id].ended_ns, id, "in order")?;
            last_asked_ns = requests[id].asked_ns.max(last_asked_ns);
        }
    }
    let mut answered = requests.iter().enumerate().filter(|it| !it.1.is_in_doubt);
    answered.try_for_each(|(id, it)| require(it.accepted == ticks[id], id, "as answered"))
}

/// Timers that count ticks never run short: no stream is ahead of the fastest clock, and no stream or
/// input makes up more than its bank, whatever has stalled before.
pub fn keeps_pace(cluster: &Cluster) -> Result<(), Violation> {
    let fastest_hz = TICK_HZ * (1.0 + cluster.conditions.drift_ppm / 1e6);
    // Each boot's first trigger may come at once.
    let early = cluster.boots.len() - cluster.nodes().len() + 1;
    for (output, column) in (0..).zip(&cluster.saved().outputs) {
        for (tick, &time_ns) in column.times_ns.iter().enumerate() {
            let seconds = time_ns as f64 / 1e9 + cluster.conditions.jitter_ms / 1e3;
            if tick >= (seconds * fastest_hz) as usize + early {
                return Err(Violation::TooFast { output, tick: tick as u64 });
            }
        }
    }
    let bank = cluster.wiring.controllers[0].program.pacing.burst;
    let tick_ns = 1e9 / fastest_hz;
    let most_ns = f64::from(bank) * tick_ns + 2e6 * cluster.conditions.jitter_ms;
    let first_hasty = |(&column, times_ns): (&u32, &Vec<u64>)| {
        let mut most_late_ns = f64::MIN;
        let has_made_up_more = |&(tick, &time_ns): &(u64, &u64)| {
            let late_ns = time_ns as f64 - tick as f64 * tick_ns;
            most_late_ns = most_late_ns.max(late_ns);
            most_late_ns - late_ns > most_ns
        };
        (0..).zip(times_ns).find(has_made_up_more).map(|(tick, _)| (column, tick))
    };
    let latches = &cluster.saved().latches;
    if let Some((input, tick)) = latches.read_ns.iter().find_map(first_hasty) {
        return Err(Violation::ReadTooFast { input, tick });
    }
    if let Some((output, tick)) = latches.made_ns.iter().find_map(first_hasty) {
        return Err(Violation::TooFast { output, tick });
    }
    Ok(())
}
