//! Seeded salvages of two zones whose disks are any mix of sound, lost, old and damaged.
//!
//! `LOCKSTEP_SALVAGE_SEEDS=100..200` tries other mixes.

use crate::hosts::Deployment;
use crate::support::Sandbox;
use rand::prelude::*;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

const HOSTS: usize = 6;
/// One disk alone may know of a few ticks that it takes all three to date as saved, or the other way round.
const SLACK: u64 = 10;

/// `far` reads `near` across the zones, and `apart` is a region of its own.
fn write_model(site: &Sandbox, offset: u64) {
    let model = format!(
        "node m(x, y, z: subrange [0, 9] of int) returns (sum, far, apart: int); var a, b, c: int;
         let a = ((0 -> pre a) * 31 + x) mod 1000003; b = ((0 -> pre b) * 7 + y + (0 -> pre a)) mod 1000003;
             c = ((0 -> pre c) * 3 + z) mod 1000003; sum = a + {offset}; far = b; apart = c; tel"
    );
    site.write("m.lus", &model);
}

/// By column and tick.
type Values = BTreeMap<(String, u64), String>;

fn values(site: &Sandbox, dir: &str) -> Values {
    let mut all = Values::new();
    for trace in ["", "--inputs"].map(|side| site.ok(&format!("export --dir {dir} {side}"))) {
        let mut rows = trace.lines().map(|it| Vec::from_iter(it.split(',')));
        let names = rows.next().unwrap();
        for row in rows {
            let cells = names.iter().zip(&row).skip(1).filter(|it| !it.1.is_empty());
            let tick = row[0].parse().unwrap();
            all.extend(cells.map(|(name, it)| ((name.to_string(), tick), it.to_string())));
        }
    }
    all
}

struct History {
    site: Deployment,
    /// How often the hosts' data has been copied, to `copy-N-hN`.
    copies: usize,
    /// All that was ever saved.
    truth: Values,
}

impl History {
    /// With a new model, and then a new plan of that model.
    fn record(options: &str) -> Self {
        let site = Sandbox::new();
        let host = |(n, homes)| {
            let address = format!("{}.{n}", site.subnet());
            format!("[[host]]\nname = 'h{n}'\naddress = '{address}'\ncontrollers = [{homes}]\n")
        };
        let hosts = (1..).zip(["'c0'", "", "", "'c1'", "", ""]).map(host);
        site.write("hosts.toml", &String::from_iter(hosts));
        site.write("m.csv", "signal,controller\nx,c0\na,c0\nsum,c0\n");
        let far =
            String::from_iter(["y", "z", "b", "c", "far", "apart"].map(|it| format!("{it},c1\n")));
        site.write("m.csv", &(fs::read_to_string(site.path("m.csv")).unwrap() + &far));
        write_model(&site, 0);
        let plan = "m.lus --placement m.csv --no-shadows";
        let site = Deployment::begin(site, HOSTS, &format!("{plan} --random-inputs {options}"));
        let mut this = Self { site, copies: 0, truth: Values::new() };
        write_model(&this.site, 1_000_000);
        for step in 0..4 {
            this.site.await_more(60);
            if step % 2 == 0 {
                this.site.ok(&format!("change --bundles bundles {plan} --hosts hosts.toml --yes"));
                this.site.await_more(40);
            }
            this.seal();
            this.site.await_more(30);
            this.copy();
            (1..=HOSTS).filter(|_| step < 3).for_each(|host| this.site.start(host));
        }
        this
    }

    fn seal(&self) {
        let bundle = deploy::HostBundle::open(&self.site.path("h1"), &self.site.path("data-h1"));
        let bundle = bundle.unwrap();
        let cluster = deploy::Cluster::of_host(&bundle.client_dir(), bundle.network).unwrap();
        let seal = || client::Archive::new(&cluster).seal(0.., &recorder::api::Seal::Plain).ok();
        crate::support::eventually("each zone seals a volume", seal);
    }

    /// It stops the hosts.
    fn copy(&mut self) {
        self.site.ok("stop --dir client");
        self.site.hosts.iter_mut().filter_map(Option::take).for_each(|it| drop(it.expect(0, "")));
        self.site.copy("bundles", "sound");
        for host in 1..=HOSTS {
            let data = format!("data-h{host}");
            self.site.copy(&data, &format!("copy-{}-h{host}", self.copies));
            self.site.copy(&data, &format!("sound/hosts/h{host}/data"));
        }
        self.truth.extend(values(&self.site, "sound"));
        self.copies += 1;
    }

