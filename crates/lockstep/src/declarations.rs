//! The arguments that declare the field, which `run`, `bundle` and `plan` share.

use crate::exit::refuse;
use anyhow::Result;
use deploy::FieldSettings;
use flatten::Graph;
use planner::report::Age;
use planner::{Conditions, Placement, Plan};
use protocol::field::{MAX_INPUTS, feeder_lease};
use reference::{Breach, Substitutes, Witness};
use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;
use trace::{Column, variable_of};

const FIELD: &str = "The field (a resumed run keeps what is not given)";

#[derive(clap::Args, Clone, Debug, Default)]
pub struct FieldArgs {
    /// An input that a driver supplies: a name, a whole record or array, or a prefix and `*`.
    #[arg(long = "field", help_heading = FIELD, value_name = "INPUT")]
    pub field_inputs: Vec<String>,
    /// Take back an earlier --field, as it was given. Its inputs then hold their values, and follow `set`.
    #[arg(long, help_heading = FIELD, value_name = "INPUT")]
    pub no_field: Vec<String>,
    /// Safe values of inputs and outputs: a CSV file with the header `signal,value`.
    #[arg(long, help_heading = FIELD, value_name = "CSV")]
    pub safe: Option<PathBuf>,
    /// Drivers get no output whose readings are older than this [default: 500].
    #[arg(long, help_heading = FIELD, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=86_400_000))]
    pub max_age_ms: Option<u64>,
}

impl FieldArgs {
    /// What is not given stays as in `settings`, and `--field` only adds. Forgetting an option or
    /// one of its inputs must not turn a sensor into an input that holds its value for ever.
    pub fn amend(
        &self,
        mut settings: FieldSettings,
        graph: &Graph,
        placement: &Placement,
    ) -> Result<FieldSettings> {
        let inputs = Vec::from_iter(graph.inputs.iter().map(|it| &it.column));
        let outputs = Vec::from_iter(graph.outputs.iter().map(|it| &it.column));
        self.amend_inputs(&mut settings, &inputs)?;
        if let Some(path) = &self.safe {
            let (earlier, columns) = (settings.clone(), [&inputs[..], &outputs].concat());
            settings.read_safe(path, &columns)?;
            let has_lost = |it: &&&Column| {
                earlier.safe_value(it).is_some() && settings.safe_value(it).is_none()
            };
            let lost = Vec::from_iter(columns.iter().filter(has_lost));
            if let Some(Column { name, .. }) = lost.first() {
                let count = trace::counted(lost.len(), "signal");
                eprintln!(
                    "warning: {} takes the safe value from {count}, `{name}` first",
                    path.display()
                );
            }
        }
        settings.max_age_ms = self.max_age_ms.unwrap_or(settings.max_age_ms);
        settings.check(&inputs, &outputs)?;

        let mut driven = vec![Vec::new(); placement.controllers.len()];
        for input in graph.inputs.iter().filter(|it| settings.is_field(&it.column.name)) {
            let block = graph.signals[input.signal as usize].block;
            driven[placement.of_block[block as usize] as usize].push(&input.column);
        }
        for (controller, inputs) in placement.controllers.iter().zip(driven) {
            check_driven(&settings, controller, &inputs)?;
        }
        Ok(settings)
    }

    fn amend_inputs(&self, settings: &mut FieldSettings, inputs: &[&Column]) -> Result<()> {
        for pattern in &self.no_field {
            // The same command must work again at the next start.
            let is_covered =
                |it: &&&Column| trace::matches(pattern, &it.name) && settings.is_field(&it.name);
            if !settings.inputs.contains(pattern)
                && let Some(Column { name, .. }) = inputs.iter().find(is_covered)
            {
                let given = trace::patterns_of(name).find(|it| settings.inputs.contains(it));
                let given = given.expect("it is a field input");
                refuse!(
                    "--no-field: `{name}` was declared by `{given}`; take that back, and give --field for the inputs that stay"
                );
            }
            settings.inputs.remove(pattern);
        }
        let names =
            HashSet::<_>::from_iter(inputs.iter().flat_map(|it| trace::patterns_of(&it.name)));
        for pattern in settings.inputs.extract_if(.., |it| !names.contains(it)) {
            if self.field_inputs.is_empty() {
                refuse!(
                    "the model no longer has the field input `{pattern}`; give --field with its new name, or --no-field {pattern}"
                );
            }
            eprintln!("note: the model no longer has the field input `{pattern}`");
        }
        settings.inputs.extend(self.field_inputs.iter().cloned());
        Ok(())
    }
}

