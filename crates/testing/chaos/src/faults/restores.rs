//! Any disks put back to earlier states of the run, or to states of histories that it never had.
//!
//! An abandoned history is made in a copy of the stopped run, which no client of the record sees.
//! So is a restore that may rightly lose ticks.

use super::Injector;
use crate::clients::draw;
use crate::kinds::Blow;
use crate::program::{Program, old_zones};
use crate::record::{Event, Restore, Rewind};
use crate::subject::{Subject, setting_aside};
use crate::wait::await_some;
use crate::{Error, Result};
use deploy::{Role, api::Action};
use rand::prelude::*;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

/// The parts of a run's directory that hold its history.
const RECORDERS: &str = "recorders";
pub(super) const WITNESS: &str = "witness";
/// How many states are kept.
const KEPT: usize = 6;
/// An abandoned history goes on for up to this long, so it may be longer than the true one.
const ABANDONED: Duration = Duration::from_secs(2);
const SETS: usize = 4;
/// The streams of a client that resumes.
const RESUMED: usize = 20;

/// One disk: its zone, and its recorder.
type Seat = (u32, String);

impl Injector<'_> {
    /// Puts back any disks, under the running cluster or while it is stopped. The host's own notes
    /// stay, so no tick may be lost. A zone that is refused gets its true disks again.
    pub(super) fn restore(&mut self, lasts: Duration) -> Result<()> {
        self.add_state()?;
        let (mut chosen, is_stopped) = (self.choose_seats(), self.rng.random_ratio(1, 3));
        let zones = BTreeSet::from_iter(chosen.iter().map(|it| it.0));
        let is_sound = zones.len() == chosen.len();
        let (run, shelf) = (self.clients.program.dir.join(RECORDERS), self.attic.join("true"));
        let names = Vec::from_iter(chosen.iter().map(|it| it.1.clone()));
        let excused = Vec::from_iter(names.iter().map(setting_aside));
        if is_stopped {
            self.stop_run()?;
        } else {
            self.disturb(&names, lasts)?;
            self.subject.order(Action::Hold, &names)?;
        }
        fs::create_dir_all(&shelf)?;
        let (one, mut states) = (self.rng.random::<bool>().then(|| self.state()), Vec::new());
        for name in &names {
            let state = one.clone().unwrap_or_else(|| self.state());
            fs::rename(run.join(name), shelf.join(name))?;
            dircpy::copy_dir(state.join(RECORDERS).join(name), run.join(name))?;
            states.push(format!("{name} from {}", label(&state)));
        }
        let (mut named, what) = (Vec::new(), states.join(", "));
        let mut mend = |old: &[u32], stop: &dyn Fn(&[String]) -> Result<()>| -> Result<_> {
            let is_named = chosen.iter().any(|it| old.contains(&it.0));
            let back = chosen.extract_if(.., |it| !is_named || old.contains(&it.0));
            let back = Vec::from_iter(back.map(|it| it.1));
            if back.is_empty() {
                return Err(Error::OldDisks(format!("it has its true disks again, after {what}")));
            }
            stop(&back)?;
            for name in &back {
                fs::remove_dir_all(run.join(name))?;
                fs::rename(shelf.join(name), run.join(name))?;
            }
            Ok(back)
        };
        if is_stopped {
            while let Some(old) = refusal(self.resume_run(&excused))?.err() {
                mend(&old, &|_| Ok(()))?;
                named.extend(old);
            }
        } else {
            excused.iter().for_each(|error| self.subject.excuse(Some(error)));
            self.subject.order(Action::Restart, &names)?;
        }
        let moment = self.moment();
        self.wait(moment)?;
        self.disturb(&[], lasts)?;
        self.await_remedies()?;
        while let Some(old) = self.await_verdict(self.clients.program, &named, &what)? {
            let back = mend(&old, &|back| self.subject.order(Action::Hold, back).map(drop))?;
            self.subject.order(Action::Restart, &back)?;
            named.extend(old);
        }
        let restore = Restore { what, zones: zones.into_iter().collect(), is_sound, named };
        self.clients.record.note(&Event::Restore(restore))?;
        self.await_recorders()?;
        Ok(fs::remove_dir_all(shelf)?)
    }

    /// In a copy of the run, puts back any disks with the host's notes, so that nothing may be left
    /// to know better but a client.
    pub(super) fn rewind(&mut self) -> Result<()> {
        self.add_state()?;
        self.stop_run()?;
        let copy = self.copy_run()?;
        let streams = self.clients.manifest.streams.choose_multiple(&mut self.rng, RESUMED);
        let streams = Vec::from_iter(streams.map(|it| it.column.name.as_str()));
        let cursor = format!("--cursor={}", copy.dir.join("cursor").display());
        let watch = || copy.text("watch", &[&streams[..], &[&cursor]].concat());
        let seen = copy.columns(&streams)?;
        watch()?;

        let (state, is_whole) = (self.state(), self.rng.random_ratio(1, 3));
        let chosen = if is_whole { self.seats() } else { self.choose_seats() };
        let mut states = Vec::new();
        for (_, name) in &chosen {
            let is_mixed = !is_whole && self.rng.random_ratio(1, 4);
            let state = if is_mixed { self.state() } else { state.clone() };
            put_back(&state, &copy.dir, &Path::new(RECORDERS).join(name))?;
            states.push(format!("{name} from {}", label(&state)));
        }
        put_back(&state, &copy.dir, WITNESS.as_ref())?;
        let what = format!("{}, and the notes from {}", states.join(", "), label(&state));
        let excused = Vec::from_iter(self.seats().iter().map(|it| setting_aside(&it.1)));
        let mut rewind = Rewind { what, is_whole, is_refused: true, ..Rewind::default() };
        let started = Subject::start(&copy, self.arguments, self.clients.record, &excused);
        if let Ok(mut subject) = refusal(started)? {
            rewind.is_refused = self.await_verdict(&copy, &[], &rewind.what)?.is_some();
            subject.stop(&copy)?;
        }
        if !rewind.is_refused {
            let now = copy.columns(&streams)?;
            rewind.is_gone = seen.iter().any(|(name, values)| !now[name].starts_with(values));
            rewind.wrong = copy.text("verify", &[]).err().map(|it| it.to_string());
            rewind.told = watch().err().map(|it| it.to_string());
        }
        self.clients.record.note(&Event::Rewind(rewind))?;
        fs::remove_dir_all(&copy.dir)?;
        self.resume_run(&[])
    }

    /// Perhaps opens an era, turns off a recorder that is not `spared`, or kills the controllers.
    fn disturb(&mut self, spared: &[String], lasts: Duration) -> Result<()> {
        let nodes = self.clients.manifest.nodes.iter();
        match self.rng.random_range(0..5) {
            0 => self.restart_two_recorders()?,
            1 => {
                let others = self.seats().into_iter().filter(|it| !spared.contains(&it.1));
                let off = others.choose(&mut self.rng).map(|it| it.1);
                self.deal(Blow::Hold, off.into_iter().collect(), lasts)?
            }
            2 => {
                let controllers = nodes.filter(|it| it.role.fires()).map(|it| it.name.clone());
                self.deal(Blow::Kill, controllers.collect(), lasts)?
            }
            _ => {}
        }
        Ok(())
    }

    fn seats(&self) -> Vec<Seat> {
        let nodes = self.clients.manifest.nodes.iter().filter(|it| it.role == Role::Recorder);
        nodes.map(|it| (it.zone.expect("a recorder has one"), it.name.clone())).collect()
    }

    /// At most one disk of each zone, whole zones, or any disks; never none.
    fn choose_seats(&mut self) -> Vec<Seat> {
        let (zones, way) = (&self.clients.manifest.zones, self.rng.random_range(0..3));
        let (first, mut chosen) = (self.rng.random_range(0..zones.len()), Vec::new());
        for (zone, seats) in zones.iter().enumerate() {
            let count = [1, 3, self.rng.random_range(1..=3)][way];
            if self.rng.random() || zone == first {
                let seats = seats.choose_multiple(&mut self.rng, count);
                chosen.extend(seats.map(|seat| (zone as u32, seat.name.clone())));
            }
        }
        chosen
    }

    fn state(&mut self) -> PathBuf {
        self.states.choose(&mut self.rng).expect("one has been added").clone()
    }

    /// Keeps the present state, or one of a history that is then abandoned.
    fn add_state(&mut self) -> Result<()> {
        self.await_remedies()?;
        self.await_recorders()?;
        // A copy of the run would have no driver.
        let is_abandoned = self.rng.random() && self.clients.driven.is_empty();
        let kind = if is_abandoned { "abandoned" } else { "earlier" };
        let state = self.attic.join(format!("{kind}-{}", self.clients.record.now() / 1000));
        if is_abandoned {
            self.stop_run()?;
            let copy = self.copy_run()?;
            self.live_otherwise(&copy)?;
            fs::rename(&copy.dir, &state)?;
            self.resume_run(&[])?;
        } else {
            let names = Vec::from_iter(self.seats().into_iter().map(|it| it.1));
            self.subject.order(Action::Pause, &names)?;
            for part in [WITNESS, RECORDERS] {
                put_back(&self.clients.program.dir, &state, part.as_ref())?;
            }
            self.subject.order(Action::Resume, &names)?;
        }
        self.states.push(state);
        if self.states.len() > KEPT {
            fs::remove_dir_all(self.states.swap_remove(self.rng.random_range(0..KEPT)))?;
        }
        self.heal().map(drop)
    }

    /// Runs a copy on, over one or two starts and with `set`s of its own.
    fn live_otherwise(&mut self, copy: &Program) -> Result<()> {
        for _ in 0..self.rng.random_range(1..=2) {
            let mut subject = Subject::start(copy, self.arguments, self.clients.record, &[])?;
            if self.await_verdict(copy, &[], "nothing")?.is_some() {
                return Err(Error::OldDisks("it is a true copy".into()));
            }
            for input in self.clients.manifest.inputs.choose_multiple(&mut self.rng, SETS) {
                let (name, kind) = (&input.column.name, &input.column.kind);
                let value = kind.format(draw(kind, 0, &mut self.rng));
                // Random inputs take none, and differ anyway.
                let _ = copy.text("set", &["--", name, &value]);
            }
            thread::sleep((ABANDONED / 2).mul_f64(self.rng.random()));
            subject.stop(copy)?;
        }
        Ok(())
    }

    fn copy_run(&self) -> Result<Program> {
        let Program { binary, dir } = self.clients.program;
        let copy = Program { binary: binary.clone(), dir: self.attic.join("copy") };
        dircpy::copy_dir(dir, &copy.dir)?;
        Ok(copy)
    }

    /// The zones that are named as old, or none once every recorder serves and every stream moves.
    /// Those that have been `mended` may still be named for a moment.
    pub(super) fn await_verdict(
        &self,
        run: &Program,
        mended: &[u32],
        what: &str,
    ) -> Result<Option<Vec<u32>>> {
        let (recorders, mut first_served) = (self.seats(), None);
        let verdict =
            await_some(&format!("the run refuses or moves, after a restore of {what}"), || {
                let status = run.status()?;
                if let Some(mut zones) = status.old_zones() {
                    zones.retain(|zone| !mended.contains(zone));
                    return Ok((mended.is_empty() || !zones.is_empty()).then_some(Some(zones)));
                }
                let saved = status.saved();
                if !recorders.iter().all(|it| status.serves(&it.1)) || saved.contains(&None) {
                    return Ok(None);
                }
                let first = first_served.get_or_insert_with(|| saved.clone());
                let mut streams = (0..saved.len()).filter(|&it| self.clients.is_running(it));
                Ok(streams.all(|it| first[it] < saved[it]).then_some(None))
            });
        verdict.inspect_err(|_| run.describe_stall(self.clients.record))
    }
}

/// What a start gave, or else the zones whose old disks it refused.
fn refusal<T>(start: Result<T>) -> Result<Result<T, Vec<u32>>> {
    match start {
        Err(Error::OldDisks(message)) => Ok(Err(old_zones(&message).unwrap_or_default())),
        start => start.map(Ok),
    }
}

fn label(state: &Path) -> impl std::fmt::Display {
    state.file_name().unwrap_or_default().display()
}

/// Makes `part` of the directory `to` what it is in `from`.
fn put_back(from: &Path, to: &Path, part: &Path) -> Result<()> {
    let (from, to) = (from.join(part), to.join(part));
    if to.exists() {
        fs::remove_dir_all(&to)?;
    }
    if from.exists() {
        dircpy::copy_dir(from, to)?;
    }
    Ok(())
}
