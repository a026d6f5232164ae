//! The arguments that `run` and `bundle` share, and the way from them to a plan.

use crate::areas::{Area, Railway};
use crate::arguments::{ModelArgs, PlacementArgs, TimingArgs, duration};
use crate::commands::plan;
use crate::declarations::{self, FieldArgs};
use crate::exit::{BadInput, refuse};
use anyhow::{Context, Result};
use deploy::{Cluster, FieldSettings, ModelText};
use flatten::{Begins, Graph};
use planner::Placement;
use provision::{Arrangement, Deployment, Planned, RunOptions};
use std::path::{Path, PathBuf};
use trace::PlacementRow;

#[derive(clap::Args, Clone, Debug)]
pub struct LaunchArgs {
    #[command(flatten)]
    pub model: ModelArgs,
    #[command(flatten)]
    pub placement: PlacementArgs,
    /// A trace of the inputs [default: they start at zero and follow `set`].
    #[arg(long, value_name = "CSV", conflicts_with = "field_inputs")]
    pub inputs: Option<PathBuf>,
    /// Sensors that change now and then, and never repeat after a restart.
    #[arg(long, conflicts_with = "inputs")]
    pub random_inputs: bool,
    /// Go no further than this many ticks, counted from tick 0.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=1 << 62))]
    pub ticks: Option<u64>,
    /// Fixes the clocks' drifts and phases [default: a random one].
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
    /// Drop inputs and outputs for good once they are this old, such as `30d`; or keep `all` [default: all].
    #[arg(long, value_name = "DURATION", value_parser = keep)]
    pub keep: Option<Keep>,
    #[command(flatten)]
    pub timing: TimingArgs,
    #[command(flatten)]
    pub field: FieldArgs,
}

#[derive(Clone, Copy, Debug)]
pub struct Keep {
    pub seconds: Option<u64>,
}

fn keep(text: &str) -> Result<Keep, String> {
    let length = (text != "all").then(|| duration(text)).transpose()?;
    Ok(Keep { seconds: length.map(|it| it.as_secs_f64().ceil() as u64) })
}

