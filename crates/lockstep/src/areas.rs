//! Divides a command's arguments among a railway's areas, so that each is then planned like any deployment.

use crate::arguments::{ModelArgs, PlacementArgs};
use crate::commands::plan::place;
use crate::declarations::{FieldArgs, Surroundings};
use crate::exit::{BadInput, refuse};
use crate::links::neighbours::{Neighbour, Neighbours};
use crate::links::{self, meaning::Edition};
use anyhow::Result;
use deploy::links::{Link, Links};
use deploy::{Cluster, ModelText};
use lustre::{Form, Model};
use provision::Deployment;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use trace::PlacementRow;

/// How many wires between areas are listed.
const LISTED: usize = 50;

/// One area's arguments.
pub struct Area {
    /// None if the railway is not divided.
    pub name: Option<String>,
    pub model: ModelArgs,
    pub placement: PlacementArgs,
    pub field: FieldArgs,
    pub deployment: Deployment,
}

/// The whole railway's arguments.
#[derive(Clone, Copy)]
pub struct Railway<'a> {
    pub model: &'a ModelArgs,
    pub placement: &'a PlacementArgs,
    pub field: &'a FieldArgs,
    pub deployment: &'a Deployment,
    /// The directory with the bundles of its areas, if it has been deployed.
    pub bundles: Option<&'a Path>,
    /// For a change or a restore of one area: the linked outputs whose edits are said to keep their meaning.
    pub same_meaning: Option<&'a [String]>,
}

