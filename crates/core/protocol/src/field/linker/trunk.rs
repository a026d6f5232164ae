//! The links into one controller. Those from one other controller are a *trunk*, and show one tick of their source.
//!
//! Only the values say which links those are, since their outputs may move without the reader's plan.

use super::history::{Entry, History};
use super::{LastTrains, LinkId, LinkedInput, Producer, Relayed, SourceTick};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;

/// A link that has had no new tick for so long, while another of its trunk has, may have ended.
const STOPPED: Duration = Duration::from_millis(100);
/// It holds the others back until one of their values has only so long left.
const RESERVE: Duration = Duration::from_millis(60);

/// They are sorted by their producers.
#[derive(Clone, Debug, Default)]
pub(super) struct Trunks(pub Vec<Counter>);

/// Goes through every tick of a link, and notes where its trains begin.
#[derive(Clone, Copy, Debug)]
pub(super) struct Counter {
    pub input: LinkedInput,
    /// The last tick that it has counted, and the restores before that.
    counted: Option<(Entry, u64)>,
    whole_from: u64,
    trains: LastTrains,
    /// Whether that is the trunk's tick.
    is_in_step: bool,
    /// None until a tick has been heard.
    producer: Option<Producer>,
}

impl Trunks {
    pub fn sort(&mut self) {
        self.0.sort_unstable_by_key(|it| (it.producer, it.input.number));
    }

    /// Returns whether any reading has changed.
    pub fn advance(
        &mut self,
        histories: &BTreeMap<LinkId, History>,
        is_young: impl Fn(Duration, u16) -> bool,
    ) -> bool {
        self.0.iter_mut().for_each(|it| it.producer = histories[&it.input.link].producer());
        self.sort();
        let trunks = self.0.chunk_by_mut(|one, other| one.producer == other.producer);
        trunks.fold(false, |any, trunk| any | advance(trunk, histories, &is_young))
    }

    /// For all inputs of a trunk or for none. An input with no reading keeps that of the linker before, which is of
    /// another tick. A link that has not been heard may be of any trunk.
    pub fn readings(&self) -> impl Iterator<Item = (usize, Relayed)> {
        let has_begun = |counters: &[Counter]| counters.iter().any(|it| it.counted.is_some());
        let trunks = self.0.chunk_by(|one, other| one.producer == other.producer);
        let shown =
            trunks.filter(move |it| has_begun(if it[0].producer.is_some() { it } else { &self.0 }));
        shown.flatten().map(|it| {
            let unheard = Relayed { bits: it.input.safe, dated: None };
            (it.input.number, it.reading().unwrap_or(unheard))
        })
    }
}

/// Moves on to the latest tick that all sound links of a trunk have. A link that is too old or has ended holds no other
/// back, nor does one that has stopped if another would expire. When it returns,
/// the others wait at their tick until it has caught up. Returns whether any reading has changed.
fn advance(
    trunk: &mut [Counter],
    histories: &BTreeMap<LinkId, History>,
    is_young: impl Fn(Duration, u16) -> bool,
) -> bool {
    let young = trunk.iter().filter_map(|counter| {
        let history = Some(&histories[&counter.input.link]).filter(|it| !it.has_ended)?;
        Some((history.last_young(&is_young)?, counter.last_tick(history), history))
    });
    let shown = young.clone().filter_map(|it| it.1).max();
    let Some(mut tick) = young.clone().map(|it| it.0).min().max(shown) else {
        return false;
    };
    let held =
        young.clone().filter(|it| it.0 > tick && it.2.expires_within(tick, RESERVE, &is_young));
    if let Some(latest) = held.map(|it| it.2.saved_by).max() {
        let moving = young.filter(|it| it.2.saved_by + STOPPED > latest);
        tick = moving.map(|it| it.0).min().unwrap_or(tick).max(tick);
    }
    trunk.iter_mut().fold(false, |has_changed, counter| {
        let before = counter.reading();
        counter.count_to(tick, &histories[&counter.input.link]);
        has_changed | (counter.reading() != before)
    })
}

