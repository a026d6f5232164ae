//! The write-ahead journal: one numbered record, and one fsync, for each group commit.
//!
//! Two files are filled in turn and then overwritten, so a commit changes no file's size and the
//! file system has no metadata to flush. Records start on page boundaries, so a torn write cannot
//! harm an earlier record. Only the last record can be torn: opening looks at every page of both
//! files, and a missing record with a later one behind it is damage.

use crate::error::{At, Error, Result};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PAGE: usize = 4096;
/// A checksum of all that follows, the record's number, and its length.
const HEADER: usize = 24;
/// A file grows by this many zeros at a time.
const GROWTH: usize = 64 * PAGE;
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
}

impl Journal {
    /// A journal whose only record is an empty one, numbered 0. The caller syncs `dir`.
    pub fn create(dir: &Path, seed: u64) -> Result<Self> {
        let half = |name| -> Result<Half> {
            let path = dir.join(name);
            let file = File::create_new(&path).at(&path)?;
            file.sync_all().at(&path)?;
            Ok(Half { file, path, size: 0, offset: 0, end: 0, last: None })
        };
        let halves = [half(NAMES[0])?, half(NAMES[1])?];
        let mut journal = Self { halves, seed, next: 0, written: 0, buffer: Vec::new() };
        journal.append(&[])?;
        Ok(journal)
    }

    /// Replays the records after `first`, which must exist too, and makes sure that they are on disk.
    pub fn open(
        dir: &Path,
        seed: u64,
        first: u64,
        mut replay: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<Self> {
        let (mut a, mut b) = (Half::open(dir.join(NAMES[0]))?, Half::open(dir.join(NAMES[1]))?);
        let mut records = a.scan(seed, first)?;
        records.extend(b.scan(seed, first)?);
        records.sort_by_key(|&(number, _)| number);
        let missing = |number| Error::Damaged(format!("journal record {number} is unreadable"));
        if records.is_empty() {
            return Err(missing(first));
        }
        let (mut written, mut last) = (0, Vec::new());
        for (expected, (number, bytes)) in (first..).zip(records) {
            if number != expected {
                return Err(missing(expected));
            }
            written += padded(bytes.len() - HEADER) as u64;
            if number > first {
                replay(&bytes[HEADER..])?;
            }
            last = bytes;
        }
        let halves = if a.end > b.end { [a, b] } else { [b, a] };
        // After a kill, the last record may be only in the kernel's cache. After a failed fsync the
        // kernel even takes it for written, so it is written again and not only synced.
        let Half { file, path, offset, .. } = &halves[0];
        file.write_all_at(&last, (offset - padded(last.len() - HEADER)) as u64).at(path)?;
        file.sync_data().at(path)?;
        Ok(Self { next: halves[0].end, halves, seed, written, buffer: Vec::new() })
    }

    /// Returns once `record` is durable. After an error the journal must not be used again.
    pub fn append(&mut self, record: &[u8]) -> Result<()> {
        let (buffer, half) = (&mut self.buffer, &mut self.halves[0]);
        buffer.clear();
        for word in [0, self.next, record.len() as u64] {
            buffer.extend_from_slice(&word.to_le_bytes());
        }
        buffer.extend_from_slice(record);
        let checksum = xxh3_64_with_seed(&buffer[8..], self.seed);
        buffer[..8].copy_from_slice(&checksum.to_le_bytes());
        let end = half.offset + padded(record.len());
        let reach = if end > half.size { end.next_multiple_of(GROWTH) } else { end };
        buffer.resize(reach - half.offset, 0);
        half.file.write_all_at(buffer, half.offset as u64).at(&half.path)?;
        half.file.sync_data().at(&half.path)?;
        half.follow(checksum.to_le_bytes())?;
        self.written += (end - half.offset) as u64;
        self.next += 1;
        (half.offset, half.size, half.end) = (end, half.size.max(reach), self.next);
        Ok(())
    }

    /// The file that is being filled, then the other.
    pub fn paths(&self) -> [&Path; 2] {
        self.halves.each_ref().map(|half| &*half.path)
    }

    /// Bytes written since the last mark.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// Appends an empty record, in the other file if that holds none from `covered` on. A checkpoint
    /// that includes this record then frees the file that was being filled.
    pub fn mark(&mut self, covered: u64) -> Result<()> {
        if self.halves[1].end <= covered {
            self.halves.swap(0, 1);
            (self.halves[0].offset, self.halves[0].last) = (0, None);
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
            opened => opened.at(&path)?,
        };
        // Else each read of the last record would write the inode. Only the file's owner may ask.
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME);
        let size = file.metadata().at(&path)?.len() as usize;
        Ok(Self { file, path, size, offset: 0, end: 0, last: None })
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

    /// Finds every whole record numbered `first` or more, with its header, and moves behind the
    /// last. Only those take memory.
    fn scan(&mut self, seed: u64, first: u64) -> Result<Vec<(u64, Vec<u8>)>> {
        let mut records = Vec::new();
        let mut offset = 0;
        while offset + HEADER <= self.size {
            let Some((number, bytes)) = self.record_at(offset, seed, first).at(&self.path)? else {
                offset += PAGE;
                continue;
            };
            self.last = bytes.first_chunk().map(|&checksum| (offset, checksum));
            offset += padded(bytes.len() - HEADER);
            (self.offset, self.end) = (offset, number + 1);
            records.push((number, bytes));
        }
        Ok(records)
    }

    fn record_at(
        &self,
        offset: usize,
        seed: u64,
        first: u64,
    ) -> io::Result<Option<(u64, Vec<u8>)>> {
        let mut header = [[0; 8]; HEADER / 8];
        self.file.read_exact_at(header.as_flattened_mut(), offset as u64)?;
        let [checksum, number, length] = header.map(u64::from_le_bytes);
        if number < first || length > (self.size - offset - HEADER) as u64 {
            return Ok(None);
        }
        let mut bytes = vec![0; HEADER + length as usize];
        self.file.read_exact_at(&mut bytes, offset as u64)?;
        Ok((xxh3_64_with_seed(&bytes[8..], seed) == checksum).then_some((number, bytes)))
    }
}

fn padded(length: usize) -> usize {
    (HEADER + length).next_multiple_of(PAGE)
}
