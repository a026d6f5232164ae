//! A new plan of the same model, for logs that have ended anywhere.
//!
//! Each region begins at the first tick that one of its columns lacks. What its other columns have
//! beyond that is given to their controllers as if it were in their logs: they latch those inputs
//! again, and compare those outputs.

use crate::cutting::cut;
use crate::draft::{Draft, sensors};
use crate::ends::{Ends, LAG, next_checkpoint};
use crate::last_commands::LastCommands;
use crate::sweep::Sweep;
use crate::{Error, Tell, WrongValue};
use client::replay::{Envelope, Replay};
use client::timeline::Timeline;
use deploy::past::{Chapter, Past};
use deploy::{At, Cluster, Form, Handover, InputMode, ModelText, Settings};
use flatten::Begins;
use machine::program::Program;
use provision::Planned;
use reference::Checkpoint;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use volumes::{Marks, Run, Shelf, Volume};

/// How long the recorders of a running cluster get to learn of the inputs behind a saved value.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(50);
/// Answers that come within this time are of one moment. The streams make [`LAG`] ticks in it at the default rate.
const MOMENT: Duration = Duration::from_millis(500);

/// All that a cluster had saved when this was made, and the inputs that it needs. Every value since the
/// last checkpoint has been compared with the reference's.
pub struct Resumption {
    /// Its past has all of that.
    pub cluster: Cluster,
    pub(crate) ends: Ends,
}

enum Purpose {
    /// With any model that takes the place of the stored one.
    GoingOn(Option<ModelText>),
    Backup,
}

impl Resumption {
    /// A `restated` model takes the place of the stored one, and so must give what that has saved.
    pub fn new(cluster: &Cluster, restated: Option<ModelText>, tell: Tell) -> Result<Self, Error> {
        Self::with(cluster, Purpose::GoingOn(restated), tell)
    }

    /// It has only what is certain to have been saved, and that may be wrong.
    pub(crate) fn for_backup(cluster: &Cluster, tell: Tell) -> Result<Self, Error> {
        Self::with(cluster, Purpose::Backup, tell)
    }

    fn with(cluster: &Cluster, purpose: Purpose, tell: Tell) -> Result<Self, Error> {
        let scratch = Arc::new(tempfile::tempdir().at(&std::env::temp_dir())?);
        let mut timeline = Timeline::new(cluster);
        let mut saved = Ends::ask(&mut timeline)?;
        let (restated, is_backup) = match purpose {
            Purpose::GoingOn(restated) => (restated, false),
            Purpose::Backup => (None, true),
        };
        if is_backup {
            confirm_at_one_moment(&mut timeline, &mut saved)?;
        }
        // A stopped zone's later inputs were not saved, or else are needed only to go on.
        let takes_later_inputs = !(is_backup && cluster.is_stopped());
        // Logs or an earlier release's files may differ because this version reads the model in another way.
        let may_differ = is_backup || (cluster.form == Form::Backup && restated.is_none());
        // A restore latches the later inputs again, and reads no sensor meanwhile. So a backup has few, unless its streams need more.
        let (mut lead, began) = (LAG, Instant::now());
        loop {
            let mut past = timeline.pruned_past()?;
            past.editions
                .last_mut()
                .zip(restated.clone())
                .into_iter()
                .for_each(|(it, new)| it.model = new);
            if cluster.has_logs() {
                let shelf = Shelf::within(scratch.path());
                close(&mut timeline, (&saved, takes_later_inputs), &shelf, &mut past)?;
            }
            let ended = cluster.ended(past, scratch.clone());
            let outcome = match is_backup {
                true => {
                    let inputs = saved.inputs.iter().map(|it| Some(it.end() + lead));
                    let ends = inputs.chain(saved.streams.iter().map(|_| None));
                    Self::check(cut(&ended, ends.collect())?, may_differ, tell)
                }
                false => Self::check_twice(ended, may_differ, tell),
            };
            match outcome {
                // An input is committed before any recorder knows it.
                Err(Error::Unfounded { stream, tick })
                    if !cluster.is_stopped() && began.elapsed() < PATIENCE =>
                {
                    let stream = saved.streams.iter().find(|it| it.column.name == stream);
                    lead += stream.map_or(LAG, |it| it.end().saturating_sub(tick));
                    std::thread::sleep(RETRY)
                }
                outcome => return outcome,
            }
        }
    }

