//! The arguments that declare the field, which `run`, `bundle` and `plan` share.

use crate::exit::refuse;
use crate::links::{self, neighbours::Neighbours, timing};
use anyhow::Result;
use deploy::FieldSettings;
use deploy::alarms::Alarms;
use deploy::links::{Link, LinkRow, Links};
use flatten::Graph;
use planner::report::Age;
use planner::{Conditions, Placement, Plan};
use protocol::field::MAX_INPUTS;
use reference::{Breach, Substitutes, Witness};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use trace::{Column, variable_of};

const FIELD: &str = "The field (a resumed run keeps what is not given)";

#[derive(clap::Args, Clone, Debug, Default)]
pub struct FieldArgs {
    /// An input that a driver supplies: a name, a whole record or array, or a prefix and `*`.
    #[arg(long = "field", help_heading = FIELD, value_name = "INPUT")]
    pub field_inputs: Vec<String>,
    /// An input that has no driver: it holds its value, and follows `set`. This takes back an earlier
    /// --field, as it was given, and is needed for any such input that has a safe value.
    #[arg(long, help_heading = FIELD, value_name = "INPUT")]
    pub no_field: Vec<String>,
    /// Safe values of inputs and outputs: a CSV file with the header `signal,value`, and perhaps `valid`.
    #[arg(long, help_heading = FIELD, value_name = "CSV")]
    pub safe: Option<PathBuf>,
    /// A signal that is to lose the safe value which it has had so far.
    #[arg(long, help_heading = FIELD, value_name = "SIGNAL")]
    pub no_safe: Vec<String>,
    /// Drivers get no output whose readings are older than this [default: 500].
    #[arg(long, help_heading = FIELD, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=86_400_000))]
    pub max_age_ms: Option<u64>,
    /// Inputs that follow outputs, and fall to their safe values rather than wait: a CSV file with the header `output,input`.
    #[arg(long, help_heading = FIELD, value_name = "CSV")]
    pub links: Option<PathBuf>,
    /// Which bit or register of which Modbus device each signal is: a CSV file, as `lockstep modbus --help` shows.
    #[arg(long, help_heading = FIELD, value_name = "CSV")]
    pub modbus: Option<PathBuf>,
    /// The boolean outputs that are alarms: a CSV file with the header `signal,severity,text`.
    #[arg(long, help_heading = FIELD, value_name = "CSV")]
    pub alarms: Option<PathBuf>,
    #[arg(skip)]
    pub surroundings: Surroundings,
}

/// What one area's declarations need to know of the whole railway.
#[derive(Clone, Debug, Default)]
pub struct Surroundings {
    /// If they name no area, the railway is not divided, and they have only its hosts.
    pub links: Links,
    /// All that name an input or an output of any area.
    pub patterns: Arc<HashSet<String>>,
    /// None unless one area gets a plan by itself.
    pub neighbours: Option<Arc<Neighbours>>,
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
        let known = &self.surroundings.patterns;
        let own = inputs.iter().chain(&outputs).take_while(|_| !known.is_empty());
        let own = HashSet::<_>::from_iter(own.flat_map(|it| trace::patterns_of(&it.name)));
        let elsewhere = |pattern: &str| known.contains(pattern) && !own.contains(pattern);
        self.amend_links(&mut settings, graph, placement)?;
        self.amend_inputs(&mut settings, &inputs)?;
        self.amend_safe(&mut settings, (&inputs, &outputs), &elsewhere)?;
        settings.max_age_ms = self.max_age_ms.unwrap_or(settings.max_age_ms);
        settings.check(&inputs, &outputs)?;
        settings.alarms = match &self.alarms {
            Some(path) => Alarms::read((path, &elsewhere), &outputs)?,
            None => settings.alarms.kept_for(&outputs)?,
        };

