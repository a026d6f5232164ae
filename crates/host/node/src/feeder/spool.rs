//! An input file in a form that gives any input at any tick in one small read.
//!
//! ```text
//! | magic and version | header | block 0: a chunk for each input | block 1 | ...
//! chunk = | checksum: 8 bytes | 256 values, each less the type's lowest, in as few bytes as fit |
//! ```
//!
//! Inputs are read at different ticks, because one region may stall while the others run on.
//! Neither writing nor reading holds more than two blocks, whatever the file's length.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;
use trace::Kind;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAGIC: [u8; 16] = *b"lockstep spool 1";
const BLOCK_TICKS: u64 = 256;
const CHECKSUM_BYTES: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("the input spool {}: {cause}", path.display())]
pub struct Error {
    path: PathBuf,
    cause: io::Error,
}

fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    |cause| Error { path: path.into(), cause }
}

fn invalid(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

#[derive(Serialize, Deserialize)]
struct Header {
    /// Of a fixed size, so that the writer can fill it in last.
    #[serde(with = "postcard::fixint::le")]
    ticks: u64,
    codings: Vec<Coding>,
}

/// How one input's values are stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Coding {
    input: u32,
    lowest: u64,
    width: u8,
}

impl Coding {
    fn new(input: u32, kind: &Kind) -> Self {
        let (lowest, span) = match *kind {
            Kind::Bool => (0, 1),
            Kind::Int { min, max } => (min as u64, (max - min) as u64),
            Kind::Real => (0, u64::MAX),
            Kind::Enum(ref names) => (0, names.len() as u64 - 1),
        };
        Self { input, lowest, width: (span.max(1).ilog2() / 8 + 1) as u8 }
    }

    fn width(&self) -> usize {
        self.width.into()
    }

    fn chunk_bytes(&self) -> usize {
        CHECKSUM_BYTES + BLOCK_TICKS as usize * self.width()
    }

    /// Covers where the values belong and what they mean, so it catches a damaged header too.
    fn checksum(&self, block: u64, values: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let place =
            [self.input.into(), self.lowest, self.width.into(), block].map(u64::to_le_bytes);
        xxh3_64_with_seed(values, xxh3_64(place.as_flattened())).to_le_bytes()
    }
}

/// Writes a spool row by row. The file appears only when it is finished.
pub struct Writer {
    path: PathBuf,
    file: NamedTempFile,
    header: Header,
    /// Each input's values in the current block.
    chunks: Vec<Vec<u8>>,
}

impl Writer {
    /// `inputs` are the ones to keep, by their position in a row.
    pub fn create<'a>(
        path: &Path,
        inputs: impl IntoIterator<Item = (u32, &'a Kind)>,
    ) -> Result<Self, Error> {
        let codings: Vec<_> =
            inputs.into_iter().map(|(input, kind)| Coding::new(input, kind)).collect();
        let file =
            NamedTempFile::new_in(path.parent().unwrap_or(Path::new("."))).map_err(at(path))?;
        let chunks = vec![Vec::new(); codings.len()];
        let mut writer =
            Self { path: path.into(), file, header: Header { ticks: 0, codings }, chunks };
        writer.write_header().map_err(at(path))?;
        Ok(writer)
    }

    /// Adds the next tick. `row` has all of the model's inputs, each within its type.
    pub fn push(&mut self, row: &[u64]) -> Result<(), Error> {
        for (coding, chunk) in self.header.codings.iter().zip(&mut self.chunks) {
            let stored = row[coding.input as usize].wrapping_sub(coding.lowest);
            assert!(stored.unbounded_shr(8 * u32::from(coding.width)) == 0, "outside its type");
            chunk.extend_from_slice(&stored.to_le_bytes()[..coding.width()]);
        }
        self.header.ticks += 1;
        if self.header.ticks.is_multiple_of(BLOCK_TICKS) {
            self.write_block().map_err(at(&self.path))?;
        }
        Ok(())
    }

    /// Syncs the file, puts it in place and returns its number of ticks.
    pub fn finish(mut self) -> Result<u64, Error> {
        let path = self.path.clone();
        let finish = move || {
            if !self.header.ticks.is_multiple_of(BLOCK_TICKS) {
                self.write_block()?;
            }
            self.file.rewind()?;
            self.write_header()?;
            self.file.as_file().sync_all()?;
            self.file.persist(&self.path)?;
            Ok(self.header.ticks)
        };
        finish().map_err(at(&path))
    }

