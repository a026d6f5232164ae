//! Machines that compute wrongly: bad memory, and a processor that always gets one operation wrong.

use super::Injector;
use crate::Result;
use crate::kinds::Fault;
use crate::memory::{CHANNELS, Memory, random_bit};
use rand::prelude::*;
use std::io::{self, ErrorKind};
use std::time::Duration;

/// Most single bits are never read again.
const FLIPS: usize = 8;
/// A run gives up on a node that crashes again and again before it has once lived this long.
const PROBATION: Duration = Duration::from_secs(6);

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
        self.wait(PROBATION.saturating_sub(self.subject.began.elapsed()))?;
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
