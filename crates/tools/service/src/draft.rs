//! A plan's [`Opening`], filled in as a replay passes the ticks at which its buffers begin.

use crate::Error;
use crate::ends::Ends;
use crate::last_commands::{Controllers, LastCommands};
use client::replay::Replay;
use deploy::past::{Ended, Past, position};
use deploy::{Handover, Opening, Site};
use machine::Value;
use machine::program::{Program, Source};
use protocol::entry::StopCause;
use protocol::{Committed, Start};
use provision::Planned;
use recorder::api::{Column, Stop};
use recorder::store::{Origin, Origins};
use reference::Fault;
use std::collections::{BTreeMap, HashMap};

pub struct Draft {
    /// By controller.
    starts: Vec<Start>,
    origins: Origins,
    /// By the tick at which it is needed: each carried value's controller, position and memory.
    wanted: BTreeMap<u64, Vec<(usize, usize, u32)>>,
    inputs: Vec<Place>,
    streams: Vec<Place>,
    /// How many sites the plan has of its own.
    sites: u32,
}

/// Where a column is in the starts, and the first row of its buffer.
#[derive(Clone, Copy, Default)]
struct Place {
    controller: usize,
    position: usize,
    first: u64,
}

/// Each sensor's buffer and input.
pub fn sensors(program: &Program) -> impl Iterator<Item = (usize, usize)> {
    program.buffers.iter().enumerate().filter_map(|(buffer, it)| match it.source {
        Source::Sensor { input, .. } => Some((buffer, input as usize)),
        _ => None,
    })
}

impl Draft {
    /// `firsts` has the first row of each buffer of each controller.
    pub fn new(Planned { graph, plan, .. }: &Planned, firsts: Vec<Vec<u64>>) -> Self {
        let mut draft = Self {
            starts: Vec::new(),
            origins: Origins::new(),
            wanted: BTreeMap::new(),
            inputs: vec![Place::default(); graph.inputs.len()],
            streams: vec![Place::default(); graph.outputs.len()],
            sites: graph.sites.len() as u32,
        };
        for (controller, (program, firsts)) in plan.programs.iter().zip(firsts).enumerate() {
            let mut values = Vec::new();
            for (buffer, value) in program.clone().initial_values() {
                if let Some(memory) = value.memory() {
                    let wanted = draft.wanted.entry(firsts[buffer]).or_default();
                    wanted.push((controller, values.len(), memory));
                    values.push(*value);
                }
            }
            let place =
                |position, buffer: usize| Place { controller, position, first: firsts[buffer] };
            for (position, (buffer, input)) in sensors(program).enumerate() {
                draft.inputs[input] = place(position, buffer);
            }
            for (position, stream) in program.streams.iter().enumerate() {
                draft.streams[stream.output as usize] = place(position, stream.buffer as usize);
            }
            let start = Start {
                sensors: sensors(program).map(|_| Committed::default()).collect(),
                streams: vec![Committed::default(); program.streams.len()],
                firsts,
                carried: values,
            };
            draft.starts.push(start);
        }
        draft
    }

    fn firsts(&self) -> impl Iterator<Item = u64> {
        self.starts.iter().flat_map(|start| start.firsts.iter().copied())
    }

    /// The earliest tick at which a buffer begins.
    pub fn first(&self) -> u64 {
        self.firsts().min().unwrap_or(0)
    }

    pub fn last(&self) -> u64 {
        self.firsts().max().unwrap_or(0)
    }

    /// The tick from which on the regions that begin before `tick` have nothing more to take.
    pub fn end_before(&self, tick: u64, ends: &Ends) -> u64 {
        let columns = self.inputs.iter().chain(&self.streams).zip(ends.all());
        let columns = columns.filter(|it| it.0.first < tick && it.1.stop().is_none());
        let firsts = self.firsts().filter(|&it| it < tick);
        columns.map(|it| it.1.end()).chain(firsts).max().unwrap_or(0)
    }

    /// Takes the state for the buffers that begin at the replay's next tick.
    pub fn take_state(&mut self, replay: &Replay, past: &mut Past) -> Result<(), Error> {
        self.take_state_of((replay, replay.tick()), past)
    }

