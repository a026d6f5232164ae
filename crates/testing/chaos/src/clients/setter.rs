//! Sends `set`s one after another, and records each with its answer.

use super::Clients;
use crate::Result;
use crate::record::{Answer, Event, Set};
use client::Setter;
use rand::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{thread, time::Duration};
use trace::Kind;

const TIME_OUT: Duration = Duration::from_secs(10);
/// Pauses of up to a few ticks keep `set`s out of step with every clock.
const LONGEST_PAUSE: Duration = Duration::from_millis(60);
/// Numbers stay this near to their type's zero, so that few models overflow.
const SPAN: i128 = 1_000;

/// `held` is the value last sent to each input by any setter. A setter that `follows_faults` aims at the
/// controller last hit, so that several `set`s queue up there.
pub fn run(clients: &Clients, held: &[AtomicU64], seed: u64, follows_faults: bool) -> Result<()> {
    let Clients { record, manifest, .. } = clients;
    let mut rng = StdRng::seed_from_u64(seed);
    while let Some(start) = clients.await_cluster() {
        let setter = Setter::new(&start)?;
        while clients.goes_on(&start) {
            let (focus, all) = (clients.focus.load(SeqCst), 0..manifest.inputs.len());
            let aimed = all.clone().filter(|&it| {
                follows_faults
                    && manifest.inputs[it].controller == focus
                    && !clients.driven.inputs.contains(&it)
            });
            let input = aimed.choose(&mut rng).unwrap_or_else(|| rng.random_range(all));
            if clients.driven.inputs.contains(&input) {
                continue;
            }
            let column = &manifest.inputs[input].column;
            let bits = draw(&column.kind, held[input].load(SeqCst), &mut rng);
            held[input].store(bits, SeqCst);

            let sent = record.now();
            let answer = match setter.set(&column.name, &column.kind.format(bits), TIME_OUT) {
                Ok(tick) => Answer::Tick(tick),
                Err(error @ client::Error::InDoubt { .. }) => {
                    Answer::Unconfirmed(error.to_string())
                }
                Err(error) => Answer::NotSet(error.to_string()),
            };
            record.note(&Event::Set(Set { sent, answered: record.now(), input, bits, answer }))?;
            thread::sleep(LONGEST_PAUSE.mul_f64(rng.random()));
        }
    }
    Ok(())
}

pub fn draw(kind: &Kind, held: u64, rng: &mut StdRng) -> u64 {
    match kind {
        Kind::Bool => held ^ 1,
        &Kind::Int { min, max } => {
            let zero = 0.clamp(min, max);
            rng.random_range(min.max(zero - SPAN)..=max.min(zero + SPAN)) as u64
        }
        Kind::Real => (rng.random_range(-SPAN..=SPAN) as f64 / 8.0).to_bits(),
        Kind::Enum(constructors) => rng.random_range(0..constructors.len() as u64),
    }
}