impl Counter {
    pub fn new(input: LinkedInput) -> Self {
        Self {
            input,
            counted: None,
            whole_from: 0,
            trains: LastTrains::default(),
            is_in_step: false,
            producer: None,
        }
    }

    fn last_tick(&self, history: &History) -> Option<u64> {
        self.counted.filter(|it| it.1 == history.restores).map(|it| it.0.saved.tick)
    }

    pub fn count_to(&mut self, tick: u64, history: &History) {
        let (entries, last) = (&history.entries, self.last_tick(history));
        let end = entries.binary_search_by_key(&tick, |it| it.saved.tick).ok();
        let Some(end) = end.filter(|_| last <= Some(tick)) else {
            self.is_in_step = false;
            return;
        };
        let first = last.map_or(0, |last| entries.partition_point(|it| it.saved.tick < last));
        for &entry in entries.range(first..=end) {
            let last = self.counted.replace((entry, history.restores));
            let Some((Entry { saved: last, .. }, _)) = last.filter(|it| it.1 == history.restores)
            else {
                (self.whole_from, self.trains) = (entry.since, LastTrains::default());
                continue;
            };
            let (tick, is_safe) = (entry.saved.tick, |bits| self.input.is_safe(bits));
            let has_gap = last.tick + 1 < entry.since;
            let has_train = !has_gap && is_safe(entry.saved.bits) && !is_safe(last.bits);
            // Such a train began just after the last tick, even if ticks are missing since.
            let steps = [(1, has_train), (tick.saturating_sub(last.tick + 1), false)];
            let mut at = last.tick;
            for (ticks, has_train) in steps.into_iter().filter(|_| tick > last.tick) {
                at += ticks;
                let forgotten = self.trains.advance(ticks, has_train).map(|ago| at - ago);
                self.whole_from = self.whole_from.max(forgotten.unwrap_or(0));
            }
            if has_gap {
                self.whole_from = entry.since;
            }
        }
        self.is_in_step = true;
    }

