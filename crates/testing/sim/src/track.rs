//! The world outside the controllers: where inputs come from, and the clients that give commands.

use crate::MILLISECOND;
use protocol::command::{Command, Hindrance, Outcome, Setting};
use protocol::{Feeder, Supply};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::time::Duration;

/// Each holds rows of valid inputs.
#[derive(Clone, Debug)]
pub enum Inputs {
    /// Row `k` is tick `k`.
    File(Vec<Vec<u64>>),
    /// Every reading is drawn afresh from the rows, so none can be read twice.
    Live(Vec<Vec<u64>>),
    /// Requests draw their values from the rows. With no rows, there are only those of [`crate::Cluster::ask`].
    Sets(Vec<Vec<u64>>),
}

/// One client's wish. The id of its commands is its place among all requests.
#[derive(Clone, Copy, Debug)]
pub struct SetRequest {
    pub setting: Setting,
    pub asked_ns: u64,
    /// When its client has its answer, or else vanishes without a word.
    pub ended_ns: u64,
    /// How long its commands take to the feeder, which its client adds to their lease.
    pub distance: Duration,
    /// The tick that the controller answered with, to the client or to a later inquiry.
    pub accepted: Option<u64>,
    /// What last kept it from being latched.
    pub hindrance: Option<Hindrance>,
    /// Whether its last attempt has had no outcome, or only [`Outcome::Forgotten`].
    pub is_in_doubt: bool,
    /// Its last attempt, and when that reaches the feeders.
    attempt: Option<(Command, u64)>,
    /// That of the attempt. A feeder's server refuses the requests of any other.
    plan: usize,
}

#[derive(Debug)]
pub struct Track {
    pub inputs: Inputs,
    /// In the order of asking.
    pub requests: Vec<SetRequest>,
    /// The places of those that still wait or are in doubt.
    open: Vec<usize>,
    /// Whether clients pulse and lose patience, and their network delays and repeats commands.
    pub is_unruly: bool,
    /// That of each new request.
    pub distance: Duration,
    /// The chance that a feeder writes a cell with a bad bit, under a good checksum.
    pub bad_bits: f64,
    /// How long clocks have stood still in all. No lease can count that time.
    pub frozen_ns: u64,
}

impl Track {
    pub fn new(inputs: Inputs) -> Self {
        Self {
            inputs,
            requests: Vec::new(),
            open: Vec::new(),
            is_unruly: false,
            distance: Duration::ZERO,
            bad_bits: 0.0,
            frozen_ns: 0,
        }
    }

    pub fn ask(&mut self, setting: Setting, asked_ns: u64, patience_ns: u64) -> usize {
        self.open.push(self.requests.len());
        self.requests.push(SetRequest {
            setting,
            asked_ns,
            ended_ns: asked_ns + patience_ns,
            distance: self.distance,
            accepted: None,
            hindrance: None,
            is_in_doubt: false,
            attempt: None,
            plan: 0,
        });
        self.requests.len() - 1
    }

    /// One trigger of a feeder that serves the inputs `served`.
    pub fn feed(
        &mut self,
        (feeder, plan): (&mut Feeder, usize),
        served: &[u32],
        port: &mut impl port::Port,
        random: &mut SmallRng,
        now_ns: u64,
    ) {
        let now = Duration::from_nanos(now_ns);
        let mut draw = |rows: &[Vec<u64>], input: u32| {
            rows[random.random_range(0..rows.len())][input as usize]
        };
        match &self.inputs {
            Inputs::File(rows) => {
                let mut value = |input, tick| Some(rows.get(tick as usize)?[input as usize]);
                feeder.trigger(port, Supply::Rows(&mut value), now);
            }
            Inputs::Live(rows) => {
                feeder.trigger(port, Supply::Levels(&mut |input| draw(rows, input)), now)
            }
            Inputs::Sets(rows) => {
                if let Some(&input) = served.choose(random).filter(|_| random.random_bool(0.2))
                    && let Some(row) = rows.choose(random)
                {
                    let is_pulse = self.is_unruly && random.random_bool(0.3);
                    let most_ms =
                        if self.is_unruly { 2 << random.random_range(3..10) } else { 2_000 };
                    let setting = Setting { input, bits: row[input as usize], is_pulse };
                    self.ask(setting, now_ns, most_ms * MILLISECOND);
                }
                // A request is served between two exchanges with the cells.
                feeder.trigger(
                    &mut Faulty::new(port, self.bad_bits, random),
                    Supply::Commands,
                    now,
                );
                self.serve(feeder, plan, random, now_ns);
                feeder.trigger(
                    &mut Faulty::new(port, self.bad_bits, random),
                    Supply::Commands,
                    now,
                );
            }
        }
    }