    /// A stopped cluster whose past has all that it is certain to have saved. No value has been compared yet.
    pub(crate) fn ended(cluster: &Cluster) -> Result<Cluster, Error> {
        let scratch = Arc::new(tempfile::tempdir().at(&std::env::temp_dir())?);
        let mut timeline = Timeline::new(cluster);
        let (saved, mut past) = (Ends::ask(&mut timeline)?, timeline.pruned_past()?);
        if cluster.has_logs() {
            close(&mut timeline, (&saved, false), &Shelf::within(scratch.path()), &mut past)?;
        }
        Ok(cluster.ended(past, scratch))
    }

    /// No plan goes on from a state that has been worked out only once. A backup's own counts as the first time.
    fn check_twice(ended: Cluster, may_differ: bool, tell: Tell) -> Result<Self, Error> {
        let model = ended.past.editions.last().expect("it has ended").model.load();
        let model = model.map_err(client::Error::from)?;
        let last = |it: &Cluster| it.past.chapters.last().cloned().expect("it has ended");
        let state = |it: &Chapter| {
            let (tick, bytes) = it.closing.as_ref()?;
            Some((*tick, Checkpoint::from_bytes(bytes, &model).ok()?))
        };
        let differ = |one: &Chapter, other: &Chapter| {
            let (one, other) = state(one).zip(state(other)).filter(|(a, b)| a.0 == b.0)?;
            Some(!one.1.has_values_of(&other.1))
        };
        let agree = |a: &Chapter, b: &Chapter| a.heads == b.heads && differ(a, b) == Some(false);
        let replay = || Self::replay(ended.clone(), (may_differ, true), tell);
        let first = replay()?;
        let (stored, own, tick) = (last(&ended), last(&first.cluster), first.least());
        if agree(&stored, &own) {
            return Ok(first);
        } else if !agree(&last(&replay()?.cluster), &own) {
            return Err(Error::Unsteady(tick));
        } else if differ(&stored, &own) == Some(true) {
            // The controllers' saved values do not bear this machine out.
            first.wrong_value().map_or(Ok(()), |it| Err(Error::Differs(it.clone())))?;
            let cause =
                "so the machine that made it may be faulty. The new plan gets the state that does";
            tell(
                &format!(
                    "the backup's state at tick {tick} does not follow from its inputs, {cause}"
                ),
                0,
                0,
            );
        }
        Ok(first)
    }

    /// Replays to the end, for a backup.
    pub(crate) fn check(cluster: Cluster, may_differ: bool, tell: Tell) -> Result<Self, Error> {
        Self::replay(cluster, (may_differ, false), tell)
    }

    /// Gives the last chapter its closing state, whatever it has had. If it `adds_checkpoints`, also those that it lacks.
    fn replay(
        mut cluster: Cluster,
        (may_differ, adds_checkpoints): (bool, bool),
        tell: Tell,
    ) -> Result<Self, Error> {
        let shelf = Shelf::within(cluster.scratch.last().expect("it has ended").path());
        Arc::make_mut(&mut cluster.past).chapters.last_mut().expect("it has ended").closing = None;
        let (mut timeline, mut past) = (Timeline::new(&cluster), Past::clone(&cluster.past));
        let ends = Ends::ask(&mut timeline)?.passing_wrong_values(may_differ);
        let (least, chapter) = (ends.least(), past.chapters.last_mut().expect("it has ended"));
        let mut replay = Replay::at(&mut timeline, &past.editions, chapter.edition, least)?;
        let mut head = timeline.libraries.of(0).head(chapter.heads[0])?;
        let mut has_property_state = None;
        loop {
            let tick = least.min(next_checkpoint(replay.tick()));
            ends.follow(&mut timeline, &mut replay, tick)?;
            let state = replay.checkpoint(&mut timeline)?.to_bytes(&replay.model);
            if tick == least {
                (chapter.heads[0], chapter.closing) = (head.name, Some((tick, state)));
                break;
            }
            tell("replaying", tick, least);
            // Whoever looks for the chapter's wrong values replays it from its last checkpoint.
            if !adds_checkpoints || ends.wrong_value().is_some() {
                continue;
            }
            // So does whoever needs the properties' own memories, which this replay lacks.
            if *has_property_state.get_or_insert_with(|| {
                reference::Interpreter::new(&replay.model.with_properties())
                    .is_ok_and(|it| it.has_property_state())
            }) {
                continue;
            }
            let findings = [&replay.earlier_findings[..], &replay.findings].concat();
            let (envelope, cuts) =
                (Envelope { state, findings, ..Envelope::default() }, head.contents.cuts.clone());
            let columns = head.extents().map(|extent| (extent, Run::default()));
            let volume = Volume::after(
                Some(&head),
                columns,
                cuts,
                Marks { checkpoint: Some((tick, &envelope.bytes())), base: None },
            );
            shelf.put(&volume)?;
            head = volume.head().expect("it is of ticks");
        }
        ends.follow(&mut timeline, &mut replay, ends.most())?;
        drop(timeline);
        cluster.past = past.into();
        Ok(Self { cluster, ends })
    }

