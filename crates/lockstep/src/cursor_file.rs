//! The file in which `watch --cursor` keeps its place: a line for each stream, with its bookmark.

use crate::exit::refuse;
use anyhow::Context;
use client::watch::{Bookmark, Event, Watch};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(200);
/// So many values are printed between two looks at the time.
const PIECE: usize = 256;

pub struct CursorFile {
    path: PathBuf,
    /// By name, so that the lines of streams that are not watched this time stay.
    pub bookmarks: BTreeMap<String, Bookmark>,
    written: Instant,
    is_behind: bool,
}

impl CursorFile {
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let text = match std::fs::read_to_string(&path) {
            Ok(text) => text,
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            Err(error) => refuse!("cannot read {}: {error}", path.display()),
        };
        let mut bookmarks = BTreeMap::new();
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
        for (number, line) in lines.filter(|(_, line)| !line.is_empty()) {
            let parts = line
                .rsplit_once(' ')
                .and_then(|(name, it)| Some((name.to_owned(), it.parse().ok()?)));
            let Some((name, bookmark)) = parts else {
                refuse!(
                    "{}:{number}: this is not a cursor that `watch` has written",
                    path.display()
                );
            };
            bookmarks.insert(name, bookmark);
        }
        Ok(Self { path, bookmarks, written: Instant::now(), is_behind: false })
    }

    /// Has `print` print the events, a few values at a time, so that the file keeps up with a slow reader.
    pub fn follow(
        &mut self,
        watch: &mut Watch,
        events: Vec<Event>,
        mut print: impl FnMut(&Watch, &[Event]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.begin(watch, &events)?;
        let (mut piece, mut count) = (Vec::new(), 0);
        for event in events.into_iter().flat_map(|event| event.split(PIECE)) {
            count += if let Event::Values { values, .. } = &event { values.len() } else { 1 };
            piece.push(event);
            if count >= PIECE {
                print(watch, &piece)?;
                self.note(watch, &std::mem::take(&mut piece))?;
                count = 0;
            }
        }
        print(watch, &piece)?;
        self.note(watch, &piece)
    }

    /// A stream's place is on disk before its first value is printed. The next watch might begin later.
    fn begin(&mut self, watch: &mut Watch, events: &[Event]) -> anyhow::Result<()> {
        let known = self.bookmarks.len();
        for event in events {
            let &Event::Values { stream, first, .. } = event else { continue };
            let compared = watch.take_bookmark(stream);
            let name = &watch.legend().column(stream).name;
            if compared.is_some() || !self.bookmarks.contains_key(name) {
                self.bookmarks.insert(name.clone(), compared.unwrap_or(Bookmark::before(first)));
                self.is_behind = true;
            }
        }
        if self.bookmarks.len() > known { self.write() } else { Ok(()) }
    }

    /// Once the events have been printed.
    fn note(&mut self, watch: &Watch, events: &[Event]) -> anyhow::Result<()> {
        for event in events {
            let Event::Values { stream, first, values, kind, pedigree, .. } = event else {
                continue;
            };
            let bookmark = self.bookmarks.get_mut(&watch.legend().column(*stream).name);
            let bookmark = bookmark.expect("the stream has begun");
            bookmark.turn_to(*first, *pedigree);
            bookmark.push(*first, values, kind);
            self.is_behind = true;
        }
        if self.written.elapsed() >= PERIOD { self.write() } else { Ok(()) }
    }

    pub fn write(&mut self) -> anyhow::Result<()> {
        if std::mem::take(&mut self.is_behind) {
            let text =
                String::from_iter(self.bookmarks.iter().map(|(name, it)| format!("{name} {it}\n")));
            let path = std::path::absolute(&self.path)?;
            net::files::write_private(&path, text.as_bytes())
                .with_context(|| format!("cannot write {}", self.path.display()))?;
        }
        self.written = Instant::now();
        Ok(())
    }
}
