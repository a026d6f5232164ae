//! When a run is over, by what the hosts of its recorders say.
//!
//! `stop` may miss hosts, and those that it has ended may be started again. So one host's farewell
//! is not the run's, and it counts only until that host is next heard running.

use deploy::Manifest;
use recorder::agreement::WITNESSES;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    Running,
    /// Its recorders are still up.
    Ended,
    Unreachable,
    /// It has ended, and has been unreachable since.
    Left,
}

/// The last word of each host of some zones' recorders.
#[derive(Default)]
pub struct Farewells {
    /// Each zone's hosts, by seat.
    zones: Vec<[u32; quorum::SEATS]>,
    words: BTreeMap<u32, Word>,
}

impl Farewells {
    /// Each host counts as running until it has been asked.
    pub fn new(manifest: &Manifest, zones: impl Iterator<Item = u32>) -> Self {
        let hosts = |zone: u32| manifest.zones[zone as usize].each_ref().map(|it| it.endpoint.host);
        Self::of(zones.map(hosts).collect())
    }

    fn of(zones: Vec<[u32; quorum::SEATS]>) -> Self {
        Self { words: zones.iter().flatten().map(|&host| (host, Word::Running)).collect(), zones }
    }

    /// None of these may be running either.
    pub fn including(mut self, hosts: impl Iterator<Item = u32>) -> Self {
        self.words.extend(hosts.map(|host| (host, Word::Running)));
        self
    }

    /// The same, with the farewells that its hosts have said under an earlier plan.
    pub fn after(mut self, earlier: &Self) -> Self {
        for (&host, word) in self.words.iter_mut().filter(|it| earlier.has_ended(*it.0)) {
            *word = earlier.words[&host];
        }
        self
    }

    pub fn hosts(&self) -> Vec<u32> {
        self.words.keys().copied().collect()
    }

    pub fn hear(&mut self, host: u32, word: Word) {
        let has_left = word == Word::Unreachable && self.has_ended(host);
        self.words.entry(host).and_modify(|it| *it = if has_left { Word::Left } else { word });
    }

    pub fn has_ended(&self, host: u32) -> bool {
        matches!(self.words.get(&host), Some(Word::Ended | Word::Left))
    }

    /// Such a host may be back, and not have been asked again yet.
    pub fn any_has_left(&self) -> bool {
        self.words.values().any(|&word| word == Word::Left)
    }

    pub fn any_runs(&self) -> bool {
        self.words.values().any(|&word| word == Word::Running)
    }

    /// Whether none runs, and those out of reach could not save a tick in any of the zones.
    pub fn is_over(&self) -> bool {
        let ended = |hosts: &[u32; 3]| hosts.iter().filter(|&&it| self.has_ended(it)).count();
        !self.zones.is_empty()
            && !self.any_runs()
            && self.zones.iter().all(|hosts| ended(hosts) >= WITNESSES)
    }
}

#[cfg(test)]
mod tests {
    use super::Word::*;
    use super::*;

    fn is_over(words: &[(u32, Word)]) -> bool {
        let mut farewells = Farewells::of(vec![[0, 1, 2]]);
        words.iter().for_each(|&(host, word)| farewells.hear(host, word));
        farewells.is_over()
    }

    #[test]
    fn a_run_is_over_only_after_two_farewells_that_still_hold_and_with_no_running_host() {
        assert!(is_over(&[(0, Ended), (0, Unreachable), (1, Ended), (2, Unreachable)]));
        assert!(!is_over(&[(0, Ended), (1, Ended)]));
        assert!(!is_over(&[(0, Ended), (1, Unreachable), (2, Unreachable)]));
        assert!(!is_over(&[
            (0, Ended),
            (1, Ended),
            (1, Running),
            (1, Unreachable),
            (2, Unreachable)
        ]));
    }
}
