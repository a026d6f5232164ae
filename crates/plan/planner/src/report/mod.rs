//! What an engineer reads before deployment. `Report` is the JSON form, and displays as text.

mod costs;
mod disks;
mod dot;
mod hosts;
mod outage;
mod regions;
mod text;

pub use costs::Costs;
pub use dot::Drawing;
pub use hosts::{Bottleneck, HostLoad, SmallHost};
pub use outage::{Outage, Stall};
pub use regions::{Cycle, Reaction, Region, Step};

use crate::stages::{Regions, Role, StageId};
use crate::{Options, Placement, Plan, predict};
use flatten::Graph;
use serde::Serialize;
use trace::TICK_HZ;

const SECONDS_PER_DAY: f64 = 86_400.0;

/// A plan, with all that it was made from.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub graph: &'a Graph,
    pub placement: &'a Placement,
    pub options: &'a Options,
    pub plan: &'a Plan,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report<'a> {
    pub controllers: usize,
    /// Equations of the main node.
    pub blocks: usize,
    pub inputs: usize,
    pub streams: usize,
    /// Of the placed model, before shadows.
    pub cycle_ratio: f64,
    pub bound_hz: f64,
    /// Of the slowest stream.
    pub predicted_hz: f64,
    /// The lowest and highest over draws of the clocks.
    pub predicted_range_hz: (f64, f64),
    pub keeps_promise: bool,
    /// How many times longer than designed the model's slowest timers run.
    pub timer_stretch: f64,
    /// Ticks that a stage runs on past a stalled reader, in the region that has the fewest.
    pub lead_ticks: u32,
    pub critical_cycle: Option<Cycle<'a>>,
    /// The slowest, from a sensor to a stream with no same-tick path from another controller.
    pub local_reaction: Option<Reaction<'a>>,
    /// The slowest over all same-tick paths from a sensor to a stream.
    pub longest_reaction: Option<Reaction<'a>>,
    /// Of each stream. Whoever knows how the inputs are supplied fills it in.
    pub ages: Vec<Age<'a>>,
    pub bottleneck: Bottleneck,
    /// One copy of every controller's inputs and outputs, as they are sent.
    pub log_bytes_per_day: u64,
    /// One copy of history, if values compress as a generated railway's do.
    pub disk_bytes_per_day: u64,
    /// What the busiest recorder writes, most of which it soon overwrites.
    pub written_bytes_per_day: u64,
    pub options: Options,
    /// Slowest first.
    pub regions: Vec<Region<'a>>,
    pub shadows: Vec<Shadow<'a>>,
    pub per_controller: Vec<Costs<'a>>,
    pub per_host: Vec<HostLoad<'a>>,
    pub too_small: Vec<SmallHost<'a>>,
    pub windows: Vec<Window<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub down: Option<Outage<'a>>,
}

/// How old a stream's latest value gets in calm running.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Age<'a> {
    pub stream: &'a str,
    pub age_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct StageName<'a> {
    pub stage: &'a str,
    pub controller: &'a str,
}

#[derive(Clone, Debug, Serialize)]
pub struct Window<'a> {
    pub from: StageName<'a>,
    pub to: StageName<'a>,
    pub role: Role,
    pub delay: u32,
    pub window: u32,
}

#[derive(Clone, Debug, Serialize)]
pub struct Shadow<'a> {
    pub stage: &'a str,
    pub home: &'a str,
    pub controller: &'a str,
    /// The most ticks that it runs ahead of its home.
    pub tether_ticks: u32,
}

impl<'a> Subject<'a> {
    /// `down` asks what stalls while that controller is down.
    pub fn report(self, down: Option<u32>) -> Report<'a> {
        let Self { graph, placement, options, plan } = self;
        let prediction = predict::rates(&plan.stages, options, predict::THOROUGH);
        let membership = plan.stages.regions();
        let regions = regions::describe(self, &membership, &prediction);
        let rate_of = |stage: StageId| prediction.regions[membership.of_stage[stage as usize]];
        let per_controller = costs::of_controllers(self, rate_of);
        let log_bytes: f64 = per_controller.iter().map(|it| it.log_bytes_per_second as f64).sum();
        let slowest = |pick: fn(&Region<'a>) -> Option<Reaction<'a>>| {
            regions.iter().filter_map(pick).max_by(Reaction::compare)
        };
        let windows = plan.stages.channels().map(|(channel, to)| Window {
            from: self.name(channel.from),
            to: self.name(to),
            role: channel.role,
            delay: channel.delay,
            window: channel.window,
        });
        let windows: Vec<Window> = windows.collect();
        let tethers = plan.stages.channels().filter(|it| it.0.role == Role::Tether);
        let shadows = tethers.map(|(tether, to)| {
            let StageName { stage, controller: home } = self.name(plan.stages.stage(to).home);
            Shadow { stage, home, controller: self.name(to).controller, tether_ticks: tether.delay }
        });
        let written = disks::written_per_second(self, &per_controller).into_iter();
        let written = Vec::from_iter(written.map(|it| (it * SECONDS_PER_DAY) as u64));
        let (bottleneck, per_host) = hosts::describe(self, &written);
        let leads = plan.stages.stages.iter().map(|stage| stage.ride);
        Report {
            bottleneck,
            per_host,
            too_small: hosts::too_small(self, prediction.hertz),
            ages: Vec::new(),
            controllers: placement.controllers.len(),
            blocks: graph.blocks.iter().filter(|block| !block.is_input).count(),
            inputs: graph.inputs.len(),
            streams: graph.outputs.len(),
            cycle_ratio: plan.cycle_ratio,
            bound_hz: plan.bound_hz,
            predicted_hz: prediction.hertz,
            predicted_range_hz: prediction.range,
            keeps_promise: prediction.hertz >= trace::PROMISED_SHARE * plan.bound_hz,
            timer_stretch: (TICK_HZ / prediction.hertz).max(1.0),
            lead_ticks: leads.filter(|&ticks| ticks > 0).min().unwrap_or(0),
            critical_cycle: plan.cycles.first().map(|cycle| Cycle::new(self, cycle)),
            local_reaction: slowest(|region| region.local_reaction),
            longest_reaction: slowest(|region| region.longest_reaction),
            log_bytes_per_day: (log_bytes * SECONDS_PER_DAY) as u64,
            disk_bytes_per_day: (disks::stored_per_second(self, rate_of) * SECONDS_PER_DAY) as u64,
            written_bytes_per_day: written.into_iter().max().unwrap_or(0),
            options: *options,
            shadows: shadows.collect(),
            down: down.map(|it| self.outage(self.controller(it), &[it], &[])),
            regions,
            per_controller,
            windows,
        }
    }

    /// Each region's critical cycle, without the cost of a whole report.
    pub fn critical_cycles(self, membership: &Regions) -> Vec<Option<Cycle<'a>>> {
        let worst = regions::worst_cycles(self, membership).into_iter();
        worst.map(|cycle| Some(Cycle::new(self, cycle?))).collect()
    }

    fn name(self, id: StageId) -> StageName<'a> {
        let stage = self.plan.stages.stage(id);
        let controller = self.controller(stage.controller);
        StageName { stage: &self.plan.names[stage.home as usize], controller }
    }

    fn controller(self, controller: u32) -> &'a str {
        &self.placement.controllers[controller as usize]
    }

    fn stream(self, output: u32) -> &'a str {
        &self.graph.outputs[output as usize].column.name
    }
}
