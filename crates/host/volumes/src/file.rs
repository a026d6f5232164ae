//! One volume's bytes.
//!
//! ```text
//! | format | length | index | part | part | ... | part | part |
//!                           `-- always kept --'  `- prunable -'
//! ```
//!
//! The name is the hash of all up to the index's end, and the index has the hash of each part. So any
//! part can be read and checked by itself. A prune puts its tick in place of the prunable parts.

use crate::chain::Contents;
use crate::{Extent, FORMAT};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

pub(crate) const HEADER: usize = 8;
/// The length of a prune's mark.
pub(crate) const MARK: usize = 16;
const ZSTD_LEVEL: i32 = 3;

/// The reach of a volume that no floor drops.
pub(crate) const FOR_EVER: u64 = u64::MAX;

pub(crate) type Digest = [u8; 16];

fn digest(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Names are ordered by their reach.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    /// Neither the volume nor any that it links to has anything of a later tick.
    pub reach: u64,
    pub(crate) digest: Digest,
}

impl Name {
    /// Whether history with this floor does without the volume.
    pub fn is_below(self, floor: u64) -> bool {
        self.reach < floor
    }
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&hex::encode(self.digest))
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Index {
    pub reach: u64,
    /// The oldest comes first.
    pub links: Vec<Name>,
    /// Where each part ends, counted from the first one's start, and its hash.
    pub parts: Vec<(u64, Digest)>,
    /// How many parts a prune keeps.
    pub kept: usize,
    pub label: Label,
    /// Where the first part starts.
    #[serde(skip)]
    pub start: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Label {
    Ticks(Box<Contents>),
    /// A name for each part.
    Files(Vec<String>),
}

impl Index {
    /// Where the index ends, in a file that begins with these bytes.
    pub fn end(file: &[u8]) -> Option<usize> {
        let length = u32::from_le_bytes(*file.get(size_of::<u32>()..)?.first_chunk()?);
        Some(HEADER + length as usize)
    }

    /// None unless `file` begins as the volume of this name does.
    pub fn of(name: Name, file: &[u8]) -> Option<Self> {
        Self::with_digest(name.digest, file).filter(|index| index.reach == name.reach)
    }

    fn with_digest(expected: Digest, file: &[u8]) -> Option<Self> {
        let front = file.get(..Self::end(file)?).filter(|front| digest(front) == expected)?;
        front.starts_with(&FORMAT.to_le_bytes()).then_some(())?;
        let bytes = zstd::decode_all(&front[HEADER..]).ok()?;
        let (mut index, rest) = postcard::take_from_bytes::<Self>(&bytes).ok()?;
        if let Label::Ticks(contents) = &mut index.label {
            contents.read_appendix(rest).ok()?;
        }
        Some(Self { start: front.len() as u64, ..index })
    }

    fn packed(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a vector has room");
        if let Label::Ticks(contents) = &self.label {
            bytes.extend(contents.appendix());
        }
        compress(&bytes)
    }

    /// Where these parts lie in the file.
    pub fn bytes(&self, parts: Range<usize>) -> Range<u64> {
        let offset = |part: usize| part.checked_sub(1).map_or(0, |before| self.parts[before].0);
        self.start + offset(parts.start)..self.start + offset(parts.end)
    }

    /// One part, out of a piece of the file that begins at `offset`, if it is sound.
    pub fn part<'a>(&self, part: usize, piece: &'a [u8], offset: u64) -> Option<&'a [u8]> {
        let Range { start, end } = self.bytes(part..part + 1);
        let bytes = piece.get((start - offset) as usize..(end - offset) as usize)?;
        (digest(bytes) == self.parts[part].1).then_some(bytes)
    }
}

/// A whole file that has passed its checks.
#[derive(Clone)]
pub struct Volume {
    name: Name,
    file: Vec<u8>,
    pub(crate) index: Index,
    /// Whether its outputs have been deleted.
    pub(crate) is_pruned: bool,
}

