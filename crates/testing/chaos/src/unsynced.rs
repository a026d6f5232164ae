//! What a disk may still have of a file, in the places that were written since its last fsync.

use rand::prelude::*;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// A disk writes this much wholly or not at all.
const SECTOR: u64 = 512;

pub struct Unsynced {
    file: File,
    synced_length: u64,
    /// The synced contents of each sector that has been written since, by offset.
    sectors: BTreeMap<u64, [u8; SECTOR as usize]>,
}

impl Unsynced {
    /// All that the file holds now counts as synced.
    pub fn new(file: File) -> io::Result<Self> {
        Ok(Self { synced_length: file.metadata()?.len(), file, sectors: BTreeMap::new() })
    }

    /// Call it before these bytes are written.
    pub fn note_write(&mut self, bytes: Range<u64>) -> io::Result<()> {
        for offset in (bytes.start / SECTOR * SECTOR..bytes.end).step_by(SECTOR as usize) {
            if let Entry::Vacant(entry) = self.sectors.entry(offset) {
                let synced = entry.insert([0; SECTOR as usize]);
                self.file.read_exact_at(&mut synced[..used(offset, self.synced_length)], offset)?;
            }
        }
        Ok(())
    }

    /// Undoes the writes to each sector with this chance, and likewise the file's growth. Gives
    /// the number of those sectors.
    pub fn lose(self, chance: f64, rng: &mut impl Rng) -> io::Result<u64> {
        if rng.random_bool(chance) {
            self.file.set_len(self.synced_length)?;
        }
        let (length, mut lost) = (self.file.metadata()?.len(), 0);
        for (&offset, synced) in self.sectors.iter().filter(|_| rng.random_bool(chance)) {
            self.file.write_all_at(&synced[..used(offset, length)], offset)?;
            lost += 1;
        }
        Ok(lost)
    }
}

/// How much of the sector at `offset` lies within a file of this length.
fn used(offset: u64, length: u64) -> usize {
    length.saturating_sub(offset).min(SECTOR) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    const SYNCED: [u8; 5_000] = [1; 5_000];

    fn after_loss(chance: f64, seed: u64) -> Vec<u8> {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().write_all_at(&SYNCED, 0).unwrap();
        let mut unsynced = Unsynced::new(file.reopen().unwrap()).unwrap();
        for value in [2, 3] {
            unsynced.note_write(700..8_700).unwrap();
            file.as_file().write_all_at(&[value; 8_000], 700).unwrap();
        }
        unsynced.lose(chance, &mut StdRng::seed_from_u64(seed)).unwrap();
        std::fs::read(file.path()).unwrap()
    }

    #[test]
    fn a_total_loss_leaves_exactly_what_was_synced() {
        assert_eq!(after_loss(1.0, 0), SYNCED);
    }

    #[test]
    fn a_partial_loss_tears_a_write_between_sectors_and_spares_all_other_bytes() {
        for seed in 0..20 {
            let bytes = after_loss(0.5, seed);
            assert_eq!(bytes[..700], SYNCED[..700]);
            assert!(bytes[1_024..4_608].chunks(512).all(|it| it == [1; 512] || it == [3; 512]));
        }
        let is_torn = |bytes: Vec<u8>| [1, 3].iter().all(|it| bytes[700..].contains(it));
        assert!((0..20).any(|seed| is_torn(after_loss(0.5, seed))));
    }
}
