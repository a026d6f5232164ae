//! A digest of every cell that a cluster's nodes write, by which two builds are compared.
//!
//! If `SIM_TRANSCRIPTS` names a file, each cluster adds a line to it at its end. With `SIM_EACH_CELL` set too, each
//! write adds one, which shows where two builds part. `scripts/record-cells` uses both.

use port::NodeId;
use std::cell::RefCell;
use std::fmt::Write as _;
use std::io::Write as _;
use std::path::PathBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Where a write goes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Place {
    /// By its number in the run.
    Carried(u32),
    /// By its position among the cells for the drivers.
    Field(usize),
}

#[derive(Debug, Default)]
pub(crate) struct Transcript(Option<RefCell<Kept>>);

#[derive(Debug)]
struct Kept {
    file: PathBuf,
    /// The test, and the cluster's seed.
    name: String,
    cells: u64,
    digest: u64,
    each_cell: Option<String>,
}

impl Transcript {
    pub fn new(seed: u64) -> Self {
        let kept = |file| Kept {
            file,
            name: format!("{} {seed}", std::thread::current().name().unwrap_or("-")),
            cells: 0,
            digest: 0,
            each_cell: std::env::var_os("SIM_EACH_CELL").map(|_| String::new()),
        };
        Self(std::env::var_os("SIM_TRANSCRIPTS").map(|it| RefCell::new(kept(it.into()))))
    }

    pub fn note(&self, writer: NodeId, place: Place, bytes: &[u8]) {
        let Some(kept) = &self.0 else { return };
        let Kept { name, cells, digest, each_cell, .. } = &mut *kept.borrow_mut();
        let number = match place {
            Place::Carried(id) => id.into(),
            Place::Field(position) => !(position as u64),
        };
        (*cells, *digest) = (*cells + 1, xxh3_64_with_seed(bytes, digest.wrapping_add(number)));
        if let Some(lines) = each_cell {
            let _ = writeln!(lines, "{name} {cells:09} {writer:?} {place:?} {bytes:02x?}");
        }
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        let Self { file, name, cells, digest, each_cell } = self;
        let lines = each_cell.take().unwrap_or_default();
        let lines = format!("{lines}{name} has {cells} cells with the digest {digest:016x}\n");
        let file = std::fs::File::options().append(true).create(true).open(file);
        file.and_then(|mut it| it.write_all(lines.as_bytes()))
            .expect("SIM_TRANSCRIPTS is writable");
    }
}
