//! What a client and a controller say to each other about a command. The feeder only relays it.
//!
//! ```text
//!   client  <-- Ticket ---  controller    "in this epoch, my clock read this"
//!           --- Command -->               "latch this within a lease of then, or never"
//!           <-- Verdict --                "latched at this tick", or "never"
//! ```
//!
//! Each message has a checksum that its author makes and its addressee checks. A command never
//! changes and is latched at most once, so anyone may send it again to learn what became of it.

use crate::entry::SetId;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::{Put, Take};
use quorum::Epoch;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The most that a client's round trip to the feeder may add to a command's lease.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(3);

fn checksum<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.run(N)?.try_into().ok()
}

/// A controller's word that it led in `epoch` when it showed a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leader {
    pub epoch: Epoch,
    /// Changes with each command that it latches, and when it finds that its clock has stood still.
    pub series: u32,
    check: u32,
}

impl Leader {
    pub fn new(epoch: Epoch, series: u32, challenge: u64) -> Self {
        let check = checksum([epoch.counter, epoch.nonce, series.into(), challenge]) as u32;
        Self { epoch, series, check }
    }

    /// No leader's counter is zero.
    pub fn put(leader: Option<Self>, out: &mut Vec<u8>) {
        let Some(Self { epoch, series, check }) = leader else { return out.put(0u8) };
        out.put(epoch.counter);
        out.extend(epoch.nonce.to_le_bytes());
        out.extend(series.to_le_bytes());
        out.extend(check.to_le_bytes());
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let counter = bytes.number::<u64>().filter(|&it| it > 0)?;
        let epoch = Epoch { counter, nonce: u64::from_le_bytes(take_array(bytes)?) };
        let series = u32::from_le_bytes(take_array(bytes)?);
        Some(Self { epoch, series, check: u32::from_le_bytes(take_array(bytes)?) })
    }
}

/// The right to have one command latched. It ends a lease after its challenge, with its epoch, and
/// as soon as the controller latches any command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub(crate) leader: Leader,
    pub(crate) challenge: u64,
    /// The command's place among those that its input has latched, from 1.
    pub(crate) number: u64,
}

impl Ticket {
    /// As the controller that leads in `epoch` would give it, for tests that stand in for one.
    pub fn new(epoch: Epoch, challenge: u64, number: u64) -> Self {
        Self { leader: Leader::new(epoch, 0, challenge), challenge, number }
    }
}

/// What a client wants of an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    /// The input's position among the model's input columns.
    pub input: u32,
    pub bits: u64,
    /// Whether the value holds for one tick only.
    pub is_pulse: bool,
}

/// One attempt to have a [`Setting`] latched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    pub(crate) setting: Setting,
    pub(crate) id: u64,
    pub(crate) ticket: Ticket,
    round_trip_ms: u32,
    pub(crate) check: u64,
    /// Whether it is shown only for its verdict. The checksum leaves this out.
    pub(crate) is_inquiry: bool,
}

impl Command {
    /// `id` is random. `round_trip` is the client's to the feeder, and lengthens the ticket's lease.
    /// None if the ticket is damaged.
    pub fn new(setting: Setting, id: u64, ticket: Ticket, round_trip: Duration) -> Option<Self> {
        let round_trip_ms = round_trip.min(LONGEST_ROUND_TRIP).as_millis() as u32;
        let command = Self { setting, id, ticket, round_trip_ms, check: 0, is_inquiry: false };
        (ticket.leader == Leader::new(ticket.leader.epoch, ticket.leader.series, ticket.challenge))
            .then(|| Self { check: command.checksum(), ..command })
    }

    /// The same command in a form that is never latched.
    pub fn as_inquiry(&self) -> Self {
        Self { is_inquiry: true, ..*self }
    }

    pub fn setting(&self) -> Setting {
        self.setting
    }

    pub fn set_id(&self) -> SetId {
        SetId { number: self.ticket.number, id: self.id }
    }