    /// Makes the bundles `dir`, and says what it has done to them.
    fn spoil(&self, dir: &str, rng: &mut impl Rng) -> String {
        self.site.copy("sound", dir);
        let disk = |host| format!("{dir}/hosts/h{host}/data/recorders");
        let mut story = String::new();
        for host in 1..=HOSTS {
            let path = self.site.path(&disk(host));
            let kind = rng.random_range(0..8);
            if kind < 3 {
                let copy = rng.random_range(0..self.copies - 1);
                self.site.copy(&format!("copy-{copy}-h{host}/recorders"), &disk(host));
                story += &format!("h{host} is from copy {copy}\n");
            }
            if (2..6).contains(&kind) {
                let all = files(&path);
                let count = rng.random_range(1..=3);
                for file in all.choose_multiple(rng, count) {
                    story += &damage(file, rng);
                }
            } else if kind == 6 {
                fs::remove_dir_all(path).unwrap();
                story += &format!("h{host} is lost\n");
            }
        }
        let all = files(&self.site.path(dir));
        let is_volume = |it: &&PathBuf| {
            it.parent().and_then(Path::parent).is_some_and(|it| it.ends_with("volumes"))
                && !it.parent().is_some_and(|it| it.ends_with("plans"))
        };
        if let Some(lost) = all.iter().filter(is_volume).choose(rng).filter(|_| rng.random()) {
            let copies = all.iter().filter(|it| it.file_name() == lost.file_name());
            copies.for_each(|it| fs::remove_file(it).unwrap());
            story += &format!("every copy of {} is lost\n", lost.display());
        }
        story
    }

    /// The tick that every stream reaches, or why there is no backup.
    fn salvage(&self, dir: &str, out: &str) -> Result<u64, String> {
        let _ = fs::remove_dir_all(self.site.path(out));
        let output = self.site.output(&format!("backup --salvage --dir {dir} --out {out}"));
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        println!("{dir}: {stderr}{stdout}");
        assert!(matches!(output.status.code(), Some(0 | 1)), "{}", output.status);
        stdout.split_whitespace().last().map(|it| it.parse().unwrap()).ok_or(stderr)
    }

    /// Returns whether there was anything to restore.
    fn try_seed(&self, seed: u64) -> bool {
        let site = &self.site;
        println!("seed {seed}\n{}", self.spoil("mix", &mut StdRng::seed_from_u64(seed)));
        let reached = self.salvage("mix", "out");
        for seat in 0..3 {
            site.copy("mix", "alone");
            for host in (1..=HOSTS).filter(|it| it % 3 != seat) {
                let _ =
                    fs::remove_dir_all(site.path(&format!("alone/hosts/h{host}/data/recorders")));
            }
            if let Ok(alone) = self.salvage("alone", "out-alone") {
                let is_as_long = reached.as_ref().is_ok_and(|it| it + SLACK >= alone);
                assert!(
                    is_as_long,
                    "seed {seed}: one disk gives {alone}, and all give {reached:?}"
                );
            }
        }
        let Ok(reached) = reached else { return false };
        site.ok("verify --dir out");
        let salvaged = values(site, "out");
        let wrong =
            salvaged.iter().find(|it| self.truth.get(it.0).is_some_and(|true_| true_ != it.1));
        assert_eq!(wrong, None, "seed {seed}");
        let end = salvaged.keys().map(|it| it.1).fold(reached, u64::max).min(reached + 40) + 10;
        site.ok(&format!("run m.lus --placement m.csv --random-inputs --ticks {end} --dir out"));
        site.ok("verify --dir out");
        let (restored, floor) = (values(site, "out"), site.floor("out").unwrap());
        let lost = salvaged.iter().find(|it| it.0.1 >= floor && restored.get(it.0) != Some(it.1));
        assert_eq!(lost, None, "seed {seed}");
        assert!(restored.contains_key(&("far".into(), end - 1)), "seed {seed}");
        true
    }

    fn try_seeds(&self) {
        let seeds = std::env::var("LOCKSTEP_SALVAGE_SEEDS").unwrap_or("0..6".into());
        let (from, to) = seeds.split_once("..").unwrap();
        let seeds = from.parse::<u64>().unwrap()..to.parse().unwrap();
        let restored = seeds.clone().filter(|&seed| self.try_seed(seed)).count();
        assert!(2 * restored >= seeds.count(), "only {restored} were restored");
    }
}

/// In order.
fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    let mut all =
        Vec::from_iter(paths.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }));
    all.sort();
    all
}

fn damage(file: &Path, rng: &mut impl Rng) -> String {
    let mut bytes = fs::read(file).unwrap();
    // Most of a journal is blank.
    let used = bytes.iter().rposition(|&it| it != 0).map(|last| rng.random_range(0..=last));
    let how = match (used, rng.random_range(0..3)) {
        (Some(at), 0) => (bytes[at] ^= 4, fs::write(file, bytes).map(|()| "has a bad bit")).1,
        (Some(at), 1) => fs::write(file, &bytes[..at]).map(|()| "is cut short"),
        _ => fs::remove_file(file).map(|()| "is deleted"),
    };
    format!("{} {}\n", file.display(), how.unwrap())
}

#[test]
fn any_mix_of_disks_gives_a_true_history_that_is_as_long_as_any_disks_and_can_be_restored() {
    History::record("").try_seeds();
}

#[test]
fn any_mix_of_disks_does_so_too_while_old_ticks_are_dropped() {
    History::record("--keep 2s").try_seeds();
}
