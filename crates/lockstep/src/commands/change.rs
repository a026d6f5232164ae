use crate::arguments::duration;
use crate::exit::{BadInput, refuse};
use crate::launch::LaunchArgs;
use crate::migration::{MigrationArgs, identities};
use crate::operator::OperatorArgs;
use crate::protection::{self, ProtectionArgs};
use crate::takeover::{blame, tell};
use crate::{notice, renames};
use anyhow::Result;
use carry::Refusal::Unconfirmed;
use deploy::safety::{Alteration, Columns, Safety, alterations};
use deploy::{Cluster, Form, InputMode};
use provision::{Deployment, NextPlan, Planned, Roster, RunOptions, bundles};
use service::Error::{Abandoned, Carry, Stalled};
use service::{Change, Course};
use std::collections::{BTreeSet, HashMap};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

/// How many names of one sort are listed without `--all`.
const LISTED: usize = 20;

/// Move a running cluster to a new model, placement, set of hosts or timing, at one tick.
///
/// State that is not proved to stay the same needs a migration file, which it drafts for you to confirm.
/// It lists each setting that it alters, and what is carried over, started afresh and dropped. With `--yes` it makes the change, and
/// prints the new plan's first tick. Inputs, field declarations, the seed, `--ticks` and `--keep` stay
/// as they are unless they are given. Give the plan's options again.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep change --dir run rail/model.lus --placement rail/placement.csv --yes
  lockstep change --dir run rail/model.lus --placement rail/placement.csv --rehearse 10m
  lockstep change --bundles bundles rail/model.lus --placement rail/placement.csv --hosts hosts.toml --yes")]
pub struct Args {
    /// A run's directory.
    #[arg(
        long,
        value_name = "DIR",
        required_unless_present = "bundles",
        conflicts_with = "bundles"
    )]
    dir: Option<PathBuf>,
    /// The directory that `bundle` wrote.
    #[arg(long, value_name = "DIR", requires = "hosts")]
    bundles: Option<PathBuf>,
    /// The deployment file. A host that it leaves out is retired.
    #[arg(long, value_name = "TOML", requires = "bundles", conflicts_with = "dir")]
    hosts: Option<PathBuf>,
    /// The area to change, if the deployment file has areas. The model and the other files are the whole railway's.
    #[arg(long, value_name = "NAME", requires = "bundles", conflicts_with = "dir")]
    area: Option<String>,
    /// Confirm that other areas may read this linked output as before, although it is edited: a name, or a prefix and `*`.
    #[arg(long, value_name = "OUTPUT", requires = "area")]
    same_meaning: Vec<String>,
    #[command(flatten)]
    launch: LaunchArgs,
    #[command(flatten)]
    migration: MigrationArgs,
    #[command(flatten)]
    protection: ProtectionArgs,
    #[command(flatten)]
    operator: OperatorArgs,
    /// Change nothing, and list each stream that would have differed if the change had been made this
    /// long ago, such as `10m`.
    #[arg(long, value_name = "DURATION", value_parser = duration, conflicts_with = "yes")]
    rehearse: Option<Duration>,
    /// Make the change.
    #[arg(long)]
    yes: bool,
    /// List every name.
    #[arg(long)]
    all: bool,
}

pub fn run(mut args: Args) -> Result<()> {
mark!("p.start"); // TRACE
    let deployment = narrow(&mut args)?;
    let tick = change(&args, deployment.as_ref(), true);
mark!("p.end"); // TRACE
    notice::flush();
    Ok(tick?.map_or(Ok(()), |tick| writeln!(io::stdout(), "{tick}"))?)
}

