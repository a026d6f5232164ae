//! Machines that compute wrongly: bad memory, and a processor that always gets one operation wrong.

use super::Injector;
use crate::Result;
use crate::kinds::Fault;
use crate::memory::{CHANNELS, Memory, random_bit};
use crate::wait::await_some;
use deploy::api::Action;
use rand::prelude::*;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// Most single bits are never read again.
const FLIPS: usize = 8;

/// A supervisor stores its notes within this time.
const DELUSION: Duration = Duration::from_secs(3);

/// Gives the byte and the bits that make an x86-64 instruction another, if these bytes begin with it. A jump on
/// overflow tells the model's sums and products from those of a checksum, which would be too easy to notice.
type Miswiring = fn(&[u8]) -> Option<(u64, u8)>;

const MISWIRINGS: [Miswiring; 3] = [
    // Sums become differences.
    |code| {
        matches!(
            code,
            [0x48..=0x4d, 1 | 3, 0xc0..=0xff, 0x0f, 0x80, ..] | [0x48..=0x4f, 3, _, _, 0x0f, 0x80]
        )
        .then_some((1, 0x28))
    },
    // Products become one of their factors.
    |code| {
        matches!(
            code,
            [0x48..=0x4f, 0x0f, 0xaf, _, 0x0f, 0x80] | [0x48..=0x4f, 0x0f, 0xaf, 0..=0x3f, _, 0x0f]
        )
        .then_some((2, 0xea))
    },
    // "Equal" becomes "not equal".
    |code| matches!(code, [0x0f, 0x94, 0xc0..=0xc7, ..]).then_some((1, 1)),
];

impl Injector<'_> {
    pub(super) fn damage(&mut self, fault: Fault, node: &str) -> Result<()> {
        // The victim may be held down by an earlier fault.
        self.await_remedies()?;
        // What a process's memory holds must not steer the later faults of this seed.
        let mut rng = StdRng::from_rng(&mut self.rng);
        let pid = self.await_pid(node)?;
        let damaged = Memory::of(pid).and_then(|memory| {
            let bits = match fault {
                Fault::BadProcessor => {
                    miswired(&memory, *MISWIRINGS.choose(&mut rng).expect("there are some"))?
                }
                Fault::FlipCode => {
                    let code = memory.section(CHANNELS[0])?.start..memory.section(CHANNELS[1])?.end;
                    (0..FLIPS).map(|_| random_bit(&code, &mut rng)).collect()
                }
                _ => memory.random_data_bits(FLIPS, &mut rng)?,
            };
            self.subject.damaged.add(pid)?;
            memory.flip(bits)
        });
        explain(node, damaged)
    }

    /// The checker, and any process that seconds it.
    pub(super) fn flip_checker(&mut self) -> Result<()> {
        let mut rng = StdRng::from_rng(&mut self.rng);
        let named = |part| {
            let has_it = move |pid: &u32| {
                fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains(part))
            };
            children(self.subject.pid()).into_iter().find(has_it)
        };
        let checker = await_some("the run has a checker", || Ok(named("+checker")))?;
        let pid = named("\0seconder\0").filter(|_| rng.random()).unwrap_or(checker);
        let damaged = Memory::of(pid).and_then(|memory| {
            let bits = memory.random_data_bits(FLIPS, &mut rng)?;
            self.subject.damaged.add_as("+checker", pid)?;
            memory.flip(bits)
        });
        explain("the checker", damaged)
    }

    /// It goes on for long enough to store what it believes. Then its host restarts, and must go on from that.
    pub(super) fn flip_supervisor(&mut self) -> Result<()> {
        self.await_remedies()?;
        let (mut rng, pid) = (StdRng::from_rng(&mut self.rng), self.subject.pid());
        // It may end at any moment from here on, and say anything.
        self.clients.foretell_end();
        self.subject.damaged.expect("");
        let damaged = Memory::of(pid).and_then(|memory| {
            // It would send its signals to a process that is none of the trial's.
            let (own, mut bits) = (children(pid), memory.random_data_bits(FLIPS, &mut rng)?);
            let is_own = |word: Vec<u8>| own.iter().any(|it| it.to_ne_bytes()[..] == word);
            bits.retain(|(at, _)| !memory.read(&(at & !3..(at & !3) + 4)).is_ok_and(is_own));
            memory.flip(bits)
        });
        explain("the supervisor", damaged)?;
        self.wait(DELUSION)?;
        self.kill_run()
    }

    /// Those in shared memory that a controller reads at its start, which follows.
    pub(super) fn flip_files(&mut self, controller: &String) -> Result<()> {
        self.await_remedies()?;
        let (mut rng, port) = (StdRng::from_rng(&mut self.rng), self.await_port(controller)?);
        let node = port.with_file_name(format!("{controller}.node"));
        let files =
            [node.with_extension("opening"), port.with_file_name("hold"), node, port.clone()];
        let path = files.choose(&mut rng).expect("there are some");
        let (file, bytes) = (File::options().write(true).open(path)?, fs::read(path)?);
        // Most of a port is never used.
        let used = (0..).step_by(8).zip(bytes.chunks(8)).filter(|it| it.1 != [0; 8]);
        let words = Vec::from_iter(used.map(|(at, word)| at..at + word.len() as u64));
        self.subject.damaged.expect(&path.display().to_string());
        if *path == port {
            self.subject.damaged.expect_bad_cell(controller);
        }
        for _ in 0..FLIPS {
            let whole = 0..bytes.len() as u64;
            let (at, mask) = random_bit(words.choose(&mut rng).unwrap_or(&whole), &mut rng);
            file.write_all_at(&[bytes[at as usize] ^ mask], at)?;
        }
        self.wait(DELUSION / 10)?;
        self.subject.order(Action::Kill, std::slice::from_ref(controller)).map(drop)
    }
}

fn children(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    lists.flat_map(|it| Vec::from_iter(it.split_whitespace().flat_map(str::parse::<u32>))).collect()
}

fn explain(node: &str, damaged: io::Result<()>) -> Result<()> {
    match damaged {
        Err(cause)
            if matches!(cause.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) =>
        {
            Err(io::Error::new(
                cause.kind(),
                format!("cannot damage the memory of {node}: {cause}"),
            )
            .into())
        }
        // The victim may have ended meanwhile.
        _ => Ok(()),
    }
}

/// Every use of one instruction, in both channels alike.
fn miswired(memory: &Memory, miswiring: Miswiring) -> io::Result<Vec<(u64, u8)>> {
    let mut bits = Vec::new();
    for name in CHANNELS {
        let section = memory.section(name)?;
        let code = memory.read(&section)?;
        let found =
            section.zip(code.windows(6)).filter_map(|(at, code)| Some((at, miswiring(code)?)));
        bits.extend(found.map(|(at, (byte, mask))| (at + byte, mask)));
    }
    Ok(bits)
}