    /// The ticks below this are saved in every column that has not stopped.
    pub fn least(&self) -> u64 {
        self.ends.least()
    }

    /// The first that it has met, since the last checkpoint.
    pub fn wrong_value(&self) -> Option<&WrongValue> {
        self.ends.wrong_value()
    }

    /// How each memory begins, for the new plan's graph.
    pub fn begins(&self, model: &lustre::Model) -> Vec<Begins> {
        self.ends.begins(&self.cluster, model)
    }

    /// Works out where `planned` begins.
    pub fn hand_over(&self, planned: &Planned) -> Result<Handover, Error> {
        self.hand_over_with(planned, None)
    }

    /// `ahead` has been run earlier, and spares it the ticks at which no region begins or ends.
    pub(crate) fn hand_over_with(
        &self,
        planned: &Planned,
        ahead: Option<Sweep>,
    ) -> Result<Handover, Error> {
        let (ends, mut past) = (&self.ends, Past::clone(&self.cluster.past));
        let mut draft = Draft::new(planned, self.firsts(&planned.plan.programs));
        let mut timeline = Timeline::new(&self.cluster);
        let (mut sweep, most) =
            (Sweep::at(&mut timeline, draft.first())?, ends.most().max(draft.last()));
        let pause = ahead
            .filter(|it| it.agrees_with(ends))
            .map(|it| (draft.end_before(it.replay.tick(), ends), it));
        let mut fill = |sweep: &mut Sweep, to| {
            draft.take_state(&sweep.replay, &mut past)?;
            sweep.run((&mut timeline, ends), to, |tick, latched, outputs, replay| {
                draft.take_inputs(tick, latched);
                draft.take_outputs(tick, ends, outputs)?;
                draft.take_state(replay, &mut past)
            })
        };
        if let Some((from, ahead)) = pause.filter(|(from, ahead)| *from < ahead.replay.tick()) {
            fill(&mut sweep, from)?;
            sweep = ahead;
        }
        fill(&mut sweep, most)?;
        draft.hold(sweep.held.into_iter());
        draft.take_commands(
            planned,
            LastCommands::new(&self.cluster, &timeline.libraries, (None, &[])),
        );

        let closed = past.chapters.last().expect("its plan has ended");
        for (output, kept) in closed.streams.iter().enumerate() {
            kept.stop.inspect(|&ended| draft.stop(output, kept.ticks.end, ended));
        }
        Ok(draft.finish(past))
    }

    /// The sensor with the most readings that `planned` would latch again before it reads any, and their number. None if
    /// that is no more than any backup of a running railway may have.
    pub fn backlog(&self, planned: &Planned) -> Option<(&str, u64)> {
        let (_, input, ticks) = self.backlogs(&planned.plan.programs).max_by_key(|it| it.2)?;
        Some((&self.ends.inputs[input].column.name, ticks))
    }