/// Leaves the arguments of the one area that is to change, and gives its hosts.
fn narrow(args: &mut Args) -> Result<Option<Deployment>> {
    let Some((root, hosts)) = args.bundles.as_mut().zip(args.hosts.as_ref()) else {
        return Ok(None);
    };
    let (deployment, mut earlier) = (Deployment::load(hosts)?, None);
    let railway = root.clone();
    if let Some(area) = &args.area {
        deployment.of_area(area)?;
        *root = deploy::areas::dir(root, area);
        earlier = Some(bundles::cluster(root)?);
    } else if let Some(first) = deployment.areas().first() {
        refuse!("each area changes by itself, so name one, as in --area {first}");
    }
    let same_meaning = Some(&args.same_meaning[..]);
    let mut area = crate::areas::Railway { same_meaning, ..args.launch.on(&deployment, &railway) }
        .divide(args.area.as_deref(), earlier.as_ref())?
        .remove(0);
    if area.name.is_some() {
        provision::areas::introduce(&railway, &mut area.field.surroundings.links)?;
    }
    if let Some(earlier) = &earlier {
        let links = [&earlier.settings.field.links, &area.field.surroundings.links];
        crate::links::sources::check_new_trunks((&args.launch, &deployment), &railway, links)?;
        crate::links::readers::check_level(&railway, links)?;
    }
    args.launch = args.launch.of_area(&area);
    Ok(Some(area.deployment))
}

fn change(args: &Args, hosts: Option<&Deployment>, may_begin_again: bool) -> Result<Option<u64>> {
    let Args { launch, yes, .. } = args;
    let migration = args.migration.open()?;
    let cluster = open(args)?;
    let begin = || {
        anyhow::Ok(service::HeadStart::new(
            &cluster,
            NextPlan::tokens(args.bundles.as_deref(), &cluster)?,
        )?)
    };
    let mut head_start = (*yes && args.rehearse.is_none()).then(begin).transpose()?;
    let stored = cluster.model()?;
    let (mut text, mut model) = launch.model.load_after(&stored)?;
    let graph = flatten::flatten(&model).bad_input()?;
    // Only the stored text can go round a stall. It will do if the edit is all in other areas, or in comments.
    let computes_as_stored = || {
        let old = stored.load().and_then(|it| flatten::flatten(&it));
        migration.is_empty() && old.is_ok_and(|it| it.computes_as(&graph))
    };
    if !may_begin_again && !text.is_same(&stored) && computes_as_stored() {
        tell("the edit alters no value here, so the stored text of the model stays", 0, 0);
        (model, text) = (stored.load()?, stored.clone());
    }
    migration.check_models(&identities([&stored, &text])).bad_input()?;
    if let Some(time) = args.rehearse {
        return crate::rehearsal::run(&cluster, (&model, &migration), time).map(|()| None);
    }

    let deployment = hosts.map(|it| it.clone().after(&cluster)).transpose()?;
    if matches!(cluster.settings.inputs, InputMode::File { .. })
        && launch.inputs.is_none()
        && !launch.random_inputs
    {
        refuse!("this run reads its inputs from a file, so give the new model's with --inputs");
    }
    let mut change = match Change::new(&cluster, (&text, model.clone()), &migration, &tell) {
        Err(Carry(Unconfirmed(draft))) => match args.migration.refuse(&draft, [&stored, &text])? {},
        Err(Stalled { .. }) if may_begin_again && computes_as_stored() => {
            drop(head_start);
            return self::change(args, hosts, false);
        }
        outcome => outcome.map_err(blame)?,
    };
    let keeps_state = change.keeps_state;
    let graph = launch.placement.flatten(&model, &change.begins())?;
    let planned = launch.plan_after(
        (text, graph),
        (deployment.as_ref(), Some(&cluster)),
        |parts, options| {
            if let Some(head_start) = &mut head_start {
                let (rows, hosts) = (launch.placement.rows()?, (&cluster, deployment.as_ref()));
                head_start.plan(&change, provision::Recipe::ahead(parts, (rows, options), hosts)?);
            }
            Ok(())
        },
    )?;
mark!("p.plan_made"); // TRACE
    change.head_start = head_start;
    let mut run_options = run_options(launch, &cluster, &planned)?;
    change.join_parts(&planned, &mut run_options.field);
    change.tie(&planned, &run_options.field).map_err(blame)?;
    change.check_ticks(&planned).map_err(blame)?;
    if let (Course::Even(carry), None) = (&change.course, &run_options.file) {
        renames::check(&launch.field, &cluster, (carry, &planned.graph, &run_options.field))?;
    }
    if !migration.is_empty() {
        let old = stored.load()?;
        let renamed = migration.renamed_constructors(&old, &model).bad_input()?;
        let earlier = &cluster.settings.field;
        renames::check_constructors(&renamed, (&old, earlier), (&model, &run_options.field))?;
    }
    // One tick's inputs would come partly from the file and partly from what is committed.
    if let Course::Uneven { name, .. } = &change.course
        && run_options.has_other_file(cluster.settings.inputs)?
    {
        refuse!(
            "{name} stands still, and until it moves a change takes only the present input file"
        );
    }
    let mut listing =
        Lists { text: String::new(), most: if args.all { usize::MAX } else { LISTED } };
    if let Some(deployment) = &deployment {
        listing.add_hosts(&cluster, deployment, &planned)?;
    }
    listing.add_unwatched(&change, (&cluster, deployment.as_ref()), (&planned, &run_options))?;
    if let (Course::Even(carry), Some(bundles)) = (&change.course, &args.bundles) {
        let losses = renames::check_rights(bundles, &cluster, (carry, &planned.graph))?;
        listing.add("rights that a rename ends", losses.iter().map(String::as_str).collect());
    }
    listing.add_model(&cluster, &change, &planned);
    listing.add_settings(&cluster, &run_options, &planned.graph);
    let carry = if let Course::Even(carry) = &change.course { Some(&**carry) } else { None };
    let losses = protection::losses(&cluster, carry, (&planned.graph, &run_options.field));
    let title = "warning: signals that lose a driver, a link or a safe value, and need --unprotect";
    listing.add(title, losses.clone());
    eprint!("{}", listing.text);

    if !yes {
        args.migration.write_for_prover(&change);
        eprintln!("nothing was changed; add --yes to make the change");
        return Ok(None);
    }
    args.protection.check(&losses)?;
    let next = match args.bundles.as_deref().zip(deployment.as_ref()) {
        Some((root, deployment)) => {
            NextPlan::deployed((root, &cluster), (&planned, deployment), &run_options)
        }
        None => NextPlan::local(
            &cluster,
            (&planned, launch.placement.controllers.is_some()),
            &run_options,
        ),
    }?;
    args.operator.announce_change(&cluster, next.manifest.run)?;
    match change.make((&planned, launch.placement.rows()?), next, &tell) {
        // The stall is newer than the plan, which has to be made for it.
        Err(Abandoned(cause))
            if may_begin_again
                && matches!(*cause, Stalled { .. })
                && (keeps_state || computes_as_stored()) =>
        {
            tell("a stream has come to stand still, so the change begins again", 0, 0);
            self::change(args, hosts, false)
        }
        Err(error @ service::Error::NotTakenUp { .. }) => {
            args.migration.write_for_prover(&change);
            Err(error.into())
        }
        Err(error) => Err(blame(error)),
        Ok(tick) => {
            args.migration.write_for_prover(&change);
            Ok(Some(tick))
        }
    }
}

