//! Which stages may run on past a stalled reader, and how fast.
//!
//! Running on makes values old, so a stage gets a ride only if some controller's outage stops one
//! of its readers and yet leaves it a stream to feed. Stages further up follow it within their
//! ordinary windows.

use crate::Options;
use crate::cycles::{component_of, components};
use crate::routing::Delay;
use crate::stages::StageGraph;
use crate::windows::{Latencies, Tempo};
use fixedbitset::FixedBitSet;
use machine::program::Pacing;
use trace::TICK_MS;

/// `ride` is in ticks of the clocks. A slower region gets as many of its own as last that long.
pub fn allow(stages: &mut StageGraph, tempos: &[Tempo], ride: u32) {
    let sccs = components(stages.stages.len(), stages.pairs());
    let scc_of = component_of(&sccs, stages.stages.len());
    let mut readers = vec![Vec::new(); sccs.len()];
    for (from, to) in stages.pairs() {
        let (from, to) = (scc_of[from as usize], scc_of[to as usize]);
        if from != to {
            readers[from].push(to);
        }
    }

    // First the controllers upstream of each SCC. Readers come before what they read.
    let mut fatal = vec![FixedBitSet::with_capacity(stages.controllers as usize); sccs.len()];
    for (stage, &scc) in stages.stages.iter().zip(&scc_of) {
        fatal[scc].insert(stage.controller as usize);
    }
    for scc in (0..sccs.len()).rev() {
        let (earlier, rest) = fatal.split_at_mut(scc);
        readers[scc].iter().for_each(|&reader| earlier[reader].union_with(&rest[0]));
    }
    // Then those whose outage stops every stream that the SCC feeds.
    for (scc, members) in sccs.iter().enumerate() {
        if members.iter().all(|member| stages.streams(member.index() as u32).is_empty()) {
            let (earlier, rest) = fatal.split_at_mut(scc);
            rest[0].insert_range(..);
            readers[scc].iter().for_each(|&reader| rest[0].intersect_with(&earlier[reader]));
        }
    }

    let pairs: Vec<_> = stages.pairs().collect();
    for (from, to) in pairs {
        if fatal[scc_of[from as usize]] != fatal[scc_of[to as usize]] {
            let share = TICK_MS * 1e3 / tempos[from as usize].quick_period as f64;
            stages.stages[from as usize].ride = (f64::from(ride) * share).ceil() as u32;
        }
    }
}

/// Each controller's pacing, for the slowest of its regions.
pub fn pacing(stages: &StageGraph, tempos: &[Tempo], options: &Options) -> Vec<Pacing> {
    let hop = Latencies::new(&options.conditions).hop;
    let of_controller = |log: &Delay| {
        let log_ms = log.mean_ms().max(options.conditions.network_ms);
        let (commit, slowest_commit) = crate::emit::commit_triggers(options, log_ms);
        Pacing {
            triggers_per_tick: options.conditions.triggers_per_tick,
            burst: options.bank,
            snapshot_interval: options.snapshot_interval,
            commit,
            slowest_commit,
            longest_pause: 1,
            lead: options.ride,
            tick_time: 0,
        }
    };
    let mut pacing =
        Vec::from_iter(stages.log_delays(&options.conditions).iter().map(of_controller));
    for (stage, tempo) in stages.stages.iter().zip(tempos) {
        let triggers = |us: i64| us as f64 / 1e3 / options.conditions.trigger_ms();
        let Pacing { longest_pause, tick_time, .. } = &mut pacing[stage.controller as usize];
        let pause = triggers(tempo.period + hop + tempo.pause).ceil();
        *longest_pause = (*longest_pause).max(pause as u32);
        // A tick waits for the unluckiest of many cycles, so it falls between the two periods.
        let usual = triggers(tempo.quick_period.midpoint(tempo.period));
        *tick_time = (*tick_time).max((usual * f64::from(Pacing::TRIGGER_TIME)) as u32);
    }
    pacing
}
