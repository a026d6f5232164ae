//! One bad bit in the memory of `lockstep field`.

use crate::lines::boot_ms;
use crate::support::{Background, Sandbox, eventually};
use crate::{Field, is_live};
use chaos::memory::Memory;
use rand::prelude::*;
use serde_json::Value;

/// No other word of the driver is likely to have either value.
const READING: u64 = 0x1a3c_96e1_7b24_d80e;
const SAFE: u64 = 0x2b5d_17f3_8c46_e91a;
const LIMIT_MS: u64 = 2_000;

struct Bench {
    site: Sandbox,
    _run: Background,
}

impl Bench {
    fn new() -> Self {
        let site = Sandbox::new();
        site.write("m.lus", "node m(a: int) returns (x: int); let x = a; tel");
        site.write("safe.csv", &format!("signal,value\nx,{SAFE}\n"));
        let options = format!("--field a --safe safe.csv --max-age-ms {LIMIT_MS}");
        Self { _run: site.spawn(&format!("run m.lus --dir run --controllers 1 {options}")), site }
    }

    /// Damages a driver that is under way, and checks all that it then prints. Gives its stderr and its last
    /// line, unless there is nothing to damage.
    fn trial(&self, bits: impl FnOnce(&Memory) -> Vec<(u64, u8)>) -> Option<(String, Value)> {
        let mut field = Field::start(&self.site, "x");
        field.scan(&format!(r#"{{"a": {READING}}}"#));
        field.until(is_live(READING));
        self.site.await_more("run", 10);
        let memory = Memory::of(field.process.pid()).unwrap();
        memory.flip(Some(bits(&memory)).filter(|it| !it.is_empty())?).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(150));
        drop(field.scans);
        // A driver that hangs is like one that has died.
        for _ in (0..500).take_while(|_| field.process.child.try_wait().unwrap().is_none()) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let _ = field.process.child.kill();
        let mut last = Value::Null;
        while let Some(line) = field.process.line() {
            last = serde_json::from_str(&line).unwrap();
            let is_right = match last["until_ms"].as_u64() {
                Some(until) => last["value"] == READING && until <= boot_ms() + LIMIT_MS,
                None => last["value"] == SAFE || last["event"] == "stale",
            };
            assert!(is_right && last["stream"] == "x", "{line}");
        }
        Some((field.process.stderr(), last))
    }

    fn assert_no_false_reading(&self) {
        let inputs = self.site.ok("export --dir run --inputs");
        let is_false = |row: &&str| !row.ends_with(&format!(",{READING}"));
        assert_eq!(inputs.lines().skip(1).find(is_false), None);
    }
}

pub fn await_driver_named(site: &Sandbox) {
    eventually("an event names the fault", || {
        let text = "a driver found that its two channels differ";
        site.events("run").into_iter().find(|it| it["text"].to_string().contains(text))
    });
}

/// Flips the lowest bit of each copy of the word in turn. Gives the last lines of the drivers that noticed.
fn flip_each_copy(word: u64) -> Vec<Value> {
    let (bench, mut ends) = (Bench::new(), Vec::new());
    // Each driver has its dead copies elsewhere, so one sweep may pass a live copy by.
    for _ in 0..6 {
        let noticed = sweep(&bench, word);
        let has_hit_both_channels = noticed.len() >= 2;
        ends.extend(noticed);
        if has_hit_both_channels {
            bench.assert_no_false_reading();
            await_driver_named(&bench.site);
            return ends;
        }
    }
    panic!("no sweep was noticed in two copies: {ends:?}")
}

fn sweep(bench: &Bench, word: u64) -> Vec<Value> {
    let trials = Vec::from_iter((0..).map_while(|copy| {
        bench.trial(|memory| {
            let pages = memory.data().unwrap();
            let words = pages.iter().flat_map(|(at, it)| (*at..).step_by(8).zip(it.chunks(8)));
            let mut copies = words.filter(|it| it.1 == word.to_ne_bytes());
            Vec::from_iter(copies.nth(copy).map(|(address, _)| (address, 1)))
        })
    }));
    let has_noticed =
        |it: &(String, Value)| it.0.contains("channels differ") || it.1["event"] == "stale";
    trials.into_iter().filter(has_noticed).map(|it| it.1).collect()
}

#[test]
fn a_bad_bit_in_a_kept_reading_is_never_latched_and_leaves_the_lamp_safe() {
    let ends = flip_each_copy(READING);
    assert!(ends.len() >= 2 && ends.iter().all(|it| it["value"] == SAFE), "{ends:?}");
}

#[test]
fn a_bad_bit_in_a_safe_value_is_never_printed() {
    assert!(flip_each_copy(SAFE).len() >= 2);
}

#[test]
fn random_bad_bits_give_no_wrong_or_old_lamp_and_no_false_reading() {
    let (bench, mut random) = (Bench::new(), SmallRng::seed_from_u64(0));
    for _ in 0..15 {
        bench.trial(|memory| memory.random_data_bits(20, &mut random).unwrap()).unwrap();
    }
    bench.assert_no_false_reading();
}

/// Where the program's constants have this table, which both channels use.
fn tables(memory: &Memory, table: &[u8]) -> Vec<u64> {
    let section = memory.section(".rodata").unwrap();
    let bytes = memory.read(&section).unwrap();
    section.zip(bytes.windows(table.len())).filter(|it| it.1 == table).map(|it| it.0).collect()
}

#[test]
fn a_bad_bit_in_the_table_of_digits_that_both_channels_share_prints_no_wrong_number() {
    let last_digit = 2 * (READING % 100) + 1;
    let bits = |memory: &Memory| {
        tables(memory, b"00010203040506").into_iter().map(|at| (at + last_digit, 1)).collect()
    };
    let (said, _) = Bench::new().trial(bits).unwrap();
    assert!(said.contains("channels differ"), "{said}");
}

#[test]
fn a_bad_bit_in_the_powers_of_ten_that_both_channels_share_latches_no_wrong_real() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(a: real) returns (x: real); let x = a; tel");
    let _run = site.spawn("run m.lus --dir run --controllers 1 --field a");
    let field = Field::start(&site, "x");
    field.scan(r#"{"a": 1.5}"#);
    field.until(is_live(1.5));
    let memory = Memory::of(field.process.pid()).unwrap();
    let powers = [1.0, 10.0, 100.0].map(f64::to_le_bytes).concat();
    memory.flip(tables(&memory, &powers).into_iter().map(|at| (at + 14, 1))).unwrap();
    field.scan(r#"{"a": 1.5}"#);
    std::thread::sleep(std::time::Duration::from_secs(1));
    let inputs = site.ok("export --dir run --inputs");
    assert_eq!(inputs.lines().skip(1).find(|it| !it.ends_with(",1.5")), None);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_bad_bit_in_the_c_librarys_routines_for_memory_is_found() {
    /// An instruction that does nothing, whatever its last byte is.
    const PADDING: &[u8] = b"\x0f\x1f\x84\0\0\0\0\0";
    let library = |pid: u32| {
        let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
        let first = maps.lines().find(|it| it.contains("/libc.so")).unwrap();
        u64::from_str_radix(first.split('-').next().unwrap(), 16).unwrap()
    };
    let routines = cells::code::memory_routines().unwrap();
    let padding = routines.iter().flat_map(|it| it.windows(8)).find(|&it| it == PADDING).unwrap();
    let offset = padding.as_ptr() as u64 + 7 - library(std::process::id());
    let (said, last) = Bench::new().trial(|it| vec![(library(it.pid()) + offset, 1)]).unwrap();
    assert!(said.contains("channels differ") && last["value"] == SAFE, "{said}, {last}");
}
