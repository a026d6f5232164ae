//! A model check of "commit only changes": an entry promises that the input holds for some ticks, and a row that keeps
//! a committed promise is used with no commit of its own.
//!
//! The log is taken as checked: a commit needs the latest epoch and must extend what is stored, and a new writer adopts
//! what is committed and any part of the rest. Every writer goes on for ever, and a reader may take any row at any time.

use std::collections::{HashSet, VecDeque};

const TICKS: usize = 4;
const HOLD: usize = 2;
const EPOCHS: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
struct Entry {
    value: bool,
    /// The last tick that it promises.
    through: u8,
}

#[derive(Clone, Default, PartialEq, Eq, Hash, Debug)]
struct Writer {
    /// One entry for each tick.
    log: Vec<Entry>,
    adopted: u8,
    known_committed: u8,
}

#[derive(Clone, Default, PartialEq, Eq, Hash, Debug)]
struct World {
    /// One for each epoch.
    writers: Vec<Writer>,
    stored: Vec<Entry>,
    committed: u8,
    /// The values that readers may have used.
    used: [Option<bool>; TICKS],
    /// An image of the first writer's memory.
    image: Option<Writer>,
}

#[derive(Clone, Copy)]
struct Rules {
    hold: usize,
    successor_keeps_promises: bool,
    writer_keeps_promises: bool,
    has_images: bool,
}

impl Writer {
    fn usable(&self) -> impl Iterator<Item = (usize, bool)> {
        let known = usize::from(self.known_committed);
        let promise = self.log[..known].last().copied();
        let keeps = move |&(tick, it): &(usize, &Entry)| {
            tick < known
                || promise.is_some_and(|last| last.value == it.value && tick <= last.through.into())
        };
        self.log.iter().enumerate().take_while(keeps).map(|(tick, it)| (tick, it.value))
    }

    fn latches(&self, rules: Rules) -> Vec<Entry> {
        let tick = self.log.len();
        let inherited = self.log[..self.adopted.into()].last();
        let binding = [
            inherited.filter(|_| rules.successor_keeps_promises),
            self.log.last().filter(|_| rules.writer_keeps_promises),
        ];
        match binding.into_iter().flatten().find(|it| tick <= it.through.into()) {
            _ if tick == TICKS => Vec::new(),
            Some(&held) => vec![held],
            None => [false, true]
                .map(|value| Entry { value, through: (tick + rules.hold) as u8 })
                .into(),
        }
    }
}

impl World {
    fn successors(&self, rules: Rules) -> Vec<(String, Self)> {
        let mut all = Vec::new();
        let mut add = |name: String, change: &dyn Fn(&mut Self)| {
            let mut next = self.clone();
            change(&mut next);
            all.push((name, next));
        };
        for (epoch, writer) in self.writers.iter().enumerate() {
            for entry in writer.latches(rules) {
                let name = format!("{epoch} latches {} at {}", entry.value, writer.log.len());
                add(name, &|it| it.writers[epoch].log.push(entry));
            }
        }
        let (epoch, writer) = (self.writers.len() - 1, self.writers.last().unwrap());
        if writer.log.starts_with(&self.stored) && writer.log.len() > self.stored.len() {
            add("one more is stored".into(), &|it| it.stored.push(writer.log[it.stored.len()]));
        }
        if writer.log.starts_with(&self.stored) {
            add("those are committed".into(), &|it| {
                it.committed = it.stored.len() as u8;
                it.writers[epoch].known_committed = it.committed;
            });
        }
        for length in (self.committed..=self.stored.len() as u8).filter(|_| epoch + 1 < EPOCHS) {
            add(format!("{} adopts {length}", epoch + 1), &|it| {
                it.stored.truncate(length.into());
                let log = it.stored.clone();
                it.writers.push(Writer { log, adopted: length, known_committed: 0 });
            });
        }
        match &self.image {
            Some(image) => add("0 is put back".into(), &|it| it.writers[0] = image.clone()),
            None if rules.has_images => {
                add("0 is imaged".into(), &|it| it.image = Some(it.writers[0].clone()));
            }
            None => {}
        }
        all
    }

    /// Returns whether each tick still has one value.
    fn show_rows(&mut self) -> bool {
        let mut rows = self.writers.iter().flat_map(Writer::usable);
        rows.all(|(tick, value)| *self.used[tick].get_or_insert(value) == value)
    }
}

/// The number of states, or a shortest way to two values of one tick.
fn search(rules: Rules) -> Result<usize, Vec<String>> {
    let first = World { writers: vec![Writer::default()], ..World::default() };
    let (mut seen, mut queue) = (HashSet::from([first.clone()]), VecDeque::from([(first, 0)]));
    let mut steps = vec![(0, String::new())];
    while let Some((world, at)) = queue.pop_front() {
        for (name, mut next) in world.successors(rules) {
            if !next.show_rows() {
                let before = std::iter::successors(Some(at), |&it| Some(steps[it].0));
                let mut way =
                    Vec::from_iter(before.take_while(|&it| it > 0).map(|it| steps[it].1.clone()));
                way.reverse();
                return Err([way, vec![name]].concat());
            }
            if seen.insert(next.clone()) {
                steps.push((at, name));
                queue.push_back((next, steps.len() - 1));
            }
        }
    }
    Ok(seen.len())
}

const SKETCH: Rules = Rules {
    hold: HOLD,
    successor_keeps_promises: true,
    writer_keeps_promises: false,
    has_images: false,
};

#[test]
fn it_is_safe_through_takeovers_only_if_a_successor_keeps_the_promise() {
    assert!(dbg!(search(SKETCH)).is_ok());
    assert!(dbg!(search(Rules { successor_keeps_promises: false, ..SKETCH })).is_err());
}

#[test]
fn a_writer_that_is_put_back_is_safe_only_if_no_promise_can_be_broken() {
    let imaged = Rules { has_images: true, ..SKETCH };
    assert!(dbg!(search(imaged)).is_err());
    assert!(dbg!(search(Rules { writer_keeps_promises: true, ..imaged })).is_ok());
}
