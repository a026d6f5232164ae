//! A recorder's disk: a journal for group commits, and a chain of [`volumes`] for history.
//!
//! A commit is one journal record and one fsync. Every few megabytes another thread moves the settled
//! values into a volume and writes a checkpoint, which frees half of the journal. So a start reads a
//! bounded amount however long the run has been. A damaged journal or checkpoint is never read past:
//! the store is set aside, and the peers fill an empty one. Its volumes stay, since each has its hash.

mod ages;
pub mod checked;
mod checkpoint;
mod custody;
mod directory;
mod floor;
mod footprint;
#[cfg(test)]
mod format;
mod glance;
mod journal;
mod lone_ends;
mod mirror;
mod offers;
mod reader;
mod remains;
mod repair;
mod sealed;
mod sealer;
mod second_opinion;
mod self_check;
mod stand_in;
mod state;
mod stopwatch;
mod tally;
mod times;
mod trail;
mod unsealed;
mod usage;

pub(crate) use directory::LOCK;
pub(crate) use directory::SUCCESSOR;
pub use directory::{Identity, Stamp, successor};
pub use footprint::{Digests, hand_footprint, note_stop, read_footprint};
pub(crate) use footprint::{take_handed, was_opened};
pub(crate) use glance::beginning;
pub use journal::Journal;
pub use lone_ends::SureLengths;
pub use mirror::{Reach, Readiness};
pub use reader::Reader;
pub(crate) use remains::Remains;
pub use sealed::{Origin, Origins};
pub use second_opinion::Poll;
pub use stand_in::StandIn;
pub use times::{Answers, Question};

use crate::api::{Column, Phase, Seal};
use crate::error::{At, Error, Result};
use checkpoint::{Checkpoint, CheckpointFile};
use custody::Custody;
use directory::{Directory, UNFILLED};
use footprint::Footprint;
use mirror::{Mirror, Update};
use quorum::{Batch, DiskMeta, Entry, Lineage, LogMeta, Prefix};
use sealed::{Layout, Sealed};
use sealer::{Job, Sealer};
use self_check::Rotation;
use state::{Form, Log, State, Stored};
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};
use trail::Trail;
use volumes::{Name, Sources};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Journal bytes between volumes. More gives larger volumes, and takes more memory.
pub const CHECKPOINT_BYTES: u64 = 16 << 20;

/// The longest that a store with nothing to commit goes without a look at its files.
pub const UNCHECKED: Duration = Duration::from_millis(100);

/// From the sealer.
enum Report {
    /// A durable checkpoint covers this journal record, and has no entries below `firsts`.
    Checkpoint { record: u64, firsts: Vec<u64>, sealed: Arc<Sealed> },
    /// The shelf has a peer's chain, with so many entries of each log.
    Offered(Vec<u64>),
}

/// Where a store is, and what it is for.
#[derive(Clone, Debug)]
pub struct Settings {
    pub dir: PathBuf,
    /// A file outside `dir`, which shows whether the store has been put back.
    pub trail: Option<PathBuf>,
    pub identity: Identity,
    /// By log.
    pub columns: Vec<Vec<Column>>,
    /// By log.
    pub controllers: Vec<u32>,
    pub origins: Origins,
    /// The volumes of earlier plans that it keeps, with all that they link to.
    pub inherited: Vec<Name>,
    /// The tick below which earlier plans had dropped their history.
    pub floor: u64,
    /// Of the same run. A store of one of them counts as damaged, and any other is refused.
    pub earlier_plans: Vec<u64>,
    pub checkpoint_bytes: u64,
}

pub struct Store {
    sealer: Sealer,
    reader: Arc<Reader>,
    journal: Journal,
    checkpoint: Arc<CheckpointFile>,
    custody: Custody,
    footprint: Option<Footprint>,
    trail: Trail,
    state: State,
    sealed: Arc<Sealed>,
    /// By log, the most entries that any chain on the shelf has.
    archived: Vec<u64>,
    updates: Sender<Update>,
    reports: flume::Receiver<Result<Report>>,
    settings: Settings,
    /// In a stopped zone: where the volumes are, and by seat the heads of its peers.
    peers: Option<(Sources, [Option<Name>; quorum::SEATS])>,
    rotation: Rotation,
    is_furnished: bool,
    is_serving: bool,
    /// Whether it has asked for a checkpoint since the last.
    is_long: bool,
    /// About the size of the entries that are in no volume.
    unsealed_bytes: u64,
    /// When the journal's last record was written, if it holds a commit.
    exposed: Option<Instant>,
    /// Last, so that its lock outlives the open files.
    directory: Arc<Directory>,
}