fn open(args: &Args) -> Result<Cluster> {
    let Some(dir) = &args.dir else {
        return Ok(bundles::cluster(args.bundles.as_ref().expect("one is required"))?);
    };
    let cluster = Cluster::open(dir)?;
    // A rehearsal only reads, so a client bundle, a stopped run or a backup will do.
    if args.rehearse.is_some() {
        return Ok(cluster);
    } else if !cluster.manifest.local {
        refuse!("{} is a deployment's; change it with --bundles and --hosts", dir.display());
    } else if cluster.is_stopped() || cluster.form != Form::Planned {
        refuse!(
            "the run in {} has stopped; start it with its present model, and then change it",
            dir.display()
        );
    }
    Ok(cluster)
}

/// What is not given stays as it is.
fn run_options(launch: &LaunchArgs, cluster: &Cluster, planned: &Planned) -> Result<RunOptions> {
    let old = &cluster.settings;
    let random_inputs = launch.random_inputs || old.inputs == InputMode::Random;
    let given =
        LaunchArgs { random_inputs, ..launch.clone() }.run_options(old.field.clone(), planned)?;
    let has_standbys = cluster.manifest.local && !cluster.manifest.standbys.is_empty();
    crate::remote_io::check_planned(&given, planned, has_standbys)?;
    let file_ticks =
        if let InputMode::File { ticks, .. } = old.inputs { Some(ticks) } else { None };
    Ok(RunOptions {
        ticks: given.ticks.or(old.tick_limit.filter(|&it| Some(it) != file_ticks)),
        seed: launch.seed.unwrap_or(old.seed),
        keep_seconds: launch.keep.map_or(old.keep_seconds, |keep| keep.seconds),
        standby: !cluster.manifest.standbys.is_empty(),
        ..given
    })
}

