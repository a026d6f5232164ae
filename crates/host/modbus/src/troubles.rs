//! What is wrong with one device. Each trouble is told when it begins and when it has ended.

use crate::faults::Causes;
use crate::map::Duty;
use field::since_boot;
use std::collections::BTreeMap;
use std::time::Duration;

/// A trouble that comes back within this time is the same one.
const CALM: Duration = Duration::from_secs(2);
/// Writes that have failed over so long a time are a fault. One that times out and is sent again is none.
const FAULT: Duration = Duration::from_millis(250);

pub struct Troubles {
    pub server: String,
    tell: fn(String),
    /// By its unit if it has one, and what tells it from others.
    seen: BTreeMap<(Option<u8>, String), Trouble>,
    /// For each unit whose writes fail: when that was first and last seen.
    unwritten: BTreeMap<u8, [Duration; 2]>,
}

struct Trouble {
    text: String,
    first: Duration,
    last: Duration,
    /// Whether it is one lamp's, and not the device's.
    is_of_lamp: bool,
}

impl Troubles {
    pub fn new(server: &str, tell: fn(String)) -> Self {
        Self { server: server.into(), tell, seen: BTreeMap::new(), unwritten: BTreeMap::new() }
    }

    /// `what` tells it from others. Only its first `detail` is told.
    pub fn note(&mut self, unit: Option<u8>, what: &str, detail: &str) {
        self.add((unit, what.into()), detail, false);
    }

    /// For an output that is not written the values that it has.
    pub fn note_held(&mut self, name: &str, duty: Duty, cause: &str) {
        let kept = if duty == Duty::Hold { "last" } else { "safe" };
        self.add((None, format!("`{name}` is held at its {kept} value")), cause, true);
    }

    fn add(&mut self, key: (Option<u8>, String), detail: &str, is_of_lamp: bool) {
        if let Some(known) = self.seen.get_mut(&key) {
            known.last = since_boot();
            return;
        }
        let text = [&key.1, detail].join(if detail.is_empty() { "" } else { ": " });
        self.say(key.0, &text);
        self.seen
            .insert(key, Trouble { text, first: since_boot(), last: since_boot(), is_of_lamp });
    }

    /// Whether nothing about the device explains a lamp that is held.
    pub fn are_writes_sound(&self) -> bool {
        self.unwritten.is_empty()
    }

    /// For a unit that this gateway leads, and whose writes fail. None of its troubles ends meanwhile.
    pub fn note_unwritten(&mut self, unit: u8) {
        let now = since_boot();
        self.unwritten.entry(unit).or_insert([now; 2])[1] = now;
    }

    /// The latest of its troubles to begin.
    fn cause(&self, unit: u8) -> Option<&Trouble> {
        let own = self
            .seen
            .iter()
            .filter(|(key, it)| key.0.is_none_or(|it| it == unit) && !it.is_of_lamp);
        own.map(|it| it.1).max_by_key(|it| it.first)
    }

    pub fn faults(&self) -> Causes {
        let lasting = self.unwritten.iter().filter(|(_, [first, last])| *last >= *first + FAULT);
        let cause = |unit| self.cause(unit).map_or("its writes fail", |it| &it.text).into();
        lasting.map(|(&unit, _)| (unit, cause(unit))).collect()
    }

    pub fn tell_ended(&mut self) {
        let now = since_boot();
        self.unwritten.retain(|_, [_, last]| now <= *last + CALM);
        let is_failing = |unit: Option<u8>| unit.is_some_and(|it| self.unwritten.contains_key(&it));
        let ended = self.seen.extract_if(.., |key, it| now > it.last + CALM && !is_failing(key.0));
        let ended = Vec::from_iter(ended);
        for ((unit, what), _) in ended {
            self.say(unit, &format!("well again, after \"{what}\""));
        }
    }

    pub fn say(&self, unit: Option<u8>, text: &str) {
        let unit = unit.map(|unit| format!(", unit {unit}")).unwrap_or_default();
        (self.tell)(format!("{}{unit}: {text}", self.server));
    }
}
