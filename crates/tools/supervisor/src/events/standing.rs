//! The last turn of each declared alarm. One that stands keeps its start through a change and through a restart.

use deploy::events::AlarmTurn;
use std::collections::BTreeMap;

/// By signal, with whether a watcher has borne it out under the present plan.
#[derive(Default)]
pub struct Standing(BTreeMap<String, (AlarmTurn, bool)>);

impl Standing {
    /// Returns whether it is news. A watcher may go over ticks again, and a restore may have taken ticks back.
    pub fn take(&mut self, turn: &AlarmTurn, is_watched: bool) -> bool {
        let last = self.0.get(&turn.signal).map(|it| &it.0);
        let is_old = last.is_some_and(|it| turn.tick < it.tick && turn.saved_ms <= it.saved_ms);
        let is_news = !is_old && last.is_some_and(|it| it.is_on) != turn.is_on;
        let AlarmTurn { tick, saved_ms, is_on, .. } = *last.filter(|_| !is_news).unwrap_or(turn);
        let turn = AlarmTurn { tick, saved_ms, is_on, ..turn.clone() };
        self.0.insert(turn.signal.clone(), (turn, is_watched));
        is_news
    }

    pub fn end_watch(&mut self) {
        self.0.values_mut().for_each(|it| it.1 = false)
    }

    pub fn all(&self) -> impl Iterator<Item = (AlarmTurn, bool)> {
        self.0.values().cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_keeps_its_start_unless_it_has_ended_since() {
        let mut standing = Standing::default();
        let mut take = |(tick, saved_ms, is_on)| {
            let [signal, text, severity] = Default::default();
            let is_news =
                standing.take(&AlarmTurn { signal, text, severity, tick, saved_ms, is_on }, true);
            (is_news, standing.all().next().unwrap().0.tick)
        };
        let turns = [(1, 1, false), (5, 5, true), (9, 9, true), (3, 3, false), (3, 20, false)];
        assert_eq!(
            turns.map(&mut take),
            [(false, 1), (true, 5), (false, 5), (false, 5), (true, 3)]
        );
    }
}
