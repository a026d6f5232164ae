use crate::areas::Area;
use crate::launch::{self, LaunchArgs};
use crate::links::timing;
use crate::{exit::refuse, takeover};
use anyhow::Result;
use deploy::{Cluster, Handover, Role};
use provision::{Deployment, Planned, RunOptions, bundles};
use rayon::prelude::*;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Plan a model for several machines, and write a bundle for each host and one for clients.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  lockstep bundle model.lus --placement placement.csv --hosts hosts.toml --out bundles"
)]
pub struct Args {
    #[command(flatten)]
    launch: LaunchArgs,
    /// The deployment file, which names the hosts.
    #[arg(long, value_name = "TOML")]
    hosts: PathBuf,
    /// A new directory for `hosts/NAME`, `client` and `reader`. They hold the deployment's secrets.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Go on from all that this has saved: a backup, a stopped run, or a stopped deployment's bundles.
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
    #[command(flatten)]
    restore: takeover::RestoreArgs,
    /// Write only this area, into the --out that has the railway's other areas.
    #[arg(long, value_name = "NAME")]
    area: Option<String>,
    /// Confirm that this linked output of the restored model means what other areas take it for: a name, or a prefix and `*`.
    #[arg(long, value_name = "OUTPUT", requires_all = ["area", "from"])]
    same_meaning: Vec<String>,
}

/// An area's plan, and what it takes over from.
struct Draft {
    area: Area,
    planned: Planned,
    run_options: RunOptions,
    past: Option<(Handover, Cluster)>,
}

pub fn run(Args { launch, hosts, out, from, restore, area, same_meaning }: Args) -> Result<()> {
    let deployment = Deployment::load(&hosts)?;
    let is_new_railway = area.is_none() && !deployment.areas().is_empty();
    if is_new_railway && from.is_some() {
        refuse!("each area has a history of its own, so --from needs --area");
    }
    let earlier = from.as_deref().map(open_stopped).transpose()?;
    if earlier.is_some() && area.is_none() {
        bundles::scratch(&out)?;
    }
    let same_meaning = Some(&same_meaning[..]);
    let areas = crate::areas::Railway { same_meaning, ..launch.on(&deployment, &out) }
        .divide(area.as_deref(), earlier.as_ref())?;
    let drafts = Vec::from_par_iter(
        areas.into_par_iter().map(|area| Draft::new((&launch, restore), area, earlier.as_ref())),
    );
    let mut drafts = drafts.into_iter().collect::<Result<Vec<_>>>()?;
    let mut listing = String::new();
    if is_new_railway {
        settle_links(&mut drafts)?;
    }
    for Draft { area, planned, run_options, .. } in &drafts {
        area.explain(crate::remote_io::check_planned(run_options, planned, false))?;
    }
    if is_new_railway {
        bundles::write_whole(&out, |railway| {
            provision::areas::found(railway)?;
            join(railway, &mut drafts)?;
            drafts.iter_mut().try_for_each(|it| it.write([railway, &out], &mut listing))
        })?;
    } else {
        join(&out, &mut drafts)?;
        drafts[0].write([&out, &out], &mut listing)?;
    }
    let mut stdout = io::stdout().lock();
    write!(stdout, "{listing}")?;
    writeln!(stdout, "{}: for clients that only read", deploy::names::reader_dir(&out).display())?;
    Ok(writeln!(stdout, "{}: for clients", deploy::names::client_dir(&out).display())?)
}

fn open_stopped(from: &Path) -> Result<Cluster> {
    let cluster = Cluster::open(from)?;
    if !cluster.is_stopped() {
        refuse!(
            "{} must be a backup, a stopped run, or bundles with each stopped host's data in hosts/NAME/data",
            from.display()
        );
    }
    Ok(cluster)
}

/// Each area's ages so far have left out what its links bring from the others.
fn settle_links(drafts: &mut [Draft]) -> Result<()> {
    let parts =
        drafts.iter_mut().map(|it| timing::Part::new(&mut it.run_options.field, &it.planned));
    timing::settle(&mut Vec::from_iter(parts))?;
    drafts
        .iter_mut()
        .try_for_each(|it| it.area.explain(launch::plan_ages(&mut it.run_options, &it.planned)))
}

