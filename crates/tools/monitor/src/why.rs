//! One stream's chain to its root cause. It serializes as `why --json`, and displays as `why`.

use crate::diagnosis::{Described, Diagnosis, StreamState, source};
use crate::events::{Event, place};
use crate::status::{fold, list};
use crate::survey::Survey;
use deploy::plan_info;
use machine::program::BufferRef;
use protocol::health::{BufferHealth, Wait};
use serde::Serialize;
use std::fmt;

/// How many steps the text shows at each end of a long chain or cycle.
const SHOWN: usize = 8;

#[derive(Serialize)]
pub struct Why<'a> {
    stream: &'a str,
    controller: &'a str,
    saved: Option<u64>,
    state: &'static str,
    summary: String,
    /// From the stream's own stage to the last one that waits. Empty unless the stream waits.
    chain: Vec<Step<'a>>,
    cause: Option<Described>,
    /// The hosts, links and disks of the stream's region that are late, the worst first.
    late: Vec<Described>,
    /// Of the stream's region.
    critical_cycle: Option<Cycle<'a>>,
    /// If the stream's controller has a standby.
    #[serde(skip_serializing_if = "Option::is_none")]
    lead: Option<Lead<'a>>,
}

#[derive(Serialize)]
struct Lead<'a> {
    text: String,
    last_takeover: Option<&'a Event>,
}

impl<'a> Lead<'a> {
    fn of(diagnosis: &Diagnosis<'a>, controller: usize) -> Option<Self> {
        let survey = diagnosis.survey;
        let (name, standby) = (survey.name(controller), survey.standby_of(controller)?);
        let [here, there] = [controller, standby].map(|it| {
            let node = &survey.manifest.nodes[it];
            place(node, survey.hosts.len(), &survey.hosts[node.host as usize].host.name)
        });
        let home = if survey.is_at_home(controller)? { "its home" } else { "away from home" };
        let state = match diagnosis.chains.faults.of_node(standby) {
            Some(fault) => format!("is lost, as {}", fault.describe(survey).text),
            None if survey.is_up(standby).is_none() => "has not reported".into(),
            None => "is ready".into(),
        };
        let text = format!("{name} is led from {here}, {home}; its standby on {there} {state}");
        let last_takeover =
            survey.events.takeovers().find(|it| it.controllers.iter().any(|it| it == name));
        (!survey.stopped).then_some(Self { text, last_takeover })
    }
}

#[derive(Serialize)]
struct Step<'a> {
    stage: String,
    controller: &'a str,
    tick: u64,
    waits: String,
    /// The controller that it waits for, if that is another.
    on: Option<&'a str>,
}

#[derive(Serialize)]
pub(crate) struct Cycle<'a> {
    hops: u64,
    delays: u64,
    /// What the cycle allows without shadows, at most the nominal rate.
    bound_hz: f64,
    /// What the region's cycles allow with them.
    planned_hz: f64,
    steps: Vec<CycleStep<'a>>,
}

#[derive(Serialize)]
struct CycleStep<'a> {
    signal: &'a str,
    controller: &'a str,
}

impl<'a> Cycle<'a> {
    pub fn new(
        &plan_info::Cycle { hops, delays, planned_hz, ref steps }: &'a plan_info::Cycle,
    ) -> Self {
        let steps = steps.iter().map(|(signal, controller)| CycleStep { signal, controller });
        let bound_hz = trace::TICK_HZ * (delays as f64 / hops as f64).min(1.0);
        Self { hops, delays, bound_hz, planned_hz, steps: steps.collect() }
    }

    fn limits_the_rate(&self) -> bool {
        self.planned_hz < trace::TICK_HZ
    }
}

impl<'a> Why<'a> {
    /// `stream` is a position in the manifest's streams.
    pub fn of(diagnosis: &Diagnosis<'a>, stream: u32) -> Self {
        let (survey, stream) = (diagnosis.survey, stream as usize);
        let (stream_state, start) = (&diagnosis.stream_states[stream], source(survey, stream));
        let name = &survey.manifest.streams[stream].column.name;
        let saved = survey.saved.count(stream);
        let region = survey.plan_info.streams[stream].region as usize;
        let critical_cycle = survey.plan_info.cycles[region].as_ref().map(Cycle::new);
        let at = saved.map(|tick| format!(" at tick {tick}")).unwrap_or_default();

        let (mut chain, mut root) = (Vec::new(), None);
        let summary = match stream_state {
            StreamState::Waiting { cause, back_pressure } => {
                let chains = &diagnosis.chains;
                let waiting = chains.path(start).into_iter().filter(|&it| !chains.is_blocked(it));
                chain.extend(waiting.filter_map(|it| Step::new(survey, it, chains.health(it)?)));
                let how = if *back_pressure { "is held back" } else { "waits" };
                format!("{name} {how}{at}, because {}", root.insert(cause.describe(survey)).text)
            }
            StreamState::Moving if let Some(slow) = &diagnosis.slow[stream] => {
                let cause = root.insert(slow.cause.describe(survey));
                format!("{name} is moving{at}, but at {slow}, because {}", cause.text)
            }
            StreamState::Moving => {
                match critical_cycle.as_ref().filter(|it| it.limits_the_rate()) {
                    Some(_) => format!("{name} is moving{at}, at the pace of the critical cycle"),
                    None => format!("{name} is moving{at}; nothing holds it up"),
                }
            }
            StreamState::Finished => format!("{name} has saved the run's last tick"),
            StreamState::Stopped(why) => format!("{name} has ended{at}: {why}"),
            StreamState::Unknown if survey.stopped => {
                format!("{name} stands{at}: the run has stopped")
            }
            StreamState::Unknown => {
                format!(
                    "whether {name} moves{at} is unknown: a supervisor that could say is silent"
                )
            }
        };
        let (controller, state) = (survey.name(start.controller as usize), stream_state.word());
        let lead = Lead::of(diagnosis, start.controller as usize);
        Self {
            lead,
            stream: name,
            controller,
            saved,
            state,
            summary,
            chain,
            cause: root,
            late: diagnosis.late_for(stream).map(|it| it.describe(survey)).collect(),
            critical_cycle,
        }
    }
}