/// Writes the files of a store that has had only this batch.
fn fill(dir: &Path, settings: &Settings, batch: &Batch) -> Result<()> {
    let (seed, logs) = (settings.identity.seed(), vec![Log::default(); settings.columns.len()]);
    Journal::create(dir, seed)?;
    let mut state = State { logs, ..State::default() };
    state.apply(&state.record(batch, 0, Form::Short))?;
    if !state.disk.whole {
        net::files::write_private(&dir.join(UNFILLED), &[]).at(dir)?;
    }
    CheckpointFile::new(dir, seed)?.write(&Checkpoint { state, head: None })
}

impl Store {
    /// Makes the whole, empty store of a plan that has not begun. Any store of an earlier plan may still
    /// be in use. It gives way when this one is first opened.
    pub fn furnish(settings: &Settings, absent: Option<(u8, [u32; quorum::SEATS])>) -> Result<()> {
        Self::furnish_for_standbys(settings, absent, std::iter::empty())
    }

    /// The same, and the standbys of these logs lead first.
    pub(crate) fn furnish_for_standbys(
        settings: &Settings,
        absent: Option<(u8, [u32; quorum::SEATS])>,
        logs: impl Iterator<Item = usize>,
    ) -> Result<()> {
        let mut founding = quorum::founding(settings.columns.len(), settings.identity.run, absent);
        quorum::elect_standbys(&mut founding, logs);
        directory::furnish(&settings.dir, settings.identity, |dir| fill(dir, settings, &founding))
    }

    /// A missing store opens as an empty disk. A damaged one is set aside, and counts as one too.
    pub fn open(settings: &Settings) -> Result<Self> {
        let directory = Arc::new(Directory::lock(&settings.dir)?);
        directory.upgrade(settings.identity)?;
        match Self::load(settings, directory.clone()) {
            Err(error @ Error::Damaged(_)) => {
                let empty = |dir: &Path| fill(dir, settings, &Batch::default());
                let aside = directory.replace("damaged", settings.identity, empty)?;
                say(format!(
                    "{error}; it is kept in {}, and the peers will supply what is lost",
                    aside.display()
                ));
                Self::load(settings, directory)
            }
            loaded => loaded,
        }
        .inspect(|store| store.journal.uncache())
    }

    /// Like [`Self::open`], but damage is an error, and nothing is moved or given a new format.
    pub fn open_unless_damaged(settings: &Settings) -> Result<Self> {
        Self::lock(settings)?()
    }

    /// The same in two steps, of which the first is quick and takes the lock.
    pub(crate) fn lock(settings: &Settings) -> Result<impl FnOnce() -> Result<Self> + Send> {
        let directory = Directory::lock(&settings.dir)?;
        Ok(move || Self::load(settings, directory.into()))
    }