/// Judges one controller's field inputs. Those with a safe value run on through an outage, and the
/// others never make those ticks up.
fn check_driven(settings: &FieldSettings, controller: &str, inputs: &[&Column]) -> Result<()> {
    let count = inputs.len();
    if count > MAX_INPUTS {
        refuse!(
            "controller `{controller}` has {count} field inputs, and the limit is {MAX_INPUTS}"
        );
    }
    for parts in inputs.chunk_by(|a, b| variable_of(&a.name) == variable_of(&b.name)) {
        let first = |is_safe| parts.iter().find(|it| settings.safe_value(it).is_some() == is_safe);
        if let [Some(with), Some(without)] = [true, false].map(|it| Some(&first(it)?.name)) {
            let variable = variable_of(with);
            refuse!(
                "--safe: `{with}` has a safe value and `{without}` has none, so after a driver's outage \
                 they would come from different scans for good. Give one to every field input of \
                 `{variable}`, or make them variables of their own"
            );
        }
    }
    Ok(())
}

/// Refuses safe values that break an `assert` or an assumption when some or all of them stand in.
pub fn check_assertions(settings: &FieldSettings, model: &lustre::Model) -> Result<()> {
    const SHOWN: usize = 8;
    let safe = Vec::from_iter(model.inputs().iter().map(|input| settings.safe_value(input)));
    let Some(Breach { span, subject, mut inputs }) =
        reference::breach(model, &Substitutes { safe, flagged: [].into() })?
    else {
        return Ok(());
    };
    inputs.sort_by_key(|input| !input.is_substitute);
    let shown = inputs.iter().take(SHOWN).map(|Witness { column, bits, is_substitute }| {
        let what = if *is_substitute { "safe" } else { "read" };
        format!("{} = {} ({what})", column.name, column.kind.format(*bits))
    });
    let shown =
        Vec::from_iter(shown.chain((inputs.len() > SHOWN).then(|| "...".into()))).join(", ");
    let (file, line) = model.sources.locate(span);
    let subject = if subject == "assert" { "`assert`" } else { &subject };
    refuse!(
        "--safe: the safe values break the {subject} at {file}:{line}, so the model's proof does not \
         cover them: {shown}. Any input may take its safe value while the others have readings. Choose \
         other values, or weaken the assertion and verify the model again"
    );
}

/// Each output's age in calm running. Refuses a safe output that would fall to its safe value then,
/// and warns of one that has no room for a takeover.
pub fn ages<'a>(
    settings: &FieldSettings,
    graph: &'a Graph,
    plan: &Plan,
    conditions: &Conditions,
) -> Result<Vec<Age<'a>>> {
    let &Conditions { medium_ms, jitter_ms, drift_ppm, .. } = conditions;
    let lease_ms = feeder_lease(medium_ms, jitter_ms, drift_ppm).as_secs_f64() * 1e3;
    // A driver is taken to scan once a tick.
    let reading_ms = |input: u32| match settings.is_field(&graph.inputs[input as usize].column.name)
    {
        true => trace::TICK_MS + jitter_ms,
        false => lease_ms,
    };
    let outputs = || graph.outputs.iter().map(|it| &it.column);
    let ages = outputs().zip(plan.ages_ms(conditions, reading_ms));
    let ages = Vec::from_iter(ages.map(|(it, ms)| Age { stream: &it.name, age_ms: ms as u64 }));
    let limit = settings.max_age_ms;
    let lamps = ages.iter().zip(outputs()).filter(|it| settings.safe_value(it.1).is_some());
    let lamps = Vec::from_iter(lamps.map(|(age, _)| age));
    let Some(Age { stream, age_ms }) = lamps.iter().rev().max_by_key(|age| age.age_ms) else {
        return Ok(ages);
    };
    let [trigger, jitter, refresh] =
        [conditions.trigger_ms(), jitter_ms, medium_ms].map(|ms| Duration::from_secs_f64(ms / 1e3));
    let gap = quorum::Tuning::for_clocks(trigger, jitter, refresh).beat_gap;
    let takeover_ms = quorum::longest_time_out(gap).as_millis() as u64;
    let enough_ms = (age_ms + takeover_ms).next_multiple_of(100);
    let falling = |stall_ms: u64| {
        trace::counted(lamps.iter().filter(|it| it.age_ms + stall_ms > limit).count(), "output")
    };
    let cause = format!(
        "the latest value of `{stream}` gets {age_ms} ms old, and --max-age-ms is {limit}. Raise \
         that to {enough_ms}, or place the output fewer hops from its inputs and its cycles"
    );
    if *age_ms > limit {
        refuse!("{} would fall to a safe value with no fault: {cause}", falling(0));
    } else if age_ms + takeover_ms > limit {
        let outputs = falling(takeover_ms);
        eprintln!("warning: {outputs} may fall to a safe value during a takeover: {cause}");
    }
    Ok(ages)
}

/// The same, without their names.
pub fn ages_ms(
    settings: &FieldSettings,
    graph: &Graph,
    plan: &Plan,
    conditions: &Conditions,
) -> Result<Vec<u64>> {
    Ok(ages(settings, graph, plan, conditions)?.iter().map(|it| it.age_ms).collect())
}
