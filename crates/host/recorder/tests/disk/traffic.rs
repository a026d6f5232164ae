//! Seeded, uneven logs, and the checks that a store holds exactly them.

use protocol::entry::{Encoder, Record, SetId, StopCause, decode};
use quorum::{Batch, Change, Entry, Epoch, LogMeta, Store as _};
use rand::{Rng, SeedableRng, rngs::StdRng};
use recorder::api::{Column, History, Read, Span, Stop};
use recorder::store::{Identity, Readiness, Settings, Store};
use std::collections::BTreeMap;
use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use volumes::Shelf;

pub const LOGS: usize = 3;
const RUN: u64 = 7;

/// Log `n` has `n` inputs and twice as many outputs, so the first has only snapshots.
fn columns(log: usize) -> Vec<Column> {
    let numbers = |count: usize| (0..count).map(move |number| (10 * log + number) as u32);
    numbers(log).map(Column::Input).chain(numbers(2 * log).map(Column::Output)).collect()
}

pub fn settings(root: &Path, seat: u8) -> Settings {
    Settings {
        origins: Default::default(),
        inherited: Vec::new(),
        floor: 0,
        earlier_plans: Vec::new(),
        dir: root.join(format!("seat-{seat}")),
        identity: Identity { run: RUN, zone: 0, seat },
        columns: (0..LOGS).map(columns).collect(),
        controllers: (0..LOGS as u32).collect(),
        trail: None,
        checkpoint_bytes: 1 << 40,
    }
}

pub fn created(settings: &Settings) -> Store {
    Store::furnish(settings, None).unwrap();
    serving(settings)
}

pub fn serving(settings: &Settings) -> Store {
    let mut store = Store::open(settings).unwrap();
    store.announce(Readiness::recovered(LOGS));
    store
}

pub fn everything() -> Read {
    let spans = (0..LOGS).flat_map(columns).map(|column| Span { column, from: 0, to: None });
    Read { spans: spans.collect(), times: true, pedigrees: false }
}

/// The files of a store by name, and those of its shelf by their paths from the store.
pub type Files = BTreeMap<String, Vec<u8>>;

pub fn is_volume(name: &str) -> bool {
    name.starts_with("../")
}

pub fn files(settings: &Settings) -> Files {
    let store = settings.dir.join("store");
    let name = |path: &Path| match path.strip_prefix(&store) {
        Ok(name) => name.display().to_string(),
        Err(_) => format!("../{}", path.strip_prefix(&settings.dir).unwrap().display()),
    };
    let shelf = Shelf::within(&settings.dir);
    let paths = fs::read_dir(&store).unwrap().map(|file| file.unwrap().path()).chain(shelf.files());
    let paths = paths.chain(Some(shelf.dir().join("pruned")).filter(|it| it.exists()));
    paths.map(|path| (name(&path), fs::read(&path).unwrap())).collect()
}

