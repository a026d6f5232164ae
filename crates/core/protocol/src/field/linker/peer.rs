//! What a linker knows of another host: the links that it wants and offers, and its clock.

use super::cells::{PASSED, VALUES, pack_values, put_dates, put_values};
use super::history::History;
use super::{LinkId, REQUEST_PERIOD, SEARCH_PERIOD};
use crate::age::{Code, Dial, Echo, HORIZON_MS};
use crate::field::cells::LINK_TICKS;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use core::time::Duration;

/// A request counts for this long.
const WANTED: Duration = SEARCH_PERIOD.saturating_add(REQUEST_PERIOD);
/// Ten seconds of echoes. An older value cannot be dated.
const ECHOES: usize = 200;
/// The most linkers of one host that are answered.
const BOOTS: usize = 8;
/// The quickest of so many requests dates a value.
const COMPARED: usize = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Peer {
    /// When it last offered each link.
    pub offers: BTreeMap<LinkId, Duration>,
    /// When it last requested each link that this host wants too.
    pub shared: BTreeMap<LinkId, Duration>,
    /// The ended links that it has just requested.
    pub untold: BTreeSet<LinkId>,
    /// A late request of a linker that has ended looks like the first of a new linker, so each is answered.
    boots: Vec<Boot>,
}

/// One of the linkers that a host has had, as its clock shows.
#[derive(Clone, Debug, Default)]
pub(super) struct Boot {
    heard: Duration,
    /// What it has requested of this host's outputs, and what it has pleaded for.
    wants: BTreeMap<LinkId, Want>,
    pleas: BTreeMap<LinkId, Want>,
    echoes: VecDeque<Echo>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Want {
    asked: Duration,
    /// The last tick that it has been sent, and when.
    sent: Option<(Option<u64>, Duration)>,
}

impl Peer {
    /// Gives the linker that has this clock.
    pub fn hear_clock(&mut self, echo: Echo, now: Duration) -> &mut Boot {
        let is_near = |it: &Echo| it.reader.abs_diff(echo.reader) <= HORIZON_MS as u64;
        let known = self.boots.iter().position(|it| it.echoes.back().is_some_and(is_near));
        let mut boot = known.map(|at| self.boots.remove(at)).unwrap_or_default();
        if boot.echoes.len() == ECHOES {
            boot.echoes.pop_front();
        }
        boot.echoes.push_back(echo);
        boot.heard = now;
        self.boots.retain(|it| now < it.heard + 2 * WANTED);
        self.boots.truncate(BOOTS - 1);
        self.boots.insert(0, boot);
        &mut self.boots[0]
    }

    /// The cells of the links that have a new tick for it, or a request or plea that no cell has answered.
    pub fn values(
        &mut self,
        histories: [&BTreeMap<LinkId, History>; 2],
        dial: Dial,
        now: Duration,
    ) -> Vec<Vec<u8>> {
        self.boots.iter_mut().flat_map(|it| it.values(histories, dial, now)).collect()
    }
}

impl Boot {
    pub fn want(&mut self, link: LinkId, now: Duration) {
        self.wants.entry(link).or_default().asked = now;
    }

    pub fn plead(&mut self, link: LinkId, now: Duration) {
        self.pleas.entry(link).or_default().asked = now;
    }

    fn values(
        &mut self,
        [outputs, heard]: [&BTreeMap<LinkId, History>; 2],
        dial: Dial,
        now: Duration,
    ) -> Vec<Vec<u8>> {
        let date = |born| date(&self.echoes, dial.at(born));
        let mut cells = answer((VALUES, &mut self.wants), outputs, date, now);
        cells.append(&mut answer((PASSED, &mut self.pleas), heard, date, now));
        cells
    }
}

fn answer(
    (kind, wants): (u8, &mut BTreeMap<LinkId, Want>),
    histories: &BTreeMap<LinkId, History>,
    date: impl Fn(Duration) -> Option<Code>,
    now: Duration,
) -> Vec<Vec<u8>> {
    let (mut cells, mut by_dates) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    wants.retain(|link, want| now < want.asked + WANTED && histories.contains_key(link));
    for (&link, want) in wants {
        let entries = &histories[&link].entries;
        let latest = entries.back().map(|it| it.saved.tick);
        if want.sent.is_some_and(|(tick, at)| tick == latest && want.asked < at + REQUEST_PERIOD) {
            continue;
        }
        want.sent = Some((latest, now));
        let newest = entries.iter().rev().take(LINK_TICKS).zip(0..);
        let count = newest.take_while(|(it, back)| Some(it.saved.tick + back) == latest).count();
        let (entries, mut dates, mut part) =
            (entries.range(entries.len() - count..), Vec::new(), Vec::new());
        put_dates(entries.clone(), &date, &mut dates);
        put_values(link, entries, &mut part);
        by_dates.entry(dates).or_default().push(part);
    }
    for (dates, parts) in by_dates {
        pack_values(&mut cells, (kind, &dates), parts.into_iter());
    }
    cells
}

/// The earliest that the peer's clock can have read at `born`. Only echoes from before that time count, so a
/// freeze of this machine's clock can only make the value seem older.
fn date(echoes: &VecDeque<Echo>, born: Code) -> Option<Code> {
    let earlier = echoes.range(..echoes.partition_point(|it| it.writer < born));
    earlier.rev().take(COMPARED).map(|it| it.translate(born)).max()
}
