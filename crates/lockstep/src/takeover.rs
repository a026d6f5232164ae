//! Planning afresh for a run that an earlier release made, for a backup, or for other hosts.

use crate::exit::refuse;
use crate::launch::LaunchArgs;
use crate::notice;
use anyhow::Result;
use client::replay::Replay;
use client::timeline::Timeline;
use deploy::{Cluster, Form, Handover, ModelText};
use lustre::Model;
use provision::{Deployment, Planned};
use service::Error::{Client, Differs};
use service::Resumption;
use std::collections::BTreeMap;

#[derive(clap::Args, Clone, Copy, Default)]
pub struct RestoreArgs {
    /// What to do if a backup has over a second more of a sensor's readings than of the values that follow from them.
    #[arg(long, value_name = "WHAT")]
    backlog: Option<Backlog>,
}

#[derive(clap::ValueEnum, Clone, Copy)]
enum Backlog {
    /// Drop those ticks, and read the sensors at once.
    Cut,
    /// Latch the old readings first. Their lamps stay safe meanwhile.
    Replay,
}

/// A plan that goes on from all that `cluster` has saved, and the cluster as it has ended.
pub fn plan(
    (launch, restore): (&LaunchArgs, RestoreArgs),
    cluster: &Cluster,
    deployment: Option<&Deployment>,
) -> Result<(Planned, Handover, Cluster)> {
    let stored = cluster.model()?;
    let (text, model) = launch.model.load_like(Some(&stored))?;
    let mut resumption = resume(cluster, &stored, (&text, &model))?;
    // The resumption has compared the last model's values, and a release checked none as it ran.
    if cluster.form == Form::Released && resumption.cluster.past.editions.len() > 1 {
        let report = client::verify::verify(&resumption.cluster).map_err(crate::exit::blame)?;
        if let Some(fault) = report.faults.first() {
            anyhow::bail!("an earlier model's saved value differs from the reference: {fault}");
        }
    }
    if let Some(wrong) = resumption.wrong_value() {
        tracing::warn!("{wrong}; the new plan gets the reference's state");
    }
    let plan = |resumption: &Resumption| {
        let graph = launch.placement.flatten(&model, &resumption.begins(&model))?;
        launch.plan((text.clone(), graph), deployment, Some(cluster))
    };
    let mut planned = plan(&resumption)?;
    // A long path gives such a lead too, and only the logs of a run show that it is lawful.
    if let Some((input, ticks)) = resumption.backlog(&planned).filter(|_| !cluster.has_logs()) {
        match restore.backlog {
            Some(Backlog::Replay) => {}
            Some(Backlog::Cut) => {
                resumption = resumption.without_backlog(&planned, &tell).map_err(blame)?;
                planned = plan(&resumption)?;
            }
            None => refuse!(
                "{} has {ticks} more ticks of `{input}` than of a signal that is joined to it, and no sensor there would be read \
                 until those old readings had been latched again. Give `--backlog cut` to drop those ticks, with any `set` in \
                 them, or `--backlog replay` to keep them",
                cluster.dir.display()
            ),
        }
    }
    let handover = resumption.hand_over(&planned).map_err(blame)?;
    Ok((planned, handover, resumption.cluster))
}

/// The model must be the stored one. But an earlier release may have read that text in another way than
/// this one does, or have taken one that is now refused. Any other that gives the saved values may then take
/// its place, and is read by that release's rules. Where the stored text's state is known, it must give that too.
fn resume(
    cluster: &Cluster,
    stored: &ModelText,
    (text, model): (&ModelText, &Model),
) -> Result<Resumption> {
    let (dir, as_stored) = (cluster.dir.display(), Resumption::new(cluster, None, &tell));
    let is_misread = cluster.form == Form::Released
        && matches!(as_stored, Err(Differs { .. } | Client(client::Error::Model(_))));
    let manifest = &cluster.manifest;
    let has_columns = manifest.inputs.iter().map(|it| &it.column).eq(&model.inputs())
        && manifest.streams.iter().map(|it| &it.column).eq(&model.outputs());
    let is_refused_now = || {
        cluster.form == Form::Released
            && stored.dialect.reading.load_files(&stored.files, Some(&stored.main)).is_err()
    };
    let restated = || Resumption::new(cluster, Some(text.clone()), &tell).map_err(blame);
    match as_stored {
        Err(error) if text.is_same(stored) && is_misread => Err(anyhow::anyhow!(
            "{error}\nThe release that began this run may have read the model in another way. Give it with the --verified-with, or in the words, that yield the saved values."
        )),
        outcome if text.is_same(stored) => outcome.map_err(blame),
        _ if has_columns && is_misread => restated(),
        Ok(as_stored) if has_columns && is_refused_now() => {
            let (then, restated) = (last_state(&as_stored)?, restated()?);
            let now = last_state(&restated)?;
            if let Some((name, _)) = then.iter().find(|(name, it)| now.get(*name) != Some(it)) {
                refuse!(
                    "these words do not give `{name}` the value that it has in {dir}; go on with the run's own model, and then `change` it"
                );
            }
            Ok(restated)
        }
        _ if text.dialect.reading != stored.dialect.reading => {
            refuse!("{dir} holds a run that began {}; go on with it so", stored.dialect.reading)
        }
        _ => refuse!("{dir} holds a run of a different model; give that model to go on with it"),
    }
}

/// Each memory by its name, with its value if it has one, at the first tick that a column lacks.
fn last_state(resumption: &Resumption) -> Result<BTreeMap<String, Option<u64>>> {
    let (mut timeline, past) = (Timeline::new(&resumption.cluster), &resumption.cluster.past);
    let (edition, tick) = (past.editions.len() - 1, resumption.least());
    let mut replay = Replay::at(&mut timeline, &past.editions, edition, tick)?;
    replay.advance(&mut timeline, tick)?;
    let names = replay.model.memories().into_iter().map(|it| it.name);
    Ok(names.zip(replay.interpreter.state().into_iter().map(Result::ok)).collect())
}

/// Sorts an error by its cause.
pub fn blame(error: service::Error) -> anyhow::Error {
    match error {
        Client(error) => crate::exit::blame(error),
        // An input lacks a reading, which is no fault of the user's files.
        service::Error::Carry(carry::Refusal::Obstacles(ref all))
            if all.iter().all(|it| it.1 == carry::Obstacle::Unknown) =>
        {
            error.into()
        }
        service::Error::Carry(refusal) => crate::exit::Refusal(refusal.into()).into(),
        service::Error::BreaksProperties(_)
        | service::Error::EndsStreams(_)
        | service::Error::NameInUse { .. }
        | service::Error::StateAhead { .. }
        | service::Error::LeftApart { .. }
        | service::Error::TiedApart { .. } => crate::exit::Refusal(error.into()).into(),
        service::Error::Abandoned(ref cause)
            if matches!(
                **cause,
                service::Error::BreaksProperties(_)
                    | service::Error::EndsStreams(_)
                    | service::Error::NameInUse { .. }
                    | service::Error::StateAhead { .. }
            ) =>
        {
            crate::exit::Refusal(error.into()).into()
        }
        service::Error::Deploy(error) => error.into(),
        error => error.into(),
    }
}

/// Shows how far a long step has come, or what it waits for.
pub fn tell(doing: &str, tick: u64, of: u64) {
    if of == 0 {
        tracing::info!("{doing}");
    } else {
        notice::progress(format!("{doing} tick {tick} of {of}"));
    }
}
