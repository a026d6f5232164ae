//! The write-ahead journal: one numbered record, and one fsync, for each group commit.
//!
//! Two files are filled in turn and then overwritten, so a commit changes no file's size and the
//! file system has no metadata to flush. Records start on page boundaries, so a torn write cannot
//! harm an earlier record. Only the last record can be torn: opening looks at every page of both
//! files, and a missing record with a later one behind it is damage.
//!
//! Damage to the last record would look like a torn write. So the same fsync covers a *spare* of it,
//! some pages ahead, which later records overwrite.

use super::checked;
use crate::error::{At, Error, Result};
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PAGE: usize = 4096;
/// A checksum of all that follows, the record's number, and its length.
const HEADER: usize = 24;
/// A file grows by this many zeros at a time.
const GROWTH: usize = 64 * PAGE;
const READ_AHEAD: usize = 16 * PAGE;
/// The least room between a record and its spare, for the next record.
const GAP: usize = 16 * PAGE;
/// Is added to a spare's number, and to the seed of its checksum.
const SPARE: u64 = 1 << 63;
const NAMES: [&str; 2] = ["journal-0", "journal-1"];

pub struct Journal {
    /// The file that is being filled, then the other.
    halves: [Half; 2],
    /// Seeds the checksums, so that another store's records never count.
    seed: u64,
    next: u64,
    written: u64,
    buffer: Vec<u8>,
}

struct Half {
    file: File,
    path: PathBuf,
    size: usize,
    /// Where the next record goes.
    offset: usize,
    /// One more than the number of the last record in this file that is still needed, or 0.
    end: u64,
    /// Where that record is, and its checksum.
    last: Option<(usize, [u8; 8])>,
    /// The number and the bytes of the latest spare, unless an empty record has made it needless.
    spare: Option<(u64, Range<usize>)>,
}

impl Journal {
    /// A journal with an empty record in each file, numbered 0 and 1. The caller syncs `dir`.
    pub fn create(dir: &Path, seed: u64) -> Result<Self> {
        let half = |name| -> Result<Half> {
            let path = dir.join(name);
            let file = File::create_new(&path).at(&path)?;
            file.sync_all().at(&path)?;
            Ok(Half { file, path, size: 0, offset: 0, end: 0, last: None, spare: None })
        };
        let halves = [half(NAMES[1])?, half(NAMES[0])?];
        let mut journal = Self { halves, seed, next: 0, written: 0, buffer: Vec::new() };
        journal.append(&[]).and_then(|()| journal.mark(1))?;
        Ok(journal)
    }

