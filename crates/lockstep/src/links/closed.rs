//! Links as a scenario has them: each input is its output's value of so many ticks before.

use crate::exit::{BadInput, refuse};
use anyhow::Result;
use deploy::FieldSettings;
use lustre::Model;
use planner::Placement;
use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct ClosedLinkArgs {
    /// Feed these inputs from their outputs: a CSV file with the header `output,input`.
    #[arg(long, value_name = "CSV", requires = "safe")]
    links: Option<PathBuf>,
    /// The links' safe values, and any `valid` flags. A scenario cuts a link by setting its flag to false.
    #[arg(long, value_name = "CSV", requires = "links")]
    safe: Option<PathBuf>,
    /// How many ticks a value takes over a link.
    #[arg(long, value_name = "TICKS", default_value_t = 5, requires = "links", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    link_delay: u32,
}

/// Signals go by their positions among the model's variables, where the inputs come first and then the outputs.
#[derive(Clone)]
pub struct ClosedLink {
    pub output: usize,
    pub input: usize,
    pub flag: Option<usize>,
    safe: u64,
    /// The values that are under way. None stands for a tick before the first, or an undefined value.
    pipe: VecDeque<Option<u64>>,
}

impl ClosedLinkArgs {
    /// Refuses what `run` would refuse under any placement.
    pub fn close(&self, model: &Model) -> Result<Vec<ClosedLink>> {
        let Some((links, safe)) = self.links.as_ref().zip(self.safe.as_ref()) else {
            return Ok(Vec::new());
        };
        let graph = flatten::flatten(model).bad_input()?;
        let together = Placement::numbered(1, vec![0; graph.blocks.len()]);
        let mut field = FieldSettings::default();
        field.links.by_input =
            super::resolve(&deploy::links::read(links)?, (&graph, &together), |_| None)?;
        super::check_assumptions(&field.links.by_input, model, |_| None)?;
        let inputs = Vec::from_iter(graph.inputs.iter().map(|it| &it.column));
        let outputs = Vec::from_iter(graph.outputs.iter().map(|it| &it.column));
        // The scenario stands in for the sensors and the lamps.
        super::read_safe(&mut field, safe, &graph)?;
        let places =
            HashMap::<_, _>::from_iter(inputs.iter().chain(&outputs).map(|it| &it.name).zip(0..));
        let closed = field.links.by_input.iter().map(|(name, link)| ClosedLink {
            output: places[&link.output.signal],
            input: places[name],
            flag: field.flag_of(name).map(|it| places[it]),
            safe: field.safe_value(inputs[places[name]]).expect("the links have been checked"),
            pipe: vec![None; self.link_delay as usize].into(),
        });
        Ok(closed.collect())
    }
}

impl ClosedLink {
    /// Refuses a scenario's cell for its input.
    pub fn check_cell(&self, signal: usize, place: impl Fn() -> String) -> Result<()> {
        if signal == self.input {
            refuse!(
                "{} takes its value from a link; to cut that link, set its `valid` flag to false",
                place()
            );
        }
        Ok(())
    }

    /// Before each tick. `inputs` are as the scenario has them.
    pub fn deliver(&mut self, inputs: &mut [Option<u64>]) {
        let is_whole = self.flag.is_none_or(|it| inputs[it] == Some(1));
        let value = self.pipe.pop_front().flatten().filter(|_| is_whole);
        inputs[self.input] = value.or(Some(self.safe));
        self.flag.inspect(|&it| inputs[it] = Some(value.is_some().into()));
    }

    /// After each tick, with its output's value.
    pub fn send(&mut self, value: Option<u64>) {
        self.pipe.push_back(value);
    }
}
