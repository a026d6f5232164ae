//! Opens a stopped zone whatever the state of its disks, and changes none of them.
//!
//! It gives up the promise that no saved tick is left out. All that it does show was saved.

use super::{Stopped, Zone, in_stand_ins, linked};
use crate::Config;
use crate::api::{Batch, Column, History, Progress, Read, Span, Status};
use crate::error::Error;
use crate::store::{Remains, Stamp};
use quorum::SEATS;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use volumes::{Head, Library, Shelf, Sources};

/// What a salvage leaves out, so that the rest makes one history. The default is nothing.
#[derive(Clone, Debug, Default)]
pub struct Salvage {
    /// By zone, a volume of which no copy is sound. It goes by its reach, and takes all that follows with it.
    pub lost: BTreeMap<u32, u64>,
}

/// What a salvaged zone has beyond any other stopped zone.
pub(super) struct Salvaged {
    zone: Zone,
    /// By the reach of a lost volume, what comes before it.
    before_loss: Mutex<BTreeMap<u64, Stopped>>,
}

impl Salvaged {
    /// A lost volume may have had the only link to sound ones, which are then found on the shelves.
    pub fn read_before(&self, error: &Error, request: &Read) -> Option<Batch> {
        let &Error::Volume(volumes::Error::Lost(lost)) = error else { return None };
        let mut known = net::lock(&self.before_loss);
        let earlier =
            known.entry(lost.reach).or_insert_with(|| remains(&self.zone, Some(lost.reach)).0);
        let answer = earlier.read(request);
        drop(known);
        let batch = answer.map_or_else(|error| self.read_before(&error, request), Some)?;
        batch.series.iter().any(|series| !series.values.is_empty()).then_some(batch)
    }
}

impl Stopped {
    /// Also returns a phrase that says what it has read.
    pub fn salvage(configs: &[Config; SEATS], salvage: &Salvage) -> (Self, String) {
        let zone = || {
            let zone = Zone::of(configs);
            Zone { committed: vec![Default::default(); zone.committed.len()], ..zone }
        };
        let lost = salvage.lost.get(&zone().number()).copied();
        let agreed = lost.is_none().then(|| in_stand_ins(vec![zone()]).ok()?.pop()).flatten();
        // Two old disks agree with each other, whatever is left on the third.
        let left = remains(&zone(), lost);
        let (mut stopped, source) = match agreed.filter(|it| !left.0.goes_on_from(it)) {
            Some(stopped) => (stopped, "what its disks agree on".into()),
            None => left,
        };
        stopped.sure.iter_mut().for_each(|sure| sure.is_in_doubt = false);
        let salvaged = Salvaged { zone: zone(), before_loss: Mutex::default() };
        (Self { salvaged: Some(salvaged), ..stopped }, source)
    }

    /// Where each column ends, in those linked zones that pass their audit and so need no salvage.
    pub fn audited_ends(zones: &[[Config; SEATS]]) -> BTreeMap<Column, u64> {
        let sound = linked(zones).into_iter().filter_map(|it| in_stand_ins(it).ok()).flatten();
        sound.flat_map(|it| it.ends()).collect()
    }

    /// Where each column ends on those of these recorders' disks on which 0.4.0 or its fixes were the last to run.
    pub fn ends_left_by_0_4(configs: impl Iterator<Item = Config>) -> BTreeMap<Column, u64> {
        let old = configs.filter(|it| it.settings().identity.is_of_0_4_in(&it.data_dir));
        let zones = old.map(|it| Zone::of(&std::array::from_fn(|_| it.clone())));
        let mut ends = BTreeMap::<_, u64>::new();
        for (column, end) in zones.flat_map(|it| remains(&it, None).0.ends()) {
            ends.entry(column).and_modify(|it| *it = end.max(*it)).or_insert(end);
        }
        ends
    }

    fn ends(&self) -> Vec<(Column, u64)> {
        let columns = self.status().into_iter().flat_map(|it| it.columns);
        columns.filter_map(|it| Some((it.column, it.next?))).collect()
    }

