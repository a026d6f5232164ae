//! A host's part in handing the watch over an input to another host, when a change moves it.
//!
//! The host that gains the input opens a port for it ahead, so that both hosts' drivers watch it for a
//! while. Its driver raises a gap there, as at any first reading. If the old host holds no alarm once
//! the old plan has ended, that gap gets a receipt. So whatever goes wrong leaves the safe value to be
//! latched once. What the old host does hold is raised anew in the next plan's ports, for a host whose
//! own driver has missed it. So is a train that only the new host's driver has reported.

use crate::catalogue::{self, Catalogue, Port, Prospect};
use crate::{LEASE, since_boot};
use cells::{DriverSide, NodeSide};
use port::Sealed;
use protocol::field::{Survey, Verdict, Watch, show_watches};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

/// How long a host waits for a driver's next scan.
const NEXT_SCAN: Duration = LEASE.saturating_mul(5);

fn read_catalogue(dir: &Path) -> io::Result<(Catalogue, u64)> {
    let file = File::open(dir.join(catalogue::FILE))?;
    Ok((catalogue::parse(dir, io::read_to_string(&file)?.as_bytes())?.0, file.metadata()?.ino()))
}

/// A host's inputs in a staged plan.
pub struct Move {
    next: Catalogue,
    /// For its drivers, if it gains any.
    pub prospect: Option<Prospect>,
    /// The trains that they have reported in earlier attempts at the same plan.
    earlier: BTreeMap<String, Survey>,
}

impl Move {
    /// From the catalogue in `dir` to the `next` one, after the `last` that was [given up](Self::give_up).
    pub fn new(dir: &Path, next: &[u8], last: Option<&Self>) -> io::Result<Self> {
        let next: Catalogue = serde_json::from_slice(next)?;
        let earlier =
            last.filter(|it| it.is_of(next.run)).map(|it| it.earlier.clone()).unwrap_or_default();
        Ok(Self { prospect: Prospect::new(dir, next.clone())?, next, earlier })
    }

    /// Keeps the trains of the prospect's ports, which go with the attempt.
    pub fn give_up(&mut self) {
        let Some(Prospect { catalogue, first_port, .. }) = self.prospect.take() else { return };
        for port in &catalogue.ports[first_port..] {
            let found = survey_port(&catalogue, port, Duration::ZERO, |_| true).unwrap_or_default();
            let trains = found.into_iter().filter(|(_, it)| it.train().is_some());
            self.earlier.extend(trains.map(|(name, it)| (name.into(), it)));
        }
    }

    pub fn is_of(&self, plan: u64) -> bool {
        self.next.run == plan
    }

    /// Takes what the old plan's hosts have said of some inputs, at a time after `mark`. If this one
    /// `was_heard`, that is also the receipt for those that it keeps.
    pub fn settle(
        &self,
        mark: Option<Duration>,
        verdicts: &BTreeMap<String, Verdict>,
        was_heard: bool,
    ) -> Result<(), cells::Error> {
        let (ahead, mut gained) = (self.prospect.as_ref().zip(mark), BTreeMap::new());
        if let Some((Prospect { catalogue, first_port, .. }, mark)) = ahead {
            for port in &catalogue.ports[*first_port..] {
                gained.extend(survey_port(catalogue, port, mark, |it| verdicts.contains_key(it))?);
            }
        }
        let now = since_boot();
        let receipt = |name: &str, time| match gained.contains_key(name) {
            true => Some(Watch::gained(mark?, time)),
            false => Some(Watch::taken_over(mark?, true)),
        };
        let unlogged = |name: &str, time| {
            let mut all = gained.get(name).into_iter().chain(self.earlier.get(name));
            all.find_map(|it| it.unlogged(time, mark?, now))
        };
        show(&self.next, 0, |name| match *verdicts.get(name)? {
            // A leader that is told too raises it after every mark, and so latches it only once.
            Verdict::Held => Some(Watch::owing(now, mark.unwrap_or(now))),
            Verdict::Clear(time) => {
                unlogged(name, time).or(receipt(name, time).filter(|_| was_heard))
            }
        })?;
        let Some((prospect, mark)) = ahead else { return Ok(()) };
        show(&prospect.catalogue, prospect.first_port, |name| match verdicts.get(name) {
            // The train stays here too, for another attempt.
            Some(&Verdict::Clear(time)) => unlogged(name, time).or(receipt(name, time)),
            _ => Some(Watch::taken_over(mark, false)),
        })
    }
}