    pub fn reading(&self) -> Option<Relayed> {
        let (Entry { saved, since, producer }, _) = self.counted?;
        let source = SourceTick {
            link: self.input.link,
            tick: saved.tick,
            since,
            whole_from: self.whole_from,
            trains: self.trains,
            lag_ms: saved.lag_ms,
            trunk: self.producer.unwrap_or(producer).trunk(),
        };
        Some(Relayed {
            bits: if self.input.is_safe(saved.bits) { self.input.safe } else { saved.bits },
            dated: saved.born.filter(|_| self.is_in_step).map(|born| (born, source)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::field::Saved;

    #[test]
    fn a_new_linker_that_shows_one_link_of_a_trunk_withdraws_those_that_it_has_not_heard() {
        let input =
            |number| LinkedInput { number, link: LinkId(number as u64), safe: 0, is_real: false };
        let mut trunk = Trunks([0, 1].map(|it| Counter::new(input(it))).into());
        let mut histories = BTreeMap::from([0, 1].map(|it| (LinkId(it), History::default())));
        trunk.advance(&histories, |_, _| true);
        assert_eq!(trunk.readings().count(), 0);

        let saved = Saved { tick: 7, born: Some(Duration::ZERO), ..Saved::default() };
        histories
            .get_mut(&LinkId(0))
            .unwrap()
            .take(Entry { saved, since: 7, producer: Producer(0) }, Duration::ZERO);
        trunk.advance(&histories, |_, _| true);
        let valid = Vec::from_iter(trunk.readings().map(|it| (it.0, it.1.dated.is_some())));
        assert_eq!(valid, [(1, false), (0, true)]);
    }

    #[test]
    fn a_link_that_returns_behind_the_others_of_its_trunk_rejoins_them() {
        let links = [LinkId(0), LinkId(1)];
        let counter = |link: LinkId| {
            Counter::new(LinkedInput { number: link.0 as usize, link, safe: 0, is_real: false })
        };
        let (mut trunk, mut shown) = (Trunks(links.map(counter).into()), Vec::new());
        let mut histories = BTreeMap::from(links.map(|it| (it, History::default())));
        for step in 0..6 {
            let now = Duration::from_millis(20 * step);
            for (link, tick) in
                links.into_iter().zip([Some(step + 2), Some(step).filter(|&it| it >= 2)])
            {
                let entry = tick.map(|tick| Entry {
                    saved: Saved { tick, born: Some(now), ..Saved::default() },
                    since: tick,
                    producer: Producer(0),
                });
                entry.into_iter().for_each(|it| histories.get_mut(&link).unwrap().take(it, now));
            }
            trunk.advance(&histories, |_, _| true);
            shown.push(
                [0, 1].map(|number| {
                    Some(trunk.readings().find(|it| it.0 == number)?.1.dated?.1.tick)
                }),
            );
        }
        assert_eq!(
            shown[1..],
            [[Some(3), None], [Some(3), None], [Some(3); 2], [Some(4); 2], [Some(5); 2]]
        );
    }

    #[test]
    fn a_link_that_ends_lets_the_others_of_its_trunk_go_on_before_they_expire() {
        let input =
            |number| LinkedInput { number, link: LinkId(number as u64), safe: 0, is_real: false };
        for lead_ms in [0, 30, 200] {
            let mut trunk = Trunks([0, 1].map(|it| Counter::new(input(it))).into());
            let mut histories = BTreeMap::from([0, 1].map(|it| (LinkId(it), History::default())));
            for tick in 50..150 {
                // The link that ends has readings that are younger by `lead_ms`.
                let now = Duration::from_millis(20 * tick + 220);
                for (link, ms) in
                    [(0, 0), (1, lead_ms)].into_iter().filter(|it| it.0 == 0 || tick < 60)
                {
                    let born = Some(Duration::from_millis(20 * tick + ms));
                    let saved = Saved { tick, born, ..Saved::default() };
                    let entry = Entry { saved, since: tick, producer: Producer(0) };
                    histories.get_mut(&LinkId(link)).unwrap().take(entry, now);
                }
                let lasts =
                    |born, ms| now + Duration::from_millis(ms) < born + Duration::from_millis(500);
                trunk.advance(&histories, |born, _| lasts(born, 0));
                let dated = Vec::from_iter(trunk.readings().map(|it| it.1.dated));
                assert!(dated[0].is_some_and(|it| lasts(it.0, 20)), "{lead_ms} ms, tick {tick}");
                assert!(
                    dated[1]
                        .is_none_or(|it| !lasts(it.0, 0) || it.1.tick == dated[0].unwrap().1.tick)
                );
            }
        }
    }

    #[test]
    fn links_show_one_tick_for_just_as_long_as_their_outputs_share_a_controller() {
        let input =
            |number| LinkedInput { number, link: LinkId(number as u64), safe: 0, is_real: false };
        let mut trunks = Trunks([0, 1].map(|it| Counter::new(input(it))).into());
        let mut histories = BTreeMap::from([0, 1].map(|it| (LinkId(it), History::default())));
        // The second output is three ticks ahead, and moves to the first one's controller and away again.
        for (ticks, moved_to, shown) in
            [(0..10, 1, [9, 12]), (10..20, 0, [19, 19]), (20..30, 1, [29, 32])]
        {
            for tick in ticks {
                for (history, (tick, producer)) in
                    histories.values_mut().zip([(tick, 0), (tick + 3, moved_to)])
                {
                    let saved = Saved { tick, born: Some(Duration::ZERO), ..Saved::default() };
                    history.take(
                        Entry { saved, since: tick, producer: Producer(producer) },
                        Duration::ZERO,
                    );
                }
                trunks.advance(&histories, |_, _| true);
            }
            assert!(trunks.readings().map(|it| it.1.dated.unwrap().1.tick).eq(shown));
        }
    }
}
