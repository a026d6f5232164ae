//! A [`Past`] in two files, so that a change writes little while the streams stand still.
//!
//! A past grows with every change. So `earlier.bin` has all that was known before the hold, and is staged with the
//! plan. `past.bin` then has only an *outline*: the earlier plans without their columns, states and models, and what
//! the change itself has added. The new model's text is in `model.bin`.

use crate::past::{Chapter, Edition, FirstState, Kept, Past};
use crate::{At, Error, ModelText, inventory, names, stored};
use std::collections::BTreeMap;
use std::path::Path;

/// Up to release 0.6.0, that of a `past.bin` with an outline.
const OUTLINE_OF_0_6: u32 = 5;
const ZSTD_LEVEL: i32 = 3;

/// By zone of an earlier plan, the tick below which its outputs have been pruned.
pub type Prunes = BTreeMap<u32, u64>;

impl Past {
    /// All that a change needs of it in order to add a chapter and an edition.
    pub fn outline(&self) -> Self {
        let edition = |it: &Edition| Edition {
            model: it.model.left_out(),
            state: FirstState::Initial,
            ..*it
        };
        let chapter = |it: &Chapter| Chapter {
            inputs: Vec::new(),
            streams: Vec::new(),
            heads: it.heads.clone(),
            closing: None,
            ..*it
        };
        let placement = self.placements.last_key_value().map(|(&at, it)| (at, it.clone()));
        Self {
            editions: self.editions.iter().map(edition).collect(),
            chapters: self.chapters.iter().map(chapter).collect(),
            sites: self.sites.clone(),
            base: self.base,
            placements: placement.into_iter().collect(),
            safety: self
                .safety
                .iter()
                .next_back()
                .map(|(&at, it)| (at, it.clone()))
                .into_iter()
                .collect(),
            stamp: None,
        }
    }

    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let path = dir.join(names::PAST);
        net::files::write_private(&path, &self.encode()).at(&path)
    }

    /// The bytes of a `past.bin` that has all of it.
    pub fn encode(&self) -> Vec<u8> {
        stored::encode(&(None::<Prunes>, self, &self.safety))
    }

    /// The bytes of `earlier.bin`.
    pub fn encode_as_earlier(&self) -> Vec<u8> {
        zstd::encode_all(&self.encode()[..], ZSTD_LEVEL).expect("a vector has room")
    }

    /// The bytes of `past.bin`, for an outline whose last edition is the plan's.
    pub fn encode_as_outline(&self, prunes: &Prunes) -> Vec<u8> {
        stored::encode(&(Some(prunes), self, &self.safety))
    }

    /// The outline or the whole past in bytes that have been checked, or have just been made.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let format = u32::from_le_bytes(*bytes.first_chunk()?);
        Some(decode(format, bytes.get(stored::HEADER as usize..)?).ok()?.1)
    }

    /// How many plans came before that of a directory.
    pub(crate) fn count_plans(dir: &Path) -> Result<usize, Error> {
        Ok(read_file(dir)?.1.chapters.len())
    }

    pub(crate) fn read(dir: &Path) -> Result<Self, Error> {
        let (stamp, (prunes, mut past)) = (Self::stamp(dir), read_file(dir)?);
        if let Some(prunes) = prunes {
            past.fill(read_earlier(dir)?, stored::read(&dir.join(names::MODEL))?);
            past.prune(&prunes, past.chapters.len().saturating_sub(1));
            past.thin_out();
        }
        Ok(Self { stamp, ..past })
    }

    fn fill(&mut self, earlier: Self, model: ModelText) {
        self.editions.last_mut().into_iter().zip([model]).for_each(|(it, model)| it.model = model);
        self.editions.iter_mut().zip(earlier.editions).for_each(|(it, whole)| *it = whole);
        self.chapters.iter_mut().zip(earlier.chapters).for_each(|(it, whole)| *it = whole);
        self.placements.extend(earlier.placements);
        self.safety.extend(earlier.safety);
    }

    /// The tick from which no stream has lost a value to a prune or to the floor.
    pub fn first_whole_tick(&self) -> u64 {
        let (mut ends, mut first) = (BTreeMap::new(), self.floor());
        for chapter in &self.chapters {
            for Kept { column, ticks, .. } in &chapter.streams {
                let from = self.editions[chapter.edition].first_tick_of(&column.name);
                if ticks.start > ends.insert(&column.name, ticks.end).unwrap_or(0).max(from) {
                    first = first.max(ticks.start);
                }
            }
        }
        first
    }

    /// Has each stream of the first so many chapters begin after what has been pruned.
    pub fn prune(&mut self, prunes: &Prunes, chapters: usize) {
        for kept in self.chapters[..chapters].iter_mut().flat_map(|it| &mut it.streams) {
            let pruned = prunes.get(&kept.zone).copied().unwrap_or(0);
            kept.ticks.start = pruned.clamp(kept.ticks.start, kept.ticks.end);
        }
    }
}

/// Only an outline has prunes.
fn decode(format: u32, body: &[u8]) -> postcard::Result<(Option<Prunes>, Past)> {
    match format {
        9.. => postcard::from_bytes(body)
            .map(|(prunes, past, safety)| (prunes, Past { safety, ..past })),
        OUTLINE_OF_0_6 => stored::decode_earlier(body).map(|(prunes, past)| (Some(prunes), past)),
        _ => stored::decode_earlier(body).map(|past| (None, past)),
    }
}

fn read_file(dir: &Path) -> Result<(Option<Prunes>, Past), Error> {
    let path = dir.join(names::PAST);
    if !path.try_exists().at(&path)? {
        return Ok(Default::default());
    }
    let decode = |found, body: &[u8]| match found {
        stored::EARLIER_FORMAT.. => decode(found, body).map(Ok),
        _ => Ok(Err(found)),
    };
    let outdated = |found| Error::Format { path: path.clone(), found, newest: stored::FORMAT };
    stored::read_up_to(&path, stored::FORMAT, decode)?.map_err(outdated)
}

fn read_earlier(dir: &Path) -> Result<Past, Error> {
    inventory::check(dir, &[names::EARLIER])?;
    let path = dir.join(names::EARLIER);
    let bytes = std::fs::File::open(&path).and_then(zstd::decode_all).at(&path)?;
    Past::decode(&bytes).ok_or_else(|| stored::damaged(&path, "it has no past"))
}
