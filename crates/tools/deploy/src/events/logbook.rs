//! The files of [`Observation`]s that a host keeps: its own, and copies of other hosts'.
//!
//! A file is a set of lines that only grows. So any two copies of it can be merged, in any order. Each line
//! has a checksum, and one that fails it counts for nothing.

use super::{Fact, Observation, boots};
use crate::error::{At, Error};
use crate::names;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// The file with the names of the last two pages that the host has begun, one to a line.
const OWN_PAGE: &str = "own-page";

/// Names a file with consecutive observations that one process wrote down on one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Page {
    /// Since 1970, in UTC. No line is of a later day.
    pub day: u64,
    pub writer: u64,
}

impl Page {
    pub fn day_of(time_ms: u64) -> u64 {
        time_ms / DAY_MS
    }

    pub fn name(self) -> String {
        format!("{}-{:016x}", self.day, self.writer)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (day, writer) = name.split_once('-')?;
        Some(Self { day: day.parse().ok()?, writer: u64::from_str_radix(writer, 16).ok()? })
    }
}

/// The bytes that a logbook has of each page.
pub type Lengths = BTreeMap<Page, u64>;

/// Some or all lines of each of some pages.
pub type Excerpts = Vec<(Page, Vec<u8>)>;

impl Observation {
    pub fn line(&self) -> Vec<u8> {
        let json = serde_json::to_string(self).expect("it serializes");
        format!("{:016x} {json}\n", xxh3_64(json.as_bytes())).into()
    }

    /// Those of the sound lines.
    pub fn all_in(text: &[u8]) -> impl Iterator<Item = Self> {
        lines(text).filter_map(|(_, json)| serde_json::from_str(json).ok())
    }
}

/// Each sound line, and its JSON.
fn lines(text: &[u8]) -> impl Iterator<Item = (&[u8], &str)> {
    text.split_inclusive(|&byte| byte == b'\n').filter_map(|line| {
        let (sum, json) = str::from_utf8(line).ok()?.strip_suffix('\n')?.split_once(' ')?;
        (u64::from_str_radix(sum, 16) == Ok(xxh3_64(json.as_bytes()))).then_some((line, json))
    })
}

/// Whether no line is damaged or missing altogether.
pub(super) fn is_sound(text: &[u8]) -> bool {
    !text.is_empty() && lines(text).map(|it| it.0.len()).sum::<usize>() == text.len()
}

#[derive(Clone, Debug)]
pub struct Logbook(PathBuf);

impl Logbook {
    /// That of a run, a host's data or bundle, or a backup.
    pub fn within(dir: &Path) -> Self {
        Self(dir.join(names::EVENTS))
    }

    fn path(&self, page: Page) -> PathBuf {
        self.0.join(page.name())
    }

    pub fn pages(&self) -> Lengths {
        let page = |file: fs::DirEntry| {
            Some((Page::parse(file.file_name().to_str()?)?, file.metadata().ok()?.len()))
        };
        fs::read_dir(&self.0).into_iter().flatten().flatten().filter_map(page).collect()
    }

    /// The same without damaged lines. It reads every page.
    pub fn sound_lengths(&self) -> Lengths {
        let length = |page| lines(&self.read(page)).map(|it| it.0.len() as u64).sum();
        self.pages().into_keys().map(|page| (page, length(page))).collect()
    }

    pub fn length(&self, page: Page) -> u64 {
        self.path(page).metadata().map_or(0, |it| it.len())
    }

    /// Nothing if it cannot be read: other hosts have copies.
    pub fn read(&self, page: Page) -> Vec<u8> {
        fs::read(self.path(page)).unwrap_or_default()
    }

    pub fn read_all(&self) -> Excerpts {
        self.read_some(&|_, _| true)
    }

    /// `is_wanted` gets each page's length too.
    pub fn read_some(&self, is_wanted: &impl Fn(Page, u64) -> bool) -> Excerpts {
        let pages = self.pages().into_iter().filter(|it| is_wanted(it.0, it.1));
        pages.map(|(page, _)| (page, self.read(page))).collect()
    }

    /// The last `count` by their dates, with the placements on their pages. It reads only the days that have them.
    pub fn latest(&self, count: usize) -> BTreeSet<Observation> {
        let (mut all, mut last_day) = (BTreeSet::new(), u64::MAX);
        for page in self.pages().into_keys().rev() {
            if all.len() >= count && page.day < last_day {
                break;
            }
            all.extend(Observation::all_in(&self.read(page)));
            last_day = page.day;
        }
        let is_kept =
            |it: &(Observation, _)| it.1 < count || matches!(it.0.fact, Fact::Placed { .. });
        all.into_iter().rev().zip(0..).filter(is_kept).map(|it| it.0).collect()
    }

    /// The last observation that a host has itself written here. Copies that came back from its keepers do not count.
    pub fn last_of(&self, host: &str) -> Option<Observation> {
        // A backup and the logbook of an earlier release name no page.
        let pages =
            self.own_page().map_or_else(|| self.pages().into_keys().collect(), |page| vec![page]);
        pages.chunk_by(|a, b| a.day == b.day).rev().find_map(|day| {
            let texts = Vec::from_iter(day.iter().map(|&page| self.read(page)));
            let all = texts.iter().flat_map(|text| Observation::all_in(text)).collect();
            Some(boots(&all, &BTreeSet::new()).get(host)?.last()?.last().clone())
        })
    }

    /// The last page that the host has written to. It may have died just after it named another.
    fn own_page(&self) -> Option<Page> {
        let names = fs::read_to_string(self.0.join(OWN_PAGE)).ok()?;
        let is_written = |&page: &Page| Observation::all_in(&self.read(page)).next().is_some();
        let mut pages = names.lines().filter_map(Page::parse);
        pages.clone().rfind(is_written).or(pages.next())
    }

