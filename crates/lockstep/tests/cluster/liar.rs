//! Clients beside one recorder that gives false values.

use crate::console::Console;
use crate::fixture::{RUN, assert_watched_all, sandbox, steps};
use crate::support::{Sandbox, eventually, skip};
use recorder::store::{Identity, checked};
use rustix::process::Signal;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use volumes::{Head, Library, Marks, Shelf, Sources, Volume};

const FALSE_TICK: usize = 20;

/// Gives the first recorder of a stopped run a chain in which each column has a false value, under true hashes.
fn falsify(site: &Sandbox) {
    site.ok("prune --dir run --before 0");
    let (disk, plan) =
        (site.path("run/recorders/rec-0a"), deploy::Cluster::read(&site.path("run")));
    let (shelf, path) = (Shelf::within(&disk), disk.join("store/checkpoint"));
    let library = Library::new(Sources::new([shelf.clone()]), 0);
    let stored = |head: &Head| checked::encode(&(head, &head.contents.sums));
    let bytes = fs::read(&path).unwrap().split_off(size_of::<u64>());
    let mut heads = shelf.names().map(|name| library.head(name).unwrap());
    let head = heads.find(|head| bytes.ends_with(&stored(head))).unwrap();
    let columns = head.extents().map(|extent| {
        let mut runs = library.read(head.name, &[(extent.column, 0..extent.next)], true).unwrap();
        runs[0].values[FALSE_TICK] ^= 1;
        (extent, runs.remove(0))
    });
    let forged = Volume::after(None, columns, head.contents.cuts.clone(), Marks::default());
    shelf.put(&forged).unwrap();
    let bytes = [bytes.strip_suffix(&stored(&head)[..]).unwrap(), &stored(&forged.head().unwrap())]
        .concat();
    let identity = Identity { run: plan.unwrap().manifest.run, zone: 0, seat: 0 };
    fs::write(path, checked::wrap(&bytes, xxhash_rust::xxh3::xxh3_64(&checked::encode(&identity))))
        .unwrap();
}

#[test]
fn no_client_shows_what_only_one_recorder_says() {
    let site = sandbox();
    site.ok(&format!("{RUN} --inputs inputs.csv"));
    let commands = ["export --to 60", "export --inputs --to 60", "replay --to 60"];
    let read = |dir: &str| commands.map(|command| site.ok(&format!("{command} --dir {dir}")));
    let truth = read("run");
    falsify(&site);
    assert_eq!(read("run"), truth);

    site.write("inputs.csv", &steps(100_000));
    let run = site.start("model.lus --placement placement.csv --inputs inputs.csv");
    site.await_more("run", 10);
    // A recorder that is slow to answer is not waited for.
    eventually("a client names the liar", || {
        let output = site.output("export --to 60 --dir run");
        assert_eq!(output.stdout, truth[0].as_bytes());
        String::from_utf8_lossy(&output.stderr)
            .contains("rec-0a has given other values")
            .then_some(())
    });
    assert_eq!(read("run"), truth);
    assert_watched_all(&site.ok("watch --to 60 --dir run"), &truth[0]);
    site.ok("verify --dir run");
    let value = truth[0].lines().nth(1 + FALSE_TICK).unwrap().rsplit(',').next().unwrap();
    let (_, past) = Console::of(&site, &run).get(&format!("/v1/past/c?to={}", FALSE_TICK + 1));
    assert!(past.contains(value), "{past}");
    site.ok("backup --dir run --out copy");
    assert_eq!(read("copy"), truth);

    // Beside the liar alone, a client cannot tell who is right.
    site.signal("rec-0c", Signal::STOP);
    let watch = site.spawn("watch --to 60 --dir run c --json");
    let lines = Vec::from_iter(std::iter::from_fn(|| watch.line()).take_while(|it| {
        !(it.contains("stalled") && it.contains(&format!("\"tick\":{FALSE_TICK}")))
    }));
    assert_eq!(lines.iter().filter(|it| it.contains("\"value\"")).count(), FALSE_TICK);
    site.signal("rec-0c", Signal::CONT);
    watch.expect(0, "");

    site.ok("change --dir run model.lus --placement placement.csv --inputs inputs.csv --yes");
    assert_eq!(read("run"), truth);
}

/// Flips a bit wherever a process has this word in its own memory. None if the kernel does not allow that.
fn flip_each(pid: u32, word: u64) -> Option<usize> {
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).ok()?;
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let mut count = 0;
    for (span, _) in maps.lines().filter_map(|line| line.split_once(" rw-p ")) {
        let (start, end) = span.split_once('-').unwrap();
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        let _ = memory.read_at(&mut bytes, start);
        let words = (start..).step_by(8).zip(bytes.as_chunks::<8>().0);
        for (address, _) in words.filter(|it| *it.1 == word.to_ne_bytes()) {
            count += usize::from(memory.write_all_at(&(word ^ 1).to_ne_bytes(), address).is_ok());
        }
    }
    Some(count)
}

#[test]
fn a_recorder_whose_values_have_flipped_in_memory_ends_as_faulty_and_comes_back_sound() {
    const VALUE: u64 = 1_234_567_890;
    let site = Sandbox::new();
    site.write(
        "model.lus",
        &format!("node m(x: bool) returns (y: int); let y = if x then 0 else {VALUE}; tel"),
    );
    let run = site.start("model.lus");
    site.await_saved(20);
    let pid = eventually("it runs", || site.pid("run", "rec-0a"));
    let Some(flips) = flip_each(pid, VALUE) else {
        return skip("it cannot write to a child's memory");
    };
    assert!(flips > 0);
    let assert_true = || {
        let saved = site.ok("export --dir run --to 20");
        assert_eq!(saved.lines().filter(|it| it.ends_with(&format!(",{VALUE}"))).count(), 20);
    };
    assert_true();
    eventually("it has ended", || {
        run.stderr().contains("this recorder computes wrongly").then_some(())
    });
    eventually("it serves again", || {
        site.node("run", "rec-0a")
            .filter(|it| it["pid"] != pid && it["up"] == true && it["starting"].is_null())
    });
    site.signal("rec-0b", Signal::STOP);
    site.await_more("run", 10);
    assert_true();
}
