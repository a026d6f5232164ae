//! A driver's inputs or streams by name. Their numbers, and the meaning of their bits, outlast a
//! change of model.
//!
//! An enum keeps the constructors that the driver first saw, in their order, and gains later ones
//! at its end. Bits are translated by name on their way to and from the cells. An integer's bits are
//! not translated, so an integer that has had negative values cannot come to have values of 2^63 and more, or the reverse.

use crate::Error;
use crate::catalogue::Signal;
use std::collections::HashMap;
use std::mem::discriminant;
use trace::{Hint, Kind};

pub(crate) struct Signals<T> {
    what: &'static str,
    pub entries: Vec<Entry<T>>,
    numbers: HashMap<String, usize>,
    /// The numbers of each port's signals, in the order of its cells.
    pub carried: Vec<Vec<usize>>,
}

pub(crate) struct Entry<T> {
    /// As the driver sees it.
    pub signal: Signal,
    /// Its type in the cells, where that differs.
    present: Option<Kind>,
    /// Whether an integer's highest bit stands for a sign, once some type of it has used that bit.
    is_signed: Option<bool>,
    /// Where the catalogue lists it.
    pub position: usize,
    /// Each port that carries it, and its place there. None does once a change has dropped it.
    pub places: Vec<(usize, usize)>,
    /// Some, once the driver uses it.
    pub state: Option<T>,
}

impl<T> Entry<T> {
    /// None for a value that the present model's type lacks.
    pub fn to_cells(&self, bits: u64) -> Option<u64> {
        let own = &self.signal.column.kind;
        let Some(present) = &self.present else { return own.contains(bits).then_some(bits) };
        own.convert(bits, present)
    }

    pub fn to_driver(&self, bits: u64) -> u64 {
        let own = &self.signal.column.kind;
        self.present.as_ref().map_or(bits, |present| present.widen(bits, own))
    }

    /// Whether all bits that the driver may hold keep their meaning in this type.
    fn can_follow(&self, kind: &Kind) -> bool {
        discriminant(&self.signal.column.kind) == discriminant(kind)
            && self.is_signed.zip(is_signed(kind)).is_none_or(|(own, other)| own == other)
    }

    fn update(&mut self, Signal { column, safe }: &Signal) {
        self.is_signed = self.is_signed.or(is_signed(&column.kind));
        match (&mut self.signal.column.kind, &column.kind) {
            (Kind::Enum(own), Kind::Enum(present)) => {
                let new = present.iter().filter(|&name| !own.contains(name));
                *own = own.iter().chain(new).cloned().collect();
            }
            (own, present) => *own = present.clone(),
        }
        self.present = (self.signal.column.kind != column.kind).then(|| column.kind.clone());
        self.signal.safe = safe.map(|bits| self.to_driver(bits));
    }
}

fn is_signed(kind: &Kind) -> Option<bool> {
    let &Kind::Int { min, max } = kind else { return None };
    (min < 0 || max > i64::MAX.into()).then_some(min < 0)
}

impl<T> Signals<T> {
    pub fn new(what: &'static str) -> Self {
        Self { what, entries: Vec::new(), numbers: HashMap::new(), carried: Vec::new() }
    }

    /// Takes a new catalogue's signals, and each port's list of positions among them. Tells of
    /// those in use that it drops. A signal that is not served counts as dropped.
    pub fn update<'a>(
        &mut self,
        signals: &[Signal],
        ports: impl Iterator<Item = &'a Vec<usize>>,
        is_served: impl Fn(&str) -> bool,
    ) -> Vec<Error> {
        let is_used = |entry: &Entry<T>| entry.state.is_some() && !entry.places.is_empty();
        let used = Vec::from_iter((0..self.entries.len()).filter(|&it| is_used(&self.entries[it])));
        self.entries.iter_mut().for_each(|entry| entry.places.clear());
        self.carried.clear();
        for (port, positions) in ports.enumerate() {
            let numbers = positions.iter().enumerate().map(|(place, &position)| {
                let number = self.follow(&signals[position]);
                self.entries[number].position = position;
                if is_served(&signals[position].column.name) {
                    self.entries[number].places.push((port, place));
                }
                number
            });
            let numbers = numbers.collect();
            self.carried.push(numbers);
        }
        let dropped = used.into_iter().filter(|&it| self.entries[it].places.is_empty());
        dropped.map(|number| Error::Changed(self.name(number).into())).collect()
    }

    /// The number of the entry with its name and class of type, which is new if there was none.
    fn follow(&mut self, signal: &Signal) -> usize {
        let known = self.numbers.get(&signal.column.name).copied();
        if let Some(number) = known.filter(|&it| self.entries[it].can_follow(&signal.column.kind)) {
            self.entries[number].update(signal);
            return number;
        }
        self.numbers.insert(signal.column.name.clone(), self.entries.len());
        let signal = signal.clone();
        self.entries.push(Entry {
            is_signed: is_signed(&signal.column.kind),
            signal,
            present: None,
            position: 0,
            places: vec![],
            state: None,
        });
        self.entries.len() - 1
    }

    /// A signal that the driver has used is still found after a change has dropped it.
    pub fn get(&self, name: &str) -> Option<usize> {
        let is_known = |entry: &Entry<T>| entry.state.is_some() || !entry.places.is_empty();
        self.numbers.get(name).copied().filter(|&it| is_known(&self.entries[it]))
    }

    /// The error has a hint, which takes a search of all names.
    pub fn find(&self, name: &str) -> Result<usize, Error> {
        self.get(name).ok_or_else(|| self.unknown(name))
    }

    pub fn matching(&self, pattern: &str) -> Result<Vec<usize>, Error> {
        let numbers =
            self.listed().into_iter().filter(|&it| trace::matches(pattern, self.name(it)));
        Some(Vec::from_iter(numbers))
            .filter(|numbers| !numbers.is_empty())
            .ok_or_else(|| self.unknown(pattern))
    }

    pub fn name(&self, number: usize) -> &str {
        &self.entries[number].signal.column.name
    }

    /// Those that some port carries, in the catalogue's order.
    fn listed(&self) -> Vec<usize> {
        let mut numbers = self.carried.concat();
        numbers.retain(|&number| !self.entries[number].places.is_empty());
        numbers.sort_by_key(|&number| self.entries[number].position);
        numbers.dedup();
        numbers
    }

    pub fn hint(&self, name: &str) -> Hint {
        Hint::new(name, self.listed().into_iter().map(|number| self.name(number)))
    }

    fn unknown(&self, name: &str) -> Error {
        let name = trace::excerpt(name);
        Error::Unknown { what: self.what, hint: self.hint(&name), name }
    }
}
