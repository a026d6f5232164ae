//! The write-ahead journal: one numbered record, and one fsync, for each group commit.
//!
//! Two files are filled in turn and then overwritten, so a commit changes no file's size and the
//! file system has no metadata to flush. Records start on page boundaries, so a torn write cannot
//! harm an earlier record. Only the last record can be torn: opening looks at every page of both
//! files, and a missing record with a later one behind it is damage. The last record's own
//! [sectors](frame) tell whether it is torn or damaged.

mod frame;
mod half;
mod packing;

use super::checked;
use super::custody::Stamp;
use crate::error::{At, Error, Result};
use frame::{Frame, HEADER, Layout, Remnant};
use half::Half;
use packing::{Budget, Packer, SPAN, Unpacker};
use std::os::unix::fs::FileExt;
use std::path::Path;

const NAMES: [&str; 2] = ["journal-0", "journal-1"];

pub struct Journal {
    /// The file that is being filled, then the other.
    halves: [Half; 2],
    /// Seeds the checksums, so that another store's records never count.
    seed: u64,
    layout: Layout,
    next: u64,
    written: u64,
    budget: Budget,
    packer: Option<Packer>,
    /// Reads each record as a start would, before it is written.
    unpacker: Unpacker,
    frame: Frame,
    pages: Vec<u8>,
}

impl Journal {
    /// A journal with an empty record in each file, numbered 0 and 1. The caller syncs `dir`.
    pub fn create(dir: &Path, seed: u64) -> Result<Self> {
        let half = |name| Half::create(dir.join(name), seed);
        let mut journal = Self::new([half(NAMES[1])?, half(NAMES[0])?], seed);
        journal.append(&[]).and_then(|()| journal.mark(1))?;
        Ok(journal)
    }

    fn new(halves: [Half; 2], seed: u64) -> Self {
        let (budget, packer, unpacker, frame, pages) = Default::default();
        let layout = Layout::Guarded;
        Self { halves, seed, layout, next: 0, written: 0, budget, packer, unpacker, frame, pages }
    }

