//! All areas of a railway, and the links between them. It serializes as `status --json`, and displays as `status`.

use crate::diagnosis::{State, Verdict};
use crate::links::{LinkCounts, LinkStatus};
use crate::status::list;
use crate::{Diagnosis, Status};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

#[derive(Serialize)]
pub struct Overview<'a> {
    state: State,
    summary: String,
    areas: Vec<Area<'a>>,
    boundaries: Vec<Boundary>,
}

#[derive(Serialize)]
struct Area<'a> {
    name: &'a str,
    #[serde(flatten)]
    detail: Detail<'a>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Detail<'a> {
    Whole(Box<Status<'a>>),
    Brief(Verdict),
}

/// The links from one area to another, or within one.
#[derive(Serialize)]
struct Boundary {
    from: String,
    to: String,
    #[serde(flatten)]
    counts: LinkCounts,
    links: Vec<LinkStatus>,
}

impl Area<'_> {
    fn verdict(&self) -> &Verdict {
        match &self.detail {
            Detail::Whole(status) => &status.verdict,
            Detail::Brief(verdict) => verdict,
        }
    }
}

impl<'a> Overview<'a> {
    /// Each area comes with its diagnosis, or with why it has none.
    pub fn of(areas: &'a [(&'a str, Result<Diagnosis<'a>, &'a String>)]) -> Self {
        Self::new(areas, |it| Detail::Whole(Status::of(it).into()))
    }

    /// The same without the areas' hosts, nodes and streams.
    pub(crate) fn brief(areas: &'a [(&'a str, Result<Diagnosis<'a>, &'a String>)]) -> Self {
        Self::new(areas, |it| Detail::Brief(it.verdict()))
    }

    fn new(
        found: &'a [(&'a str, Result<Diagnosis<'a>, &'a String>)],
        detail: impl Fn(&'a Diagnosis<'a>) -> Detail<'a>,
    ) -> Self {
        let unknown = |why: &str| {
            Detail::Brief(Verdict {
                state: State::Unknown,
                summary: format!("unknown: {why}"),
                causes: Vec::new(),
                alarms: Vec::new(),
            })
        };
        let mut areas = Vec::from_iter(found.iter().map(|(name, it)| Area {
            name,
            detail: it.as_ref().map_or_else(|why| unknown(why), &detail),
        }));
        let links = found.iter().flat_map(|it| &it.1).map(|it| &it.survey.links);
        for name in deploy::areas::absent(links, found.iter().map(|it| it.0)) {
            areas.push(Area { name, detail: unknown(deploy::areas::ABSENT) });
        }
        let mut boundaries = BTreeMap::<_, Vec<_>>::new();
        for link in found.iter().flat_map(|it| &it.1).flat_map(|it| it.survey.link_statuses()) {
            let ends = [&link.output, &link.input].map(|it| it.area.clone().unwrap_or_default());
            boundaries.entry(ends).or_default().push(link);
        }
        let boundaries = boundaries.into_iter().map(|([from, to], links)| Boundary {
            from,
            to,
            counts: LinkCounts::of(&links),
            links,
        });
        let (state, summary) = sum_up(&areas);
        Self { state, summary, areas, boundaries: boundaries.collect() }
    }
}

/// A railway has its worst area's state. A railway that runs with an area stopped is degraded.
fn sum_up(areas: &[Area]) -> (State, String) {
    let states = [State::Stalled, State::Unknown, State::Degraded, State::Stopped, State::Healthy];
    let names = |state| {
        Vec::from_iter(areas.iter().filter(|it| it.verdict().state == state).map(|it| it.name))
    };
    let groups =
        Vec::from_iter(states.into_iter().map(|it| (it, names(it))).filter(|it| !it.1.is_empty()));
    let state = match groups[..] {
        [] => State::Unknown,
        [(State::Stopped, _), _] => State::Degraded,
        [(worst, _), ..] => worst,
    };
    let parts = groups.iter().map(|(state, names)| match names[..] {
        [name] => format!("area {name} is {}", state.word()),
        _ => format!("{} areas are {}", names.len(), state.word()),
    });
    (state, format!("{}: {}", state.word(), Vec::from_iter(parts).join(", ")))
}

impl fmt::Display for Overview<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{}\n", self.summary)?;
        for area in &self.areas {
            writeln!(out, "{:<12} {}: {}", "area", area.name, area.verdict().summary)?;
        }
        writeln!(
            out,
            "{:<12} {}",
            "links",
            LinkCounts::of(self.boundaries.iter().flat_map(|it| &it.links))
        )?;
        let broken = self.boundaries.iter().filter(|it| it.counts.live < it.links.len());
        list(
            out,
            "boundary",
            broken.map(|it| format!("from {} to {}: {}", it.from, it.to, it.counts)),
        )?;
        let alarms = self.areas.iter().flat_map(|area| {
            area.verdict().alarms.iter().map(|it| format!("{}: {}", area.name, it.text))
        });
        list(out, "ALARM", alarms)?;
        let causes = self
            .areas
            .iter()
            .flat_map(|area| area.verdict().causes.iter().map(|it| format!("{}: {it}", area.name)));
        list(out, "fault", causes)
    }
}