    /// Names the page that the host itself is about to write to.
    pub fn mark_as_own(&self, page: Page) -> Result<(), Error> {
        let path = self.0.join(OWN_PAGE);
        let pages = self.own_page().into_iter().chain([page]);
        let names = String::from_iter(pages.map(|it| it.name() + "\n"));
        net::files::create_private_dir(&self.0).at(&self.0)?;
        net::files::write_private(&path, names.as_bytes()).at(&path)
    }

    /// Gives some [lone](Observation::lone) observations a page of their own.
    pub fn add_page(&self, observations: &[Observation]) -> Result<(), Error> {
        let Some(time_ms) = observations.iter().map(|it| it.time_ms).max() else { return Ok(()) };
        let lines = Vec::from_iter(observations.iter().flat_map(Observation::line));
        self.append(Page { day: Page::day_of(time_ms), writer: rand::random() }, &lines)
    }

    /// Adds lines that the page lacks, durably. After a failure, they may be added again.
    pub fn append(&self, page: Page, lines: &[u8]) -> Result<(), Error> {
        let path = self.path(page);
        let append = || {
            let is_new = !path.exists();
            is_new.then(|| net::files::create_private_dir(&self.0)).transpose()?;
            let mut file =
                File::options().create(true).read(true).append(true).mode(0o600).open(&path)?;
            if is_torn(&file)? {
                file.write_all(b"\n")?;
            }
            file.write_all(lines).and_then(|()| file.sync_data())?;
            if is_new { net::files::sync(&self.0) } else { Ok(()) }
        };
        append().at(&path)
    }

    /// Adds those of the sound lines of another copy that this one lacks, and returns them.
    pub fn merge(&self, page: Page, text: &[u8]) -> Result<Vec<u8>, Error> {
        let own = if text.is_empty() { Vec::new() } else { self.read(page) };
        let offered = Vec::from_iter(lines(text).map(|it| it.0));
        // A line that equals a sound one is sound, so a long page needs no checking for a few new lines.
        let mut lacking = FxHashSet::from_iter(offered.iter().copied());
        own.split_inclusive(|&byte| byte == b'\n').for_each(|line| _ = lacking.remove(line));
        let new = Vec::from_iter(offered.into_iter().filter(|it| lacking.remove(it))).concat();
        if new.is_empty() { Ok(new) } else { self.append(page, &new).map(|()| new) }
    }

    pub fn merge_all(&self, excerpts: &Excerpts) -> Result<(), Error> {
        excerpts.iter().try_for_each(|(page, text)| self.merge(*page, text).map(drop))
    }

    /// A page that stays only takes room.
    pub fn delete(&self, page: Page) {
        let _ = fs::remove_file(self.path(page));
    }

    /// The file in which a host keeps the ages of its pages.
    pub fn ages_file(&self) -> PathBuf {
        self.0.join("ages")
    }
}

fn is_torn(file: &File) -> io::Result<bool> {
    let Some(last) = file.metadata()?.len().checked_sub(1) else { return Ok(false) };
    let mut byte = [0];
    std::os::unix::fs::FileExt::read_exact_at(file, &mut byte, last)?;
    Ok(byte != *b"\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(time_ms: u64) -> Vec<u8> {
        Observation { time_ms, host: "north".into(), fact: Fact::Stopped, stamp: None }.line()
    }

    fn times(logbook: &Logbook, count: usize) -> Vec<u64> {
        logbook.latest(count).into_iter().map(|it| it.time_ms).collect()
    }

    #[test]
    fn a_cut_or_a_flipped_bit_costs_only_the_lines_that_it_touches_and_a_merge_mends_it() {
        let (dir, page) = (tempfile::tempdir().unwrap(), Page { day: 0, writer: 7 });
        let (logbook, whole) = (Logbook::within(dir.path()), [1, 2, 3].map(line).concat());
        logbook.append(page, &whole).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for (damaged, least) in [(&whole[..at], at / line(1).len()), (&flipped, 1)] {
                fs::write(logbook.path(page), damaged).unwrap();
                let left = times(&logbook, 9);
                assert!(left.len() >= least && left.iter().all(|it| [1, 2, 3].contains(it)));
                logbook.merge(page, &whole).unwrap();
                assert_eq!(times(&logbook, 9), [1, 2, 3]);
            }
        }
        assert!(logbook.merge(page, &whole).unwrap().is_empty());
    }

    #[test]
    fn a_host_that_dies_at_any_step_of_beginning_a_page_finds_its_last_observation() {
        let dir = tempfile::tempdir().unwrap();
        let logbook = Logbook::within(dir.path());
        let last = || logbook.last_of("north").map(|it| it.time_ms);
        for time_ms in 0..3 {
            for writer in [10 + time_ms, time_ms] {
                logbook.mark_as_own(Page { day: 0, writer }).unwrap();
                assert_eq!(last(), time_ms.checked_sub(1));
            }
            logbook.append(Page { day: 0, writer: time_ms }, &line(time_ms)).unwrap();
            assert_eq!(last(), Some(time_ms));
        }
    }

    #[test]
    fn pages_are_read_by_whole_days() {
        let dir = tempfile::tempdir().unwrap();
        let logbook = Logbook::within(dir.path());
        for (day, writer) in [(9, 1), (10, 2), (10, 1), (11, 1)] {
            logbook.append(Page { day, writer }, &line(day * DAY_MS + 9 - writer)).unwrap();
        }
        assert_eq!(times(&logbook, 2), [10 * DAY_MS + 8, 11 * DAY_MS + 8]);
    }
}