/// What a change would do, with so many names of each sort.
struct Lists {
    text: String,
    most: usize,
}

impl Lists {
    fn add(&mut self, title: &str, names: Vec<&str>) {
        let Self { text, most } = self;
        if !names.is_empty() {
            *text += &format!("{title}: {}\n", names.len());
            names.iter().take(*most).for_each(|name| *text += &format!("  {name}\n"));
            if names.len() > *most {
                *text += &format!("  and {} more, which --all lists\n", names.len() - *most);
            }
        }
    }

    /// No alteration is left out, though some of its signals may be.
    fn add_settings(&mut self, cluster: &Cluster, options: &RunOptions, graph: &flatten::Graph) {
        let inputs = Vec::from_iter(graph.inputs.iter().map(|it| &it.column));
        // Only the kind of source counts.
        let file = options.file.as_ref().map(|_| InputMode::File { ticks: u64::MAX, checksum: 0 });
        let [old, new] = [&cluster.settings, &options.settle(file)].map(Safety::of);
        let columns =
            Columns { inputs, outputs: graph.outputs.iter().map(|it| &it.column).collect() };
        for it @ Alteration { setting, subjects, .. } in
            &alterations([(&old, &cluster.manifest.columns()), (&new, &columns)])
        {
            match subjects.is_empty() {
                true => self.text += &format!("the {setting} goes {}\n", it.way()),
                false => self.add(
                    &format!("the {setting} goes {}", it.way()),
                    subjects.iter().map(String::as_str).collect(),
                ),
            }
        }
    }

    fn add_hosts(
        &mut self,
        cluster: &Cluster,
        deployment: &Deployment,
        planned: &Planned,
    ) -> Result<()> {
        let (roster, known) = (Roster::new(deployment, cluster)?, &cluster.network.directory.hosts);
        let new = roster.hosts.iter().filter(|it| !known.contains_key(it.0));
        self.add("new hosts", new.map(|it| &*it.1.name).collect());
        self.add("hosts that are retired", roster.leaving.values().map(|it| &*it.name).collect());

        // Their drivers have to be where they are.
        let instances = cluster.manifest.nodes.iter().filter(|it| it.role.fires());
        let now: HashMap<_, _> = instances.map(|it| (&it.name, it.host)).collect();
        let (topology, mut moves) = (&planned.plan.stages.topology, Vec::new());
        for (name, &home) in planned.placement.controllers.iter().zip(&topology.segment_of) {
            let standby = (name.clone() + deploy::STANDBY_SUFFIX, topology.standbys[home as usize]);
            for (name, segment) in [(name.clone(), Some(home)), standby] {
                let to =
                    segment.map(|it| roster.numbers[topology.segments[it as usize].host as usize]);
                if let Some((from, to)) = now.get(&name).zip(to).filter(|it| *it.0 != it.1) {
                    moves.push(format!(
                        "{name}, from {} to {}",
                        known[from].name, roster.hosts[&to].name
                    ));
                }
            }
        }
        self.add("controllers and standbys that move", moves.iter().map(String::as_str).collect());
        deployment.crowding().inspect(|warning| self.text += &format!("warning: {warning}\n"));
        Ok(())
    }

