//! What a device's map asks of the controllers' plan, and what one plan gives it. A change replaces the
//! plan under a running gateway, so the two are kept apart.

use crate::channel::Channel;
use crate::coding::Coding;
use crate::cycle::{Block, Timing};
use crate::inputs::Inputs;
use crate::layout::Fault;
use crate::map::Mapped;
use crate::requests::{Point, Span, twins};
use field::catalogue::Signal;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap};
use std::mem::discriminant;
use std::time::Duration;
use trace::Kind;

/// Any driver may scan so seldom, and a planned age has been seen to cover that.
const USUAL_SCAN: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub struct Needs {
    pub server: String,
    /// With no writes, since their number depends on the plan.
    timing: Timing,
    pub watchdog_ms: Option<usize>,
    /// For each unit with inputs: the first, and the number of reads.
    pub scans: Vec<(Mention, u32)>,
    has_late_answers: bool,
    /// The greatest [`Fit::slow_scans`] of this host's devices when the map was read.
    #[serde(skip)]
    slow_scans: Duration,
    /// The first inputs of two reads that are [twins].
    pub twins: Option<[Mention; 2]>,
    /// With their units, in the order of their places, as are the outputs.
    inputs: Vec<(Mention, u8)>,
    outputs: Vec<Output>,
}

