//! What an instance with a standby and its drivers tell each other, so that a [lamp](super::Lamp)
//! has one writer. Both ends are here.
//!
//! ```text
//!   new leader's driver --pulse cell----> its instance --note--> recorders
//!   old leader's driver <--role cell----- its instance <--note-----'
//! ```

use super::cells::{ROLE, put_time, take_time};
use super::pulse::Pulses;
use core::time::Duration;
use port::Port;
use port::bytes::{MAX_VARINT, Put, Take};
use quorum::{Epoch, Lamps, SEATS, Writer, WriterPhase};

pub(super) const ROLE_BYTES: usize = 6 * MAX_VARINT;

/// The default is that of an instance that knows nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Role {
    /// The number of the epoch in which the instance leads, and until when its drivers may count on that.
    pub epoch: u64,
    pub leads_until: Duration,
    /// What the other instance's drivers have written.
    pub other: Lamps,
    /// The seats of the drivers for whose very lamps that holds, one bit each.
    pub alike: u16,
}

impl Role {
    /// For a driver that serves every instance of its controller.
    pub const SOLE: Self = Self {
        epoch: 0,
        leads_until: Duration::MAX,
        other: Lamps { epoch: 0, streams: 0, wiring: 0 },
        alike: 0,
    };

    #[inline]
    pub(super) fn put(self, out: &mut impl Put) {
        out.put(self.epoch);
        put_time(out, self.leads_until);
        out.put(self.other.epoch);
        out.put(self.other.streams);
        out.put(self.other.wiring);
        out.put(u32::from(self.alike));
    }
}

/// The instance's role, if that has changed.
pub fn sample_role(port: &mut impl Port) -> Option<Role> {
    let mut bytes = port.news(ROLE)?;
    let (epoch, leads_until) = (bytes.number()?, take_time(&mut bytes)?);
    let other = Lamps { epoch: bytes.number()?, streams: bytes.number()?, wiring: bytes.number()? };
    Some(Role { epoch, leads_until, other, alike: bytes.number::<u32>()? as u16 })
}

/// It orders the two instances' epochs, which may have the same counter. Past the last number, no
/// driver is relieved any more.
fn number(epoch: Epoch) -> u64 {
    (2 * epoch.counter + epoch.instance() as u64).min(Lamps::LAST_EPOCH)
}

/// The controller's end.
#[derive(Clone, Debug, Default)]
pub(super) struct Lead {
    /// Each recorder's last echo of a beat, and a time before that or its promise came.
    echoes: [(u8, Duration); SEATS],
    have_promised: [bool; SEATS],
    pub last_trigger: Duration,
    /// Its epoch is 0 while the instance does not run.
    pub written: Lamps,
    /// The last epoch in which it ran.
    led: u64,
}

impl Lead {
    #[inline]
    pub fn sample(&mut self, pulses: &Pulses, log: &Writer, now: Duration) {
        // An echo may have waited through a pause, so it is no younger than the last look for it.
        let last_trigger = core::mem::replace(&mut self.last_trigger, now);
        let had_promised = core::mem::replace(&mut self.have_promised, log.have_promised());
        for (seat, (last, echo)) in self.echoes.iter_mut().zip(log.echoes()).enumerate() {
            if last.0 != echo || self.have_promised[seat] && !had_promised[seat] {
                *last = (echo, last_trigger);
            }
        }
        let epoch = if log.phase() == WriterPhase::Running { number(log.epoch()) } else { 0 };
        self.written = pulses.written(epoch);
        self.led = self.led.max(epoch);
    }

    /// An instance counts as leading for a `lease` from when two recorders last echoed it, or promised its epoch.
    #[inline]
    pub fn role(&self, pulses: &Pulses, log: &Writer, lease: Duration) -> Role {
        let [a, b, c] = self.echoes.map(|(_, time)| time);
        let epoch = self.written.epoch;
        let leads_until =
            if epoch == 0 { Duration::ZERO } else { a.min(b).max(a.max(b).min(c)) + lease };
        let noted = log.other_note().map(|note| note.lamps).unwrap_or_default();
        // The recorders keep the last note of an instance that has died.
        let other = if noted.epoch > self.led { noted } else { Lamps::default() };
        Role { epoch, leads_until, other, alike: pulses.alike(other) }
    }
}