    /// Ends all columns of each region with such a [backlog](Self::backlog) where its shortest ends.
    pub fn without_backlog(&self, planned: &Planned, tell: Tell) -> Result<Self, Error> {
        let (programs, inputs) = (&planned.plan.programs, self.ends.inputs.len());
        let (regions, firsts) = (planner::regions::of(programs), self.firsts(programs));
        let behind =
            HashSet::<_>::from_iter(self.backlogs(programs).map(|it| regions[it.0.0][it.0.1]));
        let mut ends = vec![None; inputs + self.ends.streams.len()];
        for (at, program) in programs.iter().enumerate() {
            let streams =
                program.streams.iter().map(|it| (it.buffer as usize, inputs + it.output as usize));
            for (buffer, column) in sensors(program).chain(streams) {
                ends[column] = behind.contains(&regions[at][buffer]).then_some(firsts[at][buffer]);
            }
        }
        Self::check_twice(cut(&self.cluster, ends)?, true, tell)
    }

    /// Each with its controller and buffer, its input, and its length. A file gives the same values in any case, and an
    /// input that is `set` holds its value.
    fn backlogs(&self, programs: &[Program]) -> impl Iterator<Item = ((usize, usize), usize, u64)> {
        let (firsts, Settings { inputs, field, .. }) =
            (self.firsts(programs), &self.cluster.settings);
        let all = programs.iter().enumerate();
        let all =
            all.flat_map(|(at, it)| sensors(it).map(move |(buffer, input)| (at, buffer, input)));
        all.filter_map(move |(at, buffer, input)| {
            let track = &self.ends.inputs[input];
            let is_read = matches!(inputs, InputMode::Random) || field.is_field(&track.column.name);
            let ticks = track.end().saturating_sub(firsts[at][buffer]);
            (is_read && ticks > 2 * LAG).then_some(((at, buffer), input, ticks))
        })
    }

    /// The first row of each buffer of each controller.
    fn firsts(&self, programs: &[Program]) -> Vec<Vec<u64>> {
        let (regions, mut firsts) = (planner::regions::of(programs), HashMap::new());
        for (program, regions) in programs.iter().zip(&regions) {
            let inputs = sensors(program).map(|(buffer, input)| (buffer, &self.ends.inputs[input]));
            let streams = (program.streams.iter())
                .map(|stream| (stream.buffer as usize, &self.ends.streams[stream.output as usize]));
            for (buffer, track) in inputs.chain(streams) {
                // A stream that has stopped counts only where nothing else does, and may be years behind.
                let end = (track.stop().is_some(), track.end().max(self.ends.least()));
                firsts.entry(regions[buffer]).and_modify(|it| *it = end.min(*it)).or_insert(end);
            }
        }
        let first = |region| firsts.get(region).map_or(self.ends.least(), |it| it.1);
        regions.iter().map(|regions| regions.iter().map(first).collect()).collect()
    }
}

/// Takes every tick that a client has been shown. If it is held up, one zone's ends may be far newer than another's, and
/// so it asks again. It allows more time at each try, since the hosts may be far away.
fn confirm_at_one_moment(timeline: &mut Timeline, saved: &mut Ends) -> Result<(), Error> {
    let mut allowed = MOMENT;
    loop {
        let began = Instant::now();
        timeline.confirm(saved.inputs.iter_mut().chain(&mut saved.streams), u64::MAX)?;
        if began.elapsed() <= allowed || timeline.cluster.is_stopped() {
            return Ok(());
        }
        allowed *= 2;
    }
}

/// Adds the chapter of a plan that may still run: the streams as far as they were `saved`, and so the
/// inputs, unless it takes all that the recorders have now. Each chain's last volume is put on `shelf`.
fn close(
    timeline: &mut Timeline,
    (saved, takes_later_inputs): (&Ends, bool),
    shelf: &Shelf,
    past: &mut Past,
) -> Result<(), Error> {
    let rests = timeline.archive.rests(|head| saved.are_in(head))?;
    rests.iter().try_for_each(|rest| shelf.put(rest))?;
    past.take_floor(&rests);
    let heads = Vec::from_iter(rests.iter().filter_map(Volume::head));
    let ends: HashMap<_, _> =
        heads.iter().flat_map(|it| it.extents()).map(|it| (it.column, it.next)).collect();
    past.close(
        (&timeline.cluster.manifest, &timeline.cluster.settings),
        heads.iter().map(|head| head.name).collect(),
        |column| {
            let (track, mut ticks) = (saved.of(column), saved.of(column).logged());
            if column.is_input() && takes_later_inputs {
                ticks.end = ends[&column];
            }
            (ticks, track.stop())
        },
    );
    Ok(())
}
