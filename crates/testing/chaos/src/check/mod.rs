//! Checks a record against each promise.
//!
//! Values are streamed through tables on disk. Memory grows only with the number of `set`s.

mod calm;
mod field;
mod heals;
mod outage;
mod pace;
mod restores;
mod sets;
mod table;
mod trains;
mod values;
mod watch;

pub use crate::verdicts::{Promise, Verdict, Verdicts};

use crate::record::{self, About, Answer, Event, Set, Time, Vitals, read_lines};
use crate::report::{Figures, Reaction, Report};
use crate::shape::Shape;
use crate::{Error, Fault, Result};
use deploy::InputMode;
use std::ops::Range;
use std::path::Path;
use values::Oracle;
use watch::{Phase, Questions, Recovery, Sent};

/// What is done about the promises that a busy machine can break.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Speed {
    Reported,
    Judged,
}

struct Checker<'a> {
    dir: &'a Path,
    about: &'a About,
    speed: Speed,
    graph: flatten::Graph,
    oracle: Oracle,
    verdicts: Verdicts,
    figures: Figures,
    questions: Questions,
    vitals: Vec<Vitals>,
    /// When each fault began that did not hit a driver.
    faults: Vec<Time>,
    /// By input.
    sets: Vec<Vec<Set>>,
    /// For each stream, the most ticks that a `status` or an `export` has shown so far.
    floors: Vec<u64>,
}

pub fn check(dir: &Path, speed: Speed) -> Result<Report> {
    let about = read_about(dir)?;
    let model = about.model.load()?;
    let mut verdicts = Verdicts::new();
    let oracle = Oracle::new(dir, &about, &model, &mut verdicts)?;
    let mut checker = Checker {
        dir,
        about: &about,
        speed,
        graph: flatten::flatten_for(&model, &[], &about.placement_rows)?,
        vitals: Vec::new(),
        faults: Vec::new(),
        sets: oracle.inputs.iter().map(|_| Vec::new()).collect(),
        floors: vec![0; oracle.streams.len()],
        oracle,
        verdicts,
        figures: Figures::default(),
        questions: Questions::default(),
    };
    read_lines(&dir.join(record::EVENTS), |line| Ok(checker.take(serde_json::from_str(line)?)?))?;
    checker.finish()
}

fn read_about(dir: &Path) -> Result<About> {
    let (path, mut about) = (dir.join(record::ABOUT), None);
    read_lines(&path, |line| {
        about = Some(serde_json::from_str::<About>(line)?);
        Ok(())
    })?;
    let cause = format!("it is not a record of format {}", record::FORMAT);
    about.filter(|about| about.format == record::FORMAT).ok_or(Error::Unreadable { path, cause })
}

