//! A zone whose recorders are not running, read straight from their disks (rule 10).

mod salvage;

pub use salvage::Salvage;

use crate::Config;
use crate::api::{Batch, Column, History, Progress, Read, Status};
use crate::error::{Error, Result};
use crate::store::{Reach, Reader, Readiness, Settings, Stamp, StandIn, Store, SureLengths};
use net::at_once;
use quorum::{Audit, Claim, RecoverError, SEATS, StoppedZone, Store as _};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use volumes::{Shelf, Sources, Volume};

/// About what an open store takes, and under the 32 MiB above which glibc always maps apart.
const HEAP_BYTES: usize = 30 << 20;

/// It holds the three disks only while it is being opened. All that it reads later is in memory, or in
/// volumes, which never change.
pub struct Stopped {
    number: u32,
    /// But for one whose volumes have other values than both of the others.
    readers: Vec<Arc<Reader>>,
    /// What the readers' shelves are in, if it could not write to the disks.
    _stand_ins: Vec<StandIn>,
    stamps: [Stamp; SEATS],
    /// All that it shows, if the disks may be copies.
    sure: Option<SureLengths>,
    salvaged: Option<salvage::Salvaged>,
}

/// The ticks of a column that only one disk has, and that [`Stopped`] leaves out.
pub struct LoneEnd {
    pub column: Column,
    pub from: u64,
    /// Whether a disk is missing or may be old, with which they may have been saved.
    pub is_in_doubt: bool,
}

struct Zone {
    settings: [Settings; SEATS],
    committed: Vec<Claim>,
    audit: Audit,
    name: String,
    /// This machine's, besides those of the three.
    shelves: Vec<Shelf>,
    /// Whether someone may have copied the disks, at any time.
    may_be_copies: bool,
}

impl Zone {
    fn of(configs: &[Config; SEATS]) -> Self {
        let known = |log: usize| {
            configs.iter().fold(Claim::default(), |most, it| most.max(it.committed[log]))
        };
        Self {
            settings: configs.each_ref().map(Config::settings),
            committed: (0..configs[0].committed.len()).map(known).collect(),
            audit: configs[0].image.audit(),
            name: configs[0].name_zone(configs[0].image.zone),
            shelves: configs.iter().flat_map(|it| it.shelves.clone()).collect(),
            may_be_copies: configs.iter().any(|it| it.may_be_copy),
        }
    }

    fn number(&self) -> u32 {
        self.settings[0].identity.zone
    }
}

impl Stopped {
    /// Brings one zone's disks to agree on what was saved. One may be missing, old or damaged.
    /// Fails with [`Error::InUse`] while a recorder or another reader has one of them.
    pub fn open(configs: &[Config; SEATS]) -> Result<Self> {
        Ok(to_read(vec![Zone::of(configs)])?.remove(0))
    }

    /// The same for every zone of a run, in rising order. Those that are linked are audited together.
    pub fn open_all(zones: &[[Config; SEATS]]) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for group in at_once(linked(zones), |group| recover(&group)) {
            all.extend(group?);
        }
        all.sort_by_key(|it| it.number);
        Ok(all)
    }

    /// Fails as [`Self::open_all`] does, but not for a full disk.
    pub fn audit(zones: &[[Config; SEATS]]) -> Result<()> {
        at_once(linked(zones), |group| to_read(group).map(drop)).into_iter().collect()
    }

    /// Opens bare stores. They are refused below `committed`, which goes by log.
    pub fn with(settings: [Settings; SEATS], committed: &[Claim]) -> Result<Self> {
        let name = format!("zone {}", settings[0].identity.zone);
        let (audit, shelves, may_be_copies) = Default::default();
        Ok(to_read(vec![Zone {
            settings,
            committed: committed.into(),
            audit,
            name,
            shelves,
            may_be_copies,
        }])?
        .remove(0))
    }

    /// What follows the plan with these zones, if it has ended. A change that was being decided is
    /// settled by this.
    pub fn successor(zones: &[[Config; SEATS]]) -> Result<Option<Vec<u8>>> {
        zones.iter().flatten().try_for_each(|it| crate::require_owner(&it.data_dir))?;
        let opened = at_once(zones, |configs| open(&configs.each_ref().map(Config::settings)));
        let mut opened = opened.into_iter().collect::<Result<Vec<_>>>()?;
        let ending =
            quorum::settle_ending(&mut Vec::from_iter(opened.iter_mut().map(|it| it.each_mut())))?;
        Ok(ending.map(|ending| ending.successor))
    }

    /// A volume with all that is saved and in no other.
    pub fn rest(&self) -> Result<Volume> {
        self.highest().rest()
    }

    /// Of the store with the highest floor.
    fn highest(&self) -> &Reader {
        self.readers
            .iter()
            .rev()
            .max_by_key(|reader| reader.floor())
            .expect("at most one is outvoted")
    }

    /// Whether nothing has been written to the disks since it was opened.
    pub fn is_current(&self) -> bool {
        self.stamps.iter().all(Stamp::is_current)
    }

    /// Its status with the lone ends, and so with all that may have been saved.
    pub fn whole_status(&self) -> Result<Status> {
        self.highest().status()
    }

    pub fn lone_ends(&self) -> Result<Vec<LoneEnd>> {
        let Some(SureLengths { is_in_doubt, .. }) = self.sure else { return Ok(Vec::new()) };
        let lone = |(sure, whole): (Progress, Progress)| {
            let from = sure.next.filter(|_| (sure.next, sure.stop) != (whole.next, whole.stop))?;
            Some(LoneEnd { column: sure.column, from, is_in_doubt })
        };
        let pairs = self.status()?.columns.into_iter().zip(self.whole_status()?.columns);
        Ok(pairs.filter_map(lone).collect())
    }
}

