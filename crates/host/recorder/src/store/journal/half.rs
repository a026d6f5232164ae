//! One of the journal's two files.

use super::super::custody::Stamp;
use super::frame::{self, Frame, Header, Layout, PAGE, Remnant};
use crate::error::{At, Error, Result};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// A file grows by this many blank pages at a time.
const GROWTH: usize = 64 * PAGE;
/// Pages are made ready this far ahead, so that a commit seldom needs an fsync for that.
const MARGIN: usize = 16 * PAGE;
const READ_AHEAD: usize = 16 * PAGE;

pub struct Half {
    pub file: File,
    pub path: PathBuf,
    seed: u64,
    size: usize,
    /// The pages on which a torn record would look damaged.
    unready: BTreeSet<usize>,
    /// Where the next record goes.
    pub offset: usize,
    /// One more than the number of the last record in this file that is still needed, or 0.
    pub end: u64,
    /// Where that record is, and its checksum.
    pub last: Option<(usize, [u8; 8])>,
}

/// Where a sound record lies.
#[derive(Clone, Copy)]
pub struct Found {
    pub header: Header,
    pub layout: Layout,
    pub offset: usize,
}

impl Half {
    pub fn create(path: PathBuf, seed: u64) -> Result<Self> {
        let mut half = Self::new(File::create_new(&path).at(&path)?, path, seed)?;
        half.blank(0, GROWTH)?;
        half.file.sync_all().at(&half.path).map(|()| half)
    }

    pub fn open(path: PathBuf, seed: u64) -> Result<Self> {
        match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(Error::Damaged(format!("{} is missing", path.display())))
            }
            opened => Self::new(opened.reading(&path)?, path, seed),
        }
    }

    fn new(file: File, path: PathBuf, seed: u64) -> Result<Self> {
        // Else each read of the last record would write the inode. Only the file's owner may ask.
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME);
        let size = file.metadata().at(&path)?.len() as usize / PAGE * PAGE;
        Ok(Self { file, path, seed, size, unready: BTreeSet::new(), offset: 0, end: 0, last: None })
    }

    /// Finds every sound record from `least` on.
    pub fn scan(&mut self, least: u64) -> Result<Vec<Found>> {
        let (mut file, mut page) = (BufReader::with_capacity(READ_AHEAD, &self.file), [0; PAGE]);
        let (mut records, mut frame, mut next) = (Vec::new(), Frame::default(), 0);
        for offset in (0..self.size).step_by(PAGE) {
            file.read_exact(&mut page).reading(&self.path)?;
            if !frame::is_ready(&page, self.seed, offset) {
                self.unready.insert(offset);
            }
            let header = Header::of(&page);
            if offset < next || header.number < least {
                continue;
            }
            for layout in [Layout::Guarded, Layout::Plain, Layout::Spare] {
                let found = Found { header, layout, offset };
                let is_sound = match header.size(layout) {
                    PAGE => frame.read(&page, layout, self.seed),
                    size => size <= self.size - offset && self.read(found, &mut frame)?,
                };
                if is_sound {
                    records.push(found);
                    next = offset + header.size(layout);
                    break;
                }
            }
        }
        Ok(records)
    }

    /// Returns whether the record is sound.
    pub fn read(&self, found: Found, frame: &mut Frame) -> Result<bool> {
        let mut pages = vec![0; found.header.size(found.layout)];
        self.file.read_exact_at(&mut pages, found.offset as u64).reading(&self.path)?;
        Ok(frame.read(&pages, found.layout, self.seed))
    }

    /// What has become of record `due`, which would lie at the offset.
    pub fn remnant(&self, due: u64) -> Result<Remnant> {
        let remnant = self.remnant_at(due, self.offset)?;
        let Remnant::Mended(frame) = &remnant else { return Ok(remnant) };
        let behind =
            self.remnant_at(due + 1, self.offset + frame.header().size(Layout::Guarded))?;
        Ok(if matches!(behind, Remnant::Torn) { remnant } else { Remnant::Damaged })
    }

    fn remnant_at(&self, due: u64, start: usize) -> Result<Remnant> {
        let mut offsets = (start..self.size).step_by(PAGE);
        let read = |offset| {
            let mut page = [0; PAGE];
            self.file.read_exact_at(&mut page, offset as u64).reading(&self.path).map(|()| page)
        };
        Remnant::of(due, self.seed, start, || offsets.next().map(read).transpose())
    }

    /// Makes sure that the disk has ready pages for record `number`, and one more for a start to look at.
    pub fn make_room(&mut self, number: u64, bytes: usize) -> Result<()> {
        // It would otherwise fill its memory and its disk with blank pages.
        if self.offset > self.size.saturating_add(GROWTH) {
            return Err(Error::Faulty("the end of its journal has changed in memory".into()));
        }
        let unready = self.unready.range(self.offset.max(PAGE)..).next();
        let (ready, needed) = (*unready.unwrap_or(&self.size), self.offset + bytes + PAGE);
        if ready < needed + MARGIN {
            self.blank(number.wrapping_sub(1), (needed + MARGIN).next_multiple_of(GROWTH))?;
        }
        if ready < needed { self.file.sync_data().at(&self.path) } else { Ok(()) }
    }

    /// Makes the pages from the offset to `end` ready. The first page is never without its mark.
    fn blank(&mut self, number: u64, end: usize) -> Result<()> {
        self.unready.extend((self.size..end).step_by(PAGE));
        self.size = self.size.max(end);
        // The kernel caches a large write as one piece, and goes through all of that at each fsync.
        for offset in Vec::from_iter(self.unready.range(self.offset.max(PAGE)..end).copied()) {
            let page = frame::blank(number, self.seed, offset);
            self.file.write_all_at(&page, offset as u64).at(&self.path)?;
            self.unready.remove(&offset);
        }
        Ok(())
    }

    pub fn stamp(&self) -> Result<Stamp> {
        self.file.metadata().at(&self.path).map(Stamp::from)
    }

    /// Returns once the pages are durable at the offset. It fails if anything else has written the file meanwhile.
    pub fn write(&self, pages: &[u8]) -> Result<()> {
        self.file.write_all_at(pages, self.offset as u64).at(&self.path)?;
        let written = self.stamp()?;
        self.file.sync_data().at(&self.path)?;
        (self.stamp()? == written).then_some(()).ok_or_else(|| Error::Changed(self.path.clone()))
    }

    /// Takes note of the record just written, once the one before is seen to be there still. An old copy that comes at
    /// the very time of a write leaves no other sign.
    pub fn follow(&mut self, checksum: [u8; 8]) -> Result<()> {
        let Some((offset, expected)) = self.last.replace((self.offset, checksum)) else {
            return Ok(());
        };
        let mut found = [0; 8];
        self.file.read_at(&mut found, offset as u64).at(&self.path)?;
        if found == expected { Ok(()) } else { Err(Error::Changed(self.path.clone())) }
    }
}
