//! Which command gave an input its value, so that a client's doubt can be settled however much later.
//!
//! A volume's index lists its own commands. It also repeats the number of each input's last command, so that a search
//! reads only a few volumes.

use crate::Column;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A command that has been latched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// Its place among its input's commands under one plan, from 1.
    pub number: u64,
    pub id: u64,
    pub tick: u64,
}

/// For each input that has had a command in a chain: the last number, and the commands in one volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commands(BTreeMap<Column, (u64, Vec<Command>)>);

impl Commands {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What the next volume begins with.
    pub(crate) fn carried(&self) -> Self {
        Self(self.0.iter().map(|(&input, it)| (input, (it.0, Vec::new()))).collect())
    }

    pub(crate) fn add(&mut self, input: Column, commands: Vec<Command>) {
        self.0.extend(commands.last().map(|it| it.number).map(|last| (input, (last, commands))));
    }

    /// Whether this volume or an earlier volume has the command with this number.
    pub(crate) fn reach(&self, input: Column, number: u64) -> bool {
        self.0.get(&input).is_some_and(|it| it.0 >= number)
    }

    /// How many the chain has had, before this volume and with it.
    pub(crate) fn counts(&self) -> std::ops::Range<u64> {
        let all: u64 = self.0.values().map(|it| it.0).sum();
        all.saturating_sub(self.0.values().map(|it| it.1.len() as u64).sum())..all
    }

    /// Of the input's last command, in this volume or an earlier volume.
    pub fn last_number(&self, input: Column) -> Option<u64> {
        self.0.get(&input).map(|it| it.0)
    }

    /// Those in this volume.
    pub fn of(&self, input: Column) -> impl Iterator<Item = Command> {
        self.0.get(&input).into_iter().flat_map(|it| it.1.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Extent, Head, Library, Marks, Run, Shelf, Sources, Volume};

    const INPUT: Column = Column::Input(3);

    #[test]
    fn each_command_of_a_long_chain_is_found_and_a_lost_one_is_never_taken_for_absent() {
        let dir = tempfile::tempdir().unwrap();
        let (shelf, mut heads) = (Shelf::within(dir.path()), Vec::<Head>::new());
        let command = |number| Command { number, id: !number, tick: number * number };
        for tick in 0..70 {
            let commands = (1..9).map(command).filter(|it| it.tick == tick).collect();
            let run = Run { values: vec![0], times_ms: vec![0], commands, ..Run::default() };
            let extent = Extent { column: INPUT, next: tick + 1, last_ms: None, stop: None };
            let columns = [(extent, run)].into_iter();
            let volume = Volume::after(heads.last(), columns, Vec::new(), Marks::default());
            shelf.put(&volume).unwrap();
            heads.extend(volume.head());
        }
        let library = || Library::new(Sources::new([shelf.clone()]), 0);
        let find = |input, number| library().command(&heads[69], input, number).ok();
        assert!((1..9).all(|number| find(INPUT, number) == Some(Some(command(number)))));
        assert_eq!([find(INPUT, 9), find(Column::Input(4), 1)], [Some(None); 2]);
        let runs = library().read(heads[69].name, &[(INPUT, 4..16)], true).unwrap();
        assert_eq!(runs[0].commands, [2, 3].map(command));
        let all = |floor| {
            let latches: Result<Vec<_>, _> = library().latches(heads[69].name, floor).collect();
            latches.ok().map(|it| Vec::from_iter(it.concat().iter().rev().map(|it| it.command)))
        };
        assert_eq!(all(0), Some((1..9).map(command).collect()));

        std::fs::remove_file(shelf.path(heads[25].name)).unwrap();
        assert_eq!(find(INPUT, 5), None);
        assert_eq!([all(0), all(30)], [None, Some((6..9).map(command).collect())]);

        let last = |from| library().last_command(&heads[69], INPUT, from).ok();
        assert_eq!([last(64), last(65)], [Some(Some(64)), Some(None)]);
        heads[..=64].iter().for_each(|it| _ = std::fs::remove_file(shelf.path(it.name)));
        assert_eq!([last(60), last(67)], [None, Some(None)]);
    }
}
