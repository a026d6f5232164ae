//! Clients beside one recorder that gives false values.

use crate::console::Console;
use crate::fixture::{RUN, assert_watched_all, sandbox, steps};
use crate::support::{PATIENCE, Sandbox, eventually, skip, until_met};
use recorder::api::{SEAL, Seal};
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
    let stored = |head: &Head| [checked::encode(head), head.contents.appendix()].concat();
    let bytes = fs::read(&path).unwrap().split_off(size_of::<u64>());
    let mut heads = shelf.names().map(|name| library.head(name).unwrap());
    let head = heads.find(|head| bytes.ends_with(&stored(head))).unwrap();
    let columns = head.extents().map(|extent| {
        let mut runs = library.read(head.name, &[(extent.column, 0..extent.next)], true).unwrap();
        runs[0].values[FALSE_TICK] ^= 1;
        (extent, runs.remove(0))
    });
    let first = Volume::after(None, columns, head.contents.cuts.clone(), Marks::default());
    // With a longer chain than its peers, it keeps its own until they seal again.
    let columns = head.extents().map(|extent| (extent, Default::default()));
    let forged =
        Volume::after(first.head().as_ref(), columns, head.contents.cuts.clone(), Marks::default());
    [&first, &forged].into_iter().for_each(|volume| shelf.put(volume).unwrap());
    let bytes = [bytes.strip_suffix(&stored(&head)[..]).unwrap(), &stored(&forged.head().unwrap())]
        .concat();
    let identity = Identity { run: plan.unwrap().manifest.run, zone: 0, seat: 0 };
    fs::write(path, checked::wrap(&bytes, xxhash_rust::xxh3::xxh3_64(&checked::encode(&identity))))
        .unwrap();
}

#[test]
fn no_client_shows_what_only_one_recorder_says_and_that_recorder_heals() {
    until_met("all clients have read before the liar has healed", read_beside_a_liar);
}

fn read_beside_a_liar() -> bool {
    let site = sandbox();
    site.ok(&format!("{RUN} --inputs inputs.csv"));
    let commands = ["export --to 60", "export --inputs --to 60", "replay --to 60"];
    let read = |dir: &str| commands.map(|command| site.ok(&format!("{command} --dir {dir}")));
    let truth = read("run");
    falsify(&site);
    assert_eq!(read("run"), truth);

    site.write("inputs.csv", &steps(100_000));
    let run = site.start("model.lus --placement placement.csv --inputs inputs.csv");
    let has_healed = || run.stderr().contains("has taken theirs");
    // A recorder that is slow to answer is not waited for.
    eventually("a client names the liar", || {
        let output = site.output("export --to 60 --dir run");
        assert_eq!(output.stdout, truth[0].as_bytes());
        let said = String::from_utf8_lossy(&output.stderr);
        (said.contains("rec-0a has given other values") || has_healed()).then_some(())
    });
    assert_eq!(read("run"), truth);
    assert_watched_all(&site.ok("watch --to 60 --json --dir run"), &truth[0]);
    site.ok("verify --dir run");
    let value = truth[0].lines().nth(1 + FALSE_TICK).unwrap().rsplit(',').next().unwrap();
    let (_, past) = Console::of(&site, &run).get(&format!("/v1/past/c?to={}", FALSE_TICK + 1));
    assert!(past.contains(value), "{past}");
    site.ok("backup --dir run --out copy");
    assert_eq!(read("copy"), truth);
    let has_lied_throughout = !has_healed();
    eventually("an event names the liar, once", || {
        let named = site.events("run").into_iter().filter(|it| it["kind"] == "outvoted");
        (named.map(|it| it["nodes"][0].clone()).eq(["rec-0a"]) || !has_lied_throughout)
            .then_some(())
    });

    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let (client, runtime) = (cluster.client().unwrap(), net::runtime().unwrap());
    eventually("it has healed", || {
        let (peer, plain) = (cluster.manifest.zones[0][1].endpoint, checked::encode(&Seal::Plain));
        let _ = runtime.block_on(client.post(peer, SEAL, plain, PATIENCE));
        has_healed().then_some(())
    });
    await_serving(&site);
    site.signal("rec-0b", Signal::STOP);
    assert_eq!(read("run"), truth);
    has_lied_throughout
}

fn await_serving(site: &Sandbox) {
    eventually("it serves again", || {
        let node = site.node("run", "rec-0a").filter(|it| it["restarts"] != 0)?;
        (node["disk"].is_object() && node["starting"].is_null()).then_some(())
    });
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
    let run = site.start("model.lus --controllers 1");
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
    eventually("an event names it", || {
        let mut events = site.events("run").into_iter().map(|event| event.to_string());
        events.find(|it| it.contains("rec-0a") && it.contains("its copy of the log differs"))
    });
    assert!(run.stderr().contains("the values of log 0 have changed in memory"));
    await_serving(&site);
    site.signal("rec-0b", Signal::STOP);
    site.await_more("run", 10);
    assert_true();
}