/// Writes receipt cells, of those ports from the `first` on for whose inputs there is any news. No
/// controller may have opened them yet.
fn show(
    Catalogue { ports, inputs, run, .. }: &Catalogue,
    first: usize,
    news: impl Fn(&str) -> Option<Watch>,
) -> Result<(), cells::Error> {
    for port in &ports[first..] {
        let news = |place: usize| {
            let signal = &inputs[port.inputs[place]];
            signal.safe.and_then(|_| news(&signal.column.name))
        };
        if (0..port.inputs.len()).any(|place| news(place).is_some()) {
            let layout = port.shape().layout();
            let mut cells = Sealed::new(NodeSide::open(&port.path, &layout)?, &layout, *run);
            show_watches(port.shape(), &mut cells, |place| news(place).unwrap_or_default());
        }
    }
    Ok(())
}

/// The inputs with a safe value that the host in `dir` gains or loses. With no plan, it loses all.
pub fn moved(dir: &Path, staged: Option<&Move>) -> io::Result<BTreeSet<String>> {
    let names = |catalogue: &Catalogue| {
        let signals = catalogue.inputs.iter().filter(|it| it.safe.is_some());
        BTreeSet::from_iter(signals.map(|it| it.column.name.clone()))
    };
    Ok(&names(&read_catalogue(dir)?.0) ^ &staged.map(|it| names(&it.next)).unwrap_or_default())
}

impl Prospect {
    /// The catalogue in `dir`, with the inputs that the `next` one adds to it. None if it adds none.
    fn new(dir: &Path, next: Catalogue) -> io::Result<Option<Self>> {
        let (mut catalogue, extends) = read_catalogue(dir)?;
        let known = HashSet::<_>::from_iter(catalogue.inputs.iter().map(|it| &it.column.name));
        let is_new = Vec::from_iter(next.inputs.iter().map(|it| !known.contains(&it.column.name)));
        let (first_input, first_port) = (catalogue.inputs.len(), catalogue.ports.len());
        // A signal that no port carries is ignored.
        catalogue.inputs.extend(next.inputs);
        catalogue.numbers.extend(next.numbers);
        for port in next.ports {
            let inputs = port.inputs.iter().filter(|&&at| is_new[at]).map(|at| first_input + at);
            let (inputs, path) = (Vec::from_iter(inputs), port.path.with_extension("ahead"));
            let (streams, steps) = Default::default();
            let port = Port { inputs, path, streams, steps, is_paired: false, ..port };
            if !port.inputs.is_empty() {
                cells::Observer::open(&port.path, &port.shape().layout())
                    .map_err(io::Error::other)?;
                catalogue.ports.push(port);
            }
        }
        Ok((catalogue.ports.len() > first_port).then_some(Self { extends, first_port, catalogue }))
    }

    /// Takes back the one in `dir`, if there is one.
    pub fn withdraw(dir: &Path) -> io::Result<()> {
        match fs::remove_file(dir.join(catalogue::PROSPECT)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}

/// Tells `hear` of each wanted input in the catalogue in `dir`, with its port's position and what that
/// shows. One that holds no alarm is left out unless it gets a new scan.
pub fn survey(
    dir: &Path,
    wanted: &BTreeSet<String>,
    mut hear: impl FnMut(&str, usize, Survey),
) -> io::Result<()> {
    let (asked, (catalogue, _)) = (since_boot(), read_catalogue(dir)?);
    for (position, port) in catalogue.ports.iter().enumerate() {
        let found = survey_port(&catalogue, port, asked, |name| wanted.contains(name));
        for (name, it) in found.map_err(io::Error::other)? {
            if it.is_held() || it.read >= Some(asked) {
                hear(name, position, it);
            }
        }
    }
    Ok(())
}

/// What a port shows of its wanted inputs, once each driver that scans has done so since it was `asked`.
fn survey_port<'a>(
    catalogue: &'a Catalogue,
    port: &Port,
    asked: Duration,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<Vec<(&'a str, Survey)>, cells::Error> {
    let names = || port.inputs.iter().map(|&at| catalogue.inputs[at].column.name.as_str());
    if !names().any(&is_wanted) {
        return Ok(Vec::new());
    }
    let mut cells = DriverSide::open(&port.path, &port.shape().layout(), catalogue.run)?;
    loop {
        let (now, all) = (since_boot(), Survey::take(port.shape(), &mut cells));
        let found = Vec::from_iter(names().zip(all).filter(|(name, _)| is_wanted(name)));
        let is_due = |it: &Survey| it.read.is_some_and(|it| it < asked && now < it + NEXT_SCAN);
        if !found.iter().any(|(_, it)| is_due(it)) {
            return Ok(found);
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}
