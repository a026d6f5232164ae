//! What `plan` prints of a railway: each area's report, with its links and what falls in an outage.

use deploy::FieldSettings;
use deploy::links::{End, Link};
use planner::report::Report;
use serde::{Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use trace::counted;

/// How many names of one sort the text lists.
const LISTED: usize = 20;

pub struct RailwayReport<'a>(Vec<AreaReport<'a>>);

#[derive(Serialize)]
struct AreaReport<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    area: Option<String>,
    #[serde(flatten)]
    report: Report<'a>,
    /// Those whose inputs are in the area.
    links: Vec<PlannedLink>,
    #[serde(skip_serializing_if = "Option::is_none")]
    falls: Option<Falls<'a>>,
}

#[derive(Serialize)]
struct PlannedLink {
    output: End,
    input: End,
    age_ms: u64,
    limit_ms: u64,
    same_tick_limit_ms: u64,
}

/// What takes its safe value during an outage.
#[derive(Serialize)]
struct Falls<'a> {
    #[serde(skip)]
    cause: &'a str,
    lamps: Vec<&'a str>,
    /// By their inputs.
    links: Vec<String>,
}

fn stalled<'a>(report: &Report<'a>) -> impl Iterator<Item = &'a str> {
    report.down.iter().flat_map(|it| it.downstream.iter().chain(&it.held_back)).map(|it| it.stream)
}

impl<'a> RailwayReport<'a> {
    /// An area's report has an outage only if that stops some of its own hosts or controllers.
    pub fn new(areas: Vec<(Report<'a>, FieldSettings)>) -> Self {
        let cause = areas.iter().find_map(|it| Some(it.0.down.as_ref()?.controller));
        let silent = BTreeSet::from_iter(areas.iter().flat_map(|it| stalled(&it.0)));
        let area = |(report, field): (Report<'a>, FieldSettings)| {
            let falls = cause.filter(|_| !field.safe.is_empty()).map(|cause| {
                let links = field.links.incoming().filter(|it| silent.contains(&*it.output.signal));
                Falls {
                    cause,
                    lamps: stalled(&report).filter(|it| field.safe_row(it).is_some()).collect(),
                    links: links.map(|it| it.input.signal.clone()).collect(),
                }
            });
            let limit = field.links.limit;
            let planned = |link: Link| PlannedLink {
                age_ms: link.latched_age_ms(),
                output: link.output,
                input: link.input,
                limit_ms: limit.oldest_ms,
                same_tick_limit_ms: limit.same_tick_ms,
            };
            let links = field.links.incoming().cloned().map(planned).collect();
            AreaReport { area: field.links.area, report, links, falls }
        };
        Self(areas.into_iter().map(area).collect())
    }
}

impl Serialize for RailwayReport<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match &self.0[..] {
            [undivided @ AreaReport { area: None, .. }] => undivided.serialize(to),
            areas => BTreeMap::from([("areas", areas)]).serialize(to),
        }
    }
}

impl Display for RailwayReport<'_> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        for (at, AreaReport { area, report, links, falls }) in self.0.iter().enumerate() {
            if let Some(area) = area {
                writeln!(out, "{}== Area {area} ==\n", if at == 0 { "" } else { "\n" })?;
            }
            Report { down: None, ..report.clone() }.fmt(out)?;
            if let Some(PlannedLink { limit_ms, same_tick_limit_ms, .. }) = links.first() {
                write!(out, "\nLinks: {}, each with an age limit of {limit_ms} ms", links.len())?;
                if same_tick_limit_ms < limit_ms {
                    write!(
                        out,
                        ", and of {same_tick_limit_ms} ms for the readings of its own tick"
                    )?;
                }
                writeln!(out)?;
                let line = |it: &PlannedLink| {
                    format!("{} from {}, {} ms old", it.input.signal, it.output.signal, it.age_ms)
                };
                list(out, "  ", links.iter().map(line))?;
            }
            report.down.iter().try_for_each(|it| it.fmt(out))?;
            let Some(Falls { cause, lamps, links }) = falls else { continue };
            if report.down.is_none() {
                writeln!(out, "\nWhile {cause} is down\n  no stream stalls")?;
            }
            writeln!(
                out,
                "  fallen to their safe values: {} and {}",
                counted(lamps.len(), "lamp"),
                counted(links.len(), "link")
            )?;
            list(out, "    ", lamps.iter())?;
            list(out, "    ", links.iter().map(|it| format!("the link to {it}")))?;
        }
        Ok(())
    }
}

fn list(
    out: &mut Formatter,
    indent: &str,
    mut lines: impl Iterator<Item = impl Display>,
) -> fmt::Result {
    lines.by_ref().take(LISTED).try_for_each(|line| writeln!(out, "{indent}{line}"))?;
    match lines.count() {
        0 => Ok(()),
        more => writeln!(out, "{indent}and {more} more, which --json lists"),
    }
}