impl Railway<'_> {
    /// All its areas, or `only` one. That may go on from an `earlier` plan.
    pub fn divide(self, only: Option<&str>, earlier: Option<&Cluster>) -> Result<Vec<Area>> {
        let names = only.map_or_else(|| self.deployment.areas(), |it| [it].into());
        if names.is_empty() {
            return Ok(vec![self.undivided()]);
        }
        let deployments =
            names.iter().map(|it| self.deployment.of_area(it)).collect::<Result<Vec<_>, _>>()?;
        if self.placement.placement.is_none() {
            refuse!("a railway in areas needs a --placement, which says what runs in each");
        }
        let earlier_links = earlier.map(|it| it.settings.field.links.clone()).unwrap_or_default();
        if let Some(cluster) = earlier.filter(|_| earlier_links.area.as_deref() != only) {
            let whose = earlier_links
                .area
                .map_or("a railway with no areas".into(), |it| format!("area `{it}`"));
            refuse!("{} is of {whose}, and can go on only as that", cluster.dir.display());
        }

        let stored = earlier.map(Cluster::model).transpose()?;
        let model = self.model.load_whole(stored.as_ref())?;
        let graph = self.placement.flatten(&model, &[])?;
        let placement = place(&graph, self.placement).bad_input()?;
        let areas = self.deployment.areas_of(&placement.controllers, placement.links(&graph))?;
        let of_controller =
            HashMap::<_, _>::from_iter(placement.controllers.iter().zip(areas.iter().copied()));
        let (rows, of_row) =
            (self.placement.rows()?, |row: &PlacementRow| of_controller[&row.controller]);
        let of_variable = areas_of_variables(&model, rows, of_row)?;
        check_wires(&model, &of_variable)?;
        let mut all =
            links::resolve(&self.field.link_rows(&earlier_links)?, (&graph, &placement), |it| {
                Some(areas[it as usize].into())
            })?;
        links::check_assumptions(&all, &model, |it| Some(of_variable[it].into()))?;
        let others = BTreeSet::from_iter(areas.iter().copied().filter(|&it| only != Some(it)));
        let others = Vec::from_iter(others.into_iter().map(|it| (it, self.cluster_of(it))));
        for (input, link) in &mut all {
            let source = others.iter().find(|it| Some(it.0) == link.output.area.as_deref());
            let planned =
                source.and_then(|it| it.1.as_ref()?.settings.field.links.by_input.get(input));
            link.learn(planned);
        }
        let dialect = stored.as_ref().map(|it| it.dialect).unwrap_or_default();
        let old = stored.map(of_whole_railway);
        let is_edited =
            old.as_ref().is_none_or(|it| !it.is_same(&ModelText::of(&model, it.dialect)));
        let running = others.iter().filter_map(|it| it.1.as_ref()).chain(earlier);
        let running = Vec::from_iter(running.map(|it| &it.settings.field));
        self.field.check_echoes((&all, &graph), &running, is_edited)?;
        if let Some((earlier, confirmed)) = earlier.zip(self.same_meaning) {
            let is_own = |name: &str| Some(of_variable[trace::variable_of(name)]) == only;
            let running = others.iter().filter_map(|it| it.1.as_ref());
            self.check_meanings((&model, &all), (earlier, is_own), running, confirmed)?;
        }

        let columns = graph
            .inputs
            .iter()
            .map(|it| &it.column)
            .chain(graph.outputs.iter().map(|it| &it.column));
        let patterns =
            Arc::new(HashSet::from_iter(columns.flat_map(|it| trace::patterns_of(&it.name))));
        let area = |(name, deployment): (&str, Deployment)| {
            let mut links =
                Links { area: Some(name.into()), by_input: all.clone(), ..Links::default() };
            links
                .by_input
                .retain(|_, it| it.input.area == links.area || it.output.area == links.area);
            let linked = links.areas();
            let peers = self.deployment.link_peers(&linked);
            let network_ms = self.deployment.longest_delay_ms(&linked).ceil() as u64;
            let surroundings = Surroundings {
                links: Links { peers, network_ms, ..links },
                patterns: Arc::clone(&patterns),
                neighbours: None,
            };
            let variables = model
                .main()
                .vars
                .iter()
                .map(|it| &it.name)
                .filter(|it| of_variable[it.as_str()] == name);
            Area {
                name: Some(name.into()),
                model: self.model.of_area(variables.cloned().collect()),
                placement: self
                    .placement
                    .with_rows(rows.iter().filter(|it| of_row(it) == name).cloned().collect()),
                field: FieldArgs { surroundings, ..self.field.clone() },
                deployment,
            }
        };
        let mut divided = Vec::from_iter(names.into_iter().zip(deployments).map(area));
        if only.is_some() {
            let others = others.into_iter().map(|(name, running)| {
                let drafted = self.deployment.of_area(name).map(|it| area((name, it)));
                Neighbour { name: name.into(), running, drafted: drafted.map_err(Into::into) }
            });
            let (others, earlier) = (others.collect(), earlier.cloned());
            let neighbours = Neighbours { others, earlier, dialect };
            divided[0].field.surroundings.neighbours = Some(Arc::new(neighbours));
        }
        Ok(divided)
    }

    /// Refuses an edit that [may give a link another meaning](links::meaning). An area that is not among the `others` is
    /// taken to run what this one did `earlier`.
    fn check_meanings<'c>(
        self,
        (model, links): (&Model, &BTreeMap<String, Link>),
        (earlier, is_own): (&'c Cluster, impl Fn(&str) -> bool),
        others: impl Iterator<Item = &'c Cluster>,
        confirmed: &[String],
    ) -> Result<()> {
        let (mut next, mut graphs) = (links.clone(), Vec::<(ModelText, _)>::new());
        let mut running = Vec::new();
        for cluster in [earlier].into_iter().chain(others) {
            let (text, links) = (of_whole_railway(cluster.model()?), &cluster.settings.field.links);
            let at = graphs.iter().position(|it| it.0.is_same(&text)).unwrap_or(graphs.len());
            if at == graphs.len() {
                let graph = flatten::flatten(&text.load()?)?;
                graphs.push((text, graph));
            }
            running.push((links, at));
            // Without that file, a command knows only its own area's links.
            for link in links.incoming().filter(|_| self.field.links.is_none()) {
                next.entry(link.input.signal.clone()).or_insert_with(|| link.clone());
            }
        }
        let editions = running.iter().map(|it| Edition::new(&graphs[it.1].1, &it.0.by_input));
        let (editions, graph) = (Vec::from_iter(editions), flatten::flatten(model)?);
        let edition_of = |area: &Option<String>| {
            &editions[running.iter().position(|it| it.0.area == *area).unwrap_or(0)]
        };
        let outputs = graph.outputs.iter().map(|it| &*it.column.name).filter(|it| is_own(it));
        let new = Edition::new(&graph, &next);
        links::meaning::check((&new, outputs), running[0].0, edition_of, confirmed)
    }

    /// An area, as its last change has left it.
    fn cluster_of(self, area: &str) -> Option<Cluster> {
        provision::bundles::cluster_as_stored(&deploy::areas::dir(self.bundles?, area)).ok()
    }

    fn undivided(self) -> Area {
        let mut field = self.field.clone();
        field.surroundings.links.peers = self.deployment.link_peers(&[&None].into());
        field.surroundings.links.network_ms =
            self.deployment.longest_delay_ms(&[&None].into()).ceil() as u64;
        let (model, placement, deployment) =
            (self.model.clone(), self.placement.clone(), self.deployment.clone());
        Area { name: None, model, placement, field, deployment }
    }
}

