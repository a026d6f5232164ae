//! What a check found, as JSON and as text.

use crate::kinds::{ALONE, Fault};
use crate::record::Time;
use crate::verdicts::{Verdict, Verdicts};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

/// So many values cannot all have been saved before the fault, and merely be seen late.
pub const UNDER_WAY: u8 = 10;

#[derive(Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub controllers: usize,
    pub streams: usize,
    /// Of the slowest stream.
    pub ticks: u64,
    pub bound_hz: f64,
    #[serde(flatten)]
    pub figures: Figures,
    pub promises: Verdicts,
}

/// Counts and times. None of them is a verdict.
#[derive(Debug, Default, Serialize)]
pub struct Figures {
    pub faults: BTreeMap<Fault, FaultFigures>,
    pub sets: SetCounts,
    pub statuses: u64,
    pub exports: u64,
    pub unanswered: u64,
    pub slowest_status_ms: u64,
    /// The slowest stream's rate, the longest gap and the reaction time, with no injected fault.
    pub calm_hz: f64,
    pub calm_gap_ms: u64,
    /// Only in a calm trial.
    pub calm: Option<CalmFigures>,
    pub reaction: Option<Reaction>,
    /// The same `set`s, by whether an earlier one of their input was still unanswered.
    pub reaction_alone: Option<Reaction>,
    pub reaction_queued: Option<Reaction>,
    /// The slowest stream's rate after the last fault.
    pub healed_hz: Option<f64>,
    pub outage: Option<OutageFigures>,
    /// The most ticks that an input gained after its feeder's death.
    pub starved_ticks: Option<u64>,
    pub tether: Option<TetherFigures>,
    pub rollbacks_refused: u64,
    pub rollbacks_repaired: u64,
    /// Of the copies that were put back with their notes: those refused, and those that lost ticks.
    pub rewinds_refused: u64,
    pub rewinds_lossy: u64,
    pub changes_made: u64,
    /// Written and not yet synced, when a power cut or a failed fsync undid them.
    pub sectors_lost: u64,
    /// How often a driver's lamp fell to a value that is not live.
    pub lamp_falls: Option<u64>,
    pub trains: Option<TrainFigures>,
    pub heals: Vec<HealFigures>,
}

impl Figures {
    pub(crate) fn count_rollback(&mut self, refused: bool) {
        self.rollbacks_refused += u64::from(refused);
        self.rollbacks_repaired += u64::from(!refused);
    }
}

#[derive(Debug, Default, Serialize)]
pub struct TrainFigures {
    pub trains: usize,
    /// Those that no tick shows. Unless a promise is broken, a gateway had lapsed.
    pub unseen: usize,
    pub lapses: usize,
    /// How often the lamp of a track that had long been clear went dark.
    pub blinks: usize,
}

#[derive(Debug, Default, Serialize)]
pub struct CalmFigures {
    pub restarts: u64,
    pub substitutes: u64,
    pub lamp_falls: u64,
    /// The most controllers that their standbys led at one time.
    pub most_away: usize,
    /// By role: in the first half of the time, and in the second.
    pub peak_memory_bytes: BTreeMap<String, [u64; 2]>,
}

