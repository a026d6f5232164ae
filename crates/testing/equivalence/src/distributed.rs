//! Plans a model, and runs it to the end of its inputs on a simulated cluster.

use crate::Subject;
use anyhow::{Context, Result, bail, ensure};
use machine::Value;
use machine::program::{BufferRef, Source};
use planner::hosts::Host;
use planner::{Hosts, Options, Placement, Plan};
use protocol::entry::StopCause;
use sim::scenario::PATIENCE_NS;
use sim::{Cluster, Setup};

/// How a model is spread over controllers.
#[derive(Clone, Copy, Debug)]
pub enum Spread {
    /// Any block anywhere, which cuts cycles in the worst ways.
    Random,
    /// As `--controllers N` does it.
    Automatic(u32),
}

impl Subject {
    /// Checks the textbook plan, and the default one without and with shadows. Returns whether the
    /// last had any shadow.
    pub fn check_distributed(&self, spread: Spread, seed: u64) -> Result<bool> {
        let placement = match spread {
            Spread::Random => {
                let (count, of_block) =
                    random_models::Case::new(seed).placement(self.graph.blocks.len());
                Placement::numbered(count, of_block)
            }
            Spread::Automatic(count) => Placement::automatic(&self.graph, count)?,
        };
        let run = |options| self.run(planner::plan(&self.graph, &placement, &options)?, seed);
        run(Options::textbook()).context("with the textbook plan")?;
        let stages =
            run(Options { shadows: false, ..Options::default() }).context("without shadows")?;
        Ok(run(Options::default()).context("with shadows")? > stages)
    }

    /// Checks a plan for three hosts of one core each. The placement is automatic, with about every fifth block moved.
    pub fn check_on_small_hosts(&self, seed: u64) -> Result<()> {
        let (count, moved) = random_models::Case::new(seed).placement(self.graph.blocks.len());
        let automatic = Placement::automatic(&self.graph, count)?.of_block;
        let blocks = automatic.into_iter().zip(moved).zip(seed..);
        let of_block = blocks.map(|((stays, moved), it)| if it % 5 == 0 { moved } else { stays });
        self.check_placed_on_small_hosts(&Placement::numbered(count, of_block.collect()), seed)
    }

    pub fn check_placed_on_small_hosts(&self, placement: &Placement, seed: u64) -> Result<()> {
        let host = |domain| Host { cores: 1.0, domain, ..Host::ample(&format!("h{domain}")) };
        let count = placement.controllers.len() as u32;
        let of_controller = (0..count).map(|it| it * 3 / count).collect();
        let hosts = Hosts { hosts: (0..3).map(host).collect(), of_controller, ..Hosts::default() };
        let plan = planner::plan_for(&self.graph, placement, hosts, &Options::default())?;
        self.run(plan, seed).map(drop).context("on small hosts")
    }

    /// Returns how many stages the plan has.
    fn run(&self, plan: Plan, seed: u64) -> Result<usize> {
        check_tethers(&plan)?;
        let buffers = plan.programs.iter().flat_map(|program| &program.buffers);
        let stages = buffers.filter(|buffer| matches!(buffer.source, Source::Stage(_))).count();
        let mut cluster = Cluster::new(plan.programs, Setup::standard(seed, self.inputs.clone()));
        cluster.run_to(self.inputs.len() as u64, PATIENCE_NS)?;

        let streams = &cluster.saved().outputs;
        ensure!(streams.len() == self.expected.len(), "{} streams were saved", streams.len());
        for (output, stream) in streams.iter().enumerate() {
            let stop = match stream.stop {
                Some(StopCause::Undefined(site)) => Some(Value::undefined(site)),
                Some(StopCause::Differs) => bail!("output {output} differed on replay"),
                None => None,
            };
            let values = stream.values.iter().copied().map(Value::defined).chain(stop);
            ensure!(
                values.clone().count() <= self.inputs.len(),
                "output {output} ran past the end"
            );
            for (tick, value) in values.enumerate() {
                self.check_value(output, tick, value)?;
            }
        }
        Ok(stages)
    }
}

/// Only a shadow's home may fill the mirror with which it compares itself.
fn check_tethers(plan: &Plan) -> Result<()> {
    let exports = plan.programs.iter().flat_map(|it| &it.buffers).flat_map(|it| &it.exports);
    for BufferRef { controller, buffer } in exports.filter(|it| it.is_raced).map(|it| it.mirror) {
        for reader in &plan.programs[controller as usize].buffers {
            let Source::Stage(stage) = &reader.source else { continue };
            let is_tether =
                stage.reads.iter().any(|it| it.buffer == buffer && !it.compares.is_empty());
            ensure!(!is_tether, "a shadow fills a tether of controller {controller}");
        }
    }
    Ok(())
}