impl Area {
    /// Says in which area something has failed.
    pub fn explain<T>(&self, outcome: Result<T>) -> Result<T> {
        match &self.name {
            Some(name) => outcome.map_err(|error| error.context(format!("in area `{name}`"))),
            None => outcome,
        }
    }
}

fn of_whole_railway(mut text: ModelText) -> ModelText {
    text.files[0].1 = lustre::area::whole_text(&text.files[0].1).into();
    text
}

/// Of the main node's. All parts of an input or an equation must be in one area.
fn areas_of_variables<'a>(
    model: &'a Model,
    rows: &[PlacementRow],
    area_of: impl Fn(&PlacementRow) -> &'a str,
) -> Result<HashMap<&'a str, &'a str>> {
    let main = model.main();
    let mut blocks = HashMap::<_, _>::from_iter(main.vars.iter().map(|it| &*it.name).zip(0..));
    for targets in main.equations.iter().map(|it| &it.targets) {
        blocks.extend(targets.iter().map(|&it| (&*main.vars[it as usize].name, targets[0])));
    }
    let mut placed = HashMap::new();
    for row in rows {
        let Some(&block) = row.signal.split(['/', '[', '.']).next().and_then(|it| blocks.get(it))
        else {
            continue;
        };
        let first = *placed.entry(block).or_insert(row);
        if area_of(first) != area_of(row) {
            let [one, other] = [first, row].map(|it| {
                format!("row {} puts `{}` in area `{}`", it.line, it.signal, area_of(it))
            });
            refuse!(
                "the placement's {one}, and its {other}; all parts of an input or an equation must be in one area"
            );
        }
    }
    let areas = blocks.into_iter().map(|(name, block)| match placed.get(&block) {
        Some(row) => Ok((name, area_of(row))),
        None => refuse!("no row of the placement says in which area `{name}` is"),
    });
    areas.collect()
}

/// Refuses each equation that reads a variable of another area.
fn check_wires(model: &Model, area_of: &HashMap<&str, &str>) -> Result<()> {
    let (main, mut wires) = (model.main(), BTreeSet::new());
    let name = |var: u32| &*main.vars[var as usize].name;
    for equation in &main.equations {
        let Some(to) = equation.targets.first().copied().map(name) else { continue };
        for expr in equation.exprs.clone().map(|it| &main.exprs[it as usize]) {
            if let Form::Var(from) = expr.form
                && area_of[name(from)] != area_of[to]
            {
                wires.insert((model.sources.locate(expr.span), name(from), to));
            }
        }
    }
    if !wires.is_empty() {
        let listed = wires.iter().take(LISTED).map(|((file, line), from, to)| {
            format!(
                "\n  {file}:{line}: `{to}` in area `{}` reads `{from}` in area `{}`",
                area_of[to], area_of[from]
            )
        });
        refuse!(
            "only links may cross between areas, and the model has {} between them. Give each reader an input of its own, \
             and a row in --links:{}",
            trace::counted(wires.len(), "wire"),
            String::from_iter(listed)
        );
    }
    Ok(())
}

/// Does `work` on the name and the directory of each area of `railway` at once, so that a silent area holds up no
/// other. There are none if the railway is not divided.
pub fn map<T: Send>(
    railway: &Path,
    work: impl Fn(&str, &Path) -> T + Sync,
) -> Result<Vec<(String, T)>> {
    let areas = deploy::areas::list(railway)?;
    Ok(net::at_once(&areas, |(name, dir)| (name.clone(), work(name, dir))))
}

/// Gives each area an order, or else the whole railway. The order gets what to call that, and its directory.
pub fn in_each(railway: &Path, order: impl Fn(&str, &Path) -> Result<()> + Sync) -> Result<()> {
    let outcomes = map(railway, |name, dir| {
        order(&format!("area {name}"), dir).inspect_err(|error| eprintln!("area {name}: {error:#}"))
    })?;
    let failures = outcomes.iter().filter(|it| it.1.is_err()).count();
    anyhow::ensure!(
        failures == 0,
        "the command has failed in {failures} of {} areas",
        outcomes.len()
    );
    if outcomes.is_empty() { order("the deployment", railway) } else { Ok(()) }
}

/// Fails a command on a whole railway if its bundle lacks an area.
pub fn ensure_none_is_missed(railway: &Path) -> Result<()> {
    deploy::areas::missed(railway)?.map_or(Ok(()), |complaint| Err(anyhow::anyhow!(complaint)))
}