    fn load(settings: &Settings, directory: Arc<Directory>) -> Result<Self> {
        let (identity, seed, dir) =
            (settings.identity, settings.identity.seed(), directory.store());
        let is_furnished = directory.take_up(identity)?;
        if !directory.has_store()? {
            directory.create(identity, |dir| fill(dir, settings, &Batch::default()))?;
        }
        // After a kill, the checkpoint's name may not be on disk, and the journal will come to rely on it.
        directory::sync(&dir)?;
        let mut custody = Custody::take(&dir)?;
        let format = directory.check(identity, &settings.earlier_plans)?;
        let checkpoint = Arc::new(CheckpointFile::new(&dir, seed)?);
        let Checkpoint { mut state, head } = checkpoint.read()?;
        let mut journal = Journal::open(&dir, seed, state.record, |record| state.apply(record))?;
        journal.check_marks()?;
        if journal.is_of_earlier_format() && format == directory::FORMAT {
            journal.upgrade().and_then(|()| state.apply(&[]))?;
        }
        state.disk.whole.then(|| directory.note_filled());
        let [one, other] = journal.paths().map(PathBuf::from);
        custody.keep(&[one, other, directory.identity()])?;

        let layout = Layout::new(settings);
        let sealed = Arc::new(Sealed::new(&layout, head));
        let ((updates, queue), (jobs, inbox)) = (mpsc::channel(), mpsc::channel());
        let mirror = Mirror::new(sealed.clone(), state.clone(), identity.seat, queue);
        let reader = Arc::new(Reader::new(settings, dir, layout, mirror, jobs));
        let has_all = reader.roots().all(|it| reader.shelf.has(it));
        reader
            .repair
            .has_all
            .store(has_all && (state.disk.whole || settings.inherited.is_empty()), Relaxed);
        let (reporter, reports) = flume::unbounded();
        Ok(Self {
            sealer: Sealer::spawn(reader.clone(), checkpoint.clone(), inbox, reporter)?,
            unsealed_bytes: state.bytes_beyond(&sealed.cuts),
            archived: sealed.cuts.iter().map(|cut| cut.length).collect(),
            reader,
            journal,
            checkpoint,
            custody,
            footprint: None,
            trail: Trail::open(settings.trail.as_deref(), state.digest),
            state,
            sealed,
            updates,
            reports,
            settings: settings.clone(),
            peers: None,
            rotation: Rotation::new(),
            is_furnished,
            is_serving: false,
            is_long: false,
            exposed: None,
            directory,
        })
    }

    pub fn reader(&self) -> &Arc<Reader> {
        &self.reader
    }

    /// Whether it has just been [furnished](Self::furnish), and was never opened before.
    pub fn is_furnished(&self) -> bool {
        self.is_furnished
    }

    /// Returns whether the footprint beside `port` shows it to be as a recorder left it that knew it not to be old.
    pub fn follow_footprint(&mut self, port: &Path) -> Result<bool> {
        footprint::note_start(&self.directory.store());
        let footprint = Footprint::open(&footprint::beside(port), self.state.digest)?;
        Ok(self.footprint.insert(footprint).is_kept())
    }

    /// Tells the next start, through the footprint, whether the store is known not to be old.
    pub fn set_current(&mut self, is_current: bool) -> Result<()> {
        is_current.then(|| self.trail.keep(self.state.digest));
        self.footprint.iter_mut().try_for_each(|it| it.keep(is_current, self.state.digest))
    }

    /// For a stopped zone: gets the volumes that it lacks, and the chains of its peers, which go by seat.
    pub fn mend(&mut self, sources: Sources, heads: [Option<Name>; quorum::SEATS]) -> Result<()> {
        self.reader.is_offline.store(true, Relaxed);
        let peers = (0..).zip(heads).filter(|it| it.0 != self.settings.identity.seat);
        peers.for_each(|(seat, head)| self.reader.hear_head(seat, head));
        self.reader.repair(&sources)?;
        self.peers = Some((sources, heads));
        self.flush()
    }

    /// Tells readers what they may say, from the latest commit on.
    pub fn announce(&mut self, readiness: Readiness) {
        let was_serving =
            std::mem::replace(&mut self.is_serving, readiness.phase == Phase::Serving);
        self.send(Update::Readiness(readiness));
        if self.is_serving && !was_serving {
            // It can now tell its peers of a prune, and hear of theirs.
            self.reader.repair.note_lag();
        }
    }

    /// Takes in what the sealer has done or failed to do, and asks it for a volume if one is due.
    pub fn tend(&mut self) -> Result<()> {
        while let Ok(report) = self.reports.try_recv() {
            self.take(report?)?;
        }
        if self.custody.unchecked_for() >= UNCHECKED {
            self.check_files(false)?;
        }
        self.rotation.step(self.state.logs.len(), |log| {
            self.state.catch_up();
            self.state.find_flaw(log..log + 1).map_or(Ok(()), |flaw| Err(Error::Faulty(flaw)))
        })?;
        // The recorders take turns, so that the first to be due seals, and the others adopt its volume.
        let turn = self.settings.identity.seat;
        let due = self.settings.checkpoint_bytes / 4 * (4 + u64::from(turn));
        // In a stopped zone, nobody would tell the others of a new head.
        let is_due = self.journal.written() >= due && !self.reader.is_offline.load(Relaxed);
        if is_due && !std::mem::replace(&mut self.is_long, true) {
            let _ = self.reader.jobs.send(Job::Shorten);
        }
        Ok(())
    }

