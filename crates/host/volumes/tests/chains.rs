//! Chains of uneven columns, read, copied, damaged and pruned.

use rand::{Rng, SeedableRng, rngs::StdRng};
use std::fs;
use tempfile::TempDir;
use volumes::{
    Column, Error, Extent, Head, Library, Marks, Name, Run, Shelf, Sources, Sum, Volume,
};

/// More than a block of each side.
const SIDE: u32 = 130;
const ORIGIN: u64 = 7;

struct Chain {
    _dir: TempDir,
    shelf: Shelf,
    heads: Vec<Head>,
    /// From [`ORIGIN`] on.
    columns: Vec<(Column, Run)>,
}

fn shelf() -> (TempDir, Shelf) {
    let dir = tempfile::tempdir().unwrap();
    let shelf = Shelf::within(dir.path());
    (dir, shelf)
}

/// Every third volume has a checkpoint, at ten times its number.
fn chain(volumes: u64) -> Chain {
    let ((_dir, shelf), mut random) = (shelf(), StdRng::seed_from_u64(volumes));
    let columns = (0..SIDE).flat_map(|it| [Column::Output(it), Column::Input(it)]);
    let mut columns = Vec::from_iter(columns.map(|it| (it, Run::default())));
    let mut heads = Vec::<Head>::new();
    for number in 1..=volumes {
        let more = columns.iter_mut().zip(0..).map(|((column, all), place)| {
            let mut run = Run::default();
            for _ in 0..random.random_range(0..=place % 9) {
                let tick = ORIGIN + (all.values.len() + run.values.len()) as u64;
                run.values.push([0, tick, random.random()][place % 3]);
                run.times_ms.push(1_000 + 20 * tick + random.random_range(0..5));
                run.substitutes.extend((column.is_input() && tick % 5 < 2).then_some(tick));
            }
            all.values.extend(&run.values);
            all.times_ms.extend(&run.times_ms);
            all.substitutes.extend(&run.substitutes);
            let next = ORIGIN + all.values.len() as u64;
            (Extent { column: *column, next, last_ms: None, stop: None }, run)
        });
        let state = number.to_le_bytes();
        let checkpoint = (number % 3 == 0).then_some((10 * number, &state[..]));
        let volume =
            Volume::after(heads.last(), more, Vec::new(), Marks { checkpoint, base: None });
        shelf.put(&volume).unwrap();
        heads.push(volume.head().unwrap());
    }
    Chain { _dir, shelf, heads, columns }
}

impl Chain {
    fn head(&self) -> Name {
        self.heads.last().unwrap().name
    }

    fn read(&self, shelves: &[&Shelf], wanted: impl Fn(Column) -> bool) -> Result<(), Error> {
        let library = Library::new(Sources::new(shelves.iter().copied().cloned()), 1 << 20);
        let columns = Vec::from_iter(self.columns.iter().filter(|it| wanted(it.0)));
        let spans = columns.iter().map(|it| (it.0, ORIGIN..ORIGIN + it.1.values.len() as u64));
        let runs = library.read(self.head(), &Vec::from_iter(spans), true)?;
        assert!(runs.iter().eq(columns.iter().map(|it| &it.1)));
        Ok(())
    }
}

#[test]
fn any_ticks_of_any_columns_come_back() {
    let (chain, mut random) = (chain(45), StdRng::seed_from_u64(1));
    chain.read(&[&chain.shelf], |_| true).unwrap();
    let library = Library::new(Sources::new([chain.shelf.clone()]), 0);
    for _ in 0..200 {
        let (column, all) = &chain.columns[random.random_range(0..chain.columns.len())];
        let from = random.random_range(0..=all.values.len());
        let to = random.random_range(from..=all.values.len());
        let ticks = ORIGIN + from as u64..ORIGIN + to as u64;
        let run = &library.read(chain.head(), &[(*column, ticks.clone())], true).unwrap()[0];
        assert_eq!(
            (&run.values[..], &run.times_ms[..]),
            (&all.values[from..to], &all.times_ms[from..to])
        );
        assert!(run.substitutes.iter().eq(all.substitutes.iter().filter(|it| ticks.contains(it))));
    }
    for ticks in [0..ORIGIN + 1, ORIGIN..1 << 20] {
        let read = library.read(chain.head(), &[(Column::Input(4), ticks)], false);
        assert!(matches!(read, Err(Error::NoTick { .. })));
    }
}

#[test]
fn the_sum_before_any_tick_is_of_all_the_streams_earlier_values() {
    let chain = chain(12);
    let library = Library::new(Sources::new([chain.shelf.clone()]), 1 << 20);
    for (column, all) in chain.columns.iter().filter(|it| !it.0.is_input()) {
        for (count, tick) in (0..all.values.len()).zip(ORIGIN..) {
            let sum = library.sum_before(chain.head(), *column, tick).unwrap();
            assert_eq!(sum, Sum::at(ORIGIN).with(ORIGIN, &all.values[..count]));
        }
    }
}