    fn write_header(&mut self) -> io::Result<()> {
        let bytes = postcard::to_extend(&self.header, MAGIC.to_vec()).map_err(io::Error::other)?;
        self.file.write_all(&bytes)
    }

    fn write_block(&mut self) -> io::Result<()> {
        let block = (self.header.ticks - 1) / BLOCK_TICKS;
        let mut bytes = Vec::new();
        for (coding, chunk) in self.header.codings.iter().zip(&mut self.chunks) {
            let end = bytes.len() + coding.chunk_bytes();
            bytes.extend(coding.checksum(block, chunk));
            bytes.append(chunk);
            bytes.resize(end, 0);
        }
        self.file.write_all(&bytes)
    }
}

/// Reads a spool.
pub struct Spool {
    path: PathBuf,
    file: File,
    ticks: u64,
    block_bytes: u64,
    inputs: BTreeMap<u32, Input>,
}

struct Input {
    coding: Coding,
    /// Of its chunk in block 0.
    offset: u64,
    /// An even and an odd block, as a run of ticks may straddle two.
    cache: [(Option<u64>, Vec<u8>); 2],
}

impl Spool {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open = || {
            let mut reader = BufReader::new(File::open(path)?);
            let mut magic = [0; MAGIC.len()];
            if reader.read_exact(&mut magic).is_err() || magic != MAGIC {
                return Err(invalid("it is not a spool of this version"));
            }
            let header =
                postcard::from_io::<Header, _>((&mut reader, &mut [0; 8])).ok().map(|it| it.0);
            let Header { ticks, codings } = header
                .filter(|header| header.codings.iter().all(|it| (1..=8).contains(&it.width)))
                .ok_or_else(|| invalid("its header is damaged"))?;
            let start = reader.stream_position()?;
            let (mut inputs, mut block_bytes) = (BTreeMap::new(), 0);
            for coding in codings {
                let offset = start + block_bytes;
                inputs.insert(coding.input, Input { coding, offset, cache: Default::default() });
                block_bytes += coding.chunk_bytes() as u64;
            }
            let file = reader.into_inner();
            let stored_bytes = file.metadata()?.len() - start;
            if ticks.div_ceil(BLOCK_TICKS).checked_mul(block_bytes) != Some(stored_bytes) {
                return Err(invalid("its length is wrong"));
            }
            Ok(Self { path: path.into(), file, ticks, block_bytes, inputs })
        };
        open().map_err(at(path))
    }

    /// Gives `None` past the last tick.
    pub fn value(&mut self, input: u32, tick: u64) -> Result<Option<u64>, Error> {
        let value = (tick < self.ticks).then(|| self.read(input, tick));
        value.transpose().map_err(at(&self.path))
    }

    /// Whether that value is `bits`. It has its own copy of the machine code of [`Self::value`].
    #[inline(never)]
    pub fn has(&mut self, input: u32, tick: u64, bits: u64) -> bool {
        tick < self.ticks && self.read(input, tick).is_ok_and(|it| it == bits)
    }

    pub fn ticks(&self) -> u64 {
        self.ticks
    }

    #[inline(always)]
    fn read(&mut self, input: u32, tick: u64) -> io::Result<u64> {
        let missing = || invalid(format!("it lacks input number {input}"));
        let Input { coding, offset, cache } = self.inputs.get_mut(&input).ok_or_else(missing)?;
        let block = tick / BLOCK_TICKS;
        let (cached, chunk) = &mut cache[block as usize % 2];
        if *cached != Some(block) {
            *cached = None;
            chunk.resize(coding.chunk_bytes(), 0);
            self.file.read_exact_at(chunk, *offset + block * self.block_bytes)?;
            let ticks = BLOCK_TICKS.min(self.ticks - block * BLOCK_TICKS) as usize;
            let (checksum, values) = chunk.split_at(CHECKSUM_BYTES);
            if checksum != coding.checksum(block, &values[..ticks * coding.width()]) {
                return Err(invalid(format!("it is damaged near tick {tick}")));
            }
            *cached = Some(block);
        }
        let start = CHECKSUM_BYTES + (tick % BLOCK_TICKS) as usize * coding.width();
        let mut bytes = [0; 8];
        bytes[..coding.width()].copy_from_slice(&chunk[start..][..coding.width()]);
        Ok(u64::from_le_bytes(bytes).wrapping_add(coding.lowest))
    }
}