    /// Whether so much is in memory and in no volume that the sealer must not wait for a core.
    pub fn is_filling_up(&self) -> bool {
        self.unsealed_bytes >= self.settings.checkpoint_bytes / 2
    }

    /// Waits until the sealer has done all that it can.
    pub fn flush(&mut self) -> Result<()> {
        let (asker, done) = mpsc::channel();
        let _ = self.reader.jobs.send(Job::Flush(asker));
        // A sealer that has ended has reported why.
        let _ = done.recv();
        self.tend()
    }

    /// Puts an empty record behind a commit that has been the last for `idle`. A last record whose
    /// write the disk has lost cannot be told from a torn one, so a journal at rest ends with one that holds nothing.
    pub fn close_journal(&mut self, idle: Duration) -> Result<()> {
        if self.exposed.is_some_and(|since| since.elapsed() >= idle) {
            self.check_journal()?;
            self.journal.append(&[])?;
            self.note_empty_record()?;
        }
        Ok(())
    }

    /// Seals all that is settled, and waits for that. It is not for a running recorder.
    pub fn checkpoint(&mut self) -> Result<()> {
        let was_offline = self.reader.is_offline.swap(true, Relaxed);
        let sealed = self.reader.seal(Seal::Plain);
        self.reader.is_offline.store(was_offline, Relaxed);
        self.flush().and(sealed.map(drop))
    }

    /// Gives up the outputs of ticks below `before`, or below the last of any stream that goes on.
    pub fn prune(&mut self, before: u64) -> Result<()> {
        if self.state.lineage.is_ending() {
            // The next plan's past has been written, and would not know of this.
            return Err(Error::Ending);
        }
        let tallies = Vec::from_iter(self.reader.mirror().views.iter().map(|it| it.tally.clone()));
        let streams = tallies.iter().flat_map(|it| &it.extents).filter(|it| !it.column.is_input());
        let (stopped, live): (Vec<_>, Vec<_>) = streams.partition(|it| it.stop.is_some());
        let last = |it: &volumes::Extent| it.next.saturating_sub(1);
        let limit = live.into_iter().map(last).min().or(stopped.into_iter().map(last).max());
        let heads = Vec::from_iter(self.reader.roots());
        self.reader.shelf.prune(&heads, before.min(limit.unwrap_or(0)), &self.reader.history())?;
        *self.reader.prune_mark() = self.reader.shelf.pruned().into();
        self.reader.measure();
        Ok(())
    }

    /// Fails unless the store's names still lead to the open files, and nothing else has written
    /// them. Every journal record passes this between its fsync and any word of it.
    fn check_files(&mut self, appended: bool) -> Result<()> {
        self.custody.check(|path| appended && path == self.journal.paths()[0])?;
        self.checkpoint.check()
    }

    fn check_journal(&self) -> Result<()> {
        self.custody.check_open(self.journal.paths()[0], self.journal.stamp()?)
    }

    fn note_empty_record(&mut self) -> Result<()> {
        self.check_files(true)?;
        self.exposed = None;
        self.send(Update::Record(Vec::new()));
        self.state.apply(&[])
    }

    fn take(&mut self, report: Report) -> Result<()> {
        let lengths = match report {
            Report::Offered(lengths) => lengths,
            Report::Checkpoint { record, firsts, sealed } => {
                self.state.catch_up();
                self.state.logs.iter_mut().zip(firsts).for_each(|(log, first)| log.trim(first));
                self.check_files(false)?;
                self.journal.mark(record)?;
                self.note_empty_record()?;
                self.reader.usage.note_growth(self.is_serving);
                self.unsealed_bytes = self.state.bytes_beyond(&sealed.cuts);
                (self.sealed, self.is_long) = (sealed, false);
                self.sealed.cuts.iter().map(|cut| cut.length).collect()
            }
        };
        self.archived.iter_mut().zip(lengths).for_each(|(most, length)| *most = length.max(*most));
        Ok(())
    }