pub fn restore(settings: &Settings, files: &Files) {
    let _ = fs::remove_dir_all(&settings.dir);
    for (name, bytes) in files {
        let path = settings.dir.join("store").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
}

/// Appends an entry for each payload to a log, and settles them.
pub fn append(store: &mut Store, log: usize, payloads: &[&[u8]]) {
    let (old, mut digest) = (store.meta(log).unwrap(), store.first(log).unwrap().digest);
    let first = store.first(log).unwrap().length;
    let note = |entry: Entry<&[u8]>| {
        digest = entry.digest;
        ControlFlow::Continue(())
    };
    store.read(log, first..old.length, note).unwrap();
    let entries = (old.length..).zip(payloads).map(|(index, &payload)| {
        let entry = Entry::after(digest, index, payload);
        digest = entry.digest;
        entry.owned()
    });
    let length = old.length + payloads.len() as u64;
    let meta = LogMeta { length, settled: length, ..old };
    let change = Change { log, keep: old.length, skip: None, entries: entries.collect(), meta };
    store.commit(&Batch { changes: vec![change], ..Batch::default() }).unwrap();
}

#[derive(Clone)]
pub struct Traffic {
    pub random: StdRng,
    pub logs: Vec<(LogMeta, Vec<Entry>)>,
}

#[derive(Default)]
pub struct Expected {
    pub values: Vec<u64>,
    pub stop: Option<Stop>,
}

fn columns_of(entries: &[Entry]) -> BTreeMap<Column, Expected> {
    let mut columns = BTreeMap::<_, Expected>::new();
    for record in entries.iter().flat_map(|entry| decode(&entry.payload)) {
        match record.unwrap() {
            Record::Input { input, bits, .. } => {
                columns.entry(Column::Input(input)).or_default().values.push(bits)
            }
            Record::Output { output, bits, .. } => {
                columns.entry(Column::Output(output)).or_default().values.push(bits)
            }
            Record::Stop { output, tick, cause } => {
                columns.entry(Column::Output(output)).or_default().stop =
                    Some(Stop { tick, cause });
            }
            _ => {}
        }
    }
    columns
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        let logs =
            quorum::founding(LOGS, RUN, None).changes.into_iter().map(|it| (it.meta, Vec::new()));
        Self { random: StdRng::seed_from_u64(seed), logs: logs.collect() }
    }

    /// Makes `commits` commits on each of the stores.
    pub fn feed(&mut self, stores: &mut [&mut Store], commits: usize) {
        for _ in 0..commits {
            let batch = Batch {
                lineage: None,
                disk: None,
                changes: (0..LOGS).map(|log| self.change(log)).collect(),
            };
            stores.iter_mut().for_each(|store| store.commit(&batch).unwrap());
        }
    }

    /// Some more entries, now and then in a new epoch that drops what was not settled.
    fn change(&mut self, log: usize) -> Change {
        let (random, (meta, entries)) = (&mut self.random, &mut self.logs[log]);
        if meta.length == 0 || random.random_ratio(1, 8) {
            meta.promised = Epoch { counter: meta.epoch.counter + 1, nonce: 1 };
            meta.epoch = meta.promised;
            entries.truncate(random.random_range(meta.settled..=meta.length) as usize);
        }
        let keep = entries.len();
        let mut so_far = columns_of(entries);
        for _ in 0..random.random_range(1..30) {
            let mut replay_from = entries.last().map_or(0, |entry| entry.replay_from);
            let mut encoder = Encoder::default();
            if random.random_ratio(1, 10) {
                encoder.push(Record::Piece { first: true, last: true, bytes: &[0x5a; 300] });
                replay_from = entries.len() as u64;
            } else {
                for column in columns(log) {
                    push_values(&mut encoder, random, column, so_far.entry(column).or_default());
                }
            }
            let before = entries.last().map_or(Default::default(), |entry| entry.digest);
            entries.push(Entry::after(before, replay_from, encoder.bytes()).owned());
        }
        meta.length = entries.len() as u64;
        meta.settled = random.random_range(meta.settled..=meta.length);
        Change { log, keep: keep as u64, skip: None, entries: entries[keep..].into(), meta: *meta }
    }

    /// As a stopped zone's recovery does.
    pub fn settle(&mut self) {
        self.logs.iter_mut().for_each(|(meta, _)| meta.settled = meta.length);
    }

    pub fn committed(&self) -> BTreeMap<Column, Expected> {
        let mut all: BTreeMap<_, _> =
            (0..LOGS).flat_map(columns).map(|column| (column, Expected::default())).collect();
        all.extend(
            self.logs
                .iter()
                .flat_map(|(meta, entries)| columns_of(&entries[..meta.settled as usize])),
        );
        all
    }

    /// Whether the store has this traffic's metadata.
    pub fn is_as_long_as(&self, store: &mut Store) -> bool {
        self.logs.iter().enumerate().all(|(log, (meta, _))| store.meta(log).unwrap() == *meta)
    }

    /// The store gives back every entry that a restart may need, and serves what is settled.
    pub fn check(&self, store: &mut Store) {
        assert!(self.is_as_long_as(store));
        for (log, (meta, entries)) in self.logs.iter().enumerate() {
            let needed =
                entries[..meta.settled as usize].last().map_or(0, |entry| entry.replay_from);
            let first = store.first(log).unwrap();
            let before = entries[..first.length as usize].last();
            assert!(first.length <= needed && before.is_none_or(|it| it.digest == first.digest));
            let mut found = Vec::new();
            let visit = |entry: Entry<&[u8]>| {
                found.push(entry.owned());
                ControlFlow::Continue(())
            };
            store.read(log, first.length..meta.length, visit).unwrap();
            assert!(found == entries[first.length as usize..], "log {log}");
        }
        self.check_served(&**store.reader(), 0);
    }

    /// Every committed value is served, but for outputs below a tick of at most `pruned`.
    pub fn check_served(&self, history: &impl History, pruned: u64) {
        let committed = self.committed();
        let mut request = everything();
        let mut random = self.random.clone();
        for (&column, expected) in &committed {
            let mut tick = || random.random_range(0..expected.values.len() as u64 + 3);
            request.spans.extend([(); 4].map(|()| Span { column, from: tick(), to: Some(tick()) }));
        }
        let (batch, status) = (history.read(&request).unwrap(), history.status().unwrap());
        assert_eq!(
            (batch.series.len(), status.columns.len()),
            (request.spans.len(), committed.len())
        );
        for (span, series) in request.spans.iter().zip(batch.series) {
            let Expected { values, stop } = &committed[&span.column];
            let progress =
                status.columns.iter().find(|progress| progress.column == span.column).unwrap();
            let next = Some(values.len() as u64);
            assert_eq!(
                (progress.next, progress.stop, series.next, series.stop),
                (next, *stop, next, *stop)
            );
            assert!(progress.first <= if let Column::Output(_) = span.column { pruned } else { 0 });
            assert_eq!(series.first, span.from.max(progress.first));
            let wanted = values
                .iter()
                .take(span.to.unwrap_or(u64::MAX) as usize)
                .skip(series.first as usize);
            assert_eq!(series.values, Vec::from_iter(wanted.copied()), "{span:?}");
            assert_eq!(series.times_ms.len(), series.values.len());
            assert!(series.times_ms.iter().all(|&time_ms| time_ms > 0));
            let inputs = (series.first..)
                .zip(&series.values)
                .filter(|_| matches!(span.column, Column::Input(_)));
            let substitutes = inputs.filter(|it| is_substitute(*it.1)).map(|it| it.0);
            assert_eq!(series.substitutes, Vec::from_iter(substitutes));
        }
    }
}

fn is_substitute(bits: u64) -> bool {
    bits % 3 == 1
}

fn push_values(encoder: &mut Encoder, random: &mut StdRng, column: Column, so_far: &mut Expected) {
    for _ in 0..[0, 1, 1, 1, 1, 3][random.random_range(0..6)] {
        let tick = so_far.values.len() as u64;
        let bits = random.random::<u64>() >> [0, 48, 63][random.random_range(0..3)];
        match column {
            Column::Input(input) => {
                let set =
                    random.random_ratio(1, 20).then(|| SetId { number: tick, id: random.random() });
                let is_substitute = is_substitute(bits);
                let set = set.filter(|_| !is_substitute);
                encoder.push(Record::Input { input, tick, bits, set, is_substitute });
            }
            _ if so_far.stop.is_some() => return,
            Column::Output(output @ 23) if tick == 40 => {
                let cause = StopCause::Undefined(9);
                so_far.stop = Some(Stop { tick, cause });
                return encoder.push(Record::Stop { output, tick, cause });
            }
            Column::Output(output) => encoder.push(Record::Output { output, tick, bits }),
        }
        so_far.values.push(bits);
    }
}