/// From the end of a fault until every stream had one new value, and ten; none if one never had.
#[derive(Debug, Serialize)]
pub struct HealFigures {
    pub name: String,
    pub moved_s: Option<f64>,
    pub under_way_s: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct TetherFigures {
    pub tether: u64,
    /// The most ticks that a dependant got past what its dead home had made.
    pub used: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct FaultFigures {
    pub count: u64,
    pub nodes: usize,
    /// The longest gap in any stream, each time that it came alone.
    pub gaps_ms: Vec<u64>,
    pub worst_stream: Option<String>,
    /// Of all those times together: see [`TrainFigures::blinks`].
    pub blinks: usize,
}

#[derive(Debug, Default, Serialize)]
pub struct SetCounts {
    pub accepted: u64,
    pub refused: u64,
    pub unconfirmed: u64,
}

#[derive(Debug, Serialize)]
pub struct Reaction {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct OutageFigures {
    pub downstream: usize,
    pub linked: usize,
    pub separate: usize,
    /// The fewest ticks that a linked stream got past the dead controller.
    pub least_lead: Option<u64>,
    /// The slowest separate stream's rate, in the outage's second half.
    pub separate_hz: Option<f64>,
    /// Of all nodes, midway and at the end.
    pub memory_bytes: [u64; 2],
}

impl Reaction {
    pub(crate) fn of(mut times: Vec<Time>) -> Option<Self> {
        times.sort_unstable();
        let count = times.len();
        let at = |percent: usize| {
            Some(times[(count * percent).div_ceil(100).checked_sub(1)?] as f64 / 1e3)
        };
        Some(Self { count, p50_ms: at(50)?, p99_ms: at(99)?, max_ms: at(100)? })
    }
}

impl Report {
    pub fn broken(&self) -> impl Iterator<Item = &Verdict> {
        self.promises.0.iter().filter(|verdict| verdict.broken > 0)
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Self { seed, controllers, streams, ticks, bound_hz, figures, promises } = self;
        let Figures { faults, sets, statuses, exports, unanswered, slowest_status_ms, .. } =
            figures;
        if !faults.is_empty() {
            writeln!(
                out,
                "{:<18}{:>6}{:>8}  gap when alone (pauses and cuts last {ALONE:?})",
                "fault", "count", "nodes"
            )?;
            for (&fault, row) in faults {
                writeln!(out, "{fault:<18}{:>6}{:>8}{}", row.count, row.nodes, row.gaps(fault))?;
            }
            let (count, nodes) =
                faults.values().fold((0, 0), |sum, row| (sum.0 + row.count, sum.1 + row.nodes));
            writeln!(out, "{:<18}{count:>6}{nodes:>8}\n", "all")?;
        }
        for Verdict { claim, checked, broken, examples, .. } in &promises.0 {
            match (checked, broken) {
                (0, _) => writeln!(out, "{:<8}{claim}", "untried")?,
                (_, 0) => writeln!(out, "{:<8}{claim} ({checked} checks)", "kept")?,
                _ => writeln!(out, "{:<8}{claim} ({broken} of {checked} checks)", "BROKEN")?,
            }
            examples.iter().try_for_each(|example| writeln!(out, "          {example}"))?;
        }
        writeln!(
            out,
            "\nran:       {controllers} controllers, {streams} streams, {ticks} ticks or more, seed {seed}"
        )?;
        let SetCounts { accepted, refused, unconfirmed } = sets;
        writeln!(
            out,
            "sets:      {accepted} accepted, {refused} refused, {unconfirmed} unconfirmed"
        )?;
        writeln!(
            out,
            "reads:     {statuses} statuses (slowest {slowest_status_ms} ms), {exports} exports, {unanswered} unanswered"
        )?;
        figures.outage.iter().try_for_each(|outage| outage.fmt(out))?;
        if let Some(ticks) = figures.starved_ticks {
            writeln!(out, "lease:     inputs gained up to {ticks} ticks after their feeder died")?;
        }
        if let Some(TetherFigures { tether, used }) = figures.tether {
            writeln!(out, "tether:    dependants got {used} ticks past a dead home, of {tether}")?;
        }
        let Figures { rollbacks_refused: refused, rollbacks_repaired: repaired, .. } = figures;
        if refused + repaired > 0 {
            writeln!(out, "old zones: {refused} refused, {repaired} repaired")?;
        }
        if faults.contains_key(&Fault::Rewind) {
            let Figures { rewinds_refused: refused, rewinds_lossy: lossy, .. } = figures;
            writeln!(out, "rewinds:   {refused} refused, {lossy} went on without some ticks")?;
        }
        if let Some(FaultFigures { count, .. }) = faults.get(&Fault::Change) {
            writeln!(out, "changes:   {} of {count} were made", figures.changes_made)?;
        }
        if [Fault::PowerCut, Fault::FailedFsync].iter().any(|it| faults.contains_key(it)) {
            writeln!(out, "disks:     lost {} sectors that were not synced", figures.sectors_lost)?;
        }
        if let Some(falls) = figures.lamp_falls {
            writeln!(out, "lamps:     fell {falls} times to a value that is not live")?;
        }
        if let Some(TrainFigures { trains, unseen, lapses, blinks }) = figures.trains {
            writeln!(
                out,
                "trains:    {trains} passed, {unseen} unseen; {lapses} lapses of a gateway, {blinks} blinks"
            )?;
        }
        let Figures { calm_hz, calm_gap_ms, .. } = figures;
        let share = 100.0 * calm_hz / bound_hz;
        writeln!(
            out,
            "left alone: {calm_hz:.1} Hz on the slowest stream ({share:.0}% of the bound), longest gap {calm_gap_ms} ms"
        )?;
        figures.calm.iter().try_for_each(|calm| calm.fmt(out))?;
        if let Some(hertz) = figures.healed_hz {
            let share = 100.0 * hertz / bound_hz;
            writeln!(
                out,
                "healed:    {hertz:.1} Hz after the last fault ({share:.0}% of the bound)"
            )?;
        }
        for HealFigures { name, moved_s, under_way_s } in &figures.heals {
            let [first, last] = [moved_s, under_way_s]
                .map(|time| time.map_or("never".into(), |time| format!("after {time:.2} s")));
            writeln!(
                out,
                "heal:      {name}: all moved {first}, and had {UNDER_WAY} ticks {last}"
            )?;
        }
        for (label, reaction) in [
            ("reaction:", &figures.reaction),
            ("  alone:", &figures.reaction_alone),
            ("  queued:", &figures.reaction_queued),
        ] {
            let Some(Reaction { count, p50_ms, p99_ms, max_ms }) = reaction else { continue };
            writeln!(
                out,
                "{label:<11}p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, worst {max_ms:.1} ms, of {count} sets"
            )?;
        }
        Ok(())
    }
}

impl FaultFigures {
    fn gaps(&self, fault: Fault) -> String {
        let mut gaps = self.gaps_ms.clone();
        gaps.sort_unstable();
        let Some(&worst) = gaps.last() else { return String::new() };
        let target = fault.target_ms().map(|target| {
            format!("; target {target} ms {}", if worst <= target { "met" } else { "MISSED" })
        });
        let (median, count) = (gaps[(gaps.len() - 1) / 2], gaps.len());
        let blinks = (self.blinks > 0).then(|| format!("; {} blinks", self.blinks));
        let more = String::from_iter([target, blinks].into_iter().flatten());
        format!("  median {median} ms, worst {worst} ms of {count}{more}")
    }
}

impl Display for CalmFigures {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Self { restarts, substitutes, lamp_falls, most_away, peak_memory_bytes } = self;
        writeln!(
            out,
            "calm:      {restarts} restarts, {substitutes} substitutes, {lamp_falls} falls of a lamp, up to {most_away} controllers led by standbys"
        )?;
        peak_memory_bytes.iter().try_for_each(|(role, peaks)| {
            let [early, late] = peaks.map(|bytes| bytes as f64 / f64::from(1 << 20));
            writeln!(
                out,
                "memory:    {role}: up to {early:.1} MiB in the first half, {late:.1} in the second"
            )
        })
    }
}

impl Display for OutageFigures {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Self { downstream, linked, separate, least_lead, separate_hz, memory_bytes } = self;
        write!(out, "outage:    {downstream} streams downstream")?;
        least_lead
            .iter()
            .try_for_each(|lead| write!(out, "; {linked} linked, {lead} ticks further or more"))?;
        separate_hz
            .iter()
            .try_for_each(|rate| write!(out, "; {separate} separate, at {rate:.1} Hz or more"))?;
        let [midway, end] = memory_bytes.map(|bytes| bytes >> 20);
        writeln!(
            out,
            "\nmemory:    {midway} MiB in all nodes midway through the outage, {end} MiB at its end"
        )
    }
}