/// Makes each draft of an area that area's latest incarnation, and tells it those of its neighbours.
fn join(railway: &Path, drafts: &mut [Draft]) -> Result<()> {
    let mut new = net::linking::Railway::default();
    for Area { name, deployment, .. } in drafts.iter_mut().map(|it| &mut it.area) {
        let Some(name) = name else { return Ok(()) };
        new.add(&provision::areas::join(railway, name, deployment)?);
    }
    drafts.iter_mut().map(|it| &mut it.run_options.field.links).try_for_each(|links| {
        if links.railway.has_other_root(&new) {
            tracing::warn!(
                "this area's last plan knew another key than {} has, so its neighbours will not believe it. Bundle it \
                 again into the copy of `bundles` from which they were last changed, or change each of them from this copy",
                railway.join(deploy::names::ROOT).display()
            );
        }
        links.railway.replace(&new);
        Ok(provision::areas::introduce(railway, links)?)
    })
}

impl Draft {
    fn new(
        (launch, restore): (&LaunchArgs, takeover::RestoreArgs),
        area: Area,
        earlier: Option<&Cluster>,
    ) -> Result<Self> {
        let (launch, hosts) = (launch.of_area(&area), Some(&area.deployment));
        let (planned, past) = area.explain(match earlier {
            None => {
                launch.load(None).and_then(|it| launch.plan(it, hosts, None)).map(|it| (it, None))
            }
            Some(cluster) => takeover::plan((&launch, restore), cluster, hosts)
                .map(|(planned, handover, ended)| (planned, Some((handover, ended)))),
        })?;
        if let Some((tick, _)) =
            past.as_ref().and_then(|it| it.1.past.chapters.last()?.closing.as_ref())
        {
            eprintln!("note: the new deployment goes on from tick {tick}");
        }
        let field = earlier.map(|it| it.settings.field.clone()).unwrap_or_default();
        let mut run_options = area.explain(launch.run_options(field, &planned))?;
        if let Some((_, ended)) = &past {
            let tied = service::tie_to_restore(ended, &planned, &mut run_options.field);
            area.explain(tied.map_err(takeover::blame))?;
        }
        Ok(Self { area, planned, run_options, past })
    }

    /// Writes its bundles into `railway`, which is or will be named `out`.
    fn write(&mut self, [railway, out]: [&Path; 2], listing: &mut String) -> Result<()> {
        let Self { area: Area { name, deployment, .. }, planned, run_options, past } = self;
        let dir = name.as_ref().map_or(railway.into(), |it| deploy::areas::dir(railway, it));
        let past = past.as_ref().map(|(handover, ended)| (handover, ended));
        let (manifest, written) = bundles::write(&dir, planned, deployment, run_options, past)?;
        name.iter().try_for_each(|it| provision::areas::list_for_clients(railway, it))?;
        let place = name.as_ref().map(|it| format!("in area `{it}`, ")).unwrap_or_default();
        deployment.crowding().inspect(|warning| eprintln!("warning: {place}{warning}"));
        let losses = deployment.losses(&planned.plan);
        let hosts = losses.single_points_of_failure();
        if !hosts.is_empty() {
            let cure = if manifest.standbys.is_empty() {
                "; see `standby` in the deployment file"
            } else {
                ""
            };
            eprintln!(
                "note: {place}the loss of any one of these hosts stops streams: {}{cure}",
                hosts.join(", ")
            );
        }
        let mut counts = vec![(0, 0); written.len()];
        for node in &manifest.nodes {
            let (controllers, recorders) = &mut counts[node.host as usize];
            *controllers += u32::from(node.role == Role::Controller);
            *recorders += u32::from(node.role == Role::Recorder);
        }
        for (mut bundle, (controllers, recorders)) in written.into_iter().zip(counts) {
            bundle.dir = out.join(bundle.dir.strip_prefix(railway)?);
            *listing += &format!("{bundle}, {controllers} controllers, {recorders} recorders\n");
        }
        Ok(())
    }
}