    /// Takes the replay's state for the buffers that begin at `tick`.
    pub fn take_state_of(
        &mut self,
        (replay, tick): (&Replay, u64),
        past: &mut Past,
    ) -> Result<(), Error> {
        let Some(wanted) = self.wanted.remove(&tick) else { return Ok(()) };
        let state = replay.interpreter.state();
        for (controller, place, memory) in wanted {
            self.starts[controller].carried[place] = match state[memory as usize] {
                Ok(bits) => Value::defined(bits),
                Err(undefined) => {
                    let fault = replay.interpreter.fault(&replay.model, undefined);
                    let Fault { file, line, cause } =
                        fault.ok_or(client::Error::UnknownState(replay.tick()))?;
                    let site = Site { file, line, cause };
                    Value::undefined(self.fault(position(&mut past.sites, &site)))
                }
            };
        }
        Ok(())
    }

    fn sensor(&mut self, input: usize) -> &mut Committed {
        let Place { controller, position, .. } = self.inputs[input];
        &mut self.starts[controller].sensors[position]
    }

    /// Call it for each tick in order, from [`Self::first`].
    pub fn take_inputs(&mut self, tick: u64, latched: &[Option<u64>]) {
        for (input, &bits) in latched.iter().enumerate() {
            let bits = bits.filter(|_| tick >= self.inputs[input].first);
            self.sensor(input).values.extend(bits);
        }
    }

    /// Takes the value that each input keeps until it is given another.
    pub fn hold(&mut self, held: impl Iterator<Item = Option<u64>>) {
        held.enumerate().for_each(|(input, held)| self.sensor(input).held = held);
    }

    /// Once it has all inputs: gives each the tick of any command to its controller that it has yet to pass.
    pub fn take_commands(&mut self, planned: &Planned, commands: LastCommands) {
        let end = |it: &Place| {
            it.first + self.starts[it.controller].sensors[it.position].values.len() as u64
        };
        let ends = Vec::from_iter(self.inputs.iter().map(|it| (it.controller, end(it))));
        let mut next = Controllers {
            least: vec![u64::MAX; self.starts.len()],
            by_name: planned.placement.controllers.iter().map(|it| &**it).zip(0..).collect(),
            by_input: HashMap::new(),
        };
        for (input, &(controller, end)) in planned.graph.inputs.iter().zip(&ends) {
            next.least[controller] = end.min(next.least[controller]);
            next.by_input.insert(&input.column.name, controller);
        }
        let found = commands.of(&next);
        for (input, (controller, end)) in ends.into_iter().enumerate() {
            self.sensor(input).commanded = found[controller].filter(|&it| it >= end);
        }
    }

    /// Takes the reference's outputs, as far as they have been saved. The saved ones may be pruned.
    pub fn take_outputs(
        &mut self,
        tick: u64,
        ends: &Ends,
        outputs: &[reference::Value],
    ) -> Result<(), Error> {
        for ((place, track), output) in self.streams.iter().zip(&ends.streams).zip(outputs) {
            if (place.first..track.end()).contains(&tick) && track.stop().is_none() {
                let start = &mut self.starts[place.controller];
                start.streams[place.position]
                    .values
                    .push(output.or(Err(client::Error::UnknownState(tick)))?);
            }
        }
        Ok(())
    }

    /// Keeps a stream stopped that has `saved` ticks.
    pub fn stop(&mut self, output: usize, saved: u64, Ended { tick, site }: Ended) {
        let cause = site.map_or(StopCause::Differs, |site| StopCause::Undefined(self.fault(site)));
        let Place { controller, position, .. } = self.streams[output];
        self.starts[controller].streams[position].stopped = Some(cause);
        let origin = Origin { tick: saved, stop: Some(Stop { tick, cause }) };
        self.origins.insert(Column::Output(output as u32), origin);
    }

    /// The number of one of the past's sites.
    fn fault(&self, site: u32) -> u32 {
        self.sites + site + 1
    }

    /// Which zone inherits which volumes is left open.
    pub fn finish(mut self, past: Past) -> Handover {
        assert!(self.wanted.is_empty(), "the replay has passed every buffer's first tick");
        let (controllers, origins) = (&self.starts, &mut self.origins);
        let mut add = |column, place: &Place, committed: &[Committed]| {
            let tick = place.first + committed[place.position].values.len() as u64;
            origins.entry(column).or_insert(Origin { tick, stop: None });
        };
        for (input, place) in (0..).zip(&self.inputs) {
            add(Column::Input(input), place, &controllers[place.controller].sensors);
        }
        for (output, place) in (0..).zip(&self.streams) {
            add(Column::Output(output), place, &controllers[place.controller].streams);
        }
        let (controllers, origins) =
            ((0..).zip(self.starts.into_iter().map(Into::into)).collect(), self.origins);
        let opening =
            Opening { controllers, origins, earlier_plans: past.plans(), ..Opening::default() };
        Handover { past, opening }
    }
}