        let homes = HashMap::<_, _>::from_iter(graph.inputs.iter().map(|input| {
            let block = graph.signals[input.signal as usize].block;
            (&input.column.name, placement.of_block[block as usize] as usize)
        }));
        let mut driven = vec![Vec::new(); placement.controllers.len()];
        for input @ Column { name, .. } in
            inputs.into_iter().filter(|it| settings.is_field(&it.name))
        {
            driven[homes[name]].push(input);
            if let Some(flag) = settings.flag_of(name).filter(|it| homes[it] != homes[name]) {
                let [here, there] = [name, flag].map(|it| &placement.controllers[homes[it]]);
                refuse!(
                    "--safe: `{name}` is on controller `{here}` and its flag `{flag}` is on `{there}`, so they cannot be \
                     latched in one tick. Give a --placement that has both on one controller"
                );
            }
        }
        for (controller, inputs) in placement.controllers.iter().zip(driven) {
            check_driven(&settings, controller, &inputs)?;
        }
        crate::remote_io::amend(
            &mut settings,
            self.modbus.as_deref(),
            (graph, placement),
            &elsewhere,
        )?;
        Ok(settings)
    }

    /// Those of `--links`, which replace all `earlier` ones.
    pub fn link_rows(&self, earlier: &Links) -> Result<Vec<LinkRow>> {
        Ok(self.links.as_deref().map_or_else(|| Ok(earlier.rows()), deploy::links::read)?)
    }

    /// Refuses `links` that could [pass trains round](links::echoes) in the whole railway's `graph`. `running` has the
    /// settings of its areas, and `is_edited` says whether the model is a new one. What runs already may go on, with the same
    /// links, safe values and flags.
    pub fn check_echoes(
        &self,
        (links, graph): (&BTreeMap<String, Link>, &Graph),
        running: &[&FieldSettings],
        is_edited: bool,
    ) -> Result<()> {
        let mut given = FieldSettings::default();
        given.links.by_input = links.clone();
        // Without that file, a command knows only its own area's links.
        let stored = running.iter().flat_map(|it| it.links.incoming());
        for link in stored.filter(|_| self.links.is_none()) {
            given.links.by_input.entry(link.input.signal.clone()).or_insert_with(|| link.clone());
        }
        if let Some(path) = self.safe.as_ref().filter(|_| !links.is_empty()) {
            links::read_rows(&mut given, path, graph)?;
        }
        let (mut field, mut is_new) = (FieldSettings::default(), is_edited);
        for (input, link) in &given.links.by_input {
            let row = |it: &FieldSettings| {
                Some((it.safe_row(input)?.1.clone(), it.flag_of(input).cloned()))
            };
            let has_link = |it: &&FieldSettings| {
                it.links
                    .by_input
                    .get(input)
                    .is_some_and(|it| it.output.signal == link.output.signal)
            };
            let reader = running.iter().find(|it| it.links.area == link.input.area);
            let next = row(&given).or_else(|| row(reader?));
            is_new |= match reader {
                Some(reader) => !has_link(reader) || row(reader) != next,
                None => !running.iter().any(has_link),
            };
            if let Some((safe, flag)) = next {
                field.safe.insert(input.clone(), safe);
                field.valid.extend(flag.map(|it| (input.clone(), it)));
            }
        }
        if is_new { links::echoes::check(&given.links.by_input, graph, &field) } else { Ok(()) }
    }

    /// This area's, or the whole railway's if that is not divided.
    pub fn resolve_links(
        &self,
        earlier: &Links,
        graph: &Graph,
        placement: &Placement,
    ) -> Result<Links> {
        let mut next = self.surroundings.links.clone();
        if next.area.is_none() {
            if let Some(area) = &earlier.area {
                refuse!(
                    "this is area `{area}` of a railway; give --area {area}, with that railway's bundles and deployment file"
                );
            }
            next.by_input =
                links::resolve(&self.link_rows(earlier)?, (graph, placement), |_| None)?;
            if next.by_input.is_empty() {
                return Ok(Links::default());
            }
        }
        Ok(links::after(earlier, next))
    }

    fn amend_links(
        &self,
        settings: &mut FieldSettings,
        graph: &Graph,
        placement: &Placement,
    ) -> Result<()> {
        let next = self.resolve_links(&settings.links, graph, placement)?;
        let is_undriven = |name: &str| {
            self.no_field.iter().any(|it| !settings.inputs.contains(it) && trace::matches(it, name))
        };
        if let Some(link) = next
            .incoming()
            .find(|it| is_undriven(&it.input.signal) && !settings.is_linked(&it.input.signal))
        {
            refuse!(
                "{}: `{}` has another source, since --no-field has it follow `set`",
                link.place,
                link.input.signal
            );
        }
        settings.links = next;
        Ok(())
    }

    fn amend_inputs(&self, settings: &mut FieldSettings, inputs: &[&Column]) -> Result<()> {
        for pattern in &self.no_field {
            // The same command must work again at the next start.
            let is_covered = |it: &&&Column| {
                trace::matches(pattern, &it.name)
                    && settings.is_field(&it.name)
                    && !settings.is_linked(&it.name)
            };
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
            settings.undriven.insert(pattern.clone());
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
        let is_own =
            |it: &&String| names.contains(*it) || !self.surroundings.patterns.contains(*it);
        settings.inputs.extend(self.field_inputs.iter().filter(is_own).cloned());
        let is_undriven = |name: &&String| {
            !settings.is_field(name)
                && trace::patterns_of(name).any(|it| settings.undriven.contains(&it))
        };
        settings.undriven = inputs.iter().map(|it| &it.name).filter(is_undriven).cloned().collect();
        Ok(())
    }

    /// A file that has lost a row must not leave a lamp with no Red.
    fn amend_safe(
        &self,
        settings: &mut FieldSettings,
        (inputs, outputs): (&[&Column], &[&Column]),
        elsewhere: &dyn Fn(&str) -> bool,
    ) -> Result<()> {
        let earlier = settings.clone();
        for pattern in &self.no_safe {
            settings.safe.remove(pattern);
            settings.valid.remove(pattern);
        }
        if let Some(path) = &self.safe {
            settings.read_safe((path, elsewhere), inputs, outputs)?;
        }
        let mut lost = Vec::new();
        for Column { name, .. } in inputs.iter().chain(outputs) {
            let is_meant = self.no_safe.iter().any(|pattern| trace::matches(pattern, name));
            match settings.safe_row(name) {
                Some((row, _)) if is_meant => refuse!(
                    "--no-safe: `{name}` still has a safe value by the row `{row}`; give --safe with rows that leave it out"
                ),
                None if !is_meant && earlier.safe_row(name).is_some() => lost.push(name),
                _ => {}
            }
        }
        if let Some(name) = lost.first() {
            let count = trace::counted(lost.len(), "signal");
            refuse!(
                "--safe takes the safe value from {count}, `{name}` first. The file replaces all safe values, so \
                 add the missing rows, or give --no-safe {name} if it is to have none"
            );
        }
        Ok(())
    }
}