    fn add_unwatched(
        &mut self,
        change: &Change,
        (cluster, deployment): (&Cluster, Option<&Deployment>),
        (planned, options): (&Planned, &RunOptions),
    ) -> Result<()> {
        let roster = deployment.map(|it| Roster::new(it, cluster)).transpose()?;
        let topology = &planned.plan.stages.topology;
        let ledgers = change.ledgers(planned, &options.field, |controller| {
            let Some(roster) = &roster else { return vec![cluster.manifest.nodes[0].host] };
            let home = topology.segment_of[controller as usize];
            let segments = [home].into_iter().chain(topology.standbys[home as usize]);
            segments
                .map(|it| roster.numbers[topology.segments[it as usize].host as usize])
                .collect()
        });
        let title = "warning: inputs that keep no driver, and so take their safe value once";
        self.add(title, ledgers.unwatched().collect());
        Ok(())
    }

    fn add_model(&mut self, cluster: &Cluster, change: &Change, planned: &Planned) {
        if let Some(wrong) = &change.wrong_value {
            self.text += &format!("warning: {wrong}; the new plan gets the reference's state\n");
        }
        change
            .verdicts
            .iter()
            .take(self.most)
            .for_each(|it| self.text += &format!("warning: {it}\n"));
        let state = match &change.course {
            Course::Even(carry) => {
                let title = "warning: properties that lack their past, and may never be evaluated";
                self.add(title, carry.lacking_history().iter().map(String::as_str).collect());
                carry.listing()
            }
            Course::Uneven { name, tick } => {
                return self.text += &format!(
                    "note: {name} stands still at tick {tick}, so each stream goes on from where it is, with all state\n"
                );
            }
        };
        for (title, names) in state.sections() {
            self.add(title, names.iter().map(String::as_str).collect());
        }
        let (old, graph) = (&cluster.manifest, &planned.graph);
        let old_inputs = BTreeSet::from_iter(old.inputs.iter().map(|it| it.column.name.as_str()));
        let old_streams = BTreeSet::from_iter(old.streams.iter().map(|it| it.column.name.as_str()));
        let inputs = BTreeSet::from_iter(graph.inputs.iter().map(|it| it.column.name.as_str()));
        let streams = BTreeSet::from_iter(graph.outputs.iter().map(|it| it.column.name.as_str()));
        self.add("new inputs", inputs.difference(&old_inputs).copied().collect());
        self.add("inputs that are dropped", old_inputs.difference(&inputs).copied().collect());
        self.add("new streams", streams.difference(&old_streams).copied().collect());
        self.add("streams that are dropped", old_streams.difference(&streams).copied().collect());
        let stopped = change.stopped().map(|it| it.name.as_str()).filter(|it| streams.contains(it));
        let undefined = BTreeSet::from_iter(change.undefined.iter().map(String::as_str));
        let (ended, revived) = stopped.partition(|it| undefined.contains(it));
        self.add("streams that have stopped, and go on after a gap", revived);
        self.add("streams that have stopped, and still have no value", ended);
        let live = undefined.into_iter().filter(|name| change.stopped().all(|it| it.name != *name));
        self.add("warning: streams that would end, since they have no value", live.collect());

        let service::Outlook { ticks, lead, slowed_for, wait } = change.outlook(planned);
        let [lead, slowed_for, rest] = [lead, slowed_for, wait].map(|it| it.as_secs_f64());
        if ticks > 1 {
            self.text +=
                &format!("regions that are far apart will change at {ticks} different ticks\n");
        }
        if lead >= 1.0 {
            self.text += &format!(
                "warning: some streams are {lead:.0} s ahead of others that must change at the same tick, and will be slowed for about {slowed_for:.0} s\n"
            );
        } else if rest >= 1.0 {
            self.text += &format!(
                "warning: some streams are {rest:.0} s ahead of others, and will wait about that long for them\n"
            );
        }
        if state.proved.len() + state.kept.len() + state.given.len() > 0
            && !cluster.model().is_ok_and(|it| it.is_same(&planned.model))
        {
            self.text += "note: the new model begins in the state that is carried over, which a proof from its initial state may not cover\n";
        }
    }
}