impl Volume {
    /// `parts` are [`pack`]ed.
    pub(crate) fn new(
        (reach, links): (u64, Vec<Name>),
        label: Label,
        parts: &[Vec<u8>],
        kept: usize,
    ) -> Self {
        let ends = parts.iter().scan(0, |end, part| {
            *end += part.len() as u64;
            Some((*end, digest(part)))
        });
        let mut index = Index { reach, links, parts: ends.collect(), kept, label, start: 0 };
        let packed = index.packed();
        let header = [FORMAT, packed.len() as u32].map(u32::to_le_bytes);
        let mut file = [header.as_flattened(), &packed].concat();
        index.start = file.len() as u64;
        let name = Name { reach, digest: digest(&file) };
        parts.iter().for_each(|part| file.extend_from_slice(part));
        Self { name, file, index, is_pruned: false }
    }

    /// Any files, by their paths, and the volumes that go with them.
    pub fn of_files(files: &BTreeMap<String, Vec<u8>>, links: Vec<Name>) -> Self {
        let parts = Vec::from_iter(files.values().map(|bytes| compress(bytes)));
        let label = Label::Files(files.keys().cloned().collect());
        Self::new((FOR_EVER, links), label, &parts, parts.len())
    }

    /// What stands for all ticks below a floor. Its name's reach is that floor.
    pub fn base(floor: u64, state: &[u8]) -> Self {
        Self::new((floor, Vec::new()), Label::Files(vec![String::new()]), &[compress(state)], 1)
    }

    /// None unless the bytes are those of a volume, whole or pruned.
    pub fn check(file: Vec<u8>) -> Option<Self> {
        let digest = digest(file.get(..Index::end(&file)?)?);
        let index = Index::with_digest(digest, &file)?;
        let name = Name { reach: index.reach, digest };
        let tail = file.get(index.bytes(0..index.kept).end as usize..)?;
        // A prune in place may have been cut short before the rest was cut off.
        let is_pruned = tail.get(..MARK).and_then(read_prune_mark).is_some();
        let parts = if is_pruned { index.kept } else { index.parts.len() };
        let is_sound = (0..parts).all(|part| index.part(part, &file, 0).is_some());
        is_sound.then_some(Self { name, file, index, is_pruned })
    }

    pub fn name(&self) -> Name {
        self.name
    }

    pub fn bytes(&self) -> &[u8] {
        &self.file
    }

    pub fn links(&self) -> &[Name] {
        &self.index.links
    }

    /// Empty for a volume of ticks.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let Label::Files(paths) = &self.index.label else { return BTreeMap::new() };
        let file = |(part, path): (usize, &String)| {
            let Range { start, end } = self.index.bytes(part..part + 1);
            let bytes = zstd::decode_all(&self.file[start as usize..end as usize]);
            Some((path.clone(), bytes.ok()?))
        };
        paths.iter().enumerate().filter_map(file).collect()
    }

    /// Each output that has values here, with their ticks, whether or not a prune has deleted them.
    pub(crate) fn outputs(&self) -> impl Iterator<Item = (Extent, Range<u64>)> {
        let columns = match &self.index.label {
            Label::Ticks(contents) => &contents.columns[..],
            Label::Files(_) => &[],
        };
        let outputs = columns.iter().filter(|it| !it.0.column.is_input() && it.1 > 0);
        outputs.map(|&(extent, count)| (extent, extent.next - count..extent.next))
    }

    /// How far those have come that a prune has deleted from this copy.
    pub fn pruned_outputs(&self) -> impl Iterator<Item = Extent> {
        self.outputs().filter(|_| self.is_pruned).map(|it| it.0)
    }

    pub(crate) fn into_index(self) -> Index {
        self.index
    }

    pub(crate) fn without_outputs(mut self, before: u64) -> Self {
        self.file.truncate(self.index.bytes(0..self.index.kept).end as usize);
        self.file.extend(prune_mark(before));
        Self { is_pruned: true, ..self }
    }
}

pub(crate) fn prune_mark(tick: u64) -> Vec<u8> {
    [tick, !tick].map(u64::to_le_bytes).concat()
}

pub(crate) fn read_prune_mark(mark: &[u8]) -> Option<u64> {
    mark.first_chunk().map(|&tick| u64::from_le_bytes(tick)).filter(|&it| mark == prune_mark(it))
}

pub(crate) fn compress(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, ZSTD_LEVEL).expect("the level is valid")
}

pub(crate) fn pack(value: &impl Serialize) -> Vec<u8> {
    compress(&postcard::to_stdvec(value).expect("a vector has room"))
}

pub(crate) fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(&zstd::decode_all(bytes).ok()?).ok()
}