#[test]
fn volumes_are_found_by_number_and_checkpoints_by_tick() {
    let chain = chain(20);
    let library = Library::new(Sources::new([chain.shelf.clone()]), 1 << 20);
    for (number, head) in (1..).zip(&chain.heads) {
        assert_eq!(library.numbered(chain.head(), number).unwrap(), Some(head.name));
    }
    assert_eq!([0, 21].map(|it| library.numbered(chain.head(), it).unwrap()), [None; 2]);
    for tick in 0..250u64 {
        let number = (tick / 30 * 3).min(18);
        let expected = (number > 0).then(|| (10 * number, number.to_le_bytes().to_vec()));
        assert_eq!(library.checkpoint(chain.head(), tick).unwrap(), expected);
    }
}

#[test]
fn a_fetch_copies_only_what_is_missing_and_each_volume_after_its_links() {
    let (chain, (_dir, copy)) = (chain(40), shelf());
    let (sources, mut order) = (Sources::new([chain.shelf.clone()]), Vec::new());
    for head in [chain.heads[10].name, chain.head(), chain.head()] {
        copy.fetch(head, &sources, &mut |volume| order.push(volume.name())).unwrap();
    }
    assert!(order.into_iter().eq(chain.heads.iter().map(|it| it.name)));
    chain.read(&[&copy], |_| true).unwrap();
    let mut scrubbed = Vec::new();
    volumes::walk(chain.head(), &mut |name, _| copy.read(name).inspect(|_| scrubbed.push(name)));
    assert_eq!(scrubbed.len(), 40);
    assert!(chain.heads.iter().all(|it| scrubbed.contains(&it.name)));
}

#[test]
fn a_flipped_bit_or_a_cut_is_never_read_and_another_copy_stands_in() {
    let (chain, (_dir, copy)) = (chain(3), shelf());
    copy.fetch(chain.head(), &Sources::new([chain.shelf.clone()]), &mut |_| {}).unwrap();
    let name = chain.heads[1].name;
    let sound = fs::read(copy.path(name)).unwrap();
    for at in (0..16).chain((16..sound.len()).step_by(97)) {
        let mut flipped = sound.clone();
        flipped[at] ^= 1 << (at % 8);
        for file in [&flipped, &sound[..at]] {
            fs::write(copy.path(name), file).unwrap();
            assert!(copy.read(name).is_none());
            // Only the checkpoint is not read.
            assert!(matches!(chain.read(&[&copy], |_| true), Ok(()) | Err(Error::Lost(_))));
            chain.read(&[&copy, &chain.shelf], |_| true).unwrap();
        }
    }
}

#[test]
fn a_volume_that_is_lost_everywhere_is_named_and_the_rest_is_copied() {
    let (chain, (_dir, copy)) = (chain(12), shelf());
    let lost = chain.heads[4].name;
    fs::remove_file(chain.shelf.path(lost)).unwrap();
    let fetched = copy.fetch(chain.head(), &Sources::new([chain.shelf.clone()]), &mut |_| {});
    assert!(matches!(fetched, Err(Error::Lost(name)) if name == lost));
    assert!(!copy.has(chain.head()));
    let sources = Sources::new([chain.shelf.clone()]).giving_up([lost].into());
    copy.fetch(chain.head(), &sources, &mut |_| {}).unwrap();
    assert_eq!(copy.files().count(), 11);
    assert!(matches!(chain.read(&[&copy], |_| true), Err(Error::Lost(name)) if name == lost));
}

#[test]
fn a_prune_frees_outputs_keeps_inputs_and_names_and_leaves_the_rest_to_be_copied() {
    let (chain, (_dir, copy)) = (chain(30), shelf());
    let bytes = || chain.shelf.files().map(|it| it.metadata().unwrap().len()).sum::<u64>();
    let whole = bytes();
    chain.shelf.prune(&[chain.head()], 100, &[]).unwrap();
    assert!(bytes() < whole * 7 / 8);
    copy.fetch(chain.head(), &Sources::new([chain.shelf.clone()]), &mut |_| {}).unwrap();
    assert_eq!([chain.shelf.pruned(), copy.pruned()], [100, 0]);
    chain.read(&[&copy], Column::is_input).unwrap();
    let library = Library::new(Sources::new([copy]), 0);
    for (column, all) in chain.columns.iter().filter(|it| it.1.values.len() > 100) {
        let span = (*column, 100..ORIGIN + all.values.len() as u64);
        let run = &library.read(chain.head(), &[span], false).unwrap()[0];
        assert_eq!(run.values, all.values[100 - ORIGIN as usize..]);
    }
}

/// The copy stands for another zone's leftovers, which a prune of 0.4.0 has cut.
#[test]
fn a_fetch_mends_cut_volumes_that_its_source_has_whole() {
    let (chain, (_dir, copy)) = (chain(30), shelf());
    let sources = Sources::new([chain.shelf.clone()]);
    copy.fetch(chain.head(), &sources, &mut |_| {}).unwrap();
    copy.prune(&[chain.head()], 100, &[]).unwrap();
    copy.fetch(chain.head(), &sources, &mut |_| {}).unwrap();
    chain.read(&[&copy], |_| true).unwrap();
}