    fn send(&self, update: Update) {
        self.updates.send(update).expect("the reader has the receiver");
    }

    fn has_gap(&mut self) -> bool {
        self.state.catch_up();
        self.state.logs.iter().enumerate().any(|(number, log)| !self.sealed.leads_into(number, log))
    }
}

impl quorum::Store for Store {
    type Error = Error;

    fn disk(&mut self) -> Result<DiskMeta> {
        Ok(self.state.disk)
    }

    fn lineage(&mut self) -> Result<Lineage> {
        Ok(self.state.lineage.clone())
    }

    fn set_aside(&mut self) -> Result<()> {
        self.sealer.stop();
        self.set_current(false)?;
        let empty = |dir: &Path| fill(dir, &self.settings, &Batch::default());
        let aside = self.directory.replace("other-history", self.settings.identity, empty)?;
        say(format!(
            "the store is of another history than its peers'; it is kept in {}",
            aside.display()
        ));
        let peers = self.peers.take();
        *self = Self::load(&self.settings, self.directory.clone())?;
        peers.map_or(Ok(()), |(sources, heads)| self.mend(sources, heads))
    }

    fn meta(&mut self, log: usize) -> Result<LogMeta> {
        Ok(self.state.logs[log].meta)
    }

    fn first(&mut self, log: usize) -> Result<Prefix> {
        self.state.catch_up();
        Ok(self.state.logs[log].first)
    }

    fn archived(&mut self, log: usize) -> Result<u64> {
        self.reader.repair.note_lag();
        Ok(self.archived[log])
    }

    fn is_complete(&mut self) -> Result<bool> {
        if self.reader.is_offline.load(Relaxed) && self.has_gap() {
            self.flush()?;
        }
        let has_gap = self.has_gap();
        has_gap.then(|| self.reader.repair.note_lag());
        Ok(!has_gap && self.reader.repair.has_all.load(Relaxed))
    }

    fn read(
        &mut self,
        log: usize,
        range: Range<u64>,
        mut visit: impl FnMut(Entry<&[u8]>) -> ControlFlow<()>,
    ) -> Result<()> {
        self.state.catch_up();
        let entries = &self.state.logs[log];
        let mut before = entries.prefix(range.start).unwrap_or_default().digest;
        for Stored { entry, .. } in entries.entries(range) {
            if !entry.follows(std::mem::replace(&mut before, entry.digest)) {
                return Err(Error::Faulty(state::unsound_log(log)));
            }
            if visit(entry).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn commit(&mut self, batch: &Batch) -> Result<()> {
        self.tend()?;
        if batch.lineage.as_ref().is_some_and(|it| !it.follows(&self.state.lineage)) {
            self.reader.shelf.forget_prune()?;
            *self.reader.prune_mark() = 0.into();
            self.reader.repair.ask_scrub();
        }
        let form = if self.journal.is_of_earlier_format() { Form::Full } else { Form::Short };
        let (record, before) = (self.state.record(batch, net::unix_ms(), form), self.state.digest);
        // A record that could not be replayed must not reach the disk.
        self.state.stage(&record).map_err(|error| match error {
            Error::Faulty(_) => error,
            _ => {
                Error::Faulty("it has made a journal record that does not continue its logs".into())
            }
        })?;
        self.trail.lead_to([before, self.state.digest]);
        self.check_journal()?;
        let mut append = || self.reader.stopwatch.time(|| self.journal.append(&record));
        match &self.footprint {
            Some(footprint) => footprint.follow([before, self.state.digest], append)?,
            None => append()?,
        }
        if xxh3_64_with_seed(&record, before) != self.state.digest {
            return Err(journal::changed());
        }
        self.trail.lead_to([self.state.digest; 2]);
        self.check_files(true)?;
        batch.disk.filter(|it| it.whole).inspect(|_| self.directory.note_filled());
        self.exposed = Some(Instant::now());
        self.unsealed_bytes += record.len() as u64;
        self.send(Update::Record(record));
        Ok(())
    }
}

pub(crate) fn say(line: String) {
    node::stderr::say(line, std::time::Duration::from_millis(50));
}