    /// Whether it has more values than the other, and none that differs from those which the other has yet to seal.
    /// Their sealed values are of [one chain](remains).
    fn goes_on_from(&self, other: &Self) -> bool {
        // A store counts the lone ends as settled once a reader has recovered it.
        let (Ok(ours), Ok(theirs)) = (self.status(), other.whole_status()) else { return false };
        let values = |it: &Status| it.columns.iter().filter_map(|it| it.next).sum::<u64>();
        let head = theirs.head.and_then(|it| other.highest().library.head(it).ok());
        let sealed =
            BTreeMap::from_iter(head.iter().flat_map(Head::extents).map(|it| (it.column, it.next)));
        let agree = |(ours, theirs): (&Progress, &Progress)| {
            let (column, first) = (ours.column, ours.first.max(theirs.first));
            let from = sealed.get(&column).map_or(first, |&it| it.max(first));
            let span = Span { column, from, to: ours.next.min(theirs.next) };
            self.values(span).zip(other.values(span)).all(|(a, b)| a == b)
        };
        values(&ours) > values(&theirs) && ours.columns.iter().zip(&theirs.columns).all(agree)
    }

    /// As far as they can be read.
    fn values(&self, mut span: Span) -> impl Iterator<Item = u64> {
        let page = move || {
            (Some(span.from) < span.to).then_some(())?;
            let series =
                self.read(&Read { spans: vec![span], ..Read::default() }).ok()?.series.pop()?;
            (series.first == span.from && series.end() > span.from).then_some(())?;
            span.from = series.end();
            Some(series.values)
        };
        std::iter::from_fn(page).flatten()
    }
}

/// The store of the latest era that has the most values, or else any volumes that go on from its chain.
fn remains(zone: &Zone, lost: Option<u64>) -> (Stopped, String) {
    let shelves = zone.settings.each_ref().map(|it| Shelf::within(&it.dir));
    let sources = Sources::new(shelves.iter().chain(&zone.shelves).cloned());
    let library = Library::new(sources.clone(), 0);
    let reader = |remains: &Remains| remains.reader(&zone.settings[0], &sources);
    let values = |remains: &Remains| {
        let columns = reader(remains).status().map(|it| it.columns).unwrap_or_default();
        columns.iter().filter_map(|it| it.next).sum::<u64>()
    };
    let stores = zone.settings.iter().filter_map(Remains::of_store);
    let store = stores.max_by_key(|it| (it.era(), values(it)));

    // Volumes of an abandoned history stay on a shelf.
    let is_of_history = |head: &Head| {
        let Some(known) = store.as_ref().and_then(Remains::head) else { return true };
        let mut both = [known, head];
        both.sort_by_key(|it| it.contents.number);
        let found = library.numbered(both[1].name, both[0].contents.number);
        !found.is_ok_and(|name| name != Some(both[0].name))
    };
    let names = BTreeSet::from_iter(shelves.iter().flat_map(Shelf::names));
    let names = names.into_iter().filter(|name| lost.is_none_or(|reach| name.is_below(reach)));
    let heads = names.filter_map(|name| library.head(name).ok()).filter(is_of_history);
    let volumes = Remains::of_volumes(&zone.settings[0], heads);
    let is_before_loss =
        |it: &Remains| it.head().zip(lost).is_none_or(|(head, reach)| head.name.is_below(reach));
    let best =
        store.filter(|it| is_before_loss(it) && values(it) >= values(&volumes)).unwrap_or(volumes);

    let reader = reader(&best);
    shelves.iter().for_each(|shelf| reader.hear_prune(shelf.pruned()));
    let stopped = Stopped {
        number: zone.number(),
        readers: vec![reader],
        _stand_ins: Vec::new(),
        stamps: zone.settings.each_ref().map(|it| Stamp::of(it.dir.clone())),
        sure: None,
        salvaged: None,
    };
    let source = best.disk.map(|disk| format!("what {} knew to be saved", disk.display()));
    (stopped, source.unwrap_or_else(|| "only what is in its volumes".into()))
}