#[test]
fn a_fetch_mends_as_far_back_as_its_source_has_outputs_and_then_fetches_nothing_more() {
    let (chain, (_dir, copy)) = (chain(30), shelf());
    let sources = Sources::new([chain.shelf.clone()]);
    let is_whole = |shelf: &Shelf| {
        let volumes = chain.heads.iter().map(|it| shelf.read(it.name).unwrap());
        Vec::from_iter(volumes.map(|it| it.pruned_outputs().next().is_none()))
    };
    copy.fetch(chain.head(), &sources, &mut |_| {}).unwrap();
    copy.prune(&[chain.head()], chain.heads[20].name.reach, &[]).unwrap();
    chain.shelf.prune(&[chain.head()], chain.heads[8].name.reach, &[]).unwrap();
    assert_ne!(is_whole(&copy), is_whole(&chain.shelf));
    copy.fetch(chain.head(), &sources, &mut |_| {}).unwrap();
    assert_eq!(is_whole(&copy), is_whole(&chain.shelf));
    copy.fetch(chain.head(), &sources, &mut |it| panic!("{} is stored again", it.name())).unwrap();
}

#[test]
fn what_is_below_a_floor_is_neither_fetched_nor_kept_and_the_rest_is_read() {
    let (chain, (_dir, copy)) = (chain(40), shelf());
    let floor = chain.heads[25].name.reach;
    copy.fetch(chain.head(), &Sources::new([chain.shelf.clone()]).above(floor), &mut |_| {})
        .unwrap();
    assert!(chain.shelf.drop_below(floor) > 0);
    for shelf in [&chain.shelf, &copy] {
        assert!(chain.heads.iter().all(|it| shelf.has(it.name) == (it.name.reach >= floor)));
        let library = Library::new(Sources::new([shelf.clone()]), 0);
        assert_eq!(library.checkpoint(chain.head(), 305).unwrap().map(|it| it.0), Some(300));
        assert!(library.checkpoint(chain.head(), 100).is_err());
    }
}

#[test]
fn only_a_draft_whose_writer_has_ended_is_tidied_away_whatever_its_date() {
    let chain = chain(1);
    let volume = chain.shelf.path(chain.head());
    let [left, held, begun] = [".tmp1", ".tmp2", ".tmp3"].map(|name| volume.with_file_name(name));
    [&left, &held].iter().for_each(|path| fs::write(path, "part").unwrap());
    let [writer, ..] = [&held, &begun, &volume].map(|path| {
        let file = fs::File::options().create(true).append(true).open(path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        file
    });
    writer.lock().unwrap();
    chain.shelf.tidy();
    assert_eq!([left, held, begun, volume].map(|it| it.exists()), [false, true, true, true]);
}

#[test]
fn a_floor_that_passes_from_one_directory_into_the_next_takes_just_what_is_below_it() {
    let root = tempfile::tempdir().unwrap();
    let shelf = Shelf::within(root.path());
    let reaches = [3, 249_999, 250_000, 250_001, 499_999, 1_000_000];
    let volumes = reaches.map(|reach| Volume::base(reach, b"state"));
    volumes.iter().for_each(|it| shelf.put(it).unwrap());
    for (floor, dirs) in [(249_999, 3), (250_000, 2), (250_001, 2), (500_000, 1), (1_000_000, 1)] {
        shelf.drop_below(floor);
        let kept = volumes.each_ref().map(|it| shelf.read(it.name()).is_some());
        assert_eq!(kept, reaches.map(|reach| reach >= floor));
        assert_eq!(std::fs::read_dir(shelf.dir()).unwrap().count(), dirs);
    }
}

#[test]
fn only_listed_files_of_plans_are_dropped_whatever_their_dates() {
    let root = tempfile::tempdir().unwrap();
    let shelf = Shelf::within(root.path());
    let put = |byte: u8, links| {
        let volume = volumes::Volume::of_files(&[(String::new(), vec![byte])].into(), links);
        shelf.put(&volume).map(|()| volume.name()).unwrap()
    };
    let [earlier, linked] = [0, 1].map(|byte| put(byte, Vec::new()));
    let (list, present, coming) = (shelf.list_plans(), put(2, vec![linked]), put(3, Vec::new()));
    fs::File::open(shelf.path(coming)).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(shelf.drop_plans([present].into_iter(), &list) > 0);
    assert_eq!(
        [earlier, linked, present, coming].map(|it| shelf.has(it)),
        [false, true, true, true]
    );
}

#[test]
fn values_that_change_at_every_tick_take_less_memory_to_seal_than_they_do_unpacked() {
    let (columns, ticks) = (4_000, 250);
    let column = |input: u32| {
        let values = Vec::from_iter((0..ticks).map(|tick| (tick * tick + u64::from(input)) % 97));
        let extent =
            Extent { column: Column::Input(input), next: ticks, last_ms: Some(0), stop: None };
        (extent, Run { times_ms: vec![0; values.len()], values, ..Run::default() })
    };
    let seal = || drop(Volume::after(None, (0..columns).map(column), Vec::new(), Marks::default()));
    let most = allocation_counter::measure(seal).bytes_max;
    assert!(most < u64::from(columns) * ticks * 8, "{most}");
}
