//! Finds each input's last command under the plans that have ended, so that the next plan gives none an earlier tick.

use client::Libraries;
use deploy::past::Chapter;
use std::collections::HashMap;
use volumes::{Column, Head, Name, Volume};

pub struct LastCommands<'a> {
    chapters: Vec<&'a Chapter>,
    libraries: &'a Libraries,
    /// None for one that cannot be read.
    heads: HashMap<Name, Option<Head>>,
    /// By chapter, the inputs' positions.
    positions: HashMap<usize, HashMap<&'a str, u32>>,
}

impl<'a> LastCommands<'a> {
    /// The `rests` end the last chapter, if no shelf has its heads yet.
    pub fn new(
        chapters: impl IntoIterator<Item = &'a Chapter>,
        libraries: &'a Libraries,
        rests: &[Volume],
    ) -> Self {
        let heads = rests.iter().map(|it| (it.name(), it.head())).collect();
        Self { chapters: Vec::from_iter(chapters), libraries, heads, positions: HashMap::new() }
    }

    /// Its tick, if that is `from` or later. Where a volume cannot be read, the input's last tick may be a command's.
    pub fn since(&mut self, input: &str, from: u64) -> Option<u64> {
        for (number, &chapter) in self.chapters.iter().enumerate().rev() {
            let names = || chapter.inputs.iter().map(|it| &*it.column.name).zip(0..).collect();
            let position = *self.positions.entry(number).or_insert_with(names).get(input)?;
            let (kept, column) = (&chapter.inputs[position as usize], Column::Input(position));
            let last = kept.ticks.end.checked_sub(1).filter(|&it| it >= from)?;
            let (library, name) = (self.libraries.of(kept.zone), chapter.heads[kept.zone as usize]);
            let Some(head) = self.heads.entry(name).or_insert_with(|| library.head(name).ok())
            else {
                return Some(last);
            };
            if head.contents.commands.last_number(column).is_some() {
                let found = library.last_command(head, column, from).unwrap_or(Some(last));
                return found.map(|it| it.min(last));
            }
        }
        None
    }
}