/// A signal on a line of the map.
#[derive(Serialize, Deserialize)]
pub struct Mention {
    pub name: String,
    pub line: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Output {
    pub row: Mention,
    pub unit: u8,
    pub head: usize,
    request: usize,
    pub holds: bool,
    coding: Coding,
    /// Its type when the map was read.
    kind: Kind,
}

impl Output {
    /// Whether the map can write the safe value of the signal as a plan has it.
    pub fn can_fall(&self, Signal { column, safe }: &Signal) -> bool {
        let words = |bits| match (&column.kind, &self.kind) {
            (new @ Kind::Enum(_), own @ Kind::Enum(_)) => {
                self.coding.encode(new.convert(bits, own)?, own)
            }
            (new, _) => self.coding.encode(bits, new),
        };
        // One with another kind of type counts as dropped.
        let is_followed = discriminant(&column.kind) == discriminant(&self.kind);
        self.holds || !is_followed || safe.is_none_or(|bits| words(bits).is_some())
    }
}

/// What a plan makes of one stream.
pub struct Placed {
    pub controller: String,
    /// Whether no other gateway takes turns at it.
    pub is_sole: bool,
    pub age: Duration,
    pub signal: Signal,
}

/// What a plan makes of one input.
pub struct Latched {
    pub controller: String,
    /// Whether no other gateway reads it.
    pub is_sole: bool,
    pub has_safe_value: bool,
}

/// Where a plan has a mapped stream.
pub enum Whereabouts {
    Here(Placed),
    /// Or else dropped, since a host knows only its own share of the plan.
    Elsewhere,
    Dropped,
}

impl Whereabouts {
    pub fn new(placed: Option<Placed>, may_be_elsewhere: impl FnOnce() -> bool) -> Self {
        match placed {
            Some(placed) => Self::Here(placed),
            None if may_be_elsewhere() => Self::Elsewhere,
            None => Self::Dropped,
        }
    }
}

/// A device under one plan.
pub struct Fit<'a> {
    pub needs: &'a Needs,
    pub max_age: Duration,
    /// How much older this host's readings get than a usual driver's. Any lamp may show any of them.
    pub slow_scans: Duration,
    pub timing: Timing,
    pub blocks: Vec<Block>,
    /// Without those that a change has dropped.
    pub outputs: Vec<(&'a Output, Placed)>,
    pub inputs: Vec<(&'a (Mention, u8), Latched)>,
    /// Whether a late answer to the other host's gateway could come to this one.
    pub may_get_strays: bool,
    /// The outputs that a change may have given to another host.
    pub elsewhere: Vec<&'a Output>,
    /// The units that both hosts may write at once, since they have outputs of several controllers with standbys.
    pub split_units: BTreeSet<u8>,
}

impl Needs {
    pub fn new(device: &Mapped, channel: &Channel, period: Duration) -> Result<Self, Fault> {
        let heads = channel.outputs.heads.iter().enumerate();
        let outputs = Vec::from_iter(heads.flat_map(|(number, head)| {
            channel.outputs.points(number).iter().map(move |point| Output {
                row: Mention { name: point.name.clone(), line: point.line },
                unit: point.place.unit,
                head: number,
                request: head.request,
                holds: channel.outputs.holds(number),
                coding: point.coding.clone(),
                kind: channel.outputs.driver.stream_signal(point.state.stream).column.kind.clone(),
            })
        }));
        let mention = |point: &Point<_>| Mention { name: point.name.clone(), line: point.line };
        let (mut scans, mut inputs) = (Vec::new(), Vec::new());
        for (&unit, Inputs { requests, .. }) in &channel.units {
            scans.push((mention(&requests[0][0]), requests.len() as u32));
            inputs.extend(requests.iter().flatten().map(|it| (mention(it), unit)));
        }
        let reads = Vec::from_iter(channel.units.values().flat_map(|it| &it.requests));
        let twins = twins(reads.iter().map(|it| Span::of(it)));
        let twins = twins.map(|both| both.map(|at| mention(&reads[at][0])));
        let Mapped { server, limits, rows, .. } = device;
        let [answer, timeout] = declared_times(device, outputs.iter().any(|it| !it.holds))?;
        let timing = Timing {
            answer: ms(answer),
            timeout: ms(timeout),
            connect_wait: ms(limits.connect_wait_ms.unwrap_or(0)),
            max_requests: limits.requests.map(|it| it as u32),
            period,
            units: BTreeSet::from_iter(rows.iter().map(|row| row.place.unit)).len() as u32,
            scans: channel.units.len() as u32,
            slots: 0,
            writes: 0,
            reads: reads.len() as u32,
        };
        let (server, watchdog_ms) = (server.clone(), limits.watchdog_ms);
        let has_late_answers = limits.has_late_answers != Some(false);
        Ok(Self {
            server,
            timing,
            watchdog_ms,
            scans,
            has_late_answers,
            slow_scans: Duration::ZERO,
            twins,
            inputs,
            outputs,
        })
    }

    pub fn beside(self, slow_scans: Duration) -> Self {
        Self { slow_scans, ..self }
    }

    /// `place` is asked about each row's stream, and `latch` about each input, in the order of their places.
    pub fn fit(
        &self,
        max_age: Duration,
        mut place: impl FnMut(&str) -> Whereabouts,
        mut latch: impl FnMut(&str) -> Option<Latched>,
    ) -> Fit<'_> {
        let mut elsewhere = Vec::new();
        let outputs = Vec::from_iter(self.outputs.iter().map(|it| match place(&it.row.name) {
            Whereabouts::Here(placed) => (it, Some(placed)),
            Whereabouts::Elsewhere => {
                elsewhere.push(it);
                (it, None)
            }
            Whereabouts::Dropped => (it, None),
        }));
        let blocks = Vec::from_iter(outputs.chunk_by(|a, b| a.0.request == b.0.request).map(block));
        let slots = blocks.iter().map(|block| block.slots);
        let inputs =
            Vec::from_iter(self.inputs.iter().filter_map(|it| Some((it, latch(&it.0.name)?))));
        let may_get_strays = self.has_late_answers && inputs.iter().any(|it| !it.1.is_sole);
        let timing =
            Timing { slots: slots.clone().max().unwrap_or(0), writes: slots.sum(), ..self.timing };
        let outputs = Vec::from_iter(outputs.into_iter().filter_map(|it| Some((it.0, it.1?))));
        let (mut first, mut split_units) = (HashMap::new(), BTreeSet::new());
        for (output, Placed { controller, .. }) in outputs.iter().filter(|it| !it.1.is_sole) {
            if *first.entry(output.unit).or_insert(controller) != controller {
                split_units.insert(output.unit);
            }
        }
        let readings = self.scans.iter().map(|it| timing.usual_reading_age(it.1));
        let slow_scans =
            readings.map(|it| it.saturating_sub(USUAL_SCAN)).fold(self.slow_scans, Ord::max);
        Fit {
            needs: self,
            max_age,
            slow_scans,
            timing,
            blocks,
            outputs,
            inputs,
            may_get_strays,
            elsewhere,
            split_units,
        }
    }
}

impl Fit<'_> {
    pub fn lamps(&self) -> impl Iterator<Item = (&Output, &Placed)> {
        self.outputs.iter().filter(|it| !it.0.holds).map(|(output, placed)| (*output, placed))
    }