/// Refuses a sensor that has been left out of `--field`. It would read as clear, with nothing behind that.
pub fn check_undriven(settings: &FieldSettings, graph: &Graph) -> Result<()> {
    let names = graph.inputs.iter().map(|it| &it.column.name);
    let left_out = Vec::from_iter(names.filter(|it| settings.lacks_source(it)));
    if let Some(name) = left_out.first() {
        let count = trace::counted(left_out.len(), "input");
        refuse!(
            "--field leaves out {count} with a safe value, `{name}` first, which would read as clear with no sensor \
             behind it. Give --field {name} if a driver supplies it, or --no-field {name} if it follows `set`"
        );
    }
    Ok(())
}

/// Refuses to make an ordinary input of a flag, which would then stay true for good.
pub fn check_flags_stay(
    earlier: &FieldSettings,
    settings: &FieldSettings,
    graph: &Graph,
) -> Result<()> {
    let [were, are] = [earlier, settings].map(|it| HashSet::<_>::from_iter(it.valid.values()));
    let mut names = graph.inputs.iter().map(|it| &it.column.name);
    if let Some(flag) = names.find(|it| were.contains(it) && !are.contains(it)) {
        refuse!(
            "--safe: `{flag}` would no longer be a flag, and would hold its last value for good. Name it in the \
             column `valid` again, or take that input out of the model"
        );
    }
    Ok(())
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
    if settings.links.area.is_none() && !settings.links.by_input.is_empty() {
        links::check_assumptions(&settings.links.by_input, model, |_| None)?;
    }
    let columns = model.inputs();
    let safe = Vec::from_iter(columns.iter().map(|input| settings.safe_value(input)));
    let places = HashMap::<_, _>::from_iter(columns.iter().map(|it| &it.name).zip(0..));
    let flagged =
        places.iter().filter_map(|(name, &at)| Some((places[settings.flag_of(name)?], at)));
    let Some(Breach { span, subject, mut inputs }) =
        reference::breach(model, &Substitutes { safe, flagged: flagged.collect() })?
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

/// How old an input's reading is when it is latched.
pub fn reading_ms(settings: &FieldSettings, input: &str, conditions: &Conditions) -> f64 {
    let &Conditions { medium_ms, jitter_ms, .. } = conditions;
    match settings.links.by_input.get(input) {
        Some(link) => link.latched_age_ms() as f64,
        // A driver is taken to scan once a tick.
        None if settings.is_field(input) => trace::TICK_MS + jitter_ms,
        // A feeder's offer is dated by an echo, which takes a tick more.
        None => 2.0 * (trace::TICK_MS + medium_ms) + jitter_ms,
    }
}

/// Settles the links' ages and their limit, and gives each output's age in calm running.
/// Refuses a safe output that would fall to its safe value then,
/// and warns of one that has no room for a takeover.
pub fn ages<'a>(
    settings: &mut FieldSettings,
    graph: &'a Graph,
    plan: &Plan,
    conditions: &Conditions,
) -> Result<Vec<Age<'a>>> {
    timing::settle(&mut [timing::Part { field: settings, graph, plan, conditions }])?;
    let &Conditions { medium_ms, jitter_ms, .. } = conditions;
    let outputs = || graph.outputs.iter().map(|it| &it.column);
    let ages = outputs().zip(planned_ms(settings, graph, plan, conditions));
    let ages = Vec::from_iter(ages.map(|(it, age_ms)| Age { stream: &it.name, age_ms }));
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
    settings: &mut FieldSettings,
    graph: &Graph,
    plan: &Plan,
    conditions: &Conditions,
) -> Result<Vec<u64>> {
    Ok(ages(settings, graph, plan, conditions)?.iter().map(|it| it.age_ms).collect())
}

/// The same by the ages that the links have, with no refusal.
pub fn planned_ms(
    settings: &FieldSettings,
    graph: &Graph,
    plan: &Plan,
    conditions: &Conditions,
) -> Vec<u64> {
    let reading_ms =
        |input: u32| reading_ms(settings, &graph.inputs[input as usize].column.name, conditions);
    plan.ages_ms(conditions, reading_ms).into_iter().map(|it| it as u64).collect()
}