/// The zones of a run, in groups that are linked.
fn linked(zones: &[[Config; SEATS]]) -> Vec<Vec<Zone>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    zones
        .iter()
        .for_each(|it| groups.entry(&it[0].image.wiring.linked).or_default().push(Zone::of(it)));
    groups.into_values().collect()
}

/// Recovers linked zones: in stand-ins if a disk is full, or if its owner could not read what this wrote.
fn to_read(linked: Vec<Zone>) -> Result<Vec<Stopped>> {
    if linked.iter().flat_map(|it| &it.settings).all(|it| crate::require_owner(&it.dir).is_ok()) {
        match recover(&linked) {
            Err(Error::Full(_)) => {}
            opened => return opened,
        }
    }
    in_stand_ins(linked)
}

/// Recovers copies of linked zones, and leaves their disks as they are.
fn in_stand_ins(mut linked: Vec<Zone>) -> Result<Vec<Stopped>> {
    linked.iter_mut().for_each(|zone| zone.may_be_copies = true);
    let mut stand_ins = StandIn::for_each(linked.iter_mut().flat_map(|zone| &mut zone.settings))?;
    let keep = |zone| {
        let own = Vec::from_iter(stand_ins.drain(..SEATS));
        Stopped {
            stamps: std::array::from_fn(|seat| own[seat].stamp.clone()),
            _stand_ins: own,
            ..zone
        }
    };
    Ok(recover(&linked)?.into_iter().map(keep).collect())
}

/// Sets a damaged store aside only if the other two are whole, and so can fill its place.
fn open(settings: &[Settings; SEATS]) -> Result<[Store; SEATS]> {
    // In order, or readers that each hold some of the three would keep each other out.
    let locked = settings.iter().map(Store::lock).collect::<Result<Vec<_>>>()?;
    let mut opened = at_once(locked, read_in);
    let (mut whole, mut causes) = (0, String::new());
    for (store, seat) in opened.iter_mut().zip(settings) {
        match store {
            Ok(store) => whole += usize::from(store.disk()?.whole),
            Err(error @ Error::Damaged(_)) => {
                causes += &format!("; {}: {error}", seat.dir.display())
            }
            Err(_) => {
                return Err(opened.into_iter().find_map(other_than_damage).expect("this is one"));
            }
        }
    }
    if whole < 2 {
        return Err(Error::TooFewDisks { zone: settings[0].identity.zone, whole, causes });
    }
    let repaired =
        opened.into_iter().zip(settings).map(|(store, seat)| store.or_else(|_| Store::open(seat)));
    Ok(repaired.collect::<Result<Vec<_>>>()?.try_into().ok().expect("there is one for each seat"))
}

/// Gives each store the volumes that it lacks, and offers it the others' chains.
fn mend(stores: &mut [Store; SEATS], zone: &Zone) -> Result<()> {
    let own = zone.settings.iter().map(|it| Shelf::within(&it.dir));
    let sources = Sources::new(own.chain(zone.shelves.iter().cloned()));
    let heads = stores.each_ref().map(|store| store.reader().head());
    stores.iter_mut().try_for_each(|store| store.mend(sources.clone(), heads))
}