    /// Replays the records after `first`, which must exist too, and makes sure that they are on disk.
    /// A journal of an earlier format goes on in that format, until it is [upgraded](Self::upgrade).
    pub fn open(
        dir: &Path,
        seed: u64,
        first: u64,
        mut replay: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<Self> {
        let half = |name| Half::open(dir.join(name), seed);
        let mut journal = Self::new([half(NAMES[0])?, half(NAMES[1])?], seed);
        let mut records = Vec::new();
        for (index, half) in journal.halves.iter_mut().enumerate() {
            records
                .extend(half.scan(first.saturating_sub(SPAN))?.into_iter().map(|it| (index, it)));
        }
        records.sort_by_key(|(_, found)| found.header.number);
        let spare = records.extract_if(.., |(_, found)| found.layout == Layout::Spare).last();

        let (mut current, mut last_offset) = (0, 0);
        journal.next = first;
        for (index, found) in records {
            let (half, number) = (&mut journal.halves[index], found.header.number);
            let is_covered = number < first;
            if is_covered && found.header.link == 0 {
                continue;
            }
            if !half.read(found, &mut journal.frame)? || !(is_covered || number == journal.next) {
                return Err(missing(journal.next));
            }
            if !is_covered {
                half.offset = found.offset + found.header.size(found.layout);
                (half.end, journal.next) = (number + 1, number + 1);
                (current, last_offset, journal.layout) = (index, found.offset, found.layout);
            }
            journal.replay(first, &mut replay)?;
        }
        if journal.next == first {
            return Err(missing(first));
        }

        let (half, due) = (&journal.halves[current], journal.next);
        let remnant = match spare.filter(|(_, found)| found.header.number >= due) {
            Some((index, found)) => {
                let mut frame = Frame::default();
                if (index, found.header.number) != (current, due)
                    || !half.read(found, &mut frame)?
                {
                    return Err(missing(due));
                }
                let mut plain = Frame::default();
                plain.fill(due, 0, frame.body(), Layout::Plain.seed(seed));
                Remnant::Mended(plain)
            }
            None if journal.layout == Layout::Plain => Remnant::Torn,
            None => half.remnant(due)?,
        };
        match remnant {
            Remnant::Damaged => return Err(missing(due)),
            Remnant::Mended(frame) => {
                journal.frame = frame;
                journal.replay(first, &mut replay)?;
            }
            Remnant::Torn => {
                (journal.next, journal.halves[current].offset) = (due - 1, last_offset)
            }
        }
        journal.halves.swap(0, current);

        // After a kill, the last record may be only in the kernel's cache. After a failed fsync the
        // kernel even takes it for written, so it is written again and not only synced.
        let written_at = journal.halves[0].file.metadata().and_then(|it| it.modified());
        journal.lay_out();
        journal.write()?;
        // It has no new record, so other readers of a stopped zone need not open it again.
        let _ = written_at.and_then(|time| journal.halves[0].file.set_modified(time));
        journal.unpacker = Unpacker::default();
        Ok(journal)
    }

    /// Passes on the frame in hand, if it comes after `first`. Earlier ones may begin its stream.
    fn replay(&mut self, first: u64, replay: &mut impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let header = self.frame.header();
        let record = self.unpacker.unpack(&self.frame);
        let record = record.at(&self.halves[0].path)?;
        if header.number <= first {
            return Ok(());
        }
        let record = record.ok_or_else(|| missing(header.number))?;
        self.written += header.size(self.layout).max(record.len()) as u64;
        replay(record)
    }

    /// Each file begins with a mark, which is too short to be torn. A file that has been emptied could
    /// otherwise pass for one whose turn has not come.
    pub fn check_marks(&self) -> Result<()> {
        self.halves.iter().try_for_each(|Half { file, path, .. }| {
            let mut mark = [0; HEADER];
            file.read_at(&mut mark, 0).reading(path)?;
            let is_in = |layout: Layout| checked::unwrap(&mark, layout.seed(self.seed)).is_some();
            let damage = || Error::Damaged(format!("{} has lost its start", path.display()));
            (is_in(Layout::Guarded) || is_in(Layout::Plain)).then_some(()).ok_or_else(damage)
        })
    }

    /// Whether a release that knows only format 5 can read it.
    pub fn is_of_earlier_format(&self) -> bool {
        self.layout == Layout::Plain
    }

    /// Goes over to the present format, with an empty record.
    pub fn upgrade(&mut self) -> Result<()> {
        self.layout = Layout::Guarded;
        self.append(&[])
    }

    /// Opening has cached the files in large pieces, and each fsync would go through all of a piece.
    pub fn uncache(&self) {
        for half in &self.halves {
            let _ = rustix::fs::fadvise(&half.file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    /// Returns once `record` is durable. After an error the journal must not be used again.
    pub fn append(&mut self, record: &[u8]) -> Result<()> {
        let (is_guarded, path) = (self.layout == Layout::Guarded, &self.halves[0].path);
        let (mut link, mut body) = (0, record);
        if is_guarded && self.budget.must_pack(self.layout.size(record.len())) {
            let packer = self.packer.take().filter(|it| it.has_room_for(self.next));
            let packer =
                packer.map_or_else(|| Packer::new(self.next, &self.budget), Ok).at(path)?;
            (link, body) = self.packer.insert(packer).pack(self.next, record).at(path)?;
        }
        self.frame.fill(self.next, link, body, self.layout.seed(self.seed));
        self.lay_out();
        self.check_pages()?;
        let (header, half) = (self.frame.header(), &mut self.halves[0]);
        let found = self.unpacker.unpack(&self.frame).at(&half.path)?;
        if (header.number, found) != (self.next, Some(record)) {
            return Err(changed());
        }
        if is_guarded {
            half.make_room(self.next, self.pages.len())?;
        }
        self.budget.spend(self.pages.len());
        self.written += self.pages.len().max(record.len()) as u64;
        self.write()
    }

    fn lay_out(&mut self) {
        self.frame.lay_out(&mut self.pages, self.layout, self.seed, self.halves[0].offset);
    }

    /// Reads the frame back from the pages in hand.
    fn check_pages(&mut self) -> Result<()> {
        self.frame.read(&self.pages, self.layout, self.seed).then_some(()).ok_or_else(changed)
    }

    fn write(&mut self) -> Result<()> {
        let half = &mut self.halves[0];
        half.write(&self.pages)?;
        half.follow(self.frame.checksum())?;
        self.next += 1;
        (half.offset, half.end) = (half.offset + self.pages.len(), self.next);
        self.check_pages()
    }

    /// The file that is being filled, then the other.
    pub fn paths(&self) -> [&Path; 2] {
        self.halves.each_ref().map(|half| &*half.path)
    }

    /// Of the file that is being filled.
    pub(super) fn stamp(&self) -> Result<Stamp> {
        self.halves[0].stamp()
    }

    /// The bytes of the records since the last mark, on the disk or in memory, whichever is more.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// Appends an empty record, in the other file if that holds none from `covered` on.
    pub fn mark(&mut self, covered: u64) -> Result<()> {
        if self.halves[1].end <= covered {
            self.halves.swap(0, 1);
            // No stream goes on from one file into the other.
            (self.halves[0].offset, self.halves[0].last, self.packer) = (0, None, None);
        }
        self.written = 0;
        self.append(&[])
    }
}

fn missing(number: u64) -> Error {
    Error::Damaged(format!("journal record {number} is unreadable"))
}

pub fn changed() -> Error {
    Error::Faulty("a journal record has changed on its way to the disk".into())
}