    /// Replays the records after `first`, which must exist too, and makes sure that they are on disk.
    pub fn open(
        dir: &Path,
        seed: u64,
        first: u64,
        mut replay: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<Self> {
        let mut halves = [Half::open(dir.join(NAMES[0]))?, Half::open(dir.join(NAMES[1]))?];
        let mut records = Vec::new();
        for (index, half) in halves.iter_mut().enumerate() {
            let found = half.scan(seed, first).reading(&half.path)?;
            records.extend(found.into_iter().map(|(number, place)| (number, index, place)));
        }
        records.sort_by_key(|record| record.0);
        let missing = |number| Error::Damaged(format!("journal record {number} is unreadable"));
        if records.is_empty() {
            return Err(missing(first));
        }
        let (mut written, mut last) = (0, Vec::new());
        for (expected, (number, half, place)) in (first..).zip(records) {
            written += last.len().next_multiple_of(PAGE) as u64;
            if number != expected || !halves[half].read(place, seed, &mut last)? {
                return Err(missing(expected));
            }
            if number > first {
                replay(&last[HEADER..])?;
            }
        }
        let [a, b] = halves;
        let mut halves = if a.end > b.end { [a, b] } else { [b, a] };
        let [half, other] = &mut halves;
        let mut next = half.end;
        match half.spare.clone().filter(|it| it.0 >= next) {
            _ if other.spare.as_ref().is_some_and(|it| it.0 >= next) => return Err(missing(next)),
            Some((number, place)) => {
                if number > next || !half.read(place, seed ^ SPARE, &mut last)? {
                    return Err(missing(next));
                }
                replay(&last[HEADER..])?;
            }
            None => (next, half.offset) = (next - 1, half.offset - padded(last.len() - HEADER)),
        }
        half.last = None;
        // After a kill, the last record may be only in the kernel's cache. After a failed fsync the
        // kernel even takes it for written, so it is written again and not only synced.
        let mut journal = Self { next, halves, seed, written, buffer: Vec::new() };
        let written_at = journal.halves[0].file.metadata().and_then(|it| it.modified());
        journal.append(&last[HEADER..])?;
        // It has no new record, so other readers of a stopped zone need not open it again.
        let _ = written_at.and_then(|time| journal.halves[0].file.set_modified(time));
        Ok(journal)
    }

    /// Each file begins with a mark, which is too short to be torn. One that has been emptied could
    /// otherwise pass for one whose turn has not come.
    pub fn check_marks(&self) -> Result<()> {
        self.halves.iter().try_for_each(|Half { file, path, .. }| {
            let mut mark = [0; HEADER];
            file.read_at(&mut mark, 0).reading(path)?;
            let damage = || Error::Damaged(format!("{} has lost its start", path.display()));
            checked::unwrap(&mark, self.seed).map(drop).ok_or_else(damage)
        })
    }

    /// Returns once `record` is durable. After an error the journal must not be used again.
    pub fn append(&mut self, record: &[u8]) -> Result<()> {
        let (buffer, half) = (&mut self.buffer, &mut self.halves[0]);
        // A record that is written again keeps its spare where that is.
        let own = half.spare.take_if(|it| it.0 == self.next).map(|it| it.1.start);
        let (length, earlier) = (padded(record.len()), half.spare.take().map(|it| it.1));
        let end = half.offset + length;
        let in_the_way = |start: usize| {
            earlier.as_ref().filter(|it| it.start < start + length && start < it.end)
        };
        let spare = own.or(Some(end + GAP.max(2 * length))).filter(|_| !record.is_empty());
        let spare =
            spare.map(|start| in_the_way(start).map_or(start, |it| it.end.next_multiple_of(PAGE)));
        let furthest = spare.map_or(end, |start| start + length);
        let reach = if furthest > half.size { furthest.next_multiple_of(GROWTH) } else { 0 };
        // The kernel caches a large write as one piece, and goes through all of that at each fsync.
        for page in (end.max(half.size.next_multiple_of(PAGE))..reach).step_by(PAGE) {
            half.file.write_all_at(&[0; PAGE], page as u64).at(&half.path)?;
        }
        if let Some(start) = spare {
            frame(buffer, self.next ^ SPARE, record, self.seed ^ SPARE);
            half.file.write_all_at(buffer, start as u64).at(&half.path)?;
            half.spare = Some((self.next, start..start + length));
            if in_the_way(half.offset).is_some() {
                // This spare vouches for the record before, whose own is about to go.
                half.file.sync_data().at(&half.path)?;
            }
        }
        let checksum = frame(buffer, self.next, record, self.seed);
        half.file.write_all_at(buffer, half.offset as u64).at(&half.path)?;
        half.file.sync_data().at(&half.path)?;
        half.follow(checksum)?;
        self.written += (end - half.offset) as u64;
        self.next += 1;
        (half.offset, half.size, half.end) = (end, half.size.max(reach), self.next);
        Ok(())
    }

    /// The first bytes of the last record, as they were handed to the kernel.
    pub fn last_written(&self, bytes: usize) -> &[u8] {
        &self.buffer[HEADER..][..bytes]
    }

    /// The file that is being filled, then the other.
    pub fn paths(&self) -> [&Path; 2] {
        self.halves.each_ref().map(|half| &*half.path)
    }

    /// Bytes written since the last mark.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// Appends an empty record, in the other file if that holds none from `covered` on.
    pub fn mark(&mut self, covered: u64) -> Result<()> {
        if self.halves[1].end <= covered {
            self.halves.swap(0, 1);
            let Half { offset, last, spare, .. } = &mut self.halves[0];
            (*offset, *last, *spare) = (0, None, None);
        }
        self.written = 0;
        self.append(&[])
    }
}

impl Half {
    fn open(path: PathBuf) -> Result<Self> {
        let file = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(Error::Damaged(format!("{} is missing", path.display())));
            }
            opened => opened.reading(&path)?,
        };
        // Else each read of the last record would write the inode. Only the file's owner may ask.
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME);
        let size = file.metadata().at(&path)?.len() as usize;
        Ok(Self { file, path, size, offset: 0, end: 0, last: None, spare: None })
    }

    /// Reads a record with its header, and returns whether it is sound.
    fn read(&self, place: Range<usize>, seed: u64, bytes: &mut Vec<u8>) -> Result<bool> {
        bytes.resize(place.len(), 0);
        self.file.read_exact_at(bytes, place.start as u64).reading(&self.path)?;
        Ok(checked::unwrap(bytes, seed).is_some())
    }

    /// Takes note of the record just written, once the one before is seen to be there still. An old
    /// copy may have been written over the open file.
    fn follow(&mut self, checksum: [u8; 8]) -> Result<()> {
        let Some((offset, expected)) = self.last.replace((self.offset, checksum)) else {
            return Ok(());
        };
        let mut found = [0; 8];
        self.file.read_at(&mut found, offset as u64).at(&self.path)?;
        if found == expected { Ok(()) } else { Err(Error::Changed(self.path.clone())) }
    }

    /// Finds the number and the bytes of every whole record from `first` on, and moves behind the last.
    /// It notes the latest spare.
    fn scan(&mut self, seed: u64, first: u64) -> io::Result<Vec<(u64, Range<usize>)>> {
        let mut file = BufReader::with_capacity(READ_AHEAD, &self.file);
        let (mut records, mut bytes, mut offset) = (Vec::new(), Vec::new(), 0);
        while offset + HEADER <= self.size {
            let mut header = [[0; 8]; HEADER / 8];
            file.read_exact(header.as_flattened_mut())?;
            let [_, number, length] = header.map(u64::from_le_bytes);
            let (mark, number) = (number & SPARE, number & !SPARE);
            bytes.clear();
            bytes.extend_from_slice(header.as_flattened());
            let mut step = PAGE;
            if number >= first && length <= (self.size - offset - HEADER) as u64 {
                bytes.resize(HEADER + length as usize, 0);
                file.read_exact(&mut bytes[HEADER..])?;
                if checked::unwrap(&bytes, seed ^ mark).is_some() {
                    step = padded(length as usize);
                    let found = (number, offset..offset + bytes.len());
                    if mark == 0 {
                        (self.offset, self.end) = (offset + step, number + 1);
                        records.push(found);
                    } else if self.spare.as_ref().is_none_or(|it| it.0 < number) {
                        self.spare = Some(found);
                    }
                }
            }
            file.seek_relative(step as i64 - bytes.len() as i64)?;
            offset += step;
        }
        Ok(records)
    }
}

/// Fills `buffer` with a record's pages, and returns its checksum.
fn frame(buffer: &mut Vec<u8>, number: u64, record: &[u8], seed: u64) -> [u8; 8] {
    buffer.clear();
    for word in [0, number, record.len() as u64] {
        buffer.extend_from_slice(&word.to_le_bytes());
    }
    buffer.extend_from_slice(record);
    let checksum = xxh3_64_with_seed(&buffer[8..], seed).to_le_bytes();
    buffer[..8].copy_from_slice(&checksum);
    buffer.resize(padded(record.len()), 0);
    checksum
}

fn padded(length: usize) -> usize {
    (HEADER + length).next_multiple_of(PAGE)
}