    pub(crate) fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms.into())
    }

    fn checksum(&self) -> u64 {
        let Setting { input, bits, is_pulse } = self.setting;
        let Ticket { leader: Leader { epoch, series, .. }, challenge, number } = self.ticket;
        let [input, pulse, series, trip] =
            [input, is_pulse.into(), series, self.round_trip_ms].map(u64::from);
        let Epoch { counter, nonce } = epoch;
        checksum([input, bits, pulse, self.id, counter, nonce, series, challenge, number, trip])
    }

    /// Whether it is just what its client made for `input`.
    pub(crate) fn is_intact(&self, input: u32) -> bool {
        self.setting.input == input && self.check == self.checksum()
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        let Self { setting, id, ticket, round_trip_ms, check, is_inquiry } = *self;
        Leader::put(Some(ticket.leader), out);
        [ticket.challenge, ticket.number, setting.bits].into_iter().for_each(|it| out.put(it));
        out.put(setting.input);
        out.put(u8::from(setting.is_pulse) | u8::from(is_inquiry) << 1);
        [id, round_trip_ms.into(), check].into_iter().for_each(|it| out.put(it));
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        let leader = Leader::take(bytes)?;
        let ticket = Ticket { leader, challenge: bytes.number()?, number: bytes.number()? };
        let (bits, input) = (bytes.number()?, bytes.number()?);
        let flags: u8 = bytes.number()?;
        let (setting, is_inquiry) = (Setting { input, bits, is_pulse: flags & 1 != 0 }, flags > 1);
        let (id, round_trip_ms, check) = (bytes.number()?, bytes.number()?, bytes.number()?);
        Some(Self { setting, id, ticket, round_trip_ms, check, is_inquiry })
    }
}

/// What keeps a command from being latched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Hindrance {
    #[error("its controller is down, or no instance of it leads")]
    NotLeading = 1,
    #[error("earlier commands are waiting for its controller")]
    Queued,
    #[error("it did not reach its controller within a lease, or another command came first")]
    Late,
    #[error("the streams that read it are stalled")]
    ReadersStalled,
    #[error("its controller's log is not being committed")]
    CommitsStalled,
    #[error("the run is held at its last tick, or for a change")]
    Held,
    #[error("it has yet to pass the tick of its controller's last command")]
    Behind,
    #[error("it is over a second behind the tick of its controller's last command")]
    FarBehind,
    #[error("it already holds that value, so a pulse would not show")]
    AlreadyHolds,
}

impl Hindrance {
    /// Every code is below this.
    pub(crate) const CODES: u64 = 16;

    pub(crate) fn from_code(code: u64) -> Option<Self> {
        use Hindrance::*;
        let of_controllers =
            [Late, ReadersStalled, CommitsStalled, Held, Behind, FarBehind, AlreadyHolds];
        of_controllers.into_iter().find(|&it| it as u64 == code)
    }
}

/// What became of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// At this tick, and committed.
    Latched(u64),
    /// It has not been latched, and no instance can latch it any more.
    Never(Hindrance),
    /// It can no longer be latched, and later commands have hidden whether it was.
    Forgotten,
}

/// A controller's answer to one command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    code: u64,
    check: [u8; Verdict::CHECK_BYTES],
}

impl Verdict {
    /// No more fit the cells of a stored plan.
    const CHECK_BYTES: usize = 6;

    pub(crate) fn new(command: &Command, outcome: Outcome) -> Self {
        let code = match outcome {
            Outcome::Forgotten => 0,
            Outcome::Never(hindrance) => hindrance as u64,
            Outcome::Latched(tick) => Hindrance::CODES + tick,
        };
        let check = checksum([command.checksum(), code]).to_le_bytes();
        Self { code, check: core::array::from_fn(|at| check[at]) }
    }