impl LaunchArgs {
    pub fn on<'a>(&'a self, deployment: &'a Deployment, bundles: &'a Path) -> Railway<'a> {
        Railway {
            model: &self.model,
            placement: &self.placement,
            field: &self.field,
            deployment,
            bundles: Some(bundles),
            same_meaning: None,
        }
    }

    pub fn of_area(&self, area: &Area) -> Self {
        let (model, placement, field) =
            (area.model.clone(), area.placement.clone(), area.field.clone());
        Self { model, placement, field, ..self.clone() }
    }

    /// For a new plan. `field` is what an earlier start declared.
    pub fn run_options(&self, field: FieldSettings, planned: &Planned) -> Result<RunOptions> {
        let Planned { model, graph, placement, .. } = planned;
        let mut run_options = self.options_to_resume(field, (model, graph), placement)?;
        if let Some(neighbours) = &self.field.surroundings.neighbours {
            neighbours.agree(self, &mut run_options.field, planned)?;
        }
        plan_ages(&mut run_options, planned)?;
        Ok(run_options)
    }

    /// The same for a plan that has run before.
    pub fn options_to_resume(
        &self,
        earlier: FieldSettings,
        (model, graph): (&ModelText, &Graph),
        placement: &Placement,
    ) -> Result<RunOptions> {
        let field = self.field.amend(earlier.clone(), graph, placement)?;
        if let Some(input) = field.inputs.first().filter(|_| self.inputs.is_some()) {
            refuse!(
                "--inputs would take the place of the drivers of `{input}`; first take that out of the field, with `--no-field {input}` at a `change` or a restore"
            );
        }
        if let Some(link) = field.links.incoming().next().filter(|_| self.inputs.is_some()) {
            refuse!(
                "{}: `{}` has another source, since --inputs gives every input",
                link.place,
                link.input.signal
            );
        }
        // Nothing stands in for a file's rows.
        if !field.safe.is_empty() && self.inputs.is_none() {
            declarations::check_assertions(&field, &model.load()?)?;
        }
        if self.inputs.is_none() {
            declarations::check_flags_stay(&earlier, &field, graph)?;
            if !self.random_inputs {
                declarations::check_undriven(&field, graph)?;
            }
        }
        Ok(RunOptions {
            field,
            ages_ms: Vec::new(),
            file: self.inputs.clone(),
            random: self.random_inputs,
            ticks: self.ticks,
            seed: self.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            conditions: plan::options(&self.timing).conditions,
            standby: false,
            keep_seconds: self.keep.and_then(|keep| keep.seconds),
        })
    }

    /// `stored` is the model of any run that is to go on.
    pub fn load(&self, stored: Option<&ModelText>) -> Result<(ModelText, Graph)> {
        let (text, model) = self.model.load_like(stored)?;
        Ok((text, self.placement.flatten(&model, &[])?))
    }

    pub fn place(&self, graph: &Graph) -> Result<Placement> {
        plan::place(graph, &self.placement).bad_input()
    }

    pub fn plan(
        &self,
        model: (ModelText, Graph),
        deployment: Option<&Deployment>,
        earlier: Option<&Cluster>,
    ) -> Result<Planned> {
        self.plan_after(model, (deployment, earlier), |_, _| Ok(()))
    }

    /// The same, once `announce` has been shown all that the planner will get.
    pub fn plan_after(
        &self,
        (model, mut graph): (ModelText, Graph),
        (deployment, earlier): (Option<&Deployment>, Option<&Cluster>),
        announce: impl FnOnce((&ModelText, &Graph, &Placement), planner::Options) -> Result<()>,
    ) -> Result<Planned> {
        let placement = self.place(&graph)?;
        let links = earlier.map(|it| it.settings.field.links.clone()).unwrap_or_default();
        let links = self.field.resolve_links(&links, &graph, &placement)?;
        if links.area.is_none() && !links.by_input.is_empty() {
            let stored = earlier.map(Cluster::model).transpose()?;
            let running = Vec::from_iter(earlier.map(|it| &it.settings.field));
            let is_edited = stored.is_none_or(|it| !it.is_same(&model));
            self.field.check_echoes((&links.by_input, &graph), &running, is_edited)?;
        }
        crate::links::mark(&mut graph, &links);
        announce((&model, &graph, &placement), plan::options_on(&self.timing, deployment))?;
        let (options, plan) = plan::plan(&graph, &placement, &self.timing, deployment)?;
        Ok(Planned { model, graph, placement, options, plan })
    }
}

/// Plans a cluster's own model and placement again. It gives the placement's rows too.
pub fn plan_as_stored(
    cluster: &Cluster,
    (text, model, memories): (ModelText, &lustre::Model, &[Begins]),
    arrangement: &Arrangement,
) -> Result<(Planned, Vec<PlacementRow>)> {
    let file = cluster.manifest.placement.as_ref().context("the plan has no stored placement")?;
    let rows = trace::read_placement(file.as_bytes(), "the stored placement".as_ref())?;
    let mut graph = flatten::flatten_for(model, memories, &rows)?;
    crate::links::mark(&mut graph, &cluster.settings.field.links);
    let placement = Placement::from_rows(&graph, &rows)?;
    Ok((arrangement.plan((text, graph), placement)?, rows))
}

/// Works out the ages of the outputs and the links, if anything has a safe value.
pub fn plan_ages(
    run_options: &mut RunOptions,
    Planned { graph, options, plan, .. }: &Planned,
) -> Result<()> {
    if run_options.field.needs_ages() {
        run_options.ages_ms =
            declarations::ages_ms(&mut run_options.field, graph, plan, &options.conditions)?;
    }
    Ok(())
}