    /// Every client asks every feeder. A feeder that serves another input refuses it.
    fn serve(&mut self, feeder: &mut Feeder, plan: usize, random: &mut SmallRng, now_ns: u64) {
        let recent = &self.requests[self.requests.len().saturating_sub(8)..];
        if self.is_unruly
            && random.random_bool(0.1)
            && let Some((command, _)) =
                recent.choose(random).filter(|it| it.plan == plan).and_then(|it| it.attempt)
        {
            let _ = feeder.relay(random.random(), &command);
        }
        self.open.retain(|&place| {
            let (request, id) = (&mut self.requests[place], place as u64);
            if !request.is_in_doubt && now_ns < request.ended_ns {
                match feeder.ticket(id, request.setting.input, Duration::ZERO) {
                    Ok(Ok(ticket)) => {
                        let is_delayed = self.is_unruly && random.random_bool(0.2);
                        let delay_ms = if is_delayed { random.random_range(0..300) } else { 0 };
                        let command = Command::new(request.setting, id, ticket, request.distance);
                        let delay_ms = delay_ms + request.distance.as_millis() as u64;
                        request.attempt = command.map(|it| (it, now_ns + delay_ms * MILLISECOND));
                        (request.is_in_doubt, request.plan) = (command.is_some(), plan);
                    }
                    Ok(Err(hindrance)) => request.hindrance = Some(hindrance),
                    Err(_) => {}
                }
            }
            if let Some((command, _)) =
                request.attempt.filter(|it| request.is_in_doubt && it.1 <= now_ns)
                && request.plan == plan
                && let Ok(Some(verdict)) = feeder.relay(id, &command)
                && let Some(outcome) = verdict.on(&command)
            {
                match outcome {
                    Outcome::Latched(tick) => request.accepted = Some(tick),
                    Outcome::Never(hindrance) => request.hindrance = Some(hindrance),
                    Outcome::Forgotten => {}
                }
                request.is_in_doubt = outcome == Outcome::Forgotten;
                if !matches!(outcome, Outcome::Never(it) if it != Hindrance::AlreadyHolds) {
                    request.ended_ns = request.ended_ns.min(now_ns);
                    return false;
                }
            }
            request.is_in_doubt || now_ns < request.ended_ns
        });
    }
}

/// A feeder's port on a machine with bad memory. A bit flips before a cell is sealed, or after it is checked.
struct Faulty<'a, P> {
    port: &'a mut P,
    chance: f64,
    random: &'a mut SmallRng,
    bytes: Vec<u8>,
}

impl<'a, P> Faulty<'a, P> {
    fn new(port: &'a mut P, chance: f64, random: &'a mut SmallRng) -> Self {
        Self { port, chance, random, bytes: Vec::new() }
    }

    fn damage(&mut self) {
        if self.chance > 0.0 && !self.bytes.is_empty() && self.random.random_bool(self.chance) {
            let bit = self.random.random_range(0..8 * self.bytes.len());
            self.bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }
}

impl<P: port::Port> port::Port for Faulty<'_, P> {
    fn changed(&self, cell: usize) -> bool {
        self.port.changed(cell)
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        self.port.sample(cell)?.clone_into(&mut self.bytes);
        self.damage();
        Some(&self.bytes)
    }

    fn recall(&mut self, cell: usize) -> Option<&[u8]> {
        self.port.recall(cell)
    }

    fn enter_era(&mut self, era: [u8; 8]) {
        self.port.enter_era(era);
    }

    fn show(&mut self, cell: usize, payload: &[u8]) {
        payload.clone_into(&mut self.bytes);
        self.damage();
        self.port.show(cell, &self.bytes);
    }
}