    /// The [life](crate::cycle::Sharing::life) of each head that has one. It is the same for all lamps of
    /// a controller, so that one write puts them out.
    pub fn lives(&self) -> HashMap<usize, Duration> {
        let neighbours = self.outputs.windows(2).map(|it| (it[0].0, it[1].0));
        let neighbours = neighbours.filter(|(a, b)| a.unit == b.unit && a.head != b.head);
        let crowded = BTreeSet::from_iter(neighbours.map(|it| it.0.unit));
        let exposed = || self.lamps().filter(|it| !it.1.is_sole && crowded.contains(&it.0.unit));
        let mut oldest = HashMap::<_, Duration>::new();
        for (_, Placed { controller, age, .. }) in exposed() {
            oldest.entry(controller).and_modify(|it| *it = *age.max(it)).or_insert(*age);
        }
        let life = |placed: &Placed| {
            self.max_age.saturating_sub(oldest[&placed.controller] + self.slow_scans)
        };
        exposed().map(|(output, placed)| (output.head, life(placed))).collect()
    }
}

/// A write leaves out the heads of a controller that the other host leads, outputs that hold and have
/// no live value, and those that a change has dropped. At worst that is every other stretch of a request.
fn block(request: &[(&Output, Option<Placed>)]) -> Block {
    fn fate<'a>((output, placed): &'a (&Output, Option<Placed>)) -> Option<(&'a str, bool)> {
        let placed = placed.as_ref()?;
        let is_always_written = placed.is_sole && !output.holds;
        Some((if is_always_written { "" } else { &placed.controller }, output.holds))
    }
    Block {
        heads: request[0].0.head..request[request.len() - 1].0.head + 1,
        slots: request.chunk_by(|a, b| fate(a) == fate(b)).count().div_ceil(2) as u32,
    }
}

pub fn ms(count: usize) -> Duration {
    Duration::from_millis(count as u64)
}

/// `answer_ms` and `timeout_ms`.
fn declared_times(
    Mapped { server, line, limits, .. }: &Mapped,
    has_lamps: bool,
) -> Result<[usize; 2], Fault> {
    let missing = [
        (limits.answer_ms.is_none(), "`answer_ms`, the longest that it takes to answer"),
        (limits.timeout_ms.is_none(), "`timeout_ms`, after which it has given a request up"),
        (
            limits.watchdog_ms.is_none() && has_lamps,
            "`watchdog_ms`, after which it puts its lamps out by itself if nothing writes them",
        ),
    ];
    let missing = Vec::from_iter(missing.into_iter().filter(|it| it.0).map(|it| it.1));
    let (Some(answer), Some(timeout), []) = (limits.answer_ms, limits.timeout_ms, &missing[..])
    else {
        let cause = format!(
            "no deadline can be worked out for {server}: on any one of its rows, give {}",
            missing.join("; and ")
        );
        return Err((*line, cause));
    };
    if timeout <= answer {
        let cause = format!(
            "{server} would time out while it is sound: give a `timeout_ms` above its `answer_ms` of {answer}"
        );
        return Err((*line, cause));
    }
    Ok([answer, timeout])
}