impl<'a> Step<'a> {
    fn new(survey: &'a Survey, buffer: BufferRef, health: &BufferHealth) -> Option<Self> {
        let name = |buffer: BufferRef| survey.name(buffer.controller as usize);
        let (waits, next) = match health.wait {
            Wait::Row { from, row } => {
                (format!("needs tick {row} of {}", survey.place(from)), Some(from))
            }
            Wait::Room(reader) if reader.controller == buffer.controller => {
                (format!("has no room until {} reads", survey.label(reader)), None)
            }
            Wait::Room(mirror) => {
                (format!("has no room until {} reads", name(mirror)), Some(mirror))
            }
            Wait::Release(mirror) => {
                (format!("is full until {} commits a snapshot", name(mirror)), Some(mirror))
            }
            Wait::Sensor(_) => ("needs a value from its sensor".into(), None),
            Wait::Driver(_) => ("needs a reading from its driver".into(), None),
            Wait::Scan(input) => {
                let input = &survey.manifest.inputs[input as usize].column.name;
                (format!("needs {input} to catch up, since they share a driver"), None)
            }
            Wait::Log => ("needs its recorders".into(), None),
            Wait::Differs(home) => (format!("differs from its home on {}", name(home)), Some(home)),
            Wait::Forked(from) => (format!("refuses the values of {}", name(from)), Some(from)),
            Wait::Forgotten => ("needs a value that its log has lost".into(), None),
            Wait::Pace | Wait::Done => return None,
        };
        let on = next.filter(|next| next.controller != buffer.controller).map(name);
        let (stage, controller) = (survey.label(buffer), name(buffer));
        Some(Self { stage, controller, tick: health.tick, waits, on })
    }
}

impl fmt::Display for Why<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{}", self.summary)?;
        let step = |Step { stage, controller, tick, waits, .. }: &Step| {
            format!("{stage} on {controller}, at tick {tick}, {waits}")
        };
        write_ends(out, self.chain.iter().map(step).collect())?;
        if let Some(Described { text, detail, .. }) = &self.cause {
            let detail = detail.as_ref().map(|detail| format!(": {detail}"));
            writeln!(out, "  {text}{}", detail.unwrap_or_default())?;
        }
        list(out, "late", fold(self.late.iter().map(|it| (it.kind, it.text.clone()))))?;
        if let Some(Lead { text, last_takeover }) = &self.lead {
            writeln!(out, "{text}")?;
            last_takeover.iter().try_for_each(|it| writeln!(out, "last takeover: {it}"))?;
        }
        let paces =
            |cycle: &&Cycle| self.state == StreamState::Moving.word() && cycle.limits_the_rate();
        if let Some(Cycle { hops, delays, bound_hz, planned_hz, steps }) =
            self.critical_cycle.as_ref().filter(paces)
        {
            let delays = trace::counted(*delays as usize, "delay");
            write!(out, "With {hops} hops and {delays}, its bound is {bound_hz:.1} Hz")?;
            if planned_hz > bound_hz {
                write!(out, ", which shadows raise to {planned_hz:.1} Hz")?;
            }
            writeln!(out, ":")?;
            let step = |it: &CycleStep| format!("{} on {}", it.signal, it.controller);
            write_ends(out, steps.iter().map(step).collect())?;
        }
        Ok(())
    }
}

fn write_ends(out: &mut fmt::Formatter, mut lines: Vec<String>) -> fmt::Result {
    if let hidden @ 2.. = lines.len().saturating_sub(2 * SHOWN) {
        let note = format!("... {hidden} more steps, which --json lists ...");
        lines.splice(SHOWN..SHOWN + hidden, [note]);
    }
    lines.iter().try_for_each(|line| writeln!(out, "  {line}"))
}