impl Checker<'_> {
    fn take(&mut self, event: Event) -> Result<()> {
        let Self { about, oracle, verdicts, figures, questions, .. } = self;
        let placement = about.placement.as_deref().unwrap_or_default();
        let shape = Shape { graph: &self.graph, placement };
        match event {
            Event::Set(set) => {
                match set.answer {
                    Answer::Tick(_) => figures.sets.accepted += 1,
                    Answer::NotSet(_) => figures.sets.refused += 1,
                    Answer::Unconfirmed(_) => figures.sets.unconfirmed += 1,
                }
                self.sets[set.input].push(set);
            }
            Event::Status { asked, answered, saved } => {
                figures.statuses += 1;
                figures.slowest_status_ms =
                    figures.slowest_status_ms.max((answered - asked) / 1000);
                for (stream, count) in saved.into_iter().enumerate() {
                    count.inspect(|&count| {
                        self.judge_count("status", asked, stream, count, u64::MAX)
                    });
                }
            }
            Event::Export { asked, inputs, from, to, file } => {
                figures.exports += 1;
                let ends = oracle.judge_export(self.dir, &file, inputs, from, verdicts)?;
                for (stream, end) in ends.into_iter().enumerate().filter(|_| !inputs) {
                    // An empty column says only that the stream ends at `from` or before.
                    if end > from || self.floors[stream] > from {
                        self.judge_count(&file, asked, stream, end, to);
                    }
                }
            }
            Event::Unanswered { .. } => figures.unanswered += 1,
            // Others may stop their own cluster, and a `watch` ends with it.
            Event::WatchEnded { .. } if about.placement.is_none() => figures.unanswered += 1,
            Event::WatchEnded { at, message } => verdicts.judge(Promise::InOrder, false, || {
                format!("watch ended at {:.1} s while its run went on: {message}", seconds(at))
            }),
            Event::Fault { at, fault, nodes } => {
                self.faults.extend(
                    (!matches!(fault, Fault::KillDriver | Fault::PauseDriver)).then_some(at),
                );
                let row = figures.faults.entry(fault).or_default();
                (row.count, row.nodes) = (row.count + 1, row.nodes + nodes.len());
                verdicts.judge(Promise::NoCrash, true, String::new);
            }
            Event::Phase { from, to, fault } => {
                if fault.is_none() {
                    questions.calms[0] = from..to;
                }
                questions.phases.push(Phase { from, to, fault })
            }
            Event::Aftermath { from, to } => questions.calms[1] = from..to,
            Event::Recovery { from, to, ticks, without } => {
                questions.recoveries.push(Recovery { from, to, ticks, without })
            }
            Event::Vitals(vitals) => self.vitals.push(vitals),
            Event::Outage(held) => {
                let is_over = |stream, saved| oracle.saved.len(stream) == saved;
                figures.outage =
                    Some(outage::judge(&held, &shape, (about.ride, self.speed), is_over, verdicts));
                questions.standstills.extend(outage::standstill(&held, &shape));
            }
            Event::Starvation(held) => {
                let ticks = outage::judge_starvation(&held, &shape, self.speed, verdicts);
                figures.starved_ticks = Some(ticks);
                questions.standstills.push(outage::starved_standstill(&held, &shape));
            }
            Event::Orphaning(held) => {
                figures.tether = Some(outage::judge_orphaning(&held, &shape, verdicts))
            }
            Event::Rollback { refused } => figures.count_rollback(refused),
            Event::LostWrites { sectors } => figures.sectors_lost += sectors,
            Event::Restore(restore) => {
                restores::judge(&restore, verdicts);
                figures.count_rollback(!restore.named.is_empty());
            }
            Event::Rewind(rewind) => {
                restores::judge_rewind(&rewind, verdicts);
                figures.rewinds_refused += u64::from(rewind.is_refused);
                figures.rewinds_lossy += u64::from(rewind.is_gone);
            }
            Event::Change { is_disturbed, is_made, refusal } => {
                figures.changes_made += u64::from(is_made);
                let is_right = if refusal.is_some() { is_disturbed } else { is_made };
                verdicts.judge(Promise::Changes, is_right, || {
                    refusal.unwrap_or("it succeeded, and the old plan runs".into())
                })
            }
            Event::Crash { at, message } => verdicts
                .judge(Promise::NoCrash, false, || format!("at {:.1} s: {message}", seconds(at))),
            Event::Verify { passed, message } => {
                verdicts.judge(Promise::Verify, passed, || message)
            }
        }
        Ok(())
    }

    /// `source` showed `count` ticks of a stream, when asked for no more than `most`.
    fn judge_count(&mut self, source: &str, at: Time, stream: usize, count: u64, most: u64) {
        let (name, floor) = (&self.oracle.streams[stream].name, &mut self.floors[stream]);
        let (kept, at) = (self.oracle.saved.len(stream), seconds(at));
        self.verdicts.judge(Promise::Durable, count <= kept, || {
            format!("{source} showed {count} ticks of {name} at {at:.1} s, and the last export has {kept}")
        });
        self.verdicts.judge(Promise::Counts, count >= most.min(*floor), || {
            format!(
                "{source} showed {count} ticks of {name} at {at:.1} s, after {floor} had been shown"
            )
        });
        *floor = count.max(*floor);
    }

    fn ask_about_sets(&mut self) {
        for sets in &mut self.sets {
            sets.sort_by_key(|set| set.sent);
            let mut busy_until = 0;
            for set in sets {
                if let Answer::Tick(tick) = set.answer {
                    let sent = Sent { at: set.sent, is_queued: set.sent < busy_until };
                    self.questions.sets.insert((set.input, tick), sent);
                }
                busy_until = set.answered.max(busy_until);
            }
        }
    }

    fn finish(mut self) -> Result<Report> {
        self.ask_about_sets();
        let Self { dir, about, mut oracle, mut verdicts, mut figures, questions, .. } = self;
        if about.inputs == InputMode::Manual {
            for (input, sets) in
                self.sets.iter().enumerate().filter(|it| !about.driven.inputs.contains(&it.0))
            {
                sets::judge(input, sets, about, &mut oracle, &mut verdicts)?;
            }
        }
        if about.driven.has_trains {
            let circumstances =
                trains::Circumstances { about, speed: self.speed, faults: &self.faults };
            let (trains, blinks) = trains::judge(dir, &circumstances, &mut oracle, &mut verdicts)?;
            figures.trains = Some(trains);
            for phase in &questions.phases {
                trains::judge_blinks(phase, &blinks, self.speed, &mut figures, &mut verdicts);
            }
        } else if !about.driven.is_empty() {
            let shape = Shape { graph: &self.graph, placement: &[] };
            let falls = field::judge(dir, about, &shape, self.speed, &mut oracle, &mut verdicts)?;
            figures.lamp_falls = Some(falls);
        }
        let answers = watch::judge(dir, about, self.speed, &mut oracle, &questions, &mut verdicts)?;
        figures.heals = answers.heals;
        for ((end, floor), column) in answers.ends.iter().zip(&self.floors).zip(&oracle.streams) {
            verdicts.judge(Promise::InOrder, end >= floor, || {
                format!("watch ended at tick {end} of {}, though {floor} were saved", column.name)
            });
        }
        for (phase, (gap, stream)) in answers.gaps {
            let Some(fault) = questions.phases[phase].fault else {
                figures.calm_gap_ms = gap / 1000;
                let gap = (gap / 1000, oracle.streams[stream].name.as_str());
                figures.calm = (!self.vitals.is_empty())
                    .then(|| calm::judge(&self.vitals, gap, self.speed, &mut verdicts));
                continue;
            };
            let row = figures.faults.entry(fault).or_default();
            row.gaps_ms.push(gap / 1000);
            if row.gaps_ms.iter().max() == row.gaps_ms.last() {
                row.worst_stream = Some(oracle.streams[stream].name.clone());
            }
        }
        let [before, after] = [0, 1].map(|calm| {
            let Range { start, end } = questions.calms[calm];
            let (ticks, stream) = answers.slowest[calm].filter(|_| start < end)?;
            let hertz = ticks as f64 / seconds(end - start);
            if self.speed == Speed::Judged {
                verdicts.judge(
                    Promise::Rate,
                    hertz >= trace::PROMISED_SHARE * about.bound_hz,
                    || {
                        let (name, from) = (&oracle.streams[stream].name, seconds(start));
                        format!(
                            "{name} ran at {hertz:.1} Hz from {from:.1} s to {:.1} s",
                            seconds(end)
                        )
                    },
                );
            }
            Some(hertz)
        });
        (figures.calm_hz, figures.healed_hz) = (before.unwrap_or(0.0), after);
        let reaction = |is_chosen: fn(bool) -> bool| {
            let chosen = answers.reactions.iter().filter(|&&(_, is_queued)| is_chosen(is_queued));
            Reaction::of(chosen.map(|&(time, _)| time).collect())
        };
        figures.reaction = reaction(|_| true);
        figures.reaction_alone = reaction(|is_queued| !is_queued);
        figures.reaction_queued = reaction(|is_queued| is_queued);
        Ok(Report {
            seed: about.seed,
            controllers: about.controllers,
            streams: oracle.streams.len(),
            ticks: answers.ends.into_iter().min().unwrap_or(0),
            bound_hz: about.bound_hz,
            figures,
            promises: verdicts,
        })
    }
}

fn seconds(time: Time) -> f64 {
    time as f64 / 1e6
}