/// Opens a store, and lays out its recent values, in a heap that has grown beforehand.
///
/// glibc grows a thread's heap by one `mprotect` for each allocation, and the threads of a large run
/// then spin on the kernel's lock for that. It maps the first of these blocks apart, and once that
/// is freed takes such blocks from the heap, so the second grows the heap in one step.
fn read_in(open: impl FnOnce() -> Result<Store>) -> Result<Store> {
    (0..2).for_each(|_| drop(std::hint::black_box(Vec::<u8>::with_capacity(HEAP_BYTES))));
    let store = open()?;
    store.reader().status().map(|_| store)
}

fn other_than_damage(opened: Result<Store>) -> Option<Error> {
    opened.err().filter(|error| !matches!(error, Error::Damaged(_)))
}

/// Damage that the first attempt meets has that store set aside in the second.
fn recover(linked: &[Zone]) -> Result<Vec<Stopped>> {
    match try_recover(linked) {
        Err(Error::Damaged(_)) => try_recover(linked),
        first => first,
    }
}

fn try_recover(linked: &[Zone]) -> Result<Vec<Stopped>> {
    let opened = at_once(linked, |it| {
        let mut stores = open(&it.settings)?;
        mend(&mut stores, it)?;
        let sure = it.may_be_copies.then(|| SureLengths::note(&mut stores, &it.committed));
        Ok((stores, sure.transpose()?.flatten()))
    });
    let mut opened: Vec<_> = opened.into_iter().collect::<Result<_>>()?;
    let zones = opened.iter_mut().zip(linked).map(|((stores, _), zone)| StoppedZone {
        number: zone.number(),
        stores: stores.each_mut(),
        committed: &zone.committed,
        audit: zone.audit.clone(),
    });
    let outcome =
        quorum::recover_linked(&mut Vec::from_iter(zones), rand::random(), net::unix_ms());
    let names = |zones: &[u32]| {
        let named = linked.iter().filter(|it| zones.contains(&it.number()));
        Vec::from_iter(named.map(|it| &*it.name)).join(" and ")
    };
    outcome.map_err(|error| match error {
        RecoverError::Contradiction => Error::Contradiction,
        RecoverError::Outdated { zones } => Error::Outdated { names: names(&zones), zones },
        RecoverError::Undecided { zones } => Error::Undecided(names(&zones)),
        RecoverError::Ending => Error::Ending,
        RecoverError::Store(error) => error,
        RecoverError::TooFewDisks { zone, whole } => {
            Error::TooFewDisks { zone, whole: whole.len(), causes: String::new() }
        }
    })?;
    for ((stores, _), zone) in opened.iter_mut().zip(linked) {
        for store in &mut *stores {
            store.close_journal(Duration::ZERO)?;
            let reach = |log| Ok(Reach { settled: store.meta(log)?.length, vouches: true });
            let logs = (0..zone.committed.len()).map(reach).collect::<Result<_>>()?;
            store.announce(Readiness { logs, ..Readiness::recovered(0) });
        }
        for store in &*stores {
            let readers = stores.iter().map(Store::reader);
            readers.clone().for_each(|reader| store.reader().hear_prune(reader.pruned()));
            store.reader().compare_times(|it| readers.map(|reader| reader.times(it)).collect());
        }
    }
    let close = |((stores, sure), zone): (([Store; SEATS], _), &Zone)| Stopped {
        number: zone.number(),
        readers: Reader::without_outvoted(stores.each_ref().map(Store::reader)),
        _stand_ins: Vec::new(),
        stamps: zone.settings.each_ref().map(|it| Stamp::of(it.dir.clone())),
        sure,
        salvaged: None,
    };
    Ok(at_once(opened.into_iter().zip(linked), close))
}

impl History for Stopped {
    type Error = Error;

    fn status(&self) -> Result<Status> {
        let mut status = self.whole_status()?;
        self.sure.iter().for_each(|sure| sure.limit(self.highest(), &mut status.columns));
        Ok(status)
    }

    fn read(&self, request: &Read) -> Result<Batch> {
        let mut answers = self.readers.iter().map(|reader| reader.read(request));
        let first = answers.next().expect("a zone has recorders");
        let answer = first.or_else(|error| answers.find(Result::is_ok).unwrap_or(Err(error)));
        answer.or_else(|error| {
            self.salvaged.as_ref().and_then(|it| it.read_before(&error, request)).ok_or(error)
        })
    }
}
