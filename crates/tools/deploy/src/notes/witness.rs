//! A host's note of how many entries each of its controllers has had committed.
//!
//! Recorders cannot tell that all their disks are old. This note lies outside their directories, and
//! says how long their logs must be. Any count that was ever true stays so, and so an old or missing
//! note only notices less. Two files are overwritten in turn, and a torn write spares the other.

use crate::error::{At, Error};
use crate::{names, stored};
use quorum::Claim;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const HALVES: [&str; 2] = ["0", "1"];
/// Format 1 had bare counts, and format 2 counts with their epochs.
const FORMAT: u32 = 3;

/// The run, and each controller's claim.
type Note<Count> = (u64, Vec<(u32, Count)>);

fn decode(format: u32, body: &[u8]) -> postcard::Result<Note<Claim>> {
    match format {
        1 => convert(body, Claim::of_length),
        2 => convert(body, |(epoch, length)| Claim { epoch, length, digest: None }),
        _ => postcard::from_bytes(body),
    }
}

fn convert<T: DeserializeOwned>(
    body: &[u8],
    claim: fn(T) -> Claim,
) -> postcard::Result<Note<Claim>> {
    let (run, counts): Note<T> = postcard::from_bytes(body)?;
    Ok((run, counts.into_iter().map(|(of, count)| (of, claim(count))).collect()))
}

#[derive(Clone)]
pub struct Witness {
    dir: PathBuf,
    run: u64,
    /// By controller, each with its [`seal`]. No true report would lower a count that a bad bit has raised.
    committed: BTreeMap<u32, (Claim, u64)>,
    /// The half to overwrite.
    next: usize,
    unsaved: bool,
}

fn seal(controller: u32, claim: Claim) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((controller, claim))
}

impl Witness {
    pub(crate) fn read(data: &Path, run: u64) -> Self {
        let dir = data.join(names::WITNESS);
        let halves = HALVES.map(|half| stored::read_up_to(&dir.join(half), FORMAT, decode));
        let halves = halves.map(|half| half.ok().filter(|it| it.0 == run).map(|it| it.1));
        // Counts only rise, so the lesser half is the older, or one that was torn.
        let next = usize::from(halves[1] < halves[0]);
        let mut witness = Self { dir, run, committed: BTreeMap::new(), next, unsaved: false };
        witness.note(halves.into_iter().flatten().flatten());
        witness
    }

    /// All that the hosts with these data have noted. It is not to be saved.
    pub(crate) fn of_all<'a>(all: impl Iterator<Item = &'a PathBuf>, run: u64) -> Option<Self> {
        all.map(|data| Self::read(data, run)).reduce(|mut all, one| {
            all.note(one.claims());
            all
        })
    }

    /// A claim that has been damaged in memory says nothing.
    pub(crate) fn committed(&self, controller: u32) -> Claim {
        let known = self.committed.get(&controller).copied();
        known.filter(|it| seal(controller, it.0) == it.1).unwrap_or_default().0
    }

    fn claims(&self) -> Vec<(u32, Claim)> {
        self.committed.keys().map(|&it| (it, self.committed(it))).collect()
    }

    /// Takes in what controllers say that they have had committed.
    pub fn note(&mut self, counts: impl IntoIterator<Item = (u32, Claim)>) {
        for (controller, count) in counts {
            let known = self.committed(controller);
            let raised = known.raised(count);
            self.unsaved |= raised != known;
            self.committed.insert(controller, (raised, seal(controller, raised)));
        }
    }

    /// Writes in place, so that the file system has seldom any metadata to flush beside the
    /// recorders' commits.
    pub fn save(&mut self) -> Result<(), Error> {
        if !self.unsaved {
            return Ok(());
        }
        let path = self.dir.join(HALVES[self.next]);
        let bytes = stored::encode_as(FORMAT, &(self.run, self.claims()));
        match File::options().write(true).open(&path) {
            Ok(file) if file.metadata().is_ok_and(|it| it.len() <= bytes.len() as u64) => {
                file.write_all_at(&bytes, 0).and_then(|()| file.sync_data())
            }
            _ => net::files::create_private_dir(&self.dir)
                .and_then(|()| net::files::write_private(&path, &bytes)),
        }
        .at(&path)?;
        (self.next, self.unsaved) = (1 - self.next, false);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_that_a_bad_bit_has_raised_is_not_stored_and_gives_way_to_the_next_report() {
        let data = tempfile::tempdir().unwrap();
        let mut witness = Witness::read(data.path(), 1);
        witness.note([7, 8].map(|it| (it, Claim::of_length(100))));
        witness.committed.values_mut().for_each(|it| it.0.length ^= 1 << 20);
        witness.note([(7, Claim::of_length(101))]);
        witness.save().unwrap();
        assert_eq!([7, 8].map(|it| Witness::read(data.path(), 1).committed(it).length), [101, 0]);
    }

    #[test]
    fn counts_never_fall_a_torn_write_costs_one_note_and_another_runs_note_is_ignored() {
        let data = tempfile::tempdir().unwrap();
        let mut witness = Witness::read(data.path(), 1);
        for count in [100, 200, 50, 300] {
            witness.note([(7, Claim::of_length(count))]);
            witness.save().unwrap();
        }
        let committed = |run| Witness::read(data.path(), run).committed(7).length;
        assert_eq!([committed(1), committed(2)], [300, 0]);
        std::fs::write(data.path().join(names::WITNESS).join(HALVES[0]), [1; 40]).unwrap();
        assert_eq!(committed(1), 200);
    }

    #[test]
    fn a_note_without_epochs_still_gives_its_counts() {
        let data = tempfile::tempdir().unwrap();
        let dir = data.path().join(names::WITNESS);
        std::fs::create_dir(&dir).unwrap();
        let note = stored::encode_as(1, &(1u64, vec![(7u32, 100u64)]));
        std::fs::write(dir.join(HALVES[0]), note).unwrap();
        assert_eq!(Witness::read(data.path(), 1).committed(7), Claim::of_length(100));
    }

    #[test]
    fn a_torn_write_in_each_of_several_starts_never_costs_the_last_whole_note() {
        let data = tempfile::tempdir().unwrap();
        let halves = HALVES.map(|half| data.path().join(names::WITNESS).join(half));
        let save = |witness: &mut Witness, count| {
            let before = halves.each_ref().map(|path| std::fs::read(path).ok());
            witness.note([(7, Claim::of_length(count))]);
            witness.save().unwrap();
            halves
                .iter()
                .zip(before)
                .find(|(path, old)| std::fs::read(path).ok() != *old)
                .unwrap()
                .0
        };
        let mut witness = Witness::read(data.path(), 1);
        for count in [100, 200, 300] {
            save(&mut witness, count);
        }
        for _ in 0..3 {
            std::fs::write(save(&mut Witness::read(data.path(), 1), 400), [1; 8]).unwrap();
            assert_eq!(Witness::read(data.path(), 1).committed(7).length, 300);
        }
    }
}