    /// None if it is damaged, or answers another command.
    pub fn on(&self, command: &Command) -> Option<Outcome> {
        let outcome = match self.code.checked_sub(Hindrance::CODES) {
            Some(tick) => Outcome::Latched(tick),
            None => Hindrance::from_code(self.code).map_or(Outcome::Forgotten, Outcome::Never),
        };
        (*self == Self::new(command, outcome)).then_some(outcome)
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        out.put(self.code);
        out.extend(self.check);
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self { code: bytes.number()?, check: take_array(bytes)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::{Echo, NEED_BYTES, Need, OFFER_BYTES, Offer};

    /// After a century, with a command at every tick.
    const TICK: u64 = 1 << 38;
    const CHALLENGE: u64 = 1 << 55;

    fn command() -> Command {
        let leader = Leader::new(Epoch { counter: 1 << 27, nonce: u64::MAX }, u32::MAX, CHALLENGE);
        let ticket = Ticket { leader, challenge: CHALLENGE, number: 1 << 38 };
        let setting = Setting { input: u32::MAX, bits: u64::MAX, is_pulse: false };
        Command::new(setting, u64::MAX, ticket, Duration::MAX).unwrap()
    }

    /// What can still be read of `value` with each one bit flipped.
    fn flips<T: Serialize + serde::de::DeserializeOwned>(value: T) -> Vec<T> {
        let bytes = postcard::to_allocvec(&value).unwrap();
        let flipped = (0..8 * bytes.len()).filter_map(|bit| {
            let mut bytes = bytes.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            postcard::from_bytes(&bytes).ok()
        });
        let flipped = Vec::from_iter(flipped);
        assert!(flipped.len() > 4 * bytes.len());
        flipped
    }

    #[test]
    fn a_flipped_bit_never_turns_a_command_into_another() {
        let sent = command();
        for mut got in flips(sent).into_iter().filter(|it| it.is_intact(it.setting.input)) {
            // Only the client reads the ticket's own checksum.
            got.ticket.leader.check = sent.ticket.leader.check;
            assert_eq!(got.as_inquiry(), sent.as_inquiry());
        }
        assert!(sent.is_intact(u32::MAX) && !sent.is_intact(0));
    }

    #[test]
    fn a_flipped_bit_never_gives_a_ticket_another_time_or_epoch() {
        let Command { setting, ticket, .. } = command();
        let is_taken = |&it: &Ticket| Command::new(setting, 1, it, Duration::ZERO).is_some();
        for got in flips(ticket).into_iter().filter(is_taken) {
            assert_eq!((got.leader, got.challenge), (ticket.leader, ticket.challenge));
        }
    }

    #[test]
    fn a_verdict_that_is_damaged_or_answers_another_command_says_nothing() {
        let sent = command();
        let other = Command::new(sent.setting, 1, sent.ticket, Duration::MAX).unwrap();
        for outcome in [Outcome::Latched(0), Outcome::Never(Hindrance::Late), Outcome::Forgotten] {
            let verdict = Verdict::new(&sent, outcome);
            assert_eq!([sent, other].map(|it| verdict.on(&it)), [Some(outcome), None]);
            assert!(flips(verdict).iter().all(|it| it.on(&sent).is_none()));
        }
    }

    /// Stored plans have cells of these sizes.
    #[test]
    fn two_commands_and_their_verdicts_fit_the_cells_of_a_single_sensor() {
        let (command, mut down, mut up) = (command(), Vec::new(), Vec::new());
        Echo { challenge: CHALLENGE, is_timeless: false }.put(&mut down);
        Offer::Commands([Some(command); 2]).put(&mut down);
        up.put(CHALLENGE);
        Leader::put(Some(command.ticket.leader), &mut up);
        let verdicts = [Some(Verdict::new(&command, Outcome::Latched(TICK))); 2];
        Need { latched: command.ticket.number, verdicts, ..Need::default() }.put(&mut up);
        assert!(down.len() <= OFFER_BYTES && up.len() <= NEED_BYTES, "{}", up.len());
    }
}
